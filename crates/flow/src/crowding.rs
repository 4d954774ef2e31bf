//! How busy this machine is with others' work, and how far that holds back work of ours that no fare waits for.

use std::time::Duration;

/// Below this percentage nobody waits for a processor.
const ROOMY: u32 = 40;
/// The slowest fares begin to suffer above these.
const EASES_BELOW: u32 = 73;
const TIGHTENS_ABOVE: u32 = 77;
/// Between these, waits grow tenfold unless everyone does less.
const NEARLY_FULL: u32 = 76;
const FULL: u32 = 86;

/// The share of this machine's processors that other processes are using.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crowding {
    percent: u8,
}

impl Crowding {
    pub fn of(share: f64) -> Self {
        Self { percent: (share * 100.0).clamp(0.0, 100.0) as u8 }
    }

    pub fn percent(self) -> u32 {
        self.percent.into()
    }

    /// From 0 on a machine that is nearly full to 1 on one that is.
    pub fn excess(self) -> f64 {
        f64::from(self.percent().clamp(NEARLY_FULL, FULL) - NEARLY_FULL) / f64::from(FULL - NEARLY_FULL)
    }
}

/// Dozens of validators of one machine may come back at once. So each begins with its longest rests, and shortens them
/// for as long as the machine has room.
#[derive(Clone, Copy, Debug, Default)]
pub struct Restraint {
    percent: u32,
}

impl Restraint {
    pub const FULL: Self = Self { percent: 100 };

    pub fn at_first(crowding: Crowding) -> Self {
        if crowding.percent() < ROOMY { Self::default() } else { Self::FULL }
    }

    pub fn adjust(&mut self, crowding: Crowding) {
        self.percent = match crowding.percent() {
            ..ROOMY => 0,
            ROOMY..EASES_BELOW => (self.percent * 2).div_ceil(3),
            EASES_BELOW..=TIGHTENS_ABOVE => self.percent,
            _ => (self.percent * 3 / 2 + 10).min(100),
        };
    }

    pub fn is_none(self) -> bool {
        self.percent == 0
    }

    pub fn rest(self, longest: Duration) -> Duration {
        longest * self.percent / 100
    }
}

//! What a seed decides about governance: its standbys, its policy, and what its operators may think of.

use super::mix::{ms, pick, span};
use super::operators::{WISHES, Wish};
use fastrand::Rng;
use protocol::{Policy, Rules};
use std::fmt;
use std::time::Duration;

/// Under half of the brisk policy's `report_life_ms`.
pub const BRISK_REPORTS_MS: u32 = 600;

#[derive(Clone)]
pub struct Government {
    /// Of the genesis.
    pub rules: Rules,
    /// I5, I8: what its genesis has to do with keys.
    pub origin: Origin,
    /// U4: when the operators first try to raise them.
    pub upgrade: Option<Duration>,
    /// In the genesis. Operators hire more.
    pub standbys: usize,
    pub policy: Policy,
    /// One may be listed several times, and is then drawn more often.
    pub wishes: Vec<&'static Wish>,
    pub between_commands: Duration,
    /// Of the orders that operators give, how many have a fault waiting at one of their steps.
    pub ambushed_percent: u8,
    /// By how much three validators of shard 0 are slow, all through the storm.
    pub lag: Option<Duration>,
    /// G5: when a shard loses three or four validators for good.
    pub disaster: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    Usual,
    /// Two seconds before midnight, when rows lapse.
    Late,
    /// The same, with the rows and gaps of a recovery.
    Recovered,
}

impl Government {
    /// It only keeps the directory.
    pub fn idle() -> Self {
        Self {
            rules: Rules::NEWEST,
            origin: Origin::Usual,
            upgrade: None,
            standbys: 0,
            policy: Policy { paused: true, ..Policy::default() },
            wishes: Vec::new(),
            between_commands: ms(1000),
            ambushed_percent: 0,
            lag: None,
            disaster: None,
        }
    }

    /// Grace periods that fit into a storm of a few seconds.
    pub fn brisk_policy() -> Policy {
        Policy {
            report_life_ms: 1500,
            stalled_after_ms: 2000,
            dead_after_ms: 1500,
            replace_every_ms: 500,
            catch_up_limit_ms: 10_000,
            drain_slow_after_ms: 700,
            drain_stalled_after_ms: 1500,
            refill_after_ms: 6000,
            relieve_after_ms: 1000,
            ..Policy::default()
        }
    }

    pub fn draw(storm: Duration, rng: &mut Rng) -> Self {
        let copies = |wish: &'static Wish| {
            std::iter::repeat_n(wish, if rng.u8(..100) < wish.percent { pick(rng, &[1, 1, 4]) } else { 0 })
        };
        let wishes: Vec<_> = WISHES.iter().flat_map(copies).collect();
        let founds = wishes.iter().any(|wish| wish.name == "add_shard");
        let policy = match rng.u8(..16) {
            0..6 => Policy { paused: true, ..Self::brisk_policy() },
            6 => Policy { capacity_per_s: 3, ..Self::brisk_policy() },
            _ => Self::brisk_policy(),
        };
        Self {
            standbys: if founds { 8 } else { 3 },
            policy,
            wishes,
            between_commands: span(rng, ms(50), ms(800)),
            ambushed_percent: pick(rng, &[0, 20, 60]),
            lag: (rng.u8(..25) == 0).then(|| span(rng, ms(60), ms(250))),
            disaster: (rng.u8(..8) == 0).then(|| span(rng, storm / 4, storm * 3 / 4)),
            ..Self::idle()
        }
    }
}

impl fmt::Display for Government {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut wishes: Vec<_> = self.wishes.iter().map(|wish| wish.name).collect();
        wishes.dedup();
        writeln!(
            f,
            "  {} standbys; lag {:?}; a disaster at {:?}; {:?}",
            self.standbys, self.lag, self.disaster, self.policy
        )?;
        writeln!(f, "  rules {}; {:?}; an upgrade at {:?}", self.rules, self.origin, self.upgrade)?;
        write!(f, "  a command every {:?} from {wishes:?}, {}% ambushed", self.between_commands, self.ambushed_percent)
    }
}

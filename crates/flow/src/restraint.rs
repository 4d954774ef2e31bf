//! L4: how far a follower holds back work that no fare waits for. It reads that off its leader's blocks.

use crate::Ewma;
use protocol::{Height, Time};
use std::time::Duration;

/// A leader with room would have proposed before so many entries had gathered.
const GATHERED: usize = 8;
/// Between these intervals of such blocks, restraint goes from none to full.
const RESTRAINED: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(25));

#[derive(Clone, Copy, Debug, Default)]
pub struct Restraint {
    is_always_full: bool,
    last: Option<(Height, Time)>,
    interval: Ewma<4>,
}

impl Restraint {
    pub fn new(is_always_full: bool) -> Self {
        Self { is_always_full, ..Self::default() }
    }

    pub fn saw_proposal(&mut self, height: Height, time: Time, entries: usize) {
        if let Some((_, before)) = self.last.replace((height, time)).filter(|it| it.0.0.wrapping_add(1) == height.0) {
            let interval = if entries < GATHERED { Duration::ZERO } else { time.since(before) };
            self.interval.record(interval.min(RESTRAINED.1 * 3 / 2));
        }
    }

    pub fn is_none(self) -> bool {
        self.share() == 0.0
    }

    pub fn rest(self, longest: Duration) -> Duration {
        longest.mul_f64(self.share())
    }

    fn share(self) -> f64 {
        let (none, full) = RESTRAINED;
        let interval = if self.is_always_full { full } else { self.interval.get().clamp(none, full) };
        (interval - none).div_duration_f64(full - none)
    }
}

#[test]
fn only_blocks_that_are_both_far_apart_and_well_filled_restrain_a_follower() {
    let rest_ms = |(apart_ms, entries): (u64, usize)| {
        let mut restraint = Restraint::default();
        (0..60).for_each(|it| restraint.saw_proposal(Height(it), Time(1_000 * apart_ms * it), entries));
        restraint.rest(Duration::from_millis(100)).as_millis()
    };
    assert_eq!([(5, 50), (1_000, 1), (15, 19), (30, 37)].map(rest_ms), [0, 0, 33, 100]);
}

//! L1, L4: how short of processors and disks a shard is. Nothing here asks the host. See `journal/decisions/pacing.md`.

use crate::Ewma;
use protocol::{Height, Moment, Time};
use std::time::Duration;

/// The quickest round counts for between one and two of these. So a shard soon gets used to a farther quorum.
const QUICKEST_REMEMBERED: Duration = Duration::from_millis(500);
/// Rounds differ by this much on an idle machine...
const JITTER: Duration = Duration::from_micros(1_400);
/// ...and by this much for each entry beyond a usual block's. Otherwise large blocks would count as slow, and be made larger still.
const WORK_PER_ENTRY: Duration = Duration::from_micros(60);
const USUAL_ENTRIES: usize = 40;
/// A shard that keeps up brisk blocks has shown that it has room, so a few slow syncs do not space them. One that is short
/// of processors soon exceeds this too, and is then held to [`JITTER`] until it is brisk again.
const BRISK_JITTER: Duration = Duration::from_micros(2_400);
/// One slow round counts for at most this, beyond twice the average.
const MAX_SURPRISE: Duration = Duration::from_millis(3);

/// A leader with room would have proposed before so many entries had gathered.
const GATHERED: usize = 8;
/// Between these intervals of such blocks, restraint goes from none to full.
const RESTRAINED: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(25));

/// As the leader measures it: by how much a round to a quorum exceeds the quickest recent one. Distance and a steady
/// sync are in both. A follower times its own ballots instead, so that it does not take over a full machine as an idle one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Congestion {
    period_began: Moment,
    /// Of the last period and the present one.
    quickest: [Option<Duration>; 2],
    excess: Ewma<16>,
}

impl Congestion {
    pub fn record(&mut self, round: Duration, entries: usize, is_brisk: bool, now: Moment) {
        if now.since(self.period_began) >= QUICKEST_REMEMBERED {
            (self.period_began, self.quickest) = (now, [self.quickest[1], None]);
        }
        self.quickest[1] = Some(self.quickest[1].map_or(round, |it| it.min(round)));
        let work = WORK_PER_ENTRY * entries.saturating_sub(USUAL_ENTRIES) as u32;
        let jitter = if is_brisk { BRISK_JITTER } else { JITTER };
        let excess = round.saturating_sub(self.quickest_round() + jitter + work);
        self.excess.record(excess.min(self.excess() * 2 + MAX_SURPRISE));
    }

    /// Rounds and ballots do not compare, but their excesses do.
    pub fn change_role(&mut self) {
        self.quickest = [None; 2];
    }

    pub fn excess(&self) -> Duration {
        self.excess.get()
    }

    pub(crate) fn quickest_round(&self) -> Duration {
        self.quickest.into_iter().flatten().min().unwrap_or_default()
    }
}

/// As a follower reads it off the leader's blocks: how far to hold back work that no fare waits for.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_brisk_shard_is_forgiven_uneven_syncs_but_no_queue() {
        let is_congested = |(slower_us, is_brisk): (u64, bool)| {
            let mut congestion = Congestion::default();
            for number in 0..200 {
                let round = Duration::from_micros(22_000 + number % 2 * slower_us);
                congestion.record(round, 10, is_brisk, Moment(5_000 * number));
            }
            congestion.excess() > Duration::from_micros(300)
        };
        assert_eq!([(2_300, false), (2_300, true), (4_000, true)].map(is_congested), [true, false, true]);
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
}

//! L3: an honest client writes to followers only when the leader fails it, and their quota cannot carry a shard's load.
//! So a leader that clients keep going round is changed, whatever it does with the few fares that are forwarded.
//!
//! A follower cannot tell that from a client that writes only to followers, or from a true overload. So each such change
//! makes it bear the next leader for twice as long, up to a limit.

use protocol::Moment;
use std::time::Duration;

/// Time is counted in these steps. One in which we do the leader's work for it counts against it.
const STEP: Duration = Duration::from_millis(100);
/// It takes this long to forgive one step.
const STEP_LAPSES: Duration = Duration::from_millis(500);
/// A leader is suspected once it would take this long to forgive it all. That is after 2.5 s of steps that all count.
const BORNE: Duration = Duration::from_secs(10);
/// Or this many of the least timeouts that are set, if that is longer. Steps that all count then take three of those.
const BORNE_TIMEOUTS: u32 = 12;
const MAX_DOUBLINGS: u32 = 3;
const DOUBLING_LAPSES: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Detours {
    least_borne: Duration,
    counted_step: Option<u128>,
    forgiven_at: Moment,
    doublings: u32,
    doubled_at: Moment,
}

impl Detours {
    /// Only the setting counts, and not the timeout that a leader has taught us.
    pub fn new(leader_timeout: Duration) -> Self {
        Self { least_borne: BORNE.max(leader_timeout * BORNE_TIMEOUTS), ..Self::default() }
    }

    pub fn count(&mut self, now: Moment) {
        // Steps lie on a fixed grid. If each began with a transfer, one every 95 ms would count only every second time.
        let step = now.since(Moment(0)).as_micros() / STEP.as_micros();
        if self.counted_step.replace(step) != Some(step) {
            // A leader that has been suspected in vain must not be held to it for ever.
            let most = now + self.borne(now) + BORNE / 4;
            self.forgiven_at = most.min(self.forgiven_at.max(now) + STEP_LAPSES);
        }
    }

    pub fn are_too_many(&self, now: Moment) -> bool {
        self.forgiven_at.since(now) > self.borne(now)
    }

    pub fn begin_view(&mut self, now: Moment) {
        // Others may have come to the limit a little before us.
        if self.forgiven_at.since(now) > self.borne(now) / 2 {
            (self.doublings, self.doubled_at) = ((self.doublings(now) + 1).min(MAX_DOUBLINGS), now);
        }
        self.forgiven_at = now;
    }

    fn doublings(&self, now: Moment) -> u32 {
        self.doublings.saturating_sub(now.since(self.doubled_at).div_duration_f32(DOUBLING_LAPSES) as u32)
    }

    fn borne(&self, now: Moment) -> Duration {
        self.least_borne * (1 << self.doublings(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a leader is suspected, within a minute, if we carry one transfer to it so often, and each for an instant.
    fn suspected_after(pause: Duration) -> Option<Duration> {
        let (mut detours, began) = (Detours::new(Duration::ZERO), Moment(1_234_567));
        let mut spans = (0..).map(|count| pause * count).take_while(|span| span.as_secs() < 60);
        spans.find(|&span| {
            detours.count(began + span);
            detours.are_too_many(began + span)
        })
    }

    /// A client's budget lets it go round a leader a little more often than once a step.
    #[test]
    fn every_step_with_a_transfer_counts_however_the_transfers_are_spaced() {
        for pause_ms in 1..=100 {
            let after = suspected_after(Duration::from_millis(pause_ms));
            assert!(after.is_some_and(|it| it <= Duration::from_millis(2_600)), "every {pause_ms} ms: {after:?}");
        }
    }

    #[test]
    fn a_fifth_of_the_steps_is_borne() {
        assert_eq!(suspected_after(STEP_LAPSES), None);
    }
}

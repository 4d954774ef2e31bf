//! L3: an honest client writes to followers only when the leader fails it, and their quota cannot carry a shard's load.
//! So a leader that clients keep going round is changed, whatever it does with the few fares that are forwarded.
//!
//! A follower cannot tell that from a client that writes only to followers, or from a true overload. So each such change
//! makes it bear the next leader for twice as long, up to a limit.

use protocol::Moment;
use std::time::Duration;

/// Time is counted in these steps. One in which we carry a client's transfer to the leader counts against it.
const STEP: Duration = Duration::from_millis(100);
/// It takes this long to forgive one step.
const STEP_LAPSES: Duration = Duration::from_millis(500);
/// A leader is suspected once it would take this long to forgive it all. That is after 2.5 s of steps that all count.
const BORNE: Duration = Duration::from_secs(10);
/// Or this many of the least timeouts that are set, if that is longer. Steps that all count then take three of those.
const BORNE_TIMEOUTS: u32 = 12;
const MOST_DOUBLINGS: u32 = 3;
const DOUBLING_LAPSES: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Detours {
    least_borne: Duration,
    counted_at: Moment,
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
        if now.since(self.counted_at) >= STEP {
            // A leader that has been suspected in vain must not be held to it for ever.
            let most = now + self.borne(now) + BORNE / 4;
            (self.counted_at, self.forgiven_at) = (now, most.min(self.forgiven_at.max(now) + STEP_LAPSES));
        }
    }

    pub fn are_too_many(&self, now: Moment) -> bool {
        self.forgiven_at.since(now) > self.borne(now)
    }

    pub fn begin_view(&mut self, now: Moment) {
        // Others may have come to the limit a little before us.
        if self.forgiven_at.since(now) > self.borne(now) / 2 {
            (self.doublings, self.doubled_at) = ((self.doublings(now) + 1).min(MOST_DOUBLINGS), now);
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

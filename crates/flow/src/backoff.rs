use crate::tuning::MAX_RETRY_PAUSE;
use protocol::Moment;
use std::time::Duration;

/// Exponential backoff that comes down again: each failure doubles a wait, and each quiet period halves it.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    free_failures: u32,
    max_doublings: u32,
    failures: u32,
    counted_from: Moment,
}

impl Backoff {
    pub const fn new(free_failures: u32, max_doublings: u32) -> Self {
        Self { free_failures, max_doublings, failures: 0, counted_from: Moment(0) }
    }

    /// For a request, which is over before its pause could come down: `first`, doubled for each earlier attempt.
    pub fn pause(first: Duration, attempts: u32) -> Duration {
        first.saturating_mul(1 << attempts.min(16)).min(MAX_RETRY_PAUSE.max(first))
    }

    pub fn apply(&self, wait: Duration) -> Duration {
        wait * (1 << self.failures.saturating_sub(self.free_failures))
    }

    pub fn fail(&mut self, now: Moment) {
        self.failures = (self.failures + 1).min(self.free_failures + self.max_doublings);
        self.counted_from = now;
    }

    /// Forgives one failure for each `period` since the last.
    pub fn relax(&mut self, period: Duration, now: Moment) {
        let periods = now.since(self.counted_from).div_duration_f64(period) as u32;
        self.failures = self.failures.saturating_sub(periods);
        self.counted_from += period * periods;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn it_doubles_after_the_free_failures_up_to_a_limit_and_halves_in_each_period() {
        let mut backoff = Backoff::new(2, 3);
        let rising = [(); 6].map(|()| {
            backoff.fail(Moment(0));
            backoff.apply(SECOND).as_secs()
        });
        let falling = [999, 1_000, 1_999, 9_000].map(|millis| {
            backoff.relax(SECOND, Moment(1_000 * millis));
            backoff.apply(SECOND).as_secs()
        });
        assert_eq!((rising, falling), ([1, 1, 2, 4, 8, 8], [8, 4, 4, 1]));
    }
}

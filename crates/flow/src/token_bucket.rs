use protocol::Moment;
use std::time::Duration;

/// A token bucket whose tokens are time, and which refills at one second a second (GCRA). Work at `n` a second costs
/// `1/n`, and the burst is the most debt that the caller accepts. It starts full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TokenBucket {
    full_at: Moment,
}

impl TokenBucket {
    /// How long it takes to be full again.
    pub fn debt(&self, now: Moment) -> Duration {
        self.full_at.since(now)
    }

    pub fn full_at(&self) -> Moment {
        self.full_at
    }

    pub fn is_full(&self, now: Moment) -> bool {
        self.full_at <= now
    }

    /// For work that has been done already, whatever the debt.
    pub fn charge(&mut self, cost: Duration, now: Moment) {
        self.full_at = self.full_at.max(now) + cost;
    }

    /// Charges `cost` if the debt is under `burst`, and says whether it did.
    pub fn try_charge(&mut self, cost: Duration, burst: Duration, now: Moment) -> bool {
        let allowed = self.debt(now) < burst;
        if allowed {
            self.charge(cost, now);
        }
        allowed
    }

    pub fn refund(&mut self, cost: Duration) {
        self.full_at = self.full_at - cost;
    }

    /// Forgives the debt beyond `max`.
    pub fn cap_debt(&mut self, max: Duration, now: Moment) {
        self.full_at = self.full_at.min(now + max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_millis(10);
    const BURST: Duration = Duration::from_millis(50);

    fn drain(bucket: &mut TokenBucket, millis: u64) -> usize {
        (0..100).filter(|_| bucket.try_charge(COST, BURST, Moment(1_000 * millis))).count()
    }

    #[test]
    fn it_allows_a_burst_and_then_the_rate_and_saves_up_no_more_than_a_burst() {
        let mut bucket = TokenBucket::default();
        assert_eq!([0, 0, 20, 30, 10_000].map(|millis| drain(&mut bucket, millis)), [5, 0, 2, 1, 5]);
    }

    #[test]
    fn a_capped_debt_is_paid_off_in_that_time() {
        let mut bucket = TokenBucket::default();
        bucket.charge(Duration::from_secs(60), Moment(0));
        bucket.cap_debt(BURST, Moment(0));
        assert!(!bucket.is_full(Moment(49_999)) && bucket.is_full(Moment(50_000)));
    }
}

use crate::TokenBucket;
use protocol::Moment;
use std::time::Duration;

/// A token bucket that successes refill too, so whoever answers nothing gets few retries.
pub struct RetryBudget {
    /// Time alone refills one token in this long.
    period: Duration,
    burst: u32,
    bucket: TokenBucket,
    /// Earned just now. It can all be spent at once, even if the bucket could not hold it.
    earned_percent: u32,
}

impl RetryBudget {
    pub fn new(per_second: u32, burst: u32) -> Self {
        Self { period: Duration::from_secs(1) / per_second, burst, bucket: TokenBucket::default(), earned_percent: 0 }
    }

    pub fn earn(&mut self, percent_of_a_token: u32) {
        self.earned_percent = self.earned_percent.saturating_add(percent_of_a_token);
    }

    pub fn ready_at(&self) -> Moment {
        if self.earned_percent >= 100 { Moment(0) } else { self.bucket.full_at() - self.period * (self.burst - 1) }
    }

    pub fn spend(&mut self, now: Moment) {
        match self.earned_percent.checked_sub(100) {
            Some(rest) => self.earned_percent = rest,
            None => self.bucket.charge(self.period, now),
        }
    }

    /// Keeps as much of what was earned and not spent as the bucket holds.
    pub fn bank(&mut self) {
        self.bucket.refund(self.period * std::mem::take(&mut self.earned_percent) / 100);
    }
}

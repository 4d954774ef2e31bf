use crate::TokenBucket;
use crate::tuning::BUSY_AFTER;
use protocol::Moment;
use std::time::Duration;

/// Whether blocks have lately been closer than an interval. A leader and its followers count the same blocks, and so agree.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tempo {
    interval: Duration,
    blocks: TokenBucket,
    /// How far they had gained on the interval, at the last one.
    gained: Duration,
}

impl Tempo {
    pub fn new(interval: Duration) -> Self {
        Self { interval, blocks: TokenBucket::default(), gained: Duration::ZERO }
    }

    pub fn count_block(&mut self, now: Moment) {
        self.blocks.charge(self.interval, now);
        self.blocks.cap_debt(BUSY_AFTER * 2, now);
        self.gained = self.blocks.debt(now);
    }

    pub fn is_reached(&self) -> bool {
        self.gained > BUSY_AFTER
    }

    /// A leader hurries well before its followers expect it to.
    pub fn is_near(&self) -> bool {
        self.gained > BUSY_AFTER / 2
    }
}

//! M7: when a leader says `busy`. A burst may queue, since it soon drains. A queue that stands only makes everyone late,
//! so it is kept short. See `journal/decisions/overload.md`.

use protocol::Moment;
use std::time::Duration;

/// A queue that has stood for the first span holds what the shard's rate (M8) takes in the second.
const AT_THE_RATE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(80));
/// One that has stood for this long is no stall. It holds no more than the machines finish in a block.
const LASTING: Duration = Duration::from_millis(250);
/// Smaller blocks would cost more for each fare, just when processors are short.
const MIN_QUEUE: usize = 128;
/// A leader that makes no block at all is stalled, and not overloaded. It holds so many for each connection.
const WHILE_STALLED: usize = 256;

pub struct QueueLimit {
    for_rate: usize,
    /// The pacer's word on how many transfers make a block due at once.
    pub full_block: usize,
    stands_since: Option<Moment>,
    last_block: Moment,
    refused_at: Option<Moment>,
}

impl QueueLimit {
    pub fn new(shard_rate: u32) -> Self {
        let for_rate = (AT_THE_RATE.1 * shard_rate).as_secs() as usize;
        Self { for_rate, full_block: usize::MAX, stands_since: None, last_block: Moment(0), refused_at: None }
    }

    pub fn begin_view(&mut self) {
        (self.stands_since, self.refused_at) = (None, None);
    }

    /// Whether a transfer may join the queue with so many `ahead` of it, of which some are its connection's `own`.
    pub fn admits(&mut self, ahead: usize, own: usize, now: Moment) -> bool {
        let since = *self.stands_since.get_or_insert(now);
        // Only a block that leaves transfers behind shows that the queue stands.
        let served = self.last_block.max(since);
        let limit = match served.since(since) {
            stood if stood > LASTING => self.for_rate.min(self.full_block),
            stood if stood > AT_THE_RATE.0 => self.for_rate,
            _ => usize::MAX,
        };
        let admits = if now.since(served) > LASTING {
            own < WHILE_STALLED || ahead < self.for_rate
        } else {
            ahead < limit.max(MIN_QUEUE)
        };
        let admits = admits || crate::trial::on('q');
        if !admits {
            crate::trial::note("busy", 0);
            self.refused_at = Some(now);
        }
        admits
    }

    /// A block has `left` so many waiting. Even none ends no overload while the rest is being turned away.
    pub fn served(&mut self, left: usize, now: Moment) {
        self.last_block = now;
        if left == 0 && !self.is_overloaded(now) {
            self.stands_since = None;
        }
    }

    pub fn is_overloaded(&self, now: Moment) -> bool {
        self.refused_at.is_some_and(|at| now.since(at) < LASTING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn longest_queue(limit: &mut QueueLimit, millis: u64) -> usize {
        limit.served(1, Moment(1_000 * millis));
        (0..5_000).take_while(|&ahead| limit.admits(ahead, ahead, Moment(1_000 * millis))).count()
    }

    #[test]
    fn a_burst_gets_in_and_a_standing_queue_shrinks_until_nobody_has_been_refused_for_a_while() {
        let mut limit = QueueLimit { full_block: 200, ..QueueLimit::new(10_000) };
        assert_eq!([0, 50, 51, 251].map(|millis| longest_queue(&mut limit, millis)), [5_000, 5_000, 800, 200]);
        let after_draining = [300, 550].map(|millis| {
            limit.served(0, Moment(1_000 * millis));
            longest_queue(&mut limit, millis)
        });
        assert_eq!(after_draining, [200, 5_000]);
    }

    #[test]
    fn a_stalled_leader_holds_a_short_queue_for_every_connection() {
        let mut limit = QueueLimit::new(10_000);
        let offers = [(0, 0), (250, 3_000), (251, 255), (251, 256)];
        let admitted = offers.map(|(millis, own)| limit.admits(5_000, own, Moment(1_000 * millis)));
        assert_eq!(admitted, [true, true, true, false]);
    }
}

//! M7: when a leader says `busy`. A burst may queue, since it soon drains. A queue that stands only makes everyone late,
//! so it is kept short. See `journal/decisions/overload.md`.

use crate::tuning::throttled_interval;
use protocol::Moment;
use std::time::Duration;

/// A queue that has stood for the first span holds what the shard's rate (M8) takes in the second.
const AT_THE_RATE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(80));
/// One that has stood for this long is no stall. It holds no more than the machines finish in a block.
const LASTING: Duration = Duration::from_millis(250);
/// Smaller blocks would cost more for each fare, just when processors are short.
const MIN_QUEUE: usize = 128;
/// A burst holds what the shard's rate takes in this time. The callers of any more might leave before their fares ran.
const LONGEST_BURST: Duration = Duration::from_secs(1);
/// A shard that has run dry, and made no block for this long, is not overloaded, however recently it cut a burst short.
const LULL: Duration = Duration::from_millis(20);
/// A leader that makes no block at all is stalled, and not overloaded. It holds so many for each connection.
const WHILE_STALLED: usize = 256;

pub struct QueueLimit {
    for_rate: usize,
    for_burst: usize,
    /// The pacer's word on how many transfers make a block due at once.
    pub full_block: usize,
    /// M8: whether the rate has no room left for a burst. A queue then stands from the start.
    pub is_throttled: bool,
    /// Whether all that it has admitted is final.
    pub has_run_dry: bool,
    stands_since: Option<Moment>,
    last_block: Moment,
    refused_at: Option<Moment>,
}

impl QueueLimit {
    pub fn new(shard_rate: u32) -> Self {
        let taken_in = |span: Duration| ((span * shard_rate).as_secs() as usize).max(1);
        // The rest of that block is for what followers forward, which would otherwise put the queue's end off by a block.
        let one_block = throttled_interval(Duration::from_secs(1) / shard_rate.max(1)) * 4 / 5;
        let (for_rate, for_burst) = (taken_in(AT_THE_RATE.1.max(one_block)), taken_in(LONGEST_BURST));
        let (is_throttled, has_run_dry, stands_since, last_block, refused_at) = Default::default();
        Self {
            for_rate,
            for_burst,
            full_block: usize::MAX,
            is_throttled,
            has_run_dry,
            stands_since,
            last_block,
            refused_at,
        }
    }

    pub fn begin_view(&mut self) {
        (self.stands_since, self.refused_at) = (None, None);
    }

    /// Whether a transfer may join the queue with so many `ahead` of it, of which some are its connection's `own`.
    pub fn admits(&mut self, ahead: usize, own: usize, now: Moment) -> bool {
        if std::mem::take(&mut self.has_run_dry) && now.since(self.last_block) >= LULL {
            self.stands_since = None;
        }
        let since = *self.stands_since.get_or_insert(now);
        // Only a block that leaves transfers behind shows that the queue stands.
        let served = self.last_block.max(since);
        let limit = match served.since(since) {
            stood if stood > LASTING => self.for_rate.min(self.full_block.max(MIN_QUEUE)),
            stood if stood > AT_THE_RATE.0 || self.is_throttled => self.for_rate,
            _ => self.for_burst,
        };
        let admits = if now.since(served) > LASTING {
            own < WHILE_STALLED.min(self.for_burst) || ahead < self.for_rate
        } else {
            ahead < limit
        };
        if !admits {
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
    fn a_burst_gets_in_whole_after_a_lull_though_the_last_one_was_cut() {
        let mut limit = QueueLimit::new(10_000);
        assert_eq!([0, 51].map(|millis| longest_queue(&mut limit, millis)), [5_000, 800]);
        limit.served(0, Moment(100_000));
        limit.has_run_dry = true;
        assert!((0..5_000).all(|ahead| limit.admits(ahead, ahead, Moment(120_000))));
    }

    #[test]
    fn a_stalled_leader_holds_a_short_queue_for_every_connection() {
        let mut limit = QueueLimit::new(10_000);
        let offers = [(0, 0), (250, 3_000), (251, 255), (251, 256)];
        let admitted = offers.map(|(millis, own)| limit.admits(5_000, own, Moment(1_000 * millis)));
        assert_eq!(admitted, [true, true, true, false]);
    }
}

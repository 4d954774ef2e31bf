//! M7: when a leader says `busy`. A burst may queue, since it soon drains. A queue that stands only makes everyone late,
//! so it is kept short. See `journal/decisions/overload.md`.

use crate::tuning::throttled_interval;
use protocol::Moment;
use std::time::Duration;

/// How long a fare may queue once the queue has stood for as long.
const SHORT_WAIT: Duration = Duration::from_millis(60);
/// How long the last fare of a burst may queue. Its caller might otherwise leave before it ran.
const BURST_WAIT: Duration = Duration::from_secs(1);
/// A leader that has made no block for this long is stalled, and one that has refused nobody is no longer overloaded.
const LASTING: Duration = Duration::from_millis(250);
/// To refuse shortens no wait in a stall, so a stalled leader holds this many for each connection.
const WHILE_STALLED: usize = 256;

#[derive(Default)]
pub struct QueueLimit {
    /// M8: what each entry takes at the shard's rate.
    per_entry: Duration,
    /// The pacer's word on how many entries the machines serve in a round. A short queue takes half of that.
    pub window: usize,
    /// And on how long a round may stand still. What gathers meanwhile is a burst, and needs a few rounds to drain.
    pub stalls: Duration,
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
        Self { per_entry: Duration::from_secs(1) / shard_rate.max(1), window: usize::MAX, ..Self::default() }
    }

    pub fn begin_view(&mut self) {
        (self.stands_since, self.refused_at) = (None, None);
    }

    /// Whether a transfer may join the queue with so many `ahead` of it, of which some are its connection's `own`.
    pub fn admits(&mut self, ahead: usize, own: usize, now: Moment) -> bool {
        // A shard that has run dry, and rested since, is not overloaded, however recently it cut a burst short.
        if std::mem::take(&mut self.has_run_dry) && now.since(self.last_block) >= SHORT_WAIT / 3 {
            self.stands_since = None;
        }
        let since = *self.stands_since.get_or_insert(now);
        // Only a block that leaves transfers behind shows that the queue stands.
        let served = self.last_block.max(since);
        let at_the_rate = self.per_entry * ahead as u32;
        // At a low rate it holds most of one block. The rest of that is for what followers forward.
        let longest = SHORT_WAIT.max(throttled_interval(self.per_entry) * 4 / 5);
        let is_short = at_the_rate < longest && ahead < self.window / 2;
        let admits = if now.since(served) > LASTING {
            is_short || own < WHILE_STALLED && self.per_entry * (own as u32) < BURST_WAIT
        } else if served.since(since) > SHORT_WAIT.max(self.stalls * 4) || self.is_throttled {
            is_short
        } else {
            at_the_rate < BURST_WAIT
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
        let mut limit = QueueLimit { window: 400, ..QueueLimit::new(10_000) };
        assert_eq!([0, 50, 61, 251].map(|millis| longest_queue(&mut limit, millis)), [5_000, 5_000, 200, 200]);
        let after_draining = [300, 550].map(|millis| {
            limit.served(0, Moment(1_000 * millis));
            longest_queue(&mut limit, millis)
        });
        assert_eq!(after_draining, [200, 5_000]);
    }

    #[test]
    fn a_burst_gets_in_whole_after_a_lull_though_the_last_one_was_cut() {
        let mut limit = QueueLimit::new(10_000);
        assert_eq!([0, 61].map(|millis| longest_queue(&mut limit, millis)), [5_000, 600]);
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

//! M8: how fast a shard's log may grow. Transfers cost nothing, so only a limit on all of them binds a lying leader.
//!
//! Each validator keeps its own account, by its stopwatch. It only ever delays a vote or a proposal, so no block's
//! validity depends on it.

use crate::mempool::{FORWARDING_QUOTA, Spare};
use chain::Executed;
use flow::tuning::throttled_interval;
use protocol::{Block, Entry, Moment, SEATS, codec};
use std::collections::BTreeMap;
use std::time::Duration;

/// A block counts as one entry for each of these bytes, if it has fewer entries than that.
const BYTES_PER_ENTRY: usize = 1024;
/// Old news counts as one more for each of these, so that it fills a log no faster than fares of about 200 bytes do.
const OLD_BYTES_PER_ENTRY: usize = 256;
/// A block's header is written and remembered too. Each slice brings one more, with about a KiB of proofs.
pub const ENTRIES_PER_HEADER: usize = 4;
/// A small slice counts as five entries, so with this many beside each, fares keep over a third of the rate.
const FARES_PER_SLICE: usize = 3;
/// So a shard that is full of riders' work spends at most this many entries of its rate on each paid fare.
const ENTRIES_PER_FARE: usize = 4;
/// How far ahead of the rate a leader may be, and a follower that is to vote. The difference allows for delays.
const LEADERS_BURST: Duration = Duration::from_millis(500);
const VOTERS_BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Intake {
    per_entry: Duration,
    now: Moment,
    /// When the rate will have caught up with the blocks so far.
    paid_at: Moment,
}

impl Intake {
    pub fn begin_turn(&mut self, entries_per_second: u32, now: Moment) {
        (self.per_entry, self.now) = (Duration::from_secs(1) / entries_per_second.max(1), now);
    }

    /// A new leader does not answer for the last one's blocks.
    pub fn begin_view(&mut self) {
        self.paid_at = self.now;
    }

    pub fn proposed(&mut self, block: &Block) {
        self.paid_at = self.paid_at.max(self.now) + self.cost(block, 0);
    }

    /// A follower allows an eighth more, or one that had fallen behind a leader at the full rate would never catch up.
    pub fn checked(&mut self, block: &Block, parent: &Executed) {
        self.paid_at = self.paid_at.max(self.now) + self.cost(block, old_bytes(block, parent)) * 8 / 9;
    }

    fn cost(&self, block: &Block, old_bytes: usize) -> Duration {
        let entries = block.body.weight().max(codec::encoded_len(block) / BYTES_PER_ENTRY);
        let headers = 1 + block.body.entries.iter().filter(|entry| matches!(entry, Entry::Slice(_))).count();
        self.per_entry * (entries + old_bytes / OLD_BYTES_PER_ENTRY + headers * ENTRIES_PER_HEADER) as u32
    }

    /// Whether the leader has used a good part of its burst.
    pub fn is_strained(&self) -> bool {
        self.paid_at > self.now + LEADERS_BURST / 4
    }

    pub fn allows_vote(&self) -> bool {
        self.paid_at <= self.now + VOTERS_BURST
    }

    /// When a leader may make its next block.
    pub fn next_turn(&self) -> Moment {
        self.paid_at - LEADERS_BURST
    }

    /// How many transfers that block may take.
    pub fn room(&self) -> usize {
        let interval = throttled_interval(self.per_entry);
        (self.now + LEADERS_BURST + interval).since(self.paid_at).div_duration_f64(self.per_entry) as usize
    }

    /// How much of the rate a final block has used, as far as its `paid` fares explain that. Junk is no sign of an overload.
    pub fn used_by(&self, block: &Block, paid: usize) -> Duration {
        self.cost(block, 0).min(self.per_entry * (paid * ENTRIES_PER_FARE) as u32)
    }

    /// Whether it has half of what a throttled leader takes, or so much that its header hardly counts.
    pub fn is_large(&self, block: &Block) -> bool {
        self.cost(block, 0)
            >= (throttled_interval(self.per_entry) / 2).min(self.per_entry * 10 * ENTRIES_PER_HEADER as u32)
    }

    /// L3: for how long the rate alone may keep an honest leader from a forwarded fare, behind those of the other followers.
    pub fn longest_hold(&self) -> Duration {
        (throttled_interval(self.per_entry) + self.per_entry * (SEATS * FORWARDING_QUOTA) as u32).min(VOTERS_BURST)
    }

    /// Many slices put the next block far off. So fares get room in proportion, or liars could crowd them out with slices.
    pub fn room_beside(&self, slices: usize) -> usize {
        self.room().max(slices * FARES_PER_SLICE)
    }

    /// M7: half of the burst is kept for riders, so that busy payers never make their blocks wait for the rate.
    pub fn spare_beside(&self, slices: usize) -> Spare {
        let halved = Self { paid_at: self.paid_at + LEADERS_BURST / 2, ..*self };
        Spare { transfers: halved.room_beside(slices), from: halved.next_turn() }
    }
}

/// X2: the bytes of a block that repeat entries of a stream, or successions, which the shard has already. An honest
/// leader cuts all those off.
fn old_bytes(block: &Block, parent: &Executed) -> usize {
    let (mut reached, mut bytes) = (BTreeMap::new(), 0);
    for entry in &block.body.entries {
        let (sender, successions, span, entries) = match entry {
            Entry::Slice(slice) => (slice.sender(), &slice.successions, slice.span(), &slice.entries[..]),
            Entry::Successions(page) => (page.sender, &page.successions, 0..0, &[][..]),
            _ => continue,
        };
        let at_parent = || (parent.counts(sender).received, parent.peer_committee(sender).map(|it| it.epoch));
        let (cursor, epoch) = reached.entry(sender).or_insert_with(at_parent);
        bytes +=
            span.clone().zip(entries).filter(|(at, _)| at < cursor).map(|it| codec::encoded_len(it.1)).sum::<usize>();
        bytes += successions.iter().filter(|it| Some(it.next.epoch) <= *epoch).map(codec::encoded_len).sum::<usize>();
        *cursor = span.end.max(*cursor);
        *epoch = successions.iter().map(|it| it.next.epoch).max().max(*epoch);
    }
    bytes
}

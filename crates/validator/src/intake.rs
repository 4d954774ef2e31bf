//! M8: how fast a shard's log may grow. Transfers cost nothing, so only a limit on all of them binds a lying leader.
//!
//! Each validator keeps its own account, by its stopwatch. It only ever delays a vote or a proposal, so no block's
//! validity depends on it.

use protocol::{Block, Moment, codec};
use std::time::Duration;

/// A block counts as one entry for each of these bytes, if it has fewer entries than that.
const BYTES_PER_ENTRY: usize = 1024;
/// Its header is written and remembered too.
pub const ENTRIES_PER_HEADER: usize = 4;
/// How far ahead of the rate a leader may be, and a follower that is to vote. The difference allows for delays.
const LEADERS_BURST: Duration = Duration::from_millis(500);
const VOTERS_BURST: Duration = Duration::from_secs(1);
/// A leader that has used up its burst goes on with a block this often, so that no fare waits long for one.
const THROTTLED_INTERVAL: Duration = Duration::from_millis(25);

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
        self.paid_at = self.paid_at.max(self.now) + self.cost(block);
    }

    /// A follower allows an eighth more, or one that had fallen behind a leader at the full rate would never catch up.
    pub fn checked(&mut self, block: &Block) {
        self.paid_at = self.paid_at.max(self.now) + self.cost(block) * 8 / 9;
    }

    fn cost(&self, block: &Block) -> Duration {
        let entries = block.body.entries.len().max(codec::encoded_len(block) / BYTES_PER_ENTRY);
        self.per_entry * (entries + ENTRIES_PER_HEADER) as u32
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
        (self.now + LEADERS_BURST + THROTTLED_INTERVAL).since(self.paid_at).div_duration_f64(self.per_entry) as usize
    }
}

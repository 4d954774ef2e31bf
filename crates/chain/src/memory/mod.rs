//! M3: the records of the recent final blocks.
//!
//! They need no tree of their own. Each is under its block's header, and each header is in the history of every later
//! one, so the newest certificate proves them all.

mod forgetting;
mod index;
mod minutes;
mod pages;
mod steady_clock;
mod tombstones;

pub(crate) use forgetting::Horizon;
pub use forgetting::MAX_RENEWED;
pub(crate) use minutes::BlockResults;
use steady_clock::SteadyClock;
pub use steady_clock::{MAX_STEP, MAX_STEP_WHILE_AHEAD, PROBATION};

use index::Index;
use protocol::merkle::{Frontier, Log};
use protocol::{Hash, Height, Outcome, TransferId};
use std::collections::VecDeque;
use std::sync::Arc;
use tombstones::Tombstones;

/// Where a remembered transfer's settlement is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recalled {
    pub height: Height,
    pub record: u32,
}

#[derive(Clone)]
pub(crate) struct Memory {
    /// Consecutive blocks up to the tip, each with the index's number for its first record.
    blocks: VecDeque<(u64, Arc<BlockResults>)>,
    index: Index,
    /// The hashes of all final blocks, by height. It keeps those of `blocks`.
    history: Log,
    pub tombstones: Tombstones,
}

impl Memory {
    /// Of a shard whose blocks so far are all forgotten.
    pub fn after(history: &Frontier) -> Self {
        let (blocks, tombstones) = Default::default();
        Self { blocks, index: Index::new(), history: Log::from_frontier(history), tombstones }
    }

    pub fn history(&self) -> &Log {
        &self.history
    }

    pub fn push(&mut self, hash: Hash, minutes: Arc<BlockResults>) {
        assert_eq!(minutes.header.height.0, self.history.kept().end, "final blocks come in order");
        let first = self.index.end();
        self.index.prefetch_heads(minutes.settlements().map(|settlement| &settlement.id));
        minutes.settlements().for_each(|settlement| self.index.push(&settlement.id));
        self.blocks.push_back((first, minutes));
        self.history.push(hash);
    }

    pub fn forget_before(&mut self, height: Height) {
        for (_, minutes) in self.blocks.drain(..(height.0 - self.history.kept().start) as usize) {
            self.index.forget(minutes.records.len());
            for it in minutes.settlements() {
                self.tombstones.add(&it.id, it.expiry, matches!(it.outcome, Outcome::Paid(_)));
            }
        }
        self.history.forget_before(height.0);
    }

    pub fn size(&self) -> (usize, usize) {
        (self.blocks.len(), self.blocks.front().map_or(0, |&(first, _)| (self.index.end() - first) as usize))
    }

    pub fn minutes(&self, height: Height) -> Option<&Arc<BlockResults>> {
        let at = height.0.checked_sub(self.history.kept().start)?;
        self.blocks.get(at as usize).map(|(_, minutes)| minutes)
    }

    pub fn newest_first(&self) -> impl DoubleEndedIterator<Item = &Arc<BlockResults>> {
        self.blocks.iter().rev().map(|(_, minutes)| minutes)
    }

    /// Brings what [`Self::recall`] will read into the processor's cache.
    pub fn warm<'a>(&self, ids: impl Iterator<Item = &'a TransferId> + Clone) {
        self.index.warm(ids);
    }

    /// Its latest record.
    pub fn recall(&self, id: &TransferId) -> Option<Recalled> {
        self.index.candidates(id).find_map(|number| {
            let (first, minutes) = &self.blocks[self.blocks.partition_point(|&(first, _)| first <= number) - 1];
            let recalled = Recalled { height: minutes.header.height, record: (number - first) as u32 };
            (minutes.settlement(recalled.record as usize).id == *id).then_some(recalled)
        })
    }
}

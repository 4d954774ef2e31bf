//! N3: which final blocks the log holds. A snapshot that was fetched leaves a hole below it, and so does damage.

use crate::replay::Stored;
use protocol::wire::{FinalRun, MAX_RUN_BLOCKS};
use protocol::{BlockId, Height};
use std::collections::BTreeMap;

/// It does not forget what the log drops, which no archive needs.
#[derive(Default)]
pub struct Holdings {
    /// The first and the last height of each stretch. No two touch.
    stretches: BTreeMap<Height, Height>,
    /// The last and the first height of each run that was backfilled.
    backfilled: BTreeMap<Height, Height>,
    /// While the log is replayed: the parents of the blocks that are not final yet.
    parents: BTreeMap<BlockId, BlockId>,
}

impl Holdings {
    pub fn replay(&mut self, stored: &Stored) {
        match stored {
            Stored::Block(block) => drop(self.parents.insert(block.header.id(), block.header.parent_id())),
            Stored::Final(certificate) => {
                let last = certificate.block();
                let ancestry = std::iter::successors(Some(last), |block| self.parents.get(block).copied());
                if let Some(below) = ancestry.last().filter(|&below| below != last) {
                    self.add(below.height.next(), last.height);
                }
                self.parents.retain(|block, _| block.height > last.height);
            }
            Stored::Backfilled(run) => self.add_backfilled(run),
            _ => {}
        }
    }

    pub fn add(&mut self, mut first: Height, mut last: Height) {
        while let Some((&from, &until)) = self.stretches.range(..=last.next()).next_back()
            && until.next() >= first
        {
            (first, last) = (first.min(from), last.max(until));
            self.stretches.remove(&from);
        }
        self.stretches.insert(first, last);
    }

    pub fn add_backfilled(&mut self, run: &FinalRun) {
        let Some(first) = run.blocks.first().map(|block| block.header.height) else { return };
        let last = run.certificate.block().height;
        self.add(first, last);
        self.backfilled.entry(last).and_modify(|known| *known = first.min(*known)).or_insert(first);
    }

    /// The first height from this one on that is not held.
    pub fn next_missing(&self, from: Height) -> Height {
        self.stretches.range(..=from).next_back().map_or(from, |(_, last)| last.next().max(from))
    }

    /// The first height from this one on that is held.
    pub fn next_held(&self, from: Height) -> Height {
        let later = || self.stretches.range(from..).next().map_or(Height(u64::MAX), |(&first, _)| first);
        if self.next_missing(from) > from { from } else { later() }
    }

    /// Where a read of the log finds the block of this height.
    pub fn filed_under(&self, height: Height) -> Height {
        let mut near = self.backfilled.range(height..).take(MAX_RUN_BLOCKS);
        near.find(|&(_, &first)| first <= height).map_or(height, |(last, _)| last.apart())
    }
}

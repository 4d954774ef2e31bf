//! R2, N3: what has changed since an earlier final block, so that a restart need not execute the blocks between.
//!
//! Part 0 is a [`Preface`]. The rest are the parts of a snapshot, with edits in place of the accounts, rows and
//! fingerprints, and with only the new blocks of the memory. They stay on the disk of the validator that made them.

use super::{Item, Snapshot, Source};
use crate::machine::Machine;
use crate::{Chain, Finalized};
use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Edits, FingerprintTable, Rows};
use protocol::codec::encode;
use protocol::{Height, Rules};
use std::collections::BTreeMap;
use std::sync::Arc;

const ROW_EDITS_IN_AN_ITEM: usize = 1024;

/// What has become final since the last [`Changes`] were taken.
pub struct Unsaved {
    since: Height,
    rows: Rows,
    fingerprints: FingerprintTable,
    /// Of each block after `since`.
    edits: Vec<Arc<Edits>>,
}

/// What a validator says of its log.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LogNote {
    /// How much it has written since the changes before.
    pub bytes: u64,
    /// Whether it knows of nothing that is missing, and that the archives may need.
    pub is_whole: bool,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Preface {
    pub since: Height,
    pub log: LogNote,
    /// Of the final state.
    pub(super) first_remembered: Height,
    /// The parts from this one on hold only blocks of the memory.
    pub(super) only_blocks_from: u32,
}

/// Like a [`Snapshot`], it is cheap to take, and another thread can write it out.
#[derive(Clone, Debug)]
pub struct Changes {
    snapshot: Snapshot,
    since: Height,
    log: LogNote,
}

impl Unsaved {
    pub fn after(chain: &Chain) -> Self {
        let (since, state) = (chain.tip.id.height, &chain.tip.state);
        Self { since, rows: state.rows.clone(), fingerprints: state.fingerprints.clone(), edits: Vec::new() }
    }

    pub fn add(&mut self, finalized: &Finalized) {
        self.edits.extend(finalized.blocks.iter().map(|block| block.edits.clone()));
    }

    /// None if there are none, or the chain has come to its tip by another way than the blocks that were added.
    pub fn take(&mut self, chain: &Chain, log: LogNote) -> Option<Changes> {
        let taken = std::mem::replace(self, Self::after(chain));
        let (since, blocks) = (taken.since, taken.edits.len() as u64);
        let snapshot = (blocks > 0 && since.0 + blocks == self.since.0).then(|| chain.snapshot_of(Some(taken)))??;
        Some(Changes { snapshot, since, log })
    }

    pub(super) fn since(&self) -> Height {
        self.since
    }

    /// What leads from the earlier state to this one.
    pub(super) fn sources(&self, state: &crate::state::State) -> impl Iterator<Item = Source> {
        let mut items = Vec::new();
        if let Machine::Ledger(_) = state.machine {
            items.extend(Edits::merge(self.edits.iter().map(Arc::as_ref)).into_iter().map(Item::AccountEdits));
        }
        let rows = state.rows.edits_since(&self.rows);
        items.extend(rows.chunks(ROW_EDITS_IN_AN_ITEM).map(|some| Item::RowEdits(some.to_vec())));
        let mut before = BTreeMap::from_iter(self.fingerprints.iter());
        for (bucket, kept) in state.fingerprints.iter() {
            let is_new = before.remove(&bucket).is_none_or(|old| !Arc::ptr_eq(old, kept));
            items.extend(is_new.then(|| Item::FingerprintEdit(bucket, Some(kept.clone()))));
        }
        items.extend(before.into_keys().map(|bucket| Item::FingerprintEdit(bucket, None)));
        items.into_iter().map(Source::Ready)
    }
}

impl Changes {
    pub fn height(&self) -> Height {
        self.snapshot.height()
    }

    pub fn rules(&self) -> Rules {
        self.snapshot.rules()
    }

    pub fn parts(&self) -> u32 {
        1 + self.snapshot.parts()
    }

    pub fn into_parts(self) -> impl Iterator<Item = Vec<u8>> {
        let Self { snapshot, since, log } = self;
        let is_memory = |it: &Source| matches!(it, Source::Block(_) | Source::Ready(Item::History(_)));
        let only_blocks = snapshot.plan().iter().rev().take_while(|part| part.iter().all(is_memory)).count() as u32;
        let (first_remembered, only_blocks_from) =
            (snapshot.taken.state.horizon.first_remembered, 1 + snapshot.parts() - only_blocks);
        let preface = Preface { since, log, first_remembered, only_blocks_from };
        [encode(&preface)].into_iter().chain(snapshot.into_parts())
    }
}

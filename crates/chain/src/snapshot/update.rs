//! R2: brings a chain up to date by a series of [`Changes`](super::Changes), in place. The result must have the roots
//! that the last one's certificate names.

use super::unpacked::Unpacked;
use super::{Item, Preface, Restore};
use crate::error::certified;
use crate::memory::BlockResults;
use crate::{BadSnapshot, Chain};
use ledger::{Patch, Pipeline, RowEdit};
use protocol::{Bucket, Fingerprints, Height, Zip215};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub struct Update {
    /// Of the last changes, which give all the small state.
    restore: Restore,
    first_remembered: Height,
    accounts: Patch,
    rows: Vec<RowEdit>,
    fingerprints: Vec<(Bucket, Option<Arc<Fingerprints>>)>,
    blocks: BTreeMap<Height, Arc<BlockResults>>,
    history: Option<Item>,
}

impl Update {
    /// With the first two parts of the last changes. `restore` has begun with the second.
    pub fn begin(last: &Preface, restore: Restore) -> Self {
        let (accounts, rows, fingerprints, blocks, history) = Default::default();
        Self { restore, first_remembered: last.first_remembered, accounts, rows, fingerprints, blocks, history }
    }

    /// The parts of the changes of this height that are to be added, as far as there are any.
    pub fn wanted_parts(&self, height: Height, preface: &Preface) -> Range<u32> {
        2..if height < self.first_remembered { preface.only_blocks_from } else { u32::MAX }
    }

    /// The changes come oldest first.
    pub fn add(&mut self, height: Height, part: Unpacked) -> Result<(), BadSnapshot> {
        for (item, hashed) in part.items {
            match item {
                Item::AccountEdits(edits) => self.accounts.add(edits),
                Item::RowEdits(edits) => self.rows.extend(edits),
                Item::FingerprintEdit(bucket, kept) => self.fingerprints.push((bucket, kept)),
                Item::Block(header, _) => {
                    let minutes = hashed.block.filter(|_| header.height >= self.first_remembered);
                    self.blocks.extend(minutes.map(|it| (header.height, it)));
                }
                _ if height < self.restore.height() => {}
                Item::History(_) => self.history = Some(item),
                _ => self.restore.add_item(item, hashed, &Zip215)?,
            }
        }
        Ok(())
    }

    /// `base` is the state before the first changes.
    pub fn apply(self, base: Chain, pipeline: &impl Pipeline) -> Result<Chain, BadSnapshot> {
        let Self { mut restore, first_remembered, accounts, rows, fingerprints, mut blocks, history } = self;
        let remembered = base.memory.newest_first().take_while(|it| it.header.height >= first_remembered);
        blocks.extend(remembered.map(|it| (it.header.height, it.clone())));
        let (ledger, state) = (base.ledger(), &base.tip.state);
        let (mut all_rows, mut table) = (state.rows.clone(), state.fingerprints.clone());
        drop(base);

        blocks.into_values().rev().try_for_each(|minutes| restore.add_block(minutes))?;
        restore.add_item(history.ok_or(BadSnapshot::Incomplete)?, Default::default(), &Zip215)?;
        rows.iter().for_each(|edit| all_rows.edit(edit));
        fingerprints.into_iter().for_each(|(bucket, kept)| table.set(bucket, kept));
        let ledger = ledger.map(|ledger| accounts.apply(ledger, pipeline));
        certified(ledger.as_ref().is_none_or(Option::is_some), "accounts")?;
        restore.finish_with(ledger.flatten(), table, all_rows)
    }
}

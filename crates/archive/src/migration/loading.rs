//! Fills a new index from migrated rows. Each block is checked against its header, so a database that has lost a transfer is
//! refused. Those that were not in files yet become one partition, which stays open.

use super::dump::{self, Table as Old};
use super::row::{Row, damaged};
use super::volumes::File;
use super::{Folders, Show};
use crate::catalog::{Contents, Filed, Heights};
use crate::files::schema::Kind;
use crate::files::{Caches, FileName, Reader};
use crate::index::Pairs;
use crate::index::keys::{Table, key};
use crate::index::rows::{Cause, OwnerAfterGap, PartitionWriter, Stored, key_of_anchor, key_of_records};
use crate::progress::{Gap, Marks, ShardState};
use crate::query::{Change, StreamPlace, attest, records_of};
use crate::scribe::{add_forward, read_checkpoint};
use crate::sums::{Run, Sum};
use crate::{ArchivedTransfer, Cursor, Database, Direction, Error, holds, subtrees};
use protocol::{Amount, Anchor, Hash, Height, Outcome, ShardId, TransferId};
use std::collections::BTreeMap;

const BATCH_BYTES: usize = 4 << 20;

/// What one shard's rows must add up to.
#[derive(Default)]
struct Shard {
    blocks: u64,
    whole_blocks: u64,
    paid: u64,
    debits: u64,
    marks: Marks,
}

struct Loader<'a> {
    database: &'a Database,
    folders: Folders<'a>,
    batch: Pairs,
    contents: Contents,
    states: BTreeMap<ShardId, ShardState>,
    shards: BTreeMap<ShardId, Shard>,
    /// Of each partition that is in files.
    ends: BTreeMap<u64, Heights>,
    expected_transfers: Option<u64>,
    files: Vec<FileName>,
    /// The transfers of one block, so far.
    block: Vec<ArchivedTransfer>,
}

pub(super) fn load(database: &Database, folders: Folders, pieces: &[Hash], show: Show) -> Result<(), Error> {
    let (batch, mut contents, states, shards, ends, expected_transfers, files, block): (_, Contents, _, _, _, _, _, _) =
        Default::default();
    folders.files.map_or(Ok(()), |named| contents.name_folder(named))?;
    let mut loader =
        Loader { database, folders, batch, contents, states, shards, ends, expected_transfers, files, block };
    let mut last = Old::Shards;
    for (done, &piece) in (0..).zip(pieces) {
        show("indexing migrated history", done, pieces.len() as u64);
        for (table, mut row) in dump::read(folders.record, &database.index.folder.path, piece)? {
            // Rows are checked against those of earlier tables.
            if std::mem::replace(&mut last, table) != table || loader.batch.0.len() > BATCH_BYTES {
                database.write(&std::mem::take(&mut loader.batch))?;
            }
            loader.add(table, &mut row)?;
        }
    }
    loader.finish(show)
}

impl Loader<'_> {
    fn add(&mut self, table: Old, row: &mut Row) -> Result<(), Error> {
        let batch = &mut self.batch;
        match table {
            Old::Shards => {
                let progress = row.progress()?;
                self.states.insert(
                    progress.shard,
                    ShardState { progress, gaps: Vec::new(), transfers: 0, last_transfer: Height(0) },
                );
            }
            Old::Gaps => {
                let (shard, after, from, until) = (row.shard()?, Height(row.number()?), row.time()?, row.time()?);
                let gap = Gap { shard, after, from, until, closed_before: row.decoded()?, used_after: row.decoded()? };
                self.state(shard)?.gaps.push(gap);
            }
            Old::Marks => {
                let (mark, is_confirmed, set_at) = (row.progress()?, row.number()? == 1, row.time()?);
                let marks = &mut self.shards.entry(mark.shard).or_default().marks;
                if is_confirmed { marks.confirmed = Some(mark) } else { marks.unconfirmed = Some((mark, set_at)) }
            }
            Old::Exported => (self.contents.dropped, self.expected_transfers) = (row.number()?, Some(row.number()?)),
            Old::PartitionShards => {
                let (number, shard, height) = (row.number()?, row.shard()?, row.number()?);
                let mut heights = self.ends.values().next_back().cloned().unwrap_or_default();
                heights.resize(heights.len().max(usize::from(shard.0) + 1), 0);
                heights[usize::from(shard.0)] = height;
                self.ends.insert(number, heights);
                batch.push(&key![Table::Counts, shard, number], Some(&row.bytes()?));
            }
            Old::Committees => batch.push(&key![Table::Committees, row.numbers::<2>()?], Some(&row.bytes()?)),
            Old::Owners => batch.put(&key![Table::Owners, row.numbers::<2>()?], &(row.shard()?, row.time()?)),
            Old::OwnersAfterGaps => batch.put(
                &key![Table::OwnersAfterGaps, row.numbers::<3>()?],
                &OwnerAfterGap { shard: row.shard()?, directory_version: row.number()?, steady_time: row.time()? },
            ),
            Old::Forwards => {
                let to = StreamPlace { sender: row.shard()?, receiver: row.shard()?, position: row.number()? };
                add_forward(batch, row.address()?, (row.shard()?, row.number()?), to);
            }
            Old::Subtrees => {
                batch
                    .put(&subtrees::key_of(row.shard()?, row.number()? as u32, row.number()?), &row.decoded::<Hash>()?);
            }
            Old::Timeline => batch.put(&key![Table::Timeline, row.numbers::<2>()?], &Height(row.number()?)),
            Old::Sums => {
                let (account, last, shard) = (row.address()?, row.numbers::<3>()?, row.shard()?);
                let [height, step, debit_count, debit, credit_count, credit, balance] = row.numbers()?;
                let sum = Sum { debit_count, debit: debit.into(), credit_count, credit: credit.into() };
                batch.put(
                    &key![Table::Sums, account, last, shard],
                    &Run { after: [last[0], height, step], sum, balance: Amount(balance) },
                );
            }
            Old::Holds => {
                batch.put(&key![&holds::key_of(row.time()?, row.decoded()?)[..], row.shard()?], &row.address()?)
            }
            Old::ClosedHolds => {
                batch.put(
                    &key![Table::ClosedHolds, row.numbers::<2>()?, row.decoded::<TransferId>()?],
                    &(row.time()?, row.time()?),
                );
            }
            Old::OpeningAuthorizations => {
                batch.push(
                    &key![Table::OpeningAuthorizations, row.address()?, row.decoded::<TransferId>()?],
                    Some(&row.bytes()?),
                );
            }
            Old::Checkpoints => {
                let (shard, [part, height]) = (row.shard()?, row.numbers()?);
                batch.push(&key![Table::Checkpoints, shard, part], Some(&row.bytes()?));
                batch.put(&key![Table::CheckpointHeights, shard], &Height(height));
            }
            Old::Blocks | Old::Transfers | Old::Movements => self.add_of_block(table, row)?,
            Old::Files => {
                let file = File::from_row(row)?;
                file.restore(self.folders.record, &self.contents.folder(&self.database.index.folder.path))?;
                self.files.push(file.checksums.list(batch, file.volume, file.kind));
            }
        }
        Ok(())
    }

    fn state(&mut self, shard: ShardId) -> Result<&mut ShardState, Error> {
        self.states
            .get_mut(&shard)
            .ok_or_else(|| damaged(format!("it has rows of shard {shard}, and has lost its progress")))
    }

    fn add_of_block(&mut self, table: Old, row: &mut Row) -> Result<(), Error> {
        let (shard, height, network) = (row.shard()?, Height(row.number()?), self.folders.genesis.network);
        // The database may not have dropped all that was in files.
        if self.ends.values().next_back().and_then(|it| it.get(usize::from(shard.0))) >= Some(&height.0) {
            return Ok(());
        }
        if table == Old::Transfers {
            let place = |it: &ArchivedTransfer| (it.settlement.position.shard, it.settlement.position.height);
            if self.block.first().is_some_and(|first| place(first) != (shard, height)) {
                self.end_block()?;
            }
            self.block.push(row.transfer(network)?);
            return Ok(());
        }
        let (counts, partition) = (self.shards.entry(shard).or_default(), self.contents.dropped);
        if table == Old::Blocks {
            counts.blocks += 1;
            self.batch.push(&key_of_anchor(partition, shard, height), Some(&row.bytes()?));
            self.batch.push(&key_of_records(partition, shard, height), Some(&row.bytes()?));
            return Ok(());
        }
        let (account, time, [generation, step, is_credit, amount, balance]) =
            (row.address()?, row.time()?, row.numbers()?);
        let (cause, transfer) = match (row.shard()?, row.number_or_null()?, row.number_or_null()?) {
            (sender, None, Some(position)) => (Cause::Stream(sender, position), None),
            (_, Some(entry), None) => (Cause::Entry(entry), Some(row.transfer(network)?)),
            _ => return Err(damaged("a movement has no cause")),
        };
        counts.debits += u64::from(is_credit == 0);
        let (cursor, direction) = (Cursor::at(time, [generation, height.0, step]), Direction::of(is_credit != 0));
        let change = Change { cursor, direction, amount: Amount(amount), balance: Amount(balance), shard, entry: None };
        PartitionWriter { batch: &mut self.batch, partition }.add_movement(account, change, cause, transfer.as_ref());
        Ok(())
    }

    fn end_block(&mut self) -> Result<(), Error> {
        let (mut transfers, partition) = (std::mem::take(&mut self.block), self.contents.dropped);
        transfers.sort_by_key(|it| (it.settlement.position, it.leg()));
        let Some(at) = transfers.first().map(|it| it.settlement.position) else { return Ok(()) };
        let (view, key) = (self.database.view(), key_of_records(partition, at.shard, at.height));
        let anchor: Option<Anchor> = view.get(key_of_anchor(partition, at.shard, at.height))?;
        let (records, own): (Vec<Hash>, _) = (view.get(key.clone())?.unwrap_or_default(), records_of(&transfers));
        if records == own {
            self.batch.push(&key, None);
        }
        if anchor.is_none_or(|it| !attest(it.header(), &records, &own)) {
            return Err(damaged(format!(
                "it does not have the transfers of block {} of shard {}",
                at.height, at.shard
            )));
        }
        let counts = self.shards.entry(at.shard).or_default();
        counts.whole_blocks += 1;
        counts.paid += transfers.iter().filter(|it| matches!(it.settlement.outcome, Outcome::Paid(_))).count() as u64;
        let state = self.state(at.shard)?;
        (state.transfers, state.last_transfer) = (state.transfers + transfers.len() as u64, at.height);
        PartitionWriter { batch: &mut self.batch, partition }.add_transfers(&transfers);
        Ok(())
    }

    fn finish(mut self, show: Show) -> Result<(), Error> {
        self.end_block()?;
        for (&shard, state) in &self.states {
            let Shard { blocks, whole_blocks, paid, debits, marks } = self.shards.remove(&shard).unwrap_or_default();
            // G2: a thief's movements were deleted where they were in the way.
            let may_lack_debits = state.progress.retired && !state.gaps.is_empty();
            if blocks != whole_blocks || (paid != debits && !may_lack_debits) {
                return Err(damaged(format!("it has lost transfers or movements of shard {shard}")));
            }
            self.batch.put(&key![Table::Shards, shard], state);
            self.batch.put(&key![Table::Marks, shard], &marks);
        }
        if self.expected_transfers.is_some_and(|all| all != self.states.values().map(|it| it.transfers).sum::<u64>()) {
            return Err(damaged("it has lost the transfers of a partition"));
        }
        let mut exported = 0;
        for &files in self.files.as_chunks().0 {
            let filed = Filed { heights: Vec::new(), files };
            let heights =
                self.ends.range(..=filed.volume().last).next_back().map(|(_, it)| it.clone()).unwrap_or_default();
            if filed.volume().first != exported || files.iter().any(|it| it.volume != filed.volume()) {
                break;
            }
            exported = filed.volume().last + 1;
            self.contents.volumes.push(Filed { heights, ..filed });
        }
        if exported != self.contents.dropped {
            return Err(damaged(format!("it has lost the checksums of partition {exported}")));
        }
        self.contents.write(&self.database.view(), &mut self.batch)?;
        self.database.write(&self.batch)?;
        for (done, filed) in (0..).zip(&self.contents.volumes) {
            show("indexing migrated files", done, self.contents.volumes.len() as u64);
            self.sort_by_block(filed)?;
        }
        self.states.values().try_for_each(|state| self.take_over(state))
    }

    /// The feed of events, and a recovery, would otherwise read all of a volume for each few blocks.
    fn sort_by_block(&self, filed: &Filed) -> Result<(), Error> {
        let (network, caches, mut batch) = (self.folders.genesis.network, Caches::default(), Pairs::default());
        let reader = Reader::new(self.database.index.live_view(), filed.files, &caches, network);
        for kind in [Kind::Debits, Kind::Others] {
            let mut table = reader.open(kind)?;
            for row in table.rows() {
                let Some(archived) = table.line(row, network)?.transfer else { continue };
                let at = archived.settlement.position;
                batch.put(&key![Table::OldTransfers, at.shard, at.height, archived.entry()], &Stored::of(&archived));
                if batch.0.len() > BATCH_BYTES {
                    self.database.write(&std::mem::take(&mut batch))?;
                }
            }
        }
        self.database.write(&batch)
    }

    /// The record goes on from the shard's checkpoint.
    fn take_over(&self, ShardState { progress, gaps, .. }: &ShardState) -> Result<(), Error> {
        self.database.change(progress.shard, |transaction| {
            let chain =
                read_checkpoint(&transaction.view, self.folders.genesis, progress.shard)?.map(|(chain, _)| chain);
            let height = chain.as_ref().map_or(Height(0), |it| it.tip().id().height);
            transaction.batch.put(&key![Table::Migrated, progress.shard], &(height, progress.retired));
            // Format 5 recorded gaps without their holds.
            chain.filter(|_| !gaps.is_empty()).map_or(Ok(()), |chain| holds::list_all(transaction, &chain))
        })
    }
}

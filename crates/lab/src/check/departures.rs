//! G2, done again by hand: which rows and results each block sends ahead of their buckets, and which block hands those over.

use super::copies::{Contents, Copied};
use super::keys::Table;
use super::memory::Memory;
use chain::READ_PER_SENT;
use protocol::{AccountCopy, Bucket, MAX_BLOCK_ENTRIES, Parcel, Position, Row, Rules, Run, ShardId, Slice, TransferId};
use std::collections::{BTreeMap, BTreeSet};

/// Of one shard.
#[derive(Default)]
pub struct Departures {
    /// Oldest first.
    pub pending: Vec<Departure>,
    /// How much of its stream each peer has shown that it has.
    acknowledged: BTreeMap<ShardId, u64>,
}

pub struct Departure {
    pub run: Run,
    pub to: ShardId,
    most: usize,
    /// How many rows must still go before any result.
    rows_ahead: usize,
    /// How many of all the shard's records it has passed.
    passed: usize,
    /// The length of the stream after each batch.
    lengths: Vec<u64>,
    /// The position in the stream of each parcel that has gone ahead.
    pub positions: Vec<u64>,
    /// All that its batches have held.
    pub carried: BTreeSet<TransferId>,
    /// If it is one crowded bucket.
    pub copied: Option<Copied>,
}

pub struct Batch {
    /// What each of its parcels holds. Those of rows go first.
    pub rows: Vec<Vec<Row>>,
    pub parcels: Vec<Vec<TransferId>>,
    pub is_last: bool,
}

impl Departures {
    /// `first` is the number of funded accounts and of records in its first bucket.
    pub fn begin(&mut self, run: Run, to: ShardId, batch: u32, table: &Table, rules: Rules, first: (usize, usize)) {
        let rows_ahead = run.buckets().map(|bucket| table.count(bucket)).sum();
        let (most, (lengths, positions, carried)) = ((batch as usize).clamp(1, MAX_BLOCK_ENTRIES), Default::default());
        let copied = (rules >= Rules::V8 && 40 * first.0 + 200 * first.1 > 180 * most).then(Copied::default);
        self.pending.push(Departure { run, to, most, rows_ahead, passed: 0, lengths, positions, carried, copied });
    }

    pub fn contain(&self, bucket: Bucket) -> bool {
        self.pending.iter().any(|it| it.run.contains(bucket))
    }

    pub fn note(&mut self, slice: &Slice) {
        let known = self.acknowledged.entry(slice.sender()).or_default();
        *known = slice.link.counts.received.max(*known);
    }

    /// Whether two of its batches are not acknowledged. Under rules 8 it also takes so many entries, up to its last, as 1,024 results make batches.
    pub fn must_wait(&self, departure: &Departure, rules: Rules) -> bool {
        let acknowledged = self.acknowledged.get(&departure.to).copied().unwrap_or(0);
        let entries = departure.lengths.last().map_or(0, |last| last.saturating_sub(acknowledged)) as usize;
        departure.lengths.iter().filter(|&&length| length > acknowledged).count() >= 2
            && (rules < Rules::V8 || entries >= 1024 / departure.most)
    }
}

impl Departure {
    /// Its next batch, if that is of copies.
    pub fn next_copies(&mut self, now: impl FnOnce() -> Contents) -> Option<Vec<Vec<AccountCopy>>> {
        self.copied.as_mut().filter(|it| !it.is_complete()).map(|it| it.next_batch(&now(), self.most))
    }

    /// That of the block in hand, after its last entry.
    pub fn next_batch<T: Copy>(
        &mut self,
        memory: &Memory<T>,
        table: &mut Table,
        describe: impl Fn(T) -> (TransferId, Bucket, Position),
    ) -> Batch {
        let rows = table.send(self.run, self.most);
        let sent = rows.iter().map(Vec::len).sum();
        self.rows_ahead = self.rows_ahead.saturating_sub(sent);
        if self.rows_ahead > 0 {
            return Batch { rows, parcels: Vec::new(), is_last: false };
        }
        let unread = Vec::from_iter(memory.records_from(self.passed).map(|it| (describe(it.result), it)));
        let moving = unread.iter().filter(|((_, bucket, _), _)| self.run.contains(*bucket));
        let last_block: BTreeMap<_, _> = moving.map(|((id, ..), record)| (*id, record.block)).collect();
        let mut entries = unread.chunk_by(|a, b| (a.0.2, a.1.block) == (b.0.2, b.1.block)).peekable();
        let (mut taken, mut needed, mut read) = (BTreeSet::new(), Vec::new(), 0);
        while let Some(legs) = entries.next_if(|_| taken.len() < self.most && read < self.most * READ_PER_SENT) {
            let fresh = legs.iter().filter(|((id, ..), it)| last_block.get(id) == Some(&it.block) && taken.insert(*id));
            let ids = Vec::from_iter(fresh.filter(|(_, record)| record.is_needed).map(|((id, ..), _)| *id));
            self.carried.extend(&ids);
            needed.extend((!ids.is_empty()).then_some(ids));
            (read, self.passed) = (read + legs.len(), legs[0].1.number + legs.len());
        }
        let most = Parcel::capacity(Parcel::MAX_SETTLEMENTS, Rules::V6);
        let parcels = parcels(needed, Vec::len, most).iter().map(|it| it.concat()).collect();
        Batch { rows, parcels, is_last: entries.peek().is_none() && sent < self.most }
    }

    /// A batch that was not the last has gone, in parcels at these positions.
    pub fn sent_at(&mut self, positions: Vec<u64>) {
        self.lengths.extend(positions.last().map(|last| last + 1));
        self.positions.extend(positions);
    }
}

/// Under rules 7, the start of an ordered run that leaves. `size` gives a bucket's funded accounts, its records, and the
/// weight of its fingerprints.
pub fn leaving(
    run: Run,
    batch: u32,
    rules: Rules,
    table: &Table,
    size: impl Fn(Bucket) -> (usize, usize, usize),
) -> Run {
    let mut room = 180 * (batch as usize).clamp(1, MAX_BLOCK_ENTRIES);
    for (taken, bucket) in (0..).zip(run.buckets().filter(|_| rules >= Rules::V7)) {
        let ((accounts, records, fingerprints), rows) = (size(bucket), table.count(bucket));
        let Some(left) = room.checked_sub(40 * accounts + 200 * records + 20 * fingerprints + 128 * rows) else {
            return Run { len: taken.max(1), ..run };
        };
        room = left;
    }
    run
}

/// Each is filled as far as the next item fits.
pub fn parcels<T>(items: impl IntoIterator<Item = T>, size: impl Fn(&T) -> usize, most: usize) -> Vec<Vec<T>> {
    let (mut parcels, mut filled) = (Vec::<Vec<T>>::new(), most);
    for item in items {
        filled += size(&item);
        match parcels.last_mut().filter(|_| filled <= most) {
            Some(last) => last.push(item),
            None => {
                filled = size(&item);
                parcels.push(vec![item]);
            }
        }
    }
    parcels
}

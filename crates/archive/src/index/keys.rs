//! The keys of the index, and what is kept under each. Keys sort as their parts do.
//!
//! A partition's keys begin with its number, and all other keys come after those. Each [`Family`] has files of its own.

use crate::Error;
use protocol::{Address, Bucket, Epoch, Generation, Height, PublicKey, ShardId, Time, TransferId};
use std::ops::Range;

/// Of the keys and values. An index of another format is made again from the record.
pub(crate) const FORMAT: u32 = 4;

/// What each partition has.
#[derive(Clone, Copy)]
pub(crate) enum Rows {
    /// Account, generation, height, step, shard: an [`Entry`](super::rows::Entry).
    Movements,
    /// Payee, sender, receiver, position: the transfer whose credit was sent there. A statement reads these side by side.
    Sent,
    /// Shard, height, number: a few of the block's transfers.
    Transfers,
    /// Shard, height: the anchor of a block that has transfers.
    Anchors,
    /// The start of an id, shard, height, entry.
    Ids,
    /// The hash of a listing's name, the four numbers of a cursor, shard.
    Listed,
    /// Shard, height: the hashes of such a block's records, if it also attests settlements of earlier blocks (M3, G2).
    Records,
}

/// What is kept for all partitions.
#[derive(Clone, Copy)]
pub(crate) enum Table {
    /// Shard: its [`ShardState`](crate::progress::ShardState).
    Shards = 0x10,
    /// Shard: its [`Marks`](crate::progress::Marks).
    Marks,
    CatalogVersion,
    Catalog,
    /// Shard: the height of its checkpoint in a database that was migrated, and whether it had ended there.
    Migrated,
    /// Shard, partition: the shard's counts at its end there.
    Counts,
    /// First and last partition, kind, number: a few of a file's checksums.
    Checksums,
    /// Shard, epoch: an introduction.
    Committees,
    /// Bucket, generation: the owner, and the steady clock (M3) of the one before as it handed over.
    Owners,
    /// Bucket, the shard with the gap, generation: an [`OwnerAfterGap`](super::rows::OwnerAfterGap).
    OwnersAfterGaps,
    /// Shard, receiver, position: the payee of a credit that was sent on, its sender, and its position there.
    Forwards,
    /// Payee, shard, receiver, position.
    ForwardsByPayee,
    /// Shard: a height, and the balances of its busiest accounts then.
    Busy,
    /// Due time, tag, id, shard: the account. Every open hold is here, and some that are closed.
    Holds,
    /// Shard, height, id: when it was closed, and when it was due.
    ClosedHolds,
    /// Account, id: D6, an authorization that no operation in the archive has made.
    OpeningAuthorizations,
    /// Account, generation, height, step, shard: a [`Run`](crate::sums::Run) that ends there.
    Sums,
    /// Shard, second: the last block with a movement that is dated in that second, or before it.
    Timeline,
    /// Shard, level, position: the root of 2^level block hashes from the height position * 2^level.
    Subtrees,
    /// A horizon's time, account, id: an authorization that was open there.
    Carried,
    /// The files that analysts have of the partitions without a volume.
    Recent,
    /// Shard: the height of its checkpoint.
    CheckpointHeights,
    /// Shard, height, entry: a transfer in an earlier release's files, which have them only by account.
    OldTransfers,
    /// A horizon's time, bucket, the last account in it: some [balances](crate::balances) there.
    Balances,
    /// Bucket, generation: the date of the block in which that owner handed it over.
    HandoverDates,
    /// Shard: the height in the notice of its retirement. Its later blocks are idle, and not every archive has them.
    Ends,
    /// Shard, number: a part of the shard's state at that height. They come last, since they are a [`Family`].
    Checkpoints = 0xfe,
}

pub(crate) type Key = Vec<u8>;

pub(super) const ALL: Range<&[u8]> = &[]..&[u8::MAX];

/// The keys that share files: one kind of a partition's rows, the checkpoints, or all other tables.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Family {
    start: Key,
    end: Key,
    pub partition: Option<u64>,
}

impl Family {
    pub fn of(key: &[u8]) -> Self {
        let [tables, checkpoints] = [Table::Shards, Table::Checkpoints].map(|it| vec![it as u8]);
        if key < &tables[..] {
            let start = Key::from(&key[..2 + usize::from(key[0])]);
            Self { end: after(start.clone()), start, partition: Parts(key).number().ok() }
        } else if key < &checkpoints[..] {
            Self { start: tables, end: checkpoints, partition: None }
        } else {
            Self { start: checkpoints, end: ALL.end.into(), partition: None }
        }
    }

    pub fn keys(&self) -> Range<&[u8]> {
        &self.start..&self.end
    }
}

/// It sorts as its key does. Most keys differ in their first bytes, which then compare as one number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ranked<'a>(pub u128, pub &'a [u8]);

impl<'a> Ranked<'a> {
    #[inline]
    pub fn of(key: &'a [u8]) -> Self {
        let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
        Self(u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded)), key)
    }
}

pub(crate) trait Part {
    fn append(self, key: &mut Key);
}

/// The key that these parts make, in this order.
macro_rules! key {
    ($($part:expr),* $(,)?) => {{
        let mut key = Vec::with_capacity(64);
        $(crate::index::keys::Part::append($part, &mut key);)*
        key
    }};
}
pub(crate) use key;

/// Its length comes first, so short and long numbers sort rightly.
impl Part for u64 {
    fn append(self, key: &mut Key) {
        let zeros = self.leading_zeros() as usize / 8;
        key.push(8 - zeros as u8);
        key.extend_from_slice(&self.to_be_bytes()[zeros..]);
    }
}

impl Part for &[u8] {
    fn append(self, key: &mut Key) {
        key.extend_from_slice(self);
    }
}

impl<const N: usize> Part for [u64; N] {
    fn append(self, key: &mut Key) {
        self.into_iter().for_each(|number| number.append(key));
    }
}

macro_rules! parts {
    ($($type:ty: $name:ident => $part:expr;)*) => {
        $(impl Part for $type {
            fn append(self, key: &mut Key) {
                let $name = self;
                $part.append(key)
            }
        })*
    };
}

parts! {
    Rows: rows => &[rows as u8][..];
    Table: table => &[table as u8][..];
    Address: address => &address.0.0[..];
    TransferId: id => &id.0[..];
    Bucket: bucket => bucket.index() as u64;
    Epoch: epoch => epoch.0;
    Generation: generation => u64::from(generation.0);
    Height: height => height.0;
    ShardId: shard => u64::from(shard.0);
    Time: time => time.0;
}

/// The first key after all that begin with this one.
pub(crate) fn after(mut prefix: Key) -> Key {
    while prefix.pop_if(|last| *last == u8::MAX).is_some() {}
    *prefix.last_mut().expect("a key begins with a small byte") += 1;
    prefix
}

/// Takes a key's parts in order.
pub(crate) struct Parts<'a>(pub &'a [u8]);

impl<'a> Parts<'a> {
    /// Those after the name of its table.
    pub fn of_table(key: &'a [u8]) -> Result<Self, Error> {
        Self(key).skip(1)
    }

    /// Those after its partition, and the name of its rows.
    pub fn of_rows(key: &'a [u8]) -> Result<Self, Error> {
        Self(key).skip(2 + usize::from(key.first().copied().unwrap_or(0)))
    }

    pub fn skip(mut self, bytes: usize) -> Result<Self, Error> {
        self.take(bytes).map(|_| self)
    }

    fn take(&mut self, bytes: usize) -> Result<&'a [u8], Error> {
        self.0.split_off(..bytes).ok_or_else(|| Error::Damaged("a key is too short".into()))
    }

    pub fn number(&mut self) -> Result<u64, Error> {
        let length = self.take(1)?[0];
        Ok(self.take(length.into())?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    pub fn numbers<const N: usize>(&mut self) -> Result<[u64; N], Error> {
        let mut numbers = [0; N];
        numbers.iter_mut().try_for_each(|number| self.number().map(|it| *number = it)).map(|()| numbers)
    }

    pub fn shard(&mut self) -> Result<ShardId, Error> {
        Ok(ShardId(self.number()? as u16))
    }

    pub fn id(&mut self) -> Result<TransferId, Error> {
        Ok(TransferId(*self.take(32)?.first_chunk().expect("it has that length")))
    }

    pub fn address(&mut self) -> Result<Address, Error> {
        Ok(Address(PublicKey(self.id()?.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_their_numbers_do_and_give_them_back() {
        let numbers = [0, 1, 255, 256, 257, 65_535, 1 << 32, i64::MAX as u64, u64::MAX];
        let pairs = Vec::from_iter(numbers.into_iter().flat_map(|first| numbers.map(|second| [first, second])));
        assert!(pairs.iter().map(|&pair| key![pair]).is_sorted());
        for &pair in &pairs {
            assert_eq!(Parts(&key![pair]).numbers(), Ok(pair));
            assert!(key![pair] < after(key![pair[0]]) && after(key![pair[0]]) < key![Table::Shards]);
        }
    }
}

//! I2, I5: each shard's rows, block by block.

use super::Books;
use crate::check::keys::{Table, day_of};
use protocol::{Bucket, Day, Header, Height, ShardId};

#[derive(Default)]
pub struct Shelf {
    pub table: Table,
    /// How many buckets the shard has.
    pub buckets: usize,
    /// The table's sum and how far it has swept, after each block that changed either.
    history: Vec<(Height, (u64, Day))>,
}

impl Shelf {
    pub fn note(&mut self, height: Height) {
        let now = (self.table.sum, self.table.swept);
        if now != self.at(height) {
            self.history.push((height, now));
        }
    }

    fn at(&self, height: Height) -> (u64, Day) {
        self.history[..self.history.partition_point(|it| it.0 <= height)].last().map_or((0, Day(0)), |it| it.1)
    }
}

impl Books {
    pub(super) fn shelf(&mut self, shard: ShardId) -> &mut Shelf {
        self.shelves.entry(shard).or_default()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.shelves.values().map(|it| &it.table)
    }

    /// The sum of the checksums of a shard's rows at that height, and how far it had swept refunds.
    pub fn rows_at(&self, shard: ShardId, height: Height) -> (u64, Day) {
        self.shelves.get(&shard).map_or((0, Day(0)), |it| it.at(height))
    }

    /// After a block's last entry. Only the cast's buckets have rows.
    pub(super) fn sweep(&mut self, at: &Header) {
        let (today, mut shelf) = (day_of(self.memory(at).steady_time()), std::mem::take(self.shelf(at.shard)));
        let is_staying = |bucket: Bucket| {
            self.accounts().any(|it| self.bucket_of(it) == bucket && self.holding(it, at.shard, at.height).is_some())
                && !self.departures.get(&at.shard).is_some_and(|it| it.contain(bucket))
        };
        for account in shelf.table.sweep(today, is_staying) {
            self.set_records(&account, at, shelf.table.relock(account, self.records(&account, usize::MAX)));
        }
        *self.shelf(at.shard) = shelf;
    }

    fn bucket_of(&self, account: &protocol::Address) -> Bucket {
        self.accounts[account].bucket
    }
}

//! Reads a stretch of an account's movements, from whichever stores may hold some of it.

use super::account::Account;
use super::{Cursor, Direction, Movement};
use crate::Error;
use crate::catalog::{Home, Store};
use crate::index::keys::{Rows, key};
use crate::index::rows::Moved;
use protocol::{Amount, Generation, ShardId};
use std::ops::Range;

/// A movement as its own row has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Change {
    pub cursor: Cursor,
    pub direction: Direction,
    pub amount: Amount,
    pub balance: Amount,
    pub shard: ShardId,
    /// Of its transfer, if that is in the same block.
    pub entry: Option<u64>,
}

/// The first movements within some positions, or the last, nearest first.
#[derive(Clone)]
pub(crate) struct Scan {
    pub positions: Range<[u64; 3]>,
    pub is_backward: bool,
    pub limit: u32,
}

impl Scan {
    pub fn from(start: Cursor, limit: u32) -> Self {
        Self { positions: start.position()..Cursor::END.position(), is_backward: false, limit }
    }

    pub fn before(end: Cursor, limit: u32) -> Self {
        Self { positions: [0; 3]..end.position(), is_backward: true, limit }
    }

    /// Of what several places have given.
    pub fn keep_nearest<T>(&self, found: &mut Vec<T>, position: impl Fn(&T) -> [u64; 3]) {
        found.sort_by_key(|it| position(it).map(|part| if self.is_backward { !part } else { part }));
        found.dedup_by_key(|it| position(it));
        found.truncate(self.limit as usize);
    }

    /// Of one that goes forward.
    pub fn until(self, last: Cursor) -> Self {
        Self { positions: self.positions.start..last.next().position(), ..self }
    }
}

impl Account<'_> {
    pub fn changes(&mut self, scan: Scan) -> Result<Vec<Change>, Error> {
        self.gather(
            scan,
            |it: &Change| it.cursor,
            |account, home, scan| match home {
                Home::Files(volume) => account.searcher().read(volume).changes(account.address, scan),
                Home::Partition(number) => {
                    account.select(number, scan, |rows| Ok(rows.iter().map(|it| it.change).collect()))
                }
            },
        )
    }

    /// Each is checked against its transfer.
    pub fn rows(&mut self, scan: Scan) -> Result<Vec<Movement>, Error> {
        self.gather(
            scan,
            |it: &Movement| it.cursor,
            |account, home, scan| match home {
                Home::Files(volume) => account
                    .searcher()
                    .read(volume)
                    .movements(account.address, scan, |it| account.coverage.shows(it.settlement.position)),
                Home::Partition(number) => {
                    account.select(number, scan, |rows| account.searcher().movements(number, rows))
                }
            },
        )
    }

    /// No earlier movement is shown.
    pub fn first_position(&self) -> [u64; 3] {
        self.coverage.horizon().first_position(self.owners.first())
    }

    /// Within one generation the stores are in the account's order. But a later owner may be written before an earlier one.
    fn gather<T>(
        &mut self,
        mut scan: Scan,
        cursor_of: fn(&T) -> Cursor,
        fetch: impl Fn(&Self, Home, &Scan) -> Result<Vec<T>, Error>,
    ) -> Result<Vec<T>, Error> {
        scan.positions.end = scan.positions.end.min([u64::from(self.generation().0) + 1, 0, 0]);
        scan.positions.start = scan.positions.start.max(self.first_position());
        let (stores, mut found) = (&self.coverage.catalog.stores, Vec::new());
        for index in 0..stores.len() {
            let store = &stores[if scan.is_backward { stores.len() - 1 - index } else { index }];
            if scan.positions.is_empty() || !self.may_be_in(store, &scan.positions) {
                continue;
            }
            found.extend(fetch(self, store.home, &scan)?);
            scan.keep_nearest(&mut found, |it| cursor_of(it).position());
            match found.last().map(cursor_of).filter(|_| found.len() == scan.limit as usize) {
                Some(furthest) if scan.is_backward => scan.positions.start = furthest.next().position(),
                Some(furthest) => scan.positions.end = furthest.position(),
                None => {}
            }
        }
        Ok(found)
    }

    fn may_be_in(&self, store: &Store, positions: &Range<[u64; 3]>) -> bool {
        let Range { start: [first, lowest, _], end: [last, highest, _] } = *positions;
        let mut generations = first.max(self.owners.first().generation.0.into())..=last.min(self.generation().0.into());
        generations.any(|it| {
            let heights = if it == first { lowest } else { 0 }..=if it == last { highest } else { u64::MAX };
            self.owners.of(Generation(it as u32)).is_none_or(|shard| store.has_any_of(shard, heights))
        })
    }

    /// G2: a thief's state can hold any account, so a row of one shard may have the position of another's. Each generation has one owner.
    pub fn shows(&self, shard: ShardId, [generation, height, _]: [u64; 3]) -> bool {
        self.owners.of(Generation(generation as u32)).is_none_or(|owner| owner == shard)
            && self.coverage.shows_block(shard, height)
    }

    /// What `read` makes of the rows of one partition that an answer may show.
    fn select<T>(
        &self,
        partition: u64,
        scan: &Scan,
        read: impl Fn(&[Moved]) -> Result<Vec<T>, Error>,
    ) -> Result<Vec<T>, Error> {
        let bound = |position: [u64; 3]| key![partition, Rows::Movements, self.address, position];
        let (mut keys, mut wanted) = (bound(scan.positions.start)..bound(scan.positions.end), scan.limit as usize);
        let mut found = Vec::new();
        while wanted > 0 {
            let pairs = self.view.scan(vec![keys.clone()], scan.is_backward, wanted as u32)?;
            let mut rows = pairs.iter().map(Moved::read).collect::<Result<Vec<_>, _>>()?;
            rows.retain(|it| self.shows(it.change.shard, it.change.cursor.position()));
            found.append(&mut read(&rows)?);
            match (rows.len() < wanted).then(|| pairs.iter().nth(wanted - 1)).flatten() {
                Some((last, _)) if scan.is_backward => keys.end = last.into(),
                Some((last, _)) => keys.start = [last, &[0]].concat(),
                None => break,
            }
            wanted -= rows.len();
        }
        Ok(found)
    }
}

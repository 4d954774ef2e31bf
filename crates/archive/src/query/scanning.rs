//! Reads a stretch of an account's movements, from whichever stores may hold some of it.

use super::account::Account;
use super::origins::movements_with_transfers;
use super::{Cursor, Direction, Movement};
use crate::Error;
use crate::catalog::{Home, Store};
use crate::listings::List;
use crate::sql::{Row, Value, values};
use protocol::{Amount, Generation, ShardId, Time};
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

impl Change {
    /// Of `movements m`.
    pub const COLUMNS: &str =
        "m.time, m.generation, m.height, m.step, m.is_credit, m.amount, m.balance, m.shard, m.entry";

    pub fn from_row(row: &mut Row) -> Result<Self, Error> {
        Ok(Self {
            cursor: Cursor::from_row(row)?,
            direction: Direction::of(row.number()? != 0),
            amount: Amount(row.number()?),
            balance: Amount(row.number()?),
            shard: row.shard()?,
            entry: row.number_or_null()?,
        })
    }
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
            |account, home, scan| {
                if let Home::Files(volume) = *home {
                    let address = account.address;
                    return account.searcher().read(volume).changes(address, scan);
                }
                let select = format!("{} FROM {} m", Change::COLUMNS, home.table("movements"));
                Ok(account.select(&select, scan)?.into_iter().map(|(change, _)| change).collect())
            },
        )
    }

    /// Each is checked against its transfer.
    pub fn rows(&mut self, scan: Scan) -> Result<Vec<Movement>, Error> {
        self.gather(
            scan,
            |it: &Movement| it.cursor,
            |account, home, scan| {
                let address = account.address;
                if let Home::Files(volume) = *home {
                    return account.searcher().read(volume).movements(address, scan);
                }
                let rows = account.select(&movements_with_transfers(home, account.coverage.format), scan)?;
                let rows = rows.into_iter().map(|(change, rest)| (address, change, rest));
                Ok(account.searcher().movements(rows)?.into_iter().map(|(movement, _)| movement).collect())
            },
        )
    }

    /// Within one generation the stores are in the account's order. But a later owner may be written before an earlier one.
    fn gather<T>(
        &mut self,
        mut scan: Scan,
        cursor_of: fn(&T) -> Cursor,
        fetch: impl Fn(&mut Self, &Home, &Scan) -> Result<Vec<T>, Error>,
    ) -> Result<Vec<T>, Error> {
        scan.positions.end = scan.positions.end.min([u64::from(self.generation().0) + 1, 0, 0]);
        let (stores, mut found) = (&self.coverage.catalog.stores, Vec::new());
        for index in 0..stores.len() {
            let store = &stores[if scan.is_backward { stores.len() - 1 - index } else { index }];
            if stores.len() > 1 && !self.may_be_in(store, &scan.positions) {
                continue;
            }
            found.extend(fetch(self, &store.home, &scan)?);
            scan.keep_nearest(&mut found, |it| cursor_of(it).position());
            match found.last().map(cursor_of).filter(|_| found.len() == scan.limit as usize) {
                Some(furthest) if scan.is_backward => scan.positions.start = furthest.next().position(),
                Some(furthest) => scan.positions.end = furthest.position(),
                None => {}
            }
        }
        if scan.limit > 0 {
            let undated = |position| Cursor::at(Time(0), position);
            let within = undated(scan.positions.start)..undated(scan.positions.end);
            let cursors = found.iter().map(|it| undated(cursor_of(it).position()));
            List::Debits(self.address).require_whole(self.sql, self.coverage, within, cursors)?;
        }
        Ok(found)
    }

    fn may_be_in(&self, store: &Store, positions: &Range<[u64; 3]>) -> bool {
        let Range { start: [first, lowest, _], end: [last, highest, _] } = *positions;
        let mut generations = first.max(self.owners.first().0.into())..=last.min(self.generation().0.into());
        generations.any(|it| {
            let heights = if it == first { lowest } else { 0 }..=if it == last { highest } else { u64::MAX };
            self.owners.of(Generation(it as u32)).is_none_or(|shard| store.has_any_of(shard, heights))
        })
    }

    /// The database is given only the near end, or it might start from the other, or walk on past it.
    fn select(&mut self, select: &str, scan: &Scan) -> Result<Vec<(Change, Row)>, Error> {
        let Range { start, end } = scan.positions;
        let (beyond, near, order) = if scan.is_backward { ("<", end, "DESC") } else { (">=", start, "ASC") };
        let query = format!(
            "SELECT {select} WHERE m.account = $1 AND (m.generation, m.height, m.step) {beyond} ($3, $4, $5){}
             ORDER BY m.generation {order}, m.height {order}, m.step {order} LIMIT $2",
            self.coverage.and_shows("m")
        );
        let parameters = [&values![self.address, scan.limit][..], &near.map(Value::from)].concat();
        let mut found = Vec::new();
        for mut row in self.sql.query(&query, &parameters)? {
            let change = Change::from_row(&mut row)?;
            found.extend(scan.positions.contains(&change.cursor.position()).then_some((change, row)));
        }
        Ok(found)
    }
}

//! Finds rows of `transfers` by what they are listed under.

use super::{Cursor, Freshness, Page};
use crate::catalog::Home;
use crate::files::{Reader, StoredBlock, Volume, keys};
use crate::listings::List;
use crate::progress::{Coverage, Progress};
use crate::sql::{Connection, Format, Value, values};
use crate::{ArchivedTransfer, Direction, Error};
use protocol::{Address, Height, OperationId, Position, Reference, ShardId, TransferId};
use std::ops::RangeInclusive;

#[derive(Clone, Copy)]
pub(crate) enum Listing<'a> {
    /// To an account, or from it. These go by their times.
    Reference(Address, Direction, &'a Reference),
    /// These go by the order in which they were executed.
    Authorization(OperationId),
}

impl<'a> Listing<'a> {
    pub fn all_of(archived: &'a ArchivedTransfer) -> impl Iterator<Item = Self> {
        let reference = &archived.transfer.reference;
        let sides = [Direction::Debit, Direction::Credit].into_iter().filter(|_| !reference.as_str().is_empty());
        let listings = sides.map(|side| Self::Reference(archived.party(side), side, reference));
        listings.chain(archived.authorizations().map(Self::Authorization))
    }

    pub fn has(&self, archived: &ArchivedTransfer) -> bool {
        match *self {
            Self::Reference(account, side, text) => {
                archived.party(side) == account && archived.transfer.reference == *text
            }
            Self::Authorization(id) => archived.authorizations().any(|it| it == id),
        }
    }

    /// They ascend in the listing's order.
    pub fn cursor_of(&self, archived: &ArchivedTransfer) -> Cursor {
        let (Position { shard, height, .. }, entry) = (archived.settlement.position, archived.entry());
        match self {
            Self::Reference(..) => Cursor::at(archived.time, [shard.0.into(), height.0, entry]),
            Self::Authorization(_) => {
                Cursor::at(Default::default(), [archived.settlement.generation.0.into(), height.0, entry])
            }
        }
    }
}

pub(crate) struct Searcher<'a> {
    pub sql: &'a mut dyn Connection,
    pub coverage: &'a Coverage,
}

impl<'a> Searcher<'a> {
    pub fn read(&mut self, volume: Volume) -> Reader<'a, '_> {
        self.coverage.catalog.read(self.sql, volume, self.coverage.network)
    }

    /// One that has transfers. Its `records` are left empty unless they are wanted.
    pub fn block(&mut self, shard: ShardId, height: Height, wants_records: bool) -> Result<StoredBlock, Error> {
        let missing = || Error::Damaged(format!("block {height} of shard {shard}: it is missing"));
        let home = self.coverage.catalog.home_of_block(shard, height);
        if let Home::Files(volume) = *home {
            return self.read(volume).block(shard, height, wants_records)?.ok_or_else(missing);
        }
        let columns = if wants_records { "anchor, records" } else { "anchor" };
        let query = format!("SELECT {columns} FROM {} WHERE shard = $1 AND height = $2", home.table("blocks"));
        let mut row = self.sql.query(&query, &values![shard, height])?.pop().ok_or_else(missing)?;
        Ok(StoredBlock {
            shard,
            height,
            anchor: row.bytes()?,
            records: if wants_records { row.bytes()? } else { Vec::new() },
        })
    }

    /// None if it is not written so far.
    pub fn by_id(&mut self, id: TransferId) -> Result<Option<ArchivedTransfer>, Error> {
        // This is asked first, or a transfer that was written between the two questions would pass for a lost one.
        let query = format!("SELECT t.shard FROM ids t WHERE t.id = $1{}", self.coverage.and_shows("t"));
        let is_listed = !self.sql.query(&query, &values![id.0])?.is_empty();
        let (mut found, mut volumes) =
            (self.select("t.id = $1", "", &values![id.0])?.pop(), self.coverage.catalog.volumes());
        while let Some(volume) = volumes.next_back().filter(|_| found.is_none()) {
            found = self.read(volume).find(keys::of_id(id), |it| it.settlement.id == id)?;
        }
        match found {
            Some(found) if found.settlement.id == id => Ok(Some(found)),
            Some(_) => Err(Error::Damaged(format!("another transfer is listed under the id {id}"))),
            None if is_listed => Err(Error::Damaged(format!("it lists the id {id}, and has lost that transfer"))),
            None => Ok(None),
        }
    }

    /// In the order of their blocks, and of their entries there.
    pub fn in_blocks(
        &mut self,
        shard: ShardId,
        heights: &RangeInclusive<Height>,
    ) -> Result<Vec<ArchivedTransfer>, Error> {
        let parameters = values![shard, *heights.start(), *heights.end()];
        let mut found = self.select("t.shard = $1 AND t.height >= $2 AND t.height <= $3", "", &parameters)?;
        for store in
            self.coverage.catalog.stores.iter().filter(|it| it.has_any_of(shard, heights.start().0..=heights.end().0))
        {
            if let Home::Files(volume) = store.home {
                found.extend(self.read(volume).in_blocks(shard, heights)?);
            }
        }
        found.sort_by_key(|it| (it.settlement.position.height, it.entry()));
        found.dedup();
        Ok(found)
    }

    /// The same as [`Self::page`], of a list by reference that is as fresh as its `slowest` shard. The cursor may come from a
    /// database that has more, and going back from it would skip what this one lacks.
    pub fn page_by_time<T>(
        &mut self,
        listing: Listing,
        (before, limit): (Cursor, u32),
        (slowest, freshness): (Progress, Freshness),
        pick: impl Fn(ArchivedTransfer) -> Option<T>,
    ) -> Result<Page<T>, Error> {
        if let [shard @ ..=0xffff, height, _] = before.position() {
            let written = self.coverage.of(ShardId(shard as u16));
            written.require(height <= written.height.0 || before.time() < written.time)?;
        }
        slowest.require(freshness.as_of >= before.needs())?;
        let (items, next) = self.page(listing, before.place(), limit, pick)?;
        Ok(Page { items, next: next.map(|it| it.ending_page(freshness.as_of)), freshness, newest: None })
    }

    /// A page of what `pick` makes of the listing's rows, last first, and where to go on.
    pub fn page<T>(
        &mut self,
        listing: Listing,
        mut before: Cursor,
        limit: u32,
        pick: impl Fn(ArchivedTransfer) -> Option<T>,
    ) -> Result<(Vec<T>, Option<Cursor>), Error> {
        let mut items = Vec::new();
        loop {
            let rows = self.rows(listing, before, limit)?;
            let is_last = rows.len() < limit.max(1) as usize;
            for row in rows {
                before = listing.cursor_of(&row);
                items.extend(pick(row));
                if items.len() == limit as usize {
                    return Ok((items, Some(before)));
                }
            }
            if is_last {
                return Ok((items, None));
            }
        }
    }

    fn rows(&mut self, listing: Listing, before: Cursor, limit: u32) -> Result<Vec<ArchivedTransfer>, Error> {
        let (filter, order, mut parameters) = match listing {
            Listing::Reference(account, side, reference) => (
                format!(
                    "t.{} = $1 AND t.reference = $2 AND length(t.reference) > 0
                     AND (t.time, t.shard, t.height, t.entry) < ($3, $4, $5, $6)",
                    if side == Direction::Debit { "payer" } else { "payee" }
                ),
                "t.time DESC, t.shard DESC",
                [&values![account, reference.as_str().as_bytes().to_vec()][..], &before.values()].concat(),
            ),
            Listing::Authorization(_) if self.coverage.format < Format::OPERATIONS => return Ok(Vec::new()),
            Listing::Authorization(id) => (
                "t.authorization_id = $1 AND t.generation IS NOT NULL AND (t.generation, t.height, t.entry) < ($2, $3, $4)".into(),
                "t.generation DESC",
                [&values![id.0][..], &before.position().map(Value::from)].concat(),
            ),
        };
        parameters.push(limit.into());
        let order = format!("ORDER BY {order}, t.height DESC, t.entry DESC LIMIT ${}", parameters.len());
        let mut found = self.select(&filter, &order, &parameters)?;
        if let Some(stray) = found.iter().find(|it| !listing.has(it) || listing.cursor_of(it) >= before) {
            return Err(Error::Damaged(format!("{} is listed under another reference or time", stray.settlement.id)));
        }
        for volume in self.coverage.catalog.volumes().rev() {
            let furthest = found
                .last()
                .filter(|_| found.len() == limit as usize)
                .map_or(Cursor::START, |it| listing.cursor_of(it));
            found.extend(self.read(volume).listed(listing, furthest..before, limit)?);
            found.sort_by_key(|it| std::cmp::Reverse(listing.cursor_of(it)));
            found.dedup();
            found.truncate(limit as usize);
        }
        let cursors =
            |found: &[ArchivedTransfer]| Vec::from_iter(found.iter().map(|it| listing.cursor_of(it))).into_iter();
        let furthest =
            if found.len() < limit as usize { Cursor::START } else { cursors(&found).min().unwrap_or(before) };
        let (list, within) = (List::Transfers(listing), furthest..before);
        let lacking = list.lacking(self.sql, self.coverage, within.clone(), cursors(&found))?;
        // A row has a column for only one authorization, so a change of control is found by the list alone.
        for &(shard, height) in &lacking {
            let is_due = |it: &ArchivedTransfer| {
                matches!(listing, Listing::Authorization(_))
                    && it.authorization().is_none()
                    && listing.has(it)
                    && within.contains(&listing.cursor_of(it))
            };
            found.extend(self.in_blocks(shard, &(height..=height))?.into_iter().filter(is_due));
        }
        if !lacking.is_empty() {
            list.require_whole(self.sql, self.coverage, within, cursors(&found))?;
            found.sort_by_key(|it| std::cmp::Reverse(listing.cursor_of(it)));
            found.dedup();
            found.truncate(limit as usize);
        }
        Ok(found)
    }

    fn select(&mut self, filter: &str, order: &str, parameters: &[Value]) -> Result<Vec<ArchivedTransfer>, Error> {
        let (columns, and_shown) = (ArchivedTransfer::columns(self.coverage.format), self.coverage.and_shows("t"));
        let rows = self
            .sql
            .query(&format!("SELECT {columns} FROM transfers t WHERE {filter}{and_shown} {order}"), parameters)?;
        rows.into_iter().map(|mut row| ArchivedTransfer::from_row(&mut row, self.coverage.network)).collect()
    }
}

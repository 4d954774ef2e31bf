//! Finds transfers by what they are listed under.

use super::{Cursor, Freshness, Page};
use crate::catalog::Home;
use crate::files::{Reader, Volume, keys};
use crate::index::keys::{Parts, Rows, key};
use crate::index::rows::{self, ID_BYTES, NAME_BYTES, decode_transfers};
use crate::index::{View, under};
use crate::progress::{Coverage, Progress};
use crate::{ArchivedTransfer, Direction, Error};
use protocol::merkle::Frontier;
use protocol::{
    Address, Anchor, Hash, Header, Height, OperationId, Position, Record, Reference, ShardId, TransferId, codec,
};
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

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
    pub view: &'a View,
    pub coverage: &'a Coverage,
}

impl<'a> Searcher<'a> {
    pub fn read(&self, volume: Volume) -> Reader<'a> {
        self.coverage.catalog.read(self.view, volume, self.coverage.network)
    }

    /// Of blocks that have transfers, in the same order.
    pub fn anchors(&self, blocks: &[(ShardId, Height)]) -> Result<Vec<Anchor>, Error> {
        for &(shard, height) in blocks {
            self.coverage.horizon().require_block(shard, height.0)?;
        }
        let homes =
            blocks.iter().map(|&(shard, height)| (self.coverage.catalog.home_of_block(shard, height), shard, height));
        let keys = homes.clone().filter_map(|(home, shard, height)| match home {
            Home::Partition(number) => Some(rows::key_of_anchor(number, shard, height)),
            Home::Files(_) => None,
        });
        let pairs = self.view.get_all(keys.collect())?;
        let mut indexed = pairs.entries().map(|(_, anchor)| anchor.map(Vec::from));
        let anchor = |(home, shard, height)| {
            let found = match home {
                Home::Partition(_) => indexed.next().flatten(),
                Home::Files(volume) => self.read(volume).block(shard, height, false)?,
            };
            Ok(codec::decode(&found.ok_or_else(|| missing(shard, height))?)?)
        };
        homes.map(anchor).collect()
    }

    /// The hashes of the records of a block that has transfers. `own` gives those, in their order.
    pub fn records(
        &self,
        (shard, height): (ShardId, Height),
        own: impl FnOnce() -> Result<Vec<Hash>, Error>,
    ) -> Result<Vec<Hash>, Error> {
        match self.coverage.catalog.home_of_block(shard, height) {
            Home::Partition(number) => self.view.get(rows::key_of_records(number, shard, height))?.map_or_else(own, Ok),
            Home::Files(volume) => {
                let records = self.read(volume).block(shard, height, true)?.ok_or_else(|| missing(shard, height))?;
                if records.is_empty() { own() } else { Ok(codec::decode(&records)?) }
            }
        }
    }

    /// How many of these blocks are in the index, are shown, and have transfers.
    pub fn count_indexed(&self, shard: ShardId, heights: &RangeInclusive<Height>) -> Result<usize, Error> {
        let (first, last, mut count) = (*heights.start(), *heights.end(), 0);
        for partition in self.coverage.catalog.partitions() {
            let bound = |height| rows::key_of_anchor(partition, shard, height);
            for (key, _) in self.view.all(bound(first)..bound(last.next()))?.iter() {
                let [_, height] = Parts::of_rows(key)?.numbers()?;
                count += usize::from(self.coverage.shows_block(shard, height));
            }
        }
        Ok(count)
    }

    /// None if it is not written so far.
    pub fn by_id(&self, id: TransferId) -> Result<Option<ArchivedTransfer>, Error> {
        let ranges = self.coverage.catalog.partitions().map(|it| under(key![it, Rows::Ids, &id.0[..ID_BYTES]]));
        let pairs = self.view.scan(ranges.collect(), false, u32::MAX)?;
        let places = pairs.iter().map(|(key, _)| Parts::of_rows(key)?.skip(ID_BYTES)?.numbers());
        let alike = self.at(&places.collect::<Result<Vec<_>, _>>()?)?;
        if alike.iter().any(|it| it.settlement.id.0[..ID_BYTES] != id.0[..ID_BYTES]) {
            return Err(Error::Damaged(format!("another transfer is listed under the id {id}")));
        }
        let mut found = alike.into_iter().rfind(|it| it.settlement.id == id);
        let mut volumes = self.coverage.catalog.volumes();
        while let Some(volume) = volumes.next_back().filter(|_| found.is_none()) {
            found = self.read(volume).find(keys::of_id(id), |it| it.settlement.id == id)?;
        }
        Ok(found.filter(|it| self.coverage.shows(it.settlement.position)))
    }

    /// By shard, height and entry, in the index. Those that no answer may show are left out.
    fn at(&self, places: &[[u64; 3]]) -> Result<Vec<ArchivedTransfer>, Error> {
        let shown =
            places.iter().filter(|&&[shard, height, _]| self.coverage.shows_block(ShardId(shard as u16), height));
        let wanted = BTreeSet::from_iter(shown.copied());
        let keys = BTreeSet::from_iter(wanted.iter().filter_map(|&[shard, height, entry]| {
            let (shard, height) = (ShardId(shard as u16), Height(height));
            let Home::Partition(number) = self.coverage.catalog.home_of_block(shard, height) else { return None };
            Some(rows::key_of_transfers(number, shard, height, entry))
        }));
        let mut found = Vec::new();
        for (_, value) in self.view.get_all(keys.into_iter().collect())?.iter() {
            found.extend(decode_transfers(value, self.coverage.network)?.into_iter().filter(|it| {
                let Position { shard, height, .. } = it.settlement.position;
                wanted.contains(&[shard.0.into(), height.0, it.entry()])
            }));
        }
        if found.len() == wanted.len() {
            Ok(found)
        } else {
            Err(Error::Damaged("it has lost a transfer that it lists".into()))
        }
    }

    /// In the order in which they were executed.
    pub fn in_blocks(&self, shard: ShardId, heights: &RangeInclusive<Height>) -> Result<Vec<ArchivedTransfer>, Error> {
        let (&first, &last, mut found) = (heights.start(), heights.end(), Vec::new());
        for store in self.coverage.catalog.stores.iter().filter(|it| it.has_any_of(shard, first.0..=last.0)) {
            match store.home {
                Home::Files(volume) => found.extend(self.read(volume).in_blocks(shard, heights)?),
                Home::Partition(number) => {
                    let bound = |height: Height| key![number, Rows::Transfers, shard, height];
                    for (_, value) in self.view.all(bound(first)..bound(last.next()))?.iter() {
                        found.extend(decode_transfers(value, self.coverage.network)?);
                    }
                }
            }
        }
        found.retain(|it| self.coverage.shows(it.settlement.position));
        found.sort_by_key(|it| (it.settlement.position, it.leg()));
        Ok(found)
    }

    /// The same as [`Self::page`], of a list by reference that is as fresh as its `slowest` shard. The cursor may come from an
    /// archive that has more, and going back from it would skip what this one lacks.
    pub fn page_by_time<T>(
        &self,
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
        &self,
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

    fn rows(&self, listing: Listing, before: Cursor, limit: u32) -> Result<Vec<ArchivedTransfer>, Error> {
        let mut found = Vec::new();
        for store in self.coverage.catalog.stores.iter().rev() {
            let is_full = found.len() == limit as usize;
            let within = found.last().filter(|_| is_full).map_or(Cursor::START, |it| listing.cursor_of(it))..before;
            found.extend(match store.home {
                Home::Files(volume) => self
                    .read(volume)
                    .listed(listing, within, limit, |it| self.coverage.shows(it.settlement.position))?,
                Home::Partition(number) => self.listed(number, listing, within, limit)?,
            });
            found.sort_by_key(|it| std::cmp::Reverse(listing.cursor_of(it)));
            found.truncate(limit as usize);
        }
        Ok(found)
    }

    /// At least the last so many within those cursors, if the partition has them.
    fn listed(
        &self,
        partition: u64,
        listing: Listing,
        within: Range<Cursor>,
        limit: u32,
    ) -> Result<Vec<ArchivedTransfer>, Error> {
        let name = rows::key_of_listing(partition, listing);
        let bound = |cursor: Cursor| key![&name[..], cursor.time(), cursor.position()];
        let (mut keys, mut found) = (bound(within.start)..bound(within.end), Vec::new());
        while found.len() < limit as usize {
            let (pairs, mut places) = (self.view.scan(vec![keys.clone()], true, limit)?, Vec::new());
            for (key, _) in pairs.iter() {
                let [_, _, height, entry, shard] = Parts::of_rows(key)?.skip(NAME_BYTES)?.numbers()?;
                places.push([shard, height, entry]);
                keys.end = key.into();
            }
            for archived in self.at(&places)? {
                if listing.has(&archived) {
                    found.push(archived);
                } else if Listing::all_of(&archived).all(|other| rows::key_of_listing(partition, other) != name) {
                    return Err(Error::Damaged(format!(
                        "{} is listed under another reference",
                        archived.settlement.id
                    )));
                }
            }
            if places.len() < limit as usize {
                break;
            }
        }
        Ok(found)
    }
}

/// The hashes of a block's records, from all its transfers in their order.
pub(crate) fn records_of(transfers: &[ArchivedTransfer]) -> Vec<Hash> {
    transfers.iter().map(|it| Record::Settlement(it.settlement).hash()).collect()
}

/// Whether these are the records of that header, and have all of `own` in its order.
pub(crate) fn attest(header: &Header, records: &[Hash], own: &[Hash]) -> bool {
    let mut rest = records.iter();
    Frontier::from_iter(records.iter().copied()).root() == header.records
        && own.iter().all(|it| rest.any(|one| one == it))
}

fn missing(shard: ShardId, height: Height) -> Error {
    Error::Damaged(format!("block {height} of shard {shard}: it is missing"))
}

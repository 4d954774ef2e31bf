//! The questions that a volume answers.

use super::lines::Line;
use super::schema::Kind;
use super::table::{Caches, Table};
use super::{FileName, failed, keys};
use crate::index::View;
use crate::index::keys::{Table::OldTransfers, key};
use crate::index::rows::{decode_transfer, decode_transfers};
use crate::query::{Change, Listing, Scan};
use crate::{ArchivedTransfer, Cursor, Error, Movement, Origin};
use protocol::{Address, Height, NetworkId, ShardId};
use std::ops::{Range, RangeInclusive};

/// A row of `blocks`.
pub struct StoredBlock {
    pub shard: ShardId,
    pub height: Height,
    pub anchor: Vec<u8>,
    /// Empty if they are just those of its transfers.
    pub records: Vec<u8>,
    /// A copy in the block's order, as the index has them. Empty in what an earlier release has written.
    pub transfers: Vec<u8>,
}

impl Table<'_> {
    pub fn block(&mut self, row: u64) -> Result<StoredBlock, Error> {
        let (shard, height) = (ShardId(self.number(row, 0)? as u16), Height(self.number(row, 1)?));
        let (anchor, records) = (self.bytes(row, 2)?.into(), self.bytes(row, 3)?.into());
        Ok(StoredBlock { shard, height, anchor, records, transfers: self.transfers_of_block(row)?.into() })
    }

    fn transfers_of_block(&mut self, row: u64) -> Result<&[u8], Error> {
        if self.has_column(4) { self.bytes(row, 4) } else { Ok(&[]) }
    }

    /// The rows of those blocks.
    fn blocks(&mut self, shard: ShardId, heights: &RangeInclusive<Height>) -> Result<Range<u64>, Error> {
        let mut first_from = |Height(height)| {
            self.partition_point(self.rows(), |it, row| {
                Ok([it.number(row, 0)?, it.number(row, 1)?] < [shard.0.into(), height])
            })
        };
        Ok(first_from(*heights.start())?..first_from(heights.end().next())?)
    }

    /// It never falls from one row to the next.
    pub fn order(&mut self, row: u64) -> Result<([u8; 32], [u64; 3]), Error> {
        Ok(match self.kind() {
            Kind::Debits | Kind::Credits => (self.account(row)?.0.0, self.position(row)?),
            Kind::Others => Default::default(),
            Kind::Blocks => ([0; 32], [self.number(row, 0)?, self.number(row, 1)?, 0]),
            Kind::Keys => ([0; 32], [self.number(row, 0)?, 0, 0]),
        })
    }

    /// The rows that a scan asks for, of debits or of credits.
    fn scan(&mut self, account: Address, scan: &Scan) -> Result<Vec<([u64; 3], Kind, u64)>, Error> {
        let near = if scan.is_backward { scan.positions.end } else { scan.positions.start };
        let split = self.partition_point(self.rows(), |table, row| {
            let found = table.account(row)?;
            Ok(found.0.0 < account.0.0 || (found == account && table.position(row)? < near))
        })?;
        let (mut found, most) = (Vec::new(), if scan.is_backward { split } else { self.rows().end - split });
        for distance in 0..most.min(scan.limit.into()) {
            let row = if scan.is_backward { split - 1 - distance } else { split + distance };
            if self.account(row)? != account || !scan.positions.contains(&self.position(row)?) {
                break;
            }
            found.push((self.position(row)?, self.kind(), row));
        }
        Ok(found)
    }
}

/// It opens each file when it first needs it.
pub struct Reader<'a> {
    view: View,
    files: [FileName; Kind::ALL.len()],
    caches: &'a Caches,
    network: NetworkId,
    tables: [Option<Table<'a>>; Kind::ALL.len()],
}

impl<'a> Reader<'a> {
    pub fn new(view: View, files: [FileName; Kind::ALL.len()], caches: &'a Caches, network: NetworkId) -> Self {
        Self { view, files, caches, network, tables: Default::default() }
    }

    pub fn open(&self, kind: Kind) -> Result<Table<'a>, Error> {
        let (view, file) = (self.view.clone(), self.files[kind as usize]);
        Table::open(file, Box::new(move |start, length| view.read(file, start, length)), self.caches)
    }

    fn table(&mut self, kind: Kind) -> Result<&mut Table<'a>, Error> {
        if self.tables[kind as usize].is_none() {
            self.tables[kind as usize] = Some(self.open(kind)?);
        }
        Ok(self.tables[kind as usize].as_mut().expect("it is open"))
    }

    fn line(&mut self, (kind, row): (Kind, u64)) -> Result<Line, Error> {
        let network = self.network;
        self.table(kind)?.line(row, network)
    }

    fn rows(&mut self, account: Address, scan: &Scan) -> Result<Vec<(Kind, u64)>, Error> {
        let mut rows = self.table(Kind::Debits)?.scan(account, scan)?;
        rows.extend(self.table(Kind::Credits)?.scan(account, scan)?);
        scan.keep_nearest(&mut rows, |row| row.0);
        Ok(rows.into_iter().map(|(_, kind, row)| (kind, row)).collect())
    }

    pub fn changes(&mut self, account: Address, scan: &Scan) -> Result<Vec<Change>, Error> {
        self.rows(account, scan)?.into_iter().map(|(kind, row)| self.table(kind)?.change(row)).collect()
    }

    pub fn movements(
        &mut self,
        account: Address,
        scan: &Scan,
        is_shown: impl Fn(&ArchivedTransfer) -> bool,
    ) -> Result<Vec<Movement>, Error> {
        let movement = |line: Line| {
            line.change.with(line.transfer.filter(&is_shown).map_or(Origin::Lost, |it| Origin::Known(Box::new(it))))
        };
        self.rows(account, scan)?.into_iter().map(|row| self.line(row).map(movement)).collect()
    }

    /// The transfer with that key of which `is_sought` holds.
    pub fn find(
        &mut self,
        key: u64,
        is_sought: impl Fn(&ArchivedTransfer) -> bool,
    ) -> Result<Option<ArchivedTransfer>, Error> {
        let (mut index, entries) = self.entries(key)?;
        entries
            .map(|entry| self.indexed(&mut index, entry))
            .find(|found| found.as_ref().map_or(true, &is_sought))
            .transpose()
    }

    /// The last within those cursors, last first.
    pub fn listed(
        &mut self,
        listing: Listing,
        cursors: Range<Cursor>,
        limit: u32,
        is_shown: impl Fn(&ArchivedTransfer) -> bool,
    ) -> Result<Vec<ArchivedTransfer>, Error> {
        let ((mut index, entries), mut found) = (self.entries(keys::of_listing(listing))?, Vec::new());
        let mut is_before =
            |index: &mut Table, entry| Ok(listing.cursor_of(&self.indexed(index, entry)?) < cursors.end);
        let are_all_before = entries.is_empty() || is_before(&mut index, entries.end - 1)?;
        let end = if are_all_before { entries.end } else { index.partition_point(entries.clone(), is_before)? };
        for entry in (entries.start..end).rev() {
            let archived = self.indexed(&mut index, entry)?;
            if found.len() == limit as usize || listing.cursor_of(&archived) < cursors.start {
                break;
            }
            found.extend((listing.has(&archived) && is_shown(&archived)).then_some(archived));
        }
        Ok(found)
    }

    fn entries(&mut self, key: u64) -> Result<(Table<'a>, Range<u64>), Error> {
        let mut index = self.open(Kind::Keys)?;
        let mut first_from =
            |least| index.partition_point(index.rows(), |index, entry| Ok(index.number(entry, 0)? < least));
        let entries = first_from(key)?..first_from(key + 1)?;
        Ok((index, entries))
    }

    fn indexed(&mut self, index: &mut Table, entry: u64) -> Result<ArchivedTransfer, Error> {
        self.line(keys::unpack(index.number(entry, 1)?))?
            .transfer
            .ok_or("it leads to no transfer")
            .map_err(failed(&index.path))
    }

    /// That block's anchor, or else its records.
    pub fn block(&mut self, shard: ShardId, height: Height, wants_records: bool) -> Result<Option<Vec<u8>>, Error> {
        let blocks = self.table(Kind::Blocks)?;
        let row = blocks.blocks(shard, &(height..=height))?.next();
        row.map(|row| blocks.bytes(row, 2 + usize::from(wants_records)).map(Vec::from)).transpose()
    }

    pub fn in_blocks(
        &mut self,
        shard: ShardId,
        heights: &RangeInclusive<Height>,
    ) -> Result<Vec<ArchivedTransfer>, Error> {
        let (mut found, mut old, network) = (Vec::new(), Vec::new(), self.network);
        let blocks = self.table(Kind::Blocks)?;
        for row in blocks.blocks(shard, heights)? {
            match blocks.transfers_of_block(row)? {
                [] => old.push(blocks.number(row, 1)?),
                transfers => found.extend(decode_transfers(transfers, network)?),
            }
        }
        if let Some((&first, &last)) = old.first().zip(old.last()) {
            let bound = |height: u64| key![OldTransfers, shard, height];
            for (_, transfer) in self.view.all(bound(first)..bound(last + 1))?.iter() {
                found.push(decode_transfer(transfer, network)?);
            }
        }
        Ok(found)
    }
}

//! Writes a volume in a scratch folder, reads all of it back, and only then puts it in its place.

use super::keys::{self, Sorter};
use super::lines::Line;
use super::schema::Kind;
use super::table::{Caches, Table};
use super::table_writer::TableWriter;
use super::{Checksums, FileName, StoredBlock, Volume, failed, make_folder, places, values};
use crate::Error;
use crate::index::Pairs;
use crate::query::StreamPlace;
use protocol::{NetworkId, codec};
use std::fs;
use std::path::{Path, PathBuf};

/// Of some rows, in any order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Digest {
    rows: u64,
    sum: u64,
}

impl Digest {
    fn add(&mut self, row: &[u8]) {
        (self.rows, self.sum) = (self.rows + 1, self.sum.wrapping_add(crc32fast::hash(row).into()));
    }
}

impl StoredBlock {
    fn encode(&self) -> Vec<u8> {
        codec::encode(&(self.shard, self.height, &self.anchor, &self.records, &self.transfers))
    }
}

/// Its folder goes with it.
struct Scratch(PathBuf);

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
    }
}

pub struct Writer {
    volume: Volume,
    folder: PathBuf,
    tables: Vec<TableWriter>,
    digests: [Digest; Kind::ALL.len()],
    keys: Sorter,
    scratch: Scratch,
}

impl Writer {
    pub fn create(folder: &Path, volume: Volume) -> Result<Self, Error> {
        let scratch = Scratch(folder.join("unfinished").join(volume.name()));
        make_folder(&scratch.0)?;
        let tables = Kind::ALL.iter().map(|&kind| TableWriter::create(scratch.0.join(kind.name()), kind));
        let (tables, keys) = (tables.collect::<Result<_, _>>()?, Sorter::new(&scratch.0)?);
        Ok(Self { volume, folder: folder.into(), tables, digests: Default::default(), keys, scratch })
    }

    /// Debits must come in their order, and so must credits.
    pub fn add_line(&mut self, line: &Line, may_land_later: impl Fn(&StreamPlace) -> bool) -> Result<(), Error> {
        let kind = line.kind();
        if let Some(archived) = line.transfer.as_ref().filter(|_| kind != Kind::Credits) {
            let row = keys::pack(kind, self.digests[kind as usize].rows);
            for (key, order) in keys::all_of(archived, StreamPlace::of(archived).filter(may_land_later)) {
                self.digests[Kind::Keys as usize].add([key, row].map(u64::to_le_bytes).as_flattened());
                self.keys.add(key, order, row)?;
            }
        }
        self.digests[kind as usize].add(&line.encode());
        self.tables[kind as usize].push(&line.to_row())
    }

    /// By shard, and then by height.
    pub fn add_block(&mut self, block: StoredBlock) -> Result<(), Error> {
        self.digests[Kind::Blocks as usize].add(&block.encode());
        let StoredBlock { shard, height, anchor, records, transfers } = block;
        self.tables[Kind::Blocks as usize].push(&values![shard, height, anchor, records, transfers])
    }

    /// Fails unless it has been given so many transfers, and the disk gives all of it back.
    pub fn finish(mut self, transfers: u64, network: NetworkId) -> Result<Written, Error> {
        let given = self.digests[Kind::Debits as usize].rows + self.digests[Kind::Others as usize].rows;
        if given != transfers {
            let name = self.volume.name();
            return Err(Error::Damaged(format!("of the {transfers} transfers of partitions {name}, it has {given}")));
        }
        self.keys.drain(|key, row| self.tables[Kind::Keys as usize].push(&[key.into(), row.into()]))?;
        let mut files = Vec::new();
        for (kind, table) in Kind::ALL.into_iter().zip(self.tables) {
            let (checksums, caches, path) = (table.finish()?, Caches::default(), self.scratch.0.join(kind.name()));
            let (name, from) =
                (FileName { volume: self.volume, kind, size: checksums.size }, (checksums.clone(), path.clone()));
            let table = Table::open(name, Box::new(move |start, length| from.0.read(&from.1, start, length)), &caches)?;
            if read_back(table, network)? != Some(self.digests[kind as usize]) {
                return Err(failed(&path)("it does not give back what was written"));
            }
            files.push(checksums);
        }
        Ok(Written { volume: self.volume, files, folder: self.folder, scratch: self.scratch })
    }
}

/// None if its rows are not in the order that searches rely on.
fn read_back(mut table: Table, network: NetworkId) -> Result<Option<Digest>, Error> {
    let (mut digest, mut last) = (Digest::default(), Default::default());
    for row in table.rows() {
        let bytes = match table.kind() {
            Kind::Debits | Kind::Credits | Kind::Others => table.line(row, network)?.encode(),
            Kind::Blocks => table.block(row)?.encode(),
            Kind::Keys => [table.number(row, 0)?, table.number(row, 1)?].map(u64::to_le_bytes).concat(),
        };
        let order = table.order(row)?;
        if order < std::mem::replace(&mut last, order) {
            return Ok(None);
        }
        digest.add(&bytes);
    }
    Ok(Some(digest))
}

/// A volume that is checked, and still in its scratch folder.
pub struct Written {
    volume: Volume,
    /// In the order of [`Kind::ALL`].
    files: Vec<Checksums>,
    folder: PathBuf,
    scratch: Scratch,
}

impl Written {
    pub fn put_in_place(&self, kind: Kind) -> Result<(), Error> {
        places::move_file(&self.scratch.0.join(kind.name()), &self.volume.path(&self.folder, kind))
    }

    /// Reads every byte.
    pub fn verify_in_place(&self) -> Result<(), Error> {
        Kind::ALL
            .into_iter()
            .try_for_each(|kind| self.files[kind as usize].verify(&self.volume.path(&self.folder, kind)))
    }

    /// Puts its checksums in the index.
    pub fn list(&self, batch: &mut Pairs) -> [FileName; Kind::ALL.len()] {
        Kind::ALL.map(|kind| self.files[kind as usize].list(batch, self.volume, kind))
    }
}

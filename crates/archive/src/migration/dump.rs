//! The copy of a database's rows that a record keeps: compressed pieces, each named by its hash, and a list of them, which is
//! written last. Every later release must read it, so it has the old tables' columns, and not the index's keys.

use super::Show;
use super::row::{Cell, Row};
use crate::Error;
use crate::files::failed;
use crate::record::Record;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Hash, codec};
use sha2::{Digest, Sha256};
use std::fs;
use std::path::{Path, PathBuf};

pub(super) const LIST: &str = "migrated.list";
/// Before it is compressed.
const PIECE_BYTES: usize = 32 << 20;

/// They come in this order. `source.rs` has their columns. Variants are only ever added at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Table {
    Shards,
    Gaps,
    Marks,
    /// How many partitions are in files, and how many transfers the others have.
    Exported,
    PartitionShards,
    Committees,
    Owners,
    OwnersAfterGaps,
    Forwards,
    Subtrees,
    Timeline,
    Sums,
    Holds,
    ClosedHolds,
    OpeningAuthorizations,
    Checkpoints,
    Blocks,
    Transfers,
    Movements,
    Files,
}

pub(super) struct Writer<'a> {
    record: &'a Record,
    scratch: PathBuf,
    show: Show<'a>,
    piece: Vec<u8>,
    pieces: Vec<Hash>,
    rows: u64,
}

impl<'a> Writer<'a> {
    pub fn new(record: &'a Record, scratch: PathBuf, show: Show<'a>) -> Self {
        Self { record, scratch, show, piece: Vec::new(), pieces: Vec::new(), rows: 0 }
    }

    pub fn add(&mut self, table: Table, cells: &[Cell]) -> Result<(), Error> {
        codec::encode_onto(&mut self.piece, &(table, cells));
        self.rows += 1;
        if self.piece.len() >= PIECE_BYTES { self.end_piece() } else { Ok(()) }
    }

    fn end_piece(&mut self) -> Result<(), Error> {
        let bytes = snap::raw::Encoder::new().compress_vec(&std::mem::take(&mut self.piece));
        let bytes = bytes.map_err(failed(&self.scratch))?;
        let hash = Hash(Sha256::digest(&bytes).into());
        self.pieces.push(hash);
        (self.show)("copying rows", self.rows, 0);
        keep(self.record, &self.scratch, &name_of(hash), &bytes)
    }

    pub fn finish(mut self) -> Result<Vec<Hash>, Error> {
        self.end_piece().map(|()| self.pieces)
    }
}

pub(super) fn name_of(piece: Hash) -> String {
    format!("migrated-{piece}.rows")
}

fn keep(record: &Record, scratch: &Path, name: &str, bytes: &[u8]) -> Result<(), Error> {
    let file = tempfile::NamedTempFile::new_in(scratch).map_err(failed(scratch))?;
    fs::write(&file, bytes).map_err(failed(file.path()))?;
    record.keep_file(name, file.path())
}

fn fetch(record: &Record, scratch: &Path, name: &str) -> Result<Option<Vec<u8>>, Error> {
    let file = tempfile::NamedTempFile::new_in(scratch).map_err(failed(scratch))?;
    record.fetch_file(name, file.path())?.then(|| fs::read(&file).map_err(failed(file.path()))).transpose()
}

pub(super) fn unreadable(name: &str) -> Error {
    failed(Path::new(name))("the record has lost it, or it differs from its hash")
}

/// With this, the record has the migrated history.
pub(super) fn list(record: &Record, scratch: &Path, pieces: Vec<Hash>) -> Result<(), Error> {
    let bytes = codec::encode(&pieces);
    keep(record, scratch, LIST, &[&Sha256::digest(&bytes)[..], &bytes].concat())
}

/// None if nothing was migrated into the record.
pub(super) fn listed(record: &Record, scratch: &Path) -> Result<Option<Vec<Hash>>, Error> {
    let read = |bytes: Vec<u8>| {
        let (_, list) = bytes.split_at_checked(32).filter(|(hash, list)| **hash == Sha256::digest(list)[..])?;
        codec::decode(list).ok()
    };
    fetch(record, scratch, LIST)?.map(|bytes| read(bytes).ok_or_else(|| unreadable(LIST))).transpose()
}

pub(super) fn read(record: &Record, scratch: &Path, piece: Hash) -> Result<Vec<(Table, Row)>, Error> {
    let name = name_of(piece);
    let bytes = fetch(record, scratch, &name)?.filter(|bytes| Sha256::digest(bytes)[..] == piece.0);
    let bytes =
        bytes.and_then(|it| snap::raw::Decoder::new().decompress_vec(&it).ok()).ok_or_else(|| unreadable(&name))?;
    let (mut rest, mut rows) = (&bytes[..], Vec::new());
    while !rest.is_empty() {
        let (table, cells) = <(Table, Vec<Cell>)>::deserialize(&mut rest).map_err(failed(Path::new(&name)))?;
        rows.push((table, Row(cells.into_iter())));
    }
    Ok(rows)
}

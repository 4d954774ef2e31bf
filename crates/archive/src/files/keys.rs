//! A volume's index: 40 bits of the hash of what a transfer is found by, and its row. Whoever finds a row checks it.

use super::failed;
use super::schema::Kind;
use crate::query::{Listing, StreamPlace};
use crate::{ArchivedTransfer, Cursor, Direction, Error};
use protocol::{TransferId, codec};
use sha2::{Digest, Sha256};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

const KEY_BITS: u32 = 40;
/// Each of so many heaps is sorted in memory.
const HEAP_BITS: u32 = 8;

/// Its last two bits tell the kinds apart, since rows of one key are in their kind's order.
fn key(hash: &[u8], kind: u64) -> u64 {
    u64::from_be_bytes(*hash.first_chunk().expect("a hash is longer")) >> (66 - KEY_BITS) << 2 | kind
}

pub fn of_id(id: TransferId) -> u64 {
    key(&id.0, 0)
}

pub fn of_listing(listing: Listing) -> u64 {
    match listing {
        Listing::Reference(account, side, text) => {
            key(&Sha256::digest(codec::encode(&(account, side == Direction::Credit, text))), 1)
        }
        Listing::Authorization(id) => key(&id.0, 2),
    }
}

pub fn of_place(StreamPlace { sender, receiver, position }: StreamPlace) -> u64 {
    key(&Sha256::digest(codec::encode(&(sender, receiver, position))), 3)
}

/// Each with the transfer's place among those of that key. Its credit's place is needed only while that may land in a later volume.
pub fn all_of(archived: &ArchivedTransfer, credit: Option<StreamPlace>) -> impl Iterator<Item = (u64, Cursor)> {
    let single = [of_id(archived.settlement.id)].into_iter().chain(credit.map(of_place));
    Listing::all_of(archived)
        .map(|it| (of_listing(it), it.cursor_of(archived)))
        .chain(single.map(|key| (key, Cursor::START)))
}

/// The `row` that stands for a row of debits, or of others.
pub fn pack(kind: Kind, row: u64) -> u64 {
    row << 1 | u64::from(kind == Kind::Others)
}

pub fn unpack(row: u64) -> (Kind, u64) {
    (if row & 1 == 1 { Kind::Others } else { Kind::Debits }, row >> 1)
}

/// Keys are spread evenly, so they are dealt to files by their first bits.
pub struct Sorter(Vec<(PathBuf, BufWriter<File>)>);

impl Sorter {
    pub fn new(scratch: &Path) -> Result<Self, Error> {
        let heap = |number| {
            let path = scratch.join(format!("keys-{number}"));
            File::create(&path).map_err(failed(&path)).map(|file| (path.clone(), BufWriter::new(file)))
        };
        (0..1 << HEAP_BITS).map(heap).collect::<Result<_, _>>().map(Self)
    }

    pub fn add(&mut self, key: u64, order: Cursor, row: u64) -> Result<(), Error> {
        let ((path, file), [first, second, third]) =
            (&mut self.0[(key >> (KEY_BITS - HEAP_BITS)) as usize], order.position());
        file.write_all([key, order.time().0, first, second, third, row].map(u64::to_be_bytes).as_flattened())
            .map_err(failed(path))
    }

    /// Gives each key with its row, in order.
    pub fn drain(self, mut take: impl FnMut(u64, u64) -> Result<(), Error>) -> Result<(), Error> {
        for (path, mut file) in self.0 {
            let mut bytes = file.flush().and_then(|()| fs::read(&path)).map_err(failed(&path))?;
            fs::remove_file(&path).map_err(failed(&path))?;
            let entries = bytes.as_chunks_mut::<8>().0.as_chunks_mut::<6>().0;
            entries.sort_unstable_by_key(|entry| entry.map(u64::from_be_bytes));
            entries.iter().try_for_each(|&[key, .., row]| take(u64::from_be_bytes(key), u64::from_be_bytes(row)))?;
        }
        Ok(())
    }
}

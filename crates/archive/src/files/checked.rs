//! A file of which no byte is given out unchecked. Parquet's own checksums would leave out its footer and its indexes, and could
//! not tell one whole file from another.

use super::schema::Kind;
use super::{Volume, failed};
use crate::Error;
use crate::index::Pairs;
use crate::index::keys::{Key, Table, key};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use protocol::codec;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

const BLOCK_BYTES: usize = 16 << 10;
const BYTES_PER_READ: usize = 64 * BLOCK_BYTES;
/// In one value of the index, so that a look-up reads only a few of a large file's.
const CHECKSUMS_PER_VALUE: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FileName {
    pub volume: Volume,
    pub kind: Kind,
    pub size: u64,
}

impl FileName {
    /// What the keys of its checksums begin with.
    pub fn key(self) -> Key {
        key![Table::Checksums, self.volume.first, self.volume.last, self.kind as u64]
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Checksums {
    pub size: u64,
    /// Of each block.
    pub blocks: Vec<u32>,
}

/// Whole blocks. One sync of all of a large file would hold up the record's, and every reader.
const SYNC_BYTES: u64 = 256 * BLOCK_BYTES as u64;

/// Sums what is written, before the disk has seen it.
pub struct SummingFile {
    pub file: File,
    pub checksums: Checksums,
}

impl Write for SummingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Checksums { size, blocks } = &mut self.checksums;
        let begun = *size as usize % BLOCK_BYTES;
        let count = self.file.write(&bytes[..bytes.len().min(BLOCK_BYTES - begun)])?;
        let mut crc = crc32fast::Hasher::new_with_initial(blocks.pop_if(|_| begun > 0).unwrap_or(0));
        crc.update(&bytes[..count]);
        blocks.push(crc.finalize());
        *size += count as u64;
        if count > 0 && size.is_multiple_of(SYNC_BYTES) {
            self.file.sync_data()?;
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Checksums {
    /// Puts them in the index.
    pub fn list(&self, batch: &mut Pairs, volume: Volume, kind: Kind) -> FileName {
        let name = FileName { volume, kind, size: self.size };
        for (number, few) in (0u64..).zip(self.blocks.chunks(CHECKSUMS_PER_VALUE)) {
            batch.put(&key![&name.key()[..], number], &few);
        }
        name
    }

    pub fn read(&self, path: &Path, start: u64, length: usize) -> Result<Bytes, Error> {
        read_checked(path, self.size, start, length, |block| Ok(self.blocks.get(block).copied()))
    }

    /// Reads every byte.
    pub fn verify(&self, path: &Path) -> Result<(), Error> {
        pieces(self.size).try_for_each(|(start, length)| self.read(path, start, length).map(drop))
    }
}

/// The start and the length of each read that checks a whole file.
pub fn pieces(size: u64) -> impl Iterator<Item = (u64, usize)> {
    (0..size).step_by(BYTES_PER_READ).map(move |start| (start, BYTES_PER_READ.min((size - start) as usize)))
}

/// Of a file whose checksums `get` finds in the index.
pub fn read_listed(
    path: &Path,
    name: FileName,
    start: u64,
    length: usize,
    get: impl Fn(Key) -> Result<Option<Vec<u8>>, Error>,
) -> Result<Bytes, Error> {
    let mut known = (usize::MAX, Vec::<u32>::new());
    read_checked(path, name.size, start, length, |block| {
        let number = block / CHECKSUMS_PER_VALUE;
        if known.0 != number {
            let found = get(key![&name.key()[..], number as u64])?;
            known = (number, found.map_or(Ok(Vec::new()), |it| codec::decode(&it))?);
        }
        Ok(known.1.get(block % CHECKSUMS_PER_VALUE).copied())
    })
}

fn read_checked(
    path: &Path,
    size: u64,
    start: u64,
    length: usize,
    mut checksum: impl FnMut(usize) -> Result<Option<u32>, Error>,
) -> Result<Bytes, Error> {
    let file = File::open(path).map_err(failed(path))?;
    let differs = || failed(path)(format!("it differs from its checksum near byte {start}"));
    if start.saturating_add(length as u64) > size || file.metadata().map_err(failed(path))?.len() < size {
        return Err(differs());
    }
    let (first, skipped) = (start as usize / BLOCK_BYTES, start as usize % BLOCK_BYTES);
    let mut bytes = vec![0; (skipped + length).next_multiple_of(BLOCK_BYTES).min(size as usize - first * BLOCK_BYTES)];
    file.read_exact_at(&mut bytes, (first * BLOCK_BYTES) as u64).map_err(failed(path))?;
    for (number, block) in (first..).zip(bytes.chunks(BLOCK_BYTES)) {
        if checksum(number)? != Some(crc32fast::hash(block)) {
            return Err(differs());
        }
    }
    Ok(Bytes::from(bytes).slice(skipped..skipped + length))
}

//! A file of which no byte is given out unchecked. Parquet's own checksums would leave out its footer and its indexes, and could
//! not tell one whole file from another.

use super::failed;
use crate::Error;
use bytes::{Buf, Bytes};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

const BLOCK_BYTES: usize = 16 << 10;
const BYTES_PER_READ: usize = 64 * BLOCK_BYTES;

#[derive(Default, PartialEq, Eq)]
pub struct Checksums {
    pub size: u64,
    /// Of each block.
    pub blocks: Vec<u32>,
}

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
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct CheckedFile {
    pub path: PathBuf,
    file: File,
    pub checksums: Arc<Checksums>,
}

impl CheckedFile {
    pub fn open(path: PathBuf, checksums: Arc<Checksums>) -> Result<Self, Error> {
        let file = File::open(&path).map_err(failed(&path))?;
        Ok(Self { path, file, checksums })
    }

    /// Its footer says where all its pages lie, which tells it from another file of that name.
    pub fn ends_rightly(&self) -> bool {
        let length = BLOCK_BYTES.min(self.len() as usize);
        self.get_bytes(self.len() - length as u64, length).is_ok()
    }

    /// `go_on` is asked before each read.
    pub fn verify(&self, mut go_on: impl FnMut() -> bool) -> Result<(), Error> {
        let read = |start| self.get_bytes(start, BYTES_PER_READ.min((self.len() - start) as usize)).map(drop);
        (0..self.len()).step_by(BYTES_PER_READ).take_while(|_| go_on()).try_for_each(read).map_err(failed(&self.path))
    }

    pub fn drop_from_cache(&self) -> Result<(), Error> {
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed).map_err(failed(&self.path))
    }
}

impl Length for CheckedFile {
    fn len(&self) -> u64 {
        self.checksums.size
    }
}

impl ChunkReader for CheckedFile {
    type T = bytes::buf::Reader<Bytes>;

    /// Only the footer is read so, since pages are found by their index.
    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.get_bytes(start, self.len().saturating_sub(start) as usize).map(Buf::reader)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let (first, skipped) = (start as usize / BLOCK_BYTES, start as usize % BLOCK_BYTES);
        let left = (self.len() as usize).saturating_sub(first * BLOCK_BYTES);
        let mut bytes = vec![0; (skipped + length).next_multiple_of(BLOCK_BYTES).min(left)];
        self.file.read_exact_at(&mut bytes, (first * BLOCK_BYTES) as u64)?;
        let is_true =
            |(number, block): (usize, &[u8])| self.checksums.blocks.get(number) == Some(&crc32fast::hash(block));
        if bytes.len() < skipped + length || !(first..).zip(bytes.chunks(BLOCK_BYTES)).all(is_true) {
            return Err(ParquetError::General(format!("it differs from its checksum near byte {start}")));
        }
        Ok(Bytes::from(bytes).slice(skipped..skipped + length))
    }
}

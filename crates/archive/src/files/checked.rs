//! A file of which no byte is given out unchecked. Parquet's own checksums would leave out its footer and its indexes, and could
//! not tell one whole file from another.

use bytes::{Buf, Bytes};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

const BLOCK_BYTES: usize = 16 << 10;

#[derive(Default)]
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
    pub file: File,
    pub checksums: Arc<Checksums>,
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

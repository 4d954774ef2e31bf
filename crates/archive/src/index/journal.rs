//! The batches that are only in the tree's memory. With them, an archive that was killed still shows all that it had shown.
//! They are never synced: after a power cut the index ends at an earlier batch, and the rest comes from the record again.

use super::Pairs;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Each file is named by the number of its first batch.
pub(super) struct Journal {
    folder: PathBuf,
    file: Option<File>,
}

/// Its checksum covers its number, so a batch counts only in its place.
fn head(number: u64, checksum: u32, batch: &[u8]) -> Vec<u8> {
    [(batch.len() as u64).to_le_bytes(), (number ^ u64::from(checksum)).to_le_bytes()].concat()
}

pub(super) fn checksum(batch: &Pairs) -> u32 {
    crc32fast::hash(&batch.0)
}

fn files(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let paths = folder.read_dir()?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    let numbered = |path: PathBuf| Some((path.file_name()?.to_str()?.parse().ok()?, path));
    let mut files = Vec::from_iter(paths.into_iter().filter_map(numbered));
    files.sort();
    Ok(files)
}

/// Gives the batches from the number `next` on, up to the first that is damaged or missing, and returns that one's number.
/// It also says whether anything was written from there on.
pub(super) fn replay(folder: &Path, mut next: u64, mut apply: impl FnMut(u64, Pairs)) -> io::Result<(u64, bool)> {
    let mut is_cut_short = false;
    for (first, path) in files(folder)? {
        is_cut_short |= first > next;
        let bytes = if first == next { fs::read(path)? } else { continue };
        is_cut_short = !bytes.is_empty();
        let mut rest = &bytes[..];
        while let Some(found) = rest.split_off(..16)
            && let Some(batch) = rest.split_off(..u64::from_le_bytes(found.as_chunks().0[0]) as usize)
            && found == head(next, crc32fast::hash(batch), batch)
        {
            apply(next, Pairs(batch.into()));
            (next, is_cut_short) = (next + 1, !rest.is_empty());
        }
    }
    Ok((next, is_cut_short))
}

impl Journal {
    /// It goes on with the number `next`.
    pub fn open(folder: PathBuf, next: u64) -> io::Result<Self> {
        delete(&folder, |first| first >= next)?;
        // They must not come back after a power cut, and pass for the batches that will have their numbers.
        File::open(&folder)?.sync_all().map(|()| Self { folder, file: None })
    }

    pub fn append(&mut self, number: u64, checksum: u32, batch: &Pairs) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(File::create_new(self.folder.join(number.to_string()))?),
        };
        file.write_all(&head(number, checksum, &batch.0)).and_then(|()| file.write_all(&batch.0))
    }

    /// The next batch begins a file.
    pub fn end_file(&mut self) {
        self.file = None;
    }
}

/// The files whose names are such numbers.
pub(super) fn delete(folder: &Path, is_due: impl Fn(u64) -> bool) -> io::Result<()> {
    files(folder)?.into_iter().filter(|(first, _)| is_due(*first)).try_for_each(|(_, path)| fs::remove_file(path))
}

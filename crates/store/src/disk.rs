//! All that the store asks of a disk: one flat folder of files made of pages.

use crate::Error;
use crate::error::Doing;
use bytemuck::{Pod, Zeroable};
use std::io;

pub const PAGE_BYTES: usize = 4096;

/// The unit of every read and write, aligned as direct I/O needs.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4096))]
pub struct Page(pub [u8; PAGE_BYTES]);

impl Page {
    pub const ZERO: Self = Self([0; PAGE_BYTES]);
}

/// Clones are the same disk. A power cut may undo any change of names that `sync_names` has not followed.
pub trait Disk: Clone {
    type File: DiskFile;

    fn list(&self) -> io::Result<Vec<String>>;

    /// An empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Self::File>;

    fn open(&self, name: &str) -> io::Result<Self::File>;

    /// Atomic, and replaces any file called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    fn sync_names(&self) -> io::Result<()>;

    fn free_bytes(&self) -> io::Result<u64>;
}

/// Positions count pages. A power cut may drop or tear any page that `sync` has not followed, and harms no other.
pub trait DiskFile: Sized {
    /// Its length in whole pages.
    fn pages(&self) -> io::Result<u64>;

    fn read(&self, at: u64, pages: &mut [Page]) -> io::Result<()>;

    /// Makes the file longer if need be.
    fn write(&self, at: u64, pages: &[Page]) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;

    /// Returns once these pages are durable.
    fn write_synced(&self, at: u64, pages: &[Page]) -> io::Result<()> {
        self.write(at, pages)?;
        self.sync()
    }

    /// Makes the file at least this long without writing to it, if writing there will then cost no more than over
    /// zeros. Otherwise, or if that fails, it does nothing.
    fn reserve(&self, _pages: u64) {}

    /// Returns once both `writes` are durable. Until then the disk may take them, and the `note`, in any order. All but
    /// the first must fall within pages that have been written and synced before. Only the first is sure to get a sync of
    /// its own file, so the loss of the others must cost nothing by itself.
    fn write_both_synced(writes: [Write<Self>; 2], note: Option<Write<Self>>) -> io::Result<()> {
        write_in_turn(writes, note)
    }
}

/// Pages, and where they go.
pub struct Write<'a, F> {
    pub file: &'a F,
    pub at: u64,
    pub pages: &'a [Page],
}

impl<F: DiskFile> Write<'_, F> {
    pub(crate) fn unsynced(&self) -> io::Result<()> {
        self.file.write(self.at, self.pages)
    }
}

pub(crate) fn write_in_turn<F: DiskFile>(writes: [Write<F>; 2], note: Option<Write<F>>) -> io::Result<()> {
    note.iter().try_for_each(Write::unsynced)?;
    writes.into_iter().try_for_each(|Write { file, at, pages }| file.write_synced(at, pages))
}

pub(crate) fn sync_names(disk: &impl Disk) -> Result<(), Error> {
    disk.sync_names().doing("sync", "the data folder")
}

/// The name of a numbered file. Names sort as their numbers do.
pub(crate) fn numbered(prefix: &str, number: u64) -> String {
    format!("{prefix}-{number:012}")
}

fn number(prefix: &str, name: &str) -> Option<u64> {
    let number = name.strip_prefix(prefix)?.strip_prefix('-')?.parse().ok()?;
    (name == numbered(prefix, number)).then_some(number)
}

/// The files that a copy of a disk needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    Segment,
    /// A whole one.
    Snapshot,
}

impl FileKind {
    pub fn of(name: &str) -> Option<Self> {
        let kinds = [(crate::log::SEGMENT_PREFIX, Self::Segment), (crate::snapshot::PREFIX, Self::Snapshot)];
        kinds.into_iter().find_map(|(prefix, kind)| number(prefix, name).map(|_| kind))
    }
}

/// The numbers of the files with this prefix, in rising order.
pub(crate) fn numbers(disk: &impl Disk, prefix: &str) -> Result<Vec<u64>, Error> {
    let number = |name: &String| number(prefix, name);
    let mut numbers: Vec<_> = disk.list().doing("list", "the data folder")?.iter().filter_map(number).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

//! A snapshot is one file, named by its height, with one batch for each part. It gets that name only once it is whole.
//! A file of changes is the same under another name.

use crate::disk::{numbered, numbers, sync_names};
use crate::error::Doing;
use crate::page::{self, Home, Label, Scan};
use crate::{Disk, DiskFile, Error};
use protocol::version::FIRST_LAYOUT;
use protocol::{Height, Rules};
use std::ops::RangeBounds;

pub(crate) const PREFIX: &str = "snapshot";
const SNAPSHOT: Kind = Kind { prefix: PREFIX, unfinished: "snapshot-unfinished", magic: *b"RS" };
const CHANGES: Kind = Kind { prefix: "changes", unfinished: "changes-unfinished", magic: *b"RD" };
/// Where writes are cached, one sync at the end would flush the whole file at once, ahead of the logs' syncs.
const SYNC_EVERY_PAGES: u64 = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Kind {
    prefix: &'static str,
    unfinished: &'static str,
    magic: [u8; 2],
}

impl Kind {
    fn home(self, height: Height) -> Home {
        Home { magic: self.magic, number: height.0 }
    }

    fn list(self, disk: &impl Disk) -> Result<Vec<Height>, Error> {
        Ok(numbers(disk, self.prefix)?.into_iter().rev().map(Height).collect())
    }

    fn prune(self, disk: &impl Disk, spare: impl RangeBounds<Height>) -> Result<(), Error> {
        for height in self.list(disk)?.into_iter().filter(|height| spare.contains(height)) {
            let name = numbered(self.prefix, height.0);
            disk.remove(&name).doing("remove", &name)?;
        }
        Ok(())
    }
}

/// The heights of the snapshots on a disk, newest first.
pub fn snapshots(disk: &impl Disk) -> Result<Vec<Height>, Error> {
    SNAPSHOT.list(disk)
}

/// The same of the files of changes.
pub fn changes(disk: &impl Disk) -> Result<Vec<Height>, Error> {
    CHANGES.list(disk)
}

/// Removes those that are older than the one of this height, which must be durable.
pub fn prune_snapshots(disk: &impl Disk, kept: Height) -> Result<(), Error> {
    SNAPSHOT.prune(disk, ..kept)
}

/// Removes those of these heights.
pub fn prune_changes(disk: &impl Disk, spare: impl RangeBounds<Height>) -> Result<(), Error> {
    CHANGES.prune(disk, spare)
}

/// One part, without reading those before it. It is an error if the snapshot has no such part.
pub fn snapshot_part<D: Disk>(disk: &D, height: Height, index: u32) -> Result<Vec<u8>, Error> {
    let (name, part) = (numbered(PREFIX, height.0), u64::from(index));
    let open = || disk.open(&name).doing("open", &name);
    let damaged = || Error::DamagedSnapshot { file: name.clone(), part };
    let pages = open()?.pages().doing("read", &name)?;
    let (mut low, mut high) = (0, pages);
    while low < high {
        let middle = low.midpoint(high);
        let mut scan = Scan::new(open()?, name.clone(), SNAPSHOT.home(height), middle..middle + 1);
        let found = scan.next()?.ok_or_else(|| scan.explain(damaged()))?;
        (low, high) = if found.label.batch < part { (middle + 1, high) } else { (low, middle) };
    }
    let scan = Scan::new(open()?, name.clone(), SNAPSHOT.home(height), low..pages);
    SnapshotReader::<D> { scan, name: name.clone(), parts_read: part, parts: None }.next_part()?.ok_or_else(damaged)
}

/// Writes a part at a time, so that its owner sets the pace. A disk can have one of each kind under way. Dropping it unfinished
/// gives the space back.
pub struct SnapshotWriter<D: Disk> {
    kind: Kind,
    disk: D,
    file: D::File,
    height: Height,
    parts: u32,
    layout: u16,
    parts_written: u32,
    pages_written: u64,
    finished: bool,
}

impl<D: Disk> SnapshotWriter<D> {
    pub fn begin(disk: &D, height: Height, parts: u32) -> Result<Self, Error> {
        Self::of_kind(SNAPSHOT, disk, height, parts)
    }

    pub fn begin_changes(disk: &D, height: Height, parts: u32) -> Result<Self, Error> {
        Self::of_kind(CHANGES, disk, height, parts)
    }

    fn of_kind(kind: Kind, disk: &D, height: Height, parts: u32) -> Result<Self, Error> {
        let file = disk.create(kind.unfinished).doing("make", kind.unfinished)?;
        Ok(Self {
            kind,
            disk: disk.clone(),
            file,
            height,
            parts,
            layout: FIRST_LAYOUT,
            parts_written: 0,
            pages_written: 0,
            finished: false,
        })
    }

    /// U6: a build that does not know these rules will refuse it, and not pass it over as damaged.
    pub fn of_rules(mut self, rules: Rules) -> Self {
        self.layout = rules.0;
        self
    }

    /// The part that `add` expects, or none when it is time to `finish`.
    pub fn next_part(&self) -> Option<u32> {
        (self.parts_written < self.parts).then_some(self.parts_written)
    }

    pub fn add(&mut self, part: &[u8]) -> Result<(), Error> {
        let index = self.next_part().expect("no more parts than were announced");
        let pages = page::pack(
            self.kind.home(self.height),
            Label { batch: index.into(), claim: self.parts.into(), layout: self.layout },
            part,
        );
        let (start, end) = (self.pages_written, self.pages_written + pages.len() as u64);
        self.file.write(start, &pages).doing("write", self.kind.unfinished)?;
        if start / SYNC_EVERY_PAGES != end / SYNC_EVERY_PAGES {
            self.file.sync().doing("sync", self.kind.unfinished)?;
        }
        (self.parts_written, self.pages_written) = (index + 1, end);
        Ok(())
    }

    /// Makes it durable. The older ones stay until they are [pruned](prune_snapshots). The changes that lead to a snapshot go,
    /// but for the last, which still tells of the log. What fails to go now goes with the next.
    pub fn finish(mut self) -> Result<(), Error> {
        assert_eq!(self.next_part(), None, "all parts come before the end");
        self.file.sync().doing("sync", self.kind.unfinished)?;
        self.disk
            .rename(self.kind.unfinished, &numbered(self.kind.prefix, self.height.0))
            .doing("rename", self.kind.unfinished)?;
        self.finished = true;
        sync_names(&self.disk)?;
        if self.kind == SNAPSHOT {
            let last = changes(&self.disk).unwrap_or_default().into_iter().find(|&it| it <= self.height);
            last.map(|last| prune_changes(&self.disk, ..last));
        }
        Ok(())
    }
}

impl<D: Disk> Drop for SnapshotWriter<D> {
    fn drop(&mut self) {
        if !self.finished {
            // If this fails, the next snapshot replaces the file.
            let _ = self.disk.remove(self.kind.unfinished);
        }
    }
}

pub struct SnapshotReader<D: Disk> {
    scan: Scan<D::File>,
    name: String,
    parts_read: u64,
    parts: Option<u64>,
}

impl<D: Disk> SnapshotReader<D> {
    pub fn open(disk: &D, height: Height) -> Result<Self, Error> {
        Self::of_kind(SNAPSHOT, disk, height)
    }

    pub fn open_changes(disk: &D, height: Height) -> Result<Self, Error> {
        Self::of_kind(CHANGES, disk, height)
    }

    fn of_kind(kind: Kind, disk: &D, height: Height) -> Result<Self, Error> {
        let name = numbered(kind.prefix, height.0);
        let file = disk.open(&name).doing("open", &name)?;
        let pages = file.pages().doing("read", &name)?;
        Ok(Self { scan: Scan::new(file, name.clone(), kind.home(height), 0..pages), name, parts_read: 0, parts: None })
    }

    /// None after the last. A part that is damaged or cut off is an error.
    pub fn next_part(&mut self) -> Result<Option<Vec<u8>>, Error> {
        if self.parts == Some(self.parts_read) {
            return Ok(None);
        }
        while let Some(found) = self.scan.next()?.filter(|found| found.label.batch == self.parts_read) {
            if let Some(part) = found.whole {
                (self.parts_read, self.parts) = (self.parts_read + 1, Some(found.label.claim));
                return Ok(Some(part));
            }
        }
        Err(self.scan.explain(Error::DamagedSnapshot { file: self.name.clone(), part: self.parts_read }))
    }
}

//! Preparing the next segment, and removing old ones, off the voting path.
//!
//! A write into pages that a file already has needs no change of metadata, and so is the cheapest to sync. The next
//! segment is therefore an old one under a new name where there is one, and otherwise is filled with zeros. Zeros are
//! written in step with the log, so that many validators on one disk never all write a whole segment at once. A disk
//! that can [reserve](DiskFile::reserve) pages needs none.

use super::{Log, segment};
use crate::disk::sync_names;
use crate::error::Doing;
use crate::{Disk, DiskFile, Error, Page};
use std::mem;

const STEP_PAGES: u64 = 64;
/// Removing a file only to make another soon after would cost the disk more than keeping it.
const SURPLUS_KEPT: u64 = 4;
const BATCHES_AFTER_FAILURE: u64 = 100;

/// The segment after the current one.
pub(super) enum Spare<D: Disk> {
    Missing,
    Ready { file: D::File, length: u64 },
    WithChore,
}

impl<D: Disk> Spare<D> {
    pub fn take_ready(&mut self) -> Option<(D::File, u64)> {
        match mem::replace(self, Self::Missing) {
            Self::Ready { file, length } => Some((file, length)),
            other => {
                *self = other;
                None
            }
        }
    }
}

/// Slow work on files that the log is not writing to. Run it on any thread, and give the result to
/// [`Log::finish_chore`].
#[must_use]
pub struct Chore<D: Disk> {
    disk: D,
    number: u64,
    origin: Origin<D>,
    length: u64,
    /// What it will have grown to when its turn comes.
    final_length: u64,
    surplus: Vec<u64>,
}

enum Origin<D: Disk> {
    New,
    Recycled(u64),
    Begun(D::File),
}

#[must_use]
pub struct ChoreDone<D: Disk>(Result<(D::File, u64), Error>);

impl<D: Disk> Log<D> {
    /// Ask after each append. There is one chore at a time.
    pub fn next_chore(&mut self) -> Option<Chore<D>> {
        let (current, full_length) = (self.current(), self.config.segment_pages());
        // Far enough ahead that each segment is longer than the last, until they reach their full length.
        let ahead_of = |pages: u64| full_length.min(pages + self.last_batch_pages + STEP_PAGES);
        let (number, due, finally_due) = (current.number + 1, ahead_of(current.used), ahead_of(current.length));
        if current.used == 0 || self.stopped || self.next.batch < self.no_chores_before {
            return None;
        }
        // A validator that refuses transfers hardly writes, so it would never get round to what an archive has released.
        let must_shed = self.is_low && self.segments.front().is_some_and(|oldest| oldest.number < self.released_below);
        let origin = match &self.spare {
            Spare::WithChore => return None,
            Spare::Ready { length, .. } if *length >= due && !must_shed => return None,
            Spare::Ready { .. } => Origin::Begun(self.spare.take_ready()?.0),
            Spare::Missing => self.take_oldest_below(self.released_below).map_or(Origin::New, Origin::Recycled),
        };
        self.spare = Spare::WithChore;
        let remove_below =
            if must_shed { self.released_below } else { self.surplus_below.saturating_sub(SURPLUS_KEPT) };
        let surplus = std::iter::from_fn(|| self.take_oldest_below(remove_below)).collect();
        let [length, final_length] = [due, finally_due].map(|due| full_length.min(due.next_multiple_of(STEP_PAGES)));
        Some(Chore { disk: self.disk.clone(), number, origin, length, final_length, surplus })
    }

    /// An error here is worth a warning and no more: the log goes on in its current segment, and tries again later.
    pub fn finish_chore(&mut self, ChoreDone(result): ChoreDone<D>) -> Result<(), Error> {
        self.spare = Spare::Missing;
        let (file, length) = result.inspect_err(|_| self.no_chores_before = self.next.batch + BATCHES_AFTER_FAILURE)?;
        self.spare = Spare::Ready { file, length };
        Ok(())
    }

    /// For an owner that has no other thread.
    pub fn do_chore(&mut self) -> Result<(), Error> {
        self.next_chore().map_or(Ok(()), |chore| self.finish_chore(chore.run()))
    }

    /// For a start on a full disk, which has no room for the append that would release these segments. A crash before
    /// that append leaves damage that spares the newest batch.
    pub(super) fn make_room(&mut self) -> Result<(), Error> {
        let newest = self.segments.iter().rfind(|segment| segment.highest.is_some()).map_or(0, |it| it.number);
        let first_kept = self.first_kept().number.min(newest);
        while let Some(old) = self.take_oldest_below(first_kept).map(segment::name) {
            self.disk.remove(&old).doing("remove", &old)?;
        }
        Ok(())
    }

    fn take_oldest_below(&mut self, number: u64) -> Option<u64> {
        self.segments.front().filter(|oldest| oldest.number < number)?;
        self.segments.pop_front().map(|oldest| oldest.number)
    }
}

impl<D: Disk> Chore<D> {
    pub fn run(self) -> ChoreDone<D> {
        ChoreDone(self.prepare())
    }

    fn prepare(self) -> Result<(D::File, u64), Error> {
        let Self { disk, number, origin, length, final_length, surplus } = self;
        for old in surplus.into_iter().map(segment::name) {
            disk.remove(&old).doing("remove", &old)?;
        }
        let name = segment::name(number);
        let file = match origin {
            Origin::Begun(file) => file,
            Origin::New => {
                let file = disk.create(&name).doing("make", &name)?;
                sync_names(&disk).map(|()| file)?
            }
            Origin::Recycled(old) => {
                disk.rename(&segment::name(old), &name).doing("recycle a segment as", &name)?;
                sync_names(&disk)?;
                disk.open(&name).doing("open", &name)?
            }
        };
        file.reserve(final_length);
        let length = extend_with_zeros(&file, &name, length)?;
        Ok((file, length))
    }
}

/// Returns the file's length, which is at least `length`.
pub(super) fn extend_with_zeros(file: &impl DiskFile, name: &str, length: u64) -> Result<u64, Error> {
    let before = file.pages().doing("read", name)?;
    if before < length {
        let zeros = vec![Page::ZERO; STEP_PAGES as usize];
        for at in (before..length).step_by(zeros.len()) {
            file.write(at, &zeros[..STEP_PAGES.min(length - at) as usize]).doing("write", name)?;
        }
        file.sync().doing("sync", name)?;
    }
    Ok(before.max(length))
}

//! R3: the **end mark**, a second file that shows where the log ends.
//!
//! A damaged last batch and a torn one can be the same bytes. So before a batch is reported as durable, this file
//! vouches for it, in one of two ways:
//!
//! - A **copy** of the batch is written together with it, and shares its sync. A crash may keep the copy and tear the
//!   batch, so a log that lacks just that batch is not damaged: it gets the batch back from the copy.
//! - A **count** of the batches is written once they are synced. It takes a second sync, and serves for a batch that
//!   is too large to copy, and at a start. A start then copies the last counted batch again, so harm to it is still mended.
//!
//! A log that ends before either, and cannot be mended, has lost something, and no crash can bring that about. Each
//! kind has two places, which are written in turn, so a torn one leaves the one before it. Every mark takes at least
//! two pages, and each of them proves that the batches before its own had been synced. So harm to one page hides no
//! more than the newest batch.
//!
//! | Pages | |
//! |---|---|
//! | 0, 1 | a count each |
//! | 2..34, 34..66 | a copy each, or the newest count again. A file without them holds only counts |
//!
//! A mark that is behind, harmed or missing proves nothing, and costs nothing. No rule may ask that an earlier copy
//! has arrived: only the log's own sync is promised by every file system.

use crate::disk::sync_names;
use crate::error::Doing;
use crate::page::{self, Found, Home, Label, Scan};
use crate::{Disk, DiskFile, Error, Page, Write};
use protocol::version::FIRST_LAYOUT;
use std::io::ErrorKind;

pub(super) const NAME: &str = "end-mark";
const COUNTS: Home = Home { magic: *b"RE", number: 0 };
const COPIES: Home = Home { magic: *b"RC", number: 0 };
/// One that a start has made. Unlike the others, it is never of a torn batch whose number another has taken.
const COUNTED_COPY: Home = Home { number: 1, ..COPIES };
const COUNT_PAGES: u64 = 2;
/// Ten times a batch of rush hour. Much beyond it, writing a batch twice takes longer than a second sync.
const COPY_PAGES: u64 = 32;
const FILE_PAGES: u64 = COUNT_PAGES + 2 * COPY_PAGES;

pub(super) struct EndMark<D: Disk> {
    /// None while there is no file with both counts.
    file: Option<D::File>,
    count: u64,
    /// The page that does not hold the newest count.
    next_page: u64,
    /// Which place the next copy takes. None until they have been [blanked](Self::blank_copies).
    next_copy: Option<u64>,
}

/// A whole batch.
pub(super) struct Batch {
    pub label: Label,
    pub bytes: Vec<u8>,
}

/// What the file showed at a start.
#[derive(Default)]
pub(super) struct Evidence {
    /// The log has had at least this many.
    pub batches: u64,
    /// The copy of the last of them.
    pub copy: Option<Batch>,
    /// Whether there is a mark, and all of it could be read. No later batch has then been reported as durable.
    pub is_complete: bool,
}

impl Evidence {
    fn gather<F: DiskFile>(
        count: u64,
        is_complete: bool,
        mut counted: Scan<F>,
        mut copies: Scan<F>,
    ) -> Result<Self, Error> {
        let mut evidence = Self { batches: count, copy: None, is_complete };
        while let Some(Found { label, whole, .. }) = counted.next()? {
            if let Some(bytes) = whole.filter(|_| label.batch + 1 == count) {
                evidence.copy = Some(Batch { label, bytes });
            }
        }
        while let Some(Found { label, whole, .. }) = copies.next()? {
            // Even one page of a copy proves that all batches before it had been synced.
            let batches = label.batch + u64::from(whole.is_some());
            if label.batch >= evidence.batches {
                evidence = Self { batches, copy: whole.map(|bytes| Batch { label, bytes }), is_complete };
            }
        }
        evidence.is_complete &= counted.unreadable.is_empty() && copies.unreadable.is_empty();
        Ok(evidence)
    }
}

fn first_page_of(place: u64) -> u64 {
    COUNT_PAGES + place * COPY_PAGES
}

fn count_page(count: u64) -> Page {
    page::pack(COUNTS, Label { batch: count, claim: 0, layout: FIRST_LAYOUT }, &[])[0]
}

impl<D: Disk> EndMark<D> {
    pub fn read(disk: &D) -> Result<(Self, Evidence), Error> {
        let mut mark = Self { file: None, count: 0, next_page: 0, next_copy: None };
        let open = || disk.open(NAME).doing("open", NAME);
        let file = match disk.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok((mark, Evidence::default())),
            opened => opened.doing("open", NAME)?,
        };
        let length = file.pages().doing("read", NAME)?;
        let mut counts = Scan::new(open()?, NAME.into(), COUNTS, 0..length.min(FILE_PAGES));
        let mut highest = 0;
        while let Some(found) = counts.next()? {
            highest = highest.max(found.label.batch);
            if found.at < COUNT_PAGES && found.label.batch >= mark.count {
                (mark.count, mark.next_page) = (found.label.batch, (found.at + 1) % COUNT_PAGES);
            }
        }
        let copies = |home| open().map(|file| Scan::new(file, NAME.into(), home, COUNT_PAGES..length.min(FILE_PAGES)));
        let is_complete = highest > 0 && counts.unreadable.is_empty();
        let evidence = Evidence::gather(highest, is_complete, copies(COUNTED_COPY)?, copies(COPIES)?)?;
        mark.file = (length >= COUNT_PAGES).then_some(file);
        Ok((mark, evidence))
    }

    /// For a start, since a process that was killed may have left a mark that is not synced.
    pub fn sync(&self) -> Result<(), Error> {
        self.file.iter().try_for_each(DiskFile::sync).doing("sync", NAME)
    }

    /// Returns once the count is durable. That many batches must be so already. Its second page is where the next copy
    /// will go.
    pub fn advance(&mut self, disk: &D, count: u64) -> Result<(), Error> {
        let page = count_page(count);
        match &self.file {
            Some(_) if count == self.count => return Ok(()),
            Some(file) => {
                let mut places = self.next_copy.map(first_page_of).into_iter().chain([self.next_page]);
                let written = places.try_for_each(|at| file.write(at, &[page]));
                written.and_then(|()| file.sync()).doing("write and sync", NAME)?;
            }
            // Both pages at once, so that no later count needs room.
            None => {
                let file = disk.create(NAME).doing("make", NAME)?;
                file.write_synced(0, &[page; COUNT_PAGES as usize]).doing("write and sync", NAME)?;
                sync_names(disk)?;
                self.file = Some(file);
            }
        }
        (self.count, self.next_page) = (count, (self.next_page + 1) % COUNT_PAGES);
        Ok(())
    }

    /// Makes room for copies, once a count covers the old ones. A torn batch leaves its number to the next, and what
    /// is left of its copy must not complete that one's. A disk without the room goes on with counts alone.
    pub fn blank_copies(&mut self, newest: Option<&Batch>, may_grow: bool) -> Result<(), Error> {
        let Some(file) = &self.file else { return Ok(()) };
        if !may_grow && file.pages().doing("read", NAME)? < FILE_PAGES {
            return Ok(());
        }
        let mut blank = vec![Page::ZERO; 2 * COPY_PAGES as usize];
        blank[0] = count_page(self.count);
        if let Some(batch) = newest.filter(|batch| page::pages_for(batch.bytes.len()) <= COPY_PAGES) {
            let copy = page::pack(COUNTED_COPY, batch.label, &batch.bytes);
            blank[COPY_PAGES as usize..][..copy.len()].copy_from_slice(&copy);
        }
        match file.write_synced(COUNT_PAGES, &blank).doing("write and sync", NAME) {
            Err(error) if error.is_full_disk() => Ok(()),
            written => written.map(|()| self.next_copy = Some(0)),
        }
    }

    /// Makes this write of a batch to its segment, and returns once both it and a mark of it are durable.
    pub fn write_marked(
        &mut self,
        disk: &D,
        segment: &str,
        write: Write<D::File>,
        note: Option<Write<D::File>>,
        batch: &Batch,
    ) -> Result<(), Error> {
        if let (Some(file), Some(place)) = (&self.file, self.next_copy)
            && write.pages.len() as u64 <= COPY_PAGES
        {
            let mut pages = page::pack(COPIES, batch.label, &batch.bytes);
            pages.resize(pages.len().max(2), pages[0]);
            self.next_copy = Some(1 - place);
            let copy = Write { file, at: first_page_of(place), pages: &pages };
            return D::File::write_both_synced([write, copy], note).doing("write and sync", segment);
        }
        note.iter().try_for_each(Write::unsynced).doing("write", super::last_begun::NAME)?;
        write.file.write_synced(write.at, write.pages).doing("write and sync", segment)?;
        self.advance(disk, batch.label.batch + 1)
    }
}

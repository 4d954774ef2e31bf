//! R3: the **end mark**, a file of two pages that says how many batches the log has had.
//!
//! A damaged last batch and a torn one can be the same bytes. The mark is written once a batch is synced, and is synced
//! itself before the batch is reported as durable. So a log that ends before its mark has lost something, and no crash
//! can bring that about. The pages are written in turn, so a torn one leaves the mark before it.
//!
//! A mark that is behind, harmed or missing proves nothing, and costs nothing.

use crate::disk::sync_names;
use crate::error::Doing;
use crate::page::{self, Home, Label, Scan};
use crate::{Disk, DiskFile, Error};
use std::io::ErrorKind;

const NAME: &str = "end-mark";
const HOME: Home = Home { magic: *b"RE", number: 0 };
const PAGES: u64 = 2;

pub(super) struct EndMark<D: Disk> {
    /// None while there is no file with both pages.
    file: Option<D::File>,
    batches: u64,
    /// The page that does not hold the newest mark.
    next_page: u64,
}

impl<D: Disk> EndMark<D> {
    pub fn read(disk: &D) -> Result<Self, Error> {
        let mut mark = Self { file: None, batches: 0, next_page: 0 };
        let file = match disk.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(mark),
            opened => opened.doing("open", NAME)?,
        };
        let length = file.pages().doing("read", NAME)?.min(PAGES);
        let mut scan = Scan::new(file, NAME.into(), HOME, 0..length);
        while let Some(found) = scan.next()? {
            if found.label.batch >= mark.batches {
                (mark.batches, mark.next_page) = (found.label.batch, (found.at + 1) % PAGES);
            }
        }
        mark.file = (length == PAGES).then(|| disk.open(NAME)).transpose().doing("open", NAME)?;
        Ok(mark)
    }

    /// At least this many were synced.
    pub fn batches(&self) -> u64 {
        self.batches
    }

    /// For a start, since a process that was killed may have left a mark that is not synced.
    pub fn sync(&self) -> Result<(), Error> {
        self.file.iter().try_for_each(DiskFile::sync).doing("sync", NAME)
    }

    /// Returns once the mark is durable. That many batches must be so already.
    pub fn advance(&mut self, disk: &D, batches: u64) -> Result<(), Error> {
        let page = page::pack(HOME, Label { batch: batches, claim: 0 }, &[])[0];
        match &self.file {
            Some(_) if batches == self.batches => return Ok(()),
            Some(file) => file.write_synced(self.next_page, &[page]).doing("write and sync", NAME)?,
            // Both pages at once, so that no later mark needs room.
            None => {
                let file = disk.create(NAME).doing("make", NAME)?;
                file.write_synced(0, &[page; PAGES as usize]).doing("write and sync", NAME)?;
                sync_names(disk)?;
                self.file = Some(file);
            }
        }
        (self.batches, self.next_page) = (batches, (self.next_page + 1) % PAGES);
        Ok(())
    }
}

//! R3: a third file, of one page, with the number of the last batch that was begun.
//!
//! A log that has lost two batches, beside an end mark from before the last, has the bytes of a power cut in the first.
//! It would get that one back from its copy, and pass for whole. This number shows that it had been synced already.
//!
//! The page has no sync of its own. With direct I/O the log's flush takes it along. If it is behind, harmed or
//! missing, it proves nothing, and costs nothing.

use crate::disk::sync_names;
use crate::error::Doing;
use crate::page::{self, Home, Label, Scan};
use crate::{Disk, DiskFile, Error, Page, Write};
use protocol::version::FIRST_LAYOUT;
use std::io::ErrorKind;

pub(super) const NAME: &str = "last-begun";
const HOME: Home = Home { magic: *b"RB", number: 0 };

pub(super) struct LastBegun<D: Disk> {
    /// None while there is no file with its page.
    file: Option<D::File>,
    page: Vec<Page>,
}

fn page_of(batch: u64) -> Vec<Page> {
    page::pack(HOME, Label { batch, claim: 0, layout: FIRST_LAYOUT }, &[])
}

impl<D: Disk> LastBegun<D> {
    /// With the number. All batches before it had been synced.
    pub fn read(disk: &D) -> Result<(Self, u64), Error> {
        let file = match disk.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok((Self { file: None, page: Vec::new() }, 0)),
            opened => opened.doing("open", NAME)?,
        };
        let pages = file.pages().doing("read", NAME)?.min(1);
        let found = Scan::new(disk.open(NAME).doing("open", NAME)?, NAME.into(), HOME, 0..pages).next()?;
        Ok((Self { file: (pages > 0).then_some(file), page: Vec::new() }, found.map_or(0, |it| it.label.batch)))
    }

    /// Goes back to the last batch that the end mark has counted, since a later one was torn. A disk without the room
    /// for the file goes on without it.
    pub fn start(&mut self, disk: &D, batch: u64, may_grow: bool) -> Result<(), Error> {
        let write = |file: &D::File| file.write_synced(0, &page_of(batch)).doing("write and sync", NAME);
        let written = match self.file.take() {
            Some(file) => write(&file).map(|()| file),
            None if may_grow => disk
                .create(NAME)
                .doing("make", NAME)
                .and_then(|file| write(&file).and_then(|()| sync_names(disk)).map(|()| file)),
            None => return Ok(()),
        };
        match written {
            Err(error) if error.is_full_disk() => Ok(()),
            written => written.map(|file| self.file = Some(file)),
        }
    }

    /// What is to be written with that batch.
    pub fn note(&mut self, batch: u64) -> Option<Write<'_, D::File>> {
        self.page = page_of(batch);
        self.file.as_ref().map(|file| Write { file, at: 0, pages: &self.page })
    }
}

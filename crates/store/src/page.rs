//! N4: the one format on disk. A **batch** of bytes is spread over whole pages, so that writing one never touches a
//! page that is already synced. Every page has a header of its own, in little-endian:
//!
//! | Bytes | |
//! |---|---|
//! | 0..4 | CRC-32 of the rest of the page |
//! | 4..6 | `RL` in the log, `RE` and `RC` in its end mark, `RS` in a snapshot, `RD` in changes |
//! | 6..8 | the number of the layout. Up to here, all layouts are the same |
//! | 8..16 | the number in the file's name |
//! | 16..24 | the batch's number. With `RE`, how many the log has had |
//! | 24..32 | its **claim** of which other batches there are: in the log the first, in a snapshot how many |
//! | 32..36 | its length in bytes |
//! | 36..40 | which of its pages this is |
//!
//! No byte that came from the network ever starts a page. So neither what a recycled file held before, nor anything
//! that a liar put in a block, can pass for a batch.

use crate::error::Doing;
use crate::{DiskFile, Error, PAGE_BYTES, Page};
use protocol::version::{self, PAGE_LAYOUT};
use std::mem;
use std::ops::Range;

const HEADER_BYTES: usize = 40;
const ROOM: usize = PAGE_BYTES - HEADER_BYTES;
const PAGES_PER_READ: u64 = 64;

/// Which file a page belongs in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Home {
    pub magic: [u8; 2],
    pub number: u64,
}

/// What all pages of one batch have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Label {
    pub batch: u64,
    pub claim: u64,
    /// U6: it says which builds can make sense of the batch's bytes. The pages themselves are alike in all so far.
    pub layout: u16,
}

pub(crate) fn pages_for(bytes: usize) -> u64 {
    bytes.div_ceil(ROOM).max(1) as u64
}

pub(crate) fn pack(home: Home, label: Label, bytes: &[u8]) -> Vec<Page> {
    let length = u32::try_from(bytes.len()).expect("batches are far below 4 GiB");
    let mut pages = vec![Page::ZERO; pages_for(bytes.len()) as usize];
    let mut pieces = bytes.chunks(ROOM);
    for (index, Page(page)) in (0u32..).zip(&mut pages) {
        let piece = pieces.next().unwrap_or_default();
        page[4..6].copy_from_slice(&home.magic);
        page[6..8].copy_from_slice(&label.layout.to_le_bytes());
        page[8..16].copy_from_slice(&home.number.to_le_bytes());
        page[16..24].copy_from_slice(&label.batch.to_le_bytes());
        page[24..32].copy_from_slice(&label.claim.to_le_bytes());
        page[32..36].copy_from_slice(&length.to_le_bytes());
        page[36..40].copy_from_slice(&index.to_le_bytes());
        page[HEADER_BYTES..][..piece.len()].copy_from_slice(piece);
        let checksum = crc32fast::hash(&page[4..]);
        page[..4].copy_from_slice(&checksum.to_le_bytes());
    }
    pages
}

fn field<const N: usize>(page: &Page, at: usize) -> [u8; N] {
    *page.0[at..].first_chunk().expect("the header lies within the page")
}

/// An intact page that belongs in its file.
pub(crate) struct Found {
    pub at: u64,
    pub label: Label,
    /// The batch's bytes, if this is its last page and all the others were intact too.
    pub whole: Option<Vec<u8>>,
}

/// Goes through a range of a file's pages, and passes over all that are blank, stale, torn, damaged or unreadable.
pub(crate) struct Scan<F> {
    file: F,
    name: String,
    home: Home,
    left: Range<u64>,
    buffer: Vec<Page>,
    buffered: Range<u64>,
    /// The batch being gathered, where it starts, and its bytes so far.
    gathering: Option<(Label, u64)>,
    gathered: Vec<u8>,
    /// The pages that the disk would not give, each with its error.
    pub unreadable: Vec<(u64, Error)>,
}

impl<F: DiskFile> Scan<F> {
    pub fn new(file: F, name: String, home: Home, pages: Range<u64>) -> Self {
        let (buffer, gathered, unreadable) = (Vec::new(), Vec::new(), Vec::new());
        Self { file, name, home, left: pages, buffer, buffered: 0..0, gathering: None, gathered, unreadable }
    }

    pub fn next(&mut self) -> Result<Option<Found>, Error> {
        while let Some(at) = self.left.next() {
            if !self.buffered.contains(&at) {
                let end = self.left.end.min(at + PAGES_PER_READ);
                self.buffer.resize((end - at) as usize, Page::ZERO);
                if self.file.read(at, &mut self.buffer).is_err() {
                    self.read_singly(at);
                }
                self.buffered = at..end;
            }
            if let Some(found) = self.examine(at)? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The beginning of a batch that is not whole yet.
    pub fn gathered(&self) -> &[u8] {
        &self.gathered
    }

    /// Why something is missing: a read's error, if there was one, and otherwise this damage.
    pub fn explain(&mut self, damage: Error) -> Error {
        self.unreadable.pop().map_or(damage, |(_, why)| why)
    }

    /// One bad sector fails a whole read, and must not cost the pages around it.
    fn read_singly(&mut self, first: u64) {
        for (at, page) in (first..).zip(&mut self.buffer) {
            if let Err(why) = self.file.read(at, std::slice::from_mut(page)).doing("read", &self.name) {
                *page = Page::ZERO;
                self.unreadable.push((at, why));
            }
        }
    }

    fn examine(&mut self, at: u64) -> Result<Option<Found>, Error> {
        let page = &self.buffer[(at - self.buffered.start) as usize];
        if field(page, 4) != self.home.magic || field(page, 0) != crc32fast::hash(&page.0[4..]).to_le_bytes() {
            return Ok(None);
        }
        let layout = u16::from_le_bytes(field(page, 6));
        if !version::reads(layout, PAGE_LAYOUT) {
            return Err(Error::Version { file: self.name.clone(), found: layout });
        }
        if u64::from_le_bytes(field(page, 8)) != self.home.number {
            return Ok(None);
        }
        let label =
            Label { batch: u64::from_le_bytes(field(page, 16)), claim: u64::from_le_bytes(field(page, 24)), layout };
        let length = u32::from_le_bytes(field(page, 32)) as usize;
        let index = u32::from_le_bytes(field(page, 36));

        if index == 0 {
            self.gathering = Some((label, at));
            self.gathered.clear();
            self.gathered.reserve(length.min(self.buffer.len() * 2 * ROOM));
        }
        let in_turn = self.gathering == at.checked_sub(index.into()).map(|start| (label, start))
            && self.gathered.len() == index as usize * ROOM;
        let mut whole = None;
        if in_turn && let Some(missing) = length.checked_sub(self.gathered.len()) {
            self.gathered.extend_from_slice(&page.0[HEADER_BYTES..][..missing.min(ROOM)]);
            whole = (missing <= ROOM).then(|| mem::take(&mut self.gathered));
        }
        Ok(Some(Found { at, label, whole }))
    }
}

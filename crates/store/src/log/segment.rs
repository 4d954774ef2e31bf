//! What is kept in memory about one file of the log, and how records lie in a batch.

use crate::disk::numbered;
use crate::error::Doing;
use crate::page::{Home, Scan};
use crate::{Disk, Error, PAGE_BYTES};
use protocol::Height;
use std::ops::{Range, RangeInclusive};

pub(crate) const PREFIX: &str = "log";
/// The index has an entry for about this many pages.
const SPAN_PAGES: u64 = 32;

pub(super) fn name(number: u64) -> String {
    numbered(PREFIX, number)
}

pub(super) fn home(number: u64) -> Home {
    Home { magic: *b"RL", number }
}

pub(super) fn scan<D: Disk>(disk: &D, number: u64, pages: Range<u64>) -> Result<Scan<D::File>, Error> {
    let name = name(number);
    Ok(Scan::new(disk.open(&name).doing("open", &name)?, name, home(number), pages))
}

pub(super) struct Segment {
    pub number: u64,
    /// In pages, as is `used`.
    pub length: u64,
    pub used: u64,
    pub first_batch: u64,
    pub highest: Option<Height>,
    /// The start [left it unread](super::released), so it has one span for all its pages.
    pub is_unread: bool,
    /// The page at which each run of batches starts, and the highest record in it. Heights may go down as well as up,
    /// as they do after a view change.
    spans: Vec<(u64, Option<Height>)>,
    /// The batch of each record that is filed [apart](Height::apart). Those are in no span.
    apart: Vec<(Height, Range<u64>)>,
}

impl Segment {
    pub fn new(number: u64, length: u64, first_batch: u64) -> Self {
        Self {
            number,
            length,
            used: 0,
            first_batch,
            highest: None,
            is_unread: false,
            spans: Vec::new(),
            apart: Vec::new(),
        }
    }

    /// Reads look in it for heights up to `likely`, and it stays until a snapshot covers `at_most`.
    pub fn unread(number: u64, length: u64, likely: Height, at_most: Height) -> Self {
        let empty = Self::new(number, length, 0);
        Self { used: length, highest: Some(at_most), is_unread: true, spans: vec![(0, Some(likely))], ..empty }
    }

    /// Takes in what a survey has found. Pages that could not be read may hold anything.
    pub fn learn(&mut self, found: Self, is_whole: bool) {
        if is_whole { *self = found } else { self.apart = found.apart }
    }

    /// Some pages could not be read, and may be next time. Reads look in all of them for heights up to `likely`, and the
    /// segment stays until a snapshot covers `at_most`.
    pub fn allow_for_unreadable_pages(&mut self, likely: Option<Height>, at_most: Height) {
        self.spans = vec![(0, self.highest.max(likely))];
        self.highest = Some(at_most);
    }

    /// The highest record of its first few batches.
    pub fn early_height(&self) -> Option<Height> {
        self.spans.iter().find_map(|&(_, highest)| highest.filter(|&it| it > Height(0)))
    }

    pub fn used_bytes(&self) -> u64 {
        self.used * PAGE_BYTES as u64
    }

    pub fn note_batch(&mut self, pages: Range<u64>, batch: &[u8]) {
        let mut highest = None;
        for (height, _) in split_records(batch) {
            self.highest = self.highest.max(Some(height.plain()));
            if height.is_apart() {
                self.apart.push((height, pages.clone()));
            } else {
                highest = highest.max(Some(height));
            }
        }
        match self.spans.last_mut() {
            Some((start, span_highest)) if pages.start - *start < SPAN_PAGES => {
                *span_highest = highest.max(*span_highest);
            }
            _ => self.spans.push((pages.start, highest)),
        }
        self.used = pages.end;
        self.length = self.length.max(pages.end);
    }

    /// The batches of the records that are filed apart among these heights.
    pub fn apart_among(&self, heights: RangeInclusive<Height>) -> impl Iterator<Item = &(Height, Range<u64>)> {
        self.apart.iter().filter(move |(filed, _)| heights.contains(filed))
    }

    /// The pages that hold all of its other records from this height on.
    pub fn pages_from(&self, height: Height) -> Option<Range<u64>> {
        self.spans.iter().find(|(_, highest)| *highest >= Some(height)).map(|&(start, _)| start..self.used)
    }
}

/// Each record is its height (8 bytes), its length (4 bytes) and its bytes.
pub(super) fn join_records<'a>(records: impl IntoIterator<Item = (Height, &'a [u8])>) -> Vec<u8> {
    let mut batch = Vec::new();
    for (height, bytes) in records {
        batch.extend(height.0.to_le_bytes());
        batch.extend(u32::try_from(bytes.len()).expect("records are far below 4 GiB").to_le_bytes());
        batch.extend_from_slice(bytes);
    }
    batch
}

pub(super) fn first_height(batch: &[u8]) -> Option<Height> {
    batch.first_chunk().map(|height| Height(u64::from_le_bytes(*height)))
}

pub(super) fn split_records(mut batch: &[u8]) -> impl Iterator<Item = (Height, &[u8])> {
    std::iter::from_fn(move || {
        let (height, rest) = batch.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let bytes;
        (bytes, batch) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some((Height(u64::from_le_bytes(*height)), bytes))
    })
}

//! Reading old records back, for whoever is catching up (L4).

use super::{Log, segment};
use crate::error::Doing;
use crate::page::Scan;
use crate::{Disk, Error};
use protocol::Height;
use protocol::wire::MAX_RUN_BLOCKS;
use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::{Range, RangeInclusive};
use std::vec;

/// A read that can run on any thread while the log goes on. A segment that is recycled meanwhile makes it fail or come
/// up short, and never gives a wrong record.
#[must_use]
pub struct LogRead<D> {
    disk: D,
    wanted: RangeInclusive<Height>,
    /// Segments and their pages. Records that are filed apart have one each, lowest first.
    places: Vec<(u64, Range<u64>)>,
    max_bytes: usize,
}

impl<D: Disk> Log<D> {
    /// The records of height `from` and above that are still kept, in the order in which they were written, up to the
    /// one with which they reach `max_bytes`. Records that are filed [apart](Height::apart) are found only from such
    /// a height, lowest first, and no further up than a run reaches.
    pub fn read(&self, from: Height, max_bytes: usize) -> LogRead<D> {
        let disk = self.disk.clone();
        if !from.is_apart() {
            let places = self.segments.iter().filter_map(|it| Some((it.number, it.pages_from(from)?))).collect();
            return LogRead { disk, wanted: from..=Height(u64::MAX).plain(), places, max_bytes };
        }
        let (wanted, mut near) = (from..=Height(from.0.saturating_add(MAX_RUN_BLOCKS as u64)), Vec::new());
        for segment in &self.segments {
            near.extend(segment.apart_among(wanted.clone()).map(|(height, pages)| (height, segment.number, pages)));
        }
        near.sort_by_key(|&(height, ..)| height);
        let places = near.into_iter().map(|(_, number, pages)| (number, pages.clone())).collect();
        LogRead { disk, wanted, places, max_bytes }
    }
}

impl<D: Disk> LogRead<D> {
    pub fn run(self) -> Result<Vec<Vec<u8>>, Error> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        let mut fills = |record: Vec<u8>| {
            bytes += record.len();
            records.push(record);
            bytes >= self.max_bytes
        };
        // A batch may hold hundreds of records that are filed apart, and is not read again for each.
        let mut unused = BTreeMap::new();
        for (number, pages) in &self.places {
            let is_full = if self.wanted.start().is_apart() {
                let batch = match unused.entry((number, pages.start)) {
                    Entry::Occupied(batch) => batch.into_mut(),
                    Entry::Vacant(place) => place.insert(self.lowest_first(*number, pages)?),
                };
                batch.next().is_some_and(|(_, record)| fills(record))
            } else {
                self.scan_until(*number, pages, |_, record| fills(record))?
            };
            if is_full {
                break;
            }
        }
        Ok(records)
    }

    fn lowest_first(&self, number: u64, pages: &Range<u64>) -> Result<vec::IntoIter<(Height, Vec<u8>)>, Error> {
        let mut found = Vec::new();
        self.scan_until(number, pages, |height, record| {
            found.push((height, record));
            false
        })?;
        found.sort_by_key(|&(height, _)| height);
        Ok(found.into_iter())
    }

    /// Gives the wanted records of these pages to `is_last`, and says whether one was.
    fn scan_until(
        &self,
        number: u64,
        pages: &Range<u64>,
        mut is_last: impl FnMut(Height, Vec<u8>) -> bool,
    ) -> Result<bool, Error> {
        let name = segment::name(number);
        let file = self.disk.open(&name).doing("open", &name)?;
        let mut scan = Scan::new(file, name, segment::home(number), pages.clone());
        while let Some(found) = scan.next()? {
            let Some(batch) = found.whole else { continue };
            let mut wanted = segment::split_records(&batch).filter(|(height, _)| self.wanted.contains(height));
            if wanted.any(|(height, record)| is_last(height, record.to_vec())) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

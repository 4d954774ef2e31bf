//! Reading old records back, for whoever is catching up (L4).

use super::{Log, released, segment};
use crate::{Disk, Error};
use protocol::Height;
use protocol::wire::MAX_RUN_BLOCKS;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

/// A read that can run on any thread while the log goes on. A segment that is recycled meanwhile makes it fail or come
/// up short, and never gives a wrong record.
#[must_use]
pub struct LogRead<D> {
    disk: D,
    wanted: RangeInclusive<Height>,
    /// Segments and their pages. Records that are filed apart have one each, after their height, lowest first.
    places: Vec<(Height, u64, Range<u64>)>,
    /// The places in segments up to this one are still to be searched.
    last_unread: Option<u64>,
    max_bytes: usize,
}

impl<D: Disk> Log<D> {
    /// The records of height `from` and above that are still kept, in the order in which they were written, up to the
    /// one with which they reach `max_bytes`. Records that are filed [apart](Height::apart) are found only from such
    /// a height, lowest first, and no further up than a run reaches.
    pub fn read(&self, from: Height, max_bytes: usize) -> LogRead<D> {
        let disk = self.disk.clone();
        let last_unread = self.segments.iter().rfind(|it| it.is_unread).map(|it| it.number);
        if !from.is_apart() {
            let places = self.segments.iter().filter_map(|it| Some((from, it.number, it.pages_from(from)?))).collect();
            return LogRead { disk, wanted: from..=Height(u64::MAX).plain(), places, last_unread, max_bytes };
        }
        let (wanted, mut places) = (from..=Height(from.0.saturating_add(MAX_RUN_BLOCKS as u64)), Vec::new());
        for segment in &self.segments {
            let near = segment.apart_among(wanted.clone());
            places.extend(near.map(|(height, pages)| (*height, segment.number, pages.clone())));
        }
        places.sort_by_key(|&(height, ..)| height);
        LogRead { disk, wanted, places, last_unread, max_bytes }
    }
}

impl<D: Disk> LogRead<D> {
    pub fn run(self) -> Result<Vec<Vec<u8>>, Error> {
        self.run_noting(&mut None)
    }

    /// Pages that cannot be read are passed over. `unreadable` then says why the records may not be all.
    pub fn run_noting(self, unreadable: &mut Option<Error>) -> Result<Vec<Vec<u8>>, Error> {
        if self.wanted.start().is_apart() {
            return self.lowest_first(unreadable);
        }
        let (mut records, mut bytes) = (Vec::new(), 0);
        for (_, number, pages) in &self.places {
            let fills = |_, record: Vec<u8>| {
                bytes += record.len();
                records.push(record);
                bytes >= self.max_bytes
            };
            let searched = (Some(*number) <= self.last_unread)
                .then(|| released::search(&self.disk, *number, pages, *self.wanted.start()));
            if self.scan_until(*number, searched.transpose()?.as_ref().unwrap_or(pages), unreadable, fills)? {
                break;
            }
        }
        Ok(records)
    }

    /// A batch may hold hundreds of records, and is not read again for each. Of what has been read, only the lowest
    /// `max_bytes` are held.
    fn lowest_first(&self, unreadable: &mut Option<Error>) -> Result<Vec<Vec<u8>>, Error> {
        let (mut lowest, mut bytes, mut read) = (BTreeMap::<_, Vec<u8>>::new(), 0, BTreeSet::new());
        for (next, number, pages) in &self.places {
            let (batch, mut index) = ((*number, pages.start), 0);
            if bytes >= self.max_bytes && lowest.keys().next_back().is_some_and(|&last| last < (*next, batch, 0)) {
                break;
            }
            if !read.insert(batch) {
                continue;
            }
            self.scan_until(*number, pages, unreadable, |height, record| {
                (bytes, index) = (bytes + record.len(), index + 1);
                lowest.insert((height, batch, index), record);
                while lowest.len() > 1
                    && let Some(last) = lowest.last_entry().filter(|last| bytes - last.get().len() >= self.max_bytes)
                {
                    bytes -= last.remove().len();
                }
                false
            })?;
        }
        Ok(lowest.into_values().collect())
    }

    /// Gives the wanted records of these pages to `is_last`, and says whether one was.
    fn scan_until(
        &self,
        number: u64,
        pages: &Range<u64>,
        unreadable: &mut Option<Error>,
        mut is_last: impl FnMut(Height, Vec<u8>) -> bool,
    ) -> Result<bool, Error> {
        let mut scan = segment::scan(&self.disk, number, pages.clone())?;
        let mut has_ended = false;
        while !has_ended && let Some(found) = scan.next()? {
            let Some(batch) = found.whole else { continue };
            let mut wanted = segment::split_records(&batch).filter(|(height, _)| self.wanted.contains(height));
            has_ended = wanted.any(|(height, record)| is_last(height, record.to_vec()));
        }
        *unreadable = unreadable.take().or(scan.unreadable.pop().map(|(_, why)| why));
        Ok(has_ended)
    }
}

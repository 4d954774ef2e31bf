//! Reading old records back, for whoever is catching up (L4).

use super::{Log, segment};
use crate::error::Doing;
use crate::page::Scan;
use crate::{Disk, Error};
use protocol::Height;
use protocol::wire::MAX_RUN_BLOCKS;
use std::ops::Range;

/// A read that can run on any thread while the log goes on. A segment that is recycled meanwhile makes it fail or come
/// up short, and never gives a wrong record.
#[must_use]
pub struct LogRead<D> {
    disk: D,
    /// The height that is wanted of each, its segment and its pages.
    places: Vec<(Height, u64, Range<u64>)>,
    max_bytes: usize,
}

impl<D: Disk> Log<D> {
    /// The records of height `from` and above that are still kept, in the order in which they were written, up to the
    /// one with which they reach `max_bytes`. Records that are filed [apart](Height::apart) are found only from such
    /// a height, lowest first, and no further up than a run reaches.
    pub fn read(&self, from: Height, max_bytes: usize) -> LogRead<D> {
        let mut places = Vec::new();
        for segment in &self.segments {
            if from.is_apart() {
                let near = segment.apart_among(from..=Height(from.0.saturating_add(MAX_RUN_BLOCKS as u64)));
                places.extend(near.map(|(height, pages)| (*height, segment.number, pages.clone())));
            } else {
                places.extend(segment.pages_from(from).map(|pages| (from, segment.number, pages)));
            }
        }
        places.sort_by_key(|&(height, ..)| height);
        LogRead { disk: self.disk.clone(), places, max_bytes }
    }
}

impl<D: Disk> LogRead<D> {
    pub fn run(self) -> Result<Vec<Vec<u8>>, Error> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for (from, number, pages) in self.places {
            let is_wanted =
                |height: Height| if from.is_apart() { height == from } else { height >= from && !height.is_apart() };
            let name = segment::name(number);
            let file = self.disk.open(&name).doing("open", &name)?;
            let mut scan = Scan::new(file, name, segment::home(number), pages);
            while let Some(found) = scan.next()? {
                let Some(batch) = found.whole else { continue };
                for (_, record) in segment::split_records(&batch).filter(|&(height, _)| is_wanted(height)) {
                    records.push(record.to_vec());
                    bytes += record.len();
                    if bytes >= self.max_bytes {
                        return Ok(records);
                    }
                }
            }
        }
        Ok(records)
    }
}

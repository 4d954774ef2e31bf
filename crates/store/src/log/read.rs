//! Reading old records back, for whoever is catching up (L4).

use super::{Log, segment};
use crate::error::Doing;
use crate::page::Scan;
use crate::{Disk, Error};
use protocol::Height;
use protocol::wire::MAX_RUN_BLOCKS;
use std::ops::{Range, RangeInclusive};

/// A read that can run on any thread while the log goes on. A segment that is recycled meanwhile makes it fail or come
/// up short, and never gives a wrong record.
#[must_use]
pub struct LogRead<D> {
    disk: D,
    places: Vec<Place>,
    max_bytes: usize,
}

struct Place {
    wanted: RangeInclusive<Height>,
    segment: u64,
    pages: Range<u64>,
}

impl<D: Disk> Log<D> {
    /// The records of height `from` and above that are still kept, in the order in which they were written, up to the
    /// one with which they reach `max_bytes`. Records that are filed [apart](Height::apart) are found only from such
    /// a height, lowest first, and no further up than a run reaches.
    pub fn read(&self, from: Height, max_bytes: usize) -> LogRead<D> {
        let mut places = Vec::new();
        for segment in &self.segments {
            let place = |wanted, pages| Place { wanted, segment: segment.number, pages };
            if from.is_apart() {
                let near = segment.apart_among(from..=Height(from.0.saturating_add(MAX_RUN_BLOCKS as u64)));
                places.extend(near.map(|(height, pages)| place(*height..=*height, pages.clone())));
            } else {
                places.extend(segment.pages_from(from).map(|pages| place(from..=Height(u64::MAX).plain(), pages)));
            }
        }
        places.sort_by_key(|place| *place.wanted.start());
        // A batch may hold hundreds of them, and is not read again for each.
        places.dedup_by(|next, place| {
            let is_same = (next.segment, &next.pages) == (place.segment, &place.pages);
            if is_same {
                place.wanted = *place.wanted.start()..=*next.wanted.end();
            }
            is_same
        });
        LogRead { disk: self.disk.clone(), places, max_bytes }
    }
}

impl<D: Disk> LogRead<D> {
    pub fn run(self) -> Result<Vec<Vec<u8>>, Error> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for Place { wanted, segment: number, pages } in self.places {
            let name = segment::name(number);
            let file = self.disk.open(&name).doing("open", &name)?;
            let mut scan = Scan::new(file, name, segment::home(number), pages);
            while let Some(found) = scan.next()? {
                let Some(batch) = found.whole else { continue };
                let mut found = Vec::from_iter(segment::split_records(&batch).filter(|(it, _)| wanted.contains(it)));
                found.sort_by_key(|&(height, _)| height.is_apart().then_some(height));
                for (_, record) in found {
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

//! Reading old records back, for whoever is catching up (L4).

use super::{Log, segment};
use crate::error::Doing;
use crate::page::Scan;
use crate::{Disk, Error};
use protocol::Height;
use std::ops::Range;

/// A read that can run on any thread while the log goes on. A segment that is recycled meanwhile makes it fail or come
/// up short, and never gives a wrong record.
#[must_use]
pub struct LogRead<D> {
    disk: D,
    places: Vec<(u64, Range<u64>)>,
    from: Height,
    max_bytes: usize,
}

impl<D: Disk> Log<D> {
    /// The records of height `from` and above that are still kept, in the order in which they were written, up to the
    /// one with which they reach `max_bytes`. A record that is filed [apart](Height::apart) is found by that height alone.
    pub fn read(&self, from: Height, max_bytes: usize) -> LogRead<D> {
        let places = self.segments.iter().filter_map(|segment| Some((segment.number, segment.pages_from(from)?)));
        LogRead { disk: self.disk.clone(), places: places.collect(), from, max_bytes }
    }
}

impl<D: Disk> LogRead<D> {
    pub fn run(self) -> Result<Vec<Vec<u8>>, Error> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        let from = self.from;
        let is_wanted = |height: Height| if height.is_apart() { height == from } else { height >= from };
        for (number, pages) in self.places {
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

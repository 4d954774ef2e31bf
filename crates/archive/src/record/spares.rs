//! A second copy of each mended segment that has blocks, under a name that no backup of the lost ones has.
//!
//! Nothing tells where those were cut, so a mended segment has other blocks than the original of its number. If that is
//! put back and its neighbours' are not, the copy still has what it has replaced.

use super::files::{Frames, OTHERS};
use super::frame::Kind;
use super::{Frame, Record};
use crate::Error;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

const SUFFIX: &str = ".spare";

/// The segments that were mended together, and which of them it is.
pub(super) fn numbers_in(name: &str) -> Option<(RangeInclusive<u64>, u64)> {
    let mut numbers = name.rsplit('/').next()?.strip_suffix(SUFFIX)?.split('-').map(|it| it.parse().ok());
    Some((numbers.next()??..=numbers.next()??, numbers.next()??))
}

impl Record {
    pub(super) fn keep_spare(&self, hole: &RangeInclusive<u64>, number: u64, bytes: &[u8]) -> Result<(), Error> {
        let (first, last, check) = (hole.start(), hole.end(), crc32fast::hash(bytes));
        let name = format!("{OTHERS}/{first:010}-{last:010}-{number:010}-{check:08x}{SUFFIX}");
        self.add(&name, |file| file.write_all(bytes))
    }

    /// Shows `visit` the entries of all that were made for any of these segments, oldest first, as far as each is whole.
    pub(super) fn read_spares(
        &self,
        hole: &RangeInclusive<u64>,
        mut visit: impl FnMut(Frame) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for name in self.list(OTHERS)? {
            let overlaps = |(all, _): &(RangeInclusive<u64>, _)| all.start() <= hole.end() && hole.start() <= all.end();
            let Some((_, number)) = numbers_in(&name).filter(overlaps) else { continue };
            let frames: Option<Frames> = self.judge(&name, || self.frames(&name, number))?.unwrap_or_default();
            let mut offset = 0;
            while let Some(frame) = frames.as_ref().and_then(|it| it.at(offset).ok()?) {
                offset = frame.position.end();
                if frame.kind == Kind::Entry {
                    visit(frame)?;
                }
            }
        }
        Ok(())
    }

    /// All that have ever been, and are not deleted.
    pub(super) fn mended_segments(&self) -> Result<BTreeSet<u64>, Error> {
        Ok(self.list(OTHERS)?.iter().filter_map(|it| numbers_in(it)).flat_map(|(all, _)| all).collect())
    }
}

//! A copy that was made while old history was deleted may have one day's base, and only a later day's files.

use super::files::{SEGMENTS, SEGMENTS_IN_A_FOLDER, segment_name};
use super::{Base, Need, Record};
use crate::{Error, calendar};
use protocol::{Genesis, Height, ShardId, Time};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

impl Record {
    /// For a copy that no archive has run on yet. If its oldest files are missing, it is declared to begin at the first
    /// base that is whole. `limit` is that of `--delete-after`. Without one, only a record that has a base is touched.
    pub(super) fn begin_copy(&self, genesis: &Genesis, limit: Option<Duration>) -> Result<(), Error> {
        if !self.unsealed()?.is_empty() || self.sealed()?.is_none() {
            return Ok(());
        }
        let Some(base) = self.later_base(genesis, limit)? else { return Ok(()) };
        tracing::warn!("this copy of the record lacks its oldest files, and begins at {}", calendar::show(base.time));
        self.declare(&base)
    }

    /// The first that is whole, if the declared one is not.
    pub(crate) fn later_base(&self, genesis: &Genesis, limit: Option<Duration>) -> Result<Option<Base>, Error> {
        let declared = match self.base() {
            // The checks name it.
            Err(Error::File { .. }) => return Ok(None),
            base => base?,
        };
        let is_whole = match &declared {
            Some(base) => self.is_whole(base)?,
            None => limit.is_none() || self.has_openings(genesis)?,
        };
        if is_whole {
            return Ok(None);
        }
        let (mut times, now) = (BTreeSet::new(), calendar::now());
        for shard in self.shards_with_snapshots()? {
            times.extend(self.named_snapshots(shard)?.into_iter().map(|(_, time, _)| Time(time.0 + 1)));
        }
        let due = declared.map_or(Time(0), |it| it.time)..limit.map_or(now, |it| now - it);
        for time in times.into_iter().filter(|it| due.start < *it && *it <= due.end) {
            if let Some(base) = self.base_before(genesis, time)?
                && self.is_whole(&base)?
            {
                return Ok(Some(base));
            }
        }
        Ok(None)
    }

    /// Whether it has its snapshots, and the segments up to the next ones. A later hole is not of a deletion's making.
    fn is_whole(&self, base: &Base) -> Result<bool, Error> {
        let mut last = base.segment;
        for (&shard, start) in &base.starts {
            let Some(tip) = start.snapshot else { continue };
            if !self.snapshots(shard)?.contains(&tip) {
                return Ok(false);
            }
            last = last.max(self.segment_of_snapshot_after(shard, tip.height)?);
        }
        self.has_segments(base.segment..=last)
    }

    /// The same for the genesis.
    fn has_openings(&self, genesis: &Genesis) -> Result<bool, Error> {
        let mut last = 0;
        for shard in (1..=genesis.openings.len()).map(ShardId::from_slot) {
            last = last.max(self.segment_of_snapshot_after(shard, Height(0))?);
        }
        // The first segment names them, and in a migrated record they are not at height 0.
        let Ok(first) = self.examine(Need::Segment(0))? else { return Ok(false) };
        for need in first.snapshots {
            if self.examine(need)?.is_err() {
                return Ok(false);
            }
        }
        self.has_segments(0..=last)
    }

    fn segment_of_snapshot_after(&self, shard: ShardId, height: Height) -> Result<u64, Error> {
        let next = self.snapshots(shard)?.into_iter().find(|it| it.height > height);
        next.map_or(Ok(0), |it| Ok(self.read_from(shard, it.height)?.segment()))
    }

    fn has_segments(&self, mut numbers: RangeInclusive<u64>) -> Result<bool, Error> {
        let mut names = BTreeSet::new();
        for folder in numbers.start() / SEGMENTS_IN_A_FOLDER..=numbers.end() / SEGMENTS_IN_A_FOLDER {
            names.extend(self.list(&format!("{SEGMENTS}/{folder:06}"))?);
        }
        Ok(numbers.all(|it| names.contains(&segment_name(it))))
    }

    /// Fails unless every file that an index begins with, and every segment, is there. It reads only the first, and
    /// the holes that are known or were filled.
    pub fn require_complete(&self) -> Result<(), Error> {
        let (base, first) = (self.base()?, self.first_segment()?);
        let Some(end) = self.unsealed()?.first().copied().filter(|&it| it > first) else { return Ok(()) };
        let mut needs = self.examine(Need::Segment(first))??.snapshots;
        let starts = base.iter().flat_map(|it| &it.starts);
        needs.extend(starts.filter_map(|(&it, start)| Some(Need::Snapshot(it, start.snapshot?.height))));
        needs.extend(self.noted_holes()?.into_iter().chain(self.mended_segments()?.into_iter().map(Need::Segment)));
        needs.into_iter().try_for_each(|need| self.examine(need)?.map(drop))?;
        if self.has_segments(first..=end - 1)? {
            return Ok(());
        }
        Err(Error::File { path: self.path_of(SEGMENTS), why: "some are missing".into() })
    }
}

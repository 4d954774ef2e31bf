//! R2: reading the segments that a start has [left unread](super::released), one at a time.

use super::Log;
use super::segment::{self, Segment};
use crate::{Disk, page};
use std::sync::{Arc, OnceLock};

/// It can run on any thread while the log goes on.
#[must_use]
pub struct SegmentSurvey<D>(Option<(D, u64, u64, Finding)>);

/// The segment's index, and whether every page could be read.
pub(super) type Finding = Arc<OnceLock<(Segment, bool)>>;

impl<D: Disk> Log<D> {
    /// Of the oldest segment that has not been surveyed. Ask again only once it has run: the log then takes in its index.
    pub fn survey(&mut self) -> SegmentSurvey<D> {
        let last = self.survey.take().and_then(Arc::into_inner).and_then(OnceLock::into_inner);
        let after = last.as_ref().map(|(found, _)| found.number);
        if let Some((found, is_whole)) = last
            && let Some(segment) = self.segments.iter_mut().find(|it| it.number == found.number)
        {
            segment.learn(found, is_whole);
        }
        let next = self.segments.iter().find(|it| it.is_unread && Some(it.number) > after);
        SegmentSurvey(
            next.map(|it| (self.disk.clone(), it.number, it.length, self.survey.insert(Arc::default()).clone())),
        )
    }
}

impl<D: Disk> SegmentSurvey<D> {
    /// The records that can be read, in order. None if no segment was left.
    pub fn run(self) -> Option<Vec<Vec<u8>>> {
        let (disk, number, length, finding) = self.0?;
        let (mut found, mut records, mut is_whole) = (Segment::new(number, length, 0), Vec::new(), false);
        if let Ok(mut scan) = segment::scan(&disk, number, 0..length) {
            while let Ok(Some(page)) = scan.next() {
                let Some(batch) = page.whole else { continue };
                if found.used == 0 {
                    found.first_batch = page.label.batch;
                }
                found.note_batch(page.at + 1 - page::pages_for(batch.len())..page.at + 1, &batch);
                records.extend(segment::split_records(&batch).map(|(_, record)| record.to_vec()));
            }
            is_whole = scan.unreadable.is_empty();
        }
        finding.get_or_init(|| (found, is_whole));
        Some(records)
    }
}

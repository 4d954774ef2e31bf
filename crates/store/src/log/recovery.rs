//! R2, R3: opening a log. It reads every page, overwrites none that is intact, and goes on after the last of them.

use super::chores::{Spare, extend_with_zeros};
use super::end_mark::{Batch, EndMark, Evidence};
use super::last_begun::LastBegun;
use super::segment::{self, Segment};
use super::{Config, Log, released};
use crate::disk::{numbers, sync_names};
use crate::error::Doing;
use crate::page::{self, Label, Scan};
use crate::{Disk, DiskFile, Error};
use protocol::Height;
use protocol::version::FIRST_LAYOUT;
use std::collections::VecDeque;
use std::fmt;

/// Small, since a whole network may be made at once.
const FIRST_SEGMENT_PAGES: u64 = 32;

/// Something that had been synced is gone. Every open reports it, until a batch has been appended after it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// The log is whole from this batch on.
    pub batch: u64,
    segment: u64,
    /// A whole batch follows every gap, so the newest is as sure to be there as in a log without damage.
    pub spares_the_newest: bool,
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "synced records are damaged or missing before batch {} in {}",
            self.batch,
            segment::name(self.segment)
        )
    }
}

/// What the pages read so far show.
struct Survey {
    segments: VecDeque<Segment>,
    /// The batch that should come next, and the claim of the last whole one.
    next: Label,
    newest: Option<Batch>,
    last_gap: Option<Damage>,
    /// Whether the numbers of batches have gone back, so that the last need not be the newest.
    is_mixed: bool,
    /// Why a page that may belong to the newest batch cannot be read.
    unreadable: Option<Error>,
    unreadable_files: Vec<String>,
}

impl<D: Disk> Log<D> {
    /// Hands every readable record to `replay`, in the order in which they were written. All of them are durable by the
    /// time that it returns. On a disk without a log, it starts one.
    pub fn open(disk: D, config: Config, replay: impl FnMut(Height, &[u8])) -> Result<(Self, Option<Damage>), Error> {
        Self::open_above(disk, config, None, None, replay)
    }

    /// The same, but of the records up to `covered` it may leave out those that were [pruned](Self::prune) and are
    /// only retained, and any up to `vouched`. Reads still find them.
    pub fn open_above(
        disk: D,
        config: Config,
        covered: Option<Height>,
        vouched: Option<Height>,
        mut replay: impl FnMut(Height, &[u8]),
    ) -> Result<(Self, Option<Damage>), Error> {
        let next = Label { batch: 0, claim: 0, layout: FIRST_LAYOUT };
        let mut survey = Survey {
            segments: VecDeque::new(),
            next,
            newest: None,
            last_gap: None,
            is_mixed: false,
            unreadable: None,
            unreadable_files: Vec::new(),
        };
        let numbers = numbers(&disk, segment::PREFIX)?;
        if covered.or(vouched).is_some() {
            let (unread, next_batch) = released::find(&disk, &numbers, [covered, vouched])?;
            (survey.segments, survey.next.batch) = (unread.into(), next_batch);
        }
        for &number in &numbers[survey.segments.len()..] {
            survey.read_segment(&disk, number, &mut replay)?;
        }
        let unreadable = survey.unreadable.take();
        let (end_mark, Evidence { batches, copy, is_complete }) = EndMark::read(&disk)?;
        let (last_begun, begun) = LastBegun::read(&disk)?;
        let batches = batches.max(begun);
        let copy = copy.filter(|copy| copy.label.batch >= begun && survey.lacks_only(copy.label));
        let is_unmended = copy.is_some();
        let spare = survey.take_spare(is_unmended);
        copy.into_iter().for_each(|batch| survey.take_whole(batch, &mut replay));
        // Such a batch must not pass for a torn one. Nor is it damage yet: the disk may give it next time. But if the
        // mark shows that we have every durable batch, the page holds nothing that counts.
        unreadable.filter(|_| !(is_complete && batches == survey.next.batch)).map_or(Ok(()), Err)?;
        if batches > survey.next.batch {
            survey.expect_batch(batches, survey.segments.back().map_or(0, |last| last.number));
        }
        survey.keep_unreadable_segments(covered);
        let Survey { mut segments, mut next, newest, last_gap, unreadable_files, .. } = survey;
        let damage = last_gap.filter(|gap| gap.batch > next.claim);
        if damage.is_some() {
            next.claim = next.batch;
        }

        if segments.is_empty() {
            let (name, length) = (segment::name(0), FIRST_SEGMENT_PAGES.min(config.segment_pages()));
            extend_with_zeros(&disk.create(&name).doing("make", &name)?, &name, length)?;
            segments.push_back(Segment::new(0, length, 0));
        }
        // A process that was killed may have left writes and names that we can see, and a power cut would still undo.
        let name = segment::name(segments[segments.len() - 1].number);
        let file = disk.open(&name).doing("open", &name)?;
        file.sync().doing("sync", &name)?;
        end_mark.sync()?;
        sync_names(&disk)?;

        let spare = match spare {
            None => Spare::Missing,
            Some(Segment { number, length, .. }) => {
                let name = segment::name(number);
                Spare::Ready { file: disk.open(&name).doing("open", &name)?, length }
            }
        };
        let mut log = Self {
            disk,
            config,
            segments,
            file,
            spare,
            end_mark,
            last_begun,
            has_started: false,
            newest,
            is_unmended,
            next,
            last_batch_pages: 0,
            covered: None,
            released_below: 0,
            surplus_below: 0,
            no_chores_before: 0,
            is_low: false,
            room: 0,
            stopped: false,
            was_full: false,
            unreadable_files,
            survey: None,
        };
        // A full disk must still start, and does this when it has found room.
        log.finish_start().or_else(|error| if error.is_full_disk() { Ok(()) } else { Err(error) })?;
        Ok((log, damage))
    }

    /// A crash may have left the newest batch in only one of the two files, and what was replayed may now be sent. So
    /// this brings the log up to the end mark, and the mark up to the log.
    pub(super) fn finish_start(&mut self) -> Result<(), Error> {
        if self.has_started {
            return Ok(());
        }
        let newest = self.newest.take();
        self.bring_level(newest.as_ref()).inspect_err(|_| self.newest = newest)?;
        self.has_started = true;
        Ok(())
    }

    fn bring_level(&mut self, newest: Option<&Batch>) -> Result<(), Error> {
        if let Some(batch) = newest.filter(|_| self.is_unmended) {
            self.mend(batch)?;
            self.is_unmended = false;
        }
        self.end_mark.advance(&self.disk, self.next.batch)?;
        self.end_mark.blank_copies(newest, !self.starts_low())?;
        self.last_begun.start(&self.disk, self.next.batch.saturating_sub(1), !self.starts_low())
    }

    fn mend(&mut self, Batch { label, bytes }: &Batch) -> Result<(), Error> {
        let length = page::pages_for(bytes.len());
        self.rotate_for(length, label.batch);
        let segment = self.segments.back_mut().expect("there is always a segment");
        let pages = page::pack(segment::home(segment.number), *label, bytes);
        self.file.write_synced(segment.used, &pages).doing("write and sync", &segment::name(segment.number))?;
        segment.note_batch(segment.used..segment.used + length, bytes);
        Ok(())
    }
}

impl Survey {
    fn read_segment(
        &mut self,
        disk: &impl Disk,
        number: u64,
        replay: &mut impl FnMut(Height, &[u8]),
    ) -> Result<(), Error> {
        let name = segment::name(number);
        let file = disk.open(&name).doing("open", &name)?;
        let length = file.pages().doing("read", &name)?;
        let mut segment = Segment::new(number, length, self.next.batch);
        let mut scan = Scan::new(file, name.clone(), segment::home(number), 0..length);
        let mut whole_below = 0;

        while let Some(found) = scan.next()? {
            self.expect_batch(found.label.batch, number);
            if segment.used == 0 {
                segment.first_batch = found.label.batch;
            }
            segment.used = found.at + 1;
            if let Some(bytes) = found.whole {
                segment.note_batch(segment.used - page::pages_for(bytes.len())..segment.used, &bytes);
                self.take_whole(Batch { label: found.label, bytes }, replay);
                (whole_below, self.unreadable) = (segment.used, None);
            }
        }
        self.unreadable_files.extend((!scan.unreadable.is_empty()).then_some(name));
        // A batch begins right after the last intact page, or else on the first page of the next segment.
        let suspect = scan.unreadable.into_iter().find(|(at, _)| (whole_below..=segment.used).contains(at));
        self.unreadable = self.unreadable.take().or(suspect.map(|(_, why)| why));
        self.segments.push_back(segment);
        Ok(())
    }

    fn take_whole(&mut self, batch: Batch, replay: &mut impl FnMut(Height, &[u8])) {
        segment::split_records(&batch.bytes).for_each(|(height, record)| replay(height, record));
        (self.next, self.newest) = (Label { batch: batch.label.batch + 1, ..batch.label }, Some(batch));
        self.last_gap.iter_mut().for_each(|gap| gap.spares_the_newest = !self.is_mixed);
    }

    /// N3: they may hold the only copy of blocks that the archives lack.
    fn keep_unreadable_segments(&mut self, covered: Option<Height>) {
        let at_most = self.segments.iter().map(|it| it.highest).fold(covered, Option::max).unwrap_or_default().next();
        let mut following = self.segments.back().and_then(Segment::early_height).or(Some(at_most));
        for segment in self.segments.iter_mut().rev().skip(1) {
            if self.unreadable_files.contains(&segment::name(segment.number)) {
                segment.allow_for_unreadable_pages(following, at_most);
                segment.used = segment.length;
            }
            following = segment.early_height().or(following);
        }
        if let Some(last) = self.segments.back_mut().filter(|it| it.highest.is_some())
            && self.unreadable_files.contains(&segment::name(last.number))
        {
            last.allow_for_unreadable_pages(Some(at_most), at_most);
        }
    }

    /// Whether that batch would make the log whole. It would also if it claims none before it.
    fn lacks_only(&self, Label { batch, claim, .. }: Label) -> bool {
        let ends_whole = self.last_gap.as_ref().is_none_or(|gap| gap.batch < self.next.batch);
        let follows = if claim == batch { batch >= self.next.batch } else { ends_whole && batch == self.next.batch };
        follows && !self.segments.is_empty()
    }

    /// Even one page of a batch proves that all before it had been synced.
    fn expect_batch(&mut self, batch: u64, segment: u64) {
        if batch != self.next.batch {
            // Numbers go back only if files of different times were mixed, which this batch's claim cannot excuse.
            let whole_from = if batch > self.next.batch { batch } else { batch + 1 };
            self.last_gap = Some(Damage { batch: whole_from, segment, spares_the_newest: false });
            self.is_mixed |= batch < self.next.batch;
            self.next.batch = batch;
        }
    }

    /// A segment is prepared only once the one before it is in use. So an unused last segment is the spare if it
    /// follows a used one, or one whose only batch comes back from its copy. Otherwise the newest batches are gone.
    fn take_spare(&mut self, has_copy: bool) -> Option<Segment> {
        let mut newest = self.segments.iter().rev();
        let unused = newest.next().filter(|last| last.used == 0 && last.number > 0)?.number;
        if newest.next().is_some_and(|before| before.number + 1 == unused && (before.used > 0 || has_copy)) {
            return self.segments.pop_back();
        }
        // Skipping a number keeps the proof when this segment is written to.
        self.expect_batch(self.next.batch + 1, unused);
        None
    }
}

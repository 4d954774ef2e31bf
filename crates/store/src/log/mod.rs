//! The write-ahead log: numbered batches of records, in numbered files called segments.
//!
//! A batch is written only once the one before it is synced, and a batch that a crash tore leaves its number to the
//! next. So the numbers of whole batches have no gaps, unless synced data was lost: that is how damage is told from a
//! torn write (R3). Each batch claims that the log is whole from some number on. Pruning, and going on after damage,
//! both just move that claim. No later batch can show that the last ones are lost, so `end_mark.rs` does,
//! or gives the last one back.

mod chores;
mod end_mark;
mod last_begun;
mod read;
mod recovery;
mod released;
mod segment;
mod survey;

pub use chores::{Chore, ChoreDone};
pub use read::LogRead;
pub use recovery::Damage;
pub(crate) use segment::PREFIX as SEGMENT_PREFIX;
pub use survey::SegmentSurvey;

use crate::error::Doing;
use crate::page::{self, Label};
use crate::{Disk, DiskFile, Error, PAGE_BYTES, Page, Write};
use chores::Spare;
use end_mark::{Batch, EndMark};
use last_begun::LastBegun;
use protocol::{Height, Rules};
use segment::Segment;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The files that show where the log ends. Copied in this order and before the segments, they claim no more than those hold.
pub const END_FILES: [&str; 2] = [last_begun::NAME, end_mark::NAME];

/// Of the log that is only retained, no more than this is claimed. A start need not read the rest.
const MAX_CLAIMED_BYTES: u64 = 8 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Config {
    /// The newest this much of the log stays even if a snapshot covers it, for whoever is catching up.
    pub retain_bytes: u64,
    /// The size that segments are prepared to. The first few are smaller.
    pub segment_bytes: u64,
    /// With less free space than this, the validator refuses new transfers.
    pub min_free_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self { retain_bytes: 1 << 30, segment_bytes: 4 << 20, min_free_bytes: 1 << 30 }
    }
}

impl Config {
    fn segment_pages(&self) -> u64 {
        self.segment_bytes.div_ceil(PAGE_BYTES as u64).max(1)
    }
}

pub struct Log<D: Disk> {
    disk: D,
    config: Config,
    /// Oldest first, and never empty: the last is being written.
    segments: VecDeque<Segment>,
    file: D::File,
    spare: Spare<D>,
    end_mark: EndMark<D>,
    last_begun: LastBegun<D>,
    /// False only while a full disk keeps the start from being [finished](Self::finish_start).
    has_started: bool,
    /// The newest whole batch that was found, until the start is finished.
    newest: Option<Batch>,
    /// Whether only the end mark has it.
    is_unmended: bool,
    /// The number and the claim of the next batch.
    next: Label,
    /// Zero until the first append since the log was opened.
    last_batch_pages: u64,
    /// The height that a snapshot covers.
    covered: Option<Height>,
    /// Segments numbered below this may go, since no synced batch claims them any more.
    released_below: u64,
    /// Segments numbered below this were not needed for recycling in the whole time between two snapshots.
    surplus_below: u64,
    /// After a failed chore, the next waits for this batch.
    no_chores_before: u64,
    /// While it is, no segment is kept for recycling.
    is_low: bool,
    room: u64,
    stopped: bool,
    /// Since the start. A quota, or a `min_free_bytes` of 0, hides that from the measure of free space.
    was_full: bool,
    unreadable_files: Vec<String>,
    survey: Option<survey::Finding>,
}

impl<D: Disk> Log<D> {
    /// Appends the records, all or none, and returns once they are durable. After a failure nobody knows what the disk
    /// holds, so the log takes nothing more (S7).
    pub fn append<'a>(&mut self, records: impl IntoIterator<Item = (Height, &'a [u8])>) -> Result<(), Error> {
        if self.stopped {
            return Err(Error::Stopped);
        }
        if self.starts_low() {
            self.make_room()?;
        }
        self.finish_start().inspect_err(|_| self.stopped = true)?;
        let bytes = segment::join_records(records);
        let length = page::pages_for(bytes.len());
        self.rotate_for(length, self.next.batch);
        let first_kept = self.first_kept().number;
        let first_claimed = self.first_needed(self.config.retain_bytes.min(MAX_CLAIMED_BYTES));
        self.next.claim = self.next.claim.max(first_claimed.first_batch);

        let note = self.last_begun.note(self.next.batch);
        let batch = Batch { label: self.next, bytes };
        let segment = self.segments.back_mut().expect("there is always a segment");
        let pages = &page::pack(segment::home(segment.number), batch.label, &batch.bytes);
        let write = Write { file: &self.file, at: segment.used, pages };
        let written = self.end_mark.write_marked(&self.disk, &segment::name(segment.number), write, note, &batch);
        written.inspect_err(|_| self.stopped = true)?;
        self.last_batch_pages = length;
        segment.note_batch(segment.used..segment.used + length, &batch.bytes);
        self.next.batch += 1;
        self.released_below = first_kept;
        Ok(())
    }

    /// U6: from the next append on, and for good, a build that does not know these rules refuses the log. It would
    /// otherwise take a record that it cannot read for a lost disk, and drop a block that it cannot execute.
    pub fn raise_layout(&mut self, rules: Rules) {
        self.next.layout = self.next.layout.max(rules.0);
    }

    /// N3: whether to append these records now. Only a start on a full disk says no: its first append would fail, and
    /// end the process before anybody could release a segment. It takes the pages by writing zeros, which may fail
    /// without leaving anything in doubt.
    pub fn find_room<'a>(&mut self, records: impl IntoIterator<Item = (Height, &'a [u8])>) -> Result<bool, Error> {
        if self.stopped || self.last_batch_pages > 0 {
            return Ok(true);
        }
        let pages = page::pages_for(segment::join_records(records).len());
        if !self.starts_low() && self.try_pages(pages)? {
            return Ok(true);
        }
        self.was_full = true;
        self.make_room()?;
        self.try_pages(pages)
    }

    fn try_pages(&mut self, pages: u64) -> Result<bool, Error> {
        match self.finish_start().and_then(|()| self.take_pages(pages)) {
            Err(error) if error.is_full_disk() => Ok(false),
            written => written.map(|()| true).inspect_err(|_| self.stopped = true),
        }
    }

    fn take_pages(&mut self, pages: u64) -> Result<(), Error> {
        self.rotate_for(pages, self.next.batch);
        let &Segment { number, used, .. } = self.current();
        self.file.write_synced(used, &vec![Page::ZERO; pages as usize]).doing("write and sync", &segment::name(number))
    }

    fn starts_low(&self) -> bool {
        self.last_batch_pages == 0
            && (self.was_full || self.disk.free_bytes().is_ok_and(|free| free < self.config.min_free_bytes))
    }

    /// The segments of which the start could not read every page.
    pub fn unreadable_files(&self) -> &[String] {
        &self.unreadable_files
    }

    /// No block in the segments that the start left unread is higher. None if it left none.
    pub fn unread_up_to(&self) -> Option<Height> {
        self.segments.iter().filter(|it| it.is_unread).filter_map(|it| it.highest).max()
    }

    /// How many appends there have been since the log was made.
    pub fn batches(&self) -> u64 {
        self.next.batch
    }

    /// A snapshot covers this height, so older segments may go as retention allows. They stay readable until a chore
    /// recycles them, which is after the next append at the earliest. Only a start on a low disk does not wait for that.
    pub fn prune(&mut self, height: Height) {
        if Some(height) > self.covered {
            self.covered = Some(height);
            self.surplus_below = self.released_below;
        }
    }

    /// N3: whether new transfers should be refused.
    pub fn disk_is_low(&mut self) -> Result<bool, Error> {
        let free = self.disk.free_bytes().doing("measure", "the free space")?;
        let waits = self.was_full && self.last_batch_pages == 0;
        (self.is_low, self.room) =
            (free < self.config.min_free_bytes || waits, free.saturating_sub(self.config.min_free_bytes));
        Ok(self.is_low)
    }

    /// N3: how many bytes the disk was from being low, when [`Self::disk_is_low`] last measured it.
    pub fn room(&self) -> u64 {
        self.room
    }

    /// Moves on to the spare segment if this one is full. If no spare is ready, this one grows instead: that is a
    /// slower write, but a vote never waits for a chore.
    fn rotate_for(&mut self, pages: u64, batch: u64) {
        let current = self.current();
        let number = current.number + 1;
        if current.used > 0
            && current.used + pages > current.length
            && let Some((file, length)) = self.spare.take_ready()
        {
            self.segments.push_back(Segment::new(number, length, batch));
            self.file = file;
        }
    }

    /// The oldest segment that must stay.
    fn first_kept(&self) -> &Segment {
        self.first_needed(self.config.retain_bytes)
    }

    fn first_needed(&self, retain_bytes: u64) -> &Segment {
        let mut bytes_after: u64 = self.segments.iter().map(Segment::used_bytes).sum();
        let mut finished = self.segments.range(..self.segments.len() - 1);
        let needed = finished.find(|segment| {
            bytes_after -= segment.used_bytes();
            segment.highest > self.covered || bytes_after < retain_bytes
        });
        needed.unwrap_or(self.current())
    }

    fn current(&self) -> &Segment {
        self.segments.back().expect("there is always a segment")
    }
}

//! Fills a hole in the record with blocks that are fetched again. The segments before and after it are left as they are.
//!
//! Its last seal gets the checksum that the next segment names. So the file that was lost fits there too, if it turns up.

use super::files::*;
use super::frame::{Draft, Head, Kind, compress};
use super::writer::{SEGMENT_BYTES, note};
use super::{Entry, Frame, Need, Record, Tip, Tips, Writer};
use crate::{Error, calendar};
use protocol::{ShardId, Time, codec};
use std::collections::BTreeSet;
use std::io::Write;
use std::ops::RangeInclusive;
use tempfile::TempPath;

/// Segments that are being made again. Nothing of them is in the record until they are finished.
pub struct Patch<'a> {
    writer: &'a Writer,
    numbers: RangeInclusive<u64>,
    /// Of the segment after them.
    next: Head,
    /// Of the first entry after them, so that the record's clock does not go back there.
    clock: Time,
    tips: Tips,
    given_up: BTreeSet<ShardId>,
    has_blocks: bool,
    /// Each with whether it has any entry.
    finished: Vec<(TempPath, bool)>,
    /// Of the one after those.
    bytes: Vec<u8>,
    has_entries: bool,
}

impl Writer {
    /// For a segment that is missing or damaged, with those beside it that are too. None if it is not, or if nothing tells
    /// what they had.
    pub fn patch(&self, number: u64) -> Result<Option<Patch<'_>>, Error> {
        let record = self.record();
        let Some(numbers) = self.hole_at(number)? else { return Ok(None) };
        let mut head = Head { network: record.network, previous: 0, tips: Tips::new() };
        if let Some(before) = numbers.start().checked_sub(1) {
            let Some(frames) = record.frames(&segment_name(before), before)? else { return Ok(None) };
            head.previous = frames.scan(|frame| note(record, &mut head.tips, &frame))?.check;
        }
        let after = numbers.end() + 1;
        let Some(next) = record.head(after)? else { return Ok(None) };
        let clock = record.read_segment(after).next_frame().ok().flatten().map_or_else(calendar::now, |it| it.clock);
        let (tips, finished, bytes) = (head.tips, Vec::new(), Vec::new());
        let (given_up, has_blocks, has_entries) = Default::default();
        let mut patch =
            Patch { writer: self, numbers, next, clock, tips, given_up, has_blocks, finished, bytes, has_entries };
        patch.begin(head.previous);
        record.read_spares(&patch.numbers.clone(), |frame| patch.reuse(&frame))?;
        Ok(Some(patch))
    }

    fn hole_at(&self, number: u64) -> Result<Option<RangeInclusive<u64>>, Error> {
        let (record, kept) = (self.record(), self.record().first_segment()?..self.open_number());
        let is_lost = |it: u64| {
            let read = || record.seal_of(it).map(drop);
            Ok::<_, Error>(kept.contains(&it) && record.judge(&segment_name(it), read)?.is_err())
        };
        let (mut first, mut last) = (number, number);
        if !is_lost(number)? {
            // One of several that were made again no longer fits once another's original has come back.
            let is_misfit = record.lacks(Need::Segment(number))?;
            let mended = [number, number + 1].into_iter().find(|&it| record.is_mended(it));
            return Ok(mended.filter(|_| is_misfit).map(|it| it..=it));
        }
        while first > 0 && is_lost(first - 1)? {
            first -= 1;
        }
        while is_lost(last + 1)? {
            last += 1;
        }
        Ok(Some(first..=last))
    }
}

impl Record {
    fn seal_of(&self, number: u64) -> Result<Seal, Error> {
        let name = segment_name(number);
        self.frames(&name, number)?.ok_or_else(|| self.missing(&name))?.seal()
    }

    /// A segment's seal, and the tips that its own entries lead to.
    pub(super) fn end_of(&self, number: u64) -> Result<(Seal, Tips), Error> {
        let (name, mut tips) = (segment_name(number), Tips::new());
        let frames = self.frames(&name, number)?.ok_or_else(|| self.missing(&name))?;
        Ok((frames.scan(|frame| note(self, &mut tips, &frame))?, tips))
    }

    /// As they were after this segment, if the next one tells.
    pub(crate) fn tips_after(&self, number: u64) -> Option<Tips> {
        Some(self.head(number + 1).ok()??.tips)
    }

    pub(super) fn is_mended(&self, number: u64) -> bool {
        self.seal_of(number).is_ok_and(|it| it.is_mended)
    }
}

/// What a shard's next entry is to be.
pub enum Lack {
    /// An [`Entry::Base`] at its opening.
    Opening,
    /// The blocks after this tip. They may reach beyond the hole.
    Blocks(Tip),
    End,
}

impl Patch<'_> {
    /// Of the shard that is furthest behind, so that they keep in step. None once it has all.
    pub fn lack(&self) -> Option<(ShardId, Lack)> {
        let lacks = self.next.tips.keys().filter_map(|&shard| Some((shard, self.lack_of(shard)?)));
        lacks.min_by_key(|(_, (time, _))| *time).map(|(shard, (_, lack))| (shard, lack))
    }

    fn lack_of(&self, shard: ShardId) -> Option<(Time, Lack)> {
        let goal = self.next.tips.get(&shard)?;
        match self.tips.get(&shard) {
            Some(tip) if tip.has_ended => None,
            _ if self.given_up.contains(&shard) => None,
            None if goal.id.hash != protocol::Hash::ZERO => Some((Time(0), Lack::Opening)),
            Some(tip) if tip.id.height < goal.id.height => Some((tip.time, Lack::Blocks(tip.clone()))),
            _ => goal.has_ended.then_some((goal.time, Lack::End)),
        }
    }

    /// Takes an entry of an earlier patch, if that comes next.
    fn reuse(&mut self, frame: &Frame) -> Result<(), Error> {
        let Some((_, lack)) = self.lack_of(frame.shard) else { return Ok(()) };
        let mut entry = frame.entry()?;
        let comes_next = match (&mut entry, lack) {
            (Entry::Base(_), Lack::Opening) | (Entry::End(_), Lack::End) => true,
            (Entry::End(_), Lack::Blocks(tip)) => tip.id.height == frame.height,
            (Entry::Blocks { run, .. }, Lack::Blocks(tip)) => {
                run.blocks.retain(|block| block.header.height > tip.id.height);
                run.blocks.first().is_some_and(|it| it.header.parent_id() == tip.id)
            }
            _ => false,
        };
        if comes_next { self.append(frame.shard, &entry) } else { Ok(()) }
    }

    /// It lacks no more of this shard. The other shards' blocks are still worth keeping, but the hole stays one.
    pub fn give_up(&mut self, shard: ShardId) {
        self.given_up.insert(shard);
    }

    pub fn append(&mut self, shard: ShardId, entry: &Entry) -> Result<(), Error> {
        if let (Entry::Blocks { run, .. }, Some(goal)) = (entry, self.next.tips.get(&shard))
            && run.blocks.iter().any(|it| it.header.height == goal.id.height && it.header.id() != goal.id)
        {
            let path = self.writer.record().path_of(&segment_name(self.numbers.end() + 1));
            return Err(Error::File { path, why: format!("the blocks of shard {shard} do not lead to it") });
        }
        if self.bytes.len() as u64 >= SEGMENT_BYTES && self.number() < *self.numbers.end() {
            self.seal()?;
        }
        let (tip, payload) = (entry.leads_to(self.tips.get(&shard)), compress(&codec::encode(entry)));
        self.push(&Draft { kind: Kind::Entry, shard, height: tip.id.height, clock: self.clock, payload });
        self.tips.insert(shard, tip);
        self.has_blocks |= matches!(entry, Entry::Blocks { .. });
        self.has_entries = true;
        Ok(())
    }

    /// Puts the segments into the folder. It must lack nothing.
    pub fn finish(mut self) -> Result<(), Error> {
        assert!(self.lack().is_none(), "a patch is finished only once it is whole");
        // One that has given blocks up takes the place of no file that can be read.
        let is_readable = |number| self.writer.record().seal_of(number).is_ok();
        if !self.given_up.is_empty() && (!self.has_blocks || self.numbers.clone().any(is_readable)) {
            return Ok(());
        }
        while self.number() <= *self.numbers.end() {
            self.seal()?;
        }
        for (number, (file, _)) in self.numbers.clone().zip(&self.finished).filter(|(_, (_, has_entries))| *has_entries)
        {
            self.writer.record().keep_spare(&self.numbers, number, &std::fs::read(file).map_err(failure(file))?)?;
        }
        for (number, (file, _)) in self.numbers.zip(self.finished) {
            let path = self.writer.folder().join(segment_name(number));
            move_into_place(&file, &path).map_err(failure(&path))?;
        }
        Ok(())
    }

    fn number(&self) -> u64 {
        self.numbers.start() + self.finished.len() as u64
    }

    fn push(&mut self, draft: &Draft) {
        let number = self.number();
        draft.append_to(&mut self.bytes, number, 0);
    }

    fn begin(&mut self, previous: u32) {
        let head = Head { network: self.next.network, previous, tips: self.tips.clone() };
        self.push(&Draft::plain(Kind::Head, Time(0), head.payload()));
    }

    fn seal(&mut self) -> Result<(), Error> {
        let (number, folder) = (self.number(), self.writer.folder());
        // Only the last one's is given. Any that differs from patch to patch will do for the others.
        let check = if number == *self.numbers.end() { self.next.previous } else { crc32fast::hash(&self.bytes) };
        self.push(&Draft::seal_with(check, self.clock, number, self.bytes.len() as u64));
        let bytes = std::mem::take(&mut self.bytes);
        let file = write_unfinished(folder, |file| Write::write_all(file, &bytes)).map_err(failure(folder))?;
        self.finished.push((file, std::mem::take(&mut self.has_entries)));
        self.begin(check);
        Ok(())
    }
}

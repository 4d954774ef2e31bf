//! Reads the entries in order, and follows the open segment.

use super::files::{Frames, open_name, segment_name};
use super::frame::{Frame, Kind, Position};
use super::{Need, Record, Tips};
use crate::Error;
use protocol::{Height, ShardId};
use std::collections::BTreeMap;

pub struct Reader {
    record: Record,
    segment: u64,
    /// The last frame that it has passed, of any kind.
    last: Option<Position>,
    /// With whether the segment is sealed.
    file: Option<(Frames, bool)>,
    /// Of the segment's bytes.
    synced: u64,
    /// If it reads for some shards only: the first segment that each needs.
    starts: BTreeMap<ShardId, u64>,
}

impl Record {
    /// From the beginning, or after a frame that was read before. If the record does not have that frame, as after a
    /// restore, reading fails with [`Error::Replaced`].
    pub fn read_after(&self, last: Option<Position>) -> Result<Reader, Error> {
        Ok(Reader { last, ..self.read_segment(last.map_or(0, |last| last.segment)) })
    }

    /// It gives all of the shard's frames that have this height or a greater one, and some earlier ones.
    pub fn read_from(&self, shard: ShardId, height: Height) -> Result<Reader, Error> {
        let newest = self.newest()?;
        // Without its head, a segment is known to be early only if it is deleted, or if a later one is early.
        let is_early = |from| {
            for number in from..=newest {
                match self.head(number) {
                    Ok(Some(head)) => return Ok(head.tips.get(&shard).is_none_or(|tip| tip.id.height < height)),
                    Ok(None) | Err(Error::File { .. }) if self.is_deleted(&segment_name(number)) => return Ok(true),
                    Ok(None) | Err(Error::File { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(false)
        };
        // Backwards in growing steps, since the newest segments need no store.
        let (mut early, mut late, mut step) = (newest, newest + 1, 1);
        while early > 0 && !is_early(early)? {
            (late, early, step) = (early, early.saturating_sub(step), 2 * step);
        }
        while early + 1 < late {
            let middle = early.midpoint(late);
            *(if is_early(middle)? { &mut early } else { &mut late }) = middle;
        }
        // A hole may come right after what is deleted.
        let is_deleted = !matches!(self.head(early), Ok(Some(_))) && self.is_deleted(&segment_name(early));
        Ok(self.read_segment(early + u64::from(is_deleted)))
    }

    /// The same for several shards. It leaves out the segments between one's end and the next one's start, which may be years.
    pub fn read_from_all(&self, heights: impl IntoIterator<Item = (ShardId, Height)>) -> Result<Reader, Error> {
        let start = |(shard, height)| Ok((shard, self.read_from(shard, height)?.segment()));
        let starts = heights.into_iter().map(start).collect::<Result<BTreeMap<_, _>, Error>>()?;
        let first = starts.values().copied().min().unwrap_or_default();
        Ok(Reader { starts, ..self.read_segment(first) })
    }

    /// Those that it had when its newest segment began.
    pub fn shards(&self) -> Result<Vec<ShardId>, Error> {
        Ok(self.newest_tips()?.into_keys().collect())
    }

    /// As they were when its newest segment began, whatever holes lie before that.
    pub(super) fn newest_tips(&self) -> Result<Tips, Error> {
        Ok(self.head(self.newest()?)?.map(|head| head.tips).unwrap_or_default())
    }

    fn newest(&self) -> Result<u64, Error> {
        match self.unsealed()?.first() {
            Some(&open) => Ok(open),
            None => Ok(self.sealed()?.map_or(0, |all| *all.end())),
        }
    }

    pub(super) fn read_segment(&self, segment: u64) -> Reader {
        Reader { record: self.clone(), segment, last: None, file: None, synced: 0, starts: BTreeMap::new() }
    }
}

impl Reader {
    /// None at the end, for now. It gives nothing that a power cut could take back. After an error it can be called again.
    pub fn next_frame(&mut self) -> Result<Option<Frame>, Error> {
        let mut is_fresh = false;
        loop {
            if self.file.is_none() {
                (self.file, is_fresh) = (self.open()?, true);
            }
            let Some((frames, is_sealed)) = self.file.take() else { return Ok(None) };
            let offset = self.last_here().map_or(0, Position::end);
            let Some(frame) = frames.at(offset)? else {
                match (is_sealed, is_fresh) {
                    (true, _) => return Err(frames.damage_at(offset)),
                    (false, true) => return Ok(None),
                    (false, false) => continue,
                }
            };
            if frame.kind == Kind::Head {
                let head = self.record.head_in(&frame)?;
                self.last.map_or(Ok(()), |seal| frames.require_to_follow(&head, seal.check))?;
                let needed =
                    self.starts.iter().filter(|(shard, _)| !head.tips.get(shard).is_some_and(|it| it.has_ended));
                if let Some(&next) = needed.map(|it| it.1).min().filter(|&&it| it > self.segment && self.last.is_some())
                {
                    (self.segment, self.last, self.synced) = (next, None, 0);
                    continue;
                }
            }
            // After a hole, filled or not, a shard's end may be recorded only much later.
            if frame.kind == Kind::Seal && frame.has_payload() {
                self.starts.clear();
            }
            self.last = Some(frame.position);
            match frame.kind {
                Kind::Seal => (self.segment, self.synced) = (self.segment + 1, 0),
                _ => self.file = Some((frames, is_sealed)),
            }
            if frame.kind == Kind::Entry {
                return Ok(Some(frame));
            }
        }
    }

    /// The first segment that it has not read to the end.
    pub fn segment(&self) -> u64 {
        self.segment
    }

    /// The same as [`Self::next_frame`], but it goes on behind each hole that it `may_pass`. Only heights tell the caller
    /// what a hole had. So a sealed segment is passed only if a later one tells.
    pub fn next_past(&mut self, may_pass: impl Fn(Need) -> bool) -> Result<Option<Frame>, Error> {
        'reading: loop {
            let why = match self.next_frame() {
                Err(why @ (Error::File { .. } | Error::Storage(_))) => why,
                Ok(None) if may_pass(Need::Segment(self.segment)) => return self.next_behind_damage(),
                next => return next,
            };
            // A segment that does not lead to the next one is noticed only in that one.
            for number in
                self.last.map(|it| it.segment).filter(|&it| it < self.segment).into_iter().chain([self.segment])
            {
                let need = Need::Segment(number);
                if may_pass(need) && number < self.record.newest()? && self.record.lacks(need)? {
                    tracing::warn!("{why}. Reading goes on after {}", need.name());
                    *self = self.record.read_segment(number + 1);
                    continue 'reading;
                }
            }
            return Err(why);
        }
    }

    /// In the open segment.
    fn next_behind_damage(&mut self) -> Result<Option<Frame>, Error> {
        let Some(frames) = self.record.local_frames(&open_name(self.segment), self.segment)? else { return Ok(None) };
        let offset = self.last_here().map_or(0, Position::end);
        let Some(frame) = frames.entry_from(offset)? else { return Ok(None) };
        if frame.position.offset > offset {
            tracing::warn!("{}. Reading goes on after that", frames.damage_at(offset));
        }
        frames.sync()?;
        self.last = Some(frame.position);
        Ok(Some(frame))
    }

    fn last_here(&self) -> Option<Position> {
        self.last.filter(|last| last.segment == self.segment)
    }

    fn open(&mut self) -> Result<Option<(Frames, bool)>, Error> {
        let Some((frames, is_sealed)) = self.find()? else {
            return if self.last_here().is_some() { Err(Error::Replaced) } else { Ok(None) };
        };
        if !is_sealed && frames.len != self.synced {
            frames.sync()?;
            self.synced = frames.len;
        }
        match self.last_here() {
            Some(last) if frames.position_at(last.offset)? != Some(last) || frames.len < last.end() => {
                if is_sealed {
                    frames.scan(|_| Ok(()))?;
                }
                Err(Error::Replaced)
            }
            _ => Ok(Some((frames, is_sealed))),
        }
    }

    /// A segment is open, then sealed in the folder, and then in the store. Its successor is there before it is sealed.
    fn find(&self) -> Result<Option<(Frames, bool)>, Error> {
        let (record, number, name) = (&self.record, self.segment, segment_name(self.segment));
        let open = record.local_frames(&open_name(number), number)?;
        if let Some(sealed) = record.local_frames(&name, number)? {
            return Ok(Some((sealed, true)));
        }
        if let Some(open) = open {
            return Ok(Some((open, false)));
        }
        let later = match record.unsealed()?.first() {
            Some(&open) if open <= number => return Ok(None),
            Some(_) => true,
            None => record.sealed()?.is_some_and(|all| *all.end() > number),
        };
        match record.frames(&name, number)? {
            None if later => Err(record.missing(&name)),
            sealed => Ok(sealed.map(|it| (it, true))),
        }
    }
}

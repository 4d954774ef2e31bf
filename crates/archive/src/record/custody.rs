//! N3: how far an archive may sign. Its word lets validators drop blocks, and cannot be taken back. So it covers only
//! segments that have lain where they will stay for `sign_after`, and have then been read back from there. It covers
//! nothing while the record has a hole. After one that is accepted, it covers only shards that have a snapshot to go on from.

use super::files::{SEGMENTS, SEGMENTS_IN_A_FOLDER, place, read_note, segment_name, why_of};
use super::scrubbing::Need;
use super::{Record, Tips, Writer};
use crate::{Error, Findings, lock};
use protocol::{Height, ShardId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// A longer `sign_after` is not spent in the folder, whose disk may be small.
const MAX_LINGER: Duration = Duration::from_secs(300);
/// In the folder. It says how far the record has been read back, and where its holes are.
const NOTE: &str = "checked";
/// Without that note, so many of the newest segments are read back. The older ones are looked for, and left to the scrub,
/// since validators' disks would fill while years of history were read.
const FIRST_READING: u64 = 1_000;
const SEGMENTS_IN_A_TURN: usize = 16;
const MIN_BETWEEN_RETRIES: Duration = Duration::from_secs(1);
/// Holes are tried again after so many times as long as that has taken.
const RETRY_REST: u32 = 10;

pub struct Custody<'a> {
    writer: &'a Writer,
    findings: &'a Findings,
    /// The part of `sign_after` for which a file is both in the store and in the folder, and the rest.
    linger: Duration,
    wait: Duration,
    /// The first segment that has not been read back.
    next: u64,
    /// For it and those after it that are where they will stay: when each is due.
    arrived: VecDeque<Instant>,
    /// The first segment that has yet to be looked for, if any.
    unlisted: Option<u64>,
    /// Each with whether the operator has accepted it as a gap.
    holes: BTreeMap<Need, bool>,
    /// Of each shard, a snapshot after an accepted hole that has been read back.
    footholds: BTreeMap<ShardId, Height>,
    /// The shards that lack one, each with the least height that it must have. None while that is not known.
    stranded: Option<BTreeMap<ShardId, Height>>,
    retry_at: Option<Instant>,
    /// Nothing is read back before this. What another process has stored may be as young as this one.
    begins_at: Option<Instant>,
    /// A file that has been made again waits as any other does.
    held_until: Option<Instant>,
    settled: Tips,
    stored: Tips,
    noted: String,
}

impl<'a> Custody<'a> {
    /// It reports holes to `findings`, and learns from there of those that the scrub has found.
    pub fn new(writer: &'a Writer, findings: &'a Findings, sign_after: Duration) -> Self {
        let (open, noted) = (writer.open_number(), read_note(writer.folder(), NOTE).unwrap_or_default());
        let ours = heading(writer).ok().and_then(|it| noted.strip_prefix(&it)).unwrap_or_default();
        let next = ours.lines().next().and_then(|it| it.parse().ok()).filter(|&it| it <= open);
        let hole = |line: &str| {
            let (state, name) = line.split_once(' ')?;
            Some((Need::named(name)?, state == "accepted"))
        };
        let linger = if writer.record().store().is_some() { sign_after.min(MAX_LINGER) } else { Duration::ZERO };
        Self {
            writer,
            findings,
            linger,
            wait: sign_after - linger,
            // The last one again, for its tips.
            next: next.map_or(open.saturating_sub(FIRST_READING), |it: u64| it.saturating_sub(1)),
            arrived: VecDeque::new(),
            unlisted: Some(next.map_or(0, |it| it.saturating_sub(SEGMENTS_IN_A_FOLDER))),
            holes: ours.lines().filter_map(hole).collect(),
            footholds: BTreeMap::new(),
            stranded: None,
            retry_at: None,
            begins_at: None,
            held_until: None,
            settled: Tips::new(),
            stored: Tips::new(),
            noted,
        }
    }

    /// What the archive may sign for.
    pub fn signable(&self) -> Tips {
        let is_whole = self.unlisted.is_none() && self.held_until.is_none() && self.holes().is_empty();
        let Some(stranded) = self.stranded.as_ref().filter(|_| is_whole) else { return Tips::new() };
        let mut tips = self.settled.clone();
        tips.retain(|shard, tip| tip.has_ended || !stranded.contains_key(shard));
        tips
    }

    /// The shards whose blocks after an accepted hole cannot be executed, until they have a snapshot of that height or above.
    pub fn stranded(&self) -> BTreeMap<ShardId, Height> {
        self.stranded.clone().unwrap_or_default()
    }

    /// As far as the store says that it has the record.
    pub fn stored(&self) -> &Tips {
        &self.stored
    }

    /// Those that keep it from signing.
    pub fn holes(&self) -> Vec<Need> {
        self.holes.iter().filter(|(_, is_accepted)| !**is_accepted).map(|(&need, _)| need).collect()
    }

    /// Those that do not.
    pub fn accepted(&self) -> Vec<Need> {
        self.holes.iter().filter(|(_, is_accepted)| **is_accepted).map(|(&need, _)| need).collect()
    }

    /// The archive signs for what comes after this hole, from now on. It still counts as damage.
    pub fn accept(&mut self, need: Need) {
        self.holes.entry(need).and_modify(|is_accepted| *is_accepted = true);
        (self.stranded, self.retry_at) = (None, None);
    }

    /// Moves files to the store, and reads back those that are due. Says whether more could be done at once.
    pub fn turn(&mut self, now: Instant) -> Result<bool, Error> {
        let record = self.writer.record();
        for need in lock(&self.findings.damaged_record).iter().filter_map(|path| record.need_at(path)) {
            self.holes.entry(need).or_default();
        }
        self.held_until.take_if(|until| *until <= now);
        let moved = self.put(now);
        let read = self.retry_holes(now).and_then(|()| self.look_for_segments()).and_then(|()| self.read_back(now));
        // Without the note more is read after a restart, and nothing is lost.
        self.write_note().ok();
        Ok(moved? | read? | self.unlisted.is_some())
    }

    /// Gives the store what it lacks, and reads nothing back that is not due.
    pub fn put(&mut self, now: Instant) -> Result<bool, Error> {
        let moved = self.writer.move_files(self.linger, now, &self.accepted())?;
        for (name, why) in moved.damaged {
            self.findings.note_damage(self.writer.record().path_of(&name), why_of(why));
        }
        if let Ok(Some(head)) = self.writer.record().head(moved.unstored) {
            self.stored = head.tips;
        }
        moved.refusal.map_or(Ok(moved.has_more), Err)
    }

    fn read_back(&mut self, now: Instant) -> Result<bool, Error> {
        let (record, open) = (self.writer.record(), self.writer.open_number());
        let unseen = self.next + self.arrived.len() as u64..open;
        let due_at = (now + self.wait).max(*self.begins_at.get_or_insert(now + self.linger + self.wait));
        let stays = |&it: &u64| self.holes.contains_key(&Need::Segment(it)) || !record.is_on_its_way(&segment_name(it));
        self.arrived.extend(unseen.take_while(stays).map(|_| due_at));
        for _ in 0..SEGMENTS_IN_A_TURN {
            let need = Need::Segment(self.next);
            if self.arrived.front().is_none_or(|&due_at| now < due_at) || record.awaits_store(need)? {
                return Ok(false);
            }
            let Some(tips) = self.examine(need)? else { return Ok(false) };
            self.settled.extend(tips);
            self.arrived.pop_front();
            self.next += 1;
        }
        Ok(true)
    }

    /// Notes the holes in a file, and in the snapshots that it goes on from. Returns the tips after it, or none if it is
    /// too soon to tell.
    fn examine(&mut self, need: Need) -> Result<Option<Tips>, Error> {
        let record = self.writer.record();
        match record.examine(need)? {
            Ok(reading) => {
                for &snapshot in &reading.snapshots {
                    if record.awaits_store(snapshot)? || self.examine(snapshot)?.is_none() {
                        return Ok(None);
                    }
                }
                Ok(Some(reading.tips_after))
            }
            Err(why) => {
                self.note_hole(need, why);
                Ok(Some(Tips::new()))
            }
        }
    }

    fn note_hole(&mut self, need: Need, why: Error) {
        self.holes.entry(need).or_default();
        self.findings.note_damage(self.writer.record().path_of(&need.name()), why_of(why));
    }

    /// In one folder of them.
    fn look_for_segments(&mut self) -> Result<(), Error> {
        let (record, open) = (self.writer.record(), self.writer.open_number());
        let Some(from) = self.unlisted else { return Ok(()) };
        let from = from.max(record.first_segment()?);
        let folder = from / SEGMENTS_IN_A_FOLDER;
        let (names, end) = (record.list(&format!("{SEGMENTS}/{folder:06}"))?, (folder + 1) * SEGMENTS_IN_A_FOLDER);
        for need in (from..end.min(open)).map(Need::Segment).filter(|it| !names.contains(&it.name())) {
            match record.examine(need)? {
                Err(why) => self.note_hole(need, why),
                Ok(_) => {
                    return Err(Error::Storage(format!("{} is not listed", record.path_of(&need.name()).display())));
                }
            }
        }
        // A backup may have been put back over a filled hole.
        let mended = if end < open { BTreeSet::new() } else { record.mended_segments()? };
        for need in mended.into_iter().rev().take(FIRST_READING as usize).map(Need::Segment) {
            record.examine(need)?.map_or_else(|why| self.note_hole(need, why), drop);
        }
        self.unlisted = Some(end).filter(|&it| it < open);
        Ok(())
    }

    fn retry_holes(&mut self, now: Instant) -> Result<(), Error> {
        if self.retry_at.is_some_and(|at| now < at) {
            return Ok(());
        }
        let (record, began) = (self.writer.record(), Instant::now());
        for need in Vec::from_iter(self.holes.keys().copied()) {
            match record.examine(need)? {
                Err(why) => self.note_hole(need, why),
                Ok(reading) if !record.awaits_store(need)? && self.examine(need)?.is_some() => {
                    self.holes.remove(&need);
                    lock(&self.findings.damaged_record).remove(&record.path_of(&need.name()));
                    self.held_until = self.held_until.max(reading.is_mended.then_some(now + self.wait));
                }
                Ok(_) => {}
            }
        }
        self.stranded = Some(self.find_stranded()?);
        self.retry_at = Some(now + MIN_BETWEEN_RETRIES.max(began.elapsed() * RETRY_REST));
        Ok(())
    }

    fn find_stranded(&mut self) -> Result<BTreeMap<ShardId, Height>, Error> {
        let (record, accepted, mut floors) = (self.writer.record(), self.accepted(), BTreeMap::new());
        if let Some(&Need::Segment(last)) = accepted.iter().rfind(|it| matches!(it, Need::Segment(_))) {
            let head = record.judge(&segment_name(last + 1), || record.head(last + 1))?;
            let tips = head.ok().flatten().map_or_else(|| self.writer.synced(), |it| it.tips);
            floors.extend(tips.into_iter().map(|(shard, tip)| (shard, tip.id.height)));
        }
        for need in accepted {
            if let Need::Snapshot(shard, height) = need {
                floors.insert(shard, height.next().max(floors.get(&shard).copied().unwrap_or_default()));
            }
        }
        let mut stranded = BTreeMap::new();
        for (shard, floor) in floors {
            if !self.writer.tip(shard).is_some_and(|it| it.has_ended) && !self.has_foothold(shard, floor)? {
                stranded.insert(shard, floor);
            }
        }
        Ok(stranded)
    }

    fn has_foothold(&mut self, shard: ShardId, floor: Height) -> Result<bool, Error> {
        if self.footholds.get(&shard).is_some_and(|&it| it >= floor) {
            return Ok(true);
        }
        let record = self.writer.record();
        for height in record.snapshots(shard)?.into_iter().map(|it| it.height).filter(|&it| it >= floor) {
            let need = Need::Snapshot(shard, height);
            if !record.awaits_store(need)? && !record.lacks(need)? {
                self.footholds.insert(shard, height);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn write_note(&mut self) -> Result<(), Error> {
        if self.unlisted.is_some() {
            return Ok(());
        }
        let state = |is_accepted| if is_accepted { "accepted" } else { "hole" };
        let holes = self.holes.iter().map(|(need, &is_accepted)| format!("{} {}\n", state(is_accepted), need.name()));
        let text = format!("{}{}\n{}", heading(self.writer)?, self.next, String::from_iter(holes));
        if text != self.noted {
            self.writer.write_note(NOTE, &text)?;
            self.noted = text;
        }
        Ok(())
    }
}

impl Record {
    /// Those that the folder's note lists, accepted or not. They may have been filled since.
    pub(super) fn noted_holes(&self) -> Result<Vec<Need>, Error> {
        let noted = self.folder.as_deref().map(|it| read_note(it, NOTE)).transpose()?.unwrap_or_default();
        Ok(noted.lines().filter_map(|line| Need::named(line.split_once(' ')?.1)).collect())
    }
}

/// A copy of the folder, or another store, has not been read back.
fn heading(writer: &Writer) -> Result<String, Error> {
    Ok(format!("{}\n{}\n", place(writer.folder())?, writer.record().store().unwrap_or_default()))
}

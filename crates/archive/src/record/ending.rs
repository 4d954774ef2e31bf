//! D4: a record may have had more than its reader gives. A reader ends at the open segment's first frame that is not whole,
//! as a crash leaves it, and does not ask the store for anything later.

use super::files::{Frames, OTHERS, open_name, segment_name};
use super::{Entry, Frame, Record, Writer};
use crate::Error;
use protocol::{Height, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// Of the copy of an open segment that a writer has cut at some damage.
const SUFFIX: &str = ".cut";

type Heights = BTreeMap<ShardId, Height>;

pub(super) fn number_of_cut(name: &str) -> Option<u64> {
    name.rsplit('/').next()?.strip_suffix(SUFFIX)?.split('-').next()?.parse().ok()
}

/// How far an open segment has each shard, and whether it is damaged. If that may have had a shard's last
/// blocks, it counts as one more.
fn heights_in(frames: &Frames) -> Result<(Heights, bool), Error> {
    let (head, mut in_doubt, mut is_damaged) = (frames.at(0)?, BTreeSet::new(), false);
    let tips = head.as_ref().map(Frame::head).transpose()?.map(|it| it.tips).unwrap_or_default();
    let mut heights = Heights::from_iter(tips.into_iter().map(|(shard, tip)| (shard, tip.id.height)));
    let mut offset = head.map_or(0, |it| it.position.end());
    while let Some(frame) = frames.entry_from(offset)? {
        if frame.position.offset > offset {
            in_doubt.extend(heights.keys().copied());
            is_damaged = true;
        }
        in_doubt.remove(&frame.shard);
        heights.insert(frame.shard, frame.height);
        offset = frame.position.end();
    }
    if ends_in_damage(frames, offset)? {
        in_doubt.extend(heights.keys().copied());
        is_damaged = true;
    }
    heights.iter_mut().filter(|(shard, _)| in_doubt.contains(*shard)).for_each(|(_, it)| *it = it.next());
    Ok((heights, is_damaged))
}

/// A frame that is being written, or was copied meanwhile, is cut short. One that has all its bytes and is not whole is damaged.
fn ends_in_damage(frames: &Frames, offset: u64) -> Result<bool, Error> {
    Ok(frames.at(offset)?.is_none() && frames.position_at(offset)?.is_some_and(|it| it.end() <= frames.len))
}

fn raise(heights: &mut Heights, others: impl IntoIterator<Item = (ShardId, Height)>) {
    for (shard, height) in others {
        heights.entry(shard).and_modify(|it| *it = height.max(*it)).or_insert(height);
    }
}

impl Writer {
    /// Takes back the blocks that still follow their shards' tips.
    pub(super) fn append_again(&self, frames: Vec<Frame>) -> Result<(), Error> {
        if frames.is_empty() {
            return Ok(());
        }
        for frame in frames {
            let (entry, tip) = (frame.entry()?, self.tip(frame.shard));
            if matches!((&entry, tip), (Entry::Blocks { run, .. }, Some(tip)) if run.blocks[0].header.parent_id() == tip.id)
            {
                self.append(frame.shard, &entry);
            }
        }
        self.sync().map(drop)
    }

    /// A shard whose blocks were lost to damage in an open segment, and have not been fetched again.
    pub fn shard_cut_short(&self) -> Result<Option<ShardId>, Error> {
        let lacks = |&(shard, height): &(_, _)| self.tip(shard).is_none_or(|it| !it.has_ended && it.id.height < height);
        Ok(self.record().heights_behind_damage()?.into_iter().find(lacks).map(|it| it.0))
    }
}

impl Record {
    /// How far each shard has been recorded, whatever has been lost before that.
    pub fn heights(&self) -> Result<Heights, Error> {
        let mut heights = self.heights_behind_damage()?;
        raise(&mut heights, self.newest_tips()?.into_iter().map(|(shard, tip)| (shard, tip.id.height)));
        raise(&mut heights, self.open_segment()?.as_ref().map(heights_in).transpose()?.unwrap_or_default().0);
        Ok(heights)
    }

    /// The same, only by open segments that are damaged, or have been.
    pub(crate) fn heights_behind_damage(&self) -> Result<Heights, Error> {
        let mut heights = Heights::new();
        let cuts = self.list(OTHERS)?.into_iter().filter_map(|name| Some(self.frames(&name, number_of_cut(&name)?)));
        for frames in cuts.chain([self.open_segment()]) {
            if let Some((shown, true)) = frames?.as_ref().map(heights_in).transpose()? {
                raise(&mut heights, shown);
            }
        }
        Ok(heights)
    }

    /// Before a writer cuts the open segment. Validators may be gone, so if that is damaged, it keeps a copy, and
    /// returns the entries behind the damage.
    pub(super) fn keep_what_is_cut(&self) -> Result<Vec<Frame>, Error> {
        let (Some(frames), mut offset, mut behind) = (self.open_segment()?, 0, Vec::new()) else {
            return Ok(Vec::new());
        };
        while let Some(frame) = frames.at(offset)? {
            offset = frame.position.end();
        }
        let damage = frames.damage_at(offset);
        while let Some(frame) = frames.entry_from(offset)? {
            offset = frame.position.end();
            behind.push(frame);
        }
        if !behind.is_empty() || ends_in_damage(&frames, offset)? {
            let bytes = frames.read(0..frames.len)?.unwrap_or_default();
            let name = format!("{OTHERS}/{:010}-{:08x}{SUFFIX}", frames.number, crc32fast::hash(&bytes));
            self.add(&name, |file| file.write_all(&bytes))?;
            tracing::warn!("{damage}. A copy is kept as {name}, and what it lacks is fetched again");
        }
        Ok(behind)
    }

    /// Its store alone, if an archive has gone on there from another folder.
    pub fn successor(&self) -> Result<Option<Self>, Error> {
        let stored = Self { folder: None, ..self.clone() };
        // The store is asked first, since the folder's own archive may seal a segment meanwhile.
        let last = self.store.as_ref().map_or(Ok(None), |_| stored.sealed())?.map(|all| *all.end());
        let Some((last, &open)) = last.zip(self.unsealed()?.first()) else { return Ok(None) };
        let seal = |frames: Option<Frames>| frames?.seal().ok().map(|it| it.check);
        let is_anothers = match seal(self.local_frames(&segment_name(last), last)?) {
            Some(ours) => seal(stored.frames(&segment_name(last), last)?).is_some_and(|theirs| theirs != ours),
            None => last >= open,
        };
        Ok(is_anothers.then_some(stored))
    }

    fn open_segment(&self) -> Result<Option<Frames>, Error> {
        self.unsealed()?.first().map_or(Ok(None), |&it| self.local_frames(&open_name(it), it))
    }
}

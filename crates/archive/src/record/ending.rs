//! D4: a record may have had more than its reader gives. A reader ends at the open segment's first frame that is not whole,
//! as a crash leaves it, and does not ask the store for anything later.

use super::Record;
use super::files::{Frames, open_name, segment_name};
use crate::Error;
use protocol::{Height, ShardId};
use std::collections::{BTreeMap, BTreeSet};

impl Record {
    /// How far each shard is recorded, whatever holes lie before that. If damage to the open segment may have had a shard's
    /// last blocks, that counts as one more.
    pub fn heights(&self) -> Result<BTreeMap<ShardId, Height>, Error> {
        let tips = self.newest_tips()?;
        let mut heights = BTreeMap::from_iter(tips.iter().map(|(&shard, tip)| (shard, tip.id.height)));
        let Some(frames) = self.open_segment()? else { return Ok(heights) };
        let (mut offset, mut in_doubt) = (frames.at(0)?.map_or(0, |head| head.position.end()), BTreeSet::new());
        while let Some(frame) = frames.entry_from(offset)? {
            if frame.position.offset > offset {
                in_doubt.extend(heights.keys().copied());
            }
            in_doubt.remove(&frame.shard);
            heights.insert(frame.shard, frame.height);
            offset = frame.position.end();
        }
        heights.iter_mut().filter(|(shard, _)| in_doubt.contains(*shard)).for_each(|(_, it)| *it = it.next());
        Ok(heights)
    }

    /// Fails if the open segment has entries behind damage, which a [`Writer`](super::Writer) would cut off.
    pub fn require_whole_end(&self) -> Result<(), Error> {
        let (Some(frames), mut offset) = (self.open_segment()?, 0) else { return Ok(()) };
        while let Some(frame) = frames.at(offset)? {
            offset = frame.position.end();
        }
        frames.entry_from(offset)?.map_or(Ok(()), |_| Err(frames.damage_at(offset)))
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

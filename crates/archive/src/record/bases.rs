//! A base is a snapshot of every shard, and the segment from which they go on. An index can begin at any. Once the record has
//! declared one, all that came before it may be deleted.

use super::files::{OTHERS, SEGMENTS, SNAPSHOTS, failure, if_there, number_in, segment_name};
use super::snapshots::height_in;
use super::{Record, Tips, ending, spares};
use crate::{Error, calendar};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{BlockId, Genesis, Height, ShardId, Time, codec};
use std::collections::BTreeMap;

const SUFFIX: &str = ".base";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Base {
    /// All that is dated from this on comes after it.
    pub time: Time,
    pub segment: u64,
    /// A shard that is not here has all its frames from that segment on.
    pub starts: BTreeMap<ShardId, Start>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Start {
    /// Of a shard that has ended it is the last, if there is any, for the sake of its committees.
    pub snapshot: Option<BlockId>,
    pub ended_at: Option<Height>,
}

impl Base {
    pub(super) fn name(&self) -> String {
        format!("{OTHERS}/{:020}{SUFFIX}", self.time.0)
    }

    /// Whether it makes the file of this name needless.
    pub(super) fn covers(&self, name: &str) -> bool {
        match Vec::from_iter(name.split('/'))[..] {
            [SEGMENTS, _, file] => number_in(file, ".segment").is_some_and(|it| it < self.segment),
            [SNAPSHOTS, shard, file] => {
                let kept = shard.parse().ok().and_then(|shard: ShardId| self.starts.get(&shard)?.snapshot);
                height_in(file).zip(kept).is_some_and(|(it, kept)| it < kept.height)
            }
            [OTHERS, file] if let Some((hole, _)) = spares::numbers_in(file) => *hole.end() < self.segment,
            [OTHERS, file] if let Some(number) = ending::number_of_cut(file) => number < self.segment,
            [OTHERS, file] => file.starts_with("migrated") || (file.ends_with(SUFFIX) && *name < *self.name()),
            _ => false,
        }
    }
}

impl Record {
    /// The last from before `time`. None if some shard that has blocks from before the record's has no snapshot so old.
    pub fn base_before(&self, genesis: &Genesis, time: Time) -> Result<Option<Base>, Error> {
        let Some(mut segment) = self.sealed()?.map(|all| *all.end()) else { return Ok(None) };
        let tips_at = |segment| Ok::<Tips, Error>(self.head(segment)?.map(|it| it.tips).unwrap_or_default());
        let (mut shards, mut starts) = (Vec::from_iter(tips_at(segment)?), BTreeMap::new());
        // Those that run come first, since they decide which others have ended early enough.
        shards.sort_by_key(|(_, tip)| tip.has_ended);
        let (mut before, now) = (None, calendar::now());
        let declared = self.base()?.map(|it| it.starts).unwrap_or_default();
        for (shard, tip) in shards {
            let snapshots = self.named_snapshots(shard)?;
            if tip.has_ended && before.is_none() {
                before = Some(tips_at(segment)?);
            }
            // That segment may be lost, and then tells nothing.
            if before.as_ref().and_then(|tips| tips.get(&shard)).is_some_and(|it| it.has_ended)
                || declared.get(&shard).is_some_and(|it| it.ended_at.is_some())
            {
                starts
                    .insert(shard, Start { snapshot: snapshots.last().map(|it| it.0), ended_at: Some(tip.id.height) });
                continue;
            }
            // L6: clocks may have been wrong in either direction.
            let early = snapshots.iter().take_while(|it| it.1 <= time || it.1.is_in_future(now));
            let snapshot = early.filter(|it| it.1 <= time && it.0.height > Height(0)).last().map(|it| it.0);
            let is_added = usize::from(shard.0) >= genesis.openings.len();
            if snapshot.is_some() {
                starts.insert(shard, Start { snapshot, ended_at: None });
            } else if !is_added || snapshots.first().is_none_or(|it| it.0.height > Height(0)) {
                return Ok(None);
            }
            segment = segment.min(self.read_from(shard, snapshot.map_or(Height(0), |it| it.height))?.segment());
        }
        let has_all = (1..=genesis.openings.len()).all(|slot| starts.contains_key(&ShardId::from_slot(slot)));
        Ok(has_all.then_some(Base { time, segment, starts }))
    }

    /// Every index that is made from now on begins here.
    pub fn declare(&self, base: &Base) -> Result<(), Error> {
        let bytes = codec::encode(base);
        self.add(&base.name(), |file| file.write_all(&[&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()))
    }

    /// The last that was declared. None if the record has all history.
    pub fn base(&self) -> Result<Option<Base>, Error> {
        let Some(name) = self.name_of_base()? else { return Ok(None) };
        let bytes = self.bytes_of(&name)?.ok_or_else(|| self.missing(&name))?;
        let whole = bytes.split_last_chunk().filter(|(base, check)| crc32fast::hash(base).to_le_bytes() == **check);
        let damaged = || Error::File { path: self.path_of(&name), why: "it is damaged".into() };
        whole.and_then(|(base, _)| codec::decode(base).ok()).ok_or_else(damaged).map(Some)
    }

    pub(super) fn name_of_base(&self) -> Result<Option<String>, Error> {
        Ok(self.list(OTHERS)?.into_iter().rfind(|it| it.ends_with(SUFFIX)))
    }

    /// Whether the declared base is known to have made the file of this name needless.
    pub(super) fn is_deleted(&self, name: &str) -> bool {
        self.base().is_ok_and(|base| base.is_some_and(|it| it.covers(name)))
    }

    /// The oldest that it must have. If its base cannot be read, that is the oldest that it has.
    pub(super) fn first_segment(&self) -> Result<u64, Error> {
        let Some(name) = self.name_of_base()? else { return Ok(0) };
        match self.judge(&name, || self.base())? {
            Ok(Some(base)) => Ok(base.segment),
            _ => Ok(self.sealed()?.map_or(0, |all| *all.start())),
        }
    }

    /// Deletes all that the declared `base` does not need. It says whether it could: a store must have taken the base first.
    pub fn delete_before(&self, base: &Base, go_on: &dyn Fn() -> Result<(), Error>) -> Result<bool, Error> {
        if self.is_on_its_way(&base.name()) || self.is_on_its_way(&segment_name(base.segment)) {
            return Ok(false);
        }
        let mut folders =
            Vec::from_iter(self.list(SEGMENTS)?.into_iter().filter(|it| *it < segment_name(base.segment)));
        folders.extend(self.list(SNAPSHOTS)?.into_iter().chain([OTHERS.into()]));
        let mut names = Vec::new();
        for folder in folders {
            names.extend(self.list(&folder)?.into_iter().filter(|it| base.covers(it)));
        }
        for name in names {
            go_on()?;
            if let Some(path) = self.local(&name) {
                if_there(std::fs::remove_file(&path)).map_err(failure(&path))?;
            }
            self.store.iter().try_for_each(|store| store.delete(&name))?;
        }
        Ok(true)
    }
}

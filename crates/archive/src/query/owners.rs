//! G2: follows a bucket from owner to owner, as far as the archive has all that each one did with it.
//!
//! A reader may pass on to the next owner only when the one before can add nothing more. So each step needs that
//! owner's own word: the block in which it handed the bucket over, or its state at the end of a gap.

use super::CLOSES_AFTER;
use crate::Error;
use crate::index::keys::{Parts, Table, after, key};
use crate::index::rows::OwnerAfterGap;
use crate::index::{View, under};
use crate::progress::{Coverage, Progress};
use protocol::{Bucket, Generation, Genesis, Route, ShardId, Time, codec};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Owners {
    /// The last that the archive can vouch for.
    pub latest: Route,
    /// Every shard that may have held the bucket up to then.
    pub all: BTreeSet<ShardId>,
    /// The generations that have ended, in order, each with its owner and that owner's steady clock (M3) at the end.
    ended: Vec<(Route, Time)>,
}

impl Owners {
    pub fn load(view: &View, genesis: &Genesis, coverage: &Coverage, bucket: Bucket) -> Result<Self, Error> {
        let mut handovers = BTreeMap::new();
        for (key, value) in view.all(under(key![Table::Owners, bucket]))?.iter() {
            let [_, generation] = Parts::of_table(key)?.numbers()?;
            handovers.insert(Generation(generation as u32), codec::decode::<(ShardId, Time)>(value)?);
        }
        let mut latest = coverage.horizon().placement.as_ref().unwrap_or(&genesis.directory.placement).route(bucket);
        let (mut all, mut ended) = (BTreeSet::new(), Vec::new());
        loop {
            all.insert(latest.shard);
            let generation = latest.generation.next();
            let handover = handovers.get(&generation);
            // G2: a thief's blocks can name any next owner, so the end of the gap after them counts for more.
            let is_proven = handover.is_some_and(|&(_, time)| !coverage.doubts_handover(latest.shard, time));
            let after_gap = if is_proven { None } else { after_gap(view, coverage, bucket, latest)? };
            let Some((later, directory_version, steady_time)) = after_gap else {
                let Some(&(shard, steady_time)) = handover else { return Ok(Self { latest, all, ended }) };
                ended.push((latest, steady_time));
                latest = Route { shard, generation };
                continue;
            };
            // The bucket moved more than once during the gap, and any shard may have held it in between. Each has
            // handed it on by the time that it holds the directory of the gap's end.
            if later.generation > generation {
                for progress in &coverage.shards {
                    progress.require(progress.directory_version >= directory_version)?;
                    all.insert(progress.shard);
                }
            }
            ended.push((latest, steady_time));
            latest = later;
        }
    }

    pub fn first(&self) -> Route {
        self.ended.first().map_or(self.latest, |&(owner, _)| owner)
    }

    /// None for a generation that began and ended within a gap.
    pub fn of(&self, generation: Generation) -> Option<ShardId> {
        let mut owners = self.ended.iter().map(|(owner, _)| owner).chain([&self.latest]);
        owners.find(|owner| owner.generation == generation).map(|owner| owner.shard)
    }

    /// The last generation whose movements can belong before `time`. A day that one owner has closed stays closed,
    /// whatever the clocks of the next show.
    pub fn last_generation_before(&self, time: Time) -> Generation {
        let closer = self.ended.iter().find(|(_, steady_time)| steady_time.since(time) >= CLOSES_AFTER);
        closer.map_or(self.latest.generation, |(owner, _)| owner.generation)
    }

    /// The first generation that the mark's shard may have ended only after that mark. No later handover is dated
    /// before the time that it had passed.
    pub fn left_after(&self, mark: &Progress) -> Option<Generation> {
        let ended = self.ended.iter().find(|(owner, time)| owner.shard == mark.shard && *time >= mark.passed);
        ended.map(|(owner, _)| owner.generation)
    }
}

/// Where the bucket was after the first gap of its owner that it left in, with the version of the directory then,
/// and that owner's steady clock before the gap.
fn after_gap(
    view: &View,
    coverage: &Coverage,
    bucket: Bucket,
    owner: Route,
) -> Result<Option<(Route, u64, Time)>, Error> {
    if coverage.whole_since(|shard| shard == owner.shard).is_none() {
        return Ok(None);
    }
    let of_gaps = key![Table::OwnersAfterGaps, bucket, owner.shard];
    let found = view.first(after(key![&of_gaps[..], owner.generation])..after(of_gaps))?;
    let Some((key, value)) = found.first() else { return Ok(None) };
    let [_, _, generation] = Parts::of_table(key)?.numbers()?;
    let OwnerAfterGap { shard, directory_version, steady_time } = codec::decode(value)?;
    Ok(Some((Route { shard, generation: Generation(generation as u32) }, directory_version, steady_time)))
}

//! How long the archives took to have each fare.

use super::figures::Fare;
use super::{Percentiles, Wait};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Height, ShardId, Time};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// On the archive's disk.
    Kept,
    Searchable,
}

/// When the lab first saw one archive at each height.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ArchiveFindings(BTreeMap<(Stage, ShardId), Vec<(Height, Time)>>);

impl ArchiveFindings {
    pub fn note(&mut self, stage: Stage, shard: ShardId, height: Height, now: Time) {
        let seen = self.0.entry((stage, shard)).or_default();
        if seen.last().is_none_or(|&(last, _)| last < height) {
            seen.push((height, now));
        }
    }

    pub fn reached(&self, stage: Stage, shard: ShardId, height: Height) -> Option<Time> {
        let seen = self.0.get(&(stage, shard))?;
        seen.get(seen.partition_point(|&(it, _)| it < height)).map(|&(_, time)| time)
    }
}

/// From a fare's receipt until all archives had come so far with it.
#[derive(Debug, Serialize)]
pub struct ArchiveLag {
    pub kept: Percentiles,
    pub searchable: Percentiles,
}

impl ArchiveLag {
    /// None for a run without archives.
    pub fn of(fares: &[Fare], archives: &[ArchiveFindings], began: Time) -> Option<Self> {
        let lag = |stage, Fare { answer, .. }: &Fare| {
            let height = answer.proven?.height;
            let since_receipt = |time: Time| Wait(time.0.saturating_sub(began.0 + answer.ended_us));
            archives
                .iter()
                .map(|it| it.reached(stage, answer.shard, height).map_or(Wait::FOR_EVER, since_receipt))
                .max()
        };
        let of = |stage| Percentiles::of(fares.par_iter().filter_map(|fare| lag(stage, fare)).collect());
        (!archives.is_empty()).then(|| Self { kept: of(Stage::Kept), searchable: of(Stage::Searchable) })
    }
}

//! G1: which shard owns each bucket.

use crate::{Bucket, Generation, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Route {
    pub shard: ShardId,
    pub generation: Generation,
}

/// Neighbouring buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Run {
    pub first: Bucket,
    pub len: u16,
}

impl Run {
    pub fn of(bucket: Bucket) -> Self {
        Self { first: bucket, len: 1 }
    }

    /// The fewest runs that hold just these buckets, which must ascend.
    pub fn covering(buckets: impl IntoIterator<Item = Bucket>) -> Vec<Self> {
        let mut runs: Vec<Self> = Vec::new();
        for bucket in buckets {
            match runs.last_mut() {
                Some(run) if run.end() == bucket.index() => run.len += 1,
                _ => runs.push(Self::of(bucket)),
            }
        }
        runs
    }

    /// The index after its last.
    pub fn end(self) -> usize {
        self.first.index() + usize::from(self.len)
    }

    /// As many as exist.
    pub fn buckets(self) -> impl DoubleEndedIterator<Item = Bucket> {
        (self.first.index()..self.end().min(Bucket::COUNT)).map(Bucket::new)
    }

    pub fn contains(self, bucket: Bucket) -> bool {
        (self.first.index()..self.end()).contains(&bucket.index())
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.len {
            0 => f.write_str("no bucket"),
            1 => write!(f, "bucket {}", self.first),
            _ => write!(f, "buckets {} to {}", self.first, self.end() - 1),
        }
    }
}

/// Every bucket's route, as runs: each starts at its bucket and lasts until the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Vec<(Bucket, Route)>")]
pub struct Placement(Vec<(Bucket, Route)>);

impl TryFrom<Vec<(Bucket, Route)>> for Placement {
    type Error = &'static str;

    fn try_from(runs: Vec<(Bucket, Route)>) -> Result<Self, Self::Error> {
        let whole = runs.first().is_some_and(|(first, _)| first.index() == 0) && runs.is_sorted_by(|a, b| a.0 < b.0);
        if whole { Ok(Self(runs)) } else { Err("a placement's runs must start at bucket 0, and ascend") }
    }
}

impl BorshDeserialize for Placement {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::try_from(Vec::deserialize_reader(reader)?).or_else(crate::codec::refuse)
    }
}

impl Placement {
    /// Equal runs. Neighbouring buckets share most of their Merkle path, which a shard then hashes only once a block.
    pub fn even(shards: usize) -> Self {
        assert!((1..=Bucket::COUNT).contains(&shards));
        let run = |shard| {
            let route = Route { shard: ShardId(shard as u16), generation: Generation(1) };
            (Bucket::new(shard * Bucket::COUNT / shards), route)
        };
        Self((0..shards).map(run).collect())
    }

    pub fn route(&self, bucket: Bucket) -> Route {
        self.0[self.0.partition_point(|&(first, _)| first <= bucket) - 1].1
    }

    /// In ascending order.
    pub fn runs(&self) -> impl Iterator<Item = (Run, Route)> {
        let ends = self.0.iter().skip(1).map(|(first, _)| first.index()).chain([Bucket::COUNT]);
        let run = |(&(first, route), end): (&(Bucket, Route), usize)| {
            (Run { first, len: (end - first.index()) as u16 }, route)
        };
        self.0.iter().zip(ends).map(run)
    }

    pub fn buckets_of(&self, shard: ShardId) -> impl Iterator<Item = Bucket> {
        self.runs().filter(move |(_, route)| route.shard == shard).flat_map(|(run, _)| run.buckets())
    }

    pub fn count_of(&self, shard: ShardId) -> usize {
        self.runs().filter(|(_, route)| route.shard == shard).map(|(run, _)| usize::from(run.len)).sum()
    }

    pub fn set(&mut self, run: Run, route: Route) {
        let after = Bucket::try_from(run.end()).ok().map(|next| (next, self.route(next)));
        self.0.retain(|&(first, _)| first < run.first || first.index() > run.end());
        let at = self.0.partition_point(|&(first, _)| first < run.first);
        self.0.splice(at..at, (run.len > 0).then_some((run.first, route)).into_iter().chain(after));
        self.0.dedup_by_key(|&mut (_, route)| route);
    }

    /// Whether every route leads to a ledger shard that `exists`.
    pub fn is_whole(&self, exists: impl Fn(ShardId) -> bool) -> bool {
        self.routes().all(|route| route.shard != ShardId::GOVERNANCE && exists(route.shard))
    }

    /// One for each run.
    pub fn routes(&self) -> impl Iterator<Item = Route> {
        self.0.iter().map(|&(_, route)| route)
    }
}

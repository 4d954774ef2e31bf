//! Which buckets go where. It keeps the placement in long runs, which a shard hashes more cheaply.

use crate::{Act, Governance, Role};
use protocol::{Bucket, Run, ShardId};
use std::collections::BTreeMap;

/// Buckets are spread in lots of this fraction of a shard's share, rather than one to each recipient in turn.
const LOTS_PER_SHARE: usize = 16;

pub(crate) struct Planner<'a> {
    state: &'a Governance,
    /// How many buckets each shard will have once all moves are done.
    projected: BTreeMap<ShardId, usize>,
    /// Each shard's buckets that are in no move. The last goes first: those that have moved before, from their end.
    free: BTreeMap<ShardId, Vec<Bucket>>,
    sent: BTreeMap<(ShardId, ShardId), Vec<Bucket>>,
}

impl<'a> Planner<'a> {
    pub fn new(state: &'a Governance) -> Self {
        let mut bound_for = vec![None; Bucket::COUNT];
        for planned in &state.moves {
            let buckets = planned.waiting.iter().chain(&planned.under_way).flat_map(|run| run.buckets());
            buckets.for_each(|bucket| bound_for[bucket.index()] = Some(planned.to));
        }
        let mut runs: Vec<_> = state.directory.placement.runs().collect();
        runs.sort_by_key(|(_, route)| route.generation);

        let (mut projected, mut free) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (run, route) in runs {
            for bucket in run.buckets() {
                let bound_for = bound_for[bucket.index()];
                *projected.entry(bound_for.unwrap_or(route.shard)).or_default() += 1;
                free.entry(route.shard).or_default().extend(bound_for.is_none().then_some(bucket));
            }
        }
        Self { state, projected, free, sent: BTreeMap::new() }
    }

    pub fn free(&self, shard: ShardId) -> usize {
        self.free.get(&shard).map_or(0, Vec::len)
    }

    fn projected(&self, shard: ShardId) -> usize {
        self.projected.get(&shard).copied().unwrap_or_default()
    }

    /// Takes one bucket out of those that are free, and says whether it was.
    pub fn withdraw(&mut self, shard: ShardId, bucket: Bucket) -> bool {
        self.withdraw_run(shard, Run::of(bucket))
    }

    pub fn withdraw_run(&mut self, shard: ShardId, run: Run) -> bool {
        let free = self.free.entry(shard).or_default();
        free.extract_if(.., |bucket| run.contains(*bucket)).count() == usize::from(run.len)
    }

    /// Buckets that have been withdrawn.
    pub fn send(&mut self, from: ShardId, to: ShardId, buckets: impl IntoIterator<Item = Bucket>) {
        for bucket in buckets {
            self.sent.entry((from, to)).or_default().push(bucket);
            *self.projected.entry(from).or_default() -= 1;
            *self.projected.entry(to).or_default() += 1;
        }
    }

    /// As many as are free, up to `count`.
    pub fn transfer(&mut self, from: ShardId, to: ShardId, count: usize) {
        let free = self.free.entry(from).or_default();
        let buckets = free.split_off(free.len().saturating_sub(count));
        self.send(from, to, buckets);
    }

    /// To the healthy shards that have the fewest. False if there is none.
    pub fn spread(&mut self, from: ShardId, count: usize) -> bool {
        let mut shares: Vec<_> = self.state.recipients().filter(|&to| to != from).map(|to| (to, 0)).collect();
        let lot = (self.share() / LOTS_PER_SHARE).max(1);
        for given in (0..count).step_by(lot) {
            let emptiest = shares.iter_mut().min_by_key(|(to, share)| self.projected(*to) + share);
            emptiest.into_iter().for_each(|(_, share)| *share += lot.min(count - given));
        }
        shares.iter().for_each(|&(to, share)| self.transfer(from, to, share));
        !shares.is_empty()
    }

    /// Brings a shard up to its share, from those that are furthest above it.
    pub fn fill(&mut self, shard: ShardId) {
        let share = self.share();
        let gives = |donor: &ShardId| self.state.shard(*donor).role == Role::Serving && self.state.is_beating(*donor);
        let mut donors: Vec<_> = self.state.ledger_shards().filter(gives).collect();
        donors.sort_by_key(|&donor| std::cmp::Reverse(self.projected(donor)));
        for donor in donors.into_iter().filter(|&donor| donor != shard) {
            let surplus = self.projected(donor).saturating_sub(share);
            self.transfer(donor, shard, surplus.min(share.saturating_sub(self.projected(shard))));
        }
    }

    /// If `shard` would still be short of its share: one that will have buckets to spare, and cannot give them yet, since
    /// it makes no blocks or they are on their way to it.
    pub fn awaited_donor(&self, shard: ShardId) -> Option<ShardId> {
        let is_short = self.state.rules() >= protocol::Rules::FILLING_WAITS && self.projected(shard) < self.share();
        let is_serving = |donor| self.state.shard(donor).role == Role::Serving;
        self.state.ledger_shards().find(|&donor| is_short && is_serving(donor) && self.projected(donor) > self.share())
    }

    /// Of each shard that serves, or is about to.
    fn share(&self) -> usize {
        let sharers = self.state.ledger_shards().filter(|&shard| !self.state.shard(shard).role.is_draining());
        Bucket::COUNT / sharers.count().max(1)
    }

    pub fn acts(self) -> Vec<Act> {
        let act = |((from, to), mut buckets): (_, Vec<Bucket>)| {
            buckets.sort_unstable();
            Act::Move { from, to, runs: Run::covering(buckets) }
        };
        self.sent.into_iter().map(act).collect()
    }
}

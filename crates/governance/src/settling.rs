//! G2, Q3: finds out when a move has settled, which is when no credit can pass through the old owner any more.
//!
//! In a round, every shard flushes: it confirms once all that it had sent is acknowledged. Take a bucket whose new owner
//! the directory named before round 1. When round 1 ends, every credit that was routed to an earlier owner has reached
//! it. When round 2 ends, all that the earlier owners sent on has landed, unless the bucket has moved again meanwhile.
//! Moves of other buckets make no difference.

use crate::Governance;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Bucket, Change, Height, HistoryRoot, Order, Run, ShardId};
use std::collections::BTreeMap;

const ROUNDS_TO_SETTLE: u64 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settling {
    /// The latest round that was ordered, and the latest that has ended. One round runs at a time.
    ordered: u64,
    ended: u64,
    /// Each shard's latest.
    flushes: BTreeMap<ShardId, Flush>,
    unsettled: Vec<Step>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Flush {
    pub round: u64,
    /// Of the block that confirmed it.
    pub height: Height,
    /// It goes into the notice if the shard retires.
    pub history: HistoryRoot,
}

/// Buckets that have left a shard, and still list it among their owners.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Step {
    run: Run,
    from: ShardId,
    /// The earliest round at whose end they can settle.
    due: u64,
}

impl Settling {
    /// The directory has just named the buckets' new owner.
    pub fn add_step(&mut self, run: Run, from: ShardId) {
        self.unsettled.retain(|step| (step.run, step.from) != (run, from));
        self.unsettled.push(Step { run, from, due: self.ordered + ROUNDS_TO_SETTLE });
    }

    /// A new shard starts from the present directory, and has sent nothing.
    pub fn add_shard(&mut self, shard: ShardId) {
        self.flushes.insert(shard, Flush { round: self.ordered, ..Flush::default() });
    }

    pub fn on_flushed(&mut self, shard: ShardId, flush: Flush) {
        self.flushes.insert(shard, flush);
    }

    /// Rounds end without the empty shards. One that has missed a round may hold a directory that still routes credits
    /// to owners which readers no longer visit, so it must be given no accounts until it has caught up.
    pub fn has_caught_up(&self, shard: ShardId) -> bool {
        self.flush(shard).round >= self.ended
    }

    pub fn flush(&self, shard: ShardId) -> Flush {
        self.flushes.get(&shard).copied().unwrap_or_default()
    }

    /// Ends the round. Returns the buckets that have settled, and forgets their steps.
    fn end_round(&mut self, under_way: impl Iterator<Item = Run>) -> Vec<Run> {
        self.ended = self.ordered;
        let (due, recent): (Vec<Step>, Vec<Step>) = self.unsettled.iter().partition(|step| step.due <= self.ended);
        let mut has_settled = vec![false; Bucket::COUNT];
        due.iter().flat_map(|step| step.run.buckets()).for_each(|bucket| has_settled[bucket.index()] = true);
        let moved_again = recent.iter().map(|step| step.run).chain(under_way).flat_map(Run::buckets);
        moved_again.for_each(|bucket| has_settled[bucket.index()] = false);

        let rest_of = |step: &Step| Run::covering(step.run.buckets().filter(|bucket| !has_settled[bucket.index()]));
        let steps = self.unsettled.iter().flat_map(|step| rest_of(step).into_iter().map(|run| Step { run, ..*step }));
        self.unsettled = steps.collect();
        Run::covering(Bucket::all().filter(|bucket| has_settled[bucket.index()]))
    }
}

impl Governance {
    /// Whether every bucket that has arrived at a new owner has settled there.
    pub fn has_settled(&self) -> bool {
        self.settling.unsettled.is_empty()
    }

    /// The shards for which the present round is waiting.
    pub fn awaited_flushes(&self) -> Vec<ShardId> {
        let is_behind = |&shard: &ShardId| self.settling.flush(shard).round < self.settling.ordered;
        let is_running = self.settling.ended < self.settling.ordered;
        self.ledger_shards().filter(|shard| is_running && is_behind(shard) && self.may_carry_credits(*shard)).collect()
    }

    /// It holds buckets, may be about to, or is an earlier owner of some that have not settled. Any other shard sends no
    /// credit and is sent none.
    pub fn may_carry_credits(&self, shard: ShardId) -> bool {
        self.directory.placement.routes().any(|route| route.shard == shard)
            || self.moves.iter().any(|it| it.to == shard && it.under_way.is_some())
            || self.settling.unsettled.iter().any(|step| step.from == shard)
    }

    pub(crate) fn advance_settling(&mut self) {
        if !self.awaited_flushes().is_empty() {
            return;
        }
        if self.settling.ended < self.settling.ordered {
            let settled = self.settling.end_round(self.moves.iter().filter_map(|it| it.under_way));
            let heights = self.directory.committees.iter().map(|it| self.settling.flush(it.shard()).height).collect();
            self.change(Change::Flushed { heights, settled });
        }
        if !self.has_settled() {
            self.settling.ordered += 1;
            let round = self.settling.ordered;
            self.ledger_shards().collect::<Vec<_>>().into_iter().for_each(|it| self.order(it, Order::Flush { round }));
        }
    }
}

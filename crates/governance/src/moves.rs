//! G2: sees a move through, a few buckets at a time, so that blocks stay small and few accounts wait at once.

use crate::{Governance, Role, Verdict};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Bucket, Change, DEFAULT_LIFETIME, GRACE, Generation, MAX_LEGS, Order, Route, Rules, Run, ShardId};

const ACCOUNT_BYTES: u64 = 40;
const SETTLEMENT_BYTES: u64 = 90;
const MAX_BUCKETS_PER_STEP: u64 = 1024;
/// Each step out of a slow shard takes several of its long rounds, so its steps are larger, and go side by side.
const HURRIED_STEP_FACTOR: u64 = 4;
const HURRIED_STEPS_AT_ONCE: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Move {
    pub from: ShardId,
    pub to: ShardId,
    pub decision: u64,
    /// How many buckets it began with. Zero once it is [cancelled](Move::is_cancelled).
    pub total: u32,
    /// They go from the end of the last run.
    pub waiting: Vec<Run>,
    /// Ordered, and not confirmed yet. This cannot be called back.
    pub under_way: Option<Run>,
}

impl Move {
    /// How many of its buckets the directory does not give to their new owner yet.
    pub fn left(&self) -> u32 {
        count(&self.waiting) + count(self.under_way.as_slice())
    }

    /// Whether it ends with the buckets that its old owner is sending now.
    pub fn is_cancelled(&self) -> bool {
        self.total == 0
    }

    fn take_step(&mut self, most: u16) -> Option<Run> {
        let Run { first, len } = self.waiting.pop()?;
        let rest = len.saturating_sub(most);
        self.waiting.extend((rest > 0).then_some(Run { first, len: rest }));
        self.under_way = Some(Run { first: Bucket::new(first.index() + usize::from(rest)), len: len - rest });
        self.under_way
    }
}

pub(crate) fn count(runs: &[Run]) -> u32 {
    runs.iter().map(|run| u32::from(run.len)).sum()
}

impl Governance {
    /// Those that are not done, oldest first.
    pub fn moves(&self) -> &[Move] {
        &self.moves
    }

    pub(crate) fn is_moving(&self, shard: ShardId) -> bool {
        self.moves.iter().any(|it| it.from == shard || it.to == shard)
    }

    /// G4: whether buckets may be planned to go there.
    pub(crate) fn is_recipient(&self, shard: ShardId) -> bool {
        let state = self.shard(shard);
        matches!(state.role, Role::Serving | Role::Filling)
            && matches!(state.verdict, Verdict::Well | Verdict::Overloaded)
    }

    pub(crate) fn recipients(&self) -> impl Iterator<Item = ShardId> {
        self.ledger_shards().filter(|&shard| self.is_recipient(shard))
    }

    pub(crate) fn queue_move(&mut self, from: ShardId, to: ShardId, waiting: Vec<Run>, decision: u64) {
        self.moves.push(Move { from, to, decision, total: count(&waiting), waiting, under_way: None });
    }

    pub(crate) fn cancel_moves(&mut self, is_cancelled: impl Fn(&Move) -> bool) {
        let dropped =
            self.moves.iter().filter(|it| is_cancelled(it) && !it.waiting.is_empty() && !self.is_of_a_drain(it));
        self.call_off(dropped.map(|it| it.decision).collect::<Vec<_>>());
        let marks = self.rules() >= Rules::WAITING_RESTS;
        for cancelled in self.moves.iter_mut().filter(|it| is_cancelled(it)) {
            cancelled.waiting.clear();
            if marks {
                cancelled.total = 0;
            }
        }
        self.moves.retain(|it| it.left() > 0);
    }

    /// A drain plans anew for whatever has not left.
    fn is_of_a_drain(&self, it: &Move) -> bool {
        self.shard(it.from).role.is_draining() && self.shard(it.from).decision == it.decision
    }

    pub(crate) fn advance_moves(&mut self) {
        for index in 0..self.moves.len() {
            let Move { from, to, under_way, .. } = self.moves[index];
            if under_way.is_some() || !self.may_step(from, to) {
                continue;
            }
            let most = self.buckets_per_step(from);
            if let Some(run) = self.moves[index].take_step(most) {
                self.order_step(run, from, to);
            }
        }
    }

    fn order_step(&mut self, run: Run, from: ShardId, to: ShardId) {
        let batch = u32::try_from(self.step_bytes(from) / SETTLEMENT_BYTES).unwrap_or(u32::MAX);
        let order = Order::HandOverInBatches { run, to, batch: batch.max(MAX_LEGS as u32) };
        self.order(from, if order.rules() <= self.rules() { order } else { Order::HandOver { run, to } });
    }

    /// A shard takes in one step at a time; but one that waits for a stalled sender must not hold up all others.
    fn may_step(&self, from: ShardId, to: ShardId) -> bool {
        let steps = || self.moves.iter().filter(|it| it.under_way.is_some());
        let at_once = if self.is_hurried(from) { HURRIED_STEPS_AT_ONCE } else { 1 };
        !matches!(self.shard(to).verdict, Verdict::Unheard | Verdict::Stalled)
            && self.settling.has_caught_up(to)
            && steps().filter(|it| it.from == from).count() < at_once
            && steps().all(|it| it.to != to || it.from != from && self.directory.is_stalled(it.from))
    }

    fn is_hurried(&self, from: ShardId) -> bool {
        self.shard(from).role == Role::Resting || self.shard(from).verdict == Verdict::Slow
    }

    fn step_bytes(&self, from: ShardId) -> u64 {
        u64::from(self.policy.step_bytes) * if self.is_hurried(from) { HURRIED_STEP_FACTOR } else { 1 }
    }

    /// As if all buckets were alike. A step with more settlements than that takes several batches.
    fn buckets_per_step(&self, from: ShardId) -> u16 {
        let (assessment, held) = (self.assess(from), self.directory.placement.count_of(from) as u64);
        let remembered = u64::from(assessment.transfers_per_s) * (DEFAULT_LIFETIME + GRACE).as_secs();
        let bytes = assessment.accounts * ACCOUNT_BYTES + remembered * SETTLEMENT_BYTES;
        // Of a shard that does not report, nothing is known: its buckets may be large.
        let most = if assessment.reporting < protocol::WEAK_QUORUM { 1 } else { MAX_BUCKETS_PER_STEP };
        (self.step_bytes(from) * held / bytes.max(1)).clamp(1, most) as u16
    }

    /// G2: the directory names the new owner only now.
    pub(crate) fn on_holds(&mut self, shard: ShardId, buckets: &[(Bucket, Generation)]) {
        let neighbours = buckets.chunk_by(|a, b| a.0.index() + 1 == b.0.index() && a.1 == b.1);
        let route = |run: &[(Bucket, Generation)]| {
            (Run { first: run[0].0, len: run.len() as u16 }, Route { shard, generation: run[0].1 })
        };
        let last_owner = buckets.first().map(|&(bucket, _)| self.directory.placement.route(bucket).shard);
        for party in last_owner.into_iter().chain([shard]) {
            self.shard_mut(party).moved_at = self.time;
        }
        self.change(Change::Routes(neighbours.map(route).collect()));
        self.totals.buckets_moved += buckets.len() as u64;
        for index in 0..self.moves.len() {
            let Move { from, to, under_way, .. } = self.moves[index];
            let is_confirmed = |run: &Run| buckets.first().is_some_and(|&(first, _)| run.first == first);
            let Some(run) = under_way.filter(is_confirmed) else { continue };
            self.settling.add_step(Run { len: buckets.len() as u16, ..run }, from);
            // The old owner has kept what did not fit.
            self.moves[index].under_way = None;
            let Some(rest) = Run::covering(run.buckets().skip(buckets.len())).pop() else { continue };
            if self.rules() < Rules::WAITING_RESTS {
                self.moves[index].under_way = Some(rest);
                self.order_step(rest, from, to);
            } else if !self.moves[index].is_cancelled() {
                self.moves[index].waiting.push(rest);
            } else if !self.is_of_a_drain(&self.moves[index]) {
                self.call_off([self.moves[index].decision]);
            }
        }
        self.moves.retain(|it| it.left() > 0);
    }
}

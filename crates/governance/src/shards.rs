//! G2: a shard's life. It is founded, filled, perhaps drained and filled again, and at last retired.

use crate::planner::Planner;
use crate::policy::STALLS_TOO_MANY;
use crate::{Act, Cause, Governance, Verdict};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{
    Change, Charter, Committee, HistoryRoot, Member, Order, PublicKey, SEATS, Scope, Seat, ShardId, StreamEntry, Time,
};
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// It is chartered, and has not said yet that it holds the directory.
    Founding,
    /// It gets its share of the buckets as soon as it is healthy.
    Filling,
    Serving,
    /// The policy keeps it empty until it is well.
    Resting,
    /// The operators keep it empty.
    Drained,
    Retiring,
    Retired,
}

impl Role {
    pub fn is_draining(self) -> bool {
        matches!(self, Self::Resting | Self::Drained | Self::Retiring)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shard {
    pub role: Role,
    pub role_since: Time,
    /// The one that gave it its role.
    pub decision: u64,
    pub verdict: Verdict,
    pub verdict_since: Time,
    /// When it was marked stalled, of late.
    pub stalls: Vec<Time>,
    /// When its committee last changed.
    pub seated_at: Option<Time>,
    /// Its validators that keep rejoining, each with the count that the shard last gave.
    pub rejoiners: BTreeMap<PublicKey, u32>,
    /// When it last gained or lost a bucket.
    pub moved_at: Time,
    /// What its latest flush said of its history.
    pub history: HistoryRoot,
}

impl Shard {
    pub fn new(role: Role, time: Time) -> Self {
        let (verdict, stalls) = (Verdict::Unheard, Vec::new());
        Self {
            role,
            role_since: time,
            decision: 0,
            verdict,
            verdict_since: time,
            stalls,
            seated_at: None,
            rejoiners: BTreeMap::new(),
            moved_at: time,
            history: HistoryRoot::default(),
        }
    }
}

/// Before an empty shard retires, every shard flushes its streams twice, while no bucket moves. After the first round
/// no credit is on its way under an old generation. After the second, all that old owners sent on has landed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settling {
    /// The latest that was ordered.
    round: u64,
    /// How many of the two have been ordered.
    rounds: u8,
    awaited: Vec<ShardId>,
}

impl Settling {
    pub fn interrupt(&mut self) {
        (self.rounds, self.awaited) = (0, Vec::new());
    }
}

impl Governance {
    /// None for a shard that has never existed.
    pub fn role(&self, shard: ShardId) -> Option<Role> {
        self.shards.get(shard.slot()).map(|state| state.role)
    }

    /// The shards whose flushes a retirement is waiting for.
    pub fn awaited_flushes(&self) -> &[ShardId] {
        &self.settling.awaited
    }

    pub(crate) fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[shard.slot()]
    }

    pub(crate) fn shard_mut(&mut self, shard: ShardId) -> &mut Shard {
        &mut self.shards[shard.slot()]
    }

    /// Whether its role asks for nothing more.
    pub(crate) fn is_at_rest(&self, shard: ShardId) -> bool {
        match self.shard(shard).role {
            Role::Serving | Role::Retired => true,
            Role::Resting | Role::Drained => self.is_empty(shard),
            Role::Founding | Role::Filling | Role::Retiring => false,
        }
    }

    fn is_empty(&self, shard: ShardId) -> bool {
        self.directory.placement.count_of(shard) == 0 && !self.is_moving(shard)
    }

    pub(crate) fn set_role(&mut self, shard: ShardId, role: Role, decision: u64) {
        let (time, state) = (self.time, self.shard_mut(shard));
        (state.role, state.role_since, state.decision) = (role, time, decision);
        state.stalls.clear();
        self.cancel_moves(|it| it.from == shard || it.to == shard);
    }

    pub(crate) fn mark_stalled(&mut self, shard: ShardId, stalled: bool) {
        self.change(Change::Stalled(shard, stalled));
        let recent =
            self.shard(shard).stalls.iter().copied().filter(|&at| !self.has_passed(self.policy.refill_after_ms, at));
        self.shard_mut(shard).stalls = recent.chain(stalled.then_some(self.time)).take(STALLS_TOO_MANY).collect();
        self.pass_verdicts();
    }

    pub(crate) fn found(&mut self, shard: ShardId, members: [Member; SEATS], decision: u64) {
        let scope = Scope { network: self.network(), shard };
        let committee = Committee { scope, epoch: Charter::FOUNDING_EPOCH, members, first_leader: Seat::default() };
        self.shards.push(Shard { decision, ..Shard::new(Role::Founding, self.time) });
        self.change(Change::Charter(Charter { number: self.directory.version + 1, committee, start: None }));
        self.outbox.push((shard, StreamEntry::Change(Box::new(Change::Whole((*self.directory).clone())))));
    }

    pub(crate) fn retire(&mut self, shard: ShardId) {
        self.seatings.retain(|seating| seating.shard != shard);
        self.rescues.retain(|rescue| rescue.shard != shard);
        self.dismiss_followers(shard, &[]);
        self.shard_mut(shard).role = Role::Retired;
        self.change(Change::Retire(shard, self.shard(shard).history));
    }

    pub(crate) fn advance_shards(&mut self) {
        for shard in self.ledger_shards().collect::<Vec<_>>() {
            let Shard { role, decision, .. } = *self.shard(shard);
            let acts = match role {
                Role::Filling if self.is_recipient(shard) && !self.is_moving(shard) => self.fill(shard),
                _ if role.is_draining() => self.keep_draining(shard),
                _ => continue,
            };
            acts.iter().for_each(|act| self.carry_out(act, decision));
        }
        self.settle();
    }

    fn fill(&self, shard: ShardId) -> Vec<Act> {
        let mut planner = Planner::new(self);
        planner.fill(shard);
        [vec![Act::SetRole(shard, Role::Serving)], planner.acts()].concat()
    }

    /// A step that was on its way may have brought it more, and a recipient may have fallen ill.
    fn keep_draining(&mut self, shard: ShardId) -> Vec<Act> {
        let recipients: Vec<_> = self.recipients().collect();
        self.cancel_moves(|it| it.from == shard && !recipients.contains(&it.to));
        let leaving: u32 = self.moves.iter().filter(|it| it.from == shard).map(|it| it.left()).sum();
        let staying = self.directory.placement.count_of(shard) - leaving as usize;
        if staying == 0 || recipients.is_empty() {
            return Vec::new();
        }
        let mut planner = Planner::new(self);
        planner.spread(shard, staying);
        planner.acts()
    }

    fn settle(&mut self) {
        let is_due = |&shard: &ShardId| self.shard(shard).role == Role::Retiring && self.is_empty(shard);
        let due: Vec<_> = self.ledger_shards().filter(is_due).collect();
        if due.is_empty() || self.moves.iter().any(|it| it.under_way.is_some()) {
            return self.settling.interrupt();
        }
        if !self.settling.awaited.is_empty() {
            return;
        }
        if self.settling.rounds == 2 {
            due.into_iter().for_each(|shard| self.decide(Cause::Settled { shard }, Ok(vec![Act::Retire(shard)])));
            return self.settling.interrupt();
        }
        // A shard that is still being founded has never held a bucket.
        let awaited: Vec<_> = self.ledger_shards().filter(|&shard| self.shard(shard).role != Role::Founding).collect();
        let round = self.settling.round + 1;
        awaited.iter().for_each(|&shard| self.order(shard, Order::Flush { round }));
        self.settling = Settling { round, rounds: self.settling.rounds + 1, awaited };
    }

    pub(crate) fn on_flushed(&mut self, shard: ShardId, round: u64, history: HistoryRoot) {
        self.shard_mut(shard).history = history;
        if round == self.settling.round {
            self.settling.awaited.retain(|&other| other != shard);
        }
    }
}

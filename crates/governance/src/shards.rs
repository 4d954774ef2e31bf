//! G2: a shard's life. It is founded, filled, perhaps drained and filled again, and at last retired.

use crate::planner::Planner;
use crate::policy::STALLS_TOO_MANY;
use crate::{Act, Cause, Governance, Verdict};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::archives::{MIN_ARCHIVES, WAIVER};
use protocol::{
    Change, Charter, Committee, Height, Member, PublicKey, Rules, SEATS, Scope, Seat, ShardId, StreamEntry, Time,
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
    /// The verdict if reports that have only just lapsed count too, and since when that has held.
    pub lasting_verdict: (Verdict, Time),
    /// When it was marked stalled, of late.
    pub stalls: Vec<Time>,
    /// When its committee last changed.
    pub seated_at: Option<Time>,
    /// N3: when a standby was last told to take a seat before it had backfilled.
    pub hurried_at: Option<Time>,
    /// Its validators that keep rejoining, each with the count that the shard last gave.
    pub rejoiners: BTreeMap<PublicKey, u32>,
    /// When it last gained or lost a bucket.
    pub moved_at: Time,
    /// N3: three of its validators have said that the archives have its blocks up to here. Kept up only while it drains.
    pub archived: Height,
    /// X5: the newest directory that its headers have shown.
    pub holds_version: u64,
    /// X5: no seating, rescue or retirement waits for it until it shows a later directory than this, by the operators' word.
    pub excused_in: Option<u64>,
    /// X5: the directory that last told the others to take nothing more from it.
    pub closed_in: Option<u64>,
    /// N3: it retires whatever the archives lack.
    pub is_given_up: bool,
}

impl Shard {
    /// G4: since when the policy takes the present verdict to have held. A lying leader can make any report lapse for a
    /// moment, so that alone does not start the count afresh.
    pub fn held_since(&self) -> Time {
        let (lasting, since) = self.lasting_verdict;
        if lasting == self.verdict { since } else { self.verdict_since }
    }

    pub fn new(role: Role, time: Time) -> Self {
        let (verdict, stalls) = (Verdict::Unheard, Vec::new());
        Self {
            role,
            role_since: time,
            decision: 0,
            verdict,
            verdict_since: time,
            lasting_verdict: (verdict, time),
            stalls,
            seated_at: None,
            hurried_at: None,
            rejoiners: BTreeMap::new(),
            moved_at: time,
            archived: Height(0),
            holds_version: 0,
            excused_in: None,
            closed_in: None,
            is_given_up: false,
        }
    }
}

impl Governance {
    /// None for a shard that has never existed.
    pub fn role(&self, shard: ShardId) -> Option<Role> {
        self.shards.get(shard.slot()).map(|state| state.role)
    }

    /// Its role, for people. They switch a shard off when they read `drained`, so until then it is `draining`.
    pub fn role_in_words(&self, shard: ShardId) -> Option<String> {
        let role = self.role(shard)?;
        Some(if self.is_being_drained(shard) { "draining".into() } else { role.to_string() })
    }

    pub(crate) fn is_being_drained(&self, shard: ShardId) -> bool {
        self.shard(shard).role == Role::Drained && !self.is_at_rest(shard)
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
            Role::Resting | Role::Drained => self.is_unneeded(shard) && self.is_archived(shard),
            Role::Founding | Role::Filling | Role::Retiring => false,
        }
    }

    /// It is empty, and its former buckets have settled: no fare, credit or read needs it.
    pub fn is_unneeded(&self, shard: ShardId) -> bool {
        !self.is_moving(shard) && !self.may_carry_credits(shard)
    }

    /// N3: whether the archives have every block of an emptied shard that its retirement notice would cover. Its validators
    /// say so, since only they know whether the network may do without archives. Before rules 6, an empty list was enough.
    pub fn is_archived(&self, shard: ShardId) -> bool {
        self.rules() < Rules::AWAITED_ARCHIVES && self.directory.archives.is_empty()
            || self.shard(shard).archived >= self.settling.flush(shard).history.height
    }

    /// N3: what validators have said so far is not about a new archive, nor about those that are missing once history is kept.
    pub(crate) fn set_archives(&mut self, keys: Vec<PublicKey>) {
        let listed = &self.directory.archives;
        let mut added = keys.iter().filter(|key| !listed.contains(key));
        let now_lacks_some = listed.contains(&WAIVER) && !keys.contains(&WAIVER) && keys.len() < MIN_ARCHIVES;
        let asks_for_more = if self.rules() < Rules::AWAITED_ARCHIVES {
            added.next().is_some()
        } else {
            now_lacks_some || added.any(|key| *key != *WAIVER)
        };
        if asks_for_more {
            self.archive_added_at = self.time;
            for shard in self.ledger_shards().collect::<Vec<_>>() {
                self.shard_mut(shard).archived = Height(0);
            }
        }
        self.change(Change::Archives(keys));
    }

    /// N3: validators that run wait for the archives by themselves.
    pub(crate) fn can_retire_safely(&self, shard: ShardId) -> bool {
        self.is_archived(shard) || self.is_beating(shard) || self.shard(shard).is_given_up
    }

    pub(crate) fn set_role(&mut self, shard: ShardId, role: Role, decision: u64) {
        let earlier = self.shard(shard).decision;
        self.call_off((earlier != decision && !self.is_at_rest(shard)).then_some(earlier));
        let (time, state) = (self.time, self.shard_mut(shard));
        (state.role, state.role_since, state.decision) = (role, time, decision);
        state.stalls.clear();
        self.cancel_moves(|it| it.from == shard || it.to == shard);
    }

    pub(crate) fn mark_stalled(&mut self, shard: ShardId, stalled: bool) {
        self.change(Change::Stalled(shard, stalled));
        if stalled {
            self.list_halt_again(shard);
        }
        let recent =
            self.shard(shard).stalls.iter().copied().filter(|&at| !self.has_passed(self.policy.refill_after_ms, at));
        let mut stalls: Vec<_> = recent.chain(stalled.then_some(self.time)).collect();
        self.shard_mut(shard).stalls = stalls.split_off(stalls.len().saturating_sub(STALLS_TOO_MANY));
        self.pass_verdicts();
    }

    pub(crate) fn found(&mut self, shard: ShardId, members: [Member; SEATS], decision: u64) {
        let scope = Scope { network: self.network(), shard };
        let committee = Committee {
            scope,
            epoch: Charter::FOUNDING_EPOCH,
            members,
            first_leader: Seat::default(),
            seated_by: None,
        };
        // The first that it will hold.
        let holds_version = self.directory.version + 1;
        self.shards.push(Shard { decision, holds_version, ..Shard::new(Role::Founding, self.time) });
        self.settling.add_shard(shard);
        self.tell_new_shard_of_rules(shard);
        self.tell_new_shard_of_roles(shard);
        self.tell_new_shard_of_suspension(shard);
        self.tell_shard_of_operators(shard);
        self.list_charter(committee, None);
        self.tell_new_shard_of_seatings(shard);
        self.outbox.push((shard, StreamEntry::Change(Box::new(Change::Whole((*self.directory).clone())))));
        // The directory does not list the closed shards.
        let closed: Vec<_> = self.ledger_shards().filter(|&other| self.is_closed(other)).collect();
        closed.into_iter().for_each(|other| self.close(other));
    }

    /// X5: the first step of a retirement, which cannot be called off. Its keys stay until the others have heard of it.
    fn close(&mut self, shard: ShardId) {
        self.change(Change::Close(shard));
        self.shard_mut(shard).closed_in = Some(self.directory.version);
    }

    pub(crate) fn is_closed(&self, shard: ShardId) -> bool {
        self.shard(shard).closed_in.is_some()
    }

    /// X5: the shard for which the retirement of a closed one waits, if any. It waits for no shard that retires in
    /// the same block, provided that the rest have heard of that closing too. One that stays for the archives' sake is
    /// awaited: false orders could give its seats away, and governance still believes it.
    pub fn retirement_awaits(&self, shard: ShardId) -> Option<ShardId> {
        self.shard(shard).closed_in?;
        let latest = self.ledger_shards().filter_map(|it| self.shard(it).closed_in).max()?;
        let may_outlast =
            |other| !self.is_closed(other) || self.is_due_to_retire(shard) && !self.is_due_to_retire(other);
        self.ledger_shards().find(|&other| may_outlast(other) && self.is_awaited_for(other, latest))
    }

    pub(crate) fn give_up(&mut self, shard: ShardId, decision: u64) {
        self.set_role(shard, Role::Retiring, decision);
        self.shard_mut(shard).is_given_up = true;
        self.close(shard);
    }

    pub(crate) fn retire(&mut self, shard: ShardId) {
        self.call_off_seatings_and_rescue(shard);
        self.dismiss_followers(shard, &[]);
        self.shard_mut(shard).role = Role::Retired;
        self.change(Change::Retire(shard, self.settling.flush(shard).history));
    }

    pub(crate) fn advance_shards(&mut self) {
        for shard in self.ledger_shards().collect::<Vec<_>>() {
            let Shard { role, decision, .. } = *self.shard(shard);
            // Validators need time to hear of a new archive, and their earlier reports to lapse.
            if role.is_draining()
                && self.has_passed(self.policy.report_life_ms.saturating_mul(2), self.archive_added_at)
            {
                self.shard_mut(shard).archived = self.shard(shard).archived.max(self.believed_archived(shard));
            }
            let acts = match role {
                Role::Filling if self.is_recipient(shard) && !self.is_moving(shard) => self.fill(shard),
                _ if role.is_draining() => self.keep_draining(shard),
                _ => continue,
            };
            acts.iter().for_each(|act| self.carry_out(act, decision));
        }
        self.retire_the_emptied();
    }

    fn fill(&self, shard: ShardId) -> Vec<Act> {
        let mut planner = Planner::new(self);
        planner.fill(shard);
        let has_its_share = planner.awaited_donor(shard).is_none();
        has_its_share.then_some(Act::SetRole(shard, Role::Serving)).into_iter().chain(planner.acts()).collect()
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

    fn is_due_to_retire(&self, shard: ShardId) -> bool {
        self.shard(shard).role == Role::Retiring && self.is_unneeded(shard) && self.can_retire_safely(shard)
    }

    fn retire_the_emptied(&mut self) {
        let due = self.ledger_shards().filter(|&shard| self.is_due_to_retire(shard));
        let (closed, open): (Vec<_>, Vec<_>) = due.partition(|&shard| self.is_closed(shard));
        // A closing between two retirements would hold back the second, which the first did not wait for.
        for shard in closed {
            if self.retirement_awaits(shard).is_none() {
                self.decide(Cause::Settled { shard }, Ok(vec![Act::Retire(shard)]));
            }
        }
        open.into_iter().for_each(|shard| self.close(shard));
    }
}

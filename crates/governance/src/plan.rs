//! What a command would do, or why it is refused. A dry run and the block that decides call the same function.

use crate::planner::Planner;
use crate::{Act, Governance, Refused, Role, Warning};
use protocol::{Action, Directory, Member, Policy, PublicKey, Rules, Run, SEATS, ShardId};
use std::collections::BTreeSet;

/// Of shards, of standbys and of access keys, each.
const MAX_LISTED: usize = 1024;
const MAX_NAME: usize = 255;
/// Of one command: about 150 with usual names. Its decision is then no larger than one that lists all access keys.
const MAX_STANDBYS_BYTES: usize = 11 << 10;
const MIN_REPORT_LIFE_MS: u32 = 1_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    pub acts: Vec<Act>,
    pub warnings: Vec<Warning>,
}

impl Plan {
    pub(crate) fn of(acts: impl IntoIterator<Item = Act>) -> Self {
        Self { acts: acts.into_iter().collect(), warnings: Vec::new() }
    }
}

pub(crate) fn require(holds: bool, otherwise: Refused) -> Result<(), Refused> {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl Governance {
    /// The state may have changed by the time that a signed command arrives, and its plan with it.
    pub fn plan(&self, action: &Action) -> Result<Plan, Refused> {
        self.check_rules(action)?;
        let mut plan = match action.clone() {
            Action::Move { from, to, buckets } => self.plan_move(from, to, buckets as usize)?,
            Action::MoveRun { run, to } => self.plan_move_of_run(run, to)?,
            Action::Rebalance => {
                let mut planner = Planner::new(self);
                self.recipients().for_each(|shard| planner.fill(shard));
                match (self.recipients().find_map(|shard| planner.awaited_donor(shard)), planner.acts()) {
                    (Some(donor), acts) if acts.is_empty() => return Err(Refused::Unfit(donor)),
                    (_, acts) => Plan::of(acts),
                }
            }
            Action::CancelMoves => self.plan_cancellation(),
            Action::AddShard { standbys } => self.plan_founding(&standbys)?,
            Action::Drain { shard } => self.plan_drain(shard, Role::Drained)?,
            Action::Retire { shard } if self.ledger_role(shard)? == Role::Founding => Plan::of([Act::GiveUp(shard)]),
            Action::Retire { shard } => self.plan_retirement(shard)?,
            Action::Abandon { shard } => {
                let role = self.ledger_role(shard)?;
                require(role.is_draining() && self.is_unneeded(shard), Refused::StillNeeded(shard))?;
                Plan::of([Act::GiveUp(shard)])
            }
            Action::GoOnWithout { shard } => self.ledger_role(shard).map(|_| Plan::of([Act::GoOnWithout(shard)]))?,
            Action::AddArchive { key } => {
                let archives = &self.directory.archives;
                require(key.is_usable() && !archives.contains(&key), Refused::KeyTaken(key))?;
                require(archives.len() < Directory::MAX_ARCHIVES, Refused::Full)?;
                Plan::of([Act::SetArchives([&archives[..], &[key]].concat())])
            }
            Action::RemoveArchive { key } => {
                let rest: Vec<_> = self.directory.archives.iter().copied().filter(|other| *other != key).collect();
                Plan::of((rest != self.directory.archives).then_some(Act::SetArchives(rest)))
            }
            Action::Refill { shard } => {
                let role = self.ledger_role(shard)?;
                require(role.is_draining(), Refused::WrongRole(shard, role))?;
                require(!self.is_closed(shard), Refused::Closed(shard))?;
                Plan::of([Act::SetRole(shard, Role::Filling)])
            }
            Action::AddStandby { member, site } => self.plan_standby(member, site)?,
            Action::AddStandbys { standbys } => self.plan_standbys(standbys)?,
            Action::RemoveStandby { key } => self.plan_dismissal(key)?,
            Action::Replace { validator, standby } => self.plan_replacement(&validator, standby)?,
            Action::SetEndpoint { validator, endpoint } => self.plan_endpoint(Member { key: validator, endpoint })?,
            Action::SetSite { validator, site } => {
                require(
                    self.directory.validators().any(|it| it.key == validator),
                    Refused::NoSuchValidator(validator),
                )?;
                require(site.len() <= MAX_NAME, Refused::BadName)?;
                Plan::of([Act::SetSite(validator, site)])
            }
            Action::GrantAccess { key } => Plan::of([self.plan_grant(key)?]),
            // The roles go first, so that no shard ever lists the key with others.
            Action::GrantAccessWith { key, roles } => Plan::of([Act::SetRoles(key, roles), self.plan_grant(key)?]),
            Action::SetRoles { key, roles } => {
                require(self.directory.access_keys.contains(&key), Refused::NoSuchAccessKey(key))?;
                let table = &self.extension.roles;
                Plan::of((!table.is_set() || table.of(&key) != roles).then_some(Act::SetRoles(key, roles)))
            }
            Action::RevokeAccess { key } => {
                let rest: Vec<_> = self.directory.access_keys.iter().copied().filter(|other| *other != key).collect();
                require(!rest.is_empty(), Refused::LastAccessKey)?;
                Plan::of((rest != self.directory.access_keys).then_some(Act::SetAccessKeys(rest)))
            }
            Action::Pause => Plan::of([Act::SetPolicy(Policy { paused: true, ..self.policy.clone() })]),
            Action::Resume => Plan::of([Act::SetPolicy(Policy { paused: false, ..self.policy.clone() })]),
            Action::SetPolicy { policy } => {
                require(policy.report_life_ms >= MIN_REPORT_LIFE_MS, Refused::BadPolicy)?;
                Plan::of([Act::SetPolicy(policy)])
            }
            Action::SetOperators { operators } => {
                require(operators.can_command(), Refused::BadOperators)?;
                Plan::of([Act::SetOperators(operators)])
            }
            Action::ShortMuster { .. } => Plan::default(),
            Action::Upgrade { rules } => Plan::of([Act::Upgrade(rules)]),
            Action::Suspend => Plan::of((!self.is_suspended()).then_some(Act::SetSuspended(true))),
            Action::Reopen => Plan::of(self.is_suspended().then_some(Act::SetSuspended(false))),
            Action::Rescue { shard, survivors } => self.plan_rescue(shard, survivors)?,
        };
        require(!plan.acts.is_empty(), Refused::NothingToDo)?;
        let is_ordered = |shard| {
            let ordered =
                |act: &Act| matches!(*act, Act::Move { from: it, .. } | Act::Seat { shard: it, .. } if it == shard);
            plan.acts
                .iter()
                .any(|act| ordered(act) || matches!(act, Act::Upgrade(_) | Act::SetRoles(..) | Act::SetSuspended(_)))
        };
        let waits: Vec<_> = self.directory.notices.stalled.iter().copied().filter(|&shard| is_ordered(shard)).collect();
        plan.warnings.extend(waits.into_iter().map(Warning::Waits));
        Ok(plan)
    }

    fn plan_grant(&self, key: PublicKey) -> Result<Act, Refused> {
        self.require_unused(key)?;
        require(self.directory.access_keys.len() < MAX_LISTED, Refused::Full)?;
        Ok(Act::SetAccessKeys([&self.directory.access_keys[..], &[key]].concat()))
    }

    /// Of a ledger shard that is not retired.
    pub(crate) fn ledger_role(&self, shard: ShardId) -> Result<Role, Refused> {
        let role = self.role(shard).filter(|&role| shard != ShardId::GOVERNANCE && role != Role::Retired);
        role.ok_or(Refused::NoSuchShard(shard))
    }

    fn require_recipient(&self, shard: ShardId) -> Result<(), Refused> {
        self.ledger_role(shard)?;
        require(self.is_recipient(shard), Refused::Unfit(shard))
    }

    fn plan_move(&self, from: ShardId, to: Option<ShardId>, count: usize) -> Result<Plan, Refused> {
        self.ledger_role(from)?;
        let mut planner = Planner::new(self);
        let free = planner.free(from);
        require(count <= free, Refused::TooFewBuckets { shard: from, free: free as u32 })?;
        match to {
            Some(to) if to == from => {}
            Some(to) => self.require_recipient(to).map(|()| planner.transfer(from, to, count))?,
            None => require(planner.spread(from, count), Refused::NoRecipient)?,
        }
        Ok(Plan::of(planner.acts()))
    }

    fn plan_move_of_run(&self, run: Run, to: ShardId) -> Result<Plan, Refused> {
        self.require_recipient(to)?;
        let (from, mut planner) = (self.directory.placement.route(run.first).shard, Planner::new(self));
        require(from != to && planner.withdraw_run(from, run), Refused::BadRun)?;
        planner.send(from, to, run.buckets());
        Ok(Plan::of(planner.acts()))
    }

    fn plan_cancellation(&self) -> Plan {
        let draining = self.ledger_shards().filter(|&shard| self.shard(shard).role.is_draining());
        // The old owner may have cut a step short.
        let may_have_rest =
            |it: &crate::Move| !it.is_cancelled() && it.left() > 1 && self.rules() >= Rules::WAITING_RESTS;
        let cancellation =
            self.moves.iter().any(|it| !it.waiting.is_empty() || may_have_rest(it)).then_some(Act::CancelMoves);
        // A shard that stays filling would order its moves anew.
        let filling = self
            .ledger_shards()
            .filter(|&it| self.rules() >= Rules::FILLING_WAITS && self.shard(it).role == Role::Filling);
        Plan {
            acts: cancellation.into_iter().chain(filling.map(|it| Act::SetRole(it, Role::Serving))).collect(),
            warnings: draining.filter(|&shard| self.is_moving(shard)).map(Warning::StillDraining).collect(),
        }
    }

    pub(crate) fn plan_drain(&self, shard: ShardId, role: Role) -> Result<Plan, Refused> {
        let present = self.ledger_role(shard)?;
        require(!self.is_closed(shard), Refused::Closed(shard))?;
        require(role != Role::Drained || !self.is_being_drained(shard), Refused::StillDraining(shard))?;
        require(present != role && present != Role::Founding, Refused::WrongRole(shard, present))?;
        let (mut after, set_role) = (self.clone(), Act::SetRole(shard, role));
        after.carry_out(&set_role, 0);
        let mut planner = Planner::new(&after);
        let is_emptied = present.is_draining() && self.is_unneeded(shard);
        require(is_emptied || planner.spread(shard, planner.free(shard)), Refused::NoRecipient)?;
        Ok(Plan::of([set_role].into_iter().chain(planner.acts())))
    }

    fn plan_retirement(&self, shard: ShardId) -> Result<Plan, Refused> {
        let mut plan = self.plan_drain(shard, Role::Retiring)?;
        let is_unneeded = self.is_unneeded(shard);
        require(!is_unneeded || self.can_retire_safely(shard), Refused::Unarchived(shard))?;
        let may_be_awaited = !(self.directory.archives.is_empty() || is_unneeded && self.is_archived(shard));
        plan.warnings.extend(may_be_awaited.then_some(Warning::ServesArchives(shard)));
        Ok(plan)
    }

    fn plan_founding(&self, standbys: &[PublicKey]) -> Result<Plan, Refused> {
        require(self.shards.len() < MAX_LISTED, Refused::Full)?;
        let mut spares = self.spares();
        if !standbys.is_empty() {
            for (index, key) in standbys.iter().enumerate() {
                let is_spare = index < SEATS && spares.iter().any(|spare| spare.key == *key);
                require(is_spare && !standbys[..index].contains(key), Refused::NotSpare(*key))?;
            }
            spares.retain(|spare| standbys.contains(&spare.key));
        }
        let (members, warnings) = self.complete(Default::default(), spares)?;
        Ok(Plan { acts: vec![Act::Found(ShardId::from_slot(self.shards.len()), members)], warnings })
    }

    fn plan_standby(&self, member: Member, site: Option<String>) -> Result<Plan, Refused> {
        self.require_unused(member.key)?;
        require(is_endpoint(&member.endpoint) && site.iter().all(|it| it.len() <= MAX_NAME), Refused::BadName)?;
        require(self.directory.standbys.len() < MAX_LISTED, Refused::Full)?;
        let set_site = site.map(|site| Act::SetSite(member.key, site));
        Ok(Plan::of([Act::ListStandby(member)].into_iter().chain(set_site)))
    }

    fn plan_standbys(&self, standbys: Vec<(Member, Option<String>)>) -> Result<Plan, Refused> {
        require(self.directory.standbys.len() + standbys.len() <= MAX_LISTED, Refused::Full)?;
        require(protocol::codec::encoded_len(&standbys) <= MAX_STANDBYS_BYTES, Refused::TooManyAtOnce)?;
        let (mut plan, mut keys) = (Plan::default(), BTreeSet::new());
        for (member, site) in standbys {
            require(keys.insert(member.key), Refused::KeyTaken(member.key))?;
            plan.acts.extend(self.plan_standby(member, site)?.acts);
        }
        Ok(plan)
    }

    /// While the leaving key is set aside, its seating cannot be called back.
    fn plan_dismissal(&self, key: PublicKey) -> Result<Plan, Refused> {
        self.directory.standby(&key).ok_or(Refused::NoSuchValidator(key))?;
        let is_catching_up = self.seatings.iter().any(|seating| seating.incoming.key == key && seating.aware.is_none());
        match self.engagement(&key) {
            Some(shard) if !is_catching_up => Err(Refused::SeatsBusy(shard)),
            _ => Ok(Plan::of([Act::Dismiss(key)])),
        }
    }

    fn plan_endpoint(&self, member: Member) -> Result<Plan, Refused> {
        require(is_endpoint(&member.endpoint), Refused::BadName)?;
        require(self.directory.validators().all(|other| *other != member), Refused::NothingToDo)?;
        if let Some((shard, seat)) = self.directory.seat_of(&member.key) {
            require(!self.are_seats_busy(shard), Refused::SeatsBusy(shard))?;
            return Ok(Plan::of([Act::Seat { shard, seat, incoming: member }]));
        }
        self.directory.standby(&member.key).ok_or(Refused::NoSuchValidator(member.key))?;
        let listing = Plan::of([Act::ListStandby(member.clone())]);
        self.engagement(&member.key).map_or(Ok(listing), |shard| Err(Refused::SeatsBusy(shard)))
    }

    fn require_unused(&self, key: PublicKey) -> Result<(), Refused> {
        let in_use = self.directory.validators().any(|member| member.key == key)
            || self.directory.access_keys.contains(&key)
            || self.retired_keys.contains_key(&key);
        require(key.is_usable() && !in_use, Refused::KeyTaken(key))
    }
}

fn is_endpoint(text: &str) -> bool {
    let parts = text.rsplit_once(':').filter(|_| text.len() <= MAX_NAME);
    parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

//! G3: a standby catches up, and then its shard ends an epoch to seat it. One seat of a shard at a time.

use crate::health::believed;
use crate::plan::require;
use crate::policy::{backfill_limit_ms, has_failed, lacks_grounds};
use crate::{Act, Governance, Plan, Refused, Role, Warning};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{
    Change, Committee, Condition, FAULTS, Member, Order, PublicKey, Rules, SEATS, Seat, ShardId, Swap, Time,
    WEAK_QUORUM,
};

/// For how long a validator whose key is retired may still connect, to learn of it.
const LEAVING_MS: u32 = 3_600_000;
/// X5: a shard's credits wait while its key is set aside. Patience with absent hosts must not prolong that.
const MAX_HOLDUP_MS: u32 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seating {
    pub shard: ShardId,
    pub seat: Seat,
    pub incoming: Member,
    pub decision: u64,
    pub since: Time,
    /// X5: the shards that have set the leaving key aside. None until the standby has caught up. While there are any, the
    /// seating cannot be called off.
    pub aware: Option<Vec<ShardId>>,
    /// X5: how often the shards have been told to count the key again. A confirmation from before that shows nothing.
    pub attempt: u64,
    /// Whether the shard has been told to seat it.
    pub ordered: bool,
    /// N3: whether it has caught up, and then gone on to fetch what the archives lack.
    pub has_backfilled: bool,
}

/// X5: a key of governance whose seat has changed hands. Nobody can vouch to a shard for governance's new committee, so that
/// key could help to show it a false one. Its replacement is done only when every shard knows the true one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Departure {
    pub key: PublicKey,
    pub decision: u64,
    /// Of the first directory that lists the new committee.
    version: u64,
}

/// How badly a validator would fit beside others. The less, the better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Crowding {
    on_its_host: usize,
    in_its_site: usize,
}

impl Crowding {
    /// Losing a site must not cost a shard its quorum, nor losing a host more than one seat.
    fn is_too_much(self) -> bool {
        self.on_its_host > 0 || self.in_its_site >= FAULTS
    }
}

fn host(member: &Member) -> &str {
    member.endpoint.rsplit_once(':').map_or(&member.endpoint, |(host, _)| host)
}

impl Governance {
    pub fn seatings(&self) -> &[Seating] {
        &self.seatings
    }

    pub fn departures(&self) -> &[Departure] {
        &self.departures
    }

    /// The standbys that are free, and say that they are ready.
    pub fn spares(&self) -> Vec<&Member> {
        self.free_standbys(Condition::Spare)
    }

    /// Those that follow the shard and report, though the replacement that they came for was called off. None ever follows another.
    fn reserves(&self, shard: ShardId) -> impl Iterator<Item = &Member> {
        let follows = move |key| self.directory.assignment(key) == Some(shard) && self.report(key).is_some();
        self.directory.standbys.iter().filter(move |it| self.rules() >= Rules::RESERVES && follows(&it.key))
    }

    /// The shard whose seating or rescue may need this standby just now. A reserve has none.
    pub(crate) fn engagement(&self, standby: &PublicKey) -> Option<ShardId> {
        let is_incoming = self.seatings.iter().any(|seating| seating.incoming.key == *standby);
        let is_rescued = |shard| self.rescues.iter().any(|rescue| rescue.shard == shard);
        self.directory
            .assignment(standby)
            .filter(|&shard| self.rules() < Rules::RESERVES || is_incoming || is_rescued(shard))
    }

    fn free_standbys(&self, condition: Condition) -> Vec<&Member> {
        let is_ready = |key| self.report(key).is_some_and(|health| health.condition == condition);
        self.directory
            .standbys
            .iter()
            .filter(|it| is_ready(&it.key) && self.directory.assignment(&it.key).is_none())
            .collect()
    }

    pub(crate) fn are_seats_busy(&self, shard: ShardId) -> bool {
        self.shard(shard).role == Role::Founding
            || self.seatings.iter().any(|seating| seating.shard == shard)
            || self.rescues.iter().any(|rescue| rescue.shard == shard)
    }

    fn crowding<'a>(&self, candidate: &Member, others: impl Iterator<Item = &'a Member> + Clone) -> Crowding {
        let shares_its_site = |other: &PublicKey| {
            let sites = self.site(&candidate.key).zip(self.site(other));
            sites.is_some_and(|(its, other)| {
                its == other || self.rules() >= protocol::Rules::LOOSE_SITES && crate::is_same_site(its, other)
            })
        };
        Crowding {
            on_its_host: others.clone().filter(|other| host(other) == host(candidate)).count(),
            in_its_site: others.filter(|other| shares_its_site(&other.key)).count(),
        }
    }

    /// Whether the best standby for this validator's seat would crowd a host or a site, where the validator does not.
    pub(crate) fn would_crowd(&self, shard: ShardId, validator: &PublicKey) -> bool {
        let crowds = |plan: Plan| plan.warnings.iter().any(|warning| matches!(warning, Warning::Crowded(_)));
        !self.is_crowded(shard, validator) && self.plan_replacement(validator, None).is_ok_and(crowds)
    }

    /// Whether a seated validator shares its host with another seat, or its site with two.
    fn is_crowded(&self, shard: ShardId, validator: &PublicKey) -> bool {
        let members = self.directory.committees[shard.slot()].members.iter();
        let others = members.clone().filter(|it| it.key != *validator);
        members.filter(|it| it.key == *validator).any(|it| self.crowding(it, others.clone()).is_too_much())
    }

    /// Fills the empty seats with the candidates that crowd the others least, and among equals with the first.
    pub(crate) fn complete(
        &self,
        mut seats: [Option<Member>; SEATS],
        mut candidates: Vec<&Member>,
    ) -> Result<(Box<[Member; SEATS]>, Vec<Warning>), Refused> {
        let (needed, spare) = (seats.iter().filter(|seat| seat.is_none()).count() as u32, candidates.len() as u32);
        let mut warnings = Vec::new();
        while let Some(empty) = seats.iter().position(Option::is_none) {
            let fits = candidates.iter().map(|candidate| self.crowding(candidate, seats.iter().flatten()));
            let best = fits.enumerate().min_by_key(|&(_, crowding)| (crowding.is_too_much(), crowding));
            let (index, crowding) = best.ok_or(Refused::TooFewSpares { needed, spare })?;
            let chosen = candidates.remove(index);
            warnings.extend(crowding.is_too_much().then_some(Warning::Crowded(chosen.key)));
            seats[empty] = Some(chosen.clone());
        }
        Ok((Box::new(seats.map(|member| member.expect("no seat is empty"))), warnings))
    }

    pub(crate) fn plan_replacement(&self, validator: &PublicKey, named: Option<PublicKey>) -> Result<Plan, Refused> {
        let (shard, seat) = self.directory.seat_of(validator).ok_or(Refused::NoSuchValidator(*validator))?;
        require(!self.are_seats_busy(shard), Refused::SeatsBusy(shard))?;
        let committee = &self.directory.committees[shard.slot()];
        let is_absent = |key: &PublicKey| believed(&self.absence(shard, key)) > 0;
        let at_risk = !is_absent(validator) && committee.keys().iter().filter(|key| is_absent(key)).count() >= FAULTS;
        require(!at_risk, Refused::QuorumAtRisk(shard))?;

        // R3: a wiped standby is a fault until its rejoin is final, so it takes only a seat that is one already.
        let mut spares = Vec::from_iter(self.reserves(shard).chain(self.spares()));
        if is_absent(validator) {
            spares.extend(self.free_standbys(Condition::Wiped));
        }
        let mut seats = committee.members.clone().map(Some);
        seats[seat.index()] = None;
        let (mut members, mut warnings) = self.complete(seats.clone(), spares.clone())?;
        if let Some(chosen) = named {
            let (better, best_is_fine) = (members[seat.index()].key, warnings.is_empty());
            let spare = spares.into_iter().find(|spare| spare.key == chosen).ok_or(Refused::NotSpare(chosen))?;
            (members, warnings) = self.complete(seats, vec![spare])?;
            require(warnings.is_empty() || !best_is_fine, Refused::Crowded { chosen, better })?;
        }
        Ok(Plan { acts: vec![Act::Seat { shard, seat, incoming: members[seat.index()].clone() }], warnings })
    }

    pub(crate) fn begin_seating(&mut self, shard: ShardId, seat: Seat, incoming: Member, decision: u64) {
        if self.directory.standby(&incoming.key).is_some() && self.directory.assignment(&incoming.key).is_none() {
            self.change(Change::Assign(incoming.key, shard));
        }
        self.seatings.push(Seating {
            shard,
            seat,
            incoming,
            decision,
            since: self.time,
            aware: None,
            attempt: 0,
            ordered: false,
            has_backfilled: false,
        });
    }

    /// Beside two liars and a dead validator a shard has no five who attest its confirmations. The dead one's seat is next in
    /// line, so this seating must end without them. Three reports do instead.
    fn confirm_by_reports(&mut self, seating: &Seating) {
        let swap = self.swap(seating);
        let heard = self
            .observations(seating.shard)
            .filter(|(_, it)| swap.is_some() && it.set_aside.as_deref() == swap.as_ref());
        // X5: that a shard has heard of its own key only shows that it is in touch. No money rests on it.
        if heard.count() >= WEAK_QUORUM {
            self.on_set_aside(seating.shard, seating.decision, seating.attempt);
        }
        if let Some(committee) = self.reported_committee(seating) {
            self.on_sits(&committee);
        }
    }

    /// The committee that an ordered seating leads to, if three report it. Each shows that five of its keys have signed in its epoch.
    fn reported_committee(&self, seating: &Seating) -> Option<Committee> {
        let observed = self.observations(seating.shard).filter(|_| seating.ordered);
        let reports: Vec<_> = observed.filter_map(|(_, it)| it.seated.as_deref()).collect();
        let mut next = self.directory.committees[seating.shard.slot()].clone();
        next.members[seating.seat.index()] = seating.incoming.clone();
        let epochs = reports.iter().map(|it| (it.proof.header.epoch, it.seated_by)).filter(|it| it.0 > next.epoch);
        let mut candidates = epochs.flat_map(|it| Seat::all().map(move |first_leader| (it, first_leader)));
        candidates.find_map(|((epoch, seated_by), first_leader)| {
            let next = Committee { epoch, first_leader, seated_by, ..next.clone() };
            let claim = (next.hash(), next.signers(), epoch);
            let backers =
                reports.iter().filter(|it| (it.committee, it.proof.header.signers, it.proof.header.epoch) == claim);
            (backers.count() >= WEAK_QUORUM).then_some(next)
        })
    }

    pub(crate) fn advance_seatings(&mut self) {
        self.departures = self.departures.iter().filter(|it| self.departure_awaits(it).is_some()).cloned().collect();
        self.seatings.clone().iter().for_each(|it| self.confirm_by_reports(it));
        for index in 0..self.seatings.len() {
            self.count_again_if_held_up(index);
            let Seating { shard, seat, incoming, aware, attempt, ordered, decision, .. } = self.seatings[index].clone();
            let sitting = self.directory.committees[shard.slot()].keys();
            // X5: its slices do without a dead key already. Beside two liars it could not say so until the standby sits.
            if self.is_dead(shard, &sitting[seat.index()]) {
                self.on_set_aside(shard, decision, attempt);
            }
            if self.seating_awaits(&self.seatings[index]).is_some() {
                // That is not the standby's fault, so its time to catch up does not run.
                self.seatings[index].since = self.time;
                continue;
            }
            let caught_up = match self.report(&incoming.key).map(|health| &health.condition) {
                Some(&Condition::Following { caught_up }) => caught_up,
                // N3: whoever leaves takes a copy of the unarchived blocks along. One that has failed cannot wait for
                // that to be made good, but it may only be out of reach. So seats do not go that way faster than copies are made,
                // and never with what may be the last.
                Some(Condition::Backfilling) => {
                    self.seatings[index].has_backfilled = true;
                    // The wait ends well before this standby would be given up.
                    let is_rested = |at| self.has_passed(backfill_limit_ms(&self.policy) / 2, at);
                    // One whose key was counted again has had its turn already.
                    let hurries = aware.is_none()
                        && has_failed(self, shard, sitting[seat.index()])
                        && self.has_other_holders(shard, &sitting[seat.index()])
                        && (attempt > 0 || self.shard(shard).hurried_at.is_none_or(is_rested));
                    if hurries {
                        self.shard_mut(shard).hurried_at = Some(self.time);
                    }
                    hurries
                }
                _ => false,
            };
            let is_due = caught_up && !lacks_grounds(self, &self.seatings[index]);
            if aware.is_none() && (is_due || sitting.contains(&incoming.key)) {
                // Governance knows at once.
                self.seatings[index].aware = Some(vec![ShardId::GOVERNANCE]);
                self.tell_to_set_aside(index, if shard == ShardId::GOVERNANCE { None } else { Some(shard) });
            }
            let seating = &self.seatings[index];
            if !ordered && seating.aware.is_some() && self.seating_awaits(seating).is_none() {
                let rejoin = self.last_named_rejoin(&incoming.key);
                self.order(shard, Order::Seat { sitting: Box::new(sitting), seat, member: incoming, rejoin });
                self.seatings[index].ordered = true;
            }
        }
    }

    /// None if only an endpoint changes.
    fn leaving_key(&self, seating: &Seating) -> Option<PublicKey> {
        Some(self.directory.committees[seating.shard.slot()].key(seating.seat)).filter(|&it| it != seating.incoming.key)
    }

    fn swap(&self, seating: &Seating) -> Option<Swap> {
        Some(Swap { leaving: self.leaving_key(seating)?, standby: seating.incoming.key })
    }

    /// Tells one shard, or else all but the key's own.
    fn tell_to_set_aside(&mut self, index: usize, only: Option<ShardId>) {
        let Seating { shard, decision, attempt, .. } = self.seatings[index];
        let Some(keys) = self.swap(&self.seatings[index]) else { return };
        let told: Vec<_> = self.ledger_shards().filter(|&it| only.map_or(it != shard, |only| it == only)).collect();
        told.into_iter().for_each(|it| self.order(it, Order::SetAside { shard, keys, decision, attempt }));
    }

    /// X5: a shard that stays stalled would keep the key set aside, and so hold back all credits from the key's shard. So the seating
    /// goes back to waiting for that shard. Not for a key of governance, without which the order might not be attested.
    fn count_again_if_held_up(&mut self, index: usize) {
        let seating @ Seating { shard, aware: Some(aware), ordered: false, .. } = &self.seatings[index] else { return };
        let most_ms = if self.rules() >= Rules::BOUNDED_HOLDUPS { MAX_HOLDUP_MS } else { u32::MAX };
        let (shard, limit_ms) = (*shard, self.policy.dead_after_ms.min(most_ms));
        let holds_up = |it: ShardId| {
            let (state, is_awaited) = (self.shard(it), it != shard && !aware.contains(&it) && !self.awaits_charter(it));
            let has_lasted = state.stalls.last().is_none_or(|&at| self.has_passed(limit_ms, at));
            // One that has not started is never marked.
            let fails_to_start = state.role == Role::Founding && self.has_passed(limit_ms, state.role_since);
            is_awaited && state.excused_in.is_none() && (self.directory.is_stalled(it) && has_lasted || fails_to_start)
        };
        if shard != ShardId::GOVERNANCE && self.leaving_key(seating).is_some() && self.ledger_shards().any(holds_up) {
            self.seatings[index].aware = None;
            self.seatings[index].attempt += 1;
            let told: Vec<_> = self.ledger_shards().collect();
            told.into_iter().for_each(|it| self.order(it, Order::CountAgain { shard }));
        }
    }

    /// X5: the key's own shard hears first, so that no other refuses its slices while it is not even in touch with governance.
    fn on_set_aside(&mut self, by: ShardId, decision: u64, attempt: u64) {
        let Some(index) = self.seatings.iter().position(|it| (it.decision, it.attempt) == (decision, attempt)) else {
            return;
        };
        let Some(aware) = self.seatings[index].aware.as_mut().filter(|aware| !aware.contains(&by)) else { return };
        aware.push(by);
        if by == self.seatings[index].shard {
            self.tell_to_set_aside(index, None);
        }
    }

    pub(crate) fn on_confirmed(&mut self, by: ShardId, keys: Swap, decision: u64, attempt: u64) {
        if self.seatings.iter().any(|it| it.decision == decision && self.swap(it) == Some(keys)) {
            self.on_set_aside(by, decision, attempt);
        }
    }

    /// X5: before its directory, a new shard hears of the keys that the others have been told to set aside.
    pub(crate) fn tell_new_shard_of_seatings(&mut self, shard: ShardId) {
        for index in 0..self.seatings.len() {
            let seating = &self.seatings[index];
            if seating.aware.as_ref().is_some_and(|aware| aware.contains(&seating.shard)) {
                self.tell_to_set_aside(index, Some(shard));
            }
        }
    }

    /// X5: the key that governance leaves out of its own slices, or does not count in those of another shard. It counts
    /// that one until the seat is given away, since the shard's confirmation may need it.
    pub fn set_aside(&self, shard: ShardId) -> Option<Swap> {
        let is_due = |it: &Seating| if shard == ShardId::GOVERNANCE { it.aware.is_some() } else { it.ordered };
        self.swap(self.seatings.iter().find(|it| it.shard == shard && is_due(it))?)
    }

    /// X5: the shard for which a seating waits, if any. The key that leaves, two liars and two honest validators that miss
    /// the change would be five. So it leaves only once no shard counts it. While one is stalled or has not started,
    /// it is not even set aside.
    pub fn seating_awaits(&self, seating: &Seating) -> Option<ShardId> {
        self.leaving_key(seating).filter(|_| !seating.ordered)?;
        let is_exempt = |it| self.shard(it).excused_in.is_some() || self.awaits_charter(it);
        let mut others = self.ledger_shards().filter(|&it| it != seating.shard && !is_exempt(it));
        match &seating.aware {
            None => others.find(|&it| self.directory.is_stalled(it) || self.shard(it).role == Role::Founding),
            Some(aware) => [seating.shard].into_iter().chain(others).find(|it| !aware.contains(it)),
        }
    }

    /// X5: a shard that has not shown that it knows the new committee, if any. One that awaits its charter learns it from that.
    pub fn departure_awaits(&self, departure: &Departure) -> Option<ShardId> {
        self.ledger_shards().find(|&it| {
            let state = self.shard(it);
            state.holds_version < departure.version && state.excused_in.is_none() && !self.awaits_charter(it)
        })
    }

    /// A final header of that shard has this version of the directory.
    pub fn note_version(&mut self, shard: ShardId, version: u64) {
        let shard = self.shard_mut(shard);
        shard.holds_version = shard.holds_version.max(version);
        shard.excused_in.take_if(|excused_in| *excused_in < version);
    }

    /// X5: a shard speaks only for its own seats, and only as it was ordered. Keys that have left can hand a shard to a thief,
    /// who must not get to retire the keys of the others.
    pub(crate) fn may_sit(&self, shard: ShardId, committee: &Committee) -> bool {
        let listed = &self.directory.committees[shard.slot()];
        let mut ordered = listed.members.clone();
        if let Some(seating) = self.seatings.iter().find(|it| it.shard == shard && it.ordered) {
            ordered[seating.seat.index()] = seating.incoming.clone();
        }
        committee.scope == listed.scope && [&listed.members, &ordered].contains(&&committee.members)
    }

    pub(crate) fn on_sits(&mut self, committee: &Committee) {
        let (shard, time) = (committee.shard(), self.time);
        let listed = &self.directory.committees[shard.slot()];
        // G5: a rescue supersedes whatever the shard did before it.
        let is_halting = self.rescues.iter().any(|rescue| rescue.shard == shard && !rescue.chartered);
        if committee.epoch < listed.epoch || is_halting {
            return;
        }
        if committee.members != listed.members {
            let own = self.seatings.iter().find(|it| it.shard == shard && shard == ShardId::GOVERNANCE);
            let leaving = own.and_then(|it| Some((self.leaving_key(it)?, it.decision)));
            self.totals.seats_replaced += u64::from(committee.keys() != listed.keys());
            self.change(Change::Committee(committee.clone()));
            let version = self.directory.version;
            self.departures.extend(leaving.map(|(key, decision)| Departure { key, decision, version }));
        }
        self.seatings.retain(|seating| seating.shard != shard || *committee.member(seating.seat) != seating.incoming);
        self.rescues.retain(|rescue| rescue.shard != shard);
        let state = self.shard_mut(shard);
        state.seated_at = Some(time);
        if state.role == Role::Founding {
            state.role = Role::Filling;
        }
    }

    pub(crate) fn on_rejoins(&mut self, shard: ShardId, validator: PublicKey, rejoins: u32) {
        let sitting = self.directory.committees[shard.slot()].keys();
        let rejoiners = &mut self.shard_mut(shard).rejoiners;
        rejoiners.insert(validator, rejoins);
        rejoiners.retain(|key, _| sitting.contains(key));
    }

    pub(crate) fn forget_those_who_left(&mut self) {
        while let Some(first) = self.directory.notices.leaving.first()
            && self.has_passed(LEAVING_MS, self.retired_keys[&first.key])
            // If it was a jump of the clocks that made the hour pass, the validator still gets time to hear.
            && self.has_passed(self.policy.dead_after_ms, self.resumed_at)
        {
            self.change(Change::Forget(first.key));
        }
    }
}

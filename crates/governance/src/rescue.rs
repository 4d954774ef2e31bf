//! G5: restarts a shard that has lost three or more validators for good, from what the survivors hold.
//!
//! The operators vouch that the survivors are honest, so their word on what they have not signed is taken. Three survivors
//! include one of any five who committed and three of any seven who voted, which is all that S5's argument needs.

use crate::plan::require;
use crate::{Act, Cause, Governance, Plan, Refused, Warning};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{
    BlockId, Change, Charter, Committee, Directory, Epoch, Halt, Hash, Height, Member, PublicKey, QUORUM, Rules, SEATS,
    ShardId, Testimony, View, WEAK_QUORUM,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rescue {
    pub shard: ShardId,
    pub decision: u64,
    /// The number of its [`Halt`].
    pub halt: u64,
    /// Each with its testimony, once that has come.
    pub survivors: Vec<(PublicKey, Option<Testimony>)>,
    pub members: [Member; SEATS],
    /// From then on it waits only for the new committee's first block.
    pub chartered: bool,
}

impl Rescue {
    /// The survivors who have not testified yet.
    pub fn awaited(&self) -> impl Iterator<Item = PublicKey> {
        self.survivors.iter().filter(|(_, testimony)| testimony.is_none()).map(|&(key, _)| key)
    }

    /// The highest epoch reported, and where S5 stops in it. None while a testimony is missing, or if fewer than three
    /// survivors sit in a committee that may have finalized something: the operators must then name others.
    pub fn start(&self) -> Option<(Epoch, BlockId)> {
        let testimonies: Vec<_> =
            self.survivors.iter().map(|(_, testimony)| testimony.as_ref()).collect::<Option<_>>()?;
        let highest = testimonies.iter().max_by_key(|it| rank(it))?;
        let mut start = highest.lock;
        let mut backers = testimonies.iter().copied().filter(|it| lists(it, start)).collect::<Vec<_>>();
        while let Some(next) = backed_child(&backers, start) {
            backers.retain(|it| lists(it, next));
            start = next;
        }
        let ending = testimonies.iter().filter_map(|it| it.ending.as_ref()).find(|(block, _)| *block == start);
        let is_covered = |members: &[PublicKey; SEATS]| {
            self.survivors.iter().filter(|(key, _)| members.contains(key)).count() >= WEAK_QUORUM
        };
        (is_covered(&highest.members) && ending.is_none_or(|(_, next)| is_covered(next)))
            .then_some((highest.epoch, start))
    }

    /// The survivor with the highest lock, unless a second one confirms its committee, and either a certificate or that
    /// second one confirms the lock. A charter cannot be taken back, so none is made from a block that may not exist.
    pub fn unconfirmed(&self) -> Option<PublicKey> {
        let given = || self.survivors.iter().filter_map(|(key, testimony)| Some((*key, testimony.as_ref()?)));
        let (key, highest) = given().max_by_key(|(_, it)| rank(it))?;
        let is_certified = highest.proof.as_ref().is_some_and(|(shard, _)| *shard == self.shard);
        let confirms = |it: &Testimony| {
            (it.epoch, it.members) == (highest.epoch, highest.members)
                && (is_certified || (it.lock_view, it.lock) == (highest.lock_view, highest.lock))
        };
        (!given().any(|(other, it)| other != key && confirms(it))).then_some(key)
    }

    /// If all have testified and there is still no start: a standby to which the shard was giving a seat. If that seat was
    /// a survivor's, the rescue must be ordered again with this standby as a survivor too.
    pub fn newcomer(&self, directory: &Directory) -> Option<PublicKey> {
        let is_stuck = self.awaited().next().is_none() && self.start().is_none();
        let testimonies = self.survivors.iter().filter_map(|(_, testimony)| testimony.as_ref()).filter(|_| is_stuck);
        let mut seated = testimonies.flat_map(|it| it.ending.map_or(it.members, |(_, next)| next));
        seated.find(|key| directory.standby(key).is_some() && self.survivors.iter().all(|(named, _)| named != key))
    }
}

fn rank(testimony: &Testimony) -> (Epoch, View, Height) {
    (testimony.epoch, testimony.lock_view, testimony.lock.height)
}

fn hash_at(testimony: &Testimony, height: Height) -> Option<Hash> {
    match height.0.checked_sub(testimony.lock.height.0)?.checked_sub(1) {
        None => Some(testimony.lock.hash),
        Some(index) => testimony.tail.get(usize::try_from(index).ok()?).copied(),
    }
}

fn lists(testimony: &Testimony, block: BlockId) -> bool {
    hash_at(testimony, block.height) == Some(block.hash)
}

/// There are at most four survivors, so three are a majority.
fn backed_child(backers: &[&Testimony], parent: BlockId) -> Option<BlockId> {
    let height = Height(parent.height.0.checked_add(1)?);
    let mut children = backers.iter().filter_map(|it| hash_at(it, height)).map(|hash| BlockId { height, hash });
    children.find(|&child| backers.iter().filter(|it| lists(it, child)).count() >= WEAK_QUORUM)
}

impl Governance {
    pub fn rescues(&self) -> &[Rescue] {
        &self.rescues
    }

    /// A standby that follows the shard may be named too: the shard may have seated it just before it stalled.
    pub(crate) fn plan_rescue(&self, shard: ShardId, survivors: Vec<PublicKey>) -> Result<Plan, Refused> {
        self.ledger_role(shard)?;
        // A rescue cannot be called off. So one that waits must be open to another, even if the shard runs again.
        let is_waiting = self.rescues.iter().any(|rescue| rescue.shard == shard && !rescue.chartered);
        require(self.directory.is_stalled(shard) || is_waiting, Refused::NotStalled(shard))?;
        require(!self.has_just_revived(shard), Refused::SeatsBusy(shard))?;
        let committee = &self.directory.committees[shard.slot()];
        let followers = self.directory.standbys.iter().filter(|it| self.directory.assignment(&it.key) == Some(shard));
        let (named, unnamed): (Vec<_>, Vec<_>) = followers.partition(|it| survivors.contains(&it.key));
        let mut seats = committee.members.clone().map(|member| survivors.contains(&member.key).then_some(member));
        seats.iter_mut().filter(|seat| seat.is_none()).zip(named).for_each(|(seat, it)| *seat = Some(it.clone()));
        let all_found = seats.iter().flatten().count() == survivors.len();
        require(all_found && (WEAK_QUORUM..QUORUM).contains(&survivors.len()), Refused::BadSurvivors)?;

        let candidates = unnamed.into_iter().filter(|it| self.report(&it.key).is_some()).chain(self.spares());
        let (members, mut warnings) = self.complete(seats, candidates.collect())?;
        let unnamed = committee.keys().into_iter().filter(|key| !survivors.contains(key));
        warnings.extend(unnamed.filter(|key| self.report(key).is_some()).map(Warning::StillAlive));
        warnings.extend(survivors.iter().copied().filter(|key| self.report(key).is_none()).map(Warning::Silent));
        let unheard = self.must_hear_of_halt(shard, self.directory.version + 1).filter(|&it| !self.is_beating(it));
        warnings.extend(unheard.map(Warning::MustHearOfHalt));
        Ok(Plan { acts: vec![Act::Halt { shard, survivors, members }], warnings })
    }

    /// The mark of a stall outlasts the rescue that ends it. Once the new committee has a block and a quorum, another
    /// rescue would only replace healthy validators.
    fn has_just_revived(&self, shard: ShardId) -> bool {
        let reports = |key: &PublicKey| self.report(key).is_some();
        let seated = self.directory.committees[shard.slot()].keys();
        self.rules() >= Rules::ONE_RESCUE
            && self.rescues.iter().all(|it| it.shard != shard)
            && self.directory.notices.halts.iter().any(|it| it.shard == shard)
            && seated.iter().filter(|key| reports(key)).count() >= QUORUM
    }

    pub(crate) fn halt(&mut self, shard: ShardId, survivors: Vec<PublicKey>, members: [Member; SEATS], decision: u64) {
        self.call_off_seatings_and_rescue(shard);
        for Member { key, .. } in &members {
            if self.directory.standby(key).is_some() && self.directory.assignment(key).is_none() {
                self.change(Change::Assign(*key, shard));
            }
        }
        let (halt, awaited) = (self.directory.version + 1, survivors.iter().map(|&key| (key, None)).collect());
        self.change(Change::Halt(Halt { number: halt, shard, survivors }));
        self.rescues.push(Rescue { shard, decision, halt, survivors: awaited, members, chartered: false });
    }

    /// A change of the mark ends a halt that has its charter. But the mark may have come off for what the old committee
    /// finalized, and until the new one has a block, its newcomers must know whose word to take.
    pub(crate) fn list_halt_again(&mut self, shard: ShardId) {
        if let Some(rescue) = self.rescues.iter().find(|it| it.shard == shard && it.chartered) {
            let survivors = rescue.survivors.iter().map(|&(key, _)| key).collect();
            self.change(Change::Halt(Halt { number: rescue.halt, shard, survivors }));
        }
    }

    pub(crate) fn advance_rescues(&mut self) {
        for index in 0..self.rescues.len() {
            let mut rescue = self.rescues[index].clone();
            for (key, testimony) in &mut rescue.survivors {
                let given = self.report(key).and_then(|it| it.testimony.as_ref()).filter(|it| it.halt == rescue.halt);
                *testimony = given.or(testimony.as_ref()).cloned();
            }
            self.rescues[index] = rescue.clone();
            if let Some((highest, start)) = self.confirmed_start(&rescue)
                && !rescue.chartered
                && self.rescue_awaits(&rescue).is_none()
            {
                let head = |it: &Testimony| Height(it.lock.height.0.saturating_add(it.tail.len() as u64));
                let heads =
                    rescue.survivors.iter().filter_map(|(key, it)| it.as_ref().map(|it| (*key, it.epoch, head(it))));
                let (shard, epoch) = (rescue.shard, highest.next().next());
                self.decide(
                    Cause::Testified { shard, heads: heads.collect() },
                    Ok(vec![Act::Charter { shard, epoch, start }]),
                );
            }
        }
    }

    fn confirmed_start(&self, rescue: &Rescue) -> Option<(Epoch, BlockId)> {
        // Survivors who have not even reached the committee in the directory will testify again when they have.
        let listed = self.directory.committees[rescue.shard.slot()].epoch;
        rescue.start().filter(|&(highest, _)| highest >= listed && rescue.unconfirmed().is_none())
    }

    /// X5: the shard for which a rescue waits once its survivors have testified, if any. The charter lets three or four
    /// keys leave, and with two liars they could sign anything for a shard that has not heard of the halt.
    pub fn rescue_awaits(&self, rescue: &Rescue) -> Option<ShardId> {
        self.confirmed_start(rescue).filter(|_| !rescue.chartered)?;
        self.must_hear_of_halt(rescue.shard, rescue.halt).next()
    }

    fn must_hear_of_halt(&self, of: ShardId, halt: u64) -> impl Iterator<Item = ShardId> {
        self.ledger_shards().filter(move |&it| it != of && self.is_awaited_for(it, halt))
    }

    /// X5: whether keys must stay until the shard has shown that it holds this directory. Not if it has halted: its rescue
    /// may be waiting for the shard whose keys are to leave. It finalizes nothing more before its charter, and then takes
    /// nothing from a ledger shard until it has caught up with governance.
    pub(crate) fn is_awaited_for(&self, shard: ShardId, version: u64) -> bool {
        let has_halted = |it: &Rescue| it.shard == shard && (it.chartered || self.confirmed_start(it).is_some());
        let state = self.shard(shard);
        state.holds_version < version && state.excused_in.is_none() && !self.rescues.iter().any(has_halted)
    }

    /// X5: no seating waits for such a shard, whose rescue may be waiting for the seat. It finalizes nothing before its
    /// charter, and learns from that who sat in governance until then. Of the other shards' keys it hears before it
    /// takes their slices. A charter that is made already would not show a later change, so that shard is awaited again.
    pub(crate) fn awaits_charter(&self, shard: ShardId) -> bool {
        self.rescues.iter().any(|it| it.shard == shard && !it.chartered && self.confirmed_start(it).is_some())
    }

    pub(crate) fn charter(&mut self, shard: ShardId, epoch: Epoch, start: BlockId) {
        let rescue = self.rescues.iter_mut().find(|rescue| rescue.shard == shard).expect("only a rescue is chartered");
        rescue.chartered = true;
        let last = &self.directory.committees[shard.slot()];
        let mut committee = Committee { epoch, members: rescue.members.clone(), ..last.clone() };
        // A survivor has the state already.
        committee.first_leader = committee.seat_of(&rescue.survivors[0].0).expect("every survivor is seated");
        self.totals.seats_replaced += committee.keys().iter().filter(|key| last.seat_of(key).is_none()).count() as u64;
        self.dismiss_followers(shard, &committee.keys());
        self.list_charter(committee, Some(start));
    }

    pub(crate) fn list_charter(&mut self, committee: Committee, start: Option<BlockId>) {
        let author = self.directory.committees[ShardId::GOVERNANCE.slot()].clone();
        let charter = Charter { number: self.directory.version + 1, committee, start, author };
        self.change(Change::Charter(Box::new(charter)));
    }

    pub(crate) fn dismiss_followers(&mut self, shard: ShardId, but: &[PublicKey]) {
        for (key, followed) in self.directory.notices.assignments.clone() {
            if followed == shard && !but.contains(&key) {
                self.change(Change::Dismiss(key));
            }
        }
    }
}

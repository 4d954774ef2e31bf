//! R3, S8: a rejoin ends the epoch, so that its validator can go on in one in which it cannot have signed anything.

use crate::Rejected;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{BlockId, Committee, Domain, Epoch, Hash, Introduction, Lineage, Member, Rejoin, SEATS, Seat, Time};
use std::time::Duration;

/// The least block time between two rejoins of one seat. Each drains the pipeline, so a liar must not do it at will.
pub const REJOIN_INTERVAL: Duration = Duration::from_secs(2);
/// There may be no standby to take a liar's seat. So the interval doubles with each this many rejoins that are not
/// forgiven yet, until it is as long as forgiving one takes.
const REJOINS_PER_DOUBLING: u64 = 32;
const FORGIVEN_AFTER: Duration = Duration::from_secs(3600);
/// G4: with this many that are not forgiven yet, beyond those that three seats have, the shard asks governance to
/// replace the validator.
pub const TOO_MANY_REJOINS: u32 = 32;
/// Liars can make an honest validator stop voting (S2) again and again. With this many that are not forgiven yet, it
/// rejoins only if it has lost its disk. So liars can never bring it near [`TOO_MANY_REJOINS`].
pub const MAX_OPTIONAL_REJOINS: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rejoined {
    /// The epoch that it ended.
    pub epoch: Epoch,
    pub nonce: [u8; 16],
    /// Of its block.
    pub time: Time,
    /// When this and all the seat's earlier rejoins will have been forgiven, one after another.
    pub forgiven_at: Time,
}

impl Rejoined {
    /// How many of the seat's rejoins are not forgiven yet at `time`. Those that wrong clocks have dated in the future
    /// (L6) do not count until the next rejoin, which brings them to the present.
    pub fn unforgiven(&self, time: Time) -> u32 {
        if self.time.is_in_future(time) { 0 } else { self.owed(time) }
    }

    /// The same, with those that are dated in the future.
    fn owed(&self, time: Time) -> u32 {
        let hours = self.forgiven_at.since(time.max(self.time)).as_micros().div_ceil(FORGIVEN_AFTER.as_micros());
        hours.try_into().unwrap_or(u32::MAX)
    }

    fn interval(&self) -> Duration {
        let unforgiven = self.forgiven_at.since(self.time).as_secs() / FORGIVEN_AFTER.as_secs();
        (REJOIN_INTERVAL * (1 << (unforgiven / REJOINS_PER_DOUBLING).min(16))).min(FORGIVEN_AFTER)
    }
}

/// Each seat's latest.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rejoins([Option<Rejoined>; SEATS]);

impl Rejoins {
    pub fn last(&self, seat: Seat) -> Option<&Rejoined> {
        self.0[seat.index()].as_ref()
    }

    pub fn unforgiven(&self, seat: Seat, time: Time) -> u32 {
        self.last(seat).map_or(0, |last| last.unforgiven(time))
    }

    /// G4: as many as three seats have, and so an honest one too. A power cut costs every seat a rejoin (R6).
    /// L6: those that are dated in the future are shared too, or the first seat to rejoin again would have them alone.
    pub fn shared(&self, time: Time) -> u32 {
        let mut counts = Vec::from_iter(self.0.map(|last| last.map_or(0, |last| last.owed(time))));
        counts.sort_unstable();
        counts[SEATS - 3]
    }

    pub fn admit(&self, seat: Seat, time: Time) -> Result<(), Rejected> {
        match self.last(seat) {
            // L6: a rejoin that is dated in the future must not hold the seat back until then.
            Some(last) if time.distance(last.time) < last.interval() => Err(Rejected::TooSoon),
            _ => Ok(()),
        }
    }

    /// A validator does not answer for whoever had its seat before. G4: so a newcomer shares no rejoins, and those
    /// that were shared are forgiven now. Otherwise the last two seats to have them would look like two liars.
    pub fn follow_keys(&mut self, last: &Committee, next: &Committee, time: Time) {
        if last.keys() == next.keys() {
            return;
        }
        let forgiven = FORGIVEN_AFTER * self.shared(time);
        for it in self.0.iter_mut().flatten() {
            it.forgiven_at = it.time + it.forgiven_at.since(it.time).saturating_sub(forgiven);
        }
        Seat::all().filter(|&seat| last.key(seat) != next.key(seat)).for_each(|seat| self.0[seat.index()] = None);
    }

    /// R6: beside two faults, no block after the seating could hold the newcomer's rejoin. This one needs no forgiving.
    pub fn record_seating(&mut self, seat: Seat, epoch: Epoch, nonce: [u8; 16], time: Time) {
        self.0[seat.index()] = Some(Rejoined { epoch, nonce, time, forgiven_at: time });
    }

    pub fn record(&mut self, rejoin: &Rejoin, time: Time) {
        let unforgiven = self.last(rejoin.seat).map(|last| last.forgiven_at.since(time.max(last.time)));
        let forgiven_at = time + unforgiven.unwrap_or_default() + FORGIVEN_AFTER;
        self.0[rejoin.seat.index()] = Some(Rejoined { epoch: rejoin.epoch, nonce: rejoin.nonce, time, forgiven_at });
    }
}

/// M5: a running hash of the blocks that have changed the shard's keys. Keys that have left can sign other successions
/// that lead to the keys which sit. This is how those vouch for the true ones.
#[derive(Clone, Copy, BorshSerialize)]
pub struct KeyChanges(Hash);

impl KeyChanges {
    pub const NONE: Self = Self(Hash::ZERO);

    /// A block cannot hold its own hash, so its child does this.
    pub(crate) fn push(&mut self, end: BlockId) {
        self.0 = Hash::of(Domain::KeyChanges, &(self.0, end));
    }

    /// As the state after `tip` has them, if the lineage is true. The start of a rescue is left out: it may have no
    /// certificate, and so no succession, and its charter vouches for it (G5).
    pub fn of(lineage: &Lineage, tip: BlockId) -> Self {
        let (all, mut changes) = (lineage.since(Epoch(0)), Self::NONE);
        let starts: Vec<_> =
            all.iter().filter(|it| it.succession().is_none()).filter_map(Introduction::origin).collect();
        let successions = all.iter().filter(|it| it.succession().is_some() && it.changes_keys());
        let ends = successions.filter_map(Introduction::origin);
        ends.filter(|end| *end != tip && !starts.contains(end)).for_each(|end| changes.push(end));
        changes
    }

    /// The root of a state's bookkeeping. These stand apart in it, so that a bulletin can prove them.
    pub fn bookkeeping(self, other_books: Hash) -> Hash {
        Hash::of(Domain::Bookkeeping, &(self, other_books))
    }
}

/// One epoch on, perhaps with one seat changed (G3). L1: whoever proposed the end goes on leading, unless it leaves.
///
/// X5: new keys name the block that seats them. A block cannot hold its own hash, but all else in it follows from
/// `block`: its parent, its time and its body.
pub(crate) fn renewed(
    committee: &Committee,
    proposer: Seat,
    seating: Option<(Seat, Member)>,
    block: (Hash, Time, Hash),
) -> Committee {
    let mut next = Committee { epoch: committee.epoch.next(), first_leader: proposer, ..committee.clone() };
    if let Some((seat, member)) = seating {
        if member.key != committee.key(seat) {
            next.seated_by = Some(Hash::of(Domain::Seating, &block));
        }
        next.members[seat.index()] = member;
        next.first_leader = proposer.after((seat == proposer).into());
    }
    next
}

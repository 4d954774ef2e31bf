//! M7: the transfers that are not final yet. Admission is fair between access keys, between connections, between their
//! callers and between payers, and bounded.
//!
//! Signatures are checked only when transfers are taken out, a batch at a time. A follower takes few.
//! An operation is treated as a transfer whose payer is its signer (P8).

mod crowding;
mod rotation;
#[cfg(test)]
mod tests;

pub use rotation::Source;

use crate::ClientId;
use crate::io::Origin;
use crowding::Crowding;
use flow::{QueueLimit, Saturation};
use protocol::wire::{Limit, Refusal};
use protocol::{AccountAction, Address, Moment, PublicKey, SEATS, Seat, Transaction, TransferId, Verifier};
use rotation::Rotation;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

/// Above half of this, only sources with less than their share get in.
const CAPACITY: usize = 1 << 16;
/// The last places are kept for access keys that have fewer than this many waiting.
const KEPT_FOR_OTHER_KEYS: usize = CAPACITY / 8;
/// L3: how many entries each follower may have with the leader at once.
pub const FORWARDING_QUOTA: usize = 16;
/// A payer that comes again within this time is a busy one, and goes after the riders of its access key.
const RIDERS_GAP: Duration = Duration::from_millis(10);
/// A busy payer may run this far ahead of its rate at once; its further transfers wait, but no longer than the second.
const PAYER_BURST: Duration = Duration::from_millis(20);
const MAX_PAYER_DELAY: Duration = Duration::from_secs(2);
/// For an access key with fewer than this many of them waiting, the limits on busy payers' transfers are twice as high.
const FEW_DELAYED: usize = 1024;
/// On a congested shard, a busy payer's rate falls to this fraction of the setting at the least.
const MAX_THROTTLED: u32 = 16;
/// All the payers of one caller who cannot pay share this fraction of one payer's rate.
const UNFUNDED_SHARE: u32 = 8;
const MAX_STAY: Duration = Duration::from_secs(10);
/// Q9: so often, another fare of its payer's may take the credit that a transfer has waited for.
const MAX_WAITS: u8 = 4;
const MAX_WAITERS: usize = 8;
/// One forgery has a whole batch checked again, signature by signature.
const FORGER_SHUNNED_FOR: Duration = Duration::from_secs(10);

pub struct Mempool {
    /// Only ever looked up, or walked in a way that does not depend on its order.
    pending: HashMap<TransferId, Pending, foldhash::fast::RandomState>,
    forwarded: Rotation,
    ready: Rotation,
    /// Transfers of busy payers: for each access key that has any, by when their turn comes.
    delayed: BTreeMap<u64, BTreeSet<(Moment, TransferId, Origin)>>,
    /// Those that have left `delayed` during this `take`.
    were_delayed: Vec<TransferId>,
    /// When each payer's allowance is used up to. It is kept per connection, as the payer is not verified yet.
    /// That of the payers who cannot pay is kept per caller.
    allowances: HashMap<(Origin, Payer), Moment, foldhash::fast::RandomState>,
    payer_spacing: Duration,
    least_payer_spacing: Duration,
    is_leading: bool,
    /// Q9: until then, a new leader may hold even a forwarded fare. Its credit may have been dropped with the last leader's block.
    grace_until: Moment,
    pub crowding: Crowding,
    pub limit: QueueLimit,
    pub saturation: Saturation,
    spare: Spare,
    /// Until when each follower's forwards are ignored. An honest one verifies what it forwards.
    shunned_until: [Moment; SEATS],
}

/// M8: what busy payers may take of the shard's rate without making riders wait for it.
#[derive(Clone, Copy)]
pub struct Spare {
    pub transfers: usize,
    pub from: Moment,
}

impl Spare {
    const ALL: Self = Self { transfers: usize::MAX, from: Moment(0) };
}

/// Whose rate a transfer counts against.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Payer {
    Funded(Address),
    /// Keys are free, so all who cannot pay count as one.
    Unfunded,
}

impl Payer {
    /// P8: any key may close an overdue hold, so there the hold stands for them all.
    pub fn of(transfer: &Transaction, is_funded: bool) -> Self {
        match transfer {
            _ if !is_funded => Self::Unfunded,
            Transaction::Operation(signed)
                if let AccountAction::Close(hold) = signed.operation.action
                    && signed.operation.signer != signed.operation.account.0 =>
            {
                Self::Funded(Address(PublicKey(hold.0)))
            }
            _ => Self::Funded(transfer.signer()),
        }
    }

    /// How far apart an honest leader puts its transfers at most, while riders leave room.
    pub fn longest_spacing(self, payer_rate: u32) -> Duration {
        Duration::from_secs(1) / payer_rate.max(1) * MAX_THROTTLED * self.slowness()
    }

    fn slowness(self) -> u32 {
        if self == Self::Unfunded { UNFUNDED_SHARE } else { 1 }
    }
}

pub struct Pending {
    pub transfer: Transaction,
    pub waiters: Vec<ClientId>,
    /// Who has sent it first, unless that was a validator, and whether it had its payer's turn.
    sent: Option<(Origin, bool)>,
    came_at: Moment,
    verified: bool,
    /// A follower that has forwarded these very bytes.
    vouched_by: Option<Seat>,
    /// It is in a block of ours, or with the leader.
    taken: bool,
    held: Option<Held>,
    waits_left: u8,
}

/// Q9: a transfer that waits for a credit, unless a follower forwards it.
#[derive(PartialEq, Eq)]
enum Held {
    InItsQueue,
    PastItsTurn,
}

enum Turn {
    Rider,
    At(Moment),
    TooFar,
}

#[derive(Default)]
pub struct Taken {
    pub good: Vec<(TransferId, Transaction)>,
    /// These have left the pool.
    pub forged: Vec<(TransferId, Pending)>,
}

impl Mempool {
    pub fn new(payer_rate: u32, shard_rate: u32) -> Self {
        let payer_spacing = Duration::from_secs(1) / payer_rate.max(1);
        Self {
            pending: HashMap::default(),
            forwarded: Rotation::default(),
            ready: Rotation::default(),
            delayed: BTreeMap::new(),
            were_delayed: Vec::new(),
            allowances: HashMap::default(),
            payer_spacing,
            least_payer_spacing: payer_spacing,
            is_leading: false,
            grace_until: Moment(0),
            crowding: Crowding::default(),
            limit: QueueLimit::new(shard_rate),
            saturation: Saturation::default(),
            spare: Spare::ALL,
            shunned_until: Default::default(),
        }
    }

    /// Unless it is refused, the transfer is in the pool now, with its client waiting for it.
    pub fn submit(
        &mut self,
        from: Origin,
        id: TransferId,
        transfer: Transaction,
        funded: bool,
        now: Moment,
    ) -> Result<(), Refusal> {
        let client = from.client;
        if !self.pending.contains_key(&id) {
            let source = Source::Client(from);
            if !self.has_room(from, now) {
                return Err(Refusal::Busy);
            }
            match self.next_turn(from, Payer::of(&transfer, funded), transfer.weight(), now) {
                Turn::Rider => self.ready.push(source, id),
                // It would wait behind the riders for as long as the overload lasts, and its client would turn to the followers.
                Turn::At(_) if self.limit.is_overloaded(now) && self.ready.len_of_key(source) > 0 => {
                    return Err(Refusal::Busy);
                }
                Turn::At(turn) => drop(self.delayed.entry(client.key()).or_default().insert((turn, id, from))),
                Turn::TooFar => return Err(Refusal::Limited(if funded { Limit::Payer } else { Limit::Caller })),
            }
        }
        let Pending { waiters, sent, .. } = self.entry(id, transfer, now);
        sent.get_or_insert((from, funded));
        if !waiters.contains(&client) {
            // A client that reconnects again and again leaves its old connections behind.
            waiters.drain(..(waiters.len() + 1).saturating_sub(MAX_WAITERS));
            waiters.push(client);
        }
        Ok(())
    }

    /// Says so before any work is spent on the transfer.
    pub fn sheds(&mut self, from: Origin, id: &TransferId, now: Moment) -> bool {
        self.limit.is_overloaded(now) && !self.contains(id) && !self.has_room(from, now)
    }

    fn has_room(&mut self, from: Origin, now: Moment) -> bool {
        let source = Source::Client(from);
        let turns = self.ready.turns_per_turn_of(source);
        let within_share = self.len() < CAPACITY / 2 || self.ready.len_of(source) * turns < CAPACITY / 2;
        let kept = if self.ready.len_of_key(source) < KEPT_FOR_OTHER_KEYS { 0 } else { KEPT_FOR_OTHER_KEYS };
        self.len() + kept < CAPACITY
            && within_share
            && if self.is_leading {
                // Each of the other connections may have one more ahead of it.
                let own = self.ready.ahead_in_connection(source);
                self.limit.admits((own * turns + turns.saturating_sub(1)).min(self.ready.len()), own, now)
            } else {
                self.saturation.admits(from.client.key(), now)
            }
    }

    fn next_turn(&mut self, from: Origin, payer: Payer, weight: usize, now: Moment) -> Turn {
        let crowded = self.crowding.shares(payer, now).map(|shares| self.least_payer_spacing * MAX_THROTTLED * shares);
        let (client, spacing) = (from.client, crowded.unwrap_or(self.payer_spacing * payer.slowness()));
        let holder = if payer == Payer::Unfunded { from } else { Origin { client, caller: Default::default() } };
        let used_until = self.allowances.entry((holder, payer)).or_insert_with(|| {
            self.crowding.count_rider(now);
            Moment(0)
        });
        let (is_rider, turn) = (*used_until + RIDERS_GAP <= now, now.max(*used_until - PAYER_BURST));
        let has_few = self.delayed.get(&client.key()).is_none_or(|own| own.len() < FEW_DELAYED);
        let crowd = self.delayed.values().map(BTreeSet::len).sum::<usize>() / if has_few { 2 } else { 1 };
        let longest = if crowd < CAPACITY / 4 { MAX_PAYER_DELAY } else { Duration::ZERO };
        if turn.since(now) > longest || !is_rider && crowd >= CAPACITY / 3 {
            return Turn::TooFar;
        }
        *used_until = now.max(*used_until) + spacing * weight as u32;
        if is_rider { Turn::Rider } else { Turn::At(turn) }
    }

    /// With each block: busy payers give way quickly while the shard is congested, and slowly get their rate back.
    pub fn throttle(&mut self, congested: bool, spare: Spare) {
        // However many riders one access key brings, the busy payers of another keep their turns.
        self.spare = Spare { transfers: spare.transfers.max(self.ready.len()), ..spare };
        let spacing = if congested { self.payer_spacing * 5 / 4 } else { self.payer_spacing * 15 / 16 };
        self.payer_spacing = spacing.clamp(self.least_payer_spacing, self.least_payer_spacing * MAX_THROTTLED);
    }

    pub fn spare_at_least(&mut self, transfers: usize) {
        self.spare.transfers = self.spare.transfers.max(transfers);
    }

    fn entry(&mut self, id: TransferId, transfer: Transaction, now: Moment) -> &mut Pending {
        let fresh = || Pending {
            transfer,
            waiters: Vec::new(),
            sent: None,
            came_at: now,
            verified: false,
            vouched_by: None,
            taken: false,
            held: None,
            waits_left: MAX_WAITS,
        };
        self.pending.entry(id).or_insert_with(fresh)
    }

    pub fn holds_rival(&self, id: &TransferId, copy: &Transaction) -> bool {
        self.pending.get(id).is_some_and(|held| held.transfer.signature() != copy.signature())
    }

    /// L4: a copy under another signature must not keep the genuine transfer out. Says whether `copy` is forged.
    pub fn compare(&mut self, id: &TransferId, copy: &Transaction, verifier: &dyn Verifier) -> bool {
        let Some(held) = self.pending.get_mut(id).filter(|held| held.transfer.signature() != copy.signature()) else {
            return false;
        };
        let genuine = verifier.all_valid(&[copy.check()]);
        if genuine && !held.verified {
            (held.transfer, held.verified) = (copy.clone(), true);
            // M5: the receipt shows the payer's balance, and these have not shown that they hold its signature.
            held.waiters.clear();
        }
        !genuine
    }

    /// L3: a follower's entries go ahead of all others, within its quota.
    pub fn accept_forwarded(&mut self, from: Seat, id: TransferId, transfer: Transaction, now: Moment) {
        let queued = self.forwarded.len_of(Source::Peer(from));
        if queued >= 2 * FORWARDING_QUOTA || now < self.shunned_until[from.index()] {
            return;
        }
        let signature = *transfer.signature();
        let has_grace = now < self.grace_until;
        let pending = self.entry(id, transfer, now);
        if *pending.transfer.signature() == signature {
            pending.vouched_by = Some(from);
        }
        let waits_on = has_grace && pending.held.is_some();
        if !pending.taken && !waits_on {
            pending.held = None;
            self.forwarded.push(Source::Peer(from), id);
        }
    }

    /// For a transfer that has just been submitted or taken. Of leaders, only a new one holds one that a follower has forwarded.
    pub fn hold_if(&mut self, id: &TransferId, now: Moment, is_to_wait: impl FnOnce(Option<Origin>) -> bool) -> bool {
        let is_free = !self.is_leading || now < self.grace_until;
        let may_wait = |it: &&mut Pending| {
            it.waits_left > 0 && (is_free || it.vouched_by.is_none()) && is_to_wait(it.sent.map(|(from, _)| from))
        };
        let Some(pending) = self.pending.get_mut(id).filter(may_wait) else { return false };
        let place = if std::mem::take(&mut pending.taken) { Held::PastItsTurn } else { Held::InItsQueue };
        (pending.held, pending.waits_left) = (Some(place), pending.waits_left - 1);
        true
    }

    /// Whether a follower may be holding us to a fare that waits.
    pub fn is_pressed(&self, id: &TransferId, now: Moment) -> bool {
        now < self.grace_until || self.pending.get(id).is_some_and(|it| it.vouched_by.is_some())
    }

    /// From then on, the next forward of a fare ends its wait. Followers repeat theirs long before they blame the leader.
    pub fn end_grace_by(&mut self, end: Moment) {
        self.grace_until = self.grace_until.min(end);
    }

    /// One that has waited in vain waits no more.
    pub fn release(&mut self, id: &TransferId, is_funded: bool) {
        if let Some(pending) = self.pending.get_mut(id).filter(|_| !is_funded) {
            pending.waits_left = 0;
        }
        if self.pending.get_mut(id).and_then(|pending| pending.held.take()) == Some(Held::PastItsTurn) {
            self.ready.push(Source::Returned, *id);
        }
    }

    /// L5: a transfer that is in no block any more.
    pub fn give_back(&mut self, id: TransferId, transfer: Transaction, now: Moment) {
        self.entry(id, transfer, now).taken = false;
        self.ready.push(Source::Returned, id);
    }

    /// L5: whatever the last leader had of ours is due again.
    pub fn begin_view(&mut self, leading: bool) {
        (self.is_leading, self.spare) = (leading, Spare::ALL);
        self.limit.begin_view();
        self.grace_until = if leading { Moment::NEVER } else { Moment(0) };
        // Q9: the new leader has asked nobody yet.
        self.pending.values_mut().for_each(|pending| pending.waits_left = pending.waits_left.max(1));
        let mut taken: Vec<_> = self.pending.iter_mut().filter(|(_, pending)| pending.taken).collect();
        taken.sort_unstable_by_key(|(id, pending)| (pending.came_at, **id));
        for (&id, pending) in taken {
            pending.taken = false;
            self.ready.push(Source::Returned, id);
        }
    }

    /// The next transfers in turn, with their signatures checked. M8: each leg counts towards `most`.
    pub fn take(&mut self, most: usize, verifier: &dyn Verifier, now: Moment) -> Taken {
        let (mut ids, mut unverified, mut checks) = (Vec::new(), Vec::new(), Vec::new());
        let mut weight = 0;
        while weight < most
            && let Some(id) = self.forwarded.pop().or_else(|| self.pop_in_turn(now))
        {
            let Some(pending) = self.pending.get_mut(&id).filter(|pending| !pending.taken) else { continue };
            if let Some(held) = &mut pending.held {
                *held = Held::PastItsTurn;
                continue;
            }
            pending.taken = true;
            ids.push(id);
            weight += pending.transfer.weight();
            if !std::mem::replace(&mut pending.verified, true) {
                unverified.push(id);
                checks.push(pending.transfer.check_by(id));
            }
        }
        self.limit.served(self.ready.len(), now);
        let verdicts = unverified.into_iter().zip(verifier.each_valid(&checks));
        let forged: Vec<_> =
            verdicts.filter(|&(_, valid)| !valid).filter_map(|(id, _)| self.pending.remove_entry(&id)).collect();
        for forger in forged.iter().filter_map(|(_, pending)| pending.vouched_by) {
            self.shunned_until[forger.index()] = now + FORGER_SHUNNED_FOR;
        }
        for pending in self.were_delayed.drain(..).filter_map(|id| self.pending.get(&id)).filter(|it| it.verified) {
            if let Some((from, true)) = pending.sent {
                let span = self.least_payer_spacing * MAX_THROTTLED * pending.transfer.weight() as u32;
                self.crowding.count_delayed(Payer::of(&pending.transfer, true), from.client, span, now);
            }
        }
        let good = ids.into_iter().filter_map(|id| Some((id, self.pending.get(&id)?.transfer.clone()))).collect();
        Taken { good, forged }
    }

    /// An access key that has no rider waiting gives its turn to a busy payer.
    fn pop_in_turn(&mut self, now: Moment) -> Option<TransferId> {
        self.delayed.retain(|_, delayed| {
            if let Some(&(turn, id, from)) = delayed.first()
                && turn <= now
                && self.spare.transfers > 0
                && self.ready.len_of_key(Source::Client(from)) == 0
            {
                delayed.pop_first();
                let weight = self.pending.get(&id).map_or(1, |pending| pending.transfer.weight());
                self.spare.transfers = self.spare.transfers.saturating_sub(weight);
                self.ready.push(Source::Client(from), id);
                self.were_delayed.push(id);
            }
            !delayed.is_empty()
        });
        self.ready.pop()
    }

    pub fn remove(&mut self, id: &TransferId) -> Option<Pending> {
        self.pending.remove(id)
    }

    /// Our copy of a transfer, if its signature may yet turn out to be false.
    pub fn unverified(&self, id: &TransferId) -> Option<&Transaction> {
        self.pending.get(id).filter(|pending| !pending.verified).map(|pending| &pending.transfer)
    }

    /// Of one that a client has sent.
    pub fn payer(&self, id: &TransferId) -> Option<Payer> {
        self.pending.get(id).and_then(|it| it.sent.map(|(_, funded)| Payer::of(&it.transfer, funded)))
    }

    pub fn waiters(&self, id: &TransferId) -> &[ClientId] {
        self.pending.get(id).map_or(&[], |pending| &pending.waiters)
    }

    pub fn contains(&self, id: &TransferId) -> bool {
        self.pending.contains_key(id)
    }

    /// Clears away what is no longer needed, and gives up on transfers that have stayed too long. Clients resend.
    pub fn sweep(&mut self, now: Moment) -> Vec<(TransferId, Pending)> {
        self.crowding.sweep(now);
        self.allowances.retain(|_, used_until| *used_until + RIDERS_GAP > now);
        let dropped = self.drop_if(|pending| now.since(pending.came_at) > MAX_STAY);
        self.pending.shrink_to(1024.max(2 * self.pending.len()));
        self.allowances.shrink_to(4096.max(2 * self.allowances.len()));
        dropped
    }

    /// Those that only such clients have sent, and whose signatures nobody has checked.
    pub fn drop_unchecked(&mut self, is_sender: impl Fn(&ClientId) -> bool) -> Vec<(TransferId, Pending)> {
        self.drop_if(|Pending { verified, vouched_by, waiters, .. }| {
            !verified && vouched_by.is_none() && !waiters.is_empty() && waiters.iter().all(&is_sender)
        })
    }

    fn drop_if(&mut self, goes: impl Fn(&Pending) -> bool) -> Vec<(TransferId, Pending)> {
        let mut dropped: Vec<_> = self.pending.extract_if(|_, pending| goes(pending)).collect();
        dropped.sort_unstable_by_key(|&(id, _)| id);
        let waits = |id: &TransferId| self.pending.get(id).is_some_and(|pending| !pending.taken);
        self.ready.retain(waits);
        self.forwarded.retain(waits);
        self.delayed.retain(|_, delayed| {
            delayed.retain(|(_, id, _)| waits(id));
            !delayed.is_empty()
        });
        dropped
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// How many wait, busy payers' apart.
    pub fn queued(&self) -> usize {
        self.forwarded.len() + self.ready.len()
    }

    /// From when on `take` may give something.
    pub fn ready_at(&self) -> Moment {
        let turns = self.delayed.values().filter_map(BTreeSet::first).map(|&(turn, ..)| turn);
        if self.queued() > 0 { Moment(0) } else { turns.min().unwrap_or(Moment::NEVER).max(self.spare.from) }
    }
}

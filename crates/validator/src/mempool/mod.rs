//! M7: the transfers that are not final yet. Admission is fair between access keys, between connections and between payers, and bounded.
//!
//! Signatures are checked only when transfers are taken out, a batch at a time. A follower takes few.

mod rotation;

pub use rotation::Source;

use crate::ClientId;
use protocol::{Address, Moment, SEATS, Seat, SignedTransfer, TransferId, Verifier};
use rotation::Rotation;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

/// Above half of this, only sources with less than their share get in.
const CAPACITY: usize = 1 << 16;
/// The last places are kept for access keys that have fewer than this many waiting.
const KEPT_FOR_OTHER_KEYS: usize = CAPACITY / 8;
/// L3: how many entries each follower may have with the leader at once.
pub const FORWARDING_QUOTA: usize = 16;
/// A leader that has kept a connection's transfers waiting this long is overloaded, and says so.
const MAX_QUEUE: Duration = Duration::from_millis(250);
const SHORT_QUEUE: usize = 256;
/// A payer that comes again within this time is a busy one, and goes after the riders of its access key.
const RIDERS_GAP: Duration = Duration::from_millis(10);
/// A busy payer may run this far ahead of its rate at once; its further transfers wait, but no longer than the second.
const PAYER_BURST: Duration = Duration::from_millis(20);
const MAX_PAYER_DELAY: Duration = Duration::from_secs(2);
/// For an access key with fewer than this many of them waiting, the limits on busy payers' transfers are twice as high.
const FEW_DELAYED: usize = 1024;
/// On a congested shard, a busy payer's rate falls to this fraction of the setting at the least.
const MAX_THROTTLED: u32 = 8;
/// All the payers of a connection who cannot pay share this fraction of one payer's rate.
const UNFUNDED_SHARE: u32 = 4;
const MAX_STAY: Duration = Duration::from_secs(10);
const MAX_WAITERS: usize = 8;
/// One forgery has a whole batch checked again, signature by signature.
const FORGER_SHUNNED_FOR: Duration = Duration::from_secs(10);

pub struct Mempool {
    /// Only ever looked up, or walked in a way that does not depend on its order.
    pending: HashMap<TransferId, Pending, foldhash::fast::RandomState>,
    forwarded: Rotation,
    ready: Rotation,
    /// Transfers of busy payers: for each access key that has any, by when their turn comes.
    delayed: BTreeMap<u64, BTreeSet<(Moment, TransferId, ClientId)>>,
    /// When each payer's allowance is used up to. It is kept per connection, as the payer is not verified yet.
    allowances: HashMap<(ClientId, Option<Address>), Moment, foldhash::fast::RandomState>,
    payer_spacing: Duration,
    least_payer_spacing: Duration,
    /// Since when we have led this view, if we do.
    leading_since: Option<Moment>,
    /// Until when each follower's forwards are ignored. An honest one verifies what it forwards.
    shunned_until: [Moment; SEATS],
}

pub struct Pending {
    pub transfer: SignedTransfer,
    pub waiters: Vec<ClientId>,
    came_at: Moment,
    verified: bool,
    /// A follower that has forwarded these very bytes.
    vouched_by: Option<Seat>,
    /// It is in a block of ours, or with the leader.
    taken: bool,
}

enum Turn {
    Rider,
    At(Moment),
    TooFar,
}

#[derive(Default)]
pub struct Taken {
    pub good: Vec<(TransferId, SignedTransfer)>,
    /// These have left the pool.
    pub forged: Vec<(TransferId, Pending)>,
}

impl Mempool {
    pub fn new(payer_rate: u32) -> Self {
        let payer_spacing = Duration::from_secs(1) / payer_rate.max(1);
        Self {
            pending: HashMap::default(),
            forwarded: Rotation::default(),
            ready: Rotation::default(),
            delayed: BTreeMap::new(),
            allowances: HashMap::default(),
            payer_spacing,
            least_payer_spacing: payer_spacing,
            leading_since: None,
            shunned_until: Default::default(),
        }
    }

    /// Whether the transfer is in the pool now, with `client` waiting for it.
    pub fn submit(
        &mut self,
        client: ClientId,
        id: TransferId,
        transfer: SignedTransfer,
        funded: bool,
        now: Moment,
    ) -> bool {
        if !self.pending.contains_key(&id) {
            let source = Source::Client(client);
            if !self.has_room(source, now) {
                return false;
            }
            match self.next_turn(client, funded.then_some(transfer.transfer.payer), now) {
                Turn::Rider => self.ready.push(source, id, now),
                Turn::At(turn) => drop(self.delayed.entry(client.key()).or_default().insert((turn, id, client))),
                Turn::TooFar => return false,
            }
        }
        let waiters = &mut self.entry(id, transfer, now).waiters;
        if !waiters.contains(&client) {
            // A client that reconnects again and again leaves its old connections behind.
            waiters.drain(..(waiters.len() + 1).saturating_sub(MAX_WAITERS));
            waiters.push(client);
        }
        true
    }

    fn has_room(&self, source: Source, now: Moment) -> bool {
        let (queued, since) = self.ready.backlog(source).unwrap_or((0, now));
        let overloaded = self.leading_since.is_some_and(|leading| now.since(since.max(leading)) > MAX_QUEUE);
        let within_share = self.len() < CAPACITY / 2 || queued * self.ready.turns_per_turn_of(source) < CAPACITY / 2;
        let kept = if self.ready.len_of_key(source) < KEPT_FOR_OTHER_KEYS { 0 } else { KEPT_FOR_OTHER_KEYS };
        self.len() + kept < CAPACITY && within_share && !(overloaded && queued > SHORT_QUEUE)
    }

    fn next_turn(&mut self, client: ClientId, payer: Option<Address>, now: Moment) -> Turn {
        let spacing = if payer.is_some() { self.payer_spacing } else { self.payer_spacing * UNFUNDED_SHARE };
        let used_until = self.allowances.entry((client, payer)).or_default();
        let (is_rider, turn) = (*used_until + RIDERS_GAP <= now, now.max(*used_until - PAYER_BURST));
        let has_few = self.delayed.get(&client.key()).is_none_or(|own| own.len() < FEW_DELAYED);
        let crowd = self.delayed.values().map(BTreeSet::len).sum::<usize>() / if has_few { 2 } else { 1 };
        let longest = if crowd < CAPACITY / 4 { MAX_PAYER_DELAY } else { Duration::ZERO };
        if turn.since(now) > longest || !is_rider && crowd >= CAPACITY / 3 {
            return Turn::TooFar;
        }
        *used_until = now.max(*used_until) + spacing;
        if is_rider { Turn::Rider } else { Turn::At(turn) }
    }

    /// With each block: busy payers give way quickly while the shard is congested, and slowly get their rate back.
    pub fn throttle(&mut self, congested: bool) {
        let spacing = if congested { self.payer_spacing * 5 / 4 } else { self.payer_spacing * 15 / 16 };
        self.payer_spacing = spacing.clamp(self.least_payer_spacing, self.least_payer_spacing * MAX_THROTTLED);
    }

    fn entry(&mut self, id: TransferId, transfer: SignedTransfer, now: Moment) -> &mut Pending {
        let fresh =
            || Pending { transfer, waiters: Vec::new(), came_at: now, verified: false, vouched_by: None, taken: false };
        self.pending.entry(id).or_insert_with(fresh)
    }

    pub fn holds_rival(&self, id: &TransferId, copy: &SignedTransfer) -> bool {
        self.pending.get(id).is_some_and(|held| held.transfer.signature != copy.signature)
    }

    /// L4: a copy under another signature must not keep the genuine transfer out. Says whether `copy` is forged.
    pub fn compare(&mut self, id: &TransferId, copy: &SignedTransfer, verifier: &dyn Verifier) -> bool {
        let Some(held) = self.pending.get_mut(id).filter(|held| held.transfer.signature != copy.signature) else {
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
    pub fn accept_forwarded(&mut self, from: Seat, id: TransferId, transfer: SignedTransfer, now: Moment) {
        let queued = self.forwarded.backlog(Source::Peer(from)).map_or(0, |(queued, _)| queued);
        if queued >= 2 * FORWARDING_QUOTA || now < self.shunned_until[from.index()] {
            return;
        }
        let signature = transfer.signature;
        let pending = self.entry(id, transfer, now);
        if pending.transfer.signature == signature {
            pending.vouched_by = Some(from);
        }
        if !pending.taken {
            self.forwarded.push(Source::Peer(from), id, now);
        }
    }

    /// L5: a transfer that is in no block any more.
    pub fn give_back(&mut self, id: TransferId, transfer: SignedTransfer, now: Moment) {
        self.entry(id, transfer, now).taken = false;
        self.ready.push(Source::Returned, id, now);
    }

    /// L5: whatever the last leader had of ours is due again.
    pub fn begin_view(&mut self, leading: bool, now: Moment) {
        self.leading_since = leading.then_some(now);
        let mut taken: Vec<_> = self.pending.iter_mut().filter(|(_, pending)| pending.taken).collect();
        taken.sort_unstable_by_key(|(id, pending)| (pending.came_at, **id));
        for (&id, pending) in taken {
            pending.taken = false;
            self.ready.push(Source::Returned, id, now);
        }
    }

    /// The next transfers in turn, with their signatures checked.
    pub fn take(&mut self, most: usize, verifier: &dyn Verifier, now: Moment) -> Taken {
        let (mut ids, mut unverified, mut checks) = (Vec::new(), Vec::new(), Vec::new());
        while ids.len() < most
            && let Some(id) = self.forwarded.pop().or_else(|| self.pop_in_turn(now))
        {
            let Some(pending) = self.pending.get_mut(&id).filter(|pending| !pending.taken) else { continue };
            pending.taken = true;
            ids.push(id);
            if !std::mem::replace(&mut pending.verified, true) {
                unverified.push(id);
                checks.push(pending.transfer.check_by(id));
            }
        }
        let verdicts = unverified.into_iter().zip(verifier.each_valid(&checks));
        let forged: Vec<_> =
            verdicts.filter(|&(_, valid)| !valid).filter_map(|(id, _)| self.pending.remove_entry(&id)).collect();
        for forger in forged.iter().filter_map(|(_, pending)| pending.vouched_by) {
            self.shunned_until[forger.index()] = now + FORGER_SHUNNED_FOR;
        }
        let good = ids.into_iter().filter_map(|id| Some((id, self.pending.get(&id)?.transfer.clone()))).collect();
        Taken { good, forged }
    }

    /// An access key that has no rider waiting gives its turn to a busy payer.
    fn pop_in_turn(&mut self, now: Moment) -> Option<TransferId> {
        self.delayed.retain(|_, delayed| {
            if let Some(&(turn, id, client)) = delayed.first()
                && turn <= now
                && self.ready.len_of_key(Source::Client(client)) == 0
            {
                delayed.pop_first();
                self.ready.push(Source::Client(client), id, now);
            }
            !delayed.is_empty()
        });
        self.ready.pop()
    }

    pub fn remove(&mut self, id: &TransferId) -> Option<Pending> {
        self.pending.remove(id)
    }

    /// Our copy of a transfer, if its signature may yet turn out to be false.
    pub fn unverified(&self, id: &TransferId) -> Option<&SignedTransfer> {
        self.pending.get(id).filter(|pending| !pending.verified).map(|pending| &pending.transfer)
    }

    pub fn waiters(&self, id: &TransferId) -> &[ClientId] {
        self.pending.get(id).map_or(&[], |pending| &pending.waiters)
    }

    pub fn contains(&self, id: &TransferId) -> bool {
        self.pending.contains_key(id)
    }

    /// Clears away what is no longer needed, and gives up on transfers that have stayed too long. Clients resend.
    pub fn sweep(&mut self, now: Moment) -> Vec<(TransferId, Pending)> {
        self.allowances.retain(|_, used_until| *used_until + RIDERS_GAP > now);
        let mut dropped: Vec<_> = self.pending.extract_if(|_, pending| now.since(pending.came_at) > MAX_STAY).collect();
        dropped.sort_unstable_by_key(|&(id, _)| id);
        let waits = |id: &TransferId| self.pending.get(id).is_some_and(|pending| !pending.taken);
        self.ready.retain(waits);
        self.forwarded.retain(waits);
        self.delayed.retain(|_, delayed| {
            delayed.retain(|(_, id, _)| waits(id));
            !delayed.is_empty()
        });
        self.pending.shrink_to(1024.max(2 * self.pending.len()));
        self.allowances.shrink_to(4096.max(2 * self.allowances.len()));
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
        if self.queued() > 0 { Moment(0) } else { turns.min().unwrap_or(Moment::NEVER) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::wire::CONNECTION_BITS;
    use protocol::{AlreadyChecked, fixtures};

    /// What a connection has sent stays when it closes, so the limit on a key's connections does not bound its queues.
    #[test]
    fn ever_new_connections_of_one_key_take_neither_all_places_nor_all_turns() {
        let (mut pool, mut fare) = (Mempool::new(5000), fixtures::transfer(0, 0, 1, 0));
        let mut offer = |key: u64, connection: u64, number: u64| {
            fare.transfer.payer.0.0[..8].copy_from_slice(&number.to_le_bytes());
            let (client, id) = (ClientId(key << CONNECTION_BITS | connection), fare.transfer.id());
            pool.submit(client, id, fare.clone(), true, Moment(1_000_000)).then_some(id)
        };
        let stolen = (0..70_000).filter_map(|number| offer(1, number / 2, number)).count();
        let honest: BTreeSet<_> = (70_000..70_500).filter_map(|number| offer(2, 35_000, number)).collect();
        assert!(stolen > CAPACITY / 2);
        assert_eq!(honest.len(), 500);

        let taken = pool.take(1000, &AlreadyChecked, Moment(1_000_000)).good;
        assert_eq!(taken.iter().filter(|(id, _)| honest.contains(id)).count(), 500);
    }

    /// Offers fares of one connection, each under an id of its own, and returns those that got in.
    fn offer(pool: &mut Mempool, key: u64, connection: u64, payers: impl Iterator<Item = u64>, funded: bool) -> Ids {
        let (client, mut fare) = (ClientId(key << CONNECTION_BITS | connection), fixtures::transfer(0, 0, 1, 0));
        let offer = |payer: u64| {
            fare.transfer.payer.0.0[..8].copy_from_slice(&payer.to_le_bytes());
            fare.transfer.amount = protocol::Amount(pool.len() as u64 + 1);
            let id = fare.transfer.id();
            pool.submit(client, id, fare.clone(), funded, Moment(1_000_000)).then_some(id)
        };
        payers.filter_map(offer).collect()
    }

    type Ids = BTreeSet<TransferId>;

    fn taken_of(ids: &Ids, pool: &mut Mempool, most: usize) -> usize {
        pool.take(most, &AlreadyChecked, Moment(3_000_000)).good.iter().filter(|(id, _)| ids.contains(id)).count()
    }

    #[test]
    fn busy_payers_and_those_who_cannot_pay_wait_for_no_riders_of_another_key() {
        for funded in [true, false] {
            let mut pool = Mempool::new(5000);
            offer(&mut pool, 1, 0, 1..5000, true);
            let honest = offer(&mut pool, 2, 1, std::iter::repeat_n(0, 100), funded);
            assert_eq!(taken_of(&honest, &mut pool, 200), 100);
        }
    }

    #[test]
    fn the_busy_payers_of_one_key_take_neither_all_places_nor_all_turns_of_anothers() {
        let mut pool = Mempool::new(5000);
        let stolen = offer(&mut pool, 1, 0, (0..30_000).map(|number| 1 + number / 50), true);
        assert!(stolen.len() > CAPACITY / 3);
        let honest = offer(&mut pool, 2, 1, std::iter::repeat_n(0, 500), true);
        assert_eq!(honest.len(), 500);
        assert_eq!(taken_of(&honest, &mut pool, 1000), 500);
    }

    #[test]
    fn a_busy_payer_goes_after_the_riders_of_its_own_key() {
        let mut pool = Mempool::new(5000);
        let busy = offer(&mut pool, 1, 0, std::iter::repeat_n(0, 100), true);
        offer(&mut pool, 1, 1, 1..=100, true);
        assert_eq!(taken_of(&busy, &mut pool, 101), 1);
    }
}

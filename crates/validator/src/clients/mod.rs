//! Where clients are served: transfers come in, and receipts and readings go out.

mod access;
mod allowance;
mod balances;
mod docket;
mod forgers;
mod reads;
mod served;
mod subscribers;
pub mod top_ups;

pub use allowance::Work;
pub use balances::attest_balance;
pub use docket::show_state;
pub use reads::Read;

use crate::ClientId;
use crate::io::Origin;
use crate::mempool::{Mempool, Pending, Taken};
use crate::outbox::Outbox;
use access::Access;
use allowance::{Allowances, Listings};
use chain::{Admission, Candidate, Chain, Executed, Rejected};
use docket::Docket;
use forgers::Forgers;
use protocol::wire::{Leadership, Limit, Refusal, Reply};
use protocol::{
    AccessRole, Entry, Height, Invalid, Moment, Now, PublicKey, Settlement, Transaction, TransferId, Verifier,
};
use reads::Reads;
use served::Served;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use subscribers::Subscribers;
use top_ups::TopUps;

/// Forgeries are checked one by one. So many take about 30 ms, and then their senders' others are turned away.
const CHECKED_TOGETHER: usize = 512;

pub struct ClientService {
    pub access: Access,
    pub pool: Mempool,
    pub reads: Reads,
    pub top_ups: TopUps,
    pub docket: Docket,
    pub subscribers: Subscribers,
    pub served: Served,
    clients: BTreeMap<ClientId, Allowances>,
    forgers: Forgers,
    pub listings: Listings,
    /// The records that each client is owed of each block. They go out together, under one certificate.
    owed: BTreeMap<Height, BTreeMap<ClientId, Vec<u32>>>,
    /// N3.
    pub disk_low: bool,
}

/// How many of a block's transfers were paid. L3: those of busy payers say nothing of how a leader treats riders.
pub struct Paid {
    pub all: usize,
    /// Riders' fares that clients had brought to us.
    pub brought: usize,
    /// Riders' fares that they had not.
    pub others: usize,
}

impl ClientService {
    pub fn new(payer_rate: u32, shard_rate: u32) -> Self {
        let (reads, subscribers, clients, listings, owed) = Default::default();
        Self {
            access: Access::default(),
            pool: Mempool::new(payer_rate, shard_rate),
            reads,
            top_ups: TopUps::default(),
            docket: Docket::new(),
            subscribers,
            served: Served::new(payer_rate),
            clients,
            forgers: Forgers::default(),
            listings,
            owed,
            disk_low: false,
        }
    }

    pub fn connect(&mut self, client: ClientId, key: PublicKey, leadership: Leadership, out: &mut Outbox) {
        self.access.connect(client, key);
        self.clients.insert(client, Allowances::default());
        out.reply(client, Reply::Leadership(leadership));
    }

    pub fn disconnect(&mut self, client: ClientId) {
        self.clients.remove(&client);
        self.subscribers.forget(client);
        self.access.forget(client);
    }

    pub fn announce(&self, leadership: Leadership, out: &mut Outbox) {
        self.clients.keys().for_each(|&client| out.reply(client, Reply::Leadership(leadership)));
    }

    /// Charges the client for `work`, if it has any allowance left.
    pub fn afford(&mut self, client: ClientId, work: Work, now: Moment) -> Result<(), Refusal> {
        let allowance = self.clients.get_mut(&client).map(|it| &mut it.rest.all).filter(|it| !it.is_spent(now));
        let allowance = allowance.filter(|it| !matches!(work, Work::Listing) || self.listings.have_room_for(it, now));
        allowance.map(|it| it.charge(work, now)).ok_or(Refusal::Busy)
    }

    fn allowances(&mut self, client: ClientId) -> Result<&mut Allowances, Refusal> {
        self.clients.get_mut(&client).ok_or(Refusal::Busy)
    }

    /// M4: `Busy` says that the shard has no room, and a gateway sheds other riders for it. Any other limit says whose it is.
    pub fn pay(
        &mut self,
        from: Origin,
        candidate: Candidate,
        signed: Transaction,
        admission: &Admission,
        verifier: &dyn Verifier,
        now: Now,
    ) -> Result<(), Refusal> {
        let (Origin { client, caller }, chain) = (from, admission.chain());
        if self.forgers.bars(client, now.moment) {
            return Err(Refusal::Limited(Limit::Caller));
        }
        let recalled = chain.recall(&candidate.id);
        // M5: a receipt is not for one who merely knows what the transfer says. V4: the pool treats a payer who cannot
        // pay differently, so a key that may not read could otherwise find a balance with forgeries.
        let must_prove = recalled.is_some()
            || self.access.require(client, AccessRole::Read, chain).is_err()
            || self.forgers.suspects(client, now.moment);
        let Allowances { resends, rest, .. } = self.clients.get_mut(&client).ok_or(Refusal::Busy)?;
        let allowance = if recalled.is_some() { resends } else { rest };
        allowance.admit(caller, now.moment)?;
        if must_prove {
            if !verifier.all_valid(&[signed.check()]) {
                return Err(self.charge_forgery(client, now.moment));
            }
            // P10: each leg has a proof of its own.
            (0..signed.weight()).for_each(|_| allowance.charge(caller, Work::Signature, now.moment));
        }
        // M3: a resend gets the same result.
        if let Some(recalled) = recalled {
            let owed = self.owed.entry(recalled.height).or_default().entry(client).or_default();
            if owed.is_empty() {
                allowance.charge(caller, Work::Proof(chain.record_count(recalled.height) as u64), now.moment);
            }
            owed.push(recalled.record);
            return Ok(());
        }
        self.queue(from, candidate, signed, admission, verifier, now).inspect_err(|_| {
            self.clients.entry(client).and_modify(|it| it.rest.charge(caller, Work::Refusal, now.moment));
        })
    }

    fn queue(
        &mut self,
        from: Origin,
        candidate: Candidate,
        signed: Transaction,
        admission: &Admission,
        verifier: &dyn Verifier,
        now: Now,
    ) -> Result<(), Refusal> {
        let Candidate { id, is_funded, has_turn } = candidate;
        if self.pool.sheds(from, &id, now.moment) {
            return Err(Refusal::Busy);
        }
        admission.admit(&signed, now.time)?;
        if self.pool.compare(&id, &signed, verifier) {
            return Err(self.charge_forgery(from.client, now.moment));
        }
        if self.disk_low {
            return Err(Refusal::Busy);
        }
        let unfunded = (!is_funded && !self.pool.contains(&id)).then(|| signed.clone());
        let shares_turn = unfunded.is_some() && !has_turn;
        if shares_turn {
            self.allowances(from.client)?.unfunded.admit(from.caller, now.moment)?;
        }
        self.pool.submit(from, id, signed, has_turn, now.moment)?;
        if shares_turn {
            self.allowances(from.client)?.unfunded.charge(from.caller, Work::Unfunded, now.moment);
        }
        // A stranger's wait would tell it of the account's credits, and take a place of the account's own fares.
        if let Some(signed) = unfunded.filter(|it| !admission.chain().would_deny(id, it)) {
            self.await_top_up(id, &signed, admission.chain(), now);
        }
        Ok(())
    }

    /// L3: whether this fare of the pool would have waited for its payer's rate under any leader.
    pub fn is_well_served(&self, id: &TransferId, now: Moment) -> bool {
        self.pool.payer(id).is_some_and(|payer| self.served.is_ample(payer, now))
    }

    /// Q9: for a transfer of the pool that cannot be paid, and is in no block. Says whether it now waits.
    pub fn await_top_up(&mut self, id: TransferId, signed: &Transaction, chain: &Chain, now: Now) -> bool {
        self.pool.hold_if(&id, now.moment, |from| self.top_ups.hold(id, signed, from, chain, now))
    }

    /// The next verified transfers of the pool. Whoever sent a forged one is told so, and pays for it.
    pub fn take(
        &mut self,
        most: usize,
        verifier: &dyn Verifier,
        now: Moment,
        out: &mut Outbox,
    ) -> Vec<(TransferId, Transaction)> {
        let (mut taken, mut left) = (Vec::new(), most);
        loop {
            let Taken { good, forged } = self.pool.take(left.min(CHECKED_TOGETHER), verifier, now);
            let all = good.iter().map(|(_, it)| it).chain(forged.iter().map(|(_, it)| &it.transfer));
            let count: usize = all.map(Transaction::weight).sum();
            taken.extend(good);
            self.turn_away_forgers(&forged, now, out);
            left = left.saturating_sub(count);
            if left == 0 || count < CHECKED_TOGETHER {
                return taken;
            }
        }
    }

    fn turn_away_forgers(&mut self, forged: &[(TransferId, Pending)], now: Moment, out: &mut Outbox) {
        for (id, pending) in forged {
            for &client in &pending.waiters {
                out.reply(client, Reply::NotTaken { id: *id, why: self.charge_forgery(client, now) });
            }
        }
        let is_barred = |&client: &ClientId| self.forgers.bars(client, now);
        if forged.iter().flat_map(|(_, pending)| &pending.waiters).any(is_barred) {
            let dropped = self.pool.drop_unchecked(is_barred);
            dropped.iter().for_each(|(id, pending)| turn_away(*id, pending, Refusal::Limited(Limit::Caller), out));
        }
    }

    fn charge_forgery(&mut self, client: ClientId, now: Moment) -> Refusal {
        self.clients.entry(client).and_modify(|it| it.rest.all.charge(Work::Forgery, now));
        self.forgers.charge(client, now);
        Refusal::Invalid(Invalid::BadSignature)
    }

    /// A transfer that was taken from the pool cannot go in the next block after all.
    pub fn rejected(
        &mut self,
        id: TransferId,
        signed: Transaction,
        why: Rejected,
        chain: &Chain,
        now: Moment,
        out: &mut Outbox,
    ) {
        let why = match why {
            Rejected::Full => return self.pool.give_back(id, signed, now),
            // Unless it is final already, it is in a block that may yet be.
            Rejected::Duplicate => {
                return chain.recall(&id).into_iter().for_each(|at| self.settle(&id, at.height, at.record));
            }
            Rejected::Refused(why) => why,
            Rejected::Invalid(why) => Refusal::Invalid(why),
            _ => Refusal::Busy,
        };
        self.pool.remove(&id).inspect(|pending| turn_away(id, pending, why, out));
    }

    pub fn finalized(&mut self, block: &Executed, now: Moment) -> Paid {
        let paid = || {
            // P10: nobody waits under the ids of a debit's further legs.
            let mut last = None;
            block
                .settlements()
                .filter(move |it| it.outcome.is_success() && last.replace(it.position) != Some(it.position))
        };
        let is_brought = |id| !self.pool.waiters(id).is_empty() && !self.is_well_served(id, now);
        let brought = paid().filter(|it| is_brought(&it.id)).count();
        let of_busy_payers = self.served.finalized(block, now);
        if !self.pool.is_empty() {
            let genuine = LazyCell::new(|| transfers_by_signature(block));
            for (record, Settlement { id, .. }) in (0..).zip(block.settlements()) {
                // M5: as with a resend, the receipt is not for one who merely knows what the transfer says.
                let executed = |copy: &Transaction| genuine.get(&copy.signature().0).and_then(|it| it.transaction());
                if self.pool.unverified(id).is_some_and(|copy| executed(copy).as_ref() != Some(copy)) {
                    self.pool.remove(id);
                }
                self.settle(id, block.id().height, record);
            }
        }
        let all = paid().count();
        Paid { all, brought, others: all.saturating_sub(brought + of_busy_payers) }
    }

    fn settle(&mut self, id: &TransferId, height: Height, record: u32) {
        for client in self.pool.remove(id).into_iter().flat_map(|pending| pending.waiters) {
            self.owed.entry(height).or_default().entry(client).or_default().push(record);
        }
    }

    /// M5: sends what is owed.
    pub fn send_receipts(&mut self, chain: &Chain, out: &mut Outbox) {
        for (height, mut owed) in std::mem::take(&mut self.owed) {
            owed.retain(|client, _| self.clients.contains_key(client));
            if owed.is_empty() || height < chain.first_remembered() {
                continue;
            }
            owed.values_mut().for_each(|records| *records = chain.with_legs(height, records));
            // Proving hashes the block's records again, so it is done once for all clients.
            let records = Vec::from_iter(owed.values().flatten().copied());
            let (anchor, mut proven) = (Box::new(chain.anchor(height)), chain.prove(height, &records).into_iter());
            for (client, records) in owed {
                let settlements = Vec::from_iter(proven.by_ref().take(records.len()));
                out.reply(client, Reply::Settled { anchor: anchor.clone(), settlements });
            }
        }
    }

    pub fn sweep(&mut self, now: Moment, out: &mut Outbox) {
        self.clients.values_mut().for_each(|it| it.sweep(now));
        self.forgers.sweep(|client| self.clients.contains_key(client), now);
        self.pool.sweep(now).iter().for_each(|(id, pending)| turn_away(*id, pending, Refusal::Busy, out));
    }
}

fn transfers_by_signature(block: &Executed) -> BTreeMap<[u8; 64], &Entry> {
    let entries = block.block().into_iter().flat_map(|block| &block.body.entries);
    let signed = entries.filter_map(|entry| match entry {
        Entry::Transfer(it) => Some((it.signature.0, entry)),
        Entry::Operation(it) => Some((it.signature.0, entry)),
        _ => None,
    });
    signed.collect()
}

fn turn_away(id: TransferId, pending: &Pending, why: Refusal, out: &mut Outbox) {
    pending.waiters.iter().for_each(|&client| out.reply(client, Reply::NotTaken { id, why }));
}

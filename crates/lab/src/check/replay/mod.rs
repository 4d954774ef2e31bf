//! The money, done again by hand: a table of balances and a loop over a shard's final blocks.
//!
//! Shards are replayed apart and at once. Each takes its credits from the slices in its own blocks, and `money`
//! afterwards holds those against what the senders' replays debited. Governance is not replayed: it holds no money, and
//! what it tells a shard is taken from that shard's blocks, once it is proven against a final header.

mod payments;

pub use payments::malformed;

use super::certificates::Judge;
use super::claims::{Claim, Replayed, Source};
use super::departures::{Departures, leaving};
use super::executions::Execution;
use super::handovers::Owed;
use super::holdings::Holdings;
use super::keys::Table;
use super::logs::{self, FinalLog};
use super::memory::Memory;
use super::once::Keyed;
use super::{About, Findings, Promise, opening};
use crate::record::Record;
use anyhow::Result;
use protocol::merkle::Frontier;
use protocol::{
    AccountCopy, Address, Amount, Authorization, Block, Bucket, Change, Credit, CreditRoute, Entry, Generation, Height,
    NetworkId, Order, Parcel, Route, Rules, Run, Settlement, ShardId, Slice, StreamEntry, Time, TransferId,
};
use rayon::prelude::*;
use std::collections::{HashMap, HashSet};

/// What is kept of one shard's replay.
pub struct Replay {
    pub shard: ShardId,
    pub executions: Vec<Execution>,
    pub operations: u64,
    /// I1, I4: the keyed operations and refunds that succeeded or were repeats.
    pub keyed: Vec<Keyed>,
    /// Its streams, by the receiver's slot and then by position.
    pub sent: Vec<Vec<Crossing>>,
    /// What it applied, by the sender's slot and then by position, each with the sender's height that vouched for it.
    pub landed: Vec<Vec<(Crossing, Height)>>,
    pub claims: Vec<Claim>,
    /// The accounts that the audit did not look at after their last change.
    pub unaudited: Vec<Address>,
    /// G2: the credits that came after their bucket had left, by sender and position, and the same for where they went.
    pub forwarded: HashMap<(ShardId, u64), (ShardId, u64)>,
    /// The buckets that it was handed: at which heights, and in which generations.
    pub acquired: HashMap<Bucket, Vec<(Height, Generation)>>,
    /// The results that it was handed or has attested anew (M3), with the height that attests each.
    pub inherited: HashSet<(TransferId, Height)>,
}

/// A credit or a parcel, as it leaves or enters a shard.
#[derive(Clone, Copy)]
pub struct Crossing {
    pub height: Height,
    pub amount: Amount,
    /// A credit's payee: its bucket, and enough of its address to tell a mistake, at a quarter of the memory.
    pub payee: Option<(Bucket, [u8; 4])>,
}

impl Crossing {
    fn of_credit(height: Height, credit: &Credit) -> Self {
        let payee = (credit.payee.bucket(), std::array::from_fn(|index| credit.payee.0.0[index]));
        Self { height, amount: credit.amount, payee: Some(payee) }
    }

    fn of_parcel(height: Height, parcel: &Parcel) -> Self {
        Self { height, amount: parcel.value(), payee: None }
    }
}

/// Every shard's replay, in the order of their slots.
pub fn all(
    record: &Record,
    logs: &[FinalLog],
    opening: &opening::Balances,
    claims: Vec<Vec<Claim>>,
    judge: &Judge,
    findings: &Findings,
) -> Result<Vec<Replay>> {
    let genesis = &record.setup.genesis;
    let replay_one = |(log, claims): (&FinalLog, Vec<Claim>)| {
        let replay = Replay {
            shard: log.shard,
            executions: Vec::new(),
            operations: 0,
            keyed: Vec::new(),
            sent: vec![Vec::new(); logs.len()],
            landed: vec![Vec::new(); logs.len()],
            claims,
            unaudited: Vec::new(),
            forwarded: HashMap::new(),
            acquired: HashMap::new(),
            inherited: HashSet::new(),
        };
        let mut books = Books {
            replay,
            network: genesis.network,
            rules: genesis.rules(),
            holdings: Holdings::new(log.shard, genesis.directory.placement.clone(), opening),
            arriving: HashMap::new(),
            arriving_records: HashMap::new(),
            copies: Default::default(),
            table: Table::default(),
            first_rules: genesis.rules(),
            memories: Vec::new(),
            memory: Memory::default(),
            departures: Departures::default(),
            governance_cursors: HashMap::new(),
            height: Height(0),
            time: genesis.time,
            genesis_time: genesis.time,
            began: record.setup.began,
            records: Frontier::default(),
            claims_passed: 0,
            logs,
            judge,
            findings,
        };
        record.log(log.shard, |run| run.blocks.iter().for_each(|block| books.block(block)))?;
        Ok(Replay { unaudited: books.holdings.unaudited(), ..books.replay })
    };
    logs.par_iter().zip(claims).with_max_len(1).map(replay_one).collect()
}

struct Books<'a> {
    replay: Replay,
    network: NetworkId,
    rules: Rules,
    began: Option<Time>,
    holdings: Holdings<'a>,
    /// By sender: the accounts whose title has not come yet.
    arriving: HashMap<ShardId, Vec<(Address, Amount)>>,
    arriving_records: HashMap<ShardId, Vec<(Address, Vec<Authorization>)>>,
    copies: std::collections::BTreeMap<protocol::Address, AccountCopy>,
    table: Table,
    first_rules: Rules,
    /// The results that came with buckets.
    memories: Vec<Settlement>,
    memory: Memory<Settlement>,
    departures: Departures,
    /// By sender, for the streams to and from governance.
    governance_cursors: HashMap<ShardId, u64>,
    // Of the block in hand.
    height: Height,
    time: Time,
    genesis_time: Time,
    records: Frontier,
    claims_passed: usize,
    logs: &'a [FinalLog],
    judge: &'a Judge,
    findings: &'a Findings,
}

impl Books<'_> {
    fn block(&mut self, block: &Block) {
        if block.header.height <= self.height {
            return;
        }
        (self.height, self.time, self.records) = (block.header.height, block.header.time, Frontier::default());
        self.memory.begin_block(self.time, self.genesis_time);
        let parents_rules = self.rules;
        for (index, entry) in (0..).zip(&block.body.entries) {
            match entry {
                Entry::Transfer(signed) => self.transfer(signed, index),
                Entry::Operation(signed) => {
                    if let due = super::keys::rules_for(&signed.operation)
                        && parents_rules < due
                    {
                        self.violation(Promise::Money, format!("entry {index} is an operation, before rules {due}"));
                    }
                    self.operation(signed, index);
                }
                Entry::Slice(slice) => self.slice(slice),
                Entry::Rejoin(_) | Entry::Command(_) | Entry::Health(_) | Entry::Successions(_) | Entry::Preview(_) => {
                }
            }
        }
        self.sweep();
        self.advance_departures();
        for settlement in self.memory.end_block() {
            self.records.push(protocol::Record::Settlement(settlement).hash());
            self.replay.inherited.insert((settlement.id, self.height));
        }
        if self.records.root() != block.header.records {
            self.violation(Promise::Money, "it certifies other outcomes or balances than its entries give".into());
        }
        self.answer_claims();
    }

    fn record(&mut self, settlement: Settlement) {
        self.records.push(protocol::Record::Settlement(settlement).hash());
        self.memory.note(settlement.expiry, settlement);
    }

    /// X1.
    fn send(&mut self, credit: Credit) -> CreditRoute {
        let Route { shard, generation } = self.holdings.route(credit.payee.bucket());
        if shard == self.replay.shard {
            self.credit(&credit);
            return CreditRoute { shard, position: None, generation };
        }
        CreditRoute { shard, position: Some(self.append(shard, Crossing::of_credit(self.height, &credit))), generation }
    }

    /// Returns its position in the stream.
    fn append(&mut self, to: ShardId, crossing: Crossing) -> u64 {
        let Some(stream) = self.replay.sent.get_mut(to.slot()) else {
            self.findings.void(format!("shard {} sends to shard {to}, of which there is no log", self.replay.shard));
            return 0;
        };
        stream.push(crossing);
        stream.len() as u64 - 1
    }

    /// X2: only what follows the cursor counts.
    fn slice(&mut self, slice: &Slice) {
        let (from, to, span) = (slice.sender(), self.replay.shard, slice.span());
        self.departures.note(slice);
        let is_governance = from == ShardId::GOVERNANCE || to == ShardId::GOVERNANCE;
        let cursor = match self.replay.landed.get(from.slot()) {
            Some(_) if is_governance => self.governance_cursors.get(&from).copied().unwrap_or(0),
            Some(landed) => landed.len() as u64,
            None => {
                return self
                    .violation(Promise::Money, format!("it takes a slice from shard {from}, which does not exist"));
            }
        };
        if span.end <= cursor || span.is_empty() {
            return;
        }
        let about = About::Stream { from, to, position: cursor };
        if span.start > cursor {
            let seen = format!("block {} passes over it, to entry {}", self.height, span.start);
            return self.findings.violation(Promise::Money, about, seen);
        }
        if let Err(flaw) = logs::place_attested(self.logs, &slice.source, self.judge) {
            flaw.report(Promise::Money, about, self.findings);
        }
        if is_governance {
            self.governance_cursors.insert(from, span.end);
            if !is_proven(slice, to) {
                self.findings.violation(Promise::Money, about, "it is not in the stream that its sender certifies");
            }
        }
        for (position, entry) in span.zip(&slice.entries).filter(|&(position, _)| position >= cursor) {
            if self.rules < Rules::V7 && entry.rules() >= Rules::V7 && !self.holdings.is_empty() {
                self.table.date_fingerprints(None, self.first_rules, self.time);
            }
            self.rules = self.rules.max(entry.rules());
            let crossing = match entry {
                StreamEntry::Credit(credit) if !is_governance => self.receive_credit(credit, (from, position)),
                StreamEntry::Parcel(parcel) if !is_governance => self.receive_parcel(parcel, from),
                _ => {
                    self.heed(entry, from);
                    continue;
                }
            };
            self.replay.landed[from.slot()].push((crossing, slice.source.header.height));
        }
    }

    /// G2: one that comes after its bucket has left follows it.
    fn receive_credit(&mut self, credit: &Credit, came_as: (ShardId, u64)) -> Crossing {
        let (crossing, bucket) = (Crossing::of_credit(self.height, credit), credit.payee.bucket());
        if self.holdings.has_handed_over(bucket) {
            let owner = self.holdings.route(bucket).shard;
            let position = self.append(owner, crossing);
            self.replay.forwarded.insert(came_as, (owner, position));
        } else {
            self.credit(credit);
        }
        crossing
    }

    fn credit(&mut self, credit: &Credit) {
        match self.holdings.balance(&credit.payee).map(|balance| balance.checked_add(credit.amount)) {
            Some(Some(balance)) => self.holdings.set_balance(credit.payee, balance),
            Some(None) => self.violation(Promise::Money, format!("it gives {:?} more than the supply", credit.payee)),
            None => self.violation(Promise::Money, format!("it credits {:?}, which another shard holds", credit.payee)),
        }
    }

    /// An entry that carries no money.
    fn heed(&mut self, entry: &StreamEntry, from: ShardId) {
        let is_word_of_governance = from == ShardId::GOVERNANCE;
        match entry {
            StreamEntry::Change(change) if is_word_of_governance => match &**change {
                Change::Whole(directory) => self.holdings.placement.clone_from(&directory.placement),
                Change::Routes(routes) => {
                    routes.iter().for_each(|&(run, route)| self.holdings.placement.set(run, route))
                }
                Change::Flushed { settled, .. } => settled.iter().for_each(|&run| self.holdings.settle(run)),
                _ => {}
            },
            StreamEntry::Order(order) if is_word_of_governance => match **order {
                Order::HandOver { run, to } => self.hand_over(run, to, &[]),
                Order::HandOverInBatches { run, to, batch } => {
                    let size = |bucket| {
                        self.holdings
                            .contents(bucket)
                            .map_or((0, 0, 0), |it| (it.accounts.len(), it.records.values().map(Vec::len).sum(), 0))
                    };
                    let (leaving, first) = (leaving(run, batch, self.rules, &self.table, size), size(run.first));
                    self.departures.begin(leaving, to, batch, &self.table, self.rules, (first.0, first.1))
                }
                _ => {}
            },
            StreamEntry::Confirmation(_) if self.replay.shard == ShardId::GOVERNANCE => {}
            _ => self.violation(Promise::Money, format!("it takes from shard {from} what that shard may not send")),
        }
    }

    fn advance_departures(&mut self) {
        let (mut pending, parcel) = (
            std::mem::take(&mut self.departures.pending),
            Crossing { height: self.height, amount: Amount::ZERO, payee: None },
        );
        for departure in &mut pending {
            let copies = departure.copied.as_mut().map(|it| it.refresh(&self.contents(departure.run.first)));
            departure.positions.extend(copies.iter().flatten().map(|_| self.append(departure.to, parcel)));
        }
        for mut departure in pending {
            let (bucket, may_send) = (departure.run.first, !self.departures.must_wait(&departure, self.rules));
            if may_send && let Some(copies) = departure.next_copies(|| self.contents(bucket)) {
                departure.sent_at(copies.iter().map(|_| self.append(departure.to, parcel)).collect());
            } else if may_send {
                let batch = departure.next_batch(&self.memory, &mut self.table, |it| (it.id, it.bucket, it.position));
                if batch.is_last {
                    self.hand_over(departure.run, departure.to, &departure.positions);
                    continue;
                }
                departure.sent_at(
                    (0..batch.rows.len() + batch.parcels.len()).map(|_| self.append(departure.to, parcel)).collect(),
                );
            }
            self.departures.pending.push(departure);
        }
    }

    fn contents(&self, bucket: Bucket) -> super::copies::Contents {
        let held = self.holdings.contents(bucket);
        super::copies::contents(held.iter().flat_map(|held| {
            let records = |address| held.records.get(&address).cloned().unwrap_or_default();
            held.accounts.iter().map(move |(&address, &balance)| AccountCopy {
                address,
                balance,
                records: records(address),
            })
        }))
    }

    /// G2. Rows, settlements and copies have gone `ahead` at those positions.
    fn hand_over(&mut self, run: Run, to: ShardId, ahead: &[u64]) {
        let (from, buckets) = (self.replay.shard, self.holdings.release(run, to));
        let (Some(receiver), false) = (self.logs.get(to.slot()), buckets.is_empty()) else {
            return self.violation(Promise::Money, format!("it is to hand {run} over to shard {to}, and cannot"));
        };
        let known = self.replay.executions.iter().map(|execution| &execution.settlement).chain(&self.memories);
        let settlements = known.filter(|it| buckets.contains_key(&it.bucket)).map(|it| (it.id, *it)).collect();
        let position = self.replay.sent[to.slot()].len() as u64;
        let parcels = receiver.arrivals.handover(from, position);
        let all = Vec::from_iter(receiver.arrivals.ahead(from, ahead).chain(parcels.iter().copied()));
        let (rows, swept) = (self.table.give_up(run), self.table.swept);
        for fault in (Owed { buckets, settlements, rows, swept }).faults(&all) {
            let seen = format!("block {} hands over {run}, and {fault}", self.height);
            self.findings.violation(Promise::Money, About::Stream { from, to, position }, seen);
        }
        for parcel in parcels {
            self.append(to, Crossing::of_parcel(self.height, parcel));
        }
    }

    /// The sender's replay answers for what is in it.
    fn receive_parcel(&mut self, parcel: &Parcel, from: ShardId) -> Crossing {
        match parcel {
            Parcel::Accounts(accounts) => self.arriving.entry(from).or_default().extend(accounts),
            Parcel::Authorizations(of) => self.arriving_records.entry(from).or_default().extend_from_slice(of),
            Parcel::Fingerprints(_) => {}
            Parcel::Copies(copies) => self.copies.extend(copies.iter().map(|it| (it.address, it.clone()))),
            Parcel::Claim(bucket, _) => {
                let claimed = self.copies.extract_if(.., |address, _| address.bucket() == *bucket);
                for AccountCopy { address, balance, records } in
                    claimed.map(|it| it.1).filter(|it| it.balance > Amount::ZERO)
                {
                    self.arriving.entry(from).or_default().push((address, balance));
                    self.arriving_records
                        .entry(from)
                        .or_default()
                        .extend((!records.is_empty()).then_some((address, records)));
                }
            }
            Parcel::Rows { rows, swept } => {
                self.table.receive(rows, *swept).unwrap_or_else(|seen| self.violation(Promise::OneOutcome, seen));
            }
            Parcel::Memory(settlements) => {
                settlements.iter().for_each(|&it| self.record(it));
                self.replay.inherited.extend(settlements.iter().map(|it| (it.id, self.height)));
                self.memories.extend(settlements);
            }
            Parcel::Title { buckets, steady_time, fingerprints_since, .. } => {
                if self.rules >= Rules::V7 {
                    self.table.date_fingerprints(*fingerprints_since, self.first_rules, self.time);
                }
                self.memory.follow(*steady_time);
                for (bucket, owners) in buckets {
                    self.replay.acquired.entry(*bucket).or_default().push((self.height, owners.generation));
                    if !self.holdings.acquire(*bucket, owners.clone()) {
                        self.violation(Promise::Money, format!("it takes over bucket {bucket}, which it has already"));
                    }
                }
                for (payee, amount) in self.arriving.remove(&from).unwrap_or_default() {
                    self.credit(&Credit { payee, amount });
                }
                for (account, records) in self.arriving_records.remove(&from).unwrap_or_default() {
                    self.holdings.set_records(account, records);
                }
            }
        }
        Crossing::of_parcel(self.height, parcel)
    }

    fn answer_claims(&mut self) {
        while let Some(claim) = self.replay.claims.get(self.claims_passed).filter(|claim| claim.height <= self.height) {
            let (account, is_audit) = (claim.account, claim.source == Source::Audit);
            let records = self.holdings.records(&account);
            let has_those_records = claim.records == records.first().map(|_| Authorization::digest(&records));
            let held = |balance| Replayed::Held { balance, has_those_records };
            self.replay.claims[self.claims_passed].replayed =
                self.holdings.balance(&account).map_or(Replayed::NotHeld, held);
            if is_audit {
                self.holdings.note_audit(&account);
            }
            self.claims_passed += 1;
        }
    }

    fn balance(&self, account: &Address) -> Amount {
        self.holdings.balance(account).unwrap_or_default()
    }

    fn violation(&self, promise: Promise, seen: String) {
        self.findings.violation(promise, About::Block { shard: self.replay.shard, height: self.height }, seen);
    }
}

/// Whether its entries are those that its header certifies of the stream to `receiver`.
fn is_proven(slice: &Slice, receiver: ShardId) -> bool {
    let leaves: Vec<_> = slice.entries.iter().map(StreamEntry::hash).collect();
    slice.link.peer == receiver
        && slice.link_proof.verify(&[slice.link.hash()], &slice.source.header.links).is_ok()
        && slice.entries_proof.verify(&leaves, &slice.link.stream).is_ok()
}

//! What the final logs must have done to the money, worked out with none of the ledger's code. Here a transfer executes
//! once, a credit lands once and an account has one owner by construction; the checkers hold validators and clients to
//! these books. Only what governance has ordered is taken on its word.

mod moves;
mod orders;
mod payments;
mod rows;

use super::{Verdict, ensure};
use crate::check::departures::Departures;
use crate::check::keys::Promises;
use crate::check::memory::Memory;
use crate::sim::cast::Cast;
use crate::sim::memo::Memo;
use protocol::{Address, Amount, Block, Change, Credit, Entry, Genesis, Header, Height, Order};
use protocol::{Authorization, Bucket, Day, Denial, Outcome, PayerBalance, Row, Rules};
use protocol::{Parcel, Position, Route, Run, ShardId, Slice, StreamEntry, Time, TransferId, Verifier};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct Books {
    genesis: Arc<Genesis>,
    verifier: Arc<Memo>,
    accounts: BTreeMap<Address, Account>,
    /// Where each shard believes an account to be, if that is not where the genesis put it.
    hearsay: BTreeMap<(ShardId, Address), Route>,
    /// U4: of the shards that have applied a stream's entry.
    rules: BTreeMap<ShardId, Rules>,
    fates: BTreeMap<TransferId, Fate>,
    orders: orders::Orders,
    shelves: BTreeMap<ShardId, rows::Shelf>,
    pub promises: Promises,
    memories: BTreeMap<ShardId, Memory<TransferId>>,
    departures: BTreeMap<ShardId, Departures>,
    /// By sender and receiver.
    streams: BTreeMap<(ShardId, ShardId), Stream>,
}

struct Account {
    bucket: Bucket,
    /// The last may not have the title yet.
    owners: Vec<ShardId>,
    /// Its one life, through all its owners. An index into it is a stage.
    life: Vec<Holding>,
}

#[derive(Clone)]
struct Holding {
    shard: ShardId,
    from: Height,
    /// None once it is handed over.
    balance: Option<Amount>,
    records: Arc<[Authorization]>,
}

#[derive(Clone, Copy, Debug)]
pub struct Fate {
    pub position: Position,
    /// One of M4's words, `done`, or why it was denied.
    pub outcome: &'static str,
    pub denial: Option<Denial>,
    pub balance: PayerBalance,
    /// The shard to which the credit was sent, and its place in that stream. None if it was applied at once.
    pub credit: Option<(ShardId, u64)>,
    /// The stage of the payer's life that it left.
    pub debited: usize,
    /// The stage of the payee's life that it began, once it has landed.
    pub credited: Option<usize>,
    /// How often an old owner has sent its credit on.
    pub forwardings: u32,
    pub payer: Address,
    pub payee: Address,
    expiry: Time,
}

#[derive(Default)]
pub struct Stream {
    /// Each with the sender's height. Empty for governance's streams, which carry no money.
    pub sent: Vec<(Height, Item)>,
    /// The receiver's height for each that it has applied.
    pub landed: Vec<Height>,
}

#[derive(Clone, Debug)]
pub enum Item {
    Credit(Credit, TransferId),
    Accounts(BTreeMap<Address, Amount>),
    Authorizations(Vec<(Address, Vec<Authorization>)>),
    Copies(Vec<protocol::AccountCopy>),
    Claim(protocol::Bucket, Amount),
    /// How many each of its lists has.
    Fingerprints(Vec<(protocol::Bucket, usize)>),
    /// With how far their sender has swept.
    Rows(Vec<Row>, Day),
    /// So many of these.
    Memory(usize, Arc<BTreeSet<TransferId>>),
    /// With the expiries of the transfers that have run, and are in no `Memory`.
    Title(Run, BTreeSet<Time>, Time, BTreeMap<Address, Amount>),
}

impl Item {
    pub fn value(&self) -> u128 {
        match self {
            Self::Credit(credit, _) => credit.amount.0.into(),
            Self::Accounts(balances) => balances.values().map(|balance| u128::from(balance.0)).sum(),
            Self::Claim(_, value) => value.0.into(),
            Self::Copies(_)
            | Self::Authorizations(_)
            | Self::Fingerprints(_)
            | Self::Rows(..)
            | Self::Memory(..)
            | Self::Title(..) => 0,
        }
    }
}

impl Books {
    pub fn new(cast: &Cast, verifier: Arc<Memo>) -> Self {
        let open = |number| {
            let (address, balance) = (cast.address(number), Some(cast.accounts[number].1));
            let shard = cast.genesis.directory.shard_of(&address);
            let records = cast.card(number).into_iter().collect();
            (
                address,
                Account {
                    bucket: address.bucket(),
                    owners: vec![shard],
                    life: vec![Holding { shard, from: Height(0), balance, records }],
                },
            )
        };
        let (accounts, (hearsay, rules, fates, memories, departures, streams)) =
            ((0..cast.accounts.len()).map(open).collect(), Default::default());
        let mut books = Self {
            genesis: cast.genesis.clone(),
            verifier,
            accounts,
            hearsay,
            rules,
            fates,
            memories,
            departures,
            streams,
            orders: Default::default(),
            shelves: Default::default(),
            promises: Default::default(),
        };
        let (placement, carried) = (&cast.genesis.directory.placement, &cast.carried);
        for row in carried.rows.iter().copied().chain(carried.gaps.iter().map(|&it| Row::gap(it, carried.opened))) {
            books.promises.carry(&row);
            books.shelf(placement.route(row.bucket()).shard).table.insert(row).expect("they are distinct");
        }
        for shard in cast.genesis.directory.shards().filter(|&it| it != ShardId::GOVERNANCE) {
            let shelf = books.shelf(shard);
            (shelf.buckets, shelf.table.swept) = (placement.buckets_of(shard).count(), carried.swept);
            shelf.note(Height(0));
        }
        books
    }

    /// Oldest first. The last holds the account, or is about to.
    pub fn owners(&self, account: &Address) -> &[ShardId] {
        &self.accounts[account].owners
    }

    pub fn accounts(&self) -> impl Iterator<Item = &Address> {
        self.accounts.keys()
    }

    /// Its stage and balance at that height of that shard. None unless the shard served it then.
    pub fn holding(&self, account: &Address, shard: ShardId, at: Height) -> Option<(usize, Amount)> {
        let life = &self.accounts.get(account)?.life;
        let stage = life.iter().rposition(|holding| holding.shard == shard && holding.from <= at)?;
        Some((stage, life[stage].balance?))
    }

    /// Its authorizations at a stage of its life. One that is yet to come means the latest.
    pub fn records(&self, account: &Address, stage: usize) -> &[Authorization] {
        let life = &self.accounts[account].life;
        &life[stage.min(life.len() - 1)].records
    }

    pub fn fate(&self, id: &TransferId) -> Option<&Fate> {
        self.fates.get(id)
    }

    /// The fate of each paying leg of a paid debit, and otherwise the only one.
    pub fn legs(&self, id: TransferId) -> impl Iterator<Item = (&TransferId, &Fate)> {
        (0..).map_while(move |leg| self.fates.get_key_value(&id.of_leg(leg)))
    }

    pub fn fates(&self) -> impl ExactSizeIterator<Item = &Fate> {
        self.fates.values()
    }

    pub fn memories(&self) -> impl Iterator<Item = &Memory<TransferId>> {
        self.memories.values()
    }

    /// The paid transfers that an account's balance reflects at a stage of its life.
    pub fn reflected_in(&self, account: Address, stage: usize) -> impl Iterator<Item = (&TransferId, &Fate)> {
        self.fates.iter().filter(move |(_, fate)| {
            let is_debited = fate.payer == account && fate.outcome == "paid" && fate.debited <= stage;
            is_debited || fate.payee == account && fate.credited.is_some_and(|credited| credited <= stage)
        })
    }

    /// The other party to the transfer that last changed an account's balance.
    pub fn last_counterparty(&self, account: Address) -> Option<Address> {
        let stage_and_party = |(_, fate): (_, &Fate)| match fate.payer == account {
            true => (Some(fate.debited), fate.payee),
            false => (fate.credited, fate.payer),
        };
        self.reflected_in(account, usize::MAX).map(stage_and_party).max().map(|(_, party)| party)
    }

    pub fn stream(&self, from: ShardId, to: ShardId) -> &Stream {
        static UNUSED: Stream = Stream { sent: Vec::new(), landed: Vec::new() };
        self.streams.get(&(from, to)).unwrap_or(&UNUSED)
    }

    /// All that any shard has sent.
    pub fn items(&self) -> impl Iterator<Item = &Item> {
        self.streams.values().flat_map(|it| &it.sent).map(|(_, item)| item)
    }

    /// The sender and receiver of a credit or a parcel that is still on its way.
    pub fn in_flight(&self) -> Option<(ShardId, ShardId)> {
        self.streams.iter().find(|(_, stream)| stream.sent.len() > stream.landed.len()).map(|(&ends, _)| ends)
    }

    pub fn holds_forgery(&self, block: &Block) -> bool {
        block.body.entries.iter().filter_map(Entry::transaction).any(|it| !self.verifier.all_valid(&[it.check()]))
    }

    /// The next final block of its shard.
    pub fn enter(&mut self, block: &Block) -> Verdict {
        let (genesis_time, parents_rules) = (self.genesis.time, self.rules(block.header.shard));
        self.memory(&block.header).begin_block(block.header.time, genesis_time);
        self.promises.pass(block.header.time);
        (0..).zip(&block.body.entries).try_for_each(|(index, entry)| match entry {
            Entry::Transfer(signed) => self.settle(signed, &block.header, index),
            Entry::Operation(signed)
                if let due = crate::check::keys::rules_for(&signed.operation)
                    && parents_rules < due =>
            {
                Err(format!("a block holds an operation before rules {due}"))
            }
            Entry::Operation(signed) => self.operate(signed, &block.header, index),
            Entry::Slice(slice) => self.land(slice, &block.header),
            Entry::Rejoin(_) | Entry::Command(_) | Entry::Health(_) | Entry::Successions(_) | Entry::Preview(_) => {
                Ok(())
            }
        })?;
        self.sweep(&block.header);
        self.advance_departures(&block.header)?;
        self.shelf(block.header.shard).note(block.header.height);
        self.memory(&block.header).end_block();
        Ok(())
    }

    pub fn rules(&self, shard: ShardId) -> Rules {
        self.rules.get(&shard).copied().unwrap_or(self.genesis.rules())
    }

    fn memory(&mut self, header: &Header) -> &mut Memory<TransferId> {
        self.memories.entry(header.shard).or_default()
    }

    /// Returns the stage that this begins.
    pub fn set(&mut self, account: &Address, shard: ShardId, from: Height, balance: Option<Amount>) -> usize {
        let life = &mut self.accounts.get_mut(account).expect("only the cast is paid").life;
        life.push(Holding { shard, from, balance, records: life[life.len() - 1].records.clone() });
        life.len() - 1
    }

    pub fn set_records(&mut self, account: &Address, at: &Header, records: Vec<Authorization>) {
        let life = &mut self.accounts.get_mut(account).expect("only the cast has records").life;
        life.push(Holding { from: at.height, records: records.into(), ..life[life.len() - 1] });
    }

    /// Applies a credit or sends it on. Returns a [`Fate`]'s `credit` or its `credited`.
    fn deliver(&mut self, credit: Credit, id: TransferId, at: &Header) -> (Option<(ShardId, u64)>, Option<usize>) {
        match self.holding(&credit.payee, at.shard, at.height) {
            Some((_, before)) => {
                (None, Some(self.set(&credit.payee, at.shard, at.height, before.checked_add(credit.amount))))
            }
            None => {
                let to = self.route(at.shard, credit.payee).shard;
                (Some((to, self.send(Item::Credit(credit, id), at, to))), None)
            }
        }
    }

    fn route(&self, shard: ShardId, account: Address) -> Route {
        let at_genesis = || self.genesis.directory.placement.route(account.bucket());
        self.hearsay.get(&(shard, account)).copied().unwrap_or_else(at_genesis)
    }

    fn tell(&mut self, shard: ShardId, run: Run, route: Route) {
        for &account in self.accounts.keys().filter(|account| run.contains(account.bucket())) {
            if route.generation > self.route(shard, account).generation {
                self.hearsay.insert((shard, account), route);
            }
        }
    }

    fn send(&mut self, item: Item, from: &Header, to: ShardId) -> u64 {
        let stream = self.streams.entry((from.shard, to)).or_default();
        stream.sent.push((from.height, item));
        stream.sent.len() as u64 - 1
    }

    fn land(&mut self, slice: &Slice, header: &Header) -> Verdict {
        let from = slice.sender();
        self.departures.entry(header.shard).or_default().note(slice);
        let is_governed = [from, header.shard].contains(&ShardId::GOVERNANCE);
        ensure(!is_governed || slice.link.sent_value == 0, || "money passes through governance".into())?;
        for (position, entry) in slice.span().zip(&slice.entries) {
            let (stream, at) = (self.streams.entry((from, header.shard)).or_default(), position as usize);
            ensure(at <= stream.landed.len(), || format!("a slice from {from:?} skips entries"))?;
            let (is_new, item) = (at == stream.landed.len(), stream.sent.get(at).map(|(_, item)| item.clone()));
            stream.landed.extend(is_new.then_some(header.height));
            let is_due = is_governed || item.as_ref().is_some_and(|item| self.matches(entry, item));
            ensure(is_due, || format!("{entry:?} is at {at} from {from:?}, where the books have {item:?}"))?;
            self.raise_rules(entry.rules(), header);
            match item {
                _ if !is_new => {}
                Some(item) => self.take_in(entry, item, header)?,
                None => self.obey(entry, header)?,
            }
        }
        Ok(())
    }

    fn raise_rules(&mut self, rules: Rules, at: &Header) {
        let (before, at_genesis) = (self.rules(at.shard), self.genesis.rules());
        self.rules.insert(at.shard, before.max(rules));
        if before < Rules::V7 && rules >= Rules::V7 && self.shelf(at.shard).buckets > 0 {
            self.shelf(at.shard).table.date_fingerprints(None, at_genesis, at.time);
        }
    }

    fn matches(&self, entry: &StreamEntry, item: &Item) -> bool {
        let StreamEntry::Parcel(parcel) = entry else {
            return matches!((entry, item), (StreamEntry::Credit(found), Item::Credit(due, _)) if found == due);
        };
        match (&**parcel, item) {
            (Parcel::Accounts(found), Item::Accounts(due)) => {
                found.len() == due.len() && found.iter().copied().collect::<BTreeMap<_, _>>() == *due
            }
            (Parcel::Copies(found), Item::Copies(due)) => found == due,
            (Parcel::Claim(bucket, value), Item::Claim(due, due_value)) => (bucket, value) == (due, due_value),
            (Parcel::Authorizations(found), Item::Authorizations(due)) => found == due,
            (Parcel::Fingerprints(found), Item::Fingerprints(due)) => {
                found.iter().map(|(bucket, it)| (*bucket, it.count())).eq(due.iter().copied())
            }
            (Parcel::Rows { rows, swept }, Item::Rows(due, due_day)) => (rows, swept) == (due, due_day),
            (Parcel::Memory(found), Item::Memory(count, due)) => {
                let true_ones = found.iter().filter(|it| due.contains(&it.id) && self.fates[&it.id].is(it));
                found.len() == *count && true_ones.map(|it| it.id).collect::<BTreeSet<_>>().len() == *count
            }
            (Parcel::Title { closed, steady_time, buckets, .. }, Item::Title(run, forgotten, due_time, _)) => {
                steady_time == due_time
                    && forgotten.iter().all(|&expiry| closed.contains(expiry))
                    && buckets.iter().map(|(bucket, _)| *bucket).eq(run.buckets())
            }
            _ => false,
        }
    }

    fn take_in(&mut self, entry: &StreamEntry, item: Item, header: &Header) -> Verdict {
        let at_genesis = self.genesis.rules();
        match if let StreamEntry::Parcel(parcel) = entry { Some(&**parcel) } else { None } {
            Some(Parcel::Memory(settlements)) => {
                settlements.iter().for_each(|it| self.memory(header).note(it.expiry, it.id))
            }
            Some(Parcel::Title { fingerprints_since, .. }) if self.rules(header.shard) >= Rules::V7 => {
                self.shelf(header.shard).table.date_fingerprints(*fingerprints_since, at_genesis, header.time);
            }
            _ => {}
        }
        match item {
            Item::Credit(credit, id) => {
                let (sent_on, credited) = self.deliver(credit, id, header);
                let fate = self.fates.get_mut(&id).expect("a credit follows its debit");
                (fate.credited, fate.forwardings) = (credited, fate.forwardings + u32::from(sent_on.is_some()));
            }
            Item::Rows(rows, swept) => self.shelf(header.shard).table.receive(&rows, swept)?,
            Item::Title(run, _, steady_time, balances) => {
                self.shelf(header.shard).buckets += usize::from(run.len);
                self.memory(header).follow(steady_time);
                for (account, balance) in balances {
                    self.set(&account, header.shard, header.height, Some(balance));
                }
            }
            Item::Copies(_)
            | Item::Claim(..)
            | Item::Accounts(_)
            | Item::Authorizations(_)
            | Item::Fingerprints(_)
            | Item::Memory(..) => {}
        }
        Ok(())
    }

    fn obey(&mut self, entry: &StreamEntry, header: &Header) -> Verdict {
        match entry {
            StreamEntry::Order(order) if let Order::HandOver { run, to } = **order => {
                self.hand_over_at_once(run, to, header)?
            }
            StreamEntry::Order(order) if let Order::HandOverInBatches { run, to, batch } = **order => {
                self.begin_departure(run, to, batch, header)
            }
            StreamEntry::Change(change) if let Change::Routes(routes) = &**change => {
                routes.iter().for_each(|&(run, route)| self.tell(header.shard, run, route));
            }
            StreamEntry::Change(change) if let Change::Whole(directory) = &**change => {
                directory.placement.runs().for_each(|(run, route)| self.tell(header.shard, run, route));
            }
            StreamEntry::Credit(_) | StreamEntry::Parcel(_) => return Err(format!("governance passes on {entry:?}")),
            StreamEntry::Order(_) | StreamEntry::Change(_) | StreamEntry::Confirmation(_) => {}
        }
        Ok(())
    }
}

fn word(outcome: Outcome) -> &'static str {
    if let Outcome::Denied(why) = outcome { why.word() } else { outcome.word() }
}

impl Fate {
    /// I1: what it is a repeat of.
    pub fn first(&self) -> Option<TransferId> {
        let (Some(Denial::RepeatOf(start)), PayerBalance::EndOfFirst(end)) = (self.denial, self.balance) else {
            return None;
        };
        [&start[..], &end].concat().try_into().ok().map(TransferId)
    }

    pub fn is(&self, shown: &protocol::Settlement) -> bool {
        let credit = match shown.outcome {
            Outcome::Paid(route) => route.position.map(|position| (route.shard, position)),
            _ => None,
        };
        (self.position, self.outcome, self.balance, self.credit, self.expiry)
            == (shown.position, word(shown.outcome), shown.balance, credit, shown.expiry)
            && self.denial.is_none_or(|why| shown.outcome == Outcome::Denied(why))
    }
}

//! A run on real chains, kept in memory so that a test can falsify it before it is recorded.

use crate::check::{Verdict, check};
use crate::record::{Answer, Attempt, Derived, Exchange, Funding, Recorder, Setup, Stamp};
use chain::Chain;
use protocol::merkle::{Frontier, Log};
use protocol::wire::FinalRun;
use protocol::{fixtures, *};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

pub const WALLETS: u64 = 40;
pub const OPENING: u64 = 1000;

pub struct Story {
    pub setup: Setup,
    chains: Vec<Chain>,
    pub time: Time,
    nonce: u64,
    /// Of all shards, in the order in which they were made.
    pub blocks: Vec<Final>,
    /// By row.
    pub requests: Vec<(Exchange, Deed)>,
    pub closing: Vec<(FinalHeader, Address, Amount)>,
    pub closing_records: BTreeMap<Address, Vec<Authorization>>,
    /// From height 1.
    pub hashes: BTreeMap<(ShardId, Seat), Vec<Hash>>,
    pub liars: Vec<(ShardId, Seat)>,
    pub new_committees: Vec<Committee>,
    pub warrants: Vec<Warrant>,
}

#[derive(Clone)]
pub struct Final {
    pub block: Block,
    pub settlements: Vec<Settlement>,
    pub certificate: Certificate,
}

#[derive(Clone)]
pub enum Deed {
    Pay(Attempt, SignedTransfer, Told),
    Read(Address, Option<Box<Reading>>),
    /// Without a receipt, it was called invalid.
    Submit(Arc<SignedOperation>, Option<Box<OperationReceipt>>),
}

#[derive(Clone)]
pub enum Told {
    Settled(Box<Receipt>),
    Invalid,
    Unknown,
}

pub fn certify(header: &Header, kind: Kind, seats: impl IntoIterator<Item = usize>) -> Certificate {
    fixtures::certify(header.shard, Statement { kind, epoch: header.epoch, view: View(0), block: header.id() }, seats)
}

/// Fast at odd heights and by commit at even ones, so that every story has both.
fn finalize(header: &Header) -> FinalHeader {
    let (kind, seats) = if header.height.0 % 2 == 1 { (Kind::Vote, 0..7) } else { (Kind::Commit, 1..6) };
    FinalHeader { header: header.clone(), certificate: certify(header, kind, seats) }
}

impl Story {
    /// Every shard, and governance, has made one empty block.
    pub fn new(shards: usize) -> Self {
        let placement = Placement::even(shards);
        let open = |shard| {
            let shard = ShardId(shard as u16);
            let held = (0..WALLETS).map(fixtures::address).filter(|it| placement.route(it.bucket()).shard == shard);
            ledger::opening::write(&placement, shard, &held.map(|it| (it, Amount(OPENING))).collect::<Vec<_>>())
                .unwrap()
        };
        let (files, openings): (Vec<_>, Vec<_>) = (0..shards).map(open).unzip();
        let genesis = Arc::new(fixtures::genesis(openings));
        let start = |(shard, file): (_, Vec<u8>)| Chain::from_genesis(genesis.clone(), shard, &file).unwrap();
        let wallets = Derived { label: "wallet".into(), count: WALLETS, balance: Amount(OPENING) };
        let funding = Funding { derived: vec![wallets], ..Funding::default() };
        let mut story = Self {
            chains: genesis.directory.shards().zip([Vec::new()].into_iter().chain(files)).map(start).collect(),
            setup: Setup { genesis: (*genesis).clone(), funding, parts: 1, began: None },
            time: fixtures::START,
            nonce: 0,
            blocks: Vec::new(),
            requests: Vec::new(),
            closing: Vec::new(),
            closing_records: BTreeMap::new(),
            hashes: BTreeMap::new(),
            liars: Vec::new(),
            new_committees: Vec::new(),
            warrants: Vec::new(),
        };
        genesis.directory.shards().for_each(|shard| story.block(shard, []));
        story
    }

    pub fn chain(&self, shard: ShardId) -> &Chain {
        &self.chains[shard.slot()]
    }

    pub fn shard_of(&self, wallet: u64) -> ShardId {
        self.owner_of(&fixtures::address(wallet))
    }

    fn owner_of(&self, account: &Address) -> ShardId {
        self.chain(ShardId::GOVERNANCE).directory().shard_of(account)
    }

    /// The first wallets that a shard holds.
    pub fn wallets<const N: usize>(&self, shard: ShardId) -> [u64; N] {
        let mut held = (0..WALLETS).filter(|&wallet| self.shard_of(wallet) == shard);
        std::array::from_fn(|_| held.next().unwrap())
    }

    pub fn block(&mut self, shard: ShardId, entries: impl IntoIterator<Item = Entry>) {
        self.time += Duration::from_millis(20);
        let chain = &mut self.chains[shard.slot()];
        let mut draft = chain.draft(chain.tip(), self.time, Seat::new(3));
        entries.into_iter().for_each(|entry| draft.add(entry, &Zip215).unwrap());
        let executed = draft.finish();
        let executed = chain.insert(executed);
        let block = (**executed.block().unwrap()).clone();
        let certificate = finalize(&block.header).certificate;
        chain.finalize(&certificate.clone().verify(chain.committee(), &Zip215).unwrap());
        Seat::all().for_each(|seat| self.hashes.entry((shard, seat)).or_default().push(block.header.hash()));
        self.blocks.push(Final { block, settlements: executed.settlements().copied().collect(), certificate });
    }

    pub fn sign(&mut self, payer: u64, payee: u64, amount: u64) -> SignedTransfer {
        self.nonce += 1;
        let transfer = fixtures::transfer(payer, payee, amount, self.nonce).transfer;
        Transfer { expiry: self.time + DEFAULT_LIFETIME, ..transfer }.sign(&fixtures::wallet(payer))
    }

    /// In a block of its own, unknown to any client.
    pub fn execute(&mut self, transfer: &SignedTransfer) {
        let shard = self.owner_of(&transfer.transfer.payer);
        self.block(shard, [Entry::Transfer(transfer.clone())]);
    }

    /// The payer is the client. Returns the request's row, as do all that make one.
    pub fn pay(&mut self, payer: u64, payee: u64, amount: u64) -> usize {
        let transfer = self.sign(payer, payee, amount);
        self.execute(&transfer);
        self.send(payer, Attempt::First, transfer)
    }

    /// Gets the receipt of a transfer that was executed, under the certificate of its shard's tip.
    pub fn send(&mut self, client: u64, attempt: Attempt, sent: SignedTransfer) -> usize {
        let chain = self.chain(self.owner_of(&sent.transfer.payer));
        let recalled = chain.recall(&sent.transfer.id()).unwrap();
        let (settlement, proof) = chain.prove(recalled.height, &[recalled.record]).remove(0);
        let receipt =
            Receipt { transfer: sent.transfer.clone(), settlement, proof, anchor: chain.anchor(recalled.height) };
        self.request(client, Deed::Pay(attempt, sent, Told::Settled(Box::new(receipt))))
    }

    pub fn resend(&mut self, row: usize) -> usize {
        self.send(self.requests[row].0.client, Attempt::Resend, self.sent(row))
    }

    pub fn read(&mut self, client: u64, wallet: u64) -> usize {
        let account = fixtures::address(wallet);
        let reading = self.chain(self.shard_of(wallet)).read(Some(&account)).unwrap();
        self.request(client, Deed::Read(account, Some(Box::new(reading))))
    }

    pub fn request(&mut self, client: u64, deed: Deed) -> usize {
        let row = self.requests.len() as u64;
        let [asked, answered] = [1, 2].map(|step| Stamp { order: 10 * row + step, time: self.time });
        self.requests.push((Exchange { row, client, asked, answered }, deed));
        row as usize
    }

    /// Carries a stream over, if it has anything new, with `overlap` entries that were applied before.
    pub fn relay(&mut self, from: ShardId, to: ShardId, overlap: u64) {
        let receiver = self.chain(to).tip();
        let (cursor, known) = (receiver.counts(from).received, receiver.peer_committee(from).unwrap().epoch);
        if self.chain(from).tip().counts(to).sent > cursor {
            let slice =
                self.chain(from).slice(to, cursor.saturating_sub(overlap), known).map(fixtures::attested).unwrap();
            self.block(to, [Entry::Slice(Box::new(slice))]);
        }
    }

    /// Governance hears that every shard is well, and then decides on a command.
    pub fn command(&mut self, action: Action) {
        self.time += Duration::from_secs(1);
        let (network, time) = (self.setup.genesis.network, self.time);
        let report = |(shard, seat)| {
            let key = fixtures::validator_key(shard, seat);
            let observed = Observations { delay_ms: 1, accounts: 1, transfers_per_s: 1, ..fixtures::all_well(shard) };
            let health = Health {
                validator: key.public(),
                process: fixtures::PROCESS,
                time,
                directory_version: fixtures::LATEST_VERSION,
                condition: Condition::Seated(observed),
                testimony: None,
                rejoin: None,
            };
            Entry::Health(Box::new(health.sign(network, &key)))
        };
        let seats = self.setup.genesis.directory.shards().flat_map(|shard| Seat::all().map(move |seat| (shard, seat)));
        self.block(ShardId::GOVERNANCE, seats.map(report).collect::<Vec<_>>());
        let mut signed =
            SignedCommand::unsigned(self.chain(ShardId::GOVERNANCE).governance().unwrap().draft(action, Time::NEVER));
        (0..2).for_each(|operator| signed.sign(&fixtures::operator_key(operator)));
        self.block(ShardId::GOVERNANCE, [Entry::Command(Box::new(signed))]);
    }

    pub fn end_epoch(&mut self, shard: ShardId) {
        self.time += chain::REJOIN_INTERVAL;
        let (seat, committee) = (Seat::new(6), self.chain(shard).committee());
        let rejoin = Rejoin::sign(committee, seat, [7; 16], &fixtures::validator_key(shard, seat));
        self.block(shard, [Entry::Rejoin(rejoin)]);
    }

    /// Lets every credit land, and audits.
    pub fn close(&mut self) {
        let shards: Vec<_> = self.setup.genesis.directory.shards().collect();
        for (&from, &to) in shards.iter().flat_map(|from| shards.iter().map(move |to| (from, to))) {
            self.relay(from, to, 0);
        }
        self.audit();
    }

    /// Every wallet, and one that opened with nothing.
    pub fn audit(&mut self) {
        let closing = |wallet| {
            let (chain, account) = (self.chain(self.shard_of(wallet)), fixtures::address(wallet));
            (chain.final_header().unwrap().clone(), account, chain.balance(&account).unwrap())
        };
        self.closing = (0..=WALLETS).map(closing).collect();
        let ledgers = Vec::from_iter(self.chains.iter().filter_map(Chain::ledger));
        let authorized = ledgers.iter().flat_map(|ledger| ledger.authorized());
        self.closing_records = authorized.map(|(account, _, records)| (account, records.to_vec())).collect();
    }

    pub fn sent(&self, row: usize) -> SignedTransfer {
        let Deed::Pay(_, sent, _) = &self.requests[row].1 else { panic!("row {row} is no pay") };
        sent.clone()
    }

    pub fn receipt(&mut self, row: usize) -> &mut Receipt {
        let Deed::Pay(_, _, Told::Settled(receipt)) = &mut self.requests[row].1 else { panic!("no receipt in {row}") };
        receipt
    }

    pub fn reading(&mut self, row: usize) -> &mut Reading {
        let Deed::Read(_, Some(reading)) = &mut self.requests[row].1 else { panic!("no reading in {row}") };
        reading
    }

    pub fn block_at(&mut self, shard: ShardId, height: Height) -> &mut Final {
        self.blocks.iter_mut().find(|it| (it.block.header.shard, it.block.header.height) == (shard, height)).unwrap()
    }

    pub fn block_of(&mut self, row: usize) -> &mut Final {
        let position = self.receipt(row).settlement.position;
        self.block_at(position.shard, position.height)
    }

    pub fn tip(&mut self, shard: ShardId) -> &mut Final {
        self.block_at(shard, self.chain(shard).tip().id().height)
    }

    pub fn adjust_closing(&mut self, wallet: u64, by: i64) {
        let balance = &mut self.closing[wallet as usize].2;
        balance.0 = balance.0.checked_add_signed(by).unwrap();
    }

    /// Makes every hash, certificate, slice and anchor agree with the blocks as they now are, as all the validators of
    /// all the shards could together. Then only the rules of money can tell that anything is wrong.
    pub fn collude(&mut self) {
        let genesis = &self.setup.genesis;
        let mut histories: Vec<Log> =
            genesis.directory.shards().map(|it| [genesis.origin(it).hash].into_iter().collect()).collect();
        let mut redone = BTreeMap::new();
        let same_place = |redone: &BTreeMap<_, FinalHeader>, old: &Header| redone[&(old.shard, old.height)].clone();
        self.hashes.values_mut().for_each(Vec::clear);
        for Final { block: Block { header, body }, settlements, certificate } in &mut self.blocks {
            for entry in &mut body.entries {
                if let Entry::Slice(slice) = entry {
                    slice.source = fixtures::attest(&same_place(&redone, &slice.source.header).header);
                }
            }
            let history = &mut histories[header.shard.slot()];
            header.parent = history.leaf(header.height.0 - 1).unwrap();
            header.history = history.root();
            header.body = body.hash();
            header.records = Frontier::from_iter(settlements.iter().map(|&it| Record::Settlement(it).hash())).root();
            history.push(header.hash());
            let certified = finalize(header);
            *certificate = certified.certificate.clone();
            redone.insert((header.shard, header.height), certified);
            Seat::all().for_each(|seat| self.hashes.entry((header.shard, seat)).or_default().push(header.hash()));
        }
        let redo = |Anchor { certified, ancestor }: &mut Anchor| {
            *certified = same_place(&redone, &certified.header);
            if let Some((header, proof)) = ancestor {
                *header = same_place(&redone, header).header;
                *proof = histories[header.shard.slot()].prove(proof.start..proof.start + 1, proof.len);
            }
        };
        for (_, deed) in &mut self.requests {
            match deed {
                Deed::Pay(_, _, Told::Settled(receipt)) => redo(&mut receipt.anchor),
                Deed::Submit(_, Some(receipt)) => redo(&mut receipt.anchor),
                Deed::Read(_, Some(reading)) => reading.at = same_place(&redone, &reading.at.header),
                Deed::Pay(..) | Deed::Read(..) | Deed::Submit(..) => {}
            }
        }
        self.closing.iter_mut().for_each(|(at, ..)| *at = same_place(&redone, &at.header));
    }

    /// Clients are dealt out among the parts. All else goes to the first.
    pub fn record(&self, run: &Path) {
        self.setup.write(run).unwrap();
        let parts: Vec<_> = (0..self.setup.parts).map(|part| Recorder::create(run, part).unwrap()).collect();
        let mut made = vec![0; parts.len()];
        for &(exchange, ref deed) in &self.requests {
            let part = exchange.client as usize % parts.len();
            made[part] += 1;
            match deed {
                Deed::Read(account, reading) => parts[part].read(exchange, account, reading.as_deref()),
                Deed::Pay(attempt, sent, told) => {
                    let answer = match told {
                        Told::Settled(receipt) => Answer::Settled(&receipt.settlement, &receipt.anchor),
                        Told::Invalid => Answer::Invalid,
                        Told::Unknown => Answer::Unknown,
                    };
                    parts[part].pay(exchange, *attempt, &sent.clone().into(), answer);
                }
                Deed::Submit(sent, receipt) => {
                    let answer = receipt.as_deref().map_or(Answer::Invalid, Answer::Operated);
                    parts[part].pay(exchange, Attempt::First, &Transaction::Operation(sent.clone()), answer);
                }
            }
        }
        let key = |shard, seat| fixtures::validator_key(shard, seat).public();
        for Final { block, certificate, .. } in self.blocks.iter().cloned() {
            parts[0].blocks(&FinalRun { blocks: vec![Arc::new(block)], certificate });
        }
        self.hashes.iter().for_each(|(&(shard, seat), all)| parts[0].hashes(key(shard, seat), shard, Height(1), all));
        self.new_committees.iter().for_each(|committee| parts[0].committee(committee));
        self.warrants.iter().for_each(|warrant| parts[0].warrant(warrant));
        self.liars.iter().for_each(|&(shard, seat)| parts[0].liar(key(shard, seat)));
        self.closing.iter().for_each(|(at, account, balance)| parts[0].closing_balance(at, *account, *balance));
        self.closing_records.iter().for_each(|(&account, records)| parts[0].authorizations(None, account, records));
        parts.iter().zip(made).for_each(|(part, made)| part.finish(made).unwrap());
    }

    pub fn verdict(&self) -> Verdict {
        let run = tempfile::tempdir().unwrap();
        self.record(run.path());
        check(run.path())
    }
}

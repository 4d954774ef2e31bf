//! Governance and three ledger shards, each as one chain, with every block kept for the archive.

use chain::Chain;
use client::ReadToken;
use protocol::wire::{FinalRun, MAX_RUN_BLOCKS};
use protocol::*;
pub use ridgeline_archive::fixtures::{Harm, Kept};
use ridgeline_archive::{
    Archive, Cursor, Database, Error, Grouping, Housekeeper, Indexer, Inquiry, Keeping, Layout, Location, Movement,
    calendar,
};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

pub const SHARDS: [ShardId; 3] = [ShardId(0), ShardId(1), ShardId(2)];
pub const WALLETS: u64 = 12;
pub const OPENING: u64 = 1_000;
/// In the past wherever this runs, so its days are over.
pub const FIRST_DAY: &str = "2020-03-01";
pub const SECOND_DAY: &str = "2020-03-02";
pub const DAY: Duration = Duration::from_secs(86_400);

pub fn day(date: &str) -> Range<Time> {
    calendar::day(date, "UTC").unwrap()
}

#[derive(Clone)]
pub struct World {
    pub genesis: Arc<Genesis>,
    pub openings: Vec<Vec<u8>>,
    /// By slot, as are the logs.
    chains: Vec<Chain>,
    logs: Vec<Vec<Arc<Block>>>,
    pub time: Time,
    nonce: u64,
}

impl World {
    pub fn new() -> Self {
        Self::founded_at(day(FIRST_DAY).start)
    }

    pub fn founded_at(time: Time) -> Self {
        Self::founded(|genesis| genesis.time = time)
    }

    pub fn founded(amend: impl FnOnce(&mut Genesis)) -> Self {
        Self::founded_with(&[], amend)
    }

    /// D6: wallet 0 opens with these authorizations.
    pub fn founded_with(records: &[Authorization], amend: impl FnOnce(&mut Genesis)) -> Self {
        let placement = Placement::even(SHARDS.len());
        let open = |shard| {
            let held = (0..WALLETS).map(fixtures::address).filter(|it| placement.route(it.bucket()).shard == shard);
            let first = held.clone().filter(|&it| it == fixtures::address(0) && !records.is_empty());
            let authorized = first.map(|it| (it, records.into())).collect();
            ledger::opening::write_with(
                &placement,
                shard,
                &Vec::from_iter(held.map(|it| (it, Amount(OPENING)))),
                &authorized,
            )
            .unwrap()
        };
        let (mut openings, summaries): (Vec<_>, _) = SHARDS.map(open).into_iter().unzip();
        openings.insert(0, Vec::new());
        let mut genesis = fixtures::genesis(summaries);
        amend(&mut genesis);
        let time = genesis.time;
        genesis.constitution.policy.paused = true;
        let mut world =
            Self { genesis: Arc::new(genesis), openings, chains: vec![], logs: vec![vec![]; 4], time, nonce: 0 };
        world.chains = (0..4).map(|slot| world.opening(ShardId::from_slot(slot))).collect();
        world
    }

    pub fn opening(&self, shard: ShardId) -> Chain {
        Chain::from_genesis(self.genesis.clone(), shard, &self.openings[shard.slot()]).unwrap()
    }

    pub fn chain(&self, shard: ShardId) -> &Chain {
        &self.chains[shard.slot()]
    }

    /// A question is put now, and every validator says how far it is.
    pub fn inquire(&self) -> Inquiry {
        let inquiry = Inquiry::default();
        for chain in SHARDS.map(|shard| self.chain(shard)) {
            chain
                .committee()
                .keys()
                .into_iter()
                .for_each(|key| inquiry.hear(chain.shard(), key, chain.tip().id().height));
        }
        inquiry
    }

    pub fn holder(&self, wallet: u64) -> Option<ShardId> {
        SHARDS.into_iter().find(|&shard| self.chain(shard).balance(&fixtures::address(wallet)).is_some())
    }

    pub fn wallet_in(&self, shard: ShardId) -> u64 {
        (0..WALLETS).find(|&wallet| self.holder(wallet) == Some(shard)).unwrap()
    }

    pub fn balance(&self, wallet: u64) -> Amount {
        self.chain(self.holder(wallet).unwrap()).balance(&fixtures::address(wallet)).unwrap()
    }

    /// A block of those entries that the shard takes.
    pub fn block(&mut self, shard: ShardId, entries: impl IntoIterator<Item = Entry>) {
        self.time += Duration::from_millis(1);
        let reports = if shard == ShardId::GOVERNANCE { self.reports() } else { Vec::new() };
        let chain = &mut self.chains[shard.slot()];
        let mut draft = chain.draft(chain.tip(), self.time, Seat::new(0));
        reports.into_iter().chain(entries).for_each(|entry| _ = draft.add(entry, &AlreadyChecked));
        let executed = draft.finish();
        let block = chain.insert(executed).block().unwrap().clone();
        let certificate = fixtures::finalize(&block.header).certificate;
        chain.finalize(&certificate.verify(chain.committee(), &AlreadyChecked).unwrap());
        self.logs[shard.slot()].push(block);
    }

    /// An outage of this length. Then time passes until the ledger shards' steady clocks (M3) have followed.
    pub fn pass(&mut self, span: Duration) {
        self.time += span;
        let is_steady = |chain: &Chain| chain.tip().steady_time() == chain.tip().time();
        SHARDS.into_iter().for_each(|shard| self.block(shard, []));
        while !self.chains[1..].iter().all(is_steady) {
            self.time += Duration::from_secs(4);
            SHARDS.into_iter().for_each(|shard| self.block(shard, []));
        }
    }

    /// Time passes for so long, and the ledger shards make blocks throughout.
    pub fn live(&mut self, span: Duration) {
        let end = self.time + span;
        while self.time < end {
            self.time += Duration::from_secs(15);
            SHARDS.into_iter().for_each(|shard| self.block(shard, []));
        }
    }

    /// G4: buckets go only to shards that are known to be well.
    fn reports(&self) -> Vec<Entry> {
        let report = |shard, seat| {
            let seen = Observations { delay_ms: 1, accounts: WALLETS, ..fixtures::all_well(shard) };
            let validator = self.chain(shard).committee().key(seat);
            let health = Health {
                validator,
                process: fixtures::PROCESS,
                time: self.time,
                directory_version: fixtures::LATEST_VERSION,
                condition: Condition::Seated(seen),
                testimony: None,
                rejoin: None,
            };
            Entry::Health(Box::new(SignedHealth { health, signature: Signature([0; 64]) }))
        };
        SHARDS.into_iter().flat_map(|shard| Seat::all().map(move |seat| report(shard, seat))).collect()
    }

    pub fn slice(&self, from: ShardId, to: ShardId) -> Option<Entry> {
        let tip = self.chain(to).tip();
        let slice = self
            .chain(from)
            .slice(to, tip.counts(from).received, tip.peer_committee(from)?.epoch)
            .map(fixtures::attested)?;
        Some(Entry::Slice(Box::new(slice)))
    }

    /// Every shard takes all that every other has sent it.
    pub fn deliver(&mut self) {
        self.deliver_only(|_, _| true);
    }

    /// The same, for the streams that are `open` from one shard to another.
    pub fn deliver_only(&mut self, open: impl Fn(ShardId, ShardId) -> bool) {
        for to in (0..4).map(ShardId::from_slot) {
            let senders = (0..4).map(ShardId::from_slot).filter(|&from| open(from, to));
            let slices: Vec<_> = senders.filter_map(|from| self.slice(from, to)).collect();
            self.block(to, slices);
        }
    }

    pub fn deliver_until(&mut self, open: impl Fn(ShardId, ShardId) -> bool, is_done: impl Fn(&Directory) -> bool) {
        for _ in 0..200 {
            if is_done(self.directory()) {
                return;
            }
            self.deliver_only(&open);
        }
        panic!("governance did not get there in 200 rounds");
    }

    pub fn directory(&self) -> &Directory {
        self.chain(ShardId::GOVERNANCE).directory()
    }

    pub fn transfer(&mut self, payer: u64, payee: u64, amount: u64, reference: &str) -> SignedTransfer {
        self.nonce += 1;
        let (reference, expiry) = (reference.parse().unwrap(), self.time + DEFAULT_LIFETIME);
        let transfer = fixtures::transfer(payer, payee, amount, self.nonce).transfer;
        Transfer { reference, expiry, ..transfer }.sign(&fixtures::wallet(payer))
    }

    pub fn pay(&mut self, payer: u64, payee: u64, amount: u64, reference: &str) -> Verified<Receipt> {
        let (signed, shard) = (self.transfer(payer, payee, amount, reference), self.holder(payer).unwrap());
        self.block(shard, [Entry::Transfer(signed.clone())]);
        self.receipt(shard, &signed.transfer).unwrap()
    }

    /// As the shard gives it to a gate.
    pub fn receipt(&self, shard: ShardId, transfer: &Transfer) -> Option<Verified<Receipt>> {
        let chain = self.chain(shard);
        let at = chain.recall(&transfer.id())?;
        let (settlement, proof) = chain.prove(at.height, &[at.record]).remove(0);
        let mut committees = Committees::new(&self.genesis);
        chain.lineage().since(Epoch(0)).iter().for_each(|it| committees.admit(it, &AlreadyChecked).unwrap());
        let receipt = Receipt { transfer: transfer.clone(), settlement, proof, anchor: chain.anchor(at.height) };
        Some(receipt.verify(&committees, &AlreadyChecked).unwrap())
    }

    /// Has governance order a wallet's bucket to `to`. Returns whether it did.
    pub fn order_move(&mut self, wallet: u64, to: ShardId) -> bool {
        self.order(Action::MoveRun { run: Run::of(fixtures::address(wallet).bucket()), to })
    }

    /// Until the directory names the new owner, and every shard has heard so.
    pub fn move_to(&mut self, wallet: u64, to: ShardId) {
        self.deliver();
        assert!(self.order_move(wallet, to));
        self.deliver_until(|_, _| true, |directory| directory.shard_of(&fixtures::address(wallet)) == to);
        self.deliver();
    }

    /// Returns whether governance accepted it.
    pub fn order(&mut self, action: Action) -> bool {
        let governance = self.chain(ShardId::GOVERNANCE).governance().unwrap();
        let is_possible = governance.plan(&action).is_ok();
        let mut signed = SignedCommand::unsigned(governance.draft(action, self.time + DEFAULT_LIFETIME));
        (0..2).for_each(|operator| signed.sign(&fixtures::operator_key(operator)));
        self.block(ShardId::GOVERNANCE, [Entry::Command(Box::new(signed))]);
        is_possible
    }

    pub fn end_epoch(&mut self, shard: ShardId) {
        let seat = Seat::new(self.chain(shard).committee().epoch.0 as usize % SEATS);
        let rejoin = Rejoin::sign(self.chain(shard).committee(), seat, [7; 16], &fixtures::validator_key(shard, seat));
        self.block(shard, [Entry::Rejoin(rejoin)]);
    }

    /// At most `most` of the blocks that the scribe lacks, as a validator would send them.
    pub fn run_for(&self, scribe: &Indexer, most: usize) -> Option<FinalRun> {
        self.run_after(scribe.chain().shard(), scribe.height(), most)
    }

    pub fn run_after(&self, shard: ShardId, height: Height, most: usize) -> Option<FinalRun> {
        let later = self.logs[shard.slot()].get(height.0 as usize..)?;
        let epoch = later.first()?.header.epoch;
        let blocks: Vec<_> = later.iter().take(most).take_while(|block| block.header.epoch == epoch).cloned().collect();
        Some(FinalRun { certificate: fixtures::finalize(&blocks.last()?.header).certificate, blocks })
    }
}

pub fn take(scribe: &mut Indexer, run: FinalRun) -> Result<(), Error> {
    let committee = scribe.chain().committee().clone();
    scribe.take(run, &committee)
}

pub fn token_of(receipt: &Verified<Receipt>) -> ReadToken {
    let mut token = ReadToken::default();
    token.observe_receipt(receipt);
    token
}

/// An archive's index, with a scribe for each shard.
pub struct Books {
    pub archive: Archive,
    pub database: Arc<Database>,
    pub scribes: [Indexer; 3],
    pub location: Location,
    pub genesis: Arc<Genesis>,
    _folder: Option<TempDir>,
}

impl Books {
    pub fn new(world: &World) -> Self {
        let folder = TempDir::new().unwrap();
        let books = Self::at(Location::Local(folder.path().join("archive.index")), world);
        Self { _folder: Some(folder), ..books }
    }

    pub fn at(location: Location, world: &World) -> Self {
        let database = Arc::new(Database::for_writing(location.clone(), world.genesis.network).unwrap());
        let scribes = SHARDS.map(|shard| Indexer::new(database.clone(), world.opening(shard)));
        Self {
            archive: Archive::new(location.clone(), world.genesis.clone()),
            database,
            scribes,
            location,
            genesis: world.genesis.clone(),
            _folder: None,
        }
    }

    pub fn harm(&self) -> Harm<'_> {
        Harm(&self.database, self.genesis.network)
    }

    pub fn count(&self, kept: Kept) -> usize {
        self.harm().rows(kept).len()
    }

    pub fn housekeeper(&self, files: Option<&Path>, keep: Duration) -> Result<Housekeeper, Error> {
        let keeping = Keeping { partition_size: 1, files: files.map(Into::into), keep, retention: None };
        Housekeeper::new(self.database.clone(), self.genesis.clone(), keeping, None)
    }

    /// Opens a new partition, unless the last has no transfer.
    pub fn roll(&self) -> Result<bool, Error> {
        self.housekeeper(None, DAY)?.roll()
    }

    pub fn scribe(&mut self, shard: ShardId) -> &mut Indexer {
        &mut self.scribes[usize::from(shard.0)]
    }

    pub fn catch_up(&mut self, world: &World, shards: impl IntoIterator<Item = ShardId>) {
        for shard in shards {
            let scribe = self.scribe(shard);
            while let Some(run) = world.run_for(scribe, MAX_RUN_BLOCKS) {
                take(scribe, run).unwrap();
            }
            scribe.write().unwrap();
        }
    }

    /// The shard's blocks up to now are lost.
    pub fn skip(&mut self, world: &World, shard: ShardId) -> Result<(), Error> {
        *self.scribe(shard) = Indexer::skip_to(self.database.clone(), world.chain(shard).clone(), calendar::now())?;
        Ok(())
    }

    /// The process dies, and another starts on the same index.
    pub fn crash(&mut self, world: &World, shard: ShardId) {
        let resumed = Indexer::resume(self.database.clone(), world.genesis.clone(), shard).unwrap();
        *self.scribe(shard) = resumed.unwrap_or_else(|| Indexer::new(self.database.clone(), world.opening(shard)));
    }

    /// All of it, three to a page, oldest first.
    pub fn history(&self, wallet: u64, token: &ReadToken) -> Result<Vec<Movement>, Error> {
        let (mut all, mut next) = (Vec::new(), Some(Cursor::END));
        while let Some(cursor) = next {
            let page = self.archive.history(fixtures::address(wallet), cursor, 3, token)?;
            all.extend(page.items);
            next = page.next;
        }
        all.reverse();
        Ok(all)
    }

    /// Its lines, without the heading.
    pub fn statement(&self, wallet: u64, date: &str) -> Result<Vec<String>, Error> {
        let mut statement = self.archive.statement(fixtures::address(wallet), day(date), &ReadToken::default())?;
        let text = std::iter::from_fn(|| statement.next_piece().transpose()).collect::<Result<String, _>>()?;
        Ok(text.lines().skip(1).map(String::from).collect())
    }

    /// Of the first two days, without the heading.
    pub fn totals(&self, wallet: u64, starts: &str, grouping: Option<Grouping>) -> Result<Vec<String>, Error> {
        let days = calendar::days("2020-02-20", Some(SECOND_DAY), "UTC", starts).unwrap();
        let mut totals = self.archive.totals(fixtures::address(wallet), days, grouping, &ReadToken::default());
        while !totals.advance()? {}
        Ok(totals.into_text(Layout::Csv).lines().skip(1).map(String::from).collect())
    }

    /// The kind, debit, credit and balance of each line of a statement.
    pub fn money(&self, wallet: u64, date: &str) -> Result<Vec<String>, Error> {
        let columns = |line: String| line.split(',').skip(1).take(4).collect::<Vec<_>>().join(",");
        Ok(self.statement(wallet, date)?.into_iter().map(columns).collect())
    }
}

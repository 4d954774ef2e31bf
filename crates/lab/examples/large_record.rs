//! Writes the record of a made-up rush hour, from real chains and without a network, to time the checker on:
//!
//!     cargo run --release --example large_record -- DIR SECONDS WALLETS
//!     time target/release/ridgeline-lab check DIR

use anyhow::{Context, Result};
use chain::Chain;
use lab::record::{Answer, Attempt, Derived, Exchange, Funding, Recorder, Setup};
use protocol::wire::FinalRun;
use protocol::{
    Address, AlreadyChecked, Amount, DEFAULT_LIFETIME, Entry, Epoch, Placement, Reference, Seat, ShardId, Slice, Time,
    Transfer, fixtures,
};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: node::Allocator = node::Allocator;

const SHARDS: usize = 48;
const BLOCKS_PER_S: u64 = 50;
const FARES_PER_BLOCK: usize = 25;
/// Each stream gets a slice every so many blocks: about four a second.
const BLOCKS_PER_SLICE: u64 = 12;
const MERCHANTS: usize = 9000;
const OPENING: Amount = Amount(10_000);

struct Shard {
    chain: Chain,
    wallets: Vec<(u64, Address)>,
    touched: BTreeSet<Address>,
    random: fastrand::Rng,
    requests: u64,
}

fn main() -> Result<()> {
    let argument = |index| std::env::args().nth(index).context("usage: large_record DIR SECONDS WALLETS");
    let (run, seconds, count) = (PathBuf::from(argument(1)?), argument(2)?.parse::<u64>()?, argument(3)?.parse()?);

    let addresses: Vec<_> = (0..count as usize).into_par_iter().map(|n| fixtures::address(n as u64)).collect();
    let mut shards = open(&addresses)?;
    let funding =
        Funding { derived: vec![Derived { label: "wallet".into(), count, balance: OPENING }], ..Funding::default() };
    Setup { genesis: (**shards[0].chain.genesis()).clone(), funding, parts: 1, began: None }.write(&run)?;
    let recorder = Recorder::create(&run, 0)?;

    let (merchants, busy) = (&addresses[..MERCHANTS.min(addresses.len())], seconds * BLOCKS_PER_S);
    for round in 0..busy + BLOCKS_PER_SLICE {
        let time = fixtures::START + Duration::from_millis(round * 1000 / BLOCKS_PER_S);
        let slices: Vec<_> = shards.par_iter().map(|to| due_slices(&shards, &to.chain, round)).collect();
        let fares = if round < busy { FARES_PER_BLOCK } else { 0 };
        shards.par_iter_mut().zip(slices).for_each(|(it, slices)| it.block(time, slices, fares, merchants, &recorder));
    }

    shards.par_iter().for_each(|Shard { chain, touched, .. }| {
        let at = chain.final_header().expect("it has made blocks");
        for account in touched.iter().chain(merchants) {
            chain.balance(account).into_iter().for_each(|balance| recorder.closing_balance(at, *account, balance));
        }
    });
    recorder.finish(shards.iter().map(|shard| shard.requests).sum())
}

/// Governance first.
fn open(addresses: &[Address]) -> Result<Vec<Shard>> {
    let (placement, mut wallets) = (Placement::even(SHARDS), vec![Vec::new(); SHARDS + 1]);
    (0..).zip(addresses).for_each(|(n, &it)| wallets[placement.route(it.bucket()).shard.slot()].push((n, it)));
    let opening = |slot: usize| {
        let balances: Vec<_> = wallets[slot].iter().map(|&(_, address)| (address, OPENING)).collect();
        ledger::opening::write(&placement, ShardId::from_slot(slot), &balances)
    };
    let (mut files, openings): (Vec<_>, Vec<_>) =
        (1..=SHARDS).into_par_iter().map(opening).collect::<Result<_, _>>()?;
    files.insert(0, Vec::new());
    let genesis = Arc::new(fixtures::genesis(openings));
    let start = |(slot, (wallets, file)): (usize, (_, Vec<u8>))| {
        let chain = Chain::from_genesis(genesis.clone(), ShardId::from_slot(slot), &file)?;
        let random = fastrand::Rng::with_seed(slot as u64);
        Ok(Shard { chain, wallets, touched: BTreeSet::new(), random, requests: 0 })
    };
    wallets.into_par_iter().zip(files).enumerate().map(start).collect()
}

fn due_slices(shards: &[Shard], to: &Chain, round: u64) -> Vec<Slice> {
    let is_due =
        |from: &&Chain| (round + (from.shard().slot() + to.shard().slot()) as u64).is_multiple_of(BLOCKS_PER_SLICE);
    let due = shards.iter().map(|shard| &shard.chain).filter(is_due).filter(|from| from.shard() != to.shard());
    let slices = due.filter_map(|from| {
        from.slice(to.shard(), to.tip().counts(from.shard()).received, Epoch(0)).map(fixtures::attested)
    });
    slices.filter(|slice| !slice.entries.is_empty()).collect()
}

impl Shard {
    /// Makes one block final, and records it with its receipts. After every other block, a payer reads its balance.
    fn block(&mut self, time: Time, slices: Vec<Slice>, fares: usize, merchants: &[Address], recorder: &Recorder) {
        let fares = if self.wallets.is_empty() { 0 } else { fares };
        let sign = |_| {
            let (client, payer) = self.wallets[self.random.usize(..self.wallets.len())];
            let (payee, nonce) = (merchants[self.random.usize(..merchants.len())], self.random.u128(..).to_le_bytes());
            let (network, reference, expiry) = (fixtures::NETWORK, Reference::default(), time + DEFAULT_LIFETIME);
            let transfer = Transfer { network, payer, payee, amount: Amount(250), nonce, reference, expiry };
            (client, transfer.sign(&fixtures::wallet(client)))
        };
        let fares: Vec<_> = (0..fares).map(sign).collect();

        let mut draft = self.chain.draft(self.chain.tip(), time, Seat::new(0));
        let slices = slices.into_iter().map(|slice| Entry::Slice(Box::new(slice)));
        for entry in slices.chain(fares.iter().map(|(_, fare)| Entry::Transfer(fare.clone()))) {
            draft.add(entry, &AlreadyChecked).expect("every entry is good");
        }
        let executed = draft.finish();
        let executed = self.chain.insert(executed);
        let block = executed.block().expect("it was just made").clone();
        let (shard, id) = (self.chain.shard(), executed.id());
        let certificate = fixtures::finalize(&block.header).certificate;
        self.chain.finalize(&certificate.clone().verify(self.chain.committee(), &AlreadyChecked).expect("seven votes"));

        recorder.blocks(&FinalRun { blocks: vec![block], certificate });
        self.chain.committee().members.iter().for_each(|it| recorder.hashes(it.key, shard, id.height, &[id.hash]));
        let mut exchange = |client| {
            self.requests += 1;
            let row = self.requests * (SHARDS as u64 + 1) + shard.slot() as u64;
            Exchange { row, client, asked: recorder.stamp(time), answered: recorder.stamp(time) }
        };
        let anchor = self.chain.anchor(id.height);
        for ((client, fare), settlement) in fares.iter().zip(executed.settlements()) {
            recorder.pay(exchange(*client), Attempt::First, &fare.clone().into(), Answer::Settled(settlement, &anchor));
            self.touched.insert(fare.transfer.payer);
        }
        if let Some((client, fare)) = fares.first().filter(|_| id.height.0.is_multiple_of(2)) {
            let payer = &fare.transfer.payer;
            recorder.read(exchange(*client), payer, self.chain.read(Some(payer)).ok().as_ref());
        }
    }
}

//! What one shard's state costs at rush hour, signatures apart: time per fare, and memory.
//!
//!     cargo run --release -p ridgeline-chain --example rush_hour [FARES_PER_BLOCK [SECONDS [LIFETIME_SECONDS]]]
//!
//! Shard 0 of 48 has 625,000 accounts and takes 1,250 fares a second. The other 47 shards are real but empty. Each
//! swaps slices with it once a second, and those that they send bring it as many credits as it sends out.
//! Before every other block the caches are flushed, as 342 other processes would flush them.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::opening;
use protocol::fixtures::{self, NETWORK, START};
use protocol::*;
use ridgeline_chain::{Chain, Rejected, Restore};
use std::hint::black_box;
use std::io::{BufReader, BufWriter, Read, Write};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: usize = 48;
const ACCOUNTS: usize = 625_000;
const MERCHANTS: usize = 9_000 / SHARDS;
const FARES_PER_SECOND: usize = 1_250;
const US: ShardId = ShardId(0);

fn main() {
    let argument = |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().expect("a number"));
    match std::env::args().nth(1).as_deref() {
        Some("follow") => follow(argument(2, 0)),
        _ => lead(argument(1, 25), argument(2, 200), argument(3, 30)),
    }
}

/// Makes the blocks, and pipes them to a follower that is a process of its own, so that its memory is its own.
fn lead(per_block: usize, seconds: usize, lifetime: usize) {
    let mut random = fastrand::Rng::with_seed(1);
    let placement = Placement::even(SHARDS);
    let mut accounts = vec![Vec::new(); SHARDS];
    while accounts[0].len() < ACCOUNTS {
        let address = Address(PublicKey(std::array::from_fn(|_| random.u8(..))));
        let shard = usize::from(placement.route(address.bucket()).shard.0);
        // The first of each shard are paid, so they must be on the curve (M1).
        let is_wanted = if accounts[shard].len() < MERCHANTS { address.0.is_usable() } else { shard == 0 };
        if is_wanted {
            accounts[shard].push((address, Amount(1 << 30)));
        }
    }
    let write = |shard: usize| opening::write(&placement, ShardId(shard as u16), &accounts[shard]).unwrap();
    let (files, openings): (Vec<_>, Vec<_>) = (0..SHARDS).map(write).unzip();
    let genesis = Arc::new(fixtures::genesis(openings));
    let open = |shard: usize| Chain::from_genesis(genesis.clone(), ShardId(shard as u16), &files[shard]).unwrap();
    let (mut chain, mut peers) = (open(0), (1..SHARDS).map(open).collect::<Vec<_>>());

    let mut follower = Command::new(std::env::current_exe().unwrap());
    let mut follower = follower.args(["follow", &per_block.to_string()]).stdin(Stdio::piped()).spawn().unwrap();
    let mut pipe = BufWriter::new(follower.stdin.take().unwrap());
    (codec::encode(&genesis), files[0].len()).serialize(&mut pipe).and_then(|()| pipe.write_all(&files[0])).unwrap();

    let blocks_per_second = FARES_PER_SECOND / per_block;
    for number in 0..seconds * blocks_per_second {
        let time = START + Duration::from_secs(number as u64) / blocks_per_second as u32;
        let mut fare = |from: usize, to: usize| {
            let transfer = Transfer {
                network: NETWORK,
                payer: accounts[from][random.usize(..accounts[from].len())].0,
                payee: accounts[to][random.usize(..MERCHANTS)].0,
                amount: Amount(250),
                nonce: random.u128(..).to_le_bytes(),
                reference: Reference::default(),
                expiry: time + Duration::from_secs(lifetime as u64),
            };
            Entry::Transfer(SignedTransfer { transfer, signature: Signature([0; 64]) })
        };
        let mut entries: Vec<_> =
            (0..per_block).map(|index| fare(0, (number * per_block + index) * 29 % SHARDS)).collect();
        for shard in (1..SHARDS).filter(|shard| shard * blocks_per_second / SHARDS == number % blocks_per_second) {
            let peer = &mut peers[shard - 1];
            let theirs = (0..FARES_PER_SECOND / SHARDS).map(|_| fare(shard, 0)).chain(slice(&chain, peer));
            extend(peer, time, theirs);
            entries.extend(slice(peer, &chain));
        }
        extend(&mut chain, time, entries);
        (chain.tip().block().unwrap(), &chain.final_header().unwrap().certificate).serialize(&mut pipe).unwrap();
    }
    drop(pipe);
    assert!(follower.wait().unwrap().success());
}

fn follow(per_block: usize) {
    let mut pipe = BufReader::new(std::io::stdin().lock());
    let (genesis, len) = <(Vec<u8>, usize)>::deserialize_reader(&mut pipe).unwrap();
    let genesis: Arc<Genesis> = codec::decode(&genesis).unwrap();
    let mut file = vec![0; len];
    pipe.read_exact(&mut file).unwrap();
    let mut sweep = vec![1u8; 32 << 20];

    let (before, started) = (resident(), Instant::now());
    let mut chain = Chain::from_genesis(genesis.clone(), US, &file).unwrap();
    let opened = resident();
    println!("opening: {:.0?}, {} bytes an account", started.elapsed(), (opened - before) / ACCOUNTS);

    let (mut warm, mut cold) = (Vec::new(), Vec::new());
    while let Ok((block, certificate)) = <(Arc<Block>, Certificate)>::deserialize_reader(&mut pipe) {
        let certificate = certificate.verify(chain.committee(), &AlreadyChecked).unwrap();
        let is_cold = block.header.height.0 % 2 == 0;
        if is_cold {
            sweep.iter_mut().step_by(64).for_each(|byte| *byte = black_box(*byte));
        }
        let started = Instant::now();
        let executed = chain.execute(chain.tip(), block, &AlreadyChecked).unwrap();
        let execution = started.elapsed();
        chain.insert(executed);
        chain.finalize(&certificate);
        let samples = if is_cold { &mut cold } else { &mut warm };
        samples.push((execution, started.elapsed() - execution));
    }
    println!(
        "grown by {} MB since the opening, to block {}",
        resident().saturating_sub(opened) / 1_000_000,
        chain.tip().id().hash
    );
    report("cold", cold, per_block);
    report("warm", warm, per_block);

    let started = Instant::now();
    let snapshot = chain.snapshot().unwrap();
    println!("taking a snapshot: {:.0?}", started.elapsed());
    let started = Instant::now();
    let parts: Vec<_> = (0..snapshot.parts()).map(|index| snapshot.part(index).unwrap()).collect();
    let bytes: usize = parts.iter().map(Vec::len).sum();
    println!("encoding it: {:.0?}, {} parts, {} MB", started.elapsed(), parts.len(), bytes / 1_000_000);
    let started = Instant::now();
    let mut restore = Restore::begin(genesis, US, &parts[0], &Zip215).unwrap();
    parts[1..].iter().for_each(|part| restore.add(part).unwrap());
    black_box(restore.finish().unwrap());
    println!("restoring it: {:.0?}", started.elapsed());
}

fn slice(from: &Chain, to: &Chain) -> Option<Entry> {
    let cursor = to.tip().counts(from.shard()).received;
    from.slice(to.shard(), cursor, Epoch(0)).map(fixtures::attested).map(|slice| Entry::Slice(Box::new(slice)))
}

fn extend(chain: &mut Chain, time: Time, entries: impl IntoIterator<Item = Entry>) {
    let mut draft = chain.draft(chain.tip(), time, Seat::new(0));
    for entry in entries {
        let added = draft.add(entry, &AlreadyChecked);
        assert!(matches!(added, Ok(()) | Err(Rejected::Stale)), "{added:?}");
    }
    let executed = chain.insert(draft.finish());
    let certificate = fixtures::finalize(&executed.block().unwrap().header).certificate;
    chain.finalize(&certificate.verify(chain.committee(), &AlreadyChecked).unwrap());
}

fn report(caches: &str, mut samples: Vec<(Duration, Duration)>, per_block: usize) {
    let mut median = |part: fn(&(Duration, Duration)) -> Duration| {
        samples.sort_by_key(part);
        part(&samples[samples.len() / 2]) / per_block as u32
    };
    let (execute, finalize) = (median(|sample| sample.0), median(|sample| sample.1));
    let worst = samples.iter().map(|sample| sample.0 + sample.1).max().unwrap();
    println!(
        "{caches} caches, median per fare: execute {execute:.1?}, finalize {finalize:.1?}; worst block {worst:.1?}"
    );
}

/// In bytes. Linux only.
fn resident() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() * 1024
}

//! What an account with as many idempotency keys as it may have costs, signatures apart: to fill, restore, move and sweep.
//!
//!     cargo run --release -p ridgeline-chain --example million_keys

use protocol::fixtures::{self, START, address};
use protocol::*;
use ridgeline_chain::{Chain, MAX_STEP, Rejected, Restore};
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PER_BLOCK: u32 = 256;
/// The payments are spread over so long, so that few of their settlements are still remembered at the end.
const PAUSE: Duration = Duration::from_secs(1);

fn main() {
    let (placement, issuer) = (Placement::even(2), address(0));
    let home = placement.route(issuer.bucket()).shard;
    let away = ShardId(1 - home.0);
    let funds = |shard| Vec::from_iter((shard == home).then_some((issuer, Amount(1 << 30))));
    let write = |shard| ledger::opening::write(&placement, shard, &funds(shard)).unwrap();
    let (files, openings): (Vec<_>, Vec<_>) = [0, 1].map(ShardId).map(write).into_iter().unzip();
    let genesis = Arc::new(fixtures::genesis(openings));
    let file = |shard: ShardId| files.get(usize::from(shard.0)).map_or(&[][..], Vec::as_slice);
    let [mut old, mut new, mut governance] = [home, away, ShardId::GOVERNANCE]
        .map(|shard| Chain::from_genesis(genesis.clone(), shard, file(shard)).unwrap());

    let (mut time, mut blocks) = (START, Vec::new());
    for first in (0..Row::MAX_OF_OWNER).step_by(PER_BLOCK as usize) {
        time += PAUSE;
        blocks.push(extend(&mut old, time, (first..first + PER_BLOCK).map(|number| pay(number, time)).collect()));
    }
    report("filling", &blocks);
    extend(&mut old, time, vec![pay(Row::MAX_OF_OWNER, time), pay(0, time + PAUSE)]);
    let outcomes = Vec::from_iter(old.tip().settlements().map(|it| it.outcome));
    println!("{} rows; then a new key and an old one: {outcomes:?}", old.rows().count());
    restore(&old);

    for chain in [&mut new, &mut governance] {
        extend(chain, time, Vec::new());
    }
    extend(&mut governance, time, [home, away].into_iter().flat_map(|shard| all_well(shard, time)).collect());
    let command =
        governance.governance().unwrap().draft(Action::MoveRun { run: Run::of(issuer.bucket()), to: away }, time);
    extend(&mut governance, time, vec![Entry::Command(Box::new(fixtures::endorse(command)))]);
    for shard in [&mut old, &mut new] {
        deliver(shard, &mut governance, time);
        deliver(&governance, shard, time);
    }
    let (mut sending, mut taking) = (Vec::new(), Vec::new());
    while new.balance(&issuer).is_none() {
        taking.push(deliver(&old, &mut new, time));
        sending.push(deliver(&new, &mut old, time));
    }
    report("sending", &sending);
    report("taking in", &taking);
    assert_eq!((old.rows().count(), new.rows().count()), (0, Row::MAX_OF_OWNER as usize));

    let (mut time, mut sweeping) = (time + Duration::from_secs(3 * 24 * 3600), Vec::new());
    while new.rows().next().is_some() {
        time += MAX_STEP;
        sweeping.push(extend(&mut new, time, Vec::new()));
    }
    report("sweeping", &sweeping);
}

fn pay(number: u32, time: Time) -> Entry {
    let idempotency = Idempotency { days: 1, ..Idempotency::new(IdempotencyKey::of_text(&number.to_string())) };
    static ISSUER: std::sync::LazyLock<Address> = std::sync::LazyLock::new(|| address(0));
    let pay = Pay { idempotency, all: false, debit: fixtures::debit(None, &[(*ISSUER, 1)]) };
    let operation =
        AccountOperation { expiry: time + DEFAULT_LIFETIME, ..fixtures::operation(*ISSUER, ISSUER.0, pay, 0) };
    Entry::Operation(Arc::new(SignedOperation { operation, signature: Signature([0; 64]) }))
}

fn all_well(shard: ShardId, time: Time) -> impl Iterator<Item = Entry> {
    (0..WEAK_QUORUM).map(move |seat| {
        let key = fixtures::validator_key(shard, Seat::new(seat));
        let health = Health {
            validator: key.public(),
            process: fixtures::PROCESS,
            time,
            directory_version: fixtures::LATEST_VERSION,
            condition: Condition::Seated(fixtures::all_well(shard)),
            testimony: None,
            rejoin: None,
        };
        Entry::Health(Box::new(health.sign(fixtures::NETWORK, &key)))
    })
}

fn restore(chain: &Chain) {
    let (started, snapshot) = (Instant::now(), chain.snapshot().unwrap());
    let parts = Vec::from_iter(snapshot.into_parts());
    println!(
        "encoding a snapshot: {:.0?}, {} MB",
        started.elapsed(),
        parts.iter().map(Vec::len).sum::<usize>() / 1_000_000
    );
    let started = Instant::now();
    let mut restore = Restore::begin(chain.genesis().clone(), chain.shard(), &parts[0], &Zip215).unwrap();
    parts[1..].iter().for_each(|part| restore.add(part).unwrap());
    black_box(restore.finish().unwrap());
    println!("restoring it on one thread: {:.0?}", started.elapsed());
}

fn deliver(from: &Chain, to: &mut Chain, time: Time) -> Duration {
    let slice = from.slice(to.shard(), to.tip().counts(from.shard()).received, Epoch(0));
    extend(to, time, Vec::from_iter(slice.map(|it| Entry::Slice(Box::new(fixtures::attested(it))))))
}

/// Returns how long its leader has worked on the block.
fn extend(chain: &mut Chain, time: Time, entries: Vec<Entry>) -> Duration {
    let started = Instant::now();
    let mut draft = chain.draft(chain.tip(), time, Seat::new(0));
    for entry in entries {
        let added = draft.add(entry, &AlreadyChecked);
        assert!(matches!(added, Ok(()) | Err(Rejected::Stale)), "{added:?}");
    }
    let executed = chain.insert(draft.finish());
    let (drafted, certificate) = (started.elapsed(), fixtures::finalize(&executed.block().unwrap().header).certificate);
    let started = Instant::now();
    chain.finalize(&certificate.verify(chain.committee(), &AlreadyChecked).unwrap());
    drafted + started.elapsed()
}

fn report(what: &str, blocks: &[Duration]) {
    let (all, worst) = (blocks.iter().sum::<Duration>(), blocks.iter().max().unwrap());
    let each = all / Row::MAX_OF_OWNER;
    println!("{what}: {} blocks, {all:.1?} in all, {each:.1?} a row, worst block {worst:.1?}", blocks.len());
}

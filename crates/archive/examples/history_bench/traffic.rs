//! Rush hour's blocks: 1,250 fares a second in each shard. A third go to one merchant, and the rest to 10,000, by Zipf's law.
//! They end just before a midnight that has passed, and a few more follow it, so that the day is closed.

use crate::{Result, blocks_file, opening_file, riders_file};
use chain::Chain;
use protocol::wire::FinalRun;
use protocol::*;
use rayon::prelude::*;
use ridgeline_archive::calendar;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const BLOCK_INTERVAL: Duration = Duration::from_millis(32);
const FARES_PER_BLOCK: usize = 40;
const BLOCKS_PER_RUN: usize = 8;
pub const FARES_PER_RUN: usize = FARES_PER_BLOCK * BLOCKS_PER_RUN;
const RUNS_PER_SLICE: usize = 3;
const RIDERS_TO_ASK: usize = 50_000;
const MERCHANTS: u64 = 10_000;
/// Their blocks have a fare each, and are a second apart.
const CLOSING_RUNS: usize = 6;

struct Shard {
    chain: Chain,
    riders: Vec<SecretKey>,
    file: File,
}

/// The genesis gives every validator that `endpoint`.
pub fn generate(dir: &Path, fares: usize, wallets: u64, shards: usize, endpoint: &str) -> Result {
    ["openings", "blocks"].iter().try_for_each(|folder| fs::create_dir_all(dir.join(folder)))?;
    let (placement, mut riders) = (Placement::even(shards), Vec::from_iter((0..shards).map(|_| Vec::new())));
    for key in (MERCHANTS..MERCHANTS + wallets).into_par_iter().map(fixtures::wallet).collect::<Vec<_>>() {
        riders[usize::from(placement.route(Address(key.public()).bucket()).shard.0)].push(key);
    }
    // As often as they ride.
    let some = riders
        .iter()
        .flat_map(|all| (0..RIDERS_TO_ASK / shards).map(|_| Address(rider(all, &mut fastrand::Rng::new()).public())));
    fs::write(riders_file(dir), codec::encode(&Vec::from_iter(some)))?;
    let mut openings = Vec::new();
    for (shard, riders) in (0..).map(ShardId).zip(&riders) {
        let accounts =
            Vec::from_iter(riders.iter().map(|key| (Address(key.public()), Amount(fastrand::u64(500_000..600_000)))));
        let (file, summary) = ledger::opening::write(&placement, shard, &accounts)?;
        fs::write(opening_file(dir, shard), file)?;
        openings.push(summary);
    }
    let day = &calendar::show(calendar::now() - Duration::from_secs(2 * 86_400))[..10];
    let runs = fares.div_ceil(FARES_PER_RUN * shards);
    let time =
        calendar::day(day, "UTC")?.end - BLOCK_INTERVAL * (runs * BLOCKS_PER_RUN) as u32 - Duration::from_secs(25);
    let mut genesis = Genesis { time, ..fixtures::genesis(openings) };
    genesis.directory.committees.iter_mut().flat_map(|it| &mut it.members).for_each(|it| it.endpoint = endpoint.into());
    let genesis = Arc::new(genesis);
    fs::write(dir.join("genesis.json"), serde_json::to_vec(&*genesis)?)?;

    let mut all = Vec::new();
    for (shard, riders) in (0..).map(ShardId).zip(riders) {
        let chain = Chain::from_genesis(genesis.clone(), shard, &fs::read(opening_file(dir, shard))?)?;
        all.push(Shard { chain, riders, file: File::create(blocks_file(dir, shard))? });
    }
    let merchants = Vec::from_iter((0..MERCHANTS).map(fixtures::address));
    for run in 0..runs + CLOSING_RUNS {
        let senders = || all.iter().skip(run % RUNS_PER_SLICE).step_by(RUNS_PER_SLICE);
        let slices = Vec::from_iter(
            all.iter().map(|to| Vec::from_iter(senders().filter_map(|from| slice(&from.chain, &to.chain)))),
        );
        all.par_iter_mut().zip(slices).try_for_each(|(shard, slices)| shard.add_run(slices, &merchants, run < runs))?;
    }
    println!(
        "{}",
        serde_json::json!({ "day": day, "merchant": merchants[0], "began": calendar::show(time), "seconds": runs * BLOCKS_PER_RUN * BLOCK_INTERVAL.as_millis() as usize / 1000 })
    );
    Ok(())
}

fn rider<'a>(all: &'a [SecretKey], random: &mut fastrand::Rng) -> &'a SecretKey {
    &all[(random.f64().powi(2) * all.len() as f64) as usize]
}

fn slice(from: &Chain, to: &Chain) -> Option<Slice> {
    from.slice(to.shard(), to.tip().counts(from.shard()).received, to.tip().peer_committee(from.shard())?.epoch)
}

impl Shard {
    fn add_run(&mut self, mut slices: Vec<Slice>, merchants: &[Address], is_rush: bool) -> Result {
        let (mut random, mut blocks) = (fastrand::Rng::new(), Vec::new());
        for left in (1..=BLOCKS_PER_RUN).rev() {
            let pause = if is_rush {
                BLOCK_INTERVAL - Duration::from_micros(random.u64(..200))
            } else {
                Duration::from_secs(1)
            };
            let time = self.chain.tip().time() + pause;
            let fare = |_| {
                let rider = rider(&self.riders, &mut random);
                let rank = if random.u8(..3) == 0 { 0 } else { (MERCHANTS as f64).powf(random.f64()) as usize };
                let transfer = Transfer {
                    network: fixtures::NETWORK,
                    payer: Address(rider.public()),
                    payee: merchants[rank],
                    amount: Amount(10 * random.u64(10..60)),
                    nonce: random.u128(..).to_le_bytes(),
                    reference: format!("line{}/{:08}", random.u8(..40), random.u32(..100_000_000))
                        .parse()
                        .expect("it is short"),
                    expiry: time + DEFAULT_LIFETIME - Duration::from_micros(random.u64(..40_000)),
                };
                Entry::Transfer(transfer.sign(rider))
            };
            let credits =
                slices.drain(..slices.len().div_ceil(left)).map(|it| Entry::Slice(Box::new(fixtures::attested(it))));
            let mut draft = self.chain.draft(self.chain.tip(), time, Seat::new(0));
            for entry in credits.chain((0..if is_rush { FARES_PER_BLOCK } else { 1 }).map(fare)) {
                let _ = draft.add(entry, &AlreadyChecked);
            }
            let executed = draft.finish();
            blocks.extend(self.chain.insert(executed).block().cloned());
            let certificate = fixtures::finalize(&blocks[blocks.len() - 1].header).certificate;
            self.chain.finalize(&certificate.clone().verify(self.chain.committee(), &AlreadyChecked)?);
            if left == 1 {
                self.file.write_all(&codec::encode(&codec::encode(&FinalRun {
                    certificate,
                    blocks: std::mem::take(&mut blocks),
                })))?;
            }
        }
        Ok(())
    }
}

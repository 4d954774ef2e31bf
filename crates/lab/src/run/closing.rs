//! After the load: every unknown pay is sent again, every credit lands, and the balances are audited from certified
//! snapshots.

use super::book::Book;
use super::cards::Cards;
use super::clock::calendar;
use super::observer::Observer;
use super::progress::Step;
use super::{Access, Share, cores, joined, runtime};
use crate::answers::{heard, unknown, word};
use crate::record::{Attempt, Exchange, Recorder, Stamp};
use crate::report::{Answer, Word};
use crate::workload::{Op, Workload};
use anyhow::{Context, Result, bail, ensure};
use chain::Chain;
use client::{Client, ReadToken, Subject, Unknown};
use futures_util::future::try_join_all;
use protocol::wire::Refusal;
use protocol::{Address, Directory, Generation, Height, Reading, Seat, ShardId, Timing};
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

/// For each step, on a network whose faults have all ended.
const PATIENCE: Duration = Duration::from_secs(60);
const ASK_PATIENCE: Duration = Duration::from_secs(10);
/// A client doubts a refusal for as long as it is allowed to, and this one is what we expect.
const PAST_GRACE_PATIENCE: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// For each ledger shard.
const RESENDS_AT_ONCE: usize = 128;
/// One that is past its grace costs the shard only a refusal, and waits out all of its patience.
const PAST_GRACE_AT_ONCE: usize = 32 * RESENDS_AT_ONCE;
/// The audit holds the states of shards with about so many accounts: 3 GB.
const ACCOUNTS_AT_ONCE: u64 = 25_000_000;

/// The rows of the pays of which no answer, not even a resend's, told the outcome.
pub fn unknown_pays<'a>(answers: impl Iterator<Item = &'a Answer> + Clone) -> Vec<u32> {
    let resolved = answers.clone().filter(|answer| answer.op == Op::Resend && answer.word != Word::Unknown);
    let resolved: HashSet<u32> = resolved.map(|answer| answer.original).collect();
    let unknown = answers.filter(|answer| answer.op.signs() && answer.word == Word::Unknown);
    let mut rows: Vec<u32> = unknown.map(|answer| answer.row).filter(|row| !resolved.contains(row)).collect();
    rows.sort_unstable();
    rows
}

fn at_once(timing: Timing) -> usize {
    if timing == Timing::PastGrace { PAST_GRACE_AT_ONCE } else { RESENDS_AT_ONCE }
}

/// Records one closing attempt for each of `rows`, and returns how many ended in each word. It keeps trying for as
/// long as some are getting through.
pub fn resend(
    rows: &[u32],
    workload: &Workload,
    cards: &Cards,
    access: &Access,
    recorder: &Recorder,
) -> Result<BTreeMap<String, u64>> {
    let mut words = BTreeMap::new();
    if rows.is_empty() {
        return Ok(words);
    }
    let step = Step::counted(&format!("resending {} pays whose outcome is unknown", rows.len()), rows.len() as u64);
    let timing = |row: u32| Timing::of(cards.signed(row).expiry(), calendar());
    let window = |row: u32| usize::from(workload.population.shards) * at_once(timing(row));
    runtime()?.block_on(async {
        let client = access.client(false);
        let (lane, mut results) = client.lane();
        let mut queue: VecDeque<u32> = rows.iter().copied().collect();
        let mut under_way: HashMap<u32, Stamp> = HashMap::new();
        let mut last_progress = Instant::now();
        loop {
            let is_hopeless = last_progress.elapsed() > PATIENCE;
            while let Some(row) = queue.pop_front_if(|&mut row| under_way.len() < window(row)) {
                let (signed, now) = (cards.signed(row), calendar());
                let patience = match Timing::of(signed.expiry(), now) {
                    _ if is_hopeless => Duration::ZERO,
                    Timing::PastGrace => PAST_GRACE_PATIENCE,
                    _ => ASK_PATIENCE,
                };
                under_way.insert(row, recorder.stamp(now));
                lane.start(row.into(), signed.into(), patience);
            }
            if under_way.is_empty() {
                return Ok(words);
            }
            let Some((row, done)) = results.recv().await else { bail!("the client library stopped") };
            let asked = under_way.remove(&(row as u32)).expect("each operation ends once");
            let is_last_word = unknown(&done).is_none_or(|why| why == Unknown::Refused(Refusal::PastGrace));
            if is_last_word {
                last_progress = Instant::now();
            } else if !is_hopeless {
                queue.push_back(row as u32);
                continue;
            }
            let client = workload.population.index(workload.rows[row as usize].from) as u64;
            let exchange = Exchange { row, client, asked, answered: recorder.stamp(calendar()) };
            recorder.pay(exchange, Attempt::Closing, &cards.signed(row as u32), heard(&done));
            *words.entry(word(heard(&done)).to_string()).or_default() += 1;
            step.advance(1);
        }
    })
}

/// Records the balance of every account in `book` and of every one that has moved, in the shards that this part observes.
/// Returns the height at which each was audited.
pub fn audit(
    share: Share,
    book: &Book,
    access: &Access,
    observer: &Observer,
    recorder: &Recorder,
) -> Result<Vec<(ShardId, Height)>> {
    let directory = observer.governance().directory().clone();
    let mut heights = runtime()?.block_on(await_credits(access, &directory))?;
    heights.retain(|&(shard, _)| share.observes(shard));
    let work = &mut heights[share.observes(ShardId::GOVERNANCE).into()..];
    let step = Step::counted("auditing the closing balances", work.len() as u64);
    let mut accounts = vec![Vec::new(); directory.committees.len()];
    for (shard, address) in book.addresses().map(|it| (directory.shard_of(&it), it)).collect::<Vec<_>>() {
        accounts[shard.slot()].push(address);
    }
    let has_moved = |account: &Address| directory.placement.route(account.bucket()).generation > Generation(1);
    let largest = access.genesis.openings.iter().map(|opening| opening.accounts).fold(1, u64::max);
    let each = work.len().div_ceil(cores().div_ceil(2).min(ACCOUNTS_AT_ONCE.div_ceil(largest) as usize));
    thread::scope(|scope| {
        let audit_some = |work: &mut [(ShardId, Height)]| {
            runtime()?.block_on(async {
                let client = access.client(false);
                client.governance(PATIENCE).await?;
                for (shard, height) in work {
                    let chain = fetch_state(&client, access, *shard, *height).await?;
                    let at = chain.final_header().expect("a restored chain has a certified tip");
                    let ledger = chain.ledger();
                    let authorized = ledger.iter().flat_map(|ledger| ledger.authorized());
                    let records: HashMap<_, _> = authorized.map(|(account, _, records)| (account, records)).collect();
                    let note = |account, balance| {
                        recorder.closing_balance(at, account, balance);
                        recorder.authorizations(None, account, records.get(&account).map_or(&[], |it| it));
                    };
                    for account in &accounts[shard.slot()] {
                        let balance = chain.balance(account);
                        let balance = balance.with_context(|| format!("shard {shard} does not hold {account}"))?;
                        note(*account, balance);
                    }
                    if directory.placement.runs().any(|(_, it)| it.shard == *shard && it.generation > Generation(1)) {
                        let held = ledger.iter().flat_map(|ledger| ledger.balances());
                        held.filter(|(it, _)| has_moved(it)).for_each(|(it, balance)| note(it, balance));
                    }
                    *height = at.header.height;
                    step.advance(1);
                }
                anyhow::Ok(())
            })
        };
        let threads: Vec<_> = work.chunks_mut(each.max(1)).map(|work| scope.spawn(move || audit_some(work))).collect();
        threads.into_iter().try_for_each(joined)
    })?;
    Ok(heights)
}

/// Returns heights at which no credit was on its way. If that never comes, the checker will name those missing.
async fn await_credits(access: &Access, directory: &Directory) -> Result<Vec<(ShardId, Height)>> {
    let _step = Step::new("waiting for the last credits");
    let (client, began) = (access.client(false), Instant::now());
    client.governance(PATIENCE).await.context("governance does not answer the closing audit")?;
    let shards: Vec<_> = directory.shards().collect();
    let counts = async |shard| -> Result<Reading> {
        let read = client.read(Subject::Counts(shard), &mut ReadToken::default(), PATIENCE).await;
        Ok(read.with_context(|| format!("shard {shard} does not answer the closing audit"))?.reading.into_inner())
    };
    // A validator may be behind, so only headers from after the last request count.
    let since = calendar();
    loop {
        let readings = try_join_all(shards.iter().copied().map(counts)).await?;
        let entry = |of: usize, peer: usize| readings[of].counts.get(shards[peer].slot()).copied().unwrap_or_default();
        let has_landed = |from| (0..shards.len()).all(|to| entry(from, to).sent == entry(to, from).received);
        let is_fresh = readings.iter().all(|reading| reading.at.header.time >= since);
        if (is_fresh && (0..shards.len()).all(has_landed)) || began.elapsed() > PATIENCE {
            return Ok(readings.iter().map(|reading| (reading.at.header.shard, reading.at.header.height)).collect());
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

/// A validator may serve a snapshot from just before `least`.
async fn fetch_state(client: &Client, access: &Access, shard: ShardId, least: Height) -> Result<Chain> {
    let began = Instant::now();
    loop {
        let chain = audit::pull(client, &access.genesis, shard, PATIENCE).await?;
        let height = chain.tip().id().height;
        if height >= least {
            return Ok(chain);
        }
        ensure!(began.elapsed() < PATIENCE, "shard {shard} serves a snapshot of height {height}, not yet {least}");
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

/// Waits until the recorded logs reach `heights`, or their ends if they have retired, and as many validators' hashes as
/// will. Returns the laggards.
pub fn await_testimony(observer: &Observer, heights: &[(ShardId, Height)]) -> Result<Vec<String>> {
    let _step = Step::new("collecting the last blocks and hashes");
    let shards = || heights.iter().copied();
    if let Some((shard, _)) = shards().find(|&(shard, _)| observer.shards_ever().all(|known| known != shard)) {
        bail!("shard {shard} was added during the run, and was not observed");
    }
    let short_log = || shards().find(|&(shard, height)| observer.scene(shard).height < height);
    if !super::eventually(PATIENCE, || short_log().is_none())
        && let Some((shard, height)) = short_log()
    {
        let scene = observer.scene(shard);
        let (reached, why) = (scene.height, &scene.findings.last_trouble);
        bail!("the log of shard {shard} could be followed only to height {reached} of {height}; last, {why}");
    }
    // One that is still there after so long has missed the news, and all its blocks are recorded.
    super::eventually(PATIENCE, || !observer.is_awaited());
    let laggards = || -> Vec<String> {
        let seats = shards().flat_map(|(shard, height)| Seat::all().map(move |seat| (shard, seat, height)));
        let behind = seats.filter(|&(shard, seat, height)| {
            let scene = observer.scene(shard);
            scene.told[seat.index()] < height && !scene.is_faulted(seat)
        });
        behind.map(|(shard, seat, _)| fleet::ValidatorId::Seated(shard, seat).to_string()).collect()
    };
    super::eventually(ASK_PATIENCE, || laggards().is_empty());
    Ok(laggards())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A flood on two shards has left that many. Each waits out its patience, so the time follows from the window.
    #[test]
    fn a_quarter_of_a_million_pays_past_their_grace_are_resent_within_a_minute() {
        let waves = 250_000_usize.div_ceil(2 * at_once(Timing::PastGrace));
        assert!(PAST_GRACE_PATIENCE * waves as u32 <= Duration::from_secs(60), "{waves} waves");
        assert_eq!(at_once(Timing::Live), RESENDS_AT_ONCE, "those that a shard must execute do not flood it");
    }
}

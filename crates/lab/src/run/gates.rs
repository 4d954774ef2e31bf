//! The load: a few threads, each with one client library, that play thousands of gates. It is open loop: a tap goes
//! out when the schedule says so, whatever became of the earlier ones.

use super::book::Book;
use super::cards::Cards;
use super::clock::{Alarm, Clock, calendar};
use super::front::Front;
use super::http_gates::{Connections, Manner};
use super::meter::thread_cpu;
use super::options::Share;
use super::precedence::Precedence;
use super::{Access, Options, runtime};
use crate::answers::{heard, observe, unknown, word};
use crate::record::{Attempt, Exchange, Recorder, Stamp};
use crate::report::{Answer, GateFindings, Proven, Word};
use crate::workload::{Account, Op, Row, Workload};
use anyhow::{Context, Result};
use client::{Client, Done, Lane, Operation, ReadToken, Subject, Unknown};
use foldhash::{HashMap, HashMapExt};
use protocol::{Bucket, ShardId};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tokio::sync::watch;

const WARM_UP_PATIENCE: Duration = Duration::from_secs(60);
/// A burst is handed over in pieces, or it would overflow the client's inbox before the client could run.
const TAPS_PER_TURN: usize = 16_384;

// Rough costs, by which the number of threads is chosen.
const FARE_US: usize = 25;
const HTTP_US: usize = 50;
const CERTIFICATE_US: usize = 180;
const BLOCKS_PER_S: usize = 50;
const THREAD_US_PER_S: usize = 400_000;

/// A row, with the shard to which it goes by the genesis.
#[derive(Clone, Copy)]
pub struct Tap {
    pub row: u32,
    shard: ShardId,
    /// Its client's own.
    bucket: Bucket,
}

/// This machine's rows.
pub fn rows_of(workload: &Workload, share: Share) -> Vec<u32> {
    (0..).zip(&workload.rows).filter(|(_, row)| share.has(workload, row)).map(|(number, _)| number).collect()
}

/// Enough that each should be idle for more than half of the busiest second.
pub fn threads_for(workload: &Workload, rows: &[u32], options: &Options) -> usize {
    let second = |row: &u32| workload.rows[*row as usize].at_us / 1_000_000;
    let peak = rows.chunk_by(|a, b| second(a) == second(b)).map(<[u32]>::len).max().unwrap_or(0);
    let fare_us = FARE_US
        + CERTIFICATE_US * usize::from(options.load.verify_each)
        + HTTP_US * usize::from(options.uses_gateways());
    let work_us = peak * fare_us + usize::from(workload.population.shards) * BLOCKS_PER_S * CERTIFICATE_US;
    work_us.div_ceil(THREAD_US_PER_S).clamp(1, super::cores())
}

/// Gives each client to one thread, and where there are shards enough each shard too: then only one thread has to
/// verify its certificates. Each site has threads of its own, and riders of every shard: thread `n` is in site `n % sites`.
pub fn deal(workload: &Workload, rows: &[u32], book: &Book, access: &Access, threads: usize) -> Vec<Vec<Tap>> {
    let (shards, sites) = (usize::from(workload.population.shards), access.keys.len());
    let (directory, threads) = (&access.genesis.directory, threads.div_ceil(sites));
    let place = |&number: &u32| {
        let row = &workload.rows[number as usize];
        let bucket = book.address(row.from).bucket();
        let home = directory.placement.route(bucket).shard;
        let shard = if row.op == Op::Read { directory.shard_of(&book.address(row.to)) } else { home };
        let spread = if shards >= threads { home.0.into() } else { usize::from(book.address(row.from).0.0[0]) };
        (spread % threads * sites + workload.population.index(row.from) % sites, Tap { row: number, shard, bucket })
    };
    let mut hands = vec![Vec::new(); threads * sites];
    for (thread, tap) in rows.par_iter().map(place).collect::<Vec<_>>() {
        hands[thread].push(tap);
    }
    hands
}

/// Between the gates and the timeline.
#[derive(Default)]
pub struct Counts {
    pub started: AtomicU64,
    pub ended: AtomicU64,
    /// The rest of the trace is not to be sent.
    pub stopped: AtomicBool,
}

/// What all the threads have in common.
pub struct Gates<'a> {
    pub workload: &'a Workload,
    pub cards: &'a Cards<'a>,
    pub access: &'a Access,
    pub recorder: &'a Recorder,
    /// With how many gates each thread has there.
    pub front: Option<(Arc<Front>, usize)>,
    pub expects_faults: bool,
    pub verify_each: bool,
    pub patience: Duration,
    pub walk_away: Duration,
    pub tick_us: u64,
    pub counts: Counts,
}

impl Gates<'_> {
    /// One thread's life. It drops `warming` once it has its links, and then waits for the clock.
    pub fn play(
        &self,
        site: usize,
        taps: &[Tap],
        warming: mpsc::Sender<()>,
        mut start: watch::Receiver<Option<Clock>>,
    ) -> Result<GateFindings> {
        runtime()?.block_on(async {
            let readers = self.readers(taps);
            let (way, mut results) = match &self.front {
                Some((front, gates)) => {
                    let shards = Vec::from_iter(self.access.genesis.directory.shards());
                    front.warm_up(&shards, WARM_UP_PATIENCE / 2).await?;
                    let manner = Manner {
                        front: front.clone(),
                        site,
                        walk_away: self.walk_away,
                        gates: *gates,
                        verify_each: self.verify_each,
                        busy_patience: self.access.busy_patience,
                    };
                    let opened = Connections::open(manner, &self.access.genesis).await?;
                    (Way::Gateways(opened.0), opened.1)
                }
                None => {
                    let client = self.access.client_in(site, self.verify_each);
                    warm_up(&client, taps.iter().map(|tap| tap.shard).collect()).await?;
                    let (lane, results) = client.lane();
                    (Way::Direct(lane), results)
                }
            };
            drop(warming);
            let clock = (*start.wait_for(Option::is_some).await?).context("the clock is set")?;

            let precedence = Precedence::take();
            let (answers, had_precedence) = (Vec::with_capacity(taps.len()), precedence.is_some());
            let findings = GateFindings { answers, had_precedence, ..GateFindings::default() };
            let mut gate = Gate { gates: self, clock, way, readers, waiting: HashMap::new(), findings };
            let (cpu_before, mut alarm, mut ended) = (thread_cpu(), Alarm::new()?, Vec::new());
            let mut taps = taps;
            alarm.set(clock.instant(0))?;
            while !taps.is_empty() || !gate.waiting.is_empty() {
                tokio::select! {
                    rung = alarm.rung(), if !taps.is_empty() => {
                        rung?;
                        if self.counts.stopped.load(Ordering::Relaxed) {
                            taps = &[];
                        }
                        let now_us = clock.now_us();
                        let due = taps.iter().take(TAPS_PER_TURN).take_while(|tap| self.row(tap).at_us <= now_us).count();
                        taps[..due].iter().for_each(|&tap| gate.begin(tap));
                        taps = &taps[due..];
                        self.counts.started.fetch_add(due as u64, Ordering::Relaxed);
                        if let Some(next) = taps.first() {
                            let pause_us = if due < TAPS_PER_TURN { self.tick_us } else { 0 };
                            alarm.set(clock.instant(self.row(next).at_us.max(now_us + pause_us)))?;
                        } else {
                            gate.findings.offering_cpu_us = (thread_cpu() - cpu_before).as_micros() as u64;
                        }
                    }
                    count = results.recv_many(&mut ended, 4096) => {
                        anyhow::ensure!(count > 0, "the client library stopped with requests unanswered");
                        ended.drain(..).for_each(|(row, done)| gate.end(row as u32, done));
                        self.counts.ended.fetch_add(count as u64, Ordering::Relaxed);
                    }
                }
            }
            gate.findings.cpu_us = (thread_cpu() - cpu_before).as_micros() as u64;
            if let Way::Gateways(connections) = &gate.way {
                connections.report(&mut gate.findings)?;
                let is_excused = gate.findings.reconnections == 0 || self.expects_faults;
                anyhow::ensure!(is_excused, "a gateway failed a gate: it closed the connection, in a run without faults");
            }
            Ok(gate.findings)
        })
    }

    fn row(&self, tap: &Tap) -> &Row {
        &self.workload.rows[tap.row as usize]
    }

    fn readers(&self, taps: &[Tap]) -> HashMap<Account, Reader> {
        let mut readers: HashMap<Account, Reader> = HashMap::new();
        for row in taps.iter().map(|tap| self.row(tap)).filter(|row| row.op == Op::Read) {
            readers.entry(row.from).or_default().reads_to_come += 1;
        }
        readers
    }
}

/// A gate has its links before the first rider comes.
async fn warm_up(client: &Client, shards: BTreeSet<ShardId>) -> Result<()> {
    let reach = async |shard| {
        let read = client.read(Subject::Counts(shard), &mut ReadToken::default(), WARM_UP_PATIENCE).await;
        read.map(drop).with_context(|| format!("shard {shard} does not answer before the load has begun"))
    };
    futures_util::future::try_join_all(shards.into_iter().map(reach)).await.map(drop)
}

/// Every client has its own read token, but it is kept only for as long as the trace will use it.
#[derive(Default)]
struct Reader {
    token: ReadToken,
    reads_to_come: u32,
}

struct Waiting {
    asked: Stamp,
    shard: ShardId,
    bucket: Bucket,
    late_us: u32,
}

enum Way {
    Direct(Lane),
    Gateways(Arc<Connections>),
}

struct Gate<'a> {
    gates: &'a Gates<'a>,
    clock: Clock,
    way: Way,
    readers: HashMap<Account, Reader>,
    /// By row.
    waiting: HashMap<u32, Waiting>,
    findings: GateFindings,
}

impl Gate<'_> {
    fn begin(&mut self, tap: Tap) {
        let Gates { cards, recorder, patience, .. } = *self.gates;
        let row = self.gates.row(&tap);
        let asked = recorder.stamp(calendar());
        let operation = match row.op {
            Op::Read => Operation::Read(Subject::Account(cards.book.address(row.to)), self.token_to_read(row.from)),
            _ => cards.signed(tap.row).into(),
        };
        match &self.way {
            Way::Direct(lane) => lane.start(tap.row.into(), operation, patience),
            Way::Gateways(connections) => connections.start(tap.row.into(), operation, patience),
        }
        let late_us = (self.clock.now_us() - row.at_us).try_into().unwrap_or(u32::MAX);
        self.waiting.insert(tap.row, Waiting { asked, shard: tap.shard, bucket: tap.bucket, late_us });
    }

    fn token_to_read(&mut self, client: Account) -> ReadToken {
        let mut reader = self.readers.remove(&client).expect("every read was counted");
        reader.reads_to_come -= 1;
        if reader.reads_to_come == 0 {
            return reader.token;
        }
        self.readers.entry(client).or_insert(reader).token.clone()
    }

    fn end(&mut self, number: u32, done: Done) {
        let Gates { workload, cards, recorder, .. } = *self.gates;
        let Row { at_us, op, from, to, original, .. } = workload.rows[number as usize];
        let Waiting { asked, shard, bucket, late_us } = self.waiting.remove(&number).expect("each operation ends once");
        let ended_us = self.clock.now_us();
        let mut answer = Answer {
            row: number,
            original,
            op,
            at_us,
            late_us,
            ended_us,
            word: Word::Unknown,
            shard,
            bucket,
            proven: None,
        };
        let token = self.readers.get_mut(&from).map(|reader| &mut reader.token);
        let client = workload.population.index(from) as u64;
        let exchange = || Exchange { row: number.into(), client, asked, answered: recorder.stamp(calendar()) };
        match done {
            Done::Pay(_) | Done::Submit(_) => {
                let (signed, heard) = (cards.signed(number), heard(&done));
                token.into_iter().for_each(|token| observe(token, &done));
                if let Some((settlement, anchor)) = heard.receipt() {
                    answer.shard = settlement.position.shard;
                    answer.proven = Some(Proven::by_receipt(settlement, anchor, signed.signature()));
                }
                unknown(&done).into_iter().for_each(|why| self.count_unknown(why));
                answer.word = word(heard);
                let attempt = if op.signs() { Attempt::First } else { Attempt::Resend };
                recorder.pay(exchange(), attempt, &signed, heard);
            }
            Done::Read(Ok(read)) => {
                token.into_iter().for_each(|token| token.merge(&read.token));
                answer.word = Word::Read;
                answer.shard = read.reading.at.header.shard;
                answer.proven = Some(Proven::by_reading(&read.reading, read.balance()));
                recorder.read(exchange(), &cards.book.address(to), Some(&read.reading));
            }
            Done::Read(Err(why)) => {
                self.count_unknown(why);
                recorder.read(exchange(), &cards.book.address(to), None);
            }
            Done::Ask(_) | Done::Govern(_) => unreachable!("gates only pay and read"),
        }
        self.findings.answers.push(answer);
    }

    fn count_unknown(&mut self, why: Unknown) {
        *self.findings.unknown_because.entry(why.to_string()).or_default() += 1;
    }
}

//! The gateway's metrics, health and readiness.

use crate::Gateway;
use crate::credentials::Credentials;
use crate::survey::Waits;
use client::{Client, ReadToken};
use futures_util::future::select_ok;
use monitor::{Histogram, Sheet, Subject};
use protocol::ShardId;
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

const OUTCOMES: [&str; 7] = ["paid", "declined", "expired", "invalid", "unknown", "done", "denied"];
const INVALID: usize = 3;
const UNKNOWN: usize = 4;
const READ_PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Counters {
    /// By [`OUTCOMES`].
    outcomes: [AtomicU64; OUTCOMES.len()],
    waits: Histogram,
    /// For the console, which needs finer steps than a scrape should carry.
    pub latest_waits: Arc<Waits>,
}

/// Counts when it is dropped: a caller who gives up and hangs up has had an unknown outcome too.
pub(crate) struct Counted<'a> {
    counters: &'a Counters,
    began: Instant,
    outcome: usize,
}

impl Default for Counters {
    fn default() -> Self {
        let waits = monitor::durations("ridgeline_gateway_wait_seconds", "From a transfer's arrival to its answer");
        Self { outcomes: Default::default(), waits, latest_waits: Arc::default() }
    }
}

impl Counters {
    pub fn begin(&self) -> Counted<'_> {
        Counted { counters: self, began: Instant::now(), outcome: UNKNOWN }
    }
}

impl Counted<'_> {
    pub fn end(mut self, outcome: &str) {
        self.outcome = OUTCOMES.iter().position(|&word| word == outcome).expect("M4 and P8 have no others");
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.counters.outcomes[self.outcome].fetch_add(1, Relaxed);
        let wait = self.began.elapsed();
        self.counters.waits.observe(wait.as_secs_f64());
        if self.outcome != INVALID {
            self.counters.latest_waits.record(wait, self.outcome != UNKNOWN);
        }
    }
}

struct Watch {
    counters: Arc<Counters>,
    reader: Client,
    threads: Vec<Handle>,
    last_answered: AtomicU16,
    tokens_flaw: Arc<Mutex<Option<String>>>,
    tokens_checksum: Arc<AtomicU32>,
    credentials: Option<Arc<Credentials>>,
}

impl Gateway {
    pub fn watch(&self) -> impl Subject {
        let (counters, reader) = (self.counters.clone(), self.reader.clone());
        Watch {
            counters,
            reader,
            threads: [&self.threads.http[..], &self.threads.paying].concat(),
            last_answered: AtomicU16::new(0),
            tokens_flaw: self.access.flaw.clone(),
            tokens_checksum: self.access.tokens_checksum.clone(),
            credentials: self.access.credentials.clone(),
        }
    }
}

fn run_on<T: Send + 'static>(thread: &Handle, work: impl Future<Output = T> + Send + 'static) -> Result<T, String> {
    let (answer, answered) = mpsc::channel();
    thread.spawn(async move { answer.send(work.await).is_ok() });
    answered.recv_timeout(PATIENCE).map_err(|_| "one of the gateway's threads does not answer".into())
}

impl Subject for Watch {
    fn health(&self) -> Result<(), String> {
        self.threads.iter().try_for_each(|thread| run_on(thread, async {}))
    }

    /// One shard is enough. If it took all, one that stalls would have every gateway taken out of service.
    fn readiness(&self) -> Result<(), String> {
        self.tokens_flaw.lock().expect("nothing panics under this lock").clone().map_or(Ok(()), Err)?;
        let (reader, likely) = (self.reader.clone(), ShardId(self.last_answered.load(Relaxed)));
        let answered = run_on(&self.threads[0], any_that_answers(reader, likely))?;
        self.last_answered.store(answered.ok_or("no shard gives it a fresh, proven answer")?.0, Relaxed);
        Ok(())
    }

    fn metrics(&self, sheet: &mut Sheet) -> Result<(), String> {
        let outcomes = OUTCOMES.into_iter().zip(self.counters.outcomes.iter().map(|count| count.load(Relaxed)));
        sheet.counters("ridgeline_gateway_transfers_total", "Submitted transfers", "outcome", outcomes);
        sheet.histogram(&self.counters.waits);
        let is_flawed = self.tokens_flaw.lock().expect("nothing panics under this lock").is_some();
        let help = "Whether it cannot use its file of tokens or of issuers";
        sheet.gauge("ridgeline_gateway_tokens_unreadable", help, is_flawed.into());
        let checksum = self.tokens_checksum.load(Relaxed);
        sheet.gauge("ridgeline_gateway_tokens_checksum", "Of the tokens that it takes", checksum.into());
        self.credentials.iter().for_each(|it| it.metrics(sheet));
        Ok(())
    }
}

async fn any_that_answers(reader: Client, likely: ShardId) -> Option<ShardId> {
    let reader = &reader;
    let ask = |shard| async move {
        reader.read(client::Subject::Counts(shard), &mut ReadToken::default(), READ_PATIENCE).await.map(|_| shard)
    };
    if let Ok(shard) = ask(likely).await {
        return Some(shard);
    }
    let others = reader
        .directory()
        .await
        .ok()?
        .shards()
        .filter(|it| ![ShardId::GOVERNANCE, likely].contains(it))
        .collect::<Vec<_>>();
    select_ok(others.into_iter().chain([likely]).map(|shard| Box::pin(ask(shard)))).await.ok().map(|(shard, _)| shard)
}

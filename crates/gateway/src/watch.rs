//! The gateway's metrics, health and readiness.

use crate::credentials::Credentials;
use crate::grant::Scope;
use crate::payers::Ending;
use crate::server::Server;
use crate::survey::Waits;
use crate::{Gateway, Listener, Refunds, payers};
use client::{Client, ReadToken};
use futures_util::future::{join_all, select_ok, try_join};
use monitor::{Histogram, Sheet, Subject, Trouble};
use protocol::ShardId;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

const OUTCOMES: [&str; 7] = ["paid", "declined", "expired", "invalid", "unknown", "done", "denied"];
const INVALID: usize = 3;
const UNKNOWN: usize = 4;
const READ_PATIENCE: Duration = Duration::from_secs(1);
const LINKS_INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Counters {
    /// By [`OUTCOMES`].
    outcomes: [AtomicU64; OUTCOMES.len()],
    waits: Histogram,
    refused_links: AtomicU32,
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
        Self { outcomes: Default::default(), waits, refused_links: 0.into(), latest_waits: Arc::default() }
    }
}

impl Counters {
    pub fn begin(&self) -> Counted<'_> {
        Counted { counters: self, began: Instant::now(), outcome: UNKNOWN }
    }
}

impl Counted<'_> {
    pub fn end(mut self, ending: Ending) -> Ending {
        self.outcome = match ending.settlement().map(|it| it.outcome.word()) {
            Some(word) => OUTCOMES.iter().position(|&it| it == word).expect("M4 and P8 have no others"),
            None if matches!(ending, Ending::Invalid(_)) => INVALID,
            None => UNKNOWN,
        };
        ending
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
    server: Server,
    /// The payers, and then the reader.
    clients: Vec<Client>,
    threads: Vec<Handle>,
    last_answered: AtomicU16,
    tokens_flaw: Arc<Mutex<Option<String>>>,
    tokens_checksum: Arc<AtomicU32>,
    credentials: Option<Arc<Credentials>>,
    /// An issuer that is added later, and whose list cannot be had, must not take every gateway out of service.
    has_served: AtomicBool,
    has_other_gates: Arc<AtomicBool>,
    refunds: Option<Arc<Refunds>>,
    refund_scopes: Arc<Mutex<Vec<Scope>>>,
}

impl Gateway {
    pub fn watch(&self, listener: &Listener) -> impl Subject + use<> {
        let credentials = self.access.credentials.clone();
        Watch {
            counters: self.counters.clone(),
            server: listener.server().clone(),
            clients: self.clients(),
            threads: [&self.threads.http[..], &self.threads.paying, std::slice::from_ref(&self.threads.door)].concat(),
            last_answered: AtomicU16::new(0),
            tokens_flaw: self.access.flaw.clone(),
            tokens_checksum: self.access.tokens_checksum.clone(),
            has_served: (self.access.riders.is_some()
                || credentials.as_ref().is_none_or(|it| it.issuer_if_all_lack_lists().is_none()))
            .into(),
            has_other_gates: self.access.has_other_gates.clone(),
            credentials,
            refunds: self.refunds.clone(),
            refund_scopes: self.access.refund_scopes.clone(),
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
        self.server.check()?;
        if let Some(refunds) = &self.refunds {
            let mut scopes = self.refund_scopes.lock().expect("nothing panics under this lock").clone();
            scopes.extend(self.credentials.iter().flat_map(|it| it.scopes()));
            refunds.check_reporters(scopes)?;
        }
        if !self.has_served.load(Relaxed) {
            let lacking = self.credentials.as_ref().and_then(|it| it.issuer_if_all_lack_lists());
            // A roll must not put gateways that can serve no gate in place of those that can.
            if let Some(issuer) = lacking.filter(|_| !self.has_other_gates.load(Relaxed)) {
                return Err(format!("it has no revocation list of the issuer {issuer}, and can serve no gate"));
            }
            self.has_served.store(true, Relaxed);
        }
        if let Some(shard) = run_on(&self.threads[0], shard_without_room(self.clients.clone()))? {
            return Err(format!("shard {shard} refuses its links for fares, since its access key has too many"));
        }
        let likely = ShardId(self.last_answered.load(Relaxed));
        let answered = run_on(&self.threads[0], any_that_answers(self.clients.clone(), likely))?;
        self.last_answered.store(answered.ok_or("no shard gives it a fresh, proven answer")?.0, Relaxed);
        self.server.stop.say_ready().then_some(()).ok_or_else(|| "it is stopping".into())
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
        self.server.metrics(sheet);
        let help = "Links that validators refuse, since its access key has too many";
        sheet.gauge("ridgeline_gateway_refused_links", help, self.counters.refused_links.load(Relaxed).into());
        self.refunds.iter().for_each(|it| it.metrics(sheet));
        Ok(())
    }
}

pub(crate) async fn watch_refused_links(clients: Vec<Client>, counters: Arc<Counters>) {
    let trouble = Trouble::new();
    loop {
        tokio::time::sleep(LINKS_INTERVAL).await;
        let refused: usize = join_all(clients.iter().map(Client::refused_links)).await.into_iter().sum();
        counters.refused_links.store(refused as u32, Relaxed);
        if refused > 0 {
            let advice = "Give some of the gateways that share it another";
            trouble
                .warn(format_args!("validators refuse {refused} links, since its access key has too many. {advice}"));
        }
    }
}

/// Unlike a stall, that is this gateway's own trouble, and those that have their links take the fares.
async fn shard_without_room(clients: Vec<Client>) -> Option<ShardId> {
    let (_reader, payers) = clients.split_last()?;
    join_all(payers.iter().map(Client::shard_without_room)).await.into_iter().flatten().next()
}

/// Fares have links of their own, so those must work too.
async fn any_that_answers(clients: Vec<Client>, likely: ShardId) -> Option<ShardId> {
    let (reader, payers) = clients.split_last()?;
    let read = async |client: &Client, shard| {
        client.read(client::Subject::Counts(shard), &mut ReadToken::default(), READ_PATIENCE).await.map(drop)
    };
    let ask = |shard| async move {
        let payer = &payers[payers::owner(shard, payers.len())];
        try_join(read(reader, shard), read(payer, shard)).await.map(|_| shard)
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

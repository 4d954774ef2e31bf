//! Gates that pay and read over HTTP, and verify what comes back. They do what `docs/gateway.md` asks of a gate: after
//! `unknown` or a broken connection they send the same bytes again, and they fetch the committees that they lack.

use super::front::{Front, Gate, Troubles};
use super::lock;
use crate::report::GateFindings;
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use borsh::BorshDeserialize;
use client::{Done, Operation, Payment, Read, Subject, Submission, Unknown};
use foldhash::HashSet;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use protocol::{
    Check, Committees, Genesis, Invalid, NetworkId, OperationReceipt, Reading, Receipt, ShardId, Verifier, Zip215,
    codec,
};
use serde::Deserialize;
use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

/// After its patience, which it has told the gateway, a gate waits so long for the last word.
const LAST_ANSWER: Duration = Duration::from_secs(1);
const CONNECTING_AT_ONCE: usize = 16;
const MAX_WAIT: Duration = Duration::from_secs(30);
/// Before a request is sent again. It doubles from the first to the last.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
const MAX_REMEMBERED: usize = 4096;

/// What one thread's gates are to be like.
pub struct Manner {
    pub front: Arc<Front>,
    pub site: usize,
    pub gates: usize,
    pub verify_each: bool,
    pub busy_patience: Duration,
    pub walk_away: Duration,
}

/// One thread's gates. A rider takes the gate that has been idle longest, or queues for one, and keeps it until the fare has ended.
pub struct Connections {
    manner: Manner,
    network: NetworkId,
    idle: Mutex<VecDeque<Gate>>,
    turns: Semaphore,
    committees: Mutex<Committees>,
    verifier: Remembering,
    ended: mpsc::UnboundedSender<(u64, Done)>,
    troubles: Arc<Troubles>,
    /// A gate could not connect again, or got an answer that it cannot use.
    failure: Mutex<Option<anyhow::Error>>,
}

impl Connections {
    pub async fn open(manner: Manner, genesis: &Genesis) -> Result<(Arc<Self>, mpsc::UnboundedReceiver<(u64, Done)>)> {
        let (ended, results) = mpsc::unbounded_channel();
        let this = Self {
            network: genesis.network,
            idle: Mutex::default(),
            turns: Semaphore::new(manner.gates),
            committees: Mutex::new(Committees::new(genesis)),
            verifier: Remembering((!manner.verify_each).then(Mutex::default)),
            ended,
            troubles: Arc::default(),
            failure: Mutex::default(),
            manner,
        };
        let Manner { front, site, gates, .. } = &this.manner;
        let connect = |nth| front.connect_gate(*site, nth);
        let connected = stream::iter(0..*gates).map(connect).buffered(CONNECTING_AT_ONCE).try_collect().await?;
        *lock(&this.idle) = connected;
        Ok((Arc::new(this), results))
    }

    pub fn start(self: &Arc<Self>, tag: u64, operation: Operation, patience: Duration) {
        let this = self.clone();
        tokio::spawn(async move {
            let done = this.queue_and_tap(&operation, Instant::now() + patience).await.unwrap_or_else(|why| {
                lock(&this.failure).get_or_insert(why);
                operation.unanswered(Unknown::Stopped)
            });
            let _ = this.ended.send((tag, done));
        });
    }

    pub fn report(&self, findings: &mut GateFindings) -> Result<()> {
        let Troubles { broken_connections, failovers, hedges, declined_hedges, queued } = &*self.troubles;
        [findings.reconnections, findings.failovers, findings.hedges, findings.declined_hedges, findings.queued] =
            [broken_connections, failovers, hedges, declined_hedges, queued].map(|it| it.load(Ordering::Relaxed));
        lock(&self.failure).take().map_or(Ok(()), |why| Err(why.context("a gateway failed a gate")))
    }

    async fn queue_and_tap(&self, operation: &Operation, deadline: Instant) -> Result<Done> {
        self.troubles.queued.fetch_add((self.turns.available_permits() == 0).into(), Ordering::Relaxed);
        let Ok(_turn) = timeout_at(deadline.min(Instant::now() + self.manner.walk_away), self.turns.acquire()).await
        else {
            return Ok(operation.unanswered(Unknown::TimedOut));
        };
        let mut gate = lock(&self.idle).pop_front().expect("there is a gate for each turn");
        let done = timeout_at(deadline + LAST_ANSWER, self.see_through(&mut gate, operation, deadline)).await;
        lock(&self.idle).push_back(gate);
        done.unwrap_or_else(|_| Ok(operation.unanswered(Unknown::TimedOut)))
    }

    async fn see_through(&self, gate: &mut Gate, operation: &Operation, deadline: Instant) -> Result<Done> {
        let (busy_deadline, mut pause) = (deadline.min(Instant::now() + self.manner.busy_patience), PAUSES.0);
        loop {
            let (why, limit) = match self.ask(gate, operation, deadline - Instant::now()).await? {
                Some(answer) if answer.status != 504 => match self.verify(gate, operation, &answer).await? {
                    Some(done) => return Ok(done),
                    None => (Unknown::TimedOut, deadline),
                },
                Some(answer) if answer.reason == "busy" => {
                    pause = pause.max(answer.retry_after.unwrap_or_default());
                    (Unknown::Overloaded, busy_deadline)
                }
                _ => (Unknown::TimedOut, deadline),
            };
            if Instant::now() + pause >= limit {
                return Ok(operation.unanswered(why));
            }
            tokio::time::sleep(pause).await;
            pause = PAUSES.1.min(2 * pause);
        }
    }

    async fn ask(&self, gate: &mut Gate, operation: &Operation, patience: Duration) -> Result<Option<Answer>> {
        let post =
            |path, bytes| (format!("POST {path}"), "none".into(), format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(bytes)));
        let (path, seen, body) = match operation {
            Operation::Pay(signed) => post("/v1/transfers", codec::encode(signed)),
            Operation::Submit(signed) => post("/v1/operations", codec::encode(&**signed)),
            Operation::Read(Subject::Account(account), seen) => {
                (format!("GET /v1/accounts/{account}/balance"), seen.to_string(), String::new())
            }
            _ => unreachable!("gates only pay and read balances"),
        };
        let wait = Duration::from_millis(patience.min(MAX_WAIT).as_millis() as u64);
        self.exchange(gate, (&format!("{path}?wait_ms={}", wait.as_millis()), &seen, &body), wait).await
    }

    /// None if the committee that signed the answer cannot be had just now.
    async fn verify(&self, gate: &mut Gate, operation: &Operation, answer: &Answer) -> Result<Option<Done>> {
        loop {
            let verdict = self.judge(operation, answer).with_context(|| format!("it answered {answer:?}"))?;
            let Err(Invalid::UnknownCommittee(shard, _)) = verdict else { return Ok(Some(verdict?)) };
            if !Box::pin(self.follow(gate, shard)).await? {
                return Ok(None);
            }
        }
    }

    fn judge(&self, operation: &Operation, answer: &Answer) -> Result<Result<Done, Invalid>> {
        let (known, verifier) = (&*lock(&self.committees), &self.verifier);
        let refused = |done| {
            ensure!(answer.outcome == "invalid", "what it was sent is invalid");
            Ok(Ok(done))
        };
        match operation {
            Operation::Pay(signed) => {
                if let Err(invalid) = signed.transfer.check_form(self.network) {
                    return refused(Done::Pay(Payment::Invalid(invalid)));
                }
                let receipt: Receipt = answer.receipt.decode().context("no receipt")?;
                ensure!(receipt.transfer == signed.transfer, "it sent the receipt of another transfer");
                Ok(receipt.verify(known, verifier).map(|it| Done::Pay(it.into())))
            }
            Operation::Submit(signed) => {
                if let Err(invalid) = signed.operation.check_form(self.network) {
                    return refused(Done::Submit(Submission::Invalid(invalid)));
                }
                let receipt: OperationReceipt = answer.receipt.decode().context("no receipt")?;
                ensure!(receipt.operation == signed.operation, "it sent the receipt of another operation");
                Ok(receipt.verify(known, verifier).map(|it| Done::Submit(it.into())))
            }
            _ => {
                let reading: Reading = answer.reading.decode().context("no reading")?;
                let token = answer.read_token.parse()?;
                Ok(reading.verify(known, verifier).map(|reading| Done::Read(Ok(Box::new(Read { reading, token })))))
            }
        }
    }

    /// M5: learns the shard's next committees. Says whether the gateway had any.
    async fn follow(&self, gate: &mut Gate, shard: ShardId) -> Result<bool> {
        let known = lock(&self.committees).latest_epoch(shard);
        let request = format!("GET /v1/shards/{shard}/committees?after={}", known.0);
        let page = self.exchange(gate, (&request, "none", ""), MAX_WAIT).await?.unwrap_or_default();
        for introduction in &page.introductions {
            lock(&self.committees).admit(&introduction.decode()?, &Zip215)?;
        }
        Ok(!page.introductions.is_empty())
    }

    /// None if no gateway could be reached.
    async fn exchange(&self, gate: &mut Gate, request: (&str, &str, &str), wait: Duration) -> Result<Option<Answer>> {
        let reply = self.manner.front.exchange(gate, request, Instant::now() + wait, &self.troubles);
        let Some(reply) = reply.await? else { return Ok(None) };
        Ok(Some(Answer { retry_after: reply.retry_after, ..serde_json::from_slice(&reply.body)? }))
    }
}

/// The fields that a gate reads, of all kinds of answer.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
struct Answer {
    status: u16,
    #[serde(skip)]
    retry_after: Option<Duration>,
    outcome: String,
    reason: String,
    #[serde(rename = "detail")]
    _shown_in_errors: String,
    receipt: Shown,
    reading: Shown,
    read_token: String,
    introductions: Vec<Shown>,
}

/// What the gateway shows has its canonical encoding beside the readable fields.
#[derive(Debug, Default, Deserialize)]
struct Shown {
    bytes: String,
}

impl Shown {
    fn decode<T: BorshDeserialize>(&self) -> Result<T> {
        Ok(codec::decode(&BASE64.decode(&self.bytes)?)?)
    }
}

/// Verifies a certificate once for all the receipts of its block, if it has a memory.
struct Remembering(Option<Mutex<HashSet<Vec<Check>>>>);

impl Verifier for Remembering {
    fn all_valid(&self, checks: &[Check]) -> bool {
        let Some(mut known) = self.0.as_ref().map(lock) else { return Zip215.all_valid(checks) };
        if known.len() >= MAX_REMEMBERED {
            known.clear();
        }
        known.contains(checks) || (Zip215.all_valid(checks) && known.insert(checks.to_vec()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Hash, Opening, fixtures};
    use std::io::{Read, Write};
    use std::net::TcpListener;

    async fn one_gate(
        addresses: Vec<String>,
        walk_away: Duration,
    ) -> (Arc<Connections>, mpsc::UnboundedReceiver<(u64, Done)>) {
        let front = Arc::new(Front { addresses, bearers: vec![String::new()], ..Front::default() });
        let empty = Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO };
        let manner = Manner { front, site: 0, gates: 1, verify_each: false, busy_patience: MAX_WAIT, walk_away };
        Connections::open(manner, &fixtures::genesis(vec![empty])).await.unwrap()
    }

    #[tokio::test]
    async fn a_rider_walks_away_from_a_queue_and_a_gate_gives_up_on_a_silent_gateway() {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let (gates, mut results) = one_gate(vec![silent.local_addr().unwrap().to_string()], Duration::ZERO).await;

        gates.start(1, Operation::Pay(fixtures::transfer(0, 1, 5, 0)), Duration::from_secs(2));
        gates.start(2, Operation::Pay(fixtures::transfer(2, 1, 5, 0)), MAX_WAIT);

        for rider in [2, 1] {
            let (tag, done) = results.recv().await.unwrap();
            assert_eq!((tag, crate::answers::unknown(&done)), (rider, Some(Unknown::TimedOut)));
        }
        assert_eq!(gates.troubles.queued.load(Ordering::Relaxed), 1);
    }

    #[tokio::test]
    async fn a_gate_sends_the_same_bytes_again_after_a_broken_connection_and_after_unknown() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let addresses = vec![listener.local_addr().unwrap().to_string()];
        let gateway = std::thread::spawn(move || {
            let mut bodies = Vec::new();
            for answers in [&[None][..], &[Some(r#"{"status":504}"#), Some(r#"{"outcome":"invalid"}"#)]] {
                let (mut stream, _) = listener.accept().unwrap();
                for answer in answers {
                    let mut request = [0; 4096];
                    let length = stream.read(&mut request).unwrap();
                    bodies.extend(str::from_utf8(&request[..length]).unwrap().lines().last().map(String::from));
                    if let Some(body) = answer {
                        write!(stream, "HTTP/1.1 400\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
                    }
                }
            }
            bodies
        });
        let (gates, mut results) = one_gate(addresses, MAX_WAIT).await;

        gates.start(7, Operation::Pay(fixtures::transfer(0, 1, 0, 0)), MAX_WAIT);

        assert!(matches!(results.recv().await, Some((7, Done::Pay(Payment::Invalid(Invalid::ZeroAmount))))));
        let mut findings = GateFindings::default();
        gates.report(&mut findings).unwrap();
        assert_eq!((findings.reconnections, findings.failovers), (1, 0));
        let bodies = gateway.join().unwrap();
        assert!(bodies.len() == 3 && bodies.iter().all(|body| *body == bodies[0] && body.contains("bytes")));
    }
}

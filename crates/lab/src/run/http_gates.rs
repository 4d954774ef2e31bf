//! Gates that pay and read over HTTP, and verify what comes back. They do what `docs/gateway.md` asks of a gate: after
//! `unknown` or a broken connection they send the same bytes again, and they fetch the committees that they lack.

use super::lock;
use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use borsh::BorshDeserialize;
use client::{Done, Operation, Payment, Read, Subject, Submission, Unknown};
use foldhash::HashSet;
use protocol::{
    Check, Committees, Genesis, Invalid, NetworkId, OperationReceipt, Reading, Receipt, Verifier, Zip215, codec,
};
use serde::Deserialize;
use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};

const MAX_WAIT: Duration = Duration::from_secs(30);
/// Before a request is sent again. It doubles from the first to the last.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
const MAX_REMEMBERED: usize = 4096;

/// What one thread's gates are to be like.
pub struct Manner<'a> {
    /// The gateways of its site.
    pub addresses: &'a [String],
    pub token: &'a str,
    pub gates: usize,
    pub verify_each: bool,
    pub busy_patience: Duration,
}

/// One thread's gates. Each has one connection, and one request at a time. A tap takes the gate that has been idle
/// longest, or waits for one.
pub struct Connections {
    token: String,
    busy_patience: Duration,
    network: NetworkId,
    idle: Mutex<VecDeque<Connection>>,
    turns: Semaphore,
    committees: Mutex<Committees>,
    verifier: Remembering,
    ended: mpsc::UnboundedSender<(u64, Done)>,
    reconnections: AtomicU64,
    /// A gate could not connect again, or got an answer that it cannot use.
    failure: Mutex<Option<anyhow::Error>>,
}

impl Connections {
    pub async fn open(
        manner: Manner<'_>,
        genesis: &Genesis,
    ) -> Result<(Arc<Self>, mpsc::UnboundedReceiver<(u64, Done)>)> {
        let mut idle = VecDeque::new();
        for address in manner.addresses.iter().cycle().take(manner.gates) {
            idle.push_back(Connection::open(address.clone()).await?);
        }
        let (ended, results) = mpsc::unbounded_channel();
        let connections = Self {
            token: manner.token.into(),
            busy_patience: manner.busy_patience,
            network: genesis.network,
            idle: Mutex::new(idle),
            turns: Semaphore::new(manner.gates),
            committees: Mutex::new(Committees::new(genesis)),
            verifier: Remembering((!manner.verify_each).then(Mutex::default)),
            ended,
            reconnections: AtomicU64::new(0),
            failure: Mutex::default(),
        };
        Ok((Arc::new(connections), results))
    }

    pub fn start(self: &Arc<Self>, tag: u64, operation: Operation, patience: Duration) {
        let this = self.clone();
        tokio::spawn(async move {
            let done = this.see_through(&operation, patience).await.unwrap_or_else(|why| {
                lock(&this.failure).get_or_insert(why);
                operation.unanswered(Unknown::Stopped)
            });
            let _ = this.ended.send((tag, done));
        });
    }

    /// Returns how often a gate had to connect again.
    pub fn verdict(&self) -> Result<u64> {
        let failure = lock(&self.failure).take().map(|why| why.context("a gateway failed a gate"));
        failure.map_or(Ok(self.reconnections.load(Ordering::Relaxed)), Err)
    }

    async fn see_through(&self, operation: &Operation, patience: Duration) -> Result<Done> {
        let (began, mut pause) = (Instant::now(), PAUSES.0);
        loop {
            let (why, limit) = match self.ask(operation, patience.saturating_sub(began.elapsed())).await? {
                Some(answer) if answer.status != 504 => match self.verify(operation, &answer).await? {
                    Some(done) => return Ok(done),
                    None => (Unknown::TimedOut, patience),
                },
                Some(answer) if answer.reason == "busy" => (Unknown::Overloaded, patience.min(self.busy_patience)),
                _ => (Unknown::TimedOut, patience),
            };
            if began.elapsed() + pause >= limit {
                return Ok(operation.unanswered(why));
            }
            tokio::time::sleep(pause).await;
            pause = PAUSES.1.min(2 * pause);
        }
    }

    async fn ask(&self, operation: &Operation, patience: Duration) -> Result<Option<Answer>> {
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
        self.exchange(&format!("{path}?wait_ms={}", patience.min(MAX_WAIT).as_millis()), &seen, &body).await
    }

    /// None if the committee that signed the answer cannot be had just now.
    async fn verify(&self, operation: &Operation, answer: &Answer) -> Result<Option<Done>> {
        if let Operation::Submit(signed) = operation {
            if let Err(invalid) = signed.operation.check_form(self.network) {
                ensure!(answer.outcome == "invalid", "an invalid operation got {answer:?}");
                return Ok(Some(Done::Submit(Submission::Invalid(invalid))));
            }
            let receipt: OperationReceipt =
                answer.receipt.decode().with_context(|| format!("no receipt in {answer:?}"))?;
            ensure!(receipt.operation == signed.operation, "it sent the receipt of another operation");
            let receipt = self.by_committees(|known| receipt.clone().verify(known, &self.verifier)).await?;
            return Ok(receipt.map(|receipt| Done::Submit(receipt.into())));
        }
        let Operation::Pay(signed) = operation else {
            let reading: Reading = answer.reading.decode().with_context(|| format!("no reading in {answer:?}"))?;
            let token = answer.read_token.parse()?;
            let reading = self.by_committees(|known| reading.clone().verify(known, &self.verifier)).await?;
            return Ok(reading.map(|reading| Done::Read(Ok(Box::new(Read { reading, token })))));
        };
        if let Err(invalid) = signed.transfer.check_form(self.network) {
            ensure!(answer.outcome == "invalid", "an invalid transfer got {answer:?}");
            return Ok(Some(Done::Pay(Payment::Invalid(invalid))));
        }
        let receipt: Receipt = answer.receipt.decode().with_context(|| format!("no receipt in {answer:?}"))?;
        ensure!(receipt.transfer == signed.transfer, "it sent the receipt of another transfer");
        let receipt = self.by_committees(|known| receipt.clone().verify(known, &self.verifier)).await?;
        Ok(receipt.map(|receipt| Done::Pay(receipt.into())))
    }

    /// M5: follows a shard's successions for as long as `verify` lacks its committee and the gateway has more.
    async fn by_committees<T>(&self, verify: impl Fn(&Committees) -> Result<T, Invalid>) -> Result<Option<T>> {
        loop {
            let verdict = verify(&lock(&self.committees));
            let Err(Invalid::UnknownCommittee(shard, _)) = verdict else { return Ok(Some(verdict?)) };
            let known = lock(&self.committees).latest_epoch(shard);
            let request = format!("GET /v1/shards/{shard}/committees?after={}", known.0);
            let page = self.exchange(&request, "none", "").await?.unwrap_or_default();
            if page.introductions.is_empty() {
                return Ok(None);
            }
            for introduction in page.introductions {
                lock(&self.committees).admit(&introduction.decode()?, &Zip215)?;
            }
        }
    }

    /// None if the connection broke. The gate has a new one then.
    async fn exchange(&self, line: &str, seen: &str, body: &str) -> Result<Option<Answer>> {
        let (token, length) = (&self.token, body.len());
        let request = format!(
            "{line} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {token}\r\nRead-Token: {seen}\r\n\
             Content-Length: {length}\r\n\r\n{body}"
        );
        let _turn = self.turns.acquire().await?;
        let Some(mut connection) = lock(&self.idle).pop_front() else { bail!("a connection was lost") };
        let answer = connection.exchange(&request).await.ok();
        if answer.is_none() {
            self.reconnections.fetch_add(1, Ordering::Relaxed);
            connection = Connection::open(connection.address).await?;
        }
        lock(&self.idle).push_back(connection);
        Ok(answer.map(|body| serde_json::from_slice(&body)).transpose()?)
    }
}

struct Connection {
    address: String,
    stream: BufReader<TcpStream>,
}

impl Connection {
    async fn open(address: String) -> Result<Self> {
        let stream = TcpStream::connect(&address).await.context("cannot connect a gate: see --gates and ulimit -n")?;
        stream.set_nodelay(true)?;
        Ok(Self { address, stream: BufReader::new(stream) })
    }

    /// Returns the body of the answer.
    async fn exchange(&mut self, request: &str) -> io::Result<Vec<u8>> {
        self.stream.write_all(request.as_bytes()).await?;
        let (mut line, mut length) = (String::new(), 0);
        while line != "\r\n" {
            line.clear();
            if self.stream.read_line(&mut line).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if let Some(given) = line.strip_prefix("content-length: ") {
                length = given.trim().parse().map_err(io::Error::other)?;
            }
        }
        let mut body = vec![0; length];
        self.stream.read_exact(&mut body).await?;
        Ok(body)
    }
}

/// The fields that a gate reads, of all kinds of answer.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
struct Answer {
    status: u16,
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

    #[tokio::test]
    async fn a_gate_sends_the_same_bytes_again_after_a_broken_connection_and_after_unknown() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let addresses = [listener.local_addr().unwrap().to_string()];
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
        let empty = Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO };
        let manner = Manner { addresses: &addresses, token: "", gates: 1, verify_each: false, busy_patience: MAX_WAIT };
        let (gates, mut results) = Connections::open(manner, &fixtures::genesis(vec![empty])).await.unwrap();

        gates.start(7, Operation::Pay(fixtures::transfer(0, 1, 0, 0)), MAX_WAIT);

        assert!(matches!(results.recv().await, Some((7, Done::Pay(Payment::Invalid(Invalid::ZeroAmount))))));
        assert_eq!(gates.verdict().unwrap(), 1);
        let bodies = gateway.join().unwrap();
        assert!(bodies.len() == 3 && bodies.iter().all(|body| *body == bodies[0] && body.contains("bytes")));
    }
}

//! `--gateways`: the gates pay and read over HTTP, through real gateway processes, and verify what comes back.

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use client::{Done, Operation, Payment, Read, Subject, Unknown};
use protocol::{Check, Committees, Genesis, Outcome, Reading, Receipt, Verifier, Zip215, codec};
use serde_json::Value;
use std::collections::{HashSet, VecDeque};
use std::io::BufRead;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};

const MAX_WAIT: Duration = Duration::from_secs(30);
const MAX_REMEMBERED: usize = 4096;

/// They are killed when this is dropped.
#[derive(Default)]
pub struct Gateways {
    processes: Vec<Child>,
    front: Front,
}

/// All that a gate needs. They all share one token, which is the hardest case for a gateway's limits (M7).
#[derive(Clone, Default)]
pub struct Front {
    addresses: Vec<String>,
    token: String,
}

impl Gateways {
    pub fn start(program: &Path, network: &Path, count: u16) -> Result<Self> {
        let mut gateways = Self::default();
        if count == 0 {
            return Ok(gateways);
        }
        let command = |line: &str| {
            let mut command = Command::new(program);
            command.args(line.split(' ')).args(["--json", "--dir"]).arg(network).stdout(Stdio::piped());
            command.env("RIDGELINE_LOG", "warn").env_remove("RIDGELINE_ARCHIVE");
            command
        };
        let field = |line: &[u8], name: &str| -> Result<String> {
            let said: Value = serde_json::from_slice(line)?;
            Ok(said[name].as_str().with_context(|| format!("expected a {name}, and got {said}"))?.into())
        };
        let added = command("token add gates --scope pay --scope balance:all").output()?;
        gateways.front.token = field(&added.stdout, "token")?;
        for _ in 0..count {
            let mut process = command("gateway --listen 127.0.0.1:0").spawn().context("cannot start a gateway")?;
            let output = std::io::BufReader::new(process.stdout.take().expect("it is piped"));
            gateways.processes.push(process);
            let line = output.lines().next().context("a gateway did not start")??;
            gateways.front.addresses.push(field(line.as_bytes(), "url")?.replace("http://", ""));
        }
        Ok(gateways)
    }

    pub fn front(&self) -> Option<Front> {
        (!self.processes.is_empty()).then(|| self.front.clone())
    }
}

impl Drop for Gateways {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

/// One thread's gates. Each has one connection for the whole run, and one request at a time. A tap takes the gate that
/// has been idle longest, or waits for one.
pub struct Connections {
    token: String,
    idle: Mutex<VecDeque<BufReader<TcpStream>>>,
    turns: Semaphore,
    committees: Committees,
    verifier: Remembering,
    ended: mpsc::UnboundedSender<(u64, Done)>,
    /// A gate was turned out, or got an answer that it cannot use.
    failure: Mutex<Option<anyhow::Error>>,
}

impl Connections {
    pub async fn open(
        front: &Front,
        gates: usize,
        genesis: &Genesis,
        verify_each: bool,
    ) -> Result<(Arc<Self>, mpsc::UnboundedReceiver<(u64, Done)>)> {
        let mut idle = VecDeque::new();
        for address in front.addresses.iter().cycle().take(gates) {
            let stream =
                TcpStream::connect(address).await.context("cannot connect a gate: see --gates and ulimit -n")?;
            stream.set_nodelay(true)?;
            idle.push_back(BufReader::new(stream));
        }
        let (ended, results) = mpsc::unbounded_channel();
        let connections = Self {
            token: front.token.clone(),
            idle: Mutex::new(idle),
            turns: Semaphore::new(gates),
            committees: Committees::new(genesis),
            verifier: Remembering((!verify_each).then(Mutex::default)),
            ended,
            failure: Mutex::default(),
        };
        Ok((Arc::new(connections), results))
    }

    pub fn start(self: &Arc<Self>, tag: u64, operation: Operation, patience: Duration) {
        let this = self.clone();
        tokio::spawn(async move {
            let done = this.carry_out(&operation, patience).await.unwrap_or_else(|why| {
                lock(&this.failure).get_or_insert(why);
                unanswered(&operation, Unknown::Stopped)
            });
            let _ = this.ended.send((tag, done));
        });
    }

    pub fn verdict(&self) -> Result<()> {
        lock(&self.failure).take().map_or(Ok(()), |why| Err(why.context("a gateway failed a gate")))
    }

    async fn carry_out(&self, operation: &Operation, patience: Duration) -> Result<Done> {
        let (path, seen, body) = match operation {
            Operation::Pay(signed) => {
                let body = format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(codec::encode(signed)));
                ("POST /v1/transfers".into(), "none".into(), body)
            }
            Operation::Read(Subject::Account(account), seen) => {
                (format!("GET /v1/accounts/{account}/balance"), seen.to_string(), String::new())
            }
            _ => unreachable!("gates only pay and read balances"),
        };
        let request = format!(
            "{path}?wait_ms={} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {}\r\nRead-Token: {seen}\r\n\
             Content-Length: {}\r\n\r\n{body}",
            patience.min(MAX_WAIT).as_millis(),
            self.token,
            body.len()
        );
        let answer = self.exchange(&request).await?;
        let bytes = |name: &str| -> Result<Vec<u8>> {
            Ok(BASE64.decode(answer[name]["bytes"].as_str().with_context(|| format!("no {name} in {answer}"))?)?)
        };
        Ok(match operation {
            _ if answer["status"] == 504 && answer["reason"] == "busy" => unanswered(operation, Unknown::Overloaded),
            _ if answer["status"] == 504 => unanswered(operation, Unknown::TimedOut),
            Operation::Pay(signed) => {
                if let Err(invalid) = signed.transfer.check_form(self.network()) {
                    ensure!(answer["outcome"] == "invalid", "an invalid transfer got {answer}");
                    return Ok(Done::Pay(Payment::Invalid(invalid)));
                }
                let receipt = codec::decode::<Receipt>(&bytes("receipt")?)?.verify(&self.committees, &self.verifier)?;
                ensure!(receipt.transfer == signed.transfer, "it sent the receipt of another transfer");
                Done::Pay(match receipt.settlement.outcome {
                    Outcome::Paid(_) => Payment::Paid(Box::new(receipt)),
                    Outcome::Declined => Payment::Declined(Box::new(receipt)),
                    Outcome::Expired => Payment::Expired(Box::new(receipt)),
                })
            }
            _ => {
                let reading = codec::decode::<Reading>(&bytes("reading")?)?.verify(&self.committees, &self.verifier)?;
                let token = answer["read_token"].as_str().unwrap_or_default().parse()?;
                Done::Read(Ok(Box::new(Read { reading, token })))
            }
        })
    }

    fn network(&self) -> protocol::NetworkId {
        self.committees.lineage(protocol::ShardId::GOVERNANCE).expect("a genesis has governance").latest().scope.network
    }

    /// A connection that is lost is not made again, since no honest gate should be turned out.
    async fn exchange(&self, request: &str) -> Result<Value> {
        let _turn = self.turns.acquire().await?;
        let mut stream = lock(&self.idle).pop_front().context("a connection was lost")?;
        stream.write_all(request.as_bytes()).await?;
        let (mut line, mut length) = (String::new(), 0);
        while line != "\r\n" {
            line.clear();
            if stream.read_line(&mut line).await? == 0 {
                bail!("it closed the connection");
            }
            length = line.strip_prefix("content-length: ").map_or(Ok(length), |it| it.trim().parse())?;
        }
        let mut body = vec![0; length];
        stream.read_exact(&mut body).await?;
        lock(&self.idle).push_back(stream);
        Ok(serde_json::from_slice(&body)?)
    }
}

fn unanswered(operation: &Operation, why: Unknown) -> Done {
    if let Operation::Pay(_) = operation { Done::Pay(Payment::Unknown(why)) } else { Done::Read(Err(why)) }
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

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

//! A gate's side of the gateways: its home, and the spare that it turns to when that fails it. It does what the real gates
//! do (`docs/gates.md`).

use super::lock;
use crate::workload::{Party, Sites};
use anyhow::{Context, Result, ensure};
use client::gate::hedge::{Attempt, Ending, HEDGE_AFTER, HEDGED_AFTER, Race, STALLED, Spares};
use futures_util::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use protocol::ShardId;
use rustix::io::Errno;
use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsConnector;

/// The name in the gateways' certificate.
pub const SERVER_NAME: &str = "localhost";
/// What a gate sends to have a connection ready, with its credential shown.
const WARMING: (&str, &str, &str) = ("GET /v1/shards/0/committees?after=0", "none", "");
const WARM_EVERY: Duration = Duration::from_secs(55);
/// A gate that has left its home asks after it this much later. At random, so that a site's gates do not return at once.
const RETURN_AFTER_MS: std::ops::Range<u64> = 5_000..15_000;
/// For a request that no rider waits for. A later answer does not bring a gate home.
const WARMING_PATIENCE: Duration = Duration::from_secs(2);
const WARMING_AT_ONCE: usize = 64;
const HOME: usize = 0;

/// What all the gates of a run have in common.
#[derive(Default)]
pub struct Front {
    /// Gateway `n` is in site `n % sites`.
    pub addresses: Vec<String>,
    pub sites: Sites,
    pub tls: Option<TlsConnector>,
    /// Dealt round the gates.
    pub bearers: Vec<String>,
    /// The least delay of a hedge. None for gates that wait for their own gateway for as long as the connection stands.
    pub spare_after: Option<Duration>,
    /// Otherwise a gate connects to its spare only when it needs to.
    pub keeps_spares: bool,
    pub gates_made: AtomicUsize,
    pub has_warmed_up: OnceCell<()>,
}

/// Of one thread's gates.
#[derive(Default)]
pub struct Troubles {
    pub broken_connections: AtomicU64,
    /// How often a gate left its own gateway for its spare.
    pub failovers: AtomicU64,
    pub hedges: AtomicU64,
    pub declined_hedges: AtomicU64,
    pub queued: AtomicU64,
}

/// It serves one rider at a time.
pub struct Gate {
    number: usize,
    site: usize,
    /// Its home, and its spare.
    gateways: [usize; 2],
    /// Requests that no rider waits for have it too. They are left to end, so that a slow shard causes no handshakes.
    lines: Arc<Mutex<Lines>>,
    /// When it next asks for news of the gateway that it does not use.
    warm_at: Instant,
    /// The one that it asked first for its last rider.
    current: usize,
}

struct Lines {
    spares: Spares,
    /// Otherwise any answer will do, and only a broken connection takes the gate to its spare.
    hedges: bool,
    /// None while a request is under way, so that one which is given up takes its connection with it.
    connections: [Option<Connection>; 2],
}

fn time_to_return() -> Instant {
    Instant::now() + Duration::from_millis(fastrand::u64(RETURN_AFTER_MS))
}

impl Gate {
    /// One that has just left its home is soon due to ask after it.
    fn follow_turn(&mut self, troubles: &Troubles) {
        let first = lock(&self.lines).spares.in_turn()[0];
        if std::mem::replace(&mut self.current, first) == HOME && first != HOME {
            self.warm_at = time_to_return();
            troubles.failovers.fetch_add(1, Ordering::Relaxed);
        }
    }
}

impl Lines {
    fn keep(&mut self, line: usize, answer: Answer) -> Option<Reply> {
        let (connection, reply) = answer?;
        self.connections[line] = Some(connection);
        self.spares.set_stalled(line, reply.stalled_percent);
        Some(reply)
    }

    fn end(&mut self, race: &mut Race, mut attempt: Attempt, answer: Answer) -> (Ending, Option<Reply>) {
        let reply = self.keep(attempt.line, answer);
        let ending =
            reply.as_ref().map_or(Ending::Failed, |it| if self.hedges { it.ending() } else { Ending::Answered });
        self.spares.end(race, &mut attempt, ending, Instant::now().into_std());
        (ending, reply)
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

type Connection = Box<dyn Stream>;

/// None if the gateway refused or broke the connection.
type Answer = Option<(Connection, Reply)>;

pub struct Reply {
    is_success: bool,
    /// It has no receipt, so another gateway may do better.
    is_unknown: bool,
    stalled_percent: u8,
    hedge_after: Option<Duration>,
    pub retry_after: Option<Duration>,
    pub body: Vec<u8>,
}

impl Reply {
    fn ending(&self) -> Ending {
        match (self.hedge_after, self.retry_after) {
            _ if !self.is_unknown => Ending::Answered,
            (Some(after), _) => Ending::Declined(after),
            (None, Some(_)) => Ending::Overloaded,
            (None, None) => Ending::Failed,
        }
    }
}

impl Front {
    /// Has each gateway read each shard, so that it has its links before the first rider comes.
    pub async fn warm_up(&self, shards: &[ShardId], patience: Duration) -> Result<()> {
        let read = async |(gateway, shard)| {
            let mut connection = self.connect(gateway).await.context("cannot connect to a gateway")?;
            let line = format!("GET /v1/shards/{shard}/reading?wait_ms={}", patience.as_millis());
            let reply = send_and_read(&mut connection, &self.request(0, (&line, "none", ""), None)).await?;
            let said = String::from_utf8_lossy(&reply.body);
            ensure!(reply.is_success, "shard {shard} does not answer before the load has begun: {said}");
            Ok(())
        };
        let pairs = (0..self.addresses.len()).flat_map(|gateway| shards.iter().map(move |&shard| (gateway, shard)));
        let warm_all = || stream::iter(pairs).map(Ok).try_for_each_concurrent(WARMING_AT_ONCE, read);
        self.has_warmed_up.get_or_try_init(warm_all).await.copied()
    }

    /// The `nth` of a thread of that site. Its spare is in another site, if there is one.
    pub async fn connect_gate(&self, site: usize, nth: usize) -> Result<Gate> {
        let number = self.gates_made.fetch_add(1, Ordering::Relaxed);
        let (near, far): (Vec<_>, Vec<_>) = (0..self.addresses.len()).partition(|&it| self.site_of(it) == site);
        let home = near[nth % near.len()];
        let spare = if far.is_empty() { near[(nth + 1) % near.len()] } else { far[nth % far.len()] };
        let (gateways, mut connections) = ([home, spare], [None, None]);
        for line in 0..1 + usize::from(self.keeps_spares) {
            let connecting = self.connect(gateways[line]);
            let mut connection = connecting.await.context("cannot connect a gate: see --gates and ulimit -n")?;
            // A real gate has shown its credential long before the rider comes.
            if self.tls.is_some() {
                let reply = send_and_read(&mut connection, &self.request(number, WARMING, None)).await?;
                ensure!(reply.is_success, "a gate was not let in: {}", String::from_utf8_lossy(&reply.body));
            }
            connections[line] = Some(connection);
        }
        let warm_at = Instant::now() + WARM_EVERY.mul_f32(fastrand::f32());
        let spares = Spares::new(1 + usize::from(home != spare), self.spare_after.unwrap_or(Duration::MAX));
        let lines = Arc::new(Lines { spares, hedges: self.spare_after.is_some(), connections }.into());
        Ok(Gate { number, site, gateways, lines, warm_at, current: HOME })
    }

    /// Returns the first answer that ends the matter, or else the last. None if no gateway can be reached.
    pub async fn exchange(
        self: &Arc<Self>,
        gate: &mut Gate,
        request: (&str, &str, &str),
        deadline: Instant,
        troubles: &Arc<Troubles>,
    ) -> Result<Option<Reply>> {
        let (mut race, first) = lock(&gate.lines).spares.begin(Instant::now().into_std(), deadline.into_std());
        self.ask_for_news(gate, first.gateway, troubles);
        let (mut next, mut asked, mut last) = (Some(first), FuturesUnordered::new(), None);
        loop {
            if let Some(attempt) = next {
                troubles.hedges.fetch_add(attempt.hedged_after.is_some().into(), Ordering::Relaxed);
                let asking = self.ask_on(gate, attempt.line, request, attempt.hedged_after, troubles);
                asked.push(async { (asking.await, attempt) });
            }
            let ended = match race.due() {
                Some(due) => timeout_at(due.into(), asked.next()).await,
                None => Ok(asked.next().await),
            };
            let mut lines = lock(&gate.lines);
            if let Ok(ended) = ended {
                let Some((answer, attempt)) = ended else { return Ok(last) };
                let (ending, reply) = lines.end(&mut race, attempt, answer?);
                if let Ending::Declined(_) = ending {
                    troubles.declined_hedges.fetch_add(1, Ordering::Relaxed);
                } else {
                    last = reply.or(last);
                }
                if ending == Ending::Answered {
                    break;
                }
            }
            next = lines.spares.next(&mut race, Instant::now().into_std());
        }
        if !asked.is_empty() {
            let lines = gate.lines.clone();
            tokio::spawn(timeout(WARMING_PATIENCE, async move {
                while let Some((Ok(answer), attempt)) = asked.next().await {
                    lock(&lines).end(&mut race, attempt, answer);
                }
            }));
        }
        gate.follow_turn(troubles);
        Ok(last)
    }

    /// A real gate does so by its clock. These do it as a rider comes, which saves a timer for each.
    fn ask_for_news(self: &Arc<Self>, gate: &mut Gate, in_use: usize, troubles: &Arc<Troubles>) {
        gate.follow_turn(troubles);
        let other = 1 - in_use;
        if (self.keeps_spares || other == HOME) && gate.warm_at <= Instant::now() {
            let (asking, lines) = (self.ask_on(gate, other, WARMING, None, troubles), gate.lines.clone());
            let owed = lock(&lines).spares.occupy(other);
            tokio::spawn(async move {
                let answer = timeout(WARMING_PATIENCE, asking).await.ok().and_then(|it| it.ok()?);
                let mut lines = lock(&lines);
                let is_well = lines.keep(other, answer).is_some_and(|it| it.is_success);
                lines.spares.set_well(other, is_well);
                drop(owed);
            });
            gate.warm_at = if other == HOME { time_to_return() } else { Instant::now() + WARM_EVERY };
        }
    }

    fn ask_on(
        self: &Arc<Self>,
        gate: &Gate,
        line: usize,
        request: (&str, &str, &str),
        hedged_after: Option<Duration>,
        troubles: &Arc<Troubles>,
    ) -> impl Future<Output = Result<Answer>> + use<> {
        let (connection, request) =
            (lock(&gate.lines).connections[line].take(), self.request(gate.number, request, hedged_after));
        self.clone().ask((gate.site, gate.gateways[line]), connection, request, troubles.clone())
    }

    fn request(
        &self,
        gate: usize,
        (line, read_token, body): (&str, &str, &str),
        hedged_after: Option<Duration>,
    ) -> String {
        let (bearer, length) = (&self.bearers[gate % self.bearers.len()], body.len());
        let hedge = hedged_after.map_or(String::new(), |it| format!("{HEDGED_AFTER}: {}\r\n", it.as_millis()));
        format!(
            "{line} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {bearer}\r\nRead-Token: {read_token}\r\n{hedge}\
             Prefer: return=minimal\r\nContent-Length: {length}\r\n\r\n{body}"
        )
    }

    /// An error is the lab's own.
    async fn ask(
        self: Arc<Self>,
        (site, gateway): (usize, usize),
        connection: Option<Connection>,
        request: String,
        troubles: Arc<Troubles>,
    ) -> Result<Answer> {
        let exchange = async {
            let mut connection = match connection {
                Some(connection) => connection,
                None => {
                    // TCP and TLS 1.3 take a round trip each.
                    self.travel(site, gateway, if self.tls.is_some() { 4 } else { 2 }).await;
                    Box::pin(self.connect(gateway)).await?
                }
            };
            self.travel(site, gateway, 1).await;
            let reply = send_and_read(&mut connection, &request).await?;
            self.travel(site, gateway, 1).await;
            io::Result::Ok((connection, reply))
        };
        match exchange.await {
            Ok(answer) => Ok(Some(answer)),
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::ADDRNOTAVAIL)) => {
                Err(error).context("cannot connect a gate: see --gates and ulimit -n")
            }
            Err(_) => {
                troubles.broken_connections.fetch_add(1, Ordering::Relaxed);
                Ok(None)
            }
        }
    }

    async fn connect(&self, gateway: usize) -> io::Result<Connection> {
        let stream = TcpStream::connect(&self.addresses[gateway]).await?;
        stream.set_nodelay(true)?;
        Ok(match &self.tls {
            Some(tls) => Box::new(tls.connect(SERVER_NAME.try_into().expect("it is a name"), stream).await?),
            None => Box::new(stream),
        })
    }

    /// The gateways of a gate's own site are no distance from it.
    async fn travel(&self, site: usize, gateway: usize, trips: u32) {
        if self.site_of(gateway) != site {
            tokio::time::sleep(trips * self.sites.one_way(Party::Gate(site), Party::Gate(gateway))).await;
        }
    }

    fn site_of(&self, gateway: usize) -> usize {
        self.sites.site_of(Party::Gate(gateway))
    }
}

async fn send_and_read(connection: &mut Connection, request: &str) -> io::Result<Reply> {
    connection.write_all(request.as_bytes()).await?;
    connection.flush().await?;
    let mut bytes = Vec::with_capacity(4096);
    while connection.read_buf(&mut bytes).await? > 0 {
        if let Some(reply) = take_reply(&mut bytes).map_err(io::Error::other)? {
            return Ok(reply);
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}

/// None until all of it has come.
fn take_reply(bytes: &mut Vec<u8>) -> Result<Option<Reply>, httparse::Error> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(start) = head.parse(bytes)? else { return Ok(None) };
    let number = |name: &str| {
        let header = head.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name))?;
        str::from_utf8(header.value).ok()?.parse::<u64>().ok()
    };
    if ((bytes.len() - start) as u64) < number("content-length").unwrap_or(0) {
        return Ok(None);
    }
    let (is_success, is_unknown) = (head.code == Some(200), head.code == Some(504));
    let retry_after = number("retry-after").map(Duration::from_secs);
    let hedge_after = number(HEDGE_AFTER).map(Duration::from_millis);
    let stalled_percent = number(STALLED).unwrap_or(0).min(100) as u8;
    bytes.drain(..start);
    Ok(Some(Reply { is_success, is_unknown, stalled_percent, hedge_after, retry_after, body: std::mem::take(bytes) }))
}

#[cfg(test)]
#[path = "front_tests.rs"]
mod tests;

//! A gate's side of the gateways: its home, and the spare that it turns to when that fails it. It does what the real gates
//! do (`docs/gates.md`).

use crate::workload::{Party, Sites};
use anyhow::{Context, Result, ensure};
use client::gate::HedgeDelay;
use futures_util::FutureExt;
use futures_util::future::{Either, select};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use protocol::ShardId;
use rustix::io::Errno;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;

/// The name in the gateways' certificate.
pub const SERVER_NAME: &str = "localhost";
/// What a gate sends to have a connection ready, with its credential shown.
const WARMING: (&str, &str, &str) = ("GET /v1/shards/0/committees?after=0", "none", "");
const WARM_EVERY: Duration = Duration::from_secs(55);
/// A gate that has left its home asks after it this much later. At random, so that a site's gates do not return at once.
const RETURN_AFTER_MS: std::ops::Range<u64> = 5_000..15_000;
/// A later answer does not bring a gate home.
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
    /// None for gates that wait for their own gateway for as long as the connection stands.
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
    /// How often a spare answered in place of a gate's own gateway.
    pub failovers: AtomicU64,
    pub hedges: AtomicU64,
    pub queued: AtomicU64,
}

/// It serves one rider at a time.
pub struct Gate {
    number: usize,
    site: usize,
    /// To its home, and to its spare.
    lines: [Line; 2],
    /// Which of them it asks first.
    current: usize,
    warm_at: Instant,
    /// None if it asks no spare for as long as its connection stands.
    delay: Option<HedgeDelay>,
}

struct Line {
    gateway: usize,
    /// None while a request is under way, so that one which is given up takes its connection with it.
    connection: Option<Connection>,
    /// A request that no rider waits for. It is left to end, so that a slow shard causes no handshakes.
    draining: Option<JoinHandle<Result<Answer>>>,
}

fn time_to_return() -> Instant {
    Instant::now() + Duration::from_millis(fastrand::u64(RETURN_AFTER_MS))
}

impl Gate {
    fn keep(&mut self, line: usize, answer: Answer) -> Option<Reply> {
        let (connection, reply) = answer.unzip();
        self.lines[line].connection = connection;
        reply
    }
}

impl Line {
    /// Takes back the connection of a request that was left to end. Says whether the answer shows the gateway to be well.
    fn has_drained(&mut self) -> bool {
        let ended = self.draining.take_if(|it| it.is_finished()).and_then(FutureExt::now_or_never);
        let Some(Ok(Ok(Some((connection, reply))))) = ended else { return false };
        self.connection = Some(connection);
        reply.is_good_news
    }

    /// Waits for that request, if there is one.
    async fn drain(&mut self) {
        if let Some(draining) = &mut self.draining {
            self.connection = draining.await.ok().and_then(|it| it.ok()?).map(|it| it.0);
            self.draining = None;
        }
    }

    fn take(&mut self) -> Option<Connection> {
        self.has_drained();
        self.draining.take().inspect(JoinHandle::abort);
        self.connection.take()
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

type Connection = Box<dyn Stream>;

/// None if the gateway refused or broke the connection.
type Answer = Option<(Connection, Reply)>;

pub struct Reply {
    is_success: bool,
    /// Only of a warming request. A fare's late receipt is none, since a gateway that wakes gives all its gates one.
    is_good_news: bool,
    /// It has no receipt, so another gateway may do better.
    is_unknown: bool,
    pub retry_after: Option<Duration>,
    pub body: Vec<u8>,
}

impl Front {
    /// Has each gateway read each shard, so that it has its links before the first rider comes.
    pub async fn warm_up(&self, shards: &[ShardId], patience: Duration) -> Result<()> {
        let read = async |(gateway, shard)| {
            let mut connection = self.connect(gateway).await.context("cannot connect to a gateway")?;
            let line = format!("GET /v1/shards/{shard}/reading?wait_ms={}", patience.as_millis());
            let reply = send_and_read(&mut connection, &self.request(0, (&line, "none", ""))).await?;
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
        let mut lines = [home, spare].map(|gateway| Line { gateway, connection: None, draining: None });
        for line in &mut lines[..1 + usize::from(self.keeps_spares)] {
            let connecting = self.connect(line.gateway);
            let mut connection = connecting.await.context("cannot connect a gate: see --gates and ulimit -n")?;
            // A real gate has shown its credential long before the rider comes.
            if self.tls.is_some() {
                let reply = send_and_read(&mut connection, &self.request(number, WARMING)).await?;
                ensure!(reply.is_success, "a gate was not let in: {}", String::from_utf8_lossy(&reply.body));
            }
            line.connection = Some(connection);
        }
        let warm_at = Instant::now() + WARM_EVERY.mul_f32(fastrand::f32());
        let delay = self.spare_after.filter(|_| home != spare).map(HedgeDelay::new);
        Ok(Gate { number, site, lines, current: HOME, warm_at, delay })
    }

    /// Returns the first answer that ends the matter, or else the last. None if neither gateway can be reached.
    /// The gate stays with the one that gave it, until its home answers a warming request in time.
    pub async fn exchange(
        self: &Arc<Self>,
        gate: &mut Gate,
        request: (&str, &str, &str),
        deadline: Instant,
        troubles: &Arc<Troubles>,
    ) -> Result<Option<Reply>> {
        if gate.lines[HOME].has_drained() {
            gate.current = HOME;
        }
        let (request, site, first, second) =
            (self.request(gate.number, request), gate.site, gate.current, 1 - gate.current);
        let ask = |line: &mut Line, request: &Arc<str>| {
            Box::pin(self.clone().ask((site, line.gateway), line.take(), request.clone(), troubles.clone()))
        };
        if (self.keeps_spares || second == HOME) && gate.warm_at <= Instant::now() {
            let warming = timeout(WARMING_PATIENCE, ask(&mut gate.lines[second], &self.request(gate.number, WARMING)));
            let judge =
                |(connection, reply): (_, Reply)| (connection, Reply { is_good_news: reply.is_success, ..reply });
            let warming = warming.map(move |answer| Ok(answer.unwrap_or(Ok(None))?.map(judge)));
            gate.lines[second].draining = Some(tokio::spawn(warming));
            gate.delay.iter_mut().for_each(HedgeDelay::ease);
            gate.warm_at = if second == HOME { time_to_return() } else { Instant::now() + WARM_EVERY };
        }
        let has_spare = gate.lines[first].gateway != gate.lines[second].gateway;
        let mut own = ask(&mut gate.lines[first], &request);
        let mut early = match &mut gate.delay {
            Some(delay) => {
                delay.ease();
                let (since, early) = (Instant::now(), timeout(delay.get(), &mut own).await);
                delay.has_borne(since.elapsed());
                early.ok()
            }
            None => Some(own.as_mut().await),
        };
        // A hedge waits for a connection that still owes an answer, and does not dial.
        if early.is_none()
            && let Either::Left((answer, _)) = select(&mut own, pin!(gate.lines[second].drain())).await
        {
            early = Some(answer);
        }
        troubles.hedges.fetch_add(early.is_none().into(), Ordering::Relaxed);
        let (mut from, answer, other) = match early {
            Some(answer) => (first, answer?, None),
            None => match select(own, ask(&mut gate.lines[second], &request)).await {
                Either::Left((answer, other)) => (first, answer?, Some(other)),
                Either::Right((answer, other)) => (second, answer?, Some(other)),
            },
        };
        let mut reply = gate.keep(from, answer);
        // A shard that is overloaded is so behind every gateway.
        let tries_spare = gate.delay.is_some() && (other.is_some() || Instant::now() < deadline);
        if reply.as_ref().is_none_or(|it| tries_spare && it.is_unknown && it.retry_after.is_none()) {
            from = if has_spare { 1 - from } else { from };
            let answer = other.unwrap_or_else(|| ask(&mut gate.lines[from], &request)).await?;
            reply = gate.keep(from, answer).or(reply);
        } else {
            gate.lines[1 - from].draining = other.map(tokio::spawn).or(gate.lines[1 - from].draining.take());
        }
        if from != first && reply.as_ref().is_some_and(|it| !it.is_unknown) {
            gate.current = from;
            if from != HOME {
                gate.warm_at = time_to_return();
                troubles.failovers.fetch_add(1, Ordering::Relaxed);
            }
        }
        Ok(reply)
    }

    fn request(&self, gate: usize, (line, read_token, body): (&str, &str, &str)) -> Arc<str> {
        let (bearer, length) = (&self.bearers[gate % self.bearers.len()], body.len());
        let request = format!(
            "{line} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {bearer}\r\nRead-Token: {read_token}\r\n\
             Prefer: return=minimal\r\nContent-Length: {length}\r\n\r\n{body}"
        );
        request.into()
    }

    /// An error is the lab's own.
    async fn ask(
        self: Arc<Self>,
        (site, gateway): (usize, usize),
        connection: Option<Connection>,
        request: Arc<str>,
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
    bytes.drain(..start);
    Ok(Some(Reply { is_success, is_good_news: false, is_unknown, retry_after, body: std::mem::take(bytes) }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::Value;
    use tokio::io::duplex;
    use tokio::net::TcpListener;
    use tokio::sync::watch;
    use tokio::time::sleep;

    /// It answers each request with its name, while it is awake.
    async fn gateway(name: &'static str, mut is_awake: watch::Receiver<bool>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                while stream.read(&mut [0; 4096]).await.is_ok_and(|it| it > 0) {
                    is_awake.wait_for(|&it| it).await.map(drop).unwrap();
                    let answer = format!("HTTP/1.1 200\r\ncontent-length: {}\r\n\r\n{name}", name.len());
                    let _ = stream.write_all(answer.as_bytes()).await;
                }
            }
        });
        address
    }

    async fn tap(front: &Arc<Front>, gate: &mut Gate) -> Reply {
        let troubles = Arc::<Troubles>::default();
        let reply = front.exchange(gate, WARMING, Instant::now() + WARM_EVERY, &troubles).await.unwrap();
        assert_eq!(troubles.broken_connections.load(Ordering::Relaxed), 0, "it has dialled");
        reply.unwrap()
    }

    /// The gate's connections are pipes, and nothing answers if it dials.
    #[tokio::test(start_paused = true)]
    async fn gates_hedge_as_the_table_of_cases_says() {
        let cases: Value = serde_json::from_str(include_str!("../../../client/tests/cases.json")).unwrap();
        let ms = |it: &Value| it.as_u64().map(Duration::from_millis);
        let (addresses, bearers) = (vec![String::new(); 2], vec![String::new()]);
        let front = Arc::new(Front { addresses, bearers, ..Front::default() });
        for case in cases["hedges"].as_array().unwrap() {
            let (answers_after, requests) = (watch::Sender::new(Value::Null), Arc::new(AtomicU64::new(0)));
            let lines = [0, 1].map(|gateway| {
                let ((near, mut far), after, requests) = (duplex(4096), answers_after.subscribe(), requests.clone());
                tokio::spawn(async move {
                    while far.read(&mut [0; 4096]).await.is_ok_and(|it| it > 0) {
                        requests.fetch_add(1, Ordering::Relaxed);
                        let after = ms(&after.borrow()[gateway]);
                        sleep(after.unwrap_or(Duration::MAX)).await;
                        let _ = far.write_all(b"HTTP/1.1 200\r\n\r\n").await;
                    }
                });
                Line { gateway, connection: Some(Box::new(near)), draining: None }
            });
            let delay = Some(HedgeDelay::new(HedgeDelay::LEAST));
            let mut gate = Gate { number: 0, site: 0, lines, current: HOME, warm_at: Instant::now(), delay };
            let mut took = Duration::ZERO;
            for taps in case["taps"].as_array().unwrap() {
                answers_after.send_replace(taps["answers_after_ms"].clone());
                for _ in 0..taps["times"].as_u64().unwrap() {
                    let began = Instant::now();
                    gate.warm_at = began + WARM_EVERY;
                    tap(&front, &mut gate).await;
                    took = began.elapsed();
                    requests.fetch_sub(1, Ordering::Relaxed);
                    sleep(ms(&case["apart_ms"]).unwrap()).await;
                }
            }
            assert_eq!(requests.load(Ordering::Relaxed), case["hedges"], "{}", case["name"]);
            assert!(Some(took) <= ms(&case["last_within_ms"]), "{}: {took:?}", case["name"]);
        }
    }

    #[tokio::test]
    async fn a_gate_goes_home_when_it_has_asked_after_it_and_not_on_a_late_receipt() {
        let (home, spare) = (watch::Sender::new(false), watch::Sender::new(true));
        let addresses = vec![gateway("home", home.subscribe()).await, gateway("spare", spare.subscribe()).await];
        let (bearers, spare_after) = (vec![String::new()], Some(Duration::from_millis(150)));
        let front = Arc::new(Front { addresses, bearers, spare_after, ..Front::default() });
        let mut gate = front.connect_gate(0, 0).await.unwrap();
        let tap = async |gate: &mut Gate| tap(&front, gate).await.body;
        let is_well = async |gate: &mut Gate| {
            while gate.lines[HOME].draining.as_ref().is_some_and(|it| !it.is_finished()) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            gate.lines[HOME].has_drained()
        };

        assert_eq!(tap(&mut gate).await, b"spare");
        assert!(gate.warm_at < Instant::now() + Duration::from_secs(15));
        home.send_replace(true);
        assert!(!is_well(&mut gate).await, "a late receipt has brought the gate home");
        while gate.current != HOME {
            gate.warm_at = gate.warm_at.checked_sub(Duration::from_secs(1)).unwrap();
            tap(&mut gate).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

//! Measures a gateway and an archive in front of a real network.
//!
//! ```text
//! cargo build --release && cargo run --release --example front_bench -- --shards 8 --rate 10000 --archive sqlite
//! ```
//!
//! Fares arrive at random, over TLS and with a token. A few more go straight to the validators at the same time, so the
//! difference between the two waits is what the gateway adds. Archives start afterwards, and are timed catching up.

use anyhow::{Context, Result, ensure};
use archive::{Archive, calendar};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use clap::Parser;
use client::{Client, Options, Payment};
use fleet::{Accounts, Derived, Endpoints, Network, Plan, Supervisor, Tuning};
use protocol::{Amount, MAX_LIFETIME, SignedTransfer, Time, Transfer, codec};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_rustls::{TlsConnector, client::TlsStream};

const MERCHANTS: u64 = 9000;
const DIRECT_PER_S: u64 = 200;
/// Each has one fare at a time, as a gate does. A fare that finds none idle waits, and that counts.
const GATES: usize = 2000;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 8)]
    shards: usize,
    #[arg(long, default_value_t = 1_000_000)]
    wallets: u64,
    /// Fares a second through the gateway: a round for each
    #[arg(long, value_delimiter = ',', default_value = "1000,10000")]
    rate: Vec<u64>,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=60))]
    seconds: u64,
    /// `sqlite`, `postgres` for a server of its own, or a URL of an empty database
    #[arg(long, value_delimiter = ',')]
    archive: Vec<String>,
}

struct Process(Child);

impl Process {
    /// Returns its first line too.
    fn start(binary: &Path, dir: &Path, line: &str) -> Result<(Self, serde_json::Value)> {
        let mut command = Command::new(binary);
        command
            .args(line.split(' '))
            .arg("--json")
            .current_dir(dir)
            .env("RIDGELINE_LOG", "warn")
            .stdout(Stdio::piped());
        let mut process = Self(command.spawn()?);
        let first = BufReader::new(process.0.stdout.as_mut().context("no output")?).lines().next();
        Ok((process, serde_json::from_str(&first.context("it said nothing")??)?))
    }

    fn cpu_seconds(&self) -> Result<f64> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.0.id()))?;
        let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
        Ok(ticks / 100.0)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct Gates {
    address: String,
    token: String,
    tls: TlsConnector,
    turns: Semaphore,
    idle: Mutex<std::collections::VecDeque<TlsStream<TcpStream>>>,
}

impl Gates {
    async fn connect(&self) -> Result<TlsStream<TcpStream>> {
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        Ok(self.tls.connect("localhost".try_into()?, stream).await?)
    }

    async fn pay(&self, fare: &SignedTransfer) -> Result<()> {
        let _turn = self.turns.acquire().await?;
        let mut stream = self.idle.lock().unwrap().pop_front().context("a connection was lost")?;
        let body = format!(r#"{{"bytes":"{}"}}"#, BASE64.encode(codec::encode(fare)));
        let head = format!(
            "host: localhost\r\nread-token: none\r\nauthorization: Bearer {}\r\ncontent-length: {}",
            self.token,
            body.len()
        );
        stream
            .write_all(format!("POST /v1/transfers?wait_ms=10000 HTTP/1.1\r\n{head}\r\n\r\n{body}").as_bytes())
            .await?;
        let mut answer = Vec::with_capacity(4096);
        while !answer.ends_with(b"\"}") {
            ensure!(stream.read_buf(&mut answer).await? > 0, "the gateway hung up");
        }
        self.idle.lock().unwrap().push_back(stream);
        ensure!(answer.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(&answer));
        Ok(())
    }
}

/// Each with its moment, and whether it goes straight to the validators.
fn fares(network: &Network, args: &Args, rate: u64) -> Vec<(Duration, bool, SignedTransfer)> {
    let (mut at, all) = (0.0, rate + DIRECT_PER_S);
    let fare = |_| {
        at -= (1.0 - fastrand::f64()).ln() / all as f64;
        let (payer, zipf) =
            (Derived::Wallet(fastrand::u64(..args.wallets)).key(), (MERCHANTS as f64).powf(fastrand::f64()));
        let transfer = Transfer {
            network: network.genesis().network,
            payer: protocol::Address(payer.public()),
            payee: Derived::Merchant(zipf as u64 - 1).address(),
            amount: Amount(1),
            nonce: fastrand::u128(..).to_le_bytes(),
            reference: format!("gate-{}", fastrand::u8(..)).parse().unwrap(),
            expiry: calendar::now() + MAX_LIFETIME,
        };
        (Duration::from_secs_f64(at), fastrand::u64(..all) < DIRECT_PER_S, transfer.sign(&payer))
    };
    (0..all * args.seconds).map(fare).collect()
}

/// The waits through the gateway, and the direct ones, each from its fare's moment.
async fn offer(
    gates: &Arc<Gates>,
    client: &Client,
    fares: Vec<(Duration, bool, SignedTransfer)>,
) -> Result<[Vec<Duration>; 2]> {
    let (started, mut riders) = (Instant::now(), JoinSet::new());
    let (tap, mut taps) = tokio::sync::mpsc::unbounded_channel();
    // A thread's sleep is finer than tokio's, which would bunch the fares of each millisecond.
    std::thread::spawn(move || {
        for fare in fares {
            std::thread::sleep(fare.0.saturating_sub(started.elapsed()));
            let _ = tap.send(fare);
        }
    });
    while let Some((at, is_direct, fare)) = taps.recv().await {
        let (gates, client) = (gates.clone(), client.clone());
        riders.spawn(async move {
            if is_direct {
                ensure!(matches!(client.pay(fare, PATIENCE).await, Payment::Paid(_)), "a direct fare was not paid");
            } else {
                gates.pay(&fare).await?;
            }
            Ok((is_direct, started.elapsed() - at))
        });
    }
    let mut waits = [Vec::new(), Vec::new()];
    for ended in riders.join_all().await {
        let (is_direct, wait) = ended?;
        waits[usize::from(is_direct)].push(wait);
    }
    waits.iter_mut().for_each(|waits| waits.sort());
    Ok(waits)
}

/// Returns how many fares were paid.
async fn measure_gateway(binary: &Path, dir: &Path, network: &Network, args: &Args) -> Result<usize> {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()])?;
    std::fs::write(dir.join("tls.pem"), identity.cert.pem() + &identity.signing_key.serialize_pem())?;
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone())?;
    let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?;
    let tls = Arc::new(tls.with_root_certificates(roots).with_no_client_auth()).into();
    let text = |json: serde_json::Value, key| json[key].as_str().map(String::from).context(json);
    let token = text(Process::start(binary, dir, "token add bench --scope pay")?.1, "token")?;
    let (gateway, said) =
        Process::start(binary, dir, "gateway --listen 127.0.0.1:0 --tls-cert tls.pem --tls-key tls.pem")?;
    let gates = Arc::new(Gates {
        address: text(said, "url")?.replace("https://", ""),
        token,
        tls,
        turns: Semaphore::new(GATES),
        idle: Mutex::default(),
    });
    for _ in 0..GATES {
        let stream = gates.connect().await?;
        gates.idle.lock().unwrap().push_back(stream);
    }
    let client = Client::new(network.genesis(), network.access_key()?, Options::default());
    network.genesis().directory.shards().for_each(|shard| client.connect(shard));
    tokio::time::sleep(Duration::from_secs(1)).await;

    let mut paid = 0;
    println!(
        "fares/s   gateway p50 / p99 ms   direct p50 / p99 ms   added at p50   gateway CPU: µs a fare, share of a core"
    );
    for &rate in &args.rate {
        let (fares, before) = (fares(network, args, rate), gateway.cpu_seconds()?);
        let started = Instant::now();
        let [through, direct] = offer(&gates, &client, fares).await?;
        let (cpu, wall) = (gateway.cpu_seconds()? - before, started.elapsed().as_secs_f64());
        let ms = |waits: &[Duration], percent: usize| waits[waits.len() * percent / 100].as_secs_f64() * 1e3;
        let [a, b, c, d] = [ms(&through, 50), ms(&through, 99), ms(&direct, 50), ms(&direct, 99)];
        let (held, each) = (through.len() as f64 / wall, cpu * 1e6 / through.len() as f64);
        println!(
            "{held:7.0}   {a:11.2} / {b:6.2}   {c:10.2} / {d:6.2}   {:12.2}   {each:22.0}, {:.2}",
            a - c,
            cpu / wall
        );
        paid += through.len() + direct.len();
    }
    Ok(paid)
}

fn measure_archive(binary: &Path, dir: &Path, network: &Network, kind: &str, fares: usize, until: Time) -> Result<()> {
    let server = (kind == "postgres").then(archive::fixtures::Postgres::start);
    let own = if kind == "sqlite" { dir.join("archive.sqlite").display().to_string() } else { kind.into() };
    let (database, started) = (server.as_ref().map_or(own, |server| server.url()), Instant::now());
    let (process, _) = Process::start(binary, dir, &format!("archive --database {database}"))?;
    let archive = Archive::new(database.parse()?, network.genesis().clone());
    while !archive.progress().is_ok_and(|shards| shards.iter().all(|shard| shard.time > until)) {
        ensure!(started.elapsed() < Duration::from_secs(1800), "the archive does not catch up");
        std::thread::sleep(Duration::from_millis(50));
    }
    let (rate, each) = (fares as f64 / started.elapsed().as_secs_f64(), process.cpu_seconds()? * 1e6 / fares as f64);
    println!("{kind}: archived {fares} fares at {rate:.0} a second, for {each:.0} µs of its own CPU each");
    if let Ok(file) = std::fs::metadata(&database) {
        println!("{kind}: {} bytes a fare", file.len() / fares as u64);
    }
    Ok(())
}

fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let binary = std::env::current_exe()?.with_file_name("../ridgeline");
    let mut config = Tuning::default();
    config.store.retain_bytes = 1 << 30;
    let accounts = Accounts::Derived { wallets: args.wallets, merchants: MERCHANTS };
    let (endpoints, government) = (Endpoints::private_loopback(), Default::default());
    let plan = Plan { shards: args.shards, standbys: 0, accounts, endpoints, government, config };
    let (network, node) = (Network::create(dir.path().join("network"), &plan, &|_| ())?, binary.clone());
    let validators = Supervisor::new(network.clone(), move |_, folder| fleet::node_command(&node, folder))?;
    validators.start_all(&|_| ())?;
    validators.wait_ready(Duration::from_secs(120), &|_| ())?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let fares = runtime.block_on(measure_gateway(&binary, dir.path(), &network, &args))?;
    let until = calendar::now() + Duration::from_secs(1);
    std::thread::sleep(Duration::from_secs(2));
    args.archive.iter().try_for_each(|kind| measure_archive(&binary, dir.path(), &network, kind, fares, until))
}

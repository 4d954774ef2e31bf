//! Measures a gateway and an archive in front of a real network.
//!
//! ```text
//! cargo build --release && cargo run --release --example front_bench -- --shards 8 --rate 10000 --archive sqlite
//! ```
//!
//! Fares arrive at random, over TLS and with a token. A few more go straight to the validators at the same time, so the
//! difference between the two waits is what the gateway adds. Every receipt is verified once its round is over. Archives
//! start afterwards, and are timed catching up.

mod gates;

use anyhow::{Context, Result, ensure};
use archive::{Archive, calendar};
use clap::Parser;
use client::{Client, Options, Payment};
use fleet::{Accounts, Derived, Endpoints, Network, Plan, Supervisor, Tuning};
use gates::Gates;
use gateway::credentials::{Claims, Issuer, Issuers, RevocationList, Signer};
use gateway::{Grant, Scope};
use protocol::{AccountOperation, Amount, Debit, Leg, MAX_LIFETIME, Time, Transaction, Transfer};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

const MERCHANTS: u64 = 9000;
const DIRECT_PER_S: f64 = 200.0;
/// A second. For each so many there is a thread, with a token and [`gates::GATES`] connections.
const FARES_PER_THREAD: u64 = 15_000;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 8)]
    shards: usize,
    #[arg(long, default_value_t = 1_000_000)]
    wallets: u64,
    /// Fares a second through each gateway: a round for each
    #[arg(long, value_delimiter = ',', default_value = "1000,10000")]
    rate: Vec<u64>,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=60))]
    seconds: u64,
    /// The longest that a leader waits between blocks
    #[arg(long)]
    block_ms: Option<u32>,
    /// How to start a gateway, such as `taskset -c 0-3 /path/to/ridgeline gateway`. Several run side by side, which
    /// compares them well even on a busy machine
    #[arg(long, value_name = "COMMAND", default_value = "ridgeline gateway")]
    gateway: Vec<String>,
    /// The last gateway's gates show device credentials, in place of tokens
    #[arg(long)]
    credentials: bool,
    /// The last gateway's gates send debits, in place of transfers
    #[arg(long)]
    debits: bool,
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
        cpu_seconds(self.0.id())
    }
}

fn cpu_seconds(pid: u32) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / 100.0)
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A thread's worth of gates, or the client that goes straight to the validators.
struct Riders {
    runtime: Runtime,
    way: Way,
}

#[derive(Clone)]
enum Way {
    Through(Arc<Gates>),
    Direct(Client),
}

struct Ride {
    fare: Transaction,
    /// From the fare's moment. None if it was not paid.
    wait: Option<Duration>,
    /// A gateway's.
    answer: Vec<u8>,
}

fn runtime() -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

/// Each with its moment.
fn fares(network: &Network, args: &Args, rate: f64, are_debits: bool) -> Vec<(Duration, Transaction)> {
    let mut at = 0.0;
    let fare = |_| {
        at -= (1.0 - fastrand::f64()).ln() / rate;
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
        let signed = if are_debits { as_debit(transfer).sign(&payer).into() } else { transfer.sign(&payer).into() };
        (Duration::from_secs_f64(at), signed)
    };
    (0..rate as u64 * args.seconds).map(fare).collect()
}

fn as_debit(Transfer { network, payer, payee, amount, nonce, reference, expiry }: Transfer) -> AccountOperation {
    let debit =
        Debit { authorization: None, expected: None, close: false, legs: vec![Leg { payee, amount, reference }] };
    AccountOperation { network, account: payer, signer: payer.0, nonce, expiry, action: debit.into() }
}

async fn offer(way: &Way, fares: Vec<(Duration, Transaction)>) -> Result<Vec<Ride>> {
    let (started, mut riders) = (Instant::now(), JoinSet::new());
    let (tap, mut taps) = tokio::sync::mpsc::unbounded_channel();
    // A thread's sleep is finer than tokio's, which would bunch the fares of each millisecond.
    thread::spawn(move || {
        for fare in fares {
            thread::sleep(fare.0.saturating_sub(started.elapsed()));
            let _ = tap.send(fare);
        }
    });
    while let Some((at, fare)) = taps.recv().await {
        let way = way.clone();
        riders.spawn(async move {
            let answer = match way {
                Way::Through(gates) => gates.pay(&fare).await?,
                Way::Direct(client) => {
                    let Transaction::Transfer(signed) = &fare else { unreachable!("only gateways get debits") };
                    let is_paid = matches!(client.pay(signed.clone(), PATIENCE).await, Payment::Paid(_));
                    return Ok(Ride { fare, wait: is_paid.then(|| started.elapsed() - at), answer: Vec::new() });
                }
            };
            Ok(Ride { fare, wait: (!gates::is_unknown(&answer)).then(|| started.elapsed() - at), answer })
        });
    }
    riders.join_all().await.into_iter().collect()
}

/// Gives each item a thread.
fn side_by_side<T: Send, U: Send>(items: impl IntoIterator<Item = T>, work: impl Fn(T) -> U + Sync) -> Vec<U> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn count_paid(rides: &[Vec<Ride>]) -> usize {
    rides.iter().flatten().filter(|ride| ride.wait.is_some()).count()
}

/// The median and the 99th percentile.
fn waits_ms<'a>(rides: impl IntoIterator<Item = &'a Ride>) -> [f64; 2] {
    let mut waits = Vec::from_iter(rides.into_iter().map(|it| it.wait.map_or(f64::INFINITY, |it| it.as_secs_f64())));
    waits.sort_by(f64::total_cmp);
    [50, 99].map(|percent| waits[waits.len() * percent / 100] * 1e3)
}

/// Lists their issuer in `issuers.json`, and serves its revocation list.
fn issue_credentials(dir: &Path, network: &Network, count: usize) -> Result<Vec<String>> {
    let (key, server) = (node::key_file::generate(), TcpListener::bind("127.0.0.1:0")?);
    let grant = Grant { max_amount: Some(Amount(u64::MAX)), ..Grant::of(vec![Scope::Pay]) };
    let issuer =
        Issuer { key: key.public(), may_grant: grant.clone(), revocations: format!("http://{}", server.local_addr()?) };
    Issuers::edit(&dir.join("issuers.json"), |all| all.add("bench", issuer))?.map_err(anyhow::Error::msg)?;
    let signer = Signer::new("bench", &key, network.genesis().network);
    let list = signer.sign(&RevocationList::default());
    thread::spawn(move || {
        for mut stream in server.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let _ = write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{list}", list.len());
        }
    });
    let claims = |nth| Claims::new(&format!("gate-{nth}"), &format!("{nth:032}"), u64::MAX, grant.clone());
    Ok((0..count).map(|nth| signer.sign(&claims(nth))).collect())
}

/// Returns how many fares were paid.
fn measure_gateways(binary: &Path, dir: &Path, network: &Network, validators: &[u32], args: &Args) -> Result<usize> {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()])?;
    std::fs::write(dir.join("tls.pem"), identity.cert.pem() + &identity.signing_key.serialize_pem())?;
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone())?;
    let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?;
    let tls = Arc::new(tls.with_root_certificates(roots).with_no_client_auth()).into();
    let text = |json: serde_json::Value, key| json[key].as_str().map(String::from).context(json);
    let groups = args.rate.iter().max().context("no rate")?.div_ceil(FARES_PER_THREAD) as usize;
    let add_token = |group| text(Process::start(binary, dir, &format!("token add t{group} --scope pay"))?.1, "token");
    let tokens = (0..groups).map(add_token).collect::<Result<Vec<_>>>()?;

    let (mut gateways, mut riders) = (Vec::new(), Vec::new());
    let credentials = args.credentials.then(|| issue_credentials(dir, network, groups)).transpose()?;
    for (nth, command) in (1..).zip(&args.gateway) {
        let (program, line) = command.split_once(' ').context("--gateway takes a program and its arguments")?;
        let program = if program == "ridgeline" { binary } else { Path::new(program) };
        let line = format!(
            "{line} --listen 127.0.0.1:0 --tls-cert tls.pem --tls-key tls.pem{}",
            if args.credentials { " --issuers issuers.json" } else { "" }
        );
        let (gateway, said) = Process::start(program, dir, &line)?;
        let address = text(said, "url")?.replace("https://", "");
        for token in credentials.as_ref().filter(|_| nth == args.gateway.len()).unwrap_or(&tokens) {
            let runtime = runtime()?;
            let gates = runtime.block_on(Gates::connect(&address, &tls, token.clone()))?;
            riders.push(Riders { runtime, way: Way::Through(Arc::new(gates)) });
        }
        gateways.push(gateway);
    }
    let runtime = runtime()?;
    let client = runtime.block_on(async {
        let client = Client::new(network.genesis(), network.access_key()?, Options::default());
        client.connect_all();
        tokio::time::sleep(Duration::from_secs(1)).await;
        anyhow::Ok(client)
    })?;
    riders.push(Riders { runtime, way: Way::Direct(client.clone()) });

    let mut paid = 0;
    println!(" paid/s   p50 / p99 ms   added p50 / p99   fares a block   µs a fare   cores   gateway");
    for &rate in &args.rate {
        let fares = side_by_side(riders.iter().enumerate(), |(nth, riders)| match riders.way {
            Way::Through(_) => {
                fares(network, args, rate as f64 / groups as f64, args.debits && nth / groups + 1 == gateways.len())
            }
            Way::Direct(_) => fares(network, args, DIRECT_PER_S, false),
        });
        let pids = gateways.iter().map(|gateway| gateway.0.id()).chain(validators.iter().copied());
        let cpu_seconds = || pids.clone().map(cpu_seconds).collect::<Result<Vec<_>>>();
        let (before, started) = (cpu_seconds()?, Instant::now());
        let rides = side_by_side(riders.iter().zip(fares), |(it, fares)| it.runtime.block_on(offer(&it.way, fares)));
        let (after, wall) = (cpu_seconds()?, started.elapsed().as_secs_f64());
        let rides = rides.into_iter().collect::<Result<Vec<_>>>()?;
        let [direct_p50, direct_p99] = waits_ms(&rides[rides.len() - 1]);
        let committees = riders[riders.len() - 1].runtime.block_on(client.committees())?;
        for (nth, rides) in rides.chunks(groups).take(gateways.len()).enumerate() {
            let blocks = gates::check(rides.iter().flatten().map(|it| (&it.fare, &it.answer[..])), &committees)?;
            let (count, cpu) = (count_paid(rides) as f64, after[nth] - before[nth]);
            let [p50, p99] = waits_ms(rides.iter().flatten());
            println!(
                "{:7.0} {p50:6.1} / {p99:5.1} {:9.1} / {:5.1} {:15.1} {:11.1} {:7.2}   {}",
                count / wall,
                p50 - direct_p50,
                p99 - direct_p99,
                count / blocks as f64,
                cpu * 1e6 / count,
                cpu / wall,
                args.gateway[nth]
            );
        }
        let cpu: f64 = (gateways.len()..after.len()).map(|nth| after[nth] - before[nth]).sum();
        println!("{:>62.1} {:7.2}   the validators", cpu * 1e6 / count_paid(&rides) as f64, cpu / wall);
        paid += count_paid(&rides);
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
        thread::sleep(Duration::from_millis(50));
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
    // The gateway is to be the limit, and not M8.
    config.validator.shard_rate = 100_000;
    args.block_ms.inspect(|&ms| config.validator.longest_block_interval_ms = ms);
    let accounts = Accounts::Derived { wallets: args.wallets, merchants: MERCHANTS };
    let (endpoints, government) = (Endpoints::private_loopback(), Default::default());
    let plan = Plan { shards: args.shards, standbys: 0, accounts, endpoints, government, config };
    let (network, node) = (Network::create(dir.path().join("network"), &plan, &|_| ())?, binary.clone());
    let validators = Supervisor::new(network.clone(), move |_, folder| fleet::node_command(&node, folder))?;
    validators.start_all(&|_| ())?;
    validators.wait_ready(Duration::from_secs(120), &|_| ())?;

    let pids = Vec::from_iter(network.validators().into_iter().filter_map(|id| validators.pid(id)));
    let fares = measure_gateways(&binary, dir.path(), &network, &pids, &args)?;
    let until = calendar::now() + Duration::from_secs(1);
    thread::sleep(Duration::from_secs(2));
    args.archive.iter().try_for_each(|kind| measure_archive(&binary, dir.path(), &network, kind, fares, until))
}

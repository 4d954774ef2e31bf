//! Thousands of gates that connect, pay once and stay. They are played by processes of their own, since each may open only
//! so many files.

use crate::gates::{self, Gate};
use crate::load::{self, Riders};
use crate::stage::{Gateway, Process, Stage};
use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use protocol::{Committees, Transaction};
use std::io::{self, BufRead, BufReader, Lines, Write};
use std::ops::Range;
use std::process::{ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

/// Then a gate hangs up, and dials again.
const TRY: Duration = Duration::from_secs(3);
const STORM_PROCESSES: usize = 4;
const CONNECTED_GATES: usize = 300;
const CONNECTED_SECONDS: usize = 10;
/// So that each gateway, and each process of gates, needs under 20,000 files.
const IDLE_GATES_EACH: usize = 15_000;
const FIRST_FARES_PER_S: usize = 1000;
const IDLE_ARRIVALS_PER_S: f64 = 500.0;

#[derive(clap::Args)]
pub struct Args {
    address: String,
    first: usize,
    end: usize,
    /// Arrivals a second
    rate: f64,
}

/// It says when it is ready, begins at a line of input, and says when each gate has had a receipt.
pub fn play(stage: &Stage, args: &Args) -> Result<()> {
    let (credentials, tls) = (stage.credentials(args.first..args.end), stage.tls()?);
    let (fares, runtime) = (load::fares(stage, credentials.len(), args.rate, false), load::runtime()?);
    println!("ready");
    io::stdin().lines().next();
    let began = Instant::now();
    let arrive = |((at, fare), credential): ((Duration, Transaction), String)| {
        let (address, tls) = (args.address.clone(), tls.clone());
        runtime.spawn(async move {
            sleep(at).await;
            (pay_at_last(&address, &tls, &credential, &fare).await, fare)
        })
    };
    let paid = runtime.block_on(try_join_all(fares.into_iter().zip(credentials).map(arrive)))?;
    let seconds = began.elapsed().as_secs_f64();
    let answers = paid.iter().map(|((_, answer), fare)| (fare, &answer[..]));
    gates::check(answers, &Committees::new(stage.network.genesis()))?;
    println!("{seconds}");
    io::stdin().lines().next();
    Ok(())
}

async fn pay_at_last(address: &str, tls: &TlsConnector, credential: &str, fare: &Transaction) -> (Gate, Vec<u8>) {
    loop {
        let attempt = async {
            let mut gate = Gate::connect(address, tls, credential.into()).await?;
            loop {
                let answer = gate.pay(fare).await?;
                if !gates::is_unknown(&answer) {
                    return anyhow::Ok((gate, answer));
                }
                sleep(Duration::from_millis(fastrand::u64(50..100))).await;
            }
        };
        if let Ok(Ok(paid)) = timeout(TRY, attempt).await {
            return paid;
        }
        sleep(Duration::from_millis(fastrand::u64(50..100))).await;
    }
}

struct Swarm(Process, Lines<BufReader<ChildStdout>>);

impl Swarm {
    fn prepare(stage: &Stage, gateway: &Gateway, gates: Range<usize>, rate: f64) -> Result<Self> {
        let line =
            format!("--wallets {} swarm {} {} {} {rate}", stage.wallets, gateway.address, gates.start, gates.end);
        let mut command = Command::new(std::env::current_exe()?);
        command.args(line.split(' ')).current_dir(&stage.dir).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Process(command.spawn()?);
        let mut said = BufReader::new(process.0.stdout.take().context("no output")?).lines();
        said.next().context("a swarm has failed")??;
        Ok(Self(process, said))
    }

    /// Returns the seconds until the last gate had its receipt.
    fn release(all: &mut [Self]) -> Result<f64> {
        all.iter().try_for_each(|swarm| writeln!(swarm.0.0.stdin.as_ref().expect("it is piped")))?;
        let seconds = |swarm: &mut Self| anyhow::Ok(swarm.1.next().context("a swarm has failed")??.parse::<f64>()?);
        all.iter_mut().try_fold(0.0, |longest, swarm| Ok(seconds(swarm)?.max(longest)))
    }
}

fn part(gates: usize, nth: usize, parts: usize) -> Range<usize> {
    gates * nth / parts..gates * (nth + 1) / parts
}

/// They all arrive within a second.
pub fn storm(stage: &Stage, command: &str, gates: usize) -> Result<()> {
    let gateway = stage.start_gateway(command)?;
    let rate = (gates / STORM_PROCESSES) as f64;
    let prepare = |nth| Swarm::prepare(stage, &gateway, part(gates, nth, STORM_PROCESSES), rate);
    let mut swarms = (0..STORM_PROCESSES).map(prepare).collect::<Result<Vec<_>>>()?;
    let connected = Riders::through(stage, &gateway, gates..gates + CONNECTED_GATES)?;
    let fares = load::fares(stage, CONNECTED_GATES * CONNECTED_SECONDS, CONNECTED_GATES as f64, false);
    let moments = Vec::from_iter(fares.iter().map(|(at, fare)| (at.as_secs_f64(), fare.id())));
    let (seconds, rides) = std::thread::scope(|scope| {
        let riding = scope.spawn(|| connected.ride(fares));
        anyhow::Ok((Swarm::release(&mut swarms)?, riding.join().expect("it does not panic")?))
    })?;
    load::check(stage, &rides)?;
    let during = rides.iter().filter(|ride| moments.iter().any(|&(at, id)| at <= seconds && id == ride.fare.id()));
    let [p50, p99] = load::waits_ms(during);
    let cpu = gateway.process.cpu_seconds()?;
    println!(
        "all back in {seconds:.1} s; meanwhile connected gates: p50 {p50:.0} ms, p99 {p99:.0}; {cpu:.1} s of CPU: {command}"
    );
    Ok(())
}

pub fn idle(stage: &Stage, command: &str, gates: usize) -> Result<()> {
    let count = gates.div_ceil(IDLE_GATES_EACH);
    let gateways = (0..count).map(|_| stage.start_gateway(command)).collect::<Result<Vec<_>>>()?;
    let prepare = |(nth, gateway)| Swarm::prepare(stage, gateway, part(gates, nth, count), IDLE_ARRIVALS_PER_S);
    let mut swarms = gateways.iter().enumerate().map(prepare).collect::<Result<Vec<_>>>()?;
    let resident = || gateways.iter().map(|it| it.process.resident_bytes()).sum::<Result<f64>>();
    // A gateway's first fares fill its caches, which no later gate adds to.
    for gateway in &gateways {
        let fares = load::fares(stage, 2 * FIRST_FARES_PER_S, FIRST_FARES_PER_S as f64, false);
        load::check(stage, &Riders::through(stage, gateway, gates..gates + CONNECTED_GATES)?.ride(fares)?)?;
    }
    let before = resident()?;
    Swarm::release(&mut swarms)?;
    let files = |it: &Gateway| Ok(std::fs::read_dir(format!("/proc/{}/fd", it.process.0.id()))?.count());
    let (each, files) =
        ((resident()? - before) / gates as f64 / 1e3, gateways.iter().map(files).sum::<Result<usize>>()?);
    let empty = before / count as f64 / 1e6;
    println!("{each:.1} KB a gate; {count} gateways of {empty:.0} MB before them have {files} files open: {command}");
    Ok(())
}

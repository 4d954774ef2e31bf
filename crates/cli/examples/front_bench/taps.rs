//! Real gates, as processes, on a slow link. Each tap is timed from its line of input to `open`, beside a bare request on a
//! connection that is kept. Then their first gateway is stopped, as if its site were lost, and they tap again.

use crate::gates::{self, Gate};
use crate::load;
use crate::stage::{Gateway, Process, Stage};
use anyhow::{Context, Result, ensure};
use fleet::Derived;
use protocol::Committees;
use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Barrier, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

const COPIES: usize = 6;

#[derive(clap::Args)]
pub struct Args {
    /// How to start an example gate, such as `node /path/to/gate.js`
    #[arg(long, value_name = "COMMAND", required = true)]
    gate: Vec<String>,
    #[arg(long, default_value_t = 40)]
    rtt_ms: u64,
    /// Between two taps at one gate
    #[arg(long, default_value_t = 30)]
    pause_s: u64,
    /// At each gate, before the gateway is lost
    #[arg(long, default_value_t = 4)]
    taps: usize,
    /// In quick succession, and not timed. Node.js compiles only what it has run often
    #[arg(long, default_value_t = 200)]
    earlier_taps: usize,
}

/// Returns the address of a way to the gateway that has that round trip, for TCP's handshake too.
fn slow_link(gateway: &Gateway, rtt: Duration) -> Result<String> {
    let (listener, far) = (TcpListener::bind("127.0.0.1:0")?, gateway.address.clone());
    let address = listener.local_addr()?.to_string();
    let carry = move |mut from: TcpStream, mut to: TcpStream| {
        let (sending, sent) = mpsc::channel::<(Instant, Vec<u8>)>();
        thread::spawn(move || {
            for (due, bytes) in sent {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                let _ = to.write_all(&bytes);
            }
            to.shutdown(Shutdown::Both)
        });
        let mut buffer = vec![0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            let _ = sending.send((Instant::now() + rtt / 2, buffer[..count].into()));
        }
    };
    let join = move |near: TcpStream, far: String| {
        thread::sleep(rtt);
        let far = TcpStream::connect(far)?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let (from, to) = (far.try_clone()?, near.try_clone()?);
        thread::spawn(move || carry(from, to));
        carry(near, far);
        anyhow::Ok(())
    };
    thread::spawn(move || {
        for (near, far) in listener.incoming().flatten().zip(std::iter::repeat(far)) {
            thread::spawn(move || join(near, far));
        }
    });
    Ok(address)
}

type Tap<'a> = Box<dyn FnMut() -> Result<Duration> + Send + 'a>;

fn real<'a>(stage: &Stage, command: &str, links: &[String], nth: usize) -> Result<Tap<'a>> {
    let (mut words, merchant) = (command.split(' '), Derived::Merchant(0).address());
    let mut command = Command::new(words.next().context("--gate is empty")?);
    let urls = Vec::from_iter(links.iter().map(|link| format!("https://{link}"))).join(",");
    command.args(words).args([urls, "network/genesis.json".into(), format!("gate-{nth}"), merchant.to_string()]);
    command.env("RIDGELINE_TOKEN", stage.credentials(nth..nth + 1).remove(0));
    // No fare goes unused, so nothing is reported.
    command.env("RIDGELINE_REFUNDS", format!("https://{}", links[0])).env("RIDGELINE_REFUNDS_TOKEN", "unused");
    command.env("SSL_CERT_FILE", "tls.pem").env("NODE_EXTRA_CA_CERTS", "tls.pem");
    let mut gate = Process(command.current_dir(&stage.dir).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    let (mut said, wallets) = (BufReader::new(gate.0.stdout.take().context("no output")?).lines(), stage.wallets);
    Ok(Box::new(move || {
        let began = Instant::now();
        writeln!(gate.0.stdin.as_mut().context("no input")?, "{} 1", fastrand::u64(..wallets))?;
        let line = said.next().context("the gate has stopped")??;
        ensure!(line == "open", "the gate says {line}");
        Ok(began.elapsed())
    }))
}

fn bare<'a>(stage: &'a Stage, link: &str, nth: usize) -> Result<Tap<'a>> {
    let runtime = load::runtime()?;
    let mut gate = runtime.block_on(Gate::connect(link, &stage.tls()?, stage.credentials(nth..nth + 1).remove(0)))?;
    Ok(Box::new(move || {
        let (fare, began) = (load::fares(stage, 1, 1.0, false).remove(0).1, Instant::now());
        let (answer, wait) = (runtime.block_on(gate.pay(&fare))?, began.elapsed());
        ensure!(gates::check([(&fare, &answer[..])], &Committees::new(stage.network.genesis()))? == 1, "no receipt");
        Ok(wait)
    }))
}

/// A new file, and its sync.
fn sync<'a>(stage: &'a Stage, nth: usize) -> Tap<'a> {
    Box::new(move || {
        let (path, began) = (stage.dir.join(format!("sync-{nth}-{}", fastrand::u64(..))), Instant::now());
        let mut file = fs::File::create(path)?;
        file.write_all(&[1; 200]).and_then(|()| file.sync_all())?;
        Ok(began.elapsed())
    })
}

pub fn measure(stage: &Stage, command: &str, args: &Args) -> Result<()> {
    let gateways = [stage.start_gateway(command)?, stage.start_gateway(command)?];
    let rtt = Duration::from_millis(args.rtt_ms);
    let links = [slow_link(&gateways[0], rtt)?, slow_link(&gateways[1], rtt)?];
    let names = Vec::from_iter(["one sync", "a bare request"].into_iter().chain(args.gate.iter().map(String::as_str)));
    let start = |nth: usize| match nth % names.len() {
        0 => Ok(sync(stage, nth)),
        1 => bare(stage, &links[1], nth),
        kind => real(stage, names[kind], &links, nth),
    };
    let mut all = (0..COPIES * names.len()).map(start).collect::<Result<Vec<_>>>()?;
    let earlier = load::side_by_side(&mut all, |tap| (0..args.earlier_taps).try_for_each(|_| tap().map(drop)));
    earlier.into_iter().collect::<Result<()>>()?;
    let (count, pause) = (all.len(), Duration::from_secs(args.pause_s));
    let (loss, began) = (Barrier::new(count), Instant::now() + Duration::from_secs(5));
    let waits = load::side_by_side(all.into_iter().enumerate(), |(nth, mut tap)| {
        let mut at = |round: usize| {
            // One at a time, since real gates share no disk and no processor.
            let due = began + pause * round as u32 + pause * nth as u32 / count as u32;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            tap().map(|wait| wait.as_secs_f64() * 1e3)
        };
        let healthy = (0..args.taps).map(&mut at).collect::<Result<Vec<_>>>();
        if loss.wait().is_leader() {
            kill_process(Pid::from_child(&gateways[0].process.0), Signal::STOP)?;
        }
        anyhow::Ok((healthy?, at(args.taps)?))
    });
    let waits = waits.into_iter().collect::<Result<Vec<_>>>()?;
    println!("ms: median   longest   longest with a gateway lost");
    for (kind, name) in names.iter().enumerate() {
        let own = || waits.iter().skip(kind).step_by(names.len());
        let mut healthy = Vec::from_iter(own().flat_map(|(healthy, _)| healthy.iter().copied()));
        healthy.sort_by(f64::total_cmp);
        let lost = own().map(|&(_, lost)| lost).fold(0.0, f64::max);
        println!("{:10.1} {:9.1} {lost:9.1}   {name}", healthy[healthy.len() / 2], healthy[healthy.len() - 1]);
    }
    Ok(())
}

//! Measures gateways, gates and an archive in front of a real network. Each gate has a TLS connection and a credential of
//! its own. `docs/sizing.md` has the commands, and their results.

mod gates;
mod load;
mod stage;
mod swarm;
mod taps;

use anyhow::{Result, ensure};
use archive::{Archive, calendar};
use clap::{Parser, Subcommand};
use fleet::{Accounts, Endpoints, Network, Plan, Supervisor, Tuning};
use protocol::Time;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stage::{MERCHANTS, Process, Stage};
use std::thread;
use std::time::{Duration, Instant};

/// Without a command, it measures what fares cost. Archives start afterwards, and are timed catching up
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
    /// The gateways' certificate has an RSA key of 2,048 bits, in place of P-256
    #[arg(long)]
    rsa: bool,
    /// The last gateway's gates send debits, in place of transfers
    #[arg(long)]
    debits: bool,
    /// The names of new archives, which follow one after another
    #[arg(long, value_delimiter = ',')]
    archive: Vec<String>,
    #[command(subcommand)]
    trial: Option<Trial>,
}

#[derive(Subcommand)]
enum Trial {
    /// So many gates connect at once and pay, while others that are connected go on paying
    Storm {
        #[arg(default_value_t = 16_000)]
        gates: usize,
    },
    /// So many gates connect to several gateways, pay, and stay: the gateways' memory for each
    Idle {
        #[arg(default_value_t = 100_000)]
        gates: usize,
    },
    /// Real gates on a slow link, against a bare request; and then with a gateway lost
    Taps(taps::Args),
    #[command(hide = true)]
    Swarm(swarm::Args),
}

fn measure_archive(stage: &Stage, kind: &str, fares: usize, until: Time) -> Result<()> {
    let Stage { binary, dir, network, .. } = stage;
    let (database, started) = (dir.join(kind).display().to_string(), Instant::now());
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
    let args = Args::parse();
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let (binary, wallets) = (std::env::current_exe()?.with_file_name("../ridgeline"), args.wallets);
    if let Some(Trial::Swarm(swarm)) = &args.trial {
        return swarm::play(&Stage { binary, dir: ".".into(), network: Network::open("network")?, wallets }, swarm);
    }
    let dir = tempfile::tempdir()?;
    let mut config = Tuning::default();
    config.store.retain_bytes = 1 << 30;
    // The gateway is to be the limit, and not M8.
    config.validator.shard_rate = 100_000;
    args.block_ms.inspect(|&ms| config.validator.longest_block_interval_ms = ms);
    let accounts = Accounts::Derived { wallets, merchants: MERCHANTS };
    let (endpoints, government) = (Endpoints::private_loopback(), Default::default());
    let plan = Plan { shards: args.shards, standbys: 0, accounts, endpoints, government, config };
    let (network, node) = (Network::create(dir.path().join("network"), &plan, &|_| ())?, binary.clone());
    let validators = Supervisor::new(network.clone(), move |_, folder| fleet::node_command(&node, folder))?;
    validators.start_all(&|_| ())?;
    validators.wait_ready(Duration::from_secs(120), &|_| ())?;

    let pids = Vec::from_iter(network.validators().into_iter().filter_map(|id| validators.pid(id)));
    let stage = Stage { binary, dir: dir.path().into(), network, wallets };
    stage.prepare(args.rsa)?;
    let mut gateways = args.gateway.iter();
    match &args.trial {
        Some(Trial::Storm { gates }) => gateways.try_for_each(|command| swarm::storm(&stage, command, *gates)),
        Some(Trial::Idle { gates }) => gateways.try_for_each(|command| swarm::idle(&stage, command, *gates)),
        Some(Trial::Taps(taps)) => gateways.try_for_each(|command| taps::measure(&stage, command, taps)),
        _ => {
            let fares = load::measure(&stage, &pids, &args)?;
            let until = calendar::now() + Duration::from_secs(1);
            thread::sleep(Duration::from_secs(2));
            args.archive.iter().try_for_each(|kind| measure_archive(&stage, kind, fares, until))
        }
    }
}

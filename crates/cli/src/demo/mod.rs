//! `ridgeline demo`.

mod mishaps;
mod riders;

use crate::NetworkDir;
use crate::service::serve;
use crate::terminal::{Code, Terminal, grouped};
use crate::up::supervise;
use anyhow::{Context, Result, ensure};
use client::Options;
use fleet::Network;
use gateway::{Access, Gateway, Listener, Pages, Scope};
use mishaps::Mishaps;
use riders::Riders;
use serde_json::json;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

const READY_PATIENCE: Duration = Duration::from_secs(300);
const TICK: Duration = Duration::from_millis(200);
const LEFT_ALONE_AFTER: Duration = Duration::from_secs(30 * 60);
const PHASE: Duration = Duration::from_secs(4);

/// Run a demo network with a gateway, riders and the web console, and kill its leaders on request
///
/// It starts the validators of a network that `ridgeline init` made, as `ridgeline up` would. Enter kills a leader, a
/// shard's number kills that shard's, and q or Ctrl-C stops everything. It kills only what it has started itself.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ridgeline init --shards 4 --standbys 2 --policy dead_after_ms=10000 && ridgeline demo --console web/dist"
)]
pub struct Args {
    #[command(flatten)]
    network: NetworkDir,
    /// The folder into which `make console` has built the web console
    #[arg(long, value_name = "FOLDER")]
    console: Option<PathBuf>,
    /// The gateway's port on 127.0.0.1. If it is taken, any that is free
    #[arg(long, default_value_t = 8080)]
    port: u16,
    /// About how many fares a second
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// Open the console in this desktop's browser
    #[arg(long, requires = "console")]
    open: bool,
    /// Read no input: kill one leader, see that fares go on, and stop
    #[arg(long)]
    unattended: bool,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open_as_operator(&args.network.dir)?;
    let (genesis, connector) = (network.genesis().clone(), network.connector()?);
    ensure!(genesis.derived_keys, "{} is not a demo network: riders need its keys", network.dir().display());
    let pages = args.console.as_deref().map(Pages::load).transpose()?.unwrap_or_default();
    let access =
        Access::new(network.dir().join("tokens.json"), vec![Scope::Pay, Scope::Balance(None), Scope::Operate])?;

    let supervisor = supervise(network)?;
    supervisor.start_all(&terminal.fleet_progress())?;
    supervisor.wait_ready(READY_PATIENCE, &terminal.fleet_progress())?;

    serve(async |stop| {
        let listener = listen(args.port).context("cannot listen on 127.0.0.1")?;
        let url = listener.url()?;
        let client = connector.connect(Options::default());
        let gateway = Gateway::new(connector, access, None, NonZeroUsize::MIN)?.with_pages(pages);
        let riders = Riders::start(&genesis, &url, args.rate)?;
        announce(&args, &url, &format!("{url}/?genesis={}", gateway::genesis_hash(&genesis)), terminal);

        let mut mishaps = Mishaps::new(&supervisor, client, terminal);
        let mut ended = Ok(());
        let show = async {
            let story = async {
                if args.unattended {
                    unattended(&mut mishaps, &riders, terminal).await
                } else {
                    attend(&mut mishaps, terminal).await
                }
            };
            tokio::select! { () = stop => {}, result = story => ended = result }
            riders.stop();
        };
        listener.serve(gateway, show).await?;
        ended
    })?;
    supervisor.stop_all();
    terminal.result(json!({ "event": "stopped" }), "All stopped.");
    Ok(Code::Done)
}

fn listen(port: u16) -> std::io::Result<Listener> {
    let bind = |port| Listener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port)), false, None, None);
    bind(port).or_else(|error| if error.kind() == ErrorKind::AddrInUse { bind(0) } else { Err(error) })
}

fn announce(args: &Args, url: &str, link: &str, terminal: &Terminal) {
    let place = match args.console {
        Some(_) => format!("The console is at {link}"),
        None => "There is no console: install Node.js 20.19 or later, and run `make demo` again.".into(),
    };
    let text = format!("Riders are tapping about {} times a second, through the gateway at {url}.\n{place}", args.rate);
    terminal.result(json!({ "event": "ready", "url": url, "console": link }), text);
    if args.open {
        // Without a desktop there is still the link.
        let _ =
            Command::new("xdg-open").arg(link).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
    }
}

async fn attend(mishaps: &mut Mishaps<'_>, terminal: &Terminal) -> Result<()> {
    let invitation = "\nPress Enter to kill a leader, and watch. Type a shard's number to choose which; thrice, and that \
                      shard stalls.\nType q to stop. Left alone, the demo stops in half an hour.";
    terminal.result(json!({ "event": "invited" }), invitation);
    let (keyboard, mut lines) = mpsc::channel(1);
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).try_for_each(|it| keyboard.blocking_send(it))
    });

    let mut typed_at = Instant::now();
    while typed_at.elapsed() < LEFT_ALONE_AFTER {
        mishaps.tend();
        let Ok(line) = timeout(TICK, lines.recv()).await else { continue };
        typed_at = Instant::now();
        let shard = match line.as_deref().map(str::trim) {
            None | Some("q") => break,
            Some("") => Ok(None),
            Some(shard) => shard.parse().map(Some).map_err(anyhow::Error::msg),
        };
        if let Err(why) = async { mishaps.kill_leader(shard?).await }.await {
            terminal.warn(format!("{why:#}"));
        }
    }
    Ok(())
}

async fn unattended(mishaps: &mut Mishaps<'_>, riders: &Riders, terminal: &Terminal) -> Result<()> {
    let report = |phase: &str| {
        let tally = riders.take_tally();
        let (paid, unknown, slowest_ms) = (tally.paid, tally.unknown, tally.slowest.as_millis() as u64);
        let text = format!("{phase}: {} fares paid, the slowest in {slowest_ms} ms; {unknown} unknown.", grouped(paid));
        terminal.result(json!({ "event": "tally", "paid": paid, "unknown": unknown, "slowest_ms": slowest_ms }), text);
    };
    sleep(PHASE).await;
    report("Before");
    let shard = mishaps.kill_leader(None).await?;
    sleep(PHASE).await;
    riders.pay_on(shard).await?;
    report("After");
    Ok(())
}

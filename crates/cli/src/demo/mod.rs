//! `ridgeline demo`.

mod buttons;
mod mishaps;
mod riders;
mod temporary;

use crate::refund_service::refunds;
use crate::service::serve;
use crate::terminal::{Code, Terminal, grouped};
use crate::till::WithArchive;
use crate::up::{self, supervise, this_program};
use anyhow::{Context, Result, ensure};
use archive::{Archive, Location};
use buttons::Call;
use client::Options;
use client::gate::Till;
use fleet::{Derived, Network, RunningArchives};
use gateway::{Access, Gateway, Listener, Pages, Scope, Tokens};
use mishaps::Mishaps;
use riders::Riders;
use serde_json::json;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

const READY_PATIENCE: Duration = Duration::from_secs(300);
const TICK: Duration = Duration::from_millis(200);
const LEFT_ALONE_AFTER: Duration = Duration::from_secs(30 * 60);
const PHASE: Duration = Duration::from_secs(4);
const USUAL_DIR: &str = "network";
const TOKEN_NAMES: [&str; 2] = ["ridgeline-demo", "ridgeline-demo-refunds"];
/// The demo's gateway is its refund service too.
const MERCHANT: Derived = Derived::Merchant(0);
/// Neither the riders nor the console's gates spend from these wallets.
const ACCOUNTS: [Derived; 3] = [Derived::Wallet(5), Derived::Wallet(6), MERCHANT];
const NO_CONSOLE: &str =
    "There is no console in this build: with Node.js 20.19 or later, run `make console`, and add --console web/dist.";

const EXAMPLES: &str = "\
Examples:
  ridgeline demo
  ridgeline init --shards 4 --standbys 2 --policy dead_after_ms=10000 && ridgeline demo --console web/dist";

/// Run a demo network with a gateway, archives, riders and the web console, and kill its validators on request
///
/// It prints the URL, a token and some funded accounts. Enter kills a leader, a shard's number kills that shard's, and q
/// or Ctrl-C stops everything. The console has buttons to kill, pause and restart. It hits only what it has started itself.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder of a demo network [default: network, if it is there, or else a temporary one of two shards]
    #[arg(short, long, env = "RIDGELINE_DIR", display_order = 99)]
    dir: Option<PathBuf>,
    /// The folder into which `make console` has built the web console [default: the one built in, if any]
    #[arg(long, value_name = "FOLDER")]
    console: Option<PathBuf>,
    /// The gateway's port on 127.0.0.1. If it is taken, any that is free
    #[arg(long, default_value_t = 8080)]
    port: u16,
    /// About how many fares a second
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// Open the console in this desktop's browser
    #[arg(long)]
    open: bool,
    /// Read no input: kill one leader, see that fares go on, and stop
    #[arg(long)]
    unattended: bool,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let pages = args.console.as_deref().map(Pages::load).transpose()?.unwrap_or_default();
    ensure!(pages.has_console() || !args.open, NO_CONSOLE);
    match args.dir.as_deref().or(Some(Path::new(USUAL_DIR)).filter(|dir| dir.exists())) {
        Some(dir) => run_in(dir, pages, &args, terminal),
        None => run_in(temporary::create(terminal)?.path(), pages, &args, terminal),
    }
}

fn run_in(dir: &Path, pages: Pages, args: &Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open_as_operator(dir)?;
    let (genesis, mut connector) = (network.genesis().clone(), network.connector()?);
    if args.dir.is_none() && dir != Path::new(USUAL_DIR) {
        // The gateway's threads outlive this call, and a late save would make the temporary folder again.
        connector.checkpoint_file = None;
    }
    ensure!(genesis.derived_keys, "{} is not a demo network: riders need its keys", network.dir().display());
    let ((route, calls), has_console) = (buttons::route(), pages.has_console());
    let pages = if args.unattended { pages } else { pages.with_routes(route) };

    let supervisor = supervise(network.clone())?;
    supervisor.start_all(&terminal.fleet_progress())?;
    let mut archives = RunningArchives::start(&network, &this_program()?)?;
    let archive = network.archives()?.into_iter().next().map(|first| {
        Archive::new(Location::Local(first.database), genesis.clone()).with_openings(|shard| network.opening(shard))
    });
    let (access, tokens) = admit(&network)?;
    supervisor.wait_ready(READY_PATIENCE, &terminal.fleet_progress())?;

    serve(async |stop| {
        let listener = listen(args.port).context("cannot listen on 127.0.0.1")?;
        let url = listener.url()?;
        let client = connector.connect(Options::default());
        let (ledger, till) = (
            WithArchive::new(network.clone(), client.clone(), archive.clone(), Vec::new()),
            Till { key: MERCHANT.key(), under: None },
        );
        let gateway = Gateway::new(connector, access, archive, NonZeroUsize::MIN)?.with_pages(pages);
        let gateway = gateway.with_refunds(refunds(ledger, till, MERCHANT.address()));
        let riders = Riders::start(&genesis, &url, args.rate)?;
        announce(args, has_console, &network, &url, &tokens, terminal);

        let mut mishaps = Mishaps::new(&supervisor, client, terminal);
        let mut ended = Ok(());
        let show = async {
            let story = async {
                if args.unattended {
                    unattended(&mut mishaps, &riders, terminal).await
                } else {
                    attend(&mut mishaps, &mut archives, calls, terminal).await
                }
            };
            tokio::select! { () = stop => {}, result = story => ended = result }
            riders.stop();
        };
        listener.serve(gateway, show).await?;
        ended
    })?;
    archives.stop();
    supervisor.stop_all();
    terminal.result(json!({ "event": "stopped" }), "All stopped.");
    Ok(Code::Done)
}

/// Anyone may pay, read balances and operate. History takes one token, and refunds another. They replace those of the last demo.
fn admit(network: &Network) -> Result<(Access, [String; 2])> {
    let file = network.dir().join("tokens.json");
    let anonymous = vec![Scope::Pay, Scope::Balance(None), Scope::Operate];
    let replace = |name: &str, scopes| {
        Tokens::edit(&file, |tokens| {
            tokens.remove(name);
            tokens.add(name, scopes).expect("the name is free")
        })
    };
    let reading = [&anonymous[..], &[Scope::History(None)]].concat();
    let tokens = [replace(TOKEN_NAMES[0], reading)?, replace(TOKEN_NAMES[1], vec![Scope::Refund(None)])?];
    Ok((Access::new(file, anonymous)?, tokens))
}

fn listen(port: u16) -> std::io::Result<Listener> {
    let bind = |port| Listener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port)), false, None, None);
    bind(port).or_else(|error| if error.kind() == ErrorKind::AddrInUse { bind(0) } else { Err(error) })
}

fn announce(args: &Args, has_console: bool, network: &Network, url: &str, tokens: &[String; 2], terminal: &Terminal) {
    let [token, refunds_token] = tokens;
    let genesis = gateway::genesis_hash(network.genesis());
    let link = format!("{url}/?genesis={genesis}");
    let place = if has_console { format!("The console is at {link}") } else { NO_CONSOLE.into() };
    let mut lines = vec![
        format!("Riders are tapping about {} times a second, through the gateway at {url}.", args.rate),
        format!("  folder   {} (give other commands this --dir)", input::shell_word(network.dir())),
        format!("  genesis  {genesis}"),
        format!("  token    {token}"),
        format!("  refunds  {url}, for gates of {MERCHANT}, with the token {refunds_token}"),
    ];
    lines.extend(ACCOUNTS.map(|it| {
        format!("  {:8} {}, which opened with {}", it.to_string(), it.address(), grouped(it.opening_balance().0))
    }));
    lines.push(place);
    let accounts = ACCOUNTS.map(|it| json!({ "name": it.to_string(), "address": it.address() }));
    let json = json!({
        "event": "ready",
        "url": url,
        "refunds": url,
        "refunds_token": refunds_token,
        "console": link,
        "dir": network.dir().display().to_string(),
        "genesis": genesis,
        "token": token,
        "accounts": accounts,
    });
    terminal.result(json, lines.join("\n"));
    if args.open {
        // Without a desktop there is still the link.
        let _ =
            Command::new("xdg-open").arg(link).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
    }
}

async fn attend(
    mishaps: &mut Mishaps<'_>,
    archives: &mut RunningArchives,
    mut calls: mpsc::Receiver<Call>,
    terminal: &Terminal,
) -> Result<()> {
    let invitation = "\nPress Enter to kill a leader, and watch. Type a shard's number to choose which; thrice, and that \
                      shard stalls.\nType q to stop. Left alone, the demo stops in half an hour.";
    terminal.result(json!({ "event": "invited" }), invitation);
    let (keyboard, mut lines) = mpsc::channel(1);
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).try_for_each(|it| keyboard.blocking_send(it))
    });

    let mut touched_at = Instant::now();
    while touched_at.elapsed() < LEFT_ALONE_AFTER {
        mishaps.tend();
        up::tend(archives, terminal);
        let line = tokio::select! {
            line = lines.recv() => line,
            Some(Call { press, answer }) = calls.recv() => {
                if press.is_some() {
                    touched_at = Instant::now();
                }
                // The page may have been closed.
                let _ = answer.send(mishaps.answer(press));
                continue;
            }
            () = sleep(TICK) => continue,
        };
        touched_at = Instant::now();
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

//! `ridgeline gateway`.

use crate::NetworkDir;
use crate::service::{MonitorArg, serve};
use crate::terminal::{Code, Terminal};
use crate::token::TokensFile;
use anyhow::{Context, Result, ensure};
use archive::{Archive, Location};
use fleet::Network;
use gateway::{Access, Gateway, Listener, Origin, Pages, Scope, Tls};
use serde_json::json;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

/// Load balancers keep their idle connections for up to an hour, and lose a request if the other end closes one first.
const IDLE_TIMEOUT_BEHIND_PROXY: Duration = Duration::from_secs(3900);
const EXAMPLES: &str = "\
Examples:
  ridgeline gateway --anonymous pay,balance:all                  a demo, on this machine only
  ridgeline gateway --listen 0.0.0.0:8443 --tls-cert cert.pem --tls-key key.pem --archive network/archive.index
  ridgeline gateway --console web/dist --anonymous operate       the web console, on this machine only
  ridgeline gateway --openapi > openapi.json";

/// Serve the network over HTTP and JSON, until SIGTERM or Ctrl-C
///
/// It needs the network's genesis.json and access.key, and keeps nothing but a checkpoint of who sits where and its
/// issuers' revocation lists. Callers need a token from `ridgeline token add`, or a `ridgeline credential`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    pub network: NetworkDir,
    #[command(flatten)]
    monitor: MonitorArg,
    /// Where to listen. Port 0 takes any that is free
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    /// Let other gateways on this machine, started with this option too, listen on the same port
    // Off, so that a second gateway on a port is an error. It is for more gates than one process may hold. See journal/decisions/switches.md.
    #[arg(long)]
    share_port: bool,
    /// How many cores to fill [default: those that it may use, up to 4; with --share-port, 1]
    #[arg(long, value_name = "COUNT", env = "RIDGELINE_GATEWAY_CORES", value_parser = clap::value_parser!(u8).range(1..=32))]
    cores: Option<u8>,
    /// The server's certificate and those that vouch for it, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's key, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Listen beyond this machine without TLS, because something in front provides it
    // Off, since tokens would otherwise cross the network in the clear. See journal/decisions/stops-renewals-and-proxies.md.
    #[arg(long, conflicts_with = "tls_cert")]
    plain_http: bool,
    /// Close a connection that is idle for this long. A proxy in front must close its own sooner [default: 120; with
    /// --plain-http, 3900]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    idle_timeout: Option<u64>,
    /// On SIGTERM, fail /ready and serve on for this long, so that load balancers move away first. It waits only if
    /// /ready has succeeded in the last minute [default: 8]
    #[arg(long, value_name = "SECONDS", value_parser = crate::seconds)]
    stop_delay: Option<Duration>,
    #[command(flatten)]
    tokens: TokensFile,
    /// Whose device credentials it takes [default: issuers.json beside the file of tokens]
    #[arg(long, value_name = "FILE")]
    issuers: Option<PathBuf>,
    /// Scopes that everybody has, even without a token
    #[arg(long, value_name = "SCOPES", value_delimiter = ',')]
    anonymous: Vec<Scope>,
    /// Let riders read their own accounts and submit what they sign, with a JWT of the owner's or a card's key
    ///
    /// Off by default, since anyone can make a key and use the strangers' share. Turn it on where apps connect
    /// (journal/decisions/payment-tools.md).
    #[arg(long)]
    riders: bool,
    /// The archive that answers for history: its index, or its ridgeline:// address
    #[arg(long, value_name = "DATABASE", env = "RIDGELINE_ARCHIVE", hide_env_values = true)]
    pub archive: Option<Location>,
    /// Let the web pages of this origin call it; `*` for all
    #[arg(long, value_name = "ORIGIN")]
    allow_origin: Option<Origin>,
    /// Serve the web console from the folder into which `make console` has built it [default: the one built in, if any]
    #[arg(long, value_name = "FOLDER")]
    console: Option<PathBuf>,
    /// Print the OpenAPI document instead
    #[arg(long)]
    openapi: bool,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    run_with(args, terminal, Ok)
}

/// `extend` is called within the runtime, before anything is served.
pub fn run_with(args: Args, terminal: &Terminal, extend: impl FnOnce(Gateway) -> Result<Gateway>) -> Result<Code> {
    if args.openapi {
        let document = gateway::openapi();
        return terminal.answer(serde_json::from_str::<serde_json::Value>(&document)?, document);
    }
    let network = Network::open(&args.network.dir)?;
    let (genesis, connector) = (network.genesis().clone(), network.connector()?);
    let auditor = Network::open_as_archive(network.dir())?.connector()?;
    let tls = args.tls_cert.zip(args.tls_key).map(|(certificates, key)| Tls::load(&certificates, &key)).transpose()?;
    ensure!(
        tls.is_some() || args.plain_http || args.listen.ip().is_loopback(),
        "tokens would cross the network in the clear. Give --tls-cert and --tls-key, or --plain-http behind a proxy"
    );
    let (names_tokens, names_issuers) = (args.tokens.is_named(), args.issuers.is_some());
    let tokens = args.tokens.path(&args.network);
    let issuers = args.issuers.unwrap_or_else(|| tokens.with_file_name("issuers.json"));
    let access = Access::new(tokens, args.anonymous)?;
    args.archive.iter().try_for_each(Location::check)?;
    let archive = args
        .archive
        .map(|location| Archive::new(location, genesis.clone()).with_openings(|shard| network.opening(shard)));
    let pages = args.console.as_deref().map(Pages::load).transpose()?.unwrap_or_default();

    serve(async |stop| {
        // Whoever has only credentials may name the tokens just to say where the issuers are.
        let needs_tokens = names_tokens && (names_issuers || !issuers.exists());
        let access = access.with_issuers(issuers, network.dir().join("revocations"), genesis.network)?;
        let access = access.requiring(needs_tokens, names_issuers);
        let access = if args.riders { access.with_riders(genesis.network) } else { access };
        if access.admits_nobody() {
            terminal.warn("nobody may use this gateway yet: make a token with `ridgeline token add`");
        }
        let listener = Listener::bind(args.listen, args.share_port, tls, args.allow_origin);
        let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
        let idle_timeout = if args.plain_http { IDLE_TIMEOUT_BEHIND_PROXY } else { gateway::DEFAULT_IDLE_TIMEOUT };
        let listener = listener.with_idle_timeout(args.idle_timeout.map_or(idle_timeout, Duration::from_secs));
        let listener = listener.with_stop_delay(args.stop_delay.unwrap_or(gateway::DEFAULT_STOP_DELAY));
        let (url, hash) = (listener.url()?, gateway::genesis_hash(&genesis));
        // Gateways that share a port share the machine too.
        let by_default = if args.share_port { NonZeroUsize::MIN } else { gateway::default_cores() };
        let cores = args.cores.and_then(|it| NonZeroUsize::new(it.into())).unwrap_or(by_default);
        ::node::put_code_in_huge_pages();
        let gateway = Gateway::new(connector, access, archive, cores).context("cannot start the gateway's threads")?;
        let gateway = gateway.auditing_with(auditor);
        let gateway = extend(gateway.with_pages(pages))?;
        let _monitor = args.monitor.start(gateway.watch(&listener))?;
        let text = format!("Listening on {url}. Ctrl-C stops it.\nClients should pin the genesis {hash}");
        terminal.result(json!({ "event": "listening", "url": url, "genesis": hash }), text);
        listener.serve(gateway, stop).await.with_context(|| format!("cannot listen on {}", args.listen))
    })?;
    terminal.result(json!({ "event": "stopped" }), "stopped");
    Ok(Code::Done)
}

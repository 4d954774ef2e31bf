//! `ridgeline standby`.

use crate::NetworkDir;
use crate::connection::connected;
use crate::terminal::{Code, Terminal};
use anyhow::Result;
use client::Options;
use fleet::{Network, Tuning};
use node::NodeConfig;
use protocol::{Member, Policy, PublicKey, ShardId};
use serde_json::json;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(3);

const EXAMPLES: &str = "\
Examples:
  ridgeline standby 127.0.0.1:7100
  ridgeline standby ledger-9.example:7000 --listen 0.0.0.0:7000 --dir /srv/tollway";

/// Make a spare validator's folder and key, on the host that will run it
///
/// The network's folder on this host needs only genesis.json. With access.key too, the standby is told who sits in
/// governance now, and does not depend on the validators of the genesis. The secret key never leaves the new folder. It prints the
/// command with which the operators then list the standby; until they have, no validator talks to it.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The `host:port` that other validators and clients will dial
    endpoint: String,
    /// Where it listens, if that is not its endpoint
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Where it serves /metrics, /health and /ready
    #[arg(long, value_name = "HOST:PORT")]
    monitor: Option<String>,
    /// The key of an archive for which it is to keep blocks, besides those that governance lists; may be repeated
    #[arg(long = "archive-key", value_name = "KEY", value_parser = crate::keys::public_key)]
    archives: Vec<PublicKey>,
    #[command(flatten)]
    network: NetworkDir,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let mut network = Network::open(&args.network.dir)?;
    let shares_the_disk = network.validators().into_iter().any(|id| network.can_run(id));
    let at_genesis = (Vec::new(), network.genesis().constitution.policy.clone());
    let (contacts, policy) = governance_now(&network).unwrap_or(at_genesis);
    let mut tuning = if shares_the_disk { Tuning::default() } else { Tuning::for_fleet() }.rated_for(&policy);
    tuning.validator.contacts = contacts;
    tuning.validator.archives = args.archives;
    // Or governance's removal of that archive would not reach this validator.
    tuning.validator.archives.retain(|key| !network.genesis().directory.archives.contains(key));
    let id = network.add_standby(&args.endpoint, args.listen.as_deref(), &tuning)?;

    let (key, endpoint, folder) = (network.member(id).key, &args.endpoint, network.folder(id));
    if args.monitor.is_some() {
        NodeConfig { monitor: args.monitor, ..NodeConfig::load(&folder)? }.save(&folder)?;
    }
    let lines = [
        format!("Made {id} in {}", folder.display()),
        format!("Start it here, unless `ridgeline up` is running:  ridgeline node {}", input::shell_word(&folder)),
        format!("Then the operators run:  ridgeline admin add-standby {key} {}", input::shell_word(endpoint)),
    ];
    let json =
        json!({ "validator": id.to_string(), "folder": folder.to_string_lossy(), "key": key, "endpoint": endpoint });
    terminal.result(json, lines.join("\n"));
    Ok(Code::Done)
}

/// Its members and its policy.
fn governance_now(network: &Network) -> Option<(Vec<Member>, Policy)> {
    let governed =
        connected(network, Options::default(), async |client| client.governance(PATIENCE).await).ok()?.ok()?;
    let members = governed.state.directory().committee(ShardId::GOVERNANCE)?.members.to_vec();
    Some((members, governed.state.policy().clone()))
}

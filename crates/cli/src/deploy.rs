//! `ridgeline deploy`.

use crate::NetworkDir;
use crate::accounts::DEMO_KEYS;
use crate::keys::public_key;
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use fleet::deploy::{self, Crowding, Introduced, Part, Topology};
use fleet::{Accounts, Network};
use protocol::{FAULTS, PublicKey};
use serde_json::json;
use std::fs;
use std::path::{Path, PathBuf};

const EXAMPLES: &str = "\
Examples, in the order in which they are run:
  ridgeline deploy plan
  ridgeline deploy keys --host ledger-1.example > ledger-1.keys      on each host
  ridgeline deploy genesis --balances balances.csv *.keys            anywhere; then copy what it makes to each host
  ridgeline deploy check --host ledger-1.example                     on each host
  ridgeline deploy files out";

/// Set up a network on many machines from one topology file, with keys that never leave their hosts
///
/// docs/deploying.md goes through it, and deploy/topology.toml is an example.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
    /// The topology
    #[arg(short, long, global = true, value_name = "FILE", default_value = "topology.toml")]
    topology: PathBuf,
}

#[derive(Subcommand)]
enum Step {
    /// Show which validator runs where
    Plan,
    /// Make this host's validators, and print their public keys. Run again, it prints the same
    Keys(Here),
    /// Make the genesis and the opening balances from the hosts' public keys
    Genesis(GenesisArgs),
    /// Check that the genesis on this host fits the topology, and seats this host's own keys
    Check(Here),
    /// Write the systemd units or the Kubernetes manifests, and Prometheus's configuration
    Files {
        /// A folder to make
        out: PathBuf,
    },
    /// Print the name of the validator's folder on this host that has a key
    Name {
        #[arg(value_parser = public_key)]
        key: PublicKey,
        #[command(flatten)]
        network: NetworkDir,
    },
}

#[derive(clap::Args)]
struct Here {
    /// This host's name in the topology
    #[arg(long, required_unless_present = "validator")]
    host: Option<String>,
    /// Only this validator, such as shard-0-seat-3
    #[arg(long, value_name = "NAME", conflicts_with = "host")]
    validator: Option<String>,
    #[command(flatten)]
    network: NetworkDir,
}

#[derive(clap::Args)]
struct GenesisArgs {
    /// Files of what `deploy keys` printed
    #[arg(required = true)]
    keys: Vec<PathBuf>,
    /// The opening balances: a file with `address,balance` on each line
    #[arg(long, value_name = "FILE", required_unless_present = "wallets")]
    balances: Option<PathBuf>,
    /// The sum of those balances, from your own books. A file with commas needs it if a digit follows a balance's comma
    #[arg(long, value_name = "AMOUNT", requires = "balances", value_parser = input::whole_number)]
    total: Option<u64>,
    /// For a rehearsal: demo wallets, whose keys anyone can work out
    #[arg(long, value_name = "N", conflicts_with = "balances")]
    wallets: Option<u64>,
    /// And demo merchants
    #[arg(long, value_name = "N", default_value_t = 100, conflicts_with = "balances")]
    merchants: u64,
    #[command(flatten)]
    network: NetworkDir,
}

impl Here {
    fn part(&self) -> Part {
        self.validator.clone().map(Part::Validator).or(self.host.clone().map(Part::Host)).expect("one is required")
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let topology = || Topology::read(&args.topology).and_then(|topology| topology.check_keys().map(|()| topology));
    match args.step {
        Step::Plan => plan(&Topology::read(&args.topology)?, terminal),
        Step::Keys(here) => {
            for introduced in deploy::make_keys(&topology()?, &here.part(), &here.network.dir)? {
                terminal.stream(&introduced, serde_json::to_string(&introduced)?).context("cannot print the keys")?;
            }
        }
        Step::Genesis(args) => genesis(&topology()?, args, terminal)?,
        Step::Check(here) => {
            let network = deploy::check(&topology()?, &here.part(), &here.network.dir)?;
            describe(
                &network,
                "It fits the topology and the keys here. Every host must show this fingerprint.",
                terminal,
            );
        }
        Step::Files { out } => write_files(&topology()?, &out, terminal)?,
        Step::Name { key, network } => {
            let network = Network::open(network.dir)?;
            let id = network.find(&key).filter(|&id| network.can_run(id));
            let id = id.with_context(|| format!("no validator in {} has that key", network.dir().display()))?;
            terminal.result(json!({ "validator": id.to_string() }), id);
        }
    }
    Ok(Code::Done)
}

fn plan(topology: &Topology, terminal: &Terminal) {
    if let Err(why) = topology.check_keys() {
        terminal.warn(why);
    }
    topology.archive_warning().inspect(|why| terminal.warn(why));
    let Crowding { on_a_host, in_a_site } = topology.crowding();
    let (mut lines, mut rows) = (Vec::new(), Vec::new());
    for post in topology.posts() {
        let (id, site, endpoint) = (post.id, &post.site, &post.endpoint);
        lines.push(format!("{id:18} {site:16} {endpoint}"));
        let (host, monitor) = (&post.host, &post.monitor);
        rows.push(json!({ "validator": id.to_string(), "host": host, "site": site, "endpoint": endpoint, "monitor": monitor }));
    }
    for (place, seats) in [("host", on_a_host), ("site", in_a_site)] {
        let outcome = if seats <= FAULTS { "every shard goes on" } else { "A SHARD CAN STOP" };
        lines.push(format!("One {place} has at most {seats} of a shard's seats: if it is lost, {outcome}."));
    }
    terminal.result(
        json!({ "validators": rows, "most_on_a_host": on_a_host, "most_in_a_site": in_a_site }),
        lines.join("\n"),
    );
}

fn genesis(topology: &Topology, args: GenesisArgs, terminal: &Terminal) -> Result<()> {
    let mut introduced = Vec::new();
    for path in &args.keys {
        let read = || -> Result<Vec<Introduced>> {
            Ok(serde_json::Deserializer::from_str(&input::read_text(path)?).into_iter().collect::<Result<_, _>>()?)
        };
        introduced.extend(read().with_context(|| format!("{} is not what `deploy keys` prints", path.display()))?);
    }
    let derived = Accounts::Derived { wallets: args.wallets.unwrap_or(0), merchants: args.merchants };
    let (accounts, dir) = (args.balances.map_or(derived, |path| Accounts::Csv(path, args.total)), &args.network.dir);
    let network = deploy::assemble(topology, &introduced, &accounts, dir, &terminal.fleet_progress())?;
    topology.archive_warning().inspect(|why| terminal.warn(why));
    network.warning_of_cut()?.inspect(|why| terminal.warn(why));
    let next = format!(
        "Copy genesis.json and openings/ from {} to each host, and run `deploy check` there.\n\
         Governance begins paused. Once every validator is ready, run `ridgeline admin resume`.",
        dir.display()
    );
    describe(&network, &next, terminal);
    Ok(())
}

fn describe(network: &Network, next: &str, terminal: &Terminal) {
    let genesis = network.genesis();
    if genesis.derived_keys {
        terminal.warn(DEMO_KEYS);
    }
    let (fingerprint, supply) = (gateway::genesis_hash(genesis), genesis.supply());
    terminal.result(
        json!({ "network": genesis.network, "genesis": fingerprint, "fingerprint": fingerprint, "supply": supply }),
        format!(
            "Network {}\n  supply       {}\n  fingerprint  {fingerprint}  (the genesis hash, which clients pin)\n{next}",
            genesis.network,
            grouped(supply.0)
        ),
    );
}

fn write_files(topology: &Topology, out: &Path, terminal: &Terminal) -> Result<()> {
    ensure!(!out.exists(), "{} exists, and files of an earlier topology must not stay; name another", out.display());
    let files = deploy::files(topology);
    for (name, text) in &files {
        let path = out.join(name);
        let written = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(&path, text));
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    let names: Vec<_> = files.iter().map(|(name, _)| name.to_string_lossy()).collect();
    terminal.result(json!({ "files": names }), format!("Wrote {} files in {}", files.len(), out.display()));
    Ok(())
}

//! `ridgeline init`.

use crate::NetworkDir;
use crate::accounts::DEMO_KEYS;
use crate::keys::public_key;
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Result, anyhow};
use fleet::{Accounts, Endpoints, Government, Machine, Network, OperatorKeys, Plan, Size, Tuning};
use protocol::archives::{self, MIN_ARCHIVES, WAIVER};
use protocol::{Policy, PublicKey, SecretKey};
use serde_json::json;
use std::path::{Path, PathBuf};

const EXAMPLES: &str = "\
Examples:
  ridgeline init --shards 4                                      a small demo network
  ridgeline init --shards 48 --wallets 30000000 --merchants 9000 rush hour's size: 343 validators
  ridgeline init --shards 8 --balances balances.csv --standbys 8 \\
    --operator toll1… --operator toll1… --operator toll1… --threshold 2";

/// Make a new network's folder: its genesis, its opening balances, and a folder for each validator
///
/// Each shard has seven validators, and governance seven more. Without --balances it is a demo network, whose accounts
/// w0, w1… and m0, m1… have keys that anyone can work out. A real one gets two archives, which `ridgeline up` runs, and no
/// block is dropped until both have it. The folder must be absent or empty.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    network: NetworkDir,
    /// Ledger shards
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=16_384))]
    shards: u16,
    /// Spare validators, without a seat
    #[arg(long, value_name = "N", default_value_t = 0)]
    standbys: u16,
    /// The opening balances: a file with `address,balance` on each line, or a folder that `ridgeline export` has made
    #[arg(long, value_name = "FILE", conflicts_with_all = ["wallets", "merchants", "fit"])]
    balances: Option<PathBuf>,
    /// The sum of those balances, from your own books. A file with commas needs it if a digit follows a balance's comma
    #[arg(long, value_name = "AMOUNT", requires = "balances", value_parser = input::whole_number)]
    total: Option<u64>,
    /// Demo wallets, with 10,000 units each
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    wallets: u64,
    /// Demo merchants, with 100,000,000 units each
    #[arg(long, value_name = "N", default_value_t = 100)]
    merchants: u64,
    /// The host name or IP address at which all validators listen
    #[arg(long, default_value = "127.0.0.1")]
    host: String,
    /// The first validator's port; the others follow it
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    base_port: u16,
    /// For a trial on several machines: a file with each validator's `host:port` on a line, and perhaps its site.
    /// Governance's seven come first, then each shard's, then the standbys. All keys are made here, so for real money use
    /// `ridgeline deploy`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["host", "base_port", "fit"])]
    endpoints: Option<PathBuf>,
    /// An operator's public key or address; may be repeated [default: three new keys, kept in the folder's operators/]
    #[arg(long = "operator", value_name = "KEY", value_parser = public_key)]
    operators: Vec<PublicKey>,
    /// How many operators must sign a command [default: a majority]
    #[arg(long, value_name = "N")]
    threshold: Option<u32>,
    /// A setting of governance's policy, such as dead_after_ms=60000; may be repeated. See docs/runbooks.md
    #[arg(long, value_name = "NAME=VALUE")]
    policy: Vec<String>,
    /// Make archive.key, for an archive that you run yourself, and have the validators keep every block until it has it.
    /// On a real network it is the first of the two
    #[arg(long)]
    archive: bool,
    /// Make no archives for `up` to run, and let validators drop blocks that fewer than two hold. Receipts and statements
    /// may then be lost for good
    // It saves two processes and their disks, for a trial whose history nobody needs. See journal/decisions/two-archives.md.
    #[arg(long, requires = "balances")]
    lose_history: bool,
    /// Take fewer shards and wallets if this machine is too small for those asked for
    #[arg(long)]
    fit: bool,
    /// Go on even if this machine seems too small to run the network
    #[arg(long, conflicts_with = "fit")]
    ignore_size: bool,
}

impl Args {
    fn government(&self) -> Result<Government> {
        let mut government = Government { policy: Policy::for_new_networks(), ..Government::default() };
        if !self.operators.is_empty() {
            government.operators = OperatorKeys::Given(self.operators.clone());
            government.threshold = self.operators.len() as u32 / 2 + 1;
        }
        government.threshold = self.threshold.unwrap_or(government.threshold);
        self.policy.iter().try_for_each(|setting| fleet::set_policy(&mut government.policy, setting))?;
        Ok(government)
    }

    fn plan(&self) -> Result<Plan> {
        let derived = Accounts::Derived { wallets: self.wallets, merchants: self.merchants };
        let consecutive = Endpoints::Consecutive { host: self.host.clone(), base_port: self.base_port };
        let mut config = Tuning::for_machine(&Machine::measure(std::path::Path::new(".")), self.shards.into());
        if self.endpoints.is_some() {
            config = Tuning::for_fleet();
        }
        let government = self.government()?;
        Ok(Plan {
            shards: self.shards.into(),
            standbys: self.standbys.into(),
            accounts: self.balances.clone().map_or(derived, |path| Accounts::Csv(path, self.total)),
            endpoints: self.endpoints.clone().map_or(consecutive, Endpoints::Listed),
            config: config.rated_for(&government.policy),
            government,
        })
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let dir = &args.network.dir;
    let mut plan = args.plan()?;
    if args.fit {
        let size = Machine::measure(dir).fit(plan.size());
        if size != plan.size() {
            terminal.warn(format!("this machine is too small for {}; making {size}", plan.size()));
            let merchants = args.merchants.min(size.accounts / 2);
            plan.accounts = Accounts::Derived { wallets: size.accounts - merchants, merchants };
            plan.shards = size.shards;
        }
    }
    if !args.ignore_size && args.endpoints.is_none() {
        require_room(plan.size(), dir)?;
    }
    let keeps_history = args.balances.is_some() && !args.lose_history;
    let count = if keeps_history { MIN_ARCHIVES } else { args.archive.into() };
    let archive_keys: Vec<_> = (0..count).map(|_| node::key_file::generate()).collect();
    plan.government.archives.extend(archive_keys.iter().map(SecretKey::public));
    plan.government.archives.extend(args.lose_history.then_some(*WAIVER));
    let network = Network::create(dir, &plan, &terminal.fleet_progress())?;
    for (number, key) in (1..).zip(&archive_keys) {
        if number == 1 && args.archive {
            node::key_file::write(&dir.join(crate::archive::KEY_FILE), key)?;
        } else {
            network.add_archive(number, key)?;
        }
    }
    if args.endpoints.is_some() {
        terminal.warn("every validator's key is on this machine. `ridgeline deploy` makes each on its own host");
    }
    if let Some(export) = args.balances.as_ref().filter(|_| !network.genesis().is_first()) {
        tell_of_orders(&network, export, terminal);
    }
    network.warning_of_cut()?.inspect(|why| terminal.warn(why));
    describe(&network, &plan, terminal);
    Ok(Code::Done)
}

/// D8.
fn tell_of_orders(network: &Network, export: &Path, terminal: &Terminal) {
    let why = match crate::pay::inherit_orders(network, export) {
        Ok(true) => return,
        Ok(false) => "the old network's folder is not here".into(),
        Err(why) => format!("cannot copy the old network's orders: {why:#}"),
    };
    let state = network.client_folder();
    terminal.warn(format!("{why}. Copy its `client` to {}, or a `pay` that is run again pays again", state.display()));
}

pub fn require_room(size: Size, dir: &Path) -> Result<()> {
    fleet::preflight(size, dir).map_err(|too_small| anyhow!("{too_small} To try all the same, add --ignore-size."))
}

fn describe(network: &Network, plan: &Plan, terminal: &Terminal) {
    let (genesis, size, dir) = (network.genesis(), network.size(), network.dir().display());
    let accounts = match &plan.accounts {
        Accounts::Derived { wallets, merchants } | Accounts::WithCards { wallets, merchants } => {
            format!(
                "{} wallets (w0…) and {} merchants (m0…)\n              {DEMO_KEYS}",
                grouped(*wallets),
                grouped(*merchants)
            )
        }
        Accounts::Csv(path, _) => format!("{}, from {}", grouped(size.accounts), path.display()),
    };
    let operators = &genesis.constitution.operators;
    let keys = match plan.government.operators {
        OperatorKeys::Made(_) => format!(", whose keys are all in {dir}/operators"),
        OperatorKeys::Given(_) => String::new(),
    };
    let archives = archives::without_waiver(&genesis.directory.archives);
    let history = match archives.len() {
        0 => "no archive: old blocks are dropped, with their receipts",
        1 => "one archive, which you run with `ridgeline archive`",
        _ if network.dir().join(crate::archive::KEY_FILE).exists() => {
            "two archives: you run one with `ridgeline archive`, and `up` the other, from its key in archives/"
        }
        _ => "two archives, which `up` runs from their keys in archives/",
    };
    let json = json!({
        "dir": dir.to_string(),
        "network": genesis.network,
        "shards": size.shards,
        "validators": size.validators(),
        "standbys": size.standbys,
        "operators": operators,
        "archives": archives,
        "accounts": size.accounts,
        "supply": genesis.supply(),
        "derived_keys": genesis.derived_keys,
    });
    let lines = [
        format!("Made network {} in {dir}", genesis.network),
        format!("  shards      {}, and governance", size.shards),
        format!("  validators  {}, with {} on standby", size.validators(), size.standbys),
        format!("  operators   any {} of {}{keys}", operators.threshold, operators.keys.len()),
        format!("  accounts    {accounts}"),
        format!("  supply      {}", grouped(genesis.supply().0)),
        format!("  history     {history}"),
        format!("Start it with: ridgeline up --dir {}", input::shell_word(network.dir())),
    ];
    terminal.result(json, lines.join("\n"));
}

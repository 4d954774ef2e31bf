//! The network of a demo that was given none.

use crate::terminal::Terminal;
use anyhow::{Context, Result};
use fleet::{Accounts, Endpoints, Government, Machine, Network, Plan, Tuning};
use protocol::archives::MIN_ARCHIVES;
use protocol::{Policy, SecretKey};
use tempfile::TempDir;

const SHARDS: usize = 2;

/// The folder is deleted when it is dropped.
pub fn create(terminal: &Terminal) -> Result<TempDir> {
    let folder = TempDir::with_prefix("ridgeline-demo.").context("cannot make a temporary folder; set TMPDIR")?;
    let archive_keys: Vec<_> = (0..MIN_ARCHIVES).map(|_| node::key_file::generate()).collect();
    let mut government = Government { policy: Policy::for_new_networks(), ..Government::default() };
    fleet::set_policy(&mut government.policy, "dead_after_ms=10000")?;
    government.archives.extend(archive_keys.iter().map(SecretKey::public));
    let plan = Plan {
        shards: SHARDS,
        standbys: 3,
        accounts: Accounts::Derived { wallets: 10_000, merchants: 100 },
        endpoints: Endpoints::private_loopback(),
        config: Tuning::for_machine(&Machine::measure(folder.path()), SHARDS).rated_for(&government.policy),
        government,
    };
    let network = Network::create(folder.path(), &plan, &terminal.fleet_progress())?;
    (1..).zip(&archive_keys).try_for_each(|(number, key)| network.add_archive(number, key))?;
    Ok(folder)
}

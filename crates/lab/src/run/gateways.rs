//! `--gateways`: real gateway processes, through which the gates pay and read.

use super::lock;
use super::meter::cpu_of;
use crate::wrapped::access_key_of_site;
use anyhow::{Context, Result};
use fleet::Network;
use serde_json::Value;
use std::fs;
use std::io::BufRead;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

const CORES: &str = "RIDGELINE_GATEWAY_CORES";

/// None, until they are started.
#[derive(Default)]
pub struct Gateways {
    processes: Mutex<Vec<Child>>,
    front: OnceLock<Front>,
}

/// All that a gate needs. They all share one token, which is the hardest case for a gateway's limits (M7).
#[derive(Clone, Default)]
pub struct Front {
    /// By site.
    pub addresses: Vec<Vec<String>>,
    pub token: String,
}

impl Gateways {
    /// They are dealt round the sites.
    pub fn start(&self, program: &Path, network: &Path, count: u16, sites: usize) -> Result<()> {
        let command = |line: &str, folder: &Path| {
            let mut command = Command::new(program);
            command.args(line.split(' ')).args(["--json", "--dir"]).arg(folder).stdout(Stdio::piped());
            command.env("RIDGELINE_LOG", "warn").env_remove("RIDGELINE_ARCHIVE");
            // Each sees all the machine's cores, but shares them with the validators.
            command.env(CORES, std::env::var_os(CORES).unwrap_or("1".into()));
            command
        };
        let field = |line: &[u8], name: &str| -> Result<String> {
            let said: Value = serde_json::from_slice(line)?;
            Ok(said[name].as_str().with_context(|| format!("expected a {name}, and got {said}"))?.into())
        };
        let added = command("token add gates --scope pay --scope balance:all", network).output()?;
        let mut front = Front { token: field(&added.stdout, "token")?, addresses: vec![Vec::new(); sites] };
        let folders = (0..sites).map(|site| folder_of(site, network)).collect::<Result<Vec<_>>>()?;
        for (site, folder) in folders.iter().enumerate().cycle().take(count.into()) {
            let mut process =
                command("gateway --listen 127.0.0.1:0", folder).spawn().context("cannot start a gateway")?;
            let output = std::io::BufReader::new(process.stdout.take().expect("it is piped"));
            lock(&self.processes).push(process);
            let line = output.lines().next().context("a gateway did not start")??;
            front.addresses[site].push(field(line.as_bytes(), "url")?.replace("http://", ""));
        }
        self.front.get_or_init(|| front);
        Ok(())
    }

    pub fn front(&self) -> Option<Front> {
        self.front.get().cloned()
    }

    pub fn cpu(&self) -> Duration {
        lock(&self.processes).iter().filter_map(|process| cpu_of(process.id())).sum()
    }

    pub fn stop(&self) {
        for mut process in lock(&self.processes).drain(..) {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

/// Gives gateways a `folder` of their own for somebody else's network, so that no token of the lab's is left in that one's.
pub fn furnish(folder: &Path, network: &Network) -> Result<()> {
    fs::create_dir(folder)?;
    fs::copy(network.dir().join("genesis.json"), folder.join("genesis.json")).context("cannot copy genesis.json")?;
    // M7: an access key has few connections, so they take another than the gates' if there is one.
    let key = Network::open(network.dir())?.access_key().or_else(|_| network.access_key())?;
    Ok(node::key_file::write(&folder.join("access.key"), &key)?)
}

/// The first site's gateways use the network's own folder. The others have its files, and their site's access key.
fn folder_of(site: usize, network: &Path) -> Result<PathBuf> {
    if site == 0 {
        return Ok(network.into());
    }
    let folder = network.join(format!("site-{site}"));
    fs::create_dir(&folder)?;
    for file in ["genesis.json", "tokens.json"] {
        fs::copy(network.join(file), folder.join(file)).with_context(|| format!("cannot copy {file}"))?;
    }
    node::key_file::write(&folder.join("access.key"), &access_key_of_site(site))?;
    Ok(folder)
}

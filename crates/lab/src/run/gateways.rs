//! `--gateways`: real gateway processes, through which the gates pay and read.

use super::meter::cpu_of;
use crate::wrapped::access_key_of_site;
use anyhow::{Context, Result};
use serde_json::Value;
use std::fs;
use std::io::BufRead;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

const CORES: &str = "RIDGELINE_GATEWAY_CORES";

/// They are killed when this is dropped.
#[derive(Default)]
pub struct Gateways {
    processes: Vec<Child>,
    front: Front,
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
    pub fn start(program: &Path, network: &Path, count: u16, sites: usize) -> Result<Self> {
        let mut gateways = Self::default();
        if count == 0 {
            return Ok(gateways);
        }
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
        gateways.front.token = field(&added.stdout, "token")?;
        gateways.front.addresses = vec![Vec::new(); sites];
        let folders = (0..sites).map(|site| folder_of(site, network)).collect::<Result<Vec<_>>>()?;
        for (site, folder) in folders.iter().enumerate().cycle().take(count.into()) {
            let mut process =
                command("gateway --listen 127.0.0.1:0", folder).spawn().context("cannot start a gateway")?;
            let output = std::io::BufReader::new(process.stdout.take().expect("it is piped"));
            gateways.processes.push(process);
            let line = output.lines().next().context("a gateway did not start")??;
            gateways.front.addresses[site].push(field(line.as_bytes(), "url")?.replace("http://", ""));
        }
        Ok(gateways)
    }

    pub fn front(&self) -> Option<Front> {
        (!self.processes.is_empty()).then(|| self.front.clone())
    }

    pub fn cpu(&self) -> Duration {
        self.processes.iter().filter_map(|process| cpu_of(process.id())).sum()
    }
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

impl Drop for Gateways {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

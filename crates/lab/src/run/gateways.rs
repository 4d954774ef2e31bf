//! `--gateways`: real gateway processes, through which the gates pay and read, and the faults that hit them.

use super::clock::Clock;
use super::front::Front;
use super::https::{self, IDENTITY_FILE, ISSUERS_FILE};
use super::meter::cpu_of;
use super::precedence::Precedence;
use super::{Options, cores, lock};
use crate::report::AppliedFault;
use crate::workload::{Action, Fault, GatewaySet, Sites};
use crate::wrapped::access_key_of_site;
use anyhow::{Context, Result};
use fleet::Network;
use protocol::SEATS;
use rustix::process::{Pid, Resource, Signal, getrlimit, kill_process};
use serde_json::Value;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

const CORES: &str = "RIDGELINE_GATEWAY_CORES";
const TOKENS_FILE: &str = "tokens.json";
/// Below the ports that the system gives to connections, so that a gateway finds its own free when it starts again.
const FIRST_PORT: u16 = 8000;
/// What the lab has open besides its gates' connections, with 48 shards.
const OTHER_FILES: u64 = 1500;

/// None, until they are started.
#[derive(Default)]
pub struct Gateways {
    processes: Mutex<Vec<Process>>,
    /// With the number of its gates.
    front: OnceLock<(Arc<Front>, usize)>,
}

struct Process {
    command: Command,
    /// None while it is down.
    child: Option<Child>,
    /// Of those that were killed.
    earlier_cpu: Duration,
}

impl Gateways {
    /// They are dealt round the sites.
    pub fn start(&self, options: &Options, network: &Path, sites: &Sites, spare_after: Option<Duration>) -> Result<()> {
        let (program, count) = (std::path::absolute(options.program()?)?, options.gateways);
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let has_files = 2 * u64::from(count) * u64::from(options.gates) + OTHER_FILES <= files;
        if spare_after.is_some() && !has_files {
            eprintln!(
                "warning: `ulimit -n` is too low for two connections a gate, so a spare is dialled only when it is needed"
            );
        }
        let keeps_spares = spare_after.is_some() && has_files && count > 1;
        let mut front = Front { sites: sites.clone(), spare_after, keeps_spares, ..Front::default() };
        let (files, security) = if options.https {
            front.tls = Some(https::make_certificate(network)?);
            // Each thread rounds its share of the gates up.
            let gates = usize::from(count) * usize::from(options.gates) + cores() + SEATS;
            front.bearers = https::issue_credentials(&program, network, gates)?;
            (vec![IDENTITY_FILE, ISSUERS_FILE], format!(" --tls-cert {IDENTITY_FILE} --tls-key {IDENTITY_FILE}"))
        } else {
            // One for all is the hardest case for a gateway's limits (M7).
            let added = ridgeline(&program, network, "token add gates --scope pay --scope balance:all").output()?;
            let said: Value = serde_json::from_slice(&added.stdout)?;
            front.bearers.push(said["token"].as_str().with_context(|| format!("no token in {said}"))?.into());
            (vec![TOKENS_FILE], String::new())
        };
        let folders = (0..sites.count()).map(|site| folder_of(site, network, &files)).collect::<Result<Vec<_>>>()?;
        let host = fleet::private_loopback_host();
        for (number, folder) in (0..count).zip(folders.iter().cycle()) {
            let address = format!("{host}:{}", FIRST_PORT + number);
            let mut command = ridgeline(&program, folder, &format!("gateway --listen {address}{security}"));
            // Each sees all the machine's cores, but shares them with the validators.
            command.env(CORES, std::env::var_os(CORES).unwrap_or("1".into()));
            lock(&self.processes).push(Process { command, child: None, earlier_cpu: Duration::ZERO });
            self.launch(number.into())?;
            front.addresses.push(address);
        }
        self.front.get_or_init(|| (front.into(), usize::from(count) * usize::from(options.gates)));
        Ok(())
    }

    /// `--via`: somebody else runs them. Each counts as a site, so that all gates have the first, and a spare among the rest.
    pub fn join(&self, addresses: &[String], network: &Path, spare_after: Option<Duration>) -> Result<()> {
        let (tls, bearers) = (Some(https::trust(network)?), https::credentials(network)?);
        let (sites, keeps_spares, gates) = (Sites::adjacent(addresses.len()), addresses.len() > 1, bearers.len());
        let front =
            Front { addresses: addresses.into(), sites, tls, bearers, spare_after, keeps_spares, ..Front::default() };
        self.front.get_or_init(|| (front.into(), gates));
        Ok(())
    }

    /// Returns once it listens.
    fn launch(&self, number: usize) -> Result<()> {
        let mut processes = lock(&self.processes);
        let process = processes.get_mut(number).context("the run has ended")?;
        let child = process.child.insert(process.command.spawn().context("cannot start a gateway")?);
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        drop(processes);
        let line = output.lines().next().context("a gateway did not start")??;
        serde_json::from_str::<Value>(&line)?.get("url").map(drop).with_context(|| format!("a gateway said {line}"))
    }

    /// `at_ms` is when it is due. A gateway that is cut off is stopped, as a paused one is: its gates cannot tell those apart.
    pub fn apply(&self, fault: &Fault, set: GatewaySet, at_ms: u64, clock: &Clock) -> Result<AppliedFault> {
        let (began_us, action) = (clock.now_us(), fault.action);
        for (number, process) in lock(&self.processes).iter_mut().enumerate().filter(|it| set.contains(it.0)) {
            let pid =
                || process.child.as_ref().map(Pid::from_child).with_context(|| format!("{number} is not running"));
            match action {
                Action::Pause | Action::Isolate => kill_process(pid()?, Signal::STOP)?,
                Action::Resume | Action::Heal => kill_process(pid()?, Signal::CONT)?,
                Action::Kill => pid().map(|_| process.kill())?,
                _ => process.kill(),
            }
        }
        let is_restart = matches!(action, Action::Restart(_));
        if is_restart {
            Precedence::renounce();
            set.numbers().try_for_each(|number| self.launch(number))?;
        }
        Ok(AppliedFault {
            what: fault.to_string(),
            at_ms,
            began_us,
            ended_us: clock.now_us(),
            restores: is_restart || matches!(action, Action::Resume | Action::Heal),
            validators: Vec::new(),
            final_height: None,
        })
    }

    pub fn front(&self) -> Option<(Arc<Front>, usize)> {
        self.front.get().cloned()
    }

    pub fn cpu(&self) -> Duration {
        lock(&self.processes).iter().map(Process::cpu).sum()
    }

    pub fn stop(&self) {
        lock(&self.processes).drain(..).for_each(|mut process| process.kill());
    }
}

impl Process {
    fn cpu(&self) -> Duration {
        self.earlier_cpu + self.child.as_ref().and_then(|child| cpu_of(child.id())).unwrap_or_default()
    }

    fn kill(&mut self) {
        self.earlier_cpu = self.cpu();
        if let Some(mut child) = self.child.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// It runs in the network's `folder`, and answers in JSON.
pub fn ridgeline(program: &Path, folder: &Path, line: &str) -> Command {
    let mut command = Command::new(program);
    command.args(line.split(' ')).arg("--json").current_dir(folder).stdout(Stdio::piped());
    command.env("RIDGELINE_DIR", ".").env("RIDGELINE_LOG", "warn").env_remove("RIDGELINE_ARCHIVE");
    command
}

/// Gives gateways a `folder` of their own for somebody else's network, so that no token of the lab's is left in that one's.
pub fn furnish(folder: &Path, network: &Network) -> Result<()> {
    fs::create_dir(folder)?;
    fs::copy(network.dir().join("genesis.json"), folder.join("genesis.json")).context("cannot copy genesis.json")?;
    // M7: an access key has few connections, so they take another than the gates' if there is one.
    let key = Network::open(network.dir())?.access_key().or_else(|_| network.access_key())?;
    Ok(node::key_file::write(&folder.join("access.key"), &key)?)
}

/// The first site's gateways use the network's own folder. The others have its genesis and these `files`, and their site's access key.
fn folder_of(site: usize, network: &Path, files: &[&str]) -> Result<PathBuf> {
    if site == 0 {
        return Ok(network.into());
    }
    let folder = network.join(format!("site-{site}"));
    fs::create_dir(&folder)?;
    for file in ["genesis.json"].iter().chain(files) {
        fs::copy(network.join(file), folder.join(file)).with_context(|| format!("cannot copy {file}"))?;
    }
    node::key_file::write(&folder.join("access.key"), &access_key_of_site(site))?;
    Ok(folder)
}

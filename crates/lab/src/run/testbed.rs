//! The network that a run makes for itself, and the handles by which it breaks it.

use super::archives::Archives;
use super::meter::Meter;
use super::progress::{Step, following};
use super::{Options, folder, lock, settings};
use crate::workload::{Action, Sites, Targets, Workload};
use crate::wrapped::{Conditions, access_key_of_site};
use anyhow::{Context, Result};
use fleet::{Accounts, Endpoints, Government, Network, Plan, Supervisor, Tuning, ValidatorId};
use protocol::{Seat, SecretKey};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, PipeWriter, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

/// A full-size start has 343 processes reading 30,000,000 accounts seven times over.
const START_PATIENCE: Duration = Duration::from_secs(300);

/// An account with a card takes about the memory and the disk of so many without.
const ROOM_WITH_A_CARD: u64 = 4;

/// A wrapped validator's conditions outlast its process.
struct Rein {
    conditions: Conditions,
    /// The standard input of its latest process.
    pipe: Option<PipeWriter>,
}

impl Rein {
    fn tell(&mut self) -> io::Result<()> {
        let mut line = serde_json::to_vec(&self.conditions)?;
        line.push(b'\n');
        self.pipe.as_mut().map_or(Ok(()), |pipe| pipe.write_all(&line))
    }
}

type Reins = Mutex<BTreeMap<ValidatorId, Rein>>;

pub struct Testbed {
    pub supervisor: Supervisor,
    reins: Arc<Reins>,
    meter: Mutex<Meter>,
    /// In a run that retires a shard. Its last blocks would go with its validators, unless they wait for an archive.
    pub archive_key: Option<SecretKey>,
    /// Those of `--archives`, once they are started.
    pub archives: OnceLock<Archives>,
    /// For the report.
    pub build: String,
    pub settings: serde_json::Value,
}

impl Testbed {
    /// Makes the network's folder. Nothing runs yet.
    pub fn create(options: &Options, workload: &Workload, sites: &Sites) -> Result<Self> {
        let population = workload.population;
        let (wallets, merchants) = (population.wallets.into(), population.merchants.into());
        let mut plan = Plan {
            shards: population.shards.into(),
            standbys: options.standbys_for(workload),
            accounts: if population.cards {
                Accounts::WithCards { wallets, merchants }
            } else {
                Accounts::Derived { wallets, merchants }
            },
            endpoints: Endpoints::private_loopback(),
            config: Tuning::default(),
            // The observer and the audit share the gates' keys.
            government: Government { client_roles: protocol::Roles::ALL, ..Government::default() },
        };
        plan.government.access_keys.extend((1..sites.count()).map(|site| access_key_of_site(site).public()));
        for setting in &options.policy {
            fleet::set_policy(&mut plan.government.policy, setting).with_context(|| format!("--policy {setting}"))?;
        }
        let machine = fleet::Machine::measure(&options.out);
        plan.config = settings::tuning(&options.settings, &plan.government.policy, plan.size(), &machine)?;
        let archive_key = workload.faults.iter().any(|it| it.action == Action::Retire).then(node::key_file::generate);
        plan.config.validator.archives.extend(archive_key.iter().map(SecretKey::public));
        let archive_keys = Vec::from_iter((0..options.archives).map(|_| node::key_file::generate()));
        plan.government.archives.extend(archive_keys.iter().map(SecretKey::public));
        fleet::preflight(plan.size(), &options.out)?;
        if population.cards {
            let size = fleet::Size { accounts: plan.size().accounts * ROOM_WITH_A_CARD, ..plan.size() };
            let counted = || format!("an account with a card counts as {ROOM_WITH_A_CARD} accounts");
            fleet::preflight(size, &options.out).with_context(counted)?;
        }
        let own = std::env::current_exe().context("cannot find this program's own file")?;
        let plain = options.program()?;
        let network = following(|progress| Network::create(folder::network(&options.out), &plan, progress))?;
        (1..).zip(&archive_keys).try_for_each(|(number, key)| network.add_archive(number, key))?;

        let everyone = network.validators();
        let wrapped = if sites.longest_round_trip().is_zero() {
            need_wrapping(workload, &everyone)
        } else {
            everyone.iter().copied().collect()
        };
        let name = |path: &PathBuf| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let build = name(if wrapped.is_empty() { &plain } else { &own });
        let conditions = Conditions { sites: sites.clone(), ..Conditions::default() };
        let reins = wrapped.into_iter().map(|id| (id, Rein { conditions: conditions.clone(), pipe: None }));
        let reins: Arc<Reins> = Arc::new(Mutex::new(reins.collect()));
        let held = Arc::clone(&reins);
        let supervisor = Supervisor::new(network, move |id, folder| match lock(&held).get_mut(&id) {
            Some(rein) => steered_command(&own, folder, rein),
            None => fleet::node_command(&plain, folder),
        })?;
        let mut settings = settings::describe(&plan.config);
        settings["policy"] = serde_json::json!(plan.government.policy);
        Ok(Self { supervisor, reins, meter: Mutex::default(), archive_key, archives: OnceLock::new(), build, settings })
    }

    pub fn start(&self, options: &Options) -> Result<()> {
        following(|progress| {
            self.supervisor.start_all(progress)?;
            self.supervisor.wait_ready(START_PATIENCE, progress)
        })?;
        if options.archives > 0 {
            let _step = Step::new("starting the archives");
            let archives = Archives::start(self.network(), &options.program()?)?;
            self.archives.get_or_init(|| archives).await_start(self.network().genesis().openings.len() as u16)?;
        }
        Ok(())
    }

    pub fn network(&self) -> &Network {
        self.supervisor.network()
    }

    pub fn wrapped(&self) -> usize {
        lock(&self.reins).len()
    }

    /// A validator that is not running finds the change when it starts.
    pub fn steer(&self, id: ValidatorId, change: impl FnOnce(&mut Conditions)) -> Result<()> {
        let mut reins = lock(&self.reins);
        let rein =
            reins.get_mut(&id).with_context(|| format!("{id} runs the plain binary, which cannot be steered"))?;
        change(&mut rein.conditions);
        match rein.tell() {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => result.with_context(|| format!("cannot steer {id}")),
        }
    }

    /// Brings the meter up to date for these.
    pub fn measure(&self, ids: &[ValidatorId]) -> MutexGuard<'_, Meter> {
        let mut meter = lock(&self.meter);
        for &id in ids {
            if let Some(pid) = self.supervisor.pid(id) {
                meter.sample(id, pid);
            }
        }
        meter
    }
}

/// Whoever a delay, a cut, a slow disk, a wrong clock or a lie might hit. A wrapper cuts both ways, so the other end can stay plain.
fn need_wrapping(workload: &Workload, everyone: &[ValidatorId]) -> BTreeSet<ValidatorId> {
    let is_steered = |action| {
        matches!(
            action,
            Action::Isolate
                | Action::Split
                | Action::Gag
                | Action::Delay { .. }
                | Action::Clock { .. }
                | Action::SlowDisk { .. }
                | Action::Throttle { .. }
                | Action::Lie(_)
        )
    };
    let mut wrapped = BTreeSet::new();
    for fault in workload.faults.iter().filter(|fault| is_steered(fault.action)) {
        let seats = if let Targets::Seats(seats) = &fault.targets { seats.clone() } else { Seat::all().collect() };
        for shard in fault.shards.list(workload.population.shards) {
            wrapped.extend(seats.iter().map(|&seat| ValidatorId::Seated(shard, seat)));
        }
        // Any standby may have the seat by then.
        wrapped.extend(everyone.iter().filter(|id| matches!(id, ValidatorId::Standby(_))));
    }
    wrapped.retain(|id| everyone.contains(id));
    wrapped
}

/// Without its pipe the node refuses to start, which the run then reports.
fn steered_command(own: &Path, folder: &Path, rein: &mut Rein) -> Command {
    let mut command = fleet::node_command(own, folder);
    command.arg("--steered");
    if let Ok((reader, writer)) = io::pipe() {
        rein.pipe = Some(writer);
        if rein.tell().is_ok() {
            command.stdin(reader);
        }
    }
    command
}

//! `ridgeline up`.

use crate::NetworkDir;
use crate::accounts::DEMO_KEYS;
use crate::init::require_room;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, ensure};
use fleet::{Network, RunningArchives, Supervisor, ValidatorId};
use serde_json::json;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

/// How often it says that it is still waiting for validators to be ready.
const REMINDER_INTERVAL: Duration = Duration::from_secs(60);
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

const EXAMPLES: &str = "\
Examples:
  ridgeline up
  ridgeline up --dir /srv/tollway --host ledger-3.example     this machine's part of a larger network";

/// Run a network's validators and archives, each as its own process, until Ctrl-C
///
/// They resume from their folders, and log to node.log there. If one dies, the others go on, and it can be started
/// again with `ridgeline node`. A standby that `ridgeline standby` makes meanwhile is started too, and a validator that
/// governance has retired is not. Each key in the folder's archives/ gets an archive, which is started again if
/// it dies. None of those started here outlives this command, however it ends.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    network: NetworkDir,
    /// Start only the validators whose endpoint has this host
    #[arg(long)]
    host: Option<String>,
    /// Go on even if this machine seems too small
    #[arg(long)]
    ignore_size: bool,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open(&args.network.dir)?;
    let ids = chosen(&network, args.host.as_deref());
    if let Some(host) = &args.host {
        ensure!(!ids.is_empty(), "no validator of this network is at {host}; genesis.json lists their endpoints");
    }
    let supervisor = Arc::new(supervise(network.clone())?);
    // First, since a network that is running already would also seem too large for the memory that is left.
    supervisor.check_free(&ids)?;
    if args.host.is_none() && !args.ignore_size {
        require_room(network.size(), network.dir())?;
    }
    ensure!(!ids.is_empty(), "{} holds no validator's key, so there is nothing to run", network.dir().display());
    if network.genesis().derived_keys {
        terminal.warn(DEMO_KEYS);
    }

    let started = Instant::now();
    supervisor.start_these(&ids, &terminal.fleet_progress())?;
    let archives = Arc::new(Mutex::new(RunningArchives::start(&network, &this_program()?)?));
    let is_stopping = stop_on_signal(supervisor.clone(), archives.clone())?;

    let databases = Vec::from_iter(network.archives()?.into_iter().map(|it| it.database));
    thread::scope(|scope| {
        scope.spawn(|| announce_readiness(&supervisor, &archives, &databases, terminal, started));
        watch(&supervisor, &archives, args.host.as_deref(), ids, &is_stopping, terminal);
    });

    ensure!(is_stopping.load(SeqCst), "every validator has stopped");
    // A standby may have been started after the others were stopped.
    lock(&archives).stop();
    supervisor.stop_all();
    terminal.result(json!({ "event": "stopped" }), "All stopped. `ridgeline up` resumes from the same folders.");
    Ok(Code::Done)
}

fn announce_readiness(
    supervisor: &Supervisor,
    archives: &Mutex<RunningArchives>,
    databases: &[PathBuf],
    terminal: &Terminal,
    started: Instant,
) {
    if let Err(why) = supervisor.network().connector() {
        return terminal.warn(format!("cannot tell when the validators are ready: {why:#}"));
    }
    while let Err(why) = supervisor.wait_ready_while(REMINDER_INTERVAL, &terminal.fleet_progress(), || Ok(())) {
        terminal.warn(format!("{why:#}"));
    }
    let (ready, seconds) = (supervisor.running().len(), started.elapsed().as_secs_f64());
    if ready > 0 {
        let mut lines = vec![format!("{ready} validators are ready, after {seconds:.1} s. Ctrl-C stops them.")];
        lines.extend(databases.iter().map(|it| format!("Archiving into {}.", it.display())));
        let archives = json!(BTreeMap::from_iter(lock(archives).pids()));
        let json = json!({ "event": "ready", "seconds": seconds, "pids": pids(supervisor), "archives": archives });
        terminal.result(json, lines.join("\n"));
    }
}

/// Its validators are this program's `ridgeline node`.
pub fn supervise(network: Network) -> Result<Supervisor> {
    let binary = this_program()?;
    Supervisor::new(network, move |_, folder| fleet::node_command(&binary, folder))
}

pub fn this_program() -> Result<PathBuf> {
    std::env::current_exe().context("cannot find the file of this program, to run validators with")
}

fn lock(archives: &Mutex<RunningArchives>) -> MutexGuard<'_, RunningArchives> {
    archives.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn tend(archives: &mut RunningArchives, terminal: &Terminal) {
    for exit in archives.tend().inspect_err(|why| terminal.warn(format!("{why:#}"))).into_iter().flatten() {
        let json = json!({ "event": "archive-exited", "archive": exit.name, "status": exit.status.to_string() });
        terminal.result(json, exit);
    }
}

fn chosen(network: &Network, host: Option<&str>) -> Vec<ValidatorId> {
    let is_at = |id, host| network.member(id).endpoint.rsplit_once(':').is_some_and(|(its, _)| its == host);
    network.validators().into_iter().filter(|&id| network.can_run(id) && host.is_none_or(|it| is_at(id, it))).collect()
}

fn pids(supervisor: &Supervisor) -> serde_json::Map<String, serde_json::Value> {
    let entry = |id: ValidatorId| (id.to_string(), json!(supervisor.pid(id)));
    supervisor.running().into_iter().map(entry).collect()
}

/// Reports the validators that die or retire, and starts new standbys, until it is told to stop or none is left.
/// Those that somebody has started again by hand count too, since they need the archives.
fn watch(
    supervisor: &Supervisor,
    archives: &Mutex<RunningArchives>,
    host: Option<&str>,
    started: Vec<ValidatorId>,
    is_stopping: &AtomicBool,
    terminal: &Terminal,
) {
    let mut network = supervisor.network().clone();
    // By key, since the name of a folder that was deleted is used again.
    let mut started: Vec<_> = started.into_iter().map(|id| network.member(id).key).collect();
    let is_any_running = |network: &Network| {
        !supervisor.running().is_empty() || network.validators().iter().any(|&id| node::is_running(&network.folder(id)))
    };
    let start = |id: ValidatorId, why: &str| match supervisor.start_these(&[id], &|_| ()) {
        Ok(()) => terminal.result(
            json!({ "event": "started", "validator": id.to_string(), "pid": supervisor.pid(id) }),
            format!("{id} {why}, and has been started."),
        ),
        Err(why) => terminal.warn(format!("{why:#}")),
    };
    while is_any_running(&network) && !is_stopping.load(SeqCst) {
        tend(&mut lock(archives), terminal);
        network.refresh();
        for id in network.validators().into_iter().skip(network.size().validators()) {
            if started.contains(&network.member(id).key) || !chosen(&network, host).contains(&id) {
                continue;
            }
            started.push(network.member(id).key);
            start(id, "is new");
        }
        for exit in supervisor.exits() {
            if exit.status.code() == Some(Code::StartAgain as i32) {
                start(exit.id, "can read its files again");
                continue;
            }
            let folder = supervisor.network().folder(exit.id);
            terminal.result(
                json!({ "event": "exited", "validator": exit.id.to_string(), "status": exit.status.to_string() }),
                format!("{exit}\nThe others go on. To start it again: ridgeline node {}", input::shell_word(&folder)),
            );
        }
        for id in supervisor.retirements() {
            terminal.result(
                json!({ "event": "retired", "validator": id.to_string() }),
                format!("{id} has retired, and erased its key. Its folder can be deleted."),
            );
        }
        thread::sleep(WATCH_INTERVAL);
    }
}

/// The flag is set before anything is stopped. The archives go first, while their questions are still answered.
fn stop_on_signal(supervisor: Arc<Supervisor>, archives: Arc<Mutex<RunningArchives>>) -> Result<Arc<AtomicBool>> {
    let is_stopping = Arc::<AtomicBool>::default();
    let asked = is_stopping.clone();
    fleet::on_stop_signal(move || {
        asked.store(true, SeqCst);
        lock(&archives).stop();
        supervisor.stop_all();
    })?;
    Ok(is_stopping)
}

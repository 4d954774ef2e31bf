//! Runs each validator as its own process, and leaves none behind.

use crate::group::{Group, last_words};
use crate::progress::Meter;
use crate::survey::Surveyor;
use crate::{Network, OnProgress, Progress, Step, ValidatorId, endpoints, machine};
use anyhow::{Context, Result, bail, ensure};
use protocol::Time;
use protocol::wire::Status;
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, thread};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_PATIENCE: Duration = Duration::from_millis(500);
/// Between SIGTERM and SIGKILL.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// `binary node folder`.
pub fn node_command(binary: &Path, folder: &Path) -> Command {
    let mut command = Command::new(binary);
    command.arg("node").arg(folder).stdin(Stdio::null());
    command
}

/// A process that ended without being told to.
#[derive(Clone, Debug)]
pub struct Exit {
    pub id: ValidatorId,
    pub status: ExitStatus,
    /// The end of its log.
    pub last_words: String,
}

impl fmt::Display for Exit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} has stopped ({})", self.id, self.status)?;
        self.last_words.lines().try_for_each(|line| write!(f, "\n  | {line}"))
    }
}

type Launcher = Box<dyn Fn(ValidatorId, &Path) -> Command + Send + Sync>;

pub struct Supervisor {
    network: Network,
    command: Launcher,
    running: Mutex<BTreeMap<ValidatorId, Child>>,
    retired: Mutex<Vec<ValidatorId>>,
    group: Group,
}

impl Supervisor {
    /// `command` is given a validator and its folder. Nothing is started yet.
    pub fn new(
        network: Network,
        command: impl Fn(ValidatorId, &Path) -> Command + Send + Sync + 'static,
    ) -> Result<Self> {
        machine::allow_all_open_files()?;
        let group = Group::new()?;
        Ok(Self { network, command: Box::new(command), running: Mutex::default(), retired: Mutex::default(), group })
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    /// All that [can run](Network::can_run).
    pub fn start_all(&self, progress: OnProgress) -> Result<()> {
        let mut ids = self.network.validators();
        ids.retain(|&id| self.network.can_run(id));
        self.start_these(&ids, progress)
    }

    /// Starts none of them unless every folder and port is free.
    pub fn start_these(&self, ids: &[ValidatorId], progress: OnProgress) -> Result<()> {
        self.check_free(ids)?;
        let meter = Meter::start(Step::Starting, ids.len() as u64, progress);
        ids.iter().try_for_each(|&id| self.start(id).map(|()| meter.add(1)))
    }

    /// Whether their configs can be read, and nobody has their folders or ports.
    pub fn check_free(&self, ids: &[ValidatorId]) -> Result<()> {
        for &id in ids {
            let folder = self.network.folder(id);
            ensure!(!node::is_running(&folder), "{id} is already running from {}; stop it first", folder.display());
            let listen = node::NodeConfig::load(&folder)?.listen;
            if let Err(why) = endpoints::probe(&listen) {
                bail!("{id} cannot listen on {listen}: {why}. Free that port, or make the network on other ports");
            }
        }
        Ok(())
    }

    /// Starts it, or starts it again, from its folder. Different validators may be started at once.
    pub fn start(&self, id: ValidatorId) -> Result<()> {
        let mut running = self.children();
        if let Some(child) = running.get_mut(&id) {
            ensure!(child.try_wait()?.is_some(), "{id} is already running");
            running.remove(&id);
        }
        // A spawn takes milliseconds on a busy machine, and others may want to start theirs meanwhile.
        drop(running);
        let child = self.group.spawn(id, (self.command)(id, &self.network.folder(id)), &self.network.log(id))?;
        self.children().insert(id, child);
        Ok(())
    }

    /// Waits until every running validator with a seat [takes part](Status::takes_part), and has a final block that was
    /// made during the wait: until then, a shard that was stopped whole may not have made its last blocks final again.
    /// Fails as soon as one exits.
    pub fn wait_ready(&self, timeout: Duration, progress: OnProgress) -> Result<()> {
        self.wait_ready_while(timeout, progress, || {
            let exits: Vec<_> = self.exits().iter().map(Exit::to_string).collect();
            ensure!(exits.is_empty(), "{}", exits.join("\n"));
            Ok(())
        })
    }

    /// As [`Self::wait_ready`], but it fails when `check` does, and leaves [`Self::exits`] to the caller.
    pub fn wait_ready_while(
        &self,
        timeout: Duration,
        progress: OnProgress,
        check: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let since = Time::from(SystemTime::now());
        let is_current = |status: &Status| status.takes_part() && status.final_time >= since;
        let started = Instant::now();
        let surveyor = Surveyor::new(&self.network)?;
        let mut awaited = self.running();
        let known = self.network.validators();
        awaited.retain(|id| known.contains(id));
        let total = awaited.len() as u64;
        loop {
            let directory = surveyor.directory();
            awaited.retain(|&id| directory.seat_of(&self.network.member(id).key).is_some());
            let statuses = surveyor.ask(&awaited, STATUS_PATIENCE);
            check()?;

            let lags = |(id, status): &(_, Option<Status>)| {
                self.pid(*id).is_some() && !status.as_ref().is_some_and(is_current)
            };
            let laggards: Vec<_> = awaited.into_iter().zip(statuses).filter(lags).collect();
            progress(Progress { step: Step::AwaitingReadiness, done: total - laggards.len() as u64, total });
            let Some((first, status)) = laggards.first() else { return Ok(()) };
            if started.elapsed() > timeout {
                let state = status.as_ref().map_or("does not answer".into(), |status| {
                    format!("is {} at height {}", status.standing.word(), status.final_height)
                });
                let (count, log) = (laggards.len(), self.network.log(*first));
                bail!("{count} validators are not ready after {timeout:?}. {first} {state}; see {}", log.display());
            }
            awaited = laggards.into_iter().map(|(id, _)| id).collect();
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// SIGKILL. When it returns, the process is gone, and its port and folder are free.
    pub fn kill(&self, id: ValidatorId) -> Result<()> {
        let mut child = self.children().remove(&id).with_context(|| format!("{id} is not running"))?;
        child.kill().and_then(|()| child.wait()).map(drop).with_context(|| format!("cannot kill {id}"))
    }

    pub fn pause(&self, id: ValidatorId) -> Result<()> {
        self.signal(id, Signal::STOP)
    }

    pub fn resume(&self, id: ValidatorId) -> Result<()> {
        self.signal(id, Signal::CONT)
    }

    pub fn pid(&self, id: ValidatorId) -> Option<u32> {
        self.children().get(&id).map(Child::id)
    }

    /// Those started and neither stopped, killed nor reported by [`Self::exits`] since.
    pub fn running(&self) -> Vec<ValidatorId> {
        self.children().keys().copied().collect()
    }

    /// The processes that have ended by themselves, or by someone else's signal, since the last call. A validator that
    /// has retired has not failed, and is left for [`Self::retirements`].
    pub fn exits(&self) -> Vec<Exit> {
        let mut exits = Vec::new();
        self.children().retain(|&id, child| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            if status.success() && !self.network.can_run(id) {
                self.retired.lock().unwrap_or_else(PoisonError::into_inner).push(id);
            } else {
                exits.push(Exit { id, status, last_words: last_words(&self.network.log(id)).unwrap_or_default() });
            }
            false
        });
        exits
    }

    /// G3: those that [`Self::exits`] found to have erased their keys and stopped, since the last call.
    pub fn retirements(&self) -> Vec<ValidatorId> {
        std::mem::take(&mut self.retired.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Asks every process to stop, kills those that do not, and returns when all are gone.
    pub fn stop_all(&self) {
        let mut running = self.children();
        Group::stop(std::mem::take(&mut *running).into_values().collect(), STOP_PATIENCE);
    }

    fn signal(&self, id: ValidatorId, signal: Signal) -> Result<()> {
        let running = self.children();
        let child = running.get(&id).with_context(|| format!("{id} is not running"))?;
        kill_process(Pid::from_child(child), signal).with_context(|| format!("cannot signal {id}"))
    }

    /// A child is reaped only as it leaves this map, so the pids in it cannot have been given to anyone else.
    fn children(&self) -> MutexGuard<'_, BTreeMap<ValidatorId, Child>> {
        self.running.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.stop_all();
    }
}

//! N3: the archives that a network's folder runs by itself. Each `archives/NAME.key` signs for `NAME.record`, and logs to
//! `archives/NAME.log`.

use crate::Network;
use crate::group::{Group, last_words};
use anyhow::{Context, Result};
use protocol::SecretKey;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

const FOLDER: &str = "archives";
/// Validators' disks fill while an archive is down, so one that stops is started again.
const RESTART_PAUSE: Duration = Duration::from_secs(5);
/// For its last checkpoints.
const STOP_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct LocalArchive {
    pub name: String,
    pub key_file: PathBuf,
    pub database: PathBuf,
}

impl Network {
    /// They count from 1. The first fills the database that commands read by default.
    pub fn add_archive(&self, number: usize, key: &SecretKey) -> Result<()> {
        let folder = self.dir().join(FOLDER);
        fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let name = if number == 1 { "archive.key".into() } else { format!("archive-{number}.key") };
        Ok(node::key_file::write(&folder.join(name), key)?)
    }

    pub fn archives(&self) -> Result<Vec<LocalArchive>> {
        let folder = self.dir().join(FOLDER);
        let mut files = match fs::read_dir(&folder).and_then(|files| files.map(|file| Ok(file?.path())).collect()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            files => files.with_context(|| format!("cannot read {}", folder.display()))?,
        };
        files.retain(|file: &PathBuf| file.extension().is_some_and(|it| it == "key"));
        files.sort_by_key(|file| file.with_extension(""));
        let archive = |key_file: PathBuf| {
            let name = key_file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            LocalArchive { database: self.dir().join(format!("{name}.index")), name, key_file }
        };
        Ok(files.into_iter().map(archive).collect())
    }
}

/// Keeps them running. None outlives this.
pub struct RunningArchives {
    binary: PathBuf,
    dir: PathBuf,
    archives: Vec<(LocalArchive, State)>,
    monitors: Vec<String>,
    group: Group,
}

enum State {
    Running(Child),
    DueAt(Instant),
}

pub struct ArchiveExit {
    pub name: String,
    pub status: ExitStatus,
    last_words: String,
}

impl fmt::Display for ArchiveExit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} has stopped ({}), and will be started again", self.name, self.status)?;
        self.last_words.lines().try_for_each(|line| write!(f, "\n  | {line}"))
    }
}

impl RunningArchives {
    /// `binary` is `ridgeline`.
    pub fn start(network: &Network, binary: &Path) -> Result<Self> {
        Self::monitored(network, binary, &[])
    }

    /// Each serves its metrics at its own of these addresses.
    pub fn monitored(network: &Network, binary: &Path, monitors: &[String]) -> Result<Self> {
        let (monitors, group) = (monitors.to_vec(), Group::new()?);
        let archives = network.archives()?.into_iter().map(|it| (it, State::DueAt(Instant::now()))).collect();
        let mut running = Self { binary: binary.into(), dir: network.dir().into(), archives, monitors, group };
        running.tend()?;
        Ok(running)
    }

    /// Starts those that are due, and returns those that have ended since the last call.
    pub fn tend(&mut self) -> Result<Vec<ArchiveExit>> {
        let mut exits = Vec::new();
        for (number, (LocalArchive { name, key_file, database }, state)) in self.archives.iter_mut().enumerate() {
            let (log, later) = (key_file.with_extension("log"), State::DueAt(Instant::now() + RESTART_PAUSE));
            match state {
                State::Running(child) => {
                    let Some(status) = child.try_wait()? else { continue };
                    *state = later;
                    let last_words = last_words(&log).unwrap_or_default();
                    exits.push(ArchiveExit { name: name.clone(), status, last_words });
                }
                State::DueAt(due) if *due <= Instant::now() => {
                    *state = later;
                    let mut command = Command::new(&self.binary);
                    command.arg("archive").stdin(Stdio::null());
                    command.args(self.monitors.get(number).map(|address| format!("--monitor={address}")));
                    // A relative path with a `=` or an `@` would pass for a URL.
                    for (option, path) in [("--dir", &self.dir), ("--key", key_file), ("--database", database)] {
                        command.arg(option).arg(std::path::absolute(path)?);
                    }
                    *state = State::Running(self.group.spawn(name, command, &log)?);
                }
                State::DueAt(_) => {}
            }
        }
        Ok(exits)
    }

    pub fn pids(&self) -> impl Iterator<Item = (&str, u32)> {
        self.archives.iter().filter_map(|(archive, state)| match state {
            State::Running(child) => Some((&*archive.name, child.id())),
            State::DueAt(_) => None,
        })
    }

    /// For good.
    pub fn stop(&mut self) {
        let children = self.archives.drain(..).filter_map(|(_, state)| match state {
            State::Running(child) => Some(child),
            State::DueAt(_) => None,
        });
        Group::stop(children.collect(), STOP_PATIENCE);
    }
}

impl Drop for RunningArchives {
    fn drop(&mut self) {
        self.stop();
    }
}

//! Child processes that do not outlive this one.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::fmt::Display;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

const LAST_WORDS_BYTES: u64 = 2048;
const LAST_WORDS_LINES: usize = 6;

pub(crate) struct Group {
    /// Leads the process group, and kills all of it when its input closes: that is, when this process ends in any way,
    /// SIGKILL included. A group of their own also keeps a terminal's Ctrl-C from reaching the children.
    watchdog: Child,
}

impl Group {
    pub fn new() -> Result<Self> {
        let watchdog = Command::new("/bin/sh")
            .args(["-c", "trap '' HUP INT TERM; read _; kill -KILL 0", "ridgeline-watchdog"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start /bin/sh, which stops the validators if this process is killed")?;
        Ok(Self { watchdog })
    }

    /// What it prints is appended to `log`.
    pub fn spawn(&self, name: impl Display, mut command: Command, log: &Path) -> Result<Child> {
        let file = File::options().create(true).append(true).open(log);
        let file = file.with_context(|| format!("cannot open {}", log.display()))?;
        command.stdout(file.try_clone()?).stderr(file).process_group(self.watchdog.id() as i32);
        command.spawn().with_context(|| format!("cannot start {name} with {command:?}"))
    }

    /// Asks each to stop, kills those that have not within `patience`, and returns when all are gone.
    pub fn stop(children: Vec<Child>, patience: Duration) {
        for child in &children {
            for signal in [Signal::TERM, Signal::CONT] {
                let _ = kill_process(Pid::from_child(child), signal);
            }
        }
        let started = Instant::now();
        for mut child in children {
            while matches!(child.try_wait(), Ok(None)) && started.elapsed() < patience {
                thread::sleep(Duration::from_millis(2));
            }
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.watchdog.wait();
    }
}

pub(crate) fn last_words(log: &Path) -> std::io::Result<String> {
    let mut file = File::open(log)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LAST_WORDS_BYTES)))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(LAST_WORDS_LINES)..].join("\n"))
}

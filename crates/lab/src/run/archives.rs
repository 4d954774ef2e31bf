//! `--archives`: real archives, and a record of how far each had come, by its own metrics.

use super::clock::calendar;
use super::meter::cpu_of;
use super::{eventually, lock};
use crate::report::{ArchiveFindings, Stage};
use anyhow::{Context, Result};
use fleet::{Network, RunningArchives};
use protocol::{Height, ShardId};
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

const ASK_EVERY: Duration = Duration::from_millis(100);
const START_PATIENCE: Duration = Duration::from_secs(300);
/// After the load. A fare that an archive still lacks then has waited for ever.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(60);
const FIRST_PORT: u16 = 9000;

fn gauge_of(stage: Stage) -> &'static str {
    match stage {
        Stage::Kept => "ridgeline_archive_kept_height",
        Stage::Searchable => "ridgeline_archive_height",
    }
}

pub struct Archives {
    running: Mutex<RunningArchives>,
    /// Each is filled by a thread, which ends when it is dropped.
    findings: Vec<Arc<Mutex<ArchiveFindings>>>,
}

impl Archives {
    /// Those that the network's folder has keys for.
    pub fn start(network: &Network, program: &Path) -> Result<Self> {
        let (host, count) = (fleet::private_loopback_host(), network.archives()?.len());
        let monitors = Vec::from_iter((FIRST_PORT..).take(count).map(|port| format!("{host}:{port}")));
        let running = RunningArchives::monitored(network, program, &monitors)?.into();
        let watch = |monitor: String| {
            let findings = Arc::default();
            let filled = Arc::downgrade(&findings);
            thread::spawn(move || keep_asking(&monitor, &filled));
            findings
        };
        Ok(Self { running, findings: monitors.into_iter().map(watch).collect() })
    }

    /// Until each has read the opening balances, and follows all these shards.
    pub fn await_start(&self, shards: u16) -> Result<()> {
        let first = (0..shards).map(|shard| (ShardId(shard), Height(1))).collect();
        let mut exits = Vec::new();
        let has_started = eventually(START_PATIENCE, || {
            exits = self.exits();
            !exits.is_empty() || self.have(&first)
        });
        anyhow::ensure!(exits.is_empty(), "{}", exits.join("\n"));
        has_started.then_some(()).context("the archives did not begin to follow every shard")
    }

    /// Gives them time to reach these heights first.
    pub fn finish(&self, heights: &BTreeMap<ShardId, Height>) -> Vec<ArchiveFindings> {
        eventually(CATCH_UP_PATIENCE, || self.have(heights));
        self.findings.iter().map(|findings| std::mem::take(&mut *lock(findings))).collect()
    }

    fn have(&self, heights: &BTreeMap<ShardId, Height>) -> bool {
        self.findings.iter().map(|findings| lock(findings)).all(|findings| {
            heights.iter().all(|(&shard, &height)| findings.reached(Stage::Searchable, shard, height).is_some())
        })
    }

    /// What is known of those that have ended since the last call.
    pub fn exits(&self) -> Vec<String> {
        match lock(&self.running).tend() {
            Ok(exits) => exits.iter().map(ToString::to_string).collect(),
            Err(why) => vec![format!("{why:#}")],
        }
    }

    pub fn cpu(&self) -> Duration {
        lock(&self.running).pids().filter_map(|(_, pid)| cpu_of(pid)).sum()
    }

    pub fn stop(&self) {
        lock(&self.running).stop();
    }
}

fn keep_asking(monitor: &str, findings: &Weak<Mutex<ArchiveFindings>>) {
    while let Some(findings) = findings.upgrade() {
        // It does not listen while it starts.
        let (metrics, now) = (metrics_of(monitor).unwrap_or_default(), calendar());
        for stage in [Stage::Kept, Stage::Searchable] {
            for (shard, height) in metrics.lines().filter_map(|line| height_in(line, gauge_of(stage))) {
                lock(&findings).note(stage, shard, height, now);
            }
        }
        thread::sleep(ASK_EVERY);
    }
}

fn metrics_of(monitor: &str) -> io::Result<String> {
    let (mut stream, mut answer) = (TcpStream::connect(monitor)?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: lab\r\nConnection: close\r\n\r\n")?;
    stream.read_to_string(&mut answer).map(|_| answer)
}

fn height_in(line: &str, gauge: &str) -> Option<(ShardId, Height)> {
    let (shard, height) = line.strip_prefix(gauge)?.strip_prefix("{shard=\"")?.split_once("\"} ")?;
    Some((shard.parse().ok()?, Height(height.parse().ok()?)))
}

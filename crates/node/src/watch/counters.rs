//! Counts what passes between a validator and its shell.

use consensus::Note;
use monitor::Histogram;
use protocol::wire::{Refusal, Reply};
use std::time::Instant;
use validator::{Event, Input, Output};

pub(super) const REASONS: [&str; 6] = ["busy", "not-ready", "moved", "invalid", "timing", "limited"];

#[derive(Clone)]
pub(super) struct Counters {
    pub receipts: u64,
    /// By [`REASONS`].
    pub refusals: [u64; REASONS.len()],
    pub clients: u64,
    pub liars: u64,
    pub failed_snapshots: u64,
    pub disk_low: bool,
    pub syncs: Histogram,
    unsynced_since: Option<Instant>,
}

impl Counters {
    pub fn new() -> Self {
        let syncs = monitor::durations("ridgeline_sync_seconds", "From a write's being ready until it is on disk");
        let (receipts, refusals, clients, liars, failed_snapshots) = Default::default();
        Self { receipts, refusals, clients, liars, failed_snapshots, disk_low: false, syncs, unsynced_since: None }
    }

    pub fn input(&mut self, input: &Input) {
        match input {
            Input::Connected(..) => self.clients += 1,
            Input::Disconnected(_) => self.clients = self.clients.saturating_sub(1),
            Input::SnapshotFailed(_) => self.failed_snapshots += 1,
            Input::DiskLow(low) => self.disk_low = *low,
            Input::Synced(_) => {
                self.unsynced_since.take().inspect(|since| self.syncs.observe(since.elapsed().as_secs_f64()));
            }
            _ => {}
        }
    }

    pub fn output(&mut self, output: &Output) {
        match output {
            Output::Reply(_, Reply::Settled { settlements, .. }) => self.receipts += settlements.len() as u64,
            Output::Reply(_, Reply::NotTaken { why, .. }) => self.refusals[reason(why)] += 1,
            Output::Event(Event::Consensus(Note::Caught(_) | Note::CaughtForging(..))) => self.liars += 1,
            Output::Write(..) if self.unsynced_since.is_none() => self.unsynced_since = Some(Instant::now()),
            _ => {}
        }
    }
}

fn reason(refusal: &Refusal) -> usize {
    match refusal {
        Refusal::Busy => 0,
        Refusal::NotReady | Refusal::Behind | Refusal::Gone | Refusal::Suspended => 1,
        Refusal::Moved(_) => 2,
        Refusal::Invalid(_) | Refusal::Lacks(_) | Refusal::Withheld { .. } | Refusal::NeedsUpgrade => 3,
        Refusal::TooEarly | Refusal::PastGrace => 4,
        Refusal::Limited(_) => 5,
    }
}

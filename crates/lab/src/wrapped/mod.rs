//! The same node as `ridgeline node`, inside the lab's binary, with wrappers around its validator that a run steers
//! over standard input: one line of JSON with the [`Conditions`] at the start, and one for each change.

mod distances;
mod impaired;
mod syncs;
#[cfg(test)]
mod tests;
mod wires;

pub use distances::{Distances, access_key_of_site};
pub use impaired::{Impaired, Impairments, is_fast_receipt};
pub use syncs::sync_waits;

use crate::lie::Liar;
use crate::workload::{Lie, Sites};
use anyhow::{Context, Result};
use protocol::{Moment, Now, PublicKey, Time};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;
use std::{io, thread};
use syncs::SyncWaits;
use validator::{Core, Input, Output};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// The same for the whole run.
    pub sites: Sites,
    pub impairments: Impairments,
    /// Added to the calendar clock that the validator is given.
    pub clock_offset_ms: i64,
    pub lie: Option<Lie>,
    /// The other liars of its shard.
    pub accomplices: Vec<PublicKey>,
}

static SLOW_DISK_US: AtomicU64 = AtomicU64::new(0);

/// Runs the validator of `folder` until it is told to stop.
pub fn run_steered(folder: &Path) -> Result<()> {
    let first = next_conditions()?.context("a steered node expects its conditions on standard input")?;
    // Whether a key that cannot be read is an error is for the node to say. A retired one is erased on purpose.
    let key = node::key_file::read(&folder.join(node::KEY_FILE));
    let slow_disk = || thread::sleep(Duration::from_micros(SLOW_DISK_US.load(Ordering::Relaxed)));
    let options = node::Options { during_sync: Some(slow_disk), ..node::Options::default() };
    node::run_with(folder, options, |validator, waker| {
        let key = key.expect("the node has read the same key");
        let (sender, changes) = sync_channel(16);
        thread::spawn(move || {
            while let Some(conditions) = next_conditions().expect("the run writes well-formed conditions") {
                if sender.send(conditions).is_ok() {
                    waker.wake();
                }
            }
        });
        let distances = Distances::new(&first.sites, &validator.chain().genesis().directory, key.public());
        let core = Impaired::new(Liar::new(validator, key, fastrand::u64(..)), distances);
        let mut steered = Steered { core, clock_offset_ms: 0, changes, syncs: SyncWaits::new(folder) };
        steered.obey(first);
        steered
    })?;
    Ok(())
}

fn next_conditions() -> Result<Option<Conditions>> {
    io::stdin().lines().next().map(|line| Ok(serde_json::from_str(&line?)?)).transpose()
}

struct Steered {
    core: Impaired<Liar>,
    clock_offset_ms: i64,
    changes: Receiver<Conditions>,
    syncs: SyncWaits,
}

impl Steered {
    fn obey(&mut self, conditions: Conditions) {
        SLOW_DISK_US.store(conditions.impairments.slow_disk.as_micros() as u64, Ordering::Relaxed);
        self.core.set(conditions.impairments);
        self.core.inner_mut().set(conditions.lie, conditions.accomplices);
        self.clock_offset_ms = conditions.clock_offset_ms;
    }

    fn skewed(&self, now: Now) -> Now {
        Now { time: Time(now.time.0.saturating_add_signed(self.clock_offset_ms.saturating_mul(1000))), ..now }
    }
}

impl Core for Steered {
    fn handle(&mut self, input: Input, now: Now) {
        self.syncs.note_input(&input, now);
        self.core.handle(input, self.skewed(now));
    }

    fn poll(&mut self, now: Now) -> Vec<Output> {
        while let Ok(conditions) = self.changes.try_recv() {
            self.obey(conditions);
        }
        let outputs = self.core.poll(self.skewed(now));
        self.syncs.note_outputs(&outputs);
        outputs
    }

    fn deadline(&self) -> Moment {
        let fares_can_wait = self.core.inner().validator().is_gathering_fares();
        if fares_can_wait { self.core.deadline_but_for_fares() } else { self.core.deadline() }
    }

    fn longest_rest(&self) -> Duration {
        self.core.longest_rest()
    }
}

//! The deterministic simulator: production's validator, client session, store and start-up, over a network, clocks and
//! disks that follow from one seed. `docs/simulator.md` describes it.
//!
//! A seed draws a `mix`, and the `world` plays it: a storm of `faults`, and then a `recovery` that must succeed in
//! time. The `checks` watch every step.

mod agenda;
mod campaign;
mod cast;
mod checks;
mod faults;
mod frames;
mod gate;
mod government;
mod links;
mod machine;
mod marks;
mod memo;
mod mix;
mod network;
mod operators;
mod recovery;
mod riders;
mod rush;
mod service;
mod storage;
#[cfg(test)]
mod tests;
mod trace;
mod world;

pub use campaign::{Campaign, Disks, Options, command};
pub use checks::Violation;
pub use marks::Mark;
pub use trace::Detail;

use std::collections::BTreeSet;
use std::time::Duration;

/// What one seed came to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Run {
    pub violation: Option<Violation>,
    pub marks: BTreeSet<Mark>,
    pub steps: u64,
    pub simulated: Duration,
    pub faults: u64,
    pub blocks: u64,
    pub transfers: u64,
    /// The longer of the two waits for the network to recover.
    pub recovery: Duration,
    /// Of every step and every final block: two runs that differ anywhere differ here.
    pub fingerprint: u64,
}

/// Plays one seed, with its rush if it has one, and prints as much of it as `detail` asks for.
pub fn run(seed: u64, detail: Detail) -> Run {
    let mut run = world::World::new(mix::Mix::draw(seed), detail).play();
    if let Some(plan) = rush::Plan::of_seed(seed).filter(|_| run.violation.is_none()) {
        let rush = plan.world(seed, detail).play();
        (run.violation, run.fingerprint) = (rush.violation, run.fingerprint ^ rush.fingerprint);
        // Only a trick reaches this mark. The others must be reached without a rush's help.
        run.marks.extend(rush.marks.get(&Mark::SliceOverlapped));
        (run.steps, run.simulated) = (run.steps + rush.steps, run.simulated + rush.simulated);
        (run.blocks, run.transfers) = (run.blocks + rush.blocks, run.transfers + rush.transfers);
    }
    run
}

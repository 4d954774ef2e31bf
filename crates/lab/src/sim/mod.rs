//! The deterministic simulator: production's validator, client session, store and start-up, over a network, clocks and
//! disks that follow from one seed. `docs/testing.md` describes it.
//!
//! A seed draws a `mix`, and the `world` plays it: a storm of `faults`, and then a `recovery` that must succeed in
//! time. The `checks` watch every step.

mod agenda;
mod campaign;
mod cardholders;
mod cast;
mod checks;
mod controllers;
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
mod offices;
mod operators;
mod past;
mod recovery;
mod riders;
mod rush;
mod service;
mod storage;
#[cfg(test)]
mod tests;
pub mod timed;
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

impl Run {
    /// Takes in a further run of the same seed, but only this of its marks. The others must be reached without its help.
    fn add(&mut self, further: Self, mark: Mark) {
        // Turned by a bit, so that two runs which are alike do not cancel out.
        (self.violation, self.fingerprint) = (further.violation, self.fingerprint ^ further.fingerprint.rotate_left(1));
        self.marks.extend(further.marks.get(&mark));
        (self.steps, self.simulated) = (self.steps + further.steps, self.simulated + further.simulated);
        (self.blocks, self.transfers) = (self.blocks + further.blocks, self.transfers + further.transfers);
    }
}

/// Plays a mix, and then once more if it has a desertion.
fn play(mix: mix::Mix, detail: Detail) -> Run {
    let mut run = world::World::new(mix.clone(), detail).play();
    if run.violation.is_none()
        && let Some(world) = faults::with_desertion(mix, detail)
    {
        run.add(world.play(), Mark::StandbyGivenUp);
    }
    run
}

/// Plays one seed, with its desertion, its rush and its brisk storm if it has them, and prints as much of it as `detail` asks for.
pub fn run(seed: u64, detail: Detail) -> Run {
    let mut run = play(mix::Mix::draw(seed), detail);
    if let Some(plan) = rush::Plan::of_seed(seed).filter(|_| run.violation.is_none()) {
        // Only a trick reaches this mark.
        run.add(plan.world(seed, detail).play(), Mark::SliceOverlapped);
    }
    if let Some(mix) = mix::Mix::brisk(seed).filter(|_| run.violation.is_none()) {
        run.add(world::World::new(mix, detail).play(), Mark::BriskViewChange);
    }
    run
}

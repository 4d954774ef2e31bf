//! The virtual clock: a lab run's workload and faults, played in the simulator's world. Links, disks and processors take
//! the time that a simple model gives them, so a busy host cannot change a wait. Every invariant is checked meanwhile.

#[cfg(test)]
mod bounds;
#[cfg(test)]
mod credits;
mod figures;
#[cfg(test)]
mod gateways;
#[cfg(test)]
mod limits;
#[cfg(test)]
mod loads;
mod options;
#[cfg(test)]
mod packets;
#[cfg(test)]
mod patience;
mod processors;
mod script;
#[cfg(test)]
mod slowness;
#[cfg(test)]
mod starved;
#[cfg(test)]
mod table;
mod taps;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod windows;
mod wires;

pub use figures::Figures;
pub use options::Options;

use super::cast::Cast;
use super::gate::Gate;
use super::government::Government;
use super::mix::{Mix, ms};
use super::world::World;
use crate::workload::{Sites, Workload};
use anyhow::{Context, Result, bail};
use figures::Counts;
use processors::Processors;
use protocol::Moment;
use script::Script;
use std::rc::Rc;
use std::time::Duration;
use taps::Taps;
use wires::Wires;

/// The validators have started, and the gates have their links.
const LOAD_BEGINS: Moment = Moment(2_500_000);
/// For the last credits and commands, once every request has ended.
const CLOSING_PATIENCE: Duration = ms(60_000);

pub struct Timed {
    /// What it counts: from `--from-ms` to the end of the load.
    window: std::ops::Range<Moment>,
    sync: Duration,
    counts: Counts,
    processors: Processors,
    wires: Wires,
    taps: Taps,
    script: Script,
}

/// Fails if the workload cannot be read, or a fault cannot be applied.
pub fn play(options: &Options) -> Result<Figures> {
    let workload = options.load.workload(None, options.faults.as_deref())?;
    let mut world = options.world(&workload)?;
    let end = LOAD_BEGINS + Duration::from_micros(workload.span_us);
    world.timed = Some(Box::new(Timed {
        window: LOAD_BEGINS + ms(options.from_ms)..end,
        sync: options.sync()?,
        counts: Counts::default(),
        processors: Processors::new(options.cores, world.machines.len()),
        wires: Wires::new(Sites::choose(options.sites.as_deref(), options.rtt_ms)?, options.jitter()?, &world),
        script: Script::new(workload.faults.clone(), world.machines.len()),
        taps: Taps::new(workload, options.load.patience()),
    }));
    (0..world.machines.len()).for_each(|machine| world.start(machine));
    world.begin_taps();
    world.begin_script();

    let mut closes_at = Moment::NEVER;
    while world.checks.violation.is_none() && world.now() < closes_at {
        let event = world.agenda.next().expect("a running validator has a deadline");
        world.step(event);
        if let Some(why) = world.timed().script.failure.take() {
            bail!(why);
        }
        if world.timed().taps.have_ended() && world.timed().script.has_ended() {
            closes_at = closes_at.min(world.now() + CLOSING_PATIENCE);
            if !world.timed().taps.await_credits() {
                break;
            }
        }
    }
    world.add_up_the_supply();
    if let Some(path) = &options.requests {
        world.timed().taps.write_requests(path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(world.figures())
}

impl Options {
    fn world(&self, workload: &Workload) -> Result<World> {
        let (shards, tuning) = (workload.population.shards.into(), self.tuning()?);
        let standbys = self.standbys + workload.standbys();
        let government = Government { standbys, policy: self.policy()?, ..Government::idle() };
        self.check_size(shards, standbys)?;
        let cast = Cast::with_accounts(shards, &government, taps::accounts(workload), workload.population.cards);
        let mix = Mix {
            seed: self.load.seed,
            gates: self.gateways.into(),
            government,
            disk_sync: self.sync()?,
            has_crowds: tuning.validator.catch_up_gently,
            validator: tuning.validator,
            store: tuning.store,
            ..Mix::fair_weather(shards, Duration::ZERO)
        };
        let mut world = World::with_cast(mix, Rc::new(cast), self.trace.unwrap_or_default());
        let options = client::Options {
            verify_each: self.load.verify_each,
            check_signatures: false,
            busy_patience: ms(self.load.busy_patience_ms),
            ..if self.as_gateways { client::Options::of_gateway() } else { client::Options::default() }
        };
        world.gates.fill_with(|| Gate::new(&world.cast.genesis, world.verifier.clone(), options.clone()));
        Ok(world)
    }
}

impl World {
    fn timed(&mut self) -> &mut Timed {
        self.timed.as_mut().expect("the run is timed")
    }

    /// None outside the window.
    fn counts(&mut self) -> Option<&mut Counts> {
        let now = self.now();
        let timed = self.timed.as_mut()?;
        timed.window.contains(&now).then_some(&mut timed.counts)
    }
}

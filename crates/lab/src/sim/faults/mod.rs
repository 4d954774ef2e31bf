//! The storm. A fault is a function that picks its victims, harms them, and plans its own end. To add one, write it and
//! list it in [`FAULTS`]; if it can outlast the storm, undo it in `begin_lull`.

mod budget;
mod clocks;
mod desertion;
mod disaster;
mod disks;
mod links;
mod milestones;
mod orders;
mod processes;
mod traitors;

pub use budget::Taint;
pub use desertion::with_desertion;
pub use disks::{Flipped, damage};
pub use milestones::Milestone;
#[cfg(test)]
pub use orders::{OrderAmbush, Part, Step};

use super::checks::Seen;
use super::machine::SPARE;
use super::mix::{ms, pick, span};
use super::network::{Class, Party};
use super::recovery::Phase;
use super::world::World;
use protocol::ShardId;
use std::fmt;
use std::time::Duration;

pub struct Fault {
    pub name: &'static str,
    /// Takes the machine that is hit first. A fault may hit others of its shard too.
    strike: fn(&mut World, usize),
}

macro_rules! faults {
    ($($family:ident::$name:ident),* $(,)?) => { &[$(Fault { name: stringify!($name), strike: $family::$name }),*] };
}

pub static FAULTS: &[Fault] = faults![
    processes::kill,
    processes::stay_away,
    processes::pause,
    processes::cut_power,
    processes::black_out_shard,
    clocks::jump_clock,
    clocks::jump_all_clocks,
    clocks::pay_in_the_future,
    clocks::leap_calendar,
    clocks::hurry_calendar,
    links::isolate,
    links::split,
    links::cut_off_shard,
    links::single_out,
    links::starve_of_finality,
    links::delay,
    links::bad_weather,
    links::reset,
    disks::lose,
    disks::roll_back,
    disks::corrupt,
    disks::fail,
    disks::slow_down,
    disks::fill_up,
];

/// Only later seeds draw these, so that earlier ones play as they did.
pub static SLOW_FAULTS: &[Fault] = faults![links::narrow, disks::crawl];
pub static HOST_FAULTS: &[Fault] = faults![disks::fall_back];

#[derive(Default)]
pub struct Storm {
    pub faults: u64,
    /// The machines that stay down through the lull.
    pub kept_down: Vec<usize>,
    /// Faults that wait for a kind of message to be sent in a shard.
    ambushes: Vec<(Class, ShardId, &'static Fault)>,
    pub order_ambushes: Vec<orders::OrderAmbush>,
    /// The old and the new owner in the latest order that was seen on its way.
    last_order: Option<(ShardId, ShardId)>,
    /// Until its shard is whole again.
    pub disaster: Option<disaster::Disaster>,
}

impl World {
    pub fn begin_storm(&mut self) {
        self.shards().for_each(|shard| self.keep_betraying(shard));
        (0..self.machines.len()).for_each(|machine| self.keep_backups(machine));
        self.keep_striking();
        if self.mix.reboots_standbys() {
            let spares = Vec::from_iter(self.members(SPARE).map(|machine| machine.who.machine));
            spares.into_iter().for_each(|spare| processes::cut_power(self, spare));
        }
        if self.mix.has_straggler {
            let honest = self.members(ShardId(0)).filter(|machine| !self.is_faulty(machine));
            let honest: Vec<_> = honest.map(|machine| machine.who.machine).collect();
            let straggler = pick(&mut self.rng, &honest);
            processes::keep_straggling(self, straggler);
        }
        if let Some((delay, days)) = self.mix.days_pass {
            self.later_in_storm(delay, move |world| clocks::pass_days(world, days));
        }
        self.mix.government.lag.inspect(|&delay| self.lag(ShardId(0), delay));
        if let Some(delay) = self.mix.government.disaster {
            self.later_in_storm(delay, |world| {
                let shards: Vec<_> = world.shards().filter(|&shard| shard != ShardId::GOVERNANCE).collect();
                let shard = pick(&mut world.rng, &shards);
                world.foreshadow_disaster(shard);
            });
        }
    }

    pub fn keep_backups(&mut self, machine: usize) {
        disks::back_up(self, machine);
    }

    fn keep_striking(&mut self) {
        let pause = self.rng.u64(..=2 * self.mix.between_faults.as_micros() as u64);
        self.later_in_storm(Duration::from_micros(pause), |world| {
            if let Some(&fault) = world.rng.choice(&world.mix.faults) {
                let shard = world.stormy_shard();
                if world.rng.u8(..3) == 0 {
                    world.storm.ambushes.push((pick(&mut world.rng, &Class::ALL), shard, fault));
                } else if let Some(victim) = world.victim_in(shard) {
                    world.strike(fault, victim);
                }
            }
            world.keep_striking();
        });
    }

    /// The moments that matter are short, and a fault at a random time seldom meets one. So some faults wait for a
    /// message, and then hit its sender or its shard's leader.
    pub fn spring_ambush(&mut self, from: Party, class: Option<Class>) {
        let Party::Machine(sender) = from else { return };
        let shard = self.machines[sender].who.shard;
        if let Some(at) = self.storm.ambushes.iter().position(|ambush| (Some(ambush.0), ambush.1) == (class, shard)) {
            let (_, _, fault) = self.storm.ambushes.swap_remove(at);
            let victim = if self.rng.bool() { sender } else { self.victim_in(shard).unwrap_or(sender) };
            let delay = self.within_a_round();
            self.later_in_storm(delay, move |world| world.strike(fault, victim));
        }
    }

    fn within_a_round(&mut self) -> Duration {
        let round = self.mix.one_way * 2 + self.mix.disk_sync;
        Duration::from_micros(self.rng.u64(..=round.as_micros() as u64))
    }

    pub fn strike(&mut self, fault: &Fault, victim: usize) {
        if self.machines[victim].is_in_service() {
            self.storm.faults += 1;
            self.checks.observe(Seen::Struck(self.machines[victim].who.shard));
            (fault.strike)(self, victim);
        }
    }

    /// Mostly shard 0, so that faults pile up.
    fn stormy_shard(&mut self) -> ShardId {
        let all: Vec<_> = self.shards().chain(self.members(SPARE).next().map(|_| SPARE)).collect();
        if self.rng.u8(..3) == 0 { pick(&mut self.rng, &all) } else { ShardId(0) }
    }

    /// The leader, the one after it, or anyone. Or a standby that follows the shard.
    fn victim_in(&mut self, shard: ShardId) -> Option<usize> {
        let unseated = self.members(shard).filter(|machine| self.directory().seat_of(&machine.who.key).is_none());
        let unseated: Vec<_> = unseated.map(|machine| machine.who.machine).collect();
        if !unseated.is_empty() && (shard == SPARE || self.rng.u8(..3) == 0) {
            return self.rng.choice(unseated);
        }
        let steps = pick(&mut self.rng, &[0, 0, 0, 0, 1, 1, 2, 3, 4, 5, 6]);
        self.after_leader(shard, steps)
    }

    /// The machine that sits so many seats after the leader.
    pub fn after_leader(&mut self, shard: ShardId, steps: u64) -> Option<usize> {
        let running = self.members(shard).filter_map(|machine| machine.validator());
        let newest = running.map(|validator| validator.replica().leadership()).max();
        let seat = newest.map(|it| it.leader).unwrap_or_default().after(steps);
        let holders = &self.holders[&self.directory().committee(shard)?.key(seat)];
        Some(pick(&mut self.rng, holders))
    }

    /// `victim`, and so many more of its shard.
    fn with_others(&mut self, victim: usize, more: usize) -> Vec<usize> {
        let members = self.members(self.machines[victim].who.shard).map(|machine| machine.who.machine);
        let mut others: Vec<_> = members.filter(|&other| other != victim).collect();
        self.rng.shuffle(&mut others);
        [victim].into_iter().chain(others.into_iter().take(more)).collect()
    }

    /// How long a fault lasts: from less than a round to many timeouts.
    fn a_while(&mut self) -> Duration {
        span(&mut self.rng, ms(20), (self.mix.storm / 3).max(ms(2500)))
    }

    /// Unless the storm is over by then.
    fn later_in_storm(&mut self, delay: Duration, call: impl FnOnce(&mut Self) + 'static) {
        self.agenda.after(delay, |world| {
            if world.phase == Phase::Storm {
                call(world);
            }
        });
    }

    pub fn tell_of(&self, victims: &[usize], what: fmt::Arguments) {
        self.trace.fault(self.now(), format_args!("{}: {what}", self.trace.names(victims)));
    }
}

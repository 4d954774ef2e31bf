//! Faults just after a validator's state has taken a large step, when memory and disk are most likely to disagree. A
//! fault at a random time seldom meets such a moment.

use super::Fault;
use crate::sim::mix::{ms, span};
use crate::sim::network::{Effect, Obstacle, Parties};
use crate::sim::world::World;
use consensus::Note;
use validator::Event;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Milestone {
    EnteredView,
    BeganEpoch,
    ChangedStanding,
    InstalledSnapshot,
    /// The one that it had installed.
    SavedSnapshot,
}

impl Milestone {
    pub const ALL: [Self; 5] =
        [Self::EnteredView, Self::BeganEpoch, Self::ChangedStanding, Self::InstalledSnapshot, Self::SavedSnapshot];

    pub fn of(event: &Event) -> Option<Self> {
        match event {
            Event::Consensus(Note::EnteredView(_)) => Some(Self::EnteredView),
            Event::Consensus(Note::BeganEpoch(_)) => Some(Self::BeganEpoch),
            Event::Consensus(Note::ValidatorState(_)) | Event::TookUp(_) => Some(Self::ChangedStanding),
            Event::InstalledSnapshot(_) => Some(Self::InstalledSnapshot),
            _ => None,
        }
    }

    /// Of those who pass it. All seven enter a view together, and a snapshot is one validator's affair.
    fn percent(self) -> u8 {
        if matches!(self, Self::InstalledSnapshot | Self::SavedSnapshot) { 80 } else { 5 }
    }

    /// How often it is cut off in place of a crash, which leaves it where it is until its disk has caught up.
    fn cuts_in_four(self) -> u8 {
        match self {
            Self::InstalledSnapshot => 3,
            Self::SavedSnapshot => 0,
            _ => 1,
        }
    }
}

static CRASH: Fault = Fault { name: "crash", strike: crash };

static CUT_OFF: Fault = Fault { name: "cut_off", strike: cut_off };

fn cut_off(world: &mut World, victim: usize) {
    let length = world.mix.snapshot_time.min(ms(500)) + span(&mut world.rng, ms(20), ms(500));
    world.tell_of(&[victim], format_args!("hears nothing for {length:?}"));
    let (now, to, effect) = (world.now(), Parties::machines([victim]), Effect::Lose { percent: 100 });
    world.network.obstruct(Obstacle { from: Parties::ALL, to, class: None, effect, until: now + length }, now);
}

/// It is soon back, before much else has changed.
fn crash(world: &mut World, victim: usize) {
    let has_power = world.rng.bool();
    world.tell_of(&[victim], format_args!("crashes at a milestone; has power: {has_power}"));
    world.stop(victim, has_power);
    if !has_power {
        world.machines[victim].disk.lose_power(world.rng.u64(..));
    }
    let pause = span(&mut world.rng, ms(5), ms(500));
    world.later_in_storm(pause, move |world| world.start(victim));
}

impl World {
    pub fn pass_milestone(&mut self, machine: usize, milestone: Milestone) {
        if self.mix.fatal_milestones.contains(&milestone) && self.rng.u8(..100) < milestone.percent() {
            let fault = if self.rng.u8(..4) < milestone.cuts_in_four() { &CUT_OFF } else { &CRASH };
            let delay = if self.rng.bool() { ms(0) } else { self.within_a_round() };
            self.later_in_storm(delay, move |world| world.strike(fault, machine));
        }
    }
}

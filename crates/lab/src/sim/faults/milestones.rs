//! Crashes just after a validator's state has taken a large step, when memory and disk are most likely to disagree. A
//! crash at a random time seldom meets such a moment.

use super::Fault;
use crate::sim::mix::ms;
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
            Event::Agreement(Note::EnteredView(_)) => Some(Self::EnteredView),
            Event::Agreement(Note::BeganEpoch(_)) => Some(Self::BeganEpoch),
            Event::Agreement(Note::Standing(_)) | Event::TookUp(_) => Some(Self::ChangedStanding),
            Event::InstalledSnapshot(_) => Some(Self::InstalledSnapshot),
            _ => None,
        }
    }

    /// Of those who pass it. All seven enter a view together, and a snapshot is one validator's affair.
    fn percent(self) -> u8 {
        if matches!(self, Self::InstalledSnapshot | Self::SavedSnapshot) { 60 } else { 8 }
    }
}

static CRASH: Fault = Fault { name: "crash", strike: crash };

/// It is soon back, before much else has changed.
fn crash(world: &mut World, victim: usize) {
    let has_power = world.rng.bool();
    world.tell_of(&[victim], format_args!("crashes at a milestone; has power: {has_power}"));
    world.stop(victim, has_power);
    if !has_power {
        world.machines[victim].disk.lose_power(world.rng.u64(..));
    }
    let pause = crate::sim::mix::span(&mut world.rng, ms(5), ms(1000));
    world.later_in_storm(pause, move |world| world.start(victim));
}

impl World {
    pub fn pass_milestone(&mut self, machine: usize, milestone: Milestone) {
        if self.mix.fatal_milestones.contains(&milestone) && self.rng.u8(..100) < milestone.percent() {
            let delay = if self.rng.bool() { ms(0) } else { self.within_a_round() };
            self.later_in_storm(delay, move |world| world.strike(&CRASH, machine));
        }
    }
}

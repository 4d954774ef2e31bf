//! G5: what operators do about validators that are destroyed. They keep at it after the storm, until it is done.

use crate::sim::cast::standby;
use crate::sim::machine::{Fate, SPARE};
use crate::sim::marks::Mark;
use crate::sim::mix::ms;
use crate::sim::recovery::Phase;
use crate::sim::world::World;
use governance::{Refused, Role};
use protocol::{Action, FAULTS, PublicKey, ShardId};

/// So that all fit into a set of parties.
const MAX_MACHINES: usize = 120;
/// During the storm, operators may dismiss every standby that they hire. A rescue afterwards takes four at most.
const KEPT_FOR_AFTER_THE_STORM: usize = 12;

impl World {
    /// Starts a new standby, unless one is running that is not listed yet.
    pub fn hire(&mut self) -> Option<Action> {
        let is_unlisted = |key: &PublicKey| {
            self.directory().validators().all(|member| member.key != *key) && !self.directory().is_leaving(key)
        };
        let hired = self.machines.iter().filter(|machine| machine.who.seat.is_none());
        let waiting =
            hired.clone().position(|it| it.who.shard == SPARE && it.is_in_service() && is_unlisted(&it.who.key));
        let number = waiting.unwrap_or(hired.count());
        if waiting.is_none() {
            let kept = if self.phase == Phase::Storm { KEPT_FOR_AFTER_THE_STORM } else { 0 };
            (self.machines.len() + kept < MAX_MACHINES).then(|| self.install(standby(number).0))?;
        }
        Some(Action::AddStandby { member: standby(number).1, site: None })
    }

    pub fn keep_repairing(&mut self, shard: ShardId, survivors: Vec<PublicKey>) {
        let state = self.checks.truth.governance.clone();
        let is_destroyed = |key: &PublicKey| self.machines[self.holders[key][0]].fate == Fate::Destroyed;
        let lost: Vec<_> = state.directory().committees[shard.slot()].keys().into_iter().filter(is_destroyed).collect();
        let rescue = state.rescues().iter().find(|rescue| rescue.shard == shard);
        let is_under_way = rescue.is_some();
        if !is_under_way && (lost.is_empty() || state.directory().is_retired(shard)) {
            let kept_a_fare = self.storm.disaster.take().is_some_and(|disaster| disaster.hid_a_fare);
            self.checks.marks.mark(Mark::Rescued, lost.is_empty());
            return self.checks.marks.mark(Mark::RescueKeptUnseenFare, lost.is_empty() && kept_a_fare);
        }
        // As `ridgeline status` tells them to.
        let newcomer = rescue.and_then(|rescue| rescue.newcomer(state.directory()));
        let is_about_to_retire = state.retirement_awaits(shard).is_some();
        if (!is_under_way || newcomer.is_some()) && !is_about_to_retire && self.operators.awaited.is_none() {
            // A standby that was destroyed while its last report still counted may have been chartered.
            let action = match lost.len() {
                ..=FAULTS => Action::Replace { validator: lost[0], standby: None },
                _ if state.role(shard) == Some(Role::Founding) => Action::Retire { shard },
                _ => Action::Rescue { shard, survivors: survivors.iter().copied().chain(newcomer).collect() },
            };
            let directory = state.directory();
            let free = directory.standbys.iter().filter(|it| directory.assignment(&it.key).is_none()).count();
            let next = match state.plan(&action) {
                Ok(_) => Some(action),
                Err(Refused::TooFewSpares { needed, .. }) if free < needed as usize => self.hire(),
                Err(_) => None,
            };
            next.into_iter().for_each(|action| self.command(action));
        }
        self.agenda.after(ms(100), move |world| world.keep_repairing(shard, survivors));
    }
}

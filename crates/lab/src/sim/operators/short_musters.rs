//! R8: in some seeds, operators allow short musters before they vouch for any disk. They know who lies and whose disk is
//! old, and keep within R4's count.

use crate::sim::checks::Seen;
use crate::sim::faults::Taint;
use crate::sim::machine::{Machine, Role};
use crate::sim::mix::ms;
use crate::sim::recovery::Phase;
use crate::sim::world::World;
use client::{Operation, Question};
use protocol::wire::ValidatorState;
use protocol::{Action, FAULTS, Moment, QUORUM, fixtures};
use std::time::Duration;

/// The peers' silence, and time to fetch blocks.
pub const SHORT_MUSTER_TIME: Duration = ms(15_000);

impl World {
    /// Whether they are not yet ready to give up on it, and to trust disks.
    pub(super) fn is_trying_short_musters(&self) -> bool {
        let may_be_held_up = !self.mix.traitors.is_empty() || self.storm.disaster.is_some();
        let is_overdue = self.now() > Moment(0) + self.mix.storm + SHORT_MUSTER_TIME;
        self.mix.has_short_musters && self.phase == Phase::Lull && !(may_be_held_up && is_overdue)
    }

    pub(super) fn allow_short_musters(&mut self) {
        let waiting = self.machines.iter().filter(|it| self.may_leave_out(it)).filter_map(|machine| {
            let status = machine.validator()?.status();
            Some((status.shard, status.seat?, status.process.id))
        });
        let waiting = Vec::from_iter(waiting);
        let signed = fixtures::endorse(self.draft(Action::ShortMuster { waiting: waiting.clone() }));
        for (shard, seat, _) in waiting {
            self.operate(0, Operation::Ask(shard, seat, Question::ShortMuster(Box::new(signed.clone()))), ms(1000));
        }
    }

    fn may_leave_out(&self, machine: &Machine) -> bool {
        let Some(replica) = machine.validator().map(|it| it.replica()) else { return false };
        let is_silent = |it: &Machine| it.validator().is_none_or(|it| it.status().standing == ValidatorState::Standby);
        let seats = replica.committee().keys().map(|key| &self.machines[self.holders[&key][0]]);
        let no_witnesses = seats.iter().filter(|it| self.is_faulty(it) || is_silent(it)).count();
        replica.is_mustering() && !replica.may_leave_out_peers() && no_witnesses < QUORUM
    }

    /// Beside many old disks: stops as many of those that remember as R4's count has room for.
    pub fn silence_witnesses(&mut self) {
        for shard in self.shards() {
            let remembers = |it: &&Machine| it.who.role == Role::Honest && it.taint == Taint::Clean;
            let mut witnesses = Vec::from_iter(self.members(shard).filter(remembers));
            witnesses.sort_by_key(|it| it.validator().map(|it| it.status().signed_height));
            for index in Vec::from_iter(witnesses.iter().rev().take(FAULTS).map(|it| it.who.machine)) {
                if self.has_room_for(index, QUORUM - 1) {
                    self.tell_of(&[index], format_args!("killed for the lull"));
                    self.checks.observe(Seen::Struck(shard));
                    self.stop(index, true);
                    self.storm.kept_down.push(index);
                }
            }
        }
    }
}

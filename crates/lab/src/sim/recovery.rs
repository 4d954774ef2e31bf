//! Liveness. After the storm comes a lull, in which the network and the clocks are good but up to two validators of a
//! shard go on lying or stay down: every rider must be answered, and every credit must land and be acknowledged. Then comes the calm, in
//! which all are honest and running: every shard must return to certificates of all seven. In both, all that
//! governance has decided must be carried out, and each ends with a trial of `service`.

use super::machine::{Machine, Role};
use super::mix::ms;
use super::operators::SHORT_MUSTER_TIME;
use super::service::Service;
use super::world::World;
use protocol::wire::ValidatorState;
use protocol::{Epoch, Height, Introduction, Moment, ShardId};
use std::collections::BTreeMap;
use std::time::Duration;
use validator::Input;

/// For each of the two phases. The longest timeout is 32 times the base, and two liars in a row may each use it up.
pub const MAX_RECOVERY: Duration = ms(60_000);
const LULL_TRAFFIC: Duration = ms(700);
const LOOK_EVERY: Duration = ms(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Storm,
    Lull,
    Calm,
    Over,
}

/// When a phase began, and each shard's final height then.
struct Outset(Moment, BTreeMap<ShardId, Height>);

impl World {
    pub fn begin_lull(&mut self) {
        self.trace.fault(self.now(), format_args!("=== the lull: only liars and up to two a shard stay faulty"));
        (self.phase, self.riders.last_tap) = (Phase::Lull, self.now() + LULL_TRAFFIC);
        self.network.heal();
        let keeps_some_down = self.rng.bool();
        for index in 0..self.machines.len() {
            let machine = &mut self.machines[index];
            machine.skew = 0;
            machine.disk.revive();
            machine.process.iter_mut().for_each(|process| process.storage.slowness = 1);
            self.give(index, Input::DiskLow(false));
            self.set_paused(index, false);
            if keeps_some_down && self.machines[index].process.is_none() && self.may_be_faulty(index) {
                self.storm.kept_down.push(index);
            } else {
                self.start(index);
            }
        }
        // More than two faults promise no progress while anybody lies.
        if !self.mix.has_many_old_disks {
            self.begin_phase();
        } else if self.mix.has_short_musters {
            self.silence_witnesses();
            self.agenda.after(SHORT_MUSTER_TIME, Self::begin_calm);
        } else {
            self.begin_calm();
        }
    }

    fn begin_calm(&mut self) {
        self.trace.fault(self.now(), format_args!("=== the calm: all are honest and running"));
        self.phase = Phase::Calm;
        self.retire_twins();
        for index in 0..self.machines.len() {
            self.set_lie(index, None);
            if self.holders[&self.machines[index].who.key].contains(&index) {
                self.start(index);
            }
        }
        self.begin_phase();
    }

    fn begin_phase(&mut self) {
        (0..2 * self.mix.shards).for_each(|_| self.tap());
        let outset = Outset(self.now(), self.shards().map(|shard| (shard, self.checks.truth.height(shard))).collect());
        self.agenda.after(LOOK_EVERY, |world| world.await_recovery(outset, false));
    }

    /// R9: marks must be acknowledged too, but nobody waits for one. So recovery is timed without them.
    fn await_recovery(&mut self, outset: Outset, mut only_marks_lack: bool) {
        let waited = self.now().since(outset.0);
        if !only_marks_lack {
            self.longest_recovery = self.longest_recovery.max(waited);
            only_marks_lack = self.lacking(&outset, false).is_none();
        }
        match self.lacking(&outset, true) {
            None => {
                self.service = Service::default();
                self.await_service(outset.0);
            }
            Some(lack) if waited > MAX_RECOVERY => self.give_up("recovery", waited, lack),
            Some(_) => self.agenda.after(LOOK_EVERY, move |world| world.await_recovery(outset, only_marks_lack)),
        }
    }

    /// It comes last, so that its fares cannot be what gets a shard going again. The phase's time limit covers it too.
    fn await_service(&mut self, began: Moment) {
        let waited = self.now().since(began);
        match self.try_service() {
            None if self.phase == Phase::Lull => self.begin_calm(),
            None => self.close(),
            Some(lack) if waited > MAX_RECOVERY => self.give_up("service", waited, lack),
            Some(_) => self.agenda.after(LOOK_EVERY / 4, move |world| world.await_service(began)),
        }
    }

    fn give_up(&mut self, invariant: &'static str, waited: Duration, lack: String) {
        self.machines.iter().for_each(|machine| self.trace.status(self.now(), machine));
        let state = &self.checks.truth.governance;
        let under_way = (state.moves(), state.seatings(), state.rescues());
        self.trace.fault(self.now(), format_args!("under way: {under_way:?}"));
        self.checks.fail(invariant, format!("{waited:?} into the {:?}, {lack}", self.phase));
    }

    fn lacking(&self, Outset(_, heights): &Outset, counts_marks: bool) -> Option<String> {
        let outset = |shard| heights.get(&shard).copied().unwrap_or_default();
        let shard_lacks =
            |shard: ShardId| Some(format!("shard {shard} {}", self.shard_lacks(shard, outset(shard), counts_marks)?));
        let in_flight = || {
            let (from, to) = self.checks.truth.books.in_flight()?;
            Some(format!("shard {to} has not applied all credits and parcels from shard {from}"))
        };
        let unanswered = || Some(format!("{} has no answer", self.unanswered()?));
        let tapping = || (self.now() <= self.riders.last_tap).then(|| "riders are still coming".to_owned());
        self.shards()
            .find_map(shard_lacks)
            .or_else(in_flight)
            .or_else(|| self.undone())
            .or_else(unanswered)
            .or_else(tapping)
    }

    fn undone(&self) -> Option<String> {
        let (state, calm) = (&self.checks.truth.governance, self.phase == Phase::Calm);
        let command = self.operators.awaited.as_ref().map(|it| format!("{:?} has no answer", it.command));
        let rescue = || self.storm.disaster.as_ref().map(|it| format!("shard {} is not whole again", it.shard));
        let decision = || state.decisions().find(|it| !state.is_done(it.number)).map(|it| format!("{it}: not done"));
        let mark = || state.directory().notices.stalled.first().map(|it| format!("shard {it} is still marked stalled"));
        let stays = |machine: &&Machine| {
            machine.process.is_some()
                && self.directory().is_leaving(&machine.who.key)
                && (calm || machine.who.role == Role::Honest)
        };
        let leaver = || self.machines.iter().find(stays).map(|it| format!("{:?} has not retired", it.who));
        let settling = || (!state.has_settled()).then(|| format!("{:?} have not flushed", state.awaited_flushes()));
        command.or_else(rescue).or_else(decision).or_else(settling).or_else(mark).or_else(leaver)
    }

    fn shard_lacks(&self, shard: ShardId, outset: Height, counts_marks: bool) -> Option<String> {
        let truth = &self.checks.truth;
        if truth.height(shard) <= outset {
            return Some("has finalized nothing".into());
        }
        let calm = self.phase == Phase::Calm;
        let seated = self.directory().committee(shard)?.keys().into_iter().flat_map(|key| &self.holders[&key]);
        for machine in seated.map(|&it| &self.machines[it]).filter(|it| calm || it.who.role == Role::Honest) {
            let Some(validator) = machine.validator() else { continue };
            if calm && validator.chain().read(None).is_ok_and(|it| !it.at.header.dependencies.is_empty()) {
                return Some("still lists dependencies (Q5)".into());
            }
            let status = validator.status();
            let excused = if counts_marks { 0 } else { unacknowledged_marks(validator.chain()) };
            if status.standing != ValidatorState::Active || status.final_height <= outset || status.backlog > excused {
                return Some(format!("waits for {}: {status:?}", self.trace.names(&[machine.who.machine])));
            }
            // X5: it would attest nothing, which goes unseen while five others do.
            let mut ends = validator.chain().lineage().since(Epoch(0)).iter().filter_map(Introduction::origin);
            if machine.acquaintances.handover.is_some_and(|kept| !ends.any(|end| end.hash == kept.block)) {
                let name = self.trace.names(&[machine.who.machine]).to_string();
                return Some(format!("waits for {name}, whose log lacks a change of a seat that it remembers"));
            }
        }
        (calm && truth.last_fast(shard) <= outset).then(|| "has made no certificate of all seven".into())
    }

    fn close(&mut self) {
        self.add_up_the_supply();
        self.phase = Phase::Over;
    }

    /// X6: the validators' own ledgers, added up afresh, hold the supply.
    pub fn add_up_the_supply(&mut self) {
        let newest =
            |shard| self.members(shard).filter_map(|it| it.validator()).max_by_key(|it| it.status().final_height);
        let chains = self.shards().filter_map(newest).map(|validator| validator.chain());
        let (mut held, mut sent, mut received) = (0, 0, 0);
        for chain in chains {
            held += chain.ledger().map_or(0, |ledger| ledger.total());
            // A retired shard must have passed on all that it was ever given.
            for link in chain.links().filter(|link| !self.directory().is_retired(link.peer)) {
                (sent, received) = (sent + link.sent_value, received + link.received_value);
            }
        }
        let supply = u128::from(self.cast.genesis.supply().0);
        if held + sent != supply + received {
            self.checks.fail("money", format!("{held} is held, {sent} sent and {received} received, of {supply}"));
        }
    }
}

/// All else that goes to governance is urgent.
fn unacknowledged_marks(chain: &chain::Chain) -> u64 {
    let to = ShardId::GOVERNANCE;
    chain.tip().counts(to).sent - chain.acknowledged(to).entries - chain.urgent_entries(to, 0).1 as u64
}

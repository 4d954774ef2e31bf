//! R6: what operators say of disks, as the runbook tells them to. They are never wrong, and speak only where the rule's price
//! is due: a shard whose seven are honest and running must get over a power cut unaided.

use crate::sim::faults::Taint;
use crate::sim::machine::{Machine, Role};
use crate::sim::marks::Mark;
use crate::sim::mix::ms;
use crate::sim::network::Party;
use crate::sim::recovery::Phase;
use crate::sim::storage::Storage;
use crate::sim::world::World;
use node::Word;
use protocol::wire::ValidatorState;
use protocol::{FAULTS, QUORUM};

impl World {
    /// They speak for those that needed it at their last look too.
    pub fn keep_vouching(&mut self, waited: Vec<usize>) {
        if !self.mix.has_reboots {
            return;
        }
        if self.is_trying_short_musters() {
            self.allow_short_musters();
        }
        let waiting = Vec::from_iter(self.machines.iter().filter_map(|it| Some((it.who.machine, self.word_for(it)?))));
        for &(index, word) in waiting.iter().filter(|(index, _)| waited.contains(index)) {
            self.stop(index, true);
            let mut bookmark = self.machines[index].bookmark;
            let found = Storage::read(&self.machines[index], &self.mix, &self.cast);
            let said = found.and_then(|found| found.vouch(word, &mut bookmark));
            self.machines[index].bookmark = bookmark;
            self.trace.note(self.now(), Party::Machine(index), format_args!("is vouched for: {word:?}: {said:?}"));
            self.checks.marks.mark(Mark::DiskTrusted, word == Word::Current);
            self.start(index);
        }
        let waited = waiting.into_iter().map(|(index, _)| index).collect();
        self.agenda.after(ms(1000), |world| world.keep_vouching(waited));
    }

    fn word_for(&self, machine: &Machine) -> Option<Word> {
        let replica = machine.validator()?.replica();
        let seats = replica.committee().keys().map(|key| &self.machines[self.holders[&key][0]]);
        let standings = seats.map(|it| it.validator().map(|it| it.status().standing));
        let count = |standing| standings.iter().filter(|&&it| it == Some(standing)).count();
        let lies = |it: &Machine| it.who.role != Role::Honest && self.phase != Phase::Calm;
        let liars = seats.iter().filter(|it| lies(it)).count();
        let is_whole = liars == 0 && standings.iter().all(Option::is_some);
        let may_vouch = self.phase != Phase::Storm && machine.taint == Taint::Clean;
        match replica.standing() {
            // As the runbook says of a rescue's survivor that has rebooted, and has only missed the last blocks (R7).
            ValidatorState::Halted if may_vouch => {
                machine.validator()?.status().floor.is_rolled_back.then_some(Word::Current)
            }
            ValidatorState::InDoubt if may_vouch && !self.is_trying_short_musters() => {
                (!is_whole && count(ValidatorState::Active) < QUORUM + liars).then_some(Word::Current)
            }
            ValidatorState::Recovering if self.mix.has_many_old_disks && !replica.is_mustering() => {
                (count(ValidatorState::Recovering) + liars > FAULTS).then_some(Word::Muster)
            }
            _ => None,
        }
    }
}

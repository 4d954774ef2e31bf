//! R4: in each shard, liars and validators with a lost, old or damaged disk are at most two at any moment. With many
//! old disks they are at most four.

use crate::sim::machine::{Machine, Role, SPARE};
use crate::sim::world::World;
use consensus::Note;
use protocol::FAULTS;
use protocol::wire::{ConsensusMessage, PeerMessage, ValidatorState};
use std::collections::BTreeSet;
use validator::{Event, Output};

/// A harmed disk keeps its place in the budget until its rejoin is final and on disk. One that nobody notices keeps it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Taint {
    #[default]
    Clean,
    Harmed,
    Recovering,
    Rejoined,
}

impl Taint {
    pub fn restarted(&mut self) {
        if *self != Self::Clean {
            *self = Self::Harmed;
        }
    }

    /// R6: where there are reboots no harm goes unnoticed, so whoever is cleared and signs again remembers enough.
    pub fn follow(&mut self, output: &Output, has_reboots: bool, is_cleared: bool) {
        *self = match (*self, output) {
            (_, Output::Send(_, PeerMessage::Consensus(ConsensusMessage::SignedStatement(_))))
                if has_reboots && is_cleared =>
            {
                Self::Clean
            }
            (Self::Harmed, Output::Event(Event::Consensus(Note::ValidatorState(ValidatorState::Recovering)))) => {
                Self::Recovering
            }
            (Self::Recovering, Output::Event(Event::Consensus(Note::ValidatorState(ValidatorState::Active)))) => {
                Self::Rejoined
            }
            (Self::Rejoined, Output::Send(_, PeerMessage::Consensus(ConsensusMessage::SignedStatement(_))))
                if !has_reboots =>
            {
                Self::Clean
            }
            (unchanged, _) => unchanged,
        };
    }
}

impl World {
    /// Whether its shard's budget has room for this machine. Those who have left the shard still count. Nobody knows
    /// yet whose budget a spare standby would use, and operators vouch for the disks in a rescue (G5).
    pub fn may_be_faulty(&self, index: usize) -> bool {
        self.has_room_for(index, FAULTS)
    }

    pub fn has_room_for(&self, index: usize, most: usize) -> bool {
        let shard = self.machines[index].who.shard;
        let counts = |it: &&Machine| it.who.shard == shard && (it.who.machine == index || self.is_faulty(it));
        let faulty: BTreeSet<_> = self.machines.iter().filter(counts).map(|machine| machine.who.key).collect();
        faulty.len() <= most && shard != SPARE && self.storm.disaster.as_ref().is_none_or(|it| it.shard != shard)
    }

    pub fn is_faulty(&self, Machine { who, taint, .. }: &Machine) -> bool {
        who.role != Role::Honest || *taint != Taint::Clean || self.storm.kept_down.contains(&who.machine)
    }
}

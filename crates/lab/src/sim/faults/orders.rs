//! Faults that wait for one step of an order (G2, G3), and then hit one of the shards that have a part in it.

use super::{FAULTS, Fault, SLOW_FAULTS};
use crate::sim::checks::Seen;
use crate::sim::marks::Mark;
use crate::sim::mix::{ms, pick, span};
use crate::sim::network::{Class, Effect, Obstacle, Packet, Parties};
use crate::sim::world::World;
use protocol::wire::{ConsensusMessage, PeerMessage, Relay};
use protocol::{Change, Entry, ShardId, Slice, StreamEntry};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Order,
    Parcels,
    Confirmation,
    NewRoutes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// Or whichever shard has been given the order.
    OldOwner,
    NewOwner,
    Governance,
}

#[derive(Clone, Copy)]
pub struct OrderAmbush {
    pub step: Step,
    /// Whether it waits for the block that takes the step in, and not for the slice that brings it.
    pub in_block: bool,
    pub part: Part,
    /// It hits the leader first.
    pub fault: &'static Fault,
}

impl Step {
    pub const ALL: [Self; 4] = [Self::Order, Self::Parcels, Self::Confirmation, Self::NewRoutes];

    fn of(entry: &StreamEntry) -> Option<Self> {
        match entry {
            StreamEntry::Order(_) => Some(Self::Order),
            StreamEntry::Parcel(_) => Some(Self::Parcels),
            StreamEntry::Confirmation(_) => entry.is_urgent().then_some(Self::Confirmation),
            StreamEntry::Change(change) if matches!(**change, Change::Routes(_)) => Some(Self::NewRoutes),
            StreamEntry::Change(_) | StreamEntry::Credit(_) => None,
        }
    }
}

impl Part {
    pub const ALL: [Self; 3] = [Self::OldOwner, Self::NewOwner, Self::Governance];
}

impl Fault {
    pub fn named(name: &str) -> &'static Self {
        FAULTS
            .iter()
            .chain(SLOW_FAULTS)
            .chain(super::HOST_FAULTS)
            .find(|fault| fault.name == name)
            .expect("it is listed")
    }
}

impl World {
    pub fn lay_ambush(&mut self) {
        let rng = &mut self.rng;
        if rng.u8(..100) < self.mix.government.ambushed_percent {
            let any = rng.choice(&self.mix.faults).map_or("pause", |fault| fault.name);
            let fault = Fault::named(pick(rng, &["kill", "black_out_shard", any]));
            let (step, in_block, part) = (pick(rng, &Step::ALL), rng.bool(), pick(rng, &Part::ALL));
            self.storm.order_ambushes.push(OrderAmbush { step, in_block, part, fault });
        }
    }

    /// A shard that has no part in a move hears nothing from governance for a while, and its credits are held up. So
    /// they are routed to an owner of several moves ago.
    pub fn keep_in_the_dark(&mut self, bystander: ShardId) {
        let members = |shard| Parties::machines(self.members(shard).map(|machine| machine.who.machine));
        let (ours, now) = (members(bystander), self.now());
        let (class, until) = (Some(Class::Relay), now + span(&mut self.rng, ms(500), ms(2000)));
        self.trace.fault(now, format_args!("slices to and from {bystander:?} are held until {until:?}"));
        self.checks.observe(Seen::Struck(bystander));
        for (from, to) in [(ours, Parties::ALL), (Parties::ALL, ours)] {
            self.network.obstruct(Obstacle { from, to, class, effect: Effect::Hold, until }, now);
        }
    }

    pub fn spring_order_ambush(&mut self, packet: &Packet) {
        match packet {
            _ if self.storm.order_ambushes.is_empty() => {}
            Packet::Peer { message: PeerMessage::Relay(Relay::Slice(slice)), .. } => self.watch_slice(slice, false),
            Packet::Peer { message: PeerMessage::Consensus(ConsensusMessage::Proposal(proposal)), .. } => {
                for entry in &proposal.block.body.entries {
                    if let Entry::Slice(slice) = entry {
                        self.watch_slice(slice, true);
                    }
                }
            }
            _ => {}
        }
    }

    fn watch_slice(&mut self, slice: &Slice, in_block: bool) {
        for entry in &slice.entries {
            if let StreamEntry::Order(order) = entry {
                let to = order.step().map_or(slice.link.peer, |(_, to)| to);
                self.storm.last_order = Some((slice.link.peer, to));
            }
            let is_due = |it: &OrderAmbush| (Some(it.step), it.in_block) == (Step::of(entry), in_block);
            let due = self.storm.order_ambushes.iter().position(is_due);
            let Some((at, (from, to))) = due.zip(self.storm.last_order) else { continue };
            let OrderAmbush { step, part, fault, .. } = self.storm.order_ambushes.swap_remove(at);
            let shard = match part {
                Part::OldOwner => from,
                Part::NewOwner => to,
                Part::Governance => ShardId::GOVERNANCE,
            };
            let delay = self.within_a_round();
            self.later_in_storm(delay, move |world| {
                let Some(leader) = world.after_leader(shard, 0) else { return };
                world.checks.marks.mark(Mark::StruckWithParcelsOut, step == Step::Parcels);
                world.strike(fault, leader);
            });
        }
    }
}

//! Links as TCP makes them: in order, and without loss unless they are cut.

use crate::sim::network::{Packet, Party};
use crate::sim::world::World;
use crate::workload::{self, Sites};
use protocol::{Moment, SEATS, codec};
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

const MAX_JITTER_US: u64 = 400;

pub struct Wires {
    sites: Sites,
    /// By machine.
    pub conditions: Vec<Conditions>,
    /// When the last packet of each link left, and when it arrives.
    last: HashMap<(Party, Party), (Moment, Moment)>,
}

/// The lab's faults of one validator's network.
#[derive(Clone, Default)]
pub struct Conditions {
    pub delay: Duration,
    /// Zero for no limit.
    pub kbit_per_s: u64,
    pub sent_until: Moment,
    pub isolated: bool,
    pub cut_from: BTreeSet<usize>,
    pub gagged: bool,
    /// Gagged, and it has shown a client a fast certificate.
    pub is_mute: bool,
}

impl Conditions {
    pub fn heal(&mut self) {
        (self.isolated, self.cut_from, self.gagged, self.is_mute) = Default::default();
    }

    fn reaches(&self, other: Party) -> bool {
        !self.isolated && !matches!(other, Party::Machine(it) if self.cut_from.contains(&it))
    }

    /// When the last byte is on the wire.
    fn send(&mut self, packet: &Packet, ready: Moment) -> Moment {
        if self.kbit_per_s == 0 {
            return ready;
        }
        let bytes = match packet {
            Packet::Peer { message, .. } => codec::encoded_len(message),
            Packet::Reply(_, reply) => codec::encoded_len(reply),
            _ => 0,
        };
        self.sent_until = self.sent_until.max(ready) + Duration::from_micros(bytes as u64 * 8000 / self.kbit_per_s);
        self.sent_until
    }
}

impl Wires {
    pub fn new(sites: Sites, world: &World) -> Self {
        Self { sites, conditions: vec![Conditions::default(); world.machines.len()], last: HashMap::new() }
    }

    fn passes(&self, from: Party, to: Party) -> bool {
        let reaches = |one, other| !matches!(one, Party::Machine(it) if !self.conditions[it].reaches(other));
        let is_mute = matches!((from, to), (Party::Machine(it), Party::Machine(_)) if self.conditions[it].is_mute);
        reaches(from, to) && reaches(to, from) && !is_mute
    }
}

impl World {
    /// None if the link is cut.
    pub fn exact_arrival(&mut self, from: Party, to: Party, packet: &Packet) -> Option<Moment> {
        let (now, one_way, jitter) = (self.now(), self.one_way(from, to), self.rng.u64(..MAX_JITTER_US));
        let super::Timed { wires, processors, .. } = self.timed();
        if !wires.passes(from, to) {
            return None;
        }
        let (ready, sent) = match from {
            Party::Machine(machine) => {
                let (ready, conditions) = (now.max(processors.busy_until(machine)), &mut wires.conditions[machine]);
                (ready, conditions.send(packet, ready) + conditions.delay)
            }
            Party::Gate(_) => (now, now),
        };
        let (last_ready, arrival) = wires.last.entry((from, to)).or_default();
        let is_new = std::mem::replace(last_ready, ready) != ready;
        *arrival = (*arrival).max(sent + one_way + Duration::from_micros(if is_new { jitter } else { 0 }));
        let arrival = *arrival;
        if let Some(counts) = self.counts().filter(|_| is_new) {
            *match (from, to) {
                (Party::Machine(_), Party::Machine(_)) => &mut counts.packets_between_validators,
                (Party::Machine(_), Party::Gate(_)) => &mut counts.packets_to_gateways,
                (Party::Gate(_), _) => &mut counts.packets_from_gateways,
            } += 1;
        }
        Some(arrival)
    }

    fn one_way(&self, from: Party, to: Party) -> Duration {
        let place = |party| match party {
            Party::Gate(gate) => workload::Party::Gate(gate),
            Party::Machine(machine) => match self.machines[machine].who.seat {
                Some(seat) => workload::Party::Seat(seat),
                None => workload::Party::Standby(machine - (self.mix.shards + 1) * SEATS),
            },
        };
        self.timed.as_ref().expect("the run is timed").wires.sites.one_way(place(from), place(to))
    }
}

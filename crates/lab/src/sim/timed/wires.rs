//! Links as TCP makes them: in order, and without loss unless they are cut.

use crate::sim::agenda::Event;
use crate::sim::network::{Packet, Party};
use crate::sim::world::World;
use crate::workload::{self, Sites};
use protocol::{Moment, SEATS};
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

const MAX_JITTER_US: u64 = 400;

pub struct Wires {
    sites: Sites,
    /// The mean of a further delay of each packet, which is exponential.
    noise: Duration,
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
    /// What waits behind that limit. The first is being sent.
    backlog: VecDeque<(Party, Box<Packet>)>,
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

    fn time_to_send(&self, packet: &Packet) -> Duration {
        Duration::from_micros((packet.bytes() as u64 * 8000).checked_div(self.kbit_per_s).unwrap_or(0))
    }
}

impl Wires {
    pub fn new(sites: Sites, noise: Duration, world: &World) -> Self {
        Self { sites, noise, conditions: vec![Conditions::default(); world.machines.len()], last: HashMap::new() }
    }

    fn passes(&self, from: Party, to: Party) -> bool {
        let reaches = |one, other| !matches!(one, Party::Machine(it) if !self.conditions[it].reaches(other));
        let is_mute = matches!((from, to), (Party::Machine(it), Party::Machine(_)) if self.conditions[it].is_mute);
        reaches(from, to) && reaches(to, from) && !is_mute
    }
}

impl World {
    pub fn transmit_exactly(&mut self, from: Party, to: Party, packet: Box<Packet>) {
        if let Party::Machine(machine) = from
            && let conditions = &mut self.timed().wires.conditions[machine]
            && (conditions.kbit_per_s > 0 || !conditions.backlog.is_empty())
        {
            conditions.backlog.push_back((to, packet));
            if conditions.backlog.len() == 1 {
                self.send_backlog(machine);
            }
        } else {
            self.put_on_wire(from, to, packet);
        }
    }

    /// One packet at a time, so that the rest goes at once when the limit is lifted.
    fn send_backlog(&mut self, machine: usize) {
        let conditions = &self.timed().wires.conditions[machine];
        let Some(takes) = conditions.backlog.front().map(|(_, packet)| conditions.time_to_send(packet)) else { return };
        self.agenda.after(takes, move |world| {
            if let Some((to, packet)) = world.timed().wires.conditions[machine].backlog.pop_front() {
                world.put_on_wire(Party::Machine(machine), to, packet);
                world.send_backlog(machine);
            }
        });
    }

    fn put_on_wire(&mut self, from: Party, to: Party, packet: Box<Packet>) {
        if let Some(at) = self.exact_arrival(from, to) {
            self.agenda.plan(at, Event::Arrival { from, to, packet });
        }
    }

    /// None if the link is cut.
    fn exact_arrival(&mut self, from: Party, to: Party) -> Option<Moment> {
        let (now, one_way, jitter) = (self.now(), self.one_way(from, to), self.jitter_us());
        let super::Timed { wires, processors, .. } = self.timed();
        if !wires.passes(from, to) {
            return None;
        }
        let (ready, sent) = match from {
            Party::Machine(machine) => {
                let ready = now.max(processors.busy_until(machine));
                (ready, ready + wires.conditions[machine].delay)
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

    fn jitter_us(&mut self) -> u64 {
        let noise = self.timed().wires.noise;
        let noise = if noise.is_zero() { noise } else { noise.mul_f64((1.0 - self.rng.f64()).ln().abs()) };
        self.rng.u64(..MAX_JITTER_US) + noise.as_micros() as u64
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

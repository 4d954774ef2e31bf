//! The shell around a client's session: its connections and its timer.

use super::agenda::Alarm;
use super::machine::Role;
use super::memo::Memo;
use super::mix::ms;
use super::network::{Packet, Party};
use super::world::World;
use client::{Done, OpId, Operation, Output, Session};
use protocol::wire::MAX_REQUEST_BYTES;
use protocol::{Genesis, Moment, Now, PublicKey, SignedCommand};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use validator::ClientId;

const DIAL_PATIENCE: Duration = ms(1000);
/// As in the client's shell, the pause doubles with each failure.
const FIRST_REDIAL_PAUSE: Duration = ms(10);
const MAX_REDIAL_PAUSE: Duration = ms(500);

pub struct Gate {
    pub session: Session,
    /// Those that are under way.
    pub commands: BTreeMap<OpId, SignedCommand>,
    /// On the virtual clock: when it has checked all that it was sent.
    pub busy_until: Moment,
    links: BTreeMap<PublicKey, Link>,
    redial_pauses: BTreeMap<PublicKey, Duration>,
    dials: u64,
    alarm: Alarm,
}

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Down,
    Dialling(ClientId),
    Up(ClientId),
}

impl Gate {
    pub fn new(genesis: &Genesis, verifier: Arc<Memo>, options: client::Options) -> Self {
        Self {
            session: Session::new(genesis, options, verifier),
            commands: BTreeMap::new(),
            busy_until: Moment(0),
            links: BTreeMap::new(),
            redial_pauses: BTreeMap::new(),
            dials: 0,
            alarm: Alarm::default(),
        }
    }
}

impl World {
    fn gate_clocks(&self) -> Now {
        Now { moment: self.now(), time: self.time() }
    }

    pub fn operate(&mut self, gate: usize, operation: Operation, patience: Duration) -> OpId {
        let now = self.gate_clocks();
        let op = self.gates[gate].session.start(operation, patience, now);
        self.set_gate_alarm(gate);
        op
    }

    pub fn reach_gate(&mut self, index: usize, machine: usize, packet: Packet) {
        let (key, now, gate) = (self.machines[machine].who.key, self.gate_clocks(), &mut self.gates[index]);
        let Some(&(Link::Dialling(current) | Link::Up(current))) = gate.links.get(&key) else { return };
        match packet {
            // A validator's first word, on who leads, also tells that the dial has succeeded.
            Packet::Reply(client, reply) if client == current => {
                if gate.links.insert(key, Link::Up(client)) != Some(Link::Up(client)) {
                    gate.redial_pauses.remove(&key);
                    gate.session.handle_link_up(key, now);
                }
                let checks = self.verifier.checks();
                gate.session.handle_reply(key, reply, now);
                self.charge_gate(index, checks);
                self.set_gate_alarm(index);
            }
            Packet::HangUp(client) if client == current => self.lose_link(index, key),
            _ => {}
        }
    }

    fn dial(&mut self, index: usize, key: PublicKey) {
        let gate = &mut self.gates[index];
        gate.dials += 1;
        let client = ClientId(gate.dials * self.mix.gates as u64 + index as u64);
        gate.links.insert(key, Link::Dialling(client));
        self.transmit_to_key(Party::Gate(index), &key, Packet::Dial(client));
        self.agenda.after(DIAL_PATIENCE, move |world| {
            if world.gates[index].links.get(&key) == Some(&Link::Dialling(client)) {
                world.transmit_to_key(Party::Gate(index), &key, Packet::HangUp(client));
                world.lose_link(index, key);
            }
        });
    }

    fn lose_link(&mut self, index: usize, key: PublicKey) {
        let now = self.gate_clocks();
        self.gates[index].links.insert(key, Link::Down);
        self.gates[index].session.handle_link_down(key, now);
        self.set_gate_alarm(index);
        let next_pause = self.gates[index].redial_pauses.entry(key).or_insert(FIRST_REDIAL_PAUSE);
        let pause = std::mem::replace(next_pause, MAX_REDIAL_PAUSE.min(*next_pause * 2));
        self.agenda.after(pause, move |world| {
            if world.gates[index].links.get(&key) == Some(&Link::Down) {
                world.dial(index, key);
            }
        });
    }

    fn set_gate_alarm(&mut self, index: usize) {
        let gate = &mut self.gates[index];
        gate.alarm.set(gate.session.deadline(), Party::Gate(index), &mut self.agenda);
    }

    pub fn wake_gate(&mut self, index: usize) {
        let (from, now) = (Party::Gate(index), self.gate_clocks());
        if !self.gates[index].alarm.rings(now.moment) {
            return;
        }
        let checks = self.verifier.checks();
        let outputs = self.gates[index].session.poll(now);
        self.charge_gate(index, checks);
        if self.gates[index].session.deadline() <= now.moment {
            self.checks.fail("deadlines", format!("gate {index} is due again as soon as it has been polled"));
        }
        for output in outputs {
            match output {
                Output::Connect(member) => self.dial(index, member.key),
                Output::Disconnect(key) => {
                    if let Some(Link::Dialling(client) | Link::Up(client)) = self.gates[index].links.remove(&key) {
                        self.transmit_to_key(from, &key, Packet::HangUp(client));
                    }
                }
                Output::Send(key, request) => {
                    if let Some(&Link::Up(client)) = self.gates[index].links.get(&key)
                        && let Some(request) = self.frame(Role::Honest, &request, MAX_REQUEST_BYTES)
                    {
                        self.transmit_to_key(from, &key, Packet::Request(client, request));
                    }
                }
                Output::Done(op, Done::Govern(answer)) => {
                    let signed = self.gates[index].commands.remove(&op).expect("an operation ends once");
                    self.hear_of_command(index, signed, answer);
                }
                // R8: operators give their leave again while it is needed.
                Output::Done(_, Done::Ask(_)) => {}
                Output::Done(op, done) if self.timed.is_some() => self.time_answer(index, op, done),
                Output::Done(op, done) => self.hear_answer(index, op, done),
            }
        }
        self.set_gate_alarm(index);
    }
}

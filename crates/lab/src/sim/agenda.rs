//! The true time, and all that is yet to happen. Events of one moment happen in the order in which they were planned.

use super::network::{Packet, Party};
use super::world::World;
use protocol::Moment;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub enum Event {
    Arrival { from: Party, to: Party, packet: Box<Packet> },
    Wake(Party),
    Call(Box<dyn FnOnce(&mut World)>),
}

#[derive(Default)]
pub struct Agenda {
    now: Moment,
    planned: u64,
    /// When each event is due, its number, and its slot.
    queue: BinaryHeap<Reverse<(Moment, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free_slots: Vec<usize>,
}

impl Agenda {
    pub fn now(&self) -> Moment {
        self.now
    }

    pub fn plan(&mut self, at: Moment, event: Event) {
        self.planned += 1;
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.queue.push(Reverse((at.max(self.now), self.planned, slot)));
    }

    pub fn after(&mut self, delay: Duration, call: impl FnOnce(&mut World) + 'static) {
        self.plan(self.now + delay, Event::Call(Box::new(call)));
    }

    pub fn next(&mut self) -> Option<Event> {
        let Reverse((at, _, slot)) = self.queue.pop()?;
        self.now = at;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}

/// When a party is next woken. Most deadlines only move later, so an early alarm is left to ring.
#[derive(Default)]
pub struct Alarm(Option<Moment>);

impl Alarm {
    pub fn set(&mut self, at: Moment, party: Party, agenda: &mut Agenda) {
        let at = at.max(agenda.now());
        if at < self.0.unwrap_or(Moment::NEVER) {
            self.0 = Some(at);
            agenda.plan(at, Event::Wake(party));
        }
    }

    /// False for a wake-up that an earlier one has replaced.
    pub fn rings(&mut self, now: Moment) -> bool {
        self.0.take_if(|at| *at <= now).is_some()
    }
}

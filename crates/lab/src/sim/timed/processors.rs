//! What a validator's turn and its sync cost, and the queue for the processors that validators share.
//!
//! The prices are those of a Xeon with IFMA, rounded: see `journal/decisions/virtual-clock.md`. They know no message of the
//! protocol. Executing a block is paid for by the bytes that it adds to the log.

use crate::sim::world::World;
use flow::tuning::QUEUE_SAMPLE_INTERVAL;
use protocol::{Moment, PublicKey};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use validator::{Input, Output};

const TURN: Duration = Duration::from_micros(20);
/// At each end. All that one turn sends to one party is one packet.
const PACKET: Duration = Duration::from_micros(10);
pub const SIGNATURE_CHECK: Duration = Duration::from_micros(10);
const BYTE_WRITTEN: Duration = Duration::from_nanos(60);

pub struct Processors {
    /// None if every validator has one of its own.
    idle: Option<u16>,
    queue: VecDeque<usize>,
    /// Whose wait in the queue has just ended.
    granted: Option<usize>,
    /// By machine.
    busy_until: Vec<Moment>,
    waits: Vec<Waits>,
}

/// One machine's waits in the queue, since its validator was last told of them.
#[derive(Clone, Default)]
struct Waits {
    began: Option<Moment>,
    total: Duration,
    turns: u32,
    due: Moment,
}

impl Processors {
    pub fn new(shared: Option<u16>, machines: usize) -> Self {
        let (busy_until, waits) = (vec![Moment(0); machines], vec![Waits::default(); machines]);
        Self { idle: shared, queue: VecDeque::new(), granted: None, busy_until, waits }
    }

    pub fn busy_until(&self, machine: usize) -> Moment {
        self.busy_until[machine]
    }
}

/// A turn that has begun.
pub struct Turn {
    packets_in: usize,
    checks_before: u64,
}

impl World {
    /// Whether the machine may run now. If not, it is woken when it may.
    pub fn claim_processor(&mut self, machine: usize) -> bool {
        let now = self.now();
        let Some(Processors { idle: Some(idle), queue, granted, waits, .. }) =
            self.timed.as_mut().map(|it| &mut it.processors)
        else {
            return true;
        };
        if granted.take_if(|it| *it == machine).is_some() || *idle > 0 {
            *idle -= 1;
            return true;
        }
        if !queue.contains(&machine) {
            queue.push_back(machine);
            waits[machine].began = Some(now);
        }
        false
    }

    /// What the node's loop tells its validator as a turn begins.
    pub fn time_queued(&mut self, machine: usize) -> Option<Input> {
        let now = self.now();
        let waits = &mut self.timed.as_mut().filter(|it| it.processors.idle.is_some())?.processors.waits[machine];
        waits.total += waits.began.take().map_or(Duration::ZERO, |began| now.since(began));
        waits.turns += 1;
        (now >= waits.due).then(|| {
            let told = std::mem::replace(waits, Waits { due: now + QUEUE_SAMPLE_INTERVAL, ..Waits::default() });
            Input::Queued(told.total / told.turns)
        })
    }

    /// Returns when the machine's turns end.
    pub fn release_processor(&mut self, machine: usize) -> Moment {
        let Some(processors) = self.timed.as_ref().map(|it| &it.processors) else { return Moment(0) };
        let until = processors.busy_until[machine];
        if processors.idle.is_some() {
            self.agenda.after(until.since(self.now()), Self::free_processor);
        }
        until
    }

    fn free_processor(&mut self) {
        self.timed().processors.idle.iter_mut().for_each(|idle| *idle += 1);
        while self.timed().processors.idle > Some(0)
            && let Some(next) = self.timed().processors.queue.pop_front()
        {
            self.timed().processors.granted = Some(next);
            self.run_machine(next);
            self.timed().processors.granted = None;
        }
    }

    pub fn begin_turn(&self, inputs: &[Input]) -> Option<Turn> {
        self.timed.as_ref()?;
        let (mut peers, mut clients) = (BTreeSet::new(), BTreeSet::new());
        for input in inputs {
            match input {
                Input::Message(peer, _) => drop(peers.insert(peer)),
                Input::Request(client, _) => drop(clients.insert(client)),
                _ => {}
            }
        }
        Some(Turn { packets_in: peers.len() + clients.len(), checks_before: self.verifier.checks() })
    }

    /// The outputs leave once the turn is paid for.
    pub fn end_turn(&mut self, machine: usize, turn: Turn, outputs: &[Output]) {
        let (mut peers, mut clients, mut written) = (BTreeSet::<PublicKey>::new(), BTreeSet::new(), 0);
        for output in outputs {
            match output {
                Output::Send(to, _) => peers.extend(to.iter().copied()),
                Output::Reply(client, _) => drop(clients.insert(client)),
                Output::Write(_, records) => written += records.iter().map(|it| it.bytes.len()).sum::<usize>(),
                _ => {}
            }
        }
        let (checks, packets) =
            (self.verifier.checks() - turn.checks_before, turn.packets_in + peers.len() + clients.len());
        let cost = TURN + PACKET * packets as u32 + SIGNATURE_CHECK * checks as u32 + BYTE_WRITTEN * written as u32;
        let now = self.now();
        let busy_until = &mut self.timed().processors.busy_until[machine];
        *busy_until = now.max(*busy_until) + cost;
        if let Some(counts) = self.counts() {
            counts.turns += 1;
            counts.validator_checks += checks;
            counts.validator_time += cost;
        }
        self.watch_outputs(machine, outputs);
    }

    /// How long a batch takes that begins as the turn ends. None unless the run is timed.
    pub fn exact_sync(&mut self, machine: usize) -> Option<Duration> {
        let timed = self.timed.as_ref()?;
        let sync = timed.sync.mul_f64(0.75 + self.rng.f64() / 2.0) + timed.script.slow_disk(machine);
        let delay = timed.processors.busy_until[machine].since(self.now()) + sync;
        self.counts().into_iter().for_each(|counts| counts.syncs += 1);
        let (now, process) = (self.now(), self.machines[machine].process.as_mut()?);
        let lent_until = if delay < node::STUCK_SYNC { Moment::NEVER } else { now + node::STUCK_SYNC };
        process.sync_lent_until = if process.syncs.are_slow() { lent_until } else { Moment(0) };
        process.syncs.record(sync);
        Some(delay)
    }
}

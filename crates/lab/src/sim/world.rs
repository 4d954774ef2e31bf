//! Everything in one seed's run, and the loop that moves it on by one event at a time.

use super::Run;
use super::agenda::{Agenda, Event};
use super::cast::Cast;
use super::checks::Checks;
use super::faults::Storm;
use super::gate::Gate;
use super::machine::{Machine, Role};
use super::memo::Memo;
use super::mix::Mix;
use super::network::{Network, Packet, Parties, Party};
use super::operators::Operators;
use super::recovery::Phase;
use super::riders::Riders;
use super::rush::Rush;
use super::service::Service;
use super::timed::Timed;
use super::trace::{Detail, Trace};
use fastrand::Rng;
use protocol::{Directory, Moment, PublicKey, ShardId, Time};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// Several times what the largest mix needs, so more means that messages are answering each other without end.
const MAX_STEPS: u64 = 20_000_000;

pub struct World {
    pub mix: Mix,
    pub cast: Rc<Cast>,
    pub rng: Rng,
    pub verifier: Arc<Memo>,
    pub agenda: Agenda,
    /// The calendar's time when the agenda's was zero. It can leap forward.
    pub calendar: Time,
    pub network: Network,
    pub machines: Vec<Machine>,
    /// The machines that hold each key: two for twins.
    pub holders: BTreeMap<PublicKey, Vec<usize>>,
    pub gates: Vec<Gate>,
    pub riders: Riders,
    pub operators: Operators,
    pub storm: Storm,
    pub phase: Phase,
    pub service: Service,
    pub rush: Rush,
    pub longest_recovery: Duration,
    pub checks: Checks,
    pub trace: Trace,
    /// On the virtual clock, it takes the place of the storm, the riders and the drawn delays.
    pub timed: Option<Box<Timed>>,
}

impl World {
    pub fn new(mix: Mix, detail: Detail) -> Self {
        let cast = Cast::of(mix.shards, &mix.government);
        Self::with_cast(mix, cast, detail)
    }

    pub fn with_cast(mix: Mix, cast: Rc<Cast>, detail: Detail) -> Self {
        let (verifier, mut rng) = (Arc::<Memo>::default(), Rng::with_seed(mix.seed));
        let machines = Machine::all(&mix, &cast.genesis);
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        machines.iter().for_each(|machine| holders.entry(machine.who.key).or_default().push(machine.who.machine));
        let mut options = |nth| {
            let usual = if nth == 1 { client::Options::of_gateway() } else { client::Options::default() };
            client::Options { verify_each: rng.bool(), check_signatures: rng.bool(), ..usual }
        };
        let gates = (0..mix.gates).map(|nth| Gate::new(&cast.genesis, verifier.clone(), options(nth))).collect();
        let rushing = machines.iter().filter(|it| mix.liars_rush && it.who.role == Role::Liar);
        Self {
            agenda: Agenda::default(),
            calendar: cast.genesis.time,
            network: Network::new(mix.one_way, Parties::machines(rushing.map(|it| it.who.machine))),
            riders: Riders::new(&cast, &mix),
            operators: Operators::default(),
            storm: Storm::default(),
            phase: Phase::Storm,
            service: Service::default(),
            rush: Rush::default(),
            longest_recovery: Duration::ZERO,
            checks: Checks::new(&cast, &machines, verifier.clone()),
            trace: Trace::new(detail, &mix, &machines),
            timed: None,
            mix,
            cast,
            rng,
            verifier,
            machines,
            holders,
            gates,
        }
    }

    pub fn play(self) -> Run {
        self.play_watched(|_| ())
    }

    /// Calls `watch` after every step.
    pub fn play_watched(mut self, mut watch: impl FnMut(&mut Self)) -> Run {
        (0..self.machines.len()).for_each(|machine| self.start(machine));
        self.begin_storm();
        self.keep_tapping();
        if self.mix.has_many_rows {
            self.agenda.after(self.mix.government.upgrade.unwrap_or_default(), Self::fill_with_rows);
        }
        self.keep_commanding();
        self.mix.government.upgrade.into_iter().for_each(|at| self.agenda.after(at, Self::keep_upgrading));
        self.keep_vouching(Vec::new());
        self.agenda.after(self.mix.storm, Self::begin_lull);
        let (mut steps, mut fingerprint) = (0, DefaultHasher::new());
        while self.phase != Phase::Over && self.checks.violation.is_none() {
            let event = self.agenda.next().expect("the end of each phase is planned");
            self.now().hash(&mut fingerprint);
            self.step(event);
            watch(&mut self);
            steps += 1;
            if steps > MAX_STEPS {
                self.checks.fail("progress", format!("the run has not ended after {MAX_STEPS} steps"));
            }
        }
        self.checks.marks.read_books(&self.checks.truth);
        let truth = &self.checks.truth;
        let all = || truth.governance.directory().committees.iter().map(|committee| committee.shard());
        all().for_each(|shard| truth.log(shard).hash(&mut fingerprint));
        Run {
            steps,
            simulated: self.now().since(Moment(0)),
            faults: self.storm.faults,
            blocks: all().map(|shard| truth.log(shard).len() as u64 - 1).sum(),
            transfers: truth.books.fates().len() as u64,
            recovery: self.longest_recovery,
            fingerprint: fingerprint.finish(),
            marks: self.checks.marks.reached,
            violation: self.checks.violation,
        }
    }

    pub fn step(&mut self, event: Event) {
        match event {
            Event::Arrival { from, to, packet } => {
                self.trace.packet(self.now(), from, to, &packet);
                match (from, to) {
                    (_, Party::Machine(machine)) => self.reach_machine(machine, from, *packet),
                    (Party::Machine(machine), Party::Gate(gate)) => self.reach_gate(gate, machine, *packet),
                    (Party::Gate(_), Party::Gate(_)) => unreachable!("gates do not talk to each other"),
                }
            }
            Event::Wake(Party::Machine(machine)) => self.wake_machine(machine),
            Event::Wake(Party::Gate(gate)) => self.wake_gate(gate),
            Event::Call(call) => call(self),
        }
    }

    pub fn now(&self) -> Moment {
        self.agenda.now()
    }

    /// What a correct clock shows.
    pub fn time(&self) -> Time {
        Time(self.calendar.0 + self.now().0)
    }

    /// The newest that is final.
    pub fn directory(&self) -> &Directory {
        self.checks.truth.governance.directory()
    }

    /// Those that are not retired, governance first.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.directory().shards().collect::<Vec<_>>().into_iter()
    }

    /// Seated or following, but neither retired nor destroyed.
    pub fn members(&self, shard: ShardId) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(move |machine| machine.who.shard == shard && machine.is_in_service())
    }

    pub fn transmit(&mut self, from: Party, to: Party, packet: Packet) {
        let (class, packet) = (packet.class(), Box::new(packet));
        self.spring_ambush(from, class);
        self.spring_order_ambush(&packet);
        if self.timed.is_some() {
            return self.transmit_exactly(from, to, packet);
        }
        let [first, echo] = self.network.arrivals(from, to, &packet, self.agenda.now(), &mut self.rng);
        if let Some(at) = echo {
            self.agenda.plan(at, Event::Arrival { from, to, packet: packet.clone() });
        }
        if let Some(at) = first {
            self.agenda.plan(at, Event::Arrival { from, to, packet });
        }
    }

    pub fn transmit_to_key(&mut self, from: Party, to: &PublicKey, packet: Packet) {
        let holders = self.holders.get(to).map_or([None; 2], |all| [all.first().copied(), all.get(1).copied()]);
        if let Some(twin) = holders[1] {
            self.transmit(from, Party::Machine(twin), packet.clone());
        }
        if let Some(machine) = holders[0] {
            self.transmit(from, Party::Machine(machine), packet);
        }
    }
}

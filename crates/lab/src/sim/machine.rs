//! One validator's machine, and the shell around its process: what the node does in its loop.

use super::agenda::Alarm;
use super::cast::standby;
use super::checks::Seen;
use super::faults::{Flipped, Milestone, Taint};
use super::links::Links;
use super::mix::{Mix, ms};
use super::network::Party;
use super::storage::Storage;
use super::world::World;
use crate::lie::{Liar, Memory};
use crate::workload::Lie;
use node::Bookmark;
use protocol::wire::ValidatorState;
use protocol::{Genesis, Moment, Now, PublicKey, Seat, SecretKey, ShardId, Time, fixtures};
use std::time::Duration;
use store::MemoryDisk;
use validator::{Acquaintances, Config, Core, Event, Input, Output, Setup, Validator};

/// As in the node's loop.
const MIN_REST: Duration = ms(1);

/// The standbys that follow no shard yet count as one of their own, so that faults hit them too.
pub const SPARE: ShardId = ShardId(u16::MAX - 1);

#[derive(Clone, Copy, Debug)]
pub struct Who {
    pub machine: usize,
    pub shard: ShardId,
    /// In the genesis. None if it began as a standby.
    pub seat: Option<Seat>,
    pub key: PublicKey,
    pub role: Role,
}

/// It holds for the whole run, since what a liar has signed stays signed when it stops lying.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Honest,
    Liar,
    Twin,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fate {
    #[default]
    InService,
    Retired,
    Destroyed,
}

pub struct Machine {
    pub who: Who,
    pub key: SecretKey,
    pub lie: Option<Lie>,
    /// A liar's, while its process is down.
    memory: Memory,
    pub disk: MemoryDisk,
    /// R5: while its process is down.
    pub bookmark: Bookmark,
    /// Whether it has the file of opening balances. Without it, a validator can start only from a snapshot.
    pub has_opening: bool,
    /// The file beside its key.
    pub acquaintances: Acquaintances,
    pub backup: Option<(MemoryDisk, Acquaintances)>,
    pub taint: Taint,
    pub flipped: Flipped,
    pub fate: Fate,
    /// How many microseconds its calendar is ahead.
    pub skew: i64,
    /// A machine with power refuses dials while its process is down. One without says nothing.
    pub has_power: bool,
    /// How often its process has been started.
    pub life: u32,
    pub process: Option<Process>,
    alarm: Alarm,
}

pub struct Process {
    pub core: Liar,
    pub storage: Storage,
    pub paused: bool,
    pub syncs: node::SyncTimes,
    /// Until when the node would leave its latest sync to another thread, and go on. Never, unless the run is timed.
    pub sync_lent_until: Moment,
    /// The true time at which its stopwatch showed zero.
    began: Moment,
    inbox: Vec<Input>,
    /// Until when it lets inputs gather, since its core has said that it can.
    rests_until: Moment,
    busy_until: Moment,
    pub links: Links,
}

impl Machine {
    pub fn all(mix: &Mix, genesis: &Genesis) -> Vec<Self> {
        let mut machines = Vec::new();
        for (shard, seat) in genesis.directory.shards().flat_map(|shard| Seat::all().map(move |seat| (shard, seat))) {
            let roles: &[Role] = match mix.traitors.iter().find(|it| (it.shard, it.seat) == (shard, seat)) {
                None => &[Role::Honest],
                Some(traitor) if traitor.twins => &[Role::Twin; 2],
                Some(_) => &[Role::Liar],
            };
            for &role in roles {
                let key = fixtures::validator_key(shard, seat);
                machines.push(Self::new(
                    Who { machine: machines.len(), shard, seat: Some(seat), key: key.public(), role },
                    key,
                    mix,
                ));
            }
        }
        for number in 0..genesis.directory.standbys.len() {
            machines.push(Self::spare(machines.len(), standby(number).0, mix));
        }
        machines
    }

    fn spare(machine: usize, key: SecretKey, mix: &Mix) -> Self {
        Self::new(Who { machine, shard: SPARE, seat: None, key: key.public(), role: Role::Honest }, key, mix)
    }

    pub fn is_in_service(&self) -> bool {
        self.fate == Fate::InService
    }

    fn new(who: Who, key: SecretKey, mix: &Mix) -> Self {
        let (disk, bookmark) = Storage::new_disk(&mix.store);
        let (lie, memory, backup, taint, fate, process, alarm) = Default::default();
        Self {
            who,
            key,
            lie,
            memory,
            disk,
            bookmark,
            has_opening: true,
            acquaintances: Acquaintances::default(),
            backup,
            taint,
            flipped: Flipped::default(),
            fate,
            skew: 0,
            has_power: true,
            life: 0,
            process,
            alarm,
        }
    }

    pub fn back_up(&mut self) {
        self.backup = Some((self.disk.copy(), self.acquaintances.clone()));
    }

    /// Whether what befalls its disk now befalls the file beside its key too. It takes no draw.
    pub fn is_whole_folder_hit(&self) -> bool {
        (self.who.machine + self.life as usize).is_multiple_of(3)
    }

    pub fn validator(&self) -> Option<&Validator> {
        self.process.as_ref().map(|process| process.core.validator())
    }
}

impl World {
    /// Sets up one more standby, and starts it.
    pub fn install(&mut self, key: SecretKey) {
        let index = self.machines.len();
        self.holders.insert(key.public(), vec![index]);
        self.machines.push(Machine::spare(index, key, &self.mix));
        self.trace.introduce(&self.machines);
        self.keep_backups(index);
        self.start(index);
    }

    /// Does nothing if it is running, or out of service. The start fails if the disk does.
    pub fn start(&mut self, index: usize) {
        let (machine, now) = (&self.machines[index], self.now());
        if machine.process.is_some() || !machine.is_in_service() {
            return;
        }
        let mut entropy = [0; 32];
        self.rng.fill(&mut entropy);
        let (key, who) = (machine.key.clone(), machine.who);
        let (acquaintances, catch_up_gently) = (machine.acquaintances.clone(), self.mix.has_crowds);
        let config = Config { acquaintances, catch_up_gently, ..self.mix.validator.clone() };
        let setup = Setup { key: key.clone(), config, verifier: self.verifier.clone(), entropy };
        let clocks = self.clocks(index, now);
        let opened = Storage::recover(machine, &self.mix, &self.cast, setup, clocks);
        let (validator, storage) = match opened {
            Ok(opened) => opened,
            Err(why) => return self.trace.note(now, Party::Machine(index), format_args!("cannot start: {why}")),
        };
        self.trace.note(now, Party::Machine(index), format_args!("starts at {:?}", validator.chain().tip()));
        self.checks.observe(Seen::Started(&who, &validator));
        let (paused, syncs, sync_lent_until, inbox, rests_until, busy_until, links) = Default::default();
        let mut core = Liar::new(validator, key, self.rng.u64(..));
        let machine = &mut self.machines[index];
        std::mem::swap(core.memory(), &mut machine.memory);
        machine.process = Some(Process {
            core,
            storage,
            paused,
            syncs,
            sync_lent_until,
            began: now,
            inbox,
            rests_until,
            busy_until,
            links,
        });
        (machine.has_power, machine.life) = (true, machine.life + 1);
        machine.taint.restarted();
        machine.alarm.set(now, Party::Machine(index), &mut self.agenda);
        self.set_lie(index, self.machines[index].lie);
    }

    /// Ends the process at once. With power, its machine closes its connections.
    pub fn stop(&mut self, index: usize, has_power: bool) {
        let machine = &mut self.machines[index];
        machine.has_power &= has_power;
        let erased = (!has_power && self.mix.has_reboots).then(Bookmark::default);
        machine.bookmark = erased.unwrap_or(machine.bookmark);
        let Some(mut process) = machine.process.take() else { return };
        let bookmark = process.storage.interrupt(&machine.disk, &mut self.rng, &mut self.checks.marks);
        machine.bookmark = erased.unwrap_or(bookmark);
        machine.memory = std::mem::take(process.core.memory());
        if has_power {
            self.close_links(index, process.links);
        }
    }

    pub fn set_lie(&mut self, index: usize, lie: Option<Lie>) {
        let Who { shard, key, .. } = self.machines[index].who;
        let liars = self.members(shard).map(|other| other.who).filter(|who| who.role == Role::Liar && who.key != key);
        let accomplices = liars.map(|who| who.key).collect();
        self.machines[index].lie = lie;
        if let Some(process) = &mut self.machines[index].process {
            process.core.set(lie, accomplices);
        }
    }

    pub fn set_paused(&mut self, index: usize, paused: bool) {
        let machine = &mut self.machines[index];
        if let Some(process) = &mut machine.process {
            process.paused = paused;
            machine.alarm.set(self.agenda.now(), Party::Machine(index), &mut self.agenda);
        }
    }

    /// Inputs that come while a process is waking are handled together.
    pub fn give(&mut self, index: usize, input: Input) {
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else { return };
        let committee = process.core.validator().replica().committee();
        let ends_rest = process.rests_until > self.agenda.now()
            && matches!(&input, Input::Message(from, _) | Input::LinkDown(from) if committee.seat_of(from).is_some());
        if ends_rest {
            process.rests_until = self.agenda.now();
        }
        if process.inbox.is_empty() || ends_rest || matches!(input, Input::Synced(_)) {
            let delay = Duration::from_micros(self.rng.u64(1..=self.mix.wake_up.as_micros() as u64));
            machine.alarm.set(self.agenda.now() + delay, Party::Machine(index), &mut self.agenda);
        }
        process.inbox.push(input);
    }

    fn clocks(&self, index: usize, began: Moment) -> Now {
        let time = Time(self.time().0.saturating_add_signed(self.machines[index].skew));
        Now { moment: Moment(self.now().0 - began.0), time }
    }

    /// The node's loop. A process is polled only when it has input or its deadline has come, so a forgotten deadline
    /// shows.
    pub fn wake_machine(&mut self, index: usize) {
        let now = self.now();
        if self.machines[index].alarm.rings(now) {
            self.run_machine(index);
        }
    }

    pub fn run_machine(&mut self, index: usize) {
        let (party, now, machine) = (Party::Machine(index), self.now(), &mut self.machines[index]);
        let syncs_block = self.mix.syncs_block && !machine.process.iter().any(|it| now < it.sync_lent_until);
        let is_blocked = |process: &Process| process.paused || syncs_block && process.storage.is_syncing();
        let Some(process) = machine.process.as_mut().filter(|it| !is_blocked(it)) else { return };
        let free_at = process.rests_until.max(process.busy_until);
        if now < free_at {
            return machine.alarm.set(free_at, party, &mut self.agenda);
        }
        if !self.claim_processor(index) {
            return;
        }
        let queued = self.time_queued(index);
        let process = self.machines[index].process.as_mut().expect("it is running");
        // After a sync the node polls once before it reads its sockets, however long they have waited.
        let mut inputs = std::mem::take(&mut process.inbox);
        inputs.extend(queued);
        let synced: Vec<_> = inputs.extract_if(.., |it| syncs_block && matches!(it, Input::Synced(_))).collect();
        if !synced.is_empty() {
            self.take_turn(index, synced);
        }
        self.take_turn(index, inputs);
        self.begin_batch(index);
        let busy_until = self.release_processor(index);

        let Machine { process: Some(process), alarm, .. } = &mut self.machines[index] else { return };
        let deadline = Moment(process.began.0.saturating_add(process.core.deadline().0));
        if deadline.since(now) > MIN_REST && !process.storage.is_syncing() {
            process.rests_until = deadline.min(now + process.core.longest_rest());
        }
        process.busy_until = busy_until;
        alarm.set(deadline.max(now + Duration::from_micros(1)), party, &mut self.agenda);
    }

    fn take_turn(&mut self, index: usize, inputs: Vec<Input>) {
        let Some(began) = self.machines[index].process.as_ref().map(|process| process.began) else { return };
        let (now, had_input, turn) = (self.clocks(index, began), !inputs.is_empty(), self.begin_turn(&inputs));
        let Machine { who, process: Some(process), .. } = &mut self.machines[index] else { return };
        if !had_input && now.moment > Moment(0) && process.core.deadline() > now.moment {
            return;
        }
        for input in inputs {
            self.checks.observe(Seen::Input(who, &input));
            process.core.handle(input, now);
        }
        let outputs = process.core.poll(now);
        if let Some(turn) = turn {
            self.end_turn(index, turn, &outputs);
        }
        let Machine { who, process: Some(process), .. } = &mut self.machines[index] else { return };
        let validator = process.core.validator();
        if who.shard == SPARE && validator.status().standing != ValidatorState::Standby {
            who.shard = validator.chain().shard();
            self.checks.observe(Seen::TookUp(who));
        }
        // Its own blocks must be known before its tip is looked up.
        outputs.iter().for_each(|output| self.checks.truth.catalogue(output));
        self.checks.observe(Seen::Polled { who, validator, now: now.moment, had_input });
        outputs.into_iter().for_each(|output| self.carry_out(index, output));
    }

    fn carry_out(&mut self, index: usize, output: Output) {
        let machine = &mut self.machines[index];
        self.checks.observe(Seen::Output(&machine.who, &output));
        let is_cleared = machine.validator().is_some_and(|it| it.replica().voting().is_cleared());
        machine.taint.follow(&output, self.mix.has_reboots, is_cleared);
        match output {
            Output::Send(keys, message) => self.send_to_peers(index, keys, &message),
            Output::Reply(client, reply) => self.send_to_client(index, client, &reply),
            Output::Event(event) => {
                self.trace.note(self.now(), Party::Machine(index), format_args!("{event}"));
                Milestone::of(&event).into_iter().for_each(|milestone| self.pass_milestone(index, milestone));
                if let (Event::InstalledSnapshot(height), Some(process)) = (event, &mut self.machines[index].process) {
                    process.storage.installed = Some(height);
                }
            }
            Output::Retire => {
                machine.fate = Fate::Retired;
                self.stop(index, true);
            }
            Output::Remember(kept) if self.mix.keeps_acquaintances() => machine.acquaintances = *kept,
            Output::Remember(_) => {}
            Output::Roster(roster) => self.set_roster(index, &roster),
            Output::Write(..)
            | Output::SaveSnapshot(_)
            | Output::SaveChanges(_)
            | Output::SurveyLog
            | Output::Prune(_)
            | Output::ReadLog { .. }
            | Output::ReadSnapshot(..) => {
                self.use_disk(index, output);
            }
        }
    }
}

//! Real validators of shard 0 in memory, and all that they have ever sent.

use chain::{Chain, Restore};
use consensus::Note;
use protocol::wire::{PartId, PeerMessage, Reply};
use protocol::{
    Amount, Check, Genesis, Height, Member, Moment, Now, Placement, PublicKey, SEATS, Seat, SecretKey, ShardId,
    Verifier, Zip215, fixtures,
};
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;
use validator::{ClientId, Config, Core, Event, Input, LogRecord, Output, Replay, Setup, Validator, first_record};

pub const SHARD: ShardId = ShardId(0);
pub const NEIGHBOUR: ShardId = ShardId(1);
pub const WALLETS: u64 = 16;
const STANDBYS: u64 = 16;
pub const GATE: ClientId = ClientId(0);
/// A shard that is still talking after this many rounds, with no time passing, will never stop.
const MAX_ROUNDS: usize = 2000;

/// The two ledger shards at their genesis, each with its opening file.
pub static OPENED: LazyLock<[(Chain, Vec<u8>); 2]> = LazyLock::new(|| {
    let placement = Placement::even(2);
    let [(first, a), (second, b)] = [SHARD, NEIGHBOUR].map(|shard| {
        let held = (0..WALLETS).map(fixtures::address).filter(|it| placement.route(it.bucket()).shard == shard);
        let balances: Vec<_> = held.map(|address| (address, Amount(1000))).collect();
        ledger::opening::write(&placement, shard, &balances).unwrap()
    });
    let mut genesis = fixtures::genesis(vec![a, b]);
    let standby =
        |number| Member { key: standby_key(number).public(), endpoint: format!("standby-{number}.invalid:1") };
    genesis.directory.standbys = (0..STANDBYS).map(standby).collect();
    let genesis = Arc::new(genesis);
    [(SHARD, first), (NEIGHBOUR, second)]
        .map(|(id, file)| (Chain::from_genesis(genesis.clone(), id, &file).unwrap(), file))
});

pub fn genesis() -> &'static Arc<Genesis> {
    OPENED[0].0.genesis()
}

pub fn secret(seat: usize) -> &'static SecretKey {
    static KEYS: LazyLock<[SecretKey; SEATS]> =
        LazyLock::new(|| std::array::from_fn(|seat| fixtures::validator_key(SHARD, Seat::new(seat))));
    &KEYS[seat]
}

pub fn key(seat: usize) -> PublicKey {
    secret(seat).public()
}

pub fn standby_key(number: u64) -> SecretKey {
    SecretKey::derived("standby", number)
}

pub fn archive_key() -> SecretKey {
    SecretKey::derived("archive", 0)
}

/// The real rule, with its verdicts remembered: most runs check the same signatures as the run before.
pub struct Remembering;

impl Verifier for Remembering {
    fn all_valid(&self, checks: &[Check]) -> bool {
        static VERDICTS: LazyLock<Mutex<HashMap<Check, bool>>> = LazyLock::new(Mutex::default);
        let mut verdicts = VERDICTS.lock().unwrap();
        if verdicts.len() > 200_000 {
            verdicts.clear();
        }
        checks.iter().all(|check| *verdicts.entry(*check).or_insert_with(|| Zip215.all_valid(&[*check])))
    }
}

#[derive(Default)]
pub struct Disk {
    pub log: Vec<LogRecord>,
    /// The parts of each.
    pub snapshots: BTreeMap<Height, Vec<Vec<u8>>>,
}

impl Disk {
    pub fn born() -> Self {
        Self { log: vec![first_record()], ..Self::default() }
    }

    pub fn replay(&self) -> Replay {
        let restore = |parts: &Vec<Vec<u8>>| {
            let mut restore = Restore::begin(genesis().clone(), SHARD, &parts[0], &Remembering).unwrap();
            parts[1..].iter().for_each(|part| restore.add(part).unwrap());
            restore.finish().unwrap()
        };
        let mut replay = Replay::new(self.snapshots.values().last().map_or_else(|| OPENED[0].0.clone(), restore));
        replay.snapshots(self.snapshots.keys().copied());
        self.log.iter().for_each(|record| replay.record(&record.bytes));
        replay
    }

    fn read(&self, from: Height) -> Vec<Vec<u8>> {
        let is_wanted = |record: &&LogRecord| record.height >= from && record.height.is_apart() == from.is_apart();
        let mut records: Vec<_> = self.log.iter().filter(is_wanted).collect();
        if from.is_apart() {
            records.sort_by_key(|record| record.height);
        }
        records.into_iter().map(|record| record.bytes.clone()).collect()
    }

    pub fn part(&self, PartId { height, index }: PartId) -> Option<Vec<u8>> {
        self.snapshots.get(&height)?.get(index as usize).cloned()
    }

    fn prune(&mut self, height: Height) {
        self.snapshots.retain(|&saved, _| saved >= height);
        self.log.retain(|record| record.height == Height(0) || record.height > height);
    }
}

#[derive(Default)]
pub struct Shard {
    config: Config,
    pub validators: [Option<Validator>; SEATS],
    pub disks: [Disk; SEATS],
    /// Whether each seat hears the other real validators.
    pub deaf: [bool; SEATS],
    pub sent: Vec<(usize, PeerMessage)>,
    pub replies: Vec<Reply>,
    /// The seats that anyone has caught proposing a forged signature.
    pub forgers: Vec<Seat>,
    pub elapsed: Duration,
    queue: VecDeque<(usize, Input)>,
    starts: u8,
}

impl Shard {
    pub fn of(seats: Range<usize>, config: Config) -> Self {
        let mut shard = Self { config, ..Self::default() };
        for seat in seats {
            shard.disks[seat] = Disk::born();
            shard.boot(seat);
        }
        shard.settle();
        shard
    }

    pub fn boot(&mut self, seat: usize) {
        self.boot_from(seat, self.disks[seat].replay());
    }

    pub fn boot_from(&mut self, seat: usize, replay: Replay) {
        self.starts = self.starts.wrapping_add(1);
        let (key, verifier) = (secret(seat).clone(), Arc::new(Remembering));
        let setup = Setup { key, config: self.config.clone(), verifier, entropy: [self.starts; 32] };
        self.validators[seat] = Some(replay.finish(setup, self.now()));
        self.give(seat, Input::Connected(GATE, fixtures::access_key().public()));
    }

    pub fn at(&self, seat: usize) -> &Validator {
        self.validators[seat].as_ref().expect("a real validator has that seat")
    }

    pub fn now(&self) -> Now {
        Now { moment: Moment(1_000_000) + self.elapsed, time: fixtures::START + self.elapsed }
    }

    pub fn give(&mut self, seat: usize, input: Input) {
        self.queue.push_back((seat, input));
    }

    /// Goes from deadline to deadline, so one that is forgotten shows as a stall.
    pub fn wait(&mut self, span: Duration) {
        let until = self.elapsed + span;
        while self.elapsed < until {
            let next = self.validators.iter().flatten().map(Core::deadline).min().unwrap_or(Moment::NEVER);
            self.elapsed += next.since(self.now().moment).min(until - self.elapsed);
            self.settle();
        }
    }

    /// Runs all that takes no time.
    pub fn settle(&mut self) {
        let now = self.now();
        for _ in 0..MAX_ROUNDS {
            let mut woken =
                self.validators.each_ref().map(|it| it.as_ref().is_some_and(|it| it.deadline() <= now.moment));
            while let Some((seat, input)) = self.queue.pop_front() {
                let Some(validator) = &mut self.validators[seat] else { continue };
                validator.handle(input, now);
                woken[seat] = true;
            }
            if !woken.contains(&true) {
                return;
            }
            for seat in (0..SEATS).filter(|&seat| woken[seat]) {
                let outputs = self.validators[seat].as_mut().map(|validator| validator.poll(now));
                outputs.into_iter().flatten().for_each(|output| self.carry_out(seat, output));
            }
        }
        panic!("the shard spins at {now:?}; its last word is {:?}", self.sent.last());
    }

    fn carry_out(&mut self, seat: usize, output: Output) {
        match output {
            Output::Send(recipients, message) => {
                for to in (0..SEATS).filter(|&to| recipients.contains(&key(to)) && !self.deaf[to]) {
                    self.queue.push_back((to, Input::Message(key(seat), message.clone())));
                }
                self.sent.push((seat, message));
            }
            Output::Write(write, records) => {
                self.disks[seat].log.extend(records);
                self.give(seat, Input::Synced(write));
            }
            Output::ReadLog { id, from, .. } => self.give(seat, Input::LogRead(id, self.disks[seat].read(from))),
            Output::SaveSnapshot(snapshot) => {
                let parts = (0..snapshot.parts()).map(|index| snapshot.part(index).unwrap());
                self.disks[seat].snapshots.insert(snapshot.height(), parts.collect());
                self.give(seat, Input::SnapshotSaved(snapshot.height()));
            }
            Output::ReadSnapshot(id, part) => self.give(seat, Input::SnapshotRead(id, self.disks[seat].part(part))),
            Output::Prune(height) => self.disks[seat].prune(height),
            Output::Reply(_, reply) => self.replies.push(reply),
            Output::Event(Event::Consensus(Note::CaughtForging(seat, _))) => self.forgers.push(seat),
            _ => {}
        }
    }
}

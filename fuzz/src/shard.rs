//! Real validators of shard 0 in memory, and all that they have ever sent.

use chain::Chain;
use consensus::Note;
use protocol::wire::{PeerMessage, Reply};
use protocol::{
    Amount, Check, Genesis, Moment, Now, Placement, PublicKey, SEATS, Seat, SecretKey, ShardId, Verifier, Zip215,
    fixtures,
};
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;
use validator::{ClientId, Config, Core, Event, Input, Output, Replay, Setup, Validator, first_record};

pub const SHARD: ShardId = ShardId(0);
pub const NEIGHBOUR: ShardId = ShardId(1);
pub const WALLETS: u64 = 16;
pub const GATE: ClientId = ClientId(0);
/// A shard that is still talking after this many rounds, with no time passing, will never stop.
const MOST_ROUNDS: usize = 2000;

/// The two ledger shards at their genesis, each with its opening file.
pub static OPENED: LazyLock<[(Chain, Vec<u8>); 2]> = LazyLock::new(|| {
    let placement = Placement::even(2);
    let [(first, a), (second, b)] = [SHARD, NEIGHBOUR].map(|shard| {
        let held = (0..WALLETS).map(fixtures::address).filter(|it| placement.route(it.bucket()).shard == shard);
        let balances: Vec<_> = held.map(|address| (address, Amount(1000))).collect();
        ledger::opening::write(&placement, shard, &balances).unwrap()
    });
    let genesis = Arc::new(fixtures::genesis(vec![a, b]));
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
pub struct Shard {
    pub validators: [Option<Validator>; SEATS],
    pub disks: [Vec<Vec<u8>>; SEATS],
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
    pub fn of(seats: Range<usize>) -> Self {
        let mut shard = Self::default();
        for seat in seats {
            shard.disks[seat].push(first_record().bytes);
            shard.boot(seat);
        }
        shard.settle();
        shard
    }

    pub fn boot(&mut self, seat: usize) {
        let mut replay = Replay::new(OPENED[0].0.clone());
        self.disks[seat].iter().for_each(|record| replay.record(record));
        self.starts = self.starts.wrapping_add(1);
        let (key, verifier) = (secret(seat).clone(), Arc::new(Remembering));
        let setup = Setup { key, config: Config::default(), verifier, entropy: [self.starts; 32] };
        self.validators[seat] = Some(replay.finish(setup, self.now()));
        self.give(seat, Input::Connected(GATE));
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
        for _ in 0..MOST_ROUNDS {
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
                self.disks[seat].extend(records.into_iter().map(|record| record.bytes));
                self.give(seat, Input::Synced(write));
            }
            Output::ReadLog { id, .. } => self.give(seat, Input::LogRead(id, self.disks[seat].clone())),
            Output::SaveSnapshot(snapshot) => self.give(seat, Input::SnapshotSaved(snapshot.height())),
            Output::Reply(_, reply) => self.replies.push(reply),
            Output::Event(Event::Agreement(Note::CaughtForging(seat, _))) => self.forgers.push(seat),
            _ => {}
        }
    }
}

//! Governance, and shards that report what the test says and confirm every handover at once.

use protocol::fixtures;
use protocol::*;
use ridgeline_governance::{Cause, Governance};
use std::time::Duration;

pub const A: ShardId = ShardId(0);
pub const B: ShardId = ShardId(1);

pub fn standby(number: u64, host: &str) -> Member {
    Member { key: SecretKey::derived("standby", number).public(), endpoint: format!("{host}:{number}") }
}

pub fn key(shard: ShardId, seat: usize) -> PublicKey {
    fixtures::committee(shard).key(Seat::new(seat))
}

type Naming = Box<dyn Fn(&Directory, Seat) -> u64>;

pub struct Bench {
    pub state: Governance,
    /// Every order so far.
    pub orders: Vec<(ShardId, Order)>,
    /// The buckets of which shard A has been told that they have settled.
    pub settled: Vec<Run>,
    /// The directory's version that a seat's reports name.
    pub names: Naming,
}

impl Bench {
    pub fn new(shards: usize, amend: impl FnOnce(&mut Genesis)) -> Self {
        let mut genesis =
            fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }; shards]);
        amend(&mut genesis);
        let (state, names) =
            (Governance::from_genesis(&genesis), Box::new(|_: &Directory, _| fixtures::LATEST_VERSION));
        let mut bench = Self { state, orders: Vec::new(), settled: Vec::new(), names };
        bench.run(1, |_, _, _| ());
        bench
    }

    /// A block a second. Everyone reports that all is well, unless `amend` says otherwise.
    pub fn run(&mut self, seconds: u32, amend: impl Fn(&Directory, Seat, &mut Observations)) {
        for _ in 0..seconds {
            let (time, directory) = (self.state.time() + Duration::from_secs(1), self.state.directory().clone());
            self.state.begin_block(time);
            let mut hear = |validator, directory_version, condition| {
                self.state.hear(&Health {
                    validator,
                    process: fixtures::PROCESS,
                    time,
                    directory_version,
                    condition,
                    testimony: None,
                    rejoin: None,
                })
            };
            for (committee, seat) in directory.sitting().flat_map(|it| Seat::all().map(move |seat| (it, seat))) {
                let mut observed = fixtures::all_well(committee.shard());
                amend(&directory, seat, &mut observed);
                hear(committee.key(seat), (self.names)(&directory, seat), Condition::Seated(observed));
            }
            directory.standbys.iter().for_each(|standby| hear(standby.key, fixtures::LATEST_VERSION, Condition::Spare));
            directory.shards().for_each(|shard| self.state.note_version(shard, directory.version));
            while self.end_block() {}
        }
    }

    /// The shard's committee says that all is well, and nobody else is heard.
    pub fn hear_only(&mut self, shard: ShardId) {
        let (time, directory) = (self.state.time(), self.state.directory().clone());
        for seat in Seat::all() {
            self.state.hear(&Health {
                validator: directory.committee(shard).unwrap().key(seat),
                process: fixtures::PROCESS,
                time,
                directory_version: (self.names)(&directory, seat),
                condition: Condition::Seated(fixtures::all_well(shard)),
                testimony: None,
                rejoin: None,
            });
        }
    }

    /// Says whether there was a handover to confirm, or a key to set aside.
    pub fn end_block(&mut self) -> bool {
        let mut confirmed = false;
        for (shard, entry) in self.state.end_block() {
            if let (A, StreamEntry::Change(change)) = (shard, &entry)
                && let Change::Flushed { settled, .. } = &**change
            {
                self.settled.extend(settled);
            }
            let StreamEntry::Order(order) = entry else { continue };
            if let Some((run, to)) = order.step() {
                let placement = &self.state.directory().placement;
                assert!(run.buckets().all(|bucket| placement.route(bucket).shard == shard), "{run} are not its own");
                let held = run.buckets().map(|bucket| (bucket, placement.route(bucket).generation.next()));
                self.state.confirm(to, &Confirmation::Holds(held.collect()));
                confirmed = true;
            }
            if let Order::SetAside { keys, decision, attempt, .. } = *order {
                self.state.confirm(shard, &Confirmation::SetAside { keys, decision, attempt });
                confirmed = true;
                continue;
            }
            self.orders.push((shard, *order));
        }
        confirmed
    }

    pub fn command(&mut self, action: Action) {
        self.state.obey(&fixtures::endorse(self.state.draft(action, Time::NEVER)));
        let decision = self.state.decisions().last().unwrap();
        assert!(decision.outcome.is_ok(), "{decision}");
    }

    pub fn causes(&self) -> Vec<Cause> {
        self.state.decisions().map(|decision| decision.cause.clone()).collect()
    }

    pub fn share(&self, shard: ShardId) -> usize {
        self.state.directory().placement.count_of(shard)
    }
}

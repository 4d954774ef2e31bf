//! A year in the life of a network of three shards and governance. Nothing that a fare, a read, a receipt or a token
//! depends on may grow with time, rejoins or moves. A few things grow with each change of keys and each shard that is
//! added, and [`Size`] says by how much they may.
//!
//! The rates, in every shard and in governance:
//! - two seats rejoin once an hour each, which is the most that does not get them replaced;
//! - a seat is replaced every four weeks, so that a validator serves about half a year.
//!
//! And in the whole network:
//! - a validator loses its disk every week;
//! - every day, the bucket of the rider whom we watch moves, and so do 16 others;
//! - every quarter, a shard is added and the last one that was added retires.
//!
//! The calendar leaps over the idle time between these. One seat of each committee is never replaced, so that a client
//! or a standby that knows only the genesis still finds someone.

use crate::gate::{MERCHANTS, RIDERS, address, patient};
use crate::network::{A, B, C, GOV, Network, Setting, millis, secs, standby};
use chain::{Chain, PROBATION};
use protocol::codec::encoded_len;
use protocol::{Action, DEFAULT_LIFETIME, Epoch, GRACE, Height, Run, SEATS, Seat, ShardId};
use ridgeline_client::{MAX_INTRODUCTION_BYTES, Read, SavedReceipt};
use std::time::Duration;

const HOUR: Duration = secs(3600);
const LIARS: [Seat; 2] = [Seat::new(4), Seat::new(5)];

// In bytes, with the fixtures' endpoints.
const SUCCESSION: usize = 1320;
/// Its committee, its charter with governance's committee, and the notice of its retirement.
const SHARD_IN_DIRECTORY: usize = 1050 + 482;
/// What another shard keeps of it: its committee, and the state of the streams.
const PEER: usize = 1000;
const COUNTS: usize = 16;

struct Calendar {
    weeks: usize,
    weeks_a_quarter: usize,
    days_a_week: usize,
    hours_a_day: usize,
}

const YEAR: Calendar = Calendar { weeks: 52, weeks_a_quarter: 13, days_a_week: 7, hours_a_day: 24 };
const SHORT: Calendar = Calendar { weeks: 8, weeks_a_quarter: 4, days_a_week: 5, hours_a_day: 2 };

/// `make long-life` runs the whole year, and shows the figures.
#[test]
fn nothing_grows_with_age() {
    let calendar = if std::env::var_os("WHOLE_YEAR").is_some() { YEAR } else { SHORT };
    let mut life = Life::begin();
    life.rejoin_everywhere(LIARS[0]);
    life.pass_day(0);
    let early = life.measure();
    for week in 0..calendar.weeks {
        (0..calendar.days_a_week).for_each(|_| life.pass_day(calendar.hours_a_day));
        life.lose_a_disk(week);
        life.replace_a_seat(week);
        if (week + 1) % calendar.weeks_a_quarter == 0 {
            life.exchange_a_shard();
        }
    }
    life.rest();
    let late = life.measure();

    let (network, totals) = (&life.network, life.network.state().totals());
    let (epochs, moved) = (network.committee(A).epoch, totals.buckets_moved);
    println!("\n{epochs} epochs in shard {A}, {} seats replaced, {moved} buckets moved", totals.seats_replaced);
    println!("{:<48}{:>9}{:>9}{:>9}", "", "early", "late", "limit");
    let (replaced, added) = (calendar.weeks / 4, calendar.weeks / calendar.weeks_a_quarter);
    let mut grown = Vec::new();
    for (early, late) in early.iter().zip(&late) {
        let limit = early.value + late.slack + late.per_key_change * replaced + late.per_shard_added * added;
        println!("{:<48}{:>9}{:>9}{limit:>9}", late.name, early.value, late.value);
        grown.extend((late.value > limit).then_some(&late.name));
    }
    assert!(grown.is_empty(), "these have grown: {grown:?}");
    assert!(epochs >= Epoch((calendar.weeks * calendar.days_a_week * calendar.hours_a_day * LIARS.len()) as u64));
    assert_eq!(totals.seats_replaced, calendar.weeks as u64, "the policy has replaced somebody");
    life.network.audit();
}

/// A figure, and by how much it may grow.
#[derive(Default)]
struct Size {
    name: String,
    value: usize,
    /// Once, however long the life: a Merkle proof is as long as the logarithm of its log, and certificates vary.
    slack: usize,
    /// For each time that every committee has had a seat replaced.
    per_key_change: usize,
    /// A retired shard keeps its slot.
    per_shard_added: usize,
}

fn size(name: &str, value: usize, [slack, per_key_change, per_shard_added]: [usize; 3]) -> Size {
    Size { name: name.into(), value, slack, per_key_change, per_shard_added }
}

struct Life {
    network: Network,
    /// The rider's bucket moves between shards A and B, and the merchant's stays in A.
    rider: u64,
    merchant: u64,
    /// Beside A and B.
    third: ShardId,
    standbys: u64,
}

impl Life {
    fn begin() -> Self {
        let mut network = Network::start(Setting::unpaused(3, 0));
        (network.is_quiet, network.gate.reads_after_paying) = (true, false);
        let first_of = |shard, accounts: std::ops::Range<u64>| {
            let own = accounts.filter(|&account| network.genesis.directory.shard_of(&address(account)) == shard);
            own.min_by_key(|&account| address(account).bucket()).unwrap()
        };
        let (rider, merchant) = (first_of(B, RIDERS), first_of(A, MERCHANTS));
        Self { network, rider, merchant, third: C, standbys: 0 }
    }

    fn shards(&self) -> [ShardId; 4] {
        [GOV, A, B, self.third]
    }

    fn home(&self, account: u64) -> ShardId {
        self.network.state().directory().shard_of(&address(account))
    }

    fn pass_day(&mut self, hours: usize) {
        for _ in 0..hours {
            self.network.leap(HOUR);
            LIARS.into_iter().for_each(|seat| self.rejoin_everywhere(seat));
        }
        self.wait_until_all_are_heard();
        let (from, to) = if self.home(self.rider) == A { (A, B) } else { (B, A) };
        self.network.carry_out(Action::MoveRun { run: Run::of(address(self.rider).bucket()), to });
        self.network.carry_out(Action::Move { from, to: Some(to), buckets: 16 });
        self.pay();
        self.network.read(self.merchant);
        self.network.read(self.rider);
    }

    fn rejoin_everywhere(&mut self, seat: Seat) {
        let mut waiting = self.shards().map(|shard| self.network.committee(shard)).to_vec();
        for tries in 1.. {
            assert!(tries < 1000, "no rejoin becomes final in {waiting:?}");
            waiting.iter().for_each(|committee| self.network.rejoin_needlessly(committee.shard(), committee.key(seat)));
            self.network.wait(millis(20));
            waiting.retain(|committee| {
                self.network.foremost(committee.shard()).chain().committee().epoch == committee.epoch
            });
            if waiting.is_empty() {
                break;
            }
        }
    }

    fn wait_until_all_are_heard(&mut self) {
        let shards = self.shards();
        self.network
            .until("governance has heard from all", |it| shards.iter().all(|&shard| it.state().is_beating(shard)));
    }

    fn lose_a_disk(&mut self, week: usize) {
        let committee = self.network.committee(self.shards()[(week + 1) % 4]);
        self.network.lose_disk(committee.key(Seat::new(week / 4 % 4)));
    }

    fn replace_a_seat(&mut self, week: usize) {
        self.hire(1);
        let validator = self.network.committee(self.shards()[week % 4]).key(Seat::new(week / 4 % (SEATS - 1)));
        self.network.carry_out(Action::Replace { validator, standby: None });
    }

    fn exchange_a_shard(&mut self) {
        self.hire(SEATS);
        self.network.carry_out(Action::AddShard { standbys: Vec::new() });
        let new = self.network.state().directory().shards().last().unwrap();
        self.network.carry_out(Action::Retire { shard: std::mem::replace(&mut self.third, new) });
    }

    fn hire(&mut self, count: usize) {
        for _ in 0..count {
            let (key, member) = standby(self.standbys);
            self.standbys += 1;
            self.network.order(Action::AddStandby { member, site: None });
            self.network.install(key, None);
        }
        self.network.until("the standbys report", |network| network.state().spares().len() == count);
    }

    fn pay(&mut self) {
        let fare = self.network.tap(self.rider, self.merchant);
        self.network.until("it is paid", |network| network.gate.fares[fare].answer.is_some());
    }

    /// Until the validators that have left are forgotten, and the shards' steady clocks have followed the leaps (M3).
    fn rest(&mut self) {
        self.network.leap(HOUR);
        // Steps as short as these count as time that has really passed.
        for _ in 0..2 * PROBATION.as_secs() / 4 {
            self.network.leap(secs(3));
            self.network.wait(secs(1));
        }
    }

    /// With the rider in shard B and the merchant in A, once all that is only remembered for a while has been forgotten.
    fn measure(&mut self) -> Vec<Size> {
        for (account, to) in [(self.rider, B), (self.merchant, A)] {
            if self.home(account) != to {
                self.network.carry_out(Action::MoveRun { run: Run::of(address(account).bucket()), to });
            }
        }
        self.network.wait_until_settled();
        self.network.wait(GRACE + DEFAULT_LIFETIME * 3 + secs(5));

        let mut sizes = self.measure_state();
        // The old client has one errand first, in which to hear of the latest directory.
        self.measure_client("");
        sizes.extend(self.measure_client("an old client"));
        self.network.replace_session(patient());
        let token = std::mem::take(&mut self.network.gate.token);
        sizes.extend(self.measure_client("a new client"));
        self.network.gate.token.merge(&token);
        sizes
    }

    fn measure_state(&self) -> Vec<Size> {
        let chains @ [governance, a, b, _] = self.shards().map(|shard| self.network.foremost(shard).chain());
        let (state, slice) = (
            self.network.state(),
            b.slice(A, u64::MAX, b.acknowledged(A).epoch).map(protocol::fixtures::attested).unwrap(),
        );
        // The log of decisions keeps the last 256, and is not full yet when the network is young.
        let decisions: usize = state.decisions().map(encoded_len).sum();
        let remembered = |chain: &Chain| chain.tip().time().since(chain.anchor(chain.first_remembered()).header().time);
        let remembered_s = chains.map(|chain| remembered(chain).as_secs() as usize).into_iter().max().unwrap();
        // A retired key takes 40 bytes. Each committee retires one, and so does each seat of a retired shard.
        let (keys_replaced, keys_of_a_shard) = (4 * 40, SEATS * 40 + 150);
        let bytes_a_bucket = encoded_len(&a.ledger().unwrap().outline()) / a.directory().placement.count_of(A);
        let in_a_snapshot = SHARD_IN_DIRECTORY + PEER;
        vec![
            size("seconds of blocks remembered", remembered_s, [5, 0, 0]),
            size("a bucket in a snapshot", bytes_a_bucket, [1, 0, 0]),
            size("a ledger shard's snapshot", snapshot_bytes(a), [4096, SUCCESSION, in_a_snapshot]),
            size(
                "governance's snapshot, less decisions",
                snapshot_bytes(governance) - decisions,
                [4096, SUCCESSION + keys_replaced, in_a_snapshot + SHARD_IN_DIRECTORY + keys_of_a_shard],
            ),
            size(
                "governance's state, less decisions",
                encoded_len(state) - decisions,
                [512, keys_replaced, SHARD_IN_DIRECTORY + keys_of_a_shard],
            ),
            size("the directory", encoded_len(state.directory()), [256, 0, SHARD_IN_DIRECTORY]),
            size("a bulletin", encoded_len(&governance.bulletin()), [512, SUCCESSION, SHARD_IN_DIRECTORY]),
            size("an empty slice", encoded_len(&slice), [256, 0, 0]),
        ]
    }

    fn measure_client(&mut self, who: &str) -> Vec<Size> {
        let is_new = usize::from(self.network.gate.token == Default::default());
        self.network.wait(secs(1));
        self.network.gate.take_exchanged();
        self.pay();
        // With the answers that it did not wait for.
        self.network.wait(secs(2));
        let (fare_requests, fare_bytes) = self.network.gate.take_exchanged();
        let Read { reading, token } = self.network.read(self.merchant);
        self.network.wait(secs(2));
        let (read_requests, read_bytes) = self.network.gate.take_exchanged();

        let gate = &self.network.gate;
        let receipt = &gate.fares.last().unwrap().answer.as_ref().unwrap().0;
        let saved = SavedReceipt::new(receipt, gate.session.committees());
        saved.verify_knowing(self.network.genesis.network, &mut gate.session.committees().clone()).unwrap();
        let whole = SavedReceipt::whole(receipt, gate.session.committees());
        whole.verify(&self.network.genesis).unwrap();
        // A client that knows only the genesis asks all seven for their shard's successions, and fetches the directory.
        let catching_up = [256, SEATS * SUCCESSION * is_new, 2 * SHARD_IN_DIRECTORY * is_new + COUNTS];
        let sizes = [
            size("requests for a fare", fare_requests, [3 * is_new, 0, 0]),
            size("bytes received for a fare", fare_bytes, catching_up),
            size("requests for a read", read_requests, [3 * is_new, 0, 0]),
            size("bytes received for a read", read_bytes, catching_up),
            size("the receipt", encoded_len(&**receipt), [0, 0, 0]),
            size("the saved receipt", file_bytes(&saved), [MAX_INTRODUCTION_BYTES * 4 / 3 + 64, 0, 0]),
            size("the whole receipt", file_bytes(&whole), [32, SUCCESSION * 4 / 3, 0]),
            size("the reading", encoded_len(&*reading), [0, 0, COUNTS]),
            size("the token", encoded_len(&token), [96, 0, 0]),
        ];
        sizes.into_iter().map(|size| Size { name: format!("{who}: {}", size.name), ..size }).collect()
    }
}

fn file_bytes(saved: &SavedReceipt) -> usize {
    serde_json::to_vec(saved).unwrap().len()
}

/// Less its remembered blocks, whose number depends on the pace of the last minute; and less its buckets, whose number
/// depends on the shard's share.
fn snapshot_bytes(chain: &Chain) -> usize {
    let snapshot = chain.snapshot().unwrap();
    let heights = (chain.first_remembered().0..=snapshot.height().0).map(Height);
    let blocks: usize = heights.map(|height| encoded_len(chain.anchor(height).header())).sum();
    let buckets = chain.ledger().map_or(0, |ledger| encoded_len(&ledger.outline()));
    (0..snapshot.parts()).map(|index| snapshot.part(index).unwrap().len()).sum::<usize>() - blocks - buckets
}

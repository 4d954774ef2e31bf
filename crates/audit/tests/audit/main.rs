//! Audits of real chains, whose committees here sign anything: forks and false openings too.

mod locked;
mod old_keys;
mod true_books;

use chain::{Chain, Snapshot};
use client::Unknown;
use protocol::wire::{PartId, Refusal};
use protocol::{
    Address, Amount, Directory, Entry, Epoch, Genesis, Placement, SEATS, Seat, ShardId, Time, Zip215, fixtures,
};
use ridgeline_audit::{Discrepancy, Report, Source, Unavailable, audit};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const A: ShardId = ShardId(0);
const B: ShardId = ShardId(1);

/// Each shard opens with one wallet of 1,000.
struct World {
    genesis: Arc<Genesis>,
    openings: Vec<Vec<u8>>,
}

fn wallet_in(shard: ShardId) -> (u64, Address) {
    let wallets = (0..).map(|number| (number, fixtures::address(number)));
    wallets.into_iter().find(|(_, address)| Placement::even(2).route(address.bucket()).shard == shard).unwrap()
}

impl World {
    fn new() -> Self {
        let open = |shard| ledger::opening::write(&Placement::even(2), shard, &[(wallet_in(shard).1, Amount(1000))]);
        let (openings, summaries) = [A, B].map(|shard| open(shard).unwrap()).into_iter().unzip();
        Self { genesis: Arc::new(fixtures::genesis(summaries)), openings }
    }

    fn shard(&self, shard: ShardId) -> Chain {
        let opening = self.openings.get(usize::from(shard.0)).map_or(&[][..], |bytes| bytes);
        let mut chain = Chain::from_genesis(self.genesis.clone(), shard, opening).unwrap();
        grow(&mut chain, 0, None);
        chain
    }

    /// The snapshots that A and B serve, one for each reading, and the last from then on.
    fn network(&self, a: &[Snapshot], b: &[Snapshot]) -> Served {
        let governance = vec![cut(&self.shard(ShardId::GOVERNANCE))];
        let snapshots = BTreeMap::from([(A, a.to_vec()), (B, b.to_vec()), (ShardId::GOVERNANCE, governance)]);
        let directory = Arc::new(self.genesis.directory.clone());
        Served { snapshots, directory, readings: Arc::default(), liars: 0, now: fixtures::START, then: None }
    }

    async fn audit(&self, served: Served) -> Result<Report, Unavailable> {
        audit(&served, &self.genesis, Duration::from_secs(2), &|_| ()).await
    }
}

fn grow(chain: &mut Chain, seconds: u64, entry: Option<Entry>) {
    let tip = chain.tip().clone();
    let mut draft = chain.draft(&tip, fixtures::START + Duration::from_secs(seconds), Seat::new(0));
    entry.into_iter().for_each(|entry| draft.add(entry, &Zip215).unwrap());
    let executed = draft.finish();
    let certified = fixtures::finalize(&chain.insert(executed).block().unwrap().header);
    chain.finalize(&certified.certificate.verify(chain.committee(), &Zip215).unwrap());
}

fn pay(a: &mut Chain, amount: u64) {
    grow(a, 0, Some(Entry::Transfer(fixtures::transfer(wallet_in(A).0, wallet_in(B).0, amount, amount))));
}

fn deliver(sender: &Chain, receiver: &mut Chain) {
    let slice = sender.slice(receiver.shard(), 0, Epoch(0)).map(fixtures::attested).unwrap();
    grow(receiver, 0, Some(Entry::Slice(Box::new(slice))));
}

fn cut(chain: &Chain) -> Snapshot {
    chain.snapshot().unwrap()
}

#[derive(Clone)]
struct Served {
    snapshots: BTreeMap<ShardId, Vec<Snapshot>>,
    directory: Arc<Directory>,
    readings: Arc<Mutex<BTreeMap<ShardId, usize>>>,
    /// So many of the first seats change a byte of the accounts.
    liars: usize,
    now: Time,
    /// The clock is so far on once the first cuts have been taken.
    then: Option<(tokio::time::Instant, Time)>,
}

impl Source for Served {
    async fn seats(&self, _: ShardId) -> [Seat; SEATS] {
        std::array::from_fn(Seat::new)
    }

    async fn part(&self, shard: ShardId, seat: Seat, id: PartId) -> Result<Vec<u8>, Unknown> {
        let mut readings = self.readings.lock().unwrap();
        let (reading, snapshots) = (readings.entry(shard).or_default(), &self.snapshots[&shard]);
        *reading += usize::from(id.index == 0);
        let snapshot = &snapshots[snapshots.len().min(*reading) - 1];
        let mut bytes = snapshot.part(id.index).ok_or(Unknown::Refused(Refusal::Gone))?;
        let wallet = wallet_in(A).1.0.0;
        let account = bytes.windows(32).rposition(|key| key == wallet);
        if let Some(at) = account.filter(|_| seat.index() < self.liars) {
            bytes[at + 32] ^= 1;
        }
        Ok(bytes)
    }

    async fn known_directory(&self) -> Result<Arc<Directory>, Unknown> {
        Ok(self.directory.clone())
    }

    fn now(&self) -> Time {
        self.then.filter(|(began, _)| !began.elapsed().is_zero()).map_or(self.now, |(_, then)| then)
    }
}

fn figures(report: &Report) -> [u128; 3] {
    [report.balances, report.in_flight, report.counted_twice]
}

#[tokio::test(start_paused = true)]
async fn money_on_its_way_is_counted_in_flight() {
    let world = World::new();
    let (mut a, mut b) = (world.shard(A), world.shard(B));
    pay(&mut a, 30);
    deliver(&a, &mut b);
    pay(&mut a, 5);

    let report = world.audit(world.network(&[cut(&a)], &[cut(&b)])).await.unwrap();

    assert!(report.is_balanced());
    assert_eq!((figures(&report), report.streams_matched), ([1995, 5, 0], 2));
}

#[tokio::test(start_paused = true)]
async fn a_mark_to_governance_does_not_change_the_count_of_streams() {
    let mut world = World::new();
    Arc::make_mut(&mut world.genesis).version = protocol::Rules::V5.0;
    let (mut a, b) = (world.shard(A), world.shard(B));
    let is_in_a = |&number: &u64| Placement::even(2).route(fixtures::address(number).bucket()).shard == A;
    let neighbour = (wallet_in(A).0 + 1..).find(is_in_a).unwrap();
    grow(&mut a, 0, Some(Entry::Transfer(fixtures::transfer(wallet_in(A).0, neighbour, 30, 30))));
    assert!(a.slice(ShardId::GOVERNANCE, 0, Epoch(0)).is_some(), "R9: a fare within the shard leaves a mark");

    let report = world.audit(world.network(&[cut(&a)], &[cut(&b)])).await.unwrap();

    assert!(report.is_balanced());
    assert_eq!((figures(&report), report.streams_matched), ([2000, 0, 0], 2));
}

#[tokio::test(start_paused = true)]
async fn cuts_that_do_not_line_up_are_read_again() {
    let world = World::new();
    let (mut a, mut b) = (world.shard(A), world.shard(B));
    let (early_a, early_b) = (cut(&a), cut(&b));
    pay(&mut a, 30);
    deliver(&a, &mut b);
    deliver(&b, &mut a);

    let receiver_ahead = world.audit(world.network(&[early_a.clone(), cut(&a)], &[cut(&b)])).await.unwrap();
    assert!(receiver_ahead.is_balanced());
    assert_eq!(figures(&receiver_ahead), [2030, 0, 30]);

    let receiver_behind = world.audit(world.network(&[cut(&a)], &[early_b, cut(&b)])).await.unwrap();
    assert!(receiver_behind.is_balanced());
    assert_eq!(figures(&receiver_behind), [1970, 30, 0]);

    let never_lined_up = world.audit(world.network(&[early_a], &[cut(&b)])).await.unwrap();
    assert!(!never_lined_up.is_balanced());
    assert_eq!((never_lined_up.streams_unmatched, never_lined_up.discrepancies), (vec![(A, B)], vec![]));
}

/// The totals alone add up here: the 30 that was never credited looks like money in flight.
#[tokio::test(start_paused = true)]
async fn a_credit_that_differs_from_its_debit_is_caught() {
    let world = World::new();
    let (mut a, mut fork, mut b) = (world.shard(A), world.shard(A), world.shard(B));
    pay(&mut a, 100);
    pay(&mut fork, 70);
    deliver(&fork, &mut b);

    let report = world.audit(world.network(&[cut(&a)], &[cut(&b)])).await.unwrap();

    assert_eq!(report.discrepancies, [Discrepancy::Stream { from: A, to: B, entries: 1, debited: 100, credited: 70 }]);
}

#[tokio::test(start_paused = true)]
async fn a_credit_without_a_debit_is_caught() {
    let world = World::new();
    let (mut a, mut fork, mut b) = (world.shard(A), world.shard(A), world.shard(B));
    pay(&mut fork, 70);
    deliver(&fork, &mut b);
    let first = cut(&a);
    grow(&mut a, 35, None);
    let then = Some((tokio::time::Instant::now(), fixtures::START + Duration::from_secs(18)));

    let report = world.audit(Served { then, ..world.network(&[first, cut(&a)], &[cut(&b)]) }).await.unwrap();

    assert_eq!(report.discrepancies, [Discrepancy::CreditWithoutDebit { from: A, to: B, sent: 0, received: 1 }]);
}

/// The forgers give their slice a height that the sender has not reached. A sender that only lags looks the same.
#[tokio::test(start_paused = true)]
async fn a_credit_without_a_debit_never_passes_as_balanced_whatever_height_it_claims() {
    let world = World::new();
    let (mut a, mut fork, mut b) = (world.shard(A), world.shard(A), world.shard(B));
    (0..20).for_each(|_| grow(&mut fork, 0, None));
    pay(&mut fork, 70);
    deliver(&fork, &mut b);

    let report = world.audit(world.network(&[cut(&a)], &[cut(&b)])).await.unwrap();
    assert!(!report.is_balanced());
    assert_eq!((report.streams_unmatched, report.discrepancies), (vec![(A, B)], vec![]));

    pay(&mut a, 5);
    let report = world.audit(world.network(&[cut(&a)], &[cut(&b)])).await.unwrap();
    assert_eq!(report.discrepancies, [Discrepancy::Stream { from: A, to: B, entries: 1, debited: 5, credited: 70 }]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_holds_more_than_it_was_given_is_caught() {
    let mut world = World::new();
    let served = world.network(&[cut(&world.shard(A))], &[cut(&world.shard(B))]);
    Arc::make_mut(&mut world.genesis).openings[1].total = Amount(999);

    let report = world.audit(served).await.unwrap();

    let shard = Discrepancy::Shard { shard: B, balances: 1000, opening: Amount(999), received: 0, sent: 0 };
    assert_eq!(report.discrepancies, [shard, Discrepancy::Supply { supply: Amount(1999), found: 2000 }]);
}

#[tokio::test(start_paused = true)]
async fn false_and_old_snapshots_are_passed_over() {
    let world = World::new();
    let served = world.network(&[cut(&world.shard(A))], &[cut(&world.shard(B))]);

    let report = world.audit(Served { liars: 6, ..served.clone() }).await.unwrap();
    assert_eq!((report.is_balanced(), report.balances), (true, 2000));
    assert_eq!(world.audit(Served { liars: 7, ..served.clone() }).await.unwrap_err().shard, A);
    let later = Served { now: fixtures::START + Duration::from_secs(600), ..served.clone() };
    assert!(world.audit(later).await.unwrap_err().to_string().contains("600 s from now"));
    let earlier = Served { now: fixtures::START - Duration::from_secs(600), ..served };
    assert!(world.audit(earlier).await.unwrap_err().to_string().contains("600 s from now"));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_by_keys_that_are_known_to_have_left_is_passed_over() {
    let world = World::new();
    let mut served = world.network(&[cut(&world.shard(A))], &[cut(&world.shard(B))]);
    let later = &mut Arc::make_mut(&mut served.directory).committees[B.slot()];
    (later.epoch, later.members[0].key) = (Epoch(1), fixtures::wallet(0).public());

    assert!(world.audit(served).await.unwrap_err().to_string().contains("keys of shard 1 that have been retired"));
}

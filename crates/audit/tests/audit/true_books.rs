//! Audits that find true books unbalanced.

use chain::{Chain, Snapshot};
use client::Unknown;
use protocol::wire::{PartId, Refusal};
use protocol::*;
use ridgeline_audit::{Source, audit};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const A: ShardId = ShardId(0);
const B: ShardId = ShardId(1);
const ADDED: ShardId = ShardId(2);
const PATIENCE: Duration = Duration::from_secs(2);

fn wallets_in(shard: ShardId) -> impl Iterator<Item = u64> {
    (0..).filter(move |&number| Placement::even(2).route(fixtures::address(number).bucket()).shard == shard)
}

/// Governance, A and B. Each shard has 20 wallets of 1,000.
fn open() -> (Arc<Genesis>, [Chain; 3]) {
    let open = |shard| {
        let balances = Vec::from_iter(wallets_in(shard).take(20).map(|it| (fixtures::address(it), Amount(1000))));
        ledger::opening::write(&Placement::even(2), shard, &balances).unwrap()
    };
    let (openings, summaries): (Vec<_>, _) = [A, B].map(open).into_iter().unzip();
    let genesis = Arc::new(fixtures::genesis(summaries));
    let chains = [(ShardId::GOVERNANCE, &[][..]), (A, &openings[0]), (B, &openings[1])]
        .map(|(shard, opening)| Chain::from_genesis(genesis.clone(), shard, opening).unwrap());
    (genesis, chains)
}

/// A final block of those entries that the shard takes.
fn grow(chain: &mut Chain, time: Time, entries: impl IntoIterator<Item = Entry>) -> Snapshot {
    let mut draft = chain.draft(chain.tip(), time, Seat::new(0));
    entries.into_iter().for_each(|entry| _ = draft.add(entry, &Zip215));
    let executed = draft.finish();
    let certified = fixtures::finalize(&chain.insert(executed).block().unwrap().header);
    chain.finalize(&certified.certificate.verify(chain.committee(), &Zip215).unwrap());
    chain.snapshot().unwrap()
}

pub fn slice(from: &Chain, to: &Chain) -> Option<Entry> {
    let (sender, tip) = (from.shard(), to.tip());
    Some(Entry::Slice(Box::new(
        from.slice(to.shard(), tip.counts(sender).received, tip.peer_committee(sender)?.epoch)
            .map(fixtures::attested)?,
    )))
}

pub fn report(shard: ShardId, seat: Seat, time: Time, condition: Condition) -> Entry {
    let key = fixtures::validator_key(shard, seat);
    let health = Health {
        validator: key.public(),
        process: fixtures::PROCESS,
        time,
        directory_version: fixtures::LATEST_VERSION,
        condition,
        testimony: None,
        rejoin: None,
    };
    Entry::Health(Box::new(health.sign(fixtures::NETWORK, &key)))
}

#[derive(Clone)]
struct Served {
    /// One for each reading of a shard, and the last from then on.
    snapshots: BTreeMap<ShardId, Vec<Snapshot>>,
    readings: Arc<Mutex<BTreeMap<ShardId, usize>>>,
    /// What the first seat of governance serves instead.
    old_governance: Option<Snapshot>,
    directory: Arc<Directory>,
    now: Time,
}

impl Source for Served {
    async fn seats(&self, _: ShardId) -> [Seat; SEATS] {
        std::array::from_fn(Seat::new)
    }

    async fn part(&self, shard: ShardId, seat: Seat, id: PartId) -> Result<Vec<u8>, Unknown> {
        let mut readings = self.readings.lock().unwrap();
        let (reading, snapshots) = (readings.entry(shard).or_default(), &self.snapshots[&shard]);
        *reading += usize::from(id.index == 0);
        let old = self.old_governance.as_ref().filter(|_| (shard, seat.index()) == (ShardId::GOVERNANCE, 0));
        let snapshot = old.unwrap_or(&snapshots[snapshots.len().min(*reading) - 1]);
        snapshot.part(id.index).ok_or(Unknown::Refused(Refusal::Gone))
    }

    async fn known_directory(&self) -> Result<Arc<Directory>, Unknown> {
        Ok(self.directory.clone())
    }

    fn now(&self) -> Time {
        self.now
    }
}

/// The liar's snapshot is true, and 15 s old. The audit's own client has the newest directory.
#[tokio::test(start_paused = true)]
async fn one_liar_in_governance_cannot_make_true_books_unbalanced_by_hiding_an_added_shard() {
    let (genesis, [mut governance, a, b]) = open();
    let mut now = fixtures::START;
    let old = grow(&mut governance, now, []);
    let order = |governance: &mut Chain, action| {
        let command = fixtures::endorse(governance.governance().unwrap().draft(action, fixtures::START));
        grow(governance, fixtures::START, [Entry::Command(Box::new(command))]);
    };
    for (seat, member) in Seat::all().zip(fixtures::committee(ADDED).members) {
        order(&mut governance, Action::AddStandby { member, site: None });
        grow(&mut governance, now, [report(ADDED, seat, now, Condition::Spare)]);
    }
    order(&mut governance, Action::AddShard { standbys: Vec::new() });
    let warrant = governance.bulletin().unwrap().warrant(|_| true).unwrap();
    let added = Chain::founded(genesis.clone(), Committees::new(&genesis).verify_warrant(warrant, &Zip215).unwrap());

    let mut chains = [governance, a, b, added];
    for _ in 0..30 {
        now += Duration::from_millis(500);
        let well =
            |shard| Seat::all().map(move |it| report(shard, it, now, Condition::Seated(fixtures::all_well(shard))));
        grow(&mut chains[0], now, [A, B, ADDED].into_iter().flat_map(well));
        for to in 0..chains.len() {
            let slices = Vec::from_iter(chains.iter().filter_map(|from| slice(from, &chains[to])));
            grow(&mut chains[to], now, slices);
        }
    }
    assert!(chains[3].ledger().unwrap().total() > 0, "the added shard has been given accounts");

    let snapshots = chains.iter().map(|chain| (chain.shard(), vec![chain.snapshot().unwrap()])).collect();
    let directory = chains[0].directory().clone();
    let honest = Served { snapshots, readings: Arc::default(), old_governance: None, directory, now };
    assert!(audit(&honest, &genesis, PATIENCE, &|_| ()).await.unwrap().is_balanced());
    let one_lies = Served { old_governance: Some(old), ..honest };
    assert_eq!(audit(&one_lies, &genesis, PATIENCE, &|_| ()).await.unwrap().discrepancies, []);
}

/// A fare crosses from A to B between their two readings, as fares do in every audit of a busy network.
#[tokio::test(start_paused = true)]
async fn true_books_are_not_unbalanced_when_two_shards_clocks_differ() {
    for skew in [0, 16].map(Duration::from_secs) {
        let (genesis, [mut governance, mut a, mut b]) = open();
        let now = fixtures::START + Duration::from_secs(16);
        let [payer, payee] = [A, B].map(|shard| wallets_in(shard).next().unwrap());
        let fare =
            Transfer { expiry: now + Duration::from_secs(30), ..fixtures::transfer(payer, payee, 30, 1).transfer };
        let fare = Entry::Transfer(fare.sign(&fixtures::wallet(payer)));
        let of_a = vec![grow(&mut a, now + skew, []), grow(&mut a, now + skew, [fare])];
        let credit = slice(&a, &b).unwrap();
        // X5: after a longer step, B would take no credit.
        grow(&mut b, (now - skew).min(fixtures::START + Duration::from_secs(8)), []);
        let of_b = vec![grow(&mut b, now - skew, [credit])];
        let snapshots = [(A, of_a), (B, of_b), (ShardId::GOVERNANCE, vec![grow(&mut governance, now, [])])].into();
        let directory = genesis.directory.clone().into();
        let served = Served { snapshots, readings: Arc::default(), old_governance: None, directory, now };

        if let Ok(report) = audit(&served, &genesis, PATIENCE, &|_| ()).await {
            assert_eq!(report.discrepancies, [], "with clocks that are {skew:?} ahead in A, and as far behind in B");
        }
    }
}

/// A's clocks are 16 s ahead and B's as far behind. A's first two snapshots are from before the fare, and 35 s apart.
#[tokio::test(start_paused = true)]
async fn true_books_are_not_unbalanced_by_old_snapshots_of_a_shard_whose_clocks_are_ahead() {
    let (genesis, [mut governance, mut a, mut b]) = open();
    let at = |seconds| fixtures::START + Duration::from_secs(seconds);
    let (now, [payer, payee]) = (at(20), [A, B].map(|shard| wallets_in(shard).next().unwrap()));
    let fare = Transfer { expiry: at(50), ..fixtures::transfer(payer, payee, 30, 1).transfer };
    let fare = Entry::Transfer(fare.sign(&fixtures::wallet(payer)));
    let mut of_a = Vec::from([0, 12, 24, 35].map(|seconds| grow(&mut a, at(seconds), [])));
    of_a.drain(1..3);
    of_a.push(grow(&mut a, at(36), [fare]));
    let credit = slice(&a, &b).unwrap();
    let of_b = vec![grow(&mut b, at(4), [credit])];
    let snapshots = [(A, of_a), (B, of_b), (ShardId::GOVERNANCE, vec![grow(&mut governance, now, [])])].into();
    let directory = genesis.directory.clone().into();
    let served = Served { snapshots, readings: Arc::default(), old_governance: None, directory, now };

    let report = audit(&served, &genesis, PATIENCE, &|_| ()).await.unwrap();
    assert!(report.is_balanced(), "{:?}", report.discrepancies);
}

/// A's clocks are 35 s ahead, and the auditor's runs. A's first seat lies: it serves true snapshots, but old ones.
#[derive(Clone)]
struct FarAhead {
    others: Served,
    /// From before the fare: one that passes for recent at once, and one that does 14 s later.
    old: [Snapshot; 2],
    /// What A's honest validators serve in each second, and the last from then on.
    honest: Vec<Snapshot>,
    began: tokio::time::Instant,
}

impl FarAhead {
    fn new() -> (Arc<Genesis>, Self) {
        let (genesis, [mut governance, mut a, mut b]) = open();
        let at = |seconds| fixtures::START + Duration::from_secs(seconds);
        let (now, [payer, payee]) = (at(20), [A, B].map(|shard| wallets_in(shard).next().unwrap()));
        let fare = Transfer { expiry: at(80), ..fixtures::transfer(payer, payee, 30, 1).transfer };
        let [.., first, second] = [0, 13, 26, 39, 54].map(|seconds| grow(&mut a, at(seconds), []));
        grow(&mut a, at(55), [Entry::Transfer(fare.sign(&fixtures::wallet(payer)))]);
        let credit = slice(&a, &b).unwrap();
        grow(&mut b, at(10), []);
        let snapshots =
            [(B, vec![grow(&mut b, now, [credit])]), (ShardId::GOVERNANCE, vec![grow(&mut governance, now, [])])]
                .into();
        let honest = (56..90).map(|seconds| grow(&mut a, at(seconds), [])).collect();
        let directory = genesis.directory.clone().into();
        let others = Served { snapshots, readings: Arc::default(), old_governance: None, directory, now };
        (genesis, Self { others, old: [first, second], honest, began: tokio::time::Instant::now() })
    }
}

impl Source for FarAhead {
    async fn seats(&self, shard: ShardId) -> [Seat; SEATS] {
        self.others.seats(shard).await
    }

    async fn part(&self, shard: ShardId, seat: Seat, id: PartId) -> Result<Vec<u8>, Unknown> {
        let second = self.began.elapsed().as_secs() as usize;
        let snapshot = match (shard, seat.index()) {
            (A, 0) => &self.old[usize::from(second >= 14)],
            (A, _) => &self.honest[second.min(self.honest.len() - 1)],
            _ => return self.others.part(shard, seat, id).await,
        };
        snapshot.part(id.index).ok_or(Unknown::Refused(Refusal::Gone))
    }

    async fn known_directory(&self) -> Result<Arc<Directory>, Unknown> {
        self.others.known_directory().await
    }

    fn now(&self) -> Time {
        self.others.now + self.began.elapsed()
    }
}

#[tokio::test(start_paused = true)]
async fn one_liar_cannot_make_true_books_unbalanced_in_a_shard_whose_clocks_are_far_ahead() {
    let (genesis, served) = FarAhead::new();
    let report = audit(&served, &genesis, Duration::from_secs(18), &|_| ()).await.unwrap();
    assert_eq!((report.discrepancies, report.streams_unmatched), (vec![], vec![(A, B)]));
}

/// The fare's block is final and its credit has landed. But A stalls before any honest follower hears of that.
#[tokio::test(start_paused = true)]
async fn nor_if_that_shard_stalls_in_the_moment_of_a_fare() {
    let (genesis, mut served) = FarAhead::new();
    served.honest = vec![served.old[1].clone()];
    let report = audit(&served, &genesis, Duration::from_secs(18), &|_| ()).await.unwrap();
    assert_eq!((report.discrepancies, report.streams_unmatched), (vec![], vec![(A, B)]));
}

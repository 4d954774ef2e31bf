//! Audits against a thief of old keys. Most go through a real client, to which the thief has shown a copy of the directory.

use crate::true_books::{report, slice};
use crate::{A, B, World, cut};
use chain::{Chain, Snapshot};
use client::{Checkpoint, Client, Connector, Options, Unknown};
use net::{Event, Links};
use protocol::wire::{Reply, Request, SnapshotPart};
use protocol::*;
use ridgeline_audit::{Discrepancy, Patience, Source, pull};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

/// The client, with the chains' clock and no search for the leader.
#[derive(Clone)]
struct Asking(Client);

impl Source for Asking {
    async fn seats(&self, _: ShardId) -> [Seat; SEATS] {
        [Seat::new(0); SEATS]
    }

    async fn part(&self, shard: ShardId, seat: Seat, id: wire::PartId) -> Result<Vec<u8>, Unknown> {
        self.0.part(shard, seat, id).await
    }

    async fn known_directory(&self) -> Result<Arc<Directory>, Unknown> {
        self.0.known_directory().await
    }

    fn now(&self) -> Time {
        fixtures::START
    }
}

/// The first key of A serves this snapshot. Returns its endpoint.
fn serve(snapshot: Snapshot) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let endpoint = listener.local_addr().unwrap().to_string();
    let mut links = Links::validator(&fixtures::validator_key(A, Seat::new(0)), fixtures::NETWORK, listener).unwrap();
    links.set_roster([], &[fixtures::access_key().public()]);
    tokio::spawn(async move {
        loop {
            links.ready().await;
            let mut replies = Vec::new();
            links.receive(|event| {
                if let Event::Frame(from, bytes) = event
                    && let Request::Snapshot { ticket, part: id } = codec::decode(bytes)?
                {
                    let part = SnapshotPart { id, bytes: snapshot.part(id.index).unwrap() };
                    replies.push((from, Reply::Snapshot { ticket, part }));
                }
                Ok(())
            });
            replies.into_iter().for_each(|(to, reply)| _ = links.send(to, &codec::encode(&reply)));
        }
    });
    endpoint
}

/// Whether it takes a snapshot of A by its first keys. Governance lists `listed` for A, and is out of reach. B's copy lists `copied`.
async fn is_believed(listed: fn(Committee) -> Committee, copied: fn(Committee) -> Committee, seconds: u64) -> bool {
    let (world, mut first) = (World::new(), fixtures::committee(A));
    first.members[0].endpoint = serve(cut(&world.shard(A)));
    let mut directory = world.genesis.directory.clone();
    directory.apply(&Change::Committee(listed(first.clone())));
    let (version, mut copy) = (directory.version, directory.clone());
    copy.apply(&Change::Committee(copied(first)));
    let prove = |shard, directory: Directory| {
        let mut reading = world.shard(shard).read(None).unwrap();
        reading.roots.directory = directory.hash();
        let (state, directory_version) = (reading.roots.hash(), directory.version);
        reading.at = fixtures::finalize(&Header { state, directory_version, ..reading.at.header });
        Some((directory, reading))
    };
    let (directory, copy) = (prove(ShardId::GOVERNANCE, directory), prove(B, copy));
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("checkpoint");
    std::fs::write(&path, codec::encode(&Checkpoint { introductions: Vec::new(), directory, copy })).unwrap();
    let (genesis, access_key) = (world.genesis.clone(), fixtures::access_key());
    let connector = Connector { genesis, access_key, checkpoint_file: Some(path), contacts: Vec::new() };
    let source = Asking(connector.connect(Options::default()));
    assert_eq!(source.known_directory().await.unwrap().version, version, "it judges by the copy");
    pull(&source, &world.genesis, A, Patience::in_all(Duration::from_secs(seconds))).await.is_ok()
}

fn after_five_have_left(first: Committee) -> Committee {
    let mut present = Committee { epoch: Epoch(5), ..first };
    (1..6).for_each(|seat| present.members[seat].key = SecretKey::derived("standby", seat as u64).public());
    present
}

#[tokio::test]
async fn control_a_snapshot_by_the_keys_that_both_directories_list_is_taken() {
    assert!(is_believed(|it| it, |it| it, 300).await);
}

#[tokio::test]
async fn a_ledger_shards_copy_does_not_bring_back_keys_that_are_known_to_have_left() {
    assert!(!is_believed(after_five_have_left, |first| Committee { epoch: Epoch(6), ..first }, 5).await);
}

#[tokio::test]
async fn nor_are_keys_believed_that_only_a_copy_shows_to_have_left() {
    assert!(!is_believed(|it| it, after_five_have_left, 5).await);
}

/// The states of governance and of A, once the last seat of A has changed hands.
fn after_a_replacement(world: &World) -> [Snapshot; 2] {
    let mut now = fixtures::START;
    let grow = |chain: &mut Chain, now, entries: Vec<Entry>| {
        let mut draft = chain.draft(chain.tip(), now, Seat::new(0));
        entries.into_iter().for_each(|entry| _ = draft.add(entry, &Zip215));
        let executed = draft.finish();
        let voted = fixtures::finalize(&chain.insert(executed).block().unwrap().header).certificate.statement;
        let committed = fixtures::certify(chain.shard(), Statement { kind: Kind::Commit, ..voted }, 0..QUORUM);
        chain.finalize(&committed.verify(chain.committee(), &Zip215).unwrap());
    };
    let order = |governance: &mut Chain, action| {
        let command = fixtures::endorse(governance.governance().unwrap().draft(action, fixtures::START));
        grow(governance, fixtures::START, vec![Entry::Command(Box::new(command))]);
    };
    let mut chains = [ShardId::GOVERNANCE, A, B].map(|shard| world.shard(shard));
    let (validator, standby) = (fixtures::committee(A).key(Seat::new(6)), (ShardId(9), Seat::new(0)));
    let member = fixtures::committee(standby.0).members[0].clone();
    order(&mut chains[0], Action::AddStandby { member, site: None });
    grow(&mut chains[0], now, vec![report(standby.0, standby.1, now, Condition::Spare)]);
    order(&mut chains[0], Action::Replace { validator, standby: None });
    for _ in 0..30 {
        now += Duration::from_millis(500);
        let well =
            |shard| Seat::all().map(move |it| report(shard, it, now, Condition::Seated(fixtures::all_well(shard))));
        let following = report(standby.0, standby.1, now, Condition::Following { caught_up: true });
        grow(&mut chains[0], now, [A, B].into_iter().flat_map(well).chain([following]).collect());
        for to in 0..chains.len() {
            let slices = chains.iter().filter_map(|from| slice(from, &chains[to])).collect();
            grow(&mut chains[to], now, slices);
        }
        if chains[0].directory().seat_of(&validator).is_none() {
            return [cut(&chains[0]), cut(&chains[1])];
        }
    }
    panic!("the seat has not changed hands");
}

/// money-x70. The audit's client has only the genesis, and a thief of A's first keys answers for A.
#[tokio::test(start_paused = true)]
async fn keys_are_not_believed_that_the_audits_own_snapshot_of_governance_shows_to_have_left() {
    let world = World::new();
    let mut forged = world.shard(A);
    (0..40).for_each(|_| crate::grow(&mut forged, 0, None));
    let mut served = world.network(&[cut(&forged)], &[cut(&world.shard(B))]);
    assert!(world.audit(served.clone()).await.unwrap().is_balanced());

    let [governance, _] = after_a_replacement(&world);
    served.snapshots.insert(ShardId::GOVERNANCE, vec![governance]);
    let audited = world.audit(served).await.map(|report| report.discrepancies);

    assert!(audited.unwrap_err().to_string().contains("keys of shard 0 that have been retired"));
}

/// money-x71. The same, but governance's first snapshot is from just before the change. The thief leaves out a debit.
#[tokio::test(start_paused = true)]
async fn books_are_not_called_unbalanced_on_the_word_of_keys_that_a_later_snapshot_shows_to_have_left() {
    let world = World::new();
    let (mut a, mut forged, mut b) = (world.shard(A), world.shard(A), world.shard(B));
    crate::pay(&mut a, 30);
    crate::deliver(&a, &mut b);
    (0..40).for_each(|_| crate::grow(&mut forged, 0, None));
    let mut served = world.network(&[cut(&forged)], &[cut(&b)]);
    let [governance, _] = after_a_replacement(&world);
    served.snapshots.get_mut(&ShardId::GOVERNANCE).unwrap().push(governance);

    let audited = world.audit(served).await.map(|report| report.discrepancies);

    assert!(audited.unwrap_err().to_string().contains("keys of shard 0 that have been retired"));
}

/// A change of keys in another shard does not hide a fault.
#[tokio::test(start_paused = true)]
async fn an_audit_that_begins_again_for_new_keys_still_finds_what_is_wrong() {
    let mut world = World::new();
    let [governance, a] = after_a_replacement(&world);
    let mut served = world.network(&[a], &[cut(&world.shard(B))]);
    served.snapshots.get_mut(&ShardId::GOVERNANCE).unwrap().push(governance);
    Arc::make_mut(&mut world.genesis).openings[1].total = Amount(999);

    let report = world.audit(served).await.unwrap();

    assert!(report.discrepancies.contains(&Discrepancy::Supply { supply: Amount(1999), found: 2000 }));
}

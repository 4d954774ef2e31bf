//! The directory's changes, and governance's certificates of committees.

use proptest::prelude::*;
use ridgeline_protocol::fixtures::{self, NETWORK, START, finalize};
use ridgeline_protocol::*;

use crate::samples::{SHARD, genesis, header, roots};

const NEW: ShardId = ShardId(7);
const START_HEIGHT: Height = Height(40);

fn charter(shard: ShardId, epoch: u64, start: Option<BlockId>) -> Charter {
    let committee = Committee { epoch: Epoch(epoch), ..fixtures::committee(shard) };
    Charter { number: epoch, committee, start, author: fixtures::committee(ShardId::GOVERNANCE) }
}

fn rescue(epoch: u64) -> Charter {
    charter(SHARD, epoch, Some(BlockId { height: START_HEIGHT, hash: Hash::ZERO }))
}

fn bulletin(from: ShardId, charters: Vec<Charter>) -> Bulletin {
    let directory = Directory { notices: Notices { charters, ..Notices::default() }, ..genesis().directory };
    let roots = StateRoots { directory: directory.hash(), ..roots() };
    let signers = fixtures::committee(from).signers();
    let at = finalize(&Header { shard: from, epoch: Epoch(0), signers, state: roots.hash(), ..header() });
    Bulletin { introductions: Vec::new(), at, roots, other_books: Hash::ZERO, directory }
}

pub fn warrant(charter: Charter) -> Warrant {
    let others = vec![self::charter(ShardId(5), 1, None), charter.clone(), self::charter(ShardId(6), 1, None)];
    bulletin(ShardId::GOVERNANCE, others).warrant(|it| *it == charter).unwrap()
}

pub fn founding() -> Introduction {
    Introduction::Warrant(Box::new(warrant(charter(NEW, 1, None))))
}

pub fn command() -> SignedCommand {
    let action = Action::Move { from: SHARD, to: Some(NEW), buckets: 85 };
    fixtures::endorse(Command { network: NETWORK, sequence: 3, expiry: START, action })
}

pub fn health() -> SignedHealth {
    let (key, peer) = (fixtures::validator_key(SHARD, Seat::new(0)), fixtures::committee(SHARD).key(Seat::new(1)));
    let observed = Observations {
        shard: SHARD,
        stalled_ms: Some(1),
        delay_ms: 2,
        absent_ms: vec![(peer, 3)],
        caught: Vec::new(),
        forgers: Vec::new(),
        accounts: 4,
        transfers_per_s: 5,
        hot: vec![(Bucket::new(6), 7)],
        silent_ms: vec![(NEW, 8)],
        ahead_s: vec![(NEW, [11; SEATS])],
        archived: Height(9),
        holds_unarchived: true,
        set_aside: None,
        seated: None,
    };
    Health {
        validator: key.public(),
        process: fixtures::PROCESS,
        time: START,
        directory_version: 10,
        condition: Condition::Seated(observed),
        testimony: None,
        rejoin: None,
    }
    .sign(NETWORK, &key)
}

fn admit(committees: &mut Committees, warrant: Warrant) -> Result<(), Invalid> {
    committees.admit(&Introduction::Warrant(Box::new(warrant)), &Zip215)
}

fn verdict(committees: &Committees, shard: ShardId, epoch: u64, height: Height) -> Result<(), Invalid> {
    let signers = fixtures::committee(shard).signers();
    committees.verify(finalize(&Header { shard, epoch: Epoch(epoch), signers, height, ..header() }), &Zip215).map(drop)
}

#[test]
fn a_new_shard_is_trusted_only_by_a_warrant_of_which_no_byte_can_be_changed() {
    let mut committees = Committees::new(&genesis());
    assert_eq!(verdict(&committees, NEW, 1, Height(1)), Err(Invalid::UnknownCommittee(NEW, Epoch(1))));
    let bytes = codec::encode(&founding());
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 8);
        let (mut fooled, Ok(forged)) = (committees.clone(), codec::decode::<Introduction>(&changed)) else { continue };
        let is_admitted = fooled.admit(&forged, &Zip215).is_ok();
        assert!(!is_admitted || forged.committee() == founding().committee(), "byte {at}");
    }
    committees.admit(&founding(), &Zip215).unwrap();
    assert_eq!(verdict(&committees, NEW, 1, Height(1)), Ok(()));
}

#[test]
fn only_governance_charters_committees_and_never_its_own() {
    let mut committees = Committees::new(&genesis());
    let by_a_shard = bulletin(SHARD, vec![rescue(2)]);
    assert_eq!(by_a_shard.warrant(|_| true), None);
    let relabelled =
        Warrant { at: by_a_shard.at, ..bulletin(ShardId::GOVERNANCE, vec![rescue(2)]).warrant(|_| true).unwrap() };
    assert_eq!(admit(&mut committees, relabelled), Err(Invalid::WrongSubject));
    let own = charter(ShardId::GOVERNANCE, 2, rescue(2).start);
    assert_eq!(admit(&mut committees, warrant(own)), Err(Invalid::WrongSubject));
}

#[test]
fn a_rescue_ends_the_old_committee_at_its_start_and_skips_no_other() {
    let mut committees = Committees::new(&genesis());
    assert_eq!(admit(&mut committees, warrant(rescue(3))), Err(Invalid::UnknownCommittee(SHARD, Epoch(1))));
    admit(&mut committees, warrant(rescue(2))).unwrap();

    assert_eq!(verdict(&committees, SHARD, 0, START_HEIGHT), Ok(()));
    assert_eq!(verdict(&committees, SHARD, 0, START_HEIGHT.next()), Err(Invalid::OutsideEpoch(START_HEIGHT)));
    assert_eq!(verdict(&committees, SHARD, 1, START_HEIGHT.next()), Err(Invalid::OutsideEpoch(START_HEIGHT)));
    assert_eq!(verdict(&committees, SHARD, 2, START_HEIGHT.next()), Ok(()));
}

#[test]
fn a_bulletin_with_another_directory_is_refused() {
    let (honest, mut committees) = (bulletin(ShardId::GOVERNANCE, Vec::new()), Committees::new(&genesis()));
    let mut forged = honest.clone();
    forged.directory.notices.leaving.push(fixtures::committee(SHARD).members[0].clone());
    assert_eq!(forged.verify(&mut committees, &Zip215), Err(Invalid::BadProof));
    assert!(honest.verify(&mut committees, &Zip215).is_ok());
}

#[test]
fn a_report_proves_a_lie_only_with_two_contradicting_ballots_of_the_accused() {
    let [liar, witness] = [1, 2].map(|seat| fixtures::validator_key(SHARD, Seat::new(seat)));
    let holds = |hashes: [u8; 2], signer: &SecretKey| {
        let ballot = |byte| {
            let block = BlockId { height: Height(1), hash: Hash([byte; 32]) };
            Statement { kind: Kind::Propose, epoch: Epoch(0), view: View(0), block }
                .sign(&genesis().scope(SHARD), signer)
        };
        let mut report = Health { validator: witness.public(), ..health().health };
        let Condition::Seated(observed) = &mut report.condition else { unreachable!() };
        observed.caught.push(Caught { liar: liar.public(), ballots: hashes.map(ballot) });
        report.sign(NETWORK, &witness).checks(NETWORK).and_then(|checks| Zip215.require(&checks))
    };
    assert_eq!(holds([1, 2], &liar), Ok(()));
    assert_eq!(holds([1, 1], &liar), Err(Invalid::NoConflict));
    assert_eq!(holds([1, 2], &witness), Err(Invalid::BadSignature));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_placement_matches_a_plain_table_and_keeps_its_runs_whole(
        changes in prop::collection::vec((0..16usize, 0..16u16, 0..3u16), 0..12),
    ) {
        let mut placement = Placement::even(4);
        let mut table: Vec<_> = Bucket::all().map(|bucket| placement.route(bucket)).collect();
        for (first, len, shard) in changes {
            let run = Run { first: Bucket::new(first * 1024), len: len * 1024 };
            let route = Route { shard: ShardId(shard), generation: Generation(1) };
            placement.set(run, route);
            run.buckets().for_each(|bucket| table[bucket.index()] = route);
        }
        prop_assert!(Bucket::all().all(|bucket| placement.route(bucket) == table[bucket.index()]));
        prop_assert_eq!(placement.runs().count(), table.chunk_by(|a, b| a == b).count());
        prop_assert_eq!(codec::decode::<Placement>(&codec::encode(&placement)).unwrap(), placement);
    }
}

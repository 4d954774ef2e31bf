//! P15: records go with their account, through moves and snapshots.

use crate::authorizations::*;
use crate::handovers::{Parties, RIDER, deliver};
use crate::network::*;
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::{Chain, Rejected};

/// Moves the rider's bucket, and restores the receiver from a snapshot after every `stride` slices. Returns how many it took.
pub fn move_rider(all: &mut Parties, stride: usize) -> usize {
    let money = all.money();
    all.order(B, START);
    deliver(&all.governance, &mut all.a, START);
    all.a = through_a_snapshot(&all.a);
    let mut slices = 0;
    while all.b.balance(&address(RIDER)).is_none() {
        all.acknowledge_batches();
        assert!(codec::encoded_len(&all.a.slice_for(&all.b)) < 2 * MAX_SLICE_BYTES);
        deliver(&all.a, &mut all.b, START);
        slices += 1;
        if slices % stride == 0 {
            all.b = through_a_snapshot(&all.b);
        }
        assert_eq!(all.money(), money);
        let ledger = all.b.ledger().unwrap();
        assert!(ledger.authorized().all(|(_, has, records)| Authorization::available(has, &records).is_some()));
    }
    assert_eq!(all.a.ledger().unwrap().authorized().count(), 0);
    slices
}

fn through_a_snapshot(chain: &Chain) -> Chain {
    let parts = parts(chain);
    assert!(parts.iter().all(|part| part.len() < 1 << 20));
    crate::upgrades::restored(chain, &parts).unwrap()
}

/// In blocks of 4,000, without signatures.
pub fn commit_all(chain: &mut Chain, operations: impl Iterator<Item = AccountOperation>) -> Vec<SignedOperation> {
    let all = Vec::from_iter(operations.map(|operation| SignedOperation { operation, signature: Signature([0; 64]) }));
    for some in all.chunks(4000) {
        let mut draft = chain.draft(chain.tip(), START, Seat::new(0));
        some.iter().for_each(|signed| draft.add(entry_of(signed), &AlreadyChecked).unwrap());
        let executed = draft.finish();
        assert!(chain.adopt(executed).iter().all(|it| it.outcome.is_success()));
    }
    all
}

#[test]
fn after_a_close_and_a_move_resends_get_their_old_answers_and_the_hold_still_holds() {
    let mut all = Parties::new();
    let issue = by(RIDER, card(500));
    let card = issue.operation.id();
    let tap_in = by(CARD, hold(Some(card), 400));
    let history = [issue, tap_in, by(CARD, debit(card, &[(BUS, 1), (TRAM, 2)])), by(RIDER, AccountAction::Close(card))];
    all.a.commit(history.iter().map(entry_of));
    let settlements = |chain: &Chain| {
        Vec::from_iter(history.iter().flat_map(|it| chain.proven(it).into_inner().settlements).map(|it| it.0))
    };
    let (answers, records) = (settlements(&all.a), all.a.rider().records);

    move_rider(&mut all, 1);
    assert_eq!((settlements(&all.b), all.b.rider().records), (answers, records));
    history.iter().for_each(|signed| assert_eq!(all.b.rejection(entry_of(signed)), Rejected::Duplicate));
    assert_eq!(
        all.a.rejection(entry_of(&by(CARD, debit(card, &[(BUS, 1)])))),
        Rejected::Refused(wire::Refusal::Moved(B))
    );
    assert_eq!(all.b.run(CARD, debit(card, &[(BUS, 1)])), "not-authorized");
    assert_eq!(all.b.commit([pay(RIDER, BUS, 593, 0)])[0].outcome, Outcome::Declined);
    assert_eq!(all.b.run(OFFICE, debit(history[1].operation.id(), &[(BUS, 400)])), "paid");
}

#[test]
fn no_parcel_parts_the_legs_of_a_debit() {
    let mut all = Parties::new();
    // Seven does not divide the size of a parcel.
    let split = |nonce| fixtures::operation(address(RIDER), key(RIDER).public(), debit(None, &[(RIDER, 1); 7]), nonce);
    let splits = commit_all(&mut all.a, (0..1000).map(split));
    assert!(move_rider(&mut all, 1) > 2);
    for split in splits {
        let at = all.b.recall(&split.operation.id()).unwrap();
        assert_eq!(all.b.with_legs(at.height, &[at.record]).len(), 7);
    }
}

#[test]
fn a_bucket_of_5000_full_accounts_moves_in_bounded_slices_and_parts() {
    let (bucket, mut crowd) = (address(RIDER).bucket(), vec![address(RIDER)]);
    let mut keys = [Address(PublicKey([7; 32])); 4096];
    for first in (0u64..).step_by(keys.len()) {
        (first..).zip(&mut keys).for_each(|(number, key)| key.0.0[..8].copy_from_slice(&number.to_le_bytes()));
        crowd.extend(ledger::Account::each(&keys).filter(|it| it.bucket() == bucket).map(|it| *it.address()));
        if crowd.len() >= 5000 {
            break;
        }
    }
    let balances = Vec::from_iter(crowd.iter().map(|&account| (account, Amount(OPENING))));
    let (file, opening) = ledger::opening::write(&Placement::even(2), A, &balances).unwrap();
    let genesis = std::sync::Arc::new(fixtures::genesis(vec![opening, genesis().openings[1].clone()]));
    let open = |shard, file: &[u8]| Chain::from_genesis(genesis.clone(), shard, file).unwrap();
    let mut all =
        Parties { governance: open(ShardId::GOVERNANCE, &[]), a: open(A, &file), b: open(B, opening_file(B)) };
    let fill =
        |&account: &Address| (0..16).map(move |nonce| fixtures::operation(account, account.0, hold(None, 7), nonce));
    commit_all(&mut all.a, crowd.iter().flat_map(fill));
    assert_eq!(all.a.rough_weight(), crowd.len() as u64 * 81);
    all.a = through_a_snapshot(&all.a);
    let before = all.a.rider();

    assert!(move_rider(&mut all, 25) > 50);
    let after = all.b.rider();
    assert_eq!((&after.records, &after.within_bucket), (&before.records, &before.within_bucket));
    assert_eq!((all.b.ledger().unwrap().authorized().count(), after.available().0), (crowd.len(), OPENING - 16 * 12));
}

#[test]
fn the_legs_of_a_debit_stay_together_when_wrong_clocks_have_them_attested_anew() {
    let (mut a, ahead) = (open(A), seconds(365 * 86_400));
    let split = by_at(ahead, RIDER, debit(None, &[(BUS, 1), (TRAM, 2), (BUS, 3)]));
    let first = a.commit_at(ahead, [entry_of(&split)])[0].position.height;
    a.commit_at(START, []);
    a.run_until(seconds(200));
    let receipt = through_a_snapshot(&a).proven(&split);
    assert!(receipt.anchor.header().height > first && receipt.settlements.len() == 3);
}

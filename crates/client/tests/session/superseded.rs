//! M5: whoever gathers five keys of an earlier committee can sign a header of any height and time. A client that knows
//! of a later committee takes no answer from those keys, and asks again.

use crate::following::show_successions;
use crate::forge::*;
use crate::stage::{PATIENCE_MS, Stage, standby};
use protocol::wire::{Reply, Request};
use protocol::*;
use ridgeline_client::*;

const RETIRED: Invalid = Invalid::RetiredKeys(A);

/// The session has been shown `succession`, by which the keys of the genesis leave.
fn after(succession: Succession) -> Stage {
    let mut stage = Stage::new();
    stage.connect(A);
    stage.reply(A, 0, leadership(1, 0));
    show_successions(&mut stage, 0, &[succession]);
    stage
}

/// The session has heard of `committee` from the directory alone.
fn told_of(committee: Committee) -> Stage {
    let mut directory = Directory { version: 1, ..genesis().directory };
    directory.committees[committee.shard().slot()] = committee.clone();
    let mut stage = Stage::new();
    stage.pay(&fare(9));
    let news = Header { directory_version: 1, ..header(A, 1) };
    stage.reply(A, 0, Settled::new(news, &[fare(9)], |_| Outcome::Declined).fast());
    stage.show_directory(&directory, &directory);
    stage.sent();
    stage
}

#[test]
fn a_receipt_from_below_the_end_of_old_keys_is_refused_and_asked_for_again() {
    let mut stage = after(succession(&committee_in(1), 50));
    let op = stage.pay(&fare(0));
    assert_eq!(stage.paid_to(), [0]);
    stage.reply(A, 0, Settled::paying(&[fare(0)]).fast());
    assert_eq!(stage.done(op), None);

    // An honest validator that is a moment behind sends the same.
    assert_eq!(stage.session.counters().bad_replies, 0);
    assert_eq!(stage.paid_to(), [1, 2, 3, 4, 5, 6]);
    stage.reply(A, 1, Settled::new(header(A, 51), &[fare(0)], |_| Outcome::Declined).in_epoch(1).fast());
    assert_eq!(stage.payment(op).word(), "declined");
}

#[test]
fn the_block_that_hands_over_still_counts_so_no_fare_waits_for_the_new_committee() {
    let last = Header { successor: Some(committee_in(1).hash()), ..header(A, 50) };
    let settled = Settled::new(last, &[fare(0)], |_| Outcome::Declined);
    let mut stage = after(Succession { end: fixtures::finalize(&settled.header), next: committee_in(1) });
    let op = stage.pay(&fare(0));
    stage.reply(A, 0, settled.fast());
    assert_eq!(stage.payment(op).word(), "declined");
}

#[test]
fn old_keys_prove_no_balance() {
    let mut stage = after(succession(&committee_in(1), 50));
    let op = stage.read(account_in(A), &ReadToken::default());
    stage.answer(&State::of(A, 49).holding(account_in(A), 1 << 60));
    stage.wait_ms(PATIENCE_MS);
    assert_eq!(stage.done(op), Some(&Done::Read(Err(Unknown::BadAnswer(RETIRED)))));
}

#[test]
fn old_keys_prove_no_directory_in_a_checkpoint() {
    let mut stage = after(succession(&committee_in(1), 50));
    let forged = directory_moving(account_in(A), C, 2);
    let reading = State::of(A, 49).knowing(&forged).reading();
    let checkpoint = Checkpoint { introductions: Vec::new(), directory: Some((forged, reading)), copy: None };
    assert_eq!(stage.session.restore(checkpoint, Moment(0)), Err(RETIRED));
    assert_eq!(stage.session.directory().version, 0);
}

#[test]
fn keys_that_the_directory_has_replaced_neither_sign_nor_name_successors_of_their_own() {
    let mut true_one = committee_in(1);
    true_one.members[6].key = standby().public();

    let by_old_keys = Settled::paying(&[fare(0)]);
    for forged in [by_old_keys.fast(), by_old_keys.in_epoch(1).fast()] {
        let mut stage = told_of(true_one.clone());
        let op = stage.pay(&fare(0));
        stage.reply(A, 0, forged);
        let successions = vec![succession(&committee_in(1), 4).into()];
        stage.reply(A, 0, Reply::Successions { ticket: 0, successions });
        stage.wait_ms(PATIENCE_MS);
        assert_eq!(stage.payment(op), &Payment::Unknown(Unknown::BadAnswer(RETIRED)));
    }
}

#[test]
fn old_keys_of_governance_rescue_a_shard_only_if_the_directory_lists_that_rescue() {
    let mut governance = Committee { epoch: Epoch(1), ..fixtures::committee(ShardId::GOVERNANCE) };
    governance.members[6].key = SecretKey::derived("standby", 1).public();
    let mut listing = Directory { version: 2, ..genesis().directory };
    listing.committees[0] = governance.clone();
    let (start, author) = (Some(header(A, 4).id()), fixtures::committee(ShardId::GOVERNANCE));
    listing.notices.charters.push(Charter { number: 2, committee: committee_in(2), start, author });
    let Reading { at, roots, .. } = State::of(ShardId::GOVERNANCE, 3).knowing(&listing).reading();
    let warrant =
        Bulletin { introductions: Vec::new(), at, roots, other_books: Hash::ZERO, directory: listing.clone() }
            .warrant(|_| true);
    let rescue = vec![Introduction::Warrant(Box::new(warrant.unwrap()))];

    let mut stage = told_of(governance.clone());
    let op = stage.pay(&fare(0));
    let show_rescue = |stage: &mut Stage| {
        stage.reply(A, 0, Settled::paying(&[fare(0)]).in_epoch(2).fast());
        stage.reply(A, 0, Reply::Successions { ticket: 0, successions: rescue.clone() });
    };
    show_rescue(&mut stage);
    assert_eq!(stage.done(op), None);
    let checkpoint = Checkpoint { introductions: rescue.clone(), directory: None, copy: None };
    assert_eq!(stage.session.restore(checkpoint, Moment(0)), Err(Invalid::RetiredKeys(ShardId::GOVERNANCE)));
    let is_for_directory = |request| matches!(request, Request::Directory { .. });
    assert!(stage.sent().into_iter().any(|sent| sent.shard == ShardId::GOVERNANCE && is_for_directory(sent.request)));

    let proof = State::of(B, 9).knowing(&listing).reading();
    stage
        .session
        .restore(
            Checkpoint { introductions: Vec::new(), directory: Some((listing.clone(), proof)), copy: None },
            Moment(0),
        )
        .unwrap();
    show_rescue(&mut stage);
    assert_eq!(stage.done(op), None, "a ledger shard's copy does not speak for governance");

    let mut state = State::of(ShardId::GOVERNANCE, 9).knowing(&listing).reading();
    state.at = fixtures::finalize(&Header { epoch: Epoch(1), signers: governance.signers(), ..state.at.header });
    let statement = Statement { kind: Kind::Commit, ..state.at.certificate.statement };
    state.at.certificate = fixtures::certify(ShardId::GOVERNANCE, statement, 0..QUORUM);
    let end = fixtures::finalize(&Header {
        successor: Some(governance.hash()),
        directory_version: 2,
        ..header(ShardId::GOVERNANCE, 5)
    });
    let introductions = vec![Succession { end, next: governance }.into()];
    let checkpoint = Checkpoint { introductions, directory: Some((listing, state)), copy: None };
    stage.session.restore(checkpoint, Moment(0)).unwrap();
    show_rescue(&mut stage);
    assert_eq!(stage.payment(op).word(), "paid");
}

//! P8: operations take the way of fares, from a session through validators and back.

use crate::gate::{MERCHANTS, RIDERS, address};
use crate::moves::{held_by, move_account};
use crate::network::{A, B, Network, Setting, millis};
use protocol::wire::{CONNECTION_BITS, Refusal, Reply, Request};
use protocol::{
    AccountAction, AccountOperation, Authorize, DEFAULT_LIFETIME, Debit, Denial, Rules, SignedOperation, fixtures,
};
use ridgeline_client::{Done, Operation, Submission, Unknown};
use std::sync::Arc;
use validator::{ClientId, Input};

/// Wallets without money.
const CARD: u64 = 100;
const OFFICE: u64 = 101;

pub fn sign(network: &Network, rider: u64, signer: u64, action: impl Into<AccountAction>) -> Arc<SignedOperation> {
    let (key, now) = (fixtures::wallet(signer), network.now().time);
    let operation = fixtures::operation(address(rider), key.public(), action, now.0);
    Arc::new(AccountOperation { expiry: now + DEFAULT_LIFETIME * 3, ..operation }.sign(&key))
}

pub fn submit(network: &mut Network, signed: &Arc<SignedOperation>) -> Submission {
    let Done::Submit(submission) = network.perform(Operation::Submit(signed.clone())) else { panic!() };
    submission.receipt().inspect(|receipt| network.gate.token.observe_operation(receipt));
    submission
}

/// A rider of the first shard with a card, and a debit of 3 and 4 to a merchant of each shard.
fn rider_with_a_card() -> (Network, u64, Debit) {
    let mut network = Network::start(Setting::paused(2, 0));
    let rider = held_by(&network, A, RIDERS);
    let issue = sign(&network, rider, rider, fixtures::card(fixtures::wallet(CARD).public(), 500_000));
    assert_eq!(submit(&mut network, &issue).word(), "done");
    let [near, far] = [A, B].map(|shard| address(held_by(&network, shard, MERCHANTS)));
    (network, rider, fixtures::debit(Some(issue.operation.id()), &[(near, 3), (far, 4)]))
}

#[test]
fn a_hold_is_captured_after_a_power_cut_and_a_move_and_the_token_shows_every_leg() {
    let (mut network, rider, split) = rider_with_a_card();
    let terms = Authorize {
        card: split.authorization,
        payees: split.legs.iter().map(|leg| leg.payee).collect(),
        until: network.now().time + DEFAULT_LIFETIME * 100,
        reserve: true,
        ..fixtures::card(fixtures::wallet(OFFICE).public(), 900)
    };
    let tap_in = sign(&network, rider, CARD, terms);
    assert_eq!(submit(&mut network, &tap_in).word(), "done");
    let keys = network.committee(A).keys();
    network.crash(keys, true);
    network.boot(keys);
    let read = network.read(rider);
    assert_eq!((read.balance().0, read.available().0, read.authorizations().len()), (1_000_000, 999_090, 2));
    network.wait(millis(3000));

    network.order(move_account(rider, B));
    let tap_out =
        sign(&network, rider, OFFICE, Debit { authorization: Some(tap_in.operation.id()), close: true, ..split });
    let legs = |it: Submission| Vec::from_iter(it.receipt().unwrap().settlements.iter().map(|it| it.0));
    let first = legs(submit(&mut network, &tap_out));
    assert_eq!([A, B].map(|shard| network.balance(held_by(&network, shard, MERCHANTS))), [3, 4]);
    network.wait_until_settled();
    assert_eq!(legs(submit(&mut network, &tap_out)), first);
    assert_eq!((network.read(rider).available().0, network.gate.session.counters().bad_replies), (999_988, 0));
}

#[test]
fn a_splits_receipt_is_made_of_ballots_alone() {
    let (mut network, rider, split) = rider_with_a_card();
    // L1: ballots go to clients only where that saves a long trip.
    network.machines.values_mut().for_each(|machine| machine.delay = millis(10));
    network.until("the leader has measured that", |it| {
        it.validator(it.leader(A)).unwrap().replica().peers().least_round_trip() >= millis(20)
    });
    network.retell = Box::new(|_, reply| if let Reply::Settled { .. } = reply { vec![] } else { vec![reply] });
    let fare = sign(&network, rider, CARD, split);
    assert_eq!(submit(&mut network, &fare).receipt().unwrap().settlements.len(), 2);
}

#[test]
fn a_leader_that_hides_a_leg_is_not_believed_and_the_followers_answer() {
    let (mut network, rider, split) = rider_with_a_card();
    let leader = network.leader(A);
    network.retell = Box::new(move |from, mut reply| {
        if let (true, Reply::Settled { settlements, .. } | Reply::Proposed { settlements, .. }) =
            (from == leader, &mut reply)
        {
            settlements.truncate(1);
        }
        vec![reply]
    });
    let fare = sign(&network, rider, CARD, split);
    assert_eq!(submit(&mut network, &fare).receipt().unwrap().settlements.len(), 2);
    let counters = network.gate.session.counters();
    assert!(counters.bad_replies > 0 && counters.hedges > 0, "{counters:?}");
    assert_eq!(network.balance(rider), 999_993);
}

#[test]
fn a_debit_is_paid_once_though_its_leader_dies() {
    let (mut network, rider, split) = rider_with_a_card();
    network.kill([network.leader(A)]);
    let fare = sign(&network, rider, CARD, split);
    assert_eq!((submit(&mut network, &fare).word(), network.balance(rider)), ("paid", 999_993));
}

/// Both come through one gateway, and so on one connection.
#[test]
fn a_thiefs_flood_does_not_keep_the_owners_close_out() {
    let (mut network, rider, split) = rider_with_a_card();
    let (leader, gateway) = (network.leader(A), ClientId(1 << CONNECTION_BITS));
    network.give(leader, Input::Connected(gateway, fixtures::access_key().public()), millis(0));
    let theft = |number: u32| {
        let mut legs = vec![split.legs[0].clone(); 8];
        legs[0].reference = number.to_string().parse().unwrap();
        sign(&network, rider, CARD, Debit { legs, ..split.clone() })
    };
    let thefts = Vec::from_iter((0..2000).map(theft));
    let close = sign(&network, rider, rider, AccountAction::Close(split.authorization.unwrap()));
    for signed in thefts.iter().chain([&close]) {
        network.give(leader, Input::Request(gateway, Request::Submit(signed.clone())), millis(1));
    }
    network.wait(millis(3000));
    assert!(matches!(submit(&mut network, &thefts[100]), Submission::Denied(Denial::NotAuthorized, _)));
    assert!(network.balance(rider) >= 1_000_000 - 10 * 24);
    assert_eq!(network.leader(A), leader, "M8: it kept to the shard's rate");
}

#[test]
fn under_rules_4_an_operation_is_told_to_wait_for_the_upgrade() {
    let mut network = Network::start_with(Rules::V4, Setting::paused(1, 0));
    let issue = sign(&network, 0, 0, fixtures::card(fixtures::wallet(CARD).public(), 500));
    let (now, session) = (network.now(), &mut network.gate.session);
    let op = session.start(Operation::Submit(issue.clone()), millis(3000), now);
    assert_eq!(network.finish(op), Done::Submit(Submission::Unknown(Unknown::Refused(Refusal::NeedsUpgrade))));
    network.carry_out(protocol::Action::Upgrade { rules: Rules::V5 });
    assert_eq!(submit(&mut network, &issue).word(), "done");
}

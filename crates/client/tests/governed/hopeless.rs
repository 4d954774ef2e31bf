//! Q9, V1: what no money would help waits for no top-up, and a back office's wait does not depend on the balance.

use crate::cards::{sign, submit};
use crate::gate::{RIDERS, address};
use crate::moves::held_by;
use crate::network::{A, B, Network, Setting, millis, secs};
use protocol::wire::{PeerMessage, Relay};
use protocol::{Authorize, ControlChange, Idempotency, IdempotencyKey, Pay, Transfer, fixtures};
use ridgeline_client::{Done, Operation};
use std::time::Duration;

const OFFICE: u64 = 101;
const NEW_KEY: u64 = 102;
/// What each rider opens with.
const BALANCE: u64 = 1_000_000;

fn fare(network: &Network, payer: u64, payee: u64, amount: u64) -> Operation {
    let expiry = network.now().time + secs(30);
    let transfer = Transfer { expiry, ..fixtures::transfer(payer, payee, amount, 0).transfer };
    Operation::Pay(transfer.sign(&fixtures::wallet(payer)))
}

fn hold_up_a_credit(network: &mut Network, payer: u64, payee: u64) {
    network.meddle(|_, _, message| !matches!(message, PeerMessage::Relay(Relay::Slice(_))));
    assert!(matches!(network.perform(fare(network, payer, payee, 1000)), Done::Pay(it) if it.word() == "paid"));
}

/// How long so many debits at once take to be refused, each of at least that amount and under a key that is used.
fn time_of_refusals(count: u64, amount: u64) -> Duration {
    let mut network = Network::start(Setting::paused(2, 0));
    let [treasury, rider] = [A, B].map(|shard| held_by(&network, shard, RIDERS));
    let terms = fixtures::card(fixtures::wallet(OFFICE).public(), 10 * BALANCE);
    let mandate = sign(&network, rider, rider, Authorize { payees: vec![address(treasury)], ..terms });
    assert_eq!(submit(&mut network, &mandate).word(), "done");
    let keyed = |network: &Network, amount| {
        let debit = fixtures::debit(Some(mandate.operation.id()), &[(address(treasury), amount)]);
        let idempotency = Idempotency::new(IdempotencyKey::of_text("used"));
        sign(network, rider, OFFICE, Pay { idempotency, all: false, debit })
    };
    let first = keyed(&network, 7);
    assert_eq!(submit(&mut network, &first).word(), "paid");
    hold_up_a_credit(&mut network, treasury, rider);

    let (now, all) = (network.now(), Vec::from_iter((0..count).map(|more| keyed(&network, amount + more))));
    let start = |signed| network.gate.session.start(Operation::Submit(signed), secs(30), now);
    for op in Vec::from_iter(all.into_iter().map(start)) {
        assert!(matches!(network.finish(op), Done::Submit(it) if it.word() == "denied"));
    }
    network.now().moment.since(now.moment)
}

#[test]
fn a_mandates_key_is_refused_as_soon_whether_or_not_the_account_has_the_amount() {
    assert_eq!(time_of_refusals(1, 2 * BALANCE), time_of_refusals(1, 8));
}

/// Those who cannot pay share a lower rate.
#[test]
fn a_mandates_key_is_served_at_one_rate_whether_or_not_the_account_has_the_amount() {
    let [above, within] = [2 * BALANCE, 8].map(|amount| time_of_refusals(200, amount));
    assert!(above.abs_diff(within) < millis(10), "{above:?} above the balance, and {within:?} within it");
}

#[test]
fn a_replaced_keys_transfers_take_no_place_of_the_fares_that_wait_for_a_top_up() {
    let mut network = Network::start(Setting::paused(2, 0));
    let [treasury, rider] = [A, B].map(|shard| held_by(&network, shard, RIDERS));
    let change = ControlChange::SetKey { key: fixtures::wallet(NEW_KEY).public(), keeps: false };
    let set_key = sign(&network, rider, rider, change);
    assert_eq!(submit(&mut network, &set_key).word(), "done");
    let dear = network.read(rider).available().0 + 250;
    hold_up_a_credit(&mut network, treasury, rider);

    let (now, stolen) = (network.now(), [1, 2, 3, 4].map(|amount| fare(&network, rider, treasury, amount)));
    let own = Operation::Submit(sign(&network, rider, NEW_KEY, fixtures::debit(None, &[(address(treasury), dear)])));
    let stolen = stolen.map(|it| network.gate.session.start(it, secs(30), now));
    let own = network.gate.session.start(own, secs(30), now);
    for op in stolen {
        assert!(matches!(network.finish(op), Done::Pay(it) if it.word() == "declined"));
    }
    assert!(network.now().moment.since(now.moment) < millis(50), "they have waited");
    network.wait(millis(300));
    network.meddle(|_, _, _| true);
    assert!(matches!(network.finish(own), Done::Submit(it) if it.word() == "paid"));
}

#[test]
fn a_mandates_debits_take_no_place_of_the_owners_fares_that_wait_for_a_top_up() {
    let mut network = Network::start(Setting::paused(2, 0));
    let [treasury, rider] = [A, B].map(|shard| held_by(&network, shard, RIDERS));
    let terms = fixtures::card(fixtures::wallet(OFFICE).public(), 10 * BALANCE);
    let mandate = sign(&network, rider, rider, Authorize { payees: vec![address(treasury)], ..terms });
    assert_eq!(submit(&mut network, &mandate).word(), "done");
    let dear = network.read(rider).available().0 + 250;
    hold_up_a_credit(&mut network, treasury, rider);

    let now = network.now();
    for more in 0..4 {
        let debit = fixtures::debit(Some(mandate.operation.id()), &[(address(treasury), 2 * BALANCE + more)]);
        let signed = sign(&network, rider, OFFICE, debit);
        network.gate.session.start(Operation::Submit(signed), secs(30), now);
    }
    network.wait(millis(10));
    let (own, now) = (fare(&network, rider, treasury, dear), network.now());
    let own = network.gate.session.start(own, secs(30), now);
    network.wait(millis(300));
    network.meddle(|_, _, _| true);
    assert!(matches!(network.finish(own), Done::Pay(it) if it.word() == "paid"));
}

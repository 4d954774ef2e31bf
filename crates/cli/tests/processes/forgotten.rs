//! I6, I7: nothing that was paid before rules 8 is paid again after them, and what the ledger has forgotten stops nobody.

use crate::back_office::{PREPARE, RUN, at_once, books, till, with_archive};
use crate::indexes::Part;
use crate::recipes::{id_of, run};
use crate::recovery::await_archive;
use crate::rig::{DEADLINE, Rig, SHARD, eventually, now};
use crate::service::Service;
use fleet::Derived::{Merchant, Wallet};
use futures_util::future::join_all;
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorize, Debit, Hour, IdempotencyKey, Leg, OperationId, Rules,
    SecretKey, Serial, ShardId, Transfer, fixtures, once_only,
};
use serde_json::json;
use std::time::Duration;

pub const APART: &str = "--database apart.sqlite";

pub fn at(rules: Rules) -> Rig {
    started(Rig::opening_with(rules, |_| ()))
}

pub fn started(rig: Rig) -> Rig {
    rig.validators.start_all(&|_| ()).unwrap();
    rig.wait_ready();
    rig
}

/// Where the commands do not look unless they are told to.
pub fn archive_apart(rig: &Rig) -> Service {
    let archive = Service::start(rig, &format!("archive {APART}"));
    await_archive(rig, "apart.sqlite", &[SHARD]);
    archive
}

pub fn upgrade(rig: &Rig) {
    rig.shell.events("admin upgrade --timeout 100", 0);
}

/// As an earlier release sent it, from w0.
pub fn old_order(rig: &Rig, reference: &str) -> String {
    let model = rig.transfer(Wallet(0), Merchant(0), 250);
    let order = Transfer { nonce: once_only(model.nonce), reference: reference.parse().unwrap(), ..model };
    assert_eq!(rig.pay(&[order.clone().sign(&Wallet(0).key())])[0].word(), "paid");
    order.id().to_string()
}

pub fn by_m0(rig: &Rig, nonce: [u8; 16], action: impl Into<AccountAction>) -> client::Submission {
    let operation = AccountOperation { nonce, ..rig.operation(Merchant(0), &Merchant(0).key(), action).operation };
    rig.block_on(rig.client.submit(operation.sign(&Merchant(0).key()), DEADLINE))
}

fn back_to_w0(fare: &str, amount: u64) -> Debit {
    let legs = vec![Leg { payee: Wallet(0).address(), amount: Amount(amount), reference: fare.parse().unwrap() }];
    Debit { authorization: None, expected: None, close: false, legs }
}

/// As `054f3004` numbered it.
pub fn old_refund(rig: &Rig, fare: &str, amount: u64, key: &str) {
    let tag = *IdempotencyKey::of_text(key).0.last_chunk().unwrap();
    assert_eq!(
        by_m0(rig, Serial { since: Hour::NEVER, number: 0, tag }.nonce(), back_to_w0(fare, amount)).word(),
        "paid"
    );
}

/// As `4eb78bfe` made it for the only part of pay.csv, with no number.
pub fn old_hold(rig: &Rig, sum: u64) -> OperationId {
    let hash = &run(rig, &format!("{PREPARE} --dry-run"), 0)["hash"];
    let reference = format!("payout {:.48}/0", hash.as_str().unwrap()).parse().unwrap();
    let until = now() + Duration::from_secs(3600);
    let terms = Authorize { reserve: true, until, reference, ..fixtures::card(Merchant(0).address().0, sum) };
    by_m0(rig, client::random_nonce(), terms).receipt().unwrap().settlement().id
}

pub fn spend(rig: &Rig, hold: OperationId, amount: u64) {
    let debit = fixtures::debit(Some(hold), &[(Wallet(1).address(), amount)]);
    let debit = Debit { expected: Some(Amount::ZERO), close: true, ..debit };
    assert_eq!(by_m0(rig, client::random_nonce(), debit).word(), "paid");
}

fn flood_with_orders(rig: &Rig, key: &SecretKey) {
    let (payer, payee) = (Address(key.public()), Address(key.public()));
    let order = |number: u64| {
        let (model, reference) = (rig.transfer(Wallet(0), Wallet(0), 1), number.to_string().parse().unwrap());
        Transfer { nonce: once_only(model.nonce), payer, payee, reference, ..model }.sign(key)
    };
    for first in (0..2100).step_by(50) {
        assert!(rig.pay(&Vec::from_iter((first..first + 50).map(order))).iter().all(|it| it.word() == "paid"));
    }
}

pub fn flood_with_refunds(rig: &Rig) {
    let (key, nonce) = (Merchant(0).key(), Serial { since: Hour::NEVER, number: 0, tag: [0; 6] }.nonce());
    let refund = |number: u64| {
        let legs = vec![Leg {
            payee: Merchant(0).address(),
            amount: Amount(1),
            reference: number.to_string().parse().unwrap(),
        }];
        let debit = rig.operation(Merchant(0), &key, Debit { authorization: None, expected: None, close: false, legs });
        rig.client.submit(AccountOperation { nonce, ..debit.operation }.sign(&key), DEADLINE)
    };
    for first in (0..2100).step_by(50) {
        assert!(rig.block_on(join_all((first..first + 50).map(refund))).iter().all(|it| it.word() == "paid"));
    }
}

/// By `pay` and by `debit`, each with a reference of its own.
fn order(rig: &Rig, rest: &str, code: i32, said: &str) {
    let state = || format!("--timeout 100 --state state-{}", fastrand::u64(..));
    rig.shell.says(&format!("pay --from w0 --to m0 --amount 250 {} --reference pay-{rest}", state()), code, said);
    rig.shell.says(&format!("debit --signer w0 --to m0=250 {} --reference debit-{rest}", state()), code, said);
}

fn old_orders(rig: &Rig) {
    ["pay-old", "debit-old"].iter().for_each(|it| drop(old_order(rig, it)));
}

/// The usual folder sees all that the others did.
pub fn paid_by_w0(rig: &Rig) -> u64 {
    at_once(rig, "w0", []);
    10_000 - books(rig, "w0")[0].as_u64().unwrap()
}

#[test]
fn no_number_of_later_orders_has_an_old_one_paid_again_or_a_new_one_refused() {
    let rig = Rig::start(1);
    order(&rig, "old", 0, "paid");
    flood_with_orders(&rig, &Wallet(0).key());
    order(&rig, "old", 1, "the ledger shows");
    order(&rig, "new", 0, "paid");
    assert_eq!(paid_by_w0(&rig), 4 * 250);
    let listed = run(&rig, "authorizations w0", 0);
    assert_eq!((&listed["authorizations"], &listed["locked_by_keys"]), (&json!([]), &json!(2104 - 1024)));
}

#[test]
fn a_strangers_orders_in_the_bucket_stop_no_order_refund_or_payout() {
    let (_archive, rig) = with_archive(1);
    let refund = till(&rig, "till.key")(&id_of(&rig, "pay --from w0 --to m0 --amount 250"), 250, "a");
    let mut keys = (0..).map(|it| SecretKey::derived("stranger", it));
    let stranger = keys.find(|it| Address(it.public()).bucket() == Merchant(0).address().bucket()).unwrap();
    run(&rig, &format!("pay --from w1 --to {} --amount 2000", Address(stranger.public())), 0);
    flood_with_orders(&rig, &stranger);

    rig.shell.write("pay.csv", "w1,30,\n");
    let order = "pay --from m0 --to w1 --amount 5 --reference new --database none.sqlite";
    for job in [&refund, PREPARE, RUN, order] {
        run(&rig, job, 0);
    }
}

#[test]
fn the_next_order_is_taken_as_soon_as_the_upgrade_is_done_and_no_old_one_with_no_archive() {
    let rig = at(Rules::V7);
    let _archive = archive_apart(&rig);
    old_orders(&rig);
    order(&rig, "early", 0, "paid");
    order(&rig, "early", 1, "paid before");
    let keyed = "debit --signer w0 --to m0=250 --idempotency-key early";
    eventually("it is refused", || rig.shell.json(&format!("{keyed} --timeout 2"), 6)["code"] == "needs-upgrade");
    upgrade(&rig);
    order(&rig, &format!("new {APART}"), 0, "paid");
    run(&rig, "pay --from w1 --to m0 --amount 250 --reference its-first", 0);
    ["old", "early"].iter().for_each(|it| order(&rig, it, 1, "the ledger shows"));
    run(&rig, keyed, 0);
    assert_eq!(paid_by_w0(&rig), 7 * 250);
}

#[test]
fn an_order_that_a_card_has_paid_before_the_upgrade_is_not_paid_again_once_that_card_is_closed() {
    let rig = at(Rules::V7);
    let _archive = archive_apart(&rig);
    let card = id_of(&rig, &format!("card issue --owner w0 --key {} --limit 900", Wallet(5).address()));
    run(&rig, &format!("debit --account w0 --under {card} --signer w5 --to m0=250 --reference pay-old"), 0);
    run(&rig, &format!("close {card} --signer w0"), 0);
    upgrade(&rig);
    let pay = "pay --from w0 --to m0 --amount 250 --reference pay-old --state other";
    assert_eq!(run(&rig, pay, 1)["code"], "gap");
    rig.shell.says(&format!("{pay} {APART} --timeout 100"), 1, "the archive shows");
    run(&rig, &format!("reconcile --owner w0 {APART}"), 0);
    rig.shell.says(&format!("{pay} --timeout 100"), 1, "the ledger shows");
    order(&rig, "new", 0, "paid");
    assert_eq!(paid_by_w0(&rig), 3 * 250);
}

/// Rules 6 kept only the hour in which a bucket had overflowed.
#[test]
fn a_bucket_that_has_just_overflowed_takes_new_orders_by_the_archive_and_no_forgotten_one() {
    let rig = at(Rules::V6);
    let _archive = archive_apart(&rig);
    old_orders(&rig);
    flood_with_orders(&rig, &Wallet(0).key());
    upgrade(&rig);
    order(&rig, &format!("new {APART}"), 0, "paid");
    order(&rig, "new", 1, "the ledger shows");
    order(&rig, &format!("old {APART}"), 1, "the archive shows");
    ["old", "newer"].iter().for_each(|it| order(&rig, it, 1, "ridgeline reconcile"));

    rig.shell.says("reconcile --owner w0 --timeout 100", 6, "archive cannot show");
    order(&rig, "old", 1, "ridgeline reconcile");
    run(&rig, &format!("reconcile --owner w0 {APART}"), 0);
    order(&rig, "old", 1, "the ledger shows");
    order(&rig, "newer", 0, "paid");
    assert_eq!(paid_by_w0(&rig), 6 * 250);
}

#[test]
fn under_rules_5_two_folders_at_once_pay_nothing_and_after_the_upgrade_they_pay_once() {
    let rig = at(Rules::V5);
    let _archive = archive_apart(&rig);
    old_orders(&rig);
    let twice = || [(); 2].map(|()| format!("pay --from w0 --to m0 --amount 250 --reference new {APART}"));
    assert_eq!(at_once(&rig, "w0", twice()), [1, 1]);
    assert_eq!(run(&rig, &twice()[0], 1)["code"], "needs-upgrade");
    upgrade(&rig);
    assert_eq!(at_once(&rig, "w0", twice()), [0, 1]);
    order(&rig, "old", 1, "may have been paid before");
    order(&rig, &format!("old {APART}"), 1, "the archive shows");
    assert_eq!(paid_by_w0(&rig), 3 * 250);
}

#[test]
fn a_recovered_network_of_rules_7_pays_no_order_that_the_earlier_one_may_have_paid() {
    let rig = Rig::planned(|_| ());
    let (version, continues) = (Rules::V7.0, vec![protocol::NetworkId([7; 16])]);
    let genesis = protocol::Genesis { version, continues, ..(**rig.network.genesis()).clone() };
    rig.shell.write("network/genesis.json", &serde_json::to_string(&genesis).unwrap());
    let _up = Service::start(&rig, "up");
    rig.shell.run("status --wait 100", 0);
    let order = "pay --from w0 --to m0 --amount 250 --reference old";
    eventually("it is refused", || run(&rig, order, 1)["code"] == "needs-upgrade");
    run(&rig, "pay --from w0 --to m0 --amount 250", 0);
}

#[test]
fn an_order_whose_network_cannot_be_asked_for_its_rules_has_the_code_of_that() {
    let rig = Rig::opening_with(Rules::V5, |_| ());
    assert_eq!(
        rig.shell.json("pay --from w0 --to m0 --amount 250 --reference a --timeout 3", 1)["code"],
        "unreachable"
    );
}

#[test]
fn an_order_that_an_archive_cannot_vouch_for_is_not_paid() {
    let rig = at(Rules::V5);
    archive_apart(&rig).stop();
    old_orders(&rig);
    upgrade(&rig);
    let pay = format!("pay --from w0 --to m0 --amount 250 --reference pay-old {APART} --timeout 10");
    assert_eq!(rig.shell.json(&pay, 1)["code"], "gap");
    assert_eq!(paid_by_w0(&rig), 500);
}

#[test]
fn every_kind_of_refund_from_before_the_upgrade_counts_against_its_fare_even_if_the_ledger_has_forgotten_it() {
    let rig = at(Rules::V7);
    let _archive = Service::start(&rig, "archive");
    let (refund, fare) = (till(&rig, "till.key"), old_order(&rig, "fare"));
    old_refund(&rig, &fare, 100, "a");
    assert_eq!(by_m0(&rig, IdempotencyKey::of_text("b").0, back_to_w0(&fare, 20)).word(), "paid");
    run(&rig, &format!("pay --from m1 --to w0 --amount 30 --reference unused/{fare:.32}"), 0);
    flood_with_refunds(&rig);
    upgrade(&rig);
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    let says =
        |amount, key, code, said| rig.shell.says(&format!("{} --timeout 100", refund(&fare, amount, key)), code, said);
    for _ in ["before it is reconciled", "after"] {
        says(100, "a", 0, "and not again");
        says(20, "b", 0, "and not again");
        says(101, "c", 1, "150 was refunded already");
        run(&rig, "reconcile --owner m0", 0);
    }
    says(100, "c", 0, "refunded 100");
    assert_eq!(paid_by_w0(&rig), 0);
}

#[test]
fn an_archive_that_lacks_a_refund_from_before_the_upgrade_gets_it_not_paid_again() {
    for is_forgotten in [false, true] {
        let rig = at(Rules::V7);
        let (refund, fare) = (till(&rig, "till.key"), old_order(&rig, "fare"));
        archive_apart(&rig).stop();
        old_refund(&rig, &fare, 250, "a");
        if is_forgotten {
            flood_with_refunds(&rig);
        }
        upgrade(&rig);
        rig.shell.json(&format!("{} {APART} --state other --timeout 10", refund(&fare, 250, "a")), 6);
        assert_eq!(paid_by_w0(&rig), 0);
    }
}

#[test]
fn an_order_of_an_upgraded_network_needs_the_archive_of_its_own_shard_only() {
    let rig = started(Rig::opening_with(Rules::V5, |it| (it.shards, it.standbys) = (2, 7)));
    let mut archives = Vec::from(Part::both(&rig, ""));
    await_archive(&rig, "network/archive.sqlite", &[0, 1].map(ShardId));
    archives.remove(1 - usize::from(rig.shard_of(Wallet(0)).0)).stop();
    upgrade(&rig);
    order(&rig, "first", 0, "paid");

    // Nor does it wait for a shard that is being added, and has no block.
    rig.kill((0..3).map(fleet::ValidatorId::Standby));
    rig.shell.run("admin add-shard --no-wait --timeout 100", 0);
    let database = rig.shell.path("network/archive.sqlite").display().to_string().parse().unwrap();
    let archive = archive::Archive::new(database, rig.network.genesis().clone());
    eventually("the archive has heard of it", || archive.progress().is_ok_and(|all| all.len() == 3));
    order(&rig, "second", 0, "paid");
}

/// It sent a debit with `expected`, and the hash of its key as the nonce.
#[test]
fn a_refund_is_not_paid_again_as_format_5_signs_it() {
    let (_archive, rig) = with_archive(1);
    let fare = id_of(&rig, "pay --from w0 --to m0 --amount 250");
    let card = id_of(&rig, &format!("card issue --owner m0 --key {} --limit 900", Merchant(0).address()));
    run(&rig, &format!("refund {fare} --account m0 --under {card} --signer m0 --amount 100 --idempotency-key a"), 0);
    let again = Debit { authorization: card.parse().ok(), expected: Some(Amount(100)), ..back_to_w0(&fare, 100) };
    assert_eq!(by_m0(&rig, IdempotencyKey::of_text("a").0, again).word(), "denied");
    assert_eq!(paid_by_w0(&rig), 150);
}

#[test]
fn a_payout_with_no_fingerprint_is_not_prepared_again_though_a_younger_hold_has_paid_it() {
    for rules in [Rules::V5, Rules::V7] {
        let rig = at(rules);
        let _archive = archive_apart(&rig);
        rig.shell.write("pay.csv", "w1,30,\n");
        let [_oldest, younger] = [(); 2].map(|()| old_hold(&rig, 30));
        spend(&rig, younger, 30);
        upgrade(&rig);
        await_archive(&rig, "apart.sqlite", &[SHARD]);
        rig.shell.says(&format!("{PREPARE} {APART} --timeout 100"), 1, "were prepared before");
        run(&rig, &format!("{PREPARE} {APART} --name again"), 0);
        // Its word only spares it the wait for what was signed under rules 5.
        assert_eq!(run(&rig, &format!("reconcile --owner m0 {APART} --nothing-else"), 0)["open"], json!([]));
        rig.shell.says(&format!("{PREPARE}2 --timeout 100"), 1, "were prepared before");
    }
}

//! P18, for tills with cards of their own.

use crate::back_office::{at_once, books, till, with_archive};
use crate::indexes::{Part, harm};
use crate::recipes::{id_of, keygen, run};
use crate::rig::Rig;
use crate::service::Service;
use archive::fixtures::Kept;
use std::thread;
use std::time::{Duration, Instant};

fn archives_by_shard(rig: &Rig) -> Vec<Part> {
    let archives = Part::both(rig, "");
    crate::recovery::await_archive(rig, "network/archive.sqlite", &[0, 1].map(protocol::ShardId));
    archives.into()
}

#[test]
fn a_fare_is_refunded_once_for_each_key_and_never_beyond_it_whichever_cards_are_used() {
    let (_archive, rig) = with_archive(1);
    let tills = ["a.key", "b.key", "c.key"].map(|file| till(&rig, file));
    for (rider, keys, codes, due) in [("w0", ["a"; 3], [0; 3], 9850), ("w1", ["a", "b", "c"], [0, 0, 1], 9950)] {
        let fare = id_of(&rig, &format!("pay --from {rider} --to m0 --amount 250"));
        let ended = at_once(&rig, "m0", [0, 1, 2].map(|at| tills[at](&fare, 100, keys[at])));
        assert_eq!((&books(&rig, rider)[0], ended), (&due.into(), codes));
    }
    assert_eq!(books(&rig, "m0")[1], 3);
}

#[test]
fn a_refund_within_one_shard_is_paid_while_another_is_down() {
    use fleet::Derived::{Merchant, Wallet};
    let (_archive, rig) = with_archive(2);
    let ours = rig.shard_of(Merchant(0));
    let rider = (0..).find(|&it| rig.shard_of(Wallet(it)) == ours).unwrap();
    crate::recovery::await_archive(&rig, "network/archive.sqlite", &[0, 1].map(protocol::ShardId));
    rig.kill(crate::rig::seats_of(protocol::ShardId(1 - ours.0)));
    let (refund, fare) = (till(&rig, "till.key"), id_of(&rig, &format!("pay --from w{rider} --to m0 --amount 250")));
    rig.shell.json(&format!("{} --timeout 10", refund(&fare, 100, "a")), 0);
}

/// The rider (0) or a neighbour (1), in the merchant's shard, gets a credit from a shard whose archive has stopped.
fn after_a_credit_that_no_archive_has(payee: usize) -> (impl Sized, Rig, String) {
    use fleet::Derived::{Merchant, Wallet};
    let rig = Rig::start(2);
    let (ours, mut archives) = (rig.shard_of(Merchant(0)), archives_by_shard(&rig));
    let near = Vec::from_iter((0..).filter(|&it| rig.shard_of(Wallet(it)) == ours).take(2));
    let far = (0..).find(|&it| rig.shard_of(Wallet(it)) != ours).unwrap();
    let fare = id_of(&rig, &format!("pay --from w{} --to m0 --amount 250", near[0]));
    let refund = till(&rig, "till.key")(&fare, 250, "a");
    archives.remove(1 - usize::from(ours.0)).stop();
    let to = near[payee];
    run(&rig, &format!("pay --from w{far} --to w{to} --amount 250"), 0);
    run(&rig, &format!("balance w{to}"), 0);
    (archives, rig, refund)
}

#[test]
fn jobs_within_one_shard_wait_for_no_block_that_has_paid_a_stranger() {
    let (_archive, rig, refund) = after_a_credit_that_no_archive_has(1);
    run(&rig, &refund, 0);
    rig.shell.write("wages.csv", "m0,30,\n");
    run(&rig, "payout prepare wages.csv --signer m0 --plan plan", 0);
}

#[test]
fn a_refund_waits_for_no_credit_that_is_older_than_its_fare() {
    let (_archive, rig, _) = after_a_credit_that_no_archive_has(0);
    let ours = rig.shard_of(fleet::Derived::Merchant(0));
    let rider = (0..).find(|&it| rig.shard_of(fleet::Derived::Wallet(it)) == ours).unwrap();
    let fare = id_of(&rig, &format!("pay --from w{rider} --to m0 --amount 100"));
    run(&rig, &till(&rig, "other.key")(&fare, 100, "a"), 0);
}

#[test]
fn a_refund_is_paid_though_no_archive_has_the_block_of_its_riders_top_up() {
    let (_archive, rig, refund) = after_a_credit_that_no_archive_has(0);
    run(&rig, &refund, 0);
}

#[test]
fn a_refund_is_paid_while_the_riders_shard_is_down() {
    use fleet::Derived::{Merchant, Wallet};
    let (_archive, rig) = with_archive(2);
    let rider = (0..).find(|&it| rig.shard_of(Wallet(it)) != rig.shard_of(Merchant(0))).unwrap();
    let (refund, fare) = (till(&rig, "till.key"), id_of(&rig, &format!("pay --from w{rider} --to m0 --amount 250")));
    run(&rig, "history m0", 0);
    rig.kill(crate::rig::seats_of(rig.shard_of(Wallet(rider))));
    rig.shell.json(&format!("{} --timeout 60", refund(&fare, 100, "a")), 0);
}

#[test]
fn a_refund_needs_no_spare_unit_and_no_free_record() {
    let (_archive, rig) = with_archive(1);
    let key = keygen(&rig, "till.key");
    let cards = Vec::from_iter(
        (0..16).map(|it| id_of(&rig, &format!("card issue --owner w1 --key {key} --limit {}", 250 + it))),
    );
    run(&rig, "pay --from w1 --to m0 --amount 9920", 0);
    let fare = id_of(&rig, "pay --from w0 --to w1 --amount 250");
    let till = format!("--account w1 --under {} --signer till.key", cards[0]);
    run(&rig, &format!("refund {fare} {till} --amount 250 --idempotency-key a"), 0);
    assert_eq!(books(&rig, "w0")[0], 10_000);
}

#[test]
fn other_debits_under_its_card_do_not_hold_up_a_refund() {
    let (_archive, rig) = with_archive(1);
    let card = id_of(&rig, &format!("card issue --owner m0 --key {} --limit 900000", keygen(&rig, "till.key")));
    let till = format!("--account m0 --under {card} --signer till.key");
    let fare = id_of(&rig, "pay --from w0 --to m0 --amount 250");
    thread::scope(|scope| {
        let line = format!("refund {fare} {till} --amount 250 --idempotency-key a --state other --timeout 100");
        let (mut refund, began) = (rig.shell.command(&line), Instant::now());
        let refunding = scope.spawn(move || refund.output().unwrap());
        while !refunding.is_finished() {
            assert!(began.elapsed() < Duration::from_secs(110), "the refund has not ended");
            run(&rig, &format!("debit {till} --to w1=1 --allow-duplicate"), 0);
        }
        assert_eq!(refunding.join().unwrap().status.code(), Some(0));
    });
}

#[test]
fn an_archive_that_hides_a_refund_or_a_payout_gets_neither_paid_again() {
    let (archive, rig) = with_archive(1);
    let refund = till(&rig, "till.key")(&id_of(&rig, "pay --from w0 --to m0 --amount 250"), 250, "a");
    let payout = "wages.csv --signer m0 --plan";
    rig.shell.write("wages.csv", "w1,30,\n");
    for job in [refund.clone(), format!("payout prepare {payout} first"), format!("payout run {payout} first")] {
        run(&rig, &job, 0);
    }
    run(&rig, "history m0", 0);
    archive.stop();
    harm(&rig, "network/archive", |it| {
        it.lose(Kept::Listed);
        // Those of the refund and the wage would give it away.
        let mut debits = 0;
        it.movements(|it| {
            let is_the_fares = it.amount == 250 && it.balance == if it.is_credit { 100_000_250 } else { 9_750 };
            debits += u32::from(!is_the_fares && !it.is_credit);
            is_the_fares
        });
        assert_eq!(debits, 2);
    });

    let _archive = Service::start(&rig, "archive");
    rig.shell.says(&format!("{refund} --timeout 100"), 0, "and not again");
    let another = refund.replace("--idempotency-key a", "--idempotency-key b");
    rig.shell.says(&format!("{another} --timeout 100"), 1, "250 was refunded already");
    rig.shell.says(&format!("payout prepare {payout} second --timeout 100"), 1, "were prepared before");
    run(&rig, &format!("payout run {payout} first"), 0);
    assert_eq!([&books(&rig, "w0")[0], &books(&rig, "m0")[1]], [10_000, 1]);
}

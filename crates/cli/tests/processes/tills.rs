//! P18, for tills with cards of their own.

use crate::back_office::{at_once, books, till, with_archive};
use crate::recipes::{id_of, keygen, run};
use crate::rig::{DEADLINE, Rig, now};
use fleet::Derived::{Merchant, Wallet};
use protocol::{AccountOperation, Authorize, fixtures};
use sha2::{Digest, Sha256};
use std::thread;
use std::time::{Duration, Instant};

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

/// What a till leaves that dies in the middle of refunding 250 to w0, under the idempotency key `a`. Its key is w9's.
fn hold_of_a_dead_till(rig: &Rig, fare: &str, lifetime: Duration) -> String {
    let terms = Authorize {
        payees: vec![Wallet(0).address()],
        reserve: true,
        until: now() + lifetime,
        reference: fare.parse().unwrap(),
        ..fixtures::card(Wallet(9).address().0, 250)
    };
    let (owner, nonce) = (Merchant(0).key(), *Sha256::digest("a").first_chunk().unwrap());
    let hold = AccountOperation { nonce, ..rig.operation(Merchant(0), &owner, terms).operation };
    let made = rig.block_on(rig.client.submit(hold.clone().sign(&owner), DEADLINE));
    assert!(matches!(made, client::Submission::Done(_)), "{made:?}");
    hold.id().to_string()
}

#[test]
fn a_refund_waits_for_a_dead_tills_hold_only_within_its_timeout_and_until_that_is_overdue() {
    let (_archive, rig) = with_archive(1);
    let refund = till(&rig, "till.key");
    let [stuck, freed] = [1, 2].map(|it| id_of(&rig, &format!("pay --from w0 --to m0 --amount 250 --reference {it}")));
    hold_of_a_dead_till(&rig, &stuck, Duration::from_secs(3600));
    let overdue = hold_of_a_dead_till(&rig, &freed, Duration::from_secs(15));

    let began = Instant::now();
    rig.shell.says(&format!("{} --timeout 3", refund(&stuck, 250, "a")), 6, "safe to run this again");
    assert!(began.elapsed() < Duration::from_secs(30));
    assert_eq!(run(&rig, &refund(&freed, 250, "a"), 0)["is_new"], true);
    run(&rig, &format!("capture {overdue} --account m0 --signer w9 --to w0=250"), 3);
    assert_eq!(books(&rig, "w0")[0], 9750);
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

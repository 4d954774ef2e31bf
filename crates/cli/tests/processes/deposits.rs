//! P14: the commands that pay a deposit first, and those that go by a balance.

use crate::back_office::books;
use crate::recipes::{id_of, keygen, run};
use crate::rig::{Rig, SHARD};
use fleet::Derived::{Merchant, Wallet};
use serde_json::json;

fn funded(rig: &Rig, file: &str, amount: u64) -> String {
    let address = keygen(rig, file);
    run(rig, &format!("top-up --from m0 --to {address} --amount {amount} --idempotency-key {file}"), 0);
    address
}

#[test]
fn a_lost_card_is_closed_before_a_deposit_can_fail() {
    let rig = Rig::start(1);
    let [rider, lost, new] = ["rider.key", "lost.key", "new.key"].map(|file| keygen(&rig, file));
    funded(&rig, "issuer.key", 5);
    let terms = "--owner rider.key --limit 2000 --deposit-from";
    let card = id_of(&rig, &format!("card issue {terms} issuer.key --key {lost}"));
    // The close frees what the new card locks, so neither an empty account nor a missing key is in the way.
    let second = id_of(&rig, &format!("card replace {card} {terms} issuer.key --key {new}"));
    let third = id_of(&rig, &format!("card replace {second} {terms} missing.key --key {}", keygen(&rig, "third.key")));
    assert_eq!(run(&rig, &format!("authorizations {rider}"), 0)["authorizations"][0]["id"], third);
    assert_eq!(books(&rig, &rider), json!([5, 1]));
}

#[test]
fn a_deposit_that_something_else_has_used_is_paid_again() {
    let rig = Rig::start(1);
    let (issuer, rider) = (funded(&rig, "issuer.key", 100), keygen(&rig, "rider.key"));
    let open = "account open --key rider.key --controller issuer.key";
    rig.shell.write("taken.json", "");
    run(&rig, &format!("{open} --receipt taken.json"), 1);
    assert_eq!(books(&rig, &issuer)[0], 100);
    // Only the attempt to save it finds this fault.
    rig.shell.says(&format!("{open} --save-operation taken.json --timeout 100"), 3, "the deposit of 5 was paid");
    run(&rig, &format!("card issue --owner rider.key --key {} --limit 9", keygen(&rig, "card.key")), 0);
    run(&rig, open, 0);
    assert_eq!(run(&rig, &format!("{open} --state other"), 0)["outcome"], "repeated");
    assert_eq!([&books(&rig, &issuer)[0], &books(&rig, &rider)[0]], [90, 10]);
}

#[test]
fn a_card_that_was_closed_is_not_called_issued_and_a_replacement_issues_one_card() {
    let rig = Rig::start(1);
    let issue = format!("card issue --owner w0 --key {} --limit 9 --reference 17", keygen(&rig, "card.key"));
    let card = id_of(&rig, &issue);
    assert_eq!(id_of(&rig, &issue), card);
    let replace = format!("card replace {card} --owner w0 --key {} --timeout 100 --limit", keygen(&rig, "new.key"));
    rig.shell.run(&format!("{replace} 9"), 0);
    rig.shell.says(&format!("{issue} --timeout 100"), 1, "has been closed");
    rig.shell.says(&format!("{replace} 10"), 1, "has the open card");
    assert_eq!(books(&rig, "w0"), json!([10_000, 1]));
}

#[test]
fn a_cash_out_pays_all_that_was_final_when_it_began() {
    let rig = Rig::start(1);
    for rider in 0..60 {
        rig.pay(&[rig.fare(Merchant(0), Wallet(rider), 2000)]);
        // A follower that was stopped answers from an old block for a moment.
        let slow = rig.leader_first(SHARD)[1];
        rig.validators.pause(slow).unwrap();
        rig.pay(&[rig.fare(Merchant(0), Wallet(rider), 1)]);
        let line = format!("cash-out --from w{rider} --to m0 --idempotency-key bank --state desk-{rider}");
        let paid = std::thread::scope(|scope| {
            let paying = scope.spawn(|| run(&rig, &line, 0));
            rig.validators.resume(slow).unwrap();
            paying.join().unwrap()
        });
        assert_eq!(paid["legs"][0]["amount"], 12_001);
    }
}

#[test]
fn a_cash_out_of_nothing_says_so_and_keeps_its_key() {
    let rig = Rig::start(1);
    let (rider, line) = (keygen(&rig, "rider.key"), "cash-out --from rider.key --to m0 --idempotency-key bank");
    rig.shell.says(&format!("{line} --timeout 100"), 3, "nothing is available");
    run(&rig, &format!("top-up --from m0 --to {rider} --amount 7 --idempotency-key a"), 0);
    let first = id_of(&rig, line);
    assert_eq!(run(&rig, line, 0)["first"], first);
}

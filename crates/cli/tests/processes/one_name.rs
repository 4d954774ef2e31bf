//! M2, I1: an order has one name, whoever signs it and however its legs are listed. Each `--state` folder stands for another machine.

use crate::back_office::{books, with_archive};
use crate::recipes::{id_of, keygen, run};
use crate::rig::{Rig, now};
use fleet::Derived::{Merchant, Wallet};
use protocol::{AccountOperation, GRACE, Idempotency, IdempotencyKey, Pay, codec, fixtures};
use serde_json::json;
use std::fs;
use std::time::Duration;

#[test]
fn a_payment_with_no_key_that_looks_like_a_keyed_one_is_a_duplicate_and_other_keys_are_other_orders() {
    let rig = Rig::start(1);
    for (payer, reference) in [("w0", "--reference invoice"), ("w1", "")] {
        let pay = format!("pay --from {payer} --to m0 --amount 100 {reference}");
        let first = id_of(&rig, &format!("{pay} --idempotency-key a"));
        assert_eq!(run(&rig, &pay, 1)["first"], first);
        // This folder has only been told of a repeat.
        run(&rig, &format!("{pay} --idempotency-key a --state other"), 0);
        run(&rig, &format!("{pay} --state other"), 1);
        assert_eq!(run(&rig, &format!("{pay} --idempotency-key b"), 0)["outcome"], "paid");
        assert_eq!(run(&rig, &format!("{pay} --allow-duplicate"), 0)["outcome"], "paid");
        assert_eq!(run(&rig, &format!("{pay} --idempotency-key a"), 0)["first"], first);
        assert_eq!(books(&rig, payer)[0], 9700);
    }
}

#[test]
fn a_retry_that_adds_a_key_does_not_pay_again() {
    let rig = Rig::start(1);
    for (payer, reference, afterwards) in [("w0", "--reference invoice", 1), ("w1", "", 0)] {
        let pay = format!("pay --from {payer} --to m0 --amount 100 {reference}");
        let file = rig.shell.json(&format!("{pay} --timeout 0"), 6)["transfer_file"].as_str().unwrap().to_owned();
        rig.shell.says(&format!("{pay} --idempotency-key a --timeout 100"), 1, "--resend");
        run(&rig, &format!("pay --resend {file}"), 0);
        // Once it is settled, a payment with no name at all stands in no key's way.
        run(&rig, &format!("{pay} --idempotency-key a"), afterwards);
    }
    assert_eq!([&books(&rig, "w0")[0], &books(&rig, "w1")[0]], [9900, 9800]);
}

#[test]
fn a_debit_is_known_after_a_new_key_or_card_and_in_any_order_of_its_legs_even_by_a_folder_of_format_8() {
    let rig = Rig::start(1);
    let [old, new] = ["old.key", "new.key"].map(|file| keygen(&rig, file));
    let mandate = id_of(&rig, &format!("mandate --owner w0 --key {old} --to m0 --limit 3000"));
    let card = id_of(&rig, &format!("card issue --owner w1 --key {old} --limit 3000"));
    run(&rig, &format!("debit --account w0 --under {mandate} --signer old.key --to m0=250"), 0);
    run(&rig, &format!("debit --account w1 --under {card} --signer old.key --to m0=200 --to m1=50"), 0);
    run(&rig, "pay --from w2 --to m0 --amount 250 --reference a --idempotency-key a", 0);
    run(&rig, &format!("account set-mandate-key w0 {mandate} {new} --signer w0"), 0);
    let card = id_of(&rig, &format!("card replace {card} --owner w1 --key {new} --limit 3000"));
    for _ in 0..2 {
        run(&rig, &format!("debit --account w0 --under {mandate} --signer new.key --to m0=250"), 1);
        run(&rig, &format!("debit --account w1 --under {card} --signer new.key --to m1=50 --to m0=200"), 1);
        run(&rig, "pay --from w2 --to m0 --amount 250 --reference a", 1);
        // That is all that a folder of format 8 lacks.
        fs::remove_dir_all(rig.shell.path("network/client/alike")).unwrap();
    }
    ["w0", "w1", "w2"].iter().for_each(|payer| assert_eq!(books(&rig, payer)[0], 9750));
}

/// f8-turnkeys-4.
#[test]
fn a_folder_knows_what_a_program_of_format_8_has_paid_from_it_since() {
    let rig = Rig::start(1);
    let pay = |reference| format!("pay --from w0 --to m0 --amount 100 --reference {reference}");
    run(&rig, &format!("{} --state shared", pay("first")), 0);
    run(&rig, &format!("{} --state older", pay("invoice")), 0);
    // That is all that such a program leaves.
    for file in fs::read_dir(rig.shell.path("older/paid")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), rig.shell.path("shared/paid").join(file.file_name())).unwrap();
    }
    run(&rig, &format!("{} --state shared", pay("later")), 0);
    run(&rig, &format!("{} --state shared --idempotency-key a", pay("invoice")), 1);
    assert_eq!(run(&rig, "balance w0 --state shared", 0)["balance"], 9700);
}

#[test]
fn the_archive_knows_an_order_in_any_order_of_its_legs_and_under_any_hold() {
    let (_archive, rig) = with_archive(1);
    let hold = id_of(&rig, &format!("hold --signer w0 --key {} --amount 900", keygen(&rig, "office.key")));
    let capture = format!("capture {hold} --account w0 --signer office.key --to m0=200 --to m1=50 --reference ride");
    let first = id_of(&rig, &format!("{capture} --allow-duplicate"));
    run(&rig, "history w0", 0);
    let debit = "debit --signer w0 --to m1=50 --to m0=200 --reference ride --state other";
    assert_eq!(run(&rig, debit, 1)["first"], first);
}

#[test]
fn a_ride_with_a_reference_is_held_once_and_paid_once_from_any_folder_with_no_archive() {
    let rig = Rig::start(1);
    let office = keygen(&rig, "office.key");
    let hold = format!("hold --signer w0 --key {office} --to m0 --amount 900 --reference ride");
    let capture = |id| format!("capture {id} --account w0 --signer office.key --to m0=300 --reference ride");
    let held = id_of(&rig, &hold);
    assert_eq!(id_of(&rig, &hold), held);
    let paid = id_of(&rig, &capture(&held));
    assert_eq!(run(&rig, &format!("{hold} --state second"), 1)["first"], held);
    assert_eq!(run(&rig, "debit --signer w0 --to m0=300 --reference ride --state third", 1)["first"], paid);
    let spare = id_of(&rig, &format!("{hold} --allow-duplicate"));
    assert_eq!(run(&rig, &format!("{} --state fourth", capture(&spare)), 1)["first"], paid);
    assert_eq!(books(&rig, "w0")[0], 9700);
}

#[test]
fn a_key_that_was_paid_is_not_called_expired_or_never_executed() {
    let (_archive, rig) = with_archive(1);
    run(&rig, "pay --from w0 --to m0 --amount 1200 --idempotency-key invoice", 0);
    let (idempotency, key) = (Idempotency::new(IdempotencyKey::of_text("invoice")), Wallet(0).key());
    let pay = Pay { idempotency, all: false, debit: fixtures::debit(None, &[(Merchant(0).address(), 1200)]) };
    for late in [Duration::from_secs(2), 2 * GRACE] {
        let retry = AccountOperation { expiry: now() - late, ..rig.operation(Wallet(0), &key, pay.clone()).operation };
        fs::write(rig.shell.path("retry"), codec::encode(&retry.sign(&key))).unwrap();
        run(&rig, "history w0", 0);
        let ended = rig.shell.command("pay --resend retry --json --timeout 100").output().unwrap();
        let said: serde_json::Value = serde_json::from_slice(&ended.stdout).unwrap();
        let told = json!([ended.status.code(), said["outcome"]]);
        let is_left_to_key = told == json!([6, "unknown"]) && said["reason"].to_string().contains("under its key");
        assert!(is_left_to_key || told == json!([0, "repeated"]), "{said}");
    }
}

//! I1: an account has one success for each key. No test here has an archive unless it says so, and each `--state` folder
//! stands for another machine.

use crate::back_office::{PREPARE, RUN, at_once, books, rows, with_archive};
use crate::recipes::{id_of, keygen, run};
use crate::rig::{DEADLINE, Rig};
use crate::service::gateway;
use fleet::Derived::{Merchant, Wallet};
use protocol::{Idempotency, IdempotencyKey, Pay, fixtures};
use serde_json::json;

fn card(rig: &Rig, file: &str) -> (String, String) {
    let id = id_of(rig, &format!("card issue --owner w0 --key {} --limit 5000", keygen(rig, file)));
    (format!("--account w0 --under {id} --signer {file}"), id)
}

#[test]
fn a_key_is_paid_once_whoever_signs_and_by_whichever_interface_and_a_repeat_names_the_payment() {
    let rig = Rig::start(1);
    let ((by_card, _), (_gateway, caller)) = (card(&rig, "card.key"), gateway(&rig, "--anonymous pay"));
    let signed = |amount| {
        let debit = fixtures::debit(None, &[(Merchant(0).address(), amount)]);
        let idempotency = Idempotency::new(IdempotencyKey::of_text("invoice-7"));
        rig.operation(Wallet(0), &Wallet(0).key(), Pay { idempotency, all: false, debit })
    };
    let first = caller.operate(&signed(1200)).json["receipt"]["id"].clone();

    let again = caller.operate(&signed(1200));
    assert_eq!((again.kind(), &again.json["receipt"]["first"]), ((402, "denied"), &first));
    assert_eq!(json!(rig.block_on(rig.client.submit(signed(1200), DEADLINE)).first()), first);
    let lines = [
        "pay --from w0 --to m0 --amount 1200",
        &format!("debit {by_card} --to m0=1200"),
        "top-up --from w0 --to m0 --amount 1200",
    ];
    for line in lines.map(|it| format!("{it} --idempotency-key invoice-7")) {
        assert_eq!(run(&rig, &line, 0), json!({ "outcome": "repeated", "id": first, "first": first }));
        assert_eq!(run(&rig, &line.replace("1200", "1201"), 3)["denial"], "key-reused");
    }
    assert_eq!(books(&rig, "w0")[0], 8800);

    // A key that was declined is not used up, and other keys are other payments.
    let pay = |rest: &str| format!("pay --from w0 --to m0 --idempotency-key {rest}");
    run(&rig, &pay("b --amount 9000"), 3);
    assert_eq!(at_once(&rig, "w0", ["b", "b", "b", "c"].map(|key| pay(&format!("{key} --amount 100")))), [0; 4]);
    assert_eq!(books(&rig, "w0")[0], 8600);
    for wrong in ["--key-days 0", "--key-days 401", "--allow-duplicate"] {
        run(&rig, &pay(&format!("d --amount 1 {wrong}")), 2);
    }
}

#[test]
fn one_reference_is_paid_once_by_a_card_by_its_replacement_and_by_the_owner() {
    let rig = Rig::start(1);
    let (by_card, lost) = card(&rig, "old.key");
    let first = id_of(&rig, &format!("debit {by_card} --to m0=1200 --reference invoice"));
    let new = id_of(&rig, &format!("card replace {lost} --owner w0 --key {} --limit 5000", keygen(&rig, "new.key")));
    let by_new = format!("debit --account w0 --under {new} --signer new.key --to m0=1200");
    for line in [&by_new, "pay --from w0 --to m0 --amount 1200", &format!("debit {by_card} --to m0=1200 --state other")]
    {
        assert_eq!(run(&rig, &format!("{line} --reference invoice"), 1)["first"], first, "{line}");
    }
    assert_eq!(books(&rig, "w0")[0], 8800);
}

#[test]
fn a_hold_and_its_capture_are_repeats_even_once_the_hold_is_closed() {
    let rig = Rig::start(1);
    let hold = format!("hold --signer w0 --key {} --amount 900 --idempotency-key in", keygen(&rig, "office.key"));
    let id = id_of(&rig, &hold);
    assert_eq!(rig.shell.run(&format!("{hold} -q --timeout 100"), 0)[0].trim(), id);
    let capture = format!("capture {id} --account w0 --signer office.key --to m0=420 --idempotency-key out");
    assert_eq!(id_of(&rig, &capture), id_of(&rig, &format!("{capture} --state other")));
    assert_eq!(books(&rig, "w0"), json!([9580, 0]));
}

#[test]
fn a_payout_is_paid_once_with_no_archive() {
    let rig = Rig::start(1);
    rig.shell.write("pay.csv", &rows(301).concat());
    assert_eq!(at_once(&rig, "m0", [1, 2].map(|plan| format!("{PREPARE}{plan}"))), [0, 0]);
    assert_eq!(at_once(&rig, "m0", [1, 2].map(|plan| format!("{RUN}{plan}"))), [0, 0]);
    assert_eq!(run(&rig, &format!("{RUN}1 --state other"), 0)["paid"], 301);
    rig.shell.says(&format!("{PREPARE}3 --state other --timeout 100"), 1, "were prepared before");
    assert_eq!(books(&rig, "m0"), json!([100_000_000 - 1204, 0]));
}

#[test]
fn an_order_with_a_reference_is_still_a_transfer_and_a_repeat_saves_the_first_receipt() {
    let (_archive, rig) = with_archive(1);
    let paid = run(&rig, "pay --from w0 --to m0 --amount 250 --reference a --receipt a.json", 0);
    assert_eq!(
        [&paid["amount"], &run(&rig, "verify a.json", 0)["payee"]],
        [&json!(250), &json!(Merchant(0).address())]
    );
    let (_gateway, caller) = gateway(&rig, "--anonymous pay --archive network/archive.sqlite");
    assert_eq!(
        caller.get_patiently(&format!("/v1/transfers/{}", paid["id"].as_str().unwrap())).json["outcome"],
        "paid"
    );

    let keyed = "pay --from w0 --to m0 --amount 250 --idempotency-key a";
    let first = id_of(&rig, keyed);
    run(&rig, &format!("{keyed} --state other --receipt b.json"), 0);
    assert_eq!(id_of(&rig, "verify b.json"), first);
    assert!(rig.shell.read("b.json").contains("\"version\": 8"), "an older build would call it a forgery");
}

#[test]
fn the_commands_that_a_refusal_prints_name_its_archive() {
    let rig = Rig::start(1);
    let pay = "pay --from w0 --to m0 --amount 250 --reference a --database apart.sqlite";
    assert!(
        rig.shell.json(&format!("{pay} --timeout 0"), 6)["resend"]
            .as_str()
            .unwrap()
            .contains("--database apart.sqlite")
    );
    rig.shell.says(pay, 1, "--database apart.sqlite");
    rig.shell.command(&format!("{pay} --state first --timeout 100")).output().unwrap();
    rig.shell.says(&format!("{pay} --state second --timeout 100"), 1, "--database apart.sqlite");
}

#[test]
fn a_decline_does_not_say_that_the_balance_is_too_low_when_a_deposit_is_the_cause() {
    let rig = Rig::start(1);
    card(&rig, "card.key");
    for line in ["pay --from w0 --to m0 --amount 10000", "debit --signer w0 --to m0=10000 --reference a"] {
        let said = rig.shell.run(&format!("{line} --timeout 100"), 3).concat();
        assert!(said.contains("Deposits and holds") && !said.contains("less than"), "{said}");
    }
}

#[test]
fn a_payout_whose_hold_is_untouched_is_not_called_paid_for_a_repeat_of_its_key() {
    let rig = Rig::start(1);
    rig.shell.write("pay.csv", "w1,5,wage\n");
    let key = format!("payout {}/0/0", run(&rig, PREPARE, 0)["hash"].as_str().unwrap());
    let pay = "pay --from m0 --to w1 --amount 5 --timeout 100 --idempotency-key";
    assert!(rig.shell.command(pay).arg(key).output().unwrap().status.success());
    assert_eq!(run(&rig, RUN, 3)["unknown_lines"], json!([1]));
}

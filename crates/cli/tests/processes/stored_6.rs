//! N4, for the fingerprints that rules 6 added (M10). `tests/stored/make_6.py` says what happened to this network, and
//! [`crate::stored`] has the tests that it shares with the others. Mend the build, and never the stored network.

use crate::stored::{Stored, WAIT_S};

const DATABASE: &str = "network/archive.sqlite";

/// The first five are in the stored export.
fn orders() -> impl Iterator<Item = String> {
    let pay = |number| format!("pay --from w{number} --to m0 --amount 250 --reference order-{number}");
    let split = "debit --signer w8 --account w8 --to m0=200 --to m1=50 --reference split";
    [split.to_owned()].into_iter().chain((0..8).map(pay))
}

#[test]
fn it_has_all_its_money_and_history_and_pays_nothing_again_before_or_after_an_upgrade() {
    let stored = Stored::unpack(6);
    let shell = &stored.shell;
    let says = |line: &str, code, said: &str| shell.says(&format!("{line} --timeout {WAIT_S}"), code, said);
    let run = |line: &str| shell.json(&format!("{line} --timeout {WAIT_S}"), 0);
    let is_as_it_was = |folder: &str| {
        // The folder is new, and has the word that it needs no archive. So only the ledger can refuse.
        let alone = format!("--state {folder} --not-before now --database none.sqlite");
        orders().for_each(|order| says(&format!("{order} {alone}"), 1, "the ledger shows"));
        orders().for_each(|order| says(&order, 1, "--resend"));
        let refund = format!("refund {} --account m0 --under {}", stored.text("split"), stored.text("till"));
        says(&format!("{refund} --signer office.key --amount 120 --idempotency-key case-1"), 0, "and not again");
        run("payout run wages.csv --signer m2 --plan wages.plan");
        for (account, due) in stored.each("balances") {
            assert_eq!(&run(&format!("balance {account}"))["balance"], due, "{account}");
        }
    };
    let validators = stored.start_validators();
    let _archive = stored.start("archive --sign-after 1");
    says(&format!("status --wait {WAIT_S}"), 0, "Rules: 6");
    is_as_it_was("before");

    shell.events(&format!("admin upgrade --timeout {WAIT_S}"), 0);
    // Logs that hold both rules are replayed.
    drop(validators);
    let _validators = stored.start_validators();
    assert_eq!(run(&format!("status --wait {WAIT_S}"))["governance"]["rules"], 7);
    shell.events(&format!("admin move --from 0 --to 1 --percent 100 --timeout {WAIT_S}"), 0);
    is_as_it_was("after");

    let fare = run("pay --from w0 --to m1 --amount 7 --reference new");
    assert_eq!((&fare["balance"], &run("audit")["outcome"]), (&9_743.into(), &"balanced".into()));
    stored.read_the_history(DATABASE, &fare);
}

/// D4, D8.
#[test]
fn its_export_opens_a_network_and_is_a_base_and_neither_forgets_an_order() {
    let stored = Stored::unpack(6);
    let shell = &stored.shell;
    assert_eq!(shell.json(&format!("export last --from export --archive {DATABASE}"), 0)["completeness"], "whole");
    let exported = shell.read("last/balances.csv");
    stored.each("balances").iter().for_each(|(account, due)| assert!(exported.contains(&format!("{account},{due}\n"))));

    for (export, count) in [("export", 5), ("last", 9)] {
        shell.run(&format!("init --dir of-{export} --balances {export}"), 0);
        for order in orders().take(count) {
            shell.says(&format!("{order} --dir of-{export} --state fresh"), 1, "was paid before, in the network");
        }
        let verify = format!("verify receipts/order-0.json --dir of-{export} --database {DATABASE}");
        shell.says(&verify, 0, "\ncarried over");
    }
}

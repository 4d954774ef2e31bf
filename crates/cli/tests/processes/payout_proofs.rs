//! P17: a payout calls a line paid only with proof of that line's own debit, and its exit code speaks of the whole job.

use crate::back_office::{PREPARE, RUN, books, with_archive};
use crate::recipes::{keygen, run};
use crate::rig::{DEADLINE, Rig, SHARD};
use archive::{Archive, Location};
use client::ErrorCode;
use fleet::Derived::{Merchant, Wallet};
use futures_util::future::join_all;
use office::Office;
use office::payout::{Payout, Plan};
use protocol::{Idempotency, IdempotencyKey, Pay, Row, fixtures};
use serde_json::json;
use std::sync::Once;

fn prepared(rig: &Rig, lines: usize, name: &str) -> Plan {
    rig.shell.write("pay.csv", &"w1,10,wage\n".repeat(lines));
    drop(std::fs::remove_file(rig.shell.path("plan")));
    run(rig, &format!("{PREPARE} --name {name}"), 0);
    serde_json::from_str(&rig.shell.read("plan")).unwrap()
}

#[test]
fn what_something_else_has_taken_from_a_hold_counts_as_no_line_paid() {
    let (_archive, rig) = with_archive(1);
    let hold = prepared(&rig, 24, "whole").holds[0];
    run(&rig, &format!("capture {hold} --account m0 --signer m0 --to w2=240"), 0);
    let ended = run(&rig, RUN, 3);
    assert_eq!(json!([ended["paid"], ended["unknown_lines"]]), json!([0, Vec::from_iter(1..=24)]));

    let hold = prepared(&rig, 24, "part").holds[0];
    run(&rig, &format!("debit --under {hold} --account m0 --signer m0 --to w2=80"), 0);
    // The second run finds the key of the last debit, which says nothing of the first.
    for _ in 0..2 {
        let ended = run(&rig, RUN, 3);
        assert_eq!(json!([ended["paid"], ended["unknown_lines"]]), json!([16, Vec::from_iter(1..=8)]));
    }
    assert_eq!(books(&rig, "w1")[0], 10_160);
}

#[test]
fn a_debit_that_went_without_a_key_is_proven_by_its_receipt() {
    let (_archive, rig) = with_archive(1);
    let hold = prepared(&rig, 9, "may").holds[0];
    let legs = "--to w1=10 ".repeat(8);
    let debit = format!("debit --under {hold} --account m0 --signer m0 {legs} --expected 0 --reference wage");
    run(&rig, &format!("{debit} --allow-duplicate"), 0);
    assert_eq!(run(&rig, RUN, 0)["paid"], 9);
    assert_eq!(books(&rig, "w1")[0], 10_090);
}

#[test]
fn a_run_whose_key_is_changed_says_what_it_has_paid_and_the_new_key_finishes() {
    let rig = Rig::start(1);
    let (plan, new) = (prepared(&rig, 24, "may"), keygen(&rig, "new.key"));
    let payout = Payout::read(rig.shell.read("pay.csv").as_bytes(), |_| Ok(Wallet(1).address())).unwrap().0;
    let (genesis, key, changed) = (rig.network.genesis(), Merchant(0).key(), Once::new());
    let archive = Archive::new(Location::Local(rig.shell.path("none")), genesis.clone());
    let (client, network, token) = (rig.another_client(), genesis.network, Default::default());
    let mut office = Office { client, archive, network, patience: DEADLINE, token };
    let change = |_| changed.call_once(|| drop(run(&rig, &format!("account set-key m0 {new} --signer m0"), 0)));
    let stopped = rig.block_on(office.run_payout(&payout, &plan, &key, change)).unwrap_err();
    assert!(stopped.to_string().starts_with("at least 8 of 24 lines are paid"), "{stopped}");
    assert_eq!(stopped.code(), ErrorCode::Denied);
    // This run pays nothing, but the job has.
    let again = run(&rig, RUN, 3);
    assert_eq!(json!([again["outcome"], again["code"]]), json!(["denied", "denied"]));
    assert_eq!(run(&rig, &RUN.replace("m0", "new.key"), 0)["paid"], 24);
    assert_eq!(books(&rig, "w1")[0], 10_240);
}

#[test]
fn a_lost_plan_is_that_of_the_payouts_last_holds_though_an_older_one_has_borne_their_reference() {
    let (_archive, rig) = with_archive(1);
    rig.shell.write("pay.csv", "w1,10,wage\n");
    let reference = format!("payout {:.48}/0", run(&rig, &format!("{PREPARE} --dry-run"), 0)["hash"].as_str().unwrap());
    let hold = format!("hold --signer m0 --key {} --amount 10 --timeout 100 --reference", Merchant(0).address());
    assert!(rig.shell.command(&hold).arg(reference).output().unwrap().status.success());
    run(&rig, PREPARE, 0);
    run(&rig, &format!("{PREPARE}2 --recover"), 0);
    assert_eq!(rig.shell.read("plan"), rig.shell.read("plan2"));
}

#[test]
fn a_payout_that_cannot_pay_for_the_keys_of_its_holds_locks_nothing() {
    let rig = Rig::start(1);
    let keyed = |number: u32| {
        let idempotency = Idempotency::new(IdempotencyKey::of_text(&number.to_string()));
        let pay = Pay { idempotency, all: false, debit: fixtures::debit(None, &[(Merchant(0).address(), 1)]) };
        rig.client.submit(rig.operation(Merchant(0), &Merchant(0).key(), pay), DEADLINE)
    };
    rig.block_on(join_all((0..Row::FREE_OF_ACCOUNT + 6).map(keyed)));
    rig.wait_until_all_are_current(SHARD);
    let available = || run(&rig, "balance m0", 0)["available"].as_u64().unwrap();
    let before = available();
    rig.shell.write("pay.csv", &format!("w1,{},wage\n{}", before - 2047 - 8 * 5 - 2, "w1,1,wage\n".repeat(2047)));
    assert_eq!(run(&rig, PREPARE, 3)["outcome"], "declined");
    assert_eq!(available(), before);
}

#[test]
fn other_lines_under_a_payouts_idempotency_key_are_refused() {
    let rig = Rig::start(1);
    let prepare = |plan: &str| format!("{PREPARE}{plan} --idempotency-key wages --state {plan}");
    // A key whose first use was declined is not used up.
    rig.shell.write("pay.csv", "w1,200000000,may\n");
    assert_eq!(run(&rig, &prepare("0"), 3)["outcome"], "declined");
    rig.shell.write("pay.csv", "w1,1000,may\nw2,1000,may\n");
    run(&rig, &prepare("1"), 0);
    run(&rig, &prepare("2"), 0);
    assert_eq!(books(&rig, "m0")[1], 1);
    run(&rig, &format!("{RUN}1"), 0);
    // Format 8 took the key for a name, so a payout of that name is the same one.
    for line in [prepare("3"), format!("{PREPARE}3 --name wages")] {
        rig.shell.says(&format!("{line} --timeout 100"), 1, "were prepared before");
    }
    for other in ["w1,1000,may\nw2,1050,may\n", "w1,1000,june\nw2,1000,june\n", "w1,1000,may\nw3,1000,may\n"] {
        rig.shell.write("pay.csv", other);
        assert_eq!(run(&rig, &prepare("4"), 3)["denial"], "key-reused");
    }
    assert_eq!(books(&rig, "m0"), json!([100_000_000 - 2000, 0]));
}

/// f8-porters-4. Format 8 took the key for a name.
#[test]
fn a_payout_that_has_taken_the_accounts_money_is_not_called_declined() {
    let rig = Rig::start(1);
    for (payer, lines, amount) in [("w0", 20, 499), ("w1", 300, 33)] {
        rig.shell.write("pay.csv", &format!("w2,{amount},wage\n").repeat(lines));
        let prepare = |plan, how| format!("payout prepare pay.csv --signer {payer} --plan {payer}{plan} --{how} may");
        run(&rig, &prepare(1, "name"), 0);
        let available = run(&rig, &format!("balance {payer}"), 0)["available"].clone();
        run(&rig, &format!("pay --from {payer} --to m0 --amount {available}"), 0);
        run(&rig, &prepare(2, "idempotency-key"), 0);
        let holds = |plan| serde_json::from_str::<Plan>(&rig.shell.read(&format!("{payer}{plan}"))).unwrap().holds;
        assert_eq!(holds(1), holds(2));
        run(&rig, &format!("payout run pay.csv --signer {payer} --plan {payer}2"), 0);
        for how in ["idempotency-key", "name"] {
            rig.shell.says(&format!("{} --timeout 100", prepare(3, how)), 1, "were prepared before");
        }
    }
}

/// f8-clerks-2.
#[test]
fn two_runs_at_once_prepare_one_keyed_payout_though_its_money_is_there_only_once() {
    let rig = Rig::start(1);
    rig.shell.write("pay.csv", "w99,6000,wage\n");
    for payer in 0..12 {
        let prepare = |who| {
            let line = format!("payout prepare pay.csv --signer w{payer} --idempotency-key may");
            run(&rig, &format!("{line} --plan {payer}{who} --state {who}"), 0)
        };
        std::thread::scope(|scope| {
            scope.spawn(|| prepare("a"));
            std::thread::sleep(std::time::Duration::from_millis(10 * payer));
            prepare("b");
        });
        assert_eq!(books(&rig, &format!("w{payer}"))[1], 1);
    }
}

/// f8-porters-5.
#[test]
fn a_payout_that_is_declined_leaves_its_key_free() {
    let rig = Rig::start(1);
    let prepare = |payer: &str, lines, amount, code| {
        rig.shell.write("pay.csv", &format!("w2,{amount},wage\n").repeat(lines));
        run(&rig, &format!("payout prepare pay.csv --signer {payer} --plan {payer} --idempotency-key may"), code)
    };
    assert_eq!(prepare("w0", 999, 10, 3)["outcome"], "declined");
    prepare("w0", 990, 10, 0);
    // A hold of the same sum is not this payout's.
    run(&rig, &format!("hold --signer w1 --key {} --amount 6000", Wallet(1).address()), 0);
    assert_eq!(prepare("w1", 1, 6000, 3)["outcome"], "declined");
    prepare("w1", 1, 3000, 0);
}

#[test]
fn a_keyed_payout_reserves_its_sum_only_in_the_holds_of_its_plan() {
    let (_archive, rig) = with_archive(1);
    rig.shell.write("pay.csv", "w1,1000,may\n");
    run(&rig, &format!("{PREPARE} --idempotency-key wages"), 0);
    let plan = serde_json::from_str::<Plan>(&rig.shell.read("plan")).unwrap();
    let archive =
        Archive::new(Location::Local(rig.shell.path("network/archive.sqlite")), rig.network.genesis().clone());
    run(&rig, "history m0", 0);
    let (reference, token) = ("payout key".parse().unwrap(), Default::default());
    let listed = archive.operations_by_reference(plan.account, &reference, archive::Cursor::END, 100, &token).unwrap();
    let made = listed.items.iter().filter(|it| it.settlement.outcome.is_success());
    // That is all, with its deposit, that a run which is killed can leave locked.
    assert_eq!(Vec::from_iter(made.map(|it| it.operation.action.terms().unwrap().limit.0)), [1]);
}

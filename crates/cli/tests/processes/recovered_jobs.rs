//! P16 to P18, in networks that continue another.

use crate::back_office::{PREPARE, RUN, till, with_archive};
use crate::indexes::Part;
use crate::lost_tails::{export, rewrite_in_layout_5};
use crate::recipes::{id_of, keygen, run};
use crate::recovery::{ARCHIVE, await_archive};
use crate::rig::{Rig, eventually};
use crate::service::Service;
use crate::shell::private_host;
use fleet::Derived::{self, Merchant, Wallet};
use protocol::ShardId;
use serde_json::{Value, json};

/// From the export `DIR-export`.
fn open(rig: &Rig, dir: &str) -> [Service; 2] {
    rig.shell.run(&format!("init --dir {dir} --balances {dir}-export --shards 1 --host {}", private_host()), 0);
    let services = ["up", "archive"].map(|it| Service::start(rig, &format!("{it} --dir {dir}")));
    eventually("its archive answers", || succeeds(rig, &format!("history m0 --dir {dir}")));
    services
}

fn succeeds(rig: &Rig, line: &str) -> bool {
    rig.shell.command(line).output().unwrap().status.success()
}

#[test]
fn through_two_recoveries_old_jobs_go_on_and_pay_nothing_again() {
    let (_archive, rig) = with_archive(1);
    rig.shell.write("pay.csv", &"w1,1,wage\n".repeat(300));
    run(&rig, PREPARE, 0);
    // As a run leaves them that is killed: the first hold has paid 8 lines, and the second all its 44.
    let plan: office::payout::Plan = serde_json::from_str(&rig.shell.read("plan")).unwrap();
    let legs = "--to w1=1 ".repeat(8);
    let debit =
        format!("debit --account m0 --under {} --signer m0 {legs} --timeout 100 --idempotency-key", plan.holds[0]);
    assert!(rig.shell.command(&debit).arg(format!("payout {}/0/0", plan.hash)).output().unwrap().status.success());
    run(&rig, &format!("capture {} --account m0 --signer m0 --to w1=44", plan.holds[1]), 0);
    let refund = till(&rig, "till.key")(&id_of(&rig, "pay --from w1 --to m0 --amount 250"), 250, "a");
    let mandate = id_of(&rig, &format!("mandate --owner w1 --key {} --to m0 --limit 900", keygen(&rig, "office.key")));
    let collect = format!("collect {mandate} --account w1 --signer office.key --to m0 --owed 100");
    run(&rig, &refund, 0);
    run(&rig, &collect, 0);
    await_archive(&rig, "network/archive.sqlite", &[ShardId(0)]);

    let mut _running = None;
    // The second network finishes the first hold, under keys. The other was spent with none, so its fate is not known.
    for (old, dir, paid) in [("network", "second", 256), ("second", "third", 256)] {
        rig.shell.events(&format!("admin suspend --dir {old}"), 0);
        eventually("it is exported", || succeeds(&rig, &format!("export {dir}-export --dir {old}")));
        _running = Some(open(&rig, dir));
        let says =
            |line: &str, code, phrase| rig.shell.says(&format!("{line} --dir {dir} --timeout 100"), code, phrase);
        [PREPARE, &format!("{PREPARE}2")].iter().for_each(|line| says(line, 1, "were prepared before"));
        says(&format!("{PREPARE}2 --recover"), 1, "If you have its plan, run that");
        let ended = run(&rig, &format!("{RUN} --dir {dir}"), 6);
        let fates = json!([ended["paid"], ended["unpaid_lines"], ended["unknown_lines"]]);
        assert_eq!(fates, json!([paid, [], Vec::from_iter(paid + 1..=300)]));
        says(&refund, 6, "--old-database");
        let refund = format!("{refund} --old-database network/archive.sqlite --old-database {old}/archive.sqlite");
        says(&refund, 0, "and not again");
        says(&refund.replace("--idempotency-key a", "--idempotency-key b"), 1, "250 was refunded already");
        says(&collect, 0, "collected 0");
        assert_eq!(run(&rig, &format!("balance w1 --dir {dir}"), 0)["balance"], 10_200);
        says(&format!("{PREPARE}-{dir} --name {dir}"), 0, "prepared");
    }
}

/// f8-vaulters-5.
#[test]
fn a_fare_that_was_paid_back_between_two_recoveries_is_not_refunded_again() {
    let (_archive, rig) = with_archive(1);
    let fare = id_of(&rig, "pay --from w1 --to m0 --amount 250");
    let recover = |old: &str, dir: &str| {
        run(&rig, &format!("history m0 --dir {old}"), 0);
        rig.shell.events(&format!("admin suspend --dir {old}"), 0);
        eventually("it is exported", || succeeds(&rig, &format!("export {dir}-export --dir {old}")));
        open(&rig, dir)
    };
    let _second = recover("network", "second");
    run(&rig, &format!("pay --from m0 --to w1 --amount 200 --reference {fare} --dir second"), 0);
    let _third = recover("second", "third");
    let refund = |amount, archives: &[&str]| {
        let archives = String::from_iter(archives.iter().map(|it| format!(" --old-database {it}/archive.sqlite")));
        format!("refund {fare} --signer m0 --amount {amount} --idempotency-key a --dir third --timeout 100{archives}")
    };
    rig.shell.says(&refund(250, &["network"]), 1, "--old-database");
    rig.shell.says(&refund(250, &["network", "second"]), 1, "200 was refunded already");
    rig.shell.says(&refund(50, &["second", "network"]), 0, "refunded 50");
    assert_eq!(run(&rig, "balance w1 --dir third", 0)["balance"], 10_000);
}

/// After `before`, only `lost.sqlite` gets the blocks of m0's shard. Gives a wallet of that shard, and one of the other.
fn losing_after(before: impl FnOnce(&Rig, Derived)) -> ((Vec<Part>, Service), Rig, [Derived; 2]) {
    let rig = Rig::start(2);
    let (mut archives, lost) =
        (Vec::from(Part::both(&rig, "")), Service::start(&rig, "archive --database lost.sqlite"));
    let home = rig.shard_of(Merchant(0));
    let wallets =
        [true, false].map(|is_near| (0..).map(Wallet).find(|&it| (rig.shard_of(it) == home) == is_near).unwrap());
    before(&rig, wallets[1]);
    run(&rig, "balance m0", 0);
    await_archive(&rig, "network/archive.sqlite", &[ShardId(0), ShardId(1)]);
    await_archive(&rig, "lost.sqlite", &[ShardId(0), ShardId(1)]);
    drop(archives.remove(home.0.into()));
    ((archives, lost), rig, wallets)
}

fn await_credits(rig: &Rig, payee: Derived) {
    run(rig, &format!("balance {payee}"), 0);
    await_archive(rig, "network/archive.sqlite", &[rig.shard_of(payee)]);
}

fn lose_a_payout() -> (impl Sized, Rig, [Derived; 2]) {
    let (archives, rig, [near, far]) = losing_after(|_, _| ());
    rig.shell.write("pay.csv", &format!("{near},100,wage\n{far},100,wage\n"));
    [PREPARE, RUN].iter().for_each(|line| drop(run(&rig, &format!("{line} --database lost.sqlite"), 0)));
    await_credits(&rig, far);
    (archives, rig, [near, far])
}

/// As the folder `state` sees them.
fn balances<const N: usize>(rig: &Rig, state: &str, accounts: [Derived; N]) -> [Value; N] {
    accounts.map(|it| run(rig, &format!("balance {it} --dir new --state {state}"), 0)["balance"].clone())
}

#[test]
fn the_lines_of_a_payout_that_was_lost_with_its_holds_are_paid_once() {
    let (_archives, rig, [near, far]) = lose_a_payout();
    export(&rig, &format!("new-export {ARCHIVE}"));
    let _new = open(&rig, "new");

    let ended = run(&rig, &format!("{RUN} --dir new"), 6);
    assert_eq!(json!([ended["paid"], ended["unpaid_lines"], ended["unknown_lines"]]), json!([0, [1], [2]]));
    assert!(ended["reason"].as_str().unwrap().contains("has kept a credit of that amount"));
    let prepare = format!("{PREPARE}2 --dir new --timeout 100");
    rig.shell.says(&prepare, 6, "ridgeline reconcile");
    run(&rig, "reconcile --owner m0 --dir new plan --nothing-else", 0);
    rig.shell.says(&prepare, 1, "were prepared before");
    rig.shell.write("pay.csv", &format!("{near},100,wage\n"));
    rig.shell.run(&prepare, 0);
    run(&rig, &format!("{RUN}2 --dir new"), 0);
    assert_eq!(balances(&rig, "new/client", [near, far]), [10_100; 2]);
}

/// That layout counted the debits of a hold that it had lost, so a lost hold's lines may be paid.
#[test]
fn liens_do_not_make_an_export_of_layout_5_call_a_lost_holds_lines_unpaid() {
    let (_archives, rig, _) = lose_a_payout();
    export(&rig, &format!("old {ARCHIVE}"));
    rewrite_in_layout_5(&rig, "old", &[]);
    export(&rig, "new-export --from old");
    let _new = open(&rig, "new");

    let ended = run(&rig, &format!("{RUN} --dir new"), 6);
    assert_eq!(json!([ended["unpaid_lines"], ended["unknown_lines"]]), json!([[], [1, 2]]));
}

/// Each lost payment is known by another means. The last was lost with its credit, and so is due.
#[test]
fn an_account_pays_nothing_under_a_key_until_it_is_reconciled_and_then_only_what_no_payee_has_kept() {
    let (_archives, rig, [near, far]) = losing_after(|_, _| ());
    let orders = [
        format!("top-up --from m0 --to {far} --amount 1 --idempotency-key folder"),
        format!("pay --from m0 --to {far} --amount 10 --reference receipt --state elsewhere"),
        format!("top-up --from m0 --to {far} --amount 100 --idempotency-key books --state elsewhere"),
        format!("top-up --from m0 --to {near} --amount 1000 --idempotency-key due"),
    ];
    for (number, order) in orders.iter().enumerate() {
        run(&rig, &format!("{order} --receipt {number}.json"), 0);
    }
    await_credits(&rig, far);
    export(&rig, &format!("new-export {ARCHIVE}"));
    let _new = open(&rig, "new");
    let again = |code| {
        let order = |it: &String| format!("{} --dir new --state fresh", it.replace(" --state elsewhere", ""));
        Vec::from_iter(orders.iter().zip(code).map(|(it, code)| run(&rig, &order(it), code)))
    };
    assert!(again([1; 4]).iter().all(|it| it["code"] == "gap"));

    let reconcile = "reconcile --owner m0 --dir new 1.json 3.json";
    let open = run(&rig, reconcile, 6);
    assert_eq!([&open["open"], &open["counted_as_paid"]].map(|it| it.as_array().unwrap().len()), [1, 2]);
    again([1; 4]);
    run(&rig, &format!("{reconcile} --paid books {far} 100 --nothing-else"), 0);
    let outcomes = Vec::from_iter(again([0, 1, 0, 0]).iter().map(|it| json!([it["outcome"], it["first"].is_string()])));
    assert_eq!(json!(outcomes), json!([["repeated", true], [null, true], ["repeated", false], ["paid", false]]));
    assert_eq!(balances(&rig, "fresh", [near, far]), [11_000, 10_111]);
}

#[test]
fn a_fare_is_refunded_after_a_recovery_only_if_it_was_carried_over() {
    let (_archive, rig) = with_archive(1);
    let carried = id_of(&rig, "pay --from w0 --to m0 --amount 250");
    await_archive(&rig, "network/archive.sqlite", &[ShardId(0)]);
    rig.shell.run(&format!("export new-export {ARCHIVE}"), 0);
    let lost = id_of(&rig, "pay --from w1 --to m0 --amount 250");
    await_archive(&rig, "network/archive.sqlite", &[ShardId(0)]);
    let _new = open(&rig, "new");
    let rest =
        "--signer m0 --amount 250 --idempotency-key a --dir new --old-database network/archive.sqlite --timeout 100";
    rig.shell.says(&format!("refund {lost} {rest}"), 1, "not carried over");
    rig.shell.says(&format!("refund {carried} {rest}"), 0, "refunded 250");
    assert_eq!(balances(&rig, "new/client", [Wallet(0), Wallet(1)]), [10_000; 2]);
}

#[test]
fn a_lost_refund_or_order_is_named_from_the_books_and_a_split_payment_shows_the_leg_that_is_due() {
    let mut fare = String::new();
    let (_archives, rig, [near, far]) =
        losing_after(|rig, far| fare = id_of(rig, &format!("pay --from {far} --to m0 --amount 250")));
    let refund = format!("refund {fare} --signer m0 --amount 250 --idempotency-key r");
    let order = format!("pay --from m0 --to {far} --amount 10 --reference invoice");
    run(&rig, &format!("{refund} --database lost.sqlite"), 0);
    run(&rig, &format!("{order} --state elsewhere"), 0);
    let split = id_of(&rig, &format!("debit --signer m0 --to {far}=3 --to {near}=4 --idempotency-key split"));
    await_credits(&rig, far);
    export(&rig, &format!("new-export {ARCHIVE}"));
    let _new = open(&rig, "new");

    let named = format!("--refunded {fare} r 250 --paid invoice {far} 10");
    let ended = run(&rig, &format!("reconcile --owner m0 --dir new {named} --nothing-else"), 0);
    assert_eq!(ended["unpaid_legs"], json!([{ "id": split, "payee": near.address(), "amount": 4 }]));
    let refund = format!("{refund} --dir new --old-database network/archive.sqlite --timeout 100");
    rig.shell.says(&refund, 0, "and not again");
    rig.shell.says(&refund.replace("key r", "key s"), 1, "250 was refunded already");
    rig.shell.says(&format!("{order} --dir new --timeout 100"), 1, "the ledger shows");
    assert_eq!(balances(&rig, "new/client", [near, far]), [10_000, 10_013]);
}

/// Three top-ups are alike. The first is counted, the second's credit is kept, and the third is lost with its credit.
#[test]
fn a_kept_credit_stands_for_one_lost_payment_and_for_none_that_is_counted() {
    let top_up = |to: Derived, key: &str| format!("top-up --from m0 --to {to} --amount 2000 --idempotency-key {key}");
    let (archives, rig, [_, far]) = losing_after(|rig, far| drop(run(rig, &top_up(far, "a"), 0)));
    run(&rig, &top_up(far, "b"), 0);
    await_credits(&rig, far);
    drop(archives);
    // It has the blocks that are to be lost, and an export reads it beside a stopped archive's index.
    std::fs::remove_dir_all(rig.shell.path("network/archive.record")).unwrap();
    run(&rig, &top_up(far, "c"), 0);
    // As an earlier release leaves its folder.
    std::fs::remove_dir_all(rig.shell.path("network/client/places")).unwrap();
    export(&rig, &format!("new-export {ARCHIVE}"));
    let _new = open(&rig, "new");

    for phrase in ["Name the old archive", "has kept a credit of 2000 whose debit is lost"] {
        rig.shell.says("reconcile --owner m0 --dir new", 6, phrase);
    }
    let reconcile = "reconcile --owner m0 --dir new --old-database network/archive.sqlite";
    for key in ["b", "c"] {
        let named = run(&rig, &format!("{reconcile} --paid {key} {far} 2000"), 6);
        let others = [&named["counted_as_paid"], &named["unknown_legs"]];
        assert_eq!(others, [&json!([]); 2], "the one credit is that of the payment which is named");
    }
    run(&rig, &format!("{reconcile} --nothing-else"), 0);
    let again = |key| rig.shell.command(&format!("{} --dir new --timeout 100", top_up(far, key))).status().unwrap();
    let mut codes = ["a", "b", "c"].map(|key| again(key).code().unwrap());
    codes[1..].sort();
    assert_eq!(codes, [0, 0, 3], "nothing proves that the credit is of either, so neither is called paid for it");
    assert_eq!(balances(&rig, "new/client", [far]), [16_000]);
}

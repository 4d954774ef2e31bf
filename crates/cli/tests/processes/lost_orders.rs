//! D5, D8: an order of the old network is run anew only if it is certainly due.

use crate::admin::{self, admin};
use crate::lost_tails::{export, open_anew, rewrite_in_layout_5, share, wallets};
use crate::recipes::{id_of, run};
use crate::recovery::{ARCHIVE, await_archive};
use crate::rig::{Rig, SHARD};
use fleet::Derived::{self, Merchant};
use protocol::ShardId;

const DATABASE: &str = "network/archive.sqlite";
const BOTH: [ShardId; 2] = [ShardId(0), ShardId(1)];

/// Makes a card or a mandate, and gives the start of a debit under it.
fn debit_under(rig: &Rig, grant: &str, owner: Derived) -> String {
    let id = id_of(rig, &format!("{grant} --owner {owner} --key {} --limit 5000", Merchant(2).address()));
    format!("debit --account {owner} --under {id} --signer m2")
}

fn new_balance(rig: &Rig, account: Derived) -> u64 {
    run(rig, &format!("balance {account} --dir new"), 0)["balance"].as_u64().unwrap()
}

#[test]
fn a_lost_debit_is_run_anew_only_if_no_payee_has_kept_its_credit() {
    let rig = Rig::start(2);
    let ([rider, tram], [bus, ferry]) = (wallets(&rig, 0, 0), wallets(&rig, 1, 0));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let kept = format!("{} --to {tram}=50 --to {bus}=700 --expected 0", debit_under(&rig, "card issue", rider));
    let undone =
        format!("{} --to {ferry}=300 --expected 0", debit_under(&rig, &format!("mandate --to {ferry}"), rider));
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    run(&rig, &format!("{kept} --receipt fare.json"), 0);
    run(&rig, &undone, 0);
    run(&rig, &format!("balance {ferry}"), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("last {ARCHIVE}"));

    let _new = open_anew(&rig, "last", "new");
    rig.shell.says(&format!("{kept} --dir new --timeout 100"), 1, "--resend");
    run(&rig, &format!("{undone} --dir new"), 0);
    assert_eq!([tram, bus, ferry].map(|it| new_balance(&rig, it)), [10_000, 10_700, 10_300]);

    let [_, said] = rig.shell.run("verify fare.json --dir new", 10);
    assert!(said.contains(&format!("its leg of 700 to {}, as `credit-without-debit`", bus.address())), "{said}");
    assert!(said.contains(&format!("no credit for its leg of 50 to {}", tram.address())), "{said}");
}

#[test]
fn a_debit_that_is_carried_over_is_not_taken_for_an_equal_one_that_was_lost() {
    let rig = admin::start(2, 0);
    let ([rider], [bus]) = (wallets(&rig, 0, 0), wallets(&rig, 0, 100));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let debits = ["card issue", &format!("mandate --to {bus}")].map(|grant| debit_under(&rig, grant, rider));
    let fares = |expected: u64| debits.each_ref().map(|it| format!("{it} --to {bus}=250 --expected {expected}"));
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    fares(0).iter().for_each(|it| drop(run(&rig, it, 0)));
    admin(&rig, "move --from 0 --to 1 --percent 100");
    fares(250).iter().for_each(|it| drop(run(&rig, it, 0)));
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("last {ARCHIVE}"));

    let _new = open_anew(&rig, "last", "new");
    assert_eq!(new_balance(&rig, bus), 10_500);
    for order in fares(250) {
        rig.shell.says(&format!("{order} --dir new --timeout 100"), 1, "--resend");
    }
    assert_eq!(new_balance(&rig, bus), 10_500);
}

#[test]
fn liens_do_not_make_an_export_of_layout_5_vouch_for_its_totals() {
    let rig = admin::start(2, 0);
    let ([rider, stranger], [bus], [shop]) = (wallets(&rig, 0, 0), wallets(&rig, 0, 100), wallets(&rig, 1, 0));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let debit = debit_under(&rig, &format!("mandate --to {bus}"), rider);
    let fare = |expected: u64| format!("{debit} --to {bus}=250 --expected {expected}");
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    run(&rig, &format!("pay --from {stranger} --to {shop} --amount 5"), 0);
    run(&rig, &fare(0), 0);
    admin(&rig, "move --from 0 --to 1 --percent 100");
    run(&rig, &fare(250), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("old {ARCHIVE}"));
    rewrite_in_layout_5(&rig, "old", &[]);
    export(&rig, "last --from old");

    let _new = open_anew(&rig, "last", "new");
    rig.shell.says(&format!("{} --dir new --timeout 100", fare(250)), 1, "--resend");
    assert_eq!(new_balance(&rig, bus), 10_250);
    rig.shell.says("init --dir other --balances last", 0, "does not list all that it leaves out");
}

#[test]
fn an_order_that_a_rehearsal_leaves_out_stays_paid_in_the_live_network() {
    let rig = Rig::start(1);
    // Where `pay` does not look, so that only the folder remembers.
    let _archive = share(&rig, "old.sqlite", 0, 1);
    rig.shell.run("export early --archive old.sqlite", 0);
    let order = "pay --from w0 --to m0 --amount 250 --state till --timeout 100";
    rig.shell.run(&format!("{order} --save-transfer fare.json"), 0);
    await_archive(&rig, "old.sqlite", &[SHARD]);

    let _new = open_anew(&rig, "early", "new");
    rig.shell.run("pay --resend fare.json --dir new --state till --database old.sqlite", 10);
    for (dir, code) in [("new", 0), ("new", 1), ("network", 1)] {
        rig.shell.run(&format!("{order} --dir {dir}"), code);
        assert_eq!(run(&rig, &format!("balance w0 --state till --dir {dir}"), 0)["balance"], 9_750);
    }
}

#[test]
fn a_card_that_is_replaced_in_a_rehearsal_frees_no_order_in_the_live_network() {
    let rig = Rig::start(1);
    let _archive = share(&rig, "old.sqlite", 0, 1);
    let terms = |key| format!("--owner w0 --key {} --limit 5 --state till", fleet::Derived::Wallet(key).address());
    let [lost, closed] = [1, 2].map(|key| run(&rig, &format!("card issue {}", terms(key)), 0)["id"].clone());
    run(&rig, &format!("close {} --signer w0 --state till", closed.as_str().unwrap()), 0);
    await_archive(&rig, "old.sqlite", &[SHARD]);
    rig.shell.run("export all --archive old.sqlite", 0);

    let _new = open_anew(&rig, "all", "new");
    run(&rig, &format!("card replace {} {} --dir new", lost.as_str().unwrap(), terms(2)), 0);
    run(&rig, &format!("card issue {}", terms(2)), 1);
}

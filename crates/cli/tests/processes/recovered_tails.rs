//! D5, D7: after a recovery with backups, no archive reaches the cut. Commands still know what it counts, and whose each
//! kept credit is.

use crate::forgotten::{started, upgrade};
use crate::lost_tails::{export, open_anew, share, wallets};
use crate::recipes::{id_of, keygen, run};
use crate::recovery::{ARCHIVE, TREASURY, await_archive, back_up};
use crate::rig::{Rig, WALLETS, eventually};
use crate::service::Service;
use fleet::Derived;
use protocol::{Rules, ShardId};
use serde_json::{Value, json};
use std::fs;

const DATABASE: &str = "network/archive.sqlite";
const OLD: &str = "--dir new --old-database network/archive.sqlite";
const BOTH: [ShardId; 2] = [ShardId(0), ShardId(1)];

fn balance(rig: &Rig, account: Derived) -> Value {
    run(rig, &format!("balance {account} --dir new"), 0)["balance"].clone()
}

fn stop_archive(rig: &Rig) {
    let archive = Service::start(rig, "archive");
    await_archive(rig, DATABASE, &BOTH);
    archive.stop();
}

/// Shard 1 ends with its backup, and shard 0 with the archive.
fn keep_shard_1(rig: &Rig, payee: Derived) {
    run(rig, &format!("balance {payee}"), 0);
    back_up(rig, 1, "backup");
}

fn recover(rig: &Rig) -> [Service; 2] {
    export(rig, &format!("last {ARCHIVE} --backups backup"));
    open_anew(rig, "last", "new")
}

#[test]
fn a_kept_credit_is_that_of_the_payment_with_its_place_and_of_no_equal_one() {
    let rig = Rig::start(2);
    let ([ann, bob, carl, dora], [shop]) = (wallets(&rig, 0, 0), wallets(&rig, 1, 0));
    let order = |payer, key| format!("pay --from {payer} --to {shop} --amount 250 --idempotency-key {key}");
    stop_archive(&rig);
    run(&rig, &order(ann, "first"), 0);
    keep_shard_1(&rig, shop);
    run(&rig, &order(ann, "second"), 0);
    run(&rig, &format!("{} --state elsewhere --receipt bob.json", order(bob, "first")), 0);
    run(&rig, &order(carl, "first"), 0);
    // As an earlier release leaves its folder.
    let doubted = id_of(&rig, &format!("{} --state old", order(dora, "first")));
    drop(fs::remove_dir_all(rig.shell.path("old/places")));
    let _new = recover(&rig);

    let reconcile = |owner, rest, code| run(&rig, &format!("reconcile --owner {owner} {OLD} {rest}"), code);
    for (owner, rest) in [(bob, "bob.json --nothing-else"), (carl, "--nothing-else")] {
        assert_eq!(reconcile(owner, rest, 0)["counted_as_paid"], json!([]));
    }
    assert_eq!(reconcile(ann, "", 0)["counted_as_paid"].as_array().unwrap().len(), 1);
    let again = [(ann, "first"), (ann, "second"), (bob, "first"), (carl, "first")];
    let outcomes =
        again.map(|(payer, key)| run(&rig, &format!("{} --dir new", order(payer, key)), 0)["outcome"].clone());
    assert_eq!(outcomes, ["repeated", "paid", "paid", "paid"]);

    assert!(reconcile(dora, "--state old", 6)["open"].to_string().contains("may be another payer's"));
    let ended = reconcile(dora, "--state old --nothing-else", 0);
    assert_eq!([&ended["counted_as_paid"], &ended["unknown_legs"][0]["id"]], [&json!([]), &json!(doubted)]);
    assert_eq!(run(&rig, &format!("{} --dir new", order(dora, "first")), 3)["denial"], "key-reused");
    run(&rig, &format!("{} --dir new", order(dora, "anew")), 0);
    assert_eq!(balance(&rig, shop), 10_000 + 5 * 250);
}

/// A network that an earlier release has recovered has no tail, and gets it from a second export.
#[test]
fn a_fare_that_only_a_backup_had_is_found_and_refunded() {
    let rig = Rig::start(2);
    let ([rider, jammed, shop], [payer]) = (wallets(&rig, 1, 0), wallets(&rig, 0, 0));
    stop_archive(&rig);
    let fare = |payer| format!("pay --from {payer} --to {shop} --amount 250 --save-transfer {payer}.json");
    let [refunded, unused, _] = [rider, jammed, payer].map(|it| id_of(&rig, &fare(it)));
    let signed: Value = serde_json::from_str(&rig.shell.read(&format!("{jammed}.json"))).unwrap();
    ["owed", "receipts", "unsettled"]
        .iter()
        .for_each(|it| fs::create_dir_all(rig.shell.path("gate").join(it)).unwrap());
    let owed = rig.shell.path(&format!("gate/owed/{}-250-{unused}", jammed.address()));
    fs::write(owed, hex::decode(signed["signed"].as_str().unwrap()).unwrap()).unwrap();
    keep_shard_1(&rig, shop);
    export(&rig, &format!("base {ARCHIVE} --backups backup"));
    let _new = recover(&rig);

    let resend = |payer| format!("pay --resend {payer}.json --dir new --database {DATABASE} --timeout 100");
    let refund = format!("refund {refunded} --signer {shop} --amount 250 --idempotency-key case {OLD}");
    drop(fs::remove_file(rig.shell.path("new/tail.bin")));
    rig.shell.says(&resend(payer), 10, "credit-without-debit");
    rig.shell.says(&resend(rider), 6, "copy tail.bin");
    rig.shell.says(&resend(payer).replace(&format!("--database {DATABASE}"), ""), 6, "Do not pay it again");
    rig.shell.write("new/tail.bin", "damaged");
    rig.shell.says(&resend(rider), 6, "copy it from the export");

    fs::copy(rig.shell.path("base/tail.bin"), rig.shell.path("new/tail.bin")).unwrap();
    rig.shell.says(&resend(rider), 0, "paid, and carried over");
    assert_eq!([(); 2].map(|()| run(&rig, &refund, 0)["is_new"].clone()), [true, false]);
    run(&rig, &format!("give-back gate --till {shop} {OLD}"), 0);
    assert_eq!([rider, jammed].map(|it| balance(&rig, it)), [10_000; 2]);
}

#[test]
fn an_old_fare_of_an_upgraded_network_is_refunded_less_what_the_last_blocks_have_paid_back() {
    let rig = started(Rig::opening_with(Rules::V7, |it| it.shards = 2));
    let [rider, shop] = wallets(&rig, 1, 0);
    upgrade(&rig);
    let fare = id_of(&rig, &format!("pay --from {rider} --to {shop} --amount 250"));
    let archive = Service::start(&rig, "archive --checkpoint-every 1");
    (0..3).for_each(|_| await_archive(&rig, DATABASE, &BOTH));
    archive.stop();
    run(&rig, &format!("pay --from {shop} --to {rider} --amount 100 --reference {fare}"), 0);
    keep_shard_1(&rig, rider);
    rig.shell.run(&format!("export night {ARCHIVE} --backups backup"), 0);
    export(&rig, "last --from night");
    let _new = open_anew(&rig, "last", "new");

    let refund = |amount| format!("refund {fare} --signer {shop} --amount {amount} --idempotency-key {amount} {OLD}");
    rig.shell.says(&format!("{} --timeout 100", refund(151)), 1, "100 was refunded already");
    run(&rig, &format!("reconcile --owner {shop} {OLD}"), 0);
    run(&rig, &refund(100), 0);
    // Without a tail, an archive that has passed the switch will do.
    fs::remove_file(rig.shell.path("new/tail.bin")).unwrap();
    run(&rig, &refund(50), 0);
    assert_eq!(balance(&rig, rider), 10_000);
}

#[test]
fn only_its_creditors_present_key_forgives_a_lien_which_still_pays_the_creditor() {
    let rig = Rig::start(2);
    let ([guest], [hotel, savings]) = (wallets(&rig, 0, 0), wallets(&rig, 1, WALLETS));
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    let set_key = |file, signer: &str, dir| {
        run(&rig, &format!("account set-key {TREASURY} {} --signer {signer} --dir {dir}", keygen(&rig, file)), 0)
    };
    set_key("second.key", &TREASURY.to_string(), "network");
    let hold = id_of(&rig, &format!("hold --signer {guest} --key {} --amount 1200 --valid-for 1h", guest.address()));
    await_archive(&rig, DATABASE, &BOTH);
    drop(lagging);
    run(&rig, &format!("capture {hold} --account {guest} --signer {guest} --to {hotel}=1200"), 0);
    run(&rig, &format!("pay --from {hotel} --to {savings} --amount 700"), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("last {ARCHIVE}"));
    let _new = open_anew(&rig, "last", "new");

    let close = |signer: &str, dir, code| {
        let lien = run(&rig, &format!("authorizations {hotel} --dir {dir}"), 0)["authorizations"][0]["id"].clone();
        run(&rig, &format!("close {} --account {hotel} --signer {signer} --dir {dir}", lien.as_str().unwrap()), code);
    };
    close(&TREASURY.to_string(), "new", 3);
    run(&rig, "holds release --dir new", 0);
    assert_eq!(balance(&rig, TREASURY), 10_000 - 1200 + 495);

    set_key("third.key", "second.key", "new");
    rig.shell.events("admin suspend --dir new", 0);
    eventually("no money moves", || rig.shell.command("export next --dir new").status().unwrap().success());
    let _next = open_anew(&rig, "next", "newer");
    close("second.key", "newer", 3);
    close("third.key", "newer", 0);
}

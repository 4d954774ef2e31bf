//! D3, D7, C6: recoveries from an archive that has deleted days or was killed, and one recovery after another.

use crate::admin::{self, admin};
use crate::forgotten::started;
use crate::indexes::{Part, reader};
use crate::lost_tails::{export, open_anew, share, wallets};
use crate::reboots::cut_power;
use crate::recipes::{keygen, run};
use crate::recovery::{ARCHIVE, await_archive, back_up};
use crate::rig::{Rig, SHARD, eventually, now};
use crate::service::Service;
use crate::shell::private_host;
use archive::calendar;
use fleet::Derived::Wallet;
use protocol::{Height, ShardId};
use serde_json::json;
use std::fs;
use std::process::Command;

const DATABASE: &str = "network/archive.sqlite";
const BOTH: [ShardId; 2] = [ShardId(0), ShardId(1)];

#[test]
fn an_archive_that_has_deleted_its_first_days_makes_an_export_and_tells_of_a_lost_payment() {
    let (rig, today) = (Rig::start(1), calendar::show(now() + std::time::Duration::from_secs(86_000)));
    run(&rig, "pay --from w0 --to m0 --amount 9000", 0);
    let archive =
        Service::start(&rig, &format!("archive --sign-after 0 --delete-after 8s --confirm-delete {today:.10}"));
    await_archive(&rig, DATABASE, &[SHARD]);
    let is_deleted = || reader(&rig, DATABASE).replay().is_ok_and(|it| matches!(it.reach(SHARD, Height(0)), Ok(None)));
    eventually("a day is deleted", is_deleted);
    await_archive(&rig, DATABASE, &[SHARD]);
    archive.stop();
    run(&rig, "pay --from w1 --to m0 --amount 250 --save-transfer lost.json", 0);

    assert_eq!(rig.shell.json(&format!("export last {ARCHIVE}"), 0)["completeness"], "whole");
    let _new = open_anew(&rig, "last", "new");
    assert_eq!(run(&rig, "balance w0 --dir new", 0)["balance"], 1000);
    run(&rig, &format!("pay --resend lost.json --dir new --database {DATABASE}"), 10);
}

#[test]
fn a_key_stays_replaced_if_only_the_move_of_its_account_shows_that() {
    let rig = admin::start(2, 0);
    let ([owner], mut parts) = (wallets(&rig, 0, 0), Vec::from(Part::both(&rig, "")));
    await_archive(&rig, DATABASE, &BOTH);
    drop(parts.remove(0));
    run(&rig, &format!("account set-key {owner} {} --signer {owner}", keygen(&rig, "phone.key")), 0);
    admin(&rig, &format!("place {} --to 1", owner.address()));
    await_archive(&rig, DATABASE, &BOTH[1..]);
    drop(parts);

    export(&rig, &format!("last {ARCHIVE}"));
    let _new = open_anew(&rig, "last", "new");
    run(&rig, &format!("pay --from {owner} --to m0 --amount 9000 --dir new"), 3);
    run(&rig, &format!("pay --account {owner} --from phone.key --to m0 --amount 1 --dir new"), 0);
}

/// Each network's streams begin at 0, so the two credits have the same place too.
#[test]
fn a_credit_that_one_recovery_has_kept_is_of_no_payment_that_the_next_one_loses() {
    let rig = Rig::start(2);
    let ([payer], [shop]) = (wallets(&rig, 0, 0), wallets(&rig, 1, 0));
    let order = |key, dir| format!("pay --from {payer} --to {shop} --amount 250 --idempotency-key {key} --dir {dir}");
    let reconcile = |dir, file| run(&rig, &format!("reconcile --owner {payer} {file} --dir {dir} --nothing-else"), 0);
    let [lagging, _other] = [0, 1].map(|shard| share(&rig, DATABASE, shard, 2));
    drop(lagging);
    run(&rig, &format!("{} --receipt 1.json", order(1, "network")), 0);
    run(&rig, &format!("balance {shop}"), 0);
    await_archive(&rig, DATABASE, &BOTH[1..]);
    export(&rig, &format!("first {ARCHIVE}"));

    rig.shell.run(&format!("init --dir two --balances first --shards 2 --lose-history --host {}", private_host()), 0);
    let _two = Service::start(&rig, "up --dir two");
    rig.shell.run("status --dir two --wait 100", 0);
    reconcile("two", "1.json");
    rig.shell.events("admin suspend --dir two", 0);
    eventually("it is exported", || rig.shell.command("export second --dir two").status().unwrap().success());
    rig.shell.events("admin reopen --dir two", 0);
    run(&rig, &format!("{} --receipt 2.json", order(2, "two")), 0);

    let _three = open_anew(&rig, "second", "three");
    assert_eq!(reconcile("three", "2.json --state blank")["counted_as_paid"], json!([]));
    assert_eq!([1, 2].map(|key| run(&rig, &order(key, "three"), 0)["outcome"].clone()), ["repeated", "paid"]);
}

/// The network runs twice from its genesis, and the same money is paid to another shop each time.
#[test]
fn backups_that_make_a_base_are_still_compared_with_the_archive() {
    let rig = Rig::stopped(1, |_| ());
    let [validators, unused] = ["network/validators", "unused"].map(|it| rig.shell.path(it));
    assert!(Command::new("cp").arg("-a").args([&validators, &unused]).status().unwrap().success());
    let mut rig = started(rig);
    let archive = Service::start(&rig, "archive");
    run(&rig, "pay --from w0 --to m0 --amount 9000", 0);
    await_archive(&rig, DATABASE, &[SHARD]);
    let archived = reader(&rig, DATABASE);
    archive.stop();

    cut_power(&rig, rig.network.validators());
    fs::remove_dir_all(&validators).and_then(|()| fs::rename(unused, &validators)).unwrap();
    rig.replace_client();
    let rig = started(rig);
    let last = archived.progress().unwrap()[0].height;
    eventually("it has passed the archive", || {
        let [there, back] = [(1, 2), (2, 1)].map(|(from, to)| rig.fare(Wallet(from), Wallet(to), 1));
        rig.pay(&[there, back])[0].receipt().is_some_and(|it| it.settlement.position.height > last)
    });
    run(&rig, "pay --from w0 --to m1 --amount 9000 --state other", 0);
    back_up(&rig, 0, "backup");
    rig.shell.says(&format!("export last {ARCHIVE} --backups backup"), 1, "has other blocks of shard 0");
}

//! C1 to C6, and money in and out, by the commands.

use crate::lost_tails::{export, open_anew, wallets};
use crate::recipes::{id_of, keygen, run};
use crate::recovery::{ARCHIVE, await_archive, exported};
use crate::rig::{Rig, SHARD, WALLETS, now};
use crate::service::Service;
use fleet::Derived::Merchant;
use protocol::{Amount, ShardId};
use serde_json::json;
use std::time::Duration;

const DATABASE: &str = "network/archive.sqlite";

#[test]
fn a_theft_is_stopped_for_good_through_a_move_and_a_recovery() {
    let rig = Rig::start(2);
    let _archive = Service::start(&rig, "archive");
    let [rider] = wallets(&rig, 0, WALLETS);
    let [card, new] = ["card.key", "new.key"].map(|it| keygen(&rig, it));
    run(&rig, &format!("account open --key {rider} --controller m1"), 0);
    let card = id_of(
        &rig,
        &format!(
            "card issue --owner {rider} --deposit-from m1 --key {card} --limit 900 --per 1day --utc-offset -08:00"
        ),
    );
    run(&rig, &format!("top-up --from m1 --to {rider} --amount 2000 --idempotency-key psp-1"), 0);
    let read = run(&rig, &format!("authorizations {rider}"), 0);
    assert_eq!([&read["available"], &read["authorizations"][0]["shift_minutes"]], [2000, 480]);

    let by_card = format!("debit --account {rider} --under {card} --signer card.key --to m0=1 --allow-duplicate");
    let by_old_key = format!("pay --from {rider} --to m0 --amount 1 --allow-duplicate");
    let by_new_key = format!("pay --account {rider} --from new.key --to m0 --amount 1 --allow-duplicate");
    let outcomes = |more: &str| {
        [&by_old_key, &by_card, &by_new_key]
            .map(|it| rig.shell.command(&format!("{it} {more} --timeout 100")).output().unwrap().status.code().unwrap())
    };
    for _ in 0..2 {
        run(&rig, &format!("account freeze {rider} --signer m1 --reason case-1"), 0);
        assert_eq!(outcomes(""), [3, 3, 3]);
        for line in [&by_old_key, &by_card] {
            assert_eq!(run(&rig, line, 3)["denial"], "frozen");
            rig.shell.says(&format!("{line} --timeout 100"), 3, "declined: the account is frozen");
        }
        assert_eq!(run(&rig, &format!("account unfreeze {rider} --signer {rider}"), 3)["denial"], "not-controller");
        run(&rig, &format!("account unfreeze {rider} --signer m1"), 0);
        assert_eq!(outcomes(""), [0, 0, 3]);
    }
    run(&rig, &format!("account set-key {rider} {new} --signer m1"), 0);
    rig.shell.says(&format!("{by_old_key} --timeout 100"), 3, "has a new key");
    rig.shell.events("admin move --from 0 --to 1 --percent 100", 0);
    assert_eq!(outcomes(""), [3, 3, 0]);
    let archive = archive::Archive::new(
        rig.shell.path(DATABASE).to_str().unwrap().parse().unwrap(),
        rig.network.genesis().clone(),
    );
    await_archive(&rig, DATABASE, &[ShardId(0), ShardId(1)]);
    let closed = archive.authorization(rider.address(), card.parse().unwrap(), &Default::default()).unwrap().unwrap();
    assert_eq!((closed.is_open, closed.record.total), (false, Amount(2)));
    rig.shell.write("lines.csv", "m0,7,\n");
    run(&rig, &format!("payout prepare lines.csv --account {rider} --signer new.key --plan plan"), 0);
    run(&rig, "payout run lines.csv --signer new.key --plan plan", 0);

    rig.shell.events("admin suspend", 0);
    await_archive(&rig, DATABASE, &[ShardId(0), ShardId(1)]);
    ["export live".into(), format!("export last {ARCHIVE}")].iter().for_each(|it: &String| drop(rig.shell.run(it, 0)));
    assert_eq!(exported(&rig, "last").records.authorized, exported(&rig, "live").records.authorized);
    let _new = open_anew(&rig, "last", "new");
    assert_eq!(outcomes("--dir new"), [3, 3, 0]);
}

#[test]
fn a_folder_knows_its_orders_whichever_command_and_key_of_the_owner_pay_them() {
    let rig = Rig::start(1);
    let new = keygen(&rig, "new.key");
    let orders = |signer: &str| {
        [
            "pay --from KEY --to m0 --amount 10",
            "debit --signer KEY --to m0=11",
            "debit --signer KEY --to m0=1 --to m1=2",
        ]
        .map(|it| format!("{} --timeout 100", it.replace("KEY", signer)))
    };
    orders("w0").iter().for_each(|it| drop(rig.shell.run(it, 0)));
    for line in ["debit --signer w0 --to m0=10", "pay --from w0 --to m0 --amount 11"] {
        rig.shell.says(line, 1, "before, by the");
    }
    run(&rig, &format!("account set-key w0 {new} --signer w0"), 0);
    for line in orders("new.key --account w0") {
        rig.shell.says(&line, 1, "before, by the");
    }
    run(&rig, "pay --from new.key --account w0 --to m0 --amount 12", 0);
}

#[test]
fn collecting_from_a_frozen_account_names_the_freeze() {
    let rig = Rig::start(1);
    let office = keygen(&rig, "office.key");
    run(&rig, "account open --key w0 --controller m1", 0);
    let mandate = id_of(&rig, &format!("mandate --owner w0 --key {office} --to m0 --limit 900"));
    run(&rig, "account freeze w0 --signer m1", 0);
    let collect = format!("collect {mandate} --account w0 --signer office.key --to m0 --owed 500 --timeout 30");
    rig.shell.says(&collect, 3, "the account is frozen");
}

#[test]
fn a_freeze_and_a_new_key_outlive_the_loss_of_their_blocks_if_a_snapshot_shows_them() {
    let rig = Rig::tuned(1, crate::archives::short_log);
    let (archive, new) = (Service::start(&rig, "archive"), keygen(&rig, "new.key"));
    run(&rig, "account open --key w990 --controller m1", 0);
    await_archive(&rig, DATABASE, &[SHARD]);
    archive.stop();
    let freeze = run(&rig, "account freeze w990 --signer m1", 0)["height"].as_u64().unwrap();
    run(&rig, &format!("account set-key w991 {new} --signer w991"), 0);
    let missed = rig.pay(&rig.fares(1))[0].receipt().unwrap().settlement.position.height;
    crate::exports::outrun(&rig, missed);
    let _archive = Service::start(&rig, "archive --accept-gaps");
    run(&rig, "account open --key w992 --controller m1", 0);
    run(&rig, "account freeze w992 --signer m1", 0);
    await_archive(&rig, DATABASE, &[SHARD]);

    export(&rig, &format!("last {ARCHIVE} --accept-gaps"));
    assert!(exported(&rig, "last").cut.shards[0].height.0 < freeze);
    let _new = open_anew(&rig, "last", "new");
    for (payer, code) in [("w990", 3), ("w991", 3), ("w992", 3), ("w993", 0)] {
        run(&rig, &format!("pay --from {payer} --to m0 --amount 1 --dir new"), code);
    }
}

#[test]
fn the_trial_balance_has_what_was_topped_up_and_cashed_out_once_and_a_file_refunds_once() {
    let rig = Rig::start(2);
    let _archive = Service::start(&rig, "archive");
    let ([near], [far]) = (wallets(&rig, 0, WALLETS), wallets(&rig, 1, WALLETS));
    run(&rig, &format!("card issue --owner {far} --deposit-from m1 --key {} --limit 9", near.address()), 0);
    let card = run(&rig, &format!("authorizations {far}"), 0)["authorizations"][0]["id"].as_str().unwrap().to_owned();
    run(&rig, &format!("close {card} --account {far} --signer {far}"), 0);
    for _ in 0..2 {
        for rider in [near, far] {
            run(&rig, &format!("top-up --from m1 --to {rider} --amount 2000 --idempotency-key {rider}"), 0);
        }
        run(&rig, &format!("cash-out --from {near} --to m1 --amount 300 --idempotency-key bank-8"), 0);
        run(&rig, &format!("cash-out --from {far} --to m2 --idempotency-key bank-9"), 0);
        run(&rig, "pay --from m1 --to m2 --amount 77 --idempotency-key between", 0);
    }
    assert_eq!(run(&rig, &format!("balance {far}"), 0)["balance"], 0);
    run(&rig, &format!("cash-out --from {far} --to m1 --idempotency-key bank-9"), 3);
    // So that the day does not end while this runs.
    let start = archive::calendar::show(now() - Duration::from_secs(12 * 3600));
    // Nothing has moved to or from m3.
    let books =
        run(&rig, &format!("trial-balance {} --day-starts {} --reserve m1 m2 m3", &start[..10], &start[11..16]), 0);
    let figure = |name: &str| books[name].as_u64().unwrap();
    assert_eq!(["issued", "redeemed", "in_transit"].map(figure), [4005, 2305, 0]);
    assert_eq!((figure("outstanding") - figure("outstanding_before"), &books["outcome"]), (1700, &json!("so far")));
    let held = ["m1", "m2", "m3"].map(|it| run(&rig, &format!("balance {it}"), 0)["balance"].as_u64().unwrap());
    assert_eq!(figure("in_reserve"), held.iter().sum::<u64>());

    let fares = Vec::from_iter((0..700).map(|it| rig.fare(fleet::Derived::Wallet(it), Merchant(0), 50)));
    assert!(rig.pay(&fares).iter().all(|it| it.word() == "paid"));
    let lines =
        fares.iter().zip(0..).map(|(it, at)| format!("{};{}\r\n", it.transfer.id(), ["51", "20", ""][at.min(2)]));
    rig.shell.write("late.csv", &format!("\u{feff}Fare;Amount\r\n{}", String::from_iter(lines)));
    await_archive(&rig, DATABASE, &[ShardId(0), ShardId(1)]);
    let before = run(&rig, "balance m0", 0)["balance"].as_u64().unwrap();
    let refund = || run(&rig, "refund --file late.csv --signer m0 --amount 30 --idempotency-key storm", 3);
    let runs = std::thread::scope(|scope| [(); 2].map(|()| scope.spawn(refund)).map(|it| it.join().unwrap()));
    let sum = |name: &str| runs.iter().map(|it| it[name].as_u64().unwrap()).sum::<u64>();
    assert_eq!(["refunded", "repeated", "amount"].map(sum), [699, 699, 20 + 698 * 30]);
    assert!(runs.iter().all(|it| it["failed"].as_array().unwrap().len() == 1 && it["failed"][0]["line"] == 2));
    assert_eq!(run(&rig, "balance m0", 0)["balance"], json!(Amount(before - sum("amount"))));
}

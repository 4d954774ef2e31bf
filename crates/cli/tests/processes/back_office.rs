//! P16 to P18. A command with a `--state` of its own stands for another machine, which remembers nothing.

use crate::archives::{has_first_block, short_log};
use crate::recipes::{id_of, keygen, run};
use crate::recovery::await_archive;
use crate::rig::{Rig, SHARD, eventually, seats_of};
use crate::service::Service;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

pub const PREPARE: &str = "payout prepare pay.csv --signer m0 --plan plan";
pub const RUN: &str = "payout run pay.csv --signer m0 --plan plan";

pub fn with_archive(shards: usize) -> (Service, Rig) {
    let rig = Rig::start(shards);
    let archive = Service::start(&rig, "archive");
    await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    (archive, rig)
}

/// Their exit codes, lowest first. The usual folder then sees all that they did.
pub fn at_once<const N: usize>(rig: &Rig, payer: &str, lines: [String; N]) -> [i32; N] {
    let start = |line| {
        let line = format!("{line} --timeout 100 --state state-{}", fastrand::u64(..));
        rig.shell.command(&line).stdout(Stdio::null()).spawn().unwrap()
    };
    let mut codes = lines.map(start).map(|mut child| child.wait().unwrap().code().unwrap());
    run(rig, &format!("pay --from {payer} --to w999 --amount {}", u64::MAX), 3);
    codes.sort();
    codes
}

/// Kills it ever later, until it ends by itself.
fn kill_until_done(rig: &Rig, line: &str) {
    for round in 0.. {
        let line = format!("{line} --json --timeout 100 --state state-{}", fastrand::u64(..));
        let mut child = rig.shell.command(&line).stdout(Stdio::piped()).spawn().unwrap();
        thread::sleep(Duration::from_millis(10).mul_f64(1.2_f64.powi(round)));
        child.kill().unwrap();
        let ended = child.wait_with_output().unwrap();
        if let Some(code) = ended.status.code() {
            return assert!(code == 0 && round > 0, "{line}: {}", String::from_utf8_lossy(&ended.stdout));
        }
    }
}

pub fn rows(count: u64) -> Vec<String> {
    (0..count).map(|line| format!("w{},{},line-{line}\n", line % 900, 1 + line % 7)).collect()
}

pub fn books(rig: &Rig, account: &str) -> Value {
    let read = run(rig, &format!("authorizations {account}"), 0);
    json!([read["balance"], read["authorizations"].as_array().unwrap().len()])
}

#[test]
fn a_payout_pays_each_line_once_though_it_is_killed_raced_and_run_again() {
    let (_archive, rig) = with_archive(2);
    rig.shell.write("pay.csv", &rows(2100).concat());
    kill_until_done(&rig, PREPARE);
    kill_until_done(&rig, RUN);
    assert_eq!(run(&rig, RUN, 0)["paid"], 2100);
    let movements = run(&rig, "history m0 --limit 10000", 0)["items"].as_array().unwrap().clone();
    let references = BTreeSet::from_iter(movements.iter().map(|it| it["transfer"]["reference"].as_str().unwrap()));
    assert_eq!((movements.len(), references.len()), (2100, 2100));
    assert_eq!(books(&rig, "m0"), json!([100_000_000 - 8400, 0]));

    // Sorted anew, and saved by a spreadsheet.
    let saved = String::from_iter(rows(2100).into_iter().rev()).replace(',', ";").replace('\n', "\r\n");
    rig.shell.write("pay.csv", &format!("\u{feff}Payee;Amount;Reference\r\n{saved}"));
    rig.shell.says(&format!("{PREPARE}2 --state other --timeout 100"), 1, "were prepared before");
    run(&rig, &format!("{PREPARE}2 --recover"), 0);
    assert_eq!(rig.shell.read("plan2"), rig.shell.read("plan"));

    assert_eq!(at_once(&rig, "m0", [3, 4].map(|plan| format!("{PREPARE}{plan} --name again"))), [0, 0]);
    assert_eq!(rig.shell.read("plan3"), rig.shell.read("plan4"));
    assert_eq!(at_once(&rig, "m0", [3, 4].map(|plan| format!("{RUN}{plan}"))), [0, 0]);
    assert_eq!(books(&rig, "m0"), json!([100_000_000 - 2 * 8400, 0]));
    rig.shell.json("audit", 0);
}

#[test]
fn a_file_whose_accents_are_encoded_anew_is_the_same_payout_and_its_text_is_paid_as_written() {
    let (_archive, rig) = with_archive(1);
    rig.shell.write("pay.csv", "w1,5,Rene\u{301}e\n");
    run(&rig, &format!("{PREPARE} --name aou\u{302}t"), 0);
    run(&rig, RUN, 0);
    rig.shell.write("pay.csv", "w1,5,Ren\u{e9}e\n");
    rig.shell.says(&format!("{PREPARE}2 --name ao\u{fb}t --timeout 100"), 1, "were prepared before");
    assert_eq!(run(&rig, "history m0", 0)["items"][0]["transfer"]["reference"], "Rene\u{301}e");
}

#[test]
fn a_payout_refuses_a_wrong_or_edited_file_and_lists_the_lines_of_a_hold_that_is_gone() {
    let (_archive, rig) = with_archive(1);
    for (row, code, phrase) in [
        ("w1,2.50,a", 1, "line 301: the amount `2.50`"),
        ("w1,0,a", 1, "line 301: an amount of 0"),
        ("w1,1,000", 1, "line 301: `1,000` may be one number"),
        ("toll1abc,5,a", 1, "line 301: the payee `toll1abc`"),
        ("w1,18446744073709551615,a", 1, "add up to more"),
        ("w1,99999999,a", 3, "too little"),
    ] {
        rig.shell.write("pay.csv", &(rows(300).concat() + row));
        rig.shell.says(&format!("{PREPARE} --timeout 100"), code, phrase);
    }
    assert_eq!(books(&rig, "m0"), json!([100_000_000, 0]));

    rig.shell.write("pay.csv", &rows(300).concat());
    run(&rig, PREPARE, 0);
    rig.shell.write("edited.csv", &rows(300).concat().replace("w7,", "w8,"));
    rig.shell.says(&RUN.replace("pay.csv", "edited.csv"), 1, "edited");
    let mut plan: Value = serde_json::from_str(&rig.shell.read("plan")).unwrap();
    run(&rig, &format!("close {} --signer m0", plan["holds"][1].as_str().unwrap()), 0);
    plan["holds"].as_array_mut().unwrap().reverse();
    rig.shell.write("plan2", &plan.to_string());
    rig.shell.says(&format!("{RUN}2"), 1, "edited");

    let [first, again] = [(); 2].map(|()| run(&rig, RUN, 3));
    assert_eq!((&first["paid"], &first), (&256.into(), &again));
    let is_paid = |line: &u64| !first["unpaid_lines"].as_array().unwrap().contains(&(line + 1).into());
    let paid: u64 = (0..300).filter(is_paid).map(|line| 1 + line % 7).sum();
    assert_eq!(books(&rig, "m0"), json!([100_000_000 - paid, 0]));
}

#[test]
fn taps_are_charged_once_though_they_come_twice_or_late_or_after_a_new_card_or_a_restore() {
    let (_archive, rig) = with_archive(1);
    let [office, old, new] = ["office.key", "old.key", "new.key"].map(|file| keygen(&rig, file));
    let card = id_of(&rig, &format!("card issue --owner w0 --key {old} --limit 1"));
    let mandate = id_of(&rig, &format!("mandate --owner w0 --key {office} --to m0 --limit 10100"));
    let line = |owed: u64| format!("collect {mandate} --account w0 --signer office.key --to m0 --owed {owed}");
    let collect = |owed, code| {
        let it = run(&rig, &line(owed), code);
        ["debited", "total", "outstanding"].map(|field| it[field].as_u64().unwrap())
    };
    kill_until_done(&rig, &line(250));
    assert_eq!(at_once(&rig, "w0", [500; 4].map(line)), [0; 4]);
    assert_eq!([collect(500, 0), collect(250, 0)], [[0, 500, 0]; 2]);
    run(&rig, &format!("card replace {card} --owner w0 --key {new} --limit 1"), 0);
    assert_eq!(collect(750, 0), [250, 750, 0]);
    rig.shell.says(&format!("{} --timeout 100", line(800).replace("office.key", "new.key")), 3, "another key's");
    assert_eq!(run(&rig, &line(800).replace("m0", "m1"), 3)["outcome"], "denied");

    // First the balance runs out, and then the limit.
    assert_eq!(collect(11_000, 3), [9240, 9990, 1010]);
    run(&rig, "pay --from w1 --to w0 --amount 5000", 0);
    assert_eq!(collect(11_000, 3), [110, 10_100, 900]);
    run(&rig, &format!("close {mandate} --signer w0"), 0);
    assert_eq!([collect(10_100, 0), collect(11_000, 3)], [[0, 10_100, 0], [0, 10_100, 900]]);
    assert_eq!(books(&rig, "w0"), json!([4900, 1]));
}

pub fn till(rig: &Rig, file: &str) -> impl Fn(&str, u64, &str) -> String {
    let card = id_of(rig, &format!("card issue --owner m0 --key {} --limit 9000", keygen(rig, file)));
    move |fare, amount, key| {
        format!("refund {fare} --account m0 --under {card} --signer {file} --amount {amount} --idempotency-key {key}")
    }
}

#[test]
fn refunds_never_exceed_a_fare_or_a_leg_whatever_the_tills_and_the_archive_do() {
    let (archive, rig) = with_archive(2);
    let (refund, fare) = (till(&rig, "till.key"), id_of(&rig, "pay --from w0 --to m0 --amount 250"));
    let split = id_of(&rig, "debit --signer w0 --to m1=500 --to m0=50");
    kill_until_done(&rig, &refund(&fare, 10, "a"));
    assert_eq!(at_once(&rig, "m0", ["b"; 3].map(|key| refund(&fare, 20, key))), [0; 3]);
    assert_eq!(at_once(&rig, "m0", ["c", "d", "e"].map(|key| refund(&fare, 100, key))), [0, 0, 1]);
    assert_eq!(run(&rig, &refund(&fare, 10, "a"), 0)["is_new"], false);

    let declined = run(&rig, "pay --from w0 --to m0 --amount 99999", 3);
    let leg = split.parse::<protocol::TransferId>().unwrap().of_leg(1).to_string();
    run(&rig, &refund(&split, 40, "a"), 0);
    for (line, code, phrase) in [
        (refund(&fare, 11, "a"), 1, "needs another key"),
        (refund(&fare, 21, "f"), 1, "of which 230 was refunded"),
        (refund(&split, 11, "f"), 1, "paid 50 to this account"),
        (refund(&leg, 11, "f"), 1, "of which 40 was refunded"),
        (refund(declined["id"].as_str().unwrap(), 1, "f"), 1, "paid nothing"),
        (refund(&"0".repeat(64), 1, "f"), 9, "no fare"),
        (refund(&fare, 0, "f"), 5, "invalid"),
    ] {
        rig.shell.says(&format!("{line} --timeout 100"), code, phrase);
    }

    // An archive that lacks a fare says that it is behind, and not that there is none. Nor does it know of all that was paid back.
    archive.stop();
    let unseen = id_of(&rig, "pay --from w0 --to m0 --amount 20");
    let began = std::time::Instant::now();
    rig.shell.says(&format!("{} --timeout 3", refund(&unseen, 20, "g")), 6, "safe to run this again");
    assert!(began.elapsed().as_secs() < 30);
    rig.shell.says(&format!("{} --timeout 3", refund(&fare, 20, "g")), 6, "safe to run this again");
    let _archive = Service::start(&rig, "archive");
    run(&rig, &refund(&fare, 20, "g"), 0);
    rig.shell.says(&format!("{} --state other --timeout 100", refund(&fare, 1, "h")), 1, "of which 250 was refunded");
    assert_eq!(books(&rig, "m0"), json!([100_000_030, 1]));
}

#[test]
fn an_archive_with_a_gap_lets_nothing_be_paid_that_may_lie_in_it_and_no_hold_stay_locked() {
    let rig = Rig::tuned(1, short_log);
    let (refund, old) = (till(&rig, "till.key"), id_of(&rig, "pay --from w0 --to m0 --amount 250"));
    run(&rig, &format!("hold --signer m1 --key {} --amount 9 --valid-for 15s", keygen(&rig, "office.key")), 0);
    eventually("the first block is gone", || {
        drop(rig.pay(&rig.fares(200)));
        seats_of(SHARD).all(|id| !has_first_block(&rig, id))
    });
    let _archive = Service::start(&rig, "archive --accept-gaps");
    let new = id_of(&rig, "pay --from w999 --to m0 --amount 250");
    crate::recovery::await_archive(&rig, "network/archive.sqlite", &[SHARD]);
    run(&rig, &format!("lookup {new}"), 0);
    rig.shell.says(&format!("{} --timeout 100", refund(&old, 1, "a")), 6, "lacks");
    run(&rig, &refund(&new, 1, "a"), 0);
    rig.shell.says("pay --from w999 --to w998 --amount 1 --reference a --timeout 100", 0, "lacks blocks");

    rig.shell.write("pay.csv", &rows(3).concat());
    // The ledger has the keys, so the gap hides no payout.
    [PREPARE, RUN].iter().for_each(|line| drop(run(&rig, line, 0)));
    rig.shell.says(&format!("{PREPARE}2 --timeout 100"), 1, "were prepared before");

    eventually("the hold that was made in the gap is released", || run(&rig, "holds release", 0)["released"] == 1);
    assert_eq!(books(&rig, "m1")[1], 0);
}

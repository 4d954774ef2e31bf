//! The books end where the ledger says, and need no file but the genesis.

use crate::archive_damage::await_archived;
use crate::recipes::run;
use crate::rig::{Rig, now};
use crate::service::{Service, add_token, gateway};
use archive::calendar;
use fleet::Derived::Merchant;
use serde_json::Value;
use std::process::Command;
use std::time::Duration;

/// A day that does not end while a test runs.
fn today() -> String {
    let start = calendar::show(now() - Duration::from_secs(12 * 3600));
    format!("{} --day-starts {}", &start[..10], &start[11..16])
}

#[test]
fn a_command_whose_clock_is_slow_counts_the_top_up_that_its_folder_has_seen() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let (source, library) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/elsewhere.c"), rig.shell.path("slow.so"));
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
    await_archived(&rig, "network/archive.sqlite");

    run(&rig, "top-up --from m1 --to w1 --amount 900 --idempotency-key psp-1", 0);
    let mut slow = rig.shell.command(&format!("trial-balance {} --reserve m1 --json --timeout 100", today()));
    let ended = slow.env("LD_PRELOAD", library).env("STORED_SKEW_S", "-8").output().unwrap();
    let books: Value = serde_json::from_slice(&ended.stdout).unwrap();
    assert_eq!((&books["outcome"], &books["issued"]), (&"so far".into(), &900.into()), "{books}");

    let mistyped = Merchant(u32::MAX.into()).address();
    rig.shell.says(&format!("trial-balance {} --reserve m1 {mistyped} --timeout 100", today()), 0, "had no money");
}

#[test]
fn a_gateway_without_the_openings_confirms_statements_of_accounts_that_opened_with_money() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    run(&rig, "pay --from w1 --to m0 --amount 250", 0);
    await_archived(&rig, "network/archive.sqlite");
    std::fs::remove_dir_all(rig.shell.path("network/openings")).unwrap();
    rig.shell.write("token", &add_token(&rig, "books", "history:all"));
    let (_gateway, api) = gateway(&rig, "--archive network/archive.sqlite");

    for (account, last_line) in [("m0", ",so far,0,250,100000250,"), ("m1", ",so far,0,0,100000000,")] {
        let line = format!("statement {account} {} --gateway {} --token-file token --timeout 30", today(), api.url);
        rig.shell.says(&line, 0, last_line);
    }
}

#[test]
fn a_day_or_a_zone_that_is_mistyped_is_a_wrong_argument() {
    let shell = crate::shell::Shell::new();
    for command in ["statement m0", "totals m0", "trial-balance --reserve m0 --timeout 1"] {
        for (period, words) in [
            ("10/01/2027", "YYYY-MM-DD"),
            ("2027-01-10 --zone Europe/Olso", "such as UTC or Europe/Oslo"),
            ("2027-01-10 --day-starts 4am", "HH:MM"),
        ] {
            shell.says(&format!("{command} {period}"), 2, words);
        }
    }
    shell.says("trial-balance --help", 0, "trial-balance <DAY> --reserve");
}

//! The lab's runs that need `ridgeline` itself, which Cargo builds only for the tests of this package.

use clap::Parser;
use lab::run::{Options, Teardown};
use serde_json::Value;
use std::path::Path;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
}

/// Returns the report of a run through two gateways, in which every request must be answered.
fn through_gateways(folder: &Path, more: &[&str]) -> Value {
    let out = folder.join("out");
    let load = "--shards 1 --wallets 2000 --rate 100 --gateways 2 --gates 32 --keep-data";
    let places = ["run", "--out", out.to_str().unwrap(), "--node", env!("CARGO_BIN_EXE_ridgeline")];
    let options = Arguments::parse_from(places.into_iter().chain(load.split(' ')).chain(more.iter().copied())).options;

    let report = lab::run::run(&options, &Teardown::default()).unwrap().unwrap();

    assert_eq!(report.verdict as u8, 0, "{report}");
    let report = serde_json::to_value(&report).unwrap();
    assert!(report["pays"]["offered"].as_u64().unwrap() > 0);
    assert_eq!(report["pays"]["paid"], report["pays"]["offered"], "{}", report["unknown_because"]);
    assert!(report["read_ms"]["max"].is_number(), "a read went unanswered: {}", report["unknown_because"]);
    assert!(out.join("network/tokens.json").exists(), "no gateway was used");
    report
}

#[test]
fn gates_pay_and_read_through_gateways_and_the_record_passes() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();

    through_gateways(folder.path(), &["--seconds", "2"]);
}

#[test]
fn gates_behind_gateways_outlast_a_dead_leader_and_follow_its_successor_into_the_seat() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let faults = folder.path().join("faults.csv");
    let rows = "500,kill,0,leader,\n500,replace,0,faulted,\n500,await,0,,whole\n2000,stop,0,,\n";
    std::fs::write(&faults, format!("at_ms,action,shard,validators,arg\n{rows}")).unwrap();

    let more = ["--seconds", "60", "--busy-patience-ms", "35000", "--faults", faults.to_str().unwrap()];
    let report = through_gateways(folder.path(), &more);

    assert_eq!(report["seats_replaced"], 1);
}

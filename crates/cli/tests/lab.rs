//! The lab's runs that need `ridgeline` itself, which Cargo builds only for the tests of this package.

use clap::Parser;
use fleet::{Accounts, Endpoints, Network, Plan, Supervisor, Tuning};
use lab::run::{Options, Teardown};
use serde_json::Value;
use std::path::Path;
use std::time::Duration;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
}

/// Returns the report of a run through two gateways, in which every request must be answered.
fn through_gateways(folder: &Path, more: &[&str]) -> Value {
    let out = folder.join("out");
    let load = "--shards 1 --wallets 2000 --rate 100 --gateways 2 --gates 32";
    let places = ["run", "--out", out.to_str().unwrap(), "--node", env!("CARGO_BIN_EXE_ridgeline")];
    let options = Arguments::parse_from(places.into_iter().chain(load.split(' ')).chain(more.iter().copied())).options;

    let report = lab::run::run(&options, &Teardown::default()).unwrap().unwrap();

    assert_eq!(report.verdict as u8, 0, "{report}");
    let report = serde_json::to_value(&report).unwrap();
    assert!(report["pays"]["offered"].as_u64().unwrap() > 0);
    assert_eq!(report["pays"]["paid"], report["pays"]["offered"], "{}", report["unknown_because"]);
    assert!(report["read_ms"]["max"].is_number(), "a read went unanswered: {}", report["unknown_because"]);
    let bearers = if options.https { "network/credentials.csv" } else { "network/tokens.json" };
    assert!(out.join(bearers).exists(), "no gateway was used");
    report
}

#[test]
fn gates_pay_and_read_through_gateways_and_the_record_passes() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();

    let report = through_gateways(folder.path(), &["--seconds", "2"]);

    let bytes = |name: &str| report["footprints"][0][name].as_u64().unwrap();
    assert!((1..bytes("rss_bytes")).contains(&bytes("largest_rss_bytes")));
    assert!((1..bytes("disk_bytes")).contains(&bytes("largest_disk_bytes")));
}

#[test]
fn cards_pay_through_gateways_and_the_record_passes() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();

    let report = through_gateways(folder.path(), &["--seconds", "2", "--cards"]);

    assert_eq!(report["checked"]["operations"], report["pays"]["offered"]);
}

#[test]
fn gateways_for_a_network_that_runs_elsewhere_leave_no_token_in_its_folder() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (accounts, endpoints) = (Accounts::Derived { wallets: 2000, merchants: 9000 }, Endpoints::private_loopback());
    let plan =
        Plan { shards: 1, standbys: 0, accounts, endpoints, config: Tuning::default(), government: Default::default() };
    let elsewhere = folder.path().join("elsewhere");
    let network = Network::create(&elsewhere, &plan, &|_| ()).unwrap();
    let node = |_, folder: &Path| fleet::node_command(env!("CARGO_BIN_EXE_ridgeline").as_ref(), folder);
    let supervisor = Supervisor::new(network, node).unwrap();
    supervisor.start_all(&|_| ()).and_then(|()| supervisor.wait_ready(Duration::from_secs(120), &|_| ())).unwrap();

    let report = through_gateways(folder.path(), &["--seconds", "5", "--network", elsewhere.to_str().unwrap()]);

    assert!(report["cpu_us_per_transfer"]["gateways"].as_f64() > Some(0.0));
    assert!(!elsewhere.join("tokens.json").exists(), "the network's own gateways would honour it");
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

fn file(folder: &Path, name: &str, text: &str) -> String {
    std::fs::write(folder.join(name), text).unwrap();
    folder.join(name).to_str().unwrap().into()
}

#[test]
fn gates_on_https_go_to_their_spare_when_their_gateway_hangs_or_dies() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let rows = "500,isolate,gateways,0,\n3000,restart,gateways,0,\n3000,kill,gateways,1,\n";
    let faults = file(folder.path(), "faults.csv", &format!("at_ms,action,shard,validators,arg\n{rows}"));
    let patient = ["--busy-patience-ms", "35000", "--walk-away-ms", "35000"];

    let report =
        through_gateways(folder.path(), &[&patient[..], &["--https", "--seconds", "6", "--faults", &faults]].concat());

    assert_eq!(report["faults"].as_array().unwrap().len(), 3);
    assert!(report["lab"]["failovers"].as_u64().unwrap() >= 32, "{}", report["lab"]);
}

#[test]
fn a_run_with_archives_says_how_late_they_had_each_fare() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();

    let report = through_gateways(folder.path(), &["--archives", "2", "--seconds", "2"]);

    for stage in ["kept", "searchable"] {
        let lag = &report["archive_lag_ms"][stage];
        assert_eq!(lag["count"], report["pays"]["paid"]);
        assert!(lag["max"].as_f64() > Some(0.0), "{lag}");
    }
    assert!(!folder.path().join("out/network/archive-2.sqlite").exists(), "a database was left behind");
}

//! The lab's runs that need `ridgeline` itself, which Cargo builds only for the tests of this package.

use clap::Parser;
use lab::run::{Options, Teardown};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
}

#[test]
fn gates_pay_and_read_through_gateways_and_the_record_passes() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let out = folder.path().join("out");
    let load = "--shards 1 --wallets 2000 --rate 100 --seconds 2 --gateways 2 --gates 32 --keep-data";
    let places = ["run", "--out", out.to_str().unwrap(), "--node", env!("CARGO_BIN_EXE_ridgeline")];
    let options = Arguments::parse_from(places.into_iter().chain(load.split(' '))).options;

    let report = lab::run::run(&options, &Teardown::default()).unwrap().unwrap();

    assert_eq!(report.verdict as u8, 0, "{report}");
    let report = serde_json::to_value(&report).unwrap();
    assert!(report["pays"]["offered"].as_u64().unwrap() > 0);
    assert_eq!(report["pays"]["paid"], report["pays"]["offered"], "{}", report["unknown_because"]);
    assert!(report["read_ms"]["max"].is_number(), "a read went unanswered: {}", report["unknown_because"]);
    assert!(out.join("network/tokens.json").exists(), "no gateway was used");
}

//! G4: nobody touches anything, and governance sees to it.
//!
//! Each test shortens the grace periods of the rule that it is about, and puts the other rules out of reach of a
//! machine that is merely busy.

use crate::rig::{Rig, assert_all_paid, decisions, row, trace};
use serde_json::json;

const LOAD: &str = "--wallets 20000 --merchants 50 --rate 300 --seconds 400 --set report_interval_ms=500";
const NEVER_SLOW: &str = "--policy slow_ms=60000";
const NEVER_STALLED: &str = "--policy stalled_after_ms=60000";

#[test]
fn a_dead_validator_and_a_proven_equivocator_are_replaced_and_all_seven_sign_again() {
    let faults = "
        500,kill,0,follower,
        500,lie,1,leader,equivocate
        500,await,0,,whole
        500,await,1,,whole
        1500,stop,all,,";
    let options = format!("--shards 2 {LOAD} --standbys 2 --policy dead_after_ms=5000 {NEVER_SLOW} {NEVER_STALLED}");

    let report = Rig::new().pass(&options, faults);

    assert_all_paid(&report);
    assert_eq!([decisions(&report, "dead").len(), decisions(&report, "lied").len()], [1, 1]);
    let seatings = report["governance"]["seatings"].as_array().unwrap();
    let replaced =
        seatings.iter().map(|it| json!([format!("shard-{}-seat-{}", it["shard"].as_str().unwrap(), it["seat"])]));
    assert!(replaced.eq([0, 1].map(|fault| report["faults"][fault]["validators"].clone())), "{seatings:?}");
}

#[test]
fn a_leader_that_forges_a_payment_steals_nothing_and_is_replaced() {
    let faults = "
        500,lie,0,leader,forge-payment
        500,await,0,,whole
        1500,stop,all,,";
    let options = format!("--shards 1 {LOAD} --standbys 1 --policy dead_after_ms=60000 {NEVER_SLOW} {NEVER_STALLED}");

    let report = Rig::new().pass(&options, faults);

    assert_all_paid(&report);
    assert_eq!(decisions(&report, "forged").len(), 1);
    let replaced = format!("shard-0-seat-{}", report["governance"]["seatings"][0]["seat"]);
    assert_eq!(report["faults"][0]["validators"], json!([replaced]));
}

#[test]
fn a_shard_with_three_slow_validators_loses_its_load_and_gets_it_back_when_it_is_well() {
    let faults = "
        500,delay,0,0+1+2,300
        500,await,0,,empty
        1500,delay,0,faulted,0
        1500,await,0,,full
        1500,await,all,,done
        2000,stop,all,,";
    let policy = "--policy slow_ms=250 --policy drain_slow_after_ms=1000 --policy refill_after_ms=2000";
    let rig = Rig::new();

    let report = rig.pass(&format!("--shards 3 {LOAD} {policy} {NEVER_STALLED}"), faults);

    assert_all_paid(&report);
    assert!(decisions(&report, "slow")[0].contains("shard 0 stays slow") && !decisions(&report, "well").is_empty());
    // While it was empty, no rider's fare ran there.
    let empty =
        row(&report, "await empty")["ended_us"].as_u64().unwrap()..report["faults"][2]["began_us"].as_u64().unwrap();
    let requests = rig.requests();
    let mut fares =
        requests.iter().filter(|it| it["op"] == "pay" && empty.contains(&it["at_us"].parse().unwrap())).peekable();
    assert!(fares.peek().is_some() && fares.all(|fare| fare["shard"] != "0"));
}

#[test]
fn a_shard_without_a_quorum_is_marked_finalizes_nothing_and_carries_out_its_orders_when_it_has_one_again() {
    // Its seat and its buckets are ordered away by the policy alone.
    let faults = "
        500,await,all,,well
        500,pause,0,0+1+2,
        500,kill,0,0,
        500,await,0,,stalled
        500,await,0,,ordered
        4000,resume,0,faulted,
        4000,await,0,,empty
        4000,await,0,,whole
        4000,await,0,,well
        4500,stop,all,,";
    let policy = "--policy drain_stalled_after_ms=1000 --policy refill_after_ms=3600000 --policy dead_after_ms=8000";
    let rig = Rig::new();

    let report = rig.pass_insisting(&format!("--shards 2 {LOAD} --standbys 3 {policy} {NEVER_SLOW}"), faults);

    assert_all_paid(&report);
    assert!(["stalled", "stays-stalled", "resumed", "dead"].iter().all(|kind| !decisions(&report, kind).is_empty()));
    assert_eq!(report["governance"]["buckets"], json!({ "1": 16384 }));
    let (marked, resumed) = (row(&report, "await ordered"), row(&report, "resume"));
    assert_eq!(marked["final_height"], resumed["final_height"]);
    let stall = marked["began_us"].as_u64().unwrap()..resumed["began_us"].as_u64().unwrap();
    let requests = rig.requests();
    let during =
        |column: &str, it: &std::collections::BTreeMap<String, String>| stall.contains(&it[column].parse().unwrap());
    let served: Vec<_> = requests.iter().filter(|it| it["op"] == "pay" && during("answered_us", it)).collect();
    assert!(!served.is_empty() && served.iter().all(|fare| fare["shard"] == "1"));
}

#[test]
fn two_liars_in_every_committee_get_nobody_evicted_and_no_load_moved() {
    let faults = "
        0,lie,all,5+6,slander
        0,await,all,,well
        6000,await,all,,well
        6000,stop,all,,";
    // The liars claim far more than these, and for longer than any grace period.
    let limits = "--policy slow_ms=5000 --policy dead_after_ms=20000 --policy stalled_after_ms=20000";
    let graces =
        ["drain_slow_after_ms", "drain_stalled_after_ms", "relieve_after_ms"].map(|it| format!("--policy {it}=500"));

    let report = Rig::new().pass(&format!("--shards 2 {LOAD} --standbys 3 {limits} {}", graces.join(" ")), faults);

    assert_all_paid(&report);
    assert_eq!(report["governance"]["decisions"], json!([]));
    assert_eq!([&report["seats_replaced"], &report["buckets_moved"]], [0, 0]);
}

#[test]
fn one_very_busy_merchant_does_not_make_buckets_bounce() {
    let rig = Rig::new();
    // It takes every fare, and pays out four times as often as all the riders tap: more than a shard's capacity.
    rig.write("load/genesis.json", r#"{"shards": 3, "wallets": 20000, "merchants": 1}"#);
    let rows = (0..12 * 500u64)
        .map(|n| (2000 * n, if n % 5 == 0 { format!("pay,w{n},m0,5") } else { format!("pay,m0,w{n},5") }));
    rig.write("load/trace.csv", &trace(rows));
    let policy = "--policy capacity_per_s=200 --policy relieve_after_ms=1000 --set report_interval_ms=500";

    let report = rig.pass(&format!("--workload load {policy} {NEVER_SLOW} {NEVER_STALLED}"), "0,await,all,,well");

    assert_all_paid(&report);
    assert!(report["governance"]["most_moves_of_a_bucket"].as_u64().unwrap() <= 1, "{}", report["governance"]);
}

#[test]
fn an_overloaded_shard_is_relieved() {
    // Shard 0 is given three quarters of the riders: 450 fares a second, where 300 are a fair share.
    let faults = "
        0,move,1,,50>0
        0,await,all,,done
        0,await,0,,handed-over
        0,await,all,,done
        500,stop,all,,";
    let options =
        format!("--shards 2 {} --policy capacity_per_s=380 --policy relieve_after_ms=2000", LOAD.replace("300", "600"));

    let report = Rig::new().pass(&format!("{options} {NEVER_SLOW} {NEVER_STALLED}"), faults);

    assert_all_paid(&report);
    assert!(decisions(&report, "overloaded")[0].contains("from shard 0 to shard 1"));
    assert!(report["governance"]["buckets"]["0"].as_u64().unwrap() < 12_288, "{}", report["governance"]);
}

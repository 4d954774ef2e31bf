//! Each grey failure and each lie of bad service has its effect. Times are bounded only from below.

use crate::rig::{Rig, assert_all_paid, expect_exit, trace};
use std::collections::BTreeMap;

const LOAD: &str = "--wallets 20000 --merchants 50 --rate 300";

type Request = BTreeMap<String, String>;

fn wait_ms(request: &Request) -> u64 {
    let [at, answered] = ["at_us", "answered_us"].map(|column| request[column].parse::<u64>().unwrap());
    (answered - at) / 1000
}

fn paid_in<'a>(requests: &'a [Request], shard: &'a str) -> impl Iterator<Item = &'a Request> {
    requests.iter().filter(move |it| it["outcome"] == "paid" && it["shard"] == shard)
}

#[test]
fn slow_disks_hold_up_every_receipt_and_a_throttled_follower_misses_the_fast_certificates() {
    let rig = Rig::new();
    let faults = "0,slow-disk,0,0+1+2+3+4+5+6,40\n0,throttle,1,follower,0.001";

    assert_all_paid(&rig.pass_insisting(&format!("--shards 2 {LOAD} --seconds 3 --policy paused=true"), faults));

    let mut requests = rig.requests();
    requests.retain(|it| it["at_us"].parse::<u64>().unwrap() > 1_000_000);
    assert!(paid_in(&requests, "0").map(wait_ms).min().unwrap() >= 40);
    assert!(paid_in(&requests, "1").all(|it| it["certificate"] == "commit"));
}

#[test]
fn a_gate_in_another_site_than_the_leader_waits_a_round_trip_more() {
    let rig = Rig::new();
    rig.write("sites.csv", "from,to,rtt_ms\nhere,there,120\nhere,beyond,120\nthere,beyond,240\n");
    rig.write("load/genesis.json", r#"{"shards": 1, "wallets": 100, "merchants": 1}"#);
    rig.write("load/trace.csv", &trace((0..100).map(|it| (it * 20_000, format!("pay,w{it},m0,100")))));

    assert_all_paid(&rig.pass("--workload load --sites sites.csv --set leader_timeout_ms=2000", ""));

    // Wallets are dealt round the sites too, and each site has fewer seats than a quorum. With only two sites, the ballots
    // would reach both as soon (L1).
    let requests = rig.requests();
    let [here, there] = [0, 1].map(|site| requests.iter().skip(site).step_by(3).map(wait_ms).min().unwrap());
    assert!(here >= 120 && there >= 180 && here < there, "{here} and {there}");
}

#[test]
fn leaders_that_only_serve_badly_are_deposed() {
    let rig = Rig::new();
    let faults = "500,lie,0,leader,starve\n500,lie,1,leader,busy\n500,lie,2,leader,mute\n500,lie,3,leader,junk";

    let report = rig.pass_insisting("--shards 4 --wallets 20000 --merchants 50 --rate 1200 --seconds 6", faults);

    assert_all_paid(&report);
    let requests = rig.requests();
    for shard in ["0", "1", "2", "3"] {
        assert!(paid_in(&requests, shard).any(|it| it["view"] != "0" || it["epoch"] != "0"), "shard {shard}");
    }
    // The junk was executed.
    assert!(report["checked"]["transfers"].as_u64() > report["pays"]["offered"].as_u64(), "{}", report["checked"]);
}

/// On the virtual clock, since the checker of a real run needs honest witnesses.
#[test]
fn credits_wait_while_nobody_sends_their_slices() {
    let rig = Rig::new();
    let faults = "0,lie,0,0+1+2+3+4+5+6,hold-slices\n2000,lie,0,faulted,honest";
    rig.write("faults.csv", &format!("at_ms,action,shard,validators,arg\n{faults}"));
    let options = "--shards 2 --rate 100 --seconds 3 --faults faults.csv --requests requests.csv --json";

    let figures = expect_exit(&rig.command(&format!("virtual {options}")).output().unwrap(), 0);

    let figures: serde_json::Value = serde_json::from_str(&figures).unwrap();
    assert_all_paid(&figures);
    assert!(figures["credit_ms"]["max"].as_f64().unwrap() > 1800.0, "{}", figures["credit_ms"]);
    let requests = std::fs::read_to_string(rig.path("requests.csv")).unwrap();
    assert_eq!(figures["pays"]["paid"], requests.lines().filter(|row| row.ends_with(",paid")).count());
}

#[test]
fn a_row_that_has_to_wait_is_reported_late_and_holds_up_no_other_shard() {
    // The second waits for the next leader.
    let faults = "500,pause,0,leader,\n500,pause,0,leader,\n500,restart,1,follower,\n3500,resume,0,faulted,";

    let report =
        Rig::new().pass_insisting(&format!("--shards 2 {LOAD} --seconds 6 --set leader_timeout_ms=700"), faults);

    let began_us = |row: usize| report["faults"][row]["began_us"].as_u64().unwrap();
    assert!(began_us(2) < began_us(1), "{}", report["faults"]);
    assert!(report["warnings"].to_string().contains("pause: the leader of shard 0: applied"), "{}", report["warnings"]);
    assert_eq!(report["restarts"].as_array().unwrap().len(), 1);
    assert!(report["restarts"][0]["vote_ms"].as_f64().unwrap() > 0.0);
}

#[test]
fn a_generated_day_can_be_played() {
    let rig = Rig::new();
    expect_exit(&rig.command("day --out load --shards 2 --rate 200 --seconds 20").output().unwrap(), 0);

    expect_exit(&rig.run_command("--workload load --busy-patience-ms 35000").output().unwrap(), 0);

    let report = rig.report();
    assert_all_paid(&report);
    assert!(report["seats_replaced"].as_u64() >= Some(1) && report["buckets_moved"].as_u64() > Some(0));
}

use crate::rig::{Rig, assert_all_paid, expect_exit, trace};
use std::fs;

const LOAD: &str = "--shards 2 --wallets 20000 --merchants 50 --rate 300";

#[test]
fn leaders_that_are_killed_paused_or_cut_off_are_replaced_and_no_fare_is_lost() {
    let faults = "
        1000,kill,all,leader,
        2500,restart,all,faulted,
        4000,pause,0,leader,
        4000,isolate,1,leader,
        7000,resume,0,faulted,
        7000,heal,1,faulted,";

    let report = Rig::new().pass(&format!("{LOAD} --seconds 8"), faults);

    assert_all_paid(&report);
    assert!(report["view_changes"].as_u64().unwrap() >= 3, "{}", report["view_changes"]);
    assert_eq!(report["setup"]["wrapped_processes"], 7);
}

#[test]
fn a_silent_follower_turns_fast_certificates_into_commit_certificates() {
    let report = Rig::new().pass(&format!("{LOAD} --seconds 2"), "0,kill,0,follower,\n0,delay,1,follower,60000");

    assert_all_paid(&report);
    assert!(report["pays"]["fast_share"].as_f64().unwrap() < 0.5, "{}", report["pays"]);
}

#[test]
fn validators_come_back_from_empty_old_and_corrupt_disks() {
    let faults = "
        500,save-disk,0,3,
        500,await,0,,whole
        2500,kill,all,3,
        3000,restart,0,faulted,old-disk
        3000,restart,1,faulted,corrupt-disk
        3000,restart,gov,faulted,empty-disk";

    let report = Rig::new().pass(&format!("{LOAD} --seconds 5"), faults);

    assert_all_paid(&report);
    // R3: each of the three noticed, and ended an epoch to rejoin.
    assert!(report["epoch_changes"].as_u64().unwrap() >= 3, "{}", report["epoch_changes"]);
}

#[test]
fn a_whole_shard_that_is_killed_or_split_gets_every_credit_when_it_returns() {
    let faults = "
        1000,kill,0,0+1+2+3+4+5+6,
        2500,restart,0,faulted,
        4000,split,1,0+1+2,
        5500,heal,1,faulted,";

    assert_all_paid(&Rig::new().pass(&format!("{LOAD} --seconds 6"), faults));
}

/// The checker and the closing audit need every shard to take fares and to answer reads once the clocks are right.
#[test]
fn clocks_that_are_a_year_out_cost_only_the_fares_of_that_while() {
    let faults = "
        1000,clock,0,0+1+2,31536000000
        1000,clock,1,0+1+2+3+4+5+6,31536000000
        1000,clock,gov,0+1+2+3+4,-31536000000
        3000,clock,all,faulted,0";
    let rig = Rig::new();

    let report = rig.pass(&format!("{LOAD} --seconds 8 --patience-ms 1000"), faults);

    assert!(report["pays"]["unknown"].as_u64().unwrap() > 0, "{}", report["pays"]);
    assert_eq!(report["pays"]["resent_at_close"]["paid"], report["pays"]["unknown"], "{}", report["pays"]);
    let restored_us = report["faults"][3]["ended_us"].as_u64().unwrap();
    let mut later = rig.requests();
    later.retain(|row| row["at_us"].parse::<u64>().unwrap() > restored_us && row["outcome"] == "paid");
    assert!(["0", "1"].iter().all(|shard| later.iter().any(|row| row["shard"] == *shard)));
}

#[test]
fn two_colluding_liars_in_every_shard_break_no_promise() {
    let lies = ["equivocate", "withhold", "censor", "bad-state", "forge-credit", "stale-read"];
    let rows = |(lie, shard)| format!("1000,lie,{shard},leader,{lie}\n1000,lie,{shard},follower,{lie}\n");
    let faults: String = lies.into_iter().zip(0..).map(rows).collect();

    let report = Rig::new().pass("--shards 6 --wallets 300 --merchants 50 --rate 400 --seconds 6", &faults);

    assert_all_paid(&report);
    // The first four cannot go on leading.
    assert!(report["view_changes"].as_u64().unwrap() >= 4, "{}", report["view_changes"]);
}

#[test]
fn a_leader_that_equivocates_with_5000_transfers_in_flight_loses_none_and_repeats_none() {
    let rig = Rig::new();
    rig.write("load/genesis.json", r#"{"shards": 1, "wallets": 8000, "merchants": 50}"#);
    rig.write("load/trace.csv", &trace((0..8000).map(|it| (1_000_000, format!("pay,w{it},m{},100", it % 50)))));
    let faults = "1000,lie,0,leader,equivocate\n1000,lie,0,follower,equivocate";

    // The round trip keeps the transfers in flight, and the long timeout leaves only the lie to depose the leader.
    let report = rig.pass_insisting("--workload load --rtt-ms 50 --set leader_timeout_ms=2000", faults);

    assert_all_paid(&report);
    let leader = report["faults"][0]["validators"][0].as_str().unwrap().strip_prefix("shard-0-seat-").unwrap();
    let log = |seat| fs::read_to_string(rig.path(&format!("out/network/validators/shard-0-seat-{seat}/node.log")));
    assert!((0..7).any(|seat| log(seat).unwrap().contains(&format!("seat {leader} signed two blocks"))));
    let in_a_later_view = rig.requests().iter().filter(|row| row["view"] != "0").count();
    assert!(in_a_later_view >= 5000, "{in_a_later_view}");
}

#[test]
fn pays_to_a_stalled_shard_stay_unknown_until_the_closing_resends() {
    let report = Rig::new().pass(&format!("{LOAD} --seconds 2 --patience-ms 1500"), "500,kill,0,0+1+2,");

    assert!(report["pays"]["unknown"].as_u64().unwrap() > 0 && report["wait_ms"]["p99"].is_null());
    let resent = report["pays"]["resent_at_close"].as_object().unwrap();
    assert_eq!(report["pays"]["unknown"], resent.values().filter_map(|count| count.as_u64()).sum::<u64>());
}

#[test]
fn a_fault_that_cannot_be_applied_makes_the_run_void() {
    let rig = Rig::new();
    rig.write("faults.csv", "at_ms,action,shard,validators,arg\n0,kill,0,3,\n100,pause,0,3,\n");

    let output =
        rig.run_command("--shards 1 --wallets 100 --rate 50 --seconds 1 --faults faults.csv").output().unwrap();

    assert!(expect_exit(&output, 2).contains("at 100 ms, pause: seat 3 of shard 0: shard-0-seat-3 is not running"));
    assert_eq!(rig.report()["verdict"], "void");
}

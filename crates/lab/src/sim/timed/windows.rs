//! L1: the window shrinks for the shard's own load, and for nothing else. Round trips are 20 ms, and times are in ms.

use super::Figures;
use super::tests::{figures, try_to_play};
use protocol::fixtures::expected_failure;

/// A shard's share of 200,000 fares a second, unless a test gives another rate.
const SHARD: &str = "--shards 1 --wallets 10000 --gateways 8 --rtt-ms 20 --seconds 10 --from-ms 3000";
const ALL: &str = "0+1+2+3+4+5+6";

#[track_caller]
fn assert_pays_all_within(p99: f64, options: &str, faults: &str) -> Figures {
    let figures = figures(&format!("{SHARD} {options}"), faults);
    assert!(figures.wait_ms.p99.ms().unwrap() <= p99, "{figures}");
    figures
}

#[track_caller]
fn assert_sheds(per_second: f64, p99: f64, options: &str, faults: &str) {
    let figures = try_to_play(options, faults).unwrap();
    let (served, window) = (&figures.served_wait_ms, figures.window_entries["median"]);
    assert!(figures.violations.is_empty() && figures.final_per_s >= per_second, "{figures}");
    assert!(served.p99.ms().unwrap() <= p99 && window < 512, "{served}, with a window of {window}");
}

#[test]
fn jitter_and_two_lost_followers_cost_no_fare() {
    assert_pays_all_within(1_200.0, "--rate 4200 --jitter-ms 20", "3000,isolate,0,5+6,");
}

#[test]
fn a_slow_disk_that_every_quorum_needs_costs_no_fare() {
    assert_pays_all_within(2_000.0, "--rate 4200 --jitter-ms 5", "3000,isolate,0,5+6, 3000,slow-disk,0,4,100");
}

#[test]
fn jitter_costs_a_fast_shard_no_fare() {
    let figures = assert_pays_all_within(600.0, "--rate 12000 --jitter-ms 18 --set shard_rate=30000", "");
    assert!(figures.window_entries["median"] > 1_024, "{:?}", figures.window_entries);
}

#[test]
fn disks_that_all_turn_slow_cost_no_fare() {
    assert_pays_all_within(1_000.0, "--rate 4200 --jitter-ms 5", &format!("3000,slow-disk,0,{ALL},100"));
}

#[test]
fn a_path_that_grows_costs_little_more_than_its_trips() {
    assert_pays_all_within(280.0, "--rate 4200", &format!("3000,delay,0,{ALL},40"));
}

#[test]
fn a_full_processor_keeps_a_short_queue() {
    let shard = "--shards 1 --wallets 10000 --merchants 500 --rtt-ms 20 --busy-patience-ms 0 --cores 1 --gateways 2";
    assert_sheds(5_000.0, 240.0, &format!("{shard} --rate 12000 --seconds 6 --from-ms 2000"), "");
}

fn full_links(seed: u64, more: &str) -> (String, String) {
    (format!("{SHARD} --rate 4200 --patience-ms 5000 --seed {seed}{more}"), format!("1000,throttle,0,{ALL},40"))
}

#[test]
fn full_links_keep_a_short_queue() {
    let is_short = |seed: &u64| {
        let (options, faults) = full_links(*seed, "");
        let figures = try_to_play(&options, &faults).unwrap();
        let p99 = figures.served_wait_ms.p99.ms().unwrap();
        assert!(
            figures.violations.is_empty() && figures.final_per_s >= 2_500.0 && figures.view_changes <= 8,
            "{figures}"
        );
        assert!(p99 <= 700.0 && figures.window_entries["median"] < 512, "{figures}");
        p99 <= 380.0
    };
    let short = (1..=12).filter(is_short).count();
    assert!(short >= 9, "only {short} of 12 seeds keep a short queue");
    expected_failure("stops-x50", "a long queue", || assert!(short == 12, "some seeds have a long queue"));
}

#[test]
fn full_links_keep_a_short_queue_under_one_leader() {
    for (options, faults) in (1..=3).map(|seed| full_links(seed, " --set leader_timeout_ms=1000")) {
        assert_sheds(2_500.0, 380.0, &options, &faults);
    }
}

#[test]
fn two_slow_or_quiet_followers_cost_no_more_than_two_silent_ones() {
    let p99 = |fault: &str| {
        let options = "--shards 1 --wallets 10000 --rtt-ms 20 --seconds 5 --from-ms 3500";
        figures(options, &format!("3000,{fault}")).wait_ms.p99.ms().unwrap()
    };
    let silent = p99("pause,0,4+5,");
    for fault in ["slow-disk,0,4+5,8", "delay,0,4+5,15", "lie,0,4+5,mute"] {
        let p99 = p99(fault);
        assert!(p99 <= silent + 3.0, "{fault}: {p99}, against {silent}");
    }
}

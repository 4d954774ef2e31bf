//! The waits that `docs/guarantees.md` promises, at a shard's share of rush hour. All times are in milliseconds.
//!
//! Faults begin at 3 s, when validators have measured their network and their machines. The bounds on a leader's faults are
//! under the promised ones, by what real processes add.

use super::Figures;
use super::tests::figures;

fn play(options: &str, faults: &str) -> Figures {
    figures(&format!("--shards 1 --wallets 10000 --merchants 500 {options}"), faults)
}

/// Of the fares from 3.5 s on. No leader may be deposed.
#[track_caller]
fn assert_p99(bound: f64, options: &str, faults: &str) -> Figures {
    let figures = play(&format!("--seconds 5 --from-ms 3500 {options}"), faults);
    assert!(figures.wait_ms.p99.ms().unwrap() <= bound && figures.view_changes == 0, "{options} {faults}\n{figures}");
    figures
}

/// Of any fare. In the second after the next, p99 is that of a shard with two seats down.
#[track_caller]
fn assert_longest(bound: f64, round_trip: f64, faults: &str) {
    assert_longest_with("", bound, round_trip, faults);
}

#[track_caller]
fn assert_longest_with(options: &str, bound: f64, round_trip: f64, faults: &str) {
    let figures = play(format!("--seconds 5 --from-ms 2500 --rtt-ms {round_trip} {options}").trim_end(), faults);
    let last_second = figures.wait_ms_by_second.last().unwrap().p99.ms().unwrap();
    let is_within = figures.wait_ms.max.ms().unwrap() <= bound && last_second <= steady(4.0, round_trip);
    assert!(is_within, "{round_trip}: {faults}\n{figures}");
}

/// So many one-way trips, a block's interval, and the syncs.
fn steady(trips: f64, round_trip: f64) -> f64 {
    trips * round_trip / 2.0 + (round_trip / 4.0).max(5.0) + 7.0 + 3.0 * (trips - 2.0)
}

#[test]
fn a_receipt_takes_three_trips() {
    assert_eq!(steady(3.0, 20.0), 45.0);
    for round_trip in [2.0, 20.0, 60.0] {
        assert_p99(steady(3.0, round_trip), &format!("--rtt-ms {round_trip}"), "");
    }
}

#[test]
fn a_receipt_takes_four_trips_with_two_followers_silent_or_slow() {
    assert_eq!(steady(4.0, 20.0), 58.0);
    for round_trip in [2.0, 20.0, 60.0] {
        assert_p99(steady(4.0, round_trip), &format!("--rtt-ms {round_trip}"), "3000,pause,0,4+5,");
    }
    let returning = "3000,pause,0,4+5, 4000,resume,0,faulted,";
    for faults in ["3000,delay,0,4+5,100", "3000,slow-disk,0,4+5,30", "3000,lie,0,4+5,bad-state", returning] {
        assert_p99(58.0, "--rtt-ms 20", faults);
    }
}

#[test]
fn the_moments_at_which_followers_fail_or_flap_stay_within_the_same_bound() {
    assert_p99(58.0, "--rtt-ms 20", "3700,kill,0,4,");
    let flaps = [3_600, 4_100, 4_600].map(|at| format!("{at},pause,0,4+5, {},resume,0,faulted,", at + 200));
    assert_p99(58.0, "--rtt-ms 20", &flaps.join(" "));
}

#[test]
fn followers_that_were_throttled_count_again_soon_after() {
    assert_p99(58.0, "--rtt-ms 20", "500,throttle,0,4+5,0.2 3000,throttle,0,faulted,0 3300,pause,0,2+3,");
}

#[test]
fn a_killed_leader_costs_a_view_change() {
    assert_longest(100.0, 20.0, "3000,kill,0,leader,");
    assert_longest(280.0, 60.0, "3000,kill,0,leader,");
}

#[test]
fn a_leader_that_is_paused_cut_off_or_late_costs_a_timeout_more() {
    assert_longest(150.0, 20.0, "3000,pause,0,leader,");
    assert_longest(150.0, 20.0, "3000,isolate,0,leader,");
    for late in [30, 50, 70, 180] {
        assert_longest(150.0, 20.0, &format!("3000,delay,0,leader,{late}"));
    }
    assert_longest(150.0, 20.0, "3000,clock,0,leader,60000");
    assert_longest(80.0, 2.0, "3000,pause,0,leader,");
    assert_longest(470.0, 60.0, "3000,pause,0,leader,");
}

#[test]
fn a_leader_on_a_slow_disk_is_deposed() {
    for sync in [30, 50, 100] {
        assert_longest(150.0, 20.0, &format!("3000,slow-disk,0,leader,{sync}"));
    }
}

#[test]
fn a_leader_and_its_successor_are_passed_together() {
    assert_longest(200.0, 20.0, "3000,pause,0,0+1,");
}

#[test]
fn shards_that_lose_their_leaders_together_soon_find_each_others_new_ones() {
    let figures =
        figures("--shards 4 --wallets 10000 --merchants 500 --seconds 4 --rtt-ms 20", "3000,pause,all,leader,");
    assert!(figures.credit_ms.max.ms().unwrap() <= 750.0, "{figures}");
}

#[test]
fn a_leader_that_keeps_fares_waiting_is_deposed_whatever_else_it_does() {
    for lie in ["equivocate", "withhold", "censor", "bad-state", "mute", "starve", "busy", "junk"] {
        assert_longest(550.0, 20.0, &format!("3000,lie,0,0+4,{lie}"));
    }
    // Only at an upgraded network's rate does the junk leave no room (M8).
    assert_longest_with("--set shard_rate=10000", 550.0, 20.0, "3000,lie,0,0+4,junk");
}

#[test]
fn a_machine_that_is_slow_for_load_deposes_nobody_and_sheds_its_direct_ballots() {
    let figures = figures("--shards 4 --cores 2 --wallets 10000 --seconds 4 --from-ms 500 --rtt-ms 20", "");
    assert!(figures.view_changes == 0 && figures.wait_ms.p99.ms().unwrap() <= 130.0, "{figures}");
    assert!(figures.per_fare["packets_to_gateways"] < 1.0, "{figures}");
}

#[test]
fn disks_that_all_turn_slow_depose_nobody() {
    assert_p99(250.0, "--rtt-ms 20", "3000,slow-disk,0,0+1+2+3+4+5+6,50");
}

/// With requests and answers in packets of their own, a block takes 27.
#[test]
fn attestations_share_the_packets_of_blocks() {
    let spacing = "--set shortest_block_interval_ms=30 --set longest_block_interval_ms=30";
    let figures = figures(&format!("--shards 2 --wallets 10000 --seconds 4 --from-ms 2000 --rtt-ms 20 {spacing}"), "");
    let fares_a_block = figures.final_per_s / 2.0 * figures.block_interval_ms / 1000.0;
    assert!(figures.per_fare["packets_between_validators"] * fares_a_block < 24.0, "{figures}");
}

/// Only all seven make a fast receipt, so those show that the standby has the seat.
#[test]
fn a_validator_that_sends_heartbeats_and_never_votes_is_replaced_like_a_dead_one() {
    let options =
        "--shards 1 --standbys 1 --policy dead_after_ms=10000 --rate 20 --seconds 90 --from-ms 80000 --rtt-ms 20";
    let [dead, mute] = ["3000,kill,0,4,", "3000,lie,0,4,mute"].map(|fault| figures(options, fault));
    assert!(dead.fast_share > 0.9, "{dead}");
    assert!(mute.fast_share > 0.9, "only {}% are fast", 100.0 * mute.fast_share);
}

/// In shard 1, the next leader and a follower lack the view's start, and ask the two liars for it first.
#[test]
fn liars_that_keep_a_views_start_from_its_leader_cost_no_second_change() {
    let rows = ["0", "1", "gov"].map(|it| format!("1000,lie,{it},leader,withhold 1000,lie,{it},follower,withhold"));
    let figures = figures("--shards 2 --wallets 20000 --rate 2500 --rtt-ms 20 --seconds 2 --seed 3", &rows.join(" "));
    assert!(figures.wait_ms.max.ms().unwrap() <= 550.0, "{figures}");
}

//! L3: while five honest validators reach each other, a shard's longest stop is a few rounds of what they need, however slow
//! their disks and links. `journal/trials/patience_sweep.py` has the whole sweep.

use super::Figures;
use super::tests::figures;
use protocol::fixtures::expected_failure;

const SYNCS_MS: [u64; 7] = [30, 100, 240, 450, 650, 1_400, 3_000];
const ALL: &str = "0+1+2+3+4+5+6";
const CLOCKS_APART: &str = "500,clock,0,0+1+2+3,-2490 500,clock,0,4+5+6,2490";
/// Gates would otherwise give up early, as they do in any shard that is marked as stalled or says that it is busy.
const PATIENT: &str = "--policy stalled_after_ms=600000 --busy-patience-ms 100000 --patience-ms 100000";

fn play(seconds: u64, round_trip_ms: u64, faults: &str) -> Figures {
    let load = format!("--rate {} --seconds {seconds} --from-ms 3000", (600.0 / seconds as f64).min(50.0));
    figures(
        &format!("--shards 1 --wallets 200 --merchants 20 --rtt-ms {round_trip_ms} {load} {PATIENT}"),
        faults.trim(),
    )
}

/// A stop is counted in steps of one sync and one round trip. A healthy block takes two to four.
#[track_caller]
fn assert_stops(most_steps: u64, most_changes: u64, others: &str, slow_disks: &str) {
    for (sync_ms, round_trip_ms) in SYNCS_MS.map(|it| (it, 20)).into_iter().chain([(100, 400), (650, 250)]) {
        let step_ms = sync_ms + round_trip_ms;
        let faults = format!("{others} 3000,slow-disk,0,{slow_disks},{sync_ms}");
        let figures = play((step_ms * 40 / 1_000).clamp(12, 60), round_trip_ms, &faults);
        let is_short = figures.longest_stop_ms.ms().unwrap() <= (most_steps * step_ms) as f64;
        assert!(is_short && figures.view_changes <= most_changes, "{faults}, {round_trip_ms} ms apart\n{figures}");
    }
}

#[test]
fn seven_slow_disks_cost_no_leader() {
    assert_stops(5, 0, "", ALL);
}

#[test]
fn three_slow_disks_stop_a_shard_only_for_a_few_rounds() {
    assert_stops(10, 3, "", "2+3+4");
    assert_stops(10, 3, "", "0+1+2");
}

#[test]
fn so_does_one_beside_two_dead_validators() {
    assert_stops(10, 3, "2000,kill,0,5+6,", "3");
    assert_stops(10, 3, "2000,pause,0,0+1,", "3");
}

#[test]
fn so_does_one_beside_two_liars_that_promise_quick_disks_and_never_vote() {
    assert_stops(12, 6, "2000,lie,0,5+6,mute", "3");
}

#[test]
fn each_of_those_liars_costs_a_round_more_if_it_is_next_in_turn() {
    assert_stops(16, 6, "2000,lie,0,1+2,mute", "3");
}

#[test]
fn clocks_that_are_five_seconds_apart_make_slow_disks_no_worse() {
    assert_stops(10, 3, CLOCKS_APART, "4+5+6");
    assert_stops(12, 3, &format!("{CLOCKS_APART} 2000,kill,0,5+6,"), "4");
}

#[test]
fn long_links_depose_no_honest_leader() {
    for (round_trip_ms, dead) in [(300, ""), (400, ""), (250, "2000,kill,0,5+6,"), (400, "2000,kill,0,5+6,")] {
        let shard = "--shards 1 --wallets 200 --merchants 20 --rate 50 --seconds 45";
        let figures = figures(&format!("{shard} --rtt-ms {round_trip_ms}"), dead);
        assert!(figures.view_changes == 0, "{round_trip_ms} {dead}\n{figures}");
    }
}

/// Its rejoin ends an epoch under the next seat, which so is that epoch's first leader. It takes six changes to get back.
#[test]
fn the_first_seat_gets_the_lead_back_whoever_began_the_epoch_and_however_long_the_links() {
    let faults = "1000,kill,0,0, 2000,restart,0,0,empty-disk 65000,kill,0,0, 68000,restart,0,0,";
    for round_trip_ms in [20, 250] {
        let options =
            format!("--shards 1 --wallets 200 --rate 1 --seconds 175 --from-ms 75000 --rtt-ms {round_trip_ms}");
        let figures = figures(&options, faults);
        assert!(figures.view_changes == 6, "{round_trip_ms}\n{figures}");
    }
}

#[test]
fn a_far_follower_that_every_quorum_needs_costs_a_few_leaders_at_most() {
    for others in ["2000,kill,0,5+6,", "2000,lie,0,5+6,mute"] {
        for delay_ms in [400, 800] {
            let figures = play(40, 20, &format!("{others} 3000,delay,0,3,{delay_ms}"));
            assert!(figures.view_changes <= 4, "{others} {delay_ms}\n{figures}");
        }
    }
}

#[test]
fn a_move_over_thin_links_changes_no_leader() {
    let faults = format!("500,throttle,all,{ALL},2 1000,move,0,,50>1 1000,await,gov,,done");
    let figures = figures("--shards 2 --wallets 20000 --rate 20 --seconds 40 --rtt-ms 20", &faults);
    assert!(figures.view_changes <= 50 && figures.longest_stop_ms.ms().unwrap() <= 1_500.0, "{figures}");
    expected_failure("U61", "the lead goes round", || assert!(figures.view_changes == 0, "the lead goes round"));
}

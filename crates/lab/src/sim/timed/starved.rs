//! L1, L3: hosts that withhold their processors cost waits, and never fares. Round trips are 20 ms, and times are in ms.

use super::Figures;
use super::tests::figures;

/// From 3 s to 9 s, these seats stop for 10 ms to `longest` at a time, and run for 10 to 60 in between.
fn starve(seats: &[u8], longest: u32, options: &str) -> Figures {
    let (mut rng, mut rows) = (fastrand::Rng::with_seed(1), Vec::new());
    for seat in seats {
        let mut at = 3_000 + rng.u32(..30);
        while at < 9_000 {
            let until = at + rng.u32(10..=longest);
            rows.extend([(at, "pause", seat), (until, "resume", seat)]);
            at = until + rng.u32(10..=60);
        }
    }
    rows.sort_unstable();
    let rows = Vec::from_iter(rows.iter().map(|(at, action, seat)| format!("{at},{action},0,{seat},")));
    let shard = "--shards 1 --wallets 10000 --merchants 500 --as-gateways --rate 7500 --rtt-ms 20 --jitter-ms 1";
    figures(&format!("{shard} --seconds 9 --from-ms 3000 {options}"), &rows.join(" "))
}

fn worst_p99_from(second: usize, figures: &Figures) -> f64 {
    figures.wait_ms_by_second[second..].iter().map(|it| it.p99.ms().unwrap()).fold(0.0, f64::max)
}

#[test]
fn a_starved_leader_hands_over_within_a_second_and_so_does_a_starved_successor() {
    let [alone, three] = [&[0][..], &[0, 1, 3]].map(|seats| starve(seats, 60, "--set leader_timeout_ms=60"));
    assert!(alone.view_changes == 1 && worst_p99_from(4, &alone) <= 100.0, "{alone}");
    assert!(three.view_changes == 2 && worst_p99_from(5, &three) <= 130.0, "{three}");
}

#[test]
fn the_lead_does_not_go_round_when_all_are_starved() {
    let figures = starve(&[0, 1, 2, 3, 4, 5, 6], 60, "--set leader_timeout_ms=60");
    assert!(figures.view_changes <= 1 && worst_p99_from(3, &figures) <= 400.0, "{figures}");
}

#[test]
fn a_starved_leader_that_is_kept_turns_no_fare_away() {
    let figures = starve(&[0, 1, 3], 150, "--set leader_timeout_ms=400");
    assert!(worst_p99_from(3, &figures) <= 700.0, "{figures}");
}

/// A third seat stalls while the two are heard again, but have yet to catch up. No leader could do without its vote.
#[test]
fn two_seats_that_return_cost_a_shard_with_a_starved_follower_no_leader() {
    let shard = "--shards 1 --wallets 10000 --merchants 500 --as-gateways --gateways 4 --rate 4200 --rtt-ms 20";
    for (away, back) in [("isolate", "heal"), ("pause", "resume")] {
        let faults = format!("1000,{away},0,3+4, 7000,{back},0,3+4, 7100,pause,0,5, 7550,resume,0,5,");
        let figures = figures(&format!("{shard} --seconds 9 --from-ms 5000"), &faults);
        assert!(figures.view_changes == 0, "{away}\n{figures}");
    }
}

/// The leader stalls just after the return, and the next in turn is one of the two.
#[test]
fn a_seat_that_returns_is_passed_over_at_once_while_it_is_far_behind() {
    let shard = "--shards 1 --wallets 10000 --merchants 500 --as-gateways --gateways 4 --rate 4200 --rtt-ms 20";
    let faults = "1000,isolate,0,1+4, 9000,heal,0,1+4, 9100,pause,0,0, 9200,resume,0,0,";
    let figures = figures(&format!("{shard} --seconds 11 --from-ms 8000"), faults);
    assert!(figures.view_changes == 2 && figures.wait_ms.max.ms().unwrap() <= 250.0, "{figures}");
}

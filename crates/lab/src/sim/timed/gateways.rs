//! What `docs/guarantees.md` promises of fares that come through gateways. Times are in ms.

use super::Figures;
use super::tests::{figures, try_to_play};

const SHARD: &str = "--shards 1 --wallets 10000 --merchants 500 --as-gateways";

fn p99(figures: &Figures) -> f64 {
    figures.wait_ms.p99.ms().unwrap()
}

#[test]
fn a_few_gateways_get_ballots_and_many_go_without_while_nobody_would_notice() {
    let play = |gateways| figures(&format!("{SHARD} --gateways {gateways} --rtt-ms 20 --seconds 4 --from-ms 2000"), "");
    let [one, four, many] = [1, 4, 48].map(play);
    assert!(p99(&one) <= 45.0 && p99(&four) <= 45.0 && p99(&many) <= 55.0, "{one}\n{four}\n{many}");
    assert!(many.per_fare["packets_to_gateways"] < 1.1, "{many}");
    assert!(many.per_fare["validator_us"] <= 1.1 * one.per_fare["validator_us"], "{one}\n{many}");
}

#[test]
fn many_gateways_get_ballots_from_a_shard_that_is_far_away() {
    let far = figures(&format!("{SHARD} --gateways 48 --rtt-ms 60 --seconds 4 --from-ms 2500"), "");
    assert!(p99(&far) <= 115.0, "{far}");
}

#[test]
fn ten_times_a_shards_rate_is_refused_at_the_gateways() {
    for gateways in [4, 48] {
        let load = "--set shard_rate=2500 --rate 1250 --seconds 2 --then 25000:4 --then 1250:2";
        let figures = try_to_play(&format!("{SHARD} --gateways {gateways} --rtt-ms 20 {load}"), "").unwrap();
        assert!(figures.violations.is_empty() && figures.view_changes == 0, "{figures}");
        assert!(figures.given_up_ms.p99.ms().unwrap() <= 200.0, "{}", figures.given_up_ms);
        assert!(figures.pays["paid"] >= 4 * 2_250 + 4 * 1_250, "{figures}");
        assert!(figures.wait_ms_by_second[7].max.ms().is_some_and(|it| it <= 58.0), "{figures}");
    }
}

#[test]
fn no_liar_has_a_gateway_refuse_a_fare() {
    for lie in ["equivocate", "withhold", "censor", "bad-state", "mute", "starve", "busy", "junk", "limited"] {
        let figures = figures(&format!("{SHARD} --rtt-ms 20 --seconds 4"), &format!("3000,lie,0,0+4,{lie}"));
        assert!(figures.wait_ms.max.ms().unwrap() <= 550.0, "{lie}\n{figures}");
    }
}

#[test]
fn nor_has_a_shard_that_catches_up_after_a_stall() {
    for stall_ms in [1_000, 2_200] {
        let faults = format!("2000,pause,0,4+5+6, {},resume,0,faulted,", 2_000 + stall_ms);
        figures(&format!("{SHARD} --gateways 4 --set shard_rate=3000 --rate 2000 --seconds 7 --rtt-ms 20"), &faults);
    }
}

/// It is too short for a client to mark it as a stall, and the new leader refuses some of what has gathered.
#[test]
fn nor_has_a_short_stall() {
    let options = format!("{SHARD} --gateways 4 --rate 8000 --rtt-ms 20 --seconds 6 --from-ms 3000");
    figures(&options, "4000,pause,0,4+5+6, 4350,resume,0,faulted,");
}

/// The first site has the leader, and one more seat. Blocks are as far apart as on a machine that is two thirds full.
#[test]
fn four_sites_lose_one_and_get_it_back() {
    let sites = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/scorecard/four-sites.csv");
    let options = format!("{SHARD} --gateways 4 --sites {sites} --sync-ms 2 --set shortest_block_interval_ms=16");
    let figures = figures(&format!("{options} --seconds 9 --from-ms 2000"), "3200,isolate,0,0+4, 6200,heal,0,faulted,");
    let p99_of = |second: usize| figures.wait_ms_by_second[second].p99.ms().unwrap();
    assert!(figures.wait_ms.max.ms().unwrap() <= 200.0, "{figures}");
    assert!(p99_of(2) <= 55.0 && (4..=6).all(|it| p99_of(it) <= 72.0) && p99_of(8) <= 55.0, "{figures}");
}

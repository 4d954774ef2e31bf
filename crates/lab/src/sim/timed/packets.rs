//! L1: what a fare costs in packets and syncs, in four sites. Times are in ms.

use super::Figures;
use super::tests::figures;

fn play(options: &str, faults: &str) -> Figures {
    let sites = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/scorecard/four-sites.csv");
    let shard = format!("--shards 1 --wallets 10000 --merchants 500 --sites {sites} --sync-ms 2");
    figures(&format!("{shard} {options}"), faults)
}

fn p99(figures: &Figures) -> f64 {
    figures.wait_ms.p99.ms().unwrap()
}

/// That is a shard's share of 100,000 a second. With the jitter, most gateways wait long enough to ask for ballots.
/// Each fare may need a packet for its receipt once no two of a block share a gateway.
#[test]
fn packets_do_not_grow_with_the_gateways() {
    let load = "--as-gateways --rate 2083 --jitter-ms 2 --seconds 5 --from-ms 3000";
    let [few, many, most] = [6, 28, 100].map(|gateways| play(&format!("{load} --gateways {gateways}"), ""));
    for figures in [many, most] {
        let [packets, for_few] = [&figures, &few].map(|it| it.per_fare["packets_to_gateways"]);
        assert!(packets <= for_few + 1.0 && p99(&figures) <= 100.0, "{few}\n{figures}");
    }
}

/// These ask for ballots whatever their wait. 1,200 a second are named, and each gets seven packets and a receipt.
#[test]
fn nor_do_ballots_with_the_rate() {
    let figures = play("--gateways 100 --rate 6000 --seconds 4 --from-ms 3000", "");
    let ballots_a_second = (figures.per_fare["packets_to_gateways"] - 1.0) * figures.final_per_s;
    assert!(ballots_a_second <= 7.0 * 1_200.0, "{figures}");
}

/// A fare from the farthest site takes 33 with ballots and 60 without, and one from the next takes 50 without.
#[test]
fn a_budget_that_is_short_goes_to_those_who_wait_longest() {
    let figures = play("--gateways 24 --rate 3000 --seconds 5 --from-ms 4000", "");
    assert!(p99(&figures) <= 60.0, "{figures}");
}

/// A second round would take fourteen syncs a block. In the second story, it was needed while the far seat was away.
#[test]
fn a_seat_that_is_only_far_costs_no_second_round() {
    for faults in ["", "500,pause,0,3, 1000,resume,0,faulted,"] {
        let figures = play("--as-gateways --gateways 4 --seconds 6 --from-ms 4500", faults);
        let syncs_a_block = figures.per_fare["syncs"] * figures.final_per_s * figures.block_interval_ms / 1e3;
        assert!(syncs_a_block <= 8.0 && p99(&figures) <= 48.0, "{figures}");
        assert!(figures.per_fare["packets_between_validators"] <= 2.6, "{figures}");
    }
}

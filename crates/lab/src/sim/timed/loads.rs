//! What `docs/guarantees.md` promises under too much load, or an uneven one. Round trips are 20 ms, and times are in ms.

use super::Figures;
use super::tests::{figures, try_to_play};
use protocol::fixtures::expected_failure;
use std::fmt::Write;

/// Of an upgraded network, which the busy payers below fill, and of a new one.
const SHARD_RATES: [u32; 2] = [10_000, 30_000];

/// Gates pass `busy` on at once.
#[track_caller]
fn overloaded(options: &str) -> Figures {
    let common = "--wallets 10000 --merchants 500 --rtt-ms 20 --busy-patience-ms 0 --seconds 4 --from-ms 1000";
    let figures = try_to_play(&format!("{common} {options}"), "").unwrap();
    assert!(figures.violations.is_empty() && figures.view_changes == 0, "{figures}");
    assert!(figures.given_up_ms.p99.ms().unwrap() <= 100.0, "{}", figures.given_up_ms);
    figures
}

#[test]
fn an_overloaded_shard_keeps_its_rate_and_its_leader_and_soon_answers_everyone() {
    for rate in [10_000, 50_000] {
        let figures = overloaded(&format!("--shards 1 --set shard_rate=5000 --rate {rate}"));
        let served = &figures.served_wait_ms;
        assert!(figures.final_per_s >= 4_500.0 && served.p99.ms().unwrap() <= 200.0, "{served}\n{figures}");
    }
}

/// One gateway, which waits 5 s for each fare.
#[test]
fn an_overloaded_shard_with_a_low_rate_gives_receipts_at_that_rate() {
    let shard = "--shards 1 --set shard_rate=400 --wallets 10000 --merchants 500 --rtt-ms 20";
    let common = format!("{shard} --gateways 1 --busy-patience-ms 0 --patience-ms 5000 --seconds 14 --from-ms 10000");
    let calm = figures(&format!("{common} --rate 240"), "");
    assert!(calm.wait_ms.p99.ms().unwrap() <= 200.0, "{calm}");

    let figures = try_to_play(&format!("{common} --rate 2000"), "").unwrap();
    assert!(figures.violations.is_empty(), "{figures}");
    assert_serves(360.0, &figures);
}

#[track_caller]
fn assert_serves(per_second: f64, figures: &Figures) {
    assert!(figures.final_per_s >= per_second, "only {} receipts a second", figures.final_per_s);
    assert!(figures.served_wait_ms.p99.ms().unwrap() <= 200.0, "those served wait {}", figures.served_wait_ms);
    assert!(figures.given_up_ms.p99.ms().unwrap() <= 100.0, "the others wait {}", figures.given_up_ms);
}

#[test]
fn many_gateways_share_an_overloaded_shard_with_a_low_rate() {
    let options = "--shards 1 --set shard_rate=400 --wallets 10000 --rtt-ms 20 --rate 2000 --seconds 9 --from-ms 2000";
    let figures = try_to_play(options, "").unwrap();
    let p99 = figures.served_wait_ms.p99.ms().unwrap();
    assert!(figures.violations.is_empty() && figures.final_per_s >= 360.0, "{figures}");
    assert!(p99 <= 200.0, "those served wait {p99}");
}

#[test]
fn a_shard_with_a_low_rate_pays_every_fare_a_second_after_an_overload() {
    let load = "--rate 2000 --seconds 8 --then 280:5 --from-ms 9000 --patience-ms 5000";
    let figures =
        figures(&format!("--shards 1 --set shard_rate=400 --gateways 1 --wallets 10000 --rtt-ms 20 {load}"), "");
    assert!(figures.wait_ms.p99.ms().unwrap() <= 200.0, "{figures}");
}

/// L3: after 10 s clients ask the followers, since a liar can act an overload.
#[test]
fn a_long_overload_is_served_as_well_as_a_short_one() {
    let load = "--rate 6000 --seconds 17 --from-ms 9000";
    let options = format!("--shards 1 --set shard_rate=3000 --gateways 2 --wallets 10000 --rtt-ms 20 {load}");
    let figures = try_to_play(&options, "").unwrap();
    assert!(figures.violations.is_empty(), "{figures}");
    assert_serves(2_700.0, &figures);
    assert!(figures.view_changes == 0, "{} leaders were changed", figures.view_changes);
}

/// Two large batches outrun the rate. Those of 1,200 that follow, five times a second, are well within it.
#[test]
fn batches_within_the_rate_are_paid_though_they_follow_an_overload() {
    let (folder, mut trace) = (tempfile::tempdir().unwrap(), "at_us,op,from,to,amount\n".to_owned());
    for batch in 0..15 {
        for wallet in 0..if batch < 2 { 8_000 } else { 1_200 } {
            writeln!(trace, "{},pay,w{wallet},m1,1", batch * 200_000).unwrap();
        }
    }
    std::fs::write(folder.path().join("trace.csv"), trace).unwrap();
    std::fs::write(folder.path().join("genesis.json"), r#"{"shards":1,"wallets":8000,"merchants":2}"#).unwrap();
    let options = "--set shard_rate=10000 --gateways 1 --rtt-ms 20 --busy-patience-ms 0 --from-ms 2000";
    let figures = figures(&format!("{options} --workload {}", folder.path().display()), "");
    assert!(figures.wait_ms.p99.ms().unwrap() <= 200.0, "{figures}");
}

#[test]
fn an_overloaded_machine_keeps_its_rate_and_its_leaders() {
    let [twice, five_times] =
        [12_000, 30_000].map(|rate| overloaded(&format!("--shards 1 --cores 1 --gateways 2 --rate {rate}")));
    assert!(five_times.final_per_s >= 0.9 * twice.final_per_s, "{twice}\n{five_times}");
    for served in [twice.served_wait_ms, five_times.served_wait_ms] {
        assert!(served.p99.ms().unwrap() <= 200.0, "those served wait {served}");
    }
}

#[track_caller]
fn assert_a_block_takes_under(bound: f64, name: &str, figures: &Figures, shards: f64) {
    let count = figures.per_fare[name] * figures.final_per_s / shards * figures.block_interval_ms / 1000.0;
    assert!(count < bound, "a block takes {count:.1} {name}\n{figures}");
}

/// Uneven syncs and trips stand for a full machine's queues. With votes that go to all, a block takes 14 syncs and 104 packets.
#[test]
fn a_shard_whose_syncs_queue_sends_its_locks_with_its_proposals() {
    let options =
        "--shards 1 --sync-ms 30 --jitter-ms 20 --gateways 1 --wallets 10000 --seconds 8 --from-ms 4000 --rtt-ms 20";
    let figures = figures(options, "1000,pause,all,4,");
    assert!(figures.view_changes == 0 && figures.wait_ms.max.ms().unwrap() < 1_000.0, "{figures}");
    assert_a_block_takes_under(12.0, "syncs", &figures, 1.0);
    assert_a_block_takes_under(85.0, "packets_between_validators", &figures, 1.0);
}

#[test]
fn a_shard_whose_syncs_are_slower_and_more_even_sends_its_locks_with_its_proposals() {
    let options =
        "--shards 1 --sync-ms 40 --jitter-ms 12 --gateways 1 --wallets 10000 --seconds 6 --from-ms 3000 --rtt-ms 20";
    let figures = figures(options, "1000,pause,all,4,");
    assert!(figures.view_changes == 0 && figures.wait_ms.max.ms().unwrap() < 600.0, "{figures}");
    for (name, bound) in [("syncs", 8.5), ("packets_between_validators", 45.0)] {
        assert_a_block_takes_under(bound, name, &figures, 1.0);
    }
}

/// With votes that go to all, a block takes twelve syncs and over forty packets.
#[test]
fn a_silent_follower_costs_a_full_machine_no_syncs_and_no_packets() {
    let options =
        "--shards 3 --cores 1 --rate 4500 --gateways 1 --wallets 10000 --seconds 4 --from-ms 1500 --rtt-ms 20";
    let figures = figures(options, "1000,pause,all,4,");
    assert!(figures.view_changes == 0 && figures.wait_ms.max.ms().unwrap() < 250.0, "{figures}");
    for (name, bound) in [("syncs", 7.5), ("packets_between_validators", 25.0)] {
        assert_a_block_takes_under(bound, name, &figures, 3.0);
    }
}

/// On so slow a machine it takes over a second to depose a liar, and longer to pay the fares that have waited meanwhile.
#[test]
fn a_slow_shard_pays_every_fare_that_a_liar_has_turned_away() {
    let options = "--shards 1 --sync-ms 20 --jitter-ms 10 --gateways 1 --wallets 10000 --seconds 6 --rtt-ms 20";
    for lie in ["busy", "censor"] {
        let figures = figures(options, &format!("3000,lie,0,0+4,{lie}"));
        assert!(figures.view_changes > 0 && figures.wait_ms.max.ms().is_some(), "{lie}\n{figures}");
    }
}

/// The shard takes seconds to catch up, and says `busy` all the while.
#[test]
fn the_fares_that_have_waited_out_a_stall_are_not_taken_for_an_overload() {
    let options = "--shards 1 --set shard_rate=3000 --rate 2000 --gateways 1 --wallets 10000 --seconds 6 --rtt-ms 20";
    let figures = figures(options, "1000,pause,0,4+5+6, 3000,resume,0,faulted,");
    assert!(figures.wait_ms.max.ms().is_some_and(|longest| longest >= 2_000.0), "{figures}");
}

/// The followers then find the shard at its rate, and say `busy` too.
#[test]
fn nor_are_they_at_a_low_rate() {
    let common = "--shards 1 --wallets 10000 --seconds 15 --rtt-ms 2 --policy stalled_after_ms=60000";
    for (rate, gateways, stall_ms) in [(600, 1, 3_000), (600, 4, 6_000), (600, 12, 6_000), (2_000, 1, 3_000)] {
        let faults = format!("3000,pause,0,4+5+6, {},resume,0,faulted,", 3_000 + stall_ms);
        figures(&format!("{common} --gateways {gateways} --set shard_rate={rate} --rate {}", rate * 3 / 5), &faults);
    }
}

#[test]
fn nor_by_gateways_that_each_offer_ten_fares_a_second() {
    let shard = "--shards 1 --set shard_rate=200 --policy stalled_after_ms=60000 --rtt-ms 20 --jitter-ms 3";
    let options = format!("{shard} --rate 120 --wallets 10000 --merchants 500 --seconds 15");
    let given_up = |seed| {
        let figures =
            try_to_play(&format!("{options} --seed {seed}"), "3000,pause,0,4+5+6, 9000,resume,0,faulted,").unwrap();
        assert!(figures.violations.is_empty(), "{figures}");
        figures.pays["unknown"]
    };
    let count: u64 = (1..=6).map(given_up).sum();
    assert!(count == 0, "{count} fares were given up");
}

/// Its log grows by more than 256 KiB in a round trip. Only all seven make a fast receipt.
#[test]
fn a_follower_catches_up_with_a_fast_shard_far_away() {
    let options = "--shards 1 --gateways 2 --wallets 20000 --rate 14000 --seconds 6 --from-ms 5000 --rtt-ms 100";
    let figures = figures(options, "1500,pause,0,4, 2700,resume,0,faulted,");
    assert!(figures.fast_share > 0.99, "{figures}");
}

#[test]
fn followers_that_return_to_a_full_machine_together_depose_nobody_and_it_soon_recovers() {
    let options = "--shards 4 --cores 2 --gateways 1 --wallets 10000 --seconds 6 --from-ms 500 --rtt-ms 20";
    let figures = figures(options, "1000,pause,all,4+5, 3500,resume,all,faulted,");
    let slow_seconds = figures.wait_ms_by_second.iter().filter(|it| it.p99.ms().unwrap() > 130.0).count();
    assert!(figures.view_changes == 0 && slow_seconds <= 1, "{figures}");
    assert!(figures.wait_ms_by_second.iter().all(|it| it.p99.ms().unwrap() <= 180.0), "{figures}");
    // One fare in fifty is followed by a read.
    assert!(figures.per_fare["packets_from_gateways"] < 1.04, "{figures}");
    assert!(figures.wait_ms.p99.ms().unwrap() <= 130.0, "{figures}");
}

/// For 3 s, 1,250 riders a second pay, and each of `payers` does every so many µs. Returns the riders' p99, and how many
/// of the others' transfers got no receipt.
fn beside_riders(payers: &[&str], every_us: usize, shard_rate: u32) -> (u64, usize) {
    let (folder, mut trace, mut is_rider) =
        (tempfile::tempdir().unwrap(), "at_us,op,from,to,amount\n".to_owned(), vec![]);
    for at in 0..3_000_000 {
        let rider = (at % 800 == 0).then(|| format!("w{}", 10 + at / 800));
        for payer in rider.as_deref().iter().chain(payers.iter().filter(|_| at % every_us == 0)) {
            writeln!(trace, "{at},pay,{payer},m1,1").unwrap();
            is_rider.push(!payers.contains(payer));
        }
    }
    std::fs::write(folder.path().join("trace.csv"), trace).unwrap();
    std::fs::write(folder.path().join("genesis.json"), r#"{"shards":1,"wallets":4000,"merchants":2}"#).unwrap();
    let options = format!("--rtt-ms 20 --workload {0} --requests {0}/requests.csv", folder.path().display());
    let figures = try_to_play(&format!("{options} --set shard_rate={shard_rate}"), "").unwrap();
    assert!(figures.violations.is_empty() && figures.view_changes == 0, "{figures}");

    let (mut waits, mut unpaid) = (Vec::new(), 0);
    for row in csv::Reader::from_path(folder.path().join("requests.csv")).unwrap().deserialize() {
        let (row, _, at, answered, _): (usize, String, u64, Option<u64>, String) = row.unwrap();
        if is_rider[row] {
            waits.push((answered.expect("every rider is paid") - at) / 1_000);
        }
        unpaid += usize::from(answered.is_none());
    }
    waits.sort_unstable();
    (waits[waits.len() * 99 / 100], unpaid)
}

#[test]
fn one_account_pays_8000_a_second_and_riders_do_not_notice() {
    for shard_rate in SHARD_RATES {
        let (p99, unpaid) = beside_riders(&["m0"], 125, shard_rate);
        assert!(p99 <= 58 && unpaid == 0, "{shard_rate}: {p99}, {unpaid}");
    }
}

#[test]
fn five_wallets_flood_and_riders_do_not_notice() {
    for shard_rate in SHARD_RATES {
        let (p99, _) = beside_riders(&["w0", "w1", "w2", "w3", "w4"], 200, shard_rate);
        assert!(p99 <= 58, "{shard_rate}: {p99}");
    }
}

/// Two shards share a processor. From 3 s on, two wallets flood, and each shard's leader and a follower lie.
#[test]
fn a_flood_beside_liars_on_a_full_machine_costs_riders_no_fare() {
    let (folder, mut trace) = (tempfile::tempdir().unwrap(), "at_us,op,from,to,amount\n".to_owned());
    let mut is_rider = vec![];
    for at in (0..7_000_000).step_by(100) {
        let rider = (at % 400 == 0).then(|| 10 + at / 400 % 9_000);
        for wallet in rider.into_iter().chain((0..2).filter(|_| at >= 3_000_000)) {
            writeln!(trace, "{at},pay,w{wallet},m{},1", wallet % 2).unwrap();
            is_rider.push(wallet >= 10);
        }
    }
    std::fs::write(folder.path().join("trace.csv"), trace).unwrap();
    std::fs::write(folder.path().join("genesis.json"), r#"{"shards":2,"wallets":9010,"merchants":2}"#).unwrap();
    let files = format!("--workload {0} --requests {0}/requests.csv", folder.path().display());
    for lie in ["censor", "busy", "starve"] {
        let faults = format!("3000,lie,all,0+4,{lie}");
        let figures = try_to_play(&format!("--rtt-ms 20 --cores 1 --gateways 4 {files}"), &faults).unwrap();
        let mut requests = csv::Reader::from_path(folder.path().join("requests.csv")).unwrap();
        let rows = requests.deserialize::<(usize, String, u64, Option<u64>, String)>().map(Result::unwrap);
        let unpaid = rows.filter(|(row, .., outcome)| is_rider[*row] && outcome == "unknown").count();
        assert!(figures.violations.is_empty() && unpaid == 0, "{lie}: {unpaid} riders are unpaid\n{figures}");
    }
}

/// Followers back a leader's `busy` only at the shard's rate, which this one is far from.
#[test]
fn a_long_overload_of_the_processors_changes_no_leader() {
    let shard = "--shards 1 --wallets 100000 --merchants 500 --rtt-ms 20 --cores 1 --gateways 4 --as-gateways";
    let figures = try_to_play(&format!("{shard} --rate 8000 --seconds 18 --from-ms 1000"), "").unwrap();
    assert!(figures.violations.is_empty() && figures.final_per_s >= 4_500.0, "{figures}");
    assert!(figures.view_changes <= 2, "{figures}");
    expected_failure("N4", "leaders were changed", || {
        assert!(figures.view_changes == 0, "leaders were changed\n{figures}")
    });
}

#[test]
fn no_leader_is_deposed_for_its_stalls_where_all_seven_queue_for_the_same_processors() {
    let shard = "--shards 1 --wallets 100000 --merchants 500 --rtt-ms 20 --cores 2 --gateways 28 --as-gateways";
    let figures = try_to_play(&format!("{shard} --rate 14000 --jitter-ms 1 --seconds 11 --from-ms 1000"), "").unwrap();
    assert!(figures.violations.is_empty() && figures.view_changes == 0, "{figures}");
}

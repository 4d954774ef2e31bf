//! X3: how long a payee waits, among enough shards that streams must take turns.

use super::tests::figures;

const LOAD: &str = "--shards 16 --wallets 10000 --rate 1600 --seconds 2 --from-ms 900 --rtt-ms 20";

/// A figure of the credits' waits, in ms.
fn credits(figure: &str, options: &str, faults: &str) -> f64 {
    let waits = figures(format!("{LOAD} {options}").trim_end(), faults).credit_ms;
    serde_json::to_value(waits).unwrap()[figure].as_f64().unwrap()
}

#[test]
fn with_room_every_stream_is_served_sooner_than_the_setting_asks() {
    let p99 = credits("p99", "", "");
    assert!(p99 <= 250.0, "{p99}");
}

/// A turn takes 320 ms. The new leader's slices show who it is within one, and nobody waits for a second.
#[test]
fn what_a_silent_leader_was_sent_goes_to_the_next_ahead_of_other_streams() {
    let spacing = "--set shortest_block_interval_ms=30 --set longest_block_interval_ms=30";
    let longest = credits("max", spacing, "1000,pause,0,leader,");
    assert!(longest <= 700.0, "the slowest credit takes {longest} ms");
}

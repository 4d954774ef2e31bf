//! X3: how long a payee waits, among enough shards that streams must take turns.

use super::tests::figures;

#[test]
fn with_room_every_stream_is_served_sooner_than_the_setting_asks() {
    let waits = figures("--shards 16 --wallets 10000 --rate 1600 --seconds 2 --from-ms 900 --rtt-ms 20", "").credit_ms;
    let p99 = serde_json::to_value(waits).unwrap()["p99"].as_f64().unwrap();
    assert!(p99 <= 250.0, "{p99}");
}

//! L3: followers hold each hedged fare against their leader. Here nobody lies, and only the distance makes fares late.

use crate::gate::{RIDERS, address};
use crate::network::{A, Network, Setting, millis, secs};

fn assert_the_leader_is_kept(one_way_ms: u64, dead: usize, tap_every_ms: u64) {
    let mut network = Network::quiet(Setting::paused(2, 1));
    let keys = network.committee(A).keys();
    keys.iter().for_each(|&key| network.machine(key).delay = millis(one_way_ms));
    network.kill(keys.into_iter().rev().take(dead));
    network.wait(secs(3));
    let leadership = network.foremost(A).status().leadership;

    let riders = RIDERS.filter(|&it| network.genesis.directory.shard_of(&address(it)) == A).collect();
    (network.gate.traffic, network.gate.reads_after_paying) = (Some((riders, millis(tap_every_ms))), false);
    network.wait(secs(60));

    let (fares, hedges) = (network.gate.fares.len(), network.gate.session.counters().hedges);
    assert_eq!(network.foremost(A).status().leadership, leadership, "{hedges} of {fares} fares were hedged");
    assert!(network.gate.fares[..fares * 9 / 10].iter().all(|fare| fare.answer.is_some()));
}

#[test]
fn a_quiet_gate_learns_that_a_far_shard_is_not_failing_it() {
    assert_the_leader_is_kept(45, 0, 200);
    assert_the_leader_is_kept(30, 1, 200);
    assert_the_leader_is_kept(70, 2, 200);
}

#[test]
fn a_busy_gate_does_not_hedge_fares_that_take_as_long_as_all_the_others() {
    assert_the_leader_is_kept(45, 0, 25);
    assert_the_leader_is_kept(45, 1, 25);
}

//! R6: a muster clears nobody for other keys. That must not let an honest power cut and a replacement stop a shard.

use crate::network::{A, B, GOV, Network, Setting, millis, secs, standby};
use protocol::wire::{ConsensusMessage, PeerMessage, Relay};
use protocol::{Action, Entry, Epoch, Order, PublicKey, ShardId, StreamEntry, fixtures};
use std::cell::Cell;
use std::rc::Rc;
use validator::Input;

fn start() -> Network {
    let mut network = Network::start(Setting::paused(1, 1));
    network.is_quiet = true;
    network.wait(secs(3));
    network
}

fn cut_power(network: &mut Network, keys: &[PublicKey]) {
    network.crash(keys.to_vec(), true);
    network.boot(keys.to_vec());
}

fn is_rejoin(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Forward(it) if matches!(it[..], [Entry::Rejoin(_)]))
}

fn is_order_to_seat(message: &PeerMessage) -> bool {
    let is_seat = |it: &StreamEntry| matches!(it, StreamEntry::Order(it) if matches!(**it, Order::Seat { .. }));
    matches!(message, PeerMessage::Relay(Relay::Slice(it)) if it.entries.iter().any(is_seat))
}

/// The order is held back until the caller meddles otherwise.
fn cut_power_as_the_order_is_on_its_way(network: &mut Network, validator: PublicKey) {
    network.meddle(|_, _, it| !is_order_to_seat(it));
    network.order(Action::Replace { validator, standby: None });
    network.until("the seat is to change", |it| it.state().seatings()[0].ordered);
    network.wait(millis(100));
    let keys = network.committee(A).keys();
    cut_power(network, &keys);
}

/// All of the committee that run are cleared for good, and the shard makes blocks.
#[track_caller]
fn assert_goes_on_with_the_newcomer(network: &mut Network, shard: ShardId, case: &str) {
    network.wait(secs(20));
    let keys = network.committee(shard).keys();
    assert!(keys.contains(&standby(0).1.key), "{case}: the seat has not changed hands");
    assert!(network.now().time.since(network.foremost(shard).chain().tip().time()) < secs(3), "{case}: it has stopped");
    let mut running = keys.iter().filter_map(|&key| network.validator(key));
    assert!(running.all(|it| it.replica().voting().is_cleared()), "{case}: one is not cleared");
}

#[test]
fn a_seat_changes_hands_beside_two_faults_after_a_power_cut() {
    for shard in [A, GOV] {
        let mut network = start();
        let first = network.committee(shard).keys();
        cut_power(&mut network, &first);
        network.until("they have mustered", |network| first.iter().all(|&key| network.is_active(key)));
        network.kill([first[5], first[6]]);
        network.wait(secs(2));
        network.order(Action::Replace { validator: first[2], standby: None });
        assert_goes_on_with_the_newcomer(&mut network, shard, "two are dead");
    }
}

/// The order has waited for the muster, and two die as soon as that is over. In the second case one of them is the newcomer.
#[test]
fn so_does_one_whose_order_was_on_its_way() {
    for newcomer_dies in [false, true] {
        let mut network = start();
        let first = network.committee(A).keys();
        cut_power_as_the_order_is_on_its_way(&mut network, first[2]);
        network.meddle(|_, _, _| true);
        network.until("they have mustered", |network| first.iter().all(|&key| network.is_active(key)));
        network.kill([first[6], if newcomer_dies { standby(0).1.key } else { first[5] }]);
        assert_goes_on_with_the_newcomer(&mut network, A, &format!("the newcomer dies: {newcomer_dies}"));
    }
}

#[test]
fn the_power_may_fail_at_any_moment_of_a_replacement() {
    for shard in [A, GOV] {
        let ordered = || {
            let mut network = start();
            let first = network.committee(shard).keys();
            network.order(Action::Replace { validator: first[2], standby: None });
            (network, first)
        };
        let (mut network, first) = ordered();
        let span = network.until("the key has left", |network| network.machines[&first[2]].retired);
        for step in 0..=12 {
            let (mut network, _) = ordered();
            network.wait(span * step / 12);
            let all = Vec::from_iter(network.machines.keys().copied());
            cut_power(&mut network, &all);
            assert_goes_on_with_the_newcomer(&mut network, shard, &format!("{shard:?}, step {step}"));
        }
    }
}

/// No rejoin gets through before the seat changes, so the new seven must muster.
#[test]
fn a_change_of_keys_that_overtakes_the_rejoins_costs_a_second_muster() {
    let mut network = start();
    let first = network.committee(A).keys();
    network.meddle(|_, _, it| !is_rejoin(it));
    cut_power(&mut network, &first);
    network.order(Action::Replace { validator: first[2], standby: None });
    network.until("the seat has changed hands", |network| network.committee(A).keys() != first);
    network.wait(millis(5));
    assert!(first.iter().filter_map(|&key| network.validator(key)).any(|it| it.replica().voting().is_in_doubt()));
    network.meddle(|_, _, _| true);
    assert_goes_on_with_the_newcomer(&mut network, A, "overtaken");
}

#[test]
fn a_second_muster_does_not_wait_again_for_a_shard_that_is_down() {
    let mut network = Network::start(Setting::paused(2, 1));
    network.is_quiet = true;
    network.wait(secs(3));
    let (first, down) = (network.committee(A).keys(), network.committee(B).keys());
    cut_power_as_the_order_is_on_its_way(&mut network, first[2]);
    network.kill(down);
    network.meddle(|_, _, it| !is_rejoin(it));
    network.until("the seat has changed hands", |network| network.committee(A).keys() != first);
    network.wait(millis(5));
    network.meddle(|_, _, _| true);
    let keys = network.committee(A).keys();
    let waited = network.until("they have mustered again", |network| keys.iter().all(|&key| network.is_active(key)));
    assert!(waited < secs(5), "it waited {waited:?}");
    assert!(waited > millis(2500), "a shard that had come back would have had only {waited:?}");
}

/// The two that lead after the muster are liars. They leave the rejoins out, and fall silent once the seat has changed hands.
#[test]
fn two_liars_cannot_stop_the_shard_by_a_change_of_keys_that_overtakes_the_rejoins() {
    fixtures::expected_failure("muster-x31", "it has stopped", || {
        let mut network = start();
        let first = network.committee(A).keys();
        let liars = [first[1], first[2]];
        cut_power_as_the_order_is_on_its_way(&mut network, first[4]);
        let order = Rc::new(Cell::new(None));
        let its_order = order.clone();
        network.meddle(move |from, to, message| {
            if liars.contains(&to) && is_order_to_seat(message) {
                its_order.set(Some((from, to, message.clone())));
            }
            let (true, PeerMessage::Forward(entries)) = (liars.contains(&to), message) else { return true };
            entries.retain(|it| !matches!(it, Entry::Rejoin(_)));
            !entries.is_empty()
        });
        // The leader's own rejoin ends an epoch. An honest one would then drop the order, and wait for it to come again.
        network.until("the leader has rejoined", |network| network.committee(A).epoch > Epoch(0));
        if let Some((from, to, order)) = order.take() {
            network.give(to, Input::Message(from, order), millis(1));
        }
        network.until("the seat has changed hands", |network| network.committee(A).keys() != first);
        network.wait(millis(5));
        let is_in_doubt = |key| network.validator(key).unwrap().replica().voting().is_in_doubt();
        assert!([0, 3, 5, 6].into_iter().all(|seat| is_in_doubt(first[seat])), "a rejoin was not overtaken");
        network.kill(liars);
        assert_goes_on_with_the_newcomer(&mut network, A, "overtaken");
    });
}

/// All seven have voted for the seating when the power fails, so no rejoin can come before it. The newcomer and one
/// that stays are the liars. The journal shows that no rule can go on safely here.
#[test]
fn nor_if_the_muster_has_adopted_that_change() {
    fixtures::expected_failure("muster-x31", "it has stopped", || {
        let mut network = start();
        let first = network.committee(A).keys();
        let (end, votes) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(0)));
        let (its_end, its_votes) = (end.clone(), votes.clone());
        network.meddle(move |_, to, message| match message {
            PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if first.contains(&to) => {
                its_end.set(its_end.get().or(it.block.header.successor.map(|_| it.block.header.id())));
                true
            }
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(it))
                if Some(it.statement.block) == its_end.get() =>
            {
                its_votes.set(its_votes.get() + 1);
                false
            }
            _ => true,
        });
        network.order(Action::Replace { validator: first[4], standby: None });
        network.until("all have voted", |_| votes.get() >= 6);
        cut_power(&mut network, &first);
        network.meddle(|_, _, _| true);
        network.until("the seat has changed hands", |network| network.committee(A).keys() != first);
        assert_eq!(Some(network.foremost(A).chain().origin()), end.get());
        network.wait(millis(5));
        network.kill([first[6], standby(0).1.key]);
        assert_goes_on_with_the_newcomer(&mut network, A, "adopted");
    });
}

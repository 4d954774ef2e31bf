//! L3: a leader that is late or says `Busy` only for its load is not gone round. One that only pretends to is.

use crate::forge::*;
use crate::stage::Stage;
use protocol::wire::Refusal;
use protocol::*;

/// Each fare has a nonce of its own, and its payers take turns.
pub fn fares_of(payers: usize) -> impl Iterator<Item = SignedTransfer> {
    let (model, directory) = (fare(0).transfer, Stage::new().session.directory().clone());
    let wallets = (0..).map(|it| SecretKey::derived("rider", it));
    let keys = Vec::from_iter(wallets.filter(|key| directory.shard_of(&Address(key.public())) == A).take(payers));
    (0..).map(move |number: usize| {
        let key = &keys[number % payers];
        Transfer { payer: Address(key.public()), nonce: (number as u128).to_le_bytes(), ..model.clone() }.sign(key)
    })
}

#[test]
fn blocks_that_are_far_apart_and_slow_bring_no_copies() {
    let (mut stage, mut fares, mut in_flight, mut learning) = (Stage::new(), fares_of(200), Vec::new(), 0);
    for block in 0..40 {
        let next = Vec::from_iter(fares.by_ref().take(80));
        for fare in &next {
            stage.pay(fare);
            stage.wait_ms(1);
        }
        if block > 0 {
            stage.reply(A, 0, Settled::paying(&in_flight).fast());
        }
        in_flight = next;
        if block == 2 {
            learning = stage.session.counters().hedges;
        }
    }
    assert_eq!(stage.session.counters().hedges, learning);
}

/// Every 50 ms for so many seconds, the leader puts `served` new fares in a block, and says `Busy` to ten more and to all resends.
fn turn_away(payers: usize, served: usize, seconds: usize) -> Stage {
    let (mut stage, mut fares) = (Stage::new(), fares_of(payers));
    for _ in 0..20 * seconds {
        let offered = Vec::from_iter(fares.by_ref().take(served + 10));
        offered.iter().for_each(|fare| _ = stage.pay(fare));
        stage.reply(A, 0, Settled::paying(&offered[..served]).fast());
        stage.pays().into_iter().for_each(|(seat, fare)| stage.refuse_fare(seat, &fare, Refusal::Busy));
        stage.wait_ms(50);
    }
    stage
}

#[test]
fn a_lasting_overload_is_passed_on_at_once_and_not_to_the_followers() {
    let Stage { session, .. } = turn_away(200, 64, 3);
    assert_eq!((session.counters().hedges, session.pending()), (0, 0));
}

#[test]
fn a_leader_that_turns_a_crowd_away_from_small_blocks_is_gone_round() {
    assert!(turn_away(200, 10, 1).session.counters().hedges >= 10);
}

#[test]
fn a_payer_that_is_held_to_its_rate_is_not_taken_for_a_censors_victim() {
    assert_eq!(turn_away(1, 10, 3).session.counters().hedges, 0);
}

/// A liar can fill its blocks itself, or hold a payer far below its rate.
#[test]
fn load_is_an_excuse_for_ten_seconds_only() {
    for (payers, served) in [(200, 64), (1, 10)] {
        assert!(turn_away(payers, served, 12).session.counters().hedges >= 20);
    }
}

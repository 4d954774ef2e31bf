//! G4: peers notice a validator that is heard and signs nothing, and a leader cannot make an honest one look so.

use crate::stage::Shard;
use protocol::Seat;
use protocol::wire::{ConsensusMessage, PeerMessage};
use std::time::Duration;

/// Seat 0 leads. Returns whom each of the other followers takes for mute, once such messages have been lost for 20 s.
fn taken_for_mute(is_lost: fn(usize, usize, &ConsensusMessage) -> bool) -> [Vec<usize>; 5] {
    let mut shard = Shard::honest();
    shard.set_network(move |from, to, message| !matches!(message, PeerMessage::Consensus(it) if is_lost(from, to, it)));
    shard.wait(Duration::from_secs(20));
    assert_eq!(shard.status(1).leadership.leader, Seat::new(0));
    [1, 2, 3, 5, 6].map(|seat| {
        let peers = shard.validator(seat).replica().peers();
        Seat::all().filter(|&it| peers.mute_for(it).is_some()).map(Seat::index).collect()
    })
}

#[test]
fn a_validator_whose_ballots_never_leave_is_taken_for_mute() {
    let named = taken_for_mute(|from, _, it| from == 4 && matches!(it, ConsensusMessage::SignedStatement(_)));
    assert_eq!(named, [[4]; 5]);
}

#[test]
fn one_whose_ballots_the_leader_ignores_is_not() {
    let named =
        taken_for_mute(|from, to, it| (from, to) == (4, 0) && matches!(it, ConsensusMessage::SignedStatement(_)));
    assert_eq!(named, [[0; 0]; 5]);
}

#[test]
fn nor_is_one_to_which_the_leader_sends_nothing() {
    assert_eq!(taken_for_mute(|from, to, _| (from, to) == (0, 4)), [[0; 0]; 5]);
}

//! L1: ballots that skip the leader, and what becomes of a fare when they do not arrive.

use crate::stage::{Shard, own_transfer};
use protocol::wire::{ConsensusMessage, PeerMessage, Reply, Request};
use protocol::{Kind, SEATS};
use ridgeline_validator::{ClientId, Input};
use std::time::Duration;

/// Messages take 10 ms, and the validators have measured that.
fn far_shard() -> Shard {
    let mut shard = Shard::honest();
    shard.tamper(|_, _, _| Some(Duration::from_millis(10)));
    while shard.validator(0).replica().rounds().round_trip < Duration::from_millis(20) {
        shard.wait(Duration::from_secs(1));
    }
    shard
}

fn subscribe(shard: &mut Shard, client: ClientId) {
    (0..SEATS).for_each(|seat| _ = shard.flood(seat, [Input::Request(client, Request::Subscribe { name: 7 })]));
}

fn votes_for(shard: &Shard, client: ClientId) -> usize {
    let is_vote = |reply: &Reply| matches!(reply, Reply::Ballot(it) if it.statement.kind == Kind::Vote);
    shard.meddling.replies.iter().filter(|(to, reply)| *to == client && is_vote(reply)).count()
}

#[test]
fn only_a_subscriber_of_the_payers_access_key_gets_votes_and_the_whole_receipt_follows_either_way() {
    let (mut shard, gate, stranger) = (far_shard(), ClientId(0), ClientId(u64::MAX));
    subscribe(&mut shard, stranger);
    shard.submit(&own_transfer(0), [0]);
    shard.wait(Duration::from_millis(200));
    assert_eq!((votes_for(&shard, gate), shard.settlements.len()), (0, 1));

    subscribe(&mut shard, gate);
    shard.submit(&own_transfer(1), [0]);
    shard.wait(Duration::from_millis(200));
    assert_eq!((votes_for(&shard, gate), votes_for(&shard, stranger), shard.settlements.len()), (SEATS, 0, 2));
}

#[test]
fn followers_that_cannot_hear_each_others_votes_get_the_lock_from_their_leader() {
    let mut shard = far_shard();
    [5, 6].into_iter().for_each(|seat| shard.kill(seat));
    shard.set_network(|from, to, message| {
        from == 0 || to == 0 || !matches!(message, PeerMessage::Consensus(ConsensusMessage::SignedStatement(_)))
    });
    for number in 0..100 {
        shard.submit(&own_transfer(number), [0]);
        shard.wait(Duration::from_millis(10));
    }
    shard.wait(Duration::from_millis(100));
    assert_eq!((shard.settlements.len(), shard.status(1).view_changes), (100, 0));
}

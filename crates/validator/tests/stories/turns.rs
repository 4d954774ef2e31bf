//! Turns that are cut short may keep nobody waiting.

use crate::stage::{Shard, own_transfer};
use protocol::wire::{ConsensusMessage, PeerMessage, Reply, Request};
use ridgeline_validator::{ClientId, Core, Input, Output};
use std::time::Duration;

fn shard_with_a_paid_fare() -> Shard {
    let mut shard = Shard::honest();
    shard.submit(&own_transfer(0), [0]);
    shard.wait(Duration::from_millis(300));
    shard
}

#[test]
fn a_turn_that_only_brings_fares_answers_a_resend_and_makes_a_block_that_is_due() {
    let mut shard = shard_with_a_paid_fare();
    let (mut leader, now) = (shard.swap(0, None).unwrap(), shard.now());
    let mut pay = |number| {
        leader.handle(Input::Request(ClientId(0), Request::Pay(own_transfer(number))), now);
        leader.poll(now)
    };

    assert!(matches!(pay(0)[..], [Output::Reply(_, Reply::Settled { .. })]));
    assert!(
        pay(1).iter().any(|it| matches!(it, Output::Send(_, PeerMessage::Consensus(ConsensusMessage::Proposal(_)))))
    );
}

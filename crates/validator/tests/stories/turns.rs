//! Turns that are cut short, and messages that wait to share a packet. Neither may keep anyone waiting for long.

use crate::stage::{Shard, key, own_transfer};
use protocol::wire::{ConsensusMessage, PeerMessage, Relay, Reply, Request};
use protocol::{Epoch, ShardId};
use ridgeline_validator::{ClientId, Core, Input, Output, Validator};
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

/// A follower that has just had a proposal and a request for an attestation, and the write for which its vote waits.
fn follower_with_a_vote_to_sync(shard: &mut Shard) -> (Validator, Input) {
    let mut follower = shard.swap(2, None).unwrap();
    let attestation = follower.chain().slice(ShardId::GOVERNANCE, 0, Epoch(0)).unwrap().source.attestation();
    shard.meddling.sent.clear();
    shard.submit(&own_transfer(1), [0]);
    let mut sent = shard.meddling.sent.iter().map(|(.., message)| message.clone());
    let proposal = sent.find(|it| matches!(it, PeerMessage::Consensus(ConsensusMessage::Proposal(_)))).unwrap();
    for message in [proposal, PeerMessage::Relay(Relay::WantAttested(attestation))] {
        follower.handle(Input::Message(key(0), message), shard.now());
    }
    let outputs = follower.poll(shard.now());
    let [Output::Write(write, _)] = outputs[..] else { panic!("{outputs:?}") };
    (follower, Input::Synced(write))
}

fn is_attestation(output: &Output) -> bool {
    matches!(output, Output::Send(_, PeerMessage::Relay(Relay::Attested(..))))
}

#[test]
fn an_attestation_leaves_with_the_vote() {
    let mut shard = shard_with_a_paid_fare();
    let (mut follower, synced) = follower_with_a_vote_to_sync(&mut shard);

    follower.handle(synced, shard.now());

    let outputs = follower.poll(shard.now());
    let [Output::Send(_, PeerMessage::Consensus(ConsensusMessage::SignedStatement(_))), second] = &outputs[..] else {
        panic!("{outputs:?}")
    };
    assert!(is_attestation(second));
}

#[test]
fn an_attestation_waits_only_one_turn_for_a_disk_that_is_stuck() {
    let mut shard = shard_with_a_paid_fare();
    let (mut follower, _) = follower_with_a_vote_to_sync(&mut shard);

    shard.sleep(follower.deadline().since(shard.now().moment));

    assert!(follower.poll(shard.now()).iter().any(is_attestation));
}

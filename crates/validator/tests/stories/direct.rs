//! L1: ballots that skip the leader, and what becomes of a fare when they do not arrive.

use crate::stage::{Shard, key, own_transfer};
use protocol::wire::{ConsensusMessage, MAX_SUBSCRIBERS, NO_NAME, PeerMessage, Reply, Request};
use protocol::{Kind, SEATS, SignedTransfer};
use ridgeline_validator::{ClientId, Input};
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

/// Messages take 10 ms, and the validators have measured that.
fn far_shard() -> Shard {
    let mut shard = Shard::honest();
    shard.tamper(|_, _, _| Some(Duration::from_millis(10)));
    while shard.validator(0).replica().peers().least_round_trip() < Duration::from_millis(20) {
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

    (0..SEATS).for_each(|seat| _ = shard.flood(seat, [Input::Request(gate, Request::Subscribe { name: NO_NAME })]));
    shard.submit(&own_transfer(2), [0]);
    shard.wait(Duration::from_millis(200));
    assert_eq!((votes_for(&shard, gate), shard.settlements.len()), (SEATS, 3));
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

#[test]
fn a_leader_cannot_have_its_followers_flood_a_client() {
    let (mut shard, gate, proposal) = (far_shard(), ClientId(0), Rc::new(RefCell::new(None)));
    let seen = proposal.clone();
    shard.tamper(move |_, to, message| {
        match message {
            PeerMessage::Consensus(ConsensusMessage::Audience(audience)) => {
                audience.clients = audience.clients.repeat(MAX_SUBSCRIBERS);
            }
            PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if to == 1 && !it.block.body.entries.is_empty() => {
                seen.replace(Some(message.clone()));
            }
            _ => {}
        }
        Some(Duration::from_millis(10))
    });
    subscribe(&mut shard, gate);
    shard.submit(&own_transfer(0), [0]);
    shard.wait_until("all have voted", |shard| votes_for(shard, gate) >= SEATS);
    assert_eq!(votes_for(&shard, gate), SEATS, "by naming it many times");

    let again = proposal.take().unwrap();
    shard.flood(1, (0..100).map(|_| Input::Message(key(0), again.clone())));
    shard.wait(Duration::from_millis(200));
    assert_eq!(votes_for(&shard, gate), SEATS, "by proposing many times");
}

#[test]
fn a_client_cannot_multiply_ballots_by_giving_its_connections_one_name() {
    let (mut shard, connections) = (far_shard(), (0..64).map(ClientId));
    connections.clone().for_each(|client| subscribe(&mut shard, client));
    shard.submit(&own_transfer(0), [0]);
    shard.wait(Duration::from_millis(200));
    assert_eq!(connections.map(|client| votes_for(&shard, client)).sum::<usize>(), 2 * SEATS);
}

/// M5: both show the payer's balance.
#[test]
fn a_forged_copy_that_comes_first_earns_neither_proofs_nor_a_receipt() {
    let (mut shard, gate, forger) = (far_shard(), ClientId(0), ClientId(u64::MAX));
    shard.flood(0, [Input::Connected(forger, protocol::fixtures::access_key().public())]);
    subscribe(&mut shard, forger);
    let (genuine, mut forged) = (own_transfer(0), own_transfer(0));
    forged.signature.0[7] ^= 1;
    shard.flood(0, [Input::Request(forger, Request::Pay(forged)), Input::Request(gate, Request::Pay(genuine))]);
    shard.wait(Duration::from_millis(200));
    let is_proof = |reply: &Reply| matches!(reply, Reply::Proposed { .. } | Reply::Settled { .. });
    let shown: Vec<_> = shard.meddling.replies.iter().filter(|(_, it)| is_proof(it)).map(|(to, _)| *to).collect();
    assert_eq!(shown, [gate]);
}

#[test]
fn a_follower_gives_the_receipt_for_a_copy_that_it_has_not_checked_only_if_it_is_the_one_in_the_block() {
    let mut forged = own_transfer(0);
    forged.signature.0[7] ^= 1;
    assert_eq!([own_transfer(0), forged].map(receipts_for_a_copy_that_comes_with_finality), [1, 0]);
}

fn receipts_for_a_copy_that_comes_with_finality(copy: SignedTransfer) -> usize {
    let (mut shard, client, certificate) = (Shard::honest(), ClientId(u64::MAX), Rc::new(RefCell::new(None)));
    shard.flood(1, [Input::Connected(client, protocol::fixtures::access_key().public())]);
    let kept = certificate.clone();
    shard.tamper(move |_, to, message| match message {
        PeerMessage::Consensus(ConsensusMessage::Certificate(it)) if to == 1 && it.is_final() => {
            kept.replace(Some(message.clone()));
            None
        }
        _ => Some(Duration::ZERO),
    });
    shard.submit(&own_transfer(0), [0]);
    shard.wait_until("it is paid", |shard| shard.settlements.len() == 1);
    shard.wait_until("that is told", |shard| shard.status(2).final_height == shard.status(0).final_height);
    assert!(shard.status(1).final_height < shard.status(0).final_height);

    shard.flood(1, [Input::Request(client, Request::Pay(copy)), Input::Message(key(0), certificate.take().unwrap())]);
    assert_eq!(shard.status(1).final_height, shard.status(0).final_height);
    shard.settlements.len() - 1
}

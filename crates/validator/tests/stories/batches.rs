//! M6: a certificate that shares the batch of a proposal is judged as strictly as one that comes alone, and so is the proposal.

use crate::stage::{Shard, key, own_transfer};
use protocol::wire::{ConsensusMessage, PeerMessage, Proposal};
use protocol::{Certificate, SEATS, fixtures};
use ridgeline_validator::Input;
use std::time::Duration;

/// A follower gets a block's certificate and the next proposal in one turn. Says whether it has finalized the one and voted
/// for the other; and how many signatures it checked, in all and in its largest batch.
fn hear_both(spoil: fn(&mut Certificate, &mut Proposal)) -> ([bool; 2], [usize; 2]) {
    let mut shard = Shard::with_liars(&[0, 1], Default::default());
    shard.wait(Duration::from_millis(10));
    let first = shard.propose(0, &shard.origin(), [own_transfer(0)], [2]);
    let second = shard.propose(0, &first, [own_transfer(1)], []);
    let mut proposal = shard.offer_raw(0, protocol::Block::clone(second.block().unwrap()), []);
    let mut certificate = fixtures::finalize(&first.block().unwrap().header).certificate;
    spoil(&mut certificate, &mut proposal);
    shard.largest_batch(2);

    let messages = [ConsensusMessage::Certificate(certificate), ConsensusMessage::Proposal(proposal)];
    let checked = shard.flood(2, messages.map(|it| Input::Message(key(0), PeerMessage::Consensus(it))));

    let follower = shard.validator(2);
    let taken = [follower.chain().tip().id() == first.id(), follower.replica().voting().head() == second.id()];
    (taken, [checked, shard.largest_batch(2)])
}

#[test]
fn a_certificate_a_fare_and_the_leaders_signature_are_one_batch() {
    assert_eq!(hear_both(|_, _| {}), ([true, true], [SEATS + 2; 2]));
}

#[test]
fn a_forged_certificate_gains_nothing_from_a_true_proposal() {
    assert_eq!(hear_both(|certificate, _| certificate.signatures[6].1.0[40] ^= 1).0, [false, true]);
}

#[test]
fn a_forged_proposal_gains_nothing_from_a_true_certificate() {
    assert_eq!(hear_both(|_, proposal| proposal.ballot.signature.0[40] ^= 1).0, [true, false]);
}

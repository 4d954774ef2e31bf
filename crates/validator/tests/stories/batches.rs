//! M6: a certificate that shares the batch of a proposal is judged as strictly as one that comes alone, and so is the proposal.

use crate::stage::{Shard, key, own_transfer};
use protocol::wire::{ConsensusMessage, PeerMessage, Proposal};
use protocol::{Certificate, QUORUM, SEATS, fixtures};
use ridgeline_validator::{Config, Input};
use std::time::Duration;

fn from_leader(message: ConsensusMessage) -> Input {
    Input::Message(key(0), PeerMessage::Consensus(message))
}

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
    let checked = shard.flood(2, messages.map(from_leader));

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

#[test]
fn a_lock_shares_the_next_proposals_batch_and_a_forged_one_gains_nothing_by_it() {
    for is_forged in [false, true] {
        let mut shard = Shard::with_liars(&[0, 1], Default::default());
        shard.wait(Duration::from_millis(10));
        let first = shard.propose(0, &shard.origin(), [own_transfer(0)], [2]);
        let second = shard.propose(0, &first, [own_transfer(1)], []);
        let proposal = shard.offer_raw(0, protocol::Block::clone(second.block().unwrap()), []);
        let mut lock = fixtures::finalize(&first.block().unwrap().header).certificate;
        lock.signatures.truncate(QUORUM);
        lock.signatures[4].1.0[40] ^= u8::from(is_forged);
        shard.largest_batch(2);

        shard.flood(2, [ConsensusMessage::Certificate(lock), ConsensusMessage::Proposal(proposal)].map(from_leader));

        assert_eq!(shard.largest_batch(2), QUORUM + 2);
        let voting = shard.validator(2).replica().voting();
        assert_eq!(
            (voting.lock().is_some_and(|it| it.block() == first.id()), voting.head()),
            (!is_forged, second.id())
        );
    }
}

/// M8: each block takes 0.3 s of the rate, and a follower votes while it is at most 1 s ahead.
#[test]
fn a_block_that_comes_with_a_certificate_counts_against_the_rate() {
    let mut shard = Shard::with_liars(&[0, 1], Config { shard_rate: 100, ..Config::default() });
    shard.wait(Duration::from_millis(10));
    let fares = |nth: u64| (30 * nth..30 * (nth + 1)).map(own_transfer);
    let mut head = shard.propose(0, &shard.origin(), fares(0), [2]);

    for nth in 1..8 {
        let certificate = fixtures::finalize(&head.block().unwrap().header).certificate;
        head = shard.propose(0, &head, fares(nth), []);
        let proposal = shard.offer_raw(0, protocol::Block::clone(head.block().unwrap()), []);
        let messages = [ConsensusMessage::Certificate(certificate), ConsensusMessage::Proposal(proposal)];
        shard.flood(2, messages.map(from_leader));

        assert_eq!(shard.validator(2).replica().voting().head() == head.id(), nth < 4, "block {nth}");
    }
}

/// A leader's certificates are not rationed, and each is a thousandth of the size of a full block.
#[test]
fn forged_certificates_do_not_have_a_block_checked_again_and_again() {
    let checked = |fares| {
        let mut shard = Shard::with_liars(&[0, 1], Config::default());
        shard.wait(Duration::from_millis(10));
        let block = shard.propose(0, &shard.origin(), (0..fares).map(own_transfer), []);
        let proposal = shard.offer_raw(0, protocol::Block::clone(block.block().unwrap()), []);
        let mut forged = fixtures::finalize(&proposal.block.header).certificate;
        forged.signatures[6].1.0[40] ^= 1;
        let messages = [vec![ConsensusMessage::Proposal(proposal)], vec![ConsensusMessage::Certificate(forged); 20]];
        let checked = shard.flood(2, messages.into_iter().flatten().map(from_leader));
        assert_eq!(shard.validator(2).replica().voting().head(), block.id());
        checked
    };
    assert_eq!(checked(101) - checked(1), 2 * 100, "each fare is in the batch that failed, and in the vote's");
}

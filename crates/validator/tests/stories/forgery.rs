//! S1, L3: every validator checks every signature before it votes, and a forgery is proof against its leader.

use crate::stage::{HONEST, NOBODY, OPENING_BALANCE, SHARD, Shard, fare, key};
use consensus::Note;
use protocol::Kind::{Open, Vote};
use protocol::wire::{ConsensusMessage, PeerMessage, Proposal};
use protocol::{
    Amount, BlockId, Epoch, Equivocation, Hash, Height, MAX_BLOCK_BYTES, Seat, SignedTransfer, Statement, View, codec,
    fixtures,
};
use ridgeline_validator::Input;
use std::sync::Arc;
use std::time::Duration;

/// Wallet 1's money, under wallet 0's signature.
fn theft() -> SignedTransfer {
    fare(1, 900).transfer.sign(&fixtures::wallet(0))
}

fn assert_nothing_stolen(shard: &Shard) {
    shard.assert_one_history();
    for seat in HONEST {
        assert_eq!(shard.validator(seat).chain().balance(&fixtures::address(1)), Some(Amount(OPENING_BALANCE)));
    }
}

/// One for each honest validator that has convicted somebody.
fn convictions(shard: &Shard) -> Vec<Seat> {
    let convicted = |note: &Note| if let Note::CaughtForging(seat, _) = note { Some(*seat) } else { None };
    shard.notes.iter().filter_map(convicted).collect()
}

fn accusation(accuser: usize, proposal: Proposal) -> Input {
    Input::Message(key(accuser), PeerMessage::Consensus(ConsensusMessage::Forgery(proposal)))
}

#[test]
fn a_forgery_gets_no_honest_vote_wherever_it_is_put() {
    for place in 0..9 {
        let mut shard = Shard::with_two_liars();
        let mut fares: Vec<_> = (1..=8).map(|amount| fare(2, amount)).collect();
        fares.insert(place, theft());
        let forged = shard.propose(0, &shard.origin(), fares, HONEST);
        let child = shard.propose(0, &forged, [fare(3, 10)], HONEST);

        assert_eq!([&forged, &child].map(|block| shard.signers(Vote, 0, block)), [NOBODY; 2]);
        shard.heal();
        assert_nothing_stolen(&shard);
    }
}

#[test]
fn a_new_view_keeps_what_was_final_below_a_forgery_and_liars_cannot_make_it_start_on_the_forgery() {
    let mut shard = Shard::with_two_liars();
    let fast = shard.propose(0, &shard.origin(), [fare(0, 600)], HONEST);
    let forged = shard.propose(0, &fast, [theft()], HONEST);

    shard.skip_to_view(2);
    shard.heal_after_reporting(shard.forged_reports(2, None, &[&fast, &forged]));

    assert!(shard.is_final(&fast));
    assert_eq!(shard.status(2).leadership.view.0, 2, "an honest leader can open the view");
    assert_nothing_stolen(&shard);
}

/// Beyond every promise: three reports are enough to choose a start (S5).
#[test]
fn even_three_liars_cannot_have_a_view_opened_on_a_forgery() {
    for (transfer, openers) in [(fare(1, 900), &HONEST[1..]), (theft(), &[])] {
        let mut shard = Shard::with_two_liars();
        shard.take_over(2);
        let block = shard.block(0, &shard.origin(), [transfer]);
        shard.bring_to_view(1, &HONEST[1..]);
        let [first, second] = shard.forged_reports(1, None, &[&block]);
        let third = shard.sign_report(2, first.claim.clone(), None);
        let [fourth, fifth] = [3, 4].map(|seat| shard.report(seat, 1).unwrap());

        shard.new_view([first, second, third, fourth, fifth], 3..7);

        assert_eq!(shard.signers(Open, 1, &block), openers);
    }
}

#[test]
fn a_forgery_that_one_follower_sees_convicts_its_leader_everywhere() {
    let mut shard = Shard::with_two_liars();
    let parent = shard.propose(0, &shard.origin(), [fare(0, 600)], [2]);
    shard.set_network(|_, _, _| true);

    shard.propose(0, &parent, [theft()], [2]);

    assert_eq!(convictions(&shard), [Seat::new(0); 5]);
    assert_eq!(shard.status(3).leadership.view.0, 1, "no time has passed, so this was no timeout");
}

/// A follower looks for a forgery in every block that it refuses. Finding none must not use up its one accusation.
#[test]
fn a_leader_cannot_buy_impunity_with_a_bad_block_that_holds_no_forgery() {
    let mut shard = Shard::with_two_liars();
    let mut spoiled = protocol::Block::clone(shard.block(0, &shard.origin(), []).block().unwrap());
    spoiled.header.state = Hash::ZERO;
    shard.offer_raw(0, spoiled, HONEST);
    assert_eq!(convictions(&shard), []);

    shard.skip_to_view(7);
    shard.new_view(shard.five_reports(shard.forged_reports(7, None, &[]), [2, 3, 4]), HONEST);
    shard.try_to_build_on(7, &shard.origin(), theft());

    assert_eq!(convictions(&shard), [Seat::new(0); 5]);
}

/// Health reports take their evidence from the replica only four times a second, and an epoch can end sooner than that.
#[test]
fn ending_the_epoch_wipes_out_no_evidence() {
    let mut shard = Shard::with_two_liars();
    shard.propose(0, &shard.origin(), [theft()], HONEST);
    shard.end_epoch(0, &shard.origin());

    for replica in HONEST.map(|seat| shard.validator(seat).replica()) {
        assert_eq!(replica.committee().epoch, Epoch(1));
        assert_eq!(replica.forgers().collect::<Vec<_>>(), [Seat::new(0)]);
        assert_eq!(replica.equivocations().count(), 1);
    }
}

#[test]
fn a_block_with_a_swollen_header_is_not_passed_on_as_proof() {
    let mut shard = Shard::with_two_liars();
    let mut swollen = protocol::Block::clone(shard.block(0, &shard.origin(), [theft()]).block().unwrap());
    swollen.header.dependencies = vec![(SHARD, Height(0)); 1 << 20];
    let proposal = shard.offer_raw(0, swollen, [2]);
    shard.flood(3, [accusation(1, proposal)]);

    assert!(shard.meddling.sent.iter().all(|(_, _, message)| codec::encoded_len(message) < MAX_BLOCK_BYTES));
}

#[test]
fn an_honest_leader_cannot_be_framed_and_false_accusations_are_heard_once() {
    let mut shard = Shard::honest();
    shard.submit(&fare(0, 10), [0]);
    let genuine = shard.meddling.sent.iter().rev().find_map(|(_, _, message)| match message {
        PeerMessage::Consensus(ConsensusMessage::Proposal(proposal)) => Some(proposal.clone()),
        _ => None,
    });
    let genuine = genuine.expect("the fare was proposed");

    let mut other_body = genuine.clone();
    Arc::make_mut(&mut other_body.block).body.entries = vec![protocol::Entry::Transfer(theft())];
    let mut other_header = other_body.clone();
    Arc::make_mut(&mut other_header.block).header.body = other_body.block.body.hash();
    let mut other_ballot = other_header.clone();
    other_ballot.ballot.statement.block = other_header.block.header.id();
    for (accuser, proposal) in (3..).zip([genuine.clone(), other_body, other_header, other_ballot]) {
        shard.flood(2, [accusation(accuser, proposal)]);
    }

    assert_eq!(convictions(&shard), []);
    assert_eq!(shard.flood(2, [accusation(3, genuine)]), 0);
}

#[test]
fn a_leader_that_forges_again_in_its_next_turn_is_given_up_at_once_again() {
    let mut shard = Shard::with_two_liars();
    shard.propose(0, &shard.origin(), [theft()], HONEST);
    shard.skip_to_view(7);
    shard.new_view(shard.five_reports(shard.forged_reports(7, None, &[]), [2, 3, 4]), HONEST);
    shard.try_to_build_on(7, &shard.origin(), theft());

    assert_eq!(convictions(&shard), [Seat::new(0); 10]);
}

/// They lied two at a time, and governance has replaced none of them. The proofs are shown again and again.
#[test]
fn validators_that_once_lied_lead_again_when_nobody_else_can() {
    let mut shard = Shard::honest();
    let committee = shard.validator(0).replica().committee().clone();
    let proof_against = |seat: usize| {
        let ballots = [Hash::ZERO, Hash([1; 32])].map(|hash| {
            let block = BlockId { height: Height(1), hash };
            let statement = Statement { kind: Vote, epoch: Epoch(0), view: View(0), block };
            statement.sign(&committee.scope, &fixtures::validator_key(SHARD, Seat::new(seat)))
        });
        let proof = Equivocation { seat: Seat::new(seat), ballots };
        Input::Message(key(0), PeerMessage::Consensus(ConsensusMessage::Equivocation(proof)))
    };
    shard.flood(1, (1..7).map(proof_against));
    assert_eq!(shard.validator(3).replica().equivocations().count(), 6);

    shard.kill(0);
    for _ in 0..30 {
        shard.submit(&fare(0, 10), 1..7);
        shard.wait(Duration::from_millis(100));
        shard.flood(1, (1..7).map(proof_against));
    }
    assert_eq!(shard.status(3).leadership.view, View(8), "each lost one turn, and seat 0 is dead");
    assert_eq!(shard.validator(3).chain().balance(&fixtures::address(0)), Some(Amount(OPENING_BALANCE - 10)));
}

#[test]
fn a_second_forgery_that_one_follower_sees_costs_its_leader_that_turn_too() {
    let mut shard = Shard::with_two_liars();
    let is_accusation = |message: &PeerMessage| matches!(message, PeerMessage::Consensus(ConsensusMessage::Forgery(_)));
    shard.set_network(move |_, _, message| is_accusation(message));
    shard.propose(0, &shard.origin(), [theft()], HONEST);
    let first = shard.meddling.sent.iter().find(|(_, _, message)| is_accusation(message)).unwrap().2.clone();
    shard.separate();
    shard.skip_to_view(7);
    // A late copy of the first accusation must not use up that follower's next.
    (3..7).for_each(|seat| _ = shard.flood(seat, [Input::Message(key(2), first.clone())]));
    shard.new_view(shard.five_reports(shard.forged_reports(7, None, &[]), [2, 3, 4]), HONEST);
    shard.show(Open, 7, &shard.origin(), HONEST);
    shard.set_network(move |_, _, message| is_accusation(message));

    shard.propose(7, &shard.origin(), [theft()], [2]);

    assert_eq!(convictions(&shard), [Seat::new(0); 10]);
}

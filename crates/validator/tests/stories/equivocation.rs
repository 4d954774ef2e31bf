//! A leader that tells different followers different things.

use crate::stage::{Block, HONEST, NOBODY, OPENING_BALANCE, Shard, fare};
use consensus::Note;
use protocol::Kind::{Commit, Vote};
use protocol::{Amount, Outcome, WINDOW, fixtures};

/// A window's worth of blocks, in each of which the wallet spends `amount` or a little more.
fn fill_pipeline<const N: usize>(shard: &mut Shard, amount: u64, to: [usize; N]) -> Vec<Block> {
    let mut blocks = vec![shard.origin()];
    for step in 0..WINDOW as u64 {
        blocks.push(shard.propose(0, blocks.last().unwrap(), [fare(0, amount + step)], to));
    }
    blocks
}

#[test]
fn an_equivocating_leader_with_a_full_pipeline_is_caught_and_no_money_is_spent_twice() {
    let mut shard = Shard::with_two_liars();
    let paid = fill_pipeline(&mut shard, 120, [2, 3, 4]);
    let rival = fill_pipeline(&mut shard, 110, [5, 6]);
    let beyond_the_window = shard.propose(0, &paid[WINDOW], [fare(1, 10)], [2]);
    assert_eq!(shard.signers(Vote, 0, &beyond_the_window), NOBODY);
    shard.show(Vote, 0, &paid[WINDOW], [3, 4, 5]);
    assert!(shard.certificate(Commit, 0, &paid[WINDOW]).is_final(), "only a client sees this");

    shard.heal();
    shard.submit(&fare(0, 110), HONEST);
    shard.wait_until("the rival's first fare has an outcome", |shard| !shard.settlements.is_empty());

    shard.assert_one_history();
    assert!(shard.is_final(&paid[WINDOW]) && !shard.is_final(&rival[1]));
    assert!(shard.settlements.iter().all(|settlement| settlement.outcome == Outcome::Declined));
    let spent: u64 = (120..).take(WINDOW).sum();
    assert_eq!(shard.validator(6).chain().balance(&fixtures::address(0)), Some(Amount(OPENING_BALANCE - spent)));
    assert!(shard.notes.iter().any(|note| matches!(note, Note::Caught(proof) if proof.seat.index() == 0)));
}

#[test]
fn a_validator_whose_vote_lost_to_a_lock_votes_no_more_in_that_view() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let locked = shard.propose(0, &origin, [fare(0, 600)], [2, 3, 4]);
    shard.propose(0, &origin, [fare(0, 700)], [5]);

    shard.show(Vote, 0, &locked, HONEST);
    let child = shard.propose(0, &locked, [fare(1, 10)], HONEST);

    assert_eq!(shard.signers(Commit, 0, &locked), HONEST);
    assert_eq!(shard.signers(Vote, 0, &child), [2, 3, 4, 6]);
}

#[test]
fn a_lock_for_another_block_than_was_proposed_exposes_the_leader_at_once() {
    let mut shard = Shard::with_two_liars();
    let origin = shard.origin();
    let locked = shard.propose(0, &origin, [fare(0, 600)], [2, 3, 4, 6]);
    shard.propose(0, &origin, [fare(0, 700)], [5]);
    shard.set_network(|_, _, _| true);
    let caught = |shard: &Shard| shard.notes.iter().filter(|note| matches!(note, Note::Caught(_))).count();
    assert_eq!(caught(&shard), 0);

    shard.show(Vote, 0, &locked, HONEST);

    assert_eq!(caught(&shard), HONEST.len(), "no time has passed, so no heartbeat was due");
}

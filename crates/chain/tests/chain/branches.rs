//! Speculation above the final block.

use crate::network::*;
use protocol::fixtures::START;
use protocol::*;
use ridgeline_chain::{BadBlock, Executed};
use std::sync::Arc;

fn ids(blocks: &[Arc<Executed>]) -> Vec<BlockId> {
    blocks.iter().map(|executed| executed.id()).collect()
}

#[test]
fn finalizing_one_branch_abandons_its_rivals_and_undoes_them() {
    let mut a = open(A);
    let (root, lost_fare) = (a.tip().clone(), transfer((A, 0), (B, 0), 900, 0));
    let lost_1 = a.insert(a.child(&root, START, [signed(&lost_fare)]));
    let lost_2 = a.insert(a.child(&lost_1, START, []));
    let lost_3 = a.insert(a.child(&lost_2, START, []));
    let won_1 = a.insert(a.child(&root, START, [pay((A, 0), (A, 1), 50, 1)]));
    let won_2 = a.insert(a.child(&won_1, START, []));
    let pending = a.insert(a.child(&won_2, START, [signed(&lost_fare)]));
    assert_eq!((a.holds((A, 0)), a.backlog()), (OPENING, 0));

    let finalized = a.make_final(&won_2);
    assert_eq!(ids(&finalized.blocks), [won_1.id(), won_2.id()]);
    assert_eq!(ids(&finalized.abandoned), [lost_1.id(), lost_2.id(), lost_3.id()]);
    // R9: the backlog is the mark of the fare that won.
    assert_eq!((a.holds((A, 0)), a.backlog(), a.tip().counts(B).sent, a.recall(&lost_fare.id())), (950, 1, 0, None));
    assert!(a.get(&lost_3.id().hash).is_none() && a.get(&pending.id().hash).is_some());
    assert_eq!(a.final_hash(Height(1)), Some(won_1.id().hash));
    assert_eq!(a.execute(&lost_2, block(&lost_3), &Zip215).unwrap_err(), BadBlock::Detached);
    assert_eq!(a.execute(&won_1, block(&won_2), &Zip215).unwrap_err(), BadBlock::Detached);
    assert!(a.make_final(&won_1).blocks.is_empty());

    a.make_final(&pending);
    assert_eq!((a.holds((A, 0)), a.backlog(), a.tip().counts(B).sent), (50, 2, 1));
}

#[test]
fn a_block_that_is_inserted_twice_is_kept_once() {
    let mut a = open(A);
    let first = a.insert(a.child(a.tip(), START, []));
    assert!(Arc::ptr_eq(&first, &a.insert(a.child(a.tip(), START, []))));
}

#[test]
#[should_panic(expected = "the shard has forked")]
fn a_certificate_against_a_final_block_stops_the_process() {
    let mut a = open(A);
    let rival = a.child(a.tip(), seconds(1), []);
    a.commit([]);
    a.make_final(&rival);
}

#[test]
#[should_panic(expected = "no inserted blocks lead to it")]
fn a_certificate_above_a_rival_of_a_final_block_stops_the_process() {
    let mut a = open(A);
    let rival = a.child(a.tip(), seconds(1), []);
    let above = a.child(&rival, seconds(1), []);
    a.commit([]);
    a.adopt(above);
}

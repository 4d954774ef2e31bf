//! L4: final blocks are gone through without hashing the state after each.

use crate::network::*;
use protocol::*;
use ridgeline_chain::{BadBlock, Chain, Executed};
use std::sync::Arc;

/// Six blocks that pay at home, pay another shard, and take its credits in. Also the chain as it was after each.
fn history() -> Vec<Chain> {
    let (mut a, mut b) = (open(A), open(B));
    let step = |nonce| {
        b.commit([pay((B, 0), (A, 4), 7, nonce)]);
        a.commit([entry(&b.slice_for(&a)), pay((A, 0), (B, 1), 5, nonce), pay((A, 1), (A, 5), 3, nonce)]);
        a.clone()
    };
    (0..6).map(step).collect()
}

fn skim(chain: &mut Chain, blocks: impl IntoIterator<Item = Arc<Block>>) -> Vec<Arc<Executed>> {
    let next = |block: Arc<Block>| {
        let skimmed = chain.skim(chain.get(&block.header.parent).unwrap(), block).unwrap();
        chain.insert(skimmed)
    };
    blocks.into_iter().map(next).collect()
}

#[test]
fn whichever_skimmed_block_becomes_the_tip_proves_what_an_executed_one_does() {
    let (history, mut late, b) = (history(), open(A), open(B));
    let skimmed = skim(&mut late, history.iter().map(|chain| block(chain.tip())));

    for at in [1, 2, 5] {
        late.make_final(&skimmed[at]);

        assert_eq!(late.read(Some(&address((A, 4)))), history[at].read(Some(&address((A, 4)))));
        assert_eq!(late.slice_for(&b), history[at].slice_for(&b));
        assert_eq!(parts(&late), parts(&history[at]));
    }
}

#[test]
fn a_block_is_executed_in_full_on_a_skimmed_parent() {
    let (history, mut late) = (history(), open(A));
    let skimmed = skim(&mut late, history[..5].iter().map(|chain| block(chain.tip())));

    assert!(late.execute(&skimmed[4], block(history[5].tip()), &Zip215).is_ok());
}

#[test]
fn records_that_differ_from_the_headers_are_noticed_at_once() {
    let (first, late) = (history().remove(0), open(A));

    let stuffed = stuffed(first.tip(), [pay((A, 2), (A, 4), 1, 0)]);

    assert_eq!(late.skim(late.tip(), stuffed).unwrap_err(), BadBlock::Header("records"));
}

#[test]
#[should_panic(expected = "our state after it is another")]
fn a_state_that_differs_from_the_certified_one_stops_the_process() {
    let (first, mut late) = (history().remove(0), open(A));
    let mut wrong = Block::clone(&block(first.tip()));
    wrong.header.state = Hash([1; 32]);

    let skimmed = skim(&mut late, [Arc::new(wrong)]);
    late.make_final(&skimmed[0]);
}

/// R9: a shard whose fares stay at home is sent several a second.
#[test]
fn an_acknowledgement_from_governance_costs_no_hashing_of_the_state() {
    let (mut a, mut governance) = (open(A), open(ShardId::GOVERNANCE));
    a.commit([pay((A, 1), (A, 5), 3, 0)]);
    let mut late = a.clone();
    resume(&mut a, &mut governance);
    let mut wrong = Block::clone(&block(a.tip()));
    wrong.header.state = Hash([1; 32]);

    skim(&mut late, [Arc::new(wrong)]);

    assert!(!late.seal_held());
}

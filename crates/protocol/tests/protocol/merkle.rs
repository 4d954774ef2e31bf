//! X1: logs, frontiers and proofs, against the plain recursive definition of RFC 6962.

use proptest::prelude::*;
use ridgeline_protocol::merkle::{Frontier, Log, Proof};
use ridgeline_protocol::{Domain, Hash, codec};
use std::ops::Range;

pub fn leaves(run: Range<u64>) -> Vec<Hash> {
    run.map(|position| Hash::of(Domain::StreamEntry, &position)).collect()
}

fn defined_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::ZERO,
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Hash::node(&defined_root(left), &defined_root(right))
        }
    }
}

fn runs_within(span: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (span.start..=span.end).flat_map(move |start| (start..=span.end).map(move |end| start..end))
}

#[test]
fn logs_and_frontiers_have_the_defined_root() {
    for len in 0..=130 {
        let leaves = leaves(0..len);
        assert_eq!(Log::from_iter(leaves.clone()).root(), defined_root(&leaves));
        assert_eq!(Frontier::from_iter(leaves.clone()).root(), defined_root(&leaves));
    }
}

#[test]
fn every_kept_run_is_provable_at_every_earlier_length_however_the_log_came_to_forget() {
    const LEN: u64 = 21;
    for first in 0..=LEN {
        let mut pruned = Log::from_iter(leaves(0..LEN));
        pruned.forget_before(first);
        assert_eq!(pruned.forgotten(), Frontier::from_iter(leaves(0..first)));
        let mut restored = Log::from_frontier(&pruned.forgotten());
        leaves(first..LEN).into_iter().for_each(|leaf| restored.push(leaf));

        for len in first..=LEN {
            let root = defined_root(&leaves(0..len));
            for run in runs_within(first..len) {
                let proof = pruned.prove(run.clone(), len);
                assert_eq!(proof.verify(&leaves(run.clone()), &root), Ok(()));
                assert_eq!(restored.prove(run, len), proof);
            }
        }
    }
}

#[test]
fn a_proof_without_its_first_leaves_is_the_proof_of_the_rest() {
    for len in 0..24 {
        let log: Log = leaves(0..len).into_iter().collect();
        for run in runs_within(0..len) {
            let (proof, leaves) = (log.prove(run.clone(), len), leaves(run.clone()));
            for count in 0..=leaves.len() {
                assert_eq!(
                    proof.without_first(count, &leaves),
                    Some(log.prove(run.start + count as u64..run.end, len))
                );
            }
        }
    }
}

#[test]
fn a_proof_shows_no_other_leaves_and_no_other_place() {
    const LEN: u64 = 13;
    let log = Log::from_iter(leaves(0..LEN));
    for run in runs_within(0..LEN).filter(|run| !run.is_empty()) {
        let (proof, shown) = (log.prove(run.clone(), LEN), leaves(run.clone()));
        let refused = |proof: &Proof, shown: &[Hash]| assert!(proof.verify(shown, &log.root()).is_err(), "{run:?}");
        for other in runs_within(0..LEN + 1).filter(|other| *other != run && !other.is_empty()) {
            refused(&proof, &leaves(other));
        }
        for start in (0..=LEN).filter(|&start| start != run.start) {
            refused(&Proof { start, ..proof.clone() }, &shown);
        }
        for index in 0..=proof.outside.len() {
            let mut longer = proof.clone();
            longer.outside.insert(index, Hash::ZERO);
            refused(&longer, &shown);
            if index < proof.outside.len() {
                longer.outside.remove(index + 1);
                refused(&longer, &shown);
                longer.outside.remove(index);
                refused(&longer, &shown);
            }
        }
    }
}

#[test]
fn a_frontier_must_have_a_peak_for_each_bit_of_its_length() {
    let decodes = |len: u64, peaks| codec::decode::<Frontier>(&codec::encode(&(len, leaves(0..peaks)))).is_ok();
    assert!(decodes(5, 2) && decodes(0, 0));
    assert!(!decodes(5, 1) && !decodes(5, 3) && !decodes(u64::MAX, 64));
}

fn extreme() -> impl Strategy<Value = u64> {
    prop_oneof![0..20_u64, u64::MAX - 20..=u64::MAX, (1 << 63) - 5..(1_u64 << 63) + 5, any::<u64>()]
}

proptest! {
    #[test]
    fn appending_and_forgetting_in_any_order_lose_nothing_that_is_kept(
        steps in prop::collection::vec((0..90_u64, 0..90_u64, any::<bool>()), 1..12),
    ) {
        let mut log = Log::default();
        for (append, forget, restart) in steps {
            let before = log.kept();
            leaves(before.end..before.end + append).into_iter().for_each(|leaf| log.push(leaf));
            log.forget_before(before.start + forget);
            let kept = log.kept();
            prop_assert_eq!(&kept, &((before.start + forget).min(before.end + append)..before.end + append));
            if restart {
                let frontier = codec::decode(&codec::encode(&log.forgotten())).unwrap();
                let old = std::mem::replace(&mut log, Log::from_frontier(&frontier));
                kept.clone().for_each(|position| log.push(old.leaf(position).unwrap()));
            }

            let root = defined_root(&leaves(0..kept.end));
            prop_assert_eq!((log.root(), log.leaf(kept.end), log.leaf(kept.start.wrapping_sub(1))), (root, None, None));
            for position in kept.clone() {
                let run = position..position + 1;
                prop_assert_eq!(log.prove(run.clone(), kept.end).verify(&leaves(run), &root), Ok(()));
            }
        }
    }

    #[test]
    fn no_claimed_length_or_place_panics(len in extreme(), start in extreme(), shown in 0..4_u64, outside in 0..130_u64) {
        Proof { len, start, outside: leaves(0..outside) }.without_first(2, &leaves(0..shown));
        let proof = Proof { len, start, outside: leaves(0..outside) };
        prop_assert!(proof.verify(&leaves(0..shown), &Hash([1; 32])).is_err());
    }
}

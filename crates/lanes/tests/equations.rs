//! What a random forgery cannot show: that keys which are no points are refused for that reason, and that a forger cannot
//! steer the weights. The equations are made by hand, with scalars that no hash would give.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ridgeline_lanes::{Equation, Kind, MAX_BATCH, WeightedSum};
use std::collections::HashSet;

fn times_base(scalar: Scalar) -> [u8; 32] {
    EdwardsPoint::mul_base(&scalar).compress().0
}

fn true_equations(count: usize) -> Vec<Equation> {
    let equation = |number: u64| {
        let [secret, nonce, k] = [1, 2, 3].map(|part| Scalar::from(3 * number + part).invert());
        Equation { key: times_base(secret), r: times_base(nonce), s: nonce + k * secret, k }
    };
    (0..count as u64).map(equation).collect()
}

fn weights(equations: &[Equation]) -> Vec<Scalar> {
    WeightedSum::of(equations).scalars.iter().map(|&[weight, _]| weight).collect()
}

/// With k = 0 the key adds nothing to the sum, so only its decompression can refuse it.
#[test]
fn a_key_is_a_point_just_if_dalek_says_so() {
    let (mut rng, honest) = (fastrand::Rng::with_seed(215), true_equations(8));
    let near = |fill| (0..=255).map(move |low| std::array::from_fn(|at| if at == 0 { low } else { fill }));
    let keys = near(0).chain(near(0xff)).chain((0..200).map(|_| std::array::from_fn(|_| rng.u8(..))));
    let mut verifiers = Vec::from_iter(Kind::available().filter_map(Kind::verifier));
    for (nth, key) in keys.enumerate() {
        let (mut batch, at) = (honest.clone(), nth % honest.len());
        batch[at] = Equation { key, r: times_base(Scalar::ONE), s: Scalar::ONE, k: Scalar::ZERO };
        let is_point = CompressedEdwardsY(key).decompress().is_some();
        for lanes in &mut verifiers {
            assert_eq!(lanes.all_hold(&batch), is_point, "{key:?}");
            let each = Vec::from_iter((0..batch.len()).map(|place| is_point || place != at));
            assert_eq!(lanes.each_holds_for_regulars(&batch, 1, usize::MAX), Some(each), "{key:?}");
        }
    }
}

#[test]
fn errors_that_cancel_under_the_weights_of_a_true_batch_change_those_weights() {
    let honest = true_equations(2);
    let [first, second] = weights(&honest)[..] else { unreachable!() };
    let (mut by_s, mut by_k) = (honest.clone(), vec![honest[0]; 2]);
    (by_s[0].s, by_s[1].s) = (by_s[0].s + second, by_s[1].s - first);
    let [first, second] = weights(&by_k)[..] else { unreachable!() };
    (by_k[0].k, by_k[1].k) = (by_k[0].k + second, by_k[1].k - first);
    for (true_batch, forged) in [(honest.clone(), by_s), (vec![honest[0]; 2], by_k)] {
        assert_ne!(weights(&true_batch), weights(&forged));
        for mut lanes in Kind::available().filter_map(Kind::verifier) {
            assert!(lanes.all_hold(&true_batch) && !lanes.all_hold(&forged));
        }
    }
}

#[test]
fn the_weights_of_a_batch_all_differ_and_have_128_bits() {
    let weights = weights(&true_equations(1).repeat(MAX_BATCH));
    assert_eq!(weights.iter().collect::<HashSet<_>>().len(), MAX_BATCH);
    for bit in 1..128 {
        let set = weights.iter().filter(|weight| weight[bit / 8] >> (bit % 8) & 1 == 1).count();
        assert!((MAX_BATCH / 4..3 * MAX_BATCH / 4).contains(&set), "bit {bit} is set in {set}");
    }
}

#[test]
fn every_place_of_a_batch_counts_also_beyond_one_sum() {
    let honest = true_equations(MAX_BATCH + 3);
    for mut lanes in Kind::available().filter_map(Kind::verifier) {
        assert!(lanes.all_hold(&honest));
        for at in 0..honest.len() {
            let mut batch = honest.clone();
            batch[at].s += Scalar::ONE;
            assert!(!lanes.all_hold(&batch), "{at}");
        }
    }
}

//! What a random forgery cannot show: that keys which are no points are refused for that reason, and that a forger cannot
//! steer the weights. The equations are made by hand, with scalars that no hash would give.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use ridgeline_lanes::{Equation, Hint, Kind, Lanes, MAX_BATCH, weights};

fn times_base(scalar: Scalar) -> [u8; 32] {
    EdwardsPoint::mul_base(&scalar).compress().0
}

fn true_equations(count: usize) -> Vec<Equation> {
    let equation = |number: u64| {
        let [secret, nonce, k] = [1, 2, 3].map(|part| Scalar::from(3 * number + part).invert());
        Equation { key: times_base(secret), r: times_base(nonce), s: (nonce + k * secret).into(), k: k.into() }
    };
    (0..count as u64).map(equation).collect()
}

fn all_hold(lanes: &mut Box<dyn Lanes>, equations: &[Equation]) -> bool {
    lanes.all_hold(equations, &mut vec![Hint::default(); equations.len()])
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
        batch[at] = Equation { key, r: times_base(Scalar::ONE), s: Scalar::ONE.into(), k: Scalar::ZERO.into() };
        let is_point = CompressedEdwardsY(key).decompress().is_some();
        for lanes in &mut verifiers {
            assert_eq!(all_hold(lanes, &batch), is_point, "{key:?}");
            let each = Vec::from_iter((0..batch.len()).map(|place| is_point || place != at));
            assert_eq!(lanes.are_points(&Vec::from_iter(batch[..=at].iter().map(|it| it.key))), each[..=at]);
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
            assert!(all_hold(&mut lanes, &true_batch) && !all_hold(&mut lanes, &forged));
        }
    }
}

#[test]
fn equations_in_lanes_are_those_of_sha2_and_dalek() {
    let mut rng = fastrand::Rng::with_seed(512);
    for lanes in Kind::available().filter_map(Kind::verifier) {
        for count in (0..20).cycle().take(400) {
            let mut all = vec![([0; 32], [0; 32], [0; 64]); count];
            for (key, digest, signature) in &mut all {
                [&mut key[..], digest, signature].into_iter().for_each(|bytes| rng.fill(bytes));
                signature[63] %= 17;
            }
            let signed = Vec::from_iter(all.iter().map(|it| (&it.0, &it.1, &it.2)));
            assert_eq!(lanes.equations(&signed), signed.iter().copied().map(Equation::new).collect());
        }
    }
}

/// A third stay right.
fn falsified(right: &[Hint], rng: &mut fastrand::Rng) -> Vec<Hint> {
    let (mut hints, p) = (right.to_vec(), (BigUint::from(1_u8) << 255) - 19_u8);
    for hint in hints.as_flattened_mut() {
        let x = BigUint::from_bytes_le(hint);
        let wrong: [BigUint; 6] = [&p - &x, &p + &x, &p + &p - &x, &p + 19_u8 + &x, &x + 2_u8, BigUint::ZERO];
        let bytes = wrong.get(rng.usize(..9)).unwrap_or(&x).to_bytes_le();
        *hint = std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
    }
    hints
}

/// The likeliest cheat is the x of a point's negative, which is on the curve too, under a false equation that it would make true.
#[test]
fn no_hint_changes_a_verdict_and_wrong_ones_are_put_right() {
    let mut rng = fastrand::Rng::with_seed(19);
    for mut lanes in Kind::available().filter_map(Kind::verifier) {
        for count in (1..=20).cycle().take(300) {
            let (honest, mut right) = (true_equations(count), vec![Hint::default(); count]);
            assert!(lanes.all_hold(&honest, &mut right));
            let mut hints = falsified(&right, &mut rng);
            let (mut forged, at) = (honest.clone(), rng.usize(..count));
            (if rng.bool() { &mut forged[at].r } else { &mut forged[at].key })[31] ^= 0x80;
            assert!(!lanes.all_hold(&forged, &mut right.clone()) && !lanes.all_hold(&forged, &mut hints.clone()));
            assert!(lanes.all_hold(&honest, &mut hints));
            assert_eq!(hints, right);
        }
    }
}

/// A logarithm, and its point with any small-order part. Some have the other sign, or a y near p, and may be no point.
fn odd_point(rng: &mut fastrand::Rng) -> (Scalar, [u8; 32]) {
    let logarithm = if rng.bool() { Scalar::ZERO } else { odd_scalar(rng) };
    let mut bytes = (EdwardsPoint::mul_base(&logarithm) + EIGHT_TORSION[rng.usize(..8)]).compress().0;
    if rng.u8(..6) == 0 {
        bytes = [0xff; 32];
        bytes[0] = rng.u8(0xec..=0xf1);
    }
    bytes[31] ^= u8::from(rng.u8(..4) == 0) << 7;
    (logarithm, bytes)
}

fn odd_scalar(rng: &mut fastrand::Rng) -> Scalar {
    let any = Scalar::from_bytes_mod_order(std::array::from_fn(|_| [0, 0xff, rng.u8(..)][rng.usize(..3)]));
    *[Scalar::ZERO, Scalar::ONE, -Scalar::ONE].get(rng.usize(..12)).unwrap_or(&any)
}

fn holds_for_dalek(it: &Equation) -> bool {
    let [Some(key), Some(r)] = [it.key, it.r].map(|it| CompressedEdwardsY(it).decompress()) else { return false };
    (EdwardsPoint::vartime_double_scalar_mul_basepoint(&it.k.into(), &-key, &it.s.into()) - r).is_small_order()
}

/// Where x is zero, p is on the curve too, and has the other sign.
#[test]
fn odd_points_with_false_hints_get_daleks_verdict() {
    let rng = &mut fastrand::Rng::with_seed(25519);
    let mut verifiers = Vec::from_iter(Kind::available().filter_map(Kind::verifier));
    for count in (1..=40).cycle().take(200).chain([400]) {
        let equation = |_| {
            let ((secret, key), (nonce, r), k) = (odd_point(rng), odd_point(rng), odd_scalar(rng));
            Equation { key, r, s: (nonce + k * secret).into(), k: k.into() }
        };
        let (good, bad): (Vec<_>, Vec<_>) = (0..count).map(equation).partition(holds_for_dalek);
        for lanes in &mut verifiers {
            let mut right = vec![Hint::default(); good.len()];
            assert!(lanes.all_hold(&good, &mut right), "{good:?}");
            let mut hints = falsified(&right, rng);
            assert!(lanes.all_hold(&good, &mut hints) && hints == right, "{good:?}");
            for &forged in bad.iter().take(3) {
                // With the hints of its own points, as far as they exist.
                let (mut batch, mut hints, mut own) = (good.clone(), right.clone(), [Hint::default()]);
                assert!(!lanes.all_hold(&[forged], &mut own), "{forged:?}");
                let at = rng.usize(..=good.len());
                batch.insert(at, forged);
                hints.insert(at, own[0]);
                assert!(!lanes.all_hold(&batch, &mut falsified(&hints, rng)), "{at} of {batch:?}");
            }
        }
    }
}

#[test]
fn every_place_of_a_batch_counts_also_beyond_one_sum() {
    let honest = true_equations(MAX_BATCH + 3);
    for mut lanes in Kind::available().filter_map(Kind::verifier) {
        assert!(all_hold(&mut lanes, &honest));
        for at in 0..honest.len() {
            let mut batch = honest.clone();
            batch[at].s = batch[at].s + Scalar::ONE.into();
            assert!(!all_hold(&mut lanes, &batch), "{at}");
        }
    }
}

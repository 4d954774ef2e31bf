//! M6: our ZIP-215 gives the verdict of `ed25519-zebra` on every input, singly and in batches.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE, EIGHT_TORSION};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use proptest::prelude::*;
use ridgeline_protocol::*;
use sha2::{Digest, Sha512};

fn zebra(check: &Check) -> bool {
    let signature = ed25519_zebra::Signature::from_bytes(&check.signature.0);
    ed25519_zebra::VerificationKey::try_from(check.key.0)
        .and_then(|key| key.verify(&signature, &check.digest.0))
        .is_ok()
}

fn honest(number: u64) -> Check {
    let (key, digest) = (fixtures::wallet(number), Hash::of(Domain::Derived, &number));
    Check { key: key.public(), digest, signature: key.sign(&digest) }
}

fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature([r, s].concat().try_into().unwrap())
}

fn with_s(check: Check, change: impl FnOnce([u8; 32]) -> [u8; 32]) -> Check {
    let bytes = check.signature.0;
    Check { signature: signature(*bytes.first_chunk().unwrap(), change(*bytes.last_chunk().unwrap())), ..check }
}

/// The verdict, once zebra, the single check and a batch have all given the same.
#[track_caller]
fn verdict(check: Check) -> bool {
    let expected = zebra(&check);
    for verifier in fixtures::verifiers() {
        assert_eq!(verifier.all_valid(&[check]), expected, "singly: {check:?}");
        assert_eq!(verifier.all_valid(&[honest(1), check, honest(2)]), expected, "in a batch: {check:?}");
    }
    expected
}

/// Every encoding, with either sign, of a `y` that is not reduced.
pub fn unreduced_encodings() -> impl Iterator<Item = [u8; 32]> {
    (0xed..=0xff).flat_map(|low| {
        [0x7f, 0xff].map(|high| {
            std::array::from_fn(|i| match i {
                0 => low,
                31 => high,
                _ => 0xff,
            })
        })
    })
}

/// The 8 canonical and 6 other encodings of points of small order.
pub fn small_order_encodings() -> Vec<[u8; 32]> {
    let either_sign = EIGHT_TORSION.iter().flat_map(|point| {
        let mut flipped = point.compress().0;
        flipped[31] ^= 0x80;
        [point.compress().0, flipped]
    });
    let is_small =
        |bytes: &[u8; 32]| CompressedEdwardsY(*bytes).decompress().is_some_and(|point| point.is_small_order());
    let mut all: Vec<_> = either_sign.chain(unreduced_encodings()).filter(is_small).collect();
    all.sort_unstable();
    all.dedup();
    assert_eq!(all.len(), 14);
    all
}

#[test]
fn all_196_small_order_cases_of_zip_215_are_valid() {
    let encodings = small_order_encodings();
    let case = |key, r| Check { key: PublicKey(key), digest: Hash([7; 32]), signature: signature(r, [0; 32]) };
    let cases: Vec<_> = encodings.iter().flat_map(|&key| encodings.iter().map(move |&r| case(key, r))).collect();
    assert!(cases.iter().all(|&case| verdict(case)));
    assert!(fixtures::verifiers().iter().all(|verifier| verifier.all_valid(&cases)));
}

#[test]
fn unreduced_points_get_zebras_verdict() {
    for bytes in unreduced_encodings() {
        assert!(!verdict(Check { key: PublicKey(bytes), ..honest(0) }));
        verdict(Check { key: PublicKey(bytes), signature: signature(bytes, [0; 32]), ..honest(0) });
    }
}

/// A cofactorless verifier accepts only some of these, and its batches disagree with its single checks.
#[test]
fn torsion_in_the_key_or_the_commitment_is_ignored() {
    let (secret, nonce, digest) = (Scalar::from(0x5ec2e7_u64), Scalar::from(0xd1ce_u64), Hash([7; 32]));
    for (in_key, in_r) in EIGHT_TORSION.iter().flat_map(|a| EIGHT_TORSION.iter().map(move |r| (a, r))) {
        let (key, r) = ((BASE * secret + in_key).compress().0, (BASE * nonce + in_r).compress().0);
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, key, digest.0].concat()).into());
        assert!(verdict(Check {
            key: PublicKey(key),
            digest,
            signature: signature(r, (nonce + k * secret).to_bytes())
        }));
    }
}

#[test]
fn s_plus_the_group_order_is_refused() {
    let order_less_one = (-Scalar::ONE).to_bytes();
    let unreduced = with_s(honest(0), |s| {
        let mut carry = 1;
        std::array::from_fn(|i| {
            let sum = u16::from(s[i]) + u16::from(order_less_one[i]) + carry;
            carry = sum >> 8;
            sum as u8
        })
    });
    assert_eq!(with_s(unreduced, |s| Scalar::from_bytes_mod_order(s).to_bytes()), honest(0));
    assert!(!verdict(unreduced));
}

#[test]
fn errors_that_would_cancel_in_a_plain_sum_do_not() {
    let shifted = |check, by: Scalar| with_s(check, |s| (Scalar::from_bytes_mod_order(s) + by).to_bytes());
    for other in [0, 1] {
        let pair = [shifted(honest(0), Scalar::ONE), shifted(honest(other), -Scalar::ONE)];
        assert!(fixtures::verifiers().iter().all(|verifier| !verifier.all_valid(&pair)));
    }
}

#[test]
fn one_forgery_is_found_anywhere_in_a_very_large_batch() {
    let mut checks = vec![honest(0); 4097];
    assert!(Zip215.all_valid(&checks));
    for place in [0, 2047, 2048, 4096] {
        checks[place].digest = Hash::ZERO;
        assert!(!Zip215.all_valid(&checks), "at {place}");
        checks[place] = honest(0);
    }
}

/// Honest, or with small-order parts, or one of ZIP-215's odd cases.
fn valid(rng: &mut fastrand::Rng, odd: &[[u8; 32]]) -> Check {
    let digest = Hash(std::array::from_fn(|_| rng.u8(..)));
    let [(secret, key), (nonce, r)] = [(); 2].map(|()| {
        let log = Scalar::from_bytes_mod_order(std::array::from_fn(|_| rng.u8(..)));
        match rng.u8(..8) {
            0 => (Scalar::ZERO, odd[rng.usize(..odd.len())]),
            1 => (log, (EdwardsPoint::mul_base(&log) + EIGHT_TORSION[rng.usize(..8)]).compress().0),
            _ => (log, EdwardsPoint::mul_base(&log).compress().0),
        }
    });
    let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, key, digest.0].concat()).into());
    Check { key: PublicKey(key), digest, signature: signature(r, (nonce + k * secret).to_bytes()) }
}

#[test]
fn batches_of_every_size_get_zebras_verdict_with_any_one_check_spoilt() {
    let (rng, odd) = (&mut fastrand::Rng::with_seed(215), small_order_encodings());
    let mut refused = 0;
    for size in (1..=140).chain((1..=30).cycle().take(600)) {
        let mut batch = Vec::from_iter((0..size).map(|_| valid(rng, &odd)));
        assert!(fixtures::verifiers().iter().all(|verifier| verifier.all_valid(&batch)), "{batch:?}");
        let (at, byte, bit) = (rng.usize(..size), rng.usize(..32), 1 << rng.u8(..8));
        let check = &mut batch[at];
        match rng.u8(..8) {
            0 => check.key.0[byte] ^= bit,
            1 => check.key.0[31] ^= 0x80,
            2 => check.signature.0[byte] ^= bit,
            3 => check.signature.0[31] ^= 0x80,
            4 => check.signature.0[..32].copy_from_slice(&odd[rng.usize(..odd.len())]),
            5 => check.signature.0[32 + byte] ^= bit,
            _ => check.digest.0[byte] ^= bit,
        }
        let holds = zebra(check);
        assert!(fixtures::verifiers().iter().all(|it| it.all_valid(&batch) == holds), "{at} of {batch:?}");
        assert_eq!(Zip215.each_valid(&batch), Vec::from_iter((0..size).map(|place| holds || place != at)));
        refused += usize::from(!holds);
    }
    assert!(refused > 600, "{refused}");
}

#[test]
fn keys_that_sign_often_get_the_same_verdicts_once_they_have_tables() {
    let mut rng = fastrand::Rng::with_seed(7);
    for round in 0..400_u64 {
        let digest = Hash::of(Domain::Derived, &round);
        let sign = |key: SecretKey| Check { key: key.public(), digest, signature: key.sign(&digest) };
        let mut checks = Vec::from_iter((0..rng.u64(1..=7)).map(fixtures::wallet).map(sign));
        let forged = rng.usize(..2 * checks.len());
        checks.get_mut(forged).into_iter().for_each(|check| check.signature = honest(0).signature);
        assert_eq!(Zip215.all_valid(&checks), forged >= checks.len());
        assert_eq!(Zip215.each_valid(&checks), Vec::from_iter((0..checks.len()).map(|place| place != forged)));
    }
}

proptest! {
    #[test]
    fn we_sign_as_zebra_does(seed: [u8; 32], digest: [u8; 32]) {
        let (ours, theirs) = (SecretKey::from_seed(seed), ed25519_zebra::SigningKey::from(seed));
        let signature = ours.sign(&Hash(digest));
        prop_assert_eq!(signature.0, theirs.sign(&digest).to_bytes());
        let check = Check { key: ours.public(), digest: Hash(digest), signature };
        prop_assert!(verdict(check));
    }

    #[test]
    fn any_flipped_bit_is_refused(number: u64, bit in 0..128_usize * 8) {
        let Check { key, digest, signature } = honest(number);
        let mut bytes = codec::encode(&(key, digest, signature));
        bytes[bit / 8] ^= 1 << (bit % 8);
        let (key, digest, signature) = codec::decode(&bytes).unwrap();
        let check = Check { key, digest, signature };
        prop_assert!(!verdict(check));
    }

    #[test]
    fn random_bytes_are_refused(key: [u8; 32], r: [u8; 32], s: [u8; 32]) {
        let signature = signature(r, Scalar::from_bytes_mod_order(s).to_bytes());
        let check = Check { key: PublicKey(key), digest: Hash::ZERO, signature };
        prop_assert!(!verdict(check));
    }

    #[test]
    fn a_batch_names_exactly_its_forgeries(good in prop::collection::vec(prop::bool::weighted(0.8), 0..12)) {
        let check = |(number, &good): (u64, &bool)| if good { honest(number) } else { Check { digest: Hash::ZERO, ..honest(number) } };
        let checks: Vec<_> = (0..).zip(&good).map(check).collect();
        for verifier in fixtures::verifiers() {
            prop_assert_eq!(verifier.all_valid(&checks), !good.contains(&false));
            prop_assert_eq!(&verifier.each_valid(&checks), &good);
        }
    }
}

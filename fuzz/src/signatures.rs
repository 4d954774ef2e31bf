//! M6: validators with different processors run different verifiers, singly and in batches of every size. If two ever
//! disagreed on a signature, a block that is final for one would stop the other.

use crate::dice::Dice;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use protocol::{Check, Hash, Hint, Portable, PublicKey, Signature, Verifier, Zip215};
use sha2::{Digest, Sha512};

const MAX_BATCH: usize = 34;

/// A point with any small-order part, its logarithm without that part, and now and then an encoding that is not canonical.
fn point(dice: &mut Dice) -> (Scalar, [u8; 32]) {
    let logarithm = if dice.one_in(3) { Scalar::ZERO } else { Scalar::from_bytes_mod_order([dice.byte(); 32]) };
    let mut bytes = (EdwardsPoint::mul_base(&logarithm) + EIGHT_TORSION[dice.below(8)]).compress().0;
    match dice.below(8) {
        6 => bytes[31] ^= 0x80,
        7 => {
            bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (0xec + dice.below(20) as u8, [0x7f, 0xff][dice.below(2)]);
        }
        _ => {}
    }
    (logarithm, bytes)
}

fn check(dice: &mut Dice) -> Check {
    let ((secret, mut key), (nonce, r), digest) = (point(dice), point(dice), [dice.byte(); 32]);
    let k = Scalar::from_bytes_mod_order_wide(
        &Sha512::new_with_prefix(r).chain_update(key).chain_update(digest).finalize().into(),
    );
    let mut signature: [u8; 64] = [r, (nonce + k * secret).to_bytes()].concat().try_into().unwrap();
    match dice.below(8) {
        5 => dice.spoil(&mut key),
        6 => dice.spoil(&mut signature),
        // The same scalar plus the group's order.
        7 => {
            _ = signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()).fold(1, |carry, (byte, order)| {
                let sum = carry + u16::from(*byte) + u16::from(order);
                *byte = sum as u8;
                sum >> 8
            })
        }
        _ => {}
    }
    Check { key: PublicKey(key), digest: Hash(digest), signature: Signature(signature) }
}

pub fn agree(input: &[u8]) {
    let mut dice = Dice(input);
    let checks: Vec<_> = std::iter::from_fn(|| (!dice.is_spent()).then(|| check(&mut dice))).take(MAX_BATCH).collect();
    let singly: Vec<_> = checks.chunks(1).map(|one| Portable.all_valid(one)).collect();
    let good: Vec<_> = checks.iter().zip(&singly).filter(|(_, valid)| **valid).map(|(check, _)| *check).collect();
    assert_eq!(Zip215.each_valid(&checks), singly, "{checks:?}");
    for verifier in protocol::fixtures::verifiers() {
        assert!(verifier.all_valid(&good) && verifier.all_valid(&checks) == (good == checks), "{checks:?}");
    }

    // A lying leader spoils the hints that it has found.
    for batch in [&good, &checks] {
        let mut hints = vec![Hint::default(); batch.len()];
        Zip215.all_valid_with(batch, &mut hints);
        Dice(input).spoil(hints.as_flattened_mut().as_flattened_mut());
        assert_eq!(Zip215.all_valid_with(batch, &mut hints), *batch == good, "{batch:?}");
    }
}

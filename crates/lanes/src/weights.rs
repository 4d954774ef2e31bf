//! The weights `z` of `Σ z·R + Σ z·k·A − (Σ z·s)·B`. That sum has small order if all equations hold. If one does not, then
//! whatever the other weights are, at most one value of its own hides that.
//!
//! The keys' scalars need 253 doublings anyway, so a weight gains nothing by being short. It is sparse instead: 24 digits of
//! ±1, no two adjacent, the highest positive. R then needs no table. Such a non-adjacent form is unique and below the
//! group's order, so there are C(228, 24)·2^23 > 2^130 weights, all equally likely.

use crate::{Equation, Residue};
use sha2::{Digest, Sha256};

const DIGITS: usize = 24;
/// Digits are drawn from so many places, and then moved apart by one each.
const PLACES: usize = 228;

const _: () = assert!(PLACES + DIGITS <= 252);

/// They are hashed from the whole batch (`k` covers the key, the message and `R`), so a forger cannot choose errors that
/// cancel, and no random numbers are needed.
pub fn weights(equations: &[Equation]) -> Vec<Residue> {
    let mut batch = Sha256::new();
    for equation in equations {
        batch.update([equation.k.to_bytes(), equation.s.to_bytes()].as_flattened());
    }
    let seeded = Sha256::new_with_prefix(batch.finalize());
    let (mut hash, mut drawn) = ([0; 32], 0_u64);
    let mut byte = || {
        if drawn % 32 == 0 {
            hash = seeded.clone().chain_update(drawn.to_le_bytes()).finalize().into();
        }
        drawn += 1;
        hash[drawn as usize % 32]
    };
    equations.iter().map(|_| draw(&mut byte)).collect()
}

fn draw(mut byte: impl FnMut() -> u8) -> Residue {
    let (mut places, mut count) = ([0_u64; 4], 0);
    while count < DIGITS {
        let place = usize::from(byte());
        let new = (u64::from(place < PLACES) << (place % 64)) & !places[place / 64];
        places[place / 64] |= new;
        count += usize::from(new != 0);
    }
    let signs = u32::from_le_bytes([byte(), byte(), byte() >> 1, 0]) as usize;
    let (mut by_sign, mut nth) = ([[0; 4]; 2], 0);
    for (word, mut left) in places.into_iter().enumerate() {
        while left != 0 {
            let bit = 64 * word + left.trailing_zeros() as usize + nth;
            by_sign[signs >> nth & 1][bit / 64] |= 1 << (bit % 64);
            (left, nth) = (left & (left - 1), nth + 1);
        }
    }
    let [plus, minus] = by_sign.map(|words| Residue::from_words(words).expect("it is below 2^252"));
    plus - minus
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::digits;
    use std::collections::HashSet;

    #[test]
    fn there_are_over_2_to_the_130() {
        let choices: f64 = (0..DIGITS).map(|nth| ((PLACES - nth) as f64 / (nth + 1) as f64).log2()).sum();
        assert!(choices + (DIGITS - 1) as f64 > 130.0, "{choices}");
    }

    #[test]
    fn they_all_differ_and_use_every_place_and_sign_evenly() {
        const COUNT: usize = 40_000;
        let same = Equation { key: [0; 32], r: [0; 32], s: Residue::default(), k: Residue::default() };
        let weights = weights(&vec![same; COUNT]);
        assert_eq!(weights.iter().map(Residue::words).collect::<HashSet<_>>().len(), COUNT);
        let (mut by_place, mut negative, mut signs) = ([0; PLACES], [0; DIGITS], HashSet::new());
        for weight in &weights {
            let mut found = Vec::new();
            digits::sparse(weight, 1, |bit, digit| {
                by_place[bit - found.len()] += 1;
                negative[found.len()] += usize::from(digit < 0);
                found.push(digit);
            });
            assert_eq!(found.len(), DIGITS);
            signs.insert(found);
        }
        let are_near = |counts: &[usize], mean: usize| counts.iter().all(|it| it.abs_diff(mean) < 5 * mean.isqrt());
        assert!(are_near(&by_place, COUNT * DIGITS / PLACES), "{by_place:?}");
        assert!(are_near(&negative[..DIGITS - 1], COUNT / 2), "{negative:?}");
        // With 23 independent signs, 95 patterns are expected to repeat.
        assert!(are_near(&[COUNT - signs.len()], 95), "{}", signs.len());
    }
}

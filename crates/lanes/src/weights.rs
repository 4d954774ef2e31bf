//! The weights `z` of `Σ z·R + Σ z·k·A − (Σ z·s)·B`. That sum has small order if all equations hold. If one does not, then
//! whatever the other weights are, at most one value of its own hides that.
//!
//! The keys' scalars need 253 doublings anyway, so a weight gains nothing by being short. It is sparse instead: 13 digits of
//! ±1, no two adjacent, the highest positive. R then needs no table. Such a non-adjacent form is unique and below the
//! group's order, so there are C(239, 13)·2^12 > 2^81 weights, all equally likely.
//!
//! So few are enough only because they are secret. A forger cannot search for a batch that passes: each try must be sent to
//! the verifier, and fools that one process alone. `journal/decisions/secret-weights.md` has the argument and the gain.

use crate::{Equation, Residue};
use sha2::{Digest, Sha256};
use std::sync::LazyLock;

const DIGITS: usize = 13;
/// Digits are drawn from so many places, and then moved apart by one each.
const PLACES: usize = 239;

const _: () = assert!(PLACES + DIGITS <= 252 && DIGITS <= 1 + u16::BITS as usize);

/// It never leaves this process.
static SECRET: LazyLock<[u8; 32]> = LazyLock::new(|| {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).expect("the system has no random numbers to give");
    secret
});

/// They are hashed from a secret and the whole batch (`k` covers the key, the message and `R`). So whatever a forger learns
/// of one batch's weights, by timing it, says nothing of another's.
pub fn weights(equations: &[Equation]) -> Vec<Residue> {
    weights_under(&SECRET, equations)
}

fn weights_under(secret: &[u8; 32], equations: &[Equation]) -> Vec<Residue> {
    let mut batch = Sha256::new_with_prefix(secret);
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
    let signs = usize::from(u16::from_le_bytes([byte(), byte()])) % (1 << (DIGITS - 1));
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

    fn any_equation() -> Equation {
        Equation { key: [0; 32], r: [0; 32], s: Residue::default(), k: Residue::default() }
    }

    #[test]
    fn each_process_has_its_own() {
        const IN_CHILD: &str = "PRINT_A_WEIGHT";
        if std::env::var_os(IN_CHILD).is_some() {
            return eprintln!("{:?}", weights(&[any_equation()]));
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child.args(["each_process_has_its_own", "--nocapture"]).env(IN_CHILD, "1");
        let [first, second] = [(); 2].map(|()| String::from_utf8(child.output().unwrap().stderr).unwrap());
        assert!(first.starts_with("[Residue") && second.starts_with("[Residue") && first != second, "{first}{second}");
    }

    #[test]
    fn there_are_over_2_to_the_81() {
        let choices: f64 = (0..DIGITS).map(|nth| ((PLACES - nth) as f64 / (nth + 1) as f64).log2()).sum();
        assert!(choices + (DIGITS - 1) as f64 > 81.0, "{choices}");
    }

    #[test]
    fn they_all_differ_and_use_every_place_and_sign_evenly() {
        const COUNT: usize = 40_000;
        let weights = weights_under(&[0; 32], &vec![any_equation(); COUNT]);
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
        // With 12 independent signs, 0.2 patterns are expected to be missing.
        assert!(signs.len() + 3 >= 1 << (DIGITS - 1), "{}", signs.len());
    }
}

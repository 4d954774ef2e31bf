//! Two ways to write a scalar in signed digits. Each calls `emit` with a digit's bit position and its value.

use crate::Residue;

/// A scalar has 253 bits, and no digit is higher than this.
pub const TOP: usize = 253;

/// The scalar's bits from the start of a word on.
fn bits_from(scalar: &Residue, word: usize) -> u128 {
    let words = scalar.words();
    u128::from(words[word]) | u128::from(words.get(word + 1).copied().unwrap_or(0)) << 64
}

/// The fewest odd digits under 2^`width` in size, wherever they fall: the non-adjacent form.
///
/// A digit is negative, and carries one, just if the top bit of its window is set. Either way the next digit is at the
/// first bit that differs from that one. So the places follow from where the bits change, with no carry to wait for.
#[inline(always)]
pub fn sparse(scalar: &Residue, width: usize, mut emit: impl FnMut(usize, i32)) {
    let (mut bit_below, mut free_from) = (0, 0_usize);
    for (word, &low) in scalar.words().iter().enumerate() {
        let bits = bits_from(scalar, word);
        let mut changes = (low ^ (low << 1 | bit_below)) & (u64::MAX << free_from.saturating_sub(64 * word));
        while changes != 0 {
            let at = changes.trailing_zeros() as usize;
            emit(64 * word + at, ((bits >> at) as i32 | 1) << (31 - width) >> (31 - width));
            changes &= (changes | changes.wrapping_neg()) << (width + 1);
            free_from = 64 * word + at + width + 1;
        }
        bit_below = low >> 63;
    }
}

/// A digit of at most 2^(`width` − 1) in size, or zero, at every `width` bits. `width` must not divide [`TOP`].
pub fn balanced(scalar: &Residue, width: usize, mut emit: impl FnMut(usize, i32)) {
    let mut carry = 0;
    for at in (0..=TOP).step_by(width) {
        let window = (bits_from(scalar, at / 64) >> (at % 64) & ((1 << width) - 1)) as i32 + carry;
        carry = i32::from(window > 1 << (width - 1));
        emit(at, window - (carry << width));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::Scalar;

    /// Runs of ones and of zeros of every length, which are what carries get wrong.
    fn scalars() -> impl Iterator<Item = Scalar> {
        let (mut rng, power) = (fastrand::Rng::with_seed(1), |n| (0..n).fold(Scalar::ONE, |it, _| it + it));
        let powers = Vec::from_iter((0..=252).map(power));
        let edges = Vec::from_iter(powers.iter().flat_map(|&it| [it, it - Scalar::ONE, -it, Scalar::ONE - it]));
        let runs = (0..2000).map(move |_| (0..rng.usize(1..40)).map(|_| edges[rng.usize(..edges.len())]).sum());
        powers.into_iter().flat_map(|it| [it, it - Scalar::ONE, -it]).chain(runs)
    }

    #[test]
    fn each_form_adds_up_to_its_scalar_in_digits_that_its_table_has() {
        type Form = fn(&Residue, usize, &mut dyn FnMut(usize, i32));
        let forms: [(Form, &[usize], bool); 2] = [
            (|it, width, emit| sparse(it, width, emit), &[1, 3, 4, 7, 8], true),
            (|it, width, emit| balanced(it, width, emit), &[6], false),
        ];
        for scalar in scalars() {
            for (form, width, is_odd) in forms.iter().flat_map(|it| it.1.iter().map(|&width| (it.0, width, it.2))) {
                let mut digits = [0_i32; TOP + 1];
                form(&scalar.into(), width, &mut |at, digit| {
                    assert!(if is_odd {
                        digit % 2 != 0 && digit.abs() < 1 << width
                    } else {
                        digit.abs() <= 1 << (width - 1)
                    });
                    digits[at] += digit;
                });
                let value = |digit: &i32| Scalar::from((digit + 1000) as u32) - Scalar::from(1000_u32);
                assert_eq!(digits.iter().rev().fold(Scalar::ZERO, |sum, digit| sum + sum + value(digit)), scalar);
            }
        }
    }
}

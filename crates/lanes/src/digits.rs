//! Three ways to write a scalar in signed digits. Each calls `emit` with a digit's bit position and its value.

use curve25519_dalek::Scalar;

/// A scalar has 253 bits, and no digit is higher than this.
pub const TOP: usize = 253;

struct Bits([u8; 40]);

impl Bits {
    fn of(scalar: &Scalar) -> Self {
        let mut padded = [0; 40];
        padded[..32].copy_from_slice(scalar.as_bytes());
        Self(padded)
    }

    /// At least 57 of them.
    fn from(&self, at: usize) -> u64 {
        u64::from_le_bytes(*self.0[at / 8..].first_chunk().expect("it is padded")) >> (at % 8)
    }
}

/// The fewest odd digits under 2^`width` in size, wherever they fall: the non-adjacent form.
pub fn sparse(scalar: &Scalar, width: usize, mut emit: impl FnMut(usize, i32)) {
    const LOOK_AHEAD: usize = 40;
    let (bits, mut at, mut carry) = (Bits::of(scalar), 0, 0);
    while at <= TOP {
        let rest = bits.from(at);
        let zeros = (rest.wrapping_add(carry).trailing_zeros() as usize).min(LOOK_AHEAD);
        at += zeros;
        if zeros < LOOK_AHEAD {
            let window = ((rest >> zeros) + carry) & ((2 << width) - 1);
            carry = window >> width;
            emit(at, window as i32 - ((carry as i32) << (width + 1)));
            at += width + 1;
        }
    }
}

/// An odd digit under 2^`width` in size at every `width` bits. Only an odd number can be written so. An even one is
/// written as minus its negative, which is the same but for a multiple of the group's order.
pub fn aligned(scalar: &Scalar, width: usize, mut emit: impl FnMut(usize, i32)) {
    let (odd, sign) = if scalar.as_bytes()[0] & 1 == 1 { (*scalar, 1) } else { (-scalar, -1) };
    let Some(top_byte) = odd.as_bytes().iter().rposition(|&byte| byte != 0) else { return };
    let (bits, last) = (Bits::of(&odd), (8 * top_byte + odd[top_byte].ilog2() as usize) / width * width);
    for at in (0..last).step_by(width) {
        emit(at, sign * (((bits.from(at) & ((2 << width) - 1)) | 1) as i32 - (1 << width)));
    }
    emit(last, sign * (bits.from(last) | 1) as i32);
}

/// A digit of at most 2^(`width` − 1) in size, or zero, at every `width` bits. `width` must not divide [`TOP`].
pub fn balanced(scalar: &Scalar, width: usize, mut emit: impl FnMut(usize, i32)) {
    let (bits, mut carry) = (Bits::of(scalar), 0);
    for at in (0..=TOP).step_by(width) {
        let window = (bits.from(at) & ((1 << width) - 1)) as i32 + carry;
        carry = i32::from(window > 1 << (width - 1));
        emit(at, window - (carry << width));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        type Form = fn(&Scalar, usize, &mut dyn FnMut(usize, i32));
        let forms: [(Form, &[usize], bool); 3] = [
            (|it, width, emit| sparse(it, width, emit), &[3, 4, 8], true),
            (|it, width, emit| aligned(it, width, emit), &[4, 8], true),
            (|it, width, emit| balanced(it, width, emit), &[6], false),
        ];
        for scalar in scalars() {
            for (form, width, is_odd) in forms.iter().flat_map(|it| it.1.iter().map(|&width| (it.0, width, it.2))) {
                let mut digits = [0_i32; TOP + 1];
                form(&scalar, width, &mut |at, digit| {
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

//! Five limbs of 51 bits, for a multiplier that takes 52. A factor's limbs are below 2^52. A product's are not carried, and
//! are at most 2^10 times those of p.

use super::MAX_TERMS;
use super::limbs::modulus;

pub trait Integers: Copy {
    fn splat(value: u64) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn times_19(self) -> Self;
    /// The low 51 bits, and the rest.
    fn split(self) -> (Self, Self);
    /// Adds the low 52 bits of `a·b`.
    fn add_low(self, a: Self, b: Self) -> Self;
    /// Adds the rest of `a·b`, shifted down by 52 bits.
    fn add_high(self, a: Self, b: Self) -> Self;
}

/// What is added to limb `i` for each product that is subtracted.
pub const fn bias(i: usize) -> u64 {
    (modulus::<5>(i) as u64) << 10
}

#[inline(always)]
pub fn sum<V: Integers, const P: usize, const M: usize>(plus: [&[V; 5]; P], minus: [&[V; 5]; M]) -> [V; 5] {
    const { assert!(P + M <= MAX_TERMS) };
    let limbs = each!(i in [0 1 2 3 4] {
        let mut limb = V::splat(M as u64 * bias(i));
        for it in plus {
            limb = limb.add(it[i]);
        }
        for it in minus {
            limb = limb.sub(it[i]);
        }
        limb.split()
    });
    each!(i in [0 1 2 3 4] match i {
        0 => limbs[0].0.add_low(limbs[4].1, V::splat(19)),
        _ => limbs[i].0.add(limbs[(i + 4) % 5].1),
    })
}

/// Adds each product `a[i]·b[j]` that `$takes` to its column: its low half to `i + j`, and its high half to the next.
macro_rules! add_products {
    ($columns:ident, $a:ident, $b:ident, $half:ident + $offset:literal, |$i:ident, $j:ident| $takes:expr) => {
        each!($i in [0 1 2 3 4] each!($j in [0 1 2 3 4] if $takes {
            $columns[$i + $j + $offset] = $columns[$i + $j + $offset].$half($a[$i], $b[$j]);
        }));
    };
}

#[inline(always)]
fn doubled<V: Integers>(columns: [V; 10]) -> [V; 10] {
    each!(k in [0 1 2 3 4 5 6 7 8 9] columns[k].add(columns[k]))
}

/// 2^255 is 19.
#[inline(always)]
fn wrapped<V: Integers>(columns: [V; 10]) -> [V; 5] {
    each!(k in [0 1 2 3 4] columns[k].add(columns[k + 5].times_19()))
}

/// A high half starts one bit into the next limb, and so counts twice.
#[inline(always)]
pub fn mul<V: Integers>(a: &[V; 5], b: &[V; 5]) -> [V; 5] {
    let mut columns = [V::splat(0); 10];
    add_products!(columns, a, b, add_high + 1, |i, j| true);
    columns = doubled(columns);
    add_products!(columns, a, b, add_low + 0, |i, j| true);
    wrapped(columns)
}

/// A product off the diagonal is made once, and counts twice.
#[inline(always)]
pub fn square<V: Integers>(a: &[V; 5]) -> [V; 5] {
    let mut columns = [V::splat(0); 10];
    add_products!(columns, a, a, add_high + 1, |i, j| i < j);
    columns = doubled(columns);
    add_products!(columns, a, a, add_high + 1, |i, j| i == j);
    add_products!(columns, a, a, add_low + 0, |i, j| i < j);
    columns = doubled(columns);
    add_products!(columns, a, a, add_low + 0, |i, j| i == j);
    wrapped(columns)
}

#[cfg(test)]
mod proof {
    use super::*;

    /// The least and the most that a lane may hold. Every operation panics if any value in it could go wrong.
    #[derive(Clone, Copy, Debug)]
    struct Range(u64, u64);

    const LOW_52: u64 = (1 << 52) - 1;

    impl Range {
        fn product(self, other: Self) -> u128 {
            assert!(self.1 <= LOW_52 && other.1 <= LOW_52, "the multiplier would drop bits");
            u128::from(self.1) * u128::from(other.1)
        }
    }

    impl Integers for Range {
        fn splat(value: u64) -> Self {
            Self(value, value)
        }
        fn add(self, other: Self) -> Self {
            Self(self.0.strict_add(other.0), self.1.strict_add(other.1))
        }
        fn sub(self, other: Self) -> Self {
            Self(self.0.strict_sub(other.1), self.1.strict_sub(other.0))
        }
        fn times_19(self) -> Self {
            Self(self.0.strict_mul(19), self.1.strict_mul(19))
        }
        fn split(self) -> (Self, Self) {
            (Self(0, (1 << 51) - 1), Self(0, self.1 >> 51))
        }
        fn add_low(self, a: Self, b: Self) -> Self {
            self.add(Self(0, a.product(b).min(LOW_52.into()) as u64))
        }
        fn add_high(self, a: Self, b: Self) -> Self {
            self.add(Self(0, (a.product(b) >> 52) as u64))
        }
    }

    #[test]
    fn factors_give_products_and_products_give_factors_without_overflow() {
        let (factor, product) = ([Range(0, LOW_52); 5], &std::array::from_fn(|i| Range(0, bias(i))));
        for made in [mul(&factor, &factor), square(&factor)] {
            assert!((0..5).all(|i| made[i].1 <= product[i].1), "{made:?}");
        }
        // Fewer terms are among these, since a product may be zero.
        let p = product;
        for made in [sum([p, p, p], []), sum([p, p], [p]), sum([p], [p, p]), sum([], [p, p, p])] {
            assert!(made.iter().all(|limb| limb.1 <= LOW_52), "{made:?}");
            // The carry that comes round is multiplied by `add_low` alone, so it must have no high half.
            assert!(made[0].1 < (1 << 51) + 19 * (1 << 13), "{made:?}");
        }
    }
}

//! Six limbs in floating point, since AVX2 multiplies 53 bits there and only 32 as integers. Limb `i` is a signed whole
//! multiple of its unit, 2^start(i). A product's is at most half of the next unit, and a trace more. A factor's is at most
//! three times that.
//!
//! Nothing is lost to rounding. A fused multiply-add onto a large constant rounds a product to the next limb's unit, and a
//! second one recovers what was rounded off.

use super::MAX_TERMS;
use super::limbs::start;

pub const fn two_to(power: i32) -> f64 {
    f64::from_bits(((1023 + power) as u64) << 52)
}

pub const fn unit(i: usize) -> f64 {
    two_to(start::<6>(i) as i32)
}

/// Its last place is the unit of limb `i`, and stays so when up to 2^51 of those are added or taken away.
pub const fn rounder(i: usize) -> f64 {
    1.5 * two_to(52) * unit(i)
}

/// Times this, a multiple of 2^255 comes round to the bottom.
const WRAP: f64 = 19.0 * two_to(-255);

/// Each operation is exact, or its arguments are out of bounds.
pub trait Doubles: Copy {
    fn splat(value: f64) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn mul(self, other: Self) -> Self;
    /// Adds `a·b` to `high`, which began as a [`rounder`], and what that rounds off to `low`.
    fn accumulate(high_and_low: (Self, Self), a: Self, b: Self) -> (Self, Self);
    /// The nearest multiple of the rounder's last place, and the rest.
    fn split(self, rounder: f64) -> (Self, Self);
}

#[inline(always)]
pub fn sum<V: Doubles, const P: usize, const M: usize>(plus: [&[V; 6]; P], minus: [&[V; 6]; M]) -> [V; 6] {
    const { assert!(P + M <= MAX_TERMS) };
    each!(i in [0 1 2 3 4 5] {
        // Adding to −0 changes nothing, so the compiler leaves it out.
        let mut limb = V::splat(-0.0);
        for it in plus {
            limb = limb.add(it[i]);
        }
        for it in minus {
            limb = limb.sub(it[i]);
        }
        limb
    })
}

#[inline(always)]
pub fn wrapped<V: Doubles>(a: &[V; 6]) -> [V; 6] {
    each!(i in [0 1 2 3 4 5] a[i].mul(V::splat(WRAP)))
}

#[inline(always)]
fn empty_columns<V: Doubles>() -> [(V, V); 6] {
    each!(k in [0 1 2 3 4 5] (V::splat(rounder(k + 1)), V::splat(-0.0)))
}

/// Each limb's low part, and the high part of the limb below.
#[inline(always)]
fn carried<V: Doubles>(columns: [(V, V); 6]) -> [V; 6] {
    each!(k in [0 1 2 3 4 5] match k {
        0 => columns[0].1.add(columns[5].0.mul(V::splat(WRAP))),
        _ => columns[k].1.add(columns[(k + 5) % 6].0),
    })
}

#[inline(always)]
fn finish<V: Doubles>(columns: [(V, V); 6]) -> [V; 6] {
    let limbs = carried(each!(k in [0 1 2 3 4 5] (columns[k].0.sub(V::splat(rounder(k + 1))), columns[k].1)));
    carried(each!(k in [0 1 2 3 4 5] limbs[k].split(rounder(k + 1))))
}

/// `b_wrapped` is [`wrapped`] of `b`.
#[inline(always)]
pub fn mul<V: Doubles>(a: &[V; 6], b: &[V; 6], b_wrapped: &[V; 6]) -> [V; 6] {
    let mut columns = empty_columns();
    each!(i in [0 1 2 3 4 5] each!(j in [0 1 2 3 4 5] {
        let k = (i + j) % 6;
        columns[k] = V::accumulate(columns[k], a[i], if i + j < 6 { b[j] } else { b_wrapped[j] });
    }));
    finish(columns)
}

#[inline(always)]
pub fn square<V: Doubles>(a: &[V; 6]) -> [V; 6] {
    let (mut columns, twice, a_wrapped) = (empty_columns(), each!(i in [0 1 2 3 4 5] a[i].add(a[i])), wrapped(a));
    each!(i in [0 1 2 3 4 5] each!(j in [0 1 2 3 4 5] if i <= j {
        let (k, left) = ((i + j) % 6, if i < j { twice[i] } else { a[i] });
        columns[k] = V::accumulate(columns[k], left, if i + j < 6 { a[j] } else { a_wrapped[j] });
    }));
    finish(columns)
}

#[cfg(test)]
mod proof {
    use super::*;

    /// A whole multiple of `unit`, at most `radius` from `centre`. Every operation panics if any such value could be rounded.
    #[derive(Clone, Copy, Debug)]
    struct Ball {
        centre: f64,
        radius: f64,
        unit: f64,
    }

    /// The bounds are doubles themselves. This is far more than their own rounding.
    const SLACK: f64 = 1.0 + 1e-12;

    impl Ball {
        fn exact(centre: f64, radius: f64, unit: f64) -> Self {
            let ball = Self { centre, radius: radius * SLACK, unit };
            assert!(ball.size() <= two_to(53) * unit, "{ball:?} needs more than 53 bits");
            ball
        }

        fn size(self) -> f64 {
            self.centre.abs() + self.radius
        }

        /// `self` is near a rounder. While the sum keeps its exponent, adding `amount` adds the nearest multiple of its last
        /// place. The difference of the two sums is then exact, and so is a remainder that has at most 53 bits.
        fn absorb(self, amount: f64, amount_unit: f64) -> (Self, Self) {
            let last_place = self.centre / (1.5 * two_to(52));
            assert!(Self::splat(last_place).unit == last_place && self.unit >= last_place, "{self:?} is no rounder");
            let radius = (self.radius + amount + last_place) * SLACK;
            assert!(radius < two_to(51) * last_place, "{self:?} would change its exponent");
            (Self { radius, unit: last_place, ..self }, Self::exact(0.0, last_place / 2.0, amount_unit.min(last_place)))
        }
    }

    impl Doubles for Ball {
        fn splat(centre: f64) -> Self {
            let unit = (-300..400).rev().map(two_to).find(|unit| centre % unit == 0.0).unwrap();
            Self { centre, radius: 0.0, unit }
        }
        fn add(self, other: Self) -> Self {
            Self::exact(self.centre + other.centre, self.radius + other.radius, self.unit.min(other.unit))
        }
        fn sub(self, other: Self) -> Self {
            self.add(Self { centre: -other.centre, ..other })
        }
        fn mul(self, other: Self) -> Self {
            Self::exact(0.0, self.size() * other.size(), self.unit * other.unit)
        }
        fn accumulate((high, low): (Self, Self), a: Self, b: Self) -> (Self, Self) {
            let (high, rest) = high.absorb(a.size() * b.size(), a.unit * b.unit);
            (high, low.add(rest))
        }
        fn split(self, rounder: f64) -> (Self, Self) {
            let (high, rest) = Self::splat(rounder).absorb(self.size(), self.unit);
            (high.sub(Self::splat(rounder)), rest)
        }
    }

    /// Limbs of at most so many times half of the next unit.
    fn limbs(size: f64) -> [Ball; 6] {
        std::array::from_fn(|i| Ball { centre: 0.0, radius: size * unit(i + 1) / 2.0, unit: unit(i) })
    }

    fn is_within(made: [Ball; 6], bounds: [Ball; 6]) -> bool {
        made.iter().zip(bounds).all(|(made, bound)| made.size() <= bound.radius && made.unit >= bound.unit)
    }

    #[test]
    fn factors_give_products_and_products_give_factors_without_rounding() {
        // A factor that is loaded from bytes has size 2.
        let (product, factor) = (limbs(1.001), limbs(3.01));
        assert!(is_within(mul(&factor, &factor, &wrapped(&factor)), product) && is_within(square(&factor), product));
        let p = &product;
        for made in [sum([p, p, p], []), sum([p, p], [p]), sum([p], [p, p]), sum([], [p, p, p])] {
            assert!(is_within(made, factor), "{made:?}");
        }
    }

    #[test]
    #[should_panic(expected = "would change its exponent")]
    fn factors_of_four_products_would_be_too_large() {
        mul(&limbs(4.0), &limbs(4.0), &wrapped(&limbs(4.0)));
    }
}

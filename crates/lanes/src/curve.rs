//! The points of edwards25519, `N` at a time, in the extended coordinates of Hisil, Wong, Carter and Dawson.
//!
//! Each function here that does arithmetic is one [`Field::run`], so that it is compiled once for its kind of processor.

use crate::field::{Bytes, Field};
use curve25519_dalek::Scalar;
use std::array::from_fn;

#[derive(Clone, Copy)]
pub struct Point<F: Field<N>, const N: usize> {
    x: F::Product,
    y: F::Product,
    z: F::Product,
    /// XY/Z. Only an addition reads it.
    t: F::Product,
}

/// Y + X, Y − X, 2Z and 2dT: points that are ready to be added.
pub type Addend<F, const N: usize> = [<F as Field<N>>::Factor; 4];

/// An entry of a table, and whether to subtract it.
pub type Pick<'a, F, const N: usize> = (&'a <F as Field<N>>::Entry, bool);

pub struct Curve<F: Field<N>, const N: usize> {
    one: F::Factor,
    d: F::Factor,
    two_d: F::Factor,
    root_of_minus_one: F::Factor,
    pub identity: Point<F, N>,
    pub identity_entry: F::Entry,
}

impl<F: Field<N>, const N: usize> Curve<F, N> {
    pub fn new() -> Self {
        let small = |number: u32| F::load([Scalar::from(number).as_bytes(); N]);
        let times = |a: F::Factor, b: F::Factor| F::one(&Self::mul(&a, &b));
        let (one, two, n) = (small(1), small(2), small(121_666));
        // With q = (p − 5)/8, the inverse of n is n^(8q + 3), and a root of −1 is 2^(2q + 1). d is −121,665/121,666.
        let [n_q, two_q] = Self::to_the_q([n, two]);
        let [inverse] = Self::shift_and_mul([n_q], 3, &[times(n, times(n, n))]);
        let d = F::sum([], [&Self::mul(&inverse, &small(121_665))]);
        let (zero_product, one_product) = (Self::mul(&small(0), &one), Self::mul(&one, &one));
        Self {
            one,
            d,
            two_d: times(d, two),
            root_of_minus_one: times(times(two_q, two_q), two),
            identity: Point { x: zero_product, y: one_product, z: one_product, t: zero_product },
            identity_entry: F::scatter(&[one, one, two, small(0)])[0],
        }
    }

    fn mul(a: &F::Factor, b: &F::Factor) -> F::Product {
        F::run(
            #[inline(always)]
            || F::mul(a, b),
        )
    }

    /// high^(2^shift) · low. Several at once fill each other's waits.
    fn shift_and_mul<const K: usize>(mut high: [F::Factor; K], shift: usize, low: &[F::Factor; K]) -> [F::Factor; K] {
        F::run(
            #[inline(always)]
            move || {
                for _ in 0..shift {
                    for it in &mut high {
                        *it = F::one(&F::square(it));
                    }
                }
                for (it, low) in high.iter_mut().zip(low) {
                    *it = F::one(&Self::mul(it, low));
                }
                high
            },
        )
    }

    /// Raises to (p − 5)/8 = 2^252 − 3.
    fn to_the_q<const K: usize>(x: [F::Factor; K]) -> [F::Factor; K] {
        let step = Self::shift_and_mul::<K>;
        // `xn` is x^(2^n − 1).
        let x2 = step(x, 1, &x);
        let x5 = step(step(x2, 2, &x2), 1, &x);
        let x10 = step(x5, 5, &x5);
        let x25 = step(step(x10, 10, &x10), 5, &x5);
        let x50 = step(x25, 25, &x25);
        let x125 = step(step(x50, 50, &x50), 25, &x25);
        step(step(x125, 125, &x125), 2, &x)
    }

    fn store(it: &F::Factor) -> [Bytes; N] {
        F::run(
            #[inline(always)]
            || F::store(it),
        )
    }

    fn is_zero(it: &F::Factor) -> [bool; N] {
        Self::store(it).map(|bytes| bytes == [0; 32])
    }

    /// The points, and which of them exist. As ZIP-215 wants, y may be unreduced, and x = 0 may have either sign.
    pub fn decompress<const K: usize>(&self, encoded: [[&Bytes; N]; K]) -> [(Point<F, N>, [bool; N]); K] {
        let (one, mul) = (&self.identity.y, Self::mul);
        F::run(
            #[inline(always)]
            || {
                // x² = u/v.
                let [mut y, mut u, mut v, mut uv] = [[self.one; K]; 4];
                for i in 0..K {
                    y[i] = F::load(encoded[i]);
                    let yy = mul(&y[i], &y[i]);
                    (u[i], v[i]) = (F::sum([&yy], [one]), F::sum([&mul(&F::one(&yy), &self.d), one], []));
                    uv[i] = F::one(&mul(&u[i], &v[i]));
                }
                let (powers, mut points) = (Self::to_the_q(uv), [(self.identity, [false; N]); K]);
                for (i, (point, exists)) in points.iter_mut().enumerate() {
                    // If u/v has a root, it is u·(uv)^q, or that times the root of −1.
                    let guess = F::one(&mul(&u[i], &powers[i]));
                    let (vxx, u) = (mul(&v[i], &F::one(&mul(&guess, &guess))), mul(&u[i], &self.one));
                    let (is_root, is_turned) =
                        (Self::is_zero(&F::sum([&vxx], [&u])), Self::is_zero(&F::sum([&vxx, &u], [])));
                    let root = mul(&guess, &F::select(is_root, &self.one, &self.root_of_minus_one));
                    let (plus, minus) = (F::one(&root), F::sum([], [&root]));
                    let bytes = Self::store(&plus);
                    let x = F::select(from_fn(|lane| bytes[lane][0] & 1 == encoded[i][lane][31] >> 7), &plus, &minus);
                    *point = Point { x: mul(&x, &self.one), y: mul(&y[i], &self.one), z: *one, t: mul(&x, &y[i]) };
                    *exists = from_fn(|lane| is_root[lane] || is_turned[lane]);
                }
                points
            },
        )
    }

    pub fn entries(&self, p: &Point<F, N>) -> [F::Entry; N] {
        F::run(
            #[inline(always)]
            || {
                let (plus, minus) = (F::sum([&p.y, &p.x], []), F::sum([&p.y], [&p.x]));
                F::scatter(&[plus, minus, F::sum([&p.z, &p.z], []), F::one(&F::mul(&F::one(&p.t), &self.two_d))])
            },
        )
    }

    /// Fills each lane's table with its `first`, `first + step`, `first + 2·step`…. There may be fewer tables than lanes.
    pub fn tabulate(&self, mut first: Point<F, N>, step: &[F::Entry; N], tables: &mut [F::Entry], size: usize) {
        for nth in 0..size {
            if nth > 0 {
                first.add(step.each_ref().map(|entry| (entry, false)));
            }
            let entries = self.entries(&first);
            tables.chunks_exact_mut(size).zip(&entries).for_each(|(table, entry)| table[nth] = *entry);
        }
    }

    /// Each lane gets the sum of its group of `width` neighbours, which is a power of two.
    pub fn fold(&self, p: &mut Point<F, N>, width: usize) {
        for distance in (0..width.ilog2()).map(|power| 1 << power) {
            let entries = self.entries(p);
            p.add(from_fn(|lane| (&entries[lane ^ distance], false)));
        }
    }
}

impl<F: Field<N>, const N: usize> Point<F, N> {
    /// The formula is complete: it holds for all points of the curve.
    pub fn add(&mut self, picks: [Pick<F, N>; N]) {
        let (entries, subtract) = (picks.map(|pick| pick.0), picks.map(|pick| pick.1));
        F::run(
            #[inline(always)]
            || {
                // Negating a point swaps its Y + X with its Y − X. It also negates its T, which swaps F with G.
                let [plus, minus, two_z, two_dt]: Addend<F, N> = F::gather(entries);
                let a = F::mul(&F::sum([&self.y], [&self.x]), &F::select(subtract, &plus, &minus));
                let b = F::mul(&F::sum([&self.y, &self.x], []), &F::select(subtract, &minus, &plus));
                let (e, h) = (F::sum([&b], [&a]), F::sum([&b, &a], []));
                let (c, d) = (F::mul(&F::one(&self.t), &two_dt), F::mul(&F::one(&self.z), &two_z));
                let (less, more) = (F::sum([&d], [&c]), F::sum([&d, &c], []));
                let (f, g) = (F::select(subtract, &more, &less), F::select(subtract, &less, &more));
                (self.t, self.z, self.x, self.y) = (F::mul(&e, &h), F::mul(&f, &g), F::mul(&e, &f), F::mul(&g, &h));
            },
        )
    }

    pub fn double(&mut self, times: usize) {
        F::run(
            #[inline(always)]
            || {
                for left in (0..times).rev() {
                    let (a, b) = (F::square(&F::one(&self.x)), F::square(&F::one(&self.y)));
                    let c = F::mul(&F::one(&self.z), &F::sum([&self.z, &self.z], []));
                    let e = F::sum([&a, &b], [&F::square(&F::sum([&self.x, &self.y], []))]);
                    let (f, g, h) = (F::sum([&c, &a], [&b]), F::sum([&a], [&b]), F::sum([&a, &b], []));
                    (self.x, self.y, self.z) = (F::mul(&e, &f), F::mul(&g, &h), F::mul(&f, &g));
                    if left == 0 {
                        self.t = F::mul(&e, &h);
                    }
                }
            },
        )
    }

    /// Whether eight times each is the identity.
    pub fn has_small_order(mut self) -> [bool; N] {
        self.double(3);
        let (x, y_less_z) = F::run(
            #[inline(always)]
            || (F::one(&self.x), F::sum([&self.y], [&self.z])),
        );
        let (x, y) = (Curve::<F, N>::is_zero(&x), Curve::<F, N>::is_zero(&y_less_z));
        from_fn(|lane| x[lane] && y[lane])
    }
}

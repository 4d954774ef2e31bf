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

/// Y + X, Y − X, Z and T: points that are ready to be added to.
type Augend<F, const N: usize> = [<F as Field<N>>::Factor; 4];

/// An entry of a table, and whether to subtract it.
pub type Pick<'a, F, const N: usize> = (&'a <F as Field<N>>::Entry, bool);

pub struct Curve<F: Field<N>, const N: usize> {
    one: F::Factor,
    d: F::Factor,
    two_d: F::Factor,
    half: F::Factor,
    /// 1/2d, and its negative.
    over_two_d: [F::Factor; 2],
    root_of_minus_one: F::Factor,
    pub identity: Point<F, N>,
    pub identity_entry: F::Entry,
}

impl<F: Field<N>, const N: usize> Curve<F, N> {
    pub fn new() -> Self {
        let small = |number: u32| F::load([Scalar::from(number).as_bytes(); N]);
        let times = |a: F::Factor, b: F::Factor| F::one(&Self::mul(&a, &b));
        let (one, two) = (small(1), small(2));
        // With q = (p − 5)/8, the inverse of n is n^(8q + 3), and a root of −1 is 2^(2q + 1). d is −121,665/121,666.
        let inverse = |n| Self::shift_and_mul(Self::to_the_q([n]), 3, &[times(n, times(n, n))])[0];
        let [two_q] = Self::to_the_q([two]);
        let d = F::sum([], [&Self::mul(&inverse(small(121_666)), &small(121_665))]);
        let over_two_d = Self::mul(&inverse(d), &inverse(two));
        let (zero_product, one_product) = (Self::mul(&small(0), &one), Self::mul(&one, &one));
        Self {
            one,
            d,
            two_d: times(d, two),
            half: inverse(two),
            over_two_d: [F::one(&over_two_d), F::sum([], [&over_two_d])],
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

    pub fn is_zero(it: &F::Factor) -> [bool; N] {
        Self::store(it).map(|bytes| bytes == [0; 32])
    }

    /// x² = u/v on the curve. Gives y², which is u + 1, and v.
    #[inline(always)]
    fn yy_and_v(&self, encoded: [&Bytes; N]) -> (F::Product, F::Factor) {
        let y = Self::load(encoded);
        let yy = Self::mul(&y, &y);
        (yy, F::sum([&Self::mul(&F::one(&yy), &self.d), &self.identity.y], []))
    }

    fn load(bytes: [&Bytes; N]) -> F::Factor {
        F::run(
            #[inline(always)]
            || F::load(bytes),
        )
    }

    /// None for what is no point. As ZIP-215 wants, y may be unreduced, and x = 0 may have either sign.
    pub fn find_x<const K: usize>(&self, encoded: [[&Bytes; N]; K]) -> [[Option<Bytes>; N]; K] {
        let mul = Self::mul;
        F::run(
            #[inline(always)]
            || {
                let [mut u, mut v, mut uv] = [[self.one; K]; 3];
                for i in 0..K {
                    let yy;
                    (yy, v[i]) = self.yy_and_v(encoded[i]);
                    u[i] = F::sum([&yy], [&self.identity.y]);
                    uv[i] = F::one(&mul(&u[i], &v[i]));
                }
                let (powers, mut found) = (Self::to_the_q(uv), [[None; N]; K]);
                for (i, found) in found.iter_mut().enumerate() {
                    // If u/v has a root, it is u·(uv)^q, or that times the root of −1.
                    let guess = F::one(&mul(&u[i], &powers[i]));
                    let (vxx, u) = (mul(&v[i], &F::one(&mul(&guess, &guess))), mul(&u[i], &self.one));
                    let (is_root, is_turned) =
                        (Self::is_zero(&F::sum([&vxx], [&u])), Self::is_zero(&F::sum([&vxx, &u], [])));
                    let root = mul(&guess, &F::select(is_root, &self.one, &self.root_of_minus_one));
                    let (plus, minus) = (Self::store(&F::one(&root)), Self::store(&F::sum([], [&root])));
                    *found = from_fn(|lane| {
                        let x = if has_sign_of(&plus[lane], encoded[i][lane]) { &plus } else { &minus };
                        (is_root[lane] | is_turned[lane]).then_some(x[lane])
                    });
                }
                found
            },
        )
    }

    /// True only for what [`Self::find_x`] would give: the curve has two x for a y, and reduced they differ in sign.
    pub fn is_x_of(&self, x: [&Bytes; N], encoded: [&Bytes; N]) -> [bool; N] {
        let is_on_curve = Self::is_zero(&F::run(
            #[inline(always)]
            || {
                let (x, (yy, v)) = (Self::load(x), self.yy_and_v(encoded));
                F::sum([&Self::mul(&v, &F::one(&Self::mul(&x, &x))), &self.identity.y], [&yy])
            },
        ));
        from_fn(|lane| is_on_curve[lane] && is_reduced(x[lane]) && has_sign_of(x[lane], encoded[lane]))
    }

    /// Each `x` must be the right one.
    pub fn point(&self, x: [&Bytes; N], encoded: [&Bytes; N]) -> Point<F, N> {
        let (x, y, mul) = (Self::load(x), Self::load(encoded), Self::mul);
        Point { x: mul(&x, &self.one), y: mul(&y, &self.one), z: self.identity.z, t: mul(&x, &y) }
    }

    /// The points, and which of them exist.
    pub fn decompress(&self, encoded: [&Bytes; N]) -> (Point<F, N>, [bool; N]) {
        let [x] = self.find_x([encoded]);
        (self.point(x.each_ref().map(|x| x.as_ref().unwrap_or(&[0; 32])), encoded), x.map(|x| x.is_some()))
    }

    #[inline(always)]
    fn addend(&self, p: &Point<F, N>) -> Addend<F, N> {
        let [plus, minus, _, t] = p.augend();
        [plus, minus, F::sum([&p.z, &p.z], []), F::one(&F::mul(&t, &self.two_d))]
    }

    pub fn write_entries(&self, p: &Point<F, N>, entries: &mut [F::Entry; N]) {
        F::run(
            #[inline(always)]
            || *entries = F::scatter(&self.addend(p)),
        )
    }

    pub fn entries(&self, p: &Point<F, N>) -> [F::Entry; N] {
        let mut entries = [self.identity_entry; N];
        self.write_entries(p, &mut entries);
        entries
    }

    /// Fills the rows with `first`, `first + step`, `first + 2·step`….
    pub fn tabulate(&self, first: &Point<F, N>, step: &Point<F, N>, rows: &mut [[F::Entry; N]]) {
        F::run(
            #[inline(always)]
            || {
                let (mut next, step, count) = (*first, step.augend(), rows.len());
                for (nth, row) in rows.iter_mut().enumerate() {
                    let addend = self.addend(&next);
                    *row = F::scatter(&addend);
                    if nth + 1 < count {
                        next = Point::sum(&step, &addend, [false; N]);
                    }
                }
            },
        )
    }

    /// Fills the rows with 1, 3, 5… times `point`.
    pub fn tabulate_odd(&self, point: &Point<F, N>, rows: &mut [[F::Entry; N]]) {
        if let [only] = rows {
            return self.write_entries(point, only);
        }
        let mut twice = *point;
        twice.double(1);
        self.tabulate(point, &twice, rows);
    }

    /// The sum of `count` rows, which are at least two.
    pub fn sum<'a>(&self, count: usize, row: impl Fn(usize) -> [Pick<'a, F, N>; N]) -> Point<F, N>
    where
        F::Entry: 'a,
    {
        F::run(
            #[inline(always)]
            || {
                let ([plus, minus, two_z, two_dt], subtract) = gather::<F, N>(row(0));
                let mut so_far = [
                    F::select(subtract, &minus, &plus),
                    F::select(subtract, &plus, &minus),
                    F::one(&Self::mul(&two_z, &self.half)),
                    F::one(&Self::mul(&two_dt, &F::select(subtract, &self.over_two_d[1], &self.over_two_d[0]))),
                ];
                let mut nth = 1;
                loop {
                    let (addend, subtract) = gather::<F, N>(row(nth));
                    nth += 1;
                    let sum = Point::sum(&so_far, &addend, subtract);
                    if nth == count {
                        return sum;
                    }
                    so_far = sum.augend();
                }
            },
        )
    }

    /// Each lane gets the sum of its group of `width` neighbours, which is a power of two.
    pub fn fold(&self, p: &mut Point<F, N>, width: usize) {
        for distance in (0..width.ilog2()).map(|power| 1 << power) {
            let entries = self.entries(p);
            p.add(from_fn(|lane| (&entries[lane ^ distance], false)));
        }
    }
}

fn has_sign_of(x: &Bytes, encoded: &Bytes) -> bool {
    x[0] & 1 == encoded[31] >> 7
}

/// Whether it is below p = 2^255 − 19.
fn is_reduced(x: &Bytes) -> bool {
    let [low, high] = [0, 1].map(|half| u128::from_le_bytes(x.as_chunks().0[half]));
    (high, low) < (u128::MAX >> 1, u128::MAX - 18)
}

#[inline(always)]
fn gather<F: Field<N>, const N: usize>(picks: [Pick<F, N>; N]) -> (Addend<F, N>, [bool; N]) {
    (F::gather(picks.map(|pick| pick.0)), picks.map(|pick| pick.1))
}

impl<F: Field<N>, const N: usize> Point<F, N> {
    #[inline(always)]
    fn augend(&self) -> Augend<F, N> {
        [F::sum([&self.y, &self.x], []), F::sum([&self.y], [&self.x]), F::one(&self.z), F::one(&self.t)]
    }

    /// The formula is complete: it holds for all points of the curve.
    #[inline(always)]
    fn sum([our_plus, our_minus, z, t]: &Augend<F, N>, addend: &Addend<F, N>, subtract: [bool; N]) -> Self {
        // Negating a point swaps its Y + X with its Y − X. It also negates its T, which swaps F with G.
        let [plus, minus, two_z, two_dt] = addend;
        let a = F::mul(our_minus, &F::select(subtract, plus, minus));
        let b = F::mul(our_plus, &F::select(subtract, minus, plus));
        let (e, h) = (F::sum([&b], [&a]), F::sum([&b, &a], []));
        let (c, d) = (F::mul(t, two_dt), F::mul(z, two_z));
        let (less, more) = (F::sum([&d], [&c]), F::sum([&d, &c], []));
        let (f, g) = (F::select(subtract, &more, &less), F::select(subtract, &less, &more));
        Self { t: F::mul(&e, &h), z: F::mul(&f, &g), x: F::mul(&e, &f), y: F::mul(&g, &h) }
    }

    pub fn add(&mut self, picks: [Pick<F, N>; N]) {
        F::run(
            #[inline(always)]
            || {
                let (addend, subtract) = gather::<F, N>(picks);
                *self = Self::sum(&self.augend(), &addend, subtract);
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

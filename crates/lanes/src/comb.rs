//! Signatures by keys that have tables. That leaves 18 doublings of 253, and each equation is checked by itself.

use crate::curve::{Curve, Pick};
use crate::digits::{self, TOP};
use crate::equation::Equation;
use crate::field::{Bytes, Field};
use crate::{Residue, in_lanes};
use std::array::from_fn;

/// The bits of a digit. A pass adds every fourth digit, one from each row of the table.
const WIDTH: usize = 6;
const PASSES: usize = 4;
const ROWS: usize = TOP.div_ceil(WIDTH * PASSES);
const ROW: usize = 1 << (WIDTH - 1);

/// Row `j` has 1 to 32 times `2^(24j)·P`.
pub struct Comb<F: Field<N>, const N: usize>(Vec<F::Entry>);

impl<F: Field<N>, const N: usize> Comb<F, N> {
    /// None if it is no point.
    pub fn new(curve: &Curve<F, N>, encoded: &Bytes) -> Option<Self> {
        let (mut point, exists) = curve.decompress([encoded; N]);
        if !exists[0] {
            return None;
        }
        let firsts: [_; ROWS] = from_fn(|row| {
            point.double(if row == 0 { 0 } else { WIDTH * PASSES });
            curve.entries(&point)[0]
        });
        let (mut entries, mut multiples) = (Vec::with_capacity(ROWS * ROW), vec![[curve.identity_entry; N]; ROW]);
        for firsts in firsts.chunks(N) {
            let mut first = curve.identity;
            first.add(in_lanes(firsts).map(|entry| (entry, false)));
            curve.tabulate(&first, &first, &mut multiples);
            entries.extend((0..firsts.len()).flat_map(|lane| multiples.iter().map(move |it| it[lane])));
        }
        Some(Self(entries))
    }

    /// Puts what makes `sign · scalar` times the point in each pass's places from `first` on.
    fn pick<'a>(&'a self, scalar: &Residue, sign: i32, passes: &mut Passes<'a, F, N>, first: usize) {
        digits::balanced(scalar, WIDTH, |at, digit| {
            let (row, pass) = (at / WIDTH / PASSES, at / WIDTH % PASSES);
            if digit != 0 {
                passes[pass][first + row] = (&self.0[row * ROW + digit.unsigned_abs() as usize - 1], sign * digit < 0);
            }
        });
    }
}

/// For one equation: in each pass, a pick from each row of its key and of the base.
type Passes<'a, F, const N: usize> = [[Pick<'a, F, N>; 2 * ROWS]; PASSES];

/// Whether `8·(R + k·A − s·B) = 0`, for one to `N` equations. If they are few, each is spread over several lanes.
pub fn each_holds<F: Field<N>, const N: usize>(
    curve: &Curve<F, N>,
    base: &Comb<F, N>,
    equations: &[Equation],
    keys: &[&Option<Comb<F, N>>],
) -> Vec<bool> {
    let (share, nothing) = (N / equations.len().next_power_of_two(), (&curve.identity_entry, false));
    let mut picks: [Passes<F, N>; N] = [[[nothing; 2 * ROWS]; PASSES]; N];
    for ((equation, key), passes) in equations.iter().zip(keys).zip(&mut picks) {
        key.iter().for_each(|key| key.pick(&equation.k, 1, passes, 0));
        base.pick(&equation.s, -1, passes, ROWS);
    }
    // The tables are seldom in any cache.
    let prefetch =
        |pass: usize| picks[..equations.len()].iter().flat_map(|it| &it[pass]).for_each(|it| F::prefetch(it.0));
    prefetch(PASSES - 1);
    let (r, exists) = curve.decompress(from_fn(|lane| &equations[(lane / share).min(equations.len() - 1)].r));

    let mut sum = curve.identity;
    for pass in (0..PASSES).rev() {
        sum.double(if pass == PASSES - 1 { 0 } else { WIDTH });
        pass.checked_sub(1).into_iter().for_each(prefetch);
        for first in (0..2 * ROWS).step_by(share) {
            sum.add(from_fn(|lane| picks[lane / share][pass].get(first + lane % share).copied().unwrap_or(nothing)));
        }
    }
    curve.fold(&mut sum, share);
    sum.add(curve.entries(&r).each_ref().map(|entry| (entry, false)));
    let holds = sum.has_small_order();
    (0..equations.len()).map(|nth| keys[nth].is_some() && exists[nth * share] && holds[nth * share]).collect()
}

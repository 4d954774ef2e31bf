//! A batch as one weighted sum, by Straus's method: all its points share one run of doublings, and whatever is to be added
//! at a bit is dealt round the lanes.

use crate::curve::{Curve, Point};
use crate::digits::{self, TOP};
use crate::equation::{Equation, WeightedSum};
use crate::field::{Bytes, Field};
use curve25519_dalek::Scalar;
use std::array::from_fn;

/// A table of width `w` has the odd multiples below 2^w.
const BASE_WIDTH: usize = 8;
const KEY_WIDTH: usize = 4;
/// A weight has half the bits, so it pays for half the table, unless its digits must line up with the keys'.
const SPARSE_R_WIDTH: usize = 3;

/// Up to this many groups of lanes, digits at every fourth bit fill the lanes better than fewer digits at any bit.
const MAX_ALIGNED_GROUPS: usize = 3;

const fn table_size(width: usize) -> usize {
    1 << (width - 1)
}

pub struct Batch<F: Field<N>, const N: usize> {
    /// The base point's table, and then those of the last batch.
    tables: Vec<F::Entry>,
    /// By bit: the entries to add there, and whether to subtract each.
    picks: [Vec<(u16, bool)>; TOP + 1],
}

impl<F: Field<N>, const N: usize> Batch<F, N> {
    pub fn new(curve: &Curve<F, N>, base: &Bytes) -> Self {
        let mut batch = Self { tables: Vec::new(), picks: from_fn(|_| Vec::new()) };
        let [(base, _)] = curve.decompress([[base; N]]);
        batch.tabulate(curve, base, 0, 1, BASE_WIDTH);
        batch
    }

    /// At most [`MAX_BATCH`](crate::MAX_BATCH) of them.
    pub fn all_hold(&mut self, curve: &Curve<F, N>, equations: &[Equation]) -> bool {
        let (sum, is_aligned) = (WeightedSum::of(equations), equations.len() <= MAX_ALIGNED_GROUPS * N);
        let widths = [if is_aligned { KEY_WIDTH } else { SPARSE_R_WIDTH }, KEY_WIDTH];
        self.picks.iter_mut().for_each(Vec::clear);
        self.schedule(&sum.base, 0, BASE_WIDTH, is_aligned);
        let mut used = table_size(BASE_WIDTH);
        for (group, scalars) in equations.chunks(N).zip(sum.scalars.chunks(N)) {
            // Spare lanes repeat the last.
            let lanes: [_; N] = from_fn(|lane| &group[lane.min(group.len() - 1)]);
            let points = curve.decompress([lanes.map(|it| &it.r), lanes.map(|it| &it.key)]);
            for (which, ((point, exists), width)) in points.into_iter().zip(widths).enumerate() {
                if exists.contains(&false) {
                    return false;
                }
                self.tabulate(curve, point, used, group.len(), width);
                for pair in scalars {
                    self.schedule(&pair[which], used, width, is_aligned);
                    used += table_size(width);
                }
            }
        }
        self.add_up(curve).has_small_order()[0]
    }

    /// Writes a table for each of the first `lanes`, from the entry `at` on.
    fn tabulate(&mut self, curve: &Curve<F, N>, point: Point<F, N>, at: usize, lanes: usize, width: usize) {
        let (end, mut twice) = (at + lanes * table_size(width), point);
        twice.double(1);
        self.tables.resize(end.max(self.tables.len()), curve.identity_entry);
        curve.tabulate(point, &curve.entries(&twice), &mut self.tables[at..end], table_size(width));
    }

    fn schedule(&mut self, scalar: &Scalar, table: usize, width: usize, is_aligned: bool) {
        let pick =
            |at: usize, digit: i32| self.picks[at].push((table as u16 + digit.unsigned_abs() as u16 / 2, digit < 0));
        if is_aligned { digits::aligned(scalar, width, pick) } else { digits::sparse(scalar, width, pick) }
    }

    fn add_up(&self, curve: &Curve<F, N>) -> Point<F, N> {
        let (mut sum, mut above) = (curve.identity, None);
        for (bit, picks) in self.picks.iter().enumerate().rev().filter(|(bit, picks)| *bit == 0 || !picks.is_empty()) {
            sum.double(above.replace(bit).map_or(0, |above| above - bit));
            for some in picks.chunks(N) {
                sum.add(from_fn(|lane| match some.get(lane) {
                    Some(&(entry, subtract)) => (&self.tables[usize::from(entry)], subtract),
                    None => (&curve.identity_entry, false),
                }));
            }
        }
        curve.fold(&mut sum, N);
        sum
    }
}

const _: () = assert!(table_size(BASE_WIDTH) + crate::MAX_BATCH * 2 * table_size(KEY_WIDTH) <= u16::MAX as usize);

//! A batch as one weighted sum, by Straus's method: all its points share one run of doublings. First each lane adds up all
//! that belongs at one bit, beside bits that have about as much. Then a lone point is doubled through those sums.

use crate::curve::Curve;
use crate::digits;
use crate::field::{Bytes, Field};
use crate::hints::{self, Hint};
use crate::lone::Lone;
use crate::{Equation, Residue, in_lanes, weights};

/// A table of width `w` has the odd multiples below 2^w.
const BASE_WIDTH: usize = 7;
const KEY_WIDTH: usize = 4;
const R_WIDTH: usize = 1;

const fn table_size(width: usize) -> usize {
    1 << (width - 1)
}

/// The identity, and the base point's table.
const FIXED_ENTRIES: usize = 1 + table_size(BASE_WIDTH);
const BITS: usize = 256;

pub struct Batch<F: Field<N>, const N: usize> {
    /// The fixed entries, and then the tables of the last batch.
    entries: Vec<F::Entry>,
    /// How many entries are to be added at each bit.
    counts: [u16; BITS],
    /// Row `n` has the `n`th of each bit: twice its place among the entries, and one more if it is subtracted.
    picks: Vec<[u16; BITS]>,
    sums: Vec<[F::Entry; N]>,
}

impl<F: Field<N>, const N: usize> Batch<F, N> {
    pub fn new(curve: &Curve<F, N>, base: &Bytes) -> Self {
        let mut rows = vec![[curve.identity_entry; N]; table_size(BASE_WIDTH)];
        curve.tabulate_odd(&curve.decompress([base; N]).0, &mut rows);
        let entries = [curve.identity_entry].into_iter().chain(rows.iter().map(|row| row[0])).collect();
        let sums = vec![[curve.identity_entry; N]; BITS.div_ceil(N)];
        Self { entries, counts: [0; BITS], picks: Vec::new(), sums }
    }

    /// At most [`MAX_BATCH`](crate::MAX_BATCH) of them.
    pub fn all_hold(&mut self, curve: &Curve<F, N>, equations: &[Equation], hints: &mut [Hint]) -> bool {
        if !hints::correct(curve, equations, hints) {
            return false;
        }
        self.counts.fill(0);
        let (weights, mut base, mut used) = (weights(equations), Residue::default(), FIXED_ENTRIES);
        for ((group, xs), weights) in equations.chunks(N).zip(hints.chunks(N)).zip(weights.chunks(N)) {
            let [rs, keys] = [(0, R_WIDTH), (1, KEY_WIDTH)].map(|(which, width)| {
                let encoded = in_lanes(group).map(|it| [&it.r, &it.key][which]);
                let (point, first) = (curve.point(in_lanes(xs).map(|it| &it[which]), encoded), used);
                used += N * table_size(width);
                self.entries.resize(used.max(self.entries.len()), curve.identity_entry);
                curve.tabulate_odd(&point, self.entries[first..used].as_chunks_mut().0);
                first
            });
            for (lane, (equation, weight)) in group.iter().zip(weights).enumerate() {
                let multiplier = weight.multiplier();
                base = base - multiplier.times(equation.s);
                self.schedule::<R_WIDTH>(weight, rs + lane, N);
                self.schedule::<KEY_WIDTH>(&multiplier.times(equation.k), keys + lane, N);
            }
        }
        self.schedule::<BASE_WIDTH>(&base, 1, 1);
        self.sum_has_small_order(curve)
    }

    /// The table's entries are `stride` apart, from `first` on.
    fn schedule<const WIDTH: usize>(&mut self, scalar: &Residue, first: usize, stride: usize) {
        let Self { counts, picks, .. } = self;
        digits::sparse(scalar, WIDTH, |bit, digit| {
            let (row, entry) = (usize::from(counts[bit]), first + digit.unsigned_abs() as usize / 2 * stride);
            if row == picks.len() {
                picks.push([0; BITS]);
            }
            picks[row][bit] = (entry << 1) as u16 | u16::from(digit < 0);
            counts[bit] += 1;
        });
    }

    /// A counting sort.
    fn bits_by_count(&self) -> [u8; BITS] {
        let (mut starts, mut bits) = (vec![0; self.picks.len() + 2], [0; BITS]);
        self.counts.iter().for_each(|&count| starts[usize::from(count) + 1] += 1);
        (1..starts.len()).for_each(|count| starts[count] += starts[count - 1]);
        for (bit, &count) in self.counts.iter().enumerate() {
            bits[starts[usize::from(count)]] = bit as u8;
            starts[usize::from(count)] += 1;
        }
        bits
    }

    fn sum_has_small_order(&mut self, curve: &Curve<F, N>) -> bool {
        let (bits, count) = (self.bits_by_count(), |bit: u8| usize::from(self.counts[usize::from(bit)]));
        let bits = &bits[bits.partition_point(|&bit| count(bit) == 0)..];
        let mut terms = [None; BITS];
        for (group, sums) in bits.rchunks(N).zip(&mut self.sums) {
            let lanes: [_; N] = in_lanes(group).map(|&bit| (bit, count(bit)));
            let sum = curve.sum(
                lanes[N - 1].1.max(2),
                #[inline(always)]
                |nth| {
                    let (row, mut picks) = (&self.picks[nth.min(self.picks.len() - 1)], [(&self.entries[0], false); N]);
                    for (&(bit, count), into) in lanes.iter().zip(&mut picks) {
                        let pick = usize::from(row[usize::from(bit)]) * usize::from(nth < count);
                        *into = (&self.entries[pick >> 1], pick & 1 == 1);
                    }
                    picks
                },
            );
            curve.write_entries(&sum, sums);
            group.iter().zip(&*sums).for_each(|(&bit, sum)| terms[usize::from(bit)] = Some(sum));
        }
        Lone::sum_has_small_order(curve, &terms)
    }
}

const _: () = assert!(FIXED_ENTRIES + crate::MAX_BATCH * (table_size(R_WIDTH) + table_size(KEY_WIDTH)) <= 1 << 15);

//! An encoded point has y and the sign of x. Finding x takes a square root, and the two of a signature are a quarter of its cost.
//! Checking an x that someone else has found takes four products.

use crate::curve::Curve;
use crate::field::{Bytes, Field};
use crate::{Equation, in_lanes};
use std::array::from_fn;

/// What may be the x of an equation's R, and that of its key. Zeros if nothing is known.
pub type Hint = [Bytes; 2];

/// Keeps each x that is right, and finds the others. False if some R or key is no point.
pub fn correct<F: Field<N>, const N: usize>(curve: &Curve<F, N>, equations: &[Equation], hints: &mut [Hint]) -> bool {
    let (xs, encoded) =
        (hints.as_flattened_mut(), |&at: &usize| [&equations[at / 2].r, &equations[at / 2].key][at % 2]);
    let (mut unknown, offered): (Vec<_>, Vec<_>) = (0..2 * equations.len()).partition(|&at| xs[at] == [0; 32]);
    for group in offered.chunks(N) {
        let lanes = in_lanes(group);
        let is_right = curve.is_x_of(lanes.map(|&at| &xs[at]), lanes.map(encoded));
        unknown.extend(group.iter().zip(is_right).filter(|(_, is_right)| !is_right).map(|(at, _)| at));
    }
    for groups in unknown.chunks(2 * N) {
        let lanes = |nth| in_lanes(&groups[nth * N..]).map(encoded);
        let found: &[_] =
            if groups.len() > N { &curve.find_x::<2>(from_fn(lanes)) } else { &curve.find_x::<1>(from_fn(lanes)) };
        for (&at, x) in groups.iter().zip(found.as_flattened()) {
            let Some(x) = x else { return false };
            xs[at] = *x;
        }
    }
    true
}

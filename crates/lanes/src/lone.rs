//! One point, with X, Y, Z and T in four lanes. A doubling or an addition is then two products in a row, in place of eight.
//! The formulas and their letters are those of [`Point`](crate::curve::Point).

use crate::curve::Curve;
use crate::field::{Field, NO_LANE as O};

pub struct Lone<F: Field<N>, const N: usize>(F::Quad);

const COORDINATES: [usize; 4] = [0, 1, 2, 3];

/// Four factors, each a sum of some of the four products in `$quad`.
macro_rules! mix {
    ($quad:expr, $($plus:expr),+ $(; minus $minus:expr)?) => {
        F::quad_sum([$(&F::shuffle($quad, $plus)),+], [$(&F::shuffle($quad, $minus))?])
    };
}

impl<F: Field<N>, const N: usize> Lone<F, N> {
    /// Whether `Σ 2^bit · terms[bit]` has small order, by Horner's rule.
    pub fn sum_has_small_order(curve: &Curve<F, N>, terms: &[Option<&F::Entry>]) -> bool {
        let [x, y_less_z, ..] = F::run(
            #[inline(always)]
            || {
                // The identity's entry begins with a one.
                let squares = F::quad_mul(&curve.identity_entry, &curve.identity_entry);
                let mut sum = Self(F::shuffle(&squares, [O, 0, 0, O]));
                // Three more doublings multiply by the cofactor.
                for term in terms.iter().rev().chain(&[None; 3]) {
                    sum.double();
                    if let Some(term) = term {
                        sum.add(term);
                    }
                }
                let [x, y, z, _] = COORDINATES;
                F::gather([&mix!(&sum.0, [x, y, O, O]; minus [O, z, O, O]); N])
            },
        );
        Curve::<F, N>::is_zero(&x)[0] && Curve::<F, N>::is_zero(&y_less_z)[0]
    }

    #[inline(always)]
    fn double(&mut self) {
        let ([x, y, z, _], [a, b, c, minus_e]) = (COORDINATES, COORDINATES);
        let it = &F::quad_mul(&mix!(&self.0, [x, y, z, x]), &mix!(&self.0, [x, y, z, y], [O, O, z, y]));
        let egge = mix!(it, [O, a, a, O]; minus [minus_e, b, b, minus_e]);
        let fhfh = mix!(it, [a, a, a, a], [c, b, c, b]; minus [b, O, b, O]);
        self.0 = F::quad_mul(&egge, &fhfh);
    }

    #[inline(always)]
    fn add(&mut self, entry: &F::Entry) {
        let ([x, y, z, t], [b, a, d, c]) = (COORDINATES, COORDINATES);
        let it = &F::quad_mul(&mix!(&self.0, [y, y, z, t], [x, O, O, O]; minus [O, x, O, O]), entry);
        let egge = mix!(it, [b, d, d, b], [O, c, c, O]; minus [a, O, O, a]);
        let fhfh = mix!(it, [d, b, d, b], [O, a, O, a]; minus [c, O, c, O]);
        self.0 = F::quad_mul(&egge, &fhfh);
    }
}

//! Ed25519 verification by ZIP-215, with one point in each lane of a vector. It takes variable time, and so is for
//! public data only. `journal/decisions/lanes.md` has the costs.
//!
//! `field` has the arithmetic of each kind of processor, and all their unsafe code. The rest is written
//! once over it. Every build has every kind, and asks the processor at run time.
//!
//! [`sha256`] stands apart: it has one message in each lane.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, unused))]

mod batch;
mod comb;
mod curve;
mod digits;
mod equation;
#[macro_use]
mod field;
mod hints;
mod lone;
mod regulars;
mod residue;
pub mod sha256;
mod sha512;
mod weights;

pub use equation::{Equation, Signed};
pub use hints::Hint;
pub use residue::Residue;
pub use weights::weights;

use batch::Batch;
use comb::Comb;
use curve::Curve;
use field::Field;
use regulars::Regulars;

/// The largest batch that is one sum. The tables of a larger one would not fit the second-level cache.
pub const MAX_BATCH: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Eight lanes of AVX-512 IFMA.
    Ifma,
    /// Four lanes of AVX2 with FMA.
    Avx2,
}

impl Kind {
    /// Those that this processor has, fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        [Self::Ifma, Self::Avx2].into_iter().filter(|kind| kind.maker().is_some())
    }

    /// None if this processor lacks the instructions.
    pub fn verifier(self) -> Option<Box<dyn Lanes>> {
        self.maker().map(|make| make())
    }

    fn maker(self) -> Option<Maker> {
        #[cfg(target_arch = "x86_64")]
        return match self {
            Self::Ifma => field::ifma::detect(),
            Self::Avx2 => field::avx2::detect(),
        };
        #[cfg(not(target_arch = "x86_64"))]
        None
    }
}

type Maker = fn() -> Box<dyn Lanes>;

/// One thread's verifier. What it has been asked before changes its speed, and never its answers.
pub trait Lanes {
    /// What [`Equation::new`] gives for each, if it gives one for all.
    fn equations(&self, signed: &[Signed]) -> Option<Vec<Equation>>;

    /// Whether all hold, by their sum under [`weights`]. Each has a hint, which changes only how long that takes.
    /// If they hold, all the hints are right afterwards.
    fn all_hold(&mut self, equations: &[Equation], hints: &mut [Hint]) -> bool;

    /// Whether each is the encoding of a point.
    fn are_points(&self, encoded: &[[u8; 32]]) -> Vec<bool>;

    /// Whether each holds, by a table for each key. That is quicker for a few signatures, but a table takes
    /// about 60 KB, and as long to make as three signatures. So this counts how often it is asked about each key, and
    /// gives None until every one has been seen `learn_after` times. It keeps the `max_keys` last used.
    fn each_holds_for_regulars(
        &mut self,
        equations: &[Equation],
        learn_after: u8,
        max_keys: usize,
    ) -> Option<Vec<bool>>;
}

/// The first `N` of a group that is not empty. Spare lanes repeat the last.
fn in_lanes<T, const N: usize>(group: &[T]) -> [&T; N] {
    std::array::from_fn(|lane| &group[lane.min(group.len() - 1)])
}

struct Verifier<F: Field<N>, const N: usize> {
    curve: Curve<F, N>,
    batch: Batch<F, N>,
    base: Comb<F, N>,
    /// None for a key that is no point.
    regulars: Regulars<Option<Comb<F, N>>>,
}

fn make<F: Field<N> + 'static, const N: usize>() -> Box<dyn Lanes> {
    let (curve, base) = (Curve::<F, N>::new(), curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED.0);
    let (batch, base) = (Batch::new(&curve, &base), Comb::new(&curve, &base).expect("the base is a point"));
    Box::new(Verifier { curve, batch, base, regulars: Regulars::default() })
}

impl<F: Field<N>, const N: usize> Lanes for Verifier<F, N> {
    fn equations(&self, signed: &[Signed]) -> Option<Vec<Equation>> {
        Equation::of_each::<F, N>(signed)
    }

    fn all_hold(&mut self, equations: &[Equation], hints: &mut [Hint]) -> bool {
        assert_eq!(equations.len(), hints.len());
        let mut batches = equations.chunks(MAX_BATCH).zip(hints.chunks_mut(MAX_BATCH));
        batches.all(|(batch, hints)| self.batch.all_hold(&self.curve, batch, hints))
    }

    fn are_points(&self, encoded: &[[u8; 32]]) -> Vec<bool> {
        let found = encoded.chunks(N).flat_map(|group| self.curve.find_x([in_lanes(group)])[0]);
        found.take(encoded.len()).map(|x| x.is_some()).collect()
    }

    fn each_holds_for_regulars(
        &mut self,
        equations: &[Equation],
        learn_after: u8,
        max_keys: usize,
    ) -> Option<Vec<bool>> {
        let keys = equations.iter().map(|equation| &equation.key);
        let combs = self.regulars.meet(keys, learn_after, max_keys, |key| Comb::new(&self.curve, key))?;
        let groups = equations.chunks(N).zip(combs.chunks(N));
        Some(
            groups.flat_map(|(equations, combs)| comb::each_holds(&self.curve, &self.base, equations, combs)).collect(),
        )
    }
}

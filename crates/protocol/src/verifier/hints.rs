//! M6: a leader has found the x of every point in its block's signatures, and spares its followers those square roots.
//! Hints are no part of the block. Nobody signs, stores or trusts them. `journal/decisions/sums.md` has the costs.

use super::{Check, Hint, Verifier};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Mutex;

/// Each under the first bytes of its signature, and in their order. One that is missing, misplaced or wrong only costs the
/// time that it would have saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hints(Vec<(u32, Hint)>);

fn tag(check: &Check) -> u32 {
    u32::from_le_bytes(check.signature.0.as_chunks().0[0])
}

impl Hints {
    /// 34 KiB. A leader whose blocks are larger is short of bandwidth sooner than its followers are of time.
    pub const MAX: usize = 512;

    pub fn are_too_many(&self) -> bool {
        self.0.len() > Self::MAX
    }

    /// One for each check.
    pub fn of(&self, checks: &[Check]) -> Vec<Hint> {
        let place = |check| self.0.binary_search_by_key(&tag(check), |it| it.0);
        checks.iter().map(|check| place(check).map_or_else(|_| Hint::default(), |at| self.0[at].1)).collect()
    }
}

/// A verifier that keeps the hints which another finds.
pub struct HintCollector<'a> {
    verifier: &'a dyn Verifier,
    found: Mutex<Vec<(u32, Hint)>>,
}

impl<'a> HintCollector<'a> {
    pub fn new(verifier: &'a dyn Verifier) -> Self {
        Self { verifier, found: Mutex::default() }
    }

    pub fn finish(self) -> Hints {
        let mut found = self.found.into_inner().expect("a panic ends the process");
        found.sort_by_cached_key(|it| it.0);
        Hints(found)
    }

    fn collect<T>(&self, checks: &[Check], verify: impl FnOnce(&mut [Hint]) -> T) -> T {
        let mut hints = vec![Hint::default(); checks.len()];
        let verdict = verify(&mut hints);
        let mut found = self.found.lock().expect("a panic ends the process");
        let room = Hints::MAX - found.len();
        found.extend(checks.iter().map(tag).zip(hints).filter(|it| it.1 != Hint::default()).take(room));
        verdict
    }
}

impl Verifier for HintCollector<'_> {
    fn all_valid(&self, checks: &[Check]) -> bool {
        self.collect(checks, |hints| self.verifier.all_valid_with(checks, hints))
    }

    fn each_valid(&self, checks: &[Check]) -> Vec<bool> {
        self.collect(checks, |hints| self.verifier.each_valid_with(checks, hints))
    }
}

//! M6: one signature rule everywhere, ZIP-215, under which single and batch verification always agree.

mod hints;
mod zip215;

pub use hints::{HintCollector, Hints};
pub use lanes::Hint;
pub(crate) use zip215::are_points;
#[cfg(feature = "fixtures")]
pub(crate) use zip215::signed;
pub use zip215::{Portable, Zip215};

use crate::{Hash, Invalid, PublicKey, Signature};
use std::ops::Deref;

/// A claim that `key` signed `digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Check {
    pub key: PublicKey,
    pub digest: Hash,
    pub signature: Signature,
}

/// Checks signatures by ZIP-215. It is a trait so that a process can spread a batch over its cores.
pub trait Verifier: Send + Sync {
    fn all_valid(&self, checks: &[Check]) -> bool;

    /// The verdict on each check, at the price of one batch when all are good.
    fn each_valid(&self, checks: &[Check]) -> Vec<bool> {
        if self.all_valid(checks) {
            return vec![true; checks.len()];
        }
        checks.chunks(1).map(|one| checks.len() > 1 && self.all_valid(one)).collect()
    }

    /// The same verdict as [`Self::all_valid`], whatever the hints, of which there is one for each check. Right ones save a
    /// quarter of the work. A verifier that has a use for them leaves those that it found in their place.
    fn all_valid_with(&self, checks: &[Check], _: &mut [Hint]) -> bool {
        self.all_valid(checks)
    }

    /// Likewise for [`Self::each_valid`].
    fn each_valid_with(&self, checks: &[Check], _: &mut [Hint]) -> Vec<bool> {
        self.each_valid(checks)
    }

    fn require(&self, checks: &[Check]) -> Result<(), Invalid> {
        if self.all_valid(checks) { Ok(()) } else { Err(Invalid::BadSignature) }
    }
}

/// A value whose signatures hold. Only this crate's `verify` functions make one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// For signatures that were checked before: those on our own disk, or inside a block that is already final.
pub struct AlreadyChecked;

impl Verifier for AlreadyChecked {
    fn all_valid(&self, _: &[Check]) -> bool {
        true
    }
}

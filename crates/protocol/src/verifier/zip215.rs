//! The verifiers: ours in lanes where the processor has them, and curve25519-dalek's for the rest and for every refusal.

use super::{Check, Verifier};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use lanes::{Equation, Kind, Lanes, MAX_BATCH, WeightedSum};
use std::cell::RefCell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A certificate, and its proposal. Only the keys of batches up to this size are counted and given tables.
const FEW: usize = 8;
/// A key's table then costs a tenth of what its signatures have cost, even if it never signs again.
const LEARN_AFTER: u8 = 32;

static KIND: OnceLock<Option<Kind>> = OnceLock::new();
/// Enough for a client of 72 shards.
static MAX_KEYS: AtomicUsize = AtomicUsize::new(512);

thread_local! {
    static LANES: RefCell<Option<Box<dyn Lanes>>> = RefCell::new(kind().and_then(Kind::verifier));
}

fn kind() -> Option<Kind> {
    *KIND.get_or_init(|| Kind::available().next())
}

fn name_of(kind: Option<Kind>) -> &'static str {
    match kind {
        Some(Kind::Ifma) => "ifma",
        Some(Kind::Avx2) => "avx2",
        None => "portable",
    }
}

/// Verifies on the calling thread, in the fastest way that this processor has.
pub struct Zip215;

impl Zip215 {
    /// `ifma`, `avx2` or `portable`.
    pub fn name() -> &'static str {
        name_of(kind())
    }

    /// Takes the verifier of this name in place of the fastest, before the first signature. The error lists those that
    /// this processor has.
    pub fn choose(name: &str) -> Result<(), Vec<&'static str>> {
        let kinds = || Kind::available().map(Some).chain([None]);
        let chosen = kinds().find(|&kind| name_of(kind) == name).ok_or_else(|| Vec::from_iter(kinds().map(name_of)))?;
        assert_eq!(*KIND.get_or_init(|| chosen), chosen, "another verifier is in use");
        Ok(())
    }

    /// Each thread keeps a table of about 60 KB for at most so many of the keys that sign often.
    pub fn keep_tables_for(keys: usize) {
        MAX_KEYS.store(keys, Ordering::Relaxed);
    }
}

/// None if the processor has no lanes, or dalek is the quicker. At most [`MAX_BATCH`] checks.
fn in_lanes(checks: &[Check]) -> Option<bool> {
    LANES.with_borrow_mut(|lanes| {
        let lanes = lanes.as_mut()?;
        let Some(equations) = equations(checks) else { return Some(false) };
        if checks.len() <= FEW
            && let Some(verdicts) =
                lanes.each_holds_for_regulars(&equations, LEARN_AFTER, MAX_KEYS.load(Ordering::Relaxed))
        {
            return Some(!verdicts.contains(&false));
        }
        // However few the signatures, a sum has 253 doublings in every lane.
        let least = if kind() == Some(Kind::Ifma) { 3 } else { 4 };
        (checks.len() >= least).then(|| lanes.all_hold(&equations))
    })
}

impl Verifier for Zip215 {
    fn all_valid(&self, checks: &[Check]) -> bool {
        checks.chunks(MAX_BATCH).all(|batch| in_lanes(batch) == Some(true) || Portable.all_valid(batch))
    }

    /// A forgery spoils its batch, and then its few neighbours. Only those are checked one by one.
    fn each_valid(&self, checks: &[Check]) -> Vec<bool> {
        let judge = |batch: &[Check]| match in_lanes(batch) {
            None => Portable.each_valid(batch),
            Some(true) => vec![true; batch.len()],
            Some(false) if batch.len() > FEW => batch.chunks(FEW).flat_map(|few| self.each_valid(few)).collect(),
            Some(false) => batch.chunks(1).map(|one| Portable.all_valid(one)).collect(),
        };
        checks.chunks(MAX_BATCH).flat_map(judge).collect()
    }
}

/// curve25519-dalek alone.
pub struct Portable;

impl Verifier for Portable {
    fn all_valid(&self, checks: &[Check]) -> bool {
        residue(checks).is_some_and(|residue| residue.mul_by_cofactor().is_identity())
    }
}

pub(crate) fn equations(checks: &[Check]) -> Option<Vec<Equation>> {
    checks.iter().map(|check| Equation::new(&check.key.0, &check.digest.0, &check.signature.0)).collect()
}

/// None if a signature or a key is malformed.
fn residue(checks: &[Check]) -> Option<EdwardsPoint> {
    let (equations, point) = (equations(checks)?, |bytes| CompressedEdwardsY(bytes).decompress());
    if let [one] = equations[..] {
        return Some(
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&one.k, &-point(one.key)?, &one.s) - point(one.r)?,
        );
    }
    let WeightedSum { scalars, base } = WeightedSum::of(&equations);
    let points = equations.iter().flat_map(|it| [it.r, it.key]).map(point).chain([Some(ED25519_BASEPOINT_POINT)]);
    let points = points.collect::<Option<Vec<_>>>()?;
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars.as_flattened().iter().chain([&base]), points))
}

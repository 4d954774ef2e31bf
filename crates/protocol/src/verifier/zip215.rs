//! The verifiers: ours in lanes where the processor has them, and curve25519-dalek's for the rest and for every refusal.

use super::{Check, Verifier};
use crate::{PublicKey, Signature};
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use lanes::{Equation, Hint, Kind, Lanes, MAX_BATCH, Signed, weights};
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

    /// For a JWT, which is longer than any digest.
    pub fn has_signed(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        let Some(equation) = Equation::of_message(&key.0, message, &signature.0) else { return false };
        LANES.with_borrow_mut(|lanes| by_tables(&mut **lanes.as_mut()?, &[equation])) == Some(true)
            || all_hold(&[equation])
    }

    /// Each thread keeps a table of about 60 KB for at most so many of the keys that sign often.
    pub fn keep_tables_for(keys: usize) {
        MAX_KEYS.store(keys, Ordering::Relaxed);
    }
}

/// Whether each key is a point. None if the processor has no lanes.
pub(crate) fn are_points(keys: &[[u8; 32]]) -> Option<Vec<bool>> {
    LANES.with_borrow(|lanes| Some(lanes.as_ref()?.are_points(keys)))
}

/// None if the processor has no lanes. At most [`MAX_BATCH`] checks.
fn in_lanes(checks: &[Check], hints: &mut [Hint]) -> Option<bool> {
    LANES.with_borrow_mut(|lanes| {
        let lanes = lanes.as_mut()?;
        let Some(equations) = lanes.equations(&signed(checks)) else { return Some(false) };
        by_tables(&mut **lanes, &equations).or_else(|| Some(lanes.all_hold(&equations, hints)))
    })
}

/// None unless they are few, and all their keys sign often.
fn by_tables(lanes: &mut dyn Lanes, equations: &[Equation]) -> Option<bool> {
    let few = Some(equations).filter(|it| it.len() <= FEW)?;
    lanes.each_holds_for_regulars(few, LEARN_AFTER, MAX_KEYS.load(Ordering::Relaxed)).map(|it| !it.contains(&false))
}

impl Verifier for Zip215 {
    fn all_valid(&self, checks: &[Check]) -> bool {
        self.all_valid_with(checks, &mut vec![Hint::default(); checks.len()])
    }

    fn all_valid_with(&self, checks: &[Check], hints: &mut [Hint]) -> bool {
        assert_eq!(checks.len(), hints.len());
        let mut batches = checks.chunks(MAX_BATCH).zip(hints.chunks_mut(MAX_BATCH));
        batches.all(|(batch, hints)| in_lanes(batch, hints) == Some(true) || Portable.all_valid(batch))
    }

    fn each_valid(&self, checks: &[Check]) -> Vec<bool> {
        self.each_valid_with(checks, &mut vec![Hint::default(); checks.len()])
    }

    /// A forgery spoils its batch, and then its few neighbours. Only those are checked one by one.
    fn each_valid_with(&self, checks: &[Check], hints: &mut [Hint]) -> Vec<bool> {
        assert_eq!(checks.len(), hints.len());
        let judge = |(batch, hints): (&[Check], _)| match in_lanes(batch, hints) {
            None => Portable.each_valid(batch),
            Some(true) => vec![true; batch.len()],
            Some(false) if batch.len() > FEW => batch.chunks(FEW).flat_map(|few| self.each_valid(few)).collect(),
            Some(false) => batch.chunks(1).map(|one| Portable.all_valid(one)).collect(),
        };
        checks.chunks(MAX_BATCH).zip(hints.chunks_mut(MAX_BATCH)).flat_map(judge).collect()
    }
}

/// curve25519-dalek alone.
pub struct Portable;

impl Verifier for Portable {
    fn all_valid(&self, checks: &[Check]) -> bool {
        signed(checks).into_iter().map(Equation::new).collect::<Option<Vec<_>>>().is_some_and(|it| all_hold(&it))
    }
}

fn all_hold(equations: &[Equation]) -> bool {
    weighted_sum(equations).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

pub(crate) fn signed(checks: &[Check]) -> Vec<Signed<'_>> {
    checks.iter().map(|check| (&check.key.0, &check.digest.0, &check.signature.0)).collect()
}

/// None if a signature or a key is malformed.
fn weighted_sum(equations: &[Equation]) -> Option<EdwardsPoint> {
    let point = |bytes| CompressedEdwardsY(bytes).decompress();
    if let [Equation { key, r, s, k }] = equations[..] {
        return Some(
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&k.into(), &-point(key)?, &s.into()) - point(r)?,
        );
    }
    let (mut scalars, mut points) = (vec![Scalar::ZERO], vec![ED25519_BASEPOINT_POINT]);
    for (equation, weight) in equations.iter().zip(weights(equations)) {
        let [weight, s, k] = [weight, equation.s, equation.k].map(Scalar::from);
        scalars[0] -= weight * s;
        scalars.extend([weight, weight * k]);
        points.extend([point(equation.r)?, point(equation.key)?]);
    }
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

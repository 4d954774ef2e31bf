//! Integers modulo p = 2^255 − 19, `N` at a time.
//!
//! Each kind's arithmetic is written over a trait of machine instructions. Its tests run that very code on intervals, which
//! proves that nothing overflows or is rounded, for all values that [`Field`]'s types can have.

/// An array of `$body` for each `$i`, since the compiler will not unroll this much by itself.
macro_rules! each {
    ($i:ident in [$($n:literal)*] $body:expr) => { [$({ let $i: usize = $n; $body }),*] };
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub mod avx2;
mod doubles;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub mod ifma;
mod integers;
mod limbs;
#[cfg(test)]
mod tests;

pub type Bytes = [u8; 32];

/// The most products that a factor may be made of.
const MAX_TERMS: usize = 3;

/// For [`Field::shuffle`]: a zero.
pub const NO_LANE: usize = 4;

/// Only factors are multiplied, and only products are added. So the types keep every limb within its bounds.
pub trait Field<const N: usize>: Copy {
    type Factor: Copy;
    type Product: Copy;
    /// Four factors of one lane, as they lie in a table.
    type Entry: Copy;
    /// Four products, laid out as an entry is.
    type Quad: Copy;

    /// Compiles `work`, and all that is inlined into it, for this kind of processor. Outside it the rest is right, and slow.
    fn run<T>(work: impl FnOnce() -> T) -> T;

    /// Ignores the top bit.
    fn load(bytes: [&Bytes; N]) -> Self::Factor;
    /// Canonical.
    fn store(it: &Self::Factor) -> [Bytes; N];
    fn gather(entries: [&Self::Entry; N]) -> [Self::Factor; 4];
    fn scatter(factors: &[Self::Factor; 4]) -> [Self::Entry; N];
    fn prefetch(entry: &Self::Entry);
    fn select(mask: [bool; N], if_set: &Self::Factor, otherwise: &Self::Factor) -> Self::Factor;

    fn mul(a: &Self::Factor, b: &Self::Factor) -> Self::Product;
    fn square(it: &Self::Factor) -> Self::Product;
    /// More than [`MAX_TERMS`] do not compile.
    fn sum<const P: usize, const M: usize>(plus: [&Self::Product; P], minus: [&Self::Product; M]) -> Self::Factor;

    /// As [`Self::mul`] and [`Self::sum`], by the same code and so within the same bounds.
    fn quad_mul(a: &Self::Entry, b: &Self::Entry) -> Self::Quad;
    fn quad_sum<const P: usize, const M: usize>(plus: [&Self::Quad; P], minus: [&Self::Quad; M]) -> Self::Entry;
    fn shuffle(it: &Self::Quad, from: [usize; 4]) -> Self::Quad;

    /// The sum of one product.
    #[inline(always)]
    fn one(it: &Self::Product) -> Self::Factor {
        Self::sum([it], [])
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline(always)]
fn prefetch<T>(it: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    for at in (0..size_of::<T>()).step_by(64) {
        // SAFETY: every x86-64 processor has the instruction, and it cannot fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(it).cast::<i8>().wrapping_add(at)) }
    }
}

/// Once `from` is known, the compiler makes one or two instructions of it.
///
/// # Safety
/// The processor must have AVX2.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline(always)]
unsafe fn shuffle(it: std::arch::x86_64::__m256i, from: [usize; 4]) -> std::arch::x86_64::__m256i {
    use std::arch::x86_64::{_mm256_and_si256, _mm256_permutevar8x32_epi32, _mm256_setr_epi64x};
    let [a, b, c, d] = each!(lane in [0 1 2 3] from[lane] as i64 * 0x2_0000_0002 + 0x1_0000_0000);
    let [e, f, g, h] = each!(lane in [0 1 2 3] -i64::from(from[lane] != NO_LANE));
    unsafe {
        _mm256_and_si256(
            _mm256_permutevar8x32_epi32(it, _mm256_setr_epi64x(a, b, c, d)),
            _mm256_setr_epi64x(e, f, g, h),
        )
    }
}

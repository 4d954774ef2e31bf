//! [`doubles`] in the four lanes of AVX2 with FMA.
//!
//! SAFETY, for all of this file: its types are private, and are used only by what [`detect`] returns once the processor has
//! shown that it has the instructions. Every vector is 32 bytes of plain numbers.

use super::doubles::{self, Doubles, rounder, unit};
use super::limbs::{canonical, limb};
use super::{Bytes, Field};
use std::arch::{asm, is_x86_feature_detected as has, x86_64::*};
use std::array::from_fn;
use std::hint::black_box;
use std::mem::transmute;

pub(crate) fn detect() -> Option<crate::Maker> {
    (has!("avx2") && has!("fma")).then_some(crate::make::<Avx2, 4>)
}

#[derive(Clone, Copy)]
struct Ymm(__m256d);

impl Doubles for Ymm {
    #[inline(always)]
    fn splat(value: f64) -> Self {
        Self(unsafe { _mm256_set1_pd(value) })
    }
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm256_add_pd(self.0, other.0) })
    }
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(unsafe { _mm256_sub_pd(self.0, other.0) })
    }
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(unsafe { _mm256_mul_pd(self.0, other.0) })
    }
    #[inline(always)]
    fn accumulate((high, low): (Self, Self), a: Self, b: Self) -> (Self, Self) {
        unsafe {
            let next = Self(_mm256_fmadd_pd(a.0, b.0, high.0));
            in_order(next, low.add(Self(_mm256_fmadd_pd(a.0, b.0, high.sub(next).0))))
        }
    }
    #[inline(always)]
    fn split(self, rounder: f64) -> (Self, Self) {
        let high = self.add(Self::splat(rounder)).sub(Self::splat(rounder));
        (high, self.sub(high))
    }
}

/// No instruction. It keeps the compiler to the order of the source, in which a product fits the sixteen registers.
#[inline]
#[target_feature(enable = "avx2")]
fn in_order(Ymm(mut high): Ymm, Ymm(mut low): Ymm) -> (Ymm, Ymm) {
    unsafe { asm!("/* {} {} */", inout(ymm_reg) high, inout(ymm_reg) low, options(nostack, preserves_flags)) };
    (Ymm(high), Ymm(low))
}

#[derive(Clone, Copy)]
struct Avx2;
#[derive(Clone, Copy)]
struct Factor([Ymm; 6]);
#[derive(Clone, Copy)]
struct Product([Ymm; 6]);
/// By limb, and then by factor.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Entry([Ymm; 6]);

#[inline(always)]
fn transpose([a, b, c, d]: [__m256d; 4]) -> [__m256d; 4] {
    unsafe {
        let pairs = [
            (_mm256_permute2f128_pd::<0x20>(a, c), _mm256_permute2f128_pd::<0x20>(b, d)),
            (_mm256_permute2f128_pd::<0x31>(a, c), _mm256_permute2f128_pd::<0x31>(b, d)),
        ];
        each!(k in [0 1 2 3] match (k % 2, pairs[k / 2]) {
            (0, (left, right)) => _mm256_unpacklo_pd(left, right),
            (_, (left, right)) => _mm256_unpackhi_pd(left, right),
        })
    }
}

impl Field<4> for Avx2 {
    type Factor = Factor;
    type Product = Product;
    type Entry = Entry;
    type Quad = Product;

    #[inline(always)]
    fn run<T>(work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx2,fma")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        unsafe { with_avx2(work) }
    }

    #[inline(always)]
    fn load(bytes: [&Bytes; 4]) -> Factor {
        Factor(each!(i in [0 1 2 3 4 5] unsafe {
            transmute::<[f64; 4], Ymm>(bytes.map(|it| limb::<6>(it, i) as f64 * unit(i)))
        }))
    }

    #[inline(always)]
    fn store(it: &Factor) -> [Bytes; 4] {
        let limbs = unsafe { transmute::<[Ymm; 6], [[f64; 4]; 6]>(it.0) };
        // Added to its rounder, a limb is the low bits of the double.
        let whole = |limb: f64, i| (limb + rounder(i)).to_bits() as i64 - rounder(i).to_bits() as i64;
        from_fn(|lane| canonical(each!(i in [0 1 2 3 4 5] whole(limbs[i][lane], i))))
    }

    #[inline(always)]
    fn gather(entries: [&Entry; 4]) -> [Factor; 4] {
        let limbs = each!(i in [0 1 2 3 4 5] transpose(each!(lane in [0 1 2 3] entries[lane].0[i].0)));
        each!(factor in [0 1 2 3] Factor(each!(i in [0 1 2 3 4 5] Ymm(limbs[i][factor]))))
    }

    #[inline(always)]
    fn scatter(factors: &[Factor; 4]) -> [Entry; 4] {
        let limbs = each!(i in [0 1 2 3 4 5] transpose(each!(factor in [0 1 2 3] factors[factor].0[i].0)));
        each!(lane in [0 1 2 3] Entry(each!(i in [0 1 2 3 4 5] Ymm(limbs[i][lane]))))
    }

    #[inline(always)]
    fn prefetch(entry: &Entry) {
        super::prefetch(entry);
    }

    #[inline(always)]
    fn select(mask: [bool; 4], if_set: &Factor, otherwise: &Factor) -> Factor {
        unsafe {
            let bytes = _mm256_cvtepu8_epi64(_mm_cvtsi32_si128(transmute::<[bool; 4], i32>(mask)));
            let signs = _mm256_castsi256_pd(_mm256_slli_epi64::<63>(bytes));
            Factor(each!(i in [0 1 2 3 4 5] Ymm(_mm256_blendv_pd(otherwise.0[i].0, if_set.0[i].0, signs))))
        }
    }

    /// It is not inlined: eight copies would not fit the cache of decoded instructions.
    #[inline(always)]
    fn mul(a: &Factor, b: &Factor) -> Product {
        Self::run(
            #[inline(always)]
            || Product(doubles::mul(&a.0, &b.0, black_box(&doubles::wrapped(&b.0)))),
        )
    }

    #[inline(always)]
    fn square(it: &Factor) -> Product {
        Product(doubles::square(&it.0))
    }

    #[inline(always)]
    fn sum<const P: usize, const M: usize>(plus: [&Product; P], minus: [&Product; M]) -> Factor {
        Factor(doubles::sum(plus.map(|it| &it.0), minus.map(|it| &it.0)))
    }

    #[inline(always)]
    fn quad_mul(a: &Entry, b: &Entry) -> Product {
        Self::mul(&Factor(a.0), &Factor(b.0))
    }

    #[inline(always)]
    fn quad_sum<const P: usize, const M: usize>(plus: [&Product; P], minus: [&Product; M]) -> Entry {
        Entry(Self::sum(plus, minus).0)
    }

    #[inline(always)]
    fn shuffle(it: &Product, from: [usize; 4]) -> Product {
        Product(each!(i in [0 1 2 3 4 5] unsafe {
            Ymm(_mm256_castsi256_pd(super::shuffle(_mm256_castpd_si256(it.0[i].0), from)))
        }))
    }
}

#[test]
fn it_agrees_with_big_integers() {
    detect().inspect(|_| super::tests::check::<Avx2, 4>());
}

//! [`integers`] in the eight lanes of AVX-512 IFMA.
//!
//! SAFETY, for all of this file: its types are private, and are used only by what [`detect`] returns once the processor has
//! shown that it has the instructions. Every vector is 32 or 64 bytes of plain integers.

use super::integers::{self, Integers};
use super::limbs::{canonical, limb};
use super::{Bytes, Field};
use std::arch::{asm, is_x86_feature_detected as has, x86_64::*};
use std::array::from_fn;
use std::mem::transmute;

pub(crate) fn detect() -> Option<crate::Maker> {
    (has!("avx512f") && has!("avx512vl") && has!("avx512dq") && has!("avx512ifma")).then_some(crate::make::<Ifma, 8>)
}

macro_rules! vector {
    ($name:ident($vector:ty) in $register:ident:
     $splat:ident $add:ident $sub:ident $left:ident $right:ident $and:ident $low:ident $high:ident) => {
        #[derive(Clone, Copy)]
        struct $name($vector);

        impl Integers for $name {
            #[inline(always)]
            fn splat(value: u64) -> Self {
                Self(unsafe { $splat(value as i64) })
            }
            #[inline(always)]
            fn add(self, other: Self) -> Self {
                Self(unsafe { $add(self.0, other.0) })
            }
            #[inline(always)]
            fn sub(self, other: Self) -> Self {
                Self(unsafe { $sub(self.0, other.0) })
            }
            #[inline(always)]
            fn times_19(self) -> Self {
                let eight = Self(unsafe { Self::opaque($left::<3>(self.0)) });
                let nine = eight.add(self);
                nine.add(nine).add(self)
            }
            #[inline(always)]
            fn split(self) -> (Self, Self) {
                unsafe { (Self($and(self.0, Self::splat((1 << 51) - 1).0)), Self($right::<51>(self.0))) }
            }
            #[inline(always)]
            fn add_low(self, a: Self, b: Self) -> Self {
                Self(unsafe { $low(self.0, a.0, b.0) })
            }
            #[inline(always)]
            fn add_high(self, a: Self, b: Self) -> Self {
                Self(unsafe { $high(self.0, a.0, b.0) })
            }
        }

        impl $name {
            /// No instruction. It keeps the compiler from turning shifts and additions into a multiplication, which would take three
            /// turns of the one port that IFMA has.
            #[inline]
            #[target_feature(enable = "avx512f")]
            fn opaque(mut it: $vector) -> $vector {
                unsafe { asm!("/* {} */", inout($register) it, options(pure, nomem, nostack, preserves_flags)) };
                it
            }
        }
    };
}

vector!(Zmm(__m512i) in zmm_reg:
    _mm512_set1_epi64 _mm512_add_epi64 _mm512_sub_epi64 _mm512_slli_epi64 _mm512_srli_epi64
    _mm512_and_si512 _mm512_madd52lo_epu64 _mm512_madd52hi_epu64);
vector!(Ymm(__m256i) in ymm_reg:
    _mm256_set1_epi64x _mm256_add_epi64 _mm256_sub_epi64 _mm256_slli_epi64 _mm256_srli_epi64
    _mm256_and_si256 _mm256_madd52lo_epu64 _mm256_madd52hi_epu64);

#[derive(Clone, Copy)]
struct Ifma;
#[derive(Clone, Copy)]
struct Factor([Zmm; 5]);
#[derive(Clone, Copy)]
struct Product([Zmm; 5]);
/// By limb, and then by factor.
#[derive(Clone, Copy)]
struct Entry([Ymm; 5]);
#[derive(Clone, Copy)]
struct Quad([Ymm; 5]);

/// Transposes the four-by-four matrices in the low halves and in the high halves.
#[inline(always)]
fn transpose([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    unsafe {
        let (first, second) =
            (_mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13), _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15));
        let pairs = [
            (_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d)),
            (_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d)),
        ];
        each!(k in [0 1 2 3] _mm512_permutex2var_epi64(pairs[k % 2].0, if k < 2 { first } else { second }, pairs[k % 2].1))
    }
}

impl Field<8> for Ifma {
    type Factor = Factor;
    type Product = Product;
    type Entry = Entry;
    type Quad = Quad;

    #[inline(always)]
    fn run<T>(work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512vl,avx512dq,avx512ifma")]
        fn with_ifma<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        unsafe { with_ifma(work) }
    }

    #[inline(always)]
    fn load(bytes: [&Bytes; 8]) -> Factor {
        Factor(each!(i in [0 1 2 3 4] unsafe { transmute::<[i64; 8], Zmm>(bytes.map(|it| limb::<5>(it, i))) }))
    }

    #[inline(always)]
    fn store(it: &Factor) -> [Bytes; 8] {
        let limbs = unsafe { transmute::<[Zmm; 5], [[i64; 8]; 5]>(it.0) };
        from_fn(|lane| canonical(limbs.map(|limb| limb[lane])))
    }

    #[inline(always)]
    fn gather(entries: [&Entry; 8]) -> [Factor; 4] {
        let limbs = each!(i in [0 1 2 3 4] transpose(each!(lane in [0 1 2 3] unsafe {
            _mm512_inserti64x4::<1>(_mm512_castsi256_si512(entries[lane].0[i].0), entries[lane + 4].0[i].0)
        })));
        each!(factor in [0 1 2 3] Factor(each!(i in [0 1 2 3 4] Zmm(limbs[i][factor]))))
    }

    #[inline(always)]
    fn scatter(factors: &[Factor; 4]) -> [Entry; 8] {
        let limbs = each!(i in [0 1 2 3 4] transpose(each!(factor in [0 1 2 3] factors[factor].0[i].0)));
        each!(lane in [0 1 2 3 4 5 6 7] Entry(each!(i in [0 1 2 3 4] unsafe {
            transmute::<__m512i, [Ymm; 2]>(limbs[i][lane % 4])[lane / 4]
        })))
    }

    #[inline(always)]
    fn prefetch(entry: &Entry) {
        super::prefetch(entry);
    }

    #[inline(always)]
    fn select(mask: [bool; 8], if_set: &Factor, otherwise: &Factor) -> Factor {
        unsafe {
            let bytes = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(transmute::<[bool; 8], i64>(mask)));
            let mask = _mm512_test_epi64_mask(bytes, bytes);
            Factor(each!(i in [0 1 2 3 4] Zmm(_mm512_mask_blend_epi64(mask, otherwise.0[i].0, if_set.0[i].0))))
        }
    }

    #[inline(always)]
    fn mul(a: &Factor, b: &Factor) -> Product {
        Product(integers::mul(&a.0, &b.0))
    }

    #[inline(always)]
    fn square(it: &Factor) -> Product {
        Product(integers::square(&it.0))
    }

    #[inline(always)]
    fn sum<const P: usize, const M: usize>(plus: [&Product; P], minus: [&Product; M]) -> Factor {
        Factor(integers::sum(plus.map(|it| &it.0), minus.map(|it| &it.0)))
    }

    #[inline(always)]
    fn quad_mul(a: &Entry, b: &Entry) -> Quad {
        Quad(integers::mul(&a.0, &b.0))
    }

    #[inline(always)]
    fn quad_sum<const P: usize, const M: usize>(plus: [&Quad; P], minus: [&Quad; M]) -> Entry {
        Entry(integers::sum(plus.map(|it| &it.0), minus.map(|it| &it.0)))
    }

    #[inline(always)]
    fn shuffle(it: &Quad, from: [usize; 4]) -> Quad {
        Quad(each!(i in [0 1 2 3 4] Ymm(unsafe { super::shuffle(it.0[i].0, from) })))
    }
}

#[test]
fn it_agrees_with_big_integers() {
    detect().inspect(|_| super::tests::check::<Ifma, 8>());
}

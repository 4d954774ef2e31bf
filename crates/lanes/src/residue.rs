//! Integers modulo the group's order, by fiat-crypto's proven arithmetic. dalek's `Scalar` unpacks, reduces and packs around
//! every operation.

use crate::field::Bytes;
use curve25519_dalek::Scalar;
use fiat_crypto::curve25519_scalar_64::{
    fiat_25519_scalar_add, fiat_25519_scalar_montgomery_domain_field_element as Words, fiat_25519_scalar_mul,
    fiat_25519_scalar_sub,
};
use std::array::from_fn;
use std::ops::{Add, Sub};

const ORDER: [u64; 4] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];

/// Lowest word first, and always below the order, which is all that fiat-crypto's proofs ask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Residue([u64; 4]);

/// A residue times 2^256 (Montgomery's form), ready to multiply others.
#[derive(Clone, Copy)]
pub(crate) struct Multiplier(Residue);

const TWO_TO_192: Multiplier =
    Multiplier(Residue([0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0x0ed9ce5a30a2c131]));
const TWO_TO_256: Multiplier =
    Multiplier(Residue([0xa40611e3449c0f01, 0xd00e1ba768859347, 0xceec73d217f5be65, 0x0399411b7c309a3d]));
const TWO_TO_384: Multiplier =
    Multiplier(Residue([0xe372e8efd301e8d4, 0xad24db5f36cabecd, 0xf2ee573e5a6e5f71, 0x0b5c63aa97a331b4]));

/// At most 32 bytes, in whole words.
fn words_of(bytes: &[u8]) -> [u64; 4] {
    from_fn(|at| bytes.as_chunks().0.get(at).copied().map_or(0, u64::from_le_bytes))
}

impl Residue {
    /// None unless it is below the order.
    pub(crate) fn from_words(words: [u64; 4]) -> Option<Self> {
        words.iter().rev().lt(ORDER.iter().rev()).then_some(Self(words))
    }

    pub(crate) fn from_canonical(bytes: &Bytes) -> Option<Self> {
        Self::from_words(words_of(bytes))
    }

    pub(crate) fn from_wide(bytes: &[u8; 64]) -> Self {
        let [low, middle, high] = [&bytes[..24], &bytes[24..48], &bytes[48..]].map(|part| Self(words_of(part)));
        low + TWO_TO_192.times(middle) + TWO_TO_384.times(high)
    }

    pub(crate) fn words(&self) -> &[u64; 4] {
        &self.0
    }

    pub(crate) fn to_bytes(self) -> Bytes {
        *self.0.map(u64::to_le_bytes).as_flattened().first_chunk().expect("four words have 32 bytes")
    }

    pub(crate) fn multiplier(self) -> Multiplier {
        Multiplier(TWO_TO_256.times(self))
    }

    fn apply(self, operation: impl Fn(&mut Words, &Words, &Words), other: Self) -> Self {
        let mut result = Words([0; 4]);
        operation(&mut result, &Words(self.0), &Words(other.0));
        Self(result.0)
    }
}

impl Multiplier {
    #[inline(never)]
    pub fn times(self, other: Residue) -> Residue {
        self.0.apply(fiat_25519_scalar_mul, other)
    }
}

impl Add for Residue {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.apply(fiat_25519_scalar_add, other)
    }
}

impl Sub for Residue {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.apply(fiat_25519_scalar_sub, other)
    }
}

impl From<Scalar> for Residue {
    fn from(scalar: Scalar) -> Self {
        Self(words_of(scalar.as_bytes()))
    }
}

impl From<Residue> for Scalar {
    fn from(residue: Residue) -> Self {
        Self::from_bytes_mod_order(residue.to_bytes())
    }
}

#[test]
fn it_agrees_with_dalek_on_words_at_their_edges() {
    let mut rng = fastrand::Rng::with_seed(252);
    let mut before = (Residue::default(), Scalar::ZERO);
    for _ in 0..100_000 {
        let words: [u64; 8] =
            from_fn(|at| [0, ORDER[at % 4], rng.u64(..)][rng.usize(..3)].wrapping_add_signed(rng.i64(-1..=1)));
        let wide: [u8; 64] = words.map(u64::to_le_bytes).as_flattened().try_into().unwrap();
        let narrow = wide.first_chunk().unwrap();
        assert_eq!(
            Residue::from_canonical(narrow),
            Scalar::from_canonical_bytes(*narrow).into_option().map(Into::into)
        );
        let (ours, theirs) = (Residue::from_wide(&wide), Scalar::from_bytes_mod_order_wide(&wide));
        assert_eq!(
            [ours, ours + before.0, ours - before.0, ours.multiplier().times(before.0)],
            [theirs, theirs + before.1, theirs - before.1, theirs * before.1].map(Residue::from)
        );
        before = (ours, theirs);
    }
}

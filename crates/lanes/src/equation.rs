//! What a signature claims, as numbers.

use crate::field::Bytes;
use curve25519_dalek::Scalar;
use sha2::{Digest, Sha256, Sha512};

/// `8·s·B = 8·R + 8·k·A`, where A is the key. Any encoding of a point is accepted.
#[derive(Clone, Copy, Debug)]
pub struct Equation {
    pub key: Bytes,
    pub r: Bytes,
    pub s: Scalar,
    pub k: Scalar,
}

impl Equation {
    /// None unless `s` is canonical.
    pub fn new(key: &Bytes, message: &[u8], signature: &[u8; 64]) -> Option<Self> {
        let (r, s) = (*signature.first_chunk()?, *signature.last_chunk()?);
        let k = Sha512::new_with_prefix(r).chain_update(key).chain_update(message).finalize();
        let (s, k) = (Option::from(Scalar::from_canonical_bytes(s))?, Scalar::from_bytes_mod_order_wide(&k.into()));
        Some(Self { key: *key, r, s, k })
    }
}

/// The scalars of `Σ z·R + Σ z·k·A − (Σ z·s)·B`, which has small order if all equations hold, and otherwise with a chance of
/// 2^-127. The weights `z` are hashed from the whole batch (`k` covers the key, the message and `R`), so a forger cannot
/// choose errors that cancel, and no random numbers are needed.
pub struct WeightedSum {
    /// For each equation, that of its R and that of its key.
    pub scalars: Vec<[Scalar; 2]>,
    pub base: Scalar,
}

impl WeightedSum {
    pub fn of(equations: &[Equation]) -> Self {
        let mut batch = Sha256::new();
        for equation in equations {
            batch.update(equation.k.as_bytes());
            batch.update(equation.s.as_bytes());
        }
        let (seeded, mut base) = (Sha256::new_with_prefix(batch.finalize()), Scalar::ZERO);
        let weigh = |(index, equation): (u64, &Equation)| {
            let hash: Bytes = seeded.clone().chain_update(index.to_le_bytes()).finalize().into();
            // Odd, so that it stays short when it is written in odd digits.
            let weight = Scalar::from(u128::from_le_bytes(hash.as_chunks().0[0]) | 1);
            base -= weight * equation.s;
            [weight, weight * equation.k]
        };
        let scalars = (0..).zip(equations).map(weigh).collect();
        Self { scalars, base }
    }
}

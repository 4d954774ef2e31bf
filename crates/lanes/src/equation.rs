//! What a signature claims, as numbers.

use crate::field::{Bytes, Field};
use crate::{Residue, in_lanes, sha512};
use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};

/// A key, the digest that it is said to have signed, and the signature.
pub type Signed<'a> = (&'a Bytes, &'a Bytes, &'a [u8; 64]);

/// `8·s·B = 8·R + 8·k·A`, where A is the key. Any encoding of a point is accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Equation {
    pub key: Bytes,
    pub r: Bytes,
    pub s: Residue,
    pub k: Residue,
}

impl Equation {
    /// None unless `s` is canonical. It uses no arithmetic of ours.
    pub fn new((key, digest, signature): Signed) -> Option<Self> {
        Self::of_message(key, digest, signature)
    }

    /// The same for a message of any length.
    pub fn of_message(key: &Bytes, message: &[u8], signature: &[u8; 64]) -> Option<Self> {
        let (r, s) = (*signature.first_chunk()?, *signature.last_chunk()?);
        let k = Sha512::new_with_prefix(r).chain_update(key).chain_update(message).finalize();
        let (s, k) = (Scalar::from_canonical_bytes(s).into_option()?, Scalar::from_bytes_mod_order_wide(&k.into()));
        Some(Self { key: *key, r, s: s.into(), k: k.into() })
    }

    /// The same for many.
    pub(crate) fn of_each<F: Field<N>, const N: usize>(all: &[Signed]) -> Option<Vec<Self>> {
        let mut equations = Vec::with_capacity(all.len());
        for group in all.chunks(N) {
            let messages = in_lanes(group).map(|&(key, digest, signature)| [&signature.as_chunks().0[0], key, digest]);
            let hashes = F::run(
                #[inline(always)]
                || sha512::digests::<N>(messages),
            );
            for (&(key, _, signature), hash) in group.iter().zip(&hashes) {
                let (r, s) = (*signature.first_chunk()?, Residue::from_canonical(signature.last_chunk()?)?);
                equations.push(Self { key: *key, r, s, k: Residue::from_wide(hash) });
            }
        }
        Some(equations)
    }
}

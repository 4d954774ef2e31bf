//! Ed25519 keys. What they sign is always a 32-byte digest with a [`Domain`], which no TLS handshake can be.

use crate::codec::hex_bytes;
use crate::{Domain, Hash};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use crypto_bigint::{JacobiSymbol, Limb, Odd, U256};
use curve25519_dalek::constants::EIGHT_TORSION;
use std::fmt;
use std::sync::{Arc, LazyLock};

hex_bytes!(
    /// An Ed25519 public key, as it was received: it need not be a point of the curve.
    PublicKey,
    32
);
hex_bytes!(
    /// An Ed25519 signature.
    Signature,
    64
);

impl PublicKey {
    /// M1: whether it is non-canonical or of small order, in which case ZIP-215 could let anyone sign for it.
    /// Looks at the bytes only, since every validator asks this of every transfer.
    pub fn is_weak(&self) -> bool {
        static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> = LazyLock::new(|| EIGHT_TORSION.map(|p| y_of(p.compress().0)));
        let y = y_of(self.0);
        let at_least_p = y[0] >= 0xed && y[1..31] == [0xff; 30] && y[31] == 0x7f;
        at_least_p || SMALL_ORDER.iter().any(|small| small[0] == self.0[0] && *small == y)
    }

    /// Whether a secret key for it can exist.
    pub fn is_usable(&self) -> bool {
        !self.is_weak() && is_on_curve(U256::from_le_slice(&y_of(self.0)))
    }
}

/// Whether x² = (y² − 1) / (dy² + 1) has a root. The divisor is never zero, so the quotient is a square if the product is.
/// Its Jacobi symbol tells that sooner than the root can be found.
fn is_on_curve(y: U256) -> bool {
    const P: Odd<U256> = Odd::<U256>::from_be_hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");
    const D: U256 = U256::from_be_hex("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3");
    // The arithmetic is modulo 2p, which is this much less than 2²⁵⁶.
    const GAP: Limb = Limb(38);
    let yy = y.mul_mod_special(&y, GAP);
    let divisor = yy.mul_mod_special(&D, GAP).add_mod_special(&U256::ONE, GAP);
    let product = yy.sub_mod_special(&U256::ONE, GAP).mul_mod_special(&divisor, GAP);
    !matches!(product.jacobi_symbol_vartime(&P), JacobiSymbol::MinusOne)
}

fn y_of(mut point: [u8; 32]) -> [u8; 32] {
    point[31] &= 0x7f;
    point
}

/// An Ed25519 secret key. Clones share it, and printing shows only its public half.
#[derive(Clone)]
pub struct SecretKey(Arc<Secret>);

struct Secret {
    seed: [u8; 32],
    pair: Ed25519KeyPair,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let public = PublicKey(pair.public_key().as_ref().try_into().expect("public keys have 32 bytes"));
        Self(Arc::new(Secret { seed, pair, public }))
    }

    /// A key that anyone can work out from its label and number: for demos, the lab and tests, never for money.
    pub fn derived(label: &str, number: u64) -> Self {
        Self::from_seed(Hash::of(Domain::Derived, &(label, number)).0)
    }

    /// The secret itself, for its key file and for TLS.
    pub fn seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    pub fn public(&self) -> PublicKey {
        self.0.public
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.0.pair.sign(&digest.0).as_ref().try_into().expect("signatures have 64 bytes"))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "SecretKey(of {:?})", self.public())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::edwards::CompressedEdwardsY;

    #[test]
    fn a_key_is_on_the_curve_exactly_if_it_can_be_decompressed() {
        let mut random = fastrand::Rng::with_seed(1);
        let near_the_ends =
            (0..=255).flat_map(|low| [0, 0xff].map(|rest| std::array::from_fn(|at| [low, rest][at.min(1)])));
        let drawn =
            (0..20_000).map(|number| std::array::from_fn(|_| [random.u8(..), 0, 0xff][random.usize(..=number % 3)]));
        for key in near_the_ends.chain(drawn) {
            let has_x = CompressedEdwardsY(key).decompress().is_some();
            assert_eq!(is_on_curve(U256::from_le_slice(&y_of(key))), has_x, "{}", PublicKey(key));
        }
    }
}

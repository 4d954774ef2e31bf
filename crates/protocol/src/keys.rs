//! Ed25519 keys. What they sign is always a 32-byte digest with a [`Domain`], which no TLS handshake can be.

use crate::codec::hex_bytes;
use crate::{Domain, Hash};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use std::fmt;
use std::panic::RefUnwindSafe;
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
        !self.is_weak() && CompressedEdwardsY(self.0).decompress().is_some()
    }
}

fn y_of(mut point: [u8; 32]) -> [u8; 32] {
    point[31] &= 0x7f;
    point
}

/// An Ed25519 secret key. Clones share it, and printing shows only its public half.
#[derive(Clone)]
pub struct SecretKey(Arc<Secret>);

struct Secret {
    public: PublicKey,
    keeper: Keeper,
}

type Sign = dyn Fn(&[u8]) -> Result<Signature, String> + Send + Sync + RefUnwindSafe;

enum Keeper {
    Memory { seed: [u8; 32], pair: Ed25519KeyPair },
    External { sign: Box<Sign>, give_up: fn(String) -> ! },
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let public = PublicKey(pair.public_key().as_ref().try_into().expect("public keys have 32 bytes"));
        Self(Arc::new(Secret { public, keeper: Keeper::Memory { seed, pair } }))
    }

    /// One that is kept elsewhere, as in an HSM. `sign` gives the Ed25519 signature of a message. If that fails for a caller
    /// who cannot go on without one, `give_up` is told why.
    pub fn external(
        public: PublicKey,
        sign: impl Fn(&[u8]) -> Result<Signature, String> + Send + Sync + RefUnwindSafe + 'static,
        give_up: fn(String) -> !,
    ) -> Self {
        Self(Arc::new(Secret { public, keeper: Keeper::External { sign: Box::new(sign), give_up } }))
    }

    /// Such a key may take long to sign, and may fail.
    pub fn is_external(&self) -> bool {
        matches!(self.0.keeper, Keeper::External { .. })
    }

    /// A key that anyone can work out from its label and number: for demos, the lab and tests, never for money.
    pub fn derived(label: &str, number: u64) -> Self {
        Self::from_seed(Hash::of(Domain::Derived, &(label, number)).0)
    }

    /// The secret itself, for its key file and for TLS. Panics if it is [external](Self::external).
    pub fn seed(&self) -> &[u8; 32] {
        let Keeper::Memory { seed, .. } = &self.0.keeper else { panic!("an external key only signs") };
        seed
    }

    pub fn public(&self) -> PublicKey {
        self.0.public
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        self.sign_message(&digest.0)
    }

    /// For a caller who outlasts the failure of an [external](Self::external) key.
    pub fn try_sign(&self, digest: &Hash) -> Result<Signature, String> {
        match &self.0.keeper {
            Keeper::Memory { .. } => Ok(self.sign(digest)),
            Keeper::External { sign, .. } => sign(&digest.0),
        }
    }

    /// For a JWT, which is longer than any digest.
    pub fn sign_message(&self, message: &[u8]) -> Signature {
        match &self.0.keeper {
            Keeper::Memory { pair, .. } => {
                Signature(pair.sign(message).as_ref().try_into().expect("signatures have 64 bytes"))
            }
            Keeper::External { sign, give_up } => sign(message).unwrap_or_else(|why| give_up(why)),
        }
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "SecretKey(of {:?})", self.public())
    }
}

//! V1: from rules 5 on, a settlement shows its payer's balance only to whoever holds the signed transfer.

use crate::{Amount, Domain, Hash, Signature};

/// What seals one balance. Nobody can work it out without the signature, which no receipt holds.
pub struct Pad(Hash);

impl Pad {
    pub fn of(signature: &Signature) -> Self {
        Self(Hash::of(Domain::Pad, signature))
    }

    /// The same, several at a time.
    pub fn of_each<'a>(signatures: impl Iterator<Item = &'a Signature> + Clone) -> impl Iterator<Item = Self> {
        Hash::of_each(Domain::Pad, signatures).into_iter().map(Self)
    }

    fn mask(&self, bytes: [u8; 8]) -> [u8; 8] {
        std::array::from_fn(|at| bytes[at] ^ self.0.0[at])
    }

    /// A transfer has many valid signatures. This tells the one that was executed from the others.
    fn check(&self) -> [u8; 16] {
        std::array::from_fn(|at| self.0.0[8 + at])
    }
}

/// A payer's balance after a transfer, plain or sealed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PayerBalance {
    pub(crate) bytes: [u8; 8],
    /// If it is sealed.
    pub(crate) check: Option<[u8; 16]>,
}

impl PayerBalance {
    pub fn sealed(balance: Amount, pad: &Pad) -> Self {
        Self { bytes: pad.mask(balance.0.to_le_bytes()), check: Some(pad.check()) }
    }

    /// None if it is sealed.
    pub fn plain(&self) -> Option<Amount> {
        self.check.is_none().then_some(Amount(u64::from_le_bytes(self.bytes)))
    }

    /// None if it is sealed under another signature.
    pub fn open(&self, signature: &Signature) -> Option<Amount> {
        let Some(check) = self.check else { return self.plain() };
        let pad = Pad::of(signature);
        (pad.check() == check).then(|| Amount(u64::from_le_bytes(pad.mask(self.bytes))))
    }
}

impl From<Amount> for PayerBalance {
    fn from(plain: Amount) -> Self {
        Self { bytes: plain.0.to_le_bytes(), check: None }
    }
}

impl std::fmt::Debug for PayerBalance {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.plain() {
            Some(plain) => write!(f, "{plain}"),
            None => write!(f, "sealed as {}", hex::encode(self.bytes)),
        }
    }
}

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

/// A payer's balance after a transfer or an operation. Each `[u8; 8]` is little-endian.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PayerBalance {
    Plain([u8; 8]),
    Sealed {
        check: [u8; 16],
        masked: [u8; 8],
    },
    /// P8: whoever signed the operation could open a seal, and has no right to know.
    Withheld,
    /// I1: a repeat shows no balance. This room holds the end of the first's id, so that no settlement is larger for it.
    EndOfFirst([u8; 24]),
}

impl PayerBalance {
    /// C3: what a transfer shows whose key has been replaced. No signature opens it. `Withheld` would mean a repeat.
    pub const FOR_REPLACED_KEY: Self = Self::Sealed { check: [0; 16], masked: [0; 8] };
    /// C4: the same for what a freeze has declined.
    pub const FOR_FREEZE: Self = Self::Sealed { check: [0; 16], masked: 1u64.to_le_bytes() };

    pub fn sealed(balance: Amount, pad: &Pad) -> Self {
        Self::Sealed { check: pad.check(), masked: pad.mask(balance.0.to_le_bytes()) }
    }

    /// None if it is sealed or withheld.
    pub fn plain(&self) -> Option<Amount> {
        if let Self::Plain(bytes) = *self { Some(Amount(u64::from_le_bytes(bytes))) } else { None }
    }

    /// None if it is sealed under another signature, or withheld.
    pub fn open(&self, signature: &Signature) -> Option<Amount> {
        let Self::Sealed { check, masked } = *self else { return self.plain() };
        let pad = Pad::of(signature);
        (pad.check() == check).then(|| Amount(u64::from_le_bytes(pad.mask(masked))))
    }
}

impl From<Amount> for PayerBalance {
    fn from(plain: Amount) -> Self {
        Self::Plain(plain.0.to_le_bytes())
    }
}

impl std::fmt::Debug for PayerBalance {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match *self {
            Self::Plain(bytes) => write!(f, "{}", u64::from_le_bytes(bytes)),
            Self::Sealed { masked, .. } => write!(f, "sealed as {}", hex::encode(masked)),
            Self::Withheld | Self::EndOfFirst(_) => write!(f, "withheld"),
        }
    }
}

//! M2: a transfer has no sequence number. A nonce makes it unique, and an expiry bounds how long it is remembered.

use crate::codec::{hex_bytes, refuse};
use crate::error::require;
use crate::{
    Address, Amount, Check, Domain, Hash, Invalid, NetworkId, Rules, SecretKey, Signature, Time, Verified, Verifier,
    payees,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::time::Duration;

pub const DEFAULT_LIFETIME: Duration = Duration::from_secs(30);
pub const MAX_LIFETIME: Duration = Duration::from_secs(120);
/// M3: how long after its expiry a transfer is still remembered, or executed as expired.
pub const GRACE: Duration = Duration::from_secs(60);

hex_bytes!(
    /// The hash of a transfer without its signature, and the digest that its payer signs.
    TransferId,
    32
);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub network: NetworkId,
    pub payer: Address,
    pub payee: Address,
    pub amount: Amount,
    pub nonce: [u8; 16],
    pub reference: Reference,
    pub expiry: Time,
}

/// What a block of a given time may do with a transfer that it does not remember (M3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// Its expiry is too far ahead: it cannot execute yet.
    Early,
    Live,
    /// It executes as expired.
    InGrace,
    /// It may have been forgotten, so it cannot execute at all.
    PastGrace,
}

impl Timing {
    pub fn of(expiry: Time, block_time: Time) -> Self {
        if expiry > block_time + MAX_LIFETIME {
            Self::Early
        } else if block_time <= expiry {
            Self::Live
        } else if block_time <= expiry + GRACE {
            Self::InGrace
        } else {
            Self::PastGrace
        }
    }
}

impl Transfer {
    pub fn id(&self) -> TransferId {
        TransferId(Hash::of(Domain::Transfer, self).0)
    }

    pub fn sign(self, payer: &SecretKey) -> SignedTransfer {
        SignedTransfer { signature: payer.sign(&Hash(self.id().0)), transfer: self }
    }

    /// M4: everything that makes a transfer invalid, but for its signature.
    pub fn check_form(&self, network: NetworkId) -> Result<(), Invalid> {
        require(self.network == network, Invalid::WrongNetwork)?;
        require(self.amount > Amount::ZERO, Invalid::ZeroAmount)?;
        // A payer that is off the curve has no valid signature.
        require(!self.payer.0.is_weak() && payees::is_usable(&self.payee.0), Invalid::WeakKey)
    }

    /// Before [`Transfer::check_form`].
    pub fn warm<'a>(transfers: impl Iterator<Item = &'a Self> + Clone) {
        payees::warm(transfers.map(|it| &it.payee.0));
    }

    pub fn timing(&self, block_time: Time) -> Timing {
        Timing::of(self.expiry, block_time)
    }

    /// U4: the first under which it can execute.
    pub fn rules(&self) -> Rules {
        if self.reference.0.len() > Reference::MAX_BYTES_UNDER_RULES_4 { Rules::LONG_REFERENCES } else { Rules::OLDEST }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTransfer {
    pub transfer: Transfer,
    pub signature: Signature,
}

impl SignedTransfer {
    pub fn check(&self) -> Check {
        self.check_by(self.transfer.id())
    }

    /// The same, for a caller who has worked out its id.
    pub fn check_by(&self, id: TransferId) -> Check {
        Check { key: self.transfer.payer.0, digest: Hash(id.0), signature: self.signature }
    }

    pub fn verify(self, network: NetworkId, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        self.transfer.check_form(network)?;
        verifier.require(&[self.check()])?;
        Ok(Verified(self))
    }
}

/// A short note for the payee's books, such as a gate and a journey.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Reference(String);

impl Reference {
    pub const MAX_BYTES: usize = 64;
    const MAX_BYTES_UNDER_RULES_4: usize = 32;

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// The payer chooses it, and the payee sees it in terminals, logs and statements. So nothing in it may begin a new line,
/// steer a terminal, or turn the text around.
fn is_unprintable(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

impl std::str::FromStr for Reference {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.len() {
            _ if text.contains(is_unprintable) => Err("a reference cannot hold control characters".into()),
            0..=Self::MAX_BYTES => Ok(Self(text.into())),
            len => Err(format!("a reference has at most {} bytes, and this one has {len}", Self::MAX_BYTES)),
        }
    }
}

impl BorshDeserialize for Reference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let len = u32::deserialize_reader(reader)? as usize;
        let mut buffer = [0; Self::MAX_BYTES];
        let Some(bytes) = buffer.get_mut(..len) else { return refuse("the reference is too long") };
        reader.read_exact(bytes)?;
        let Ok(text) = str::from_utf8(bytes) else { return refuse("the reference is not UTF-8") };
        text.parse().or_else(|why: String| refuse(&why))
    }
}

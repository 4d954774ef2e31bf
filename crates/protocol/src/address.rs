//! M1: an account is a public key, written in bech32m so that a typo cannot lose money.

use crate::codec::json_as_text;
use crate::{Bucket, Domain, Hash, PublicKey};
use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

const PREFIX: Hrp = Hrp::parse_unchecked("toll");

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Address(pub PublicKey);

impl Address {
    pub fn place(&self) -> Place {
        Place(Hash::of(Domain::Place, self))
    }

    /// As [`Address::place`] of each, but several at a time.
    pub fn places(addresses: &[Self]) -> impl Iterator<Item = Place> {
        Hash::of_each(Domain::Place, addresses).into_iter().map(Place)
    }

    pub fn bucket(&self) -> Bucket {
        self.place().bucket()
    }

    /// Whether somebody, and not just anybody, can hold its key. Parsing text checks this; decoding bytes does not.
    pub fn check(self) -> Result<Self, AddressError> {
        if self.0.is_usable() { Ok(self) } else { Err(AddressError::Unusable) }
    }
}

/// Where an account sits. Its first bits name its bucket, and the rest lead down that bucket's tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(Hash);

impl std::hash::Hash for Place {
    /// Nobody can grind many keys into one last word.
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(u64::from_le_bytes(self.0.0.as_chunks().0[3]));
    }
}

impl Place {
    pub const BITS: usize = 256;
    /// Every [rank](Place::rank) is below it.
    pub const RANKS: u64 = 1 << 63;

    /// G2: where it comes within its bucket. It is the 63 bits after the bucket's.
    pub fn rank(&self) -> u64 {
        (u128::from_be_bytes(self.0.0.as_chunks().0[0]) << Bucket::BITS >> 65) as u64
    }

    #[inline]
    pub fn bucket(&self) -> Bucket {
        Bucket::new(usize::from(u16::from_be_bytes([self.0.0[0], self.0.0[1]])) >> (16 - Bucket::BITS))
    }

    /// Whether the way to the account turns right at `depth` below the root of all buckets.
    #[inline]
    pub fn goes_right(&self, depth: usize) -> bool {
        self.0.0[depth / 8] & (0x80 >> (depth % 8)) != 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("not an address, or one with a typo: its checksum fails. Copy it again from its source")]
    Checksum,
    #[error("not a Ridgeline address: those start with `toll1` and have 63 characters")]
    Foreign,
    #[error("nobody can hold the key of this address, or anybody can; money sent to it would be lost")]
    Unusable,
}

impl std::str::FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let is_near = || text.len() > 50 || text.get(..5).is_some_and(|start| start.eq_ignore_ascii_case("toll1"));
        let flaw = |_| if is_near() { AddressError::Checksum } else { AddressError::Foreign };
        let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(flaw)?;
        if checked.hrp() != PREFIX || checked.validate_segwit_padding().is_err() {
            return Err(AddressError::Foreign);
        }
        let key = PublicKey(checked.byte_iter().collect::<Vec<_>>().try_into().map_err(|_| AddressError::Foreign)?);
        Self(key).check()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&bech32::encode::<Bech32m>(PREFIX, &self.0.0).map_err(|_| fmt::Error)?)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:.13}")
    }
}

json_as_text!(Address);

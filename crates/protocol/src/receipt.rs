//! M3 to M5: what became of a transfer, and the proof of it that a gate holds.

use crate::codec::refuse;
use crate::error::require;
use crate::merkle::Proof;
use crate::{
    Bucket, Committees, Domain, FinalHeader, Generation, Hash, Header, Height, Invalid, PayerBalance, Rules, ShardId,
    Time, Transfer, TransferId, Verified, Verifier,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// Where a transfer was executed. `index` counts all the entries of the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub shard: ShardId,
    pub height: Height,
    pub index: u32,
}

/// Where a paid transfer's credit went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditRoute {
    pub shard: ShardId,
    /// Its position in the stream to that shard; none if it was applied in the same block.
    pub position: Option<u64>,
    /// The generation of the payee's bucket under which it was routed (Q3).
    pub generation: Generation,
}

/// The final outcomes of M4.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Paid(CreditRoute),
    /// The payer had too little.
    Declined,
    Expired,
}

impl Outcome {
    pub fn word(&self) -> &'static str {
        match self {
            Self::Paid(_) => "paid",
            Self::Declined => "declined",
            Self::Expired => "expired",
        }
    }
}

/// The result of one transfer. A shard remembers it until `expiry` plus the grace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settlement {
    pub id: TransferId,
    pub expiry: Time,
    pub position: Position,
    pub outcome: Outcome,
    /// The payer's balance after it.
    pub balance: PayerBalance,
    /// The payer's bucket, and its generation then.
    pub bucket: Bucket,
    pub generation: Generation,
}

/// V1: what is added to an outcome's tag if the balance is sealed. The seal's check then ends the outcome.
const SEALED: u8 = 3;

impl Settlement {
    /// U4: the first that have it.
    pub fn rules(&self) -> Rules {
        if self.balance.check.is_some() { Rules::V5 } else { Rules::V4 }
    }
}

impl BorshSerialize for Settlement {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, expiry, position, outcome, balance, bucket, generation } = self;
        let (tag, route) = match outcome {
            Outcome::Paid(route) => (0, Some(route)),
            Outcome::Declined => (1, None),
            Outcome::Expired => (2, None),
        };
        (id, expiry, position, tag + balance.check.map_or(0, |_| SEALED)).serialize(writer)?;
        route.iter().try_for_each(|route| route.serialize(writer))?;
        balance.check.iter().try_for_each(|check| check.serialize(writer))?;
        (balance.bytes, bucket, generation).serialize(writer)
    }
}

impl BorshDeserialize for Settlement {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, expiry, position, tag): (_, _, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let outcome = match tag {
            0 | 3 => Outcome::Paid(CreditRoute::deserialize_reader(reader)?),
            1 | 4 => Outcome::Declined,
            2 | 5 => Outcome::Expired,
            _ => return refuse("this build knows no such outcome"),
        };
        let check = (tag >= SEALED).then(|| BorshDeserialize::deserialize_reader(reader)).transpose()?;
        let (bytes, bucket, generation) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { id, expiry, position, outcome, balance: PayerBalance { bytes, check }, bucket, generation })
    }
}

/// Something that a block attests, and that can be proven by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Settlement(Settlement),
}

impl Record {
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::Record, self)
    }
}

/// Shows that a block is final: by its own certificate, or as an ancestor of a block that has one (L5).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub certified: FinalHeader,
    /// The block in question and its place in the certified header's history, unless it is that header's own.
    pub ancestor: Option<(Header, Proof)>,
}

impl Anchor {
    /// The header that is shown to be final.
    pub fn header(&self) -> &Header {
        self.ancestor.as_ref().map_or(&self.certified.header, |(header, _)| header)
    }

    pub fn verify(self, committees: &Committees, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        if let Some((header, proof)) = &self.ancestor {
            proof.verify(&[header.hash()], &self.certified.header.history)?;
        }
        let certified = committees.verify(self.certified, verifier)?.into_inner();
        Ok(Verified(Self { certified, ancestor: self.ancestor }))
    }
}

/// It verifies offline, given the genesis and the successions of its shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub transfer: Transfer,
    pub settlement: Settlement,
    /// The settlement's place among the anchored block's records.
    pub proof: Proof,
    pub anchor: Anchor,
}

impl Receipt {
    pub fn verify(self, committees: &Committees, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        let anchor = self.anchor.verify(committees, verifier)?;
        Self::under(&anchor, self.transfer, self.settlement, self.proof)
    }

    /// Verifies one more receipt under an anchor that a whole block's receipts share.
    pub fn under(
        anchor: &Verified<Anchor>,
        transfer: Transfer,
        settlement: Settlement,
        proof: Proof,
    ) -> Result<Verified<Self>, Invalid> {
        require(settlement.id == transfer.id(), Invalid::WrongSubject)?;
        proof.verify(&[Record::Settlement(settlement).hash()], &anchor.header().records)?;
        Ok(Verified(Self { transfer, settlement, proof, anchor: anchor.0.clone() }))
    }
}

//! M3 to M5: what became of a transfer, and the proof of it that a gate holds.

use crate::codec::refuse;
use crate::error::require;
use crate::merkle::Proof;
use crate::{
    Bucket, Committees, Denial, Domain, FinalHeader, Generation, Hash, Header, Height, Invalid, PayerBalance, Rules,
    ShardId, Time, Transfer, TransferId, Verified, Verifier,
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
    /// The payer had too little available, unless the settlement has a [denial](Settlement::denial).
    Declined,
    Expired,
    /// P8: an authorization was made or closed. This and the next are only of operations.
    Done,
    Denied(Denial),
}

impl Outcome {
    pub fn word(&self) -> &'static str {
        match self {
            Self::Paid(_) => "paid",
            Self::Declined => "declined",
            Self::Expired => "expired",
            Self::Done => "done",
            Self::Denied(_) => "denied",
        }
    }

    /// Whether it changed an account. Anyone can bring the other outcomes about, with keys that hold nothing.
    pub fn is_success(&self) -> bool {
        matches!(self, Self::Paid(_) | Self::Done)
    }
}

/// The result of one transfer or operation, or of one leg of a paid debit (P10).
/// A shard remembers it until `expiry` plus the grace.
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

/// What is added to an outcome's tag if the balance is sealed (V1), and if it is withheld (P8).
const SEALED: u8 = 3;
const WITHHELD: u8 = 6;
/// These two outcomes never have a balance.
const DONE: u8 = 9;
const DENIED: u8 = 10;

impl Settlement {
    /// U4: the first that have it.
    pub fn rules(&self) -> Rules {
        match (self.balance, self.outcome) {
            (PayerBalance::Plain(_), _) => Rules::OLDEST,
            (_, Outcome::Denied(why)) => why.rules(),
            _ => Rules::SEALED_BALANCES,
        }
    }

    /// Why it was denied; or declined, unless for want of money. Older gates could not read those as denials (C3, C4).
    pub fn denial(&self) -> Option<Denial> {
        match (self.outcome, self.balance) {
            (Outcome::Denied(why), _) => Some(why),
            (Outcome::Declined, PayerBalance::FOR_FREEZE) => Some(Denial::Frozen),
            (Outcome::Declined, PayerBalance::FOR_REPLACED_KEY) => Some(Denial::NotAuthorized),
            _ => None,
        }
    }

    /// Its outcome, in which a decline that has a [denial](Self::denial) counts as denied.
    pub fn verdict(&self) -> Outcome {
        self.denial().map_or(self.outcome, Outcome::Denied)
    }

    /// I1: if it is a repeat, the transfer or operation that succeeded under its key.
    pub fn first(&self) -> Option<TransferId> {
        let (Outcome::Denied(Denial::RepeatOf(start)), PayerBalance::EndOfFirst(end)) = (self.outcome, self.balance)
        else {
            return None;
        };
        Some(TransferId([&start[..], &end].concat().try_into().expect("together they have 32 bytes")))
    }

    /// P10: whether both are of legs of one debit. Those follow each other, wherever they are remembered.
    pub fn is_sibling_of(&self, other: &Self) -> bool {
        self.position == other.position && self.id != other.id && self.rules() >= Rules::OPERATIONS
    }
}

impl Denial {
    /// With what the settlement of such a repeat holds in place of a balance.
    pub fn repeat_of(first: TransferId) -> (Self, PayerBalance) {
        let [a, b, c, d, e, f, g, h, end @ ..] = first.0;
        (Self::RepeatOf([a, b, c, d, e, f, g, h]), PayerBalance::EndOfFirst(end))
    }

    /// All the bytes that a settlement has of it.
    pub fn write<W: io::Write>(self, balance: PayerBalance, writer: &mut W) -> io::Result<()> {
        self.serialize(writer)?;
        if let PayerBalance::EndOfFirst(end) = balance { end.serialize(writer) } else { Ok(()) }
    }

    pub fn read<R: io::Read>(reader: &mut R) -> io::Result<(Self, PayerBalance)> {
        match Self::deserialize_reader(reader)? {
            why @ Self::RepeatOf(_) => {
                Ok((why, PayerBalance::EndOfFirst(BorshDeserialize::deserialize_reader(reader)?)))
            }
            why => Ok((why, PayerBalance::Withheld)),
        }
    }
}

impl BorshSerialize for Settlement {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, expiry, position, outcome, balance, bucket, generation } = self;
        let paid = match balance {
            PayerBalance::Plain(_) => 0,
            PayerBalance::Sealed { .. } => SEALED,
            PayerBalance::Withheld | PayerBalance::EndOfFirst(_) => WITHHELD,
        };
        (id, expiry, position).serialize(writer)?;
        match outcome {
            Outcome::Paid(route) => (paid, route).serialize(writer)?,
            Outcome::Declined => (paid + 1).serialize(writer)?,
            Outcome::Expired => (paid + 2).serialize(writer)?,
            Outcome::Done => return (DONE, bucket, generation).serialize(writer),
            Outcome::Denied(why) => {
                DENIED.serialize(writer)?;
                why.write(*balance, writer)?;
                return (bucket, generation).serialize(writer);
            }
        }
        match balance {
            PayerBalance::Plain(bytes) => bytes.serialize(writer)?,
            PayerBalance::Sealed { check, masked } => (check, masked).serialize(writer)?,
            PayerBalance::Withheld | PayerBalance::EndOfFirst(_) => {}
        }
        (bucket, generation).serialize(writer)
    }
}

impl BorshDeserialize for Settlement {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, expiry, position, tag): (_, _, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let mut no_balance = PayerBalance::Withheld;
        let outcome = match tag {
            0 | 3 | 6 => Outcome::Paid(CreditRoute::deserialize_reader(reader)?),
            1 | 4 | 7 => Outcome::Declined,
            2 | 5 | 8 => Outcome::Expired,
            DONE => Outcome::Done,
            DENIED => {
                let why;
                (why, no_balance) = Denial::read(reader)?;
                Outcome::Denied(why)
            }
            _ => return refuse("this build knows no such outcome"),
        };
        let balance = match tag {
            ..SEALED => PayerBalance::Plain(BorshDeserialize::deserialize_reader(reader)?),
            SEALED..WITHHELD => {
                let (check, masked) = BorshDeserialize::deserialize_reader(reader)?;
                PayerBalance::Sealed { check, masked }
            }
            WITHHELD.. => no_balance,
        };
        let (bucket, generation) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { id, expiry, position, outcome, balance, bucket, generation })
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
    /// M10: whether it was declined because the same order was paid before, or, with [`once_since`](crate::once_since), may
    /// have been. No other transfer's balance is withheld.
    pub fn is_repeat(&self) -> bool {
        (self.settlement.outcome, self.settlement.balance) == (Outcome::Declined, PayerBalance::Withheld)
    }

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
        let is_of_transfer = matches!(settlement.outcome, Outcome::Paid(_) | Outcome::Declined | Outcome::Expired);
        require(settlement.id == transfer.id() && is_of_transfer, Invalid::WrongSubject)?;
        proof.verify(&[Record::Settlement(settlement).hash()], &anchor.header().records)?;
        Ok(Verified(Self { transfer, settlement, proof, anchor: anchor.0.clone() }))
    }
}

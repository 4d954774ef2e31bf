//! What the record's files hold.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{
    Address, Amount, Committee, Hash, Height, PublicKey, Settlement, ShardId, SignedOperation, SignedTransfer, Time,
    TransferId, Warrant,
};

/// When a client did or saw something. Only `order` says which came first: clocks tie, and jump.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub order: u64,
    pub time: Time,
}

/// Who asked, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exchange {
    /// The row of the trace. A closing resend has the row of the pay that it repeats.
    pub row: u64,
    /// The holder of one read token.
    pub client: u64,
    /// Taken before the client looks at its token.
    pub asked: Stamp,
    /// Taken after the answer has entered its token, or when it gave up.
    pub answered: Stamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Attempt {
    First,
    Resend,
    /// The resend of a pay that is still unknown once the faults have ended.
    Closing,
}

/// An anchor's place in its part's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnchorId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub exchange: Exchange,
    pub subject: Subject,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// The id stands for the transfer: it is the hash of all of it, and the log has the rest.
    Pay {
        attempt: Attempt,
        id: TransferId,
        expiry: Time,
        heard: Heard,
    },
    Read {
        account: Address,
        seen: Option<Seen>,
    },
}

/// M4: what a client was told of a pay. Merkle paths are left out, since the checker rebuilds each block's tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Heard {
    Settled(Settlement, AnchorId),
    /// With the bytes that were refused, which no log should have.
    Invalid(Box<SignedTransfer>),
    Unknown,
    /// P8, P10: an operation's settlements.
    Operated(Vec<Settlement>, AnchorId),
    InvalidOperation(Box<SignedOperation>),
}

impl Heard {
    pub fn receipt(&self) -> Option<(&[Settlement], AnchorId)> {
        match self {
            Self::Settled(settlement, anchor) => Some((std::slice::from_ref(settlement), *anchor)),
            Self::Operated(settlements, anchor) => Some((settlements, *anchor)),
            Self::Invalid(_) | Self::InvalidOperation(_) | Self::Unknown => None,
        }
    }
}

/// A certified balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    pub shard: ShardId,
    pub height: Height,
    pub anchor: AnchorId,
    pub balance: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClosingBalance {
    pub account: Address,
    pub seen: Seen,
}

/// What is known of the validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Testimony {
    /// One validator's own final hashes, from a height on.
    Hashes { validator: PublicKey, shard: ShardId, from: Height, hashes: Vec<Hash> },
    /// It was told to lie at some time in the run, so its hashes prove nothing.
    Liar(PublicKey),
    /// A header names the next committee only by its hash.
    Committee(Box<Committee>),
    /// G1, G5: the first committee of a new or rescued shard, which no header of that shard names.
    Warrant(Box<Warrant>),
    /// P15: what came with a balance, to the read of that row or else to the audit. Without this, none came.
    Authorizations { read: Option<u64>, account: Address, digest: Hash },
}

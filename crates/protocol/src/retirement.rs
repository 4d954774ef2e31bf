//! G2: what is left of a shard that has retired.
//!
//! Nobody guards its keys any more, and whoever gathers them can sign a header of any height and time. So governance
//! records the root of the shard's true history, and from then on only the blocks under that root count.

use crate::merkle::Proof;
use crate::{Hash, Header, Height, Invalid, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};

/// The root of the log of a shard's block hashes, from the genesis up to and including `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryRoot {
    pub height: Height,
    pub root: Hash,
}

impl HistoryRoot {
    /// M5: whether `proof` shows that the header is one of these blocks.
    pub fn includes(&self, header: &Header, proof: &Proof) -> Result<(), Invalid> {
        proof.verify(&[header.hash()], &self.root)
    }
}

impl Default for HistoryRoot {
    /// No blocks at all: no proof leads to this root.
    fn default() -> Self {
        Self { height: Height(0), root: Hash::ZERO }
    }
}

/// The directory's notice that a shard has retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retirement {
    pub shard: ShardId,
    /// Q3: the version of the directory that retired it. In a shard that holds this version, every credit that was ever
    /// routed to the retired one has landed.
    pub version: u64,
    /// Up to the last block that handed a bucket over or forwarded a credit. No later block touched any money.
    pub history: HistoryRoot,
}

//! R7: what outsiders have seen of a shard. No copy of the shard's own disks can take that back.

use crate::{Check, Domain, Height, ProcessId, PublicKey, Scope, Seat, SecretKey, ShardId, Signature, StreamCounts};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Between a validator in doubt and those of the other shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FloorMessage {
    /// What have you seen of this shard? The nonce is drawn by the asker's process.
    Call { shard: ShardId, nonce: [u8; 16] },
    /// The height that the shard has reached at least, and its least counts with the sender's shard.
    Answer { nonce: [u8; 16], height: Height, counts: StreamCounts },
}

/// An archive's word that it has written a shard's final blocks up to a height. Unlike [`Archived`](super::Archived), it
/// lets no block go. It stays true, so a replay stops no shard. But only one that is
/// [signed for a process](Self::sign_for) shows that process that the archive has seen no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witnessed {
    pub archive: PublicKey,
    pub height: Height,
    pub signature: Signature,
}

impl Witnessed {
    pub fn sign(scope: &Scope, height: Height, key: &SecretKey) -> Self {
        Self { archive: key.public(), height, signature: key.sign(&scope.digest(Domain::Witnessed, &height)) }
    }

    pub fn check(&self, scope: &Scope) -> Check {
        Check { key: self.archive, digest: scope.digest(Domain::Witnessed, &self.height), signature: self.signature }
    }

    pub fn sign_for(process: ProcessId, scope: &Scope, height: Height, key: &SecretKey) -> Self {
        Self {
            archive: key.public(),
            height,
            signature: key.sign(&scope.digest(Domain::WitnessedFor, &(height, process))),
        }
    }

    pub fn check_for(&self, process: ProcessId, scope: &Scope) -> Check {
        Check { digest: scope.digest(Domain::WitnessedFor, &(self.height, process)), ..self.check(scope) }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Outsider {
    Shard(ShardId),
    Archive(PublicKey),
    /// R8: only a short muster heeds a single one.
    Validator(ShardId, Seat),
}

impl fmt::Display for Outsider {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Shard(ShardId::GOVERNANCE) => f.write_str("governance"),
            Self::Shard(shard) => write!(f, "shard {shard}"),
            Self::Validator(shard, seat) => write!(f, "seat {seat} of {}", Self::Shard(*shard)),
            Self::Archive(key) => write!(f, "the archive {key:?}"),
        }
    }
}

/// How the chain of a validator in doubt compares with what outsiders have seen. Any other validator has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FloorCheck {
    /// Those that have seen more than the chain that its muster would adopt, or until then than its own.
    pub seen_more: Vec<Outsider>,
    /// Whether no peer can make up for that: all six have been heard, or it is a rescue's survivor.
    pub is_rolled_back: bool,
    /// Those that it has asked and still waits for.
    pub awaited: Vec<Outsider>,
}

//! The seven validators of one shard in one epoch.

use crate::{Check, Domain, Epoch, Hash, NetworkId, PublicKey, Seat, ShardId, Signature, View};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The size of a committee, and of a fast certificate.
pub const SEATS: usize = 7;
/// How many of them may lie or crash.
pub const FAULTS: usize = 2;
/// The size of a lock, a commit certificate and a new view. Any two such sets share an honest validator.
pub const QUORUM: usize = 5;
/// A majority of a quorum, which also holds at least one honest validator.
pub const WEAK_QUORUM: usize = 3;

/// What every validator's signature covers first, so that it counts nowhere else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Scope {
    pub network: NetworkId,
    pub shard: ShardId,
}

impl Scope {
    pub(crate) fn digest(&self, domain: Domain, value: &impl BorshSerialize) -> Hash {
        Hash::of(domain, &(self, value))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Member {
    pub key: PublicKey,
    /// `host:port`, where the host may be a name.
    pub endpoint: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Committee {
    pub scope: Scope,
    pub epoch: Epoch,
    pub members: [Member; SEATS],
    /// L1: who leads view 0.
    pub first_leader: Seat,
    /// X5: names the block that last gave a seat to another key, if any has. A false branch can seat the true keys, but not
    /// by the true block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seated_by: Option<Hash>,
}

impl Committee {
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::Committee, self)
    }

    /// What its headers name it by. A rejoin (R3) leaves this as it was.
    pub fn signers(&self) -> Hash {
        Hash::of(Domain::Signers, &(self.keys(), self.seated_by))
    }

    pub fn shard(&self) -> ShardId {
        self.scope.shard
    }

    pub fn member(&self, seat: Seat) -> &Member {
        &self.members[seat.index()]
    }

    pub fn key(&self, seat: Seat) -> PublicKey {
        self.member(seat).key
    }

    pub fn keys(&self) -> [PublicKey; SEATS] {
        self.members.each_ref().map(|member| member.key)
    }

    pub fn seat_of(&self, key: &PublicKey) -> Option<Seat> {
        Seat::all().find(|&seat| self.key(seat) == *key)
    }

    pub fn leader(&self, view: View) -> Seat {
        self.first_leader.after(view.0)
    }

    pub(crate) fn check(&self, seat: Seat, digest: Hash, signature: Signature) -> Check {
        Check { key: self.key(seat), digest, signature }
    }
}

//! Between governance and single validators, beside the streams.

use super::Leadership;
use crate::{Bulletin, Epoch, Introduction, Operators, PublicKey, RoleTable, ShardId, SignedHealth};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Membership {
    /// G4: to a validator of governance, best to its leader.
    Health(Box<SignedHealth>),
    /// The answer to that.
    Heard(Leadership),
    /// From a validator of governance that misses a shard's reports: send yours to me, now.
    Probe,
    /// To any validator. It is answered only if that one's directory has this version, or a later one.
    WantBulletin {
        version: u64,
        /// The latest epochs that the asker has verified, of the other's shard and of governance.
        known: [Epoch; 2],
    },
    Bulletin(Box<Bulletin>),
    /// In place of a bulletin, for an asker that lacks a full page of that shard's lineage. It then asks again.
    Page(ShardId, Vec<Introduction>),
    /// R6: from a standby without a shard that is in doubt, with the nonce that it reports.
    AmSpare([u8; 16]),
    /// The answer, only if the sender's final state holds that report and has given the asker no shard.
    StillSpare([u8; 16]),
    /// V4: to governance, from a validator of rules 6 or later to which no stream brings the directory that it knows.
    WantRights,
    /// The answer, from the sender's final state.
    Rights(Box<Rights>),
}

/// V4, R8: who may do what. From rules 6 on, each change makes a new directory, so the version tells which is newer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rights {
    pub directory_version: u64,
    pub access_keys: Vec<PublicKey>,
    pub roles: RoleTable,
    pub operators: Operators,
}

//! The one thing that a client or a validator takes on trust.

use crate::version::{self, Rules};
use crate::{
    Amount, BlockId, Constitution, Directory, Domain, Epoch, Generation, Hash, Height, NetworkId, Operators, PublicKey,
    RoleTable, Roles, Scope, ShardId, Time, codec,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, Read};

#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// Of the rules at height 0.
    pub version: u16,
    pub network: NetworkId,
    /// Whether the accounts' keys are derived from public labels, so that anyone can spend from them.
    pub derived_keys: bool,
    pub time: Time,
    /// What each ledger shard begins with, from shard 0 on.
    pub openings: Vec<Opening>,
    pub directory: Directory,
    #[serde(default)]
    pub constitution: Constitution,
    /// V4: a row for each access key, in their order. With no rows it takes no bytes, and all keys have all roles.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roles: Vec<(PublicKey, Roles)>,
    /// D8: the networks whose money this one has taken over, newest first. With none it takes no bytes. Nor does it in
    /// version 5, which had no such field: there it is filled in from the cut that lies beside the genesis.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub continues: Vec<NetworkId>,
}

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, network, derived_keys, time, openings, directory, constitution, roles, continues } = self;
        BorshSerialize::serialize(&(version, network, derived_keys, time, openings, directory, constitution), writer)?;
        write_unless_empty(roles, writer)?;
        if self.rules() < Rules::CONTINUES { Ok(()) } else { write_unless_empty(continues, writer) }
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, network, derived_keys, time, openings, directory, constitution) =
            BorshDeserialize::deserialize_reader(reader)?;
        let roles = read_unless_ended(reader)?;
        let continues = if Rules(version) < Rules::CONTINUES { Vec::new() } else { read_unless_ended(reader)? };
        Ok(Self { version, network, derived_keys, time, openings, directory, constitution, roles, continues })
    }
}

/// By their bytes, so that one of version 5 is the same with its cut at hand and without.
impl PartialEq for Genesis {
    fn eq(&self, other: &Self) -> bool {
        codec::encode(self) == codec::encode(other)
    }
}

fn write_unless_empty<T: BorshSerialize, W: io::Write>(list: &[T], writer: &mut W) -> io::Result<()> {
    if list.is_empty() { Ok(()) } else { BorshSerialize::serialize(list, writer) }
}

fn read_unless_ended<T: BorshDeserialize, R: Read>(reader: &mut R) -> io::Result<Vec<T>> {
    let mut first = [0];
    if reader.read(&mut first)? == 0 {
        return Ok(Vec::new());
    }
    let list = Vec::deserialize_reader(&mut first.chain(reader))?;
    if list.is_empty() { codec::refuse("an empty list at the end of a genesis is left out") } else { Ok(list) }
}

/// A shard's opening balances, in brief. The balances themselves are in a file that only its validators need.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Opening {
    pub accounts: u64,
    pub total: Amount,
    /// The root of its buckets.
    pub root: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("it {}", version::mismatch(.0, Rules::NEWEST.0))]
    Version(u16),
    #[error("its directory is not of version 0")]
    Changed,
    #[error("it needs one committee for governance and then one for each opening, in order, all in epoch 0")]
    Committees,
    #[error("its placement does not give every bucket to one of its ledger shards, in generation 1")]
    Placement,
    #[error("the key {0} is weak, is no Ed25519 key, or is listed twice")]
    Key(PublicKey),
    #[error("the archive's key {0} is unusable, is listed twice, or is one too many")]
    Archive(PublicKey),
    #[error("its balances add up to more than 64 bits hold")]
    Supply,
    #[error("its operators' keys are not distinct and usable, or its threshold is not between one and their number")]
    Operators,
    #[error("its `roles` need version 5, and one row for each access key, in the same order")]
    Roles,
    #[error("its `continues` needs `roles`, and must not name the network itself")]
    Continues,
}

impl Genesis {
    pub fn validate(&self) -> Result<(), GenesisError> {
        let directory = &self.directory;
        if !version::reads(self.version, Rules::NEWEST.0) {
            return Err(GenesisError::Version(self.version));
        }
        // Every change adds 1 to it, so a high one would overflow some day.
        if directory.version != 0 {
            return Err(GenesisError::Changed);
        }
        let expected = (0..=self.openings.len()).map(|slot| (self.scope(ShardId::from_slot(slot)), Epoch(0)));
        if !directory.committees.iter().map(|committee| (committee.scope, committee.epoch)).eq(expected) {
            return Err(GenesisError::Committees);
        }
        let unmoved = directory.placement.routes().all(|route| route.generation == Generation(1));
        if !unmoved || !directory.placement.is_whole(|shard| directory.committee(shard).is_some()) {
            return Err(GenesisError::Placement);
        }
        let mut seen = BTreeSet::new();
        let mut keys = directory.validators().map(|member| member.key).chain(directory.access_keys.iter().copied());
        if let Some(key) = keys.find(|key| !key.is_usable() || !seen.insert(*key)) {
            return Err(GenesisError::Key(key));
        }
        let mut archives = BTreeSet::new();
        let is_bad = |key: &&PublicKey| !key.is_usable() || !archives.insert(**key);
        if let Some(&key) = directory.archives.iter().find(is_bad).or(directory.archives.get(Directory::MAX_ARCHIVES)) {
            return Err(GenesisError::Archive(key));
        }
        let operators = &self.constitution.operators;
        if *operators != Operators::default() && !operators.can_command() {
            return Err(GenesisError::Operators);
        }
        let has_all_rows = self.roles.iter().map(|(key, _)| key).eq(&directory.access_keys);
        if !self.roles.is_empty() && (self.rules() < Rules::ROLES || !has_all_rows) {
            return Err(GenesisError::Roles);
        }
        if !self.continues.is_empty() && (self.roles.is_empty() || self.continues.contains(&self.network)) {
            return Err(GenesisError::Continues);
        }
        self.checked_supply().map(drop).ok_or(GenesisError::Supply)
    }

    /// D8: whether it is certain that it continues no network. One of version 5 may, without saying so.
    pub fn is_first(&self) -> bool {
        self.continues.is_empty() && self.rules() != Rules::V5
    }

    /// At height 0.
    pub fn rules(&self) -> Rules {
        Rules(self.version)
    }

    /// At height 0.
    pub fn role_table(&self) -> RoleTable {
        if self.roles.is_empty() { RoleTable::default() } else { self.roles.iter().copied().collect() }
    }

    /// M1: all the money that there will ever be. Panics on a genesis that does not validate.
    pub fn supply(&self) -> Amount {
        self.checked_supply().expect("a valid genesis has a supply that fits")
    }

    fn checked_supply(&self) -> Option<Amount> {
        self.openings.iter().try_fold(Amount::ZERO, |sum, opening| sum.checked_add(opening.total))
    }

    pub fn scope(&self, shard: ShardId) -> Scope {
        Scope { network: self.network, shard }
    }

    /// The block at height 0 of `shard`. It has no header: everyone works out its hash from here.
    pub fn origin(&self, shard: ShardId) -> BlockId {
        BlockId { height: Height(0), hash: Hash::of(Domain::Genesis, &(self, shard)) }
    }
}

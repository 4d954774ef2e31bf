//! A shard's log: a hash chain of headers, each over a body of entries.

use crate::codec::{read_padded, write_padded};
use crate::error::require;
use crate::{
    Check, Committee, Domain, Epoch, Hash, Height, Invalid, Rules, Seat, SecretKey, ShardId, Signature, SignedCommand,
    SignedHealth, SignedOperation, SignedTransfer, Slice, StreamEntry, SuccessionPage, Time, codec,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// By their [weight](Body::weight).
pub const MAX_BLOCK_ENTRIES: usize = 8192;
/// Of the encoded body.
pub const MAX_BLOCK_BYTES: usize = 2 << 20;
/// One for each number that a shard can have.
const MAX_DEPENDENCIES: usize = 1 << u16::BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    pub height: Height,
    pub hash: Hash,
}

/// It does not hold the view, so a block keeps its hash across a view change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// M5: [`Committee::signers`] of that epoch. A verifier that knows those need not know the epoch.
    pub signers: Hash,
    pub height: Height,
    pub parent: Hash,
    pub time: Time,
    /// The hash of the [`Body`].
    pub body: Hash,
    /// The root of the log of this block's [`Record`](crate::Record)s.
    pub records: Hash,
    /// The hash of the [`StateRoots`] after this block.
    pub state: Hash,
    /// The root of the log of [`Link`](crate::Link)s after this block, in the order of the peers' slots.
    pub links: Hash,
    /// The root of the log of all earlier blocks' hashes, from the genesis. It lets any later certificate vouch for
    /// any earlier block (L5, M3).
    pub history: Hash,
    /// The version of the directory that the shard holds after this block.
    pub directory_version: u64,
    /// Q5: the heights of shards that a reader who has seen this block must reach, in order of shard. Only moves cause
    /// any, and they go once the moves have settled.
    pub dependencies: Vec<(ShardId, Height)>,
    /// S8: the hash of the next committee, if this block ends its epoch.
    pub successor: Option<Hash>,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::Header, self)
    }

    pub fn id(&self) -> BlockId {
        BlockId { height: self.height, hash: self.hash() }
    }

    pub fn parent_id(&self) -> BlockId {
        BlockId { height: Height(self.height.0.saturating_sub(1)), hash: self.parent }
    }
}

/// The parts of a shard's state, apart so that a reader needs only the part that it asks about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateRoots {
    /// The root of all buckets in a ledger shard; of governance's own state there.
    pub machine: Hash,
    /// The hash of the table of [`StreamCounts`](crate::StreamCounts).
    pub counts: Hash,
    /// The hash of the shard's copy of the [`Directory`](crate::Directory).
    pub directory: Hash,
    /// The hash of all that only validators need.
    pub bookkeeping: Hash,
}

impl StateRoots {
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::State, self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    /// Who made the block. If it ends the epoch, this seat goes on leading (L1).
    pub proposer: Seat,
    pub entries: Vec<Entry>,
}

impl Body {
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::Body, self)
    }

    /// M8: how many entries it has, if each paying leg of a debit counts as one.
    pub fn weight(&self) -> usize {
        self.entries.iter().map(Entry::weight).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Transfer(SignedTransfer),
    Slice(Box<Slice>),
    Rejoin(Rejoin),
    /// Only in governance's log.
    Command(#[borsh(serialize_with = "write_padded", deserialize_with = "read_padded")] Box<SignedCommand>),
    /// Only in governance's log.
    Health(Box<SignedHealth>),
    Successions(#[borsh(serialize_with = "write_padded", deserialize_with = "read_padded")] SuccessionPage),
    /// X5: a slice of governance that only four have attested. All that it can do is to set a key of governance aside.
    Preview(Box<Slice>),
    /// P8: only in a block whose parent has switched to rules 5.
    Operation(Arc<SignedOperation>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub body: Body,
}

impl Block {
    /// U6: those that it takes to decode its previews. They switch no shard, since their blocks may not be final.
    pub fn previewed_rules(&self) -> Rules {
        let previews =
            self.body.entries.iter().filter_map(|it| if let Entry::Preview(slice) = it { Some(slice) } else { None });
        previews.flat_map(|slice| &slice.entries).map(StreamEntry::rules).fold(Rules::OLDEST, Rules::max)
    }

    /// A block that is not within them can never be executed, so it is not worth keeping, checking or passing on.
    pub fn is_within_limits(&self) -> bool {
        self.body.weight() <= MAX_BLOCK_ENTRIES
            && codec::encoded_len(&self.body) <= MAX_BLOCK_BYTES
            && self.header.dependencies.len() <= MAX_DEPENDENCIES
    }
}

/// R3: a validator that may have forgotten what it signed asks for a new epoch, in which it cannot have signed anything.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rejoin {
    /// The epoch to end.
    pub epoch: Epoch,
    pub seat: Seat,
    /// Its second half is drawn by the running process, so that no earlier rejoin can pass for this one.
    pub nonce: [u8; 16],
    pub signature: Signature,
}

impl Rejoin {
    fn digest(committee: &Committee, nonce: &[u8; 16]) -> Hash {
        committee.scope.digest(Domain::Rejoin, &(committee.epoch, nonce))
    }

    pub fn sign(committee: &Committee, seat: Seat, nonce: [u8; 16], key: &SecretKey) -> Self {
        Self { epoch: committee.epoch, seat, nonce, signature: key.sign(&Self::digest(committee, &nonce)) }
    }

    pub fn check(&self, committee: &Committee) -> Result<Check, Invalid> {
        require(self.epoch == committee.epoch, Invalid::WrongCommittee)?;
        Ok(committee.check(self.seat, Self::digest(committee, &self.nonce), self.signature))
    }
}

//! Q1: a balance, or its absence, proven against a final header.
//!
//! All accounts form one binary tree along their [`Place`]s. Its first 14 levels are fixed and end in buckets; a
//! subtree in which the shard holds no bucket is [`Hash::ZERO`]. Within a bucket, a subtree of at most
//! [`PAGE_CAPACITY`] accounts is one page, in order of address, and a larger one is split by the next bit.

use crate::codec::{read_at_most, read_marked, write_marked};
use crate::error::require;
use crate::{
    Address, Amount, Authorization, Bucket, Committees, Domain, FinalHeader, Generation, Hash, Height, Invalid,
    MAX_WITH_LIENS, Place, Plan, Planned, ShardId, StateRoots, StreamCounts, Verified, Verifier,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::cell::Cell;
use std::io;

pub const PAGE_CAPACITY: usize = 16;

pub fn page_hash(accounts: &[(Address, Amount)]) -> Hash {
    Hash::of(Domain::Page, accounts)
}

/// Q3: the shards through which a credit to a bucket may still pass. G2: there are none while its accounts are arriving.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owners {
    /// How many owners the bucket has ever had.
    pub generation: Generation,
    /// Its owner when it last settled, and each one since, in order. The last holds it.
    pub shards: Vec<ShardId>,
}

impl Owners {
    /// Of a bucket that has never settled in any but the first of these.
    pub fn of(shards: &[ShardId]) -> Self {
        Self { generation: Generation(shards.len() as u32), shards: shards.to_vec() }
    }

    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    pub fn hand_to(&mut self, next: ShardId) {
        self.generation = self.generation.next();
        self.shards.push(next);
    }

    /// Forgets all but the present owner.
    pub fn settle(&mut self) {
        self.shards = Vec::from_iter(self.shards.last().copied());
    }

    /// All but the present owner, each with the generation in which it held the bucket, oldest first.
    pub fn earlier(&self) -> impl Iterator<Item = (Generation, ShardId)> {
        let generations = (0..self.generation.0).rev().map(Generation);
        let newest_first: Vec<_> = generations.zip(self.shards.iter().rev().skip(1).copied()).collect();
        newest_first.into_iter().rev()
    }
}

/// What a shard certifies of a bucket that it holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketHead {
    pub owners: Owners,
    /// The root of its accounts.
    pub accounts: Hash,
}

impl BucketHead {
    pub fn hash(&self) -> Hash {
        Hash::of(Domain::Bucket, self)
    }

    /// The same hash, of accounts whose root may not be known yet.
    pub fn plan<'a>(owners: &Owners, accounts: Planned<'a>, into: &'a Cell<Hash>, plan: &mut Plan<'a>) -> Planned<'a> {
        plan.around(Domain::Bucket, (owners, accounts, &()), into)
    }
}

/// P15: what a proof shows of the authorizations that hang from its page. The default is that of a page without any.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageRecords {
    /// [`Authorization::digest`] for each account of the page that has any, in order of address.
    #[borsh(deserialize_with = "read_at_most::<PAGE_CAPACITY, _>")]
    pub digests: Vec<(Address, Hash)>,
    /// Those of the account in question.
    #[borsh(deserialize_with = "read_at_most::<MAX_WITH_LIENS, _>")]
    pub own: Vec<Authorization>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct AccountProof {
    pub account: Address,
    /// The page in which the account is, or would be.
    pub page: Vec<(Address, Amount)>,
    /// The siblings on the way down from the bucket's accounts to the page.
    pub within_bucket: Vec<Hash>,
    #[borsh(serialize_with = "write_marked")]
    pub records: PageRecords,
    pub owners: Owners,
    /// The siblings on the way down from the root to the bucket.
    pub above_bucket: [Hash; Bucket::BITS],
}

impl BorshDeserialize for AccountProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (account, page, within_bucket) = BorshDeserialize::deserialize_reader(reader)?;
        let ((records, owners), above_bucket) = (read_marked(reader)?, BorshDeserialize::deserialize_reader(reader)?);
        Ok(Self { account, page, within_bucket, records, owners, above_bucket })
    }
}

impl AccountProof {
    /// A zero balance is no account (M1).
    pub fn balance(&self) -> Amount {
        self.page.iter().find(|(address, _)| *address == self.account).map_or(Amount::ZERO, |&(_, balance)| balance)
    }

    /// P14: the balance, less deposits and holds.
    pub fn available(&self) -> Amount {
        Authorization::available(self.balance(), &self.records.own).unwrap_or_default()
    }

    /// With its records, if it has any.
    pub fn page_hash(&self) -> Hash {
        match &self.records.digests[..] {
            [] => page_hash(&self.page),
            digests => Hash::of(Domain::PageWithRecords, &(&self.page, digests)),
        }
    }

    pub fn generation(&self) -> Generation {
        self.owners.generation
    }

    pub fn verify(&self, root: &Hash) -> Result<(), Invalid> {
        require(Bucket::BITS + self.within_bucket.len() <= Place::BITS, Invalid::TooLong)?;
        // G2: a bucket has no owners while its parcels are still arriving.
        require(!self.owners.is_empty(), Invalid::WrongSubject)?;
        let PageRecords { digests, own } = &self.records;
        let listed = digests.iter().find(|(address, _)| *address == self.account).map(|&(_, digest)| digest);
        require(listed == (!own.is_empty()).then(|| Authorization::digest(own)), Invalid::BadProof)?;
        let place = self.account.place();
        let accounts = climb(self.page_hash(), &self.within_bucket, &place, Bucket::BITS);
        let bucket = BucketHead { owners: self.owners.clone(), accounts }.hash();
        require(climb(bucket, &self.above_bucket, &place, 0) == *root, Invalid::BadProof)
    }
}

fn climb(from: Hash, siblings: &[Hash], place: &Place, top: usize) -> Hash {
    siblings.iter().enumerate().rev().fold(from, |hash, (depth, sibling)| {
        if place.goes_right(top + depth) { Hash::node(sibling, &hash) } else { Hash::node(&hash, sibling) }
    })
}

/// Q2: how far one shard must have come for an answer to include all that the reader has seen final.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    pub height: Height,
    pub counts: Vec<(ShardId, StreamCounts)>,
}

impl Floor {
    /// V4: a count that demands nothing. With it a client says that it can read [`Moving`](crate::wire::Moving), in a way that
    /// a validator which cannot send that overlooks.
    pub const ASKS_FOR_OWNERS: (ShardId, StreamCounts) = (ShardId(0xfffe), StreamCounts { sent: 0, received: 0 });

    /// `table` is a shard's counts with all its peers, in the order of their slots.
    pub fn is_met(&self, height: Height, table: &[StreamCounts]) -> bool {
        height >= self.height
            && self.counts.iter().all(|(peer, least)| {
                let counts = table.get(peer.slot()).copied().unwrap_or_default();
                counts.sent >= least.sent && counts.received >= least.received
            })
    }
}

/// A validator's answer to a read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    pub at: FinalHeader,
    pub roots: StateRoots,
    /// With every peer, in the order of their slots.
    pub counts: Vec<StreamCounts>,
    /// None if only the counts were asked for.
    pub account: Option<AccountProof>,
}

impl Reading {
    /// Shows that it was true at its header. Whether that is recent enough is the reader's to judge (Q2, Q4).
    pub fn verify(self, committees: &Committees, verifier: &dyn Verifier) -> Result<Verified<Self>, Invalid> {
        require(self.roots.hash() == self.at.header.state, Invalid::BadProof)?;
        require(StreamCounts::hash_table(&self.counts) == self.roots.counts, Invalid::BadProof)?;
        if let Some(account) = &self.account {
            account.verify(&self.roots.machine)?;
        }
        let at = committees.verify(self.at, verifier)?.into_inner();
        Ok(Verified(Self { at, ..self }))
    }

    pub fn meets(&self, floor: &Floor) -> bool {
        floor.is_met(self.at.header.height, &self.counts)
    }
}

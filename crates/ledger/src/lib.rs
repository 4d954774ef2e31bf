//! One shard's accounts (M1), as the Merkle tree that [`protocol::AccountProof`] describes (Q1).
//!
//! The tree is persistent: a clone shares everything, and a change copies only what is shared. Money moves through a
//! [`Version`], one for each block, so a speculative block is undone by dropping it. Changes leave their hashes for the
//! seal, which works each out once however many transfers passed through it.

mod accounts;
mod buckets;
mod carried;
mod control;
mod copies;
mod edits;
mod fingerprints;
mod handover;
pub mod opening;
mod operations;
mod packed;
mod pieces;
mod pipeline;
mod records;
mod rows;
#[cfg(test)]
mod tests;
mod tier;
mod undo;
mod version;

pub use control::{change_control, set_control};
pub use edits::{BucketEdits, Edits, Patch};
pub use fingerprints::FingerprintTable;
pub use operations::{Allowed, Clocks, NotAllowed, is_stopped_by_freeze, judge, may_see_balance, set_key_deposit};
pub use pieces::{BadPiece, Built, Cutting, Import, Outline, PIECE_ACCOUNTS, Piece, PieceRecords};
pub use pipeline::Pipeline;
pub use rows::{BuiltRows, RowCutting, RowEdit, RowImport, RowPiece, Rows};
pub use version::{TooLittle, Version};

use accounts::Accounts;
use buckets::{Buckets, Holding};
use protocol::{AccountProof, Address, Amount, Authorization, Bucket, Generation, Hash, Place, Plan, Run};

/// An address with its place in the tree, which takes a hash to work out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account {
    place: Place,
    address: Address,
}

impl std::hash::Hash for Account {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.place.hash(state);
    }
}

impl Account {
    pub fn new(address: Address) -> Self {
        Self { address, place: address.place() }
    }

    /// As [`Account::new`] of each, but several at a time.
    pub fn each(addresses: &[Address]) -> impl Iterator<Item = Self> {
        addresses.iter().zip(Address::places(addresses)).map(|(&address, place)| Self { address, place })
    }

    pub fn address(&self) -> &Address {
        &self.address
    }

    pub fn bucket(&self) -> Bucket {
        self.place.bucket()
    }
}

/// P15: all the records of each of some accounts.
pub type Authorized = Vec<(Address, Vec<Authorization>)>;

/// P14: an account's balance, and how much of it deposits and holds have locked.
#[derive(Clone, Copy)]
struct Funds {
    balance: Amount,
    locked: Amount,
}

type Generations = Vec<(Run, Generation)>;

/// The default holds no bucket.
#[derive(Clone, Default)]
pub struct Ledger {
    buckets: Buckets,
}

impl Ledger {
    /// Q3: the shards through which a credit to the bucket may still pass.
    pub fn earlier_owners(&self, bucket: Bucket) -> Vec<protocol::ShardId> {
        self.served(bucket).iter().flat_map(|holding| holding.owners.earlier()).map(|(_, shard)| shard).collect()
    }

    /// Q3: how many owners the bucket has had. None if it is not held here.
    pub fn generation(&self, bucket: Bucket) -> Option<Generation> {
        self.served(bucket).map(|holding| holding.owners.generation)
    }

    /// The same of all that are held here, in ascending order.
    fn generations(&self) -> Generations {
        let mut runs = Generations::new();
        for (bucket, Holding { owners, .. }) in self.holdings().filter(|(_, holding)| !holding.owners.is_empty()) {
            match runs.last_mut() {
                Some((run, same)) if run.end() == bucket.index() && *same == owners.generation => run.len += 1,
                _ => runs.push((Run::of(bucket), owners.generation)),
            }
        }
        runs
    }

    /// None if its bucket is not held here.
    pub fn balance(&self, account: &Account) -> Option<Amount> {
        self.served(account.bucket()).map(|holding| holding.accounts.get(account).0)
    }

    /// Of each account that is held here. It is far faster than one by one when caches are cold.
    fn balances_of<'a>(&'a self, accounts: &'a [Account]) -> impl ExactSizeIterator<Item = (&'a Account, Funds)> {
        accounts.iter().for_each(|account| self.buckets.prefetch(account.bucket()));
        let mut ways = Vec::with_capacity(accounts.len());
        ways.extend(accounts.iter().filter_map(|account| Some((&self.served(account.bucket())?.accounts, account))));
        Accounts::descend_together(&mut ways);
        ways.into_iter().map(|(page, account)| (account, page.funds(account)))
    }

    /// Panics unless the account's bucket is held here.
    #[cfg(test)]
    fn set(&mut self, account: &Account, balance: Amount) {
        self.buckets.accounts_mut(account.bucket(), |_, _| ()).put(account, Some(balance), None);
    }

    fn records(&self, account: &Account) -> Vec<Authorization> {
        self.served(account.bucket()).map_or(Vec::new(), |holding| holding.accounts.get(account).1.to_vec())
    }

    /// Hashes what has changed since the last seal, and returns the root.
    pub fn seal(&mut self) -> Hash {
        self.buckets.seal(Plan::default())
    }

    /// Q1: the account's balance or its absence. None if its bucket is not held here. Panics unless sealed.
    pub fn prove(&self, account: &Account) -> Option<AccountProof> {
        let (holding, siblings) = self.buckets.with_siblings(account.bucket())?;
        holding.prove(account, siblings)
    }

    /// How many accounts have money.
    pub fn accounts(&self) -> u64 {
        self.owned().map(|accounts| accounts.len() as u64).sum()
    }

    /// P15: its size in accounts, if each authorization counts as the several whose room it takes.
    pub fn weight(&self) -> u64 {
        self.holdings().map(|(_, holding)| holding.accounts.weight() as u64).sum()
    }

    /// Every account that has authorizations, with its balance, bucket by bucket.
    pub fn authorized(&self) -> impl Iterator<Item = (Address, Amount, Vec<Authorization>)> {
        let all = self.owned().flat_map(Accounts::authorized);
        all.map(|(address, balance, records)| (address, balance, records.to_vec()))
    }

    /// Every authorization of a bucket's accounts, if it is held here.
    pub fn authorized_in(&self, bucket: Bucket) -> impl Iterator<Item = (Address, Vec<Authorization>)> {
        let all = self.served(bucket).into_iter().flat_map(|holding| holding.accounts.authorized());
        all.map(|(address, _, records)| (address, records.to_vec()))
    }

    /// Every account that has money, bucket by bucket.
    pub fn balances(&self) -> impl Iterator<Item = (Address, Amount)> {
        self.owned().flat_map(Accounts::iter)
    }

    /// X6: the sum of all balances, added up afresh.
    pub fn total(&self) -> u128 {
        self.balances().map(|(_, balance)| u128::from(balance.0)).sum()
    }

    /// G2: a bucket that is still arriving is in the tree, and counts in the totals, but is not held yet.
    fn served(&self, bucket: Bucket) -> Option<&Holding> {
        self.buckets.get(bucket).filter(|holding| !holding.owners.is_empty())
    }

    /// Of every bucket but those of [copies](copies).
    fn owned(&self) -> impl Iterator<Item = &Accounts> {
        self.holdings().filter(|(_, holding)| !holding.is_copy()).map(|(_, holding)| &holding.accounts)
    }

    fn holdings(&self) -> impl Iterator<Item = (Bucket, &Holding)> {
        self.buckets.iter()
    }

    /// The result is sealed.
    fn of(holdings: Vec<(Bucket, Holding)>) -> Self {
        let mut ledger = Self { buckets: Buckets::of(holdings) };
        ledger.seal();
        ledger
    }
}

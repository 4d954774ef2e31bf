//! What leads back from one version to the one before it.

use crate::buckets::Subtree;
use crate::{Account, Ledger};
use protocol::{Amount, Bucket, Hash};

#[derive(Default)]
pub(crate) struct Undo {
    /// In order of account.
    pub balances: Vec<(Account, Amount)>,
    /// Those of the buckets' tree that were lost, in order of subtree. With them a proof needs no other bucket.
    hashes: Vec<(Subtree, Hash)>,
}

impl Undo {
    /// Makes the changes, each from one balance to another. They are in order of account.
    pub fn of(ledger: &mut Ledger, changes: impl ExactSizeIterator<Item = (Account, Amount, Amount)>) -> Self {
        let (mut balances, mut hashes) =
            (Vec::with_capacity(changes.len()), Vec::with_capacity(6 * changes.len() + Bucket::BITS));
        for (account, before, after) in changes {
            let accounts = ledger.buckets.accounts_mut(account.bucket(), |subtree, hash| hashes.push((subtree, *hash)));
            accounts.set(&account, after);
            balances.push((account, before));
        }
        Self { balances, hashes }
    }

    pub fn balance(&self, account: &Account) -> Option<Amount> {
        self.balances.binary_search_by_key(account, |&(account, _)| account).ok().map(|at| self.balances[at].1)
    }

    pub fn balances_in(&self, bucket: Bucket) -> &[(Account, Amount)] {
        let from_there = &self.balances[self.balances.partition_point(|(account, _)| account.bucket() < bucket)..];
        &from_there[..from_there.partition_point(|(account, _)| account.bucket() == bucket)]
    }

    pub fn hash(&self, subtree: Subtree) -> Option<Hash> {
        self.hashes.binary_search_by_key(&subtree, |&(subtree, _)| subtree).ok().map(|at| self.hashes[at].1)
    }
}

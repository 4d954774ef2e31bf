//! What leads back from one version to the one before it.

use crate::buckets::Subtree;
use crate::edits::{Edit, Edits};
use crate::packed::Records;
use crate::{Account, Accounts, Ledger};
use protocol::{Amount, Authorization, Bucket, Hash};

#[derive(Default)]
pub(crate) struct Undo {
    /// Both lists are in order of account.
    pub before: Values,
    /// Those of the buckets' tree that were lost, in order of subtree. With them a proof needs no other bucket.
    hashes: Vec<(Subtree, Hash)>,
}

/// What some accounts had. Of several values for one account, the first counts.
#[derive(Default)]
pub(crate) struct Values {
    balances: Vec<(Account, Amount)>,
    /// Only of those whose records were set.
    records: Vec<(Account, Records)>,
}

impl Values {
    pub fn len(&self) -> usize {
        self.balances.len()
    }

    /// Adds what a later undo has: of one bucket, or of all.
    pub fn gather(&mut self, later: &Undo, bucket: Option<Bucket>) {
        self.balances.extend_from_slice(within(&later.before.balances, bucket));
        self.records.extend_from_slice(within(&later.before.records, bucket));
    }

    /// `accounts` finds a bucket's accounts in the tree.
    pub fn restore<T>(self, tree: &mut T, accounts: impl Fn(&mut T, Bucket) -> &mut Accounts) {
        for (account, balance) in self.balances.into_iter().rev() {
            accounts(tree, account.bucket()).put(&account, Some(balance), None);
        }
        for (account, records) in self.records.into_iter().rev() {
            accounts(tree, account.bucket()).put(&account, None, Some(records.packed()));
        }
    }
}

fn within<T>(sorted: &[(Account, T)], bucket: Option<Bucket>) -> &[(Account, T)] {
    let Some(bucket) = bucket else { return sorted };
    let from_there = &sorted[sorted.partition_point(|(account, _)| account.bucket() < bucket)..];
    &from_there[..from_there.partition_point(|(account, _)| account.bucket() == bucket)]
}

fn find<'a, T>(sorted: &'a [(Account, T)], account: &Account) -> Option<&'a T> {
    sorted.binary_search_by_key(account, |&(account, _)| account).ok().map(|at| &sorted[at].1)
}

impl Undo {
    /// Makes the changes, each from one balance to another, and perhaps to new records. They are in order of account.
    pub fn of<'a>(
        ledger: &mut Ledger,
        edits: &mut Edits,
        changes: impl ExactSizeIterator<Item = (Account, Amount, Amount, Option<&'a [Authorization]>)>,
    ) -> Self {
        let mut hashes = Vec::with_capacity(6 * changes.len() + Bucket::BITS);
        let mut values = Values { balances: Vec::with_capacity(changes.len()), records: Vec::new() };
        edits.reserve(changes.len());
        for (account, before, after, records) in changes {
            let accounts = ledger.buckets.accounts_mut(account.bucket(), |subtree, hash| hashes.push((subtree, *hash)));
            let records = records.map(Records::of);
            values.balances.push((account, before));
            if records.is_some() {
                if values.records.is_empty() {
                    values.records.reserve(values.balances.capacity() / 2);
                }
                values.records.push((account, accounts.get(&account).1.to_owned()));
            }
            accounts.put(&account, Some(after), records.as_ref().map(Records::packed));
            edits.push(account.bucket(), &Edit::Account(account.address, Some(after), records));
        }
        Self { before: values, hashes }
    }

    pub fn balance(&self, account: &Account) -> Option<Amount> {
        find(&self.before.balances, account).copied()
    }

    pub fn records(&self, account: &Account) -> Option<&Records> {
        find(&self.before.records, account)
    }

    pub fn hash(&self, subtree: Subtree) -> Option<Hash> {
        self.hashes.binary_search_by_key(&subtree, |&(subtree, _)| subtree).ok().map(|at| self.hashes[at].1)
    }
}

//! G2: the accounts of a crowded bucket go ahead of it as **copies**, while its old owner still serves it. They wait in the
//! new owner's tree, where they are no money and count in no total until they are claimed.

use crate::edits::Edit;
use crate::packed::Records;
use crate::{Account, Accounts, Holding, Ledger, Version};
use protocol::{AccountCopy, Amount, Bucket, Generation, Owners, Place};
use triomphe::Arc;

/// Those of a bucket that holds copies. No true bucket has had so many.
const OF_COPIES: Owners = Owners { generation: Generation(u32::MAX), shards: Vec::new() };

impl Holding {
    pub(crate) fn is_copy(&self) -> bool {
        *self.owners == OF_COPIES
    }
}

impl Accounts {
    /// Visits those of this subtree at `depth` whose rank is `from` or higher, in order, for as long as `visit` says so.
    fn visit_from(&self, depth: usize, from: u64, visit: &mut impl FnMut(&Account) -> bool) -> bool {
        let Some([left, right]) = self.halves() else {
            let mut page = Vec::from_iter(self.iter().map(|(address, _)| Account::new(address)));
            page.sort_unstable();
            return page.iter().filter(|it| it.place.rank() >= from).all(visit);
        };
        match (Place::RANKS >> 1).checked_shr((depth - Bucket::BITS) as u32).unwrap_or(0) & from {
            0 => left.visit_from(depth + 1, from, visit) && right.visit_from(depth + 1, 0, visit),
            _ => right.visit_from(depth + 1, from, visit),
        }
    }
}

impl Version {
    fn copy_of(&self, account: &Account) -> AccountCopy {
        let (balance, records) = (self.balance(account).unwrap_or_default(), self.authorizations(account));
        AccountCopy { address: account.address, balance, records }
    }

    /// Those of a served bucket's accounts that come next from a rank on, until they have so many bytes. With them comes the
    /// rank of the first that is left, or [`Place::RANKS`].
    pub fn next_copies(&mut self, bucket: Bucket, from: u64, most_bytes: usize) -> (Vec<AccountCopy>, u64) {
        let accounts = self.rearrange(|ledger| ledger.served(bucket).expect("it is still served").accounts.clone());
        let (mut copies, mut bytes, mut last, mut next) = (Vec::new(), 0, None, Place::RANKS);
        accounts.visit_from(Bucket::BITS, from, &mut |account| {
            let rank = account.place.rank();
            if bytes >= most_bytes && last != Some(rank) {
                next = rank;
                return false;
            }
            let copy = self.copy_of(account);
            (bytes, last) = (bytes + copy.bytes(), Some(rank));
            copies.push(copy);
            true
        });
        (copies, next)
    }

    /// Those below a rank that differ from what they were in `parent`, of which this is a child, in order. One that is gone
    /// has a zero balance.
    pub fn changed_copies(&mut self, parent: &Self, bucket: Bucket, below: u64) -> Vec<AccountCopy> {
        self.apply_changes();
        let mut edited = Vec::from_iter(Account::each(&self.edits.accounts_of(bucket)));
        edited.retain(|it| it.place.rank() < below);
        edited.sort_unstable();
        edited.dedup();
        edited.iter().filter_map(|it| Some(self.copy_of(it)).filter(|copy| *copy != parent.copy_of(it))).collect()
    }

    /// Removes a bucket whose copies have gone ahead. Returns its owners, and the sum of its balances.
    pub fn give_up_copied(&mut self, bucket: Bucket) -> (Owners, Amount) {
        let Holding { owners, accounts } = self.remove(bucket);
        (Owners::clone(&owners), Amount(accounts.iter().map(|(_, balance)| balance.0).sum()))
    }

    /// In place of any earlier one.
    pub fn keep_copy(&mut self, AccountCopy { address, balance, records }: &AccountCopy) {
        let (account, records) = (Account::new(*address), Records::of(records));
        if !self.rearrange(|ledger| ledger.arriving(account.bucket()).is_copy()) {
            self.set_arriving_owners(account.bucket(), OF_COPIES);
        }
        self.put_arriving(&account, Some(*balance), Some(records));
    }

    /// From now on a bucket's copies are its accounts, as if they had been [stowed](Version::stow).
    pub fn claim(&mut self, bucket: Bucket) {
        self.set_arriving_owners(bucket, Owners::default());
    }

    pub(crate) fn set_arriving_owners(&mut self, bucket: Bucket, owners: Owners) {
        self.rearrange(|ledger| ledger.arriving(bucket).owners = Arc::new(owners.clone()));
        self.edits.push(bucket, &Edit::Owners(owners));
    }
}

impl Ledger {
    /// Those that are not claimed yet.
    pub fn copies(&self) -> impl Iterator<Item = AccountCopy> {
        let all = self.holdings().filter(|(_, it)| it.is_copy()).flat_map(|(_, it)| it.accounts.with_records());
        all.map(|(address, balance, records)| AccountCopy { address, balance, records: records.to_vec() })
    }
}

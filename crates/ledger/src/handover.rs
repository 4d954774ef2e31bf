//! G2: buckets leave a ledger whole, and arrive in parts. The parts wait in the tree itself, as a bucket without
//! owners, so that snapshots and audits need know nothing of them.

use crate::{Account, Ledger};
use protocol::{Address, Amount, Bucket, Owners};
use triomphe::Arc;

impl Ledger {
    /// Removes a bucket, and returns its owners and its accounts. Panics unless it is held here.
    pub fn give_up(&mut self, bucket: Bucket) -> (Owners, Vec<(Address, Amount)>) {
        let holding = self.served(bucket).expect("only its owner is told to hand a bucket over");
        let contents = (Owners::clone(&holding.owners), holding.accounts.iter().collect());
        self.buckets.remove(bucket);
        contents
    }

    /// Keeps an account of a bucket whose title is yet to come.
    pub fn stow(&mut self, account: &Account, balance: Amount) {
        let holding = self.buckets.entry(account.bucket());
        assert!(holding.owners.is_empty(), "bucket {} has two owners", account.bucket());
        holding.accounts.set(account, balance);
    }

    /// From now on the bucket is held here, with the accounts that were stowed.
    pub fn take_title(&mut self, bucket: Bucket, owners: &Owners) {
        let holding = self.buckets.entry(bucket);
        assert!(holding.owners.is_empty(), "bucket {bucket} has two owners");
        holding.owners = Arc::new(owners.clone());
    }

    /// Q3: forgets the bucket's earlier owners, if it is held here.
    pub fn settle(&mut self, bucket: Bucket) {
        if self.served(bucket).is_some() {
            Arc::make_mut(&mut self.buckets.entry(bucket).owners).settle();
        }
    }

    /// How many buckets are here, held or arriving.
    pub fn buckets(&self) -> usize {
        self.holdings().count()
    }
}

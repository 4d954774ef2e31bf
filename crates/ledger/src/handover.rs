//! G2: buckets leave a ledger whole, and arrive in parts. The parts wait in the tree itself, as a bucket without
//! owners, so that snapshots and audits need know nothing of them.

use crate::{Account, Authorized, Holding, Ledger};
use protocol::{Address, Amount, Authorization, Bucket, Owners};
use triomphe::Arc;

impl Ledger {
    /// Removes a bucket, and returns its owners, its accounts and their records. Panics unless it is held here.
    pub fn give_up(&mut self, bucket: Bucket) -> (Owners, Vec<(Address, Amount)>, Authorized) {
        let holding = self.served(bucket).expect("only its owner is told to hand a bucket over");
        let contents =
            (Owners::clone(&holding.owners), holding.accounts.iter().collect(), holding.accounts.copy_records());
        self.buckets.remove(bucket);
        contents
    }

    /// How many accounts with money a bucket has here, and how many records.
    pub fn size_of(&self, bucket: Bucket) -> (usize, usize) {
        self.served(bucket).map_or((0, 0), |holding| (holding.accounts.len(), holding.accounts.record_count()))
    }

    /// Keeps an account of a bucket whose title is yet to come.
    pub fn stow(&mut self, account: &Account, balance: Amount) {
        self.arriving(account.bucket()).accounts.set(account, balance);
    }

    /// The same for its records.
    pub fn stow_records(&mut self, account: &Account, records: &[Authorization]) {
        self.arriving(account.bucket()).accounts.replace_records(Bucket::BITS, account, records);
    }

    /// From now on the bucket is held here, with the accounts that were stowed.
    pub fn take_title(&mut self, bucket: Bucket, owners: &Owners) {
        self.arriving(bucket).owners = Arc::new(owners.clone());
    }

    fn arriving(&mut self, bucket: Bucket) -> &mut Holding {
        let holding = self.buckets.entry(bucket);
        assert!(holding.owners.is_empty(), "bucket {bucket} has two owners");
        holding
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

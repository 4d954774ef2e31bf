//! G2: buckets leave a ledger at once, and arrive in parts. The parts wait in the tree itself, as a bucket without
//! owners, so that snapshots and audits need know nothing of them.

use crate::edits::Edit;
use crate::packed::Records;
use crate::{Account, Authorized, Holding, Ledger, Version};
use protocol::{Address, Amount, Authorization, Bucket, Owners};
use triomphe::Arc;

impl Version {
    /// Removes a bucket, and returns its owners, its accounts and their records. Panics unless it is held here.
    pub fn give_up(&mut self, bucket: Bucket) -> (Owners, Vec<(Address, Amount)>, Authorized) {
        let Holding { owners, accounts } = self.remove(bucket);
        (Owners::clone(&owners), accounts.iter().collect(), accounts.copy_records())
    }

    pub(crate) fn remove(&mut self, bucket: Bucket) -> Holding {
        let holding = self.rearrange(|ledger| {
            let holding = ledger.served(bucket).expect("only its owner hands a bucket over").clone();
            ledger.buckets.remove(bucket);
            holding
        });
        self.edits.push(bucket, &Edit::Gone);
        holding
    }

    /// How many accounts with money a bucket has here, and how many records.
    pub fn size_of(&mut self, bucket: Bucket) -> (usize, usize) {
        let size = |holding: &Holding| (holding.accounts.len(), holding.accounts.record_count());
        self.rearrange(|ledger| ledger.served(bucket).map_or((0, 0), size))
    }

    /// Keeps an account of a bucket whose title is yet to come.
    pub fn stow(&mut self, account: &Account, balance: Amount) {
        self.put_arriving(account, Some(balance), None);
    }

    /// The same for its records, which come after its balance.
    pub fn stow_records(&mut self, account: &Account, records: &[Authorization]) {
        self.put_arriving(account, None, Some(Records::of(records)));
    }

    pub(crate) fn put_arriving(&mut self, account: &Account, balance: Option<Amount>, records: Option<Records>) {
        let packed = records.as_ref().map(Records::packed);
        self.rearrange(|ledger| ledger.arriving(account.bucket()).accounts.put(account, balance, packed));
        self.edits.push(account.bucket(), &Edit::Account(account.address, balance, records));
    }

    /// From now on the bucket is held here, with the accounts that were stowed.
    pub fn take_title(&mut self, bucket: Bucket, owners: &Owners) {
        self.set_arriving_owners(bucket, owners.clone());
    }

    /// Q3: forgets the bucket's earlier owners, if it is held here.
    pub fn settle(&mut self, bucket: Bucket) {
        if let Some(mut owners) = self.rearrange(|ledger| Some(Owners::clone(&ledger.served(bucket)?.owners))) {
            owners.settle();
            self.rearrange(|ledger| ledger.buckets.entry(bucket).owners = Arc::new(owners.clone()));
            self.edits.push(bucket, &Edit::Owners(owners));
        }
    }
}

impl Ledger {
    pub(crate) fn arriving(&mut self, bucket: Bucket) -> &mut Holding {
        let holding = self.buckets.entry(bucket);
        assert!(holding.owners.is_empty(), "bucket {bucket} has two owners");
        holding
    }

    /// How many buckets are here, held or arriving.
    pub fn buckets(&self) -> usize {
        self.holdings().count()
    }
}

//! The accounts after one block, kept so that the next block changes the tree in place.
//!
//! A [`Ledger`] that is shared has to copy the path to every account that changes, and later free the old one; with
//! cold caches that costs more than all the hashing. So only the newest version owns the tree. Sealing a child takes
//! the tree from its parent, and leaves there the balances that lead back. An older version is put together again only
//! if someone wants it whole: for a snapshot, or for a rival branch. A read puts together just its own bucket.
//!
//! None of this shows from outside: a version's value never changes once it is sealed.

use crate::buckets::Subtree;
use crate::records::locked_by;
use crate::undo::{Undo, Values};
use crate::{Account, Edits, Funds, Generations, Ledger};
use protocol::{AccountProof, Amount, Authorization, Bucket, Control, Generation, Hash, Plan};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

/// With more changes than this in its bucket, a read has the version made whole, which then serves all later reads.
const MAX_UNDONE_FOR_A_READ: usize = 32;

/// A clone is the start of a child. The default holds no bucket.
#[derive(Clone, Default)]
pub struct Version {
    sealed: Arc<Sealed>,
    /// Of the accounts that were looked up for a change, which may not have come. They are sorted before they are applied.
    changes: HashMap<Account, Change, foldhash::fast::RandomState>,
    /// P15: the new records of some of those accounts.
    records: HashMap<Account, Vec<Authorization>, foldhash::fast::RandomState>,
    /// As [`Ledger::generations`]. Every fare asks for three, and only [`Version::rearrange`] changes any.
    generations: Arc<OnceLock<Generations>>,
    overflowed: bool,
    /// Since they were last [taken](Version::take_edits).
    pub(crate) edits: Edits,
}

#[derive(Clone, Copy)]
struct Change {
    before: Amount,
    after: Amount,
    /// P14: how much of `after` is not available.
    locked: Amount,
}

impl From<Funds> for Change {
    fn from(Funds { balance, locked }: Funds) -> Self {
        Self { before: balance, after: balance, locked }
    }
}

#[derive(Default)]
struct Sealed(Mutex<Form>);

enum Form {
    Whole(Ledger),
    /// It holds the same buckets as `newer`.
    Behind {
        newer: Arc<Sealed>,
        undo: Undo,
    },
}

/// The payer had too little available, and keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooLittle {
    pub balance: Amount,
}

impl Version {
    /// Q3: how many owners the bucket has had. None if it is not held here.
    pub fn generation(&self, bucket: Bucket) -> Option<Generation> {
        let runs = self.generations.get_or_init(|| self.sealed.find(|_| None, Ledger::generations));
        let &(run, generation) = runs.get(runs.partition_point(|(run, _)| run.end() <= bucket.index()))?;
        (run.first <= bucket).then_some(generation)
    }

    /// None if its bucket is not held here.
    pub fn balance(&self, account: &Account) -> Option<Amount> {
        self.changes.get(account).map(|change| change.after).or_else(|| self.sealed.balance(account))
    }

    /// P14. None if its bucket is not held here. It is far faster if the account has been [warmed](Self::warm).
    pub fn available(&self, account: &Account) -> Option<Amount> {
        let (balance, locked) = match self.changes.get(account) {
            Some(change) => (change.after, change.locked),
            None => (self.sealed.balance(account)?, locked_by(account, self.authorizations(account))),
        };
        Some(balance.checked_sub(locked).unwrap_or_default())
    }

    /// C1, of an account that may not transfer. One that surely may is not looked up.
    pub fn control_if_barred(&self, account: &Account) -> Option<Control> {
        let may_be_barred = self.changes.get(account).is_none_or(|it| it.locked == Amount(u64::MAX));
        may_be_barred.then(|| Control::of(account.address, &self.authorizations(account)))
    }

    /// P15: the account's open ones, oldest first.
    pub fn authorizations(&self, account: &Account) -> Vec<Authorization> {
        self.records.get(account).cloned().unwrap_or_else(|| self.sealed.records(account))
    }

    /// Q1: as [`Ledger::prove`].
    pub fn prove(&self, account: &Account) -> Option<AccountProof> {
        assert!(self.changes.is_empty(), "the version has changed since it was sealed");
        let (bucket, mut values, mut lost) = (account.bucket(), Values::default(), [None; Bucket::BITS]);
        let gather = |undo: &Undo| {
            values.gather(undo, Some(bucket));
            for (depth, hash) in lost.iter_mut().enumerate().filter(|(_, hash)| hash.is_none()) {
                *hash = undo.hash(Subtree::beside(bucket, depth));
            }
            None
        };
        let newest = |ledger: &Ledger| ledger.buckets.with_siblings(bucket).map(|(it, beside)| (it.clone(), beside));
        let (mut holding, siblings) = self.sealed.find(gather, newest)?;
        if values.len() > MAX_UNDONE_FOR_A_READ {
            return self.ledger().prove(account);
        }
        values.restore(&mut holding, |holding, _| &mut holding.accounts);
        holding.accounts.seal();
        holding.prove(account, std::array::from_fn(|depth| lost[depth].or(siblings[depth])))
    }

    /// [`Ledger::weight`] of this version or a later one, whichever is at hand.
    pub fn rough_weight(&self) -> u64 {
        self.sealed.find(|_| None, Ledger::weight)
    }

    /// Likewise, an account's balance and records. One whose bucket is not held here has nothing.
    pub fn rough_account(&self, account: &Account) -> (Amount, Vec<Authorization>) {
        self.sealed.find(|_| None, |it| (it.balance(account).unwrap_or_default(), it.records(account)))
    }

    /// Likewise, what each account has available.
    pub fn rough_available(&self, accounts: &[Account]) -> Vec<Amount> {
        // They are found in any order.
        let mut found = HashMap::with_capacity_and_hasher(accounts.len(), foldhash::fast::RandomState::default());
        self.sealed.find(|_| None, |ledger| found.extend(ledger.balances_of(accounts).map(|(it, has)| (*it, has))));
        accounts
            .iter()
            .map(|account| found.get(account).and_then(|it| it.balance.checked_sub(it.locked)).unwrap_or_default())
            .collect()
    }

    /// Likewise, [`Ledger::earlier_owners`].
    pub fn rough_earlier_owners(&self, bucket: Bucket) -> Vec<protocol::ShardId> {
        self.sealed.find(|_| None, |it| it.earlier_owners(bucket))
    }

    /// At most, since the changes were last applied.
    pub fn changed_accounts(&self) -> usize {
        self.changes.len()
    }

    /// Looks up accounts that are about to change, far faster than one by one. Only the newest version gains by it.
    pub fn warm(&mut self, accounts: &[Account]) {
        if let Form::Whole(ledger) = &*self.sealed.lock() {
            let balances = ledger.balances_of(accounts);
            self.changes.reserve(balances.len());
            for (account, funds) in balances {
                self.changes.entry(*account).or_insert(funds.into());
            }
        }
    }

    /// Of what is available. Returns the balance after it. Panics unless the account's bucket is held here.
    pub fn debit(&mut self, account: &Account, amount: Amount) -> Result<Amount, TooLittle> {
        let Change { after, locked, .. } = self.change(account);
        *after = after.checked_sub(amount).filter(|rest| rest >= locked).ok_or(TooLittle { balance: *after })?;
        Ok(*after)
    }

    /// The same for a debit that [`judge`](crate::judge) has allowed. A hold's may leave less than a lien locks.
    pub fn debit_allowed(&mut self, account: &Account, amount: Amount) -> Amount {
        let balance = &mut self.change(account).after;
        *balance = balance.checked_sub(amount).expect("the balance covers what is allowed");
        *balance
    }

    /// Panics unless the account's bucket is held here, and its balance covers what they lock.
    pub fn set_authorizations(&mut self, account: &Account, records: Vec<Authorization>) {
        let Change { after, locked, .. } = self.change(account);
        assert!(Authorization::available(*after, &records).is_some(), "no more is locked than there is");
        *locked = locked_by(account, records.iter().copied());
        if self.records.is_empty() {
            self.records.reserve(self.changes.len() / 2);
        }
        self.records.insert(*account, records);
    }

    /// M1: it cannot fail. Returns the balance after it. Panics unless the account's bucket is held here.
    pub fn credit(&mut self, account: &Account, amount: Amount) -> Amount {
        let balance = &mut self.change(account).after;
        let sum = balance.checked_add(amount);
        *balance = sum.unwrap_or(*balance);
        let after = *balance;
        self.overflowed |= sum.is_none();
        after
    }

    /// Whether a credit was more than any supply could hold, as only a forged one can be. The version is then worthless.
    pub fn has_overflowed(&self) -> bool {
        self.overflowed
    }

    fn change(&mut self, account: &Account) -> &mut Change {
        self.changes.entry(*account).or_insert_with(|| {
            let balance = self.sealed.balance(account).expect("only the owner of a bucket changes its accounts");
            Funds { balance, locked: locked_by(account, self.sealed.records(account)) }.into()
        })
    }

    /// For the rare changes that are more than balances. They copy what they touch.
    pub(crate) fn rearrange<T>(&mut self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        self.apply_changes();
        if Arc::get_mut(&mut self.sealed).is_none() {
            self.sealed = Sealed::new(self.sealed.whole());
        }
        self.generations = Arc::default();
        self.sealed.whole_mut(change)
    }

    /// Hashes what has changed since the last seal, and returns the root.
    pub fn seal(&mut self) -> Hash {
        self.seal_with(Plan::default())
    }

    /// The same, and runs `plan` too, whose hashes fill the lanes that a small block leaves idle.
    pub fn seal_with(&mut self, plan: Plan) -> Hash {
        self.apply_changes();
        self.sealed.whole_mut(|ledger| ledger.buckets.seal(plan))
    }

    /// Puts the changes in the tree, and leaves their hashes to this version's seal or a descendant's.
    pub fn apply_changes(&mut self) {
        let (looked_up, records) = (std::mem::take(&mut self.changes), std::mem::take(&mut self.records));
        let mut changes = Vec::with_capacity(looked_up.len());
        changes
            .extend(looked_up.iter().filter(|(account, it)| it.before != it.after || records.contains_key(*account)));
        if changes.is_empty() {
            return;
        }
        changes.sort_unstable_by_key(|&(account, _)| account);
        let mut form = self.sealed.lock();
        let mut ledger = std::mem::take(form.make_whole());
        let changes =
            changes.into_iter().map(|(key, it)| (*key, it.before, it.after, records.get(key).map(Vec::as_slice)));
        let undo = Undo::of(&mut ledger, &mut self.edits, changes);
        let newer = Sealed::new(ledger);
        *form = Form::Behind { newer: newer.clone(), undo };
        drop(form);
        self.sealed = newer;
    }

    /// N3: those that have been applied since the last call.
    pub fn take_edits(&mut self) -> Edits {
        std::mem::take(&mut self.edits)
    }

    /// The tree itself, which later versions leave alone for as long as this clone is kept. Panics unless sealed.
    pub fn ledger(&self) -> Ledger {
        assert!(self.changes.is_empty(), "the version has changed since it was sealed");
        self.sealed.whole()
    }
}

impl From<Ledger> for Version {
    fn from(ledger: Ledger) -> Self {
        Self { sealed: Sealed::new(ledger), ..Self::default() }
    }
}

impl Sealed {
    fn new(ledger: Ledger) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Form::Whole(ledger))))
    }

    fn lock(&self) -> MutexGuard<'_, Form> {
        self.0.lock().expect("a panic while changing the tree ends the process")
    }

    fn balance(&self, account: &Account) -> Option<Amount> {
        self.find(|undo| undo.balance(account).map(Some), |ledger| ledger.balance(account))
    }

    fn records(&self, account: &Account) -> Vec<Authorization> {
        self.find(|undo| undo.records(account).map(|it| it.packed().to_vec()), |ledger| ledger.records(account))
    }

    /// Looks in each undo on the way to the tree, and then in the tree.
    fn find<T>(&self, mut undone: impl FnMut(&Undo) -> Option<T>, whole: impl FnOnce(&Ledger) -> T) -> T {
        let mut later: Option<Arc<Self>> = None;
        loop {
            let next = match &*later.as_deref().unwrap_or(self).lock() {
                Form::Whole(ledger) => return whole(ledger),
                Form::Behind { newer, undo } => match undone(undo) {
                    Some(found) => return found,
                    None => newer.clone(),
                },
            };
            later = Some(next);
        }
    }

    fn whole_mut<T>(&self, work: impl FnOnce(&mut Ledger) -> T) -> T {
        work(self.lock().make_whole())
    }

    fn whole(&self) -> Ledger {
        self.whole_mut(|ledger| ledger.clone())
    }
}

impl Form {
    fn make_whole(&mut self) -> &mut Ledger {
        if let Self::Behind { newer, undo } = self {
            let mut values = std::mem::take(&mut undo.before);
            let gather = |undo: &Undo| {
                values.gather(undo, None);
                None
            };
            let mut ledger = newer.find(gather, Ledger::clone);
            values.restore(&mut ledger.buckets, |buckets, bucket| buckets.accounts_mut(bucket, |_, _| ()));
            ledger.seal();
            *self = Self::Whole(ledger);
        }
        let Self::Whole(ledger) = self else { unreachable!("it was just made whole") };
        ledger
    }
}

impl Default for Form {
    fn default() -> Self {
        Self::Whole(Ledger::default())
    }
}

impl Drop for Sealed {
    /// One at a time, since a version that was kept for long leads through very many.
    fn drop(&mut self) {
        let take = |sealed: &mut Self| sealed.0.get_mut().map(std::mem::take).unwrap_or_default();
        let mut form = take(self);
        while let Form::Behind { newer, .. } = form
            && let Some(mut last_held_here) = Arc::into_inner(newer)
        {
            form = take(&mut last_held_here);
        }
    }
}

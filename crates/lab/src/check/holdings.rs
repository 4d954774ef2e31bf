//! G2: which buckets one shard holds at one height of its replay, with their accounts, and where it sends the rest.

use super::opening;
use protocol::{Address, Amount, Authorization, Bucket, Generation, Owners, Placement, Route, Run, ShardId};
use std::collections::{BTreeMap, HashMap};

#[derive(Default)]
struct Holding {
    /// Q3: this shard is the last.
    owners: Owners,
    /// In a bucket that has never moved, the other accounts still have their opening balances.
    changed: HashMap<Address, Account>,
    /// Likewise, their authorizations.
    records: HashMap<Address, Vec<Authorization>>,
}

struct Account {
    balance: Amount,
    audited: bool,
}

/// A bucket on its way out.
pub struct Released {
    /// With the receiver as the last.
    pub owners: Owners,
    pub accounts: BTreeMap<Address, Amount>,
    /// Of those that have any.
    pub records: HashMap<Address, Vec<Authorization>>,
}

pub struct Holdings<'a> {
    shard: ShardId,
    opening: &'a opening::Balances,
    held: HashMap<Bucket, Holding>,
    /// To whom each bucket was last handed over.
    handed_over: HashMap<Bucket, Route>,
    /// By the shard's copy of the directory.
    pub placement: Placement,
}

impl<'a> Holdings<'a> {
    pub fn new(shard: ShardId, placement: Placement, opening: &'a opening::Balances) -> Self {
        let held =
            placement.buckets_of(shard).map(|it| (it, Holding { owners: Owners::of(&[shard]), ..Holding::default() }));
        Self { shard, opening, held: held.collect(), handed_over: HashMap::new(), placement }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// None for a bucket that is not held here.
    pub fn generation(&self, bucket: Bucket) -> Option<Generation> {
        self.held.get(&bucket).map(|holding| holding.owners.generation)
    }

    /// Where a credit goes: by the directory, unless this shard knows better. Nothing else in the checker routes.
    pub fn route(&self, bucket: Bucket) -> Route {
        if let Some(generation) = self.generation(bucket) {
            return Route { shard: self.shard, generation };
        }
        let listed = self.placement.route(bucket);
        self.handed_over.get(&bucket).copied().filter(|next| next.generation > listed.generation).unwrap_or(listed)
    }

    /// Whether a credit for it may come here, and be sent on.
    pub fn has_handed_over(&self, bucket: Bucket) -> bool {
        self.handed_over.contains_key(&bucket) && self.generation(bucket).is_none()
    }

    pub fn balance(&self, account: &Address) -> Option<Amount> {
        let holding = self.held.get(&account.bucket())?;
        Some(match holding.changed.get(account) {
            Some(account) => account.balance,
            None if holding.owners.generation == Generation(1) => self.opening.of(account),
            None => Amount::ZERO,
        })
    }

    /// An account that is not held here is left alone: the caller reports that.
    pub fn set_balance(&mut self, account: Address, balance: Amount) {
        if let Some(holding) = self.held.get_mut(&account.bucket()) {
            holding.changed.insert(account, Account { balance, audited: false });
        }
    }

    /// Oldest first.
    pub fn records(&self, account: &Address) -> Vec<Authorization> {
        let Some(holding) = self.held.get(&account.bucket()) else { return Vec::new() };
        match holding.records.get(account) {
            Some(records) => records.clone(),
            None if holding.owners.generation == Generation(1) => Vec::from_iter(self.opening.card(account)),
            None => Vec::new(),
        }
    }

    /// The audit must then look at the account again.
    pub fn set_records(&mut self, account: Address, records: Vec<Authorization>) {
        self.set_balance(account, self.balance(&account).unwrap_or_default());
        self.held.entry(account.bucket()).and_modify(|holding| drop(holding.records.insert(account, records)));
    }

    pub fn note_audit(&mut self, account: &Address) {
        if let Some(account) = self.held.get_mut(&account.bucket()).and_then(|it| it.changed.get_mut(account)) {
            account.audited = true;
        }
    }

    /// Those that the audit did not look at after they last changed, or arrived.
    pub fn unaudited(&self) -> Vec<Address> {
        let accounts = self.held.values().flat_map(|holding| &holding.changed);
        accounts.filter(|(_, account)| !account.audited).map(|(address, _)| *address).collect()
    }

    /// Gives up those of `run` that are held here.
    pub fn release(&mut self, run: Run, to: ShardId) -> BTreeMap<Bucket, Released> {
        let mut released = BTreeMap::new();
        for bucket in run.buckets() {
            let Some(Released { mut owners, accounts, records }) = self.contents(bucket) else { continue };
            self.held.remove(&bucket);
            owners.hand_to(to);
            self.handed_over.insert(bucket, Route { shard: to, generation: owners.generation });
            released.insert(bucket, Released { owners, accounts, records });
        }
        released
    }

    /// With this shard as the last owner.
    pub fn contents(&self, bucket: Bucket) -> Option<Released> {
        let Holding { owners, changed, records } = self.held.get(&bucket)?;
        let (is_first, mut records) = (owners.generation == Generation(1), records.clone());
        let mut accounts: BTreeMap<_, _> = self.opening.within(bucket).filter(|_| is_first).collect();
        for (&account, card) in accounts.keys().filter_map(|it| Some((it, self.opening.card(it)?))) {
            records.entry(account).or_insert_with(|| vec![card]);
        }
        records.retain(|_, records| !records.is_empty());
        accounts.extend(changed.iter().map(|(&address, account)| (address, account.balance)));
        accounts.retain(|_, balance| *balance > Amount::ZERO);
        Some(Released { owners: owners.clone(), accounts, records })
    }

    /// Q3: governance has said that these have settled with the owners that the directory names.
    pub fn settle(&mut self, run: Run) {
        for bucket in run.buckets().filter(|&bucket| self.placement.route(bucket).shard == self.shard) {
            self.held.entry(bucket).and_modify(|holding| holding.owners.settle());
        }
    }

    /// Returns whether it was new here.
    pub fn acquire(&mut self, bucket: Bucket, owners: Owners) -> bool {
        self.held.insert(bucket, Holding { owners, ..Holding::default() }).is_none()
    }
}

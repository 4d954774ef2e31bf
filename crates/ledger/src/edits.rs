//! N3: what blocks have done to a ledger, in a form that brings an older copy of it up to date.
//!
//! An edit gives the new value, so it needs no old one, and only the last for an account counts.

use crate::packed::Records;
use crate::{Account, Accounts, Holding, Ledger, Pipeline};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Address, Amount, Bucket, Owners};
use std::collections::BTreeMap;
use triomphe::Arc;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Edit {
    /// The bucket has left, with all its accounts.
    Gone,
    Owners(Owners),
    /// None leaves that part as it is.
    Account(Address, Option<Amount>, Option<Records>),
}

/// Each with its bucket, encoded, in the order in which they were made.
#[derive(Clone, Default)]
pub struct Edits(Vec<u8>);

/// Those of one bucket, encoded and in order. Nothing vouches for them until the root that they lead to is checked.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct BucketEdits(Bucket, Vec<u8>);

/// The edits of many blocks, by bucket.
#[derive(Default)]
pub struct Patch(BTreeMap<Bucket, Vec<Vec<u8>>>);

/// None if they are malformed.
fn decode<T: BorshDeserialize>(mut bytes: &[u8]) -> Option<Vec<T>> {
    std::iter::from_fn(|| (!bytes.is_empty()).then(|| T::deserialize(&mut bytes).ok())).collect()
}

fn append(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("encoding into memory cannot fail");
}

impl Edits {
    pub(crate) fn reserve(&mut self, accounts: usize) {
        self.0.reserve(accounts * (size_of::<(Address, Amount)>() + 5));
    }

    pub(crate) fn push(&mut self, bucket: Bucket, edit: &Edit) {
        append(&(bucket, edit), &mut self.0);
    }

    /// Those that it changes in a bucket, perhaps several times.
    pub(crate) fn accounts_of(&self, bucket: Bucket) -> Vec<Address> {
        let ours = self.iter().filter(|it| it.0 == bucket);
        ours.filter_map(|(_, edit)| if let Edit::Account(address, ..) = edit { Some(address) } else { None }).collect()
    }

    fn iter(&self) -> impl Iterator<Item = (Bucket, Edit)> {
        decode(&self.0).expect("they are our own").into_iter()
    }

    /// Those of consecutive blocks, with one edit for each account. It decodes one bucket's at a time, since a table of all
    /// would take several times their size.
    pub fn merge<'a>(blocks: impl Iterator<Item = &'a Self>) -> Vec<BucketEdits> {
        let mut patch = Patch::default();
        blocks.flat_map(Self::iter).for_each(|(bucket, edit)| patch.push(bucket, &edit));
        patch.0.into_iter().map(|(bucket, runs)| BucketEdits(bucket, merged(&runs.concat()))).collect()
    }
}

fn merged(of_a_bucket: &[u8]) -> Vec<u8> {
    let (mut bytes, mut latest) = (Vec::new(), BTreeMap::new());
    for edit in decode(of_a_bucket).expect("they are our own") {
        match edit {
            Edit::Account(address, balance, records) => {
                let (last_balance, last_records) = latest.entry(address).or_insert((None, None));
                (*last_balance, *last_records) = (balance.or(*last_balance), records.or(last_records.take()));
            }
            Edit::Gone => {
                latest.clear();
                append(&edit, &mut bytes);
            }
            Edit::Owners(_) => append(&edit, &mut bytes),
        }
    }
    for (address, (balance, records)) in latest {
        append(&Edit::Account(address, balance, records), &mut bytes);
    }
    bytes
}

impl Patch {
    pub(crate) fn push(&mut self, bucket: Bucket, edit: &Edit) {
        let runs = self.0.entry(bucket).or_insert_with(|| vec![Vec::new()]);
        append(edit, runs.last_mut().expect("a bucket has a run"));
    }

    /// Later ones than all before.
    pub fn add(&mut self, BucketEdits(bucket, bytes): BucketEdits) {
        self.0.entry(bucket).or_default().push(bytes);
    }

    /// It changes the ledger in place, unless that is shared. The result is sealed. None if an edit is malformed.
    pub fn apply(self, ledger: Ledger, pipeline: &impl Pipeline) -> Option<Ledger> {
        let bytes = ledger.weight() * size_of::<(Address, Amount)>() as u64;
        let mut holdings = BTreeMap::from_iter(ledger.holdings().map(|(bucket, it)| (bucket, it.clone())));
        drop(ledger);
        let mut work =
            Vec::from_iter(self.0.into_iter().map(|(bucket, edits)| (bucket, holdings.remove(&bucket), edits)));
        let feed = |give: &mut dyn FnMut(Vec<_>)| {
            while !work.is_empty() {
                give(work.split_off(work.len().saturating_sub(BUCKETS_AT_ONCE)));
            }
        };
        let edit = |some: Vec<(Bucket, Option<Holding>, Vec<Vec<u8>>)>| {
            Option::<Vec<_>>::from_iter(
                some.into_iter().map(|(bucket, old, edits)| Some((bucket, edited(old, &edits.concat())?))),
            )
        };
        let mut is_sound = true;
        pipeline.run(bytes, feed, edit, |some| {
            is_sound &= some.is_some();
            holdings.extend(some.into_iter().flatten().filter_map(|(bucket, holding)| Some((bucket, holding?))));
        });
        is_sound.then(|| Ledger::of(holdings.into_iter().collect()))
    }
}

/// So that handing work to another thread costs little beside it.
const BUCKETS_AT_ONCE: usize = 8;

fn edited(mut holding: Option<Holding>, edits: &[u8]) -> Option<Option<Holding>> {
    let edits = decode::<Edit>(edits)?;
    let addresses =
        edits.iter().filter_map(|it| if let Edit::Account(address, ..) = it { Some(*address) } else { None });
    let addresses = Vec::from_iter(addresses);
    let accounts = Vec::from_iter(Account::each(&addresses));
    if let Some(Holding { accounts: root, .. }) = &holding {
        Accounts::descend_together(&mut Vec::from_iter(accounts.iter().map(|it| (root, it))));
    }
    let mut accounts = accounts.iter();
    for edit in edits {
        match edit {
            Edit::Gone => holding = None,
            Edit::Owners(owners) => holding.get_or_insert_default().owners = Arc::new(owners),
            Edit::Account(_, balance, records) => {
                let records = records.as_ref().map(Records::packed);
                holding.get_or_insert_default().accounts.put(accounts.next()?, balance, records);
            }
        }
    }
    holding.iter_mut().for_each(|it| _ = it.accounts.seal());
    Some(holding)
}

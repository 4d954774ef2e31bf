//! The opening balances, made again from the record's recipe or read from the network's files, and held against the genesis.

use crate::record::{Cards, Derived, Funding, Setup};
use anyhow::{Context, Result, ensure};
use protocol::{Address, Amount, Authorization, Bucket, PublicKey, SecretKey, Time, TransferId};
use rayon::prelude::*;
use std::path::Path;

const DERIVED_AT_ONCE: usize = 1 << 20;
/// Files must have so many of each kind of derived account, evenly spaced, as the recipe gives them.
const SAMPLE: usize = 100_000;
/// N4: an opening file without authorizations has a head, and then each account's key and balance.
const HEAD_BYTES: usize = 18;
const ACCOUNT_BYTES: usize = 40;

/// By bucket, each in order of address. They are shared by all shards' replays, each of which copies only what it changes.
pub struct Balances(Vec<Vec<(Address, Amount)>>, Option<Cards>);

impl Balances {
    pub fn make(setup: &Setup, files: Option<&Path>) -> Result<Self> {
        let (funding, genesis) = (&setup.funding, &setup.genesis);
        // Addresses spread evenly, so hardly a bucket outgrows this.
        let mean = funding.derived.iter().map(|derived| derived.count as usize).sum::<usize>() / Bucket::COUNT;
        let mut buckets: Vec<_> = Bucket::all().map(|_| Vec::with_capacity(mean + 4 * mean.isqrt())).collect();
        let add = |bucket: Bucket, account, balance| {
            if balance > Amount::ZERO {
                buckets[bucket.index()].push((account, balance));
            }
        };
        match files {
            Some(folder) => read(folder, genesis.openings.len(), add)?,
            None => derive(funding, add),
        }
        buckets.par_iter_mut().for_each(|accounts| accounts.sort_unstable());

        let mut found = vec![(0, 0); genesis.openings.len()];
        for (bucket, accounts) in Bucket::all().zip(&buckets) {
            ensure!(accounts.is_sorted_by(|a, b| a.0 < b.0), "its opening balances list an account twice");
            let (count, total) = &mut found[usize::from(genesis.directory.placement.route(bucket).shard.0)];
            *count += accounts.len() as u64;
            *total += accounts.iter().map(|(_, balance)| u128::from(balance.0)).sum::<u128>();
        }
        for (shard, (opening, (count, total))) in genesis.openings.iter().zip(found).enumerate() {
            ensure!(
                (count, total) == (opening.accounts, u128::from(opening.total.0)),
                "its opening balances give shard {shard} {total} in {count} accounts, and its genesis {} in {}",
                opening.total,
                opening.accounts
            );
        }
        let balances = Self(buckets, funding.cards);
        for derived in funding.derived.iter().filter(|_| files.is_some()) {
            let count = derived.count as usize;
            let sample = (0..count).into_par_iter().step_by(count.div_ceil(SAMPLE).max(1));
            let agrees = sample.all(|number| balances.of(&address(derived, number)) == derived.balance);
            ensure!(agrees, "the opening files lack a {} of the record's: name this network's", derived.label);
        }
        Ok(balances)
    }

    pub fn of(&self, account: &Address) -> Amount {
        let accounts = &self.0[account.bucket().index()];
        accounts.binary_search_by(|(other, _)| other.cmp(account)).map_or(Amount::ZERO, |found| accounts[found].1)
    }

    /// The one with which the account opened.
    pub fn card(&self, account: &Address) -> Option<Authorization> {
        let Cards { limit, period_s } = self.1.filter(|_| self.of(account) > Amount::ZERO)?;
        let key = SecretKey::derived("card", u64::from_le_bytes(*account.0.0.first_chunk()?)).public();
        let (id, until, total, used) = (TransferId(key.0), Time::NEVER, Amount::ZERO, Amount::ZERO);
        let (payees, reserve, card, period) = Default::default();
        Some(Authorization { id, key, payees, limit, period_s, until, reserve, card, total, period, used })
    }

    pub fn within(&self, bucket: Bucket) -> impl Iterator<Item = (Address, Amount)> {
        self.0[bucket.index()].iter().copied()
    }
}

fn address(derived: &Derived, number: usize) -> Address {
    Address(SecretKey::derived(&derived.label, number as u64).public())
}

fn derive(funding: &Funding, mut add: impl FnMut(Bucket, Address, Amount)) {
    funding.listed.iter().for_each(|&(account, balance)| add(account.bucket(), account, balance));
    for derived in &funding.derived {
        for first in (0..derived.count as usize).step_by(DERIVED_AT_ONCE) {
            let numbers = (first..derived.count as usize).into_par_iter().take(DERIVED_AT_ONCE);
            let some: Vec<_> = numbers.map(|number| address(derived, number)).map(|it| (it.bucket(), it)).collect();
            some.into_iter().for_each(|(bucket, account)| add(bucket, account, derived.balance));
        }
    }
}

fn read(folder: &Path, shards: usize, mut add: impl FnMut(Bucket, Address, Amount)) -> Result<()> {
    let parse = |bytes: &[u8; ACCOUNT_BYTES]| {
        let account = Address(PublicKey(*bytes.first_chunk().expect("it has a key")));
        (account.bucket(), account, Amount(u64::from_le_bytes(*bytes.last_chunk().expect("and a balance"))))
    };
    for path in (0..shards).map(|shard| folder.join(format!("shard-{shard}.bin"))) {
        let file = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let accounts: Vec<_> = file.get(HEAD_BYTES..).unwrap_or_default().as_chunks().0.par_iter().map(parse).collect();
        accounts.into_iter().for_each(|(bucket, account, balance)| add(bucket, account, balance));
    }
    Ok(())
}

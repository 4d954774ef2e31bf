//! The opening balances, made again from the record's recipe and held against the genesis.

use crate::record::{Cards, Setup};
use anyhow::{Result, ensure};
use protocol::{Address, Amount, Authorization, Bucket, SecretKey, Time, TransferId};
use rayon::prelude::*;

const DERIVED_AT_ONCE: usize = 1 << 20;

/// By bucket, each in order of address. They are shared by all shards' replays, each of which copies only what it changes.
pub struct Balances(Vec<Vec<(Address, Amount)>>, Option<Cards>);

impl Balances {
    pub fn make(setup: &Setup) -> Result<Self> {
        let (funding, genesis) = (&setup.funding, &setup.genesis);
        // Addresses spread evenly, so hardly a bucket outgrows this.
        let mean = funding.derived.iter().map(|derived| derived.count as usize).sum::<usize>() / Bucket::COUNT;
        let mut buckets: Vec<_> = Bucket::all().map(|_| Vec::with_capacity(mean + 4 * mean.isqrt())).collect();
        let mut add = |bucket: Bucket, account, balance| {
            if balance > Amount::ZERO {
                buckets[bucket.index()].push((account, balance));
            }
        };
        funding.listed.iter().for_each(|&(account, balance)| add(account.bucket(), account, balance));
        for derived in &funding.derived {
            let address = |number| Address(SecretKey::derived(&derived.label, number as u64).public());
            for first in (0..derived.count as usize).step_by(DERIVED_AT_ONCE) {
                let numbers = (first..derived.count as usize).into_par_iter().take(DERIVED_AT_ONCE);
                let some: Vec<_> = numbers.map(address).map(|account| (account.bucket(), account)).collect();
                some.into_iter().for_each(|(bucket, account)| add(bucket, account, derived.balance));
            }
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
        Ok(Self(buckets, funding.cards))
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

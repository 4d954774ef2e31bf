//! D2: the balances and authorizations after the transactions that are counted. A credit counts with its debit.

use crate::sums::Sums;
use anyhow::{Context, Result, ensure};
use archive::{Effective, Signed};
use fleet::{Completeness, Export, Network, ShardEnd};
use ledger::{Clocks, Ledger};
use protocol::{AccountAction, AccountOperation, Address, Amount, Authorization, Bucket, Generation, ShardId, Time};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

pub(crate) struct Books {
    pub sums: Sums,
    buckets: Vec<Mutex<Records>>,
}

/// The authorizations of one bucket's accounts.
pub(crate) struct Records {
    pub authorized: BTreeMap<Address, Vec<Authorization>>,
    /// The base has all operations of earlier ones. So those of this one come from one shard, and in their order.
    pub generation: Generation,
    /// Operations of later generations. They wait until all shards are read.
    later: Vec<Effective>,
    /// How many operations did not follow from those before them.
    pub misfits: usize,
}

impl Default for Books {
    fn default() -> Self {
        let records =
            |_| Records { authorized: BTreeMap::new(), generation: Generation(1), later: Vec::new(), misfits: 0 };
        Self { sums: Sums::default(), buckets: (0..Bucket::COUNT).map(records).map(Mutex::new).collect() }
    }
}

/// D3: what an export begins from.
pub(crate) type Base = (Books, Vec<ShardEnd>);

impl Books {
    pub fn at_genesis(network: &Network) -> Result<Base> {
        let (books, genesis) = (Self::default(), network.genesis());
        genesis.openings.par_iter().enumerate().try_for_each(|(number, summary)| {
            let shard = ShardId(number as u16);
            let read = || {
                let file = std::fs::File::open(network.opening(shard))?;
                anyhow::Ok(ledger::opening::read_from(&genesis.directory.placement, shard, file, summary, || ())??)
            };
            let help =
                || format!("cannot begin from {}; put it back, or give --from", network.opening(shard).display());
            read().map(|ledger| books.add_ledger(&ledger)).with_context(help)
        })?;
        Ok((books, vec![ShardEnd::default(); genesis.openings.len()]))
    }

    pub fn of_export(Export { cut, balances, records }: Export, network: &Network) -> Result<Base> {
        ensure!(cut.genesis == **network.genesis(), "it is an export of another network");
        ensure!(
            cut.completeness != Completeness::Final,
            "an account has borne its shortfalls, so it is no base. Give the export that it was made from"
        );
        let books = Self::default();
        balances.into_par_iter().for_each(|(address, balance)| books.credit(address, balance));
        records.overdrawn.into_iter().for_each(|(address, debt)| books.sums.add(address, -i128::from(debt.0)));
        records.authorized.into_iter().for_each(|(address, records)| books.authorize(address, records));
        books.buckets.iter().zip(records.generations).for_each(|(it, generation)| lock(it).generation = generation);
        Ok((books, cut.shards))
    }

    pub fn add_ledger(&self, ledger: &Ledger) {
        ledger.balances().for_each(|(address, balance)| self.credit(address, balance));
        ledger.authorized().for_each(|(address, _, records)| self.authorize(address, records.to_vec()));
        for (index, records) in self.buckets.iter().enumerate() {
            if let Some(generation) = ledger.generation(Bucket::new(index)) {
                lock(records).generation = generation;
            }
        }
    }

    pub fn credit(&self, address: Address, amount: Amount) {
        self.sums.add(address, amount.0.into());
    }

    pub fn authorize(&self, address: Address, records: Vec<Authorization>) {
        lock(&self.buckets[address.bucket().index()]).authorized.insert(address, records);
    }

    /// Each shard's must come in their order.
    pub fn count(&self, effective: Effective) {
        for movement in effective.signed.movements() {
            self.sums.add(movement.payer, -i128::from(movement.amount.0));
            self.credit(movement.payee, movement.amount);
        }
        if matches!(&effective.signed, Signed::Operation(it) if touches_records(it)) {
            let mut records = lock(&self.buckets[effective.settlements[0].bucket.index()]);
            if effective.settlements[0].generation == records.generation {
                records.apply(&effective);
            } else {
                records.later.push(effective);
            }
        }
    }

    /// Once all shards are counted.
    pub fn close(self) -> (Sums, Vec<Records>) {
        let close = |records: Mutex<Records>| {
            let mut records = records.into_inner().expect("counting does not panic");
            let mut later = std::mem::take(&mut records.later);
            later.sort_by_key(|it| it.settlements[0].generation);
            later.iter().for_each(|it| records.apply(it));
            records
        };
        (self.sums, self.buckets.into_par_iter().map(close).collect())
    }
}

fn touches_records(operation: &AccountOperation) -> bool {
    operation.authorization().is_some() || matches!(operation.action, AccountAction::Authorize(_))
}

impl Records {
    /// By the ledger's own rule. Its shard has found that the money was there, and that any hold was overdue.
    fn apply(&mut self, Effective { signed, settlements, time }: &Effective) {
        let Signed::Operation(operation) = signed else { return };
        let clocks = Clocks { block: *time, elapsed: Time(u64::MAX) };
        let before = self.authorized.get(&operation.account).cloned().unwrap_or_default();
        self.generation = settlements[0].generation;
        match ledger::judge((settlements[0].id, operation), Amount(u64::MAX), before, clocks) {
            Ok(allowed) if allowed.records.is_empty() => drop(self.authorized.remove(&operation.account)),
            Ok(allowed) => drop(self.authorized.insert(operation.account, allowed.records)),
            Err(_) => self.misfits += 1,
        }
    }
}

fn lock(records: &Mutex<Records>) -> MutexGuard<'_, Records> {
    records.lock().expect("counting does not panic")
}

//! D2: the balances and authorizations after the transactions that are counted. A credit counts with its debit.

use crate::Remains;
use crate::keys::Written;
use crate::records::Records;
use crate::sums::{Sum, Sums};
use anyhow::{Context, Result, ensure};
use archive::{Effective, Signed};
use fleet::{
    Carried, Completeness, Debt, DebtKind, Export, ExportKeys, KeptHistory, Network, OnProgress, ShardEnd, Tail,
};
use ledger::Ledger;
use protocol::{
    AccountOperation, Address, Amount, Authorization, Bucket, Credit, Day, Fingerprints, Hash, MAX_WITH_LIENS,
    OperationId, Row, Second, ShardId,
};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

pub(crate) struct Books {
    pub sums: Sums,
    buckets: Vec<Mutex<Records>>,
    /// As in [`ExportKeys`].
    horizon: Mutex<(Day, Option<Second>)>,
}

impl Default for Books {
    fn default() -> Self {
        let buckets = (0..Bucket::COUNT).map(|_| Mutex::default()).collect();
        Self { sums: Sums::default(), buckets, horizon: Mutex::default() }
    }
}

/// D3: what an export begins from.
#[derive(Default)]
pub(crate) struct Base {
    pub books: Books,
    pub ends: Vec<ShardEnd>,
    pub histories: Vec<KeptHistory>,
    pub carried: Carried,
    /// The shards that are known or suspected to have gone on beyond their ends.
    pub went_on: Vec<ShardId>,
    /// See [`Export::listed_credits`].
    pub listed_credits: Vec<(ShardId, Credit)>,
    /// The rows that no later source can settle.
    pub doubts: Vec<Debt>,
    pub tail: Tail,
}

impl Books {
    pub fn at_genesis(network: &Network) -> Result<Base> {
        let (books, genesis) = (Self::default(), network.genesis());
        genesis.openings.par_iter().enumerate().try_for_each(|(number, summary)| {
            let shard = ShardId(number as u16);
            let read = || {
                let file = std::fs::File::open(network.opening(shard))?;
                let (ledger, kept) =
                    ledger::opening::read_whole(&genesis.directory.placement, shard, file, summary, || ())??;
                books.add_ledger(&ledger);
                let rows = kept.rows.iter().copied().collect();
                books.add_keys(ExportKeys { rows, swept: kept.swept, fingerprints_since: kept.fingerprints_since });
                kept.fingerprints.iter().for_each(|(bucket, it)| books.add_fingerprints(bucket, it));
                anyhow::Ok(())
            };
            let help =
                || format!("cannot begin from {}; put it back, or give --from", network.opening(shard).display());
            read().with_context(help)
        })?;
        books.add_keys(ExportKeys::at(genesis));
        Ok(Base { books, ends: vec![ShardEnd::default(); genesis.openings.len()], ..Base::default() })
    }

    pub fn of_export(folder: &Path, network: &Network, remains: &Remains, progress: OnProgress) -> Result<Base> {
        let export = Export::read(folder, progress)?;
        let (listed_credits, tabled) = (export.listed_credits(folder)?, export.shortfalls_of_layout_5(folder)?);
        let Export { mut cut, balances, records, keys, claims, tail } = export;
        ensure!(cut.genesis == **network.genesis(), "it is an export of another network");
        let books = Self::default();
        if cut.completeness == Completeness::Final {
            // D9: layout 5 made no liens, so its shortfalls are given back, and borne anew. Nothing else may be counted.
            let is_alone = remains.archives.is_empty() && remains.backups.is_empty();
            let bearer = remains.bearer.filter(|_| is_alone && !tabled.is_empty()).context(
                "an account has borne its shortfalls, so it is no base. Give the export that it was made from",
            )?;
            for (_, Credit { payee, amount }) in tabled {
                books.sums.add(payee, -i128::from(amount.0));
                books.credit(bearer, amount);
            }
        }
        balances.into_par_iter().for_each(|(address, balance)| books.credit(address, balance));
        records.overdrawn.into_iter().for_each(|(address, debt)| books.sums.add(address, -i128::from(debt.0)));
        records.authorized.into_iter().for_each(|(address, records)| books.authorize(address, records));
        books.buckets.iter().zip(records.generations).for_each(|(it, generation)| lock(it).generation = generation);
        claims.carried.fingerprints.iter().for_each(|(&bucket, it)| books.add_fingerprints(bucket, it));
        books.add_keys(keys);
        let mut went_on = cut.doubtful_shards();
        went_on.iter().for_each(|shard| cut.shards[usize::from(shard.0)].retired = false);
        went_on.extend(claims.debts.iter().filter(|it| it.kind == DebtKind::BlocksLost).filter_map(|it| it.shard));
        let mut doubts = Vec::from_iter(claims.debts.into_iter().filter(|it| it.kind == DebtKind::CreditUnplaced));
        // A final export of layout 5 counted some debits without adding them to their authorizations' totals.
        doubts.extend((cut.completeness == Completeness::Final).then(Debt::of_any_total));
        Ok(Base {
            books,
            ends: cut.shards,
            histories: claims.histories,
            carried: claims.carried,
            went_on,
            listed_credits,
            doubts,
            tail,
        })
    }

    pub fn add_fingerprints(&self, bucket: Bucket, some: &Fingerprints) {
        lock(&self.buckets[bucket.index()]).keys.add_fingerprints(some);
    }

    pub fn add_keys(&self, ExportKeys { rows, swept, fingerprints_since }: ExportKeys) {
        rows.into_iter().for_each(|row| lock(&self.buckets[row.bucket().index()]).keys.add_row(row));
        let mut horizon = lock(&self.horizon);
        *horizon = (horizon.0.max(swept), horizon.1.max(fingerprints_since));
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

    /// I8: rows that are carried over lock no deposit.
    pub fn authorize(&self, address: Address, mut records: Vec<Authorization>) {
        records.retain(|it| !it.is_key_deposit());
        if !records.is_empty() {
            lock(&self.buckets[address.bucket().index()]).authorized.insert(address, records);
        }
    }

    /// Each shard's must come in their order.
    pub fn count(&self, effective: Effective) {
        if matches!(&effective.signed, Signed::Operation(it) if touches_records(it)) {
            lock(&self.buckets[effective.settlements[0].bucket.index()]).count(effective, &self.sums);
        } else {
            self.sums.count(&effective);
            if let Some(written) = Written::by(&effective) {
                lock(&self.buckets[effective.settlements[0].bucket.index()]).keys.count(written);
            }
        }
    }

    /// Once all shards are counted. `payee_lists` are those of the base.
    pub fn close(self, payee_lists: Vec<Vec<Address>>) -> Closed {
        let close = |records: Mutex<Records>| {
            let mut records = records.into_inner().expect("counting does not panic");
            records.close(&self.sums);
            records.undone.iter().flat_map(|it| it.signed.movements()).for_each(|it| self.sums.add(it.payee, 0));
            records
        };
        let mut buckets: Vec<_> = self.buckets.into_par_iter().map(close).collect();
        let payee_lists = payee_lists.into_iter().map(|list| (Authorization::bind(&list), list));
        let payee_lists = payee_lists.chain(buckets.iter_mut().flat_map(|it| it.payee_lists.drain())).collect();
        Closed { sums: self.sums.finish(), buckets, payee_lists, horizon: *lock(&self.horizon) }
    }
}

/// The books, with nothing more to count.
pub(crate) struct Closed {
    /// In order of key.
    pub sums: Vec<Sum>,
    pub buckets: Vec<Records>,
    pub payee_lists: HashMap<Option<Hash>, Vec<Address>>,
    horizon: (Day, Option<Second>),
}

impl Closed {
    pub fn find(&self, account: Address, id: OperationId) -> Option<&Authorization> {
        self.buckets[account.bucket().index()].find(account, id)
    }

    pub fn locked(&self, account: Address) -> i128 {
        let records = self.buckets[account.bucket().index()].authorized.get(&account);
        records.map_or(0, |records| Authorization::covered(records) as i128)
    }

    /// C6: for a change of control that a source shows beyond the cut. Its account may have had nothing until then.
    pub fn list(&mut self, account: Address) {
        if let Err(at) = self.sums.binary_search_by_key(&account, |&(address, _)| address) {
            self.sums.insert(at, (account, 0));
        }
    }

    pub fn has_room_for_a_lien(&self, account: Address) -> bool {
        self.buckets[account.bucket().index()].authorized.get(&account).is_none_or(|it| it.len() < MAX_WITH_LIENS)
    }

    pub fn fingerprints(&self, are_frozen: bool) -> BTreeMap<Bucket, Fingerprints> {
        let of_bucket =
            |(index, records): (usize, &Records)| (Bucket::new(index), records.keys.fingerprints(are_frozen));
        self.buckets.par_iter().enumerate().map(of_bucket).filter(|(_, it)| it.count() > 0).collect()
    }

    /// Without the rows whose last day is before `today`.
    pub fn keys(&self, today: Day) -> ExportKeys {
        let (rows, swept): (Vec<Vec<Row>>, Vec<_>) = self.buckets.par_iter().map(|it| it.keys.rows(today)).unzip();
        let swept = swept.into_iter().fold(self.horizon.0, Day::max);
        ExportKeys { rows: rows.concat(), swept, fingerprints_since: self.horizon.1 }
    }

    pub fn open_payee_lists(&self) -> Vec<Vec<Address>> {
        let records = self.buckets.iter().flat_map(|it| it.authorized.values().flatten());
        BTreeSet::from_iter(records.filter_map(|it| self.payee_lists.get(&it.payees))).into_iter().cloned().collect()
    }
}

fn touches_records(operation: &AccountOperation) -> bool {
    operation.authorization().is_some()
        || operation.action.terms().is_some()
        || operation.action.control_change().is_some()
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("counting does not panic")
}

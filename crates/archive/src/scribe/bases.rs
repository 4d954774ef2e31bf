//! Moves an index's horizon to a base of its record. A new index begins so, and one that is in use forgets so.

use super::rows::steady_time_of;
use super::{Indexer, advance, checkpoints};
use crate::catalog::Contents;
use crate::horizon::{Edge, Horizon};
use crate::index::keys::{Table, key};
use crate::index::{Pairs, Transaction};
use crate::progress::{Marks, ShardState};
use crate::record::{Base, Record, Start};
use crate::{Database, Error, balances, holds, subtrees};
use chain::Chain;
use protocol::{Bucket, Genesis, Height, Placement, Route, Run, ShardId, Time};
use std::sync::Arc;

const BATCH_BYTES: usize = 4 << 20;

impl Indexer {
    /// Unless its horizon is as late already. An index that ends before the base must be new, or is given up.
    pub(crate) fn begin_at(
        database: &Database,
        record: &Record,
        genesis: &Arc<Genesis>,
        base: &Base,
    ) -> Result<(), Error> {
        let (old, is_new) = (Contents::load(&database.view())?.horizon, Self::shards(database)?.is_empty());
        if old.time >= base.time {
            return Ok(());
        }
        let load = |shard, start: &Start| start.snapshot.map(|it| record.snapshot(genesis, shard, it)).transpose();
        let (mut placement, mut horizon) =
            (genesis.directory.placement.clone(), Horizon { time: base.time, ..Horizon::default() });
        for (&shard, start) in &base.starts {
            let height = start.snapshot.filter(|_| start.ended_at.is_none()).map_or(Edge::ENDED, |it| it.height.0);
            let written = ShardState::load(&database.view(), shard)?.progress;
            let is_short = written.height.0 < height && !(written.retired && height == Edge::ENDED);
            if (is_short && !is_new) || height + 1 < old.first_kept(shard) {
                return Err(database.index.fail(Error::Corrupt("it does not fit where its record begins".into())));
            }
            let (chain, mut edge) = (load(shard, start)?, Edge { height, ..Edge::default() });
            if let Some(chain) = chain.as_ref().filter(|_| start.ended_at.is_none()) {
                (edge.counts, edge.used) = (chain.counts().to_vec(), chain.used_expiries());
                learn_owners(&mut placement, chain);
            }
            database.change(shard, |transaction| {
                if is_new {
                    begin(transaction, chain.as_ref(), start.ended_at)?;
                }
                // The segments that an earlier checkpoint needs are about to go.
                chain.iter().try_for_each(|chain| checkpoints::replace(transaction, chain).map(drop))
            })?;
            horizon.shards.insert(shard, edge);
        }
        // Only now is it known which state of a bucket is the latest, and all states together may not fit in memory.
        for (&shard, start) in base.starts.iter().filter(|(_, it)| it.ended_at.is_none()) {
            load(shard, start)?.map_or(Ok(()), |chain| carry(database, &chain, &placement, base.time))?;
        }
        horizon.placement = Some(placement);
        database.change_catalog(|_, contents, _| {
            contents.horizon = horizon;
            Ok(())
        })?;
        database.flush()?;
        balances::delete_before(database, base.time)
    }
}

fn begin(transaction: &mut Transaction, chain: Option<&Chain>, ended_at: Option<Height>) -> Result<(), Error> {
    if let Some(chain) = chain {
        ended_at.map_or_else(|| holds::list_all(transaction, chain), |_| Ok(()))?;
        subtrees::end_gap(transaction, chain.tip().id(), chain.history())?;
        advance(transaction, chain);
        transaction.state.progress.passed = steady_time_of(chain.tip());
    }
    let progress = &mut transaction.state.progress;
    (progress.height, progress.retired) = (ended_at.unwrap_or(progress.height), ended_at.is_some());
    transaction
        .batch
        .put(&key![Table::Marks, progress.shard], &Marks { confirmed: Some(progress.clone()), unconfirmed: None });
    Ok(())
}

/// Snapshots are of different moments, so a bucket that moved meanwhile is in two of them, or in none.
fn learn_owners(placement: &mut Placement, chain: &Chain) {
    let (shard, ledger): (ShardId, _) = (chain.shard(), chain.ledger());
    for bucket in Bucket::all() {
        let held = ledger.as_ref().and_then(|it| it.generation(bucket)).map(|generation| Route { shard, generation });
        let route = held.unwrap_or_else(|| chain.route(bucket));
        if route.generation > placement.route(bucket).generation {
            placement.set(Run::of(bucket), route);
        }
    }
}

/// A balance, an authorization and a retirement may each outlast the block that last changed it.
fn carry(database: &Database, chain: &Chain, placement: &Placement, horizon: Time) -> Result<(), Error> {
    let (Some(ledger), mut batch) = (chain.ledger(), Pairs::default()) else { return Ok(()) };
    balances::write(database, chain, placement, horizon)?;
    for ended in &chain.directory().notices.retired {
        batch.put(&key![Table::Ends, ended.shard], &ended.history.height);
    }
    for (account, _, records) in ledger.authorized() {
        let held = ledger.generation(account.bucket()).map(|generation| Route { shard: chain.shard(), generation });
        if held == Some(placement.route(account.bucket())) {
            records.iter().for_each(|it| batch.put(&key![Table::Carried, horizon, account, it.id], it));
        }
        if batch.0.len() > BATCH_BYTES {
            database.write(&std::mem::take(&mut batch))?;
        }
    }
    database.write(&batch)
}

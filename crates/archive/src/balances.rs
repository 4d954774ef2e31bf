//! Every account's balance where an index's history begins: at the genesis, or at its horizon.
//!
//! A movement's row has the balance after it. These give the balance of an account that has not moved, and bear out the
//! oldest movement of one that has. A reader needs no file for that.

use crate::catalog::Contents;
use crate::index::keys::{Table, after, key};
use crate::index::{Pairs, View, next_page};
use crate::{Database, Error};
use chain::Chain;
use protocol::{Address, Amount, Bucket, Placement, PublicKey, Route, ShardId, Time, codec};

/// A row takes 5 KB.
const ACCOUNTS_PER_ROW: usize = 128;
const BATCH_BYTES: usize = 4 << 20;
const ROWS_AT_ONCE: u32 = 1024;
/// In the key of a bucket's last row.
const LAST: Address = Address(PublicKey([u8::MAX; 32]));
/// The time of the horizon that hides nothing.
const GENESIS: Time = Time(0);

/// Whether the shard's balances at the genesis are needed, and not written.
pub(crate) fn lacks_opening(view: &View, placement: &Placement, shard: ShardId) -> Result<bool, Error> {
    let Some(last) = placement.buckets_of(shard).last() else { return Ok(false) };
    let is_written = view.get_all(vec![key![Table::Balances, GENESIS, last, LAST]])?.first().is_some();
    Ok(!is_written && Contents::load(view)?.horizon.since().is_none())
}

/// Of a chain that has no block yet.
pub(crate) fn write_opening(database: &Database, chain: &Chain) -> Result<(), Error> {
    let placement = &chain.genesis().directory.placement;
    let is_due = lacks_opening(&database.view(), placement, chain.shard())?;
    if is_due { write(database, chain, placement, GENESIS) } else { Ok(()) }
}

/// Of the buckets that the chain holds as `placement` has it. Each is written whole or not at all, in their order.
pub(crate) fn write(database: &Database, chain: &Chain, placement: &Placement, horizon: Time) -> Result<(), Error> {
    let (Some(ledger), mut batch) = (chain.ledger(), Pairs::default()) else { return Ok(()) };
    let mut all = ledger.balances().peekable();
    for bucket in Bucket::all() {
        let mut accounts = Vec::from_iter(std::iter::from_fn(|| all.next_if(|(it, _)| it.bucket() == bucket)));
        let held = ledger.generation(bucket).map(|generation| Route { shard: chain.shard(), generation });
        if held != Some(placement.route(bucket)) {
            continue;
        }
        accounts.sort_unstable();
        let (full, rest) = accounts.as_chunks::<ACCOUNTS_PER_ROW>();
        for (last, row) in full.iter().map(|row @ [.., (last, _)]| (*last, &row[..])).chain([(LAST, rest)]) {
            batch.put(&key![Table::Balances, horizon, bucket, last], &row);
        }
        if batch.0.len() > BATCH_BYTES {
            database.write(&std::mem::take(&mut batch))?;
        }
    }
    database.write(&batch)
}

/// None if its bucket is not written, as when that was on its way between two shards at the horizon.
pub(crate) fn read(view: &View, horizon: Time, account: Address) -> Result<Option<Amount>, Error> {
    let bucket = key![Table::Balances, horizon, account.bucket()];
    let found = view.first(key![&bucket[..], account]..after(bucket))?;
    let Some((_, row)) = found.first() else { return Ok(None) };
    let row: Vec<(Address, Amount)> = codec::decode(row)?;
    Ok(Some(row.iter().find(|(it, _)| *it == account).map_or(Amount::ZERO, |&(_, balance)| balance)))
}

pub(crate) fn delete_before(database: &Database, horizon: Time) -> Result<(), Error> {
    let mut keys = key![Table::Balances]..key![Table::Balances, horizon];
    while !keys.is_empty() {
        let mut batch = Pairs::default();
        next_page(&database.view(), &mut keys, ROWS_AT_ONCE)?.iter().for_each(|(key, _)| batch.push(key, None));
        database.write(&batch)?;
    }
    Ok(())
}

//! P13: the list from which overdue holds are found. A write only adds rows, and closed holds are taken out later, many at a time.

use crate::Error;
use crate::index::keys::{Key, Parts, Table, key};
use crate::index::{Pairs, Transaction};
use crate::progress::ShardState;
use chain::Chain;
use protocol::{
    Address, Amount, Authorization, Block, Bucket, CLOCK_TOLERANCE, Entry, Header, Height, OperationId, Parcel,
    ShardId, StreamEntry, Time, codec,
};

/// For cursors.
pub(crate) fn tag(id: OperationId) -> u64 {
    u64::from_be_bytes(*id.0.first_chunk().expect("an id is longer")) >> 1
}

/// Each shard that has had the hold lists it.
pub(crate) fn key_of(until: Time, id: OperationId) -> Key {
    key![Table::Holds, until, tag(id), id]
}

pub(crate) fn list(batch: &mut Pairs, shard: ShardId, account: Address, hold: &Authorization) {
    batch.put(&key![&key_of(hold.until, hold.id)[..], shard], &account);
}

/// Of any authorization that this block has made, used or closed.
pub(crate) fn note(batch: &mut Pairs, header: &Header, account: Address, record: &Authorization, is_open: bool) {
    if record.reserve && !is_open {
        batch.put(&key![Table::ClosedHolds, header.shard, header.height, record.id], &(header.time, record.until));
    } else if record.reserve && record.total == Amount::ZERO {
        list(batch, header.shard, account, record);
    }
}

/// Of the holds that the shard has closed up to the `confirmed` block, which can never be doubted (G2). One that another shard
/// made may not be written yet, so all shards must have passed its closing.
pub(crate) fn forget_closed(transaction: &mut Transaction, confirmed: Height) -> Result<(), Error> {
    let (shard, view) = (transaction.state.progress.shard, transaction.view.clone());
    let closed = view.all(key![Table::ClosedHolds, shard]..key![Table::ClosedHolds, shard, confirmed.next()])?;
    let shards = if closed.first().is_some() { ShardState::load_all(&view)? } else { return Ok(()) };
    let running = shards.iter().map(|it| &it.progress).filter(|it| !it.retired);
    let slowest = running.map(|it| it.time).min().unwrap_or_default();
    for (key, value) in closed.iter() {
        let ((time, until), mut parts): ((Time, Time), _) = (codec::decode(value)?, Parts::of_table(key)?);
        if time + 2 * CLOCK_TOLERANCE < slowest {
            let id = parts.numbers::<2>().and_then(|_| parts.id())?;
            transaction.delete(crate::index::under(key_of(until, id)), |_, _| Ok(true))?;
            transaction.batch.push(key, None);
        }
    }
    Ok(())
}

/// At the end of a gap: lists all the holds that are open in this state.
pub(crate) fn list_all(transaction: &mut Transaction, chain: &Chain) -> Result<(), Error> {
    let Some(ledger) = chain.ledger() else { return Ok(()) };
    let mut holds = among(ledger.authorized().map(|(account, _, records)| (account, records)));
    holds.try_for_each(|(account, hold)| list_as_made(transaction, account, hold))
}

/// The buckets whose titles this block takes in.
pub(crate) fn arriving(block: &Block) -> impl Iterator<Item = Bucket> {
    let slices = block.body.entries.iter().filter_map(|it| if let Entry::Slice(it) = it { Some(it) } else { None });
    let titles = slices.flat_map(|slice| &slice.entries).filter_map(|entry| match entry {
        StreamEntry::Parcel(parcel) if let Parcel::Title { buckets, .. } = &**parcel => Some(buckets),
        _ => None,
    });
    titles.flatten().map(|&(bucket, _)| bucket)
}

/// Those that are open at the chain's tip.
pub(crate) fn of_buckets(chain: &Chain, buckets: &[Bucket]) -> Vec<(Address, Authorization)> {
    let Some(ledger) = buckets.first().and_then(|_| chain.ledger()) else { return Vec::new() };
    among(buckets.iter().flat_map(|&bucket| ledger.authorized_in(bucket))).collect()
}

/// Of holds that have come with their buckets, lists those that no shard has: they may have been made in its gap.
pub(crate) fn list_arrived(transaction: &mut Transaction, holds: &[(Address, Authorization)]) -> Result<(), Error> {
    for &(account, hold) in holds {
        if transaction.view.first(crate::index::under(key_of(hold.until, hold.id)))?.first().is_none() {
            list_as_made(transaction, account, hold)?;
        }
    }
    Ok(())
}

fn among(all: impl Iterator<Item = (Address, Vec<Authorization>)>) -> impl Iterator<Item = (Address, Authorization)> {
    let each = all.flat_map(|(account, records)| records.into_iter().map(move |it| (account, it)));
    each.filter(|(_, it)| it.reserve && !it.is_internal())
}

/// For one whose own operation the index may lack.
fn list_as_made(transaction: &mut Transaction, account: Address, hold: Authorization) -> Result<(), Error> {
    list(&mut transaction.batch, transaction.state.progress.shard, account, &hold);
    let as_made = Authorization { total: Amount::ZERO, used: Amount::ZERO, ..hold };
    transaction.put_new(key![Table::OpeningAuthorizations, account, hold.id], &as_made)
}

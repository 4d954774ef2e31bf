//! A shard's state at some height that is written, from which its indexer goes on after a restart.

use crate::Error;
use crate::index::keys::{Table, key};
use crate::index::{Transaction, View, next_page, under};
use chain::{Chain, Restore};
use protocol::{Genesis, Height, ShardId, Zip215};
use std::sync::Arc;

const PARTS_AT_ONCE: u32 = 16;

/// Zero if there is none.
pub(super) fn height(view: &View, shard: ShardId) -> Result<Height, Error> {
    Ok(view.get(key![Table::CheckpointHeights, shard])?.unwrap_or_default())
}

/// Unless there is a later one. Returns its size. The genesis needs none.
pub(super) fn replace(transaction: &mut Transaction, chain: &Chain) -> Result<u64, Error> {
    let (shard, Some(snapshot)) = (chain.shard(), chain.final_header().and(chain.snapshot())) else { return Ok(0) };
    if snapshot.height() <= height(&transaction.view, shard)? {
        return Ok(0);
    }
    let (batch, mut parts) = (&mut transaction.batch, 0u64);
    let before = batch.0.len();
    batch.put(&key![Table::CheckpointHeights, shard], &snapshot.height());
    for part in snapshot.into_parts() {
        batch.push(&key![Table::Checkpoints, shard, parts], Some(&part));
        parts += 1;
    }
    let size = (batch.0.len() - before) as u64;
    let left_over = key![Table::Checkpoints, shard, parts]..under(key![Table::Checkpoints, shard]).end;
    transaction.delete(left_over, |_, _| Ok(true)).map(|()| size)
}

/// Verified from the genesis, and with its size.
pub(crate) fn read(view: &View, genesis: &Arc<Genesis>, shard: ShardId) -> Result<Option<(Chain, u64)>, Error> {
    let damaged = |why| Error::Damaged(format!("the checkpoint of shard {shard}: {why}"));
    let (mut keys, mut restore, mut size) = (under(key![Table::Checkpoints, shard]), None::<Restore>, 0);
    while !keys.is_empty() {
        for (_, part) in next_page(view, &mut keys, PARTS_AT_ONCE)?.iter() {
            size += part.len() as u64;
            match &mut restore {
                Some(restore) => restore.add(part).map_err(damaged)?,
                None => restore = Some(Restore::begin(genesis.clone(), shard, part, &Zip215).map_err(damaged)?),
            }
        }
    }
    restore.map(|it| Ok((it.finish().map_err(damaged)?, size))).transpose()
}

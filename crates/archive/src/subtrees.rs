//! Each shard's log of block hashes, as the roots of its perfect subtrees. From these the archive proves that a block
//! is in a retired shard's history (M5), and checks that what it has written is that history (G2).

use crate::Error;
use crate::sql::{Connection, Value, values};
use protocol::merkle::{Frontier, Log, Proof};
use protocol::{BlockId, Hash, Height, ShardId};
use std::ops::Range;

/// The subtrees that end with the block at `height`, and with the first block the genesis. `log` must hold them.
pub(crate) fn of_block(shard: ShardId, height: Height, log: &Log) -> impl Iterator<Item = Vec<Value>> {
    let genesis = (height == Height(1)).then(|| row(shard, 0, 0, log));
    (0..=height.0.trailing_ones()).map(move |level| row(shard, level, height.0 >> level, log)).chain(genesis)
}

/// Writes what later blocks' proofs need of the blocks in a gap, at whose end the history is `history`.
pub(crate) fn write_peaks(sql: &mut dyn Connection, shard: ShardId, history: &Frontier) -> Result<(), Error> {
    let (len, log) = (history.len(), Log::from_frontier(history));
    for level in (0..u64::BITS).filter(|level| len >> level & 1 == 1) {
        let query = "INSERT INTO subtrees VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING";
        sql.query(query, &row(shard, level, (len >> level) - 1, &log))?;
    }
    Ok(())
}

/// Of the block at which a gap ends.
pub(crate) fn write_block(sql: &mut dyn Connection, shard: ShardId, block: BlockId) -> Result<(), Error> {
    let query = "INSERT INTO subtrees VALUES ($1, 0, $2, $3) ON CONFLICT DO NOTHING";
    sql.query(query, &values![shard, block.height, block.hash.0]).map(drop)
}

/// Whether a block of that height is written, or a gap ends at it.
pub(crate) fn has_block(sql: &mut dyn Connection, shard: ShardId, height: Height) -> Result<bool, Error> {
    let query = "SELECT hash FROM subtrees WHERE shard = $1 AND level = 0 AND position = $2";
    Ok(!sql.query(query, &values![shard, height])?.is_empty())
}

/// Whether another block is written at that height.
pub(crate) fn contradict(sql: &mut dyn Connection, shard: ShardId, block: BlockId) -> Result<bool, Error> {
    let query = "SELECT hash FROM subtrees WHERE shard = $1 AND level = 0 AND position = $2 AND hash <> $3";
    Ok(!sql.query(query, &values![shard, block.height, block.hash.0])?.is_empty())
}

fn row(shard: ShardId, level: u32, position: u64, log: &Log) -> Vec<Value> {
    values![shard, level, position, log.perfect(level, position).0]
}

/// Proves the blocks at `heights` in the history up to `until`. None if a subtree that it needs is not written.
pub(crate) fn prove(
    sql: &mut dyn Connection,
    shard: ShardId,
    heights: Range<u64>,
    until: Height,
) -> Result<Option<Proof>, Error> {
    let query = "SELECT hash FROM subtrees WHERE shard = $1 AND level = $2 AND position = $3";
    // The error is None for a missing row.
    let perfect = |level: u32, position: u64| -> Result<Hash, Option<Error>> {
        Ok(Hash(sql.query(query, &values![shard, level, position])?.pop().ok_or(None)?.array()?))
    };
    Proof::assemble(heights, until.0 + 1, perfect).map(Some).or_else(|error| error.map_or(Ok(None), Err))
}

/// Of the history up to `until`. None if a gap hides it.
pub(crate) fn root(sql: &mut dyn Connection, shard: ShardId, until: Height) -> Result<Option<Hash>, Error> {
    // All of a log is outside an empty run.
    Ok(prove(sql, shard, 0..0, until)?.map(|proof| proof.outside[0]))
}

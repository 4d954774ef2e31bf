//! Each shard's log of block hashes, as the roots of its perfect subtrees. From these the archive proves that a block
//! is in a retired shard's history (M5), and checks that what it has written is that history (G2).

use crate::Error;
use crate::index::keys::{Key, Parts, Table, key};
use crate::index::{Pairs, Transaction, View};
use protocol::merkle::{Frontier, Log, Proof};
use protocol::{BlockId, Hash, Height, ShardId};
use std::ops::Range;

pub(crate) fn key_of(shard: ShardId, level: u32, position: u64) -> Key {
    key![Table::Subtrees, shard, u64::from(level), position]
}

/// The subtrees that end with the block at `height`, and with the first block the genesis. `log` must hold them.
pub(crate) fn add_block(batch: &mut Pairs, shard: ShardId, height: Height, log: &Log) {
    let ending = (0..=height.0.trailing_ones()).map(|level| (level, height.0 >> level));
    for (level, position) in ending.chain((height == Height(1)).then_some((0, 0))) {
        batch.put(&key_of(shard, level, position), &log.perfect(level, position));
    }
}

/// Writes the block at which a gap ends, and what later blocks' proofs need of those in the gap.
pub(crate) fn end_gap(transaction: &mut Transaction, last: BlockId, history: &Frontier) -> Result<(), Error> {
    let (shard, len, log) = (transaction.state.progress.shard, history.len(), Log::from_frontier(history));
    let peaks = (0..u64::BITS).filter(|level| len >> level & 1 == 1).map(|level| (level, (len >> level) - 1));
    let peaks = peaks.map(|(level, position)| (key_of(shard, level, position), log.perfect(level, position)));
    peaks.chain([(key_of(shard, 0, last.height.0), last.hash)]).try_for_each(|(key, it)| transaction.put_new(key, &it))
}

/// Of the block of that height, if it is written or a gap ends at it.
pub(crate) fn hash_of(view: &View, shard: ShardId, height: Height) -> Result<Option<Hash>, Error> {
    view.get(key_of(shard, 0, height.0))
}

/// The lowest such height among these.
pub(crate) fn first_block(view: &View, shard: ShardId, heights: Range<u64>) -> Result<Option<Height>, Error> {
    let found = view.first(key_of(shard, 0, heights.start)..key_of(shard, 0, heights.end))?;
    found.first().map(|(key, _)| Ok(Height(Parts::of_table(key)?.numbers::<3>()?[2]))).transpose()
}

/// Proves the blocks at `heights` in the history up to `until`. None if a subtree that it needs is not written.
pub(crate) fn prove(view: &View, shard: ShardId, heights: Range<u64>, until: Height) -> Result<Option<Proof>, Error> {
    // The error is None for a missing row.
    let perfect = |level: u32, position: u64| -> Result<Hash, Option<Error>> {
        view.get(key_of(shard, level, position))?.ok_or(None)
    };
    Proof::assemble(heights, until.0 + 1, perfect).map(Some).or_else(|error| error.map_or(Ok(None), Err))
}

/// Of the history up to `until`. None if a gap hides it.
pub(crate) fn root(view: &View, shard: ShardId, until: Height) -> Result<Option<Hash>, Error> {
    // All of a log is outside an empty run.
    Ok(prove(view, shard, 0..0, until)?.map(|proof| proof.outside[0]))
}

//! States of shards, from which the entries after them can be executed.

use super::Record;
use super::files::SNAPSHOTS;
use super::frame::{Draft, Kind, compress};
use crate::Error;
use chain::{Chain, Restore};
use protocol::{BlockId, Genesis, Height, ShardId, Time, Zip215};
use std::sync::Arc;

pub(super) fn snapshot_name(shard: ShardId, BlockId { height, hash }: BlockId) -> String {
    format!("{SNAPSHOTS}/{shard}/{:012}-{hash}.snapshot", height.0)
}

pub(super) fn block_in(name: &str) -> Option<BlockId> {
    let (height, hash) = name.rsplit('/').next()?.strip_suffix(".snapshot")?.split_once('-')?;
    Some(BlockId { height: Height(height.parse().ok()?), hash: hash.parse().ok()? })
}

impl Record {
    /// The chain must have a state, and a tip that is in the record or about to be.
    pub fn keep_snapshot(&self, chain: &Chain) -> Result<(), Error> {
        let (snapshot, id) = (chain.snapshot().expect("it has a state"), chain.tip().id());
        let parts = snapshot.into_parts().map(|part| Draft::plain(Kind::Part, Time(0), compress(&part)));
        self.add(&snapshot_name(chain.shard(), id), |file| {
            let mut offset = 0;
            parts.chain([Draft::plain(Kind::Seal, Time(0), Vec::new())]).try_for_each(|draft| {
                let mut bytes = Vec::new();
                offset = draft.append_to(&mut bytes, id.height.0, offset).end();
                file.write_all(&bytes)
            })
        })
    }

    /// Their tips, oldest first.
    pub fn snapshots(&self, shard: ShardId) -> Result<Vec<BlockId>, Error> {
        Ok(self.list(&format!("{SNAPSHOTS}/{shard}"))?.iter().filter_map(|name| block_in(name)).collect())
    }

    /// Verified from the genesis.
    pub fn snapshot(&self, genesis: &Arc<Genesis>, shard: ShardId, tip: BlockId) -> Result<Chain, Error> {
        let name = snapshot_name(shard, tip);
        let frames = self.frames(&name, tip.height.0)?.ok_or_else(|| self.missing(&name))?;
        let mut restore: Option<Restore> = None;
        frames.scan(|frame| {
            let added = match &mut restore {
                Some(restore) => restore.add(&frame.content()?),
                None => Restore::begin(genesis.clone(), shard, &frame.content()?, &Zip215).map(|it| restore = Some(it)),
            };
            added.map_err(|why| frames.error(why))
        })?;
        let chain = restore.map(Restore::finish).transpose().map_err(|why| frames.error(why))?;
        chain.filter(|it| it.tip().id() == tip).ok_or_else(|| frames.error("it is of another block than its name says"))
    }
}

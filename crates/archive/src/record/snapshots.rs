//! States of shards, from which the entries after them can be executed.

use super::Record;
use super::files::SNAPSHOTS;
use super::frame::{Draft, Kind, compress};
use crate::Error;
use chain::{Chain, Restore};
use protocol::{BlockId, Genesis, Height, ShardId, Time, Zip215};
use std::sync::Arc;
use std::time::Duration;

fn snapshot_name(shard: ShardId, BlockId { height, hash }: BlockId, time: Time) -> String {
    format!("{SNAPSHOTS}/{shard}/{:012}-{}-{hash}.snapshot", height.0, time.0)
}

/// For a message, since its time is not known.
pub(super) fn pattern_of(shard: ShardId, height: Height) -> String {
    format!("{SNAPSHOTS}/{shard}/{:012}-*", height.0)
}

/// Of a snapshot's name, or of such a pattern.
pub(super) fn height_in(name: &str) -> Option<Height> {
    let pattern = || name.rsplit('/').next()?.strip_suffix("-*")?.parse().ok().map(Height);
    block_in(name).map(|(id, _)| id.height).or_else(pattern)
}

pub(super) fn block_in(name: &str) -> Option<(BlockId, Time)> {
    let mut parts = name.rsplit('/').next()?.strip_suffix(".snapshot")?.split('-');
    let (height, time) = (Height(parts.next()?.parse().ok()?), Time(parts.next()?.parse().ok()?));
    Some((BlockId { height, hash: parts.next()?.parse().ok()? }, time))
}

impl Record {
    /// The chain must have a state, and a tip that is in the record or about to be.
    pub fn keep_snapshot(&self, chain: &Chain) -> Result<(), Error> {
        let (snapshot, id) = (chain.snapshot().expect("it has a state"), chain.tip().id());
        let parts = snapshot.into_parts().map(|part| Draft::plain(Kind::Part, Time(0), compress(&part)));
        self.add(&snapshot_name(chain.shard(), id, chain.tip().time()), |file| {
            let mut offset = 0;
            parts.chain([Draft::plain(Kind::Seal, Time(0), Vec::new())]).try_for_each(|draft| {
                let mut bytes = Vec::new();
                offset = draft.append_to(&mut bytes, id.height.0, offset).end();
                file.write_all(&bytes)
            })
        })
    }

    /// The same, unless the `newest` is of a block in the same `interval` since 1970, or of a later block. It asks no store.
    pub(crate) fn keep_snapshot_every(
        &self,
        interval: Duration,
        chain: &Chain,
        newest: Option<(BlockId, Time)>,
    ) -> Result<(), Error> {
        let period = |time: Time| u128::from(time.0) / interval.as_micros();
        let is_due = |(id, time): (BlockId, _)| {
            id.height < chain.tip().id().height && period(time) != period(chain.tip().time())
        };
        if newest.is_none_or(is_due) { self.keep_snapshot(chain) } else { Ok(()) }
    }

    /// With its block's time.
    pub(crate) fn newest_snapshot(&self, shard: ShardId) -> Result<Option<(BlockId, Time)>, Error> {
        Ok(self.named_snapshots(shard)?.pop().map(|(id, time, _)| (id, time)))
    }

    /// Oldest first, each with its block's time.
    pub(super) fn named_snapshots(&self, shard: ShardId) -> Result<Vec<(BlockId, Time, String)>, Error> {
        let names = self.list(&format!("{SNAPSHOTS}/{shard}"))?.into_iter();
        Ok(names.filter_map(|name| block_in(&name).map(|(id, time)| (id, time, name))).collect())
    }

    pub fn shards_with_snapshots(&self) -> Result<Vec<ShardId>, Error> {
        Ok(self.list(SNAPSHOTS)?.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect())
    }

    /// Their tips, oldest first.
    pub fn snapshots(&self, shard: ShardId) -> Result<Vec<BlockId>, Error> {
        Ok(self.named_snapshots(shard)?.into_iter().map(|(id, ..)| id).collect())
    }

    /// Verified from the genesis.
    pub fn snapshot(&self, genesis: &Arc<Genesis>, shard: ShardId, tip: BlockId) -> Result<Chain, Error> {
        let (folder, is_it) =
            (format!("{SNAPSHOTS}/{shard}"), |name: &String| block_in(name).is_some_and(|it| it.0 == tip));
        let name = match self.list_local(&folder)?.into_iter().find(is_it) {
            Some(name) => name,
            None => self
                .list(&folder)?
                .into_iter()
                .find(is_it)
                .ok_or_else(|| self.missing(&pattern_of(shard, tip.height)))?,
        };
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

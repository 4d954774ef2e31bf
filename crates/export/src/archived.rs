//! An archive as a source.

use crate::rolling::{Shown, Source, Stretch};
use anyhow::{Context, Result};
use archive::record::{self, Entry, Record};
use archive::{Archive, Effective, Forward, Landed, Location, Replay};
use chain::Chain;
use fleet::{ShardEnd, StreamPlace};
use protocol::{Bucket, Genesis, Hash, Height, Route, ShardId, Zip215};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

pub(crate) struct Archived {
    location: Location,
    replay: Replay,
    genesis: Arc<Genesis>,
    /// Blocks that its record has, but cannot execute.
    stranded: BTreeMap<ShardId, Height>,
}

impl Archived {
    pub fn open(location: &Location, genesis: &Arc<Genesis>, stranded: BTreeMap<ShardId, Height>) -> Result<Self> {
        let replay = Archive::new(location.clone(), genesis.clone()).replay()?;
        Ok(Self { replay, location: location.clone(), genesis: genesis.clone(), stranded })
    }

    /// The root at the last transfer after `after` of a retired shard. Archives end it at different heights above that.
    pub fn root_at_last_transfer(&self, shard: ShardId, after: Height) -> Result<Option<(Height, Hash)>> {
        let Some(end) = self.reach(shard, after)?.filter(|it| it.retired) else { return Ok(None) };
        let Some(height) = self.replay.last_transfer(Stretch { shard, after, until: end.height })? else {
            return Ok(None);
        };
        Ok(self.history(shard, height)?.map(|root| (height, root)))
    }

    pub fn checkpoint(&self, shard: ShardId) -> Result<Option<Chain>> {
        self.replay.checkpoint(shard).with_context(|| self.to_string())
    }

    /// The one from which the index was made, if it lies beside it.
    pub fn own_record(&self) -> Result<Option<Record>> {
        let folder = self.location.record().ok().filter(|it| it.is_dir());
        Ok(folder.map(|it| Record::open(&it, self.genesis.network)).transpose()?)
    }

    /// Whether it has deleted its first days, or was indexed without them.
    pub fn lacks_beginning(&self) -> bool {
        self.last_blocks().into_iter().any(|(shard, _)| matches!(self.reach(shard, Height(0)), Ok(None)))
    }

    /// C6: an index has no rows of the accounts that a move brings, and its checkpoint may be older than that. So this goes
    /// on from there through its own record, as far as that has every block.
    pub fn last_state(&self, shard: ShardId) -> Result<Option<Chain>> {
        let checkpoint = self.checkpoint(shard)?;
        let go_on = || {
            let Some(record) = self.own_record()? else { return Ok(checkpoint) };
            let snapshot =
                || record.snapshots(shard)?.pop().map(|it| record.snapshot(&self.genesis, shard, it)).transpose();
            let Some(mut chain) = checkpoint.map_or_else(snapshot, |it| Ok(Some(it)))? else { return Ok(None) };
            let mut reader = record.read_from(shard, chain.tip().id().height)?;
            while let Some(frame) = reader.next_past(|_| true)? {
                let height = chain.tip().id().height;
                if frame.shard != shard || frame.height <= height {
                    continue;
                }
                let Entry::Blocks { warrants, mut run } = frame.entry()? else { break };
                run.blocks.retain(|block| block.header.height > height);
                if run.blocks[0].header.height > height.next() {
                    break;
                }
                record::execute(&mut chain, warrants, run, &Zip215, |_, _, _, _| ())?;
            }
            anyhow::Ok(Some(chain))
        };
        go_on().with_context(|| format!("cannot use the record beside {self}. To go on without it, move it away"))
    }
}

impl fmt::Display for Archived {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the archive {}", self.location)
    }
}

impl Source for Archived {
    fn last_blocks(&self) -> Vec<(ShardId, Height)> {
        BTreeMap::from_iter(self.replay.last_blocks().chain(self.stranded.clone())).into_iter().collect()
    }

    fn reach(&self, shard: ShardId, after: Height) -> Result<Option<ShardEnd>> {
        let Some(reach) = self.replay.reach(shard, after)? else { return Ok(None) };
        let archive::Reach { height, time, retired, sent, follows } = reach;
        Ok(Some(ShardEnd { height, history: self.history(shard, height)?, time, retired, sent, follows }))
    }

    fn history(&self, shard: ShardId, height: Height) -> Result<Option<Hash>> {
        Ok(self.replay.history(shard, height)?)
    }

    fn replay(&self, stretch: Stretch, give: &mut dyn FnMut(Effective)) -> Result<()> {
        Ok(self.replay.read(stretch, give)?)
    }

    fn retired_by(&self, shard: ShardId) -> Option<Height> {
        self.replay.retired_by(shard)
    }

    fn next_start(&self, shard: ShardId, after: Height) -> Result<Option<Height>> {
        Ok(self.replay.next_block(shard, after)?)
    }

    fn received(&self, shard: ShardId, height: Height) -> Result<Vec<u64>> {
        Ok(self.replay.received(shard, height)?)
    }

    fn forwards(&self) -> Result<Vec<(StreamPlace, StreamPlace)>> {
        Ok(self.replay.forwards()?.into_iter().map(places_of).collect())
    }

    fn owners(&self) -> Result<Vec<(Bucket, Route)>> {
        Ok(self.replay.owners()?)
    }

    fn credits_from(&self, floors: &[Vec<u64>]) -> Result<Shown> {
        let (landed, unplaced) = self.replay.credits_beyond(floors)?;
        let placed =
            |Landed { sender, receiver, position, credit }| (StreamPlace { sender, receiver, position }, credit);
        Ok(Shown { placed: landed.into_iter().map(placed).collect(), unplaced })
    }
}

pub(crate) fn places_of(Forward { shard, from, to }: Forward) -> (StreamPlace, StreamPlace) {
    let place = |sender, receiver, position| StreamPlace { sender, receiver, position };
    (place(from.0, shard, from.1), place(shard, to.0, to.1))
}

//! An archive as a source.

use crate::rolling::{Source, Stretch};
use anyhow::Result;
use archive::{Archive, Effective, Landed, Location, Replay};
use fleet::ShardEnd;
use protocol::{Genesis, Hash, Height, ShardId};
use std::fmt;
use std::sync::Arc;

pub(crate) struct Archived {
    location: Location,
    replay: Replay,
}

impl Archived {
    pub fn open(location: &Location, genesis: &Arc<Genesis>) -> Result<Self> {
        Ok(Self { replay: Archive::new(location.clone(), genesis.clone()).replay()?, location: location.clone() })
    }
}

impl fmt::Display for Archived {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the archive {}", self.location)
    }
}

impl Source for Archived {
    fn last_blocks(&self) -> Vec<(ShardId, Height)> {
        self.replay.last_blocks().collect()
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

    fn check(&self) -> Result<()> {
        Ok(self.replay.check()?)
    }

    fn credits_beyond(&self, ends: &[ShardEnd]) -> Result<Vec<Landed>> {
        let senders = (0..).map(ShardId).zip(ends).filter(|(_, end)| !end.retired);
        Ok(self.replay.credits_beyond(senders.map(|(shard, end)| (shard, &end.sent[..])))?)
    }
}

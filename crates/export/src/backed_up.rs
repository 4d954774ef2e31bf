//! A validator's backup as a source: its state, and the blocks of its log.

use crate::rolling::{Source, Stretch};
use crate::snapshots::Remainder;
use anyhow::{Context, Result};
use archive::{Effective, Landed, Signed};
use chain::{Chain, Effect};
use fleet::{Network, ShardEnd};
use protocol::{Block, Entry, Hash, Height, ShardId};
use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::Mutex;

pub(crate) struct BackedUp<'a> {
    reader: Reader<'a>,
    pub state: Remainder,
    /// At each height from its snapshot's on.
    histories: BTreeMap<Height, Hash>,
    landed: Mutex<Vec<Landed>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub path: &'a Path,
    pub network: &'a Network,
    /// Where it is copied to be read.
    pub scratch: &'a Path,
}

impl Reader<'_> {
    /// Returns the state after the last block.
    fn read(&self, visit: impl FnMut(&Block, Vec<Effect>)) -> Result<Chain> {
        let (copy, opening) = (tempfile::tempdir_in(self.scratch)?, |shard| self.network.opening(shard));
        let chain = node::replay_backup(self.path, copy.path(), self.network.genesis(), opening, visit);
        chain.with_context(|| format!("cannot use the backup {}", self.path.display()))
    }
}

impl<'a> BackedUp<'a> {
    pub fn open(reader: Reader<'a>) -> Result<(Self, Chain)> {
        let mut histories = BTreeMap::new();
        let note = |Block { header, .. }: &Block, _| _ = histories.insert(Height(header.height.0 - 1), header.history);
        let chain = reader.read(note)?;
        histories.insert(chain.tip().id().height, chain.history().root());
        Ok((Self { reader, state: Remainder::of(&chain), histories, landed: Mutex::default() }, chain))
    }
}

impl fmt::Display for BackedUp<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the backup {}", self.reader.path.display())
    }
}

impl Source for BackedUp<'_> {
    fn last_blocks(&self) -> Vec<(ShardId, Height)> {
        vec![(self.state.shard, self.state.end.height)]
    }

    fn reach(&self, shard: ShardId, after: Height) -> Result<Option<ShardEnd>> {
        Ok(self.history(shard, after)?.map(|_| self.state.end.clone()))
    }

    fn history(&self, shard: ShardId, height: Height) -> Result<Option<Hash>> {
        Ok(self.histories.get(&height).copied().filter(|_| shard == self.state.shard))
    }

    fn replay(&self, stretch: Stretch, give: &mut dyn FnMut(Effective)) -> Result<()> {
        let mut landed = self.landed.lock().expect("it is replayed once");
        let visit = |block: &Block, effects: Vec<Effect>| {
            let mut settlements = Vec::new();
            for effect in effects.into_iter().filter(|_| block.header.height > stretch.after) {
                match effect {
                    Effect::Settled { settlement, .. } | Effect::Operated { settlement, .. } => {
                        settlements.push(settlement)
                    }
                    Effect::Landed { sender, position, credit, .. } => {
                        landed.push(Landed { sender, receiver: stretch.shard, position, credit });
                    }
                    Effect::Forwarded { .. } | Effect::HandedOver { .. } | Effect::Authorization { .. } => {}
                }
            }
            for settlements in settlements.chunk_by(|a, b| a.position == b.position) {
                let signed = match &block.body.entries[settlements[0].position.index as usize] {
                    Entry::Transfer(it) => Signed::Transfer(it.transfer.clone()),
                    Entry::Operation(it) => Signed::Operation(it.operation.clone()),
                    _ => unreachable!("nothing else is settled"),
                };
                Effective::of(signed, settlements.to_vec(), block.header.time).into_iter().for_each(&mut *give);
            }
        };
        self.reader.read(visit).map(drop)
    }

    fn check(&self) -> Result<()> {
        Ok(())
    }

    fn credits_beyond(&self, ends: &[ShardEnd]) -> Result<Vec<Landed>> {
        let is_beyond = |it: &&Landed| {
            let end = &ends[usize::from(it.sender.0)];
            !end.retired && it.position >= end.sent.get(it.receiver.slot()).copied().unwrap_or(0)
        };
        Ok(self.landed.lock().expect("it has been replayed").iter().filter(is_beyond).copied().collect())
    }
}

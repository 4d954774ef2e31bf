//! A validator's backup as a source: its state, and the blocks of its log.

use crate::archived::{Archived, places_of};
use crate::rolling::{Shown, Source, Stretch};
use crate::snapshots::Remainder;
use crate::streams::count_with;
use anyhow::{Context, Result, ensure};
use archive::{Effective, Forward, Signed};
use chain::{Chain, Effect};
use fleet::{KeptHistory, Network, ShardEnd, StreamPlace};
use node::{ReplayStart, Votes};
use protocol::{Block, BlockId, Bucket, Entry, Hash, Height, Route, ShardId};
use std::fmt;
use std::path::Path;

/// One unbroken run of its blocks, and the state after them.
pub(crate) struct BackedUp<'a> {
    pub reader: Reader<'a>,
    pub state: Remainder,
    /// It has the root at each height of the run.
    pub replayed: KeptHistory,
    /// For blocks above the run.
    pub votes: Votes,
    forwards: Vec<(StreamPlace, StreamPlace)>,
    owners: Vec<(Bucket, Route)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub path: &'a Path,
    pub network: &'a Network,
    /// Where it is copied to be read.
    pub scratch: &'a Path,
    pub start: Start<'a>,
    /// D4: the blocks up to this one count, though the log has no certificate of them.
    pub voted: Option<BlockId>,
}

/// As [`ReplayStart`], but it holds no state.
#[derive(Clone, Copy)]
pub(crate) enum Start<'a> {
    Newest,
    AtMost(ShardId, Height),
    Checkpoint(ShardId, &'a Archived),
}

impl Reader<'_> {
    /// Returns the state after the last block, if it has one.
    fn read(&self, visit: impl FnMut(&Block, Vec<Effect>)) -> Result<Option<(Chain, Votes)>> {
        let start = match self.start {
            Start::Newest => ReplayStart::Newest,
            Start::AtMost(shard, height) => ReplayStart::AtMost(shard, height),
            Start::Checkpoint(shard, archive) => match archive.checkpoint(shard)? {
                Some(chain) => ReplayStart::State(Box::new(chain)),
                None => return Ok(None),
            },
        };
        let (copy, opening) = (tempfile::tempdir_in(self.scratch)?, |shard| self.network.opening(shard));
        let chain =
            node::replay_backup(self.path, copy.path(), self.network.genesis(), opening, start, self.voted, visit);
        chain.with_context(|| format!("cannot use the backup {}", self.path.display()))
    }
}

impl<'a> BackedUp<'a> {
    /// None for a spare standby's.
    pub fn open(reader: Reader<'a>) -> Result<Option<(Self, Chain)>> {
        let (mut replayed, mut forwards) = (KeptHistory::default(), Vec::new());
        let note = |Block { header, .. }: &Block, effects: Vec<Effect>| {
            replayed.roots.insert(Height(header.height.0 - 1), header.history);
            replayed.blocks.insert(header.height, header.hash());
            for effect in effects {
                if let Effect::Forwarded { sender, position, to, onward, .. } = effect {
                    forwards.push(places_of(Forward {
                        shard: header.shard,
                        from: (sender, position),
                        to: (to, onward),
                    }));
                }
            }
        };
        let Some((chain, votes)) = reader.read(note)? else { return Ok(None) };
        replayed.roots.insert(chain.tip().id().height, chain.history().root());
        let (ledger, shard) = (chain.ledger(), chain.shard());
        let held = |bucket| Some(Route { shard, generation: ledger.as_ref()?.generation(bucket)? });
        let owners = Bucket::all().map(|it| (it, held(it).unwrap_or_else(|| chain.route(it)))).collect();
        Ok(Some((Self { reader, state: Remainder::of(&chain), replayed, votes, forwards, owners }, chain)))
    }

    fn read_again(&self, mut visit: impl FnMut(&Block, Vec<Effect>)) -> Result<()> {
        let mut blocks = 0;
        self.reader.read(|block, effects| {
            blocks += 1;
            visit(block, effects)
        })?;
        ensure!(
            blocks == self.replayed.blocks.len(),
            "it, or an archive's checkpoint, has changed meanwhile; try again"
        );
        Ok(())
    }
}

impl fmt::Display for BackedUp<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the backup {}", self.reader.path.display())
    }
}

impl Source for BackedUp<'_> {
    fn last_blocks(&self) -> Vec<(ShardId, Height)> {
        let retired = self.state.directory.notices.retired.iter().map(|it| (it.shard, it.history.height));
        retired.chain([(self.state.shard, self.state.end.height)]).collect()
    }

    fn reach(&self, shard: ShardId, after: Height) -> Result<Option<ShardEnd>> {
        Ok(self.history(shard, after)?.map(|_| self.state.end.clone()))
    }

    fn history(&self, shard: ShardId, height: Height) -> Result<Option<Hash>> {
        Ok(self.replayed.roots.get(&height).copied().filter(|_| shard == self.state.shard))
    }

    fn replay(&self, stretch: Stretch, give: &mut dyn FnMut(Effective)) -> Result<()> {
        let visit = |block: &Block, effects: Vec<Effect>| {
            let (mut settlements, mut records) = (Vec::new(), Vec::new());
            for effect in effects.into_iter().filter(|_| block.header.height > stretch.after) {
                match effect {
                    Effect::Settled { settlement, .. } | Effect::Operated { settlement, .. } => {
                        settlements.push(settlement)
                    }
                    Effect::Authorization { entry, record, .. } => records.push((entry, record)),
                    Effect::Landed { .. } | Effect::Forwarded { .. } | Effect::HandedOver { .. } => {}
                }
            }
            let mut records = records.into_iter().peekable();
            for settlements in settlements.chunk_by(|a, b| a.position == b.position) {
                let index = settlements[0].position.index;
                let changed = std::iter::from_fn(|| records.next_if(|it| it.0 == index)).map(|it| it.1).collect();
                let signed = match &block.body.entries[index as usize] {
                    Entry::Transfer(it) => Signed::Transfer(it.transfer.clone()),
                    Entry::Operation(it) => Signed::Operation(it.operation.clone()),
                    _ => unreachable!("nothing else is settled"),
                };
                Effective::of(signed, settlements.to_vec(), block.header.time, changed)
                    .into_iter()
                    .for_each(&mut *give);
            }
        };
        self.read_again(visit)
    }

    fn retired_by(&self, shard: ShardId) -> Option<Height> {
        self.state.directory.retirement(shard).map(|it| it.history.height)
    }

    fn next_start(&self, shard: ShardId, after: Height) -> Result<Option<Height>> {
        let first = self.replayed.roots.range(after.next()..).next();
        Ok(first.map(|(&height, _)| height).filter(|_| shard == self.state.shard))
    }

    fn received(&self, _: ShardId, _: Height) -> Result<Vec<u64>> {
        Ok(self.state.received())
    }

    fn forwards(&self) -> Result<Vec<(StreamPlace, StreamPlace)>> {
        Ok(self.forwards.clone())
    }

    fn owners(&self) -> Result<Vec<(Bucket, Route)>> {
        Ok(self.owners.clone())
    }

    fn credits_from(&self, floors: &[Vec<u64>]) -> Result<Shown> {
        let (receiver, mut landed) = (self.state.shard, Vec::new());
        let floor = |sender: ShardId| floors.get(usize::from(sender.0)).map_or(0, |it| count_with(it, receiver));
        let mut cursors = (0..).map(ShardId).zip(self.state.received().into_iter().skip(1));
        if cursors.any(|(sender, cursor)| cursor > floor(sender)) {
            self.read_again(|_, effects| {
                for effect in effects {
                    if let Effect::Landed { sender, position, credit, .. } = effect
                        && position >= floor(sender)
                    {
                        landed.push((StreamPlace { sender, receiver, position }, credit));
                    }
                }
            })?;
        }
        Ok(Shown { placed: landed, ..Shown::default() })
    }
}

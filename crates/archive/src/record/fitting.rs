//! D3: states of all shards that fit together, from snapshots of different moments.
//!
//! Two states fit if each has received no more than the other has sent, and no less than the other has forgotten. The
//! shards' states of any one moment do. So executing only the blocks that mend a misfit ends by the newest snapshot's moment.

use super::{Entry, Reader, Record, execute};
use crate::Error;
use chain::Chain;
use protocol::wire::FinalRun;
use protocol::{AlreadyChecked, BlockId, Genesis, ShardId, Time, Warrant};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Oldest first, each with its block's time.
type Snapshots = BTreeMap<ShardId, Vec<(BlockId, Time)>>;

struct Walk {
    chain: Chain,
    /// What comes next.
    steps: VecDeque<(Vec<Warrant>, FinalRun)>,
    reader: Reader,
}

impl Record {
    /// From each shard's newest snapshot that is whole, and that the record's blocks reach. A copy has a snapshot before
    /// it has the segment of that moment. A shard that has retired by then is left out.
    pub fn fitting_states(&self, genesis: &Arc<Genesis>) -> Result<Vec<Chain>, Error> {
        let mut snapshots = Snapshots::new();
        for shard in self.shards_with_snapshots()? {
            let named = self.named_snapshots(shard)?.into_iter().map(|(id, time, _)| (id, time));
            snapshots.insert(shard, named.collect());
        }
        loop {
            let mut reached = None;
            let why = match self.fit(genesis, &mut snapshots, &mut reached) {
                Err(why) if reached.is_some() => why,
                fitted => return fitted,
            };
            let count = |snapshots: &Snapshots| snapshots.values().map(Vec::len).sum::<usize>();
            let before = count(&snapshots);
            for all in snapshots.values_mut() {
                while all.len() > 1 && all.last().map(|it| it.1) > reached {
                    all.pop();
                }
            }
            // Clocks differ, so the one that is ahead may not be dated so.
            if count(&snapshots) == before {
                let others = snapshots.values_mut().filter(|all| all.len() > 1);
                others.max_by_key(|all| all.last().map(|it| it.1)).ok_or(why)?.pop();
            }
        }
    }

    /// From the last of each shard's `snapshots`. If a shard's blocks end too soon, `reached` gets the time of its last.
    fn fit(
        &self,
        genesis: &Arc<Genesis>,
        snapshots: &mut Snapshots,
        reached: &mut Option<Time>,
    ) -> Result<Vec<Chain>, Error> {
        let mut walks = BTreeMap::new();
        for (&shard, all) in snapshots {
            while let Some(&(tip, _)) = all.last() {
                match self.snapshot(genesis, shard, tip) {
                    Err(why @ Error::File { .. }) if all.len() > 1 => {
                        tracing::warn!("{why}. The snapshot before it is taken");
                        all.pop();
                    }
                    chain => {
                        let reader = self.read_from(shard, tip.height)?;
                        walks.insert(shard, Walk { chain: chain?, steps: VecDeque::new(), reader });
                        break;
                    }
                }
            }
        }
        // A shard whose blocks lead into a hole can still be left out, if the others go on until it has retired.
        let (mut retired, mut stuck, tips) = (Vec::new(), Vec::new(), self.newest_tips()?);
        loop {
            let notices = walks.values().flat_map(|it| &it.chain.directory().notices.retired);
            retired.extend(notices.filter(|it| walks.contains_key(&it.shard)).map(|it| (it.shard, it.version)));
            walks.retain(|shard, _| retired.iter().all(|it| it.0 != *shard));
            // Q3: whoever holds the version of its notice has all that a retired shard sent.
            let version = retired.iter().map(|it| it.1).max().unwrap_or_default();
            let is_behind = |chain: &Chain| {
                let is_behind_of = |other: &Chain| {
                    let (ours, theirs) = (chain.tip().counts(other.shard()), other.tip().counts(chain.shard()));
                    ours.sent < theirs.received || ours.received < other.acknowledged(chain.shard()).entries
                };
                chain.directory().version < version || walks.values().any(|it| is_behind_of(&it.chain))
            };
            stuck.retain(|it| walks.contains_key(it));
            let others = walks.iter().filter(|(shard, _)| !stuck.contains(*shard));
            let behind = match stuck.first() {
                None => Vec::from_iter(others.filter(|(_, it)| is_behind(&it.chain)).map(|(&shard, _)| shard)),
                Some(first) => vec![*others.min_by_key(|(_, it)| it.chain.tip().time()).map_or(first, |it| it.0)],
            };
            if behind.is_empty() {
                return Ok(walks.into_values().map(|it| it.chain).collect());
            }
            for shard in behind {
                let walk = walks.get_mut(&shard).expect("it is listed");
                if !stuck.contains(&shard) && walk.step(shard)? {
                    continue;
                }
                if !stuck.contains(&shard) && tips.get(&shard).is_some_and(|it| it.has_ended) {
                    stuck.push(shard);
                    continue;
                }
                let shard = stuck.first().copied().unwrap_or(shard);
                let tip = walks[&shard].chain.tip();
                *reached = Some(tip.time());
                return Err(Error::Setup(format!(
                    "its snapshots fit together only with the blocks of shard {shard} after {}, which it lacks",
                    tip.id().height
                )));
            }
        }
    }
}

impl Walk {
    /// Says whether the record has the next block.
    fn step(&mut self, shard: ShardId) -> Result<bool, Error> {
        let height = self.chain.tip().id().height;
        while self.steps.is_empty() {
            let frame = self.reader.next_past(|_| true)?;
            if frame.as_ref().is_some_and(|it| it.shard != shard || it.height <= height) {
                continue;
            }
            let Some(Entry::Blocks { warrants, mut run }) = frame.map(|it| it.entry()).transpose()? else {
                return Ok(false);
            };
            run.blocks.retain(|block| block.header.height > height);
            if run.blocks[0].header.height > height.next() {
                return Ok(false);
            }
            if warrants.is_empty() {
                self.steps.extend(one_by_one(&run).map(|run| (Vec::new(), run)));
            } else {
                self.steps.push_back((warrants, run));
            }
        }
        let (warrants, run) = self.steps.pop_front().expect("it is not empty");
        execute(&mut self.chain, warrants, run, &AlreadyChecked, |_, _, _, _| ()).map(|()| true)
    }
}

/// The run's certificate makes all its blocks final. These copies of it only tell a chain so, and prove nothing.
fn one_by_one(run: &FinalRun) -> impl Iterator<Item = FinalRun> {
    run.blocks.iter().map(|block| {
        let mut certificate = run.certificate.clone();
        certificate.statement.block = block.header.id();
        FinalRun { blocks: vec![block.clone()], certificate }
    })
}

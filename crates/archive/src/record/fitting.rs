//! D3: states of all shards that fit together, from snapshots of different moments.
//!
//! Two states fit if each has received no more than the other has sent, and no less than the other has forgotten. The
//! shards' states of any one moment do. So executing only the blocks that mend a misfit ends by the newest snapshot's moment.

use super::{Entry, Reader, Record, execute};
use crate::Error;
use chain::Chain;
use protocol::wire::FinalRun;
use protocol::{AlreadyChecked, Genesis, ShardId, Warrant};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

struct Walk {
    chain: Chain,
    /// What comes next.
    steps: VecDeque<(Vec<Warrant>, FinalRun)>,
    reader: Reader,
}

impl Record {
    /// From each shard's newest snapshot. A shard that has retired by then is left out.
    pub fn fitting_states(&self, genesis: &Arc<Genesis>) -> Result<Vec<Chain>, Error> {
        let mut walks = BTreeMap::new();
        for shard in self.shards_with_snapshots()? {
            let Some(tip) = self.snapshots(shard)?.pop() else { continue };
            let (chain, reader) = (self.snapshot(genesis, shard, tip)?, self.read_from(shard, tip.height)?);
            walks.insert(shard, Walk { chain, steps: VecDeque::new(), reader });
        }
        let mut retired = Vec::new();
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
            let behind = Vec::from_iter(walks.iter().filter(|(_, it)| is_behind(&it.chain)).map(|(&shard, _)| shard));
            if behind.is_empty() {
                return Ok(walks.into_values().map(|it| it.chain).collect());
            }
            behind.into_iter().try_for_each(|shard| walks.get_mut(&shard).expect("it is listed").step(shard))?;
        }
    }
}

impl Walk {
    fn step(&mut self, shard: ShardId) -> Result<(), Error> {
        let height = self.chain.tip().id().height;
        while self.steps.is_empty() {
            let frame = self.reader.next_frame()?;
            if frame.as_ref().is_some_and(|it| it.shard != shard || it.height <= height) {
                continue;
            }
            let Some(Entry::Blocks { warrants, mut run }) = frame.map(|it| it.entry()).transpose()? else {
                return Err(Error::Setup(format!(
                    "its snapshots fit together only with the blocks of shard {shard} after {height}, which it lacks"
                )));
            };
            run.blocks.retain(|block| block.header.height > height);
            if warrants.is_empty() {
                self.steps.extend(one_by_one(&run).map(|run| (Vec::new(), run)));
            } else {
                self.steps.push_back((warrants, run));
            }
        }
        let (warrants, run) = self.steps.pop_front().expect("it is not empty");
        execute(&mut self.chain, warrants, run, &AlreadyChecked, |_, _, _, _| ())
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

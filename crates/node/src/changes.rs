//! R2: the files of changes, which spare a start most of the log since its snapshot. The log leads to each when it is
//! written, so one that is lost or never written costs only time. If the log is damaged later, a snapshot is saved at once.

use chain::{Chain, Changes, Pipeline, Preface, Restore, Unpacked, Update};
use protocol::{Genesis, Height, ShardId, Zip215, codec};
use std::collections::BTreeMap;
use std::sync::Arc;
use store::{Disk, SnapshotReader, SnapshotWriter};

type Failure = Box<dyn std::error::Error>;

/// All at once. A running node paces it instead.
pub fn save_changes(disk: &impl Disk, changes: Changes) -> Result<(), store::Error> {
    let mut file = SnapshotWriter::begin_changes(disk, changes.height(), changes.parts())?.of_rules(changes.rules());
    changes.into_parts().try_for_each(|part| file.add(&part))?;
    file.finish()
}

/// By the heights that they lead to.
#[derive(Default)]
pub(crate) struct SavedChanges(BTreeMap<Height, Preface>, pub ChangeFiles);

/// How many a start has taken, and how many it could not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChangeFiles {
    pub taken: usize,
    pub passed_over: usize,
}

impl SavedChanges {
    pub fn list(disk: &impl Disk) -> Result<Self, store::Error> {
        let read = |height| -> Result<Preface, Failure> {
            Ok(codec::decode(&SnapshotReader::open_changes(disk, height)?.next_part()?.unwrap_or_default())?)
        };
        let listed = |height| read(height).inspect_err(|why| pass_over(height, why)).ok().map(|it| (height, it));
        let heights = store::changes(disk)?;
        let prefaces = BTreeMap::from_iter(heights.iter().copied().filter_map(listed));
        let files = ChangeFiles { taken: 0, passed_over: heights.len() - prefaces.len() };
        Ok(Self(prefaces, files))
    }

    /// The height of the newest at or below this one, if its validator knew of no block that its log lacked.
    pub fn vouched(&self, height: Height) -> Option<Height> {
        self.0.range(..=height).next_back().filter(|(_, it)| it.log.is_whole).map(|(&height, _)| height)
    }

    /// How much log those that follow `base` stand for.
    pub fn log_bytes(&self, base: Height) -> u64 {
        self.series(base).iter().map(|(_, it)| it.log.bytes).sum()
    }

    /// The longest series that follows `base`, oldest first.
    fn series(&self, base: Height) -> Vec<(Height, Preface)> {
        let mut before = BTreeMap::from([(base, None)]);
        for (&height, preface) in self.0.range(base.next()..) {
            if before.contains_key(&preface.since) {
                before.insert(height, Some(preface.since));
            }
        }
        let heights = std::iter::successors(before.keys().next_back().copied(), |height| before[height]);
        let mut series = Vec::from_iter(heights.take_while(|&it| it > base).map(|it| (it, self.0[&it])));
        series.reverse();
        series
    }

    /// As much of that as can be read. It forgets the files that cannot.
    pub fn read(
        &mut self,
        disk: &impl Disk,
        base: &Chain,
        shard: Option<ShardId>,
        pipeline: &impl Pipeline,
    ) -> Option<Update> {
        let bytes = base.rough_weight() * size_of::<(protocol::Address, protocol::Amount)>() as u64;
        loop {
            let series = self.series(base.tip().id().height);
            let &(last, preface) = series.last()?;
            let begun = begin(disk, base.genesis(), shard, last).map_err(|why| (last, why));
            let read = begun.and_then(|restore| {
                let mut update = Update::begin(&preface, restore);
                add_all(disk, &series, &mut update, bytes, pipeline).map(|()| update)
            });
            match read {
                Ok(update) => {
                    self.1.taken = series.len();
                    return Some(update);
                }
                Err((height, why)) => {
                    pass_over(height, &why);
                    self.0.remove(&height);
                    self.1.passed_over += 1;
                }
            }
        }
    }
}

fn pass_over(height: Height, why: &Failure) {
    tracing::warn!("passing over the changes up to height {height}, so more of the log is replayed: {why}");
}

fn begin(disk: &impl Disk, genesis: &Arc<Genesis>, shard: Option<ShardId>, last: Height) -> Result<Restore, Failure> {
    let mut file = SnapshotReader::open_changes(disk, last)?;
    let head = file.next_part().and_then(|_| file.next_part())?.unwrap_or_default();
    let shard = shard.map_or_else(|| Restore::shard_of(&head), Ok)?;
    Ok(Restore::begin(genesis.clone(), shard, &head, &Zip215)?)
}

fn add_all(
    disk: &impl Disk,
    series: &[(Height, Preface)],
    update: &mut Update,
    bytes: u64,
    pipeline: &impl Pipeline,
) -> Result<(), (Height, Failure)> {
    let wanted =
        Vec::from_iter(series.iter().map(|(height, preface)| (*height, update.wanted_parts(*height, preface))));
    let read = |give: &mut dyn FnMut((Height, Vec<u8>))| {
        wanted.iter().try_for_each(|(height, parts)| {
            let mut read_one = || -> Result<(), Failure> {
                let mut file = SnapshotReader::open_changes(disk, *height)?;
                for index in 0..parts.end {
                    let Some(part) = file.next_part()? else { break };
                    parts.contains(&index).then(|| give((*height, part)));
                }
                Ok(())
            };
            read_one().map_err(|why| (*height, why))
        })
    };
    let mut added = Ok(());
    let add = |(height, part): (Height, Result<Unpacked, _>)| {
        if added.is_ok() {
            added = part.and_then(|part| update.add(height, part)).map_err(|why| (height, why.into()));
        }
    };
    pipeline.run(bytes, read, |(height, part)| (height, Unpacked::new(&part)), add)?;
    added
}

//! D4: all that took effect in a stretch of a shard's blocks, each verified as a receipt is.

use super::searching::Searcher;
use super::{Archive, ArchivedTransfer, attest, records_of};
use crate::catalog::Home;
use crate::index::keys::{Parts, Table, key};
use crate::index::rows::OwnerAfterGap;
use crate::index::{View, under};
use crate::progress::{Coverage, Progress};
use crate::scribe::read_checkpoint;
use crate::{Error, subtrees};
use chain::Chain;
use protocol::{
    AccountOperation, Address, Authorization, Bucket, Credit, Generation, Hash, Height, Movement, Outcome, Route,
    Settlement, ShardId, Time, Transfer, Zip215, codec,
};
use std::collections::BTreeSet;

/// A few seconds of rush hour.
const BLOCKS_AT_ONCE: u64 = 256;

#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    pub shard: ShardId,
    pub after: Height,
    pub until: Height,
}

#[derive(Clone, Debug)]
pub enum Signed {
    Transfer(Transfer),
    Operation(AccountOperation),
}

impl Signed {
    /// If it took effect.
    pub fn movements(&self) -> impl Iterator<Item = Movement<'_>> {
        let (transfer, legs) = match self {
            Self::Transfer(transfer) => (Some(transfer.movement()), None),
            Self::Operation(operation) => (None, Some(operation.movements())),
        };
        transfer.into_iter().chain(legs.into_iter().flatten())
    }
}

/// A transfer or an operation that is paid or done.
#[derive(Clone, Debug)]
pub struct Effective {
    pub signed: Signed,
    /// At least one.
    pub settlements: Vec<Settlement>,
    /// Of its block.
    pub time: Time,
    /// The authorizations that it made, used or closed, as it left them. No certificate covers these.
    pub changed: Vec<Authorization>,
}

impl Effective {
    /// None if it changed nothing.
    pub fn of(signed: Signed, settlements: Vec<Settlement>, time: Time, changed: Vec<Authorization>) -> Option<Self> {
        matches!(settlements.first()?.outcome, Outcome::Paid(_) | Outcome::Done).then_some(Self {
            signed,
            settlements,
            time,
            changed,
        })
    }
}

/// A credit that was applied, and its place in its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landed {
    pub sender: ShardId,
    pub receiver: ShardId,
    pub position: u64,
    pub credit: Credit,
}

/// G2: a credit that `shard` sent on, with its sender and its position, and then its next receiver and its position.
pub struct Forward {
    pub shard: ShardId,
    pub from: (ShardId, u64),
    pub to: (ShardId, u64),
}

/// The end of an unbroken run of written blocks.
pub struct Reach {
    pub height: Height,
    pub time: Time,
    pub retired: bool,
    /// The lengths of its streams, by slot. Before a gap, this and the next are not known, and are empty.
    pub sent: Vec<u64>,
    pub follows: Vec<(ShardId, Height)>,
}

/// Q5: the heights of other shards that a header's `dependencies` and its directory's `flushed` name.
pub fn follows(dependencies: impl Iterator<Item = (ShardId, Height)>, flushed: &[Height]) -> Vec<(ShardId, Height)> {
    let flushed = flushed.iter().enumerate().skip(1).map(|(slot, &height)| (ShardId::from_slot(slot), height));
    dependencies.chain(flushed).filter(|&(_, height)| height > Height(0)).collect()
}

/// An archive as far as it was written when this was made.
pub struct Replay {
    archive: Archive,
    pub(super) coverage: Coverage,
}

impl Archive {
    pub fn replay(self) -> Result<Replay, Error> {
        let coverage = self.reader.with(|view| Coverage::load(view, &self.genesis, &self.catalog))?;
        Ok(Replay { archive: self, coverage })
    }
}

impl Replay {
    /// The last that each shard is known to have made. Gaps and blocks in doubt may lie before them.
    pub fn last_blocks(&self) -> impl Iterator<Item = (ShardId, Height)> {
        self.coverage.written.iter().map(|it| (it.shard, Height(it.height.0 + u64::from(self.ends_in_gap(it)))))
    }

    /// G2: a shard that retires with its last blocks unwritten has a gap that no block follows.
    fn ends_in_gap(&self, last: &Progress) -> bool {
        last.retired && self.coverage.lacks_blocks_after(last.height.0..u64::MAX, |it| it == last.shard)
    }

    /// G2: a height above which the shard touched no money, if it has retired.
    pub fn retired_by(&self, shard: ShardId) -> Option<Height> {
        Some(self.coverage.of(shard)).filter(|it| it.retired && !self.ends_in_gap(it)).map(|it| it.height)
    }

    /// D7: whether it has come as far as this block, or to the end of a shard that has retired.
    pub fn reaches(&self, shard: ShardId, height: Height) -> bool {
        height <= self.coverage.of(shard).height || self.retired_by(shard).is_some()
    }

    /// D7: fails if it lacks a block before `until` that may have executed something with this expiry.
    pub fn require_no_gap_with(&self, expiry: Time, shard: ShardId, until: Height) -> Result<(), Error> {
        self.coverage.horizon().require_expiry_in(shard, expiry)?;
        self.coverage.require_no_gap_with(expiry, |gap| gap.shard == shard && gap.after < until)
    }

    /// The last block of the stretch that has a transfer.
    pub fn last_transfer(&self, Stretch { shard, after, until }: Stretch) -> Result<Option<Height>, Error> {
        let last_of = |top: u64| {
            let heights = Height(top.saturating_sub(BLOCKS_AT_ONCE)).max(after).next()..=Height(top);
            let rows = self.ask(|view, coverage| Searcher { view, coverage }.in_blocks(shard, &heights))?;
            Ok(rows.last().map(|it| it.settlement.position.height))
        };
        let tops = (after.0 + 1..=until.0).rev().step_by(BLOCKS_AT_ONCE as usize);
        tops.map(last_of).find_map(Result::transpose).transpose()
    }

    fn is_hidden(&self, shard: ShardId, height: Height) -> bool {
        height.0 < self.coverage.horizon().first_kept(shard)
    }

    /// The lowest height above `after` that is written, or at which a gap ends.
    pub fn next_block(&self, shard: ShardId, after: Height) -> Result<Option<Height>, Error> {
        let first = self.coverage.horizon().first_kept(shard).saturating_sub(1).max(after.0 + 1);
        self.ask(|view, _| subtrees::first_block(view, shard, first..self.coverage.of(shard).height.0 + 1))
    }

    pub fn forwards(&self) -> Result<Vec<Forward>, Error> {
        let mut forwards = Vec::new();
        for (key, value) in self.ask(|view, _| view.all(under(key![Table::Forwards])))?.iter() {
            let (mut parts, (_, sender, position)) = (Parts::of_table(key)?, codec::decode::<(Address, _, _)>(value)?);
            let (shard, from, to) = (parts.shard()?, (sender, position), (parts.shard()?, parts.number()?));
            forwards.extend(self.coverage.shows_forward(shard, to.0, to.1).then_some(Forward { shard, from, to }));
        }
        Ok(forwards)
    }

    /// G2: each owner that a bucket is known to have had since the genesis.
    pub fn owners(&self) -> Result<Vec<(Bucket, Route)>, Error> {
        let [handed, after_gaps] =
            [Table::Owners, Table::OwnersAfterGaps].map(|it| self.ask(|view, _| view.all(under(key![it]))));
        let mut owners = BTreeSet::new();
        for (key, value) in handed?.iter() {
            let [bucket, generation] = Parts::of_table(key)?.numbers()?;
            owners.insert((bucket, generation, codec::decode::<(ShardId, Time)>(value)?.0));
        }
        for (key, value) in after_gaps?.iter() {
            let [bucket, _, generation] = Parts::of_table(key)?.numbers()?;
            owners.insert((bucket, generation, codec::decode::<OwnerAfterGap>(value)?.shard));
        }
        for (run, route) in self
            .coverage
            .horizon()
            .placement
            .iter()
            .flat_map(|it| it.runs())
            .filter(|(_, it)| it.generation > Generation(1))
        {
            owners.extend(run.buckets().map(|it| (it.index() as u64, route.generation.0.into(), route.shard)));
        }
        let owner = |(bucket, generation, shard)| {
            let bucket =
                Bucket::try_from(bucket as usize).map_err(|_| Error::Damaged(format!("it lists bucket {bucket}")))?;
            Ok((bucket, Route { generation: Generation(generation as u32), shard }))
        };
        owners.into_iter().map(owner).collect()
    }

    /// The shard's verified state at some height that is written.
    pub fn checkpoint(&self, shard: ShardId) -> Result<Option<Chain>, Error> {
        let read = self.archive.reader.with(|view| read_checkpoint(view, &self.archive.genesis, shard))?;
        Ok(read.map(|(chain, _)| chain).filter(|it| self.coverage.shows_block(shard, it.tip().id().height.0)))
    }

    /// None if the block at `after` is not written.
    pub fn reach(&self, shard: ShardId, after: Height) -> Result<Option<Reach>, Error> {
        let last = self.coverage.of(shard);
        if after > last.height
            || self.is_hidden(shard, after.next())
            || after > Height(0) && self.history(shard, after)?.is_none()
        {
            return Ok(None);
        }
        Ok(Some(match self.coverage.next_break(shard, after) {
            Some((height, time)) => Reach { height, time, retired: false, sent: Vec::new(), follows: Vec::new() },
            None => Reach {
                height: last.height,
                time: last.time,
                retired: last.retired && !self.ends_in_gap(&last),
                sent: last.counts.iter().map(|it| it.sent).collect(),
                follows: follows(last.dependencies.iter().copied(), &last.flushed),
            },
        }))
    }

    /// The root of the shard's history up to a block that is written, or at which a gap ends.
    pub fn history(&self, shard: ShardId, height: Height) -> Result<Option<Hash>, Error> {
        self.ask(|view, _| {
            let is_written = height > Height(0) && subtrees::hash_of(view, shard, height)?.is_some();
            if is_written { subtrees::root(view, shard, height) } else { Ok(None) }
        })
    }

    /// In order. The stretch must lie within a [reach](Self::reach).
    pub fn read(&self, stretch: Stretch, give: &mut dyn FnMut(Effective)) -> Result<(), Error> {
        let committees = self.archive.committees(stretch.shard)?;
        for after in (stretch.after.0..stretch.until.0).step_by(BLOCKS_AT_ONCE as usize) {
            let heights = Height(after + 1)..=stretch.until.min(Height(after + BLOCKS_AT_ONCE));
            let found = self.ask(|view, coverage| {
                let (searcher, shard) = (Searcher { view, coverage }, stretch.shard);
                let rows = searcher.in_blocks(shard, &heights)?;
                let blocks = Vec::from_iter(by_block(&rows).map(|it| (shard, it[0].settlement.position.height)));
                let is_indexed =
                    |it: &&(_, _)| matches!(coverage.catalog.home_of_block(it.0, it.1), Home::Partition(_));
                if blocks.iter().filter(is_indexed).count() < searcher.count_indexed(shard, &heights)? {
                    return Err(Error::Damaged(format!("it has lost a transfer of shard {shard}")));
                }
                let mut found = Vec::new();
                for ((rows, anchor), block) in by_block(&rows).zip(searcher.anchors(&blocks)?).zip(blocks) {
                    let own = records_of(rows);
                    let records = searcher.records(block, || Ok(own.clone()))?;
                    match anchor.verify(&committees, &Zip215) {
                        Ok(anchor) if attest(anchor.header(), &records, &own) => {
                            found.extend(effective(rows, anchor.header().time));
                        }
                        _ => return Err(Error::Damaged(format!("block {} of shard {shard} does not verify", block.1))),
                    }
                }
                Ok(found)
            })?;
            found.into_iter().for_each(&mut *give);
        }
        Ok(())
    }

    /// Blocks that an index lacks read as empty ones, so each use must find all that the first did.
    pub(super) fn ask<T>(&self, mut question: impl FnMut(&View, &Coverage) -> Result<T, Error>) -> Result<T, Error> {
        self.archive.ask(|view, now| now.require_all_of(&self.coverage).and_then(|()| question(view, now)))
    }
}

fn by_block(rows: &[ArchivedTransfer]) -> impl Iterator<Item = &[ArchivedTransfer]> {
    rows.chunk_by(|a, b| a.settlement.position.height == b.settlement.position.height)
}

/// Those of a block's rows that took effect, in its order.
fn effective(rows: &[ArchivedTransfer], time: Time) -> impl Iterator<Item = Effective> {
    let whole = move |legs: &[ArchivedTransfer]| {
        let signed = match &legs[0].part_of {
            Some(whole) => Signed::Operation(whole.operation.clone()),
            None => Signed::Transfer(legs[0].transfer.clone()),
        };
        let changed = legs[0].part_of.iter().flat_map(|whole| &whole.changed).map(|&(record, _)| record).collect();
        Effective::of(signed, legs.iter().map(|it| it.settlement).collect(), time, changed)
    };
    rows.chunk_by(|a, b| a.settlement.position == b.settlement.position).filter_map(whole)
}

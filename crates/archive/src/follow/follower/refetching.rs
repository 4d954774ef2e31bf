//! N3: fetches again what a hole in the record had, for as long as any validator has it.
//!
//! What nobody has can be accepted as a gap. The record then needs a snapshot after it, or no later block could be executed.
//! A shard that is down gives its snapshot when it is back.

use super::{Follower, RETRY_PAUSE};
use crate::follow::keeper::Keeper;
use crate::follow::{Complaints, Stop};
use crate::record::{Entry, Lack, Need, Tip};
use crate::{Error, Indexer, calendar, lock};
use chain::Chain;
use protocol::{Height, SEATS, ShardId};
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_RETRY_PAUSE: Duration = Duration::from_secs(60);

enum Failure {
    /// No validator has it any more.
    Gone,
    Unanswered(ShardId),
    Other(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

/// Until it is told to stop.
pub(in crate::follow) fn keep_mending(keeper: &Keeper, stop: &Stop) -> Result<(), Error> {
    let (mut complaints, mut pause) = (Complaints::default(), RETRY_PAUSE);
    while !stop.is_asked() {
        let (holes, mut has_failed) = (lock(&keeper.holes).clone(), false);
        // Segments in a row are one hole, which is filled as a whole or not at all.
        let follows =
            |one: &Need, other: &Need| matches!((one, other), (Need::Segment(a), Need::Segment(b)) if a + 1 == *b);
        for row in holes.chunk_by(follows).take_while(|_| !stop.is_asked()) {
            let need = row[0];
            let mended = match row.iter().try_for_each(|&it| mend(keeper, stop, it)) {
                Err(Failure::Gone) if keeper.shared.settings.accept_gaps => accept(keeper, stop, row),
                mended => mended,
            };
            let why = match mended {
                Ok(()) => continue,
                Err(Failure::Gone) => {
                    "the validators cannot replace it. Put it back from a backup, restore the record \
                                       from another archive, or start with --accept-gaps to sign on without it"
                        .into()
                }
                Err(Failure::Unanswered(shard)) => format!("no validator of shard {shard} gives what it had"),
                Err(Failure::Other(why)) => why.to_string(),
            };
            complaints.make(format_args!("this archive signs for no block while it lacks {}: {why}", need.name()));
            has_failed = true;
        }
        let stranded = lock(&keeper.stranded).clone();
        for (shard, height) in stranded.into_iter().take_while(|_| !stop.is_asked()) {
            let why = match Follower::new(keeper, stop, shard).keep_snapshot_from(height) {
                Ok(()) => continue,
                Err(Failure::Other(why)) => why.to_string(),
                Err(_) => "no validator gives one".into(),
            };
            complaints.make(format_args!(
                "this archive signs for no block of shard {shard} until it has a snapshot after the record's gap: {why}"
            ));
        }
        pause = if has_failed { (2 * pause).min(MAX_RETRY_PAUSE) } else { RETRY_PAUSE };
        stop.sleep(pause);
    }
    Ok(())
}

fn mend(keeper: &Keeper, stop: &Stop, need: Need) -> Result<(), Failure> {
    let record = keeper.writer.record();
    if !record.lacks(need)? {
        return Ok(());
    }
    let number = match need {
        Need::Segment(number) => number,
        Need::Snapshot(shard, Height(0)) => return Follower::new(keeper, stop, shard).keep_opening().map(drop),
        Need::Snapshot(..) => return Err(Failure::Gone),
    };
    let (mut patch, mut followers) = (keeper.writer.patch(number)?.ok_or(Failure::Gone)?, BTreeMap::new());
    let mut is_whole = true;
    while let Some((shard, lack)) = patch.lack() {
        let follower = followers.entry(shard).or_insert_with(|| Follower::new(keeper, stop, shard));
        let entry = match lack {
            Lack::Opening => follower.keep_opening().map(|chain| Entry::Base(Tip::of(&chain))),
            Lack::Blocks(tip) => follower.blocks_after(&tip),
            Lack::End => follower.source.retirement().map(Entry::End).ok_or(Failure::Unanswered(shard)),
        };
        match entry {
            Err(Failure::Gone) if keeper.shared.settings.accept_gaps => {
                is_whole = false;
                patch.give_up(shard);
            }
            entry => patch.append(shard, &entry?)?,
        }
    }
    patch.finish()?;
    if !is_whole {
        return Err(Failure::Gone);
    }
    tracing::info!("{} has been fetched again", need.name());
    Ok(())
}

fn accept(keeper: &Keeper, stop: &Stop, row: &[Need]) -> Result<(), Failure> {
    let last = row[row.len() - 1];
    let tips = match last {
        Need::Segment(number) => keeper.writer.record().tips_after(number).unwrap_or_else(|| keeper.writer.synced()),
        Need::Snapshot(shard, height) => {
            Follower::new(keeper, stop, shard).await_snapshot_from(height.next())?;
            BTreeMap::new()
        }
    };
    for (shard, tip) in tips {
        let mut follower = Follower::new(keeper, stop, shard);
        if tip.has_ended {
            // The first may have been in the hole.
            keeper.writer.append(shard, &Entry::End(follower.source.retirement().ok_or(Failure::Unanswered(shard))?));
        } else {
            follower.await_snapshot_from(tip.id.height)?;
        }
    }
    tracing::warn!("the record has a gap from {} on, and the archive signs on without it", row[0].name());
    lock(&keeper.accepted).extend(row);
    Ok(())
}

impl Follower<'_> {
    /// A shard that the operator has given up holds up no other.
    fn await_snapshot_from(&mut self, height: Height) -> Result<(), Failure> {
        if self.awaited().is_empty() { Ok(()) } else { self.keep_snapshot_from(height) }
    }

    /// Sees to it that the record has a snapshot at this height or above: the oldest that the validators keep, or else their
    /// present state. A shard that has retired has nobody to give one.
    fn keep_snapshot_from(&mut self, height: Height) -> Result<(), Failure> {
        let (record, shard, awaited) = (self.writer.record(), self.shard, self.awaited());
        for tip in record.snapshots(shard)?.into_iter().filter(|it| it.height >= height) {
            if !record.lacks(Need::Snapshot(shard, tip.height))? {
                return Ok(());
            }
        }
        if !self.source.hears_governance() {
            return Err(Failure::Unanswered(ShardId::GOVERNANCE));
        }
        if self.source.retirement().is_some() {
            return Ok(());
        }
        let mut oldest = self.salvage.oldest_state(height, &awaited, || self.source.committees()).ok().flatten();
        for _ in (0..=SEATS).take_while(|_| !self.stop.is_asked()) {
            let state = oldest.take().or_else(|| self.source.state(&self.shared.genesis).ok());
            if let Some(chain) = state.and_then(|it| self.renew_warrants(it))
                && chain.tip().id().height >= height
                && !Indexer::is_in_future(&chain, calendar::now())
                && !Indexer::is_mid_move(&chain)
            {
                return Ok(record.keep_snapshot(&chain)?);
            }
            self.source.failed();
        }
        Err(Failure::Unanswered(shard))
    }

    fn keep_opening(&mut self) -> Result<Chain, Failure> {
        let (record, genesis) = (self.writer.record(), &self.shared.genesis);
        if let Some(&tip) = record.snapshots(self.shard)?.first().filter(|it| it.height == Height(0))
            && let Ok(chain) = record.snapshot(genesis, self.shard, tip)
        {
            return Ok(chain);
        }
        let chain = self.opening().map_err(|_| Failure::Gone)?.ok_or(Failure::Unanswered(ShardId::GOVERNANCE))?;
        record.keep_snapshot(&chain)?;
        Ok(chain)
    }

    fn blocks_after(&mut self, tip: &Tip) -> Result<Entry, Failure> {
        for _ in (0..2 * SEATS).take_while(|_| !self.stop.is_asked()) {
            if !self.source.hears_governance() {
                return Err(Failure::Unanswered(ShardId::GOVERNANCE));
            }
            let from = tip.id.height.next();
            if let Ok(run) = self.notice.kept_run(from).map_or_else(|| self.source.blocks(from, false), Ok)
                && let Ok(warrants) = self.check(tip, &run, self.source.search_time())
            {
                self.source.succeeded();
                return Ok(Entry::Blocks { warrants, run });
            }
            self.source.failed();
            // The validators of a shard that has ended have been told to go, so their silence is an answer.
            if self.writer.tip(self.shard).is_some_and(|it| it.has_ended) && !self.salvage.is_offered(from) {
                // G2: no block above its notice's height touches money, and the shard may end at any of them.
                let may_end = self.end().is_some_and(|end| end.height <= tip.id.height);
                return self.source.retirement().filter(|_| may_end).map(Entry::End).ok_or(Failure::Gone);
            }
        }
        Err(if self.is_gone_after(tip.id.height) { Failure::Gone } else { Failure::Unanswered(self.shard) })
    }
}

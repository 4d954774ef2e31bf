//! N3: fetches again what a hole in the record had, for as long as any validator has it.

use super::{Follower, RETRY_PAUSE};
use crate::follow::keeper::Keeper;
use crate::follow::{Complaints, Stop};
use crate::record::{Entry, Lack, Need, Tip};
use crate::{Error, lock};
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
            let why = match row.iter().try_for_each(|&it| mend(keeper, stop, it)) {
                Ok(()) => continue,
                Err(Failure::Gone) if keeper.shared.settings.accept_gaps => {
                    tracing::warn!("the record has a gap from {} on, and the archive signs on without it", need.name());
                    lock(&keeper.accepted).extend(row);
                    continue;
                }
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
    while let Some((shard, lack)) = patch.lack() {
        let follower = followers.entry(shard).or_insert_with(|| Follower::new(keeper, stop, shard));
        let entry = match lack {
            Lack::Opening => Entry::Base(Tip::of(&follower.keep_opening()?)),
            Lack::Blocks(tip) => follower.blocks_after(&tip)?,
            Lack::End => Entry::End(follower.source.retirement().ok_or(Failure::Unanswered(shard))?),
        };
        patch.append(shard, &entry)?;
    }
    patch.finish()?;
    tracing::info!("{} has been fetched again", need.name());
    Ok(())
}

impl Follower<'_> {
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
        }
        Err(if self.is_gone_after(tip.id.height) { Failure::Gone } else { Failure::Unanswered(self.shard) })
    }
}

//! R2, R3: from a disk to a validator. It has no sockets, threads or clocks, so the simulator starts up the same way.

use crate::{Age, Bookmark, Error, LogEnd};
use chain::{Chain, Restore};
use protocol::{Genesis, Height, ShardId, Zip215};
use std::sync::Arc;
use store::{Config, Damage, Disk, FileKind, Log, SnapshotReader};
use validator::Replay;

pub struct Recovered<D: Disk> {
    pub log: Log<D>,
    /// It has had every record, and distrusts them if the newest may be gone.
    pub replay: Replay,
    pub damage: Option<Damage>,
    /// R5: for the bookmark to judge.
    pub end: LogEnd,
}

impl<D: Disk> Recovered<D> {
    /// R5: tells the replay how far its disk can be trusted.
    pub fn judge(&mut self, bookmark: &mut Bookmark) -> Age {
        let age = bookmark.judge(self.end);
        match age {
            Age::Newest => {}
            Age::Old => self.replay.distrust(),
            Age::Unknown => self.replay.doubt(),
        }
        age
    }
}

/// R3: prepares the empty disk of a key that has never signed anything.
pub fn format(disk: impl Disk, config: Config) -> Result<LogEnd, Error> {
    let (mut log, _) = Log::open(disk, config, |_, _| panic!("only an empty disk can be a new one"))?;
    let first = validator::first_record();
    log.append([(first.height, &first.bytes[..])])?;
    Ok(LogEnd::new(log.batches(), &first.bytes))
}

/// Replays the log on the newest good snapshot, or if there is none, on what `opening` gives. A validator that began
/// as a standby has no `shard`, and needs no opening. `breathe` is called between small pieces of the work.
pub fn recover<D: Disk>(
    disk: D,
    config: Config,
    genesis: &Arc<Genesis>,
    shard: Option<ShardId>,
    opening: impl FnOnce() -> Result<Chain, Error>,
    breathe: impl Fn(),
) -> Result<Recovered<D>, Error> {
    let has_log = || disk.list().is_ok_and(|names| names.iter().any(|it| FileKind::of(it) == Some(FileKind::Segment)));
    let (mut replay, bad_opening) = match (newest_snapshot(&disk, genesis, shard, &breathe)?, shard) {
        (Some(snapshot), _) => (Replay::new(snapshot), None),
        (None, None) => (Replay::standby(genesis.clone()), None),
        (None, Some(shard)) => match opening() {
            Err(why) if why.may_be_damage() && has_log() => {
                (Replay::new(Chain::stateless(genesis.clone(), shard)), Some(why))
            }
            opened => (Replay::new(opened?), None),
        },
    };
    replay.snapshots(store::snapshots(&disk)?);
    let mut last_record = Vec::new();
    let (log, damage) = Log::open(disk, config, |_, record| {
        record.clone_into(&mut last_record);
        replay.record(record);
        breathe();
    })?;
    // Peers have the state too. But at a first start it is a slip, which they probably share.
    match bad_opening {
        Some(why) if replay.has_run() => tracing::warn!("starting without the opening balances: {why}"),
        Some(why) => return Err(why),
        None => {}
    }
    // R3: every batch ends with the whole voting state. Earlier ones add only blocks, which can be fetched again.
    if damage.as_ref().is_some_and(|damage| !damage.spares_the_newest) {
        replay.distrust();
    }
    Ok(Recovered { end: LogEnd::new(log.batches(), &last_record), log, replay, damage })
}

/// Peers have all that a snapshot holds, so a bad one costs only time.
fn newest_snapshot(
    disk: &impl Disk,
    genesis: &Arc<Genesis>,
    shard: Option<ShardId>,
    breathe: impl Fn(),
) -> Result<Option<Chain>, Error> {
    for height in store::snapshots(disk)? {
        match restore(disk, height, genesis, shard, &breathe) {
            Ok(chain) => return Ok(Some(chain)),
            Err(why) => match why.downcast::<store::Error>() {
                Ok(why) if matches!(*why, store::Error::Version { .. }) => return Err(Error::Store(*why)),
                Ok(why) => tracing::warn!("passing over a snapshot: {why}"),
                Err(why) => tracing::warn!("passing over the snapshot of height {height}: {why}"),
            },
        }
    }
    Ok(None)
}

fn restore(
    disk: &impl Disk,
    height: Height,
    genesis: &Arc<Genesis>,
    shard: Option<ShardId>,
    breathe: impl Fn(),
) -> Result<Chain, Box<dyn std::error::Error>> {
    let mut parts = SnapshotReader::open(disk, height)?;
    let head = parts.next_part()?.unwrap_or_default();
    let shard = shard.map_or_else(|| Restore::shard_of(&head), Ok)?;
    let mut restore = Restore::begin(genesis.clone(), shard, &head, &Zip215)?;
    while let Some(part) = parts.next_part()? {
        restore.add(&part)?;
        breathe();
    }
    Ok(restore.finish()?)
}

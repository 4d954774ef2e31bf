//! R2, R3: from a disk to a validator. It has no sockets, threads or clocks, so the simulator starts up the same way.

use crate::changes::SavedChanges;
use crate::{Age, Bookmark, ChangeFiles, Error, LogEnd, Unread};
use chain::{Chain, Pipeline, Restore, Unpacked};
use protocol::{Address, Amount, Genesis, Height, ShardId, Zip215};
use std::ops::RangeBounds;
use std::sync::Arc;
use store::{Config, Damage, Disk, FileKind, Log, SnapshotReader};
use validator::{Decoded, Replay};

const RECORD_BYTES_AT_ONCE: usize = 128 << 10;

pub struct Recovered<D: Disk> {
    pub log: Log<D>,
    /// It has had every record, and distrusts them if the newest may be gone.
    pub replay: Replay,
    pub damage: Option<Damage>,
    /// R5: for the bookmark to judge.
    pub end: LogEnd,
    pub unread: Vec<Unread>,
    pub changes: ChangeFiles,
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

/// Replays the log on the newest good snapshot, or if there is none on what `opening` gives, and on the changes that follow.
/// A validator that began as a standby has no `shard`, and needs no opening.
pub fn recover<D: Disk>(
    disk: D,
    config: Config,
    genesis: &Arc<Genesis>,
    shard: Option<ShardId>,
    opening: impl Fn() -> Result<Chain, Error>,
    pipeline: impl Pipeline,
) -> Result<Recovered<D>, Error> {
    let replay = |skims| replay_disk(disk.clone(), config.clone(), genesis, shard, &opening, &pipeline, skims);
    if let Some(mut skimmed) = replay(true)?
        && skimmed.replay.seal()
    {
        return Ok(skimmed);
    }
    tracing::warn!("the disk does not lead to the state that its last block names; executing every block in full");
    let changes = ChangeFiles { taken: 0, passed_over: store::changes(&disk)?.len() };
    Ok(Recovered { changes, ..replay(false)?.expect("only changes can fail so") })
}

/// With `skims`, it takes the saved changes too. None if those lead to another state than they name.
fn replay_disk<D: Disk>(
    disk: D,
    config: Config,
    genesis: &Arc<Genesis>,
    shard: Option<ShardId>,
    opening: impl Fn() -> Result<Chain, Error>,
    pipeline: &impl Pipeline,
    skims: bool,
) -> Result<Option<Recovered<D>>, Error> {
    let has_log = || disk.list().is_ok_and(|names| names.iter().any(|it| FileKind::of(it) == Some(FileKind::Segment)));
    let mut unread = Vec::new();
    let (mut replay, bad_opening) = match (newest_snapshot(&disk, genesis, shard, .., pipeline, &mut unread)?, shard) {
        (Some(snapshot), _) => (Replay::new(snapshot), None),
        (None, None) => (Replay::standby(genesis.clone()), None),
        (None, Some(shard)) => match opening() {
            Err(why) if why.may_be_damage() && has_log() => {
                (Replay::new(Chain::stateless(genesis.clone(), shard)), Some(why))
            }
            opened => (Replay::new(opened?), None),
        },
    };
    let (base, snapshots) = (replay.chain().tip().id().height, store::snapshots(&disk)?);
    // N3: the archives may still need all that follows the oldest snapshot.
    let covered = snapshots.last().map(|&oldest| oldest.min(base));
    let mut changes = if skims { SavedChanges::list(&disk)? } else { SavedChanges::default() };
    // A standby may have founded its shard, whose first state is empty.
    let has_base = replay.chain().has_state() || shard.is_none();
    if let Some(update) = has_base.then(|| changes.read(&disk, replay.chain(), shard, pipeline)).flatten() {
        let Ok(chain) = update.apply(replay.into_chain(), pipeline) else { return Ok(None) };
        replay = Replay::updated(chain, base, changes.log_bytes(base));
    }
    let start = replay.chain().tip().id().height;
    // N3: one that was still fetching blocks for the archives must know at once which it lacks.
    let vouched = changes.vouched(start);
    replay.snapshots(snapshots);
    let (bytes, mut last_record) = (replay.chain().rough_weight() * size_of::<(Address, Amount)>() as u64, Vec::new());
    let read = |give: &mut dyn FnMut(Vec<Vec<u8>>)| {
        let (mut records, mut gathered) = (Vec::new(), 0);
        let opened = Log::open_above(disk, config, covered, vouched, |_, record| {
            if gathered >= RECORD_BYTES_AT_ONCE {
                give(std::mem::take(&mut records));
                gathered = 0;
            }
            records.push(record.to_vec());
            gathered += record.len();
        });
        last_record = records.last().cloned().unwrap_or_default();
        give(records);
        opened
    };
    let decode =
        |records: Vec<Vec<u8>>| Vec::from_iter(records.iter().map(|it| Decoded::new(it, skims.then_some(start))));
    let (log, damage) = pipeline.run(bytes, read, decode, |all| all.into_iter().for_each(|it| replay.take(it)))?;
    replay.leave_unread(log.unread_up_to());
    unread.extend(log.unreadable_files().iter().cloned().map(Unread::Data));
    if let Some(Error::File { path, cause, .. }) = &bad_opening
        && cause.raw_os_error().is_some()
    {
        unread.push(Unread::Opening(path.clone()));
    }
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
    Ok(Some(Recovered {
        end: LogEnd::new(log.batches(), &last_record),
        log,
        replay,
        damage,
        unread,
        changes: changes.1,
    }))
}

/// Peers have all that a snapshot holds, so a bad one costs only time.
pub(crate) fn newest_snapshot(
    disk: &impl Disk,
    genesis: &Arc<Genesis>,
    shard: Option<ShardId>,
    among: impl RangeBounds<Height>,
    pipeline: &impl Pipeline,
    unread: &mut Vec<Unread>,
) -> Result<Option<Chain>, Error> {
    for height in store::snapshots(disk)?.into_iter().filter(|it| among.contains(it)) {
        match restore(disk, height, genesis, shard, pipeline) {
            Ok(chain) => return Ok(Some(chain)),
            Err(why) => match why.downcast::<store::Error>() {
                Ok(why) if matches!(*why, store::Error::Version { .. }) => return Err(Error::Store(*why)),
                Ok(why) => {
                    unread.extend(why.unreadable_file().map(|name| Unread::Data(name.into())));
                    tracing::warn!("passing over a snapshot: {why}");
                }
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
    pipeline: &impl Pipeline,
) -> Result<Chain, Box<dyn std::error::Error>> {
    let mut parts = SnapshotReader::open(disk, height)?;
    let head = parts.next_part()?.unwrap_or_default();
    let shard = shard.map_or_else(|| Restore::shard_of(&head), Ok)?;
    let mut restore = Restore::begin(genesis.clone(), shard, &head, &Zip215)?;
    let read = |give: &mut dyn FnMut(Vec<u8>)| {
        std::iter::from_fn(|| parts.next_part().transpose()).try_for_each(|part| part.map(&mut *give))
    };
    let (bytes, mut added) = (restore.rough_bytes(), Ok(()));
    let add = |part: Result<_, _>| {
        if added.is_ok() {
            added = part.and_then(|part| restore.add_unpacked(part, &Zip215));
        }
    };
    pipeline.run(bytes, read, |part| Unpacked::new(&part), add)?;
    added?;
    Ok(restore.finish()?)
}

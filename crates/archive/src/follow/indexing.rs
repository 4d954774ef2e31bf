//! Fills the index from the record, with a thread for each shard. The keeper never waits for it.

use super::checkpoints::Checkpoint;
use super::keeper::Keeper;
use super::{Complaints, Share, Shared, Stop, chores};
use crate::record::{Entry, Frame, Need, Record, Tip};
use crate::{Database, Error, Folders, Housekeeper, IfMissing, Indexer, Location, Show, calendar, housekeeper, lock};
use chain::Chain;
use protocol::{BlockId, Directory, Genesis, Height, ShardId, Time};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// An index that is up to date takes the keeper's last frames before it stops.
const LAST_FRAMES_PATIENCE: Duration = Duration::from_secs(1);
/// Of one shard. So the shards keep in step when the index is made again, and its partitions are days.
const MAX_WAITING_FRAMES: usize = 256;
/// Of all shards.
const MAX_WAITING_BYTES: usize = 256 << 20;

/// What the keeper needs to know of the index.
#[derive(Default)]
pub(super) struct Index {
    database: Mutex<Weak<Database>>,
    /// How far each shard was written when indexing began.
    written: Mutex<BTreeMap<ShardId, Height>>,
    /// The holes in the record that the operator has accepted. The index goes on from the snapshots after them.
    pub gaps: Mutex<Vec<Need>>,
}

/// What a database of an earlier release had of a shard.
pub(super) enum Inheritance {
    State(Box<Chain>),
    Ended,
}

impl Index {
    pub fn written(&self, shard: ShardId) -> Option<Height> {
        lock(&self.written).get(&shard).copied()
    }

    /// `height` is the record's.
    pub fn inheritance(&self, shared: &Shared, shard: ShardId, height: Height) -> Result<Option<Inheritance>, Error> {
        let began = Instant::now();
        while lock(&self.database).strong_count() == 0 && began.elapsed() < RETRY_PAUSE {
            std::thread::sleep(POLL_INTERVAL);
        }
        let database = lock(&self.database).upgrade().ok_or_else(|| Error::Database("it is not open yet".into()))?;
        match Indexer::migrated(&database, shard)? {
            (_, true) => Ok(Some(Inheritance::Ended)),
            // The keeper must not sign for what only the index has.
            (migrated, _) if migrated <= height || migrated != Indexer::checkpoint_height(&database, shard)? => {
                Ok(None)
            }
            _ => {
                let resumed = Indexer::resume(database, shared.genesis.clone(), shard)?;
                Ok(resumed.map(|it| Inheritance::State(Box::new(it.chain().clone()))))
            }
        }
    }
}

/// Until it is told to stop. An index that fails is opened again, and one that is damaged is made again.
pub(super) fn run(keeper: &Keeper, stop: &Stop) -> Result<(), Error> {
    let mut complaints = Complaints::default();
    loop {
        match keep_indexing(&keeper.shared, keeper.writer.record(), stop) {
            Err(error) if may_pass(&error) && !stop.is_asked() => {
                complaints.make(format_args!("the index is not being written: {error}"));
                stop.sleep(RETRY_PAUSE);
            }
            ended => return ended,
        }
    }
}

fn may_pass(error: &Error) -> bool {
    use Error::{Corrupt, Database, File, Replaced, Rewound, Storage};
    matches!(error, Corrupt(_) | Database(_) | Rewound(_) | Replaced | Storage(_) | File { .. })
}

fn keep_indexing(shared: &Shared, record: &Record, stop: &Stop) -> Result<(), Error> {
    let Shared { settings, genesis, .. } = shared;
    let show = &|what, done, all| {
        *lock(&settings.findings.catching_up) = (done < all || all == 0).then_some((what, done, all))
    };
    let folders = Folders { genesis, record, location: &settings.database, files: settings.keeping.files.as_deref() };
    let database = &Arc::new(folders.open_index(show)?);
    let key = settings.key.as_ref().map(|key| key.public());
    // A folder that cannot be used ends the archive, since its operator has just named it.
    let housekeeper = Housekeeper::new(database.clone(), genesis.clone(), settings.keeping.clone(), key)
        .map_err(|why| if let Error::File { .. } = why { Error::Setup(why.to_string()) } else { why })?;
    settings.listening.iter().try_for_each(|listening| database.listen(listening))?;
    *lock(&shared.index.database) = Arc::downgrade(database);
    let chores_end = Stop::default();
    std::thread::scope(|scope| {
        chores::start(scope, (&housekeeper, record, &**database), &settings.findings, &chores_end);
        scope.spawn(|| super::openings::add_missing(shared, database, &chores_end));
        let ended = Pass { process: Some(shared), ..Pass::new(genesis, database, record, stop, show) }.run();
        chores_end.ask();
        ended
    })
}

/// Brings the index up to the record's end, while no archive runs.
pub fn catch_up(folders: Folders, database: Database, show: Show) -> Result<(), Error> {
    Pass::new(folders.genesis, &Arc::new(database), folders.record, &Stop::default(), show).run()
}

/// The same for a new index. It closes partitions as an archive that runs does, since history is deleted only by those.
pub fn reindex(folders: Folders, database: Database, partition_size: u64, show: Show) -> Result<(), Error> {
    let (database, stop, partition_size) = (&Arc::new(database), &Stop::default(), Some(Mutex::new(partition_size)));
    Pass { partition_size, ..Pass::new(folders.genesis, database, folders.record, stop, show) }.run()
}

/// D4: fills a new index from a record, up to its end. Each shard begins at its last snapshot that is not above its
/// height in `base`, and with a gap before that. After a hole it goes on from its next snapshot, and without one it ends
/// below the record's tip. The record is not changed.
pub fn index_once(record: &Record, genesis: &Arc<Genesis>, base: &[Height], into: Location) -> Result<(), Error> {
    let (folders, show): (_, Show) = (Folders { genesis, record, location: &into, files: None }, &|_, _, _| ());
    let first = || record.later_base(genesis, None)?.map_or_else(|| record.base(), |it| Ok(Some(it)));
    let database = &Arc::new(folders.open_from(first, show)?);
    for (shard, &height) in (0..).map(ShardId).zip(base) {
        let tip = record.snapshots(shard)?.into_iter().rfind(|it| Height(0) < it.height && it.height <= height);
        if let Some(chain) = tip.map(|tip| record.snapshot(genesis, shard, tip)).transpose()? {
            let clock = chain.tip().time().max(chain.tip().steady_time());
            Indexer::skip_to(database.clone(), chain, clock)?;
        }
    }
    Pass { takes_any_hole: true, ..Pass::new(genesis, database, record, &Stop::default(), show) }.run()
}

/// One reading of the record, from the index's checkpoints on.
struct Pass<'a> {
    genesis: &'a Arc<Genesis>,
    /// None for a pass that ends with the record, and waits for nothing.
    process: Option<&'a Shared>,
    database: &'a Arc<Database>,
    record: &'a Record,
    show: Show<'a>,
    stop: &'a Stop,
    has_failed: AtomicBool,
    /// Of the frames that an index which is made again must take before it answers, those that lanes still have.
    owed: AtomicUsize,
    /// Of the frames that lanes have yet to take.
    waiting_bytes: AtomicUsize,
    /// If it is for the lanes to close partitions. The one that has the lock does.
    partition_size: Option<Mutex<u64>>,
    /// Or only those that the operator has accepted.
    takes_any_hole: bool,
}

impl<'a> Pass<'a> {
    fn new(
        genesis: &'a Arc<Genesis>,
        database: &'a Arc<Database>,
        record: &'a Record,
        stop: &'a Stop,
        show: Show<'a>,
    ) -> Self {
        let (process, has_failed, owed, waiting_bytes, partition_size, takes_any_hole) = Default::default();
        Self {
            genesis,
            process,
            database,
            record,
            show,
            stop,
            has_failed,
            owed,
            waiting_bytes,
            partition_size,
            takes_any_hole,
        }
    }

    fn is_over(&self) -> bool {
        self.stop.was_asked(LAST_FRAMES_PATIENCE) || self.has_failed.load(Ordering::Relaxed)
    }

    /// Threads are sent whole frames, so that a segment is fetched from the store once, and no new block waits for the store.
    fn run(&self) -> Result<(), Error> {
        let (mut starts, share) = (BTreeMap::new(), self.process.map_or(Share::ALL, |it| it.settings.share));
        let slots = self.directory().committees.len();
        let known = Indexer::shards(self.database)?.into_iter().chain((1..slots).map(ShardId::from_slot));
        for shard in known.chain(self.record.shards()?).filter(|&shard| share.has(shard)) {
            let written = Indexer::written_height(self.database, shard)?;
            self.process.inspect(|it| _ = lock(&it.index.written).insert(shard, written));
            if !Indexer::has_ended(self.database, shard)? {
                starts.insert(shard, Indexer::checkpoint_height(self.database, shard)?);
            }
        }
        let mut reader = self.record.read_from_all(starts)?;
        let (first, mut looked_at) = (reader.segment(), Instant::now());
        let behind = self.record.sealed().unwrap_or_default().map_or(0, |sealed| sealed.end().saturating_sub(first));
        let folder = &self.database.index.folder;
        let mut is_rebuilding = folder.require_rebuilt().is_err();
        let mut is_owed = is_rebuilding;
        let mut let_readers_in = |is_owed: bool| {
            let is_done = is_rebuilding && !is_owed && self.owed.load(Ordering::Acquire) == 0;
            is_rebuilding &= !is_done;
            // Or a power cut might take it back to where it was refused.
            if is_done { self.database.flush().and_then(|()| folder.set_rebuilding(false)) } else { Ok(()) }
        };
        std::thread::scope(|scope| {
            let (mut lanes, mut ended, mut complaints) = (BTreeMap::new(), Ok(()), Complaints::default());
            while !self.is_over() && ended.is_ok() {
                (self.show)("indexing the record", (reader.segment() - first).min(behind) + 1, behind + 1);
                if looked_at.elapsed() > RETRY_PAUSE {
                    (ended, looked_at) = (self.database.require_sound(), Instant::now());
                }
                ended = ended.and_then(|()| let_readers_in(is_owed));
                if self.waiting_bytes.load(Ordering::Relaxed) > MAX_WAITING_BYTES {
                    std::thread::sleep(POLL_INTERVAL);
                    continue;
                }
                let next = reader.next_past(|hole| self.accepts(|it| it == hole));
                is_owed &= !matches!(next, Ok(None));
                match next {
                    Ok(Some(frame)) if share.has(frame.shard) => {
                        let (sender, _) = lanes.entry(frame.shard).or_insert_with(|| {
                            let ((sender, frames), shard) = (mpsc::sync_channel(MAX_WAITING_FRAMES), frame.shard);
                            let fail = |_: &Error| self.has_failed.store(true, Ordering::Relaxed);
                            (sender, scope.spawn(move || Lane::run(self, shard, &frames).inspect_err(fail)))
                        });
                        self.owed.fetch_add(is_owed.into(), Ordering::Relaxed);
                        self.waiting_bytes.fetch_add(frame.position.len as usize, Ordering::Relaxed);
                        // A thread that has failed has gone.
                        let _ = sender.send((frame, is_owed));
                    }
                    Ok(Some(_)) => {}
                    Ok(None) if self.process.is_none() || self.stop.was_asked(5 * POLL_INTERVAL) => break,
                    Ok(None) => std::thread::sleep(POLL_INTERVAL),
                    Err(why @ (Error::Storage(_) | Error::File { .. }))
                        if self.process.is_some() && !lanes.is_empty() =>
                    {
                        complaints.make(format_args!("the index is not being written: {why}"));
                        std::thread::sleep(RETRY_PAUSE);
                    }
                    Err(error) => ended = Err(error),
                }
            }
            self.has_failed.fetch_or(ended.is_err(), Ordering::Relaxed);
            let threads = Vec::from_iter(lanes.into_values().map(|(_, thread)| thread));
            let results = threads.into_iter().map(|thread| thread.join().expect("no thread panics"));
            results.chain([ended]).filter_map(Result::err).min_by_key(may_pass).map_or(Ok(()), Err)
        })?;
        let_readers_in(is_owed)
    }

    /// Whether such a hole may become a gap.
    fn accepts(&self, is_such: impl Fn(Need) -> bool) -> bool {
        self.takes_any_hole || self.process.is_some_and(|it| lock(&it.index.gaps).iter().any(|&it| is_such(it)))
    }

    fn directory(&self) -> Arc<Directory> {
        let known = self.process.and_then(|it| it.runtime.block_on(it.client.governances_directory()).ok());
        known.unwrap_or_else(|| Arc::new(self.genesis.directory.clone()))
    }
}

type NewestSnapshot = Result<Option<(BlockId, Time)>, Error>;

struct Lane<'a> {
    pass: &'a Pass<'a>,
    shard: ShardId,
    /// None before its first state.
    indexer: Option<Indexer>,
    checkpoint: Checkpoint,
    complaints: Complaints,
    /// When it last made sure that the record has the day's snapshot.
    snapshot_at: Option<Instant>,
    /// Another thread asks for the newest, since the store may hang.
    inquiry: Option<JoinHandle<NewestSnapshot>>,
    /// The first block after a hole, while the record has no snapshot from which to go on.
    stranded_at: Option<Height>,
    has_ended: bool,
}

impl<'a> Lane<'a> {
    fn run(pass: &'a Pass<'a>, shard: ShardId, frames: &mpsc::Receiver<(Frame, bool)>) -> Result<(), Error> {
        crate::give_way();
        let has_ended = Indexer::has_ended(pass.database, shard)?;
        let indexer =
            if has_ended { None } else { Indexer::resume(pass.database.clone(), pass.genesis.clone(), shard)? };
        let (checkpoint, complaints) = (Checkpoint::now(), Complaints::default());
        let (snapshot_at, inquiry, stranded_at) = Default::default();
        let mut lane =
            Self { pass, shard, indexer, checkpoint, complaints, snapshot_at, inquiry, stranded_at, has_ended };
        while !pass.is_over() {
            let Ok((frame, is_owed)) = frames.recv() else { break };
            pass.waiting_bytes.fetch_sub(frame.position.len as usize, Ordering::Relaxed);
            if !lane.has_ended {
                lane.take(&frame)?;
            }
            pass.owed.fetch_sub(is_owed.into(), Ordering::Release);
        }
        if lane.has_ended || pass.has_failed.load(Ordering::Relaxed) {
            return Ok(());
        }
        lane.indexer.as_mut().map_or(Ok(()), Indexer::checkpoint)
    }

    /// The state in memory is kept while the store is away.
    fn patiently<T>(&mut self, work: impl Fn(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        loop {
            match work(self) {
                Err(why @ Error::Storage(_)) if self.pass.process.is_some() && !self.pass.is_over() => {
                    self.complaints.make(format_args!("shard {} is not being indexed: {why}", self.shard));
                    std::thread::sleep(RETRY_PAUSE / 2);
                }
                done => return done,
            }
        }
    }

    fn take(&mut self, frame: &Frame) -> Result<(), Error> {
        let (database, shard, &Frame { height, clock, .. }) = (self.pass.database, self.shard, frame);
        let reached = self.indexer.as_ref().map(Indexer::height);
        match frame.entry()? {
            Entry::Base(_) | Entry::Gap(_) | Entry::Blocks { .. } if reached >= Some(height) => Ok(()),
            Entry::Base(_) | Entry::Gap(_) if self.patiently(|lane| lane.does_without_snapshot(height))? => Ok(()),
            Entry::Base(tip) => self.patiently(|lane| lane.go_on_from(&tip, frame, false)),
            Entry::Gap(tip) => self.patiently(|lane| lane.go_on_from(&tip, frame, true)),
            Entry::Blocks { warrants, mut run } => {
                let first = run.blocks[0].header.height;
                if reached.is_none_or(|it| it.next() < first) {
                    self.patiently(|lane| lane.cross_hole(first, clock))?;
                }
                let reached = self.indexer.as_ref().map(Indexer::height);
                let is_next = |it: Height| first <= it.next() && it < height;
                let Some(indexer) = self.indexer.as_mut().filter(|it| is_next(it.height())) else { return Ok(()) };
                self.stranded_at = None;
                run.blocks.retain(|block| Some(block.header.height) > reached);
                if run.blocks[0].header.parent_id() != indexer.chain().tip().id() {
                    return Err(Error::Damaged(format!(
                        "its blocks of shard {shard} do not lead to those of its record"
                    )));
                }
                self.checkpoint.bytes_since += u64::from(frame.position.len);
                indexer.apply(warrants, run, clock)?;
                self.write()
            }
            Entry::Mark { served_at } => Indexer::mark(database, shard, served_at, (height, clock)),
            Entry::Notice(directory) => self.retire(&directory, IfMissing::Wait, frame),
            Entry::End(directory) => self.retire(&directory, IfMissing::RecordGap, frame),
            Entry::Reopen => Indexer::reopen_days(database, Some((shard, height)), clock).map(drop),
        }
    }

    fn write(&mut self) -> Result<(), Error> {
        let (shard, Pass { genesis, process, database, record, partition_size, .. }) = (self.shard, self.pass);
        let indexer = self.indexer.as_mut().expect("the shard has begun");
        indexer.write()?;
        if let Some(size) = partition_size.as_ref().and_then(|it| it.try_lock().ok()) {
            housekeeper::roll(database, genesis, *size)?;
        }
        let Some(shared) = process else { return Ok(()) };
        if self.checkpoint.is_old(shard, indexer.checkpoint_bytes, shared.settings.checkpoint_every_bytes) {
            indexer.checkpoint()?;
            self.checkpoint = Checkpoint::now();
        }
        // The shards' turns drift apart, so that the store gets one snapshot at a time.
        let (chain, interval) = (indexer.chain(), shared.settings.keeping.step());
        let wait = interval / 1440 * u32::from(60 + shard.0 % 64);
        if self.inquiry.is_none() && self.snapshot_at.is_none_or(|at| at.elapsed() > wait) {
            let record = Record::clone(record);
            self.snapshot_at = Some(Instant::now());
            self.inquiry = Some(std::thread::spawn(move || record.newest_snapshot(shard)));
        }
        if let Some(inquiry) = self.inquiry.take_if(|it| it.is_finished() && !Indexer::is_mid_move(chain)) {
            let kept = inquiry
                .join()
                .expect("no thread panics")
                .and_then(|it| record.keep_snapshot_every(interval, chain, it));
            kept.unwrap_or_else(|why| self.complaints.make(format_args!("shard {shard} has no new snapshot: {why}")));
        }
        Ok(())
    }

    fn go_on_from(&mut self, tip: &Tip, frame: &Frame, is_gap: bool) -> Result<(), Error> {
        let Pass { genesis, process, database, record, .. } = self.pass;
        let (chain, database) = (record.snapshot(genesis, self.shard, tip.id)?, Arc::clone(database));
        let indexer = if tip.id.height == Height(0) {
            Indexer::new(database, chain)
        } else if is_gap || process.is_none_or(|it| it.settings.accept_gaps) || Indexer::has_written(&database, &chain)?
        {
            Indexer::skip_to(database, chain, frame.clock)?
        } else {
            return Err(Error::Setup(format!(
                "its record goes on from shard {}'s block of {}, and lacks the history before that. Restore its \
                 migrated files, or start with --accept-gaps to go on without that history",
                self.shard,
                calendar::show(tip.time)
            )));
        };
        (self.checkpoint, self.indexer, self.stranded_at) = (Checkpoint::now(), Some(indexer), None);
        Ok(())
    }

    fn does_without_snapshot(&self, height: Height) -> Result<bool, Error> {
        let need = Need::Snapshot(self.shard, height);
        Ok(self.pass.accepts(|it| it == need) && self.pass.record.lacks(need)?)
    }

    /// The blocks before `next` are missing. It goes on from the first snapshot after them. A retired shard may have none,
    /// and one that was down gets it later.
    fn cross_hole(&mut self, next: Height, clock: Time) -> Result<(), Error> {
        let (shard, Pass { genesis, database, record, .. }) = (self.shard, self.pass);
        let first = *self.stranded_at.get_or_insert(next);
        if !self.pass.accepts(|_| true) {
            let why = format!("its record lacks blocks of shard {shard} before height {next}");
            return if self.indexer.is_some() { Err(Error::Storage(why)) } else { Ok(()) };
        }
        for tip in record.snapshots(shard)?.into_iter().filter(|it| first <= it.height.next()) {
            let chain = match record.snapshot(genesis, shard, tip) {
                Err(Error::File { .. }) => continue,
                chain => chain?,
            };
            if tip.height.next() < next {
                let why = format!("shard {shard} has a snapshot after its gap now, so the record is read again");
                return Err(Error::Database(why));
            }
            let (database, clock) =
                (Arc::clone(database), clock.max(chain.tip().time()).max(chain.tip().steady_time()));
            self.indexer = Some(if tip.height == Height(0) {
                Indexer::new(database, chain)
            } else {
                tracing::warn!("shard {shard} has a gap: the index goes on from height {}", tip.height);
                Indexer::skip_to(database, chain, clock)?
            });
            (self.checkpoint, self.stranded_at) = (Checkpoint::now(), None);
            break;
        }
        Ok(())
    }

    fn retire(&mut self, directory: &Directory, if_missing: IfMissing, frame: &Frame) -> Result<(), Error> {
        let (database, shard) = (self.pass.database, self.shard);
        self.has_ended = Indexer::retire(database, directory, shard, if_missing, frame.clock)?;
        self.indexer.take_if(|_| self.has_ended);
        Ok(())
    }
}

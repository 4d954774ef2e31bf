//! Fills the database from the record, with a thread for each shard. The keeper never waits for it.

use super::checkpoints::Checkpoint;
use super::{Complaints, STOP_PATIENCE, Share, Shared, Stop, chores};
use crate::record::{Entry, Frame, Position, Record, Tip};
use crate::{Database, Error, IfMissing, Indexer, Location, calendar, lock};
use chain::Chain;
use protocol::{Directory, Genesis, Height, ShardId};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// An index that is up to date takes the keeper's last frames before it stops.
const LAST_FRAMES_PATIENCE: Duration = Duration::from_secs(1);
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(86_400);

/// What the keeper needs to know of the index.
#[derive(Default)]
pub(super) struct Index {
    database: OnceLock<Arc<Database>>,
    /// How far each shard was written when indexing began.
    written: Mutex<BTreeMap<ShardId, Height>>,
}

/// What a database has of a shard beyond the record, as one of an earlier release does.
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
        while self.database.get().is_none() && began.elapsed() < RETRY_PAUSE {
            std::thread::sleep(POLL_INTERVAL);
        }
        let database = self.database.get().ok_or_else(|| Error::Database("it is not open yet".into()))?;
        let has_ended = Indexer::has_ended(database, shard)?;
        if !has_ended && Indexer::checkpoint_height(database, shard)? <= height {
            return Ok(None);
        }
        // The keeper would sign for blocks that only this database has.
        if !database.with(|sql| sql.syncs())? {
            return Err(Error::Database("it has `fsync = off`. Switch that on, and run `sync` on its server".into()));
        }
        if has_ended {
            return Ok(Some(Inheritance::Ended));
        }
        let resumed = Indexer::read(database.clone(), shared.genesis.clone(), shard)?;
        Ok(resumed.map(|it| Inheritance::State(Box::new(it.chain().clone()))))
    }
}

/// Until it is told to stop. It ends well only if the database has each shard's last checkpoint.
pub(super) async fn run(shared: Arc<Shared>, stop: Arc<Stop>) -> Result<(), Error> {
    let database = tokio::select! {
        () = stop.wait() => return Ok(()),
        opened = open(&shared) => Arc::new(opened?),
    };
    let mut threads = super::Threads::new();
    chores::start(&shared, shared.index.database.get_or_init(|| database.clone()), &stop, &mut threads);
    threads.spawn_blocking({
        let (shared, database) = (shared.clone(), database.clone());
        move || keep_indexing(&shared, &database, &stop)
    });
    while let Some(joined) = threads.join_next().await {
        joined.expect("no thread panics")?;
    }
    // A log that stayed behind would be applied to any file that is put in the database's place. Readers may prevent this.
    let empty_log = move || crate::within(Duration::ZERO, || database.with(|sql| sql.empty_log()));
    match shared.settings.database {
        Location::Sqlite(_) => tokio::task::spawn_blocking(empty_log).await.expect("emptying the log does not panic"),
        Location::Postgres(_) => Ok(()),
    }
}

/// A server may be starting or restarting just now. A file that cannot be opened will not get better.
async fn open(shared: &Shared) -> Result<Database, Error> {
    let (location, network) = (&shared.settings.database, shared.genesis.network);
    loop {
        let place = location.clone();
        let opened = tokio::task::spawn_blocking(move || {
            let database = Database::for_writing(place, network)?;
            database.warning()?.inspect(|warning| tracing::warn!("{warning}"));
            Ok(database)
        });
        match (opened.await.expect("opening does not panic"), location) {
            (Err(error @ Error::Database(_)), Location::Postgres(_)) => tracing::warn!("{error}; waiting for it"),
            (opened, _) => return opened,
        }
        tokio::time::sleep(2 * RETRY_PAUSE).await;
    }
}

fn may_pass(error: &Error) -> bool {
    matches!(error, Error::Database(_) | Error::Rewound(_) | Error::Replaced | Error::Storage(_) | Error::File { .. })
}

fn keep_indexing(shared: &Shared, database: &Arc<Database>, stop: &Stop) -> Result<(), Error> {
    let mut complaints = Complaints::default();
    loop {
        let record =
            Record::with_store(&shared.settings.record, shared.settings.store.as_deref(), shared.genesis.network);
        let (genesis, process, has_failed) = (&shared.genesis, Some(shared), AtomicBool::new(false));
        let pass = record.map(|record| Pass { genesis, process, database, record, stop, has_failed });
        match pass.and_then(|pass| pass.run()) {
            Err(error) if may_pass(&error) && !stop.is_asked() => {
                complaints.make(format_args!("the index is not being written: {error}"));
                stop.sleep(RETRY_PAUSE);
            }
            ended => return ended,
        }
    }
}

/// D4: fills a new database from a record, up to its end. Each shard begins at its last snapshot that is not above its
/// height in `base`, and with a gap before that. The record is not changed.
pub fn index_once(record: &Record, genesis: &Arc<Genesis>, base: &[Height], into: Location) -> Result<(), Error> {
    let database = &Arc::new(Database::for_writing(into, genesis.network)?);
    for (shard, &height) in (0..).map(ShardId).zip(base) {
        let tip = record.snapshots(shard)?.into_iter().rfind(|it| Height(0) < it.height && it.height <= height);
        if let Some(chain) = tip.map(|tip| record.snapshot(genesis, shard, tip)).transpose()? {
            let clock = chain.tip().time().max(chain.tip().steady_time());
            Indexer::skip_to(database.clone(), chain, clock)?;
        }
    }
    let (record, stop, has_failed) = (record.clone(), &Stop::default(), AtomicBool::new(false));
    Pass { genesis, process: None, database, record, stop, has_failed }.run()
}

/// One reading of the record, from the database's checkpoints on.
struct Pass<'a> {
    genesis: &'a Arc<Genesis>,
    /// None for a pass that ends with the record, and waits for nothing.
    process: Option<&'a Shared>,
    database: &'a Arc<Database>,
    record: Record,
    stop: &'a Stop,
    has_failed: AtomicBool,
}

impl Pass<'_> {
    fn is_over(&self) -> bool {
        self.stop.was_asked(LAST_FRAMES_PATIENCE) || self.has_failed.load(Ordering::Relaxed)
    }

    /// Threads are sent only the frames' positions, so that one which is slow holds up no other.
    fn run(&self) -> Result<(), Error> {
        let (mut start, share) =
            (None::<crate::record::Reader>, self.process.map_or(Share::ALL, |it| it.settings.share));
        let slots = self.directory().committees.len();
        let known = Indexer::shards(self.database)?.into_iter().chain((1..slots).map(ShardId::from_slot));
        for shard in known.chain(self.record.shards()?).filter(|&shard| share.has(shard)) {
            let written = Indexer::written_height(self.database, shard)?;
            self.process.inspect(|it| _ = lock(&it.index.written).insert(shard, written));
            if !Indexer::has_ended(self.database, shard)? {
                let reader = self.record.read_from(shard, Indexer::checkpoint_height(self.database, shard)?)?;
                start = start.into_iter().chain([reader]).min_by_key(|it| it.segment());
            }
        }
        let mut reader = start.map_or_else(|| self.record.read_after(None), Ok)?;
        std::thread::scope(|scope| {
            let (mut lanes, mut ended, mut complaints) = (BTreeMap::new(), Ok(()), Complaints::default());
            while !self.is_over() && ended.is_ok() {
                match reader.next_frame() {
                    Ok(Some(frame)) if share.has(frame.shard) => {
                        let (sender, _) = lanes.entry(frame.shard).or_insert_with(|| {
                            let ((sender, positions), shard) = (mpsc::channel(), frame.shard);
                            let fail = |_: &Error| self.has_failed.store(true, Ordering::Relaxed);
                            (sender, scope.spawn(move || Lane::run(self, shard, &positions).inspect_err(fail)))
                        });
                        // The thread of a shard that has ended has gone.
                        let _ = sender.send(frame.position);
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
        })
    }

    fn directory(&self) -> Arc<Directory> {
        let known = self.process.and_then(|it| it.runtime.block_on(it.client.governances_directory()).ok());
        known.unwrap_or_else(|| Arc::new(self.genesis.directory.clone()))
    }
}

struct Lane<'a> {
    pass: &'a Pass<'a>,
    shard: ShardId,
    /// None before its first state, and after a thief's block that cannot be written.
    indexer: Option<Indexer>,
    checkpoint: Checkpoint,
    complaints: Complaints,
    /// When it last made sure that the record has the day's snapshot.
    snapshot_at: Option<Instant>,
    has_ended: bool,
}

impl<'a> Lane<'a> {
    fn run(pass: &'a Pass<'a>, shard: ShardId, positions: &mpsc::Receiver<Position>) -> Result<(), Error> {
        if Indexer::has_ended(pass.database, shard)? {
            return Ok(());
        }
        let indexer = Indexer::resume(pass.database.clone(), pass.genesis.clone(), shard)?;
        let (checkpoint, complaints) = (Checkpoint::now(), Complaints::default());
        let mut lane = Self { pass, shard, indexer, checkpoint, complaints, snapshot_at: None, has_ended: false };
        while !pass.is_over() && !lane.has_ended {
            let Ok(position) = positions.recv() else { break };
            let frame = lane.patiently(|lane| lane.pass.record.frame_at(position))?;
            lane.take(&frame)?;
        }
        // No later write would show that the database has gone back.
        while lane.has_ended && pass.process.is_some() && !pass.is_over() && !pass.stop.is_asked() {
            if crate::within(RETRY_PAUSE, || Indexer::has_ended(pass.database, shard)) == Ok(false) {
                return Err(Error::Rewound(shard));
            }
            pass.stop.sleep(RETRY_PAUSE);
        }
        if lane.has_ended || lane.indexer.is_none() || pass.has_failed.load(Ordering::Relaxed) {
            return Ok(());
        }
        // The database is asked, since a failover may have lost the last one.
        let stopped_at = Instant::now();
        loop {
            let (held, indexer) = (Indexer::checkpoint_height(pass.database, shard), lane.indexer());
            match held.and_then(|held| if held < indexer.height() { indexer.checkpoint() } else { Ok(()) }) {
                Err(Error::Database(_)) if stopped_at.elapsed() < STOP_PATIENCE => std::thread::sleep(RETRY_PAUSE / 4),
                ended => return ended,
            }
        }
    }

    fn indexer(&mut self) -> &mut Indexer {
        self.indexer.as_mut().expect("the shard has begun")
    }

    /// The state in memory is kept while the database or the store is away.
    fn patiently<T>(&mut self, work: impl Fn(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        loop {
            match work(self) {
                Err(why @ (Error::Database(_) | Error::Storage(_)))
                    if self.pass.process.is_some() && !self.pass.is_over() =>
                {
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
            Entry::Base(tip) => self.patiently(|lane| lane.go_on_from(&tip, frame, false)),
            Entry::Gap(tip) => self.patiently(|lane| lane.go_on_from(&tip, frame, true)),
            Entry::Blocks { warrants, mut run } => {
                let Some(indexer) = &mut self.indexer else { return Ok(()) };
                run.blocks.retain(|block| Some(block.header.height) > reached);
                if run.blocks[0].header.parent_id() != indexer.chain().tip().id() {
                    return Err(Error::Damaged(format!(
                        "its blocks of shard {shard} do not lead to those of its record"
                    )));
                }
                self.checkpoint.bytes_since += u64::from(frame.position.len);
                indexer.apply(warrants, run, clock)?;
                self.patiently(Self::write)
            }
            Entry::Mark { served_at } => self.patiently(|_| Indexer::mark(database, shard, served_at, (height, clock))),
            Entry::Notice(directory) => self.patiently(|lane| lane.retire(&directory, IfMissing::Wait, frame)),
            Entry::End(directory) => self.patiently(|lane| lane.retire(&directory, IfMissing::RecordGap, frame)),
            Entry::Reopen => self.patiently(|_| Indexer::reopen_days(database, Some((shard, height)), clock).map(drop)),
        }
    }

    fn write(&mut self) -> Result<(), Error> {
        let (shard, Pass { process, record, .. }) = (self.shard, self.pass);
        let indexer = self.indexer.as_mut().expect("the shard has begun");
        if let Err(error) = indexer.write() {
            // G2: a thief's block can fail at every try, and the shard must be ended all the same.
            let is_retired = matches!(error, Error::Database(_)) && self.pass.directory().is_retired(shard);
            if !(is_retired && indexer.is_kept_out()?) {
                return Err(error);
            }
            self.indexer = None;
            return Ok(());
        }
        let Some(shared) = process else { return Ok(()) };
        if self.checkpoint.is_old(shard, indexer.checkpoint_bytes, shared.settings.checkpoint_every_bytes) {
            indexer.checkpoint()?;
            self.checkpoint = Checkpoint::now();
        }
        // The shards' turns drift apart, so that the store gets one snapshot at a time.
        let (chain, wait) =
            (indexer.chain(), SNAPSHOT_INTERVAL / 24 + Duration::from_secs(60) * u32::from(shard.0 % 64));
        if self.snapshot_at.is_none_or(|at| at.elapsed() > wait) && !Indexer::is_mid_move(chain) {
            self.snapshot_at = Some(Instant::now());
            let kept = record.keep_snapshot_every(SNAPSHOT_INTERVAL, chain);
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
                "its record goes on from shard {}'s block of {}, and the database lacks the history before that. Restore \
                 the database, or start with --accept-gaps to go on without that history",
                self.shard,
                calendar::show(tip.time)
            )));
        };
        (self.checkpoint, self.indexer) = (Checkpoint::now(), Some(indexer));
        Ok(())
    }

    fn retire(&mut self, directory: &Directory, if_missing: IfMissing, frame: &Frame) -> Result<(), Error> {
        let (database, shard) = (self.pass.database, self.shard);
        // Rows that the database has lost would pass for a gap.
        if Some(Indexer::written_height(database, shard)?) < self.indexer.as_ref().map(Indexer::height) {
            return Err(Error::Rewound(shard));
        }
        self.has_ended = Indexer::retire(database, directory, shard, if_missing, frame.clock)?;
        Ok(())
    }
}

//! The part of the process that writes the record: the threads that sync, seal, store and check it, and the followers.

use super::follower::{Follower, keep_mending};
use super::reporting::Reporter;
use super::{Complaints, DIRECTORY_INTERVAL, Shared, Stop, Threads, indexing, signing, witness};
use crate::record::{Custody, Need, Record, SEGMENT_BYTES, Tips, Writer};
use crate::{Error, calendar, lock};
use client::{ReadToken, Subject};
use protocol::{Height, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const SYNC_INTERVAL: Duration = Duration::from_millis(50);
/// A segment is open for as long as `sign_after`, within these limits.
const MIN_SEGMENT_SPAN: Duration = Duration::from_secs(1);
const MAX_SEGMENT_SPAN: Duration = Duration::from_secs(60);
const STORE_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A bucket that has lost its id gets a new one, which the other archive may have read.
const IDENTIFY_INTERVAL: Duration = Duration::from_secs(60);
const TURNS_PER_MARK: usize = 5;
/// Faster than a nation's rush hour writes.
const SCRUB_BYTES_PER_SECOND: f64 = 32e6;
const MIN_BETWEEN_SCRUBS: Duration = Duration::from_secs(5);
const MAX_BETWEEN_SCRUBS: Duration = Duration::from_secs(30 * 86_400);
/// It rests so many times as long as a pass has taken, since a store charges for each read.
const SCRUB_REST: u32 = 20;

pub(super) struct Keeper {
    pub shared: Arc<Shared>,
    pub writer: Writer,
    /// As far as the archive may sign.
    pub signable: Mutex<Tips>,
    /// What keeps it from signing, and those of them that have just been accepted as gaps.
    pub holes: Mutex<Vec<Need>>,
    pub accepted: Mutex<Vec<Need>>,
    /// See [`Custody::stranded`].
    pub stranded: Mutex<BTreeMap<ShardId, Height>>,
    /// Somebody waits for a signature.
    pub is_urgent: AtomicBool,
    is_sealed_for_good: AtomicBool,
}

/// Waits until no other process writes the record, and then keeps it, until one of the process's threads fails.
pub(super) async fn keep(shared: &Arc<Shared>, stop: &Arc<Stop>, threads: &mut Threads) -> Error {
    let (client, mut started, mut keeper) = (&shared.client, BTreeSet::new(), None);
    let mut complaints = Complaints::default();
    for turn in 0.. {
        // G1: a follower is never stopped, and a ledger shard's copy can invent any number of shards.
        let directory = client.governances_directory().await.expect("a client runs as long as it has a handle");
        if keeper.is_none() {
            match Keeper::start(shared, &directory.archives, stop, threads).await {
                Ok(None) => complaints.make("another process writes its record. This one takes over when that ends"),
                Ok(started) => keeper = started,
                Err(why @ Error::Storage(_)) => complaints.make(format_args!("{why}; waiting for it")),
                Err(error) => return error,
            }
        }
        for shard in (1..directory.committees.len()).map(ShardId::from_slot) {
            if let Some(keeper) = keeper.clone().filter(|_| started.insert(shard)) {
                let stop = stop.clone();
                threads.spawn_blocking(move || Follower::new(&keeper, &stop, shard).run());
            }
        }
        // G2: governance's word confirms the followers' marks. By itself the client would ask once a minute.
        if turn % TURNS_PER_MARK == 0 {
            client.connect(ShardId::GOVERNANCE);
        }
        // Any shard's header tells the client of a newer directory.
        let askable = Vec::from_iter(directory.shards());
        let (subject, mut token) = (Subject::Counts(askable[turn % askable.len()]), ReadToken::default());
        let asking = client.read(subject, &mut token, DIRECTORY_INTERVAL);
        let _ = tokio::join!(asking, tokio::time::sleep(DIRECTORY_INTERVAL));
        while let Some(joined) = threads.try_join_next() {
            if let Err(error) = joined.expect("no thread panics") {
                return error;
            }
        }
    }
    unreachable!("the turns do not run out")
}

impl Keeper {
    async fn start(
        shared: &Arc<Shared>,
        listed: &[protocol::PublicKey],
        stop: &Arc<Stop>,
        threads: &mut Threads,
    ) -> Result<Option<Arc<Self>>, Error> {
        let (ours, listed) = (shared.clone(), listed.to_vec());
        let open = move || {
            let settings = &ours.settings;
            let limit = settings.keeping.retention.map(|it| it.span());
            let writer = Writer::open_copy_too(&settings.record, settings.store.as_deref(), &ours.genesis, limit)?;
            if let Some(key) = settings.key.as_ref().filter(|_| writer.is_none() && !listed.is_empty()) {
                signing::require_unclaimed(&settings.record, key.public(), &listed)?;
            }
            Ok::<_, Error>(writer)
        };
        let Some(writer) = tokio::task::spawn_blocking(open).await.expect("opening does not panic")? else {
            return Ok(None);
        };
        *lock(&shared.settings.findings.may_sign) = shared.genesis.derived_keys;
        let (signable, holes, accepted, stranded, is_urgent, is_sealed_for_good) = Default::default();
        let keeper = Arc::new(Self {
            shared: shared.clone(),
            writer,
            signable,
            holes,
            accepted,
            stranded,
            is_urgent,
            is_sealed_for_good,
        });
        let report: fn(&Self, &Stop) -> Result<(), Error> = |keeper, stop| {
            keeper.shared.settings.key.as_ref().map_or(Ok(()), |key| Reporter::new(keeper, key).run(stop))
        };
        for work in [Self::keep_syncing, Self::keep_storing, keep_mending, report, indexing::run] {
            let (keeper, stop) = (keeper.clone(), stop.clone());
            threads.spawn_blocking(move || work(&keeper, &stop));
        }
        threads.spawn(witness::tell_heights(keeper.clone(), stop.clone()));
        // Nobody waits for its end, and it must not keep the record from another process.
        let (record, findings, stop) = (keeper.writer.record().clone(), shared.settings.findings.clone(), stop.clone());
        std::thread::spawn(move || keep_scrubbing(&record, &findings, &stop));
        Ok(Some(keeper))
    }

    /// What a follower appends after the last seal is fetched again at the next start.
    fn keep_syncing(&self, stop: &Stop) -> Result<(), Error> {
        let (settings, mut complaints) = (&self.shared.settings, Complaints::default());
        let (span, mut began) = (settings.sign_after.clamp(MIN_SEGMENT_SPAN, MAX_SEGMENT_SPAN), Instant::now());
        while !stop.is_asked() {
            let synced = self.writer.sync().and_then(|bytes| {
                let heights = self.writer.synced().into_iter().filter(|(_, tip)| !tip.has_ended);
                *lock(&settings.findings.kept) =
                    heights.map(|(shard, tip)| (shard, (tip.id.height, tip.time))).collect();
                let is_urgent = began.elapsed() >= MIN_SEGMENT_SPAN && self.is_urgent.swap(false, Ordering::Relaxed);
                if bytes >= SEGMENT_BYTES || began.elapsed() >= span || is_urgent {
                    self.writer.seal()?;
                    began = Instant::now();
                }
                Ok(())
            });
            complaints.bear(synced, stop)?;
            stop.sleep(SYNC_INTERVAL);
        }
        let sealed = self.writer.seal();
        self.is_sealed_for_good.store(true, Ordering::Release);
        sealed
    }

    fn keep_storing(&self, stop: &Stop) -> Result<(), Error> {
        // With no block to go by, the lag counts from the start, so a store that is never reached raises the alert too.
        let (mut complaints, began) = (Complaints::default(), calendar::now());
        let settings = &self.shared.settings;
        let (mut custody, mut identify_at) =
            (Custody::new(&self.writer, &settings.findings, settings.sign_after), Instant::now());
        while !stop.is_asked() {
            if settings.key.is_some() && identify_at <= Instant::now() {
                let identified = self.writer.record().identify_bucket();
                identify_at = Instant::now() + if identified.is_ok() { IDENTIFY_INTERVAL } else { RETRY_PAUSE };
                identified.unwrap_or_else(|why| complaints.make(why));
            }
            lock(&self.accepted).drain(..).for_each(|need| custody.accept(need));
            let turn = custody.turn(Instant::now());
            (*lock(&self.signable), *lock(&self.holes)) = (custody.signable(), custody.holes());
            (*lock(&self.shared.index.gaps), *lock(&self.stranded)) = (custody.accepted(), custody.stranded());
            let stored = custody.stored().values().filter(|tip| !tip.has_ended);
            *lock(&settings.findings.stored_until) = stored.map(|tip| tip.time).max().or(Some(began));
            if turn != Ok(true) {
                complaints.bear(turn.map(drop), stop)?;
                stop.sleep(STORE_INTERVAL);
            }
        }
        let stopped_at = Instant::now();
        while !self.is_sealed_for_good.load(Ordering::Acquire) && stopped_at.elapsed() < RETRY_PAUSE * 5 {
            std::thread::sleep(SYNC_INTERVAL);
        }
        while custody.put(Instant::now())? {}
        Ok(())
    }
}

impl Complaints {
    /// A disk that is full, or a store that is away, is waited for.
    fn bear(&mut self, result: Result<(), Error>, stop: &Stop) -> Result<(), Error> {
        let Err(why @ Error::Storage(_)) = &result else { return result };
        self.make(format_args!("{why}. Validators keep their blocks meanwhile"));
        stop.sleep(RETRY_PAUSE);
        Ok(())
    }
}

fn keep_scrubbing(record: &Record, findings: &crate::Findings, stop: &Stop) {
    let mut complaints = Complaints::default();
    while !stop.is_asked() {
        let began = Instant::now();
        let scrubbed = record.scrub(|path, verdict| {
            match verdict {
                Ok(bytes) => {
                    // A hole is closed only once its file has been read back from where it will stay.
                    if record.need_at(&path).is_none() {
                        lock(&findings.damaged_record).remove(&path);
                    }
                    stop.sleep(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_SECOND));
                }
                Err(why) => findings.note_damage(path, why),
            }
            !stop.is_asked()
        });
        if let Err(why) = scrubbed {
            complaints.make(format_args!("cannot check the record: {why}"));
        }
        stop.sleep((began.elapsed() * SCRUB_REST).clamp(MIN_BETWEEN_SCRUBS, MAX_BETWEEN_SCRUBS));
    }
}

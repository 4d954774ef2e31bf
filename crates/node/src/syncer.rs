//! S7: which thread waits for a sync. See `journal/decisions/slow-syncs.md`.
//!
//! On a fast disk the loop does. It has little else to do before its vote may leave, and another thread costs two more
//! wake-ups. While syncs are slow, the writer is lent to a thread for each, and the loop goes on. There is only one writer,
//! so either way writes reach the disk in order, and the core is told of none before its sync has returned.

use crate::shell::Waker;
use crate::writer::{Job, Writer};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};
use store::Folder;
use validator::Input;

/// The loop does not wait for syncs that all take this long...
pub const SLOW_SYNC: Duration = Duration::from_millis(3);
/// ...once three or more in a row have added up to this.
const SLOW_SPELL: Duration = Duration::from_millis(90);
/// With cores to spare, nor for a write this large. Its pages and checksums take longer than a wake-up.
const LARGE_WRITE_BYTES: usize = 32 << 10;
/// After this the loop waits all the same. So jobs cannot pile up behind a stuck disk, and `/health` tells of it.
pub const STUCK_SYNC: Duration = Duration::from_secs(1);

/// Whether the disk is slow. On a full machine most syncs are, for want of a processor, and more wake-ups would make
/// that worse. But there some are still quick.
#[derive(Default)]
pub struct SyncTimes(Duration);

impl SyncTimes {
    pub fn record(&mut self, sync: Duration) {
        self.0 = if sync < SLOW_SYNC { Duration::ZERO } else { self.0 + sync.min(SLOW_SPELL / 3) };
    }

    pub fn are_slow(&self) -> bool {
        self.0 >= SLOW_SPELL
    }
}

pub(crate) struct Syncer {
    /// None while the thread has it.
    writer: Option<Box<TimedWriter>>,
    lent_at: Instant,
    /// Those that the writer has not been given yet.
    jobs: Vec<Job>,
    thread: Option<(Sender<Box<TimedWriter>>, Receiver<Returned>)>,
    waker: Waker,
    has_spare_cores: bool,
}

/// With what the validator has to be told.
type Returned = (Box<TimedWriter>, Result<Vec<Input>, store::Error>);

struct TimedWriter {
    writer: Writer<Folder>,
    syncs: SyncTimes,
    during_sync: Option<fn()>,
}

impl TimedWriter {
    fn work(&mut self) -> Result<Vec<Input>, store::Error> {
        let began = Instant::now();
        let told = Vec::from_iter(self.writer.work()?.chain(self.writer.room.take().map(Input::DiskRoom)));
        if told.iter().any(|input| matches!(input, Input::Synced(_))) {
            self.during_sync.inspect(|hook| hook());
            self.syncs.record(began.elapsed());
        }
        Ok(told)
    }
}

impl Syncer {
    pub fn new(writer: Writer<Folder>, waker: Waker, has_spare_cores: bool, during_sync: Option<fn()>) -> Self {
        let writer = Some(Box::new(TimedWriter { writer, syncs: SyncTimes::default(), during_sync }));
        Self { writer, lent_at: Instant::now(), jobs: Vec::new(), thread: None, waker, has_spare_cores }
    }

    pub fn give(&mut self, job: Job) {
        self.jobs.push(job);
    }

    /// Whether the end of a sync will come as news.
    pub fn is_lent(&self) -> bool {
        self.writer.is_none()
    }

    /// Whether [`Self::work`] would do anything.
    pub fn has_work(&self) -> bool {
        self.writer.as_ref().is_some_and(|it| !self.jobs.is_empty() || !it.writer.is_idle())
    }

    /// Begins the jobs that were given. If it has finished them too, it returns what the validator has to be told.
    pub fn work(&mut self) -> Result<Option<Vec<Input>>, store::Error> {
        let has_work = self.has_work();
        let Some(timed) = self.writer.as_mut().filter(|_| has_work) else { return Ok(None) };
        self.jobs.drain(..).for_each(|job| timed.writer.give(job));
        let is_large = self.has_spare_cores && timed.writer.unwritten_bytes() >= LARGE_WRITE_BYTES;
        if !timed.syncs.are_slow() && !is_large {
            return timed.work().map(Some);
        }
        let (loans, _) = self.thread.get_or_insert_with(|| spawn(self.waker.clone()));
        loans.send(self.writer.take().expect("it was just used")).expect("the sync thread has panicked");
        self.lent_at = Instant::now();
        Ok(None)
    }

    /// What the validator has to be told of a sync that the thread has finished.
    pub fn collect(&mut self) -> Result<Vec<Input>, store::Error> {
        self.take_back(STUCK_SYNC)
    }

    fn take_back(&mut self, waits_after: Duration) -> Result<Vec<Input>, store::Error> {
        let (None, Some((_, returns))) = (&self.writer, &self.thread) else { return Ok(Vec::new()) };
        let (writer, told) = match returns.try_recv() {
            Ok(returned) => returned,
            Err(_) if self.lent_at.elapsed() < waits_after => return Ok(Vec::new()),
            Err(_) => returns.recv().expect("the sync thread has panicked"),
        };
        self.writer = Some(writer);
        told
    }

    /// Waits for a sync that is under way. Later writes are dropped: nothing that rests on them has left.
    pub fn finish(mut self) -> Result<(), store::Error> {
        let last = self.take_back(Duration::ZERO);
        self.writer.expect("it was taken back").writer.finish();
        last.map(drop)
    }
}

fn spawn(waker: Waker) -> (Sender<Box<TimedWriter>>, Receiver<Returned>) {
    let ((lend, loans), (give_back, returns)) = (mpsc::channel::<Box<TimedWriter>>(), mpsc::channel());
    let serve = move || {
        for mut writer in loans {
            let told = writer.work();
            let _ = give_back.send((writer, told));
            waker.wake();
        }
    };
    thread::Builder::new()
        .name("sync".into())
        .spawn(serve)
        .expect("cannot start a thread; check this process's limits");
    (lend, returns)
}

#[test]
fn a_disk_is_slow_only_if_no_sync_is_quick() {
    let lent_after = |syncs_ms: &[u64]| {
        let mut times = SyncTimes::default();
        syncs_ms.iter().cycle().take(100).position(|&ms| {
            times.record(Duration::from_millis(ms));
            times.are_slow()
        })
    };
    assert_eq!([lent_after(&[100]), lent_after(&[5]), lent_after(&[4, 25, 9, 2, 60, 6])], [Some(2), Some(17), None]);
}

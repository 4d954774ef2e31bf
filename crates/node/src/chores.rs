//! N3: the thread for all disk work that no vote waits for. A snapshot is written a part at a time, with the other
//! tasks and a rest in between, so that it hogs neither this thread nor a disk that other validators sync on.

use crate::shell::Waker;
use chain::{Changes, Snapshot};
use protocol::Height;
use protocol::wire::PartId;
use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use store::{Chore, ChoreDone, Disk, LogRead, SegmentSurvey, SnapshotWriter};
use validator::{Input, ReadId};

/// The rest after a part is this many times as long as its write, so a busy disk slows snapshots down by itself.
const REST_FACTOR: u32 = 3;
/// And at least this long for each byte: 32 MB a second, which holds up no vote even on a disk that many share.
const REST_PER_BYTE: Duration = Duration::from_nanos(32);
const MAX_REST: Duration = Duration::from_millis(100);
/// For a snapshot that its validator's votes wait for.
const ALL_RESTS_IF_AWAITED: Duration = Duration::from_millis(500);
/// Each holds some megabytes. A disk that is further behind goes without the oldest, until the next snapshot.
const MAX_WAITING_CHANGES: usize = 16;

/// At most one segment and one snapshot are under way, and the validator bounds its reads.
pub(crate) enum Task<D: Disk> {
    Segment(Chore<D>),
    Read(ReadId, LogRead<D>),
    Snapshot(Snapshot),
    Changes(Changes),
    /// Those above this height. A quick restart is not worth a refused transfer.
    DropChanges(Height),
    Survey(SegmentSurvey<D>),
    ReadSnapshot(ReadId, PartId),
    PruneSnapshots(Height),
}

pub(crate) struct Chores<D: Disk> {
    tasks: Sender<Task<D>>,
    segments_done: Receiver<ChoreDone<D>>,
    unstarted: Option<Worker<D>>,
    thread: Option<JoinHandle<()>>,
}

impl<D: Disk<File: Send> + Send + 'static> Chores<D> {
    pub fn new(disk: D, waker: Waker) -> Self {
        let ((tasks, queue), (segment_done, segments_done)) = (mpsc::channel(), mpsc::channel());
        Self {
            tasks,
            segments_done,
            unstarted: Some(Worker { disk, queue, segment_done, waker, last_failure: Cell::default() }),
            thread: None,
        }
    }

    pub fn give(&mut self, task: Task<D>) {
        if let Some(worker) = self.unstarted.take() {
            let thread = thread::Builder::new().name("chores".into()).spawn(move || worker.run());
            self.thread = Some(thread.expect("cannot start a second thread; check this process's limits"));
        }
        self.tasks.send(task).expect("the chores' thread has panicked");
    }

    pub fn segment_done(&self) -> Option<ChoreDone<D>> {
        self.segments_done.try_recv().ok()
    }

    pub fn finish(self) {
        drop(self.tasks);
        if let Some(thread) = self.thread {
            thread.join().expect("the chores' thread has panicked");
        }
    }
}

struct Worker<D: Disk> {
    disk: D,
    queue: Receiver<Task<D>>,
    segment_done: Sender<ChoreDone<D>>,
    waker: Waker,
    last_failure: Cell<String>,
}

struct Saving<D: Disk> {
    height: Height,
    is_whole: bool,
    parts: Box<dyn Iterator<Item = Vec<u8>>>,
    file: SnapshotWriter<D>,
    max_rest: Duration,
}

impl<D: Disk> Worker<D> {
    fn run(self) {
        // On Linux this is the thread's own priority. If it is refused, the work is done all the same.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(10);

        let (mut snapshot, mut changes) = (None::<Saving<D>>, None::<Saving<D>>);
        let (mut waiting, mut rests_until, mut is_snapshots_turn) = (VecDeque::new(), Instant::now(), true);
        loop {
            let task = match snapshot.is_some() || changes.is_some() {
                true => self.queue.recv_timeout(rests_until.saturating_duration_since(Instant::now())),
                false => self.queue.recv().map_err(RecvTimeoutError::from),
            };
            match task {
                Ok(Task::Segment(chore)) => drop(self.segment_done.send(chore.run())),
                Ok(Task::Read(id, read)) => {
                    let mut failure = None;
                    let records = read.run_noting(&mut failure);
                    self.tell_of_failure(id, records.as_ref().err().or(failure.as_ref()));
                    self.waker.input(Input::LogRead(id, records.unwrap_or_default()));
                }
                Ok(Task::ReadSnapshot(id, PartId { height, index })) => {
                    let part = store::snapshot_part(&self.disk, height, index);
                    self.tell_of_failure(id, part.as_ref().err());
                    self.waker.input(Input::SnapshotRead(id, part.ok()));
                }
                Ok(Task::PruneSnapshots(kept)) => {
                    if let Err(error) = store::prune_snapshots(&self.disk, kept) {
                        tracing::warn!("an old snapshot stays for now: {error}");
                    }
                }
                Ok(Task::Snapshot(next)) => {
                    assert!(snapshot.is_none(), "only one snapshot is under way at a time");
                    snapshot = self.begin(next);
                }
                Ok(Task::Changes(next)) => {
                    waiting.drain(..(waiting.len() + 1).saturating_sub(MAX_WAITING_CHANGES));
                    waiting.push_back(next);
                }
                Ok(Task::DropChanges(kept)) => {
                    (changes, waiting) = Default::default();
                    if let Err(error) = store::prune_changes(&self.disk, kept.next()..) {
                        tracing::warn!("saved changes stay for now: {error}");
                    }
                }
                Ok(Task::Survey(survey)) => self.waker.input(Input::Surveyed(survey.run())),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            // They take turns, since only a snapshot lets the log go. One that votes wait for has every turn.
            let goes_first = snapshot.as_ref().is_some_and(|it| is_snapshots_turn || it.max_rest < MAX_REST);
            let next = if changes.is_some() && !goes_first { &mut changes } else { &mut snapshot };
            if let Some(rested) = next.take_if(|_| rests_until <= Instant::now()) {
                is_snapshots_turn = !rested.is_whole;
                *next = self.go_on(rested, &mut rests_until);
            }
            while changes.is_none()
                && let Some(next) = waiting.pop_front()
            {
                changes = self.begin_changes(next);
            }
        }
    }

    /// A file that has been recycled or pruned meanwhile is no failure.
    fn tell_of_failure(&self, id: ReadId, error: Option<&store::Error>) {
        if let Some(error) = error.filter(|it| it.unreadable_file().is_some()) {
            let words = error.to_string();
            if self.last_failure.replace(words.clone()) != words {
                tracing::warn!("a peer or an archive may go unserved: {words}");
            }
            self.waker.input(Input::ReadFailed(id));
        }
    }

    fn begin(&self, snapshot: Snapshot) -> Option<Saving<D>> {
        let height = snapshot.height();
        let file = SnapshotWriter::begin(&self.disk, height, snapshot.parts());
        let file = file.map(|file| file.of_rules(snapshot.rules()));
        let file = file.inspect_err(|error| self.give_up(height, true, error)).ok()?;
        let share = if snapshot.is_awaited { ALL_RESTS_IF_AWAITED / snapshot.parts() } else { MAX_REST };
        let parts = Box::new(snapshot.into_parts());
        Some(Saving { height, is_whole: true, parts, file, max_rest: share.min(MAX_REST) })
    }

    fn begin_changes(&self, changes: Changes) -> Option<Saving<D>> {
        let height = changes.height();
        let file = SnapshotWriter::begin_changes(&self.disk, height, changes.parts());
        let file = file.inspect_err(|error| self.give_up(height, false, error)).ok()?.of_rules(changes.rules());
        Some(Saving { height, is_whole: false, parts: Box::new(changes.into_parts()), file, max_rest: MAX_REST })
    }

    /// Returns what is left to do.
    fn go_on(&self, mut saving: Saving<D>, rests_until: &mut Instant) -> Option<Saving<D>> {
        let Saving { height, is_whole, .. } = saving;
        let Some(part) = saving.parts.next() else {
            saving.file.finish().inspect_err(|error| self.give_up(height, is_whole, error)).ok()?;
            if is_whole {
                tracing::info!("saved the snapshot of height {height}");
                self.waker.input(Input::SnapshotSaved(height));
            }
            return None;
        };
        let began = Instant::now();
        saving.file.add(&part).inspect_err(|error| self.give_up(height, is_whole, error)).ok()?;
        let rest = (REST_FACTOR * began.elapsed()).max(REST_PER_BYTE * part.len() as u32);
        *rests_until = Instant::now() + rest.min(saving.max_rest);
        Some(saving)
    }

    fn give_up(&self, height: Height, is_whole: bool, error: &store::Error) {
        if is_whole {
            tracing::warn!("the snapshot of height {height} is not saved, so the log is kept: {error}");
            self.waker.input(Input::SnapshotFailed(height));
        } else {
            tracing::warn!("the changes up to height {height} are not saved, so a restart is slower for now: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shell::news_channel;
    use chain::{Chain, Unsaved};
    use protocol::{AlreadyChecked, Amount, Hash, Opening, Seat, ShardId, fixtures};
    use store::MemoryDisk;

    /// Only a snapshot lets the log go, so without one the disk fills.
    #[test]
    fn changes_that_come_faster_than_they_are_written_hold_no_snapshot_up() {
        let genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
        let mut chain = Chain::from_genesis(genesis.into(), ShardId::GOVERNANCE, &[]).unwrap();
        let mut unsaved = Unsaved::after(&chain);
        let block = chain.draft(chain.tip(), chain.tip().time(), Seat::new(0)).finish();
        let certificate = fixtures::finalize(&chain.insert(block).block().unwrap().header).certificate;
        unsaved.add(&chain.finalize(&certificate.verify(chain.committee(), &AlreadyChecked).unwrap()));
        let changes = unsaved.take(&chain, Default::default()).unwrap();

        let ((waker, _news), disk) = (news_channel(), MemoryDisk::default());
        let mut chores = Chores::new(disk.clone(), waker);
        let flood = |chores: &mut Chores<_>| (0..100).for_each(|_| chores.give(Task::Changes(changes.clone())));
        flood(&mut chores);
        chores.give(Task::Snapshot(chain.snapshot().unwrap()));
        let began = Instant::now();
        while store::snapshots(&disk).unwrap().is_empty() {
            assert!(began.elapsed() < Duration::from_secs(20), "the snapshot is never saved");
            flood(&mut chores);
            thread::sleep(Duration::from_millis(1));
        }
        chores.finish();
    }
}

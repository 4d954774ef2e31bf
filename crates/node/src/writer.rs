//! S7, N3: the log's end of the loop. All of a turn's writes share one sync.
//!
//! The loop itself waits for that sync. It has little else to do before its vote may leave, and handing the write to
//! another thread costs two more wake-ups, which on a full machine take longer than the disk does.

use crate::bookmark::{BookmarkFile, LogEnd};
use crate::chores::{Chores, Task};
use crate::folder::OLD_COPY_FILE;
use crate::shell::Waker;
use chain::Snapshot;
use protocol::Height;
use std::time::{Duration, Instant};
use store::{Disk, Log};
use validator::{Input, LogRecord, ReadId, WriteId};

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum Job {
    Write(WriteId, Vec<LogRecord>),
    Snapshot(Snapshot),
    Prune(Height),
    Read { id: ReadId, from: Height, max_bytes: usize },
}

pub(crate) struct Writer<D: Disk> {
    pub bookmark: Option<BookmarkFile>,
    /// R3: the disk, while it has the mark of an old copy. The first write says that the validator is recovering, and
    /// takes the mark's place. A standby may make that write only much later.
    pub marked: Option<D>,
    log: Log<D>,
    chores: Chores<D>,
    jobs: Vec<Job>,
    disk_low: bool,
    space_check_due: Instant,
}

impl<D: Disk<File: Send> + Send + 'static> Writer<D> {
    pub fn new(log: Log<D>, disk: D, waker: Waker) -> Self {
        let chores = Chores::new(disk, waker);
        Self {
            bookmark: None,
            marked: None,
            log,
            chores,
            jobs: Vec::new(),
            disk_low: false,
            space_check_due: Instant::now(),
        }
    }

    pub fn give(&mut self, job: Job) {
        self.jobs.push(job);
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Syncs the writes that were given and passes the rest on. Returns what the validator has to be told.
    pub fn work(&mut self) -> Result<impl Iterator<Item = Input> + use<D>, store::Error> {
        // First, since on a full disk the write needs the room.
        for job in &self.jobs {
            if let Job::Prune(height) = *job {
                self.log.prune(height);
            }
        }
        let synced = self.write()?;
        for job in self.jobs.drain(..) {
            match job {
                Job::Write(..) | Job::Prune(_) => {}
                Job::Snapshot(snapshot) => self.chores.give(Task::Snapshot(snapshot)),
                Job::Read { id, from, max_bytes } => self.chores.give(Task::Read(id, self.log.read(from, max_bytes))),
            }
        }
        if let Some(chore) = self.log.next_chore() {
            self.chores.give(Task::Segment(chore));
        }
        Ok(synced.map(Input::Synced).into_iter().chain(self.check_space()))
    }

    fn write(&mut self) -> Result<Option<WriteId>, store::Error> {
        let writes = self.jobs.iter().filter_map(|job| match job {
            Job::Write(id, records) => Some((*id, records)),
            _ => None,
        });
        let Some((last, records)) = writes.clone().next_back() else { return Ok(None) };
        if let Some(Err(error)) = self.chores.segment_done().map(|done| self.log.finish_chore(done)) {
            tracing::warn!("the log's next segment is not ready, so writes are slower: {error}");
        }
        let end = LogEnd::new(self.log.batches() + 1, records.last().map_or(&[], |record| &record.bytes));
        self.bookmark.iter_mut().try_for_each(|file| file.change(|it| it.before_write(end)))?;
        self.log.append(writes.flat_map(|(_, records)| records).map(|record| (record.height, &record.bytes[..])))?;
        self.bookmark.iter_mut().try_for_each(|file| file.change(|it| it.after_sync(end)))?;
        if let Some(disk) = self.marked.take() {
            let failed = |cause| store::Error::Io { action: "remove", file: OLD_COPY_FILE.into(), cause };
            disk.remove(OLD_COPY_FILE).and_then(|()| disk.sync_names()).map_err(failed)?;
        }
        Ok(Some(last))
    }

    /// A shard makes a block at least every second (L1), so this needs no timer.
    fn check_space(&mut self) -> Option<Input> {
        let now = Instant::now();
        if now < self.space_check_due {
            return None;
        }
        self.space_check_due = now + SPACE_CHECK_INTERVAL;
        let low = self.log.disk_is_low().inspect_err(|error| tracing::debug!("{error}")).ok()?;
        (std::mem::replace(&mut self.disk_low, low) != low).then_some(Input::DiskLow(low))
    }

    /// Abandons any snapshot.
    pub fn finish(self) {
        self.chores.finish();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shell::{News, news_channel};
    use store::{Config, MemoryDisk};
    use tokio::sync::mpsc::Receiver;

    fn start(disk: &MemoryDisk) -> (Writer<MemoryDisk>, Receiver<News>) {
        let (log, _) = Log::open(disk.clone(), Config::default(), |_, _| {}).unwrap();
        let (waker, news) = news_channel();
        (Writer::new(log, disk.clone(), waker), news)
    }

    fn write(number: u64) -> Job {
        Job::Write(WriteId(number), vec![LogRecord { height: Height(number), bytes: number.to_le_bytes().into() }])
    }

    #[test]
    fn what_is_reported_synced_survives_a_power_cut_and_can_be_read() {
        let disk = MemoryDisk::default();
        let (mut writer, mut news) = start(&disk);
        for turn in Vec::from_iter(1..=200).chunks(7) {
            turn.iter().for_each(|&number| writer.give(write(number)));
            let told: Vec<_> = writer.work().unwrap().collect();
            let [Input::Synced(WriteId(synced))] = told[..] else { panic!("{told:?}") };
            assert_eq!(Some(&synced), turn.last());

            let (after_cut, mut heights) = (disk.copy(), Vec::new());
            after_cut.lose_power(synced);
            Log::open(after_cut, Config::default(), |height, _| heights.push(height.0)).unwrap();
            assert_eq!(heights, Vec::from_iter(1..=synced));
        }

        writer.give(Job::Read { id: ReadId(1), from: Height(199), max_bytes: 1000 });
        assert_eq!(writer.work().unwrap().count(), 0);
        let Some(News::Input(input)) = news.blocking_recv() else { panic!("the read is not answered") };
        let Input::LogRead(ReadId(1), records) = *input else { panic!("{input:?}") };
        assert_eq!(records, [199u64.to_le_bytes(), 200u64.to_le_bytes()]);
    }

    #[test]
    fn a_failed_write_or_sync_stops_the_node_and_is_never_reported_synced() {
        for changes in [0, 1] {
            let disk = MemoryDisk::default();
            let (mut writer, _news) = start(&disk);
            disk.fail_after(changes);
            writer.give(write(1));
            assert!(writer.work().is_err());

            disk.revive();
            writer.give(write(2));
            assert!(writer.work().is_err());
        }
    }

    /// On a full disk that write needs the room.
    #[test]
    fn a_low_disk_loses_its_covered_segments_before_the_first_write() {
        let (disk, config) = (MemoryDisk::default(), Config { retain_bytes: 0, segment_bytes: 1, ..Config::default() });
        let (mut log, _) = Log::open(disk.clone(), config.clone(), |_, _| {}).unwrap();
        for height in 1..=20 {
            log.append([(Height(height), &[][..])]).and_then(|()| log.do_chore()).unwrap();
        }
        disk.set_free_bytes(0);

        let mut fewest_files = usize::MAX;
        for changes in 0.. {
            let disk = disk.copy();
            let (log, _) = Log::open(disk.clone(), config.clone(), |_, _| {}).unwrap();
            let mut writer = Writer::new(log, disk.clone(), news_channel().0);
            writer.give(Job::Prune(Height(20)));
            writer.give(write(21));
            disk.fail_after(changes);
            if writer.work().is_ok() {
                break;
            }
            fewest_files = fewest_files.min(disk.list().unwrap().len());

            disk.lose_power(changes);
            let mut newest = Height(0);
            let (_, damage) = Log::open(disk, config.clone(), |height, _| newest = height).unwrap();
            assert!(newest >= Height(20), "a crash on the way has cost the newest batch");
            assert!(damage.is_none_or(|it| it.spares_the_newest), "a crash on the way has cost a vote");
        }
        assert_eq!(fewest_files, 2, "only the newest segment and the spare are needed");
    }

    #[test]
    fn a_disk_that_is_low_is_reported() {
        let disk = MemoryDisk::default();
        disk.set_free_bytes(1000);
        let (mut writer, _news) = start(&disk);
        writer.give(write(1));
        assert!(writer.work().unwrap().any(|input| matches!(input, Input::DiskLow(true))));
    }
}

//! S7, N3: the log's end of the loop. All of a turn's writes share one append.

use crate::bookmark::{BookmarkFile, LogEnd};
use crate::chores::{Chores, Task};
use crate::folder::OLD_COPY_FILE;
use crate::shell::Waker;
use chain::{Changes, Snapshot};
use protocol::Height;
use protocol::wire::PartId;
use std::time::{Duration, Instant};
use store::{Disk, Log};
use validator::{Input, LogRecord, ReadId, WriteId};

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum Job {
    Write(WriteId, Vec<LogRecord>),
    Snapshot(Snapshot),
    Changes(Changes),
    Survey,
    Prune(Height),
    Read { id: ReadId, from: Height, max_bytes: usize },
    ReadSnapshot(ReadId, PartId),
}

pub(crate) struct Writer<D: Disk> {
    pub bookmark: Option<BookmarkFile>,
    /// R3: the disk, while it has the mark of an old copy. The first write says that the validator is recovering, and
    /// takes the mark's place. A standby may make that write only much later.
    pub marked: Option<D>,
    /// R2: the start took the changes up to this height in place of their log, which may have a hole. So they are not spare.
    pub relied_on: Height,
    log: Log<D>,
    chores: Chores<D>,
    jobs: Vec<Job>,
    /// N3: the writes since a start on a full disk, and any snapshot after them, until there is room.
    waiting: Vec<Job>,
    disk_low: bool,
    /// N3: the latest measurement of the disk, until the validator is told.
    pub room: Option<u64>,
    space_check_due: Instant,
}

impl<D: Disk<File: Send> + Send + 'static> Writer<D> {
    pub fn new(log: Log<D>, disk: D, waker: Waker) -> Self {
        let chores = Chores::new(disk, waker);
        Self {
            bookmark: None,
            marked: None,
            relied_on: Height(0),
            log,
            chores,
            jobs: Vec::new(),
            waiting: Vec::new(),
            disk_low: false,
            room: None,
            space_check_due: Instant::now(),
        }
    }

    pub fn give(&mut self, job: Job) {
        self.jobs.push(job);
    }

    pub fn unwritten_bytes(&self) -> usize {
        records(&self.jobs).map(|(_, bytes)| bytes.len()).sum()
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && (self.waiting.is_empty() || Instant::now() < self.space_check_due)
    }

    /// Syncs the writes that were given and passes the rest on. Returns what the validator has to be told.
    pub fn work(&mut self) -> Result<impl Iterator<Item = Input> + use<D>, store::Error> {
        // First, since on a full disk the write needs the room.
        let has_waited = !self.waiting.is_empty();
        let mut may_try = !has_waited || Instant::now() >= self.space_check_due;
        for job in &self.jobs {
            if let Job::Prune(height) = *job {
                self.log.prune(height);
                may_try = true;
            }
        }
        self.jobs.splice(..0, self.waiting.drain(..));
        let has_room = writes(&self.jobs).next().is_none() || may_try && self.log.find_room(records(&self.jobs))?;
        match (has_waited, has_room) {
            (false, false) => tracing::warn!(
                "the disk is full, so this validator signs nothing until an archive releases some of its log, or you \
                 make room; do not delete segments"
            ),
            (true, true) => tracing::info!("there is room for the writes that waited"),
            _ => {}
        }
        let synced = if has_room { self.write()? } else { None };
        for job in self.jobs.drain(..) {
            match job {
                Job::Write(..) | Job::Snapshot(_) if !has_room => self.waiting.push(job),
                Job::Write(..) => {}
                Job::Prune(height) => self.chores.give(Task::PruneSnapshots(height)),
                Job::ReadSnapshot(id, part) => self.chores.give(Task::ReadSnapshot(id, part)),
                Job::Snapshot(snapshot) => self.chores.give(Task::Snapshot(snapshot)),
                Job::Changes(_) if self.disk_low => {}
                Job::Changes(changes) => self.chores.give(Task::Changes(changes)),
                Job::Survey => self.chores.give(Task::Survey(self.log.survey())),
                Job::Read { id, from, max_bytes } => self.chores.give(Task::Read(id, self.log.read(from, max_bytes))),
            }
        }
        if has_room && let Some(chore) = self.log.next_chore() {
            self.chores.give(Task::Segment(chore));
        }
        Ok(synced.map(Input::Synced).into_iter().chain(self.check_space()))
    }

    fn write(&mut self) -> Result<Option<WriteId>, store::Error> {
        let Some((last, newest)) = writes(&self.jobs).next_back() else { return Ok(None) };
        if let Some(Err(error)) = self.chores.segment_done().map(|done| self.log.finish_chore(done)) {
            tracing::warn!("the log's next segment is not ready, so writes are slower: {error}");
        }
        let end = LogEnd::new(self.log.batches() + 1, newest.last().map_or(&[], |record| &record.bytes));
        self.bookmark.iter_mut().try_for_each(|file| file.change(|it| it.before_write(end)))?;
        writes(&self.jobs).flat_map(|(_, records)| records).for_each(|record| self.log.raise_layout(record.rules));
        self.log.append(records(&self.jobs))?;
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
        self.room = Some(self.log.room());
        if low && !self.disk_low {
            self.chores.give(Task::DropChanges(self.relied_on));
        }
        (std::mem::replace(&mut self.disk_low, low) != low).then_some(Input::DiskLow(low))
    }

    /// Abandons any snapshot.
    pub fn finish(self) {
        self.chores.finish();
    }
}

fn writes(jobs: &[Job]) -> impl DoubleEndedIterator<Item = (WriteId, &Vec<LogRecord>)> {
    jobs.iter().filter_map(|job| if let Job::Write(id, records) = job { Some((*id, records)) } else { None })
}

fn records(jobs: &[Job]) -> impl Iterator<Item = (Height, &[u8])> {
    writes(jobs).flat_map(|(_, records)| records).map(|record| (record.height, &record.bytes[..]))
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
        Job::Write(
            WriteId(number),
            vec![LogRecord { height: Height(number), bytes: number.to_le_bytes().into(), ..validator::first_record() }],
        )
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
        for changes in 0..4 {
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
        assert_eq!(fewest_files, 4, "only the newest segment, the spare, the end mark and `last-begun` are needed");
    }

    /// Twenty segments, each with the block of that height. No file has room for a write of [`LARGE`].
    fn full_disk() -> (MemoryDisk, Writer<MemoryDisk>, Receiver<News>) {
        let (disk, config) = (MemoryDisk::default(), Config { retain_bytes: 0, segment_bytes: 1, ..Config::default() });
        let (mut log, _) = Log::open(disk.clone(), config.clone(), |_, _| {}).unwrap();
        for height in 1..=20 {
            log.append([(Height(height), &[height as u8][..])]).and_then(|()| log.do_chore()).unwrap();
        }
        disk.fill_up();
        let ((log, _), (waker, news)) = (Log::open(disk.clone(), config, |_, _| {}).unwrap(), news_channel());
        (disk.clone(), Writer::new(log, disk, waker), news)
    }

    const LARGE: usize = 3 * store::PAGE_BYTES;

    fn large_write(number: u64) -> Job {
        Job::Write(
            WriteId(number),
            vec![LogRecord { height: Height(20 + number), bytes: vec![7; LARGE], ..validator::first_record() }],
        )
    }

    fn synced(writer: &mut Writer<MemoryDisk>) -> Option<WriteId> {
        writer.work().unwrap().find_map(|input| if let Input::Synced(write) = input { Some(write) } else { None })
    }

    #[test]
    fn a_start_on_a_full_disk_serves_its_log_and_writes_once_an_archive_has_released_enough() {
        let (disk, mut writer, mut news) = full_disk();
        writer.give(Job::Prune(Height(0)));
        writer.give(large_write(1));
        assert!(matches!(Vec::from_iter(writer.work().unwrap())[..], [Input::DiskLow(true)]));

        writer.give(Job::Read { id: ReadId(1), from: Height(1), max_bytes: 1000 });
        writer.give(large_write(2));
        assert_eq!(synced(&mut writer), None);
        let Some(News::Input(input)) = news.blocking_recv() else { panic!("the read is not answered") };
        assert!(matches!(*input, Input::LogRead(_, records) if records.len() == 20), "it has dropped blocks");

        writer.give(Job::Prune(Height(2)));
        assert_eq!(synced(&mut writer), None);
        writer.give(Job::Prune(Height(15)));
        assert_eq!(synced(&mut writer), Some(WriteId(2)));

        disk.lose_power(0);
        let mut heights = Vec::new();
        let (_, damage) = Log::open(disk, Config::default(), |height, _| heights.push(height.0)).unwrap();
        assert!(heights.ends_with(&Vec::from_iter(16..=22)) && damage.is_none(), "{heights:?}");
    }

    #[test]
    fn a_write_that_waits_is_tried_again_without_a_new_job() {
        let (disk, mut writer, _news) = full_disk();
        writer.give(large_write(1));
        assert_eq!(synced(&mut writer), None);
        writer.space_check_due += Duration::from_secs(3600);
        assert!(writer.is_idle(), "it spins");

        (0..5).for_each(|number| disk.remove(&format!("log-{number:012}")).unwrap());
        writer.space_check_due = Instant::now();
        assert!(!writer.is_idle());
        assert_eq!(synced(&mut writer), Some(WriteId(1)));
    }

    /// f8-core-1.
    #[test]
    fn a_low_disk_keeps_the_changes_that_the_start_has_relied_on() {
        let disk = MemoryDisk::default();
        for height in [5, 10, 15] {
            store::SnapshotWriter::begin_changes(&disk, Height(height), 0).unwrap().finish().unwrap();
        }
        disk.set_free_bytes(1000);
        let (mut writer, _news) = start(&disk);
        writer.relied_on = Height(10);
        assert!(writer.work().unwrap().any(|input| matches!(input, Input::DiskLow(true))));
        writer.finish();
        assert_eq!(store::changes(&disk).unwrap(), [Height(10), Height(5)]);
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

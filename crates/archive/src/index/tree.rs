//! The engine: a log-structured merge tree for rows that are written once. Each batch is a run, and runs of like size are
//! merged, first in memory and then on disk. See journal/decisions/index-engine.md.

use super::Pairs;
use super::folder::damaged;
use super::journal::{self, Journal};
use super::keys::{self, Family, Ranked};
use super::run::{Block, Files, Head, Run, Writer};
use super::turns::Turns;
use super::walk::{Walk, Way};
use crate::{Error, lock};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::codec;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

const FLUSH_BYTES: u64 = 128 << 20;
/// So many runs of one size are merged. With more, a row is written less often, and a question reads more blocks.
const FAN_IN: u64 = 8;
/// A file is synced after so many, and gives up its turn. One sync of it all would hold up the record's, and every reader.
const SYNC_BYTES: u64 = 1 << 20;
/// Writers wait while merges have so many runs.
const MAX_TAKEN: usize = 24 * FAN_IN as usize;

pub(super) const TREE: &str = "tree";
pub(super) const JOURNAL: &str = "journal";
pub(super) const MANIFEST: &str = "tree/current";
const TABLES: &str = "tree/tables";

type Runs = Vec<Arc<Run>>;

/// The runs of one moment, oldest first.
#[derive(Clone, Default)]
pub(super) struct Snapshot {
    on_disk: Arc<Runs>,
    in_memory: Arc<Runs>,
    /// A flush has begun with the batches up to this one.
    sealed: u64,
}

/// All other files are left over from a crash.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Manifest {
    /// The last batch that is in these runs.
    flushed: u64,
    runs: Vec<Head>,
}

impl Manifest {
    fn read(folder: &Path) -> Result<Self, Error> {
        let path = folder.join(MANIFEST);
        let bytes = fs::read(&path).map_err(damaged(&path))?;
        match bytes.split_first_chunk() {
            Some((&checksum, rest)) if checksum == crc32fast::hash(rest).to_le_bytes() => Ok(codec::decode(rest)?),
            _ => Err(Error::Corrupt(format!("{} differs from its checksum", path.display()))),
        }
    }

    fn write(&self, folder: &Path) -> io::Result<()> {
        let (bytes, next) = (codec::encode(self), folder.join(MANIFEST).with_file_name("next"));
        let mut file = File::create(&next)?;
        file.write_all(&[&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat())?;
        file.sync_data().and_then(|()| File::open(folder.join(TABLES))?.sync_all())?;
        fs::rename(next, folder.join(MANIFEST)).and_then(|()| File::open(folder.join(TREE))?.sync_all())
    }
}

/// Neighbours among the runs of one family.
pub(super) struct Merge {
    runs: Runs,
    /// If so, no deletion has anything left to hide.
    has_oldest: bool,
}

pub(super) struct Tree {
    folder: PathBuf,
    files: Files,
    pub turns: Turns,
    /// Whether its journal went on after the last batch that could be read, when it was opened.
    pub is_cut_short: bool,
    shown: Mutex<Snapshot>,
    /// With the next batch's number. After a batch has failed, it is why.
    journal: Mutex<Result<(Journal, u64), Error>>,
    flushing: Mutex<()>,
    /// The manifest's. Whoever changes the runs on disk holds it.
    flushed: Mutex<u64>,
    next_file: AtomicU64,
    /// They are no longer listed, but some snapshot may have them.
    retired: Mutex<Runs>,
}

impl Tree {
    pub fn create(folder: &Path) -> Result<(), Error> {
        let made = [JOURNAL, TABLES].iter().try_for_each(|name| fs::create_dir_all(folder.join(name)));
        made.and_then(|()| Manifest::default().write(folder)).map_err(damaged(folder))
    }

    pub fn open(folder: &Path, writes: bool) -> Result<Self, Error> {
        let (Manifest { flushed, runs }, files) = (Manifest::read(folder)?, Files::new(folder.join(TABLES)));
        let numbers = Vec::from_iter(runs.iter().map(|it| it.number));
        let on_disk = Arc::new(runs.into_iter().map(|head| files.open(head)).collect::<Result<_, _>>()?);
        let mut this = Self {
            folder: folder.into(),
            files,
            turns: Turns::default(),
            is_cut_short: false,
            shown: Mutex::new(Snapshot { on_disk, in_memory: Arc::default(), sealed: flushed }),
            journal: Mutex::new(Err(Error::Database("it is open only for reading".into()))),
            flushing: Mutex::default(),
            flushed: flushed.into(),
            next_file: numbers.iter().max().map_or(0, |last| last + 1).into(),
            retired: Mutex::default(),
        };
        let (journal, tables) = (folder.join(JOURNAL), &this.files.folder);
        let show = |number, batch| {
            this.show(number, Block::of(batch));
            this.merge_in_memory();
        };
        let (next, is_cut_short) = journal::replay(&journal, flushed + 1, show).map_err(damaged(&journal))?;
        if writes {
            journal::delete(tables, |number| !numbers.contains(&number)).map_err(damaged(tables))?;
            *lock(&this.journal) = Ok((Journal::open(journal.clone(), next).map_err(damaged(&journal))?, next));
        }
        this.is_cut_short = is_cut_short;
        Ok(this)
    }

    pub fn snapshot(&self) -> Snapshot {
        lock(&self.shown).clone()
    }

    /// Fails if a file is lost or cut short, which a question might show only much later.
    pub fn require_files(&self) -> Result<(), Error> {
        self.snapshot().on_disk.iter().try_for_each(|run| self.files.require_present(&run.head))
    }

    pub fn walk<'a>(&'a self, snapshot: &'a Snapshot, keys: Range<&'a [u8]>, way: Way) -> Walk<'a> {
        Walk::new(&self.files, snapshot.on_disk.iter().chain(&*snapshot.in_memory), keys, way)
    }

    /// Any number of threads may write at once. The batch must have an entry, and a key's last counts.
    pub fn write(&self, batch: &Pairs) -> Result<(), Error> {
        let _turn = self.turns.take();
        let (mut entries, mut block) =
            (Vec::from_iter(batch.entries().map(|(key, value)| (Ranked::of(key), value))), Block::default());
        entries.sort_by_key(|&(key, _)| key);
        block.pairs.0.reserve(batch.0.len());
        entries.chunk_by(|a, b| a.0 == b.0).for_each(|same| block.push(same[0].0.1, same[same.len() - 1].1));
        let checksum = journal::checksum(&block.pairs);
        {
            let mut guard = lock(&self.journal);
            let (journal, next) = guard.as_mut().map_err(|why| why.clone())?;
            let number = std::mem::replace(next, *next + 1);
            let path = self.folder.join(JOURNAL);
            let appended = journal.append(number, checksum, &block.pairs).map_err(damaged(&path));
            appended.inspect_err(|why| *guard = Err(why.clone()))?;
            self.show(number, block);
        }
        self.merge_in_memory();
        Ok(())
    }

    fn show(&self, number: u64, batch: Block) {
        Arc::make_mut(&mut lock(&self.shown).in_memory).push(Run::in_memory(number, batch));
    }

    fn merge_in_memory(&self) {
        let Some(runs) = take(lock(&self.shown).unsealed(), FAN_IN, FLUSH_BYTES / 4) else { return };
        let mut block = Block::default();
        block.pairs.0.reserve(bytes_of(&runs) as usize);
        let merged = Walk::new(&self.files, &runs, keys::ALL, Way::Once).visit(|key, value| {
            block.push(key, value);
            Ok(true)
        });
        merged.expect("no file is read");
        let run = Run::in_memory(runs[runs.len() - 1].head.number, block);
        replace(Arc::make_mut(&mut lock(&self.shown).in_memory), &runs, Some(run));
    }

    pub fn is_flush_due(&self) -> bool {
        bytes_of(self.snapshot().unsealed()) >= FLUSH_BYTES
    }

    /// Whether writers must wait for a flush or a merge.
    pub fn is_crowded(&self) -> bool {
        let snapshot = self.snapshot();
        bytes_of(snapshot.unsealed()) >= 2 * FLUSH_BYTES || snapshot.taken() >= MAX_TAKEN
    }

    /// All that is written outlasts a power cut when this returns. Each family goes to a file, on a thread of its own.
    pub fn flush(&self) -> Result<(), Error> {
        let _flushing = lock(&self.flushing);
        let (runs, last) = {
            let (mut journal, mut shown) = (lock(&self.journal), lock(&self.shown));
            let Some(newest) = shown.in_memory.last() else { return Ok(()) };
            journal.iter_mut().for_each(|(journal, _)| journal.end_file());
            shown.sealed = newest.head.number;
            (shown.in_memory.clone(), shown.sealed)
        };
        let first_from = |key: &[u8]| runs.iter().filter_map(|run| run.root.first_from(key)).min().map(Family::of);
        let families = Vec::from_iter(std::iter::successors(first_from(&[]), |it| first_from(it.keys().end)));
        let written = std::thread::scope(|scope| {
            let threads = Vec::from_iter(families.iter().map(|family| {
                let (number, runs) = (self.new_file(), &runs);
                scope.spawn(move || self.fill(number, runs, family.keys(), |_| Ok(true)))
            }));
            threads.into_iter().map(|it| it.join().expect("it does not panic")).collect::<Result<Vec<_>, _>>()
        })?;
        self.commit(last, |on_disk| on_disk.extend(written.into_iter().flatten()))?;
        let journal = self.folder.join(JOURNAL);
        journal::delete(&journal, |first| first <= last).map_err(damaged(&journal))
    }

    /// The next that is due. It must be given to [`Self::merge`], and only one thread may ask.
    pub fn next_merge(&self) -> Result<Option<Merge>, Error> {
        self.delete_retired()?;
        let disk = rustix::fs::statvfs(&self.folder).map_err(|why| damaged(&self.folder)(why.into()))?;
        let mut runs = Vec::clone(&self.snapshot().on_disk);
        let family = |run: &Arc<Run>| Family::of(&run.head.first);
        runs.sort_by_cached_key(family);
        let newest = runs.iter().rev().find_map(|run| family(run).partition);
        // A merge must not fill the disk, which the record may share.
        let taken = runs.iter().filter(|run| run.is_taken.load(Relaxed)).map(|run| run.head.bytes).sum();
        let room = (disk.f_bavail * disk.f_frsize / 2).saturating_sub(taken);
        Ok(runs.chunk_by(|a, b| family(a) == family(b)).find_map(|all| {
            // When there is nothing else to do, a closed partition's family becomes one run.
            let is_closed = taken == 0 && family(&all[0]).partition.is_some_and(|it| Some(it) < newest);
            let runs = take(all, if is_closed { 1 } else { FAN_IN }, room)?;
            Some(Merge { has_oldest: Arc::ptr_eq(&runs[0], &all[0]), runs })
        }))
    }

    /// It is given up as soon as `go_on` fails.
    pub fn merge(&self, Merge { runs, has_oldest }: Merge, go_on: impl Fn() -> Result<(), Error>) -> Result<(), Error> {
        let is_kept = |has_value: bool| go_on().map(|()| has_value || !has_oldest);
        let merged = self.fill(self.new_file(), &runs, keys::ALL, is_kept)?;
        lock(&self.retired).extend(merged.clone());
        self.commit(0, |on_disk| replace(on_disk, &runs, merged))
    }

    /// Frees the room of the partitions before this one.
    pub fn drop_before(&self, partition: u64) -> Result<(), Error> {
        let is_kept = |run: &Arc<Run>| Family::of(&run.head.first).partition.is_none_or(|it| it >= partition);
        self.commit(0, |on_disk| on_disk.retain(is_kept)).and_then(|()| self.delete_retired())
    }

    fn new_file(&self) -> u64 {
        self.next_file.fetch_add(1, Relaxed)
    }

    /// The file is deleted unless it becomes a run.
    fn fill(
        &self,
        number: u64,
        runs: &Runs,
        keys: Range<&[u8]>,
        is_kept: impl Fn(bool) -> Result<bool, Error>,
    ) -> Result<Option<Arc<Run>>, Error> {
        let (path, mut synced, mut turn) = (&self.files.path(number), 0, None);
        let mut writer = Writer::create(&self.files, number).map_err(damaged(path))?;
        let added = Walk::new(&self.files, runs, keys, Way::Once).visit(|key, value| {
            if writer.head.bytes >= synced + SYNC_BYTES {
                (synced, turn) = (writer.head.bytes, None);
                writer.sync().map_err(damaged(path))?;
            }
            turn.get_or_insert_with(|| self.turns.take());
            if is_kept(value.is_some())? {
                writer.add(key, value).map(|()| true).map_err(damaged(path))
            } else {
                Ok(true)
            }
        });
        drop(turn);
        let head = added.and_then(|()| writer.finish().map_err(damaged(path)));
        if !matches!(head, Ok(Some(_))) {
            fs::remove_file(path).map_err(damaged(path))?;
        }
        head?.map(|head| self.files.open(head)).transpose()
    }

    /// Changes the runs on disk, which then have at least the batches up to `last`.
    fn commit(&self, last: u64, change: impl FnOnce(&mut Runs)) -> Result<(), Error> {
        let (mut flushed, before) = (lock(&self.flushed), self.snapshot());
        let mut runs = Vec::clone(&before.on_disk);
        change(&mut runs);
        *flushed = last.max(*flushed);
        let manifest = Manifest { flushed: *flushed, runs: runs.iter().map(|it| it.head.clone()).collect() };
        manifest.write(&self.folder).map_err(damaged(&self.folder.join(MANIFEST)))?;
        let is_listed = |run: &Arc<Run>| runs.iter().any(|it| Arc::ptr_eq(it, run));
        let mut retired = lock(&self.retired);
        retired.extend(before.on_disk.iter().cloned());
        retired.retain(|run| !is_listed(run));
        let mut shown = lock(&self.shown);
        shown.on_disk = Arc::new(runs);
        Arc::make_mut(&mut shown.in_memory).retain(|run| run.head.number > last);
        Ok(())
    }

    fn delete_retired(&self) -> Result<(), Error> {
        let unused = Vec::from_iter(lock(&self.retired).extract_if(.., |run| Arc::strong_count(run) == 1));
        let mut paths = unused.iter().map(|run| self.files.path(run.head.number));
        paths.try_for_each(|path| fs::remove_file(&path).map_err(damaged(&path)))
    }
}

impl Snapshot {
    fn unsealed(&self) -> &[Arc<Run>] {
        &self.in_memory[self.in_memory.partition_point(|run| run.head.number <= self.sealed)..]
    }

    fn taken(&self) -> usize {
        self.on_disk.iter().filter(|run| run.is_taken.load(Relaxed)).count()
    }
}

fn bytes_of(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.head.bytes).sum()
}

/// The most neighbours that no merge has, that fit the `room`, and that are together `fan_in` times as large as their oldest.
fn take(runs: &[Arc<Run>], fan_in: u64, room: u64) -> Option<Runs> {
    let free = runs.split(|run| run.is_taken.load(Relaxed));
    let mut tails = free.flat_map(|free| (1..free.len()).map(|second| &free[second - 1..]));
    let due = tails.find(|runs| (runs[0].head.bytes * fan_in..=room).contains(&bytes_of(runs)))?;
    due.iter().for_each(|run| run.is_taken.store(true, Relaxed));
    Some(due.into())
}

/// Unless they have been flushed or dropped meanwhile.
fn replace(runs: &mut Runs, old: &Runs, new: Option<Arc<Run>>) {
    if let Some(place) = runs.iter().position(|run| Arc::ptr_eq(run, &old[0])) {
        runs.retain(|run| !old.iter().any(|it| Arc::ptr_eq(it, run)));
        runs.splice(place..place, new);
    }
}

#[cfg(test)]
mod tests;

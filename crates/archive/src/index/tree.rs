//! The engine: fjall's log-structured merge tree, with batches that readers see whole or not at all.
//! See journal/decisions/index-engine.md.

use super::Pairs;
use super::journal::{self, Journal};
use super::keys::{Key, Table, key};
use crate::{Error, lock};
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{BlockSizePolicy, CompressionPolicy, FilterPolicy, PinningPolicy};
use lsm_tree::{AbstractTree, AnyTree, Cache, CompressionType, Config, InternalValue, Memtable, Slice, ValueType};
use protocol::codec;
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, RwLock};

const CACHE_BYTES: u64 = 256 << 20;
const MEMTABLE_BYTES: u64 = 128 << 20;
const BLOCK_BYTES: u32 = 8 << 10;
/// Of the first level. It is compacted at the first, and writers wait at the second.
const USUAL_RUNS: u8 = 8;
const MAX_RUNS: usize = 24;
/// No version of a key but the last is needed: a snapshot keeps the tables that it began with.
const KEEP_NO_OLD_VERSION: u64 = u64::MAX;

/// Every question reads these, and every batch writes one, so each table and memtable has old versions of them.
const HOT: Range<&[u8]> = &[Table::Shards as u8]..&[Table::Catalog as u8];

pub(super) const TABLES: &str = "tree";
pub(super) const JOURNAL: &str = "journal";

type Entries = Box<dyn DoubleEndedIterator<Item = lsm_tree::Result<InternalValue>>>;
type Ranger = dyn Fn(Range<&[u8]>, u64) -> Entries + Send + Sync;

/// The tables of one moment. The engine's own look-ups would wait while it syncs its list of tables, for up to a second.
#[derive(Clone)]
struct Version {
    range: Arc<Ranger>,
    memtable: Arc<Memtable>,
    runs: usize,
}

impl Version {
    fn latest(tree: &AnyTree) -> Self {
        let (runs, version) = (tree.l0_run_count(), tree.get_version_history_lock().latest_version());
        let memtable = version.active_memtable.clone();
        let range = move |keys: Range<&[u8]>, next| -> Entries {
            Box::new(lsm_tree::Tree::create_internal_range(version.clone(), &keys, next, None))
        };
        Self { range: Arc::new(range), memtable, runs }
    }
}

/// The batches before the number `next`.
#[derive(Clone)]
pub(crate) struct Snapshot {
    version: Version,
    next: u64,
    /// A copy of what is under the [`HOT`] keys.
    hot: Arc<BTreeMap<Slice, Slice>>,
}

impl Snapshot {
    pub fn range(&self, keys: Range<&[u8]>) -> Entries {
        if keys.is_empty() {
            return Box::new(std::iter::empty());
        }
        if keys.start < HOT.start || keys.end > HOT.end {
            return (self.version.range)(keys, self.next);
        }
        let copy = |(key, value): (&Slice, &Slice)| {
            Ok(InternalValue::from_components(key.clone(), value.clone(), 0, ValueType::Value))
        };
        Box::new(Vec::from_iter(self.hot.range(Slice::from(keys.start)..keys.end.into()).map(copy)).into_iter())
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Slice>, Error> {
        Ok(self.range(key..&[key, &[0]].concat()).next().transpose()?.map(|it| it.value))
    }
}

pub(super) struct Tree {
    folder: PathBuf,
    tree: AnyTree,
    shown: Mutex<Snapshot>,
    was_shown: Condvar,
    /// With the next batch's number. None in a reader, and after a batch has failed.
    journal: Mutex<Option<(Journal, u64)>>,
    /// Writers share it. No batch may lie in two memtables.
    sealing: RwLock<()>,
    /// So that no version takes the place of a later one.
    publishing: Mutex<()>,
}

impl Tree {
    pub fn create(folder: &Path) -> Result<(), Error> {
        fs::create_dir(folder.join(JOURNAL)).map_err(lsm_tree::Error::Io)?;
        config(folder).open().map(drop).map_err(Error::from)
    }

    pub fn open(folder: &Path, writes: bool) -> Result<Self, Error> {
        require_sound_manifest(&folder.join(TABLES))?;
        let tree = config(folder).open()?;
        let mut shown = Snapshot { version: Version::latest(&tree), next: u64::MAX, hot: Arc::default() };
        let flushed = shown.get(&key![Table::Flushed])?.map_or(Ok(0), |it| codec::decode::<u64>(&it))?;
        let apply = |number, batch: &Pairs| insert(&shown.version.memtable, number, batch);
        shown.next = journal::replay(&folder.join(JOURNAL), flushed + 1, apply)?;
        let hot = (shown.version.range)(HOT, shown.next).map(|entry| entry.map(|it| (it.key.user_key, it.value)));
        shown.hot = Arc::new(hot.collect::<Result<_, _>>()?);
        let journal = writes.then(|| Journal::open(folder.join(JOURNAL), shown.next)).transpose()?;
        Ok(Self {
            folder: folder.into(),
            tree,
            journal: Mutex::new(journal.map(|it| (it, shown.next))),
            shown: Mutex::new(shown),
            was_shown: Condvar::new(),
            sealing: RwLock::default(),
            publishing: Mutex::default(),
        })
    }

    pub fn snapshot(&self) -> Snapshot {
        lock(&self.shown).clone()
    }

    /// Any number of threads may write at once. Snapshots show the batch when this returns.
    pub fn write(&self, batch: &Pairs) -> Result<(), Error> {
        let (checksum, _sealing) = (journal::checksum(batch), self.sealing.read());
        let number = {
            let mut guard = lock(&self.journal);
            let (mut journal, number) = guard.take().ok_or_else(|| Error::Database("a write has failed".into()))?;
            journal.append(number, checksum, batch)?;
            *guard = Some((journal, number + 1));
            number
        };
        insert(&self.snapshot().version.memtable, number, batch);
        let hot = Vec::from_iter(batch.entries().filter(|(key, _)| HOT.contains(key)));
        let earlier_are_shown = self.was_shown.wait_while(lock(&self.shown), |shown| shown.next < number);
        let mut shown = earlier_are_shown.expect("nothing panics under this lock");
        for (key, value) in hot {
            let copy = Arc::make_mut(&mut shown.hot);
            _ = if let Some(value) = value { copy.insert(key.into(), value.into()) } else { copy.remove(key) };
        }
        shown.next += 1;
        drop(shown);
        self.was_shown.notify_all();
        Ok(())
    }

    pub fn is_flush_due(&self) -> bool {
        lock(&self.shown).version.memtable.size() >= MEMTABLE_BYTES
    }

    /// Whether writers must wait for a flush or a compaction.
    pub fn is_crowded(&self) -> bool {
        let version = &lock(&self.shown).version;
        version.memtable.size() >= 2 * MEMTABLE_BYTES || version.runs >= MAX_RUNS
    }

    /// All that is written outlasts a power cut when this returns.
    pub fn flush(&self) -> Result<(), Error> {
        let flushing = self.tree.get_flush_lock();
        let last = {
            let (_sealing, Snapshot { version, next, .. }) = (self.sealing.write(), self.snapshot());
            if !version.memtable.is_empty() {
                let mut note = Pairs::default();
                note.put(&key![Table::Flushed], &(next - 1));
                insert(&version.memtable, next - 1, &note);
            }
            lock(&self.journal).iter_mut().for_each(|(journal, _)| journal.end_file());
            self.tree.rotate_memtable();
            self.publish();
            next - 1
        };
        self.tree.flush(&flushing, KEEP_NO_OLD_VERSION)?;
        self.publish();
        Ok(journal::delete(&self.folder.join(JOURNAL), |first| first <= last)?)
    }

    /// Takes one step, and says whether there was one to take.
    pub fn compact(&self) -> Result<bool, Error> {
        let before = self.tree.current_version().id();
        self.tree.compact(Arc::new(Leveled::default().with_l0_threshold(USUAL_RUNS)), KEEP_NO_OLD_VERSION)?;
        self.publish();
        Ok(self.tree.current_version().id() != before)
    }

    /// Frees the tables that have only earlier keys. Some of those stay.
    pub fn drop_before(&self, end: Key) -> Result<(), Error> {
        self.tree.drop_range(..end)?;
        self.publish();
        Ok(())
    }

    fn publish(&self) {
        let (_publishing, latest) = (lock(&self.publishing), Version::latest(&self.tree));
        // Freeing a memtable takes long, so not under the readers' lock.
        let _earlier = std::mem::replace(&mut lock(&self.shown).version, latest);
    }
}

fn config(folder: &Path) -> Config {
    Config::new(folder.join(TABLES), Default::default(), Default::default())
        .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
        .data_block_size_policy(BlockSizePolicy::all(BLOCK_BYTES))
        .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
        .index_block_partitioning_policy(PinningPolicy::new([false, false, true]))
        // Every look-up is a range, which no filter serves.
        .filter_policy(FilterPolicy::disabled())
}

/// The last entry of a key counts.
fn insert(memtable: &Memtable, number: u64, batch: &Pairs) {
    let mut entries = Vec::from_iter(batch.entries());
    // Neighbours find their way through the memtable in the processor's cache.
    entries.sort_by_key(|&(key, _)| key);
    for (key, value) in entries.chunk_by(|a, b| a.0 == b.0).map(|same| same[same.len() - 1]) {
        let kind = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
        memtable.insert(InternalValue::from_components(key, value.unwrap_or_default(), number, kind));
    }
}

/// The engine writes a checksum of its list of tables, and never checks it. Without that list it would begin an empty tree.
fn require_sound_manifest(tables: &Path) -> Result<(), Error> {
    let current = fs::read(tables.join("current"))?;
    let (version, checksum) = current.split_first_chunk().unwrap_or((&[0; 8], &[]));
    let manifest = fs::read(tables.join(format!("v{}", u64::from_le_bytes(*version))))?;
    if checksum.starts_with(&xxhash_rust::xxh3::xxh3_128(&manifest).to_le_bytes()) {
        return Ok(());
    }
    Err(Error::Corrupt("its list of tables differs from its checksum".into()))
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        let is_of_the_disk = error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error());
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData | ErrorKind::InvalidInput => {
                Self::Corrupt(error.to_string())
            }
            _ if is_of_the_disk => Self::Corrupt(error.to_string()),
            _ => Self::Database(error.to_string()),
        }
    }
}

impl From<lsm_tree::Error> for Error {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            lsm_tree::Error::ChecksumMismatch { .. } => Self::Corrupt("a block differs from its checksum".into()),
            other => Self::Corrupt(format!("a table is lost, or is not as it was written ({other:?})")),
        }
    }
}

//! A run: sorted keys that never change. In memory it is one block. In a file it is a tree of blocks, where each lists the last
//! keys, places and checksums of those below it. So a block counts only where it was written.

use super::Pairs;
use super::folder::damaged;
use super::keys::Key;
use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use quick_cache::sync::Cache;
use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

const CACHE_BYTES: u64 = 256 << 20;
/// Before it is compressed.
const BLOCK_BYTES: usize = 16 << 10;

/// Entries in the order of their keys. One without a value deletes its key.
#[derive(Default)]
pub(super) struct Block {
    pub pairs: Pairs,
    starts: Vec<usize>,
}

impl Block {
    pub fn of(pairs: Pairs) -> Self {
        Self { starts: pairs.starts().collect(), pairs }
    }

    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.starts.push(self.pairs.0.len());
        self.pairs.push(key, value);
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    #[inline]
    pub fn entry(&self, index: usize) -> (&[u8], Option<&[u8]>) {
        self.pairs.at(self.starts[index])
    }

    pub fn count_before(&self, key: &[u8]) -> usize {
        self.starts.partition_point(|&start| self.pairs.at(start).0 < key)
    }

    pub fn first_from(&self, key: &[u8]) -> Option<&[u8]> {
        self.starts.get(self.count_before(key)).map(|&start| self.pairs.at(start).0)
    }

    fn last(&self) -> &[u8] {
        self.entry(self.len() - 1).0
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Pointer {
    start: u64,
    length: u32,
    checksum: u32,
}

/// What the list of files has of a run.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Head {
    /// Of its file. In memory, of its last batch.
    pub number: u64,
    pub bytes: u64,
    pub first: Key,
    /// How many levels lie below the root.
    pub depth: usize,
    root: Pointer,
}

/// It is never empty.
pub(super) struct Run {
    pub head: Head,
    pub root: Arc<Block>,
    /// Whether a merge has begun with it.
    pub is_taken: AtomicBool,
}

impl Run {
    pub fn in_memory(number: u64, block: Block) -> Arc<Self> {
        let (bytes, first) = (block.pairs.0.len() as u64, block.entry(0).0.into());
        let head = Head { number, bytes, first, ..Head::default() };
        Arc::new(Self { head, root: Arc::new(block), is_taken: false.into() })
    }

    pub fn may_have(&self, keys: &Range<&[u8]>) -> bool {
        &self.head.first[..] < keys.end && self.root.last() >= keys.start
    }
}

#[derive(Clone)]
struct Bytes;

impl quick_cache::Weighter<(u64, u64), Arc<Block>> for Bytes {
    fn weight(&self, _: &(u64, u64), block: &Arc<Block>) -> u64 {
        (block.pairs.0.len() + size_of_val(&block.starts[..])) as u64
    }
}

/// The folder of the runs' files. None is kept open, so an index may have any number.
pub(super) struct Files {
    pub folder: PathBuf,
    cache: Cache<(u64, u64), Arc<Block>, Bytes>,
}

impl Files {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, cache: Cache::with_weighter(CACHE_BYTES as usize / BLOCK_BYTES, CACHE_BYTES, Bytes) }
    }

    pub fn path(&self, number: u64) -> PathBuf {
        self.folder.join(number.to_string())
    }

    pub fn open(&self, head: Head) -> Result<Arc<Run>, Error> {
        Ok(Arc::new(Run { root: self.read(head.number, head.root, false)?, head, is_taken: false.into() }))
    }

    /// Has the disk begin to read it. Reading is only slower if this fails.
    pub fn announce(&self, number: u64, Pointer { start, length, .. }: Pointer) {
        if !self.cache.contains_key(&(number, start))
            && let Ok(file) = File::open(self.path(number))
        {
            let _ = rustix::fs::fadvise(file, start, u64::from(length).try_into().ok(), rustix::fs::Advice::WillNeed);
        }
    }

    pub fn read(&self, number: u64, pointer: Pointer, caches: bool) -> Result<Arc<Block>, Error> {
        let read = || {
            let mut bytes = vec![0; pointer.length as usize];
            File::open(self.path(number))?.read_exact_at(&mut bytes, pointer.start)?;
            let sound = Some(bytes).filter(|it| crc32fast::hash(it) == pointer.checksum);
            let pairs = sound.and_then(|it| snap::raw::Decoder::new().decompress_vec(&it).ok());
            let differs = || io::Error::new(ErrorKind::InvalidData, "a block differs from its checksum");
            Ok(Arc::new(Block::of(Pairs(pairs.ok_or_else(differs)?))))
        };
        // Two may read one block at once. That is quicker than for one to wait until the other has had its turn at a core.
        let keep = |block: &Arc<Block>| caches.then(|| self.cache.insert((number, pointer.start), block.clone()));
        let block = self.cache.get(&(number, pointer.start)).map_or_else(|| read().inspect(|it| _ = keep(it)), Ok);
        block.map_err(|why| damaged(&self.path(number))(why))
    }

    /// It reads none of the file.
    pub fn require_present(&self, head: &Head) -> Result<(), Error> {
        let path = self.path(head.number);
        let whole =
            |it: std::fs::Metadata| (it.len() >= head.bytes).then_some(()).ok_or(ErrorKind::UnexpectedEof.into());
        path.metadata().and_then(whole).map_err(damaged(&path))
    }
}

pub(super) struct Writer {
    file: BufWriter<File>,
    pub head: Head,
    /// The open block of each, from the lowest up.
    levels: Vec<Block>,
    encoder: snap::raw::Encoder,
}

impl Writer {
    pub fn create(files: &Files, number: u64) -> io::Result<Self> {
        let file = BufWriter::with_capacity(1 << 20, File::create_new(files.path(number))?);
        let head = Head { number, ..Head::default() };
        Ok(Self { file, head, levels: Vec::new(), encoder: snap::raw::Encoder::new() })
    }

    /// Keys must ascend.
    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        if self.levels.is_empty() {
            self.head.first = key.into();
        }
        self.add_to(0, key, value)
    }

    /// It is synced. None if nothing was added.
    pub fn finish(mut self) -> io::Result<Option<Head>> {
        if self.levels.is_empty() {
            return Ok(None);
        }
        // The root stays in memory, so it holds no values.
        while self.head.depth == 0 || self.head.depth + 1 < self.levels.len() {
            self.close(self.head.depth)?;
            self.head.depth += 1;
        }
        let root = std::mem::take(&mut self.levels[self.head.depth]);
        self.head.root = self.write(&root)?;
        self.sync().map(|()| Some(self.head))
    }

    fn add_to(&mut self, level: usize, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        if level == self.levels.len() {
            self.levels.push(Block::default());
        } else if self.levels[level].pairs.0.len() >= BLOCK_BYTES {
            self.close(level)?;
        }
        self.levels[level].push(key, value);
        Ok(())
    }

    fn close(&mut self, level: usize) -> io::Result<()> {
        let mut block = std::mem::take(&mut self.levels[level]);
        let pointer = protocol::codec::encode(&self.write(&block)?);
        self.add_to(level + 1, block.last(), Some(&pointer))?;
        block.starts.clear();
        block.pairs.0.clear();
        self.levels[level] = block;
        Ok(())
    }

    fn write(&mut self, block: &Block) -> io::Result<Pointer> {
        let (bytes, start) = (self.encoder.compress_vec(&block.pairs.0).expect("no value has 4 GB"), self.head.bytes);
        self.file.write_all(&bytes)?;
        self.head.bytes += bytes.len() as u64;
        Ok(Pointer { start, length: bytes.len() as u32, checksum: crc32fast::hash(&bytes) })
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.flush().and_then(|()| self.file.get_ref().sync_data())
    }
}

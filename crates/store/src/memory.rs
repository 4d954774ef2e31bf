//! A disk in memory that is as unkind as [`Disk`] allows. Everything that it does follows from its seeds.

use crate::{Disk, DiskFile, PAGE_BYTES, Page, Write};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

const SECTOR_BYTES: usize = 512;

/// Clones are the same disk; [`copy`](Self::copy) makes another.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    names: BTreeMap<String, FileId>,
    synced_names: BTreeMap<String, FileId>,
    unsynced_names: Vec<NameChange>,
    files: BTreeMap<FileId, Contents>,
    files_made: FileId,
    changes: u64,
    pages_read: u64,
    changes_left: Option<u64>,
    free_bytes: Option<u64>,
    capacity_pages: Option<usize>,
    /// After how many changes in all it copies itself, and then that copy.
    copy_at: Option<u64>,
    copied: Option<Box<State>>,
}

type FileId = u64;
/// None is a page of zeros.
type Stored = Option<Arc<[u8; PAGE_BYTES]>>;

#[derive(Clone)]
struct NameChange {
    file: FileId,
    from: Option<String>,
    to: Option<String>,
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, FileId>) {
        if self.from.is_some() {
            names.retain(|_, file| *file != self.file);
        }
        names.extend(self.to.clone().map(|name| (name, self.file)));
    }
}

#[derive(Clone, Default)]
struct Contents {
    pages: Vec<Stored>,
    synced_length: usize,
    /// What each page that was written since the last sync held then.
    overwritten: BTreeMap<usize, Stored>,
}

impl Contents {
    fn lose_power(&mut self, rng: &mut Rng) {
        // Whole writes must sometimes survive or vanish, however many pages they have.
        let (harm_percent, tears) = (rng.choice([0, 10, 50, 100]).expect("there are choices"), rng.bool());
        self.harm(harm_percent, tears, rng);
    }

    fn harm(&mut self, harm_percent: u8, tears: bool, rng: &mut Rng) {
        for (at, old) in std::mem::take(&mut self.overwritten) {
            if rng.u8(..100) < harm_percent {
                self.pages[at] = if tears { Some(Arc::new(tear(&old, &self.pages[at], rng))) } else { old };
            }
        }
        if rng.u8(..100) < harm_percent {
            self.pages.truncate(rng.usize(self.synced_length..=self.pages.len()));
        }
        self.synced_length = self.pages.len();
    }
}

fn bytes_of(page: &Stored) -> [u8; PAGE_BYTES] {
    page.as_deref().copied().unwrap_or([0; PAGE_BYTES])
}

/// Each sector is old, new or garbage.
fn tear(old: &Stored, new: &Stored, rng: &mut Rng) -> [u8; PAGE_BYTES] {
    let (mut torn, new) = (bytes_of(old), bytes_of(new));
    for (sector, new) in torn.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)) {
        match rng.u8(..8) {
            0 => rng.fill(sector),
            1..4 => {}
            _ => sector.copy_from_slice(new),
        }
    }
    torn
}

impl MemoryDisk {
    /// Another disk with the same contents: a backup.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.state().clone())))
    }

    pub fn pages_read(&self) -> u64 {
        self.state().pages_read
    }

    /// How many writes, syncs and changes of names it has been asked for.
    pub fn changes(&self) -> u64 {
        self.state().changes
    }

    /// After this many more changes, every change fails and does nothing: to the disk, the process has died there.
    pub fn fail_after(&self, changes: u64) {
        self.state().changes_left = Some(changes);
    }

    /// Ends `fail_after`, and keeps what is not synced: the process was killed, and the machine stayed up.
    pub fn revive(&self) {
        self.state().changes_left = None;
    }

    /// Ends `fail_after`, and keeps, drops or tears each thing that is not synced. Drop all open files first.
    pub fn lose_power(&self, seed: u64) {
        self.state().lose_power(&mut Rng::with_seed(seed), Rng::bool, Contents::lose_power);
    }

    /// A power cut that drops all that is not synced.
    pub fn lose_unsynced(&self) {
        self.state().lose_power(
            &mut Rng::with_seed(0),
            |_| false,
            |contents, rng| {
                let synced_length = contents.synced_length;
                contents.harm(100, false, rng);
                contents.pages.truncate(synced_length);
                contents.synced_length = synced_length;
            },
        );
    }

    /// A power cut that tears every page that is not synced, and keeps every change of a name.
    pub fn tear_unsynced(&self, seed: u64) {
        self.state().lose_power(&mut Rng::with_seed(seed), |_| true, |contents, rng| contents.harm(100, true, rng));
    }

    /// Whether a power cut could change anything.
    pub fn has_unsynced(&self) -> bool {
        let state = self.state();
        !state.unsynced_names.is_empty() || state.files.values().any(|contents| !contents.overwritten.is_empty())
    }

    /// Makes it copy itself when it has had this many [`changes`](Self::changes) and is asked for one more. That
    /// reaches a moment in the middle of a call, such as between a write and its sync.
    pub fn copy_at(&self, changes: u64) {
        self.state().copy_at = Some(changes);
    }

    /// That copy, once it is made.
    pub fn take_copy(&self) -> Option<Self> {
        self.state().copied.take().map(|state| Self(Arc::new(Mutex::new(*state))))
    }

    /// Panics if the file has no such bit.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        let state = &mut *self.state();
        let byte = (bit / 8) as usize;
        let page = &mut state.files.get_mut(&state.names[name]).expect("named files exist").pages[byte / PAGE_BYTES];
        let mut bytes = bytes_of(page);
        bytes[byte % PAGE_BYTES] ^= 1 << (bit % 8);
        *page = Some(Arc::new(bytes));
    }

    /// Only what it reports: writes still succeed.
    pub fn set_free_bytes(&self, bytes: u64) {
        self.state().free_bytes = Some(bytes);
    }

    /// From now on, its files can grow only by as much as is removed.
    pub fn fill_up(&self) {
        let mut state = self.state();
        state.capacity_pages = Some(state.used_pages());
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("an earlier panic has ended the test")
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has failed"))?;
        }
        if state.copy_at == Some(state.changes) {
            state.copy_at = None;
            state.copied = Some(Box::new(state.clone()));
        }
        state.changes += 1;
        Ok(state)
    }
}

impl State {
    fn lose_power(&mut self, rng: &mut Rng, keeps_name: fn(&mut Rng) -> bool, harm: fn(&mut Contents, &mut Rng)) {
        for change in self.unsynced_names.drain(..).filter(|_| keeps_name(rng)) {
            change.apply(&mut self.synced_names);
        }
        self.names = self.synced_names.clone();
        self.forget_nameless_files();
        self.files.values_mut().for_each(|contents| harm(contents, rng));
        self.changes_left = None;
    }

    fn used_pages(&self) -> usize {
        self.names.values().map(|file| self.files[file].pages.len()).sum()
    }

    fn free_pages(&self) -> Option<usize> {
        self.capacity_pages.map(|capacity| capacity.saturating_sub(self.used_pages()))
    }

    fn find(&self, name: &str) -> io::Result<FileId> {
        self.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    fn contents(&mut self, file: FileId) -> io::Result<&mut Contents> {
        self.files.get_mut(&file).ok_or(io::ErrorKind::NotFound.into())
    }

    fn change_name(&mut self, file: FileId, from: Option<&str>, to: Option<&str>) {
        let change = NameChange { file, from: from.map(Into::into), to: to.map(Into::into) };
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    fn forget_nameless_files(&mut self) {
        self.files.retain(|file, _| self.names.values().any(|named| named == file));
    }
}

impl Disk for MemoryDisk {
    type File = MemoryFile;

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<MemoryFile> {
        let mut state = self.change()?;
        let id = state.files_made;
        state.files_made += 1;
        state.files.insert(id, Contents::default());
        state.change_name(id, None, Some(name));
        Ok(MemoryFile { disk: self.clone(), id })
    }

    fn open(&self, name: &str) -> io::Result<MemoryFile> {
        Ok(MemoryFile { disk: self.clone(), id: self.state().find(name)? })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        state.find(from).map(|file| state.change_name(file, Some(from), Some(to)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.change()?;
        state.find(name).map(|file| state.change_name(file, Some(name), None))
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.change()?;
        state.synced_names = state.names.clone();
        state.unsynced_names.clear();
        state.forget_nameless_files();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let state = self.state();
        Ok(state.free_bytes.or(state.free_pages().map(|pages| (pages * PAGE_BYTES) as u64)).unwrap_or(u64::MAX))
    }
}

pub struct MemoryFile {
    disk: MemoryDisk,
    id: FileId,
}

impl DiskFile for MemoryFile {
    fn pages(&self) -> io::Result<u64> {
        Ok(self.disk.state().contents(self.id)?.pages.len() as u64)
    }

    fn read(&self, at: u64, pages: &mut [Page]) -> io::Result<()> {
        let mut state = self.disk.state();
        state.pages_read += pages.len() as u64;
        let stored = state.contents(self.id)?.pages.get(at as usize..at as usize + pages.len());
        for (page, stored) in pages.iter_mut().zip(stored.ok_or(io::ErrorKind::UnexpectedEof)?) {
            page.0 = bytes_of(stored);
        }
        Ok(())
    }

    fn write(&self, at: u64, pages: &[Page]) -> io::Result<()> {
        let mut state = self.disk.change()?;
        let (free, contents) = (state.free_pages(), state.contents(self.id)?);
        if free.is_some_and(|free| at as usize + pages.len() > contents.pages.len() + free) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        contents.pages.resize(contents.pages.len().max(at as usize + pages.len()), None);
        for (at, page) in (at as usize..).zip(pages) {
            let new = (page.0 != Page::ZERO.0).then(|| Arc::new(page.0));
            let old = std::mem::replace(&mut contents.pages[at], new);
            contents.overwritten.entry(at).or_insert(old);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.change()?;
        let contents = state.contents(self.id)?;
        contents.overwritten.clear();
        contents.synced_length = contents.pages.len();
        Ok(())
    }

    /// From one call to the next, any write may come first, and either sync.
    fn write_both_synced(mut writes: [Write<Self>; 2], note: Option<Write<Self>>) -> io::Result<()> {
        let mut order = Rng::with_seed(writes[0].file.disk.changes());
        let mut all = Vec::from_iter(writes.iter().chain(&note));
        order.shuffle(&mut all);
        all.into_iter().try_for_each(Write::unsynced)?;
        order.shuffle(&mut writes);
        writes.iter().try_for_each(|write| write.file.sync())
    }
}

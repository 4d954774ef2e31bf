//! Appends to the record. An entry is appended, then synced, then sealed, and then stored.
//!
//! A write that fails is repeated with the same bytes at the same place. So what a reader has seen never changes.

use super::files::*;
use super::frame::{Draft, Frame, Head, Kind, compress};
use super::moving::Moving;
use super::{Entry, Record, STORE_FILE, Tip, Tips};
use crate::locked::Locked;
use crate::{Error, calendar, lock};
use chain::Chain;
use protocol::{Genesis, Height, NetworkId, ShardId, codec};
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A segment is sealed once it has so many.
pub(crate) const SEGMENT_BYTES: u64 = 64 << 20;

pub struct Writer {
    record: Record,
    folder: PathBuf,
    appended: Mutex<Appended>,
    open: Mutex<Open>,
    synced: Mutex<Tips>,
    pub(super) moving: Mutex<Moving>,
    _lock: Locked,
}

struct Appended {
    drafts: Vec<Draft>,
    bytes: usize,
    tips: Tips,
}

struct Open {
    file: File,
    number: u64,
    /// Of what is synced.
    len: u64,
    /// What comes after that, and the tips at its end.
    batch: Vec<u8>,
    tips: Tips,
    has_entries: bool,
    /// The checksum of its seal, once that is among those bytes.
    seal: Option<u32>,
}

impl Writer {
    /// None while another has the folder. The folder remembers a `store`. If the folder is lost, it goes on from the store.
    pub fn open(folder: &Path, store: Option<&str>, network: NetworkId) -> Result<Option<Self>, Error> {
        Self::open_after(folder, store, network, |_| Ok(()))
    }

    /// The same for a record that may be a copy from while old history was deleted. `limit` is that of `--delete-after`.
    pub fn open_copy_too(
        folder: &Path,
        store: Option<&str>,
        genesis: &Genesis,
        limit: Option<Duration>,
    ) -> Result<Option<Self>, Error> {
        Self::open_after(folder, store, genesis.network, |record| record.begin_copy(genesis, limit))
    }

    fn open_after(
        folder: &Path,
        store: Option<&str>,
        network: NetworkId,
        prepare: impl FnOnce(&Record) -> Result<(), Error>,
    ) -> Result<Option<Self>, Error> {
        let guard =
            make_folder(folder).and_then(|()| create(&folder.join("lock"))).map(Locked).map_err(failure(folder))?;
        match guard.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked.map_err(io::Error::from).map_err(failure(folder))?,
        }
        if_there(fs::remove_dir_all(folder.join(UNFINISHED))).map_err(failure(folder))?;
        let record = Record::with_store(folder, store, network)?;
        record.store.iter().try_for_each(|store| store.require_apart(Path::new(""), folder))?;
        require_files_in_new_store(&record, folder)?;
        prepare(&record)?;
        let behind_damage = record.keep_what_is_cut()?;
        let open = Open::recover(&record, folder)?;
        let writer = Self {
            appended: Appended { drafts: Vec::new(), bytes: 0, tips: open.tips.clone() }.into(),
            synced: open.tips.clone().into(),
            open: open.into(),
            moving: Mutex::default(),
            folder: folder.into(),
            record,
            _lock: guard,
        };
        writer.append_again(behind_damage)?;
        // On a full disk this is tried again as files leave.
        writer.remember_store().ok();
        Ok(Some(writer))
    }

    pub(super) fn remember_store(&self) -> Result<(), Error> {
        match self.record.store() {
            Some(address) if read_note(&self.folder, STORE_FILE)?.trim() != address => {
                self.write_note(STORE_FILE, &format!("{address}\n"))
            }
            _ => Ok(()),
        }
    }

    /// All segments before it are sealed.
    pub(super) fn open_number(&self) -> u64 {
        lock(&self.open).number
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub(crate) fn write_note(&self, name: &str, text: &str) -> Result<(), Error> {
        self.record.add(name, |file| file.write_all(text.as_bytes()))
    }

    /// With all that is appended. None if the record has nothing of the shard.
    pub fn tip(&self, shard: ShardId) -> Option<Tip> {
        lock(&self.appended).tips.get(&shard).cloned()
    }

    pub fn synced(&self) -> Tips {
        lock(&self.synced).clone()
    }

    pub fn synced_height(&self, shard: ShardId) -> Option<Height> {
        lock(&self.synced).get(&shard).map(|tip| tip.id.height)
    }

    /// Of entries that wait for a sync.
    pub fn unsynced_bytes(&self) -> usize {
        lock(&self.appended).bytes
    }

    /// One thread at a time appends to a shard. The snapshot of a base or a gap must be kept first.
    pub fn append(&self, shard: ShardId, entry: &Entry) {
        let (tip, payload) = (entry.leads_to(self.tip(shard).as_ref()), compress(&codec::encode(entry)));
        let mut appended = lock(&self.appended);
        appended.bytes += payload.len();
        let (height, clock) = (tip.id.height, calendar::now());
        appended.drafts.push(Draft { kind: Kind::Entry, shard, height, clock, payload });
        appended.tips.insert(shard, tip);
    }

    /// Appends an [`Entry::Base`] at this state.
    pub fn begin(&self, chain: &Chain) -> Result<(), Error> {
        self.record.keep_snapshot(chain).map(|()| self.append(chain.shard(), &Entry::Base(Tip::of(chain))))
    }

    /// Puts all that is appended on the disk, and returns the size of the open segment. After an error, call it again.
    pub fn sync(&self) -> Result<u64, Error> {
        let mut open = lock(&self.open);
        self.finish(&mut open)?;
        let drafts = {
            let mut appended = lock(&self.appended);
            open.tips.clone_from(&appended.tips);
            appended.bytes = 0;
            std::mem::take(&mut appended.drafts)
        };
        open.has_entries |= !drafts.is_empty();
        drafts.iter().for_each(|draft| _ = open.push(draft));
        self.finish(&mut open).map(|()| open.len)
    }

    /// Syncs, and begins a new segment, unless this one is empty. After an error, call either again.
    pub fn seal(&self) -> Result<(), Error> {
        self.sync()?;
        let mut open = lock(&self.open);
        if open.has_entries && open.seal.is_none() {
            open.seal = Some(open.push(&Draft::plain(Kind::Seal, calendar::now(), Vec::new())));
        }
        self.finish(&mut open)
    }

    fn finish(&self, open: &mut Open) -> Result<(), Error> {
        let path = self.folder.join(open_name(open.number));
        if !open.batch.is_empty() {
            // All of it again: after a sync that has failed, the kernel may take the pages for clean.
            open.file
                .write_all_at(&open.batch, open.len)
                .and_then(|()| open.file.sync_data())
                .map_err(failure(&path))?;
            open.len += std::mem::take(&mut open.batch).len() as u64;
            lock(&self.synced).clone_from(&open.tips);
        }
        let Some(previous) = open.seal else { return Ok(()) };
        let sealed = self.folder.join(segment_name(open.number));
        let head = Head { network: self.record.network, previous, tips: open.tips.clone() };
        let next = if sealed.exists() {
            let next = Open::begin(&self.folder, open.number + 1, head)?;
            sync_parent(&sealed).map(|()| next).map_err(failure(&sealed))?
        } else {
            let frames = Frames::local(path.clone(), open.number)?;
            frames.ok_or_else(|| self.record.missing(&open_name(open.number)))?.scan(|_| Ok(()))?;
            let next = Open::begin(&self.folder, open.number + 1, head)?;
            move_into_place(&path, &sealed).map(|()| next).map_err(failure(&sealed))?
        };
        *open = next;
        Ok(())
    }

    /// Moves all that is sealed to the store at once, if there is one. Returns the tips up to which the record is there.
    pub fn store(&self) -> Result<Tips, Error> {
        loop {
            let moved = self.move_files(Duration::ZERO, Instant::now(), &[])?;
            moved.damaged.into_iter().map(|(_, why)| why).chain(moved.refusal).next().map_or(Ok(()), Err)?;
            if !moved.has_more {
                let head = self.record.head(moved.unstored)?;
                return Ok(head.ok_or_else(|| self.record.missing(&open_name(moved.unstored)))?.tips);
            }
        }
    }
}

/// A store takes the place of the one that the folder remembers only if it has the files that have left the folder.
fn require_files_in_new_store(record: &Record, folder: &Path) -> Result<(), Error> {
    let (old, open) = (read_note(folder, STORE_FILE)?, record.unsealed()?.first().copied());
    let Some((new, open)) = record.store().filter(|&it| !old.is_empty() && it != old.trim()).zip(open) else {
        return Ok(());
    };
    if record.goes_on_from_store(folder, record.first_local(open))? {
        return Ok(());
    }
    let old = old.trim();
    Err(Error::Setup(format!(
        "the record's files are in {old}, and {new} lacks them. To change the store, copy them first"
    )))
}

impl Open {
    fn begin(folder: &Path, number: u64, head: Head) -> Result<Self, Error> {
        let (path, mut bytes) = (folder.join(open_name(number)), Vec::new());
        // With no clock in it, each try writes the same.
        let len = Draft::plain(Kind::Head, Default::default(), head.payload()).append_to(&mut bytes, number, 0).end();
        let write = |file: File| {
            file.write_all_at(&bytes, 0).and_then(|()| file.set_len(len))?;
            file.sync_all().and_then(|()| sync_parent(&path)).map(|()| file)
        };
        let file = create(&path).and_then(write).map_err(failure(&path))?;
        Ok(Self { file, number, len, batch: Vec::new(), tips: head.tips, has_entries: false, seal: None })
    }

    /// The open segment up to its first frame that is not whole. Validators still have the blocks after that.
    fn recover(record: &Record, folder: &Path) -> Result<Self, Error> {
        let unsealed = record.unsealed()?;
        for name in record.list_local("")? {
            if number_in(&name, ".open").is_some_and(|number| !unsealed.contains(&number)) {
                fs::remove_file(folder.join(name)).map_err(failure(folder))?;
            }
        }
        let frames = unsealed.first().map_or(Ok(None), |&it| record.local_frames(&open_name(it), it))?;
        let Some((frames, first)) =
            frames.map(|it| Ok::<_, Error>(it.at(0)?.map(|first| (it, first)))).transpose()?.flatten()
        else {
            return Self::after_last_sealed(record, folder);
        };
        let (number, mut tips) = (first.position.segment, record.head_in(&first)?.tips);
        if record.store.is_none() && number > 0 && !folder.join(segment_name(number - 1)).exists() {
            let why = format!(
                "it is missing. If the folder is a copy from before it was sealed, delete {}",
                open_name(number)
            );
            return Err(Error::File { path: folder.join(segment_name(number - 1)), why });
        }
        let (mut len, mut has_entries, mut seal) = (first.position.end(), false, None);
        while let Some(frame) = frames.at(len)? {
            note(record, &mut tips, &frame)?;
            (len, has_entries) = (frame.position.end(), true);
            seal = (frame.kind == Kind::Seal).then_some(frame.position.check);
        }
        let path = folder.join(open_name(number));
        // A start with a wrong store leaves such a record, which must not hide the right store's.
        if number == 0 && !has_entries {
            fs::remove_file(&path).map_err(failure(&path))?;
            return Self::after_last_sealed(record, folder);
        }
        let cut = |file: File| file.set_len(len).and_then(|()| file.sync_all()).map(|()| file);
        let file = create(&path).and_then(cut).map_err(failure(&path))?;
        Ok(Self { file, number, len, batch: Vec::new(), tips, has_entries, seal })
    }

    fn after_last_sealed(record: &Record, folder: &Path) -> Result<Self, Error> {
        let mut head = Head { network: record.network, previous: 0, tips: Tips::new() };
        // A store's listing may lack its newest files.
        let mut next = record.sealed()?.map_or(0, |all| all.end() + 1);
        while record.frames(&segment_name(next), next)?.is_some() {
            record.store.iter().try_for_each(|store| store.require_answering())?;
            next += 1;
        }
        if let Some(last) = next.checked_sub(1) {
            let end = || record.end_of(last).map(|(seal, tips)| (seal.check, tips));
            (head.previous, head.tips) = record.judge(&segment_name(last), end)??;
        }
        Self::begin(folder, next, head)
    }

    /// Returns its checksum.
    fn push(&mut self, draft: &Draft) -> u32 {
        draft.append_to(&mut self.batch, self.number, self.len).check
    }
}

pub(super) fn note(record: &Record, tips: &mut Tips, frame: &Frame) -> Result<(), Error> {
    match frame.kind {
        Kind::Head => *tips = record.head_in(frame)?.tips,
        Kind::Entry => drop(tips.insert(frame.shard, frame.entry()?.leads_to(tips.get(&frame.shard)))),
        Kind::Part | Kind::Seal => {}
    }
    Ok(())
}

fn create(path: &Path) -> io::Result<File> {
    File::options().create(true).write(true).truncate(false).mode(0o600).open(path)
}

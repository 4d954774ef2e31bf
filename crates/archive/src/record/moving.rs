//! Takes finished files from the folder to the store. No answer of the store is believed: a file leaves the folder only
//! once it has been read back from there, a while after it was put.

use super::files::*;
use super::snapshots::block_in;
use super::store::{IN_USE, Store};
use super::{Need, Writer};
use crate::{Error, lock};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

/// Of snapshots, and of segments. So a long queue frees the disk as it goes.
const PUTS_IN_A_TURN: usize = 100;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Moving {
    is_store_ours: bool,
    /// By name.
    files: BTreeMap<String, Move>,
}

#[derive(Clone, Copy)]
struct Move {
    due_at: Instant,
    /// Which file the store was found to have, or has taken.
    kept: Option<Kept>,
    /// The store's word that it has taken the file is worth nothing after this.
    has_failed: bool,
    /// It is a hole, and nothing that the store is late with.
    is_damaged: bool,
}

#[derive(Default)]
pub(super) struct Moved {
    /// The first segment that the store has not taken.
    pub unstored: u64,
    pub has_more: bool,
    /// The names of files that stay in the folder since they are damaged there.
    pub damaged: Vec<(String, Error)>,
    /// Of a file that the store has not taken, although it answers.
    pub refusal: Option<Error>,
}

impl Writer {
    /// One turn. A file stays in the folder for `linger` after it was put, and is put again if the store has lost it by then.
    /// The store need not have the `accepted` holes.
    pub(super) fn move_files(&self, linger: Duration, now: Instant, accepted: &[Need]) -> Result<Moved, Error> {
        let (record, mut moving, open) = (self.record(), lock(&self.moving), self.open_number());
        let mut moved = Moved { unstored: open, ..Moved::default() };
        let Some(store) = &record.store else { return Ok(moved) };
        if !moving.is_store_ours {
            self.require_store_to_be_ours(store, open, accepted)?;
            moving.is_store_ours = true;
        }
        // A full disk has room for it only once a file has left.
        self.remember_store().ok();
        let below = |parent| -> Result<Vec<String>, Error> {
            let folders = record.list_local(parent)?.into_iter().filter(|it| number_in(it, "").is_some());
            Ok(folders.map(|it| record.list_local(&it)).collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
        };
        // The segments before `open` need none but these, so they go first.
        let mut others = Vec::from_iter(below(SNAPSHOTS)?.into_iter().filter(|it| block_in(it).is_some()));
        others.extend(record.list_local(OTHERS)?);
        let is_sealed = |name: &String| number_in(name, ".segment").is_some_and(|it| it < open);
        let segments = Vec::from_iter(below(SEGMENTS)?.into_iter().filter(is_sealed));
        moving.files.retain(|name, _| record.is_local(name));
        for names in [&others, &segments] {
            let mut puts = 0;
            for name in names {
                let new = Move { due_at: now, kept: None, has_failed: false, is_damaged: false };
                let state = moving.files.entry(name.clone()).or_insert(new);
                puts += usize::from(state.kept.is_none() && state.due_at <= now);
                if puts > PUTS_IN_A_TURN {
                    moved.has_more = true;
                    break;
                }
                let Err(why) = self.advance(store, name, state, linger, now) else { continue };
                let is_damaged = matches!(why, Error::File { .. });
                *state = Move { due_at: now + RETRY_PAUSE, kept: None, has_failed: true, is_damaged };
                match why {
                    // Old history has been deleted meanwhile.
                    _ if !record.is_local(name) => {}
                    Error::File { .. } => moved.damaged.push((name.clone(), why)),
                    Error::Storage(_) if store.require_answering().is_ok() => moved.refusal = Some(why),
                    _ => return Err(why),
                }
            }
        }
        let is_taken = |name: &str| {
            moving.files.get(name).is_some_and(|it| if it.kept.is_some() { !it.has_failed } else { it.is_damaged })
        };
        let waiting = segments.iter().find(|name| !is_taken(name) && record.is_local(name));
        moved.unstored = waiting.and_then(|name| number_in(name, ".segment")).unwrap_or(open);
        Ok(moved)
    }

    fn advance(
        &self,
        store: &Store,
        name: &str,
        state: &mut Move,
        linger: Duration,
        now: Instant,
    ) -> Result<(), Error> {
        let path = self.folder().join(name);
        if state.kept.is_none() && state.due_at <= now {
            (state.kept, state.due_at) = (Some(self.put(store, name, &path)?), now + linger);
        }
        let is_there = match state.kept.filter(|_| state.due_at <= now) {
            None => return Ok(()),
            Some(Kept::Ours) => store.holds(name, open(&path)?)?,
            Some(Kept::Theirs) => self.put(store, name, &path)? == Kept::Theirs,
        };
        if !is_there {
            let place = self.record().path_of(name);
            return Err(Error::Storage(format!("{} is not as it was put there, and is put again", place.display())));
        }
        remove(store, name, &path)?;
        if name.starts_with(SEGMENTS) && store.is_in_use() == Ok(false) {
            // On a full disk the next one tries again.
            self.write_note(IN_USE, &format!("{}\n", store.address())).ok();
        }
        Ok(())
    }

    fn put(&self, store: &Store, name: &str, path: &Path) -> Result<Kept, Error> {
        store.require_mounted()?;
        let (segment, place) = (number_in(name, ".segment"), self.record().path_of(name));
        let Some(number) = segment.or(block_in(name).map(|(id, _)| id.height.0)) else {
            // Nothing tells which of two such files is right, so none is replaced.
            return store.upload(name, open(path)?, false).map(|_| Kept::Ours);
        };
        let frames = Frames::local(path.into(), number)?.ok_or_else(|| self.record().missing(name))?;
        let ours = frames.seal().map_err(|why| frames.error(why_of(why)));
        if ours.is_ok() {
            let is_new = match segment {
                Some(_) => store.create(name, fs::read(path).map_err(failure(path))?.into())?,
                None => store.upload(name, open(path)?, false)?,
            };
            if is_new || store.holds(name, open(path)?)? {
                return Ok(Kept::Ours);
            }
        }
        let Some(bytes) = store.get(name, None)? else {
            return ours.and(Err(Error::Storage(format!("{} cannot be put there, nor read", place.display()))));
        };
        let theirs = Frames::fetched(bytes.clone(), place.clone(), number).seal().ok();
        match (ours, theirs) {
            (Err(why), None) => return Err(why),
            (Err(_), Some(_)) => return Ok(Kept::Theirs),
            // Its name stands for its state.
            (Ok(_), Some(_)) if segment.is_none() => return Ok(Kept::Theirs),
            (Ok(ours), Some(theirs)) if ours.is_mended && !theirs.is_mended => return Ok(Kept::Theirs),
            (Ok(ours), Some(theirs)) if !ours.is_mended && ours.check != theirs.check => {
                return Err(self.not_ours(number));
            }
            _ => {}
        }
        // Those bytes may have been a proxy's page, in front of a file that is whole.
        store.require_answering()?;
        if store.get(name, None)? != Some(bytes) {
            return Err(Error::Storage(format!("{} reads differently each time", place.display())));
        }
        store.upload(name, open(path)?, true).map(|_| Kept::Ours)
    }

    /// It must be another place than the folder, and go on where the folder's segments begin.
    fn require_store_to_be_ours(&self, store: &Store, open: u64, accepted: &[Need]) -> Result<(), Error> {
        let record = self.record();
        store.require_answering()?;
        store.make_private()?;
        // A bucket that is mounted, or a folder that is mounted twice, has two devices.
        let probe = tempfile::NamedTempFile::with_prefix_in("probe-", self.folder()).map_err(failure(self.folder()))?;
        if store.get(&probe.path().file_name().unwrap_or_default().to_string_lossy(), None)?.is_some() {
            return Err(store.require_answering().err().unwrap_or_else(|| store.is_the_folder(self.folder())));
        }
        let first = record.first_local(open);
        let follows_gap = first.checked_sub(1).is_some_and(|it| accepted.contains(&Need::Segment(it)));
        if !record.goes_on_from_store(self.folder(), first)? && !follows_gap && store.list(SEGMENTS)?.is_empty() {
            return Err(Error::Storage(format!("{} has none of the record's segments", store.address())));
        }
        let name = segment_name(first);
        let theirs = store.get(&name, None)?.map(|it| Frames::fetched(it, record.path_of(&name), first).seal());
        let ours = record.local_frames(&name, first).ok().flatten().map(|it| it.seal());
        match (ours, theirs) {
            (Some(Ok(ours)), Some(Ok(theirs))) if !ours.is_mended && ours.check != theirs.check => {
                Err(self.not_ours(first))
            }
            _ => Ok(()),
        }
    }

    fn not_ours(&self, number: u64) -> Error {
        self.record().not_written_from(self.folder(), number)
    }
}

/// Which of two files of one name stands.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kept {
    Ours,
    /// The store's, which has been read and is whole.
    Theirs,
}

impl super::Record {
    /// The first of the segments before `open` that are all in the folder.
    pub(super) fn first_local(&self, open: u64) -> u64 {
        (0..open).rev().take_while(|&it| self.is_local(&segment_name(it))).last().unwrap_or(open)
    }

    /// Whether the store has the segment before `first`, if the record has any. It fails if that is another record's.
    pub(super) fn goes_on_from_store(&self, folder: &Path, first: u64) -> Result<bool, Error> {
        let Some((before, store)) = first.checked_sub(1).zip(self.store.as_ref()) else { return Ok(true) };
        let name = segment_name(before);
        let Some(bytes) = store.get(&name, None)? else { return Ok(self.is_deleted(&name)) };
        let seal = Frames::fetched(bytes, self.path_of(&name), before).seal();
        match (seal, self.head(first)) {
            (Ok(seal), Ok(Some(head))) if head.previous != seal.check && !seal.is_mended && !self.is_mended(first) => {
                Err(self.not_written_from(folder, before))
            }
            _ => store.require_answering().map(|()| true),
        }
    }

    fn not_written_from(&self, folder: &Path, number: u64) -> Error {
        Error::Setup(format!(
            "{} was not written from {}. Two archives need two stores. If the store is this archive's, and that folder \
             is an old copy, delete the folder and start again",
            self.path_of(&segment_name(number)).display(),
            folder.display()
        ))
    }
}

fn remove(store: &Store, name: &str, path: &Path) -> Result<(), Error> {
    let (parent, folder) = (Path::new(name).parent(), path.parent());
    parent.zip(folder).map_or(Ok(()), |(parent, folder)| store.require_apart(parent, folder))?;
    fs::remove_file(path).map_err(failure(path))
}

fn open(path: &Path) -> Result<File, Error> {
    File::open(path).map_err(failure(path))
}

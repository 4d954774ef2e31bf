//! The record's files, by name. Each is in the folder until it is in the store, under the same name.

use super::Record;
use super::frame::{Frame, Head, Kind, PREFIX_BYTES, Position};
use crate::Error;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use tempfile::TempPath;

pub(super) const SEGMENTS: &str = "segments";
pub(super) const SNAPSHOTS: &str = "snapshots";
/// Bases, and the files that others have the record keep.
pub(super) const OTHERS: &str = "files";
/// Files are made here, and renamed once they are whole.
pub(super) const UNFINISHED: &str = "unfinished";
pub(super) const SEGMENTS_IN_A_FOLDER: u64 = 10_000;

pub(super) fn segment_name(number: u64) -> String {
    format!("{SEGMENTS}/{:06}/{number:010}.segment", number / SEGMENTS_IN_A_FOLDER)
}

pub(super) fn open_name(number: u64) -> String {
    format!("{number:010}.open")
}

pub(super) fn number_in(name: &str, suffix: &str) -> Option<u64> {
    name.rsplit('/').next()?.strip_suffix(suffix)?.parse().ok()
}

/// The frames of one file.
pub(super) struct Frames {
    content: Content,
    path: PathBuf,
    /// That of a segment, or a snapshot's height.
    pub number: u64,
    pub len: u64,
}

/// The last frame of a file that is whole.
#[derive(Clone, Copy)]
pub(super) struct Seal {
    pub check: u32,
    /// The segment was lost, and has been made again.
    pub is_mended: bool,
}

enum Content {
    Local(File),
    Fetched(Bytes),
}

impl Frames {
    pub fn local(path: PathBuf, number: u64) -> Result<Option<Self>, Error> {
        let Some(file) = if_there(File::open(&path)).map_err(failure(&path))? else { return Ok(None) };
        let len = file.metadata().map_err(failure(&path))?.len();
        Ok(Some(Self { content: Content::Local(file), path, number, len }))
    }

    pub fn fetched(bytes: Bytes, path: PathBuf, number: u64) -> Self {
        Self { len: bytes.len() as u64, content: Content::Fetched(bytes), path, number }
    }

    /// No power cut takes back what can be read after this.
    pub fn sync(&self) -> Result<(), Error> {
        let Content::Local(file) = &self.content else { return Ok(()) };
        file.sync_data().map_err(failure(&self.path))
    }

    pub fn read(&self, range: Range<u64>) -> Result<Option<Vec<u8>>, Error> {
        match &self.content {
            _ if range.end > self.len => Ok(None),
            Content::Fetched(bytes) => Ok(Some(bytes[range.start as usize..range.end as usize].to_vec())),
            Content::Local(file) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                file.read_exact_at(&mut bytes, range.start).map(|()| Some(bytes)).map_err(failure(&self.path))
            }
        }
    }

    pub fn position_at(&self, offset: u64) -> Result<Option<Position>, Error> {
        let prefix = self.read(offset..offset + PREFIX_BYTES as u64)?.and_then(|bytes| bytes.try_into().ok());
        Ok(prefix.map(|prefix| Position::of(prefix, self.number, offset)))
    }

    /// None unless a whole one begins there.
    pub fn at(&self, offset: u64) -> Result<Option<Frame>, Error> {
        let Some(position) = self.position_at(offset)? else { return Ok(None) };
        Ok(self.read(offset..position.end())?.and_then(|bytes| Frame::parse(position, bytes)))
    }

    /// The first whole entry that begins there or later. Its checksum covers its place, so nothing else passes for one.
    pub fn entry_from(&self, offset: u64) -> Result<Option<Frame>, Error> {
        if let Some(frame) = self.at(offset)? {
            return Ok(Some(frame).filter(|it| it.kind == Kind::Entry));
        }
        let rest = self.read(offset.min(self.len)..self.len)?.unwrap_or_default();
        let kinds = (offset..).zip(rest.into_iter().skip(PREFIX_BYTES));
        let mut starts = kinds.filter(|&(_, kind)| kind == Kind::Entry as u8);
        starts.find_map(|(start, _)| self.at(start).transpose()).transpose()
    }

    /// Shows `visit` each frame before the seal, and returns that. It fails unless the file is whole.
    pub fn scan(&self, mut visit: impl FnMut(Frame) -> Result<(), Error>) -> Result<Seal, Error> {
        let mut offset = 0;
        loop {
            let frame = self.at(offset)?.ok_or_else(|| self.damage_at(offset))?;
            if frame.kind == Kind::Seal {
                return Ok(Seal { check: frame.position.check, is_mended: frame.has_payload() });
            }
            offset = frame.position.end();
            visit(frame)?;
        }
    }

    pub fn seal(&self) -> Result<Seal, Error> {
        self.scan(|_| Ok(()))
    }

    pub fn require_to_follow(&self, head: &Head, seal: u32) -> Result<(), Error> {
        let why = "it does not follow the segment before it, so one is of another record";
        if head.previous == seal { Ok(()) } else { Err(self.error(why)) }
    }

    pub fn damage_at(&self, offset: u64) -> Error {
        self.error(format!("it is damaged or cut short at byte {offset}"))
    }

    pub fn error(&self, why: impl ToString) -> Error {
        Error::File { path: self.path.clone(), why: why.to_string() }
    }
}

impl Record {
    pub(super) fn local(&self, name: &str) -> Option<PathBuf> {
        self.folder.as_ref().map(|folder| folder.join(name))
    }

    pub(super) fn is_local(&self, name: &str) -> bool {
        self.local(name).is_some_and(|path| path.exists())
    }

    /// Whether it has yet to leave the folder for the store.
    pub(super) fn is_on_its_way(&self, name: &str) -> bool {
        self.store.is_some() && self.is_local(name)
    }

    /// For a message.
    pub(super) fn path_of(&self, name: &str) -> PathBuf {
        self.store().map(Path::new).or(self.folder.as_deref()).expect("it has one or the other").join(name)
    }

    /// Of one that [`Record::keep_file`] has kept.
    pub(crate) fn path_of_file(&self, name: &str) -> PathBuf {
        self.path_of(&format!("{OTHERS}/{name}"))
    }

    pub(super) fn missing(&self, name: &str) -> Error {
        Error::File { path: self.path_of(name), why: "it is missing".into() }
    }

    pub(super) fn local_frames(&self, name: &str, number: u64) -> Result<Option<Frames>, Error> {
        self.local(name).map_or(Ok(None), |path| Frames::local(path, number))
    }

    /// The folder is asked first, since a file leaves it only for the store.
    pub(super) fn frames(&self, name: &str, number: u64) -> Result<Option<Frames>, Error> {
        match (self.local_frames(name, number)?, &self.store) {
            (None, Some(store)) => Ok(store.get(name, None)?.map(|it| Frames::fetched(it, self.path_of(name), number))),
            (local, _) => Ok(local),
        }
    }

    /// Of a small file.
    pub(super) fn bytes_of(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        match (self.local(name).map_or(Ok(None), |path| read_if_there(&path))?, &self.store) {
            (None, Some(store)) => Ok(store.get(name, None)?.map(Vec::from)),
            (local, _) => Ok(local),
        }
    }

    /// Of a segment, open or sealed. It may be cut short.
    fn read_range(&self, number: u64, range: Range<u64>) -> Result<Option<Vec<u8>>, Error> {
        let name = segment_name(number);
        for name in [&name, &open_name(number), &name] {
            if let Some(frames) = self.local_frames(name, number)? {
                return Ok(Some(frames.read(range)?.unwrap_or_default()));
            }
        }
        self.store.as_ref().map_or(Ok(None), |store| Ok(store.get(&name, Some(range))?.map(Vec::from)))
    }

    /// One that a [`Reader`](super::Reader) has given before.
    pub fn frame_at(&self, position: Position) -> Result<Frame, Error> {
        let name = segment_name(position.segment);
        let bytes = self.read_range(position.segment, position.offset..position.end())?;
        Frame::parse(position, bytes.ok_or_else(|| self.missing(&name))?).ok_or_else(|| Error::File {
            path: self.path_of(&name),
            why: format!("it is damaged or cut short at byte {}", position.offset),
        })
    }

    /// None if there is no such segment.
    pub(super) fn head(&self, number: u64) -> Result<Option<Head>, Error> {
        let Some(prefix) = self.read_range(number, 0..PREFIX_BYTES as u64)? else { return Ok(None) };
        self.head_in(&self.frame_at(Position::of(prefix.try_into().unwrap_or_default(), number, 0))?).map(Some)
    }

    pub(super) fn head_in(&self, frame: &Frame) -> Result<Head, Error> {
        Some(frame.head()?).filter(|head| head.network == self.network).ok_or_else(|| {
            Error::Setup(format!("the record in {} is another network's. Name another", self.path_of("").display()))
        })
    }

    /// The names of the files and folders right below a folder's.
    pub(super) fn list(&self, parent: &str) -> Result<BTreeSet<String>, Error> {
        let mut names = self.list_local(parent)?;
        names.extend(self.store.as_ref().map_or(Ok(Vec::new()), |store| store.list(parent))?);
        Ok(names)
    }

    pub(super) fn list_local(&self, parent: &str) -> Result<BTreeSet<String>, Error> {
        let Some(path) = self.local(parent) else { return Ok(BTreeSet::new()) };
        let name = |it: io::Result<fs::DirEntry>| Ok(Path::new(parent).join(it?.file_name()).display().to_string());
        let names = fs::read_dir(&path).and_then(|entries| entries.map(name).collect());
        Ok(if_there(names).map_err(failure(&path))?.unwrap_or_default())
    }

    /// The numbers of the first and the last sealed segment.
    pub fn sealed(&self) -> Result<Option<RangeInclusive<u64>>, Error> {
        let folders = self.list(SEGMENTS)?;
        let numbers = |folder: &String| {
            let numbers = Vec::from_iter(self.list(folder)?.iter().filter_map(|name| number_in(name, ".segment")));
            Ok::<_, Error>(numbers.first().copied().zip(numbers.last().copied()))
        };
        let folders = || folders.iter().filter(|name| number_in(name, "").is_some());
        let first = folders().find_map(|it| numbers(it).transpose()).transpose()?;
        let last = folders().rev().find_map(|it| numbers(it).transpose()).transpose()?;
        Ok(first.zip(last).map(|(first, last)| first.0..=last.1))
    }

    /// Those of the folder's open segments that are not sealed too, as they may be in a copy. Lowest first.
    pub(super) fn unsealed(&self) -> Result<Vec<u64>, Error> {
        let is_sealed = |number: &u64| self.local(&segment_name(*number)).is_some_and(|path| path.exists());
        Ok(self.list_local("")?.iter().filter_map(|it| number_in(it, ".open")).filter(|it| !is_sealed(it)).collect())
    }

    /// Adds a file to the folder, whole or not at all. The keeper takes it to the store.
    pub(super) fn add(&self, name: &str, fill: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<(), Error> {
        let folder = self.folder.as_ref().expect("only its folder is written");
        let path = folder.join(name);
        write_unfinished(folder, fill).and_then(|file| move_into_place(&file, &path)).map_err(failure(&path))
    }

    /// Keeps a copy of a file, unless it has one of that name. The name has no `/`.
    pub fn keep_file(&self, name: &str, from: &Path) -> Result<(), Error> {
        let name = format!("{OTHERS}/{name}");
        if self.list(OTHERS)?.contains(&name) {
            return Ok(());
        }
        self.add(&name, |file| io::copy(&mut File::open(from)?, file).map(drop))
    }

    /// Copies out what [`Record::keep_file`] has kept, and says whether it had it.
    pub fn fetch_file(&self, name: &str, to: &Path) -> Result<bool, Error> {
        let name = format!("{OTHERS}/{name}");
        let local = self.local(&name).map_or(Ok(None), |path| if_there(File::open(&path)).map_err(failure(&path)))?;
        let copied = match (local, &self.store) {
            (Some(mut file), _) => File::create(to).and_then(|mut to| io::copy(&mut file, &mut to)).map(|_| true),
            (None, Some(store)) => Ok(store.download(&name, to.into())?),
            (None, None) => Ok(false),
        };
        copied.map_err(failure(to))
    }
}

/// A file that is synced, and goes unless it is moved into place.
pub(super) fn write_unfinished(
    folder: &Path,
    fill: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<TempPath> {
    make_folder(&folder.join(UNFINISHED))?;
    let mut file = tempfile::NamedTempFile::new_in(folder.join(UNFINISHED))?;
    fill(&mut file)?;
    file.as_file().sync_all().map(|()| file.into_temp_path())
}

/// What is the same under every name of a folder, and differs in a copy of it.
pub(crate) fn place(folder: &Path) -> Result<String, Error> {
    let found = folder.metadata().map_err(failure(folder))?;
    // Another machine may use the same inode. The device's number can change with a reboot.
    let born = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(format!("inode {}, made at {}", found.ino(), born.as_nanos()))
}

/// What is wrong with a file, without its name.
pub(crate) fn why_of(error: Error) -> String {
    match error {
        Error::File { why, .. } | Error::Storage(why) => why,
        other => other.to_string(),
    }
}

/// It shows every rider's travel, so it is its owner's alone.
pub(super) fn make_folder(path: &Path) -> io::Result<()> {
    if path.as_os_str().is_empty() || path.is_dir() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), make_folder)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_parent(path)
}

pub(super) fn move_into_place(from: &Path, to: &Path) -> io::Result<()> {
    to.parent().map_or(Ok(()), make_folder)?;
    fs::rename(from, to)?;
    sync_parent(to)
}

pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

/// A small file of the folder, which no store gets. One that is not there is empty.
pub(crate) fn read_note(folder: &Path, name: &str) -> Result<String, Error> {
    Ok(String::from_utf8_lossy(&read_if_there(&folder.join(name))?.unwrap_or_default()).into())
}

pub(super) fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    if_there(fs::read(path)).map_err(failure(path))
}

pub(super) fn if_there<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn failure(path: &Path) -> impl Fn(io::Error) -> Error {
    move |why| Error::Storage(format!("{}: {why}", path.display()))
}

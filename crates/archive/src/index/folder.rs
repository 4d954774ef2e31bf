//! The index's folder, and who may use it. A running archive has it alone, and answers on its socket. While none runs, any
//! number of readers open it themselves, and hold it for one question at a time.

use super::keys::FORMAT;
use super::tree::{JOURNAL, MANIFEST, TREE, Tree};
use crate::locked::Locked;
use crate::{Error, calendar};
use protocol::NetworkId;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// It is written last, and deleted first. Without it the index is made again.
const WHOLE: &str = "format";
/// The archive locks it first, which keeps new readers out while it waits for the others.
const WRITER: &str = "writer";
/// While it is there, the index is being made again, and no reader is let in: lists would lack what they had before.
const REBUILDING: &str = "rebuilding";
const SOCKET: &str = "socket";
/// Where history files lie, unless the operator names another folder.
pub(crate) const FILES: &str = "files";
/// A reader that looks for a writer holds its lock for a moment.
const WRITER_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Folder {
    pub path: PathBuf,
    handle: Locked,
    #[cfg_attr(not(feature = "fixtures"), expect(dead_code, reason = "it holds a lock"))]
    writer: Option<Locked>,
}

pub(super) fn failed(path: &Path) -> impl Fn(io::Error) -> Error {
    move |why| Error::Database(format!("{}: {why}", path.display()))
}

/// For the files that hold its rows. If one is lost, short or unreadable, the index is made again.
pub(super) fn damaged(path: &Path) -> impl Fn(io::Error) -> Error {
    use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    move |why| {
        let is_of_the_disk = why.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error());
        if is_of_the_disk || matches!(why.kind(), NotFound | UnexpectedEof | InvalidData | InvalidInput) {
            Error::Corrupt(format!("{}: {why}", path.display()))
        } else {
            failed(path)(why)
        }
    }
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|why| if why.kind() == ErrorKind::NotFound { Ok(()) } else { Err(why) })
}

impl Folder {
    /// With no lock.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.into(), handle: Locked(File::open(path)?), writer: None })
    }

    pub fn take_for_writing(path: &Path) -> Result<Self, Error> {
        // It shows every rider's travel.
        DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(failed(path))?;
        let writer =
            File::options().append(true).create(true).open(path.join(WRITER)).map(Locked).map_err(failed(path))?;
        let began = Instant::now();
        while let Err(why) = writer.try_lock() {
            match why {
                TryLockError::Error(why) => return Err(failed(path)(why)),
                _ if began.elapsed() < WRITER_PATIENCE => std::thread::sleep(Duration::from_millis(20)),
                _ => return Err(Error::Database(format!("another archive is writing to {}", path.display()))),
            }
        }
        let this = Self { writer: Some(writer), ..Self::open(path).map_err(failed(path))? };
        this.handle.lock().map_err(failed(path))?;
        fs::write(path.join(WRITER), calendar::now().0.to_string()).map_err(failed(path))?;
        Ok(this)
    }

    /// Says whether it could: an archive may have it.
    pub fn take_for_reading(&self) -> bool {
        let has_writer = File::open(self.path.join(WRITER)).is_ok_and(|it| Locked(it).try_lock_shared().is_err());
        !has_writer && self.handle.try_lock_shared().is_ok()
    }

    #[cfg(feature = "fixtures")]
    pub fn unlock(&self) {
        self.writer.iter().chain([&self.handle]).for_each(|lock| lock.unlock().expect("it is open"));
    }

    /// By way of the open folder, since a socket's path may have only 107 bytes.
    pub fn socket(&self) -> PathBuf {
        format!("/proc/self/fd/{}/{SOCKET}", self.handle.as_raw_fd()).into()
    }

    /// It differs after any write.
    pub fn stamp(&self) -> Vec<Vec<u8>> {
        let journal = self.path.join(JOURNAL).read_dir().into_iter().flatten().flatten();
        let bytes: u64 = journal.flat_map(|file| file.metadata()).map(|it| it.len()).sum();
        let files = [WRITER, WHOLE, MANIFEST].map(|name| fs::read(self.path.join(name)).unwrap_or_default());
        files.into_iter().chain([bytes.to_le_bytes().into()]).collect()
    }

    pub fn is_whole(&self) -> bool {
        self.path.join(WHOLE).exists()
    }

    pub fn require_rebuilt(&self) -> Result<(), Error> {
        let is_rebuilding = self.path.join(REBUILDING).exists();
        if is_rebuilding { Err(Error::rebuilding()) } else { Ok(()) }
    }

    pub fn set_rebuilding(&self, is_so: bool) -> Result<(), Error> {
        let path = self.path.join(REBUILDING);
        let set = if is_so { fs::write(&path, "") } else { unless_missing(fs::remove_file(&path)) };
        set.and_then(|()| self.handle.sync_all()).map_err(failed(&path))
    }

    pub(super) fn open_tree(&self, network: NetworkId, writes: bool) -> Result<Tree, Error> {
        let path = self.path.join(WHOLE);
        let file = File::open(&path).map_err(|why| match why.kind() {
            ErrorKind::NotFound => Error::Corrupt("it is not whole".into()),
            _ => failed(&path)(why),
        })?;
        let text = io::read_to_string(file).map_err(damaged(&path))?;
        match text.trim_end().split_once(" of network ").map(|(format, of)| (format, of.parse::<NetworkId>())) {
            Some((_, Ok(other))) if other != network => {
                Err(Error::Unfit(format!("it is the archive of network {other}, not of {network}")))
            }
            _ if text == description(network) => Tree::open(&self.path, writes),
            _ => Err(Error::Corrupt("it has another build's format".into())),
        }
    }

    /// Deletes all that it has, and begins an empty tree.
    pub(super) fn clear(&self) -> Result<Tree, Error> {
        self.give_up();
        self.handle.sync_all().map_err(failed(&self.path))?;
        for path in [TREE, JOURNAL, FILES].map(|name| self.path.join(name)) {
            unless_missing(fs::remove_dir_all(&path)).map_err(failed(&path))?;
        }
        Tree::create(&self.path)?;
        Tree::open(&self.path, true)
    }

    pub fn declare_whole(&self, network: NetworkId) -> Result<(), Error> {
        let path = self.path.join(WHOLE);
        fs::write(&path, description(network)).and_then(|()| File::open(&path)?.sync_all()).map_err(failed(&path))
    }

    /// No reader opens it after this, and the next writer makes it again. Whoever may not do so leaves that to the archive.
    pub fn give_up(&self) {
        let _ = fs::remove_file(self.path.join(WHOLE));
    }
}

fn description(network: NetworkId) -> String {
    format!("index {FORMAT} of network {network}\n")
}

//! R5: a note in the machine's memory of the last voting state that was synced. It outlives the process but not the
//! machine, and no copy of a folder or of a disk holds it. So within one boot it tells an old disk from the newest.

use crate::Error;
use consensus::VotingState;
use protocol::{Domain, Hash, PublicKey, codec};
use rustix::fs::{Mode, OFlags};
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use validator::Stored;

/// Names a folder in memory, in place of the two below.
pub const MEMORY_VARIABLE: &str = "RIDGELINE_BOOKMARKS";
/// systemd makes it for the validators' user.
const SERVICE_MEMORY: &str = "/run/ridgeline";
const SHARED_MEMORY: &str = "/dev/shm";
/// Two states, a count, and a checksum. The path of the validator's folder follows.
const NOTE_BYTES: usize = 32 + 32 + 8 + 32;
const ABANDONED_AFTER: Duration = Duration::from_secs(1800);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    Newest,
    /// A copy was put back, or the end of the log is gone.
    Old,
    /// The machine has rebooted, or the folder has been elsewhere.
    Unknown,
}

/// Where a log ends. Every write ends with the voting state.
#[derive(Clone, Copy, Debug)]
pub struct LogEnd {
    batches: u64,
    state: [u8; 32],
    is_recovering: bool,
    is_in_doubt: bool,
}

impl LogEnd {
    pub fn new(batches: u64, last_record: &[u8]) -> Self {
        let stored = codec::decode(last_record);
        let is = |so: fn(&VotingState) -> bool| matches!(&stored, Ok(Stored::Voting(voting)) if so(voting));
        Self {
            batches,
            state: Hash::of(Domain::Bookkeeping, last_record).0,
            is_recovering: is(|it| it.is_recovering() && !it.may_muster()),
            is_in_doubt: is(|it| it.is_in_doubt() && !it.is_recovering()),
        }
    }
}

/// The default is what a reboot leaves. It stands still while the validator is recovering, which signs nothing: so if
/// a copy was put back by mistake, the newest folder can take its place again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    /// They differ during a write: a crash leaves either on the disk, and nothing has been signed from the second.
    states: [[u8; 32]; 2],
    /// The most that any log of this key has had. R7: what is written in doubt does not count, or an old disk that has
    /// waited long enough would make the newest one pass for a copy.
    batches: u64,
}

impl Bookmark {
    pub fn judge(&mut self, found: LogEnd) -> Age {
        if self.states.contains(&found.state) {
            self.after_sync(found);
            Age::Newest
        } else if self.batches > 0 && found.batches <= self.batches {
            Age::Old
        } else {
            Age::Unknown
        }
    }

    pub fn before_write(&mut self, next: LogEnd) {
        if !next.is_recovering {
            self.states[1] = next.state;
        }
    }

    /// Before any signature of that state may leave.
    pub fn after_sync(&mut self, end: LogEnd) {
        if !end.is_recovering {
            let batches = match self.batches {
                0 if end.is_in_doubt => end.batches.saturating_sub(1),
                found if end.is_in_doubt => found,
                most => most.max(end.batches),
            };
            *self = Self { states: [end.state; 2], batches };
        }
    }
}

pub(crate) struct BookmarkFile {
    file: File,
    noted: Bookmark,
    /// In the checksum, so that a file which has outlived a reboot after all counts as missing.
    boot: Vec<u8>,
}

impl BookmarkFile {
    pub fn open(key: PublicKey, folder: &Path) -> Result<Self, Error> {
        let open = || {
            let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let mut file = File::from(rustix::fs::openat(shelf()?, key.to_string(), flags, Mode::RUSR | Mode::WUSR)?);
            require_private(&file, |it| it.is_file() && it.nlink() == 1)?;
            let mut bytes = Vec::new();
            file.by_ref().take(NOTE_BYTES as u64).read_to_end(&mut bytes)?;
            let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
            let mut opened = Self { file, noted: Bookmark::default(), boot };
            if let Ok((states, batches, _)) = codec::decode::<([[u8; 32]; 2], u64, Hash)>(&bytes) {
                opened.noted =
                    Some(Bookmark { states, batches }).filter(|&it| opened.note(it) == bytes).unwrap_or_default();
            }
            // This also takes the memory that all later writes need.
            let whole = [&opened.note(opened.noted), std::path::absolute(folder)?.as_os_str().as_bytes()].concat();
            opened.file.write_all_at(&whole, 0)?;
            opened.file.set_len(whole.len() as u64).map(|()| opened)
        };
        open().map_err(Error::file("keep a bookmark in", &bookmark_path(key)))
    }

    /// A validator can do without one. But one that is left standing would later vouch for the folder as it is now.
    pub fn open_or_remove(key: PublicKey, folder: &Path) -> Result<Option<Self>, Error> {
        Self::open(key, folder).map(Some).or_else(|why| {
            if !remove(&bookmark_path(key)) {
                return Err(Error::StaleBookmark(Box::new(why)));
            }
            tracing::warn!("{why}");
            Ok(None)
        })
    }

    pub fn change<T>(&mut self, change: impl FnOnce(&mut Bookmark) -> T) -> Result<T, store::Error> {
        let result = change(&mut self.noted);
        let failed = |cause| store::Error::Io { action: "write", file: "the bookmark".into(), cause };
        self.file.write_all_at(&self.note(self.noted), 0).map(|()| result).map_err(failed)
    }

    fn note(&self, Bookmark { states, batches }: Bookmark) -> Vec<u8> {
        codec::encode(&(states, batches, Hash::of(Domain::Bookkeeping, &(states, batches, &self.boot))))
    }
}

/// Where this user keeps the bookmark of that key.
pub fn bookmark_path(key: PublicKey) -> PathBuf {
    shelf_path().join(key.to_string())
}

/// Says whether no bookmark is left there. Another user's file or folder never passes for ours.
fn remove(path: &Path) -> bool {
    let is_ours = |found: &fs::Metadata| found.uid() == user();
    fs::remove_file(path).is_ok()
        || match fs::symlink_metadata(path) {
            Ok(found) => !(found.is_file() && is_ours(&found)),
            Err(why) if why.kind() == io::ErrorKind::NotFound => true,
            Err(_) => !fs::metadata(path.with_file_name("")).is_ok_and(|shelf| shelf.is_dir() && is_ours(&shelf)),
        }
}

fn user() -> u32 {
    rustix::process::geteuid().as_raw()
}

fn shelf_path() -> PathBuf {
    let is_service = || fs::metadata(SERVICE_MEMORY).is_ok_and(|it| it.uid() == user());
    let usual = || if is_service() { SERVICE_MEMORY } else { SHARED_MEMORY }.into();
    PathBuf::from(std::env::var_os(MEMORY_VARIABLE).unwrap_or_else(usual)).join(format!("ridgeline-{}", user()))
}

/// Anybody may have made something of that name first.
fn shelf() -> io::Result<File> {
    let path = shelf_path();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let shelf = File::from(rustix::fs::open(&path, flags, Mode::empty())?);
    require_private(&shelf, fs::Metadata::is_dir).map(|()| shelf)
}

fn require_private(file: &File, is_of_its_kind: impl Fn(&fs::Metadata) -> bool) -> io::Result<()> {
    let found = file.metadata()?;
    let is_private = found.uid() == user() && found.mode() & 0o077 == 0 && is_of_its_kind(&found);
    is_private.then_some(()).ok_or_else(|| io::Error::other("it or its folder is not this user's alone"))
}

/// Removes what deleted networks have left: bookmarks long unwritten, of which even the folder around the validator's is gone.
pub(crate) fn sweep() -> io::Result<()> {
    shelf()?;
    for entry in fs::read_dir(shelf_path())?.flatten() {
        let idle = entry.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok());
        if idle > Some(ABANDONED_AFTER)
            && let Ok(bytes) = fs::read(entry.path())
            && let Some(around) = Path::new(OsStr::from_bytes(bytes.get(NOTE_BYTES..).unwrap_or_default())).parent()
            && around.try_exists().is_ok_and(|exists| !exists)
        {
            let _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_ours_that_cannot_be_removed_is_not_taken_for_gone() {
        assert!(!remove(Path::new("/proc/self/status")));
        let shelf = tempfile::tempdir().unwrap();
        fs::write(shelf.path().join("key"), "").unwrap();
        assert!(["key/below", "key", "key", ""].iter().all(|name| remove(&shelf.path().join(name))));
    }

    #[test]
    fn the_newest_disk_can_take_the_place_of_one_that_has_written_more_in_doubt() {
        let end =
            |batches, state, is_in_doubt| LogEnd { batches, state: [state; 32], is_recovering: false, is_in_doubt };
        let mut bookmark = Bookmark::default();
        assert_eq!(bookmark.judge(end(100, 1, false)), Age::Unknown);
        (101..200).for_each(|batches| bookmark.after_sync(end(batches, 2, true)));
        assert_eq!(bookmark.judge(end(199, 2, true)), Age::Newest);
        assert_eq!(bookmark.judge(end(99, 3, false)), Age::Old);
        assert_eq!(bookmark.judge(end(101, 4, false)), Age::Unknown);
    }
}

//! The real disk: a folder that one process has to itself, read and written past the page cache.

use crate::disk::write_in_turn;
use crate::error::Doing;
use crate::ext4::{self, Device};
use crate::ring;
use crate::{Disk, DiskFile, END_FILES, Error, FileKind, PAGE_BYTES, Page, Write};
use std::fs::{self, File, OpenOptions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

const LOCK_FILE: &str = "lock";
/// [`Folder::is_locked`] holds the lock for an instant, and that must not turn a starting validator away.
const LOCK_ATTEMPTS: u32 = 20;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

/// The lock lasts until the last clone is dropped, or the process ends.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    _lock: Arc<Lock>,
}

/// Closing the file would not be enough: a child that another thread is starting holds a copy of it until it execs.
#[derive(Debug)]
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl Folder {
    /// Makes the folder if it is missing. Its parent must exist.
    pub fn lock(path: &Path) -> Result<Self, Error> {
        let name = path.display().to_string();
        // Its log holds riders' travel.
        match fs::DirBuilder::new().mode(0o700).create(path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            made => made.and_then(|()| File::open(path.join(".."))?.sync_all()).doing("make", &name)?,
        }
        let lock = File::options().append(true).create(true).open(path.join(LOCK_FILE)).doing("lock", &name)?;
        for _ in 0..LOCK_ATTEMPTS {
            match lock.try_lock() {
                Ok(()) => {
                    let folder = Self { path: path.to_owned(), _lock: Arc::new(Lock(lock)) };
                    return folder.await_stray_writes().doing("lock", &name).map(|()| folder);
                }
                Err(TryLockError::WouldBlock) => thread::sleep(LOCK_PAUSE),
                Err(TryLockError::Error(error)) => return Err(error).doing("lock", &name),
            }
        }
        Err(Error::InUse(path.to_owned()))
    }

    /// See [`FolderFile::pin`]. A file that cannot be opened is for the log to judge.
    fn await_stray_writes(&self) -> io::Result<()> {
        let is_log =
            |name: &String| FileKind::of(name) == Some(FileKind::Segment) || END_FILES.contains(&name.as_str());
        // NFS gives this lock only to a writer.
        let open = |name| File::options().write(true).open(self.path.join(name));
        let files = self.list()?.into_iter().filter(is_log).flat_map(open);
        files.map(Lock).try_for_each(|lock| lock.0.lock())
    }

    pub fn is_locked(path: &Path) -> bool {
        let lock = File::open(path.join(LOCK_FILE));
        lock.is_ok_and(|lock| matches!(Lock(lock).0.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> io::Result<FolderFile> {
        let file = options.read(true).write(true).open(self.path.join(name))?;
        // A file system that refuses direct I/O goes through the page cache, which is slower and as durable.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
        Ok(FolderFile { file, flush_group: OnceLock::new(), is_pinned: AtomicBool::new(false) })
    }
}

impl Disk for Folder {
    type File = FolderFile;

    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create(&self, name: &str) -> io::Result<FolderFile> {
        // The folder may be one that somebody else made, and that is open to all.
        self.open_with(name, File::options().create(true).truncate(true).mode(0o600))
    }

    fn open(&self, name: &str) -> io::Result<FolderFile> {
        self.open_with(name, &mut File::options())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.path)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }
}

#[derive(Debug)]
pub struct FolderFile {
    file: File,
    flush_group: OnceLock<Option<Device>>,
    is_pinned: AtomicBool,
}

impl FolderFile {
    /// A write in a ring may outlive its process, and so the folder's lock. But it keeps its file open, and with it this
    /// lock, for which the next owner of the folder waits.
    fn pin(&self) -> io::Result<()> {
        if self.is_pinned.swap(true, Relaxed) { Ok(()) } else { self.file.lock_shared() }
    }

    /// Whether a sync of this file also makes durable what has been overwritten in the other.
    fn syncs_for(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| *it.flush_group.get_or_init(|| ext4::flush_group(&it.file)));
        ours.is_some() && ours == theirs
    }
}

fn offset(page: u64) -> u64 {
    page * PAGE_BYTES as u64
}

impl DiskFile for FolderFile {
    fn pages(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len() / PAGE_BYTES as u64)
    }

    fn read(&self, at: u64, pages: &mut [Page]) -> io::Result<()> {
        self.file.read_exact_at(bytemuck::cast_slice_mut(pages), offset(at))
    }

    fn write(&self, at: u64, pages: &[Page]) -> io::Result<()> {
        self.file.write_all_at(bytemuck::cast_slice(pages), offset(at))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// One system call, and on a disk that can write through its cache, no flush.
    #[cfg(target_os = "linux")]
    fn write_synced(&self, at: u64, pages: &[Page]) -> io::Result<()> {
        use rustix::io::{Errno, ReadWriteFlags, pwritev2};
        let bytes = bytemuck::cast_slice(pages);
        match pwritev2(&self.file, &[io::IoSlice::new(bytes)], offset(at), ReadWriteFlags::DSYNC) {
            Ok(written) if written == bytes.len() => Ok(()),
            // Cut short, or not supported. Any other failure is final: a second sync could report a false success.
            Ok(_) | Err(Errno::INTR | Errno::NOSYS | Errno::OPNOTSUPP) => {
                self.write(at, pages).and_then(|()| self.sync())
            }
            Err(error) => Err(error.into()),
        }
    }

    fn reserve(&self, pages: u64) {
        ext4::reserve(&self.file, offset(pages));
    }

    /// One flush for both, where that is sound. Flushes are what logs that share a disk queue for.
    fn write_both_synced(writes: [Write<Self>; 2], note: Option<Write<Self>>) -> io::Result<()> {
        let [first, second] = &writes;
        if !first.file.syncs_for(second.file) {
            return write_in_turn(writes, note);
        }
        let all = Vec::from_iter(writes.iter().chain(&note));
        all.iter().try_for_each(|write| write.file.pin())?;
        let direct = all.iter().map(|it| (&it.file.file, offset(it.at), bytemuck::cast_slice(it.pages)));
        ring::write_all(&Vec::from_iter(direct))?;
        // Not `write_synced`, which may take its own pages through the cache and flush no others.
        first.file.sync()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lock_ends_with_the_folder_though_a_copy_of_its_file_lives_on() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::lock(dir.path()).unwrap();
        let _inherited = folder._lock.0.try_clone().unwrap();

        drop(folder);

        assert!(!Folder::is_locked(dir.path()));
    }

    #[test]
    fn a_new_owner_waits_for_a_write_that_has_outlived_the_last() {
        let dir = tempfile::tempdir().unwrap();
        let in_flight = Folder::lock(dir.path()).unwrap().create(END_FILES[1]).unwrap();
        in_flight.pin().unwrap();

        thread::scope(|scope| {
            let next = scope.spawn(|| Folder::lock(dir.path()).unwrap());
            thread::sleep(Duration::from_millis(100));
            assert!(!next.is_finished());
            drop(in_flight);
        });
    }

    #[test]
    fn to_reserve_keeps_what_a_file_holds_and_adds_only_zeros() {
        let dir = tempfile::tempdir().unwrap();
        let file = Folder::lock(dir.path()).unwrap().create("log").unwrap();
        file.write(0, &[Page([7; PAGE_BYTES]); 2]).unwrap();

        [8, 1].into_iter().for_each(|pages| file.reserve(pages));

        let mut pages = vec![Page([1; PAGE_BYTES]); file.pages().unwrap() as usize];
        file.read(0, &mut pages).unwrap();
        assert!([2, 8].contains(&pages.len()));
        assert!(pages.iter().enumerate().all(|(at, page)| page.0 == [if at < 2 { 7 } else { 0 }; PAGE_BYTES]));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn no_flush_is_shared_with_a_file_that_is_cached_or_on_another_device() {
        let dirs = [tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap()];
        let [here, there] = dirs.each_ref().map(|dir| Folder::lock(dir.path()).unwrap());
        let (log, cached) = (here.create("log").unwrap(), here.create("cached").unwrap());
        rustix::fs::fcntl_setfl(&cached.file, rustix::fs::OFlags::empty()).unwrap();

        assert!(!log.syncs_for(&cached) && !log.syncs_for(&there.create("elsewhere").unwrap()));
    }
}

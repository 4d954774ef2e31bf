//! Gives a large file's blocks back a few at a time. A file system that discards what is freed would otherwise hold up
//! every sync on its disk until the whole file is done. See `journal/decisions/removing-snapshots.md`.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;
use std::{io, thread};

pub(crate) const STEP_BYTES: u64 = 4 << 20;
const REST: Duration = Duration::from_millis(20);
/// Each holds a file descriptor.
const MAX_WAITING: usize = 64;

/// For a file whose name is gone for good. If anything fails, or the process ends, closing it frees the rest at once.
pub(crate) fn in_background(file: File) {
    static WAITING: LazyLock<SyncSender<File>> = LazyLock::new(|| {
        let (waiting, files) = mpsc::sync_channel(MAX_WAITING);
        let work = || files.into_iter().for_each(|file| drop(shrink(&file, || thread::sleep(REST))));
        let _ = thread::Builder::new().name("reclaim".into()).spawn(work);
        waiting
    });
    let _ = WAITING.try_send(file);
}

/// Spares a file that has another name, or that a reader has locked.
fn shrink(file: &File, mut rest: impl FnMut()) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.nlink() == 0 && file.try_lock().is_ok() {
        for steps_left in (0..metadata.len().div_ceil(STEP_BYTES)).rev() {
            file.set_len(steps_left * STEP_BYTES)?;
            // A journal would gather the steps until its next commit.
            file.sync_data()?;
            rest();
        }
    }
    Ok(())
}

/// Opens a file of a running validator, so that it keeps its length even if it is removed meanwhile.
pub fn open_to_copy(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    // Where there are no locks, nothing shrinks.
    let _ = file.lock_shared();
    // It shrinks only once its name is gone, which may have been just before the lock.
    path.metadata().map(|_| file)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    /// At each rest, and at the end.
    fn lengths<T>(before_removal: impl FnOnce(&Path) -> T) -> Vec<u64> {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("snapshot");
        let file = File::create(&path).unwrap();
        file.set_len(2 * STEP_BYTES + 1).unwrap();
        let _held = before_removal(&path);
        fs::remove_file(path).unwrap();

        let mut lengths = Vec::new();
        let mut note = || lengths.push(file.metadata().unwrap().len());
        shrink(&file, &mut note).unwrap();
        note();
        lengths
    }

    #[test]
    fn a_removed_file_shrinks_by_one_step_between_rests() {
        assert_eq!(lengths(|_| ()), [2 * STEP_BYTES, STEP_BYTES, 0, 0]);
    }

    #[test]
    fn a_file_stays_whole_for_a_backup_or_a_hard_link() {
        assert_eq!(lengths(|path| open_to_copy(path).unwrap()), [2 * STEP_BYTES + 1]);
        assert_eq!(lengths(|path| fs::hard_link(path, path.with_extension("kept")).unwrap()), [2 * STEP_BYTES + 1]);
    }
}

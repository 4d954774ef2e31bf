//! Taking turns at a folder that several processes share.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

const MIN_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(2);

/// The lock is held until the file is dropped. Whoever has it now may be paused, so the wait has a limit.
pub fn lock_folder(path: &Path, patience: Duration) -> io::Result<File> {
    let (folder, deadline) = (File::open(path)?, Instant::now() + patience.max(MIN_PATIENCE));
    loop {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(TryLockError::Error(why)) => return Err(why),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(RETRY_PAUSE),
            Err(TryLockError::WouldBlock) => {
                let why = "another command keeps the folder locked. If that one is paused, resume it or end it";
                return Err(io::Error::new(io::ErrorKind::TimedOut, why));
            }
        }
    }
}

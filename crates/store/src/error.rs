use protocol::version::{self, PAGE_LAYOUT};
use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action} {file}: {cause}")]
    Io { action: &'static str, file: String, cause: io::Error },
    #[error("{file} {}; run the build that wrote it", version::mismatch(.found, PAGE_LAYOUT))]
    Version { file: String, found: u16 },
    #[error("another process is using {}; stop it first, or give this one a folder of its own", .0.display())]
    InUse(PathBuf),
    #[error("{file} is damaged at part {part}")]
    DamagedSnapshot { file: String, part: u64 },
    #[error("an earlier write to the log failed, so it takes no more until it is opened again")]
    Stopped,
}

impl Error {
    /// The file, if it is there and the disk would not give it. Unlike damage, that may pass.
    pub fn unreadable_file(&self) -> Option<&str> {
        match self {
            Self::Io { file, cause, .. } if cause.kind() != io::ErrorKind::NotFound => Some(file),
            _ => None,
        }
    }

    pub(crate) fn is_full_disk(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

/// Says what was being done, and to which file.
pub(crate) trait Doing<T> {
    fn doing(self, action: &'static str, file: &str) -> Result<T, Error>;
}

impl<T> Doing<T> for io::Result<T> {
    fn doing(self, action: &'static str, file: &str) -> Result<T, Error> {
        self.map_err(|cause| Error::Io { action, file: file.to_owned(), cause })
    }
}

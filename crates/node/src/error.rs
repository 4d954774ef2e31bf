use protocol::PublicKey;
use std::io;
use std::path::{Path, PathBuf};

/// Each message is whole: none has a further `source`.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action} {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is not a valid {what}: {why}", path.display())]
    Invalid { what: &'static str, path: PathBuf, why: String },
    #[error("{} already exists, and is left as it is; choose another name", .0.display())]
    Exists(PathBuf),
    #[error("other users can read or change the secret key {}; run `chmod 600 {}`", .0.display(), input::shell_word(.0))]
    KeyNotPrivate(PathBuf),
    #[error("{0} is already in use; stop the process that listens there, or change `listen` in node.toml")]
    PortInUse(String),
    #[error("cannot listen on {address}: {cause}; check `listen` in node.toml")]
    Listen { address: String, cause: io::Error },
    #[error("{} was written under another key, {owner}; put that key back, or empty the folder to rejoin", path.display())]
    AnothersData { path: PathBuf, owner: PublicKey },
    #[error(
        "the genesis is of the network {network}, and {} shows that this data is of another; put the first genesis back. \
         To found a network anew, make new keys in new folders", mark.display()
    )]
    AnotherNetwork { mark: PathBuf, network: protocol::NetworkId },
    #[error("{} is a backup of another validator, {owner}; restore it in that one's folder", path.display())]
    AnothersBackup { path: PathBuf, owner: PublicKey },
    #[error("{} holds a log, which is likely newer than any backup; if it is of no use, move it away first", .0.display())]
    HasData(PathBuf),
    #[error(
        "this data is known to be lost, damaged or old, so it cannot be trusted; put the newest back, let it rejoin, or see `ridgeline muster --help`"
    )]
    KnownLost,
    #[error("this data is not known to be lost, so it needs no word to muster its peers; start the validator")]
    NotLost,
    #[error("{} belongs to another user, and each has its own bookmarks; run this as the validator's user", .0.display())]
    AnothersBookmark(PathBuf),
    #[error(
        "the {what} {} {}; run the build that wrote it", path.display(), protocol::version::mismatch(.found, *.known)
    )]
    Version { what: &'static str, path: PathBuf, found: u64, known: u16 },
    #[error("{0}")]
    Monitor(monitor::CannotListen),
    #[error("{0}")]
    Store(store::Error),
    #[error("the validator has stopped, since its disk failed: {cause} (in {}); mend it and start again", path.display())]
    DiskFailed { path: PathBuf, cause: store::Error },
    #[error("the validator has stopped, since {0} could not be read at its start, and now can; start it again")]
    ReadableAgain(String),
    #[error(
        "{0}. Nor can it be removed, so it could later vouch for an old copy of this data; remove it, and start again"
    )]
    StaleBookmark(Box<Self>),
    #[error("cannot set up the validator's threads, timer or signals: {0}; check this process's limits")]
    Resources(io::Error),
}

impl Error {
    pub(crate) fn file(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { action, path: path.to_owned(), cause }
    }

    /// Whether a file is there for us to read, and does not yield what it should.
    pub(crate) fn may_be_damage(&self) -> bool {
        use io::ErrorKind::{NotFound, PermissionDenied};
        match self {
            Self::File { cause, .. } => !matches!(cause.kind(), NotFound | PermissionDenied),
            other => matches!(other, Self::Invalid { .. }),
        }
    }

    pub(crate) fn invalid(what: &'static str, path: &Path, why: impl ToString) -> Self {
        Self::Invalid { what, path: path.to_owned(), why: why.to_string().trim_end().to_owned() }
    }
}

impl From<store::Error> for Error {
    fn from(error: store::Error) -> Self {
        Self::Store(error)
    }
}

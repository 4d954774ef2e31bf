//! How an archive is named.

use crate::Error;
use protocol::{Address, PublicKey};
use std::fmt;
use std::path::{Path, PathBuf};

const SCHEME: &str = "ridgeline://";
/// As many as Linux follows.
const MAX_LINKS: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// On this machine. `NAME`, `NAME.index` and `NAME.sqlite` all stand for the folders `NAME.record` and `NAME.index`.
    Local(PathBuf),
    /// `ridgeline://KEY@HOST:PORT?key=FILE`. Several archives are named with commas between them.
    Remote(String),
    /// A database of an earlier release, which can only be migrated.
    Postgres(String),
}

/// Archives on other machines, any of which may answer.
pub(crate) struct Remote {
    /// Each with its key.
    pub archives: Vec<(PublicKey, String)>,
    /// The reader's own.
    pub key_file: PathBuf,
}

impl Remote {
    pub fn parse(url: &str) -> Result<Self, Error> {
        let archive = |text: &str| {
            let (key, endpoint) = text.split_once('@')?;
            endpoint.rsplit_once(':')?.1.parse::<u16>().ok()?;
            Some((key.parse().or_else(|_| key.parse().map(|Address(key)| key)).ok()?, endpoint.into()))
        };
        let parsed = || {
            let (archives, key_file) = url.strip_prefix(SCHEME)?.split_once("?key=")?;
            Some(Self { archives: archives.split(',').map(archive).collect::<Option<_>>()?, key_file: key_file.into() })
        };
        parsed().ok_or_else(|| {
            Error::Unfit(format!(
                "expected {SCHEME}KEY@HOST:PORT?key=FILE, with the archive's public key and the file of this reader's key"
            ))
        })
    }
}

impl Location {
    /// Refuses a name or an address that can never work. The archive itself need not be there yet.
    pub fn check(&self) -> Result<(), Error> {
        match self {
            Self::Remote(url) => crate::link::read_key(&Remote::parse(url)?.key_file).map(drop),
            _ => self.path().map(drop),
        }
    }

    /// For whoever must have the archive's folders.
    pub fn path(&self) -> Result<&Path, Error> {
        match self {
            Self::Local(path) if path.file_name().is_some() => Ok(path),
            Self::Local(path) => Err(Error::Unfit(format!("`{}` is not the name of a file", path.display()))),
            Self::Remote(_) => Err(Error::Unfit("it is on another machine. Give a path on this one".into())),
            Self::Postgres(_) => Err(Error::Unfit(
                "archives are no longer kept in PostgreSQL. Stop this one, and run `ridgeline migrate-archive URL` where \
                 it will run: see \"Migrating\" in docs/archive.md"
                    .into(),
            )),
        }
    }

    pub fn record(&self) -> Result<PathBuf, Error> {
        self.beside("record")
    }

    pub fn index(&self) -> Result<PathBuf, Error> {
        self.beside("index")
    }

    /// A link leads to the disk that has room for them, even once its file is gone.
    fn beside(&self, extension: &str) -> Result<PathBuf, Error> {
        let follow = |path: &PathBuf| Some(path.with_file_name(path.read_link().ok()?));
        let target = std::iter::successors(Some(self.path()?.to_owned()), follow).take(MAX_LINKS).last();
        let target = target.unwrap_or_default();
        let is_ours = target.extension().is_some_and(|it| it == "sqlite" || it == "index" || it == "record");
        Ok(if is_ours { target.with_extension(extension) } else { target.with_added_extension(extension) })
    }

    /// The SQLite file of an earlier release that has this name, if there is one.
    pub fn old_file(&self) -> Option<PathBuf> {
        [self.path().map(Path::to_owned), self.beside("sqlite")].into_iter().flatten().find(|path| path.is_file())
    }

    /// Whether an archive of this release or an earlier one has begun there.
    pub fn exists(&self) -> bool {
        self.old_file().is_some() || [self.record(), self.index()].into_iter().flatten().any(|path| path.exists())
    }
}

impl std::str::FromStr for Location {
    type Err = std::convert::Infallible;

    /// A mistyped address may hold a password too, so it must not pass for a file's name, which is shown.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_path = text.starts_with(['/', '.']) && !text.starts_with("//");
        Ok(match text {
            _ if text.starts_with(SCHEME) => Self::Remote(text.into()),
            _ if !is_path && (text.contains("://") || text.contains(['=', '@'])) => Self::Postgres(text.into()),
            _ => Self::Local(text.into()),
        })
    }
}

/// PostgreSQL's URL may hold a password, so it is not shown.
impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Local(path) => path.display().fmt(f),
            Self::Remote(url) => f.write_str(url),
            Self::Postgres(_) => f.write_str("PostgreSQL"),
        }
    }
}

//! Putting a copy in place of a SQLite archive, and how its readers and writers stay out of the way.

use super::{open_file, require_file_name};
use crate::sql::format_of;
use crate::{Error, seal};
use protocol::NetworkId;
use std::fs::{self, File, Metadata, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};

/// The database, its log, and the log's index. SQLite applies a log to whatever database has its name.
const SUFFIXES: [&str; 3] = ["", "-wal", "-shm"];

/// Which file a name stands for, and when that was last written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::sql) struct Stamp {
    pub file: (u64, u64),
    modified: (i64, i64),
}

impl Stamp {
    pub fn of(path: &Path) -> Option<Self> {
        let about = path.metadata().ok()?;
        Some(Self { file: (about.dev(), about.ino()), modified: (about.mtime(), about.mtime_nsec()) })
    }
}

/// Writers share it for as long as they run, and a restore has it alone.
pub(in crate::sql) fn lock(database: &Path, take: fn(&File) -> Result<(), TryLockError>) -> Result<File, Error> {
    // Not the database itself: closing that would drop SQLite's own locks.
    let path = beside(&real_path(database), "-lock");
    // It is empty. Whoever makes it, the archive's user must be able to open it.
    let made = File::create_new(&path).and_then(|file| file.set_permissions(Permissions::from_mode(0o644)));
    let opened = made.or_else(unless(ErrorKind::AlreadyExists)).and_then(|()| File::open(&path));
    let file = opened.map_err(failed("open", &path))?;
    match take(&file) {
        Ok(()) => Ok(file),
        Err(TryLockError::Error(why)) => Err(failed("lock", &path)(why)),
        Err(TryLockError::WouldBlock) => Err(Error::Unfit(format!(
            "{} is in use by an archive, or by a restore. Stop that, or wait for it to end",
            database.display()
        ))),
    }
}

/// SQLite copies the database's mode to its log and index only when it makes them. So a `chmod` or `chgrp` under a running
/// archive would neither let a reader in, nor shut one out. It opens none of them, which would drop SQLite's locks.
pub(super) fn share_access_with_side_files(database: &Path) -> io::Result<()> {
    let wanted = database.metadata()?;
    for path in side_files_with_other_access(database) {
        if path.metadata()?.gid() != wanted.gid() {
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            chown(&path, None, Some(wanted.gid()))?;
        }
        fs::set_permissions(&path, wanted.permissions())?;
    }
    Ok(())
}

pub(super) fn side_files_with_other_access(database: &Path) -> Vec<PathBuf> {
    let access = |path: &Path| path.metadata().ok().map(|it| (it.mode(), it.gid()));
    let side_files = SUFFIXES[1..].iter().map(|suffix| beside(database, suffix));
    side_files.filter(|path| access(path).is_some_and(|found| Some(found) != access(database))).collect()
}

fn log_of(database: &Path, shows: fn(&File) -> io::Result<bool>) -> Result<Option<PathBuf>, Error> {
    let path = beside(&real_path(database), SUFFIXES[1]);
    let is_shown = match File::open(&path) {
        Err(why) if why.kind() == ErrorKind::NotFound => false,
        log => log.and_then(|log| shows(&log)).map_err(failed("read", &path))?,
    };
    Ok(is_shown.then_some(path))
}

/// For whoever makes something lasting of the log's pages.
pub(in crate::sql) fn require_sound_restore(database: &Path) -> Result<(), Error> {
    log_of(database, super::checksums::restores_damage)?.map_or(Ok(()), |path| {
        Err(Error::Damaged(format!(
            "another program has restored a page that differs from its checksum into {} (`ridgeline restore-archive` checks \
             a backup first)",
            path.display()
        )))
    })
}

/// For a reader that takes the archive's end for the network's. A writer only fetches those blocks again.
pub(in crate::sql) fn require_whole_log(database: &Path) -> Result<(), Error> {
    require_sound_restore(database)?;
    if let Some(path) = log_of(database, super::checksums::hides_commits)? {
        return Err(Error::Damaged(format!(
            "a bad page in {} hides later blocks. If no other source has them, `ridgeline restore-archive` makes a copy \
             without them",
            path.display()
        )));
    }
    Ok(())
}

/// Puts a checked copy of `source`, with page checksums, in place of `target`. They may be the same file.
///
/// Nothing is deleted: it returns where the database that was at `target` is now. A failed check changes nothing, and a
/// crash leaves the old database at `target`, or the new one, or none.
pub fn restore(source: &Path, target: &Path, network: NetworkId) -> Result<Option<PathBuf>, Error> {
    require_file_name(target)?;
    let target = real_path(target);
    let _alone = lock(&target, File::try_lock)?;
    let copy = beside(&target, ".restoring");
    remove(&copy)?;
    let replaced = make_copy(source, &copy, network).and_then(|()| replace(&target, &copy));
    remove(&copy).and(replaced)
}

fn make_copy(source: &Path, copy: &Path, network: NetworkId) -> Result<(), Error> {
    source.metadata().map_err(failed("read", source))?;
    require_sound_restore(source)?;
    let mut original = open_file(source, false)?;
    format_of(&mut original, network)?;
    File::options().write(true).create_new(true).mode(0o600).open(copy).map_err(failed("make", copy))?;
    // One moment of the source, with all that its own log holds, even if it is being written.
    original.execute("VACUUM INTO CAST(? AS TEXT)", [copy.as_os_str().as_encoded_bytes()])?;

    let mut made = open_file(copy, true)?;
    let verdict: String = made.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    if verdict != "ok" {
        return Err(Error::Damaged(verdict));
    }
    seal::load(&mut made)?;
    made.close().map_err(|(_, why)| why)?;
    File::open(copy).and_then(|file| file.sync_all()).map_err(failed("sync", copy))
}

fn replace(target: &Path, copy: &Path) -> Result<Option<PathBuf>, Error> {
    let folder = target.parent().expect("a real path has a folder");
    let sync_folder = || File::open(folder).and_then(|it| it.sync_all()).map_err(failed("sync", folder));
    let old = target.metadata().ok();
    inherit(copy, old.as_ref(), folder).map_err(failed("give the old owner and mode to", copy))?;

    let names = (1..).map(|number| beside(target, &format!(".replaced-{number}")));
    let is_free = |name: &PathBuf| SUFFIXES.iter().all(|suffix| !beside(name, suffix).exists());
    let aside = { names }.find(is_free).expect("the numbers do not run out");
    for suffix in SUFFIXES {
        let (from, to) = (beside(target, suffix), beside(&aside, suffix));
        // Readers may still hold the index, so whoever opens the old database must make another.
        let moved = if suffix == "-shm" { fs::remove_file(&from) } else { fs::rename(&from, to) };
        moved.or_else(unless(ErrorKind::NotFound)).map_err(failed("move", &from))?;
    }
    sync_folder()?;
    fs::rename(copy, target).map_err(failed("move", copy))?;
    sync_folder().map(|()| old.map(|_| aside))
}

/// Whoever could use the old database can use the new one. Root gives one that had none to the folder's owner.
fn inherit(copy: &Path, old: Option<&Metadata>, folder: &Path) -> io::Result<()> {
    match old {
        Some(old) => chown(copy, Some(old.uid()), Some(old.gid())).and(fs::set_permissions(copy, old.permissions())),
        None if copy.metadata()?.uid() == 0 => {
            folder.metadata().and_then(|it| chown(copy, Some(it.uid()), Some(it.gid())))
        }
        None => Ok(()),
    }
}

fn remove(database: &Path) -> Result<(), Error> {
    SUFFIXES.iter().chain(&["-journal"]).map(|suffix| beside(database, suffix)).try_for_each(|path| {
        fs::remove_file(&path).or_else(unless(ErrorKind::NotFound)).map_err(failed("remove", &path))
    })
}

/// SQLite keeps its other files beside the file that a link leads to, even if that is gone.
fn real_path(path: &Path) -> PathBuf {
    let path =
        path.canonicalize().or_else(|_| path.read_link().map(|to| path.with_file_name(to))).unwrap_or(path.into());
    std::path::absolute(&path).unwrap_or(path)
}

fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

fn unless(harmless: ErrorKind) -> impl Fn(io::Error) -> io::Result<()> {
    move |why| if why.kind() == harmless { Ok(()) } else { Err(why) }
}

fn failed(action: &str, path: &Path) -> impl Fn(io::Error) -> Error {
    move |why| Error::Database(format!("cannot {action} {}: {why}", path.display()))
}

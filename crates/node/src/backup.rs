//! R3: copying a validator's disk while it runs, and putting the copy back.
//!
//! ```text
//! backup.json   whose it is and how far it reaches; written last
//! data/         the log and the snapshots, and the mark by which whoever starts from them knows that they are old
//! ```
//!
//! A backup never holds the key.

use crate::folder::{OLD_COPY_FILE, OWNER_PREFIX, lock_data, read_json, read_opening};
use crate::{DATA_FOLDER, Error, KEY_FILE, NodeConfig, key_file};
use protocol::version::BACKUP_LAYOUT;
use protocol::{Height, PublicKey, Time};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use store::{Disk, Folder};

/// In the data folder, while a backup is being copied there.
const UNFINISHED_RESTORE_FILE: &str = "restore-unfinished";
const MANIFEST_FILE: &str = "backup.json";
/// One sync at the end would flush a whole snapshot at once, ahead of a vote's write to the same disk.
const SYNC_EVERY_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    pub version: u16,
    pub validator: PublicKey,
    /// Of the newest final block that the copy yields.
    pub height: Height,
    pub time: Time,
    pub bytes: u64,
    /// The validator had written more than its log still holds.
    #[serde(default)]
    pub lacks_end: bool,
}

impl Backup {
    fn read(folder: &Path) -> Result<Self, Error> {
        read_json("read the backup's manifest", "backup", BACKUP_LAYOUT, &folder.join(MANIFEST_FILE))
    }

    pub(crate) fn require_height(&self, yielded: Height, folder: &Path) -> Result<(), Error> {
        let why = || format!("it is damaged: it held height {}, and now yields only {yielded}", self.height);
        if yielded >= self.height { Ok(()) } else { Err(Error::invalid("backup", folder, why())) }
    }
}

/// In an empty folder, where it may be written to.
pub(crate) fn copy_of(from: &Path, scratch: &Path) -> Result<(Backup, Folder), Error> {
    let backup = Backup::read(from)?;
    let disk = lock_data(scratch, backup.validator)?;
    copy_disk(&from.join(DATA_FOLDER), &scratch.join(DATA_FOLDER)).map(|_| (backup, disk))
}

/// The validator is neither stopped nor told. `to` must not exist, and is left so if anything goes wrong.
pub fn back_up(folder: &Path, to: &Path) -> Result<Backup, Error> {
    let config = NodeConfig::load(folder)?;
    let data = folder.join(DATA_FOLDER);
    let owner = names(&data)?.iter().find_map(|name| name.strip_prefix(OWNER_PREFIX)?.parse().ok());
    let validator = owner.ok_or_else(|| Error::invalid("data folder", &data, "no validator has run on it"))?;
    fs::create_dir(to).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => Error::Exists(to.to_owned()),
        _ => Error::file("make", to)(error),
    })?;
    let fill = || {
        let disk = lock_data(to, validator)?;
        let copy = || {
            let bytes = remove_copy(&to.join(DATA_FOLDER)).and_then(|()| copy_disk(&data, &to.join(DATA_FOLDER)))?;
            Ok::<_, Error>((bytes, reach(folder, &config, disk.clone())?))
        };
        let first = copy()?;
        // What is written during a copy may be in it only in part. But all that the first names is there for a second.
        let due = first.1.named;
        let (bytes, Reach { height, time, lacks_end, .. }) = if first.1.height < due { copy()? } else { first };
        if height < due {
            let why = format!(
                "it has had height {due}, and yields only {height}: its snapshot or a part of its log is damaged or \
                 missing. Back up another validator, or this one after its next snapshot"
            );
            return Err(Error::invalid("data folder", &data, why));
        }
        let backup = Backup { version: BACKUP_LAYOUT, validator, height, time, bytes, lacks_end };
        let manifest = serde_json::to_vec_pretty(&backup).expect("a manifest is JSON");
        write(&manifest[..], &to.join(MANIFEST_FILE))?;
        Ok(backup)
    };
    fill().inspect_err(|_| drop(fs::remove_dir_all(to)))
}

/// Only onto a disk without a log: any disk of its own is worth more to a shard than a copy from the past.
pub fn restore(from: &Path, folder: &Path) -> Result<Backup, Error> {
    let backup = Backup::read(from)?;
    let (config, key) = (NodeConfig::load(folder)?, key_file::read(&folder.join(KEY_FILE))?.public());
    if backup.validator != key {
        return Err(Error::AnothersBackup { path: from.to_owned(), owner: backup.validator });
    }
    let (disk, data) = (lock_data(folder, key)?, folder.join(DATA_FOLDER));
    // A validator that has run on the copy since has removed the second mark.
    let unfinished = data.join(UNFINISHED_RESTORE_FILE);
    if unfinished.exists() && data.join(OLD_COPY_FILE).exists() {
        remove_copy(&data)?;
    }
    if !names(&data)?.iter().all(|name| store::FileKind::of(name).is_none()) {
        return Err(Error::HasData(data));
    }
    let fill = || {
        copy_disk(&from.join(DATA_FOLDER), &data)?;
        backup.require_height(reach(folder, &config, disk.clone())?.height, from).map(|()| backup)
    };
    let marked = disk.create(UNFINISHED_RESTORE_FILE).and_then(|_| disk.sync_names());
    marked.map_err(Error::file("make", &unfinished))?;
    let restored = fill().inspect_err(|_| drop(remove_copy(&data)))?;
    fs::remove_file(&unfinished).map(|()| restored).map_err(Error::file("remove", &unfinished))
}

fn remove_copy(data: &Path) -> Result<(), Error> {
    let is_copied = |name: &String| store::FileKind::of(name).is_some() || store::END_FILES.contains(&name.as_str());
    let copied = names(data)?.into_iter().filter(is_copied);
    copied.map(|name| data.join(name)).try_for_each(|path| fs::remove_file(&path).map_err(Error::file("remove", &path)))
}

/// The mark first, so that no part of a copy is ever without it. Then the log, and the snapshots last: a segment goes
/// only once a snapshot covers it, so the one that is newest afterwards covers whatever went meanwhile. Older ones are
/// the states on which an export executes the blocks that no archive has (D4).
fn copy_disk(from: &Path, to: &Path) -> Result<u64, Error> {
    let note = "This data is a copy from the past. The validator that starts on it rejoins before it signs anything.\n";
    write(note.as_bytes(), &to.join(OLD_COPY_FILE))?;
    let of_kind =
        |kind| Ok::<_, Error>(names(from)?.into_iter().filter(move |it| store::FileKind::of(it) == Some(kind)));
    let copy = |name: &str| match File::open(from.join(name)) {
        Ok(file) => write(file, &to.join(name)).map(Some),
        Err(error) if error.kind() == io::ErrorKind::NotFound && !from.join(name).is_symlink() => Ok(None),
        Err(error) => Err(Error::file("read", &from.join(name))(error)),
    };
    // Without these, a log that has lost its end would pass for whole. One that cannot be read proves nothing.
    for name in store::END_FILES {
        if let Ok(evidence) = fs::read(from.join(name)) {
            write(&evidence[..], &to.join(name))?;
        }
    }
    let mut bytes = 0;
    for segment in of_kind(store::FileKind::Segment)? {
        bytes += copy(&segment)?.unwrap_or(0);
    }
    // A snapshot that is gone has been succeeded.
    while let Some(newest) = of_kind(store::FileKind::Snapshot)?.next_back() {
        if let Some(length) = copy(&newest)? {
            let mut older = of_kind(store::FileKind::Snapshot)?.filter(|it| *it < newest);
            return older.try_fold(bytes + length, |bytes, it| Ok(bytes + copy(&it)?.unwrap_or(0)));
        }
    }
    Ok(bytes)
}

/// The newest final block that a copy yields.
struct Reach {
    height: Height,
    time: Time,
    /// The highest that its log or its snapshot's name shows to have been final.
    named: Height,
    lacks_end: bool,
}

/// Starts from the copy as the validator would, which verifies its snapshot and executes its blocks.
fn reach(folder: &Path, config: &NodeConfig, copy: Folder) -> Result<Reach, Error> {
    let genesis = Arc::new(crate::read_genesis(&folder.join(&config.genesis))?);
    let opening = || read_opening(folder, config, genesis.clone(), || ());
    let snapshot = store::snapshots(&copy)?.first().copied().unwrap_or(Height(0));
    let recovered = crate::recover(copy, config.store.clone(), &genesis, config.shard, opening, || ())?;
    let tip = recovered.replay.chain().tip();
    let (named, lacks_end) =
        (recovered.replay.named_final().max(snapshot), recovered.damage.is_some_and(|it| !it.spares_the_newest));
    Ok(Reach { height: tip.id().height, time: tip.time(), named, lacks_end })
}

/// In order.
fn names(folder: &Path) -> Result<Vec<String>, Error> {
    let list = || fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect();
    let mut names: Vec<String> = io::Result::map_err(list(), Error::file("list", folder))?;
    names.sort();
    Ok(names)
}

fn write(mut contents: impl Read, path: &Path) -> Result<u64, Error> {
    let mut write = || {
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        let (mut length, mut piece) = (0, Vec::new());
        while contents.by_ref().take(SYNC_EVERY_BYTES).read_to_end(&mut piece)? > 0 {
            file.write_all(&piece).and_then(|()| file.sync_data())?;
            length += piece.len() as u64;
            piece.clear();
        }
        File::open(path.with_file_name("."))?.sync_all().map(|()| length)
    };
    write().map_err(Error::file("copy to", path))
}

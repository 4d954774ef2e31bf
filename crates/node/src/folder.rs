//! A validator's folder, and the files that its config points to.

use crate::bookmark::{self, BookmarkFile};
use crate::{Error, NodeConfig, key_file};
use chain::{Chain, Pipeline};
use protocol::version::{self, Rules};
use protocol::{Genesis, NetworkId, PublicKey, ShardId};
use serde::{Deserialize, de::DeserializeOwned};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Once};
use store::{Disk, Folder};

pub const CONFIG_FILE: &str = "node.toml";
pub const KEY_FILE: &str = "validator.key";
/// The key's name until its disk is made. Nobody has been shown such a key, so it can be thrown away with its disk.
const UNFINISHED_KEY_FILE: &str = "unfinished.key";
/// Takes the place of the key, once that is retired.
pub const RETIRED_FILE: &str = "retired";
/// The log and the snapshots.
pub const DATA_FOLDER: &str = "data";
/// An empty file in the data folder, whose name goes on with the validator's public key.
pub(crate) const OWNER_PREFIX: &str = "owner-";
/// Another, whose name goes on with the network that the validator has run in.
const NETWORK_PREFIX: &str = "network-";
/// R3: in the data folder of every backup, and so of every validator that is restored from one, by whatever means.
pub(crate) const OLD_COPY_FILE: &str = "old-copy";

/// R3: makes a new key together with its disk, which is the only way in which a disk is new rather than lost.
/// The files that `config` points to need not exist yet. If it is cut short, it can be run again.
pub fn create(folder: &Path, config: &NodeConfig) -> Result<PublicKey, Error> {
    let [key_path, data, unfinished] = [KEY_FILE, DATA_FOLDER, UNFINISHED_KEY_FILE].map(|name| folder.join(name));
    let made = fs::create_dir_all(folder).and_then(|()| File::open(folder.join(".."))?.sync_all());
    // Locked, so that a run which is under way is not taken for one that was cut short.
    let held = made.and_then(|()| File::open(folder)).and_then(|held| held.lock().map(|()| held));
    let held = held.map_err(Error::file("make", folder))?;
    if unfinished.exists() && !key_path.exists() {
        let cleared = if data.exists() { fs::remove_dir_all(&data).and_then(|()| held.sync_all()) } else { Ok(()) };
        cleared.and_then(|()| fs::remove_file(&unfinished)).map_err(Error::file("clear", folder))?;
    }
    if let Some(path) = [&key_path, &data].into_iter().find(|path| path.exists()) {
        return Err(Error::Exists(path.clone()));
    }
    config.save(folder)?;
    let key = key_file::generate();
    key_file::write(&unfinished, &key)?;
    let disk = lock_data(folder, key.public())?;
    let end = crate::format(disk.clone(), config.store.clone())?;
    // N4: this leaves the end mark as a start does, so a first start that is refused changes no byte.
    store::Log::open(disk, config.store.clone(), |_, _| {})?;
    static SWEPT: Once = Once::new();
    SWEPT.call_once(|| drop(bookmark::sweep()));
    // If there can be no bookmark, the validator says so when it starts.
    if let Ok(mut bookmark) = BookmarkFile::open(key.public(), folder) {
        bookmark.change(|it| it.after_sync(end))?;
    }
    let named = held.sync_all().and_then(|()| fs::rename(&unfinished, &key_path)).and_then(|()| held.sync_all());
    named.map_err(Error::file("write the key file", &key_path))?;
    Ok(key.public())
}

/// M5: erases the key, so that whoever gets the disk later cannot sign for a committee of the past.
pub(crate) fn retire(folder: &Path, key: PublicKey) -> Result<(), Error> {
    // The note first, so that the next start can finish what a kill has cut short. The key goes even if that fails.
    let note = folder.join(RETIRED_FILE);
    let noted = fs::write(&note, format!("Governance has retired the key {key}. This folder can be deleted.\n"));
    let noted = noted.and_then(|()| File::open(folder)?.sync_all());
    erase_key(folder).and(noted.map_err(Error::file("write", &note)))
}

pub(crate) fn erase_key(folder: &Path) -> Result<(), Error> {
    let path = folder.join(KEY_FILE);
    let erase = || {
        let mut file = File::options().write(true).open(&path)?;
        let zeros = vec![0; file.metadata()?.len() as usize];
        file.write_all(&zeros).and(file.sync_all())?;
        fs::remove_file(&path)?;
        File::open(folder)?.sync_all()
    };
    if path.exists() { erase().map_err(Error::file("erase the retired key", &path)) } else { Ok(()) }
}

/// Whether some process runs the validator of this folder.
pub fn is_running(folder: &Path) -> bool {
    Folder::is_locked(&folder.join(DATA_FOLDER))
}

/// Refuses another validator's data, which would pass for a true record of what this one has signed.
pub(crate) fn lock_data(folder: &Path, key: PublicKey) -> Result<Folder, Error> {
    let path = folder.join(DATA_FOLDER);
    let disk = Folder::lock(&path)?;
    let names = disk.list().map_err(Error::file("list", &path))?;
    let owners: Vec<PublicKey> =
        names.iter().filter_map(|name| name.strip_prefix(OWNER_PREFIX)?.parse().ok()).collect();
    if let Some(&owner) = owners.iter().find(|&&owner| owner != key) {
        return Err(Error::AnothersData { path, owner });
    }
    if owners.is_empty() {
        disk.create(&format!("{OWNER_PREFIX}{key}")).map_err(Error::file("write in", &path))?;
    }
    Ok(disk)
}

/// Refuses data that another genesis has been run on. Its votes would hold the validator to blocks of that network.
pub fn require_network(folder: &Path, network: NetworkId) -> Result<(), Error> {
    let names = fs::read_dir(folder.join(DATA_FOLDER)).into_iter().flatten().flatten();
    let is_other = |name: &str| name.strip_prefix(NETWORK_PREFIX).is_some_and(|noted| noted != network.to_string());
    let mut others = names.filter(|entry| entry.file_name().to_str().is_some_and(is_other));
    others.next().map_or(Ok(()), |mark| Err(Error::AnotherNetwork { mark: mark.path(), network }))
}

/// A full disk must still start, so it may go without.
pub(crate) fn note_network(disk: &Folder, network: NetworkId) {
    if let Err(why) = disk.create(&format!("{NETWORK_PREFIX}{network}")) {
        tracing::warn!("cannot note the network in the data folder: {why}");
    }
}

pub fn read_genesis(path: &Path) -> Result<Genesis, Error> {
    let genesis: Genesis = read_json("read the genesis", "genesis", Rules::NEWEST.0, path)?;
    genesis.validate().map_err(|why| Error::invalid("genesis", path, why))?;
    Ok(genesis)
}

/// N4: the version is looked at first, since the rest of another version's file may make no sense.
pub fn read_json<T: DeserializeOwned>(
    reading: &'static str,
    what: &'static str,
    known: u16,
    path: &Path,
) -> Result<T, Error> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u64,
    }
    let bytes = fs::read(path).map_err(Error::file(reading, path))?;
    let text = input::text(&*bytes).map_err(|why| Error::invalid(what, path, why))?;
    match serde_json::from_str(&text) {
        Ok(Versioned { version }) if !version::reads(version, known) => {
            Err(Error::Version { what, path: path.to_owned(), found: version, known })
        }
        _ => serde_json::from_str(&text).map_err(|why| Error::invalid(what, path, protocol::gist(why))),
    }
}

/// The state from which a validator without a snapshot starts.
pub(crate) fn read_opening(
    folder: &Path,
    config: &NodeConfig,
    genesis: Arc<Genesis>,
    pipeline: impl Pipeline,
) -> Result<Chain, Error> {
    let shard = config.shard.expect("a standby starts from no opening");
    let Some(path) = &config.opening else {
        return Ok(match shard {
            ShardId::GOVERNANCE => Chain::from_genesis(genesis, shard, &[]).expect("governance needs no opening"),
            _ => Chain::stateless(genesis, shard),
        });
    };
    let path = folder.join(path);
    let read = File::open(&path).and_then(|file| Chain::from_genesis_in_steps(genesis, shard, file, pipeline));
    read.map_err(Error::file("read the opening balances", &path))?.map_err(|why| Error::invalid("opening", &path, why))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retirement_is_noted_before_the_key_is_touched() {
        let folder = tempfile::tempdir().unwrap();
        // The erasure gets no further than its first step.
        fs::create_dir(folder.path().join(KEY_FILE)).unwrap();

        assert!(retire(folder.path(), key_file::generate().public()).is_err());
        assert!(folder.path().join(RETIRED_FILE).exists());
    }
}

//! A JSON file of entries by name, which commands edit while gateways read it: the tokens, and the issuers.

use serde::de::{DeserializeOwned, Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

const LOCK_PATIENCE: Duration = Duration::from_secs(10);
const MAX_LINKS: usize = 40;

#[derive(Serialize)]
pub struct Listing<E>(pub(crate) BTreeMap<String, E>);

pub trait Entry: Serialize + DeserializeOwned {
    const PLURAL: &str;

    fn check(&self, _name: &str) -> Result<(), String> {
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the {what} in {}: {why}", path.display())]
pub struct BadListing {
    what: &'static str,
    path: PathBuf,
    why: io::Error,
}

impl<E> Default for Listing<E> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<E: Entry> Listing<E> {
    /// A file that does not exist holds none.
    pub fn load(path: &Path) -> Result<Self, BadListing> {
        Self::reload(path, false)
    }

    /// A file that `must_exist` and is gone cannot be read, as when its mount has gone away.
    pub(crate) fn reload(path: &Path, must_exist: bool) -> Result<Self, BadListing> {
        let loaded = match input::read_text(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !must_exist => Ok(Self::default()),
            text => text.and_then(|text| Ok(serde_json::from_str(&text)?)),
        };
        loaded.map_err(|why| BadListing { what: E::PLURAL, path: path.into(), why })
    }

    /// Changes the file whole or not at all, and one writer at a time.
    pub fn edit<T>(path: &Path, change: impl FnOnce(&mut Self) -> T) -> Result<T, BadListing> {
        let failed = |why| BadListing { what: E::PLURAL, path: path.into(), why };
        let file = behind_links(path).map_err(failed)?;
        let folder = client::lock_folder(&file.with_file_name(""), LOCK_PATIENCE).map_err(failed)?;
        let mut tokens = Self::load(path)?;
        let changed = change(&mut tokens);
        let text = serde_json::to_string_pretty(&tokens).expect("entries are JSON");
        replace(&file, &text).and_then(|()| folder.sync_all()).map_err(failed)?;
        Ok(changed)
    }
}

/// Where symbolic links lead, whether or not a file is there yet.
fn behind_links(path: &Path) -> io::Result<PathBuf> {
    let follow = |path: &PathBuf| Some(path.with_file_name("").join(fs::read_link(path).ok()?));
    Ok(std::iter::successors(Some(std::path::absolute(path)?), follow)
        .take(MAX_LINKS)
        .last()
        .expect("there is a first"))
}

/// The new file has the old one's owner and mode. A gateway that could not read it would keep a revoked token.
pub(crate) fn replace(path: &Path, text: &str) -> io::Result<()> {
    let next = path.with_added_extension("new");
    drop(fs::remove_file(&next));
    let mut file = File::create_new(&next)?;
    if let Ok(old) = fs::metadata(path) {
        let is_public = old.mode() & 0o444 == 0o444;
        if let Err(why) = fchown(&file, Some(old.uid()), Some(old.gid()))
            && !is_public
        {
            drop(fs::remove_file(&next));
            return Err(io::Error::other(format!(
                "its owner cannot be kept ({why}), so nothing changed. Run this as root"
            )));
        }
        file.set_permissions(old.permissions())?;
    }
    writeln!(file, "{text}")?;
    file.sync_all()?;
    fs::rename(&next, path)
}

/// Of a name that is listed twice, a map would keep one entry in silence.
impl<'de, E: Entry> Deserialize<'de> for Listing<E> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de, E: Entry> Visitor<'de> for Listing<E> {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} by their names", E::PLURAL)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(name) = map.next_key::<String>()? {
            if self.0.contains_key(&name) {
                return Err(A::Error::custom(format!("the name {name:?} is listed twice")));
            }
            let entry: E = map.next_value()?;
            entry.check(&name).map_err(|why| A::Error::custom(format!("{name:?}: {why}")))?;
            self.0.insert(name, entry);
        }
        Ok(self)
    }
}

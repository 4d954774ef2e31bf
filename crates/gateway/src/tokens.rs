//! The file of bearer tokens. It holds only their hashes, so it is no secret.

use crate::Scope;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use protocol::Hash;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

const LOCK_PATIENCE: Duration = Duration::from_secs(10);
const MAX_LINKS: usize = 40;

/// By their holders' names.
#[derive(Default, Serialize)]
pub struct Tokens(pub(crate) BTreeMap<String, Token>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Token {
    pub sha256: Hash,
    pub scopes: Vec<Scope>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the tokens in {}: {why}", path.display())]
pub struct BadTokens {
    path: PathBuf,
    why: io::Error,
}

impl Tokens {
    /// A file that does not exist holds none.
    pub fn load(path: &Path) -> Result<Self, BadTokens> {
        let loaded = match input::read_text(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            text => text.and_then(|text| Ok(serde_json::from_str(&text)?)),
        };
        loaded.map_err(|why| BadTokens { path: path.into(), why })
    }

    /// Changes the file whole or not at all, and one writer at a time.
    pub fn edit<T>(path: &Path, change: impl FnOnce(&mut Self) -> T) -> Result<T, BadTokens> {
        let failed = |why| BadTokens { path: path.into(), why };
        let file = behind_links(path).map_err(failed)?;
        let folder = client::lock_folder(&file.with_file_name(""), LOCK_PATIENCE).map_err(failed)?;
        let mut tokens = Self::load(path)?;
        let changed = change(&mut tokens);
        let text = serde_json::to_string_pretty(&tokens).expect("tokens are JSON");
        replace(&file, &text).and_then(|()| folder.sync_all()).map_err(failed)?;
        Ok(changed)
    }

    /// Returns the token itself, which is kept nowhere. None if the name is taken.
    pub fn add(&mut self, name: &str, scopes: Vec<Scope>) -> Option<String> {
        if self.0.contains_key(name) {
            return None;
        }
        let mut random = [0; 32];
        aws_lc_rs::rand::fill(&mut random).expect("the system has randomness");
        let secret = format!("rlt_{}", BASE64_URL_SAFE_NO_PAD.encode(random));
        self.0.insert(name.into(), Token { sha256: digest(secret.as_bytes()), scopes });
        Some(secret)
    }

    pub fn remove(&mut self, name: &str) -> bool {
        self.0.remove(name).is_some()
    }

    pub fn list(&self) -> impl Iterator<Item = (&str, &[Scope])> {
        self.0.iter().map(|(name, token)| (name.as_str(), token.scopes.as_slice()))
    }
}

pub(crate) fn digest(secret: &[u8]) -> Hash {
    Hash(Sha256::digest(secret).into())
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
fn replace(path: &Path, text: &str) -> io::Result<()> {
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

/// Of a name that is listed twice, a map would keep one token in silence.
impl<'de> Deserialize<'de> for Tokens {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Tokens {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("tokens by their names")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(name) = map.next_key::<String>()? {
            if self.0.contains_key(&name) {
                return Err(A::Error::custom(format!("the name {name:?} is listed twice")));
            }
            self.0.insert(name, map.next_value()?);
        }
        Ok(self)
    }
}

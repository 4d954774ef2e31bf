//! Q2: the file of all that this client has seen final. Its second line is a checksum.

use crate::saving::write_synced;
use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use client::ReadToken;
use protocol::{Directory, NetworkId};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::Duration;

const PREFIX: &str = "read-token-";
/// Q6: far more than commands can pay while one credit is on its way.
const MORE_CREDITS: usize = 1_000;

pub struct TokenFile {
    folder: PathBuf,
    path: PathBuf,
    patience: Duration,
}

impl TokenFile {
    /// A token means nothing to another network, so each has its own.
    pub fn new(folder: PathBuf, network: NetworkId, patience: Duration) -> Self {
        Self { path: folder.join(format!("{PREFIX}{network:.8}")), folder, patience }
    }

    /// How the ids begin of the networks whose tokens lie beside it.
    pub fn others(&self) -> Vec<String> {
        let others = fs::read_dir(&self.folder).into_iter().flatten().flatten().filter(|it| it.path() != self.path);
        let names = others.filter_map(|it| Some(it.file_name().to_str()?.strip_prefix(PREFIX)?.to_owned()));
        names.filter(|name| hex::decode(name).is_ok()).collect()
    }

    pub fn read(&self) -> Result<ReadToken> {
        let token = match input::read_text(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(ReadToken::default()),
            text => text.map_err(anyhow::Error::from).and_then(|text| {
                let token = text.lines().next().unwrap_or_default();
                ensure!(text.trim() == with_checksum(token), "it is damaged");
                Ok(token.parse()?)
            }),
        };
        let advice = "if you delete it, a balance may leave out what was shown before";
        token.with_context(|| format!("cannot use the read token in {} ({advice})", self.path.display()))
    }

    /// Under a lock, so that commands that run at once lose nothing of each other's. The file forgets the shards that
    /// `directory` lists as retired.
    pub fn merge(&self, seen: &ReadToken, directory: &Directory) -> Result<()> {
        let merge = || -> Result<()> {
            fs::create_dir_all(&self.folder)?;
            let folder = client::lock_folder(&self.folder, self.patience)?;
            let mut token = self.read()?;
            token.merge(seen);
            token.forget_retired(directory);
            let next = self.path.with_extension("new");
            write_synced(File::create(&next)?, &with_checksum(&token.long_text(MORE_CREDITS)))?;
            Ok(fs::rename(next, &self.path).and_then(|()| folder.sync_all())?)
        };
        merge().with_context(|| format!("cannot update the read token in {}", self.path.display()))
    }
}

/// One changed letter could leave a token that parses, and asks for less.
fn with_checksum(token: &str) -> String {
    format!("{token}\n{}", hex::encode(&digest(&SHA256, token.as_bytes()).as_ref()[..8]))
}

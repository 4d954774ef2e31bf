//! Whose keys may read over the network: those that the operator has listed, less any that governance has revoked.
//!
//! A gateway's access key may be its reader's key too. Governance forgets a key that it revokes, so the archive remembers
//! which of its readers have been access keys.

use crate::{Error, lock};
use client::Client;
use protocol::{Directory, Genesis, PublicKey, ShardId};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(2);

/// Clones share what they know.
#[derive(Clone, Default)]
pub struct Readers {
    listed: Vec<PublicKey>,
    /// Those that have been access keys.
    access_keys: Arc<Mutex<BTreeMap<PublicKey, Standing>>>,
    /// Where that is kept.
    file: Option<PathBuf>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
struct Standing {
    is_revoked: bool,
    /// The version of the directory that first showed it.
    as_of: u64,
}

impl From<Vec<PublicKey>> for Readers {
    fn from(listed: Vec<PublicKey>) -> Self {
        Self { listed, ..Self::default() }
    }
}

impl Readers {
    pub fn load(listed: Vec<PublicKey>, genesis: &Genesis, file: PathBuf) -> Result<Self, Error> {
        let advice = "Take every revoked access key out of --reader, and then delete it";
        let kept =
            read(&file).map_err(|why| Error::Setup(format!("cannot use {}: {why}. {advice}", file.display())))?;
        let first = genesis
            .directory
            .access_keys
            .iter()
            .filter(|key| listed.contains(key))
            .map(|&key| (key, Standing::default()));
        Ok(Self { access_keys: Arc::new(Mutex::new(first.chain(kept).collect())), listed, file: Some(file) })
    }

    /// The error is for the reader.
    pub(super) fn require(&self, key: PublicKey) -> Result<(), String> {
        if !self.listed.contains(&key) {
            return Err(format!("its operator has not listed the key {key} with --reader"));
        }
        if lock(&self.access_keys).get(&key).is_some_and(|it| it.is_revoked) {
            return Err(format!("the key {key} is an access key that has been revoked. List another with --reader"));
        }
        Ok(())
    }

    pub(crate) async fn follow_revocations(&self, client: &Client) -> Infallible {
        let (mut saved, trouble) = (lock(&self.access_keys).clone(), monitor::Trouble::new());
        loop {
            if let Ok(directory) = client.governances_directory().await {
                let known = self.learn(&directory);
                if let Some(file) = self.file.clone().filter(|_| known != saved) {
                    let rows = Vec::from_iter(known.clone());
                    match tokio::task::spawn_blocking(move || save(&file, &rows)).await.expect("it does not panic") {
                        Ok(()) => saved = known,
                        Err(why) => trouble.warn(format_args!("cannot note which readers are access keys: {why}")),
                    }
                }
            }
            client.connect(ShardId::GOVERNANCE);
            tokio::time::sleep(INTERVAL).await;
        }
    }

    fn learn(&self, directory: &Directory) -> BTreeMap<PublicKey, Standing> {
        let mut known = lock(&self.access_keys);
        let granted = self.listed.iter().filter(|key| directory.access_keys.contains(key));
        granted.for_each(|&key| _ = known.entry(key).or_default());
        // A checkpoint may be older than the file.
        for (key, standing) in known.iter_mut().filter(|(_, it)| it.as_of <= directory.version) {
            let is_revoked = !directory.access_keys.contains(key);
            if is_revoked != standing.is_revoked || standing.as_of == 0 {
                *standing = Standing { is_revoked, as_of: directory.version };
            }
        }
        known.clone()
    }
}

fn read(file: &Path) -> io::Result<Vec<(PublicKey, Standing)>> {
    match std::fs::read(file) {
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        json => Ok(serde_json::from_slice(&json?)?),
    }
}

/// Archives may share the file, so each key keeps the latest that any of them has learnt.
fn save(file: &Path, rows: &[(PublicKey, Standing)]) -> io::Result<()> {
    let folder = client::lock_folder(&file.with_file_name("."), INTERVAL)?;
    let mut all = [&read(file)?, rows].concat();
    all.sort_by_key(|&(key, it)| (key, Reverse(it.as_of)));
    all.dedup_by_key(|(key, _)| *key);
    let next = file.with_added_extension("new");
    let mut written = std::fs::File::create(&next)?;
    written.write_all(&serde_json::to_vec(&all)?).and_then(|()| written.sync_all())?;
    std::fs::rename(next, file).and_then(|()| folder.sync_all())
}

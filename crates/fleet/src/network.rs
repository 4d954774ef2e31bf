//! A network's folder.
//!
//! ```text
//! genesis.json                 all that anyone trusts; written last, so its presence means that the rest is there
//! access.key                   lets a gateway or a command connect, and read balances; it cannot move money
//! archives-access.key          the same, for archives: it also reads blocks and snapshots
//! operators-access.key         the same, for operators' commands alone: it goes to no gateway or archive
//! contacts                     optional: validators that a client asks for the directory, `KEY HOST:PORT` on each line
//! client/                      what clients keep between runs, such as their checkpoint
//! operators/operator-0.key     commands governance, together with others; only if the keys were made with the network
//! archives/archive.key         an archive that `up` runs, into archive.record; likewise for any other name
//! openings/shard-0.bin         a shard's opening balances
//! validators/shard-0-seat-0/   one validator's config, key, data and log
//! validators/standby-0/        the same; one that was made after the genesis has its public half in member.json
//! ```

use crate::Size;
use anyhow::{Result, ensure};
use client::Connector;
use protocol::{Genesis, Member, NetworkId, PublicKey, Rules, Seat, SecretKey, ShardId};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const ACCESS_KEY_FILE: &str = "access.key";
pub(crate) const ARCHIVES_ACCESS_KEY_FILE: &str = "archives-access.key";
pub(crate) const OPERATORS_ACCESS_KEY_FILE: &str = "operators-access.key";
pub(crate) const OPENINGS_FOLDER: &str = "openings";
pub(crate) const VALIDATORS_FOLDER: &str = "validators";
pub(crate) const OPERATORS_FOLDER: &str = "operators";
pub(crate) const MEMBER_FILE: &str = "member.json";
const LOG_FILE: &str = "node.log";

pub(crate) fn opening_file(shard: ShardId) -> PathBuf {
    Path::new(OPENINGS_FOLDER).join(format!("shard-{shard}.bin"))
}

/// D8: what a network continues if it opens from an export of `old`.
pub(crate) fn lineage(old: &Genesis) -> Vec<NetworkId> {
    [&[old.network][..], &old.continues].concat()
}

/// A validator, by where it began: governance may have given it a seat since, or taken it away. It is written as the
/// name of its folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ValidatorId {
    Seated(ShardId, Seat),
    Standby(usize),
}

impl ValidatorId {
    /// Governance's seats, then each shard's, then the standbys.
    pub(crate) fn all(shards: usize, standbys: usize) -> Vec<Self> {
        let seats = |slot| Seat::all().map(move |seat| Self::Seated(ShardId::from_slot(slot), seat));
        (0..=shards).flat_map(seats).chain((0..standbys).map(Self::Standby)).collect()
    }
}

impl fmt::Display for ValidatorId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Seated(shard, seat) => f.pad(&format!("shard-{shard}-seat-{seat}")),
            Self::Standby(number) => f.pad(&format!("standby-{number}")),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Network {
    dir: PathBuf,
    genesis: Arc<Genesis>,
    /// By number: the standbys that were made in this folder after the genesis.
    later: BTreeMap<usize, Member>,
    access_key_file: &'static str,
}

impl Network {
    /// A client's copy of the folder needs only the genesis and the access key.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        let dir = dir.as_ref();
        let genesis = dir.join(GENESIS_FILE);
        ensure!(
            genesis.exists(),
            "no network in {}: it has no {GENESIS_FILE}. Name another folder, or make one with `ridgeline init`",
            dir.display()
        );
        let genesis = Arc::new(node::read_genesis(&genesis)?);
        let mut network = Self { dir: dir.into(), genesis, later: BTreeMap::new(), access_key_file: ACCESS_KEY_FILE };
        // D8: a genesis of version 5 does not say that it continues another, but its cut does.
        if network.genesis.rules() == Rules::V5
            && let Some(cut) = network.cut()?
        {
            Arc::make_mut(&mut network.genesis).continues = lineage(&cut.genesis);
        }
        network.refresh();
        Ok(network)
    }

    /// M7: it connects with the operators' own access key, if the folder has one. The thief of a key can crowd out its
    /// other holders, and must not keep out those who are to revoke it.
    pub fn open_as_operator(dir: impl AsRef<Path>) -> Result<Self> {
        Self::open_preferring(dir, OPERATORS_ACCESS_KEY_FILE)
    }

    /// V4: it connects with the archives' access key, which may follow, if the folder has one.
    pub fn open_as_archive(dir: impl AsRef<Path>) -> Result<Self> {
        Self::open_preferring(dir, ARCHIVES_ACCESS_KEY_FILE)
    }

    fn open_preferring(dir: impl AsRef<Path>, access_key_file: &'static str) -> Result<Self> {
        let mut network = Self::open(dir)?;
        if network.dir.join(access_key_file).exists() {
            network.access_key_file = access_key_file;
        }
        Ok(network)
    }

    /// Looks for standbys that have been made since. One whose making was cut short has no member file, and is left out.
    pub fn refresh(&mut self) {
        let read = |folder: fs::DirEntry| {
            let number = folder.file_name().to_str()?.strip_prefix("standby-")?.parse().ok()?;
            let member = serde_json::from_str(&input::read_text(folder.path().join(MEMBER_FILE)).ok()?).ok()?;
            (number >= self.genesis.directory.standbys.len()).then_some((number, member))
        };
        self.later =
            fs::read_dir(self.dir.join(VALIDATORS_FOLDER)).into_iter().flatten().flatten().filter_map(read).collect();
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn access_key(&self) -> Result<SecretKey> {
        Ok(node::key_file::read(&self.dir.join(self.access_key_file))?)
    }

    /// Where clients keep what they need between runs, unless they are given a folder of their own.
    pub fn client_folder(&self) -> PathBuf {
        self.dir.join("client")
    }

    pub fn connector(&self) -> Result<Connector> {
        self.connector_in(&self.client_folder())
    }

    /// Its clients keep their checkpoint in `folder`.
    pub fn connector_in(&self, folder: &Path) -> Result<Connector> {
        let checkpoint_file = Some(self.checkpoint_in(folder));
        Ok(Connector {
            genesis: self.genesis.clone(),
            access_key: self.access_key()?,
            checkpoint_file,
            contacts: node::contacts::read(&self.dir)
                .into_iter()
                .collect::<Result<_, _>>()
                .map_err(anyhow::Error::msg)?,
        })
    }

    /// Where commands keep their checkpoint.
    pub fn checkpoint_file(&self) -> PathBuf {
        self.checkpoint_in(&self.client_folder())
    }

    fn checkpoint_in(&self, folder: &Path) -> PathBuf {
        folder.join(format!("checkpoint-{:.8}", self.genesis.network))
    }

    /// Those that are kept in this folder: none, if the operators keep their own.
    pub fn operator_keys(&self) -> Result<Vec<SecretKey>> {
        let files =
            fs::read_dir(self.dir.join(OPERATORS_FOLDER)).into_iter().flatten().flatten().map(|file| file.path());
        let mut files: Vec<_> = files.filter(|file| file.extension().is_some_and(|it| it == "key")).collect();
        files.sort();
        files.iter().map(|file| Ok(node::key_file::read(file)?)).collect()
    }

    /// The file of a ledger shard's opening balances.
    pub fn opening(&self, shard: ShardId) -> PathBuf {
        self.dir.join(opening_file(shard))
    }

    /// At the genesis.
    pub fn size(&self) -> Size {
        let Genesis { openings, directory, .. } = &*self.genesis;
        let accounts = openings.iter().fold(0, |sum, opening| opening.accounts.saturating_add(sum));
        Size { shards: openings.len(), standbys: directory.standbys.len(), accounts }
    }

    /// Those of the genesis, and then the standbys that were made here since.
    pub fn validators(&self) -> Vec<ValidatorId> {
        let mut ids = ValidatorId::all(self.genesis.openings.len(), self.genesis.directory.standbys.len());
        ids.extend(self.later.keys().copied().map(ValidatorId::Standby));
        ids
    }

    pub fn find(&self, key: &PublicKey) -> Option<ValidatorId> {
        self.validators().into_iter().find(|&id| self.member(id).key == *key)
    }

    /// Whether its key is here. It is not if its folder is on another machine, or if it has retired and erased it.
    pub fn can_run(&self, id: ValidatorId) -> bool {
        self.folder(id).join(node::KEY_FILE).exists()
    }

    /// Panics unless `id` is one of [`Self::validators`].
    pub fn member(&self, id: ValidatorId) -> &Member {
        let directory = &self.genesis.directory;
        match id {
            ValidatorId::Seated(shard, seat) => directory.committees[shard.slot()].member(seat),
            ValidatorId::Standby(number) => directory.standbys.get(number).unwrap_or_else(|| &self.later[&number]),
        }
    }

    /// What `ridgeline node` takes.
    pub fn folder(&self, id: ValidatorId) -> PathBuf {
        self.dir.join(VALIDATORS_FOLDER).join(id.to_string())
    }

    /// The validator's disk: its block log and snapshots.
    pub fn data(&self, id: ValidatorId) -> PathBuf {
        self.folder(id).join(node::DATA_FOLDER)
    }

    /// What its process printed, under a [`Supervisor`](crate::Supervisor).
    pub fn log(&self, id: ValidatorId) -> PathBuf {
        self.folder(id).join(LOG_FILE)
    }
}

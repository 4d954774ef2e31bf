use crate::{CONFIG_FILE, Error};
use protocol::ShardId;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

const MAX_VERIFY_THREADS: usize = 256;
const MIN_SEGMENT_BYTES: u64 = 16 << 10;

/// `node.toml`. Relative paths start at the validator's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// `host:port`.
    pub listen: String,
    /// The `host:port` of `/metrics`, `/health` and `/ready`. They ask for no key, so keep it from the public.
    pub monitor: Option<String>,
    /// None for a validator to which the genesis gives no seat: governance gives it its shard (G3).
    pub shard: Option<ShardId>,
    pub genesis: PathBuf,
    /// The shard's opening balances, needed only until the first snapshot. Without them, a ledger shard's validator
    /// gets its state from its peers.
    pub opening: Option<PathBuf>,
    /// Threads that share large batches of signatures with the main one. They raise a shard's highest rate, and only cost
    /// wake-ups where cores are shared, so there are none. Set some where a validator has cores to spare. See journal/decisions/lone-shard.md.
    #[serde(default)]
    pub verify_threads: usize,
    #[serde(default)]
    pub store: store::Config,
    #[serde(default)]
    pub validator: validator::Config,
}

impl NodeConfig {
    pub fn new(
        listen: impl Into<String>,
        shard: impl Into<Option<ShardId>>,
        genesis: impl Into<PathBuf>,
        opening: Option<PathBuf>,
    ) -> Self {
        let (store, validator) = Default::default();
        Self {
            listen: listen.into(),
            monitor: None,
            shard: shard.into(),
            genesis: genesis.into(),
            opening,
            verify_threads: 0,
            store,
            validator,
        }
    }

    pub fn load(folder: &Path) -> Result<Self, Error> {
        let path = folder.join(CONFIG_FILE);
        let text = input::read_text(&path).map_err(Error::file("read the validator's config", &path))?;
        let config: Self = toml::from_str(&text).map_err(|why| Error::invalid("config", &path, why))?;
        config.check().map_err(|why| Error::invalid("config", &path, why))?;
        Ok(config)
    }

    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        let path = folder.join(CONFIG_FILE);
        self.check().map_err(|why| Error::invalid("config", &path, why))?;
        let text = toml::to_string(self).map_err(|why| Error::invalid("config", &path, why))?;
        let written = File::create(&path).and_then(|mut file| file.write_all(text.as_bytes()).and(file.sync_all()));
        written.map_err(Error::file("write", &path))
    }

    fn check(&self) -> Result<(), String> {
        if self.listen.rsplit_once(':').is_none_or(|(host, port)| host.is_empty() || port.parse::<u16>().is_err()) {
            return Err(format!("`listen` must be host:port, such as 0.0.0.0:7000, and is `{}`", self.listen));
        }
        if self.verify_threads > MAX_VERIFY_THREADS {
            return Err(format!("`verify_threads` must be at most {MAX_VERIFY_THREADS}"));
        }
        if self.store.segment_bytes < MIN_SEGMENT_BYTES {
            return Err(format!("`store.segment_bytes` must be at least {MIN_SEGMENT_BYTES}"));
        }
        Ok(())
    }
}

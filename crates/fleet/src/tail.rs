//! D7: the transactions that an export has counted from backups alone. No archive will ever have those blocks, so commands
//! read them here.
//!
//! The cut's hash does not cover the file. It names the end of each shard instead, so a second export from the same sources
//! makes the tail of a network that has opened without one.

use crate::create::write_synced;
use crate::{Cut, ShardEnd};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{AccountOperation, Domain, Hash, Height, Settlement, ShardId, Time, Transfer, codec};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

pub const TAIL_FILE: &str = "tail.bin";

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Tail(pub BTreeMap<ShardId, ShardTail>);

/// All that took effect in a shard's last counted blocks.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ShardTail {
    /// It begins with the next block.
    pub after: Height,
    end: (Height, Option<Hash>),
    /// One [`TailEntry`] after another. Decoded, they take several times the memory.
    entries: Vec<u8>,
}

/// A transfer or an operation that is paid or done.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct TailEntry {
    pub body: TailBody,
    /// At least one.
    pub settlements: Vec<Settlement>,
    /// Of its block.
    pub time: Time,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum TailBody {
    Transfer(Transfer),
    Operation(AccountOperation),
}

impl ShardTail {
    pub fn new(after: Height, end: &ShardEnd) -> Self {
        Self { after, end: (end.height, end.history), entries: Vec::new() }
    }

    pub fn until(&self) -> Height {
        self.end.0
    }

    pub fn push(&mut self, entry: &TailEntry) {
        codec::encode_onto(&mut self.entries, entry);
    }

    pub fn entries(&self) -> impl Iterator<Item = Result<TailEntry>> {
        let mut rest = &self.entries[..];
        std::iter::from_fn(move || (!rest.is_empty()).then(|| Ok(TailEntry::deserialize(&mut rest)?)))
    }
}

impl Tail {
    /// Of the shards that end as in `cut`. It is empty if the folder has none.
    pub(crate) fn read(folder: &Path, cut: &Cut) -> Result<Self> {
        let path = folder.join(TAIL_FILE);
        let read = || -> Result<Self> {
            if !path.try_exists()? {
                return Ok(Self::default());
            }
            let (hash, bytes): (Hash, Vec<u8>) = borsh::from_slice(&fs::read(&path)?)?;
            ensure!(Hash::of(Domain::Export, &bytes) == hash, "it is damaged");
            Ok(borsh::from_slice(&bytes)?)
        };
        let mut tail = read().with_context(|| format!("cannot read {}; copy it from the export", path.display()))?;
        let end_of = |shard: ShardId| cut.shards.get(usize::from(shard.0)).map(|it| (it.height, it.history));
        tail.0.retain(|&shard, it| end_of(shard) == Some(it.end));
        Ok(tail)
    }

    pub(crate) fn write(&self, folder: &Path) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let bytes = codec::encode(self);
        write_synced(&folder.join(TAIL_FILE), &codec::encode(&(Hash::of(Domain::Export, &bytes), &bytes)))
    }
}

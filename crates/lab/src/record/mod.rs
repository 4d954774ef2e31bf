//! The record of a run: all that the checker may look at.
//!
//! ```text
//! record/setup.json           the genesis, and how its balances were made
//! record/part-0/              what one process saw; a run driven from several machines has several parts
//!     requests-0 … -63        what clients sent and got back; each client stays in one of these lanes
//!     anchors                 the headers and certificates that clients accepted, each once
//!     log-gov, log-0 …        one copy of each shard's final blocks
//!     testimony               each validator's final hashes, the liars, new committees, and authorizations that were shown
//!     audit                   the closing balances
//!     seal.json               written last: the length of every file, and how many requests were made
//! ```

mod frames;
mod reader;
mod recorder;
mod rows;
mod trickle;

pub use reader::{Part, Record};
pub use recorder::{Answer, Recorder};
pub use rows::{AnchorId, Attempt, ClosingBalance, Exchange, Heard, Request, Seen, Stamp, Subject, Testimony};

use anyhow::{Context, Result};
use protocol::{Address, Amount, Genesis, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Writers seldom meet in one lane, and the checker takes a lane at a time with all that its clients ever saw.
const LANES: usize = 64;

const SETUP: &str = "setup.json";
const ANCHORS: &str = "anchors";
const TESTIMONY: &str = "testimony";
const AUDIT: &str = "audit";
const SEAL: &str = "seal.json";

/// What is known before the run begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub genesis: Genesis,
    pub funding: Funding,
    /// How many [`Recorder`]s write to it, numbered from 0.
    pub parts: u32,
    /// For a network that ran before: nobody need have recorded sending the transfers that had run and expired by then.
    #[serde(default)]
    pub began: Option<protocol::Time>,
}

/// The opening balances, as a recipe: the checker makes them for itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Funding {
    pub derived: Vec<Derived>,
    pub listed: Vec<(Address, Amount)>,
    #[serde(default)]
    pub cards: Option<Cards>,
}

/// Every account opens with a card that never lapses. Its key, which is also its id, is `SecretKey::derived("card", n)`,
/// where `n` is the first eight bytes of the address, little-endian.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cards {
    pub limit: Amount,
    pub period_s: u32,
}

/// The accounts of `SecretKey::derived(label, 0..count)`, each with the same balance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Derived {
    pub label: String,
    pub count: u64,
    pub balance: Amount,
}

impl Setup {
    pub fn write(&self, run: &Path) -> Result<()> {
        let path = root(run).join(SETUP);
        fs::create_dir_all(root(run))
            .and_then(|()| fs::write(&path, serde_json::to_vec(self)?))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// A part without one was cut short.
#[derive(Serialize, Deserialize)]
struct Seal {
    requests: u64,
    file_bytes: BTreeMap<String, u64>,
}

fn root(run: &Path) -> PathBuf {
    run.join("record")
}

fn part_folder(run: &Path, part: u32) -> PathBuf {
    root(run).join(format!("part-{part}"))
}

fn lane_file(lane: usize) -> String {
    format!("requests-{lane}")
}

fn log_file(shard: ShardId) -> String {
    format!("log-{shard}")
}

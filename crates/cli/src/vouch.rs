//! `ridgeline trust-disk` and `ridgeline muster`.

use crate::terminal::{Code, Terminal};
use anyhow::Result;
use node::Word;
use std::path::{Path, PathBuf};

/// Vouch that a stopped validator's data is the newest that it has written
///
/// For a shard that stands still after a reboot, because its validators are in doubt and wait for one that is gone. Say
/// this only of a folder that was never put back from a copy, and whose machine or volume was not either. If you are
/// wrong, the validator counts as a liar: nobody outside the shard is asked, so never say it of a shard that is `ROLLED BACK`.
/// It is refused for data that is known to be lost or old, and holds until the next
/// reboot. Run it on the validator's host, as its user. See docs/runbooks.md.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline trust-disk network/validators/shard-0-seat-3")]
pub struct TrustDisk {
    /// The validator's folder
    folder: PathBuf,
}

/// Let a stopped validator whose data is lost come back without a rejoin
///
/// For a shard, or governance, in which three or four validators have lost their data at once. You vouch that those and
/// any liars are together at most four. If you are wrong, final transfers can be lost. Once started, the validator takes
/// over what its six peers have signed, so all seven must run. Run it on the validator's host, as its user. See
/// docs/runbooks.md.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ridgeline muster network/validators/shard-0-seat-3")]
pub struct Muster {
    /// The validator's folder
    folder: PathBuf,
}

pub fn trust_disk(args: TrustDisk, terminal: &Terminal) -> Result<Code> {
    vouch(&args.folder, Word::Current, "Its disk is trusted. Start the validator.", terminal)
}

pub fn muster(args: Muster, terminal: &Terminal) -> Result<Code> {
    vouch(&args.folder, Word::Muster, "It will muster its six peers. Start the validator.", terminal)
}

fn vouch(folder: &Path, word: Word, next: &str, terminal: &Terminal) -> Result<Code> {
    node::vouch(folder, word)?;
    terminal.result(serde_json::json!({ "event": "vouched" }), next);
    Ok(Code::Done)
}

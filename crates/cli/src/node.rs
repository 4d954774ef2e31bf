//! `ridgeline node`.

use crate::terminal::{Code, Terminal};
use anyhow::Result;
use std::path::PathBuf;

const EXAMPLES: &str = "\
Examples:
  ridgeline node network/validators/shard-0-seat-3
  RIDGELINE_LOG=debug ridgeline node network/validators/shard-gov-seat-0";

/// Run one validator from its folder, until SIGTERM or Ctrl-C
///
/// The folder holds its config (node.toml), its key and its data. It resumes from that data; if the data is missing,
/// damaged or old, it fetches the shard's state from its peers and rejoins. It logs to standard error.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The validator's folder
    folder: PathBuf,
    /// The data is a copy from some time ago, so the validator must rejoin before it signs anything. A copy that
    /// `ridgeline backup` made says so itself
    #[arg(long)]
    restored_backup: bool,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    node::log_to_stderr();
    match node::run(&args.folder, node::Options { restored_backup: args.restored_backup, during_sync: None }) {
        Err(why @ node::Error::ReadableAgain(_)) => {
            terminal.warn(why);
            return Ok(Code::StartAgain);
        }
        ended => ended?,
    }
    terminal.for_programs(serde_json::json!({ "event": "stopped" }));
    Ok(Code::Done)
}

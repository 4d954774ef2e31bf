//! `ridgeline backup` and `ridgeline restore`.

use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Result, bail, ensure};
use archive::calendar;
use node::Backup;
use std::path::PathBuf;

/// Copy a validator's log and snapshot while it runs, and check the copy by starting from it
///
/// The validator is not paused. The check needs as much memory as the validator's state. The backup holds no key, and
/// is marked, so that a validator that starts on it rejoins before it signs anything.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline backup network/validators/shard-0-seat-3 /backups/monday")]
pub struct BackupArgs {
    /// The validator's folder
    folder: PathBuf,
    /// A folder to make
    to: PathBuf,
}

/// Put a backup in the folder of a validator that has lost its data
///
/// The folder needs its config and its key, and no log. Once started, the validator fetches what came after the backup
/// and rejoins. That takes five others of its shard: a backup does not count toward a quorum.
///
/// Run `ridgeline admin pause` before you stop the validator. Otherwise governance replaces it after `dead_after_ms` (see
/// `ridgeline admin settings`), and its key is retired for good. docs/deploying.md has all the steps.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline restore /backups/monday network/validators/shard-0-seat-3")]
pub struct RestoreArgs {
    /// What `ridgeline backup` made
    backup: PathBuf,
    /// The validator's folder
    folder: PathBuf,
}

pub fn back_up(args: BackupArgs, terminal: &Terminal) -> Result<Code> {
    // Votes come first. If this is refused, the work is done all the same.
    let _ = rustix::process::nice(10);
    let backup = node::back_up(&args.folder, &args.to)?;
    if backup.lacks_end {
        terminal
            .warn("this log has lost its end, and so perhaps final blocks. Back up other validators of its shard too");
    }
    terminal.result(backup, format!("Backed up {} to {}", extent(&backup), args.to.display()));
    Ok(Code::Done)
}

pub fn restore(args: RestoreArgs, terminal: &Terminal) -> Result<Code> {
    let folder = args.folder.display();
    ensure!(
        !args.folder.join(node::RETIRED_FILE).exists(),
        "governance has replaced the validator of {folder}, so there is nothing to restore. Delete the folder, and make a \
         new standby with `ridgeline standby`"
    );
    let backup = match node::restore(&args.backup, &args.folder) {
        Err(node::Error::Store(_)) if node::is_running(&args.folder) => bail!(
            "another process is using {folder}. Before you stop the validator, run `ridgeline admin pause`: otherwise \
             governance replaces it while it is away, and its key is retired for good"
        ),
        restored => restored?,
    };
    let next = format!(
        "Start it, and it will catch up and rejoin: ridgeline node {}\n\
         Keep governance paused until `ridgeline status` shows all seven ready, and then run `ridgeline admin resume`.\n\
         If governance was not paused, it may have replaced this validator: see `ridgeline admin decisions`.",
        input::shell_word(&args.folder)
    );
    terminal.result(backup, format!("Restored {}.\n{next}", extent(&backup)));
    Ok(Code::Done)
}

fn extent(backup: &Backup) -> String {
    format!("{} bytes, up to height {} ({})", grouped(backup.bytes), backup.height, calendar::show(backup.time))
}

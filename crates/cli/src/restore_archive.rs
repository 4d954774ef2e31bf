//! `ridgeline restore-archive`.

use crate::NetworkDir;
use crate::archive::DatabaseArg;
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, bail};
use archive::Location;
use fleet::Network;
use serde_json::json;

const EXAMPLES: &str = "\
Examples:
  ridgeline restore-archive /backups/archive.sqlite
  ridgeline restore-archive old.sqlite --database old.sqlite     give a database page checksums";

/// Put a checked copy of a SQLite archive in place of one that is lost or damaged
///
/// Stop the archive that is to be restored. Gateways may go on running, and turn to the copy by themselves. The database that
/// was there is kept under another name. The copy has page checksums, and the old one's owner and mode.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A backup, or another archive's database. If it has a -wal file, that must lie beside it
    #[arg(value_name = "FILE")]
    source: Location,
    #[command(flatten)]
    network: NetworkDir,
    #[command(flatten)]
    database: DatabaseArg,
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open(&args.network.dir)?;
    let (Location::Sqlite(source), Location::Sqlite(target)) = (args.source, args.database.location(&network)) else {
        bail!(
            "this restores SQLite files only. For PostgreSQL, see \"An archive has lost its database\" in docs/runbooks.md"
        );
    };
    let restored = archive::restore(&source, &target, network.genesis().network);
    let replaced =
        restored.with_context(|| format!("cannot restore {} from {}", target.display(), source.display()))?;
    let mut text = format!("Restored {} from {}. Start the archive.", target.display(), source.display());
    text.extend(
        replaced.iter().map(|it| format!("\nThe old database is now {}. Delete it once all is well.", it.display())),
    );
    let replaced = replaced.map(|it| it.display().to_string());
    terminal
        .result(json!({ "event": "restored", "database": target.display().to_string(), "replaced": replaced }), text);
    Ok(Code::Done)
}

//! `ridgeline migrate-archive`.

use crate::NetworkDir;
use crate::archive::{DatabaseArg, FolderArgs};
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result};
use archive::Location;
use fleet::Network;
use serde_json::json;

const EXAMPLES: &str = "\
Examples:
  ridgeline migrate-archive network/archive.sqlite
  ridgeline migrate-archive postgres://archive@db.example/tollway --files /srv/history";

/// Bring the SQLite or PostgreSQL database of an earlier release into a record and an index
///
/// Stop the archive first. Histories, cursors, statements and receipts stay the same, and the database is left as it was.
/// If this fails or is killed, run it again.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A SQLite file, whose new folders lie beside it unless --database says otherwise, or a postgres:// URL
    #[arg(value_name = "DATABASE", env = "RIDGELINE_ARCHIVE", hide_env_values = true)]
    source: Location,
    #[command(flatten)]
    network: NetworkDir,
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    folders: FolderArgs,
}

pub fn run(Args { source, network, database, folders }: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open(&network.dir)?;
    let mut named = database.named().into_iter().chain([source.clone()]);
    let location =
        named.find(|it| !matches!(it, Location::Postgres(_))).unwrap_or_else(|| DatabaseArg::usual(&network));
    let (writer, show) =
        (folders.take_record(&location, &network)?, &|step, done, all| terminal.progress(step, done, all));
    let (folders, record) = (folders.of(&location, &network, &writer), writer.folder().display().to_string());
    let migrated = folders.migrate(&source, show).and_then(|index| archive::catch_up(folders, index, show));
    migrated.with_context(|| format!("cannot migrate {source}"))?;
    let index = location.index()?.display().to_string();
    let text = format!(
        "Migrated {source} into {record}, with its index in {index}. Give that name to the archive and its readers.\n\
         Keep the old database until the record is backed up."
    );
    terminal.result(json!({ "event": "migrated", "record": record, "database": index }), text);
    Ok(Code::Done)
}

//! `ridgeline archive`.

use crate::NetworkDir;
use crate::service::{MonitorArg, serve};
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result};
use archive::record::{Entry, Writer};
use archive::{Database, Indexer, Keeping, Location, Settings, Share, Watch};
use fleet::Network;
use protocol::{Seat, ShardId};
use serde_json::json;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

pub const KEY_FILE: &str = "archive.key";
const DATABASE_FILE: &str = "archive.sqlite";

const EXAMPLES: &str = "\
Examples:
  ridgeline archive
  ridgeline archive --record /var/lib/ridgeline/record --store s3://tollway-history/a";

/// Keep the shards' history, until SIGTERM or Ctrl-C
///
/// It verifies every block, keeps it in immutable files, and indexes it. It resumes where it left off, however it ended.
/// It needs the network's genesis.json, archives-access.key (or an access.key that may follow), and at first its openings/.
/// `history`, `lookup`, `feed`, `statement` and the gateway read what it writes.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    network: NetworkDir,
    #[command(flatten)]
    monitor: MonitorArg,
    #[command(flatten)]
    database: DatabaseArg,
    /// The folder that keeps the blocks [default: NAME.record beside NAME.sqlite; for PostgreSQL, postgres-NAME.record in
    /// the network's folder]
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Move the record's finished files to s3://BUCKET/PREFIX, or to a folder on another disk. The record remembers it.
    /// S3 is set up by AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT
    #[arg(long, env = "RIDGELINE_STORE", hide_env_values = true, value_name = "ADDRESS")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    store: Option<String>,
    /// Index only this share of the shards, beside other processes with the same record and database
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    share: Share,
    /// The key by which validators know this archive, and keep blocks for it [default: archive.key in the network's
    /// folder, if it is there]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// If the validators no longer have the next blocks, record a gap and go on from the present
    #[arg(long)]
    accept_gaps: bool,
    /// Accept a gap although these validators do not say that they lack its blocks: seats such as 3/5, or a whole shard's
    /// number. What only they hold is given up
    #[arg(long, value_name = "SEATS", requires = "accept_gaps", value_delimiter = ',', value_parser = seats)]
    without: Vec<Seats>,
    /// Only open the days again that were closed while this machine's clock was ahead, and end. Their statements will change
    #[arg(long)]
    reopen_days: bool,
    /// Of one shard's blocks. After a crash, at most this much is indexed again [default: 64 MiB, or four times the size of the
    /// shard's state if that is more]
    #[arg(long, value_name = "BYTES")]
    checkpoint_every: Option<u64>,
    /// Open a new partition after so many transfers. Allow 800 bytes of PostgreSQL's shared_buffers for each
    #[arg(long, value_name = "N", default_value_t = Keeping::default().partition_size, value_parser = clap::value_parser!(u64).range(1..))]
    partition_size: u64,
    /// Move old partitions to Parquet files in this folder, which is this archive's alone. Its readers need the folder
    /// too, and so do its backups
    #[arg(long, value_name = "DIR")]
    files: Option<PathBuf>,
    /// How long a full partition stays in the database first, such as 36h
    #[arg(long, value_name = "SPAN", requires = "files", default_value_t = Keeping::default().keep.into())]
    keep: humantime::Duration,
    /// Validators keep a block until it has been in a finished file for this long. Make it longer than a restore may take
    /// the record back
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = crate::seconds)]
    sign_after: Duration,
}

type Seats = Vec<(ShardId, Seat)>;

fn seats(text: &str) -> Result<Seats, &'static str> {
    let shard = text.split('/').next().and_then(|number| number.parse::<ShardId>().ok());
    let all = shard.into_iter().flat_map(|shard| Seat::all().map(move |seat| (shard, seat)));
    let named = Seats::from_iter(all.filter(|(shard, seat)| !text.contains('/') || text == format!("{shard}/{seat}")));
    if named.is_empty() { Err("expected a seat such as 3/5, or a shard's number") } else { Ok(named) }
}

#[derive(Clone, clap::Args)]
pub struct DatabaseArg {
    /// The archive's: a SQLite file, or a postgres:// URL [default: archive.sqlite in the network's folder]
    #[arg(long, env = "RIDGELINE_ARCHIVE", hide_env_values = true, display_order = 97)]
    database: Option<Location>,
}

impl DatabaseArg {
    /// For a command that can do without an archive: none if no database was named, and the usual one is not there.
    pub fn existing(self, network: &Network) -> Option<Location> {
        (self.database.is_some() || network.dir().join(DATABASE_FILE).exists()).then(|| self.location(network))
    }

    /// What leads a printed command to the same archive. A URL may hold a password, so it is not printed.
    pub fn as_option(&self) -> String {
        match &self.database {
            Some(Location::Sqlite(path)) => format!(" --database {}", input::shell_word(path)),
            Some(Location::Postgres(_)) if std::env::var_os("RIDGELINE_ARCHIVE").is_none() => " --database URL".into(),
            _ => String::new(),
        }
    }

    pub fn named(self) -> Option<Location> {
        self.database
    }

    pub fn location(self, network: &Network) -> Location {
        self.database.unwrap_or_else(|| Location::Sqlite(network.dir().join(DATABASE_FILE)))
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open_as_archive(&args.network.dir)?;
    let database = args.database.location(&network);
    database.check()?;
    let record = args.record.map_or_else(|| database.usual_record(network.dir()), Ok)?;
    if args.reopen_days {
        let writer = Writer::open(&record, args.store.as_deref(), network.genesis().network)?;
        let writer = writer.with_context(|| format!("an archive runs on {}. Stop it first", record.display()))?;
        let database = Database::for_writing(database, network.genesis().network)?;
        writer.synced().into_keys().for_each(|shard| writer.append(shard, &Entry::Reopen));
        writer.sync()?;
        let shards = Indexer::reopen_days(&database, None, archive::calendar::now())?;
        let text = format!("Days that have not come yet were closed in {shards} shards. None is now.");
        terminal.result(json!({ "event": "reopened", "shards": shards }), text);
        return Ok(Code::Done);
    }
    let (genesis, connector) = (network.genesis().clone(), network.connector()?);
    let key = args.key.or(Some(network.dir().join(KEY_FILE)).filter(|path| path.exists()));
    if key.is_none() {
        terminal
            .warn("this archive has no key, so validators keep no blocks for it: if it falls far behind, it has a gap");
    }
    let settings = Settings {
        record,
        store: args.store,
        database,
        share: args.share,
        key: key.map(|path| node::key_file::read(&path)).transpose()?,
        validators_device: network
            .validators()
            .into_iter()
            .find_map(|id| Some(network.folder(id).metadata().ok()?.dev())),
        findings: Default::default(),
        opening: Box::new(move |shard| network.opening(shard)),
        checkpoint_every_bytes: args.checkpoint_every,
        keeping: Keeping { partition_size: args.partition_size, files: args.files, keep: args.keep.into() },
        accept_gaps: args.accept_gaps,
        without: args.without.concat(),
        sign_after: args.sign_after,
    };
    serve(async |stop| {
        let _monitor = args.monitor.start(Watch::new(genesis.clone(), &settings))?;
        let (database, record) = (settings.database.to_string(), settings.record.display().to_string());
        let text = format!("Archiving into {record}, with its index in {database}.");
        terminal.result(json!({ "event": "started", "database": database, "record": record }), text);
        if let Err(error) = archive::follow(connector, settings, stop).await {
            // At once, since a shard's thread may still be running, and needs the runtime.
            monitor::flush_log();
            terminal.error(client::ErrorCode::Other, &error.to_string());
            std::process::exit(Code::Failed as i32);
        }
        Ok(())
    })?;
    terminal.result(json!({ "event": "stopped" }), "stopped");
    Ok(Code::Done)
}

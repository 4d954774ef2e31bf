//! `ridgeline archive`.

use crate::NetworkDir;
use crate::service::{MonitorArg, serve};
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, ensure};
use archive::record::{Entry, Record, Writer};
use archive::{Findings, Folders, Indexer, Keeping, Listening, Location, Retention, Settings, Share, Watch};
use fleet::Network;
use protocol::{PublicKey, Seat, ShardId, Time};
use serde_json::json;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

pub const KEY_FILE: &str = "archive.key";
const INDEX_FOLDER: &str = "archive.index";
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

const EXAMPLES: &str = "\
Examples:
  ridgeline archive
  ridgeline archive --record /var/lib/ridgeline/record --store s3://tollway-history/a
  ridgeline archive --listen 0.0.0.0:8446 --reader 5c1e…,9a07…     for gateways on other machines";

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
    #[command(flatten)]
    folders: FolderArgs,
    /// Also answer readers on other machines here, over TLS. They name it as ridgeline://KEY@HOST:PORT?key=FILE, with this
    /// archive's public key and a file with their own
    #[arg(long, env = "RIDGELINE_ARCHIVE_LISTEN", value_name = "ADDRESS", requires = "readers")]
    listen: Option<SocketAddr>,
    /// The public keys of those readers, from `ridgeline keygen`. Each can read all history
    #[arg(long = "reader", env = "RIDGELINE_ARCHIVE_READERS", value_name = "KEYS", value_delimiter = ',')]
    #[arg(value_parser = crate::keys::public_key)]
    readers: Vec<PublicKey>,
    /// Only make the index again from the record, and end. A damaged or lost one is made again without this
    #[arg(long, conflicts_with = "reopen_days")]
    reindex: bool,
    /// With --reindex: leave out the days before this one, which is quicker. The record keeps them
    #[arg(long, value_name = "YYYY-MM-DD", requires = "reindex", value_parser = start_of_day)]
    since: Option<Time>,
    /// Index only this share of the shards. Questions that need another are answered `behind`
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    share: Share,
    /// The key by which validators know this archive, and keep blocks for it [default: archive.key in the network's
    /// folder, if it is there]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// If the validators no longer have the next blocks, record a gap and go on from the present
    // Off, since a gap is for good. It is for when no other archive or backup has those blocks. See journal/decisions/switches.md.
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
    /// Close a partition after so many transfers, if that is before its day is over
    #[arg(long, value_name = "N", default_value_t = Keeping::default().partition_size, value_parser = clap::value_parser!(u64).range(1..))]
    partition_size: u64,
    /// How long a closed partition stays in the index, such as 36h. Questions then read its Parquet files
    #[arg(long, value_name = "SPAN", default_value = "35d")]
    keep: humantime::Duration,
    /// Delete history once it is so old, such as 7y or 500d: the record, the Parquet files and the index. At least 402 days
    // It bounds the disk, and is off since it cannot be undone. Set it to the time for which the law lets history be kept.
    // See journal/decisions/deleting-history.md.
    #[arg(long, env = "RIDGELINE_DELETE_AFTER", value_name = "SPAN", default_value = "never", value_parser = span_or_never)]
    delete_after: MaybeSpan,
    /// Let it delete all up to this day at once. Otherwise it refuses to delete over a week's history in one step
    #[arg(long, env = "RIDGELINE_CONFIRM_DELETE", value_name = "YYYY-MM-DD", requires = "delete_after", value_parser = start_of_day)]
    confirm_delete: Option<Time>,
    /// Validators keep a block until it has been in a finished file for this long. Make it longer than a restore may take
    /// the record back
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = crate::seconds)]
    sign_after: Duration,
}

#[derive(clap::Args)]
pub struct FolderArgs {
    /// The folder that keeps the blocks [default: NAME.record beside NAME.index]
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Move the record's finished files to s3://BUCKET/PREFIX, or to a folder on another disk. The record remembers it.
    /// S3 is set up by AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT
    #[arg(long, env = "RIDGELINE_STORE", hide_env_values = true, value_name = "ADDRESS")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    store: Option<String>,
    /// The folder of the Parquet files of closed days, which is this archive's alone [default: NAME.index/files]
    #[arg(long, env = "RIDGELINE_FILES", value_name = "DIR")]
    files: Option<PathBuf>,
}

impl FolderArgs {
    fn record(&self, location: &Location) -> Result<PathBuf> {
        let usual = location.record()?;
        Ok(self.record.clone().unwrap_or(usual))
    }

    /// For a command that must not run beside the archive.
    pub fn take_record(&self, location: &Location, network: &Network) -> Result<Writer> {
        self.take_record_kept_for(None, location, network)
    }

    fn take_record_kept_for(&self, limit: MaybeSpan, location: &Location, network: &Network) -> Result<Writer> {
        let record = self.record(location)?;
        let writer = Writer::open_copy_too(&record, self.store.as_deref(), network.genesis(), limit)?;
        writer.with_context(|| format!("an archive runs on {}. Stop it first", record.display()))
    }

    pub fn of<'a>(&'a self, location: &'a Location, network: &'a Network, writer: &'a Writer) -> Folders<'a> {
        Folders { genesis: network.genesis(), record: writer.record(), location, files: self.files.as_deref() }
    }
}

type MaybeSpan = Option<Duration>;

fn span_or_never(text: &str) -> Result<MaybeSpan, humantime::DurationError> {
    (!["", "never"].contains(&text)).then(|| humantime::parse_duration(text)).transpose()
}

fn start_of_day(date: &str) -> Result<Time, String> {
    archive::calendar::day(date, "UTC").map(|day| day.start).map_err(|why| why.to_string())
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
    /// The archive's index, or its ridgeline:// address [default: archive.index in the network's folder]
    #[arg(long, env = "RIDGELINE_ARCHIVE", hide_env_values = true, display_order = 97)]
    database: Option<Location>,
}

impl DatabaseArg {
    pub fn usual(network: &Network) -> Location {
        Location::Local(network.dir().join(INDEX_FOLDER))
    }

    /// For a command that can do without an archive: none if no database was named, and the usual one is not there.
    pub fn existing(self, network: &Network) -> Option<Location> {
        (self.database.is_some() || Self::usual(network).exists()).then(|| self.location(network))
    }

    /// What leads a printed command to the same archive. A URL of an earlier release may hold a password, so none is printed.
    pub fn as_option(&self) -> String {
        match &self.database {
            Some(Location::Local(path)) => format!(" --database {}", input::shell_word(path)),
            Some(_) if std::env::var_os("RIDGELINE_ARCHIVE").is_none() => " --database URL".into(),
            _ => String::new(),
        }
    }

    pub fn named(self) -> Option<Location> {
        self.database
    }

    pub fn location(self, network: &Network) -> Location {
        self.database.unwrap_or_else(|| Self::usual(network))
    }
}

pub fn run(args: Args, terminal: &Terminal) -> Result<Code> {
    let network = Network::open_as_archive(&args.network.dir)?;
    let database = args.database.location(&network);
    let record = args.folders.record(&database)?;
    if database.old_file().is_some() {
        let (genesis, location) = (network.genesis(), &database);
        let record = &Record::with_store(&record, args.folders.store.as_deref(), genesis.network)?;
        Folders { genesis, record, location, files: None }.require_migrated()?;
    }
    ensure!(args.since < Some(archive::calendar::now()), "--since names a day that has not begun");
    if args.reindex || args.reopen_days {
        let is_old = database.old_file().is_some();
        let no_record =
            || format!("there is no record in {}. Give the archive's usual --record and --store", record.display());
        ensure!(record.exists() || args.folders.store.is_some() || is_old, no_record());
        args.delete_after.map(|span| Retention::new(network.genesis(), span, None)).transpose()?;
        let writer = args.folders.take_record_kept_for(args.delete_after, &database, &network)?;
        let (folders, show) =
            (args.folders.of(&database, &network, &writer), &|step, done, all| terminal.progress(step, done, all));
        // The index may be all that is left of the history, so it goes only for a record that can make it again.
        ensure!(!writer.synced().is_empty() || is_old || folders.is_migrated()?, no_record());
        if args.reindex {
            folders.require_whole_end(&writer)?;
            let index = match args.since {
                Some(time) => folders.begin_index_since(time, show),
                None => (writer.record().require_complete())
                    .and_then(|()| folders.give_up_index())
                    .and_then(|()| folders.open_index(show)),
            };
            archive::reindex(folders, index?, args.partition_size, show)?;
            terminal.result(json!({ "event": "reindexed" }), format!("Made {} again.", database.index()?.display()));
            return Ok(Code::Done);
        }
        let database = folders.open_index(show)?;
        writer.synced().into_keys().for_each(|shard| writer.append(shard, &Entry::Reopen));
        writer.sync()?;
        let shards = Indexer::reopen_days(&database, None, archive::calendar::now())?;
        let text = format!("Days that have not come yet were closed in {shards} shards. None is now.");
        terminal.result(json!({ "event": "reopened", "shards": shards }), text);
        return Ok(Code::Done);
    }
    let (genesis, connector) = (network.genesis().clone(), network.connector()?);
    let retention = args.delete_after.map(|span| Retention::new(&genesis, span, args.confirm_delete)).transpose()?;
    let key = args.key.or(Some(network.dir().join(KEY_FILE)).filter(|path| path.exists()));
    if key.is_none() {
        terminal
            .warn("this archive has no key, so validators keep no blocks for it: if it falls far behind, it has a gap");
    }
    let key = key.map(|path| node::key_file::read(&path)).transpose()?;
    let listening = args.listen.map(|address| {
        let key = key.clone().context("--listen needs the archive's --key, by which its readers know it")?;
        let readers = archive::Readers::load(args.readers, &genesis, network.dir().join("archive-readers.json"))?;
        anyhow::Ok(Listening { address, key, readers })
    });
    let settings = Settings {
        listening: listening.transpose()?,
        record,
        store: args.folders.store,
        database,
        share: args.share,
        key,
        validators_device: network
            .validators()
            .into_iter()
            .find_map(|id| Some(network.folder(id).metadata().ok()?.dev())),
        findings: Default::default(),
        opening: Box::new(move |shard| network.opening(shard)),
        checkpoint_every_bytes: args.checkpoint_every,
        keeping: Keeping {
            partition_size: args.partition_size,
            files: args.folders.files,
            keep: args.keep.into(),
            retention,
        },
        accept_gaps: args.accept_gaps,
        without: args.without.concat(),
        sign_after: args.sign_after,
    };
    serve(async |stop| {
        let _monitor = args.monitor.start(Watch::new(genesis.clone(), &settings))?;
        let (database, record) =
            (settings.database.index()?.display().to_string(), settings.record.display().to_string());
        let text = format!("Archiving into {record}, with its index in {database}.");
        terminal.result(json!({ "event": "started", "database": database, "record": record }), text);
        let findings = settings.findings.clone();
        let followed = tokio::select! {
            followed = archive::follow(connector, settings, stop) => followed,
            () = show_progress(&findings, terminal) => Ok(()),
        };
        if let Err(error) = followed {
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

/// Never ends. A restart after a crash takes a segment or two, and is not shown.
async fn show_progress(findings: &Findings, terminal: &Terminal) {
    let mut shown = None;
    loop {
        let now = findings.catching_up().filter(|&(_, _, all)| all == 0 || all > 3);
        match (now, shown) {
            (Some((step, done, all)), _) => terminal.progress(step, done, all),
            (None, Some((step, _, all))) => terminal.progress(step, all, all),
            (None, None) => {}
        }
        shown = now;
        tokio::time::sleep(PROGRESS_INTERVAL).await;
    }
}

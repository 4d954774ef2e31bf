//! Starting and stopping.

use crate::bookmark::{Age, Bookmark, BookmarkFile};
use crate::clock::Clock;
use crate::folder::{
    OLD_COPY_FILE, RETIRED_FILE, erase_key, lock_data, note_network, read_opening, require_network, retire,
};
use crate::loader::Loader;
use crate::rereader::Rereader;
use crate::shell::{Ending, Shell, news_channel};
use crate::sockets::{SocketThread, Sockets};
use crate::syncer::Syncer;
use crate::watch::Watch;
use crate::writer::Writer;
use crate::{CONFIG_FILE, DATA_FOLDER, Error, KEY_FILE, NodeConfig, Recovered, Waker, acquaintances, key_file};
use chain::Chain;
use monitor::Monitor;
use net::Links;
use protocol::wire::{Status, ValidatorState};
use protocol::{Genesis, ShardId};
use rustix::process::{Resource, getrlimit, setrlimit};
use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use store::{Disk, FileKind, Folder};
use tokio::signal::unix::{SignalKind, signal};
use validator::{Core, Setup, Validator};

/// Enough for all the clients, peers and strangers that the links allow.
const OPEN_FILES: u64 = 16_384;
/// N2: so many `verify_threads` say that there are cores to spare, for the sockets and for large writes too.
const MANY_THREADS: usize = 4;
/// R3: a validator whose disk is empty fetches a snapshot rather than load so many opening balances. It would have to follow
/// them with every block since, or hold both states at once.
const LARGE_OPENING: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// R3: the data folder is a copy from the past, so nothing is signed until a rejoin is final.
    pub restored_backup: bool,
    /// Runs as a part of each sync of the log, on its thread. Tests make a slow disk with it.
    pub during_sync: Option<fn()>,
}

/// Runs the validator of `folder` on this thread until SIGTERM or SIGINT, until governance retires it, or until its
/// disk fails. It brings its own tokio runtime, so it cannot be called inside one.
pub fn run(folder: &Path, options: Options) -> Result<(), Error> {
    // A folder that is in use is refused further on, in plainer words than a busy port's.
    let Some(address) = NodeConfig::load(folder)?.monitor.filter(|_| !crate::is_running(folder)) else {
        return run_with(folder, options, |validator, _| validator);
    };
    let watch = Watch::new(folder.join(DATA_FOLDER));
    let _monitor = Monitor::start(&address, watch.clone()).map_err(Error::Monitor)?;
    run_with(folder, options, |validator, waker| watch.attach(validator, waker))
}

/// Like [`run`], but drives whatever `wrap` makes of the validator, and serves no metrics.
pub fn run_with<C: Core>(
    folder: &Path,
    options: Options,
    wrap: impl FnOnce(Validator, Waker) -> C,
) -> Result<(), Error> {
    let mut config = NodeConfig::load(folder)?;
    config.validator.acquaintances = acquaintances::read(folder);
    // Contacts are only a help, so a bad one must not keep a validator down.
    let contacts = crate::contacts::read(&folder.join(&config.genesis).with_file_name("")).into_iter();
    config.validator.contacts.extend(contacts.filter_map(|it| it.inspect_err(|why| tracing::warn!("{why}")).ok()));
    if folder.join(RETIRED_FILE).exists() {
        erase_key(folder)?;
        tracing::info!("this validator is retired, and its key erased; its folder can be deleted");
        return Ok(());
    }
    let key = key_file::read(&folder.join(KEY_FILE))?;
    let genesis = Arc::new(crate::read_genesis(&folder.join(&config.genesis))?);
    if let Some(shard) = config.shard.filter(|&shard| genesis.directory.committee(shard).is_none()) {
        let why = format!("the genesis has no shard {shard}");
        return Err(Error::invalid("config", &folder.join(CONFIG_FILE), why));
    }
    // Nothing has been changed so far, and nothing is unless both of these are ours.
    let listener = listen(folder, &config.listen)?;
    let disk = lock_data(folder, key.public())?;
    require_network(folder, genesis.network)?;
    allow_open_files();
    // R3: the flag is given once, and this process may end before it has written anything.
    let mark = folder.join(DATA_FOLDER).join(OLD_COPY_FILE);
    if options.restored_backup && !mark.exists() {
        disk.create(OLD_COPY_FILE).and_then(|_| disk.sync_names()).map_err(Error::file("make", &mark))?;
    }

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(Error::Resources)?;
    // Log rotation and closed terminals send SIGHUP. The handler outlasts its listener, and so the signal is ignored.
    drop(runtime.block_on(async { signal(SignalKind::hangup()) }).map_err(Error::Resources)?);
    let mut found = load(folder, &config, &genesis, &disk)?;
    let mut bookmark = BookmarkFile::open_or_remove(key.public(), folder)?;
    note_network(&disk, genesis.network);
    let age = match &mut bookmark {
        Some(file) => file.change(|it| found.judge(it))?,
        None => found.judge(&mut Bookmark::default()),
    };
    let Recovered { log, mut replay, damage, unread, changes, .. } = found;
    let relied_on = replay.start();
    if changes.taken > 0 {
        tracing::info!("took {} files of changes in place of their log", changes.taken);
    }
    #[cfg(target_os = "linux")]
    crate::huge_pages::take_the_last();
    if let Some(damage) = damage {
        tracing::warn!("the log is damaged: {damage}");
    }
    if age == Age::Old {
        tracing::warn!("this data is older than what this validator has written since the machine started");
    }
    let marked = mark.exists().then(|| disk.clone());
    if marked.is_some() {
        replay.distrust();
    }

    let verifier = crate::verifier::with_threads(config.verify_threads).map_err(Error::Resources)?;
    let setup = Setup { key: key.clone(), config: config.validator, verifier, entropy: key_file::random_bytes() };
    let clock = Clock::start();
    let validator = replay.finish(setup, clock.now()).with_build(monitor::build_id());
    tracing::info!("this is build {}", monitor::build_id());
    match validator.status() {
        Status { standing: ValidatorState::Standby, .. } => {
            tracing::info!("standby {} is on {}", key.public(), config.listen)
        }
        Status { shard, final_height, .. } => {
            tracing::info!(
                "validator {} of shard {shard} is on {}, at height {final_height}",
                key.public(),
                config.listen
            );
        }
    }

    let (waker, news) = news_channel();
    let core = wrap(validator, waker.clone());
    let rereader = Rereader::start(unread, disk.clone(), waker.clone()).map_err(Error::Resources)?;
    let mut writer = Writer::new(log, disk, waker.clone());
    writer.relied_on = relied_on;
    (writer.bookmark, writer.marked) = (bookmark, marked);
    let has_spare_cores = config.verify_threads >= MANY_THREADS;
    let mut syncer = Syncer::new(writer, waker.clone(), has_spare_cores, options.during_sync);
    let (identity, network) = (key.clone(), genesis.network);
    let open = move || Ok(Sockets::new(Links::validator(&identity, network, listener)?, clock));
    let ending = runtime.block_on(async {
        waker.stop_on_signals()?;
        io::Result::Ok(if has_spare_cores {
            Shell::new(core, folder, SocketThread::start(open).await?, &mut syncer, news, clock)?.run(rereader).await
        } else {
            Shell::new(core, folder, open()?, &mut syncer, news, clock)?.run(rereader).await
        })
    });
    runtime.shutdown_background();
    let last_sync = syncer.finish();

    let disk_failed = |cause| Error::DiskFailed { path: folder.join(DATA_FOLDER), cause };
    match ending.map_err(Error::Resources)?.and_then(|ending| last_sync.map(|()| ending)).map_err(disk_failed)? {
        Ending::Stopped => {}
        Ending::Readable(file) => return Err(Error::ReadableAgain(file)),
        Ending::Retired => {
            retire(folder, key.public())?;
            let _ = std::fs::remove_file(crate::bookmark_path(key.public()));
        }
    }
    tracing::info!("stopped");
    Ok(())
}

fn load(folder: &Path, config: &NodeConfig, genesis: &Arc<Genesis>, disk: &Folder) -> Result<Recovered<Folder>, Error> {
    let loader = &Loader::default();
    let is_large =
        |shard: &ShardId| genesis.openings.get(usize::from(shard.0)).is_some_and(|it| it.accounts >= LARGE_OPENING);
    let is_empty = disk.list().is_ok_and(|names| names.iter().all(|name| FileKind::of(name).is_none()));
    let opening = || match config.shard.filter(|shard| is_empty && is_large(shard)) {
        Some(shard) => Ok(Chain::stateless(genesis.clone(), shard)),
        None => read_opening(folder, config, genesis.clone(), loader),
    };
    crate::recover(disk.clone(), config.store.clone(), genesis, config.shard, opening, loader)
}

fn listen(folder: &Path, address: &str) -> Result<TcpListener, Error> {
    net::listen(address).map_err(|cause| match cause.kind() {
        io::ErrorKind::AddrInUse if crate::is_running(folder) => store::Error::InUse(folder.join(DATA_FOLDER)).into(),
        io::ErrorKind::AddrInUse => Error::PortInUse(address.to_owned()),
        _ => Error::Listen { address: address.to_owned(), cause },
    })
}

/// Raises the soft limit, which is often 1,024, as far as the hard one allows.
fn allow_open_files() {
    let mut limit = getrlimit(Resource::Nofile);
    if limit.current.is_some_and(|current| current < OPEN_FILES) {
        limit.current = Some(limit.maximum.map_or(OPEN_FILES, |maximum| maximum.min(OPEN_FILES)));
        if let Err(error) = setrlimit(Resource::Nofile, limit) {
            tracing::warn!("cannot raise the limit on open files: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Hash, Opening, fixtures};

    /// The file is missing, so whoever wants it fails.
    #[test]
    fn only_an_empty_disk_does_without_its_opening_and_only_if_that_is_large() {
        let starts = |accounts, is_new| {
            let folder = tempfile::tempdir().unwrap();
            let genesis = fixtures::genesis(vec![Opening { accounts, total: Amount(accounts), root: Hash::ZERO }]);
            let config = NodeConfig::new("localhost:1", ShardId(0), "genesis.json", Some("opening".into()));
            let disk = Folder::lock(&folder.path().join(DATA_FOLDER)).unwrap();
            if is_new {
                crate::format(disk.clone(), config.store.clone()).unwrap();
            }
            load(folder.path(), &config, &Arc::new(genesis), &disk).is_ok()
        };
        assert!(starts(LARGE_OPENING, false));
        assert!(!starts(LARGE_OPENING, true) && !starts(LARGE_OPENING - 1, false));
    }
}

//! The housekeeper's threads. A chore that fails is tried again, and stops no shard from being written.

use super::{Shared, Stop};
use crate::{Database, Error, Folder, Housekeeper, Pause};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const INTERVAL: Duration = Duration::from_millis(500);
const BETWEEN_SCRUBS: Duration = Duration::from_secs(30);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(300);
/// Another process of this archive may be just starting, with a folder of its own.
const FOLDER_PATIENCE: Duration = Duration::from_secs(10);

pub(super) fn start(
    shared: &Arc<Shared>,
    database: &Arc<Database>,
    stop: &Arc<Stop>,
    threads: &mut JoinSet<Result<(), Error>>,
) {
    let housekeeper =
        Housekeeper::new(database.clone(), shared.settings.keeping.clone()).with_max_rewind(shared.settings.sign_after);
    threads.spawn_blocking({
        let work = if shared.settings.keeping.files.is_some() { keep_files } else { require_own_files };
        let (housekeeper, shared, stop) = (housekeeper.clone(), shared.clone(), stop.clone());
        move || work(&housekeeper, &shared, &stop)
    });
    threads.spawn_blocking({
        let (housekeeper, stop) = (housekeeper.clone(), stop.clone());
        move || {
            add_second_entries(&housekeeper, &stop);
            Ok(())
        }
    });
    let stop = stop.clone();
    threads.spawn_blocking(move || {
        repeat(&stop, "open a new partition", || housekeeper.roll());
        Ok(())
    });
}

fn add_second_entries(housekeeper: &Housekeeper, stop: &Stop) {
    let mut pause = INTERVAL;
    while let Err(why) = housekeeper.add_second_entries(&|span| rest(stop, span))
        && rest(stop, pause)
    {
        tracing::warn!("cannot give older rows their second entries: {why}");
        pause = (2 * pause).min(MAX_RETRY_PAUSE);
    }
}

/// Says whether to go on.
fn rest(stop: &Stop, span: Duration) -> bool {
    stop.sleep(span);
    !stop.is_asked()
}

fn require_own_files(
    housekeeper: &Housekeeper,
    Shared { settings, genesis, .. }: &Shared,
    stop: &Arc<Stop>,
) -> Result<(), Error> {
    let started = Instant::now();
    while let Some(key) = settings.key.as_ref().filter(|_| !stop.is_asked()) {
        match housekeeper.require_own_files(genesis.network, key.public()) {
            Err(why @ Error::Setup(_)) if started.elapsed() > FOLDER_PATIENCE => return Err(why),
            Err(_) => stop.sleep(INTERVAL),
            Ok(()) => break,
        }
    }
    Ok(())
}

/// A folder that cannot be used ends the archive, since its operator has just named it.
fn keep_files(
    housekeeper: &Housekeeper,
    Shared { settings, genesis, .. }: &Shared,
    stop: &Arc<Stop>,
) -> Result<(), Error> {
    while !stop.is_asked() {
        match housekeeper.take_folder(&settings.database, genesis, settings.key.as_ref().map(|key| key.public())) {
            Ok(None) | Err(Error::Database(_) | Error::Behind { .. }) => stop.sleep(INTERVAL),
            Ok(Some(folder)) => {
                let folder = Arc::new(folder);
                detach(&folder, stop, "move a partition to files", Folder::export);
                detach(&folder, stop, "merge files", Folder::merge);
                let findings = settings.findings.clone();
                detach(&folder, stop, "check the files", move |folder, pause| {
                    folder.scrub(&findings, pause).map(|()| pause(BETWEEN_SCRUBS))
                });
                break;
            }
            Err(why) => return Err(why),
        }
    }
    Ok(())
}

/// Nobody waits for its end: some steps are long, and it is safe to end the process at any point.
fn detach(
    folder: &Arc<Folder>,
    stop: &Arc<Stop>,
    name: &'static str,
    chore: impl Fn(&Folder, Pause) -> Result<bool, Error> + Send + 'static,
) {
    let (folder, stop) = (folder.clone(), stop.clone());
    std::thread::spawn(move || repeat(&stop, name, || chore(&folder, &|span| rest(&stop, span))));
}

/// `chore` says whether it found something to do.
fn repeat(stop: &Stop, name: &str, mut chore: impl FnMut() -> Result<bool, Error>) {
    let mut pause = INTERVAL;
    while !stop.is_asked() {
        pause = match chore() {
            Ok(true) => Duration::ZERO,
            Ok(false) => INTERVAL,
            Err(_) if stop.is_asked() => return,
            Err(why) => {
                tracing::warn!("cannot {name}: {why}");
                (2 * pause.max(INTERVAL)).min(MAX_RETRY_PAUSE)
            }
        };
        stop.sleep(pause);
    }
}

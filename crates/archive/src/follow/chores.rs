//! The housekeeper's threads. A chore that fails is tried again, and stops no shard from being written.

use super::Stop;
use crate::record::Record;
use crate::{Database, Error, Findings, Housekeeper, Pause, lock, migration};
use std::thread::Scope;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(500);
const BETWEEN_SCRUBS: Duration = Duration::from_secs(30);
const BETWEEN_VIEWS: Duration = Duration::from_secs(60);
/// A query of the views may take so long.
const VIEWS_GRACE: Duration = Duration::from_secs(3600);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(300);

/// They run until `stop` is asked. It is safe to end the process at any point.
pub(super) fn start<'a>(
    scope: &'a Scope<'a, '_>,
    (housekeeper, record, database): (&'a Housekeeper, &'a Record, &'a Database),
    findings: &'a Findings,
    stop: &'a Stop,
) {
    scope.spawn(move || repeat(stop, "close a partition", |_| housekeeper.roll()));
    scope.spawn(move || repeat(stop, "move a partition to files", |pause| housekeeper.export(pause)));
    scope.spawn(move || repeat(stop, "merge files", |pause| housekeeper.merge(pause)));
    // Neither may go by an index that is being made again.
    let is_rebuilt = || database.index.folder.require_rebuilt().is_ok();
    let write_views =
        move |pause: Pause| Ok(is_rebuilt() && (!housekeeper.write_views(VIEWS_GRACE, pause)? || pause(BETWEEN_VIEWS)));
    scope.spawn(move || repeat(stop, "write the analysts' views", write_views));
    let delete = move |pause: Pause| {
        let deleted = if is_rebuilt() { housekeeper.delete_old(record, pause) } else { return Ok(false) };
        *lock(&findings.is_not_deleting) = deleted.is_err();
        deleted.map(|()| pause(housekeeper.keeping.step() / 24))
    };
    scope.spawn(move || repeat(stop, "delete old history", delete));
    scope.spawn(move || {
        repeat(stop, "check the files", |pause| housekeeper.scrub(findings, pause).map(|()| pause(BETWEEN_SCRUBS)))
    });
    let scrub = move |pause: Pause| migration::scrub(record, database, findings, pause).map(|()| pause(BETWEEN_SCRUBS));
    scope.spawn(move || repeat(stop, "check the migrated history", scrub));
}

/// `chore` says whether it found something to do.
fn repeat(stop: &Stop, name: &str, chore: impl Fn(Pause) -> Result<bool, Error>) {
    crate::give_way();
    let rest = |span| {
        stop.sleep(span);
        !stop.is_asked()
    };
    let mut pause = INTERVAL;
    while !stop.is_asked() {
        pause = match chore(&rest) {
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

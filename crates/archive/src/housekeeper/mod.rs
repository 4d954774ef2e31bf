//! Closes the index's newest partition each day, copies closed ones to files, and drops them when they are old.

mod exporting;
mod merging;
mod owner;
mod retention;
mod scrubbing;
mod views;

pub use retention::Retention;

use crate::catalog::{Closed, Contents, Filed, KnownCatalog};
use crate::files::places::{set_aside, volumes_in};
use crate::files::schema::Kind;
use crate::files::{FileName, Volume, Written, failed, make_folder, pieces};
use crate::index::keys::{Table, key};
use crate::index::{Pairs, View};
use crate::progress::{Coverage, ShardState};
use crate::{Database, Error, calendar};
use protocol::{Genesis, PublicKey, Time};
use std::collections::HashMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const DAY: Duration = Duration::from_secs(86_400);

/// Long work calls this between its steps. It may sleep for so long, and says whether to go on.
pub type Pause<'a> = &'a (dyn Fn(Duration) -> bool + Sync);

#[derive(Clone, Debug)]
pub struct Keeping {
    /// With so many transfers, a partition closes before its day is over. Sorting a file's keys takes a byte of memory for each.
    pub partition_size: u64,
    /// The folder of the files. By default it is the one that was last named, or else in the index's.
    pub files: Option<PathBuf>,
    /// How long a closed partition stays in the index.
    pub keep: Duration,
    /// Without one, history is kept for ever.
    pub retention: Option<Retention>,
}

impl Default for Keeping {
    fn default() -> Self {
        Self { partition_size: 2_000_000_000, files: None, keep: 35 * DAY, retention: None }
    }
}

pub struct Housekeeper {
    database: Arc<Database>,
    genesis: Arc<Genesis>,
    pub(crate) keeping: Keeping,
    path: PathBuf,
    catalog: KnownCatalog,
    /// Since when the views have not listed each of their files.
    unlisted: Mutex<HashMap<PathBuf, Instant>>,
    /// Nothing is left to delete from before this.
    deleted_before: Mutex<Time>,
    /// On a folder that the operator has named.
    _lock: Option<crate::locked::Locked>,
}

impl Housekeeper {
    /// `key` is the archive's. It fails if the folder is another archive's, or lacks the files so far.
    pub fn new(
        database: Arc<Database>,
        genesis: Arc<Genesis>,
        keeping: Keeping,
        key: Option<PublicKey>,
    ) -> Result<Self, Error> {
        let mut contents = Contents::load(&database.view())?;
        if let Some(named) = &keeping.files {
            contents.name_folder(named)?;
        }
        let (index, path) = (&database.index.folder.path, contents.folder(&database.index.folder.path));
        // Readers must not be sent to a folder that lacks the files so far, such as one whose disk is not mounted.
        let is_unowned = contents.folder.is_some() && !path.join("owner").exists();
        let is_another = is_unowned || Contents::load(&database.view())?.folder != contents.folder;
        for file in contents.volumes.iter().flat_map(|it| it.files).filter(|_| is_another) {
            let file = file.volume.path(&path, file.kind);
            file.metadata().map_err(failed(&file))?;
        }
        make_folder(&path)?;
        let lock = contents.folder.is_some().then(|| owner::take(&path, genesis.network, key, index)).transpose()?;
        let found = volumes_in(&path)?;
        let is_merged_away = |Volume { first, last }| {
            let covers = |other: &Volume| other.first <= first && last <= other.last;
            let mut covering = found.iter().map(|it| it.0).filter(covers).peekable();
            covering.peek().is_some() && covering.all(|it| it != Volume { first, last })
        };
        if contents.volumes.iter().any(|it| is_merged_away(it.volume())) {
            return Err(database.index.fail(Error::Corrupt("it is a copy from before its files were merged".into())));
        }
        // Other programs would count their rows twice.
        for (volume, kind) in found {
            if !contents.volumes.iter().any(|it| it.volume() == volume) {
                set_aside(&volume.path(&path, kind))?;
            }
        }
        let _ = fs::remove_dir_all(path.join("unfinished"));
        database.change_catalog(|_, stored, _| {
            stored.folder.clone_from(&contents.folder);
            Ok(())
        })?;
        let (catalog, unlisted, deleted_before) = Default::default();
        Ok(Self { database, genesis, keeping, path, catalog, unlisted, deleted_before, _lock: lock })
    }

    fn ask<T>(&self, question: impl FnOnce(&View, &Coverage) -> Result<T, Error>) -> Result<T, Error> {
        let view = self.database.view();
        question(&view, &Coverage::load(&view, &self.genesis, &self.catalog)?)
    }

    /// Closes the newest partition if that is due, and says whether it did.
    pub fn roll(&self) -> Result<bool, Error> {
        roll(&self.database, &self.genesis, self.keeping.partition_size)
    }

    /// Takes the next step that is due, and says whether there was one: a partition is written to files, or leaves the index.
    pub fn export(&self, pause: Pause) -> Result<bool, Error> {
        let contents = Contents::load(&self.database.view())?;
        let is_old = contents.closed.first().is_some_and(|it| {
            calendar::now().since(it.at) >= self.keeping.keep || contents.horizon.hides_all(&it.heights)
        });
        let Some(filed) = contents.volumes.iter().find(|it| is_old && it.volume().last == contents.dropped) else {
            return Ok(contents.exported() < contents.newest() && self.write_partition(contents.exported(), pause)?);
        };
        filed.files.into_iter().try_for_each(|file| self.verify(file, &mut || go_on(pause)))?;
        self.database.change_catalog(|_, contents, _| {
            contents.closed.remove(0);
            contents.dropped += 1;
            Ok(())
        })?;
        self.database.drop_partitions(contents.dropped + 1).map(|()| true)
    }

    /// Reads every byte of it from the disk. `between` is called before each read.
    fn verify(&self, file: FileName, between: &mut dyn FnMut() -> Result<(), Error>) -> Result<(), Error> {
        let path = file.volume.path(&self.path, file.kind);
        let _ = File::open(path).map(|it| rustix::fs::fadvise(&it, 0, None, rustix::fs::Advice::DontNeed));
        pieces(file.size).try_for_each(|(start, length)| {
            between()?;
            self.database.view().read(file, start, length).map(drop)
        })
    }

    /// Puts a new volume in its place, and lists it instead of those that it covers. That outlasts a power cut.
    fn publish(&self, written: &Written, heights: Vec<u64>, pause: Pause) -> Result<(), Error> {
        // Or the partition might be open again after a power cut, and close with other rows.
        self.database.flush()?;
        Kind::ALL.into_iter().try_for_each(|kind| go_on(pause).and_then(|()| written.put_in_place(kind)))?;
        go_on(pause)?;
        written.verify_in_place()?;
        self.database.change_catalog(|view, contents, batch| {
            let filed = Filed { heights, files: written.list(batch) };
            let Volume { first, last } = filed.volume();
            let [start, end] =
                [first, last + 1].map(|at| contents.volumes.partition_point(|it| it.volume().first < at));
            contents.volumes.splice(start..end, [filed]).try_for_each(|it| it.forget(view, batch))
        })?;
        self.database.flush()
    }
}

/// [`Housekeeper::roll`], which needs no folder of files.
pub(crate) fn roll(database: &Database, genesis: &Genesis, partition_size: u64) -> Result<bool, Error> {
    let view = database.view();
    let (contents, shards) = (Contents::load(&view)?, ShardState::load_all(&view)?);
    let transfers = shards.iter().map(|it| it.transfers).sum::<u64>() - contents.transfers;
    let day = |time: Time| time.0 / DAY.as_micros() as u64;
    // The shards' own time, so that an index which is made again has the same days.
    let is_new_day = day(passed(&shards)) > day(contents.opened_at.max(genesis.time));
    if transfers == 0 || (transfers < partition_size && !is_new_day) {
        return Ok(false);
    }
    database.change_catalog(close_newest).map(|()| true)
}

fn passed(shards: &[ShardState]) -> Time {
    shards.iter().map(|it| it.progress.passed).max().unwrap_or_default()
}

fn close_newest(view: &View, contents: &mut Contents, batch: &mut Pairs) -> Result<(), Error> {
    let (shards, mut heights) = (ShardState::load_all(view)?, Vec::new());
    for ShardState { progress, .. } in &shards {
        heights.resize(progress.shard.0.into(), 0);
        heights.push(progress.height.0);
        batch.put(&key![Table::Counts, progress.shard, contents.newest()], &progress.counts);
    }
    (contents.transfers, contents.opened_at) = (shards.iter().map(|it| it.transfers).sum(), passed(&shards));
    contents.closed.push(Closed { heights, at: contents.opened_at });
    Ok(())
}

fn go_on(pause: Pause) -> Result<(), Error> {
    if pause(Duration::ZERO) { Ok(()) } else { Err(Error::Setup("it was stopped".into())) }
}

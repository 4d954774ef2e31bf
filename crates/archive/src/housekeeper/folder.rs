//! The folder of an archive's files, as the one process that writes to it has it.

use super::owner::Ownership;
use super::{Housekeeper, MAX_PARTITIONS};
use crate::catalog::incomplete;
use crate::files::schema::Kind;
use crate::files::{Volume, Written, failed, make_folder};
use crate::sql::{Connection, Durability, values};
use crate::{Archive, Database, Error, Location, calendar, lock, partitions};
use protocol::{Genesis, PublicKey, Time};
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// With so many in PostgreSQL, the oldest goes to files however young it is.
const CROWDED: u64 = MAX_PARTITIONS * 3 / 4;

/// Long work calls this between its steps. It may sleep for so long, and says whether to go on.
pub type Pause<'a> = &'a (dyn Fn(Duration) -> bool + Sync);

pub struct Folder {
    pub(super) path: PathBuf,
    pub(super) database: Arc<Database>,
    pub(super) archive: Archive,
    keep: Duration,
    pub(super) keep_superseded: Duration,
    /// The version of the catalog by which the files lie. Whoever moves one holds this lock.
    pub(super) arranged_for: Mutex<Option<u64>>,
    ownership: Ownership,
}

impl Housekeeper {
    /// None if there is to be no such folder, or while another process of this archive has it. `key` is the archive's.
    pub fn take_folder(
        &self,
        at: &Location,
        genesis: &Arc<Genesis>,
        key: Option<PublicKey>,
    ) -> Result<Option<Folder>, Error> {
        let Some(path) = &self.keeping.files else { return Ok(None) };
        let path = make_folder(path).and_then(|()| path.canonicalize().map_err(failed(path)))?;
        let Some(ownership) = self.own(&path, genesis.network, key)? else { return Ok(None) };
        let folder = Folder {
            path,
            database: self.database.clone(),
            archive: Archive::new(at.clone(), genesis.clone()),
            keep: self.keeping.keep,
            keep_superseded: self.keeping.keep.max(self.max_rewind),
            arranged_for: Mutex::default(),
            ownership,
        };
        folder.require_files()?;
        folder.ownership.record()?;
        let _ = fs::remove_dir_all(folder.path.join("unfinished"));
        self.database.transaction(Durability::Synced, |sql| {
            folder.record_path(sql)?;
            partitions::tell_readers(sql)
        })?;
        Ok(Some(folder))
    }
}

impl Folder {
    /// Oldest first.
    pub(super) fn volumes(&self) -> Result<Vec<Volume>, Error> {
        self.archive.ask(|_, coverage| Ok(coverage.catalog.volumes().collect()))
    }

    /// Readers must not be sent to a folder that lacks the files so far, and no row may be dropped for one. It may be
    /// a standby's own, or have lost its mount.
    pub(super) fn require_files(&self) -> Result<(), Error> {
        self.arrange()?;
        self.archive.ask(|_, coverage| {
            let mut files = coverage.catalog.volumes().flat_map(|it| Kind::ALL.map(|kind| it.path(&self.path, kind)));
            files.try_for_each(|file| file.metadata().map(drop).map_err(failed(&file)))
        })
    }

    pub(super) fn in_catalog(&self, column: &str) -> Result<u64, Error> {
        let row = self.database.with(|sql| sql.query(&format!("SELECT {column} FROM catalog"), &[]))?.pop();
        row.ok_or_else(incomplete)?.number()
    }

    /// Puts a new volume in its place, and lists it. `prepare` runs first in that transaction, and fails unless the database
    /// still has what the volume was made from.
    pub(super) fn publish(
        &self,
        written: &Written,
        pause: Pause,
        prepare: impl FnOnce(&mut dyn Connection) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut arranged_for = lock(&self.arranged_for);
        *arranged_for = None;
        go_on(pause)?;
        Kind::ALL.into_iter().try_for_each(|kind| written.put_in_place(kind).and_then(|()| go_on(pause)))?;
        self.database.transaction(Durability::Synced, |sql| {
            prepare(sql)?;
            self.record_path(sql)?;
            written.manifest.list(sql)
        })
    }

    fn record_path(&self, sql: &mut dyn Connection) -> Result<(), Error> {
        let path = self.path.as_os_str().as_encoded_bytes().to_vec();
        sql.query("UPDATE catalog SET folder = $1", &values![path]).map(drop)
    }

    /// Takes the next step that is due, and says whether there was one: a partition is written to files, or else its rows are dropped.
    pub fn export(&self, pause: Pause) -> Result<bool, Error> {
        let query = "SELECT exported, purged, (SELECT max(number) FROM partitions),
                            (SELECT opened_at FROM partitions WHERE number = exported + 1) FROM catalog";
        let (row, has_partitions) =
            self.database.with(|sql| Ok((sql.query(query, &[])?.pop(), sql.has_partitions())))?;
        let mut row = row.ok_or_else(incomplete)?;
        let (exported, purged, newest, closed_at) =
            (row.number()?, row.number()?, row.number()?, row.number_or_null()?);
        if purged < exported {
            self.require_files()?;
            let files = self.manifest(Volume { first: purged, last: purged })?;
            files.verify(&self.path)?;
            return partitions::purge(&self.database, purged, &files, || pause(Duration::ZERO));
        }
        let is_old = closed_at.is_some_and(|time| calendar::now().since(Time(time)) >= self.keep);
        if is_old || (has_partitions && newest >= exported + CROWDED) {
            self.write_partition(exported, pause)
        } else {
            Ok(false)
        }
    }
}

pub(super) fn go_on(pause: Pause) -> Result<(), Error> {
    if pause(Duration::ZERO) { Ok(()) } else { Err(Error::Setup("it was stopped".into())) }
}

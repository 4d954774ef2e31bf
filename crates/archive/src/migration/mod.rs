//! N4: brings the SQL database of an earlier release into a record.
//!
//! Those kept no payers' signatures, so no segments can be made from them. Instead the record keeps a copy of their rows, and of
//! their history files. Every index of that record begins by loading these.

mod dump;
mod loading;
mod postgres;
mod row;
mod scrubbing;
mod source;
mod sqlite;
mod volumes;

pub(crate) use scrubbing::scrub;

use crate::index::Folder;
use crate::record::{Base, Record, Writer};
use crate::{Database, Error, Indexer, Location};
use protocol::{Genesis, Time};
use std::path::Path;
use std::sync::Arc;

/// It is told what is being done, and how many of how many steps are. The last is zero while it is not known.
pub type Show<'a> = &'a (dyn Fn(&'static str, u64, u64) + Sync);

/// An archive's folders.
#[derive(Clone, Copy)]
pub struct Folders<'a> {
    pub genesis: &'a Arc<Genesis>,
    pub record: &'a Record,
    pub location: &'a Location,
    /// Of its history files, if the operator has named one.
    pub files: Option<&'a Path>,
}

impl Folders<'_> {
    /// No archive may begin where a SQLite file waits to be migrated, and only the operator can tell when: once the new archive
    /// has signed, validators drop the blocks with which the earlier release would go on.
    pub fn require_migrated(self) -> Result<(), Error> {
        let Some(old) = self.location.old_file() else { return Ok(()) };
        // The index is asked first, since the store may be away.
        if Folder::open(&self.location.index()?).is_ok_and(|it| it.is_whole()) || self.is_migrated()? {
            return Ok(());
        }
        Err(Error::Setup(format!(
            "{0} is of an earlier release. While you may still go back, run that release's archive on it. Then run \
             `ridgeline migrate-archive {0}`, with this archive's --record, --store and --files",
            old.display()
        )))
    }

    /// Opens the index, or begins it again.
    pub fn open_index(self, show: Show) -> Result<Database, Error> {
        let database = self.open_from(|| self.record.base(), show)?;
        // An old copy may have been put back. If the store is away, it can make no use of that record yet.
        match self.record.base() {
            Ok(Some(base)) => Indexer::begin_at(&database, self.record, self.genesis, &base).map(|()| database),
            _ => Ok(database),
        }
    }

    /// Begins the index again, with only the history from `time` on, or all that the record has if that is less.
    pub fn begin_index_since(self, time: Time, show: Show) -> Result<Database, Error> {
        let base = self.record.base_before(self.genesis, time)?;
        self.give_up_index()?;
        self.open_from(|| Ok(self.record.base()?.into_iter().chain(base).max_by_key(|it| it.time)), show)
    }

    /// A new one begins at the `base`, or else with what was migrated, or else at the genesis.
    pub(crate) fn open_from(
        self,
        base: impl FnOnce() -> Result<Option<Base>, Error>,
        show: Show,
    ) -> Result<Database, Error> {
        Database::open(Folder::take_for_writing(&self.location.index()?)?, self.genesis.network, |database| {
            database.index.folder.set_rebuilding(!self.record.shards()?.is_empty())?;
            if let Some(base) = base()? {
                return Indexer::begin_at(database, self.record, self.genesis, &base);
            }
            dump::listed(self.record, &database.index.folder.path)?
                .map_or(Ok(()), |pieces| loading::load(database, self, &pieces, show))
        })
    }

    /// Before `--reindex`. The index may be all that is left of those blocks.
    pub fn require_whole_end(self, writer: &Writer) -> Result<(), Error> {
        let has_index = Folder::open(&self.location.index()?).is_ok_and(|it| it.is_whole());
        let Some(shard) = writer.shard_cut_short()?.filter(|_| has_index) else { return Ok(()) };
        Err(Error::Setup(format!(
            "the record has lost its last blocks of shard {shard} to damage, and the index may have them. Start the archive, \
             which fetches them again. If the validators are gone, keep the index as it is"
        )))
    }

    /// The next to open the index makes it again.
    pub fn give_up_index(self) -> Result<(), Error> {
        Folder::take_for_writing(&self.location.index()?).map(|folder| folder.give_up())
    }

    pub fn is_migrated(self) -> Result<bool, Error> {
        Ok(self.record.base()?.is_some() || dump::listed(self.record, &std::env::temp_dir())?.is_some())
    }

    /// Leaves the `source` as it was. Its history files are in our `files`, or else where it says. After a failure or a
    /// kill, at any point, this can be run again.
    pub fn migrate(self, source: &Location, show: Show) -> Result<Database, Error> {
        let mut source = source::Source::open(source, self.genesis.network)?;
        if self.is_migrated()? {
            if self.record.base()?.is_none() && self.has_copy_of(&mut source)? {
                return self.open_index(show);
            }
            return Err(Error::Setup(
                "the record has a migrated database already, which is another or has grown since. If the archive runs on \
                 from that, there is nothing to do. Give --database another name to migrate this one"
                    .into(),
            ));
        }
        let folder = Folder::take_for_writing(&self.location.index()?)?;
        let mut writer = dump::Writer::new(self.record, folder.path.clone(), show);
        source.copy(&mut writer)?;
        volumes::keep(&mut source, self.record, self.files, &mut writer)?;
        let pieces = writer.finish()?;
        source.require_unchanged()?;
        folder.give_up();
        Database::open(folder, self.genesis.network, |database| {
            loading::load(database, self, &pieces, show)?;
            dump::list(self.record, &database.index.folder.path, pieces)
        })
    }

    /// Whether every shard ends in the record's copy where it does in the `source`. Those rows come first.
    fn has_copy_of(self, source: &mut source::Source) -> Result<bool, Error> {
        let scratch = &Folder::take_for_writing(&self.location.index()?)?.path;
        let Some(&first) = dump::listed(self.record, scratch)?.unwrap_or_default().first() else { return Ok(false) };
        let rows = dump::read(self.record, scratch, first)?.into_iter();
        let copied = Vec::from_iter(rows.filter(|(table, _)| *table == dump::Table::Shards).map(|(_, row)| row));
        let shards = source.shards()?;
        let is_copied = |row: &row::Row| copied.iter().any(|it| it.0.as_slice() == row.0.as_slice());
        Ok(shards.len() == copied.len() && shards.iter().all(is_copied))
    }
}

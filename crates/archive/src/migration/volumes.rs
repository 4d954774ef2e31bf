//! An earlier release's history files are the only copy of their days, so the record keeps them too, unchanged.

use super::dump::{Table, Writer};
use super::row::{Cell, Row, damaged};
use super::source::{FILES, Source};
use crate::Error;
use crate::catalog::MIGRATED;
use crate::files::places::{entries, move_file};
use crate::files::schema::Kind;
use crate::files::{Checksums, OWNER, VIEWS, Volume, failed, make_folder, sync};
use crate::record::Record;
use protocol::codec;
use rustix::fs::{Access, access};
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

pub(super) struct File {
    pub volume: Volume,
    pub kind: Kind,
    pub checksums: Checksums,
}

impl File {
    pub fn from_row(row: &mut Row) -> Result<Self, Error> {
        let [first, last, kind, size] = row.numbers()?;
        let kind = *Kind::ALL.get(kind as usize).ok_or_else(|| damaged("it lists an unknown kind of file"))?;
        Ok(Self { volume: Volume { first, last }, kind, checksums: Checksums { size, blocks: row.decoded()? } })
    }

    /// In the record. Two databases may list other files under one name.
    pub fn name(&self) -> String {
        let checksum = crc32fast::hash(&codec::encode(&self.checksums.blocks));
        format!("migrated-{}-{}-{checksum:08x}.parquet", self.kind.name(), self.volume.name())
    }

    /// Puts it in the folder from which questions are answered, unless it is there.
    pub fn restore(&self, record: &Record, folder: &Path) -> Result<(), Error> {
        let (path, copy) = (self.volume.path(folder, self.kind), folder.join("unfinished").join(self.name()));
        if self.checksums.verify(&path).is_ok() {
            return Ok(());
        }
        make_folder(&folder.join("unfinished"))?;
        record.fetch_file(&self.name(), &copy)?;
        self.checksums.verify(&copy)?;
        fs::File::open(&copy).and_then(|it| it.sync_all()).map_err(failed(&copy))?;
        move_file(&copy, &path)
    }

    pub fn verify_kept(&self, record: &Record, scratch: &Path) -> Result<(), Error> {
        if record.store().is_none() {
            return self.checksums.verify(&record.path_of_file(&self.name()));
        }
        let copy = tempfile::NamedTempFile::new_in(scratch).map_err(failed(scratch))?;
        record.fetch_file(&self.name(), copy.path())?;
        self.checksums.verify(copy.path())
    }

    /// After a merge or a restore it may have been moved, or renamed.
    fn find<'a>(&self, folders: impl Iterator<Item = &'a Path>) -> Result<PathBuf, Error> {
        let folders = folders.flat_map(|folder| [folder.into(), folder.join("superseded")]);
        let places = Vec::from_iter(folders.map(|it| self.volume.path(&it, self.kind)));
        let neighbours = places.iter().flat_map(|place| place.parent().map(entries)).flatten().flatten();
        let mut namesakes = neighbours.filter(|it| it.file_stem() == places[0].file_stem());
        match namesakes.find(|it| self.checksums.verify(it).is_ok()) {
            Some(found) => Ok(found),
            None => self.checksums.verify(&places[0]).map(|()| places[0].clone()),
        }
    }

    /// Whatever is in its place was left by a migration that did not end.
    fn link(&self, found: &Path, folder: &Path) -> Result<(), Error> {
        let path = self.volume.path(folder, self.kind);
        let parent = path.parent().expect("it is in a folder");
        make_folder(parent)?;
        if path.exists() {
            fs::remove_file(&path).map_err(failed(&path))?;
        }
        fs::hard_link(found, &path).map_err(failed(&path)).and_then(|()| sync(parent))
    }
}

/// Makes the new archive's own folder in one that has an archive of the earlier release as its owner. None if it has no such
/// owner, if nobody can write to it, or if a new archive has been at work there.
fn make_own_folder(old: &Path) -> Result<Option<PathBuf>, Error> {
    let (own, views) = (old.join(MIGRATED), old.join(VIEWS));
    if !old.join(OWNER).exists() || own.join(OWNER).exists() || access(old, Access::WRITE_OK).is_err() {
        return Ok(None);
    }
    make_folder(&own)?;
    // Analysts are told to read it in the folder that the operator has named.
    if views.symlink_metadata().is_err() {
        symlink(Path::new(MIGRATED).join(VIEWS), &views).map_err(failed(&views))?;
    }
    sync(old).map(|()| Some(own))
}

/// They are in `folder`, or else where the database says.
pub(super) fn keep(
    source: &mut Source,
    record: &Record,
    folder: Option<&Path>,
    writer: &mut Writer,
) -> Result<(), Error> {
    if source.format < FILES {
        return Ok(());
    }
    let recorded = source.only("SELECT folder FROM catalog")?.bytes()?;
    let folders = folder.into_iter().chain([OsStr::from_bytes(&recorded).as_ref()]);
    let old = folders.clone().next().expect("the database names one");
    let own = make_own_folder(old)?;
    let kinds = String::from_iter(Kind::ALL.map(|kind| format!(" WHEN '{}' THEN {}", kind.name(), kind as u8)));
    let query = format!(
        "SELECT first, last, CAST(CASE kind{kinds} END AS BIGINT), size, checksums FROM volumes JOIN files USING (first, last)
         ORDER BY 1, 3"
    );
    for mut row in source.rows(&query)? {
        let cells = Vec::<Cell>::from(row.0.as_slice());
        let file = File::from_row(&mut row)?;
        let found = file.find(folders.clone())?;
        record.keep_file(&file.name(), &found)?;
        // One from elsewhere may be on another disk, and comes from the record.
        own.iter().filter(|_| found.starts_with(old)).try_for_each(|own| file.link(&found, own))?;
        writer.add(Table::Files, &cells)?;
    }
    Ok(())
}

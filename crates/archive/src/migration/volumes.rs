//! An earlier release's history files are the only copy of their days, so the record keeps them too, unchanged.

use super::dump::{Table, Writer};
use super::row::{Cell, Row, damaged};
use super::source::{FILES, Source};
use crate::Error;
use crate::files::places::{entries, move_file};
use crate::files::schema::Kind;
use crate::files::{Checksums, Volume, failed, make_folder};
use crate::record::Record;
use protocol::codec;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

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
        std::fs::File::open(&copy).and_then(|it| it.sync_all()).map_err(failed(&copy))?;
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
    fn keep<'a>(&self, record: &Record, folders: impl Iterator<Item = &'a Path>) -> Result<(), Error> {
        let folders = folders.flat_map(|folder| [folder.into(), folder.join("superseded")]);
        let places = Vec::from_iter(folders.map(|it| self.volume.path(&it, self.kind)));
        let neighbours = places.iter().flat_map(|place| place.parent().map(entries)).flatten().flatten();
        let mut namesakes = neighbours.filter(|it| it.file_stem() == places[0].file_stem());
        match namesakes.find(|it| self.checksums.verify(it).is_ok()) {
            Some(found) => record.keep_file(&self.name(), &found),
            None => self.checksums.verify(&places[0]),
        }
    }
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
    let kinds = String::from_iter(Kind::ALL.map(|kind| format!(" WHEN '{}' THEN {}", kind.name(), kind as u8)));
    let query = format!(
        "SELECT first, last, CAST(CASE kind{kinds} END AS BIGINT), size, checksums FROM volumes JOIN files USING (first, last)
         ORDER BY 1, 3"
    );
    for mut row in source.rows(&query)? {
        let cells = Vec::<Cell>::from(row.0.as_slice());
        File::from_row(&mut row)?.keep(record, folders.clone())?;
        writer.add(Table::Files, &cells)?;
    }
    Ok(())
}

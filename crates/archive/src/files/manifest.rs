//! What the database says of a volume's files. Two transactions may reach two databases, with a failover or a restore between
//! them. So a step that rests on some files holds their manifest, and the transaction that takes it compares that again.

use super::checked::{CheckedFile, Checksums};
use super::schema::Kind;
use super::{Caches, Table, Volume, places};
use crate::Error;
use crate::sql::{Connection, Value, values};
use protocol::codec;
use std::path::Path;
use std::sync::Arc;

#[derive(PartialEq, Eq)]
pub struct Manifest {
    pub(super) volume: Volume,
    /// In the order of [`Kind::ALL`].
    pub(super) files: Vec<Arc<Checksums>>,
}

impl Checksums {
    pub(super) fn load(sql: &mut dyn Connection, volume: Volume, kind: Kind) -> Result<Arc<Self>, Error> {
        let query = "SELECT size, checksums FROM files WHERE first = $1 AND last = $2 AND kind = $3";
        let row = sql.query(query, &values![volume.first, volume.last, Value::Word(kind.name())])?.pop();
        let lost = || Error::Damaged(format!("it has lost the checksums of {}/{}.parquet", kind.name(), volume.name()));
        let mut row = row.ok_or_else(lost)?;
        Ok(Arc::new(Self { size: row.number()?, blocks: codec::decode(&row.bytes()?)? }))
    }
}

impl Manifest {
    /// Of a volume that was listed a moment ago.
    pub fn load(sql: &mut dyn Connection, volume: Volume) -> Result<Self, Error> {
        let query = "SELECT first FROM volumes WHERE first = $1 AND last = $2";
        if sql.query(query, &values![volume.first, volume.last])?.is_empty() {
            return Err(not_listed(volume));
        }
        let files = Kind::ALL.into_iter().map(|kind| Checksums::load(sql, volume, kind));
        Ok(Self { volume, files: files.collect::<Result<_, _>>()? })
    }

    pub fn require_listed(&self, sql: &mut dyn Connection) -> Result<(), Error> {
        if Self::load(sql, self.volume)? == *self { Ok(()) } else { Err(not_listed(self.volume)) }
    }

    /// In place of those that it covers.
    pub fn list(&self, sql: &mut dyn Connection) -> Result<(), Error> {
        let Volume { first, last } = self.volume;
        sql.query("DELETE FROM volumes WHERE first >= $1 AND last <= $2", &values![first, last])?;
        sql.insert("volumes", &[&values![first, last]])?;
        for (kind, file) in Kind::ALL.into_iter().zip(&self.files) {
            sql.insert(
                "files",
                &[&values![first, last, Value::Word(kind.name()), file.size, codec::encode(&file.blocks)]],
            )?;
        }
        crate::partitions::tell_readers(sql)
    }

    pub fn open<'a>(&self, folder: &Path, kind: Kind, caches: &'a Caches) -> Result<Table<'a>, Error> {
        Table::open(self.find(folder, kind)?, (self.volume, kind), caches)
    }

    /// Reads every byte of its files.
    pub fn verify(&self, folder: &Path) -> Result<(), Error> {
        Kind::ALL.into_iter().try_for_each(|kind| self.find(folder, kind)?.verify(|| true))
    }

    /// The same for one of them, past the kernel's cache, for as long as `go_on` says so.
    pub fn scrub(&self, folder: &Path, kind: Kind, go_on: impl FnMut() -> bool) -> Result<(), Error> {
        let file = self.find(folder, kind)?;
        file.drop_from_cache().and_then(|()| file.verify(go_on))
    }

    /// Puts those of its files that lie elsewhere in their places.
    pub fn bring_back(&self, folder: &Path) -> Result<(), Error> {
        for kind in Kind::ALL {
            let (found, place) = (self.find(folder, kind)?.path, self.volume.path(folder, kind));
            if found != place {
                places::move_file(&found, &place)?;
            }
        }
        Ok(())
    }

    fn find(&self, folder: &Path, kind: Kind) -> Result<CheckedFile, Error> {
        places::find(folder, (self.volume, kind), &self.files[kind as usize])
    }
}

fn not_listed(volume: Volume) -> Error {
    Error::Database(format!("it no longer lists the files {} as it did", volume.name()))
}

//! Keeps the folder as the database lists it, and deletes what a merge has replaced.

use super::folder::{Folder, Pause, go_on};
use crate::catalog::load_volumes;
use crate::files::places::{SUPERSEDED, move_file, set_aside, volumes_in};
use crate::files::{Manifest, Volume, failed};
use crate::sql::{Durability, values};
use crate::{Error, lock};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

impl Folder {
    /// Leaves the listed files in their places, and no others, whose rows other programs would count twice. It only moves
    /// files, and readers find them anywhere, so no harm is done if the database changes meanwhile.
    pub(super) fn arrange(&self) -> Result<(), Error> {
        let mut arranged_for = lock(&self.arranged_for);
        let version = self.in_catalog("version")?;
        if *arranged_for == Some(version) {
            return Ok(());
        }
        let (listed, merged) = self.database.with(|sql| {
            let query = "SELECT DISTINCT f.first, f.last FROM volumes v, files f
                         WHERE f.first >= v.first AND f.first <= v.last AND f.last - f.first < v.last - v.first";
            let rows = sql.query(query, &[])?.into_iter();
            let merged = rows.map(|mut row| Ok(Volume { first: row.number()?, last: row.number()? }));
            Ok((load_volumes(sql)?.1, merged.collect::<Result<Vec<_>, Error>>()?))
        })?;
        for &volume in &listed {
            self.manifest(volume)?.bring_back(&self.path)?;
        }
        for (volume, kind) in volumes_in(&self.path)?.into_iter().filter(|(it, _)| !listed.contains(it)) {
            let file = volume.path(&self.path, kind);
            if merged.contains(&volume) {
                move_file(&file, &volume.path(&self.path.join(SUPERSEDED), kind))?;
            } else {
                set_aside(&file)?;
            }
        }
        for Volume { first, last } in merged {
            let delete = "DELETE FROM files WHERE first = $1 AND last = $2
                          AND NOT EXISTS (SELECT 1 FROM volumes WHERE first = $1 AND last = $2)";
            self.database.transaction(Durability::Lazy, |sql| sql.query(delete, &values![first, last]))?;
        }
        *arranged_for = Some(version);
        Ok(())
    }

    /// Those that have waited long enough, if the database lists a volume that covers them, and that is whole.
    pub(super) fn delete_superseded(&self, pause: Pause) -> Result<(), Error> {
        let folder = self.path.join(SUPERSEDED);
        let waiting = volumes_in(&folder)?;
        let has_waited = |file: &PathBuf| {
            let moved_at = file.metadata().map(|it| UNIX_EPOCH + Duration::from_secs(it.ctime().unsigned_abs()));
            moved_at.is_ok_and(|time| time.elapsed().is_ok_and(|waited| waited >= self.keep_superseded))
        };
        for merged in self.volumes()? {
            let covered =
                waiting.iter().filter(|&&(it, _)| it != merged && merged.first <= it.first && it.last <= merged.last);
            let files = Vec::from_iter(covered.map(|&(it, kind)| it.path(&folder, kind)));
            if files.is_empty() || !files.iter().all(has_waited) {
                continue;
            }
            let manifest = self.manifest(merged)?;
            manifest.verify(&self.path)?;
            go_on(pause)?;
            self.database.with(|sql| manifest.require_listed(sql))?;
            files.iter().try_for_each(|file| fs::remove_file(file).map_err(failed(file)))?;
        }
        Ok(())
    }

    pub(super) fn manifest(&self, volume: Volume) -> Result<Manifest, Error> {
        self.database.with(|sql| Manifest::load(sql, volume))
    }
}

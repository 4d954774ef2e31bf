//! A look-up by id, or a rider's history, may have to ask every volume. So small ones are merged.

use super::folder::{Folder, Pause, stopped};
use crate::Error;
use crate::catalog::incomplete;
use crate::files::schema::Kind;
use crate::files::{Caches, Reader, Table, Volume, Writer, failed, make_folder};
use crate::partitions::Ends;
use crate::sql::{Durability, values};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// So many of one size become one.
const VOLUMES_PER_MERGE: usize = 16;
/// Of the largest. So a row is written three times in all.
const MAX_PARTITIONS_PER_VOLUME: u64 = 256;
const ROWS_PER_STEP: u64 = 4096;
/// Files wait in this folder after a merge, since a backup or a replica of the database may still list them.
/// Its name sorts last, so a copy that goes by the alphabet misses no file that moves meanwhile.
const SUPERSEDED: &str = "superseded";

impl Folder {
    /// Merges volumes if that is due, or sets aside the files of those that were merged. Says whether it did either.
    pub fn merge(&self, pause: Pause) -> Result<bool, Error> {
        if self.supersede_merged()? {
            return Ok(true);
        }
        self.tend_superseded()?;
        let (mut volumes, size) = (self.volumes()?, |it: &Volume| it.last + 1 - it.first);
        // A credit that is still in SQLite finds its transfer by a key that the merge would leave out.
        let purged = self.database.with(|sql| sql.query("SELECT purged FROM catalog", &[]))?.pop();
        let purged = purged.ok_or_else(incomplete)?.number()?;
        volumes.retain(|it| it.last < purged);
        let is_due = |run: &&[Volume]| {
            size(&run[0]) < MAX_PARTITIONS_PER_VOLUME && run.iter().all(|it| size(it) == size(&run[0]))
        };
        let Some(run) = volumes.windows(VOLUMES_PER_MERGE).find(is_due) else { return Ok(false) };
        let (merged, caches) = (Volume { first: run[0].first, last: run[run.len() - 1].last }, Caches::default());
        let (ends, network) = self.archive.ask(|sql, coverage| Ok((Ends::of(sql, merged.last)?, coverage.network)))?;
        let (mut writer, mut transfers) = (Writer::create(&self.path, merged)?, 0);
        for kind in [Kind::Debits, Kind::Credits, Kind::Others, Kind::Blocks] {
            let tables: Vec<_> = self.archive.ask(|sql, _| {
                run.iter().map(|&it| Reader::new(sql, it, &self.path, &caches, network).open(kind)).collect()
            })?;
            if let Kind::Debits | Kind::Others = kind {
                transfers += tables.iter().map(|it| it.rows().end).sum::<u64>();
            }
            in_order(tables, pause, |table, row| match kind {
                Kind::Blocks => writer.add_block(table.block(row)?),
                _ => writer.add_line(&table.line(row, network)?, |place| ends.may_land_later(place)),
            })?;
        }
        let written = writer.finish(transfers, network)?;
        self.database.transaction(Durability::Synced, |sql| written.list(sql)).map(|()| true)
    }

    fn supersede_merged(&self) -> Result<bool, Error> {
        let query = "SELECT f.first, f.last FROM volumes v, files f
                     WHERE f.first >= v.first AND f.first <= v.last AND f.last - f.first < v.last - v.first LIMIT 1";
        let Some(mut row) = self.database.with(|sql| sql.query(query, &[]))?.pop() else { return Ok(false) };
        let volume = Volume { first: row.number()?, last: row.number()? };
        move_files(volume, &self.path, &self.path.join(SUPERSEDED))?;
        let delete = "DELETE FROM files WHERE first = $1 AND last = $2";
        self.database
            .transaction(Durability::Lazy, |sql| sql.query(delete, &values![volume.first, volume.last]))
            .map(|_| true)
    }

    /// Brings back those that the database lists again, and deletes those that have waited for as long as rows do.
    pub(super) fn tend_superseded(&self) -> Result<(), Error> {
        let aside = self.path.join(SUPERSEDED);
        self.volumes()?.into_iter().try_for_each(|volume| move_files(volume, &aside, &self.path))?;
        for folder in Kind::ALL.map(|kind| aside.join(kind.name())).into_iter().filter(|it| it.exists()) {
            for entry in folder.read_dir().map_err(failed(&folder))? {
                let file = entry.map_err(failed(&folder))?.path();
                let moved_at = Duration::from_secs(file.metadata().map_err(failed(&file))?.ctime().unsigned_abs());
                if (UNIX_EPOCH + moved_at).elapsed().is_ok_and(|waited| waited >= self.keep) {
                    fs::remove_file(&file).map_err(failed(&file))?;
                }
            }
        }
        Ok(())
    }
}

/// Those that are there.
fn move_files(volume: Volume, from: &Path, to: &Path) -> Result<(), Error> {
    for kind in Kind::ALL.into_iter().filter(|&kind| volume.path(from, kind).exists()) {
        let file = volume.path(from, kind);
        make_folder(&to.join(kind.name()))?;
        fs::rename(&file, volume.path(to, kind)).map_err(failed(&file))?;
    }
    Ok(())
}

fn in_order(
    mut tables: Vec<Table>,
    pause: Pause,
    mut take: impl FnMut(&mut Table, u64) -> Result<(), Error>,
) -> Result<(), Error> {
    let head = |table: &mut Table, index: usize, row| {
        table.rows().contains(&row).then(|| table.order(row).map(|it| Reverse((it, index, row)))).transpose()
    };
    let mut heads = BinaryHeap::new();
    for (index, table) in tables.iter_mut().enumerate() {
        heads.extend(head(table, index, 0)?);
    }
    while let Some(Reverse((_, index, row))) = heads.pop() {
        if row % ROWS_PER_STEP == 0 && !pause(Duration::ZERO) {
            return Err(stopped());
        }
        take(&mut tables[index], row)?;
        heads.extend(head(&mut tables[index], index, row + 1)?);
    }
    Ok(())
}

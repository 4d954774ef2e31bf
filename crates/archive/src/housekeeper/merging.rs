//! A look-up by id, or a rider's history, may have to ask every volume. So small ones are merged.

use super::folder::{Folder, Pause, stopped};
use crate::Error;
use crate::files::schema::Kind;
use crate::files::{Caches, Reader, Table, Volume, Writer, failed};
use crate::partitions::Ends;
use crate::sql::{Durability, values};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::ErrorKind;
use std::time::Duration;

/// So many of one size become one.
const VOLUMES_PER_MERGE: usize = 16;
/// Of the largest. So a row is written three times in all.
const MAX_PARTITIONS_PER_VOLUME: u64 = 256;
const ROWS_PER_STEP: u64 = 4096;

impl Folder {
    /// Merges volumes if that is due, or deletes the files of those that were merged. Says whether it did either.
    pub fn merge(&self, pause: Pause) -> Result<bool, Error> {
        if self.delete_merged()? {
            return Ok(true);
        }
        let (volumes, size) = (self.volumes()?, |it: &Volume| it.last + 1 - it.first);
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

    fn delete_merged(&self) -> Result<bool, Error> {
        let query = "SELECT f.first, f.last FROM volumes v, files f
                     WHERE f.first >= v.first AND f.first <= v.last AND f.last - f.first < v.last - v.first LIMIT 1";
        let Some(mut row) = self.database.with(|sql| sql.query(query, &[]))?.pop() else { return Ok(false) };
        let volume = Volume { first: row.number()?, last: row.number()? };
        for path in Kind::ALL.map(|kind| volume.path(&self.path, kind)) {
            std::fs::remove_file(&path)
                .or_else(|why| if why.kind() == ErrorKind::NotFound { Ok(()) } else { Err(failed(&path)(why)) })?;
        }
        let delete = "DELETE FROM files WHERE first = $1 AND last = $2";
        self.database
            .transaction(Durability::Lazy, |sql| sql.query(delete, &values![volume.first, volume.last]))
            .map(|_| true)
    }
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

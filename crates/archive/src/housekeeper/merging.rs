//! A look-up by id, or a rider's history, may have to ask every volume. So small ones are merged.

use super::folder::{Folder, Pause, go_on};
use crate::Error;
use crate::files::schema::Kind;
use crate::files::{Caches, Manifest, Table, Volume, Writer};
use crate::partitions::Ends;
use crate::sql::values;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// So many of one size become one.
const VOLUMES_PER_MERGE: usize = 16;
/// Of the largest. So a row is written three times in all.
const MAX_PARTITIONS_PER_VOLUME: u64 = 256;
const ROWS_PER_STEP: u64 = 4096;

impl Folder {
    /// Clears away the files of volumes that were merged, and merges others if that is due. Says whether it was.
    pub fn merge(&self, pause: Pause) -> Result<bool, Error> {
        self.arrange()?;
        self.delete_superseded(pause)?;
        let (mut volumes, size) = (self.volumes()?, |it: &Volume| it.last + 1 - it.first);
        // A credit that is still in SQLite finds its transfer by a key that the merge would leave out.
        let purged = self.in_catalog("purged")?;
        volumes.retain(|it| it.last < purged);
        let is_due = |run: &&[Volume]| {
            size(&run[0]) < MAX_PARTITIONS_PER_VOLUME && run.iter().all(|it| size(it) == size(&run[0]))
        };
        let Some(run) = volumes.windows(VOLUMES_PER_MERGE).find(is_due) else { return Ok(false) };
        let (merged, caches) = (Volume { first: run[0].first, last: run[run.len() - 1].last }, Caches::default());
        let (sources, ends, network) = self.archive.ask(|sql, coverage| {
            let sources = run.iter().map(|&it| Manifest::load(sql, it)).collect::<Result<Vec<_>, _>>()?;
            Ok((sources, Ends::of(sql, merged.last)?, coverage.network))
        })?;
        let (mut writer, mut transfers) = (Writer::create(&self.path, merged)?, 0);
        for kind in [Kind::Debits, Kind::Credits, Kind::Others, Kind::Blocks] {
            let tables = sources.iter().map(|it| it.open(&self.path, kind, &caches)).collect::<Result<Vec<_>, _>>()?;
            if let Kind::Debits | Kind::Others = kind {
                transfers += tables.iter().map(|it| it.rows().end).sum::<u64>();
            }
            in_order(tables, pause, |table, row| match kind {
                Kind::Blocks => writer.add_block(table.block(row)?),
                _ => writer.add_line(&table.line(row, network)?, |place| ends.may_land_later(place)),
            })?;
        }
        self.publish(&writer.finish(transfers, network)?, pause, |sql| {
            if sql.query("SELECT purged FROM catalog WHERE purged > $1", &values![merged.last])?.is_empty() {
                return Err(Error::Database(format!("it has gone back while {} was merged", merged.name())));
            }
            sources.iter().try_for_each(|it| it.require_listed(sql))
        })?;
        Ok(true)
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
        if row % ROWS_PER_STEP == 0 {
            go_on(pause)?;
        }
        take(&mut tables[index], row)?;
        heads.extend(head(&mut tables[index], index, row + 1)?);
    }
    Ok(())
}

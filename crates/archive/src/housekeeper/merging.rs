//! A look-up by id, or a rider's history, may have to ask every volume. So small ones are merged.

use super::exporting::Ends;
use super::{Housekeeper, Pause, go_on};
use crate::Error;
use crate::catalog::Filed;
use crate::files::schema::Kind;
use crate::files::{Table, Volume, Writer, failed};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// So many of one size become one.
const VOLUMES_PER_MERGE: usize = 16;
/// Of the largest. So a row is written three times in all.
const MAX_PARTITIONS_PER_VOLUME: u64 = 256;
/// Of the files of one merge. Larger days stay apart, since a merge needs room for a copy.
const MAX_BYTES: u64 = 512 << 30;
const ROWS_PER_STEP: u64 = 4096;

impl Housekeeper {
    /// Of volumes whose rows have left the index, if that is due, or else deletes one. Says whether it did.
    pub fn merge(&self, pause: Pause) -> Result<bool, Error> {
        if self.delete_hidden_volume()? {
            return Ok(true);
        }
        let catalog = self.ask(|_, coverage| Ok(coverage.catalog.clone()))?;
        let volumes = &catalog.contents.volumes[..catalog.volumes().count()];
        let size = |it: &Filed| it.volume().last + 1 - it.volume().first;
        let is_due = |run: &&[Filed]| {
            let bytes = run.iter().flat_map(|it| it.files).map(|file| file.size).sum::<u64>();
            size(&run[0]) < MAX_PARTITIONS_PER_VOLUME
                && run.iter().all(|it| size(it) == size(&run[0]))
                && bytes <= MAX_BYTES
                && self.keeping.retention.is_none_or(|it| it.allows_volume_of(run.iter().map(size).sum()))
        };
        let Some(run @ [first, .., last]) = volumes.windows(VOLUMES_PER_MERGE).find(is_due) else { return Ok(false) };
        let (merged, network) =
            (Volume { first: first.volume().first, last: last.volume().last }, self.genesis.network);
        let ends = self.ask(|view, coverage| Ends::of(view, coverage, merged.last))?;
        let (view, mut writer, mut transfers) =
            (self.database.index.live_view(), Writer::create(&self.path, merged)?, 0);
        for kind in [Kind::Debits, Kind::Credits, Kind::Others, Kind::Blocks] {
            let tables = run.iter().map(|it| catalog.read(&view, it.volume(), network).open(kind));
            let tables = tables.collect::<Result<Vec<_>, _>>()?;
            if let Kind::Debits | Kind::Others = kind {
                transfers += tables.iter().map(|it| it.rows().end).sum::<u64>();
            }
            in_order(tables, pause, |table, row| match kind {
                Kind::Blocks => writer.add_block(table.block(row)?),
                _ => writer.add_line(&table.line(row, network)?, |place| ends.may_land_later(place)),
            })?;
        }
        self.publish(&writer.finish(transfers, network)?, last.heights.clone(), pause)?;
        let mut merged = run.iter().flat_map(|it| it.files).map(|file| file.volume.path(&self.path, file.kind));
        merged.try_for_each(|path| std::fs::remove_file(&path).map_err(failed(&path))).map(|()| true)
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

//! For analysts: one file of SQL that shows all days as DuckDB's views.
//!
//! It lists files that cover each block once: hard links to the volumes, and a small file for each minute since. It is replaced
//! whole, and a file stays for a while after it was last listed. So a query is exact however days close and files merge.

use super::{Housekeeper, Pause, go_on};
use crate::catalog::{Heights, Home, Store};
use crate::files::lines::Line;
use crate::files::places::entries;
use crate::files::schema::Kind;
use crate::files::{TableWriter, VIEWS, create_file, failed, make_folder, sync};
use crate::index::keys::{Table, key};
use crate::index::{Pairs, View};
use crate::progress::{Coverage, Progress};
use crate::query::Searcher;
use crate::{Error, calendar, lock};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Height, Time};
use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const LISTED: &str = "listed";
const BLOCKS_AT_ONCE: u64 = 256;
/// Of one recent file, so that catching up holds no moment of the index for long.
const MAX_ROWS: usize = 8 << 20;
const COLUMNS: &str =
    "paid_at, account AS payer, counterparty AS payee, amount, reference, outcome, shard, height, entry";

/// The files of partitions that have no volume yet.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Recent {
    /// They reach so far.
    heights: Heights,
    /// Each with its partition.
    files: Vec<(u64, String)>,
}

impl Housekeeper {
    /// Says whether the views are up to date now. It deletes the files that they have not listed for the time of `grace`.
    pub fn write_views(&self, grace: Duration, pause: Pause) -> Result<bool, Error> {
        let folder = self.path.join(LISTED);
        make_folder(&folder)?;
        self.ask(|view, coverage| {
            let (contents, ends) = (&coverage.catalog.contents, certain_ends(view, coverage)?);
            let mut recent: Recent = view.get(key![Table::Recent])?.unwrap_or_default();
            recent.files.retain(|&(partition, _)| partition >= contents.exported());
            if recent.files.iter().any(|(_, name)| !folder.join(name).exists()) {
                recent = Recent::default();
            }
            recent.heights.resize(ends.len(), 0);
            let is_unexported = |it: &&Store| matches!(it.home, Home::Partition(it) if it >= contents.exported());
            let mut is_whole = true;
            for store in coverage.catalog.stores.iter().filter(is_unexported) {
                is_whole = is_whole && recent.extend(&folder, Searcher { view, coverage }, store, &ends, pause)?;
            }
            let mut batch = Pairs::default();
            batch.put(&key![Table::Recent], &recent);
            sync(&folder).and_then(|()| self.database.write(&batch))?;
            if !is_whole {
                return Ok(false);
            }

            let mut listed = Vec::from_iter(recent.files.iter().map(|(_, name)| folder.join(name)));
            for filed in contents.volumes.iter().filter(|it| !contents.horizon.hides_all(&it.heights)) {
                for kind in [Kind::Debits, Kind::Others] {
                    listed.push(link(&filed.volume().path(&self.path, kind), &folder)?);
                }
            }
            let as_of = ends.iter().filter(|it| !it.retired).map(|it| it.time).min().unwrap_or_default();
            sync(&folder).and_then(|()| replace(&self.path.join(VIEWS), &views(&listed, as_of, coverage)))?;
            self.sweep(&folder, HashSet::from_iter(listed), grace).map(|()| true)
        })
    }

    fn sweep(&self, folder: &Path, listed: HashSet<PathBuf>, grace: Duration) -> Result<(), Error> {
        let mut unlisted = lock(&self.unlisted);
        let before = std::mem::take(&mut *unlisted);
        for path in entries(folder)?.into_iter().filter(|it| !listed.contains(it)) {
            let since = before.get(&path).copied().unwrap_or_else(Instant::now);
            if since.elapsed() >= grace {
                fs::remove_file(&path).map_err(failed(&path))?;
            } else {
                unlisted.insert(path, since);
            }
        }
        Ok(())
    }
}

/// G2: of each shard, the last block that cannot come to be doubted.
fn certain_ends(view: &View, coverage: &Coverage) -> Result<Vec<Progress>, Error> {
    let end = |it: &Progress| if it.retired { Ok(it.clone()) } else { Progress::confirmed(view, it.shard) };
    coverage.shards.iter().map(end).collect()
}

impl Recent {
    /// Adds a file with the partition's next blocks, and says whether that was all of them. A view needs a file, even an empty one.
    fn extend(
        &mut self,
        folder: &Path,
        searcher: Searcher,
        store: &Store,
        ends: &[Progress],
        pause: Pause,
    ) -> Result<bool, Error> {
        let name = format!("recent-{}.parquet", calendar::now().0);
        let (path, mut rows) = (folder.join(&name), 0);
        let scratch = tempfile::TempPath::try_from_path(&path).map_err(failed(&path))?;
        let mut file = TableWriter::create(path.clone(), Kind::Others)?;
        for (done, &Progress { shard, height, .. }) in self.heights.iter_mut().zip(ends) {
            let (first, last) = store.heights(shard).into_inner();
            let (first, last) = (first.max(searcher.coverage.horizon().first_kept(shard)), last.min(height.0));
            while first.max(*done + 1) <= last && rows < MAX_ROWS {
                go_on(pause)?;
                let from = first.max(*done + 1);
                *done = last.min(from + BLOCKS_AT_ONCE - 1);
                for archived in searcher.in_blocks(shard, &(Height(from)..=Height(*done)))? {
                    file.push(&Line::of_other(archived).to_row())?;
                    rows += 1;
                }
            }
        }
        if rows > 0 || self.files.is_empty() {
            file.finish()?;
            scratch.keep().map_err(failed(&path))?;
            self.files.push((store.last_partition(), name));
        }
        Ok(rows < MAX_ROWS)
    }
}

/// It is named by its inode, so that no name ever stands for other rows.
fn link(file: &Path, folder: &Path) -> Result<PathBuf, Error> {
    let found = file.metadata().map_err(failed(file))?;
    let link = folder.join(format!("volume-{}-{}.parquet", found.ino(), found.mtime()));
    if link.metadata().is_ok_and(|it| it.ino() == found.ino()) {
        return Ok(link);
    }
    fs::hard_link(file, &link).map(|()| link.clone()).map_err(failed(&link))
}

fn views(files: &[PathBuf], as_of: Time, coverage: &Coverage) -> String {
    let quoted = |path: &PathBuf| {
        let path = std::path::absolute(path).unwrap_or_else(|_| path.clone());
        format!("  '{}',\n", path.display().to_string().replace('\'', "''"))
    };
    let time =
        |time: Option<Time>| time.map_or("NULL".into(), |it| format!("'{}'", calendar::show(it))) + "::TIMESTAMPTZ";
    let (files, whole_since) = (String::from_iter(files.iter().map(quoted)), time(coverage.freshness().whole_since));
    let (as_of, kept_since) = (time(Some(as_of)), time(Some(coverage.horizon().time)));
    format!(
        "-- The archive replaces this file every minute. See docs/history.md.
CREATE OR REPLACE TEMP VIEW freshness AS SELECT {as_of} AS as_of, {whole_since} AS whole_since;
CREATE OR REPLACE TEMP VIEW attempts AS SELECT {COLUMNS} FROM read_parquet([
{files}], hive_partitioning = false) WHERE paid_at >= {kept_since};
CREATE OR REPLACE TEMP VIEW payments AS SELECT * EXCLUDE (outcome) FROM attempts WHERE outcome = 'paid';
"
    )
}

fn replace(path: &Path, text: &str) -> Result<(), Error> {
    let next = path.with_extension("next");
    let written = create_file(&next).and_then(|mut it| it.write_all(text.as_bytes()).and_then(|()| it.sync_all()));
    written.and_then(|()| fs::rename(&next, path)).map_err(failed(path))
}

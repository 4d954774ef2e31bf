//! Keeps the database's newest partition small, and moves old ones to files.

mod exporting;
mod folder;
mod merging;
mod owner;
mod relisting;
mod scrubbing;
mod tidying;

pub use folder::{Folder, Pause};

use crate::catalog::incomplete;
use crate::sql::{Connection, Durability, values};
use crate::{Database, Error, calendar};
use protocol::Time;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// In PostgreSQL at once. A look-up by id locks every one, and the server's table of locks has a fixed size.
pub const MAX_PARTITIONS: u64 = 32;
const DAY: Duration = Duration::from_secs(86_400);

#[derive(Clone, Debug)]
pub struct Keeping {
    /// In transfers. The indexes of one partition should fit in PostgreSQL's `shared_buffers`.
    pub partition_size: u64,
    /// The folder to which old partitions go, where a fare takes a seventh of the room. It is off by default, since a backup
    /// of the database alone is then no longer whole. Turn it on for history that will outgrow the database's disk.
    /// See journal/decisions/history-for-years.md.
    pub files: Option<PathBuf>,
    /// How long a partition stays in the database after its last row.
    pub keep: Duration,
}

impl Default for Keeping {
    fn default() -> Self {
        Self { partition_size: 10_000_000, files: None, keep: 7 * DAY }
    }
}

/// Any number may work on one database.
#[derive(Clone)]
pub struct Housekeeper {
    database: Arc<Database>,
    keeping: Keeping,
    max_rewind: Duration,
}

impl Housekeeper {
    pub fn new(database: Arc<Database>, keeping: Keeping) -> Self {
        Self { database, keeping, max_rewind: Duration::ZERO }
    }

    /// A failover may take the database back by so much. No file is deleted that it might list then.
    pub fn with_max_rewind(self, max_rewind: Duration) -> Self {
        Self { max_rewind, ..self }
    }

    /// Opens the next partition if that is due, and says whether it did.
    pub fn roll(&self) -> Result<bool, Error> {
        let Some(number) = self.database.with(|sql| self.due(sql))? else { return Ok(false) };
        self.database.transaction(Durability::Synced, |sql| {
            let insert = "INSERT INTO partitions VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING number";
            let is_ours = !sql.query(insert, &values![number, calendar::now()])?.is_empty();
            if is_ours { sql.add_partition(number).map(|()| true) } else { Ok(false) }
        })
    }

    fn due(&self, sql: &mut dyn Connection) -> Result<Option<u64>, Error> {
        let query = "SELECT number, opened_at, exported,
                            (SELECT CAST(sum(transfers) AS BIGINT) FROM partition_shards WHERE number = p.number)
                     FROM catalog, partitions p WHERE number = (SELECT max(number) FROM partitions)";
        let mut row = sql.query(query, &[])?.pop().ok_or_else(incomplete)?;
        let (newest, opened_at, exported) = (row.number()?, Time(row.number()?), row.number()?);
        let (transfers, has_files) = (row.number_or_null()?.unwrap_or(0), self.keeping.files.is_some());
        let is_full = transfers >= self.keeping.partition_size && (has_files || sql.has_partitions());
        let is_due = is_full || (has_files && transfers > 0 && calendar::now().since(opened_at) >= DAY);
        if is_due && sql.has_partitions() && newest + 1 >= exported + MAX_PARTITIONS {
            return Err(Error::Setup(format!(
                "the database has {MAX_PARTITIONS} partitions, so the last one grows, and indexing will slow down. Old ones \
                 go to the folder of --files: see docs/history-files.md"
            )));
        }
        Ok(is_due.then_some(newest + 1))
    }
}

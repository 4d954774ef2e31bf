//! Keeps the database's newest partition small.

use crate::sql::{Connection, Durability, values};
use crate::{Database, Error, calendar};
use std::sync::Arc;

/// A look-up by id locks every partition, and PostgreSQL's table of locks has a fixed size.
pub const MAX_PARTITIONS: u64 = 32;

#[derive(Clone, Debug)]
pub struct Keeping {
    /// In transfers. The indexes of one partition should fit in PostgreSQL's `shared_buffers`.
    pub partition_size: u64,
}

impl Default for Keeping {
    fn default() -> Self {
        Self { partition_size: 10_000_000 }
    }
}

/// Any number may work on one database.
#[derive(Clone)]
pub struct Housekeeper {
    database: Arc<Database>,
    keeping: Keeping,
}

impl Housekeeper {
    pub fn new(database: Arc<Database>, keeping: Keeping) -> Self {
        Self { database, keeping }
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
        let query = "SELECT number, opened_at, (SELECT CAST(sum(transfers) AS BIGINT) FROM partition_shards WHERE number = p.number)
                     FROM partitions p ORDER BY number DESC LIMIT 1";
        let mut row = sql.query(query, &[])?.pop().ok_or_else(crate::catalog::incomplete)?;
        let (newest, _opened_at, transfers) = (row.number()?, row.number()?, row.number_or_null()?.unwrap_or(0));
        let is_due = sql.has_partitions() && transfers >= self.keeping.partition_size;
        if is_due && newest + 1 >= MAX_PARTITIONS {
            return Err(Error::Setup(format!(
                "the database has {MAX_PARTITIONS} partitions, so the last one grows, and indexing will slow down"
            )));
        }
        Ok(is_due.then_some(newest + 1))
    }
}

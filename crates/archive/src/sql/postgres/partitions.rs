//! Partitions are tables that inherit from the first ones. So an older database is partition 0 as it stands, and a query of
//! `transfers` sees them all.

use super::{Postgres, inherit_grants};
use crate::Error;
use crate::partitions::{TABLES, table_of};
use crate::sql::{Connection, Format};

/// An expression for the bits of `archive.filled` that mean nothing. A dump that began just before partition 0 was truncated
/// has them without their rows, which are in the files that it lists.
pub(super) fn tables_in_files(format: Format) -> String {
    if format < Format::FILES {
        return "0".into();
    }
    let bits: u64 = format.tables().enumerate().filter(|(_, it)| TABLES.contains(it)).map(|(bit, _)| 1 << bit).sum();
    format!("(EXISTS (SELECT FROM catalog WHERE exported > 0 AND purged = 0)::int * {bits})")
}

impl Postgres {
    pub(super) fn create_partition(&mut self, number: u64) -> Result<(), Error> {
        self.execute("SET LOCAL client_min_messages = warning")?;
        TABLES.into_iter().try_for_each(|table| {
            let part = table_of(table, number);
            self.execute(&format!("CREATE TABLE {part} (LIKE {table} INCLUDING INDEXES) INHERITS ({table})"))?;
            self.execute(&inherit_grants(&part))
        })
    }

    /// `TRUNCATE` empties a table for earlier snapshots too, and `pg_dump` takes its snapshot before its locks. Autovacuum has no user.
    pub(super) fn has_snapshot_without_files(&mut self) -> Result<bool, Error> {
        let query = "SELECT 1::bigint FROM pg_stat_activity, volumes
                     WHERE first = 0 AND datname = current_database() AND pid <> pg_backend_pid() AND usesysid IS NOT NULL
                       AND age(backend_xmin) >= age(volumes.xmin)";
        Ok(!self.query(query, &[])?.is_empty())
    }

    pub(super) fn remove_partition(&mut self, number: u64) -> Result<(), Error> {
        TABLES.into_iter().try_for_each(|table| self.end_vacuum(&table_of(table, number)))?;
        // Every use of a connection begins with a look at this table. So none that knew of the partition is still going on.
        self.lock_briefly("transfers", "ACCESS EXCLUSIVE")?;
        let command = if number == 0 { "TRUNCATE ONLY" } else { "DROP TABLE" };
        TABLES.into_iter().try_for_each(|table| self.execute(&format!("{command} {}", table_of(table, number))))
    }

    /// Autovacuum gives way only to a lock that has waited for a second. No reader or writer queues behind this one.
    fn end_vacuum(&self, table: &str) -> Result<(), Error> {
        self.execute(&format!("LOCK TABLE ONLY {table} IN SHARE UPDATE EXCLUSIVE MODE"))
    }

    /// Others queue behind whoever waits for a lock, and a dump may hold its own for hours.
    pub(super) fn lock_briefly(&self, table: &str, mode: &str) -> Result<(), Error> {
        self.end_vacuum(table)?;
        self.execute(&format!("SET LOCAL lock_timeout = '500ms'; LOCK TABLE ONLY {table} IN {mode} MODE"))
    }

    /// A restore that has failed may have left one of their tables empty. Lost movements show by their balances.
    pub(super) fn has_whole_partitions(&mut self, format: Format) -> Result<bool, Error> {
        let mut conditions = String::new();
        let first = if format >= Format::FILES { "(SELECT max(exported) FROM catalog)" } else { "0" };
        let query = format!(
            "SELECT DISTINCT number FROM partition_shards WHERE number > 0 AND number >= {first} AND transfers > 0"
        );
        for mut row in self.query(&query, &[])? {
            let number = row.number()?;
            conditions.extend(
                ["transfers", "ids", "blocks"].map(|it| format!(" AND EXISTS (TABLE {})", table_of(it, number))),
            );
        }
        Ok(conditions.is_empty() || !self.query(&format!("SELECT 1::bigint WHERE true{conditions}"), &[])?.is_empty())
    }
}

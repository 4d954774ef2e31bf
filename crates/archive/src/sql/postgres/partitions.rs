//! Partitions are tables that inherit from the first ones. So an older database is partition 0 as it stands, and a query of
//! `transfers` sees them all.

use super::{Postgres, inherit_grants};
use crate::Error;
use crate::partitions::{Ends, TABLES, table_of};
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
    /// A replica with `hot_standby_feedback` shows its oldest snapshot in its slot, or in a session of no database.
    pub(super) fn has_snapshot_without_files(&mut self) -> Result<bool, Error> {
        let query = "SELECT 1::bigint FROM volumes, (
                       SELECT backend_xmin AS oldest FROM pg_stat_activity
                       WHERE coalesce(datname = current_database(), true) AND usesysid IS NOT NULL
                       UNION ALL SELECT xmin FROM pg_replication_slots WHERE active
                     ) snapshots WHERE first = 0 AND age(oldest) >= age(volumes.xmin)";
        Ok(!self.query(query, &[])?.is_empty())
    }

    /// Other replicas' snapshots are not seen. This removes the row of `catalog` that they saw before the files were listed. A
    /// replica replays that, and so what follows it, only once it has waited for those snapshots or ended them with an error.
    pub(super) fn fence_replicas(&mut self) -> Result<(), Error> {
        self.leave()?;
        self.execute("VACUUM (FREEZE, TRUNCATE false) catalog")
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

    /// A restore that has failed, or is not done, may have left one of their tables empty.
    pub(super) fn has_whole_partitions(&mut self, format: Format) -> Result<bool, Error> {
        let first = if format >= Format::FILES { "(SELECT max(exported) FROM catalog)" } else { "0" };
        let query = format!(
            "SELECT number, max(transfers) FROM partition_shards WHERE number > 0 AND number >= {first} GROUP BY number"
        );
        for mut row in self.query(&query, &[])? {
            let (number, has_transfers) = (row.number()?, row.number()? > 0);
            let columns = TABLES.map(|table| {
                let part = table_of(table, number);
                format!("(SELECT count(*) FROM pg_index WHERE indrelid = '{part}'::regclass), EXISTS (TABLE {part})::int::bigint")
            });
            let mut found = self.query(&format!("SELECT {}", columns.join(", ")), &[])?.remove(0);
            for table in TABLES {
                let (indexes, is_empty) = (found.number()?, found.number()? == 0);
                if indexes == 0 || (is_empty && has_transfers && self.has_lost_rows(table, number)?) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Of a table that was found empty in a partition with transfers. It may have got its first rows since. A thief's rows may
    /// have been deleted (G2). Where only credits are lost, the balances show it.
    fn has_lost_rows(&mut self, table: &str, number: u64) -> Result<bool, Error> {
        let [part, transfers, movements] = [table, "transfers", "movements"].map(|it| table_of(it, number));
        let sign = match table {
            "movements" => format!(
                "SELECT FROM {transfers} t WHERE outcome = 'paid' AND NOT EXISTS (
                   SELECT FROM gaps JOIN shards USING (shard) WHERE shard = t.shard AND retired = 1 AND from_height >= t.height)"
            ),
            // This spares a network of one shard the reading of all its movements.
            "streams" if Ends::of(self, number)?.messages_sent() == Ends::of(self, number - 1)?.messages_sent() => {
                return Ok(false);
            }
            // More debits than credits within their blocks.
            "streams" => format!(
                "SELECT FROM {movements} m WHERE entry IS NOT NULL
                   AND NOT EXISTS (SELECT FROM gaps WHERE shard = m.shard AND from_height >= m.height)
                 HAVING count(*) > 2 * sum(is_credit)"
            ),
            _ => return Ok(true),
        };
        let query = format!("SELECT 1::bigint WHERE NOT EXISTS (TABLE {part}) AND EXISTS ({sign})");
        Ok(!self.query(&query, &[])?.is_empty())
    }
}

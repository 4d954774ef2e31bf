//! Partitions are tables that inherit from the first ones. So an older database is partition 0 as it stands, and a query of
//! `transfers` sees them all.

use super::{Postgres, inherit_grants};
use crate::Error;
use crate::partitions::{TABLES, table_of};
use crate::sql::Connection;

impl Postgres {
    pub(super) fn create_partition(&mut self, number: u64) -> Result<(), Error> {
        self.execute("SET LOCAL client_min_messages = warning")?;
        TABLES.into_iter().try_for_each(|table| {
            let part = table_of(table, number);
            self.execute(&format!("CREATE TABLE {part} (LIKE {table} INCLUDING INDEXES) INHERITS ({table})"))?;
            self.execute(&inherit_grants(&part))
        })
    }

    /// A restore that has failed may have left one of their tables empty. Lost movements show by their balances.
    pub(super) fn has_whole_partitions(&mut self) -> Result<bool, Error> {
        let mut conditions = String::new();
        for mut row in
            self.query("SELECT DISTINCT number FROM partition_shards WHERE number > 0 AND transfers > 0", &[])?
        {
            let number = row.number()?;
            conditions.extend(
                ["transfers", "ids", "blocks"].map(|it| format!(" AND EXISTS (TABLE {})", table_of(it, number))),
            );
        }
        Ok(conditions.is_empty() || !self.query(&format!("SELECT 1::bigint WHERE true{conditions}"), &[])?.is_empty())
    }
}

//! Gives the rows that older builds wrote their [second entries](crate::listings).
//!
//! Such a build can still write to this format, so each start looks at all blocks since the last look. How far that has come
//! is a row of `ids` for each shard and partition. So it is dumped, restored and dropped with the rows that it speaks of.

use super::Housekeeper;
use crate::catalog::Home;
use crate::listings::{List, SHARD_OFFSET};
use crate::partitions::table_of;
use crate::query::Listing;
use crate::sql::{Connection, Durability, Format, Value, values};
use crate::{ArchivedTransfer, Cursor, Error, Pause};
use protocol::{Address, Generation, NetworkId, ShardId, Time};
use std::collections::BTreeSet;
use std::time::Instant;

const PROGRESS_ID: [u8; 6] = *b"listed";
/// And the rest of the last one's block. SQLite's writer waits meanwhile.
const TRANSFERS_PER_STEP: u32 = 256;
const REST_PER_WORK: u32 = 3;

impl Housekeeper {
    /// For all that is written by now, and is not in files.
    pub fn add_second_entries(&self, pause: Pause) -> Result<(), Error> {
        let query = "SELECT number, shard, height FROM partition_shards, catalog
                     WHERE number >= exported AND transfers > 0 ORDER BY number, shard";
        let (rows, has_partitions) = self.database.with(|sql| Ok((sql.query(query, &[])?, sql.has_partitions())))?;
        for mut row in rows {
            let partition = Some(row.number()?).filter(|_| has_partitions);
            let (stretch, mut began) = (
                Stretch { network: self.database.network(), partition, shard: row.shard()?, until: row.number()? },
                Instant::now(),
            );
            while self.database.transaction(Durability::Lazy, |sql| stretch.step(sql))? {
                if !pause(REST_PER_WORK * began.elapsed()) {
                    return Ok(());
                }
                began = Instant::now();
            }
        }
        Ok(())
    }
}

/// One shard's blocks in one partition.
struct Stretch {
    network: NetworkId,
    /// None if it has no tables of its own.
    partition: Option<u64>,
    shard: ShardId,
    until: u64,
}

impl Stretch {
    /// Says whether any block was left.
    fn step(&self, sql: &mut dyn Connection) -> Result<bool, Error> {
        let progress = format!("FROM {} WHERE id = $1 AND shard = $2", self.table("ids"));
        let key = values![PROGRESS_ID, u64::from(self.shard.0) + SHARD_OFFSET];
        let after = sql.query(&format!("SELECT max(height) {progress}"), &key)?[0].number_or_null()?.unwrap_or(0);
        let blocks = format!(
            "FROM {} t WHERE t.shard = $1 AND t.height > $2 AND t.height <= $3 ORDER BY t.height, t.entry",
            self.table("transfers")
        );
        let query = format!("SELECT max(height) FROM (SELECT t.height {blocks} LIMIT {TRANSFERS_PER_STEP}) step");
        let Some(last) = sql.query(&query, &values![self.shard, after, self.until])?[0].number_or_null()? else {
            return Ok(false);
        };
        let query = format!("SELECT t.height, {} {blocks}", ArchivedTransfer::columns(Format::of(sql)?));
        // A block has all its entries, or none.
        let (mut whole, mut payers) = (None, BTreeSet::new());
        for mut row in sql.query(&query, &values![self.shard, after, last])? {
            let height = row.number()?;
            if whole == Some(height) {
                continue;
            }
            let archived = ArchivedTransfer::from_row(&mut row, self.network)?;
            let listed = |it: Listing| List::Transfers(it).row(self.shard, it.cursor_of(&archived));
            let mut entries = Vec::from_iter(Listing::all_of(&archived).map(listed));
            let debited = (archived.transfer.payer, archived.settlement.generation, height);
            if payers.insert(debited) {
                entries.extend(self.debits(sql, debited)?);
            }
            for entry in entries {
                if !self.insert(sql, &entry)? {
                    whole = Some(height);
                    break;
                }
            }
        }
        sql.query(&format!("DELETE {progress}"), &key)?;
        self.insert(sql, &[key, values![last, 0u64]].concat()).map(|_| true)
    }

    fn debits(
        &self,
        sql: &mut dyn Connection,
        (account, generation, height): (Address, Generation, u64),
    ) -> Result<Vec<Vec<Value>>, Error> {
        let query = format!(
            "SELECT step FROM {} WHERE account = $1 AND generation = $2 AND height = $3 AND shard = $4 AND is_credit = 0",
            self.table("movements")
        );
        let entry =
            |step| List::Debits(account).row(self.shard, Cursor::at(Time(0), [generation.0.into(), height, step]));
        let steps = sql.query(&query, &values![account, generation, height, self.shard])?;
        steps.into_iter().map(|mut row| row.number().map(entry)).collect()
    }

    /// Says whether it is new.
    fn insert(&self, sql: &mut dyn Connection, row: &[Value]) -> Result<bool, Error> {
        let ids = table_of("ids", self.partition.unwrap_or(0));
        let insert = format!("INSERT INTO {ids} VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING RETURNING shard");
        Ok(!sql.query(&insert, row)?.is_empty())
    }

    fn table(&self, table: &str) -> String {
        self.partition.map_or(Home::Database, Home::Partition).table(table)
    }
}

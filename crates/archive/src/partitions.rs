//! The indexes by id, by account and by reference are written all over, and are slow once they outgrow the database's cache.
//! So new rows go to a partition of their own from time to time. Each holds a run of every shard's blocks.

use crate::sql::{Connection, values};
use crate::{Error, calendar};
use chain::Chain;
use protocol::codec;

pub(crate) const TABLES: [&str; 5] = ["transfers", "ids", "blocks", "movements", "streams"];

/// Where the database [has them](Connection::has_partitions).
pub(crate) fn table_of(table: &str, number: u64) -> String {
    if number > 0 && TABLES.contains(&table) { format!("{table}_{number}") } else { table.into() }
}

/// The partition that one transaction writes to.
pub(crate) struct Target {
    number: u64,
    is_new_to_shard: bool,
}

impl Target {
    /// For the blocks up to the chain's tip, which have so many transfers.
    pub fn choose(sql: &mut dyn Connection, chain: &Chain, transfers: usize) -> Result<Self, Error> {
        let row = values![chain.shard(), chain.tip().id().height, codec::encode(&chain.counts()), transfers as u64];
        let update = "UPDATE partition_shards SET height = $2, counts = $3, transfers = transfers + $4
                      WHERE shard = $1 AND number = (SELECT max(number) FROM partitions) RETURNING number";
        let insert = "INSERT INTO partition_shards SELECT max(number), $1, $2, $3, $4 FROM partitions RETURNING number";
        let known = sql.query(update, &row)?.pop();
        let is_new_to_shard = known.is_none();
        let mut chosen = known.map_or_else(|| sql.query(insert, &row).map(|mut rows| rows.remove(0)), Ok)?;
        Ok(Self { number: if sql.has_partitions() { chosen.number()? } else { 0 }, is_new_to_shard })
    }

    pub fn table(&self, table: &str) -> String {
        table_of(table, self.number)
    }

    /// Last of all, since other shards' writers may have to wait for this one's commit.
    pub fn finish(self, sql: &mut dyn Connection) -> Result<(), Error> {
        if self.is_new_to_shard { tell_readers(sql) } else { Ok(()) }
    }
}

/// The version is about the time, so that it differs from that of any database which may take this one's place.
pub(crate) fn tell_readers(sql: &mut dyn Connection) -> Result<(), Error> {
    let query = "UPDATE catalog SET version = CASE WHEN version < $1 THEN $1 ELSE version + 1 END";
    sql.query(query, &values![calendar::now()]).map(drop)
}

//! The indexes by id, by account and by reference are written all over, and are slow once they outgrow the database's cache.
//! So new rows go to a partition of their own from time to time. Each holds a run of every shard's blocks.

use crate::files::Manifest;
use crate::listings::SHARD_OFFSET;
use crate::query::StreamPlace;
use crate::sql::{Connection, Durability, Value, note_deletion, values};
use crate::{Database, Error, calendar};
use chain::Chain;
use protocol::{Height, ShardId, StreamCounts, codec};
use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

/// SQLite's writer waits while so many are looked at.
const ROWS_PER_DELETION: u32 = 8192;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const SILENT_LOOKS: u64 = 100;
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

/// How a partition was closed. After a failover or a restore it may be open again, or have been closed with other rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Closure {
    number: u64,
    time: u64,
    /// The sum of the shards' last.
    heights: Option<u64>,
}

impl Closure {
    /// In a transaction. Those who chose the partition while it was open may still be writing to it.
    pub fn await_writers(sql: &mut dyn Connection, number: u64) -> Result<Self, Error> {
        sql.await_writers_of("partition_shards")?;
        Self::load(sql, number)
    }

    pub fn require_same(self, sql: &mut dyn Connection) -> Result<(), Error> {
        if Self::load(sql, self.number)? == self { Ok(()) } else { Err(has_changed(self.number)) }
    }

    fn load(sql: &mut dyn Connection, number: u64) -> Result<Self, Error> {
        let query = "SELECT opened_at, (SELECT CAST(sum(height) AS BIGINT) FROM partition_shards WHERE number = $1)
                     FROM partitions WHERE number = $1 + 1";
        let mut row = sql.query(query, &values![number])?.pop().ok_or_else(|| has_changed(number))?;
        Ok(Self { number, time: row.number()?, heights: row.number_or_null()? })
    }
}

fn has_changed(number: u64) -> Error {
    Error::Database(format!("its partition {number} has changed while it was moved"))
}

#[derive(PartialEq, Eq)]
pub(crate) struct ShardsEnd {
    /// Of its blocks in the partition, which may be none.
    pub heights: RangeInclusive<Height>,
    pub transfers: u64,
    counts: Vec<StreamCounts>,
}

/// Where a partition that is closed has left the shards.
pub(crate) struct Ends {
    pub shards: BTreeMap<ShardId, ShardsEnd>,
    forwarded: HashSet<StreamPlace>,
}

impl Ends {
    pub fn of(sql: &mut dyn Connection, number: u64) -> Result<Self, Error> {
        let query = "SELECT p.shard, p.number, height, transfers, counts
                     FROM (SELECT shard, max(number) AS number FROM partition_shards WHERE number <= $1 GROUP BY shard, number = $1) last
                     JOIN partition_shards p ON p.number = last.number AND p.shard = last.shard ORDER BY p.number";
        let (mut shards, mut forwarded) = (BTreeMap::<_, ShardsEnd>::new(), HashSet::new());
        for mut row in sql.query(query, &values![number])? {
            let (shard, is_within, last, transfers) =
                (row.shard()?, row.number()? == number, Height(row.number()?), row.number()?);
            let after =
                if is_within { shards.get(&shard).map_or(Height(0), |before| *before.heights.end()) } else { last };
            let (transfers, counts) = (if is_within { transfers } else { 0 }, codec::decode(&row.bytes()?)?);
            shards.insert(shard, ShardsEnd { heights: after.next()..=last, transfers, counts });
        }
        for mut row in sql.query("SELECT sender, shard, sender_position FROM forwards", &[])? {
            forwarded.insert(StreamPlace { sender: row.shard()?, receiver: row.shard()?, position: row.number()? });
        }
        Ok(Self { shards, forwarded })
    }

    /// Whether a credit that was sent by then may be a movement of a later partition.
    pub fn may_land_later(&self, place: &StreamPlace) -> bool {
        let counts = self.shards.get(&place.receiver).and_then(|end| end.counts.get(place.sender.slot()));
        counts.is_none_or(|it| it.received <= place.position) || self.forwarded.contains(place)
    }

    /// By the ledger shards to each other, since the genesis.
    pub fn messages_sent(&self) -> u64 {
        self.shards.values().flat_map(|end| end.counts.iter().skip(1)).fold(0, |sum, it| sum.wrapping_add(it.sent))
    }

    /// A condition: whether a row of the table is of this partition, or of an earlier one.
    pub fn covers(&self, table: &str) -> String {
        let cases = self.shards.iter().map(|(shard, end)| format!(" WHEN {} THEN {}", shard.0, end.heights.end().0));
        format!("{table}.height <= CASE {table}.shard % {SHARD_OFFSET}{} ELSE 0 END", String::from_iter(cases))
    }
}

/// Drops the rows of the oldest partition, which is in these files. Says whether it got to the end.
pub(crate) fn purge(
    database: &Database,
    number: u64,
    files: &Manifest,
    may_go_on: impl Fn() -> bool,
) -> Result<bool, Error> {
    let mut looks = 0..;
    while database.with(|sql| sql.is_partition_needed(number))? {
        if !may_go_on() {
            return Ok(false);
        }
        if looks.next() == Some(SILENT_LOOKS) {
            tracing::warn!("partition {number} keeps its rows until the transactions older than its files have ended");
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    let ends = database.with(|sql| {
        files.require_listed(sql)?;
        (!sql.has_partitions()).then(|| Ends::of(sql, number)).transpose()
    })?;
    // What leads to a row goes before that row.
    let keys = [
        ("movements", "account, generation, height, step"),
        ("ids", "id, shard, height, entry"),
        ("streams", "shard, receiver, position"),
        ("transfers", "shard, height, entry"),
        ("blocks", "shard, height"),
    ];
    for (ends, (table, key)) in ends.iter().flat_map(|ends| keys.map(|it| (ends, it))) {
        let mut from = Some(vec![Value::Number(0); key.split(',').count()]);
        while let Some(first) = from {
            if !may_go_on() {
                return Ok(false);
            }
            from = database.transaction(Durability::Lazy, |sql| {
                files.require_listed(sql)?;
                delete_some(sql, ends, (table, key), first)
            })?;
            // The shards' writers get their turn at the one connection.
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    if !may_go_on() {
        return Ok(false);
    }
    database.transaction(Durability::Synced, |sql| {
        files.require_listed(sql)?;
        sql.drop_partition(number)?;
        let update = "UPDATE catalog SET purged = purged + 1 WHERE purged = $1 RETURNING purged";
        sql.query(update, &values![number])?.pop().ok_or_else(|| has_changed(number))?;
        note_deletion(sql).map(|()| true)
    })
}

/// Among the rows from one key on. Returns the key at which to go on.
fn delete_some(
    sql: &mut dyn Connection,
    ends: &Ends,
    (table, key): (&str, &str),
    first: Vec<Value>,
) -> Result<Option<Vec<Value>>, Error> {
    let marks = |after: usize| Vec::from_iter((1..=first.len()).map(|it| format!("${}", after + it))).join(", ");
    let rows = format!("FROM {table} WHERE ({key}) >= ({})", marks(0));
    let next =
        sql.query(&format!("SELECT {key} {rows} ORDER BY {key} LIMIT 1 OFFSET {ROWS_PER_DELETION}"), &first)?.pop();
    let next = next.map(|row| Vec::from_iter(row.0));
    let and_before_next = next.as_ref().map_or(String::new(), |_| format!(" AND ({key}) < ({})", marks(first.len())));
    let parameters = [&first[..], next.as_deref().unwrap_or_default()].concat();
    sql.query(&format!("DELETE {rows}{and_before_next} AND {}", ends.covers(table)), &parameters).map(|_| next)
}

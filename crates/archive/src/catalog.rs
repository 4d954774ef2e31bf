//! Where a reader finds the rows of each block.

use crate::partitions::table_of;
use crate::sql::{Connection, Format, values};
use crate::{Error, lock};
use protocol::{ShardId, StreamCounts, codec};
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Home {
    /// All of the database.
    Database,
    Partition(u64),
}

impl Home {
    /// For a `FROM` clause.
    pub fn table(&self, table: &str) -> String {
        if let Self::Partition(number) = *self { format!("ONLY {}", table_of(table, number)) } else { table.into() }
    }
}

/// One partition, or several in a row that have one home.
pub(crate) struct Store {
    pub home: Home,
    last_partition: u64,
    heights: BTreeMap<ShardId, RangeInclusive<u64>>,
}

impl Store {
    pub fn has_any_of(&self, shard: ShardId, heights: RangeInclusive<u64>) -> bool {
        self.heights.get(&shard).is_some_and(|held| held.start() <= heights.end() && heights.start() <= held.end())
    }
}

/// Of one shard, at its end in each partition.
type Counts = Arc<[(u64, Vec<StreamCounts>)]>;

/// An answer stands only if the version is still the same after it.
pub(crate) struct Catalog {
    version: Option<u64>,
    /// Oldest first.
    pub stores: Vec<Store>,
    counts: Mutex<HashMap<ShardId, Counts>>,
}

/// The last that a reader has loaded.
#[derive(Default)]
pub(crate) struct KnownCatalog(Mutex<Option<Arc<Catalog>>>);

impl KnownCatalog {
    pub fn refresh(&self, sql: &mut dyn Connection, format: Format) -> Result<Arc<Catalog>, Error> {
        let version = version(sql, format)?;
        if let Some(known) = lock(&self.0).clone().filter(|known| known.version == version) {
            return Ok(known);
        }
        let whole = Store { home: Home::Database, last_partition: 0, heights: BTreeMap::new() };
        let stores = if version.is_some() { load_stores(sql)? } else { vec![whole] };
        Ok(lock(&self.0).insert(Arc::new(Catalog { version, stores, counts: Mutex::default() })).clone())
    }
}

fn version(sql: &mut dyn Connection, format: Format) -> Result<Option<u64>, Error> {
    if format < Format::PARTITIONS {
        return Ok(None);
    }
    sql.query("SELECT version FROM catalog", &[])?.pop().ok_or_else(incomplete)?.number().map(Some)
}

pub(crate) fn incomplete() -> Error {
    Error::Damaged("its list of partitions has lost a row".into())
}

fn load_stores(sql: &mut dyn Connection) -> Result<Vec<Store>, Error> {
    let ends = sql.query("SELECT number, shard, height FROM partition_shards ORDER BY number, shard", &[])?;
    let newest = sql.query("SELECT max(number) FROM partitions", &[])?[0].number_or_null()?.ok_or_else(incomplete)?;
    let mut stores: Vec<Store> = Vec::new();
    for number in 0..=newest {
        let home = if sql.has_partitions() && newest > 0 { Home::Partition(number) } else { Home::Database };
        match stores.last_mut().filter(|last| last.home == home) {
            Some(last) => last.last_partition = number,
            None => stores.push(Store { home, last_partition: number, heights: BTreeMap::new() }),
        }
    }
    let mut latest = BTreeMap::new();
    for mut row in ends {
        let (number, shard, height) = (row.number()?, row.shard()?, row.number()?);
        let index = stores.partition_point(|store| store.last_partition < number);
        let first = latest.insert(shard, (index, height)).map_or(0, |(_, before)| before.saturating_add(1));
        let held = stores.get_mut(index).ok_or_else(incomplete)?.heights.entry(shard).or_insert(first..=height);
        *held = *held.start()..=height;
    }
    // A shard goes on where it is, with no change of the version.
    for (shard, (index, _)) in latest {
        stores[index].heights.entry(shard).and_modify(|held| *held = *held.start()..=u64::MAX);
    }
    Ok(stores)
}

impl Catalog {
    pub fn is_current(&self, sql: &mut dyn Connection, format: Format) -> Result<bool, Error> {
        Ok(version(sql, format)? == self.version)
    }

    /// Of the block in which the sender filled that place of its stream, unless a thief has written blocks of it (G2).
    pub fn home_of_credit(
        &self,
        sql: &mut dyn Connection,
        sender: ShardId,
        receiver: ShardId,
        position: u64,
    ) -> Result<&Home, Error> {
        if self.stores.len() == 1 {
            return Ok(&Home::Database);
        }
        let counts = self.counts_of(sql, sender)?;
        let earlier = counts.partition_point(|(_, it)| it.get(receiver.slot()).is_none_or(|it| it.sent <= position));
        let number = counts.get(earlier).or(counts.last()).map_or(u64::MAX, |&(number, _)| number);
        let index = self.stores.partition_point(|store| store.last_partition < number);
        Ok(self.stores.get(index).map_or(&Home::Database, |it| &it.home))
    }

    fn counts_of(&self, sql: &mut dyn Connection, shard: ShardId) -> Result<Counts, Error> {
        if let Some(known) = lock(&self.counts).get(&shard) {
            return Ok(known.clone());
        }
        let rows =
            sql.query("SELECT number, counts FROM partition_shards WHERE shard = $1 ORDER BY number", &values![shard])?;
        let counts = rows.into_iter().map(|mut row| Ok((row.number()?, codec::decode(&row.bytes()?)?)));
        let counts = counts.collect::<Result<Counts, Error>>()?;
        Ok(lock(&self.counts).entry(shard).or_insert(counts).clone())
    }
}

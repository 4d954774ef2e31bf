//! Where a reader finds the rows of each block.

use crate::files::{Caches, FOLDER_VARIABLE, Reader, Volume};
use crate::partitions::table_of;
use crate::sql::{Connection, Format, values};
use crate::{Error, lock};
use protocol::{Height, NetworkId, ShardId, StreamCounts, codec};
use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, Mutex};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Home {
    /// All of the database.
    Database,
    Partition(u64),
    /// The database may still have some of its rows too.
    Files(Volume),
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
    folder: PathBuf,
    caches: LazyLock<Caches>,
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
        let (folder, volumes) = if format >= Format::FILES { load_volumes(sql)? } else { Default::default() };
        let stores = if version.is_some() { load_stores(sql, &volumes)? } else { vec![whole] };
        Ok(lock(&self.0)
            .insert(Arc::new(Catalog {
                version,
                stores,
                counts: Mutex::default(),
                folder,
                caches: LazyLock::default(),
            }))
            .clone())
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

/// With their folder. They must leave out no partition that has left the database.
pub(crate) fn load_volumes(sql: &mut dyn Connection) -> Result<(PathBuf, Vec<Volume>), Error> {
    let (mut recorded, mut exported, mut volumes) = (Vec::new(), 0, Vec::new());
    let query = "SELECT exported, purged, first, last, folder FROM catalog LEFT JOIN volumes ON true ORDER BY first";
    for mut row in sql.query(query, &[])? {
        exported = row.number()?;
        if row.number()? > exported {
            return Err(Error::Damaged(format!("it has dropped partition {exported}, and lists no files of it")));
        }
        if let Some(first) = row.number_or_null()? {
            volumes.push(Volume { first, last: row.number()? });
            recorded = row.bytes()?;
        }
    }
    let starts = volumes.iter().map(|it| it.first).chain([exported]);
    if !starts.eq([0].into_iter().chain(volumes.iter().map(|it| it.last.wrapping_add(1)))) {
        return Err(incomplete());
    }
    Ok((std::env::var_os(FOLDER_VARIABLE).unwrap_or(OsString::from_vec(recorded)).into(), volumes))
}

fn load_stores(sql: &mut dyn Connection, volumes: &[Volume]) -> Result<Vec<Store>, Error> {
    let ends = sql.query("SELECT number, shard, height FROM partition_shards ORDER BY number, shard", &[])?;
    let newest = sql.query("SELECT max(number) FROM partitions", &[])?[0].number_or_null()?.ok_or_else(incomplete)?;
    let of_volume = |&it: &Volume| Store { home: Home::Files(it), last_partition: it.last, heights: BTreeMap::new() };
    let mut stores = Vec::from_iter(volumes.iter().map(of_volume));
    for number in volumes.last().map_or(0, |it| it.last + 1)..=newest {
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

    /// Oldest first.
    pub fn volumes(&self) -> impl DoubleEndedIterator<Item = Volume> {
        self.stores.iter().filter_map(|it| if let Home::Files(volume) = it.home { Some(volume) } else { None })
    }

    pub fn read<'s>(&self, sql: &'s mut dyn Connection, volume: Volume, network: NetworkId) -> Reader<'_, 's> {
        Reader::new(sql, volume, &self.folder, &self.caches, network)
    }

    pub fn home_of_block(&self, shard: ShardId, Height(height): Height) -> &Home {
        self.stores.iter().rfind(|it| it.has_any_of(shard, height..=height)).map_or(&Home::Database, |it| &it.home)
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

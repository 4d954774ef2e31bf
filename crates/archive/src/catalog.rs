//! Where the rows of each block are. New ones go to the newest partition of the index, which closes each day. A closed one is
//! copied to a volume of files, and later leaves the index.

use crate::files::schema::Kind;
use crate::files::{Caches, FileName, Reader, Volume, failed, make_folder};
use crate::horizon::Horizon;
use crate::index::keys::{Parts, Table, key};
use crate::index::{FILES, Pairs, View, under};
use crate::{Error, calendar, lock};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Height, NetworkId, ShardId, StreamCounts, Time, codec};
use std::collections::HashMap;
use std::ffi::OsStr;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex};

/// In a folder of files that was an earlier release's, this one's are kept here. That program tidies away all that it does not
/// list, and writes other rows under the same names.
pub(crate) const MIGRATED: &str = "migrated";

/// By shard: the last block in some partition, or before it.
pub(crate) type Heights = Vec<u64>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Closed {
    pub heights: Heights,
    /// The latest time that a shard had passed.
    pub at: Time,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Filed {
    pub heights: Heights,
    /// In the order of [`Kind::ALL`].
    pub files: [FileName; Kind::ALL.len()],
}

impl Filed {
    pub fn volume(&self) -> Volume {
        self.files[0].volume
    }

    /// Takes its checksums out of the index.
    pub fn forget(&self, view: &View, batch: &mut Pairs) -> Result<(), Error> {
        for file in self.files {
            view.all(under(file.key()))?.iter().for_each(|(key, _)| batch.push(key, None));
        }
        Ok(())
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Contents {
    /// Oldest first, with none left out after that.
    pub volumes: Vec<Filed>,
    /// The partitions below this are only in files.
    pub dropped: u64,
    /// Those from there on, but for the newest.
    pub closed: Vec<Closed>,
    /// How many transfers there were before the newest, and the latest time that a shard had passed then.
    pub transfers: u64,
    pub opened_at: Time,
    /// Of the files, if the operator has named one.
    pub folder: Option<Vec<u8>>,
    pub horizon: Horizon,
}

impl Contents {
    pub fn load(view: &View) -> Result<Self, Error> {
        Ok(view.get(key![Table::Catalog])?.unwrap_or_default())
    }

    /// The version is about the time, so that it differs from that of any index which may take this one's place.
    pub fn write(&self, view: &View, batch: &mut Pairs) -> Result<(), Error> {
        let before: u64 = view.get(key![Table::CatalogVersion])?.unwrap_or(0);
        batch.put(&key![Table::CatalogVersion], &calendar::now().0.max(before + 1));
        batch.put(&key![Table::Catalog], self);
        Ok(())
    }

    pub fn newest(&self) -> u64 {
        self.dropped + self.closed.len() as u64
    }

    /// The partitions below this are in files.
    pub fn exported(&self) -> u64 {
        self.volumes.last().map_or(self.dropped, |it| it.volume().last + 1)
    }

    pub fn name_folder(&mut self, path: &Path) -> Result<(), Error> {
        let path = make_folder(path).and_then(|()| path.canonicalize().map_err(failed(path)))?;
        // An index stays in the folder that has its files.
        let is_ours = self.folder.as_deref() == Some(path.as_os_str().as_bytes());
        let path = Some(path.join(MIGRATED)).filter(|it| !is_ours && it.is_dir()).unwrap_or(path);
        self.folder = Some(path.as_os_str().as_bytes().into());
        Ok(())
    }

    pub fn folder(&self, index: &Path) -> PathBuf {
        self.folder.as_ref().map_or_else(|| index.join(FILES), |path| OsStr::from_bytes(path).into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Home {
    Partition(u64),
    Files(Volume),
}

pub(crate) struct Store {
    pub home: Home,
    after: Heights,
    /// None for the newest.
    until: Option<Heights>,
}

impl Store {
    /// Of the shard's blocks that it has.
    pub fn heights(&self, shard: ShardId) -> RangeInclusive<u64> {
        let of = |heights: &Heights| heights.get(usize::from(shard.0)).copied().unwrap_or(0);
        of(&self.after) + 1..=self.until.as_ref().map_or(u64::MAX, of)
    }

    pub fn has_any_of(&self, shard: ShardId, heights: RangeInclusive<u64>) -> bool {
        let held = self.heights(shard);
        held.start().max(heights.start()) <= held.end().min(heights.end())
    }

    pub fn last_partition(&self) -> u64 {
        match self.home {
            Home::Partition(number) => number,
            Home::Files(volume) => volume.last,
        }
    }
}

/// Of one shard, at its end in each partition.
type Counts = Arc<[(u64, Vec<StreamCounts>)]>;

pub(crate) struct Catalog {
    pub version: u64,
    pub contents: Contents,
    /// Oldest first.
    pub stores: Vec<Store>,
    counts: Mutex<HashMap<ShardId, Counts>>,
    caches: LazyLock<Caches>,
}

/// The last that a reader has loaded.
#[derive(Default)]
pub(crate) struct KnownCatalog(Mutex<Option<Arc<Catalog>>>);

impl KnownCatalog {
    pub fn refresh(&self, view: &View, version: u64) -> Result<Arc<Catalog>, Error> {
        if let Some(known) = lock(&self.0).clone().filter(|known| known.version == version) {
            return Ok(known);
        }
        let contents = Contents::load(view)?;
        let volumes = contents.volumes.iter().filter(|it| it.volume().last < contents.dropped);
        let volumes = volumes.map(|it| (Home::Files(it.volume()), Some(it.heights.clone())));
        let ends = contents.closed.iter().map(|it| Some(it.heights.clone())).chain([None]);
        let mut stores = Vec::<Store>::new();
        for (home, until) in volumes.chain((contents.dropped..).map(Home::Partition).zip(ends)) {
            stores.push(Store {
                home,
                after: stores.last().and_then(|it| it.until.clone()).unwrap_or_default(),
                until,
            });
        }
        let (counts, caches) = Default::default();
        Ok(lock(&self.0).insert(Arc::new(Catalog { version, contents, stores, counts, caches })).clone())
    }
}

impl Catalog {
    /// Those that are in the index, oldest first.
    pub fn partitions(&self) -> RangeInclusive<u64> {
        self.contents.dropped..=self.contents.newest()
    }

    /// Those whose rows have left the index, oldest first.
    pub fn volumes(&self) -> impl DoubleEndedIterator<Item = Volume> {
        self.stores.iter().filter_map(|it| if let Home::Files(volume) = it.home { Some(volume) } else { None })
    }

    pub fn read<'a>(&'a self, view: &View, volume: Volume, network: NetworkId) -> Reader<'a> {
        let at = self.contents.volumes.partition_point(|it| it.volume().first < volume.first);
        Reader::new(view.clone(), self.contents.volumes[at].files, &self.caches, network)
    }

    pub fn home_of_block(&self, shard: ShardId, Height(height): Height) -> Home {
        self.stores[self.stores.partition_point(|it| *it.heights(shard).end() < height)].home
    }

    /// Of the block in which the sender filled that place of its stream, unless a thief has written blocks of it (G2).
    pub fn home_of_credit(
        &self,
        view: &View,
        sender: ShardId,
        receiver: ShardId,
        position: u64,
    ) -> Result<Home, Error> {
        let counts = self.counts_of(view, sender)?;
        let earlier = counts.partition_point(|(_, it)| it.get(receiver.slot()).is_none_or(|it| it.sent <= position));
        let number = counts.get(earlier).map_or(self.contents.newest(), |&(number, _)| number);
        Ok(self.stores[self.stores.partition_point(|store| store.last_partition() < number)].home)
    }

    /// The shard's, at its end in that closed partition. There are none if it began later.
    pub fn counts_at(&self, view: &View, shard: ShardId, partition: u64) -> Result<Vec<StreamCounts>, Error> {
        let counts = self.counts_of(view, shard)?;
        Ok(counts.iter().rfind(|(number, _)| *number <= partition).map_or(Vec::new(), |(_, counts)| counts.clone()))
    }

    fn counts_of(&self, view: &View, shard: ShardId) -> Result<Counts, Error> {
        if let Some(known) = lock(&self.counts).get(&shard) {
            return Ok(known.clone());
        }
        let pairs = view.all(under(key![Table::Counts, shard]))?;
        let counts =
            pairs.iter().map(|(key, value)| Ok((Parts::of_table(key)?.numbers::<2>()?[1], codec::decode(value)?)));
        let counts = counts.collect::<Result<Counts, Error>>()?;
        Ok(lock(&self.counts).entry(shard).or_insert(counts).clone())
    }
}

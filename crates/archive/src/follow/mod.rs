//! The archive's process: a keeper, which fetches blocks into the record, and an index, which is filled from that.

mod canvass;
mod checkpoints;
mod chores;
mod follower;
mod indexing;
mod keeper;
mod notice;
mod openings;
mod reporting;
mod salvage;
mod signing;
mod source;
mod storage;
mod turns;
mod witness;

pub use indexing::{catch_up, index_once, reindex};

use crate::{Error, Findings, Keeping, Listening, Location, lock};
use client::{Client, Connector, Options};
use protocol::{Genesis, Seat, SecretKey, ShardId};
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

/// How often it looks for new shards.
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(1);
/// On stopping, for the next thread to end.
const STOP_PATIENCE: Duration = Duration::from_secs(10);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);

type Threads = JoinSet<Result<(), Error>>;

pub struct Settings {
    /// The record's folder.
    pub record: PathBuf,
    /// Where its sealed files go, if that is to change.
    pub store: Option<String>,
    pub database: Location,
    /// Of the shards that it indexes. The record has all.
    pub share: Share,
    /// N3: with it, the archive tells validators what they need no longer keep for it.
    pub key: Option<SecretKey>,
    /// It signs only for what the record has held for this long.
    pub sign_after: Duration,
    /// Where a shard's opening balances are. They are needed until the record and the index have them.
    pub opening: Box<dyn Fn(ShardId) -> PathBuf + Send + Sync>,
    /// Of a shard's blocks. After a crash, this much at most is executed again. By default it follows the size of the state.
    pub checkpoint_every_bytes: Option<u64>,
    pub keeping: Keeping,
    /// For readers on other machines.
    pub listening: Option<Listening>,
    /// Go on from the present when the blocks that come next cannot be had, rather than wait for an operator.
    pub accept_gaps: bool,
    /// A gap waits until every validator but these has said that it lacks the blocks.
    pub without: Vec<(ShardId, Seat)>,
    /// Of a validator's folder, if this machine has one.
    pub validators_device: Option<u64>,
    pub findings: Arc<Findings>,
}

/// Every `of`th shard, written `2/3`, or several such shares, written `1,2/3`. Shards that are added later fall to the shares in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// A bit for each.
    numbers: u64,
    of: u16,
}

impl Share {
    const ALL: Self = Self { numbers: 1, of: 1 };

    pub(crate) fn has(self, shard: ShardId) -> bool {
        shard != ShardId::GOVERNANCE && self.numbers >> (shard.0 % self.of) & 1 == 1
    }
}

impl std::str::FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(numbers, of): (&str, &str)| {
            let of = of.parse().ok().filter(|&it| it <= 64)?;
            let bit =
                |number: &str| number.parse::<u16>().ok().filter(|it| (1..=of).contains(it)).map(|it| 1 << (it - 1));
            Some(Self { numbers: numbers.split(',').try_fold(0, |all, it| Some(all | bit(it)?))?, of })
        };
        text.split_once('/').and_then(parse).ok_or("expected a share such as 1/3 or 2,3/3, of at most 64")
    }
}

struct Shared {
    settings: Settings,
    genesis: Arc<Genesis>,
    index: indexing::Index,
    client: Client,
    runtime: Handle,
}

#[derive(Default)]
pub(crate) struct Stop {
    asked: Mutex<Option<Instant>>,
    changed: Condvar,
}

impl Stop {
    pub fn ask(&self) {
        lock(&self.asked).get_or_insert_with(Instant::now);
        self.changed.notify_all();
    }

    pub fn is_asked(&self) -> bool {
        lock(&self.asked).is_some()
    }

    fn was_asked(&self, ago: Duration) -> bool {
        lock(&self.asked).is_some_and(|at| at.elapsed() >= ago)
    }

    async fn wait(&self) {
        while !self.is_asked() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn sleep(&self, span: Duration) {
        drop(self.changed.wait_timeout_while(lock(&self.asked), span, |asked| asked.is_none()));
    }
}

/// Followers must stop even if [`follow`] panics or is dropped, since a runtime that ends waits for their threads.
#[derive(Default)]
struct StopOnDrop(Arc<Stop>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.ask();
    }
}

/// Warnings of something that lasts.
#[derive(Default)]
struct Complaints {
    made_at: Option<Instant>,
}

impl Complaints {
    fn make(&mut self, text: impl std::fmt::Display) {
        if self.made_at.is_none_or(|at| at.elapsed() > COMPLAINT_INTERVAL) {
            self.made_at = Some(Instant::now());
            tracing::warn!("{text}");
        }
    }
}

/// Follows the shards until `until` completes or it cannot go on. It then seals the record, and writes checkpoints.
///
/// After an error, threads may still be waiting for the disk. Ending the process under them is as safe as a crash.
pub async fn follow(connector: Connector, settings: Settings, until: impl Future<Output = ()>) -> Result<(), Error> {
    let (genesis, client) = (connector.genesis.clone(), connector.connect(Options::default()));
    let shared = Arc::new(Shared { settings, genesis, index: Default::default(), client, runtime: Handle::current() });
    let (stop, mut threads) = (StopOnDrop::default(), Threads::new());
    let readers = shared.settings.listening.as_ref().map(|it| it.readers.clone()).unwrap_or_default();
    let mut ended = tokio::select! {
        () = until => Ok(()),
        never = readers.follow_revocations(&shared.client), if shared.settings.listening.is_some() => match never {},
        error = keeper::keep(&shared, &stop.0, &mut threads) => Err(error),
    };
    drop(stop);
    // The index has a thread for each shard, and they may take turns.
    let patience = STOP_PATIENCE + Duration::from_millis(500) * (shared.genesis.openings.len() as u32);
    while !threads.is_empty() {
        let Ok(Some(joined)) = tokio::time::timeout(patience, threads.join_next()).await else {
            let why = "its disk or its store has not taken the last write in time. The next start repeats that";
            return ended.and(Err(Error::Storage(why.into())));
        };
        ended = ended.and(joined.expect("no thread panics"));
    }
    ended
}

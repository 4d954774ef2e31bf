//! The archive's process: one thread for each shard that it follows, and one client that they share.

mod canvass;
mod checkpoints;
mod chores;
mod follower;
mod notice;
mod reporting;
mod salvage;
mod signing;
mod source;
mod storage;
mod turns;
mod witness;

use crate::{Database, Error, Findings, Keeping, Location};
use client::{Client, Connector, Options, ReadToken, Subject};
use follower::Follower;
use protocol::{Genesis, NetworkId, Seat, SecretKey, ShardId};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

/// How often it looks for new shards.
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(1);
const TURNS_PER_MARK: usize = 5;
/// On stopping, for the next shard to finish its checkpoint.
const STOP_PATIENCE: Duration = Duration::from_secs(10);
const OPEN_PAUSE: Duration = Duration::from_secs(2);

pub struct Settings {
    pub database: Location,
    pub share: Share,
    /// N3: with it, the archive tells validators what they need no longer keep for it.
    pub key: Option<SecretKey>,
    /// It signs only for what the database has held for this long.
    pub sign_after: Duration,
    /// Where a shard's opening balances are. They are needed until its first checkpoint.
    pub opening: Box<dyn Fn(ShardId) -> PathBuf + Send + Sync>,
    /// Of a shard's blocks. After a crash, this much at most is fetched and executed again. By default it follows the size of the state.
    pub checkpoint_every_bytes: Option<u64>,
    pub keeping: Keeping,
    /// Go on from the present when the blocks that come next cannot be had, rather than wait for an operator.
    pub accept_gaps: bool,
    /// A gap waits until every validator but these has said that it lacks the blocks.
    pub without: Vec<(ShardId, Seat)>,
    /// Of a validator's folder, if this machine has one.
    pub validators_device: Option<u64>,
    pub findings: Arc<Findings>,
}

/// Every `of`th shard, written `2/3`. Shards that are added later fall to the shares in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    number: u16,
    of: u16,
}

impl Share {
    pub(crate) fn has(self, shard: ShardId) -> bool {
        shard != ShardId::GOVERNANCE && shard.0 % self.of == self.number - 1
    }
}

impl std::str::FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(number, of): (&str, &str)| Some(Self { number: number.parse().ok()?, of: of.parse().ok()? });
        let share = text.split_once('/').and_then(parse).filter(|share| (1..=share.of).contains(&share.number));
        share.ok_or("expected a share such as 1/3, 2/3 or 3/3")
    }
}

struct Shared {
    settings: Settings,
    genesis: Arc<Genesis>,
    database: Arc<Database>,
    client: Client,
    runtime: Handle,
}

#[derive(Default)]
struct Stop {
    asked: Mutex<bool>,
    changed: Condvar,
}

impl Stop {
    fn ask(&self) {
        *self.asked.lock().expect("nothing panics under this lock") = true;
        self.changed.notify_all();
    }

    fn is_asked(&self) -> bool {
        *self.asked.lock().expect("nothing panics under this lock")
    }

    fn sleep(&self, span: Duration) {
        let asked = self.asked.lock().expect("nothing panics under this lock");
        drop(self.changed.wait_timeout_while(asked, span, |asked| !*asked));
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

/// Follows the shards until `until` completes or one of them cannot go on. Each then writes a checkpoint.
///
/// After an error, threads may still be waiting for the database. Ending the process under them is as safe as a crash.
pub async fn follow(connector: Connector, settings: Settings, until: impl Future<Output = ()>) -> Result<(), Error> {
    let genesis = connector.genesis.clone();
    let mut until = std::pin::pin!(until);
    let database = tokio::select! {
        () = &mut until => return Ok(()),
        opened = open(&settings.database, genesis.network) => Arc::new(opened?),
    };
    let client = connector.connect(Options::default());
    let shared = Arc::new(Shared { settings, genesis, database, client, runtime: Handle::current() });

    let (stop, mut followers) = (StopOnDrop::default(), JoinSet::new());
    chores::start(&shared, &stop.0, &mut followers);
    *crate::lock(&shared.settings.findings.may_sign) = shared.genesis.derived_keys;
    followers.spawn_blocking({
        let (shared, stop) = (shared.clone(), stop.0.clone());
        move || shared.settings.key.as_ref().map_or(Ok(()), |key| reporting::Reporter::new(&shared, key).run(&stop))
    });
    let mut ended = tokio::select! {
        () = until => Ok(()),
        () = witness::tell_heights(shared.clone()) => Ok(()),
        error = keep_following(&shared, &stop.0, &mut followers) => Err(error),
    };
    drop(stop);
    while !followers.is_empty() {
        let Ok(Some(joined)) = tokio::time::timeout(STOP_PATIENCE, followers.join_next()).await else {
            let why = "it has not taken the last checkpoint in time, so the next start goes on from the one before";
            return ended.and(Err(Error::Database(why.into())));
        };
        ended = ended.and(joined.expect("a follower does not panic"));
    }
    // A log that stayed behind would be applied to any file that is put in the database's place. Readers may prevent this.
    let database = shared.database.clone();
    let empty_log = move || crate::within(Duration::ZERO, || database.with(|sql| sql.empty_log()));
    if let Location::Sqlite(_) = shared.settings.database {
        ended = ended.and(tokio::task::spawn_blocking(empty_log).await.expect("emptying the log does not panic"));
    }
    ended
}

/// A server may be starting or restarting just now. A file that cannot be opened will not get better.
async fn open(location: &Location, network: NetworkId) -> Result<Database, Error> {
    loop {
        let place = location.clone();
        let opened = tokio::task::spawn_blocking(move || {
            let database = Database::for_writing(place, network)?;
            database.warning()?.inspect(|warning| tracing::warn!("{warning}"));
            Ok(database)
        });
        match (opened.await.expect("opening does not panic"), location) {
            (Err(error @ Error::Database(_)), Location::Postgres(_)) => tracing::warn!("{error}; waiting for it"),
            (opened, _) => return opened,
        }
        tokio::time::sleep(OPEN_PAUSE).await;
    }
}

/// Starts a follower for each shard of the share as it appears, until one fails.
async fn keep_following(shared: &Arc<Shared>, stop: &Arc<Stop>, followers: &mut JoinSet<Result<(), Error>>) -> Error {
    let (client, mut started) = (&shared.client, BTreeSet::new());
    for turn in 0.. {
        // G1: a follower is never stopped, and a ledger shard's copy can invent any number of shards.
        let directory = client.governances_directory().await.expect("a client runs as long as it has a handle");
        for shard in (0..directory.committees.len()).map(ShardId::from_slot) {
            if shared.settings.share.has(shard) && started.insert(shard) {
                let (shared, stop) = (shared.clone(), stop.clone());
                followers.spawn_blocking(move || Follower::new(&shared, &stop, shard).run());
            }
        }
        while let Some(joined) = followers.try_join_next() {
            if let Err(error) = joined.expect("a follower does not panic") {
                return error;
            }
        }
        // G2: governance's word confirms the followers' marks. By itself the client would ask once a minute.
        if turn % TURNS_PER_MARK == 0 {
            client.connect(ShardId::GOVERNANCE);
        }
        // Any shard's header tells the client of a newer directory.
        let askable: Vec<_> =
            directory.shards().filter(|shard| *shard == ShardId::GOVERNANCE || started.contains(shard)).collect();
        let subject = Subject::Counts(askable[turn % askable.len()]);
        let mut token = ReadToken::default();
        let _ =
            tokio::join!(client.read(subject, &mut token, DIRECTORY_INTERVAL), tokio::time::sleep(DIRECTORY_INTERVAL));
    }
    unreachable!("the turns do not run out")
}

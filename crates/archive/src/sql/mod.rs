//! The little that differs between SQLite and PostgreSQL. Every query is written once, with `$1` for its parameters.

mod deadline;
mod migrations;
mod postgres;
mod sqlite;
mod value;

pub use deadline::{MIN_PATIENCE, time_left, within};
pub(crate) use migrations::{Format, format_of};
pub use sqlite::restore;
pub(crate) use value::{Row, Value, values};

use crate::Error;
use migrations::Schema;
use protocol::NetworkId;
use sqlite::Stamp;
use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Condvar, Mutex};

const MAX_WRITERS: usize = 8;
/// The connections of one [`Archive`](crate::Archive) and its clones.
pub const MAX_READERS: usize = 16;
/// How often one call connects anew because the server has closed its session. A pooler may hand out several closed ones.
const MAX_RECONNECTS: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Sqlite(PathBuf),
    Postgres(String),
}

impl Location {
    /// The folder of its archive's record, unless another is named: beside a file, or else in the network's folder.
    pub fn usual_record(&self, network: &Path) -> Result<PathBuf, Error> {
        Ok(match self {
            Self::Sqlite(path) => path.canonicalize().unwrap_or_else(|_| path.clone()).with_extension("record"),
            Self::Postgres(url) => {
                network.join(format!("postgres-{}.record", postgres::Address::parse(url)?.database()))
            }
        })
    }

    /// Refuses a name or an address that can never work. The database itself need not be there yet.
    pub fn check(&self) -> Result<(), Error> {
        match self {
            Self::Sqlite(path) => sqlite::require_file_name(path),
            Self::Postgres(url) => postgres::Address::parse(url).map(drop),
        }
    }
}

impl std::str::FromStr for Location {
    type Err = std::convert::Infallible;

    /// A mistyped address may hold a password too, so it must not pass for a file's name, which is shown.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_path = text.starts_with(['/', '.']) && !text.starts_with("//");
        let is_address = !is_path && (text.contains("://") || text.contains(['=', '@']));
        Ok(if is_address { Self::Postgres(text.into()) } else { Self::Sqlite(text.into()) })
    }
}

/// A URL may hold a password, so it is not shown.
impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Sqlite(path) => path.display().fmt(f),
            Self::Postgres(_) => f.write_str("PostgreSQL"),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Durability {
    /// In SQLite, a power cut may undo the transaction, but only whole, and only with all that followed it.
    Lazy,
    Synced,
}

pub(crate) trait Connection: Send {
    /// Begins one use. In PostgreSQL that is a transaction, and nothing outlasts it: a pooler may lend the session to others.
    fn enter(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// Ends the use.
    fn leave(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether a call has failed because the server had ended the session.
    fn is_closed(&self) -> bool {
        false
    }

    /// Returns no rows for a statement that has none.
    fn query(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>, Error>;

    /// Each row has a value for every column of the table.
    fn insert(&mut self, table: &str, rows: &[&[Value]]) -> Result<(), Error>;

    fn begin(&mut self, durability: Durability) -> Result<(), Error>;

    /// Until `end_reading`, queries find no fewer rows than the first did. Only SQLite needs it, where an older copy can be
    /// put back under a reader.
    fn begin_reading(&mut self) -> Result<(), Error> {
        Ok(())
    }

    fn end_reading(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// In a transaction: waits for any other archive that is making or changing the tables.
    fn lock_schema(&mut self) -> Result<Schema, Error>;

    /// Runs one step of the migrations.
    fn change_schema(&mut self, step: &str) -> Result<(), Error>;

    /// Whether each partition has tables of its own. Otherwise it is only a run of blocks.
    fn has_partitions(&self) -> bool {
        false
    }

    fn add_partition(&mut self, _number: u64) -> Result<(), Error> {
        Ok(())
    }

    /// Whether someone, such as a dump, may yet look for the rows of that partition, and not know of its files.
    fn is_partition_needed(&mut self, _number: u64) -> Result<bool, Error> {
        Ok(false)
    }

    fn drop_partition(&mut self, _number: u64) -> Result<(), Error> {
        Ok(())
    }

    /// In a transaction: waits until those that have changed the table have ended. SQLite has only one at a time.
    fn await_writers_of(&mut self, _table: &str) -> Result<(), Error> {
        Ok(())
    }

    /// How to get page checksums, if it has none.
    fn advice_on_checksums(&mut self) -> Result<Option<String>, Error>;

    /// Whether a commit reaches the disk. A server's settings can change at any time.
    fn syncs(&mut self) -> Result<bool, Error> {
        Ok(true)
    }

    /// Leaves all of a SQLite database in its main file.
    fn empty_log(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// Fails if the database is a copy that is not finished, in which a missing row would pass for "never executed".
    fn require_whole(&mut self, _: Format) -> Result<(), Error> {
        Ok(())
    }

    fn commit(&mut self) -> Result<(), Error> {
        self.query("COMMIT", &[]).map(drop)
    }
}

/// A few connections, made as they are needed. One that has failed is not used again, so a database that comes back
/// is found again. All calls block, but never without a limit.
pub struct Database {
    location: Location,
    network: NetworkId,
    writes: bool,
    pool: Mutex<Pool>,
    returned: Condvar,
    /// A writer's, which keeps a restore from its SQLite file.
    _lock: Option<File>,
}

struct Pool {
    idle: Vec<Box<dyn Connection>>,
    /// How many more may be in use.
    room: usize,
    /// Of the file that the idle ones have open.
    stamp: Option<Stamp>,
}

impl Database {
    /// Makes the tables if the database is empty.
    pub fn for_writing(location: Location, network: NetworkId) -> Result<Self, Error> {
        let lock = match &location {
            Location::Sqlite(path) => {
                sqlite::require_file_name(path)?;
                sqlite::require_sound_restore(path)?;
                Some(sqlite::lock(path, File::try_lock_shared)?)
            }
            Location::Postgres(_) => None,
        };
        let database = Self { _lock: lock, ..Self::new(location, network, true) };
        database.with(|_| Ok(()))?;
        Ok(database)
    }

    /// What to tell the operator, if the database has no page checksums.
    pub fn warning(&self) -> Result<Option<String>, Error> {
        let advice = self.with(|sql| sql.advice_on_checksums())?;
        Ok(advice.map(|it| {
            format!("the database has no page checksums, so some damage can go unnoticed. To get them, {it}")
        }))
    }

    pub(crate) fn network(&self) -> NetworkId {
        self.network
    }

    /// PostgreSQL's log is its server's to check.
    pub(crate) fn require_whole_log(&self) -> Result<(), Error> {
        if let Location::Sqlite(path) = &self.location { sqlite::require_whole_log(path) } else { Ok(()) }
    }

    pub(crate) fn new(location: Location, network: NetworkId, writes: bool) -> Self {
        // SQLite has one writer at a time, and a queue is cheaper than its lock.
        let writers = if matches!(location, Location::Sqlite(_)) { 1 } else { MAX_WRITERS };
        let room = if writes { writers } else { MAX_READERS };
        let pool = Mutex::new(Pool { idle: Vec::new(), room, stamp: None });
        Self { location, network, writes, pool, returned: Condvar::new(), _lock: None }
    }

    /// A reader's connections to a file would go on showing it after another has taken its place, or been copied over it.
    fn stamp(&self) -> Option<Stamp> {
        match &self.location {
            Location::Sqlite(path) if !self.writes => Stamp::of(path),
            _ => None,
        }
    }

    /// `work` is begun again if the server closes the session, as it does to idle ones, or when it restarts.
    pub(crate) fn with<T>(&self, mut work: impl FnMut(&mut dyn Connection) -> Result<T, Error>) -> Result<T, Error> {
        let mut reconnects = 0..MAX_RECONNECTS;
        loop {
            let mut was_closed = false;
            let result = self.borrow(|sql| {
                let usable = sql.enter().and_then(|()| migrations::require_usable(sql, self.network));
                let result = usable.and_then(|_| work(sql));
                let result = if is_sound_after(&result) { sql.leave().and(result) } else { result };
                was_closed = result.is_err() && sql.is_closed();
                result
            });
            if !was_closed || reconnects.next().is_none() {
                return result;
            }
        }
    }

    fn borrow<T>(&self, work: impl FnOnce(&mut dyn Connection) -> Result<T, Error>) -> Result<T, Error> {
        let lock = || self.pool.lock().expect("nothing panics under this lock");
        let (idle, stamp) = {
            let waited = self.returned.wait_timeout_while(lock(), deadline::time_left(), |pool| pool.room == 0);
            let (mut pool, _) = waited.expect("as above");
            pool.room = pool.room.checked_sub(1).ok_or_else(Error::no_answer)?;
            let stamp = self.stamp();
            if std::mem::replace(&mut pool.stamp, stamp) != stamp {
                pool.idle.clear();
            }
            (pool.idle.pop(), stamp)
        };
        let (result, connection) = match idle.map_or_else(|| self.connect(), Ok) {
            Ok(mut connection) => (work(&mut *connection), Some(connection)),
            Err(error) => (Err(error), None),
        };
        let is_replaced = self.stamp().map(|it| it.file) != stamp.map(|it| it.file) && stamp.is_some();
        let result =
            if is_replaced { Err(Error::Database("it was replaced while it was read".into())) } else { result };
        // Closing it also rolls back what it had begun.
        let connection = connection.filter(|_| is_sound_after(&result));
        let mut pool = lock();
        if matches!(result, Err(Error::Database(_))) {
            // The others have probably failed too, and each might take as long to show it.
            pool.idle.clear();
        }
        let is_current = pool.stamp == stamp;
        pool.idle.extend(connection.filter(|_| is_current));
        pool.room += 1;
        self.returned.notify_one();
        result
    }

    pub(crate) fn transaction<T>(
        &self,
        durability: Durability,
        work: impl FnOnce(&mut dyn Connection) -> Result<T, Error>,
    ) -> Result<T, Error> {
        // A commit whose answer is lost may have happened, so whether to write again is for the caller to say.
        let (mut work, mut failure) = (Some(work), None);
        self.with(|sql| {
            let Some(work) = work.take() else { return Err(failure.clone().expect("only a failure is tried again")) };
            let result = sql.begin(durability).and_then(|()| work(sql));
            result.and_then(|it| sql.commit().map(|()| it)).inspect_err(|why| failure = Some(why.clone()))
        })
    }

    fn connect(&self) -> Result<Box<dyn Connection>, Error> {
        let mut sql: Box<dyn Connection> = match &self.location {
            Location::Sqlite(path) => Box::new(sqlite::open_file(path, self.writes)?),
            Location::Postgres(url) => Box::new(postgres::Postgres::connect(url, self.writes)?),
        };
        if self.writes {
            migrations::migrate(&mut *sql, self.network)?;
        }
        Ok(sql)
    }
}

/// Whether the connection that gave this may be used again.
fn is_sound_after<T>(result: &Result<T, Error>) -> bool {
    result.as_ref().err().is_none_or(|why| why.is_too_soon() || matches!(why, Error::Gap { .. } | Error::NoSuchDay(_)))
}

/// A table may be empty now. The commit notes again which are not.
pub(crate) fn note_deletion(sql: &mut dyn Connection) -> Result<(), Error> {
    sql.query("UPDATE archive SET filled = 0", &[]).map(drop)
}

mod checksums;
mod foreign;
mod replacing;

pub use replacing::restore;
pub(super) use replacing::{Stamp, lock, require_sound_restore, require_whole_log};

use super::deadline::time_left;
use super::value::mistyped;
use super::{Connection, Durability, Row, Schema, Value};
use crate::Error;
use checksums::{CHECKSUM_BYTES, VFS};
use rusqlite::types::{Assign, ValueRef};
use rusqlite::{ErrorCode, FileControl, MAIN_DB, OpenFlags, ffi, params_from_iter};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// Indexes by id and by payer are written all over, so a page that stays in the cache or the log is often hit again.
const WRITER_SETTINGS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA cache_size = -262144;
    PRAGMA wal_autocheckpoint = 32768;
    PRAGMA journal_size_limit = 268435456;";

/// An idle shard makes a block a second.
const SIDE_FILES_PATIENCE: Duration = Duration::from_secs(3);

/// N3: SQLite may take these for a database that ends with its connection, and the archive signs for what it writes.
pub(super) fn require_file_name(path: &Path) -> Result<(), Error> {
    if path.to_str().is_some_and(|name| name.is_empty() || name == ":memory:" || name.starts_with("file:")) {
        return Err(Error::Unfit(format!("`{}` is not the name of a file", path.display())));
    }
    Ok(())
}

pub(super) fn open_file(path: &Path, writes: bool) -> Result<rusqlite::Connection, Error> {
    require_file_name(path)?;
    if !writes && !path.exists() {
        return Err(Error::Database(format!("{} does not exist; `ridgeline archive` makes it", path.display())));
    }
    if writes {
        // It holds riders' travel. SQLite gives its other files the same mode, and says what is wrong if this fails.
        // Closing a file drops all of this process's locks on it, so no other thread may open it meanwhile.
        static MAKING: std::sync::Mutex<()> = std::sync::Mutex::new(());
        let _making = MAKING.lock();
        drop(std::fs::File::options().write(true).create_new(true).mode(0o600).open(path));
    }
    let flags =
        if writes { OpenFlags::default() } else { OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX };
    let connection = rusqlite::Connection::open_with_flags_and_vfs(path, flags, *VFS)?;
    // It counts only for a file that this connection fills: a new database, or a copy.
    connection.file_control(Some(MAIN_DB), FileControl::ReserveBytes(&mut (CHECKSUM_BYTES as _)))?;
    // Another process may be writing a checkpoint.
    connection.busy_timeout(time_left())?;
    if foreign::has_stale_schema(&connection) {
        static ACCEPTING: std::sync::Mutex<()> = std::sync::Mutex::new(());
        let _accepting = ACCEPTING.lock();
        // Otherwise the first query says that it is damaged.
        if foreign::has_stale_schema(&connection) && foreign::accept_changes(path) == Ok(true) {
            tracing::warn!("something else has changed the schema of {}, which passes SQLite's check", path.display());
        }
    }
    connection.set_prepared_statement_cache_capacity(64);
    if writes {
        // Turning a new file to WAL does not wait for the lock, which another archive that starts with us may have.
        let deadline = Instant::now() + time_left();
        while let Err(error) = connection.execute_batch(WRITER_SETTINGS) {
            if error.sqlite_error_code() != Some(ErrorCode::DatabaseBusy) || Instant::now() > deadline {
                return Err(error.into());
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    } else {
        await_side_files(&connection, path)?;
    }
    Ok(connection)
}

/// Just after a `chmod`, another user cannot read them until the archive has written again.
fn await_side_files(connection: &rusqlite::Connection, path: &Path) -> Result<(), Error> {
    let deadline = Instant::now() + time_left().min(SIDE_FILES_PATIENCE);
    let is_shut_out = |error: rusqlite::Error| error.sqlite_error_code() == Some(ErrorCode::CannotOpen);
    while let Some(file) = replacing::side_files_with_other_access(path).pop()
        && connection.execute_batch("PRAGMA schema_version").is_err_and(is_shut_out)
    {
        if Instant::now() > deadline {
            return Err(Error::Database(format!("cannot read {}; give it the database's mode", file.display())));
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

impl Connection for rusqlite::Connection {
    fn query(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>, Error> {
        self.busy_timeout(time_left())?;
        let mut statement = self.prepare_cached(&sql.replace('$', "?"))?;
        let (columns, mut found) = (statement.column_count(), Vec::new());
        let mut rows = statement.query(params_from_iter(parameters))?;
        while let Some(row) = rows.next()? {
            let value = |column| match row.get_ref(column)? {
                ValueRef::Null => Ok(Value::Null),
                ValueRef::Integer(number) => Ok(Value::Number(number)),
                ValueRef::Blob(bytes) => Ok(Value::Bytes(bytes.into())),
                ValueRef::Real(_) | ValueRef::Text(_) => Err(mistyped()),
            };
            found.push(Row::of(columns, value)?);
        }
        Ok(found)
    }

    fn insert(&mut self, table: &str, rows: &[&[Value]]) -> Result<(), Error> {
        let Some(first) = rows.first() else { return Ok(()) };
        let marks = vec!["?"; first.len()].join(",");
        let mut statement = self.prepare_cached(&format!("INSERT INTO {table} VALUES ({marks})"))?;
        Ok(rows.iter().try_for_each(|row| statement.execute(params_from_iter(*row)).map(drop))?)
    }

    fn begin(&mut self, durability: Durability) -> Result<(), Error> {
        // If that fails, as for a group that is not ours, other users stay shut out. That is no reason to stop writing.
        let _ = self.path().map(|path| replacing::share_access_with_side_files(Path::new(path)));
        self.busy_timeout(time_left())?;
        Ok(self.execute_batch(match durability {
            Durability::Lazy => "PRAGMA synchronous = NORMAL; BEGIN IMMEDIATE",
            Durability::Synced => "PRAGMA synchronous = FULL; BEGIN IMMEDIATE",
        })?)
    }

    fn begin_reading(&mut self) -> Result<(), Error> {
        Ok(self.execute_batch("BEGIN DEFERRED")?)
    }

    fn end_reading(&mut self) -> Result<(), Error> {
        Ok(self.execute_batch("ROLLBACK")?)
    }

    fn lock_schema(&mut self) -> Result<Schema, Error> {
        // Asked of the file: the connection's own copy of the schema may be from before another archive made it.
        let is_new = self.query("SELECT 1 FROM sqlite_schema WHERE name = 'archive'", &[])?.is_empty();
        Ok(if is_new { Schema::Empty } else { Schema::Made })
    }

    fn change_schema(&mut self, step: &str) -> Result<(), Error> {
        Ok(self.execute_batch(&step.replace("BYTEA", "BLOB").replace("/* clustered */", "WITHOUT ROWID"))?)
    }

    fn advice_on_checksums(&mut self) -> Result<Option<String>, Error> {
        let path = self.path().unwrap_or_default().to_owned();
        Ok((!checksums::has_checksums(self)).then(|| {
            format!("stop the archive, and run `ridgeline restore-archive FILE --database FILE` with {path} as both")
        }))
    }

    fn empty_log(&mut self) -> Result<(), Error> {
        self.query("PRAGMA wal_checkpoint(TRUNCATE)", &[]).map(drop)
    }
}

impl rusqlite::ToSql for Value {
    fn to_sql(&self, place: Assign) -> rusqlite::Result<()> {
        let value = match self {
            Self::Null => ValueRef::Null,
            Self::Number(number) => ValueRef::Integer(*number),
            Self::Bytes(bytes) => ValueRef::Blob(bytes),
            Self::Word(word) => ValueRef::Text(word.as_bytes()),
        };
        value.to_sql(place)
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error() {
            Some(why) if why.extended_code.get() == ffi::SQLITE_IOERR_DATA => {
                let advice = "if another program has written to the file, see \"Page checksums\" in docs/archive.md";
                Self::Damaged(format!("a page differs from its checksum ({advice})"))
            }
            Some(ffi::Error { code: ErrorCode::DatabaseCorrupt, .. }) => Self::Damaged(error.to_string()),
            _ => Self::Database(error.to_string()),
        }
    }
}

mod address;
mod tls;

pub(super) use address::Address;

use super::deadline::time_left;
use super::{Connection, Durability, Row, SCHEMA, Value};
use crate::Error;
use futures_util::TryStreamExt;
use std::collections::HashMap;
use std::error::Error as _;
use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Column, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

const CANCEL_PATIENCE: Duration = Duration::from_millis(100);
/// So that no COPY of a writer that is well lasts as long as a wait may.
const BYTES_PER_COPY: usize = 4 << 20;
/// Every query walks an index for a page of rows, whatever the planner makes of tables that grow faster than it looks.
const SETTINGS: &str = "
    SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
    SET jit = off";
/// A writer that is frozen must not keep its shard locked against a standby. The server ends one that froze between two
/// statements, but not within one. So whoever has waited in vain for a lock connects anew, and ends those.
const WRITER_SETTINGS: &str = "
    SET application_name = 'ridgeline archive';
    SET idle_in_transaction_session_timeout = '30s'; SET lock_timeout = '5s';
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = 'ridgeline archive' AND usename = current_user AND datname = current_database()
      AND state = 'active' AND wait_event = 'ClientRead' AND query_start < now() - interval '20s'";

pub(super) struct Postgres {
    client: Client,
    prepared: HashMap<String, Statement>,
    tls: MakeRustlsConnect,
    driver: Driver,
}

/// Runs one connection, on whichever thread waits for it.
struct Driver(Option<Runtime>);

impl Driver {
    fn runtime(&self) -> &Runtime {
        self.0.as_ref().expect("only dropping takes it")
    }

    /// None if the time was up.
    fn run<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.runtime().block_on(async { timeout(patience, work).await.ok() })
    }
}

impl Drop for Driver {
    /// It must not wait for a name server that has not answered.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Postgres {
    pub fn connect(url: &str, writes: bool) -> Result<Self, Error> {
        let Address { config, tls } = Address::parse(url)?;
        let runtime = Builder::new_current_thread().enable_all().build();
        let driver = Driver(Some(runtime.map_err(|why| Error::Database(why.to_string()))?));
        let connected = driver.run(time_left(), config.connect(tls.clone()));
        let (client, connection) = connected.ok_or_else(Error::no_answer)?.map_err(not_connected)?;
        driver.runtime().spawn(connection);
        let postgres = Self { client, prepared: HashMap::new(), tls, driver };
        postgres.execute(SETTINGS)?;
        if writes {
            postgres.execute(WRITER_SETTINGS)?;
        }
        Ok(postgres)
    }

    /// Every call to the server goes through here.
    fn wait<T>(&self, call: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T, Error> {
        let Some(answer) = self.driver.run(time_left(), call) else {
            // If the server is only slow, it should not go on working for nobody.
            self.driver.run(CANCEL_PATIENCE, self.client.cancel_token().cancel_query(self.tls.clone()));
            return Err(Error::no_answer());
        };
        Ok(answer?)
    }

    fn execute(&self, statements: &str) -> Result<(), Error> {
        self.wait(self.client.batch_execute(statements))
    }

    fn prepare(&mut self, sql: &str) -> Result<Statement, Error> {
        if !self.prepared.contains_key(sql) {
            self.prepared.insert(sql.into(), self.wait(self.client.prepare(sql))?);
        }
        Ok(self.prepared[sql].clone())
    }
}

impl Connection for Postgres {
    fn query(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>, Error> {
        let statement = self.prepare(sql)?;
        let convert = |row: &tokio_postgres::Row| {
            let value = |(column, about): (usize, &Column)| match *about.type_() {
                Type::BYTEA => row.try_get::<_, Option<_>>(column).map(|bytes| bytes.map_or(Value::Null, Value::Bytes)),
                _ => row.try_get::<_, Option<_>>(column).map(|number| number.map_or(Value::Null, Value::Number)),
            };
            Ok(Row(row.columns().iter().enumerate().map(value).collect::<Result<Vec<_>, _>>()?.into_iter()))
        };
        // A row at a time, since a checkpoint may take longer to arrive than one wait may last.
        let mut found = pin!(self.wait(self.client.query_raw(&statement, borrowed(parameters)))?);
        let rows = std::iter::from_fn(|| self.wait(found.try_next()).transpose());
        rows.map(|row| convert(&row?)).collect()
    }

    fn insert(&mut self, table: &str, rows: &[&[Value]]) -> Result<(), Error> {
        let Some(first) = rows.first() else { return Ok(()) };
        let type_of = |value: &Value| match value {
            Value::Null | Value::Number(_) => Type::INT8,
            Value::Bytes(_) => Type::BYTEA,
            Value::Word(_) => Type::TEXT,
        };
        let statement = self.prepare(&format!("COPY {table} FROM STDIN BINARY"))?;
        let types: Vec<_> = first.iter().map(type_of).collect();
        let size = |value: &Value| if let Value::Bytes(bytes) = value { bytes.len() } else { 8 };
        let mut rows = rows.iter().peekable();
        while rows.peek().is_some() {
            self.wait(async {
                let mut writer = pin!(BinaryCopyInWriter::new(self.client.copy_in(&statement).await?, &types));
                let mut bytes = 0;
                while let Some(row) = rows.next_if(|_| bytes < BYTES_PER_COPY) {
                    bytes += row.iter().map(size).sum::<usize>();
                    writer.as_mut().write(&borrowed(row)).await?;
                }
                writer.finish().await
            })?;
        }
        Ok(())
    }

    /// The server can crash alone, and the archive would then need blocks again that it has been given already.
    fn begin(&mut self, _: Durability) -> Result<(), Error> {
        self.execute("BEGIN; SET LOCAL synchronous_commit = on")
    }

    fn create(&mut self, schema: &str) -> Result<bool, Error> {
        // Several archives may start on an empty database at once.
        self.execute("SELECT pg_advisory_xact_lock(hashtext('ridgeline archive'))")?;
        let existing = "SELECT 1 FROM pg_tables WHERE tablename = 'archive' AND schemaname = current_schema()";
        let is_new = self.wait(self.client.query(existing, &[]))?.is_empty();
        if is_new {
            if let Some(advice) = self.advice_on_checksums()? {
                return Err(Error::Unfit(format!(
                    "a new archive needs page checksums, which this server lacks: {advice}"
                )));
            }
            self.execute(schema)?;
        }
        Ok(is_new)
    }

    fn advice_on_checksums(&mut self) -> Result<Option<String>, Error> {
        let is_off = !self.query("SELECT 1::bigint WHERE current_setting('data_checksums') = 'off'", &[])?.is_empty();
        let advice =
            "stop PostgreSQL and run `pg_checksums --enable`, or make its cluster with `initdb --data-checksums`";
        Ok(is_off.then(|| advice.into()))
    }

    /// A restore may begin while a connection is open, so this is asked before each use.
    fn require_whole(&mut self) -> Result<(), Error> {
        if !self.query(&IS_WHOLE, &[])?.is_empty() {
            return Ok(());
        }
        Err(Error::Database("it lacks an index or a table's rows, so a restore is under way or has failed".into()))
    }

    /// The row of `archive` is locked only by a transaction that is the first to fill a table.
    fn commit(&mut self) -> Result<(), Error> {
        self.query(&NOTE_FILLED, &[])?;
        self.query("COMMIT", &[]).map(drop)
    }
}

/// Gives a row if so. `pg_restore` makes a table's indexes only once it has tried to fill that table, and it fills a table
/// wholly or not at all. No table that has had rows is ever left empty. A restore over old tables doubles the row of `archive`.
static IS_WHOLE: LazyLock<String> = LazyLock::new(|| {
    let indexes = indexes(SCHEMA).map(|name| format!("to_regclass('{name}')")).collect::<Vec<_>>().join(", ");
    format!(
        "SELECT filled FROM archive
         WHERE (SELECT count(*) FROM archive) = 1 AND filled & (~({})) = 0 AND num_nulls({indexes}) = 0",
        tables_with_rows()
    )
});

static NOTE_FILLED: LazyLock<String> = LazyLock::new(|| {
    let now = tables_with_rows();
    format!(
        "UPDATE archive SET filled = filled | tables FROM (SELECT {now} AS tables) now WHERE tables & (~filled) <> 0"
    )
});

/// An expression for what `archive.filled` should be.
fn tables_with_rows() -> String {
    let tables = SCHEMA.split("\nCREATE TABLE ").skip(1).filter_map(|statement| statement.split(' ').next());
    let bits = tables.enumerate().map(|(bit, table)| format!("(EXISTS (TABLE {table})::int << {bit})"));
    bits.collect::<Vec<_>>().join(" | ")
}

fn indexes(schema: &str) -> impl Iterator<Item = String> {
    schema.split("\nCREATE ").filter_map(|statement| match statement.split(' ').take(2).collect::<Vec<_>>()[..] {
        ["INDEX", name] => Some(name.into()),
        ["TABLE", name] if statement.contains("PRIMARY KEY") => Some(format!("{name}_pkey")),
        _ => None,
    })
}

fn borrowed(values: &[Value]) -> Vec<&(dyn ToSql + Sync)> {
    fn borrow(value: &Value) -> &(dyn ToSql + Sync) {
        match value {
            Value::Null => &None::<i64>,
            Value::Number(number) => number,
            Value::Bytes(bytes) => bytes,
            Value::Word(word) => word,
        }
    }
    values.iter().map(borrow).collect()
}

fn not_connected(error: tokio_postgres::Error) -> Error {
    const ADVICE: &str = "The server needs a certificate for its name, by an authority that this machine trusts or that `sslrootcert` \
                          names. Only `sslmode=disable` does without";
    match Error::from(error) {
        Error::Database(why) if why.contains("TLS handshake") => Error::Database(format!("{why}. {ADVICE}")),
        other => other,
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        Self::Database(error.source().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}")))
    }
}

//! Each use of a connection is one transaction, and no setting outlasts that, so a pooler may give each another session.
//! Statements stay prepared only in a session that is known to be our own.

mod address;
mod partitions;
mod tls;

pub(super) use address::Address;

use super::deadline::time_left;
use super::migrations::tables_of;
use super::{Connection, Durability, Format, Row, Schema, Value, values};
use crate::{Error, calendar};
use futures_util::StreamExt;
use std::cell::Cell;
use std::collections::HashMap;
use std::error::Error as _;
use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, RowStream, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

const CANCEL_PATIENCE: Duration = Duration::from_millis(100);
/// So that no COPY of a writer that is well lasts as long as a wait may.
const BYTES_PER_COPY: usize = 4 << 20;
/// Each partition has statements of its own, so they are forgotten from time to time.
const MAX_PREPARED: usize = 512;
const ROWS_PER_WAIT: usize = 1024;
/// Every query walks an index for a page of rows, whatever the planner makes of tables that grow faster than it looks.
/// The server ends a session that freezes between two statements, so that it keeps no locks.
const ENTER: &str = "
    BEGIN ISOLATION LEVEL READ COMMITTED;
    SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL enable_sort = off;
    SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL enable_material = off;
    SET LOCAL jit = off; SET LOCAL max_parallel_workers_per_gather = 0;
    SET LOCAL idle_in_transaction_session_timeout = '30s'";
/// Gives a row if the session began with this name. A pooler begins its own, and only sets each client's name in them.
const BEGAN_AS: &str =
    "SELECT 1::bigint FROM pg_settings WHERE name = 'application_name' AND reset_val = convert_from($1, 'UTF8')";
const RENAME: &str = "SELECT 1::bigint FROM set_config('application_name', convert_from($1, 'UTF8'), false)";
/// Of the levels of `synchronous_commit`, only `remote_apply` is stricter than `on`.
const BEGIN_WRITING: &str = "
    SET LOCAL application_name = 'ridgeline archive'; SET LOCAL lock_timeout = '5s';
    SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') <> 'remote_apply'";
/// A writer that is frozen must not keep its shard locked against a standby, and the server does not end one that froze
/// within a statement. So whoever has waited in vain for a lock connects anew, and ends those.
const END_FROZEN_WRITERS: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = 'ridgeline archive' AND usename = current_user AND datname = current_database()
      AND state = 'active' AND wait_event = 'ClientRead' AND query_start < now() - interval '20s'";

pub(super) struct Postgres {
    client: Client,
    /// None behind a pooler.
    prepared: Option<HashMap<String, Statement>>,
    is_in_transaction: bool,
    /// Which tables those were whose partitions were found whole. A connection to a pooler outlasts a restore.
    whole_tables: Option<[u64; 2]>,
    is_closed: Cell<bool>,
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
        let Address { mut config, tls } = Address::parse(url)?;
        let name = config.get_application_name().unwrap_or("ridgeline").as_bytes().to_vec();
        let first_name = format!("ridgeline {}", calendar::now().0);
        config.application_name(&first_name);
        let runtime = Builder::new_current_thread().enable_all().build();
        let driver = Driver(Some(runtime.map_err(|why| Error::Database(why.to_string()))?));
        let connected = driver.run(time_left(), config.connect(tls.clone()));
        let (client, connection) = connected.ok_or_else(Error::no_answer)?.map_err(not_connected)?;
        driver.runtime().spawn(connection);
        let mut postgres = Self {
            client,
            prepared: None,
            is_in_transaction: false,
            whole_tables: None,
            is_closed: Cell::new(false),
            tls,
            driver,
        };
        let is_ours = !postgres.query(BEGAN_AS, &values![first_name.into_bytes()])?.is_empty();
        postgres.query(RENAME, &values![name])?;
        postgres.prepared = is_ours.then(HashMap::new);
        if writes {
            postgres.execute(END_FROZEN_WRITERS)?;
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
        Ok(answer.inspect_err(|why| self.is_closed.set(ends_session(why)))?)
    }

    fn execute(&self, statements: &str) -> Result<(), Error> {
        self.wait(self.client.batch_execute(statements))
    }

    fn start(&mut self, sql: &str, parameters: &[Value]) -> Result<RowStream, Error> {
        let (values, types) = (borrowed(parameters), Vec::from_iter(parameters.iter().map(type_of)));
        let statement = match self.prepared.as_ref().map(|prepared| prepared.get(sql)) {
            None => return self.wait(self.client.query_typed_raw(sql, values.into_iter().zip(types))),
            Some(Some(known)) => known.clone(),
            Some(None) => {
                let new = self.wait(self.client.prepare_typed(sql, &types))?;
                self.prepared.take_if(|prepared| prepared.len() >= MAX_PREPARED);
                self.prepared.get_or_insert_default().insert(sql.into(), new.clone());
                new
            }
        };
        self.wait(self.client.query_raw(&statement, values))
    }
}

impl Connection for Postgres {
    fn enter(&mut self) -> Result<(), Error> {
        self.is_in_transaction = true;
        self.execute(ENTER)
    }

    fn leave(&mut self) -> Result<(), Error> {
        if std::mem::take(&mut self.is_in_transaction) { self.execute("ROLLBACK") } else { Ok(()) }
    }

    fn is_closed(&self) -> bool {
        self.is_closed.get()
    }

    fn query(&mut self, sql: &str, parameters: &[Value]) -> Result<Vec<Row>, Error> {
        let mut arriving = pin!(self.start(sql, parameters)?.ready_chunks(ROWS_PER_WAIT));
        let mut found = Vec::new();
        // As they come, since a checkpoint may take longer to arrive than one wait may last.
        while let Some(rows) =
            self.wait(async { arriving.next().await.map(Result::<Vec<_>, _>::from_iter).transpose() })?
        {
            rows.iter().try_for_each(|row| convert(row).map(|row| found.push(row)))?;
        }
        Ok(found)
    }

    fn insert(&mut self, table: &str, rows: &[&[Value]]) -> Result<(), Error> {
        let Some(first) = rows.first() else { return Ok(()) };
        let statement = self.wait(self.client.prepare(&format!("COPY {table} FROM STDIN BINARY")))?;
        let types: Vec<_> = first.iter().map(type_of).collect();
        let mut rows = rows.iter().peekable();
        while rows.peek().is_some() {
            self.wait(async {
                let mut writer = pin!(BinaryCopyInWriter::new(self.client.copy_in(&statement).await?, &types));
                let mut bytes = 0;
                while let Some(row) = rows.next_if(|_| bytes < BYTES_PER_COPY) {
                    bytes += row.iter().map(Value::size).sum::<usize>();
                    writer.as_mut().write(&borrowed(row)).await?;
                }
                writer.finish().await
            })?;
        }
        Ok(())
    }

    /// The server can crash alone, and the archive would then need blocks again that it has been given already.
    fn begin(&mut self, _: Durability) -> Result<(), Error> {
        self.execute(BEGIN_WRITING)
    }

    fn lock_schema(&mut self) -> Result<Schema, Error> {
        // Several archives may start on an empty database at once.
        self.execute("SELECT pg_advisory_xact_lock(hashtext('ridgeline archive'))")?;
        let existing = "SELECT 1::bigint FROM pg_tables WHERE tablename = 'archive' AND schemaname = current_schema()";
        if !self.query(existing, &[])?.is_empty() {
            return Ok(Schema::Made);
        }
        self.advice_on_checksums()?.map_or(Ok(Schema::Empty), |advice| {
            Err(Error::Unfit(format!("a new archive needs page checksums, which this server lacks: {advice}")))
        })
    }

    fn change_schema(&mut self, step: &str) -> Result<(), Error> {
        self.execute("SET LOCAL client_min_messages = warning; SET LOCAL statement_timeout = 0")?;
        self.execute(step)?;
        tables_of(step).try_for_each(|table| self.execute(&inherit_grants(table)))
    }

    fn has_partitions(&self) -> bool {
        true
    }

    fn add_partition(&mut self, number: u64) -> Result<(), Error> {
        self.create_partition(number)
    }

    fn is_partition_needed(&mut self, number: u64) -> Result<bool, Error> {
        if number > 0 {
            return Ok(false);
        }
        if self.has_snapshot_without_files()? { Ok(true) } else { self.fence_replicas().map(|()| false) }
    }

    fn drop_partition(&mut self, number: u64) -> Result<(), Error> {
        self.remove_partition(number)
    }

    fn await_writers_of(&mut self, table: &str) -> Result<(), Error> {
        self.lock_briefly(table, "SHARE")
    }

    fn advice_on_checksums(&mut self) -> Result<Option<String>, Error> {
        let is_off = !self.query("SELECT 1::bigint WHERE current_setting('data_checksums') = 'off'", &[])?.is_empty();
        let advice =
            "stop PostgreSQL and run `pg_checksums --enable`, or make its cluster with `initdb --data-checksums`";
        Ok(is_off.then(|| advice.into()))
    }

    fn syncs(&mut self) -> Result<bool, Error> {
        Ok(!self.query("SELECT 1::bigint WHERE current_setting('fsync') = 'on'", &[])?.is_empty())
    }

    fn require_whole(&mut self, format: Format) -> Result<(), Error> {
        if let Some(mut row) = self.query(&is_whole(format), &[])?.pop() {
            let tables = Some([row.number()?, row.number()?]);
            if self.whole_tables == tables || format < Format::PARTITIONS || self.has_whole_partitions(format)? {
                self.whole_tables = tables;
                return Ok(());
            }
        }
        Err(Error::Database("it lacks an index or a table's rows, so a restore is under way or has failed".into()))
    }

    /// The row of `archive` is locked only by a transaction that is the first to fill a table.
    fn commit(&mut self) -> Result<(), Error> {
        self.query(&NOTE_FILLED, &[])?;
        self.is_in_transaction = false;
        self.execute("COMMIT")
    }
}

/// Whoever may use the table `archive` may do the same with this new one, or a migration would lock the gateways out.
fn inherit_grants(table: &str) -> String {
    format!(
        "DO $$ DECLARE given record; BEGIN
           FOR given IN SELECT acl.* FROM pg_class, aclexplode(relacl) acl WHERE oid = 'archive'::regclass LOOP
             EXECUTE format('GRANT %s ON {table} TO %s', given.privilege_type,
                            CASE given.grantee WHEN 0 THEN 'PUBLIC' ELSE given.grantee::regrole::text END);
           END LOOP;
         END $$"
    )
}

/// Gives a row if so, which differs after any restore.
/// `pg_restore` makes a table's indexes only once it has tried to fill that table, and it fills a table
/// wholly or not at all. No table that has had rows is ever left empty. A restore over old tables doubles the row of `archive`.
fn is_whole(format: Format) -> String {
    let indexes = format.indexes().map(|name| format!("to_regclass('{name}')")).collect::<Vec<_>>().join(", ");
    // A migration may have added tables since the format was read.
    let known = (1u64 << format.tables().count()) - 1;
    format!(
        "SELECT tableoid::bigint, extract(epoch FROM pg_postmaster_start_time())::bigint FROM archive
         WHERE (SELECT count(*) FROM archive) = 1 AND filled & {known} & (~({} | {})) = 0 AND num_nulls({indexes}) = 0",
        tables_with_rows(format),
        partitions::tables_in_files(format)
    )
}

static NOTE_FILLED: LazyLock<String> = LazyLock::new(|| {
    let now = tables_with_rows(Format::NEWEST);
    format!(
        "UPDATE archive SET filled = filled | tables FROM (SELECT {now} AS tables) now WHERE tables & (~filled) <> 0"
    )
});

/// An expression for what `archive.filled` should be.
fn tables_with_rows(format: Format) -> String {
    let bits = format.tables().enumerate().map(|(bit, table)| format!("(EXISTS (TABLE ONLY {table})::int << {bit})"));
    bits.collect::<Vec<_>>().join(" | ")
}

fn ends_session(error: &tokio_postgres::Error) -> bool {
    // A pooler gives only the severity's text.
    let is_fatal =
        error.as_db_error().is_some_and(|it| it.parsed_severity() == Some(Severity::Fatal) || it.severity() == "FATAL");
    // A replica cancels a question that holds up its replay. That is put again too.
    let is_conflict = error
        .code()
        .is_some_and(|it| [SqlState::T_R_SERIALIZATION_FAILURE, SqlState::T_R_DEADLOCK_DETECTED].contains(it));
    is_fatal || is_conflict || error.is_closed()
}

fn convert(row: &tokio_postgres::Row) -> Result<Row, Error> {
    Row::of(row.len(), |column| {
        Ok(match *row.columns()[column].type_() {
            Type::BYTEA => row.try_get::<_, Option<_>>(column)?.map_or(Value::Null, Value::Bytes),
            _ => row.try_get::<_, Option<_>>(column)?.map_or(Value::Null, Value::Number),
        })
    })
}

fn type_of(value: &Value) -> Type {
    match value {
        Value::Null | Value::Number(_) => Type::INT8,
        Value::Bytes(_) => Type::BYTEA,
        Value::Word(_) => Type::TEXT,
    }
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

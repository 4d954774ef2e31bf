mod address;
mod tls;

use super::row::Cell;
use super::source::{Connection, Visit, in_use, unfinished};
use crate::Error;
use address::Address;
use futures_util::TryStreamExt;
use std::error::Error as _;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
                     SET LOCAL statement_timeout = 0; SET LOCAL idle_in_transaction_session_timeout = 0";
/// `pg_restore` makes the keys only once it has tried to fill every table.
const HAS_KEYS: &str = "SELECT 1::bigint WHERE num_nulls(to_regclass('marks_pkey'), to_regclass('transfers_pkey')) = 0";
const HEIGHTS: &str = "SELECT coalesce(sum(height), 0)::bigint FROM shards";
/// An archive writes each shard more often than this.
const WRITER_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Postgres {
    client: Client,
    runtime: Runtime,
}

impl Postgres {
    pub fn connect(url: &str) -> Result<Self, Error> {
        let Address { config, tls } = Address::parse(url)?;
        let runtime =
            Builder::new_current_thread().enable_all().build().map_err(|why| Error::Database(why.to_string()))?;
        let (client, connection) = runtime.block_on(config.connect(tls)).map_err(not_connected)?;
        runtime.spawn(connection);
        let mut this = Self { client, runtime };
        if this.last(HAS_KEYS)?.is_none() {
            return Err(unfinished());
        }
        let before = this.last(HEIGHTS)?;
        std::thread::sleep(WRITER_PATIENCE);
        this.runtime.block_on(this.client.batch_execute(BEGIN))?;
        if this.last(HEIGHTS)? == before { Ok(this) } else { Err(in_use()) }
    }

    fn last(&mut self, query: &str) -> Result<Option<Vec<Cell>>, Error> {
        let mut last = None;
        self.each(query, &mut |cells| {
            last = Some(cells);
            Ok(())
        })
        .map(|()| last)
    }
}

impl Connection for Postgres {
    fn each(&mut self, query: &str, visit: Visit) -> Result<(), Error> {
        let mut rows =
            std::pin::pin!(self.runtime.block_on(self.client.query_typed_raw(query, [(0i64, Type::INT8); 0]))?);
        while let Some(row) = self.runtime.block_on(rows.try_next())? {
            let cell = |column: usize| {
                Ok(match *row.columns()[column].type_() {
                    Type::BYTEA => row.try_get::<_, Option<_>>(column)?.map_or(Cell::Null, Cell::Bytes),
                    _ => {
                        row.try_get::<_, Option<i64>>(column)?.map_or(Cell::Null, |it| Cell::Number(it.cast_unsigned()))
                    }
                })
            };
            visit((0..row.len()).map(cell).collect::<Result<_, Error>>()?)?;
        }
        Ok(())
    }

    fn require_unchanged(&mut self) -> Result<(), Error> {
        let copied = self.last(HEIGHTS)?;
        self.runtime.block_on(self.client.batch_execute("ROLLBACK"))?;
        if self.last(HEIGHTS)? == copied { Ok(()) } else { Err(in_use()) }
    }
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

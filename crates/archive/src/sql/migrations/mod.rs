//! N4: the tables, as numbered steps. A database's format is the number of the last step that it has taken.
//!
//! A writer takes the missing steps as it connects, all in one transaction. A reader changes nothing, and reads every
//! format. A step that was released is never edited: add another.

use super::{Connection, Durability, values, within};
use crate::Error;
use protocol::NetworkId;
use std::sync::LazyLock;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Format(u64);

const STEPS: [(Format, &str); 8] = [
    (Format(3), include_str!("003-tables.sql")),
    (Format(4), include_str!("004-signers.sql")),
    (Format::SHORTCUTS, include_str!("005-shortcuts.sql")),
    (Format::ACCOUNTING, include_str!("006-accounting.sql")),
    (Format::OPERATIONS, include_str!("007-operations.sql")),
    (Format::PARTITIONS, include_str!("008-partitions.sql")),
    (Format::FILES, include_str!("009-files.sql")),
    (Format::OPENING_AUTHORIZATIONS, include_str!("010-opening-authorizations.sql")),
];
/// A step may read a whole table.
const STEP_PATIENCE: Duration = Duration::from_secs(86_400);

impl Format {
    /// The first with `timeline` and `busy_accounts`.
    pub const SHORTCUTS: Self = Self(5);
    /// The first with `sums`.
    pub const ACCOUNTING: Self = Self(6);
    /// The first with operations and holds.
    pub const OPERATIONS: Self = Self(7);
    pub const PARTITIONS: Self = Self(8);
    pub const FILES: Self = Self(9);
    pub const OPENING_AUTHORIZATIONS: Self = Self(10);
    /// It has no step. A database gets it with its first operation of rules 8, which an older build would take for damage.
    /// Until then that build can take over again (U6).
    const KEYS: Self = Self(11);
    const OLDEST: Self = STEPS[0].0;
    pub(super) const NEWEST: Self = STEPS[STEPS.len() - 1].0;

    pub fn of(sql: &mut dyn Connection) -> Result<Self, Error> {
        // Only this column is sure to be there in every format.
        Ok(Self(sql.query("SELECT format FROM archive", &[])?.pop().ok_or_else(unnamed)?.number()?))
    }

    /// In the transaction that writes such an operation.
    pub fn raise_for_keys(sql: &mut dyn Connection) -> Result<(), Error> {
        sql.query("UPDATE archive SET format = $1 WHERE format < $1", &values![Self::KEYS.0]).map(drop)
    }

    /// Those that keep some rows once they have had any, in the order in which they were made.
    pub(super) fn tables(self) -> impl Iterator<Item = &'static str> {
        let lasting = self
            .steps()
            .flat_map(creations)
            .filter(|(kind, _, rest)| *kind == "TABLE" && !rest.contains("/* may be emptied */"));
        lasting.map(|(_, name, _)| name)
    }

    /// By their names in PostgreSQL.
    pub(super) fn indexes(self) -> impl Iterator<Item = String> {
        self.steps().flat_map(creations).filter_map(|(kind, name, rest)| match kind {
            "INDEX" => Some(name.into()),
            _ => rest.contains("PRIMARY KEY").then(|| format!("{name}_pkey")),
        })
    }

    fn steps(self) -> impl Iterator<Item = &'static str> {
        STEPS.into_iter().filter(move |&(format, _)| format <= self).map(|(_, step)| step)
    }
}

/// Whether some step makes a table or an index of that name.
pub(super) fn is_ours(name: &str) -> bool {
    static NAMES: LazyLock<Vec<&str>> =
        LazyLock::new(|| Format::NEWEST.steps().flat_map(creations).map(|(_, name, _)| name).collect());
    NAMES.contains(&name)
}

pub(super) fn tables_of(step: &str) -> impl Iterator<Item = &str> {
    creations(step).filter(|&(kind, ..)| kind == "TABLE").map(|(_, name, _)| name)
}

/// The kind and the name of each thing that a step makes, and what follows them.
fn creations(step: &str) -> impl Iterator<Item = (&str, &str, &str)> {
    step.split("\nCREATE ").skip(1).filter_map(|statement| {
        let (kind, rest) = statement.split_once(' ')?;
        let (name, rest) = rest.trim_start_matches("IF NOT EXISTS ").split_once(' ')?;
        Some((kind, name, rest))
    })
}

/// Brings an empty or older database to the newest format. One that is refused stays as it was.
pub(super) fn migrate(sql: &mut dyn Connection, network: NetworkId) -> Result<(), Error> {
    sql.enter()?;
    sql.begin(Durability::Synced)?;
    if sql.lock_schema()? == Schema::Empty {
        sql.change_schema(STEPS[0].1)?;
        sql.insert("archive", &[&values![Format::OLDEST.0, network.0, 0u64]])?;
    } else if let found = require_usable(sql, network)?
        && found < Format::NEWEST
    {
        tracing::info!("migrating the database from format {} to {}", found.0, Format::NEWEST.0);
    }
    let found = format_of(sql, network)?;
    for (format, step) in STEPS.into_iter().filter(|&(format, _)| format > found) {
        within(STEP_PATIENCE, || sql.change_schema(step))?;
        sql.query("UPDATE archive SET format = $1", &values![format.0])?;
    }
    sql.commit()
}

#[derive(PartialEq, Eq)]
pub(crate) enum Schema {
    Empty,
    Made,
}

/// A restore or another build's migration may begin while a connection is open, so this is asked before each use.
pub(super) fn require_usable(sql: &mut dyn Connection, network: NetworkId) -> Result<Format, Error> {
    match format_of(sql, network) {
        Ok(format) => sql.require_whole(format).map(|()| format),
        // A restore may not have come to that row yet.
        damaged @ Err(Error::Damaged(_)) => sql.require_whole(Format::OLDEST).and(damaged),
        refused => refused,
    }
}

/// Refuses another network's database, and a format that this build does not know.
pub(crate) fn format_of(sql: &mut dyn Connection, expected: NetworkId) -> Result<Format, Error> {
    let format = Format::of(sql)?;
    if !(Format::OLDEST..=Format::KEYS).contains(&format) {
        let (found, oldest, newest) = (format.0, Format::OLDEST.0, Format::KEYS.0);
        return Err(Error::Unfit(format!(
            "it has format {found}, and this build reads formats {oldest} to {newest}. Nothing was changed: use the \
             build that wrote it"
        )));
    }
    let network = NetworkId(sql.query("SELECT network FROM archive", &[])?.pop().ok_or_else(unnamed)?.array()?);
    if network != expected {
        return Err(Error::Unfit(format!("it is the archive of network {network}, not of {expected}")));
    }
    Ok(format)
}

fn unnamed() -> Error {
    Error::Damaged("it names no network".into())
}

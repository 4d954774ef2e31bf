//! Reads the tables of every format that a release has written, as of one moment.

use super::dump::{Table, Writer};
use super::row::{Cell, Row, damaged};
use super::{postgres, sqlite};
use crate::{Error, Location};
use protocol::{NetworkId, ShardId};
use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;

const FORMATS: RangeInclusive<u64> = 3..=11;
/// The first format that has each of these.
const TIMELINE: u64 = 5;
const SUMS: u64 = 6;
const OPERATIONS: u64 = 7;
pub(super) const FILES: u64 = 9;
const OPENING_AUTHORIZATIONS: u64 = 10;

const PROGRESS: &str = "shard, height, time, steady_time, passed, epoch, directory_version, counts, flushed, dependencies, \
     closed, is_empty, retired, is_in_doubt";
const TIMELINE_OF_MOVEMENTS: &str = "
    SELECT shard, second, height FROM (
        SELECT shard, second, height, max(height) OVER (PARTITION BY shard ORDER BY second) AS highest
        FROM (SELECT shard, time / 1000000 AS second, max(height) AS height FROM movements GROUP BY 1, 2) AS seconds
    ) AS steps WHERE height = highest";
/// By its bit in `archive.filled`, each table that is never emptied, and whose loss no other shows.
const FILLED: [(u32, Table); 8] = [
    (1, Table::Shards),
    (7, Table::Forwards),
    (8, Table::Owners),
    (9, Table::OwnersAfterGaps),
    (10, Table::Subtrees),
    (11, Table::Committees),
    (12, Table::Gaps),
    (13, Table::Checkpoints),
];

pub(super) type Visit<'a> = &'a mut dyn FnMut(Vec<Cell>) -> Result<(), Error>;

/// Within one transaction, which only reads.
pub(super) trait Connection {
    fn each(&mut self, query: &str, visit: Visit) -> Result<(), Error>;

    /// Last of all. It fails if an archive still writes to the database.
    fn require_unchanged(&mut self) -> Result<(), Error>;
}

pub(super) struct Source {
    sql: Box<dyn Connection>,
    pub format: u64,
}

pub(super) fn in_use() -> Error {
    Error::Unfit("an archive of the earlier release still writes to it. Stop that first".into())
}

impl Source {
    /// Refuses another network's database, and a format that no release has written.
    pub fn open(location: &Location, network: NetworkId) -> Result<Self, Error> {
        let sql: Box<dyn Connection> = match location {
            Location::Postgres(url) => Box::new(postgres::Postgres::connect(url)?),
            _ => Box::new(sqlite::Sqlite::open(location.path()?)?),
        };
        let mut this = Self { sql, format: 0 };
        // Only this column is sure to be there in every format.
        this.format = this.only("SELECT format FROM archive")?.number()?;
        if !FORMATS.contains(&this.format) {
            let (found, oldest, newest) = (this.format, FORMATS.start(), FORMATS.end());
            return Err(Error::Unfit(format!(
                "it has format {found}, and this build reads formats {oldest} to {newest}"
            )));
        }
        match this.only("SELECT network FROM archive")?.decoded::<NetworkId>()? {
            other if other != network => {
                Err(Error::Unfit(format!("it is the archive of network {other}, not of {network}")))
            }
            _ => this.require_seals().map(|()| this),
        }
    }

    pub fn rows(&mut self, query: &str) -> Result<Vec<Row>, Error> {
        let mut rows = Vec::new();
        self.sql
            .each(query, &mut |cells| {
                rows.push(Row(cells.into_iter()));
                Ok(())
            })
            .map(|()| rows)
    }

    /// A restore over old tables doubles such a row.
    pub fn only(&mut self, query: &str) -> Result<Row, Error> {
        let rows = <[Row; 1]>::try_from(self.rows(query)?);
        rows.map(|[row]| row).map_err(|_| unfinished())
    }

    /// The rows of [`Table::Shards`].
    pub fn shards(&mut self) -> Result<Vec<Row>, Error> {
        self.rows(&format!("SELECT {PROGRESS} FROM shards"))
    }

    pub fn require_unchanged(&mut self) -> Result<(), Error> {
        self.sql.require_unchanged()
    }

    /// All tables but `files`.
    pub fn copy(&mut self, writer: &mut Writer) -> Result<(), Error> {
        let mut has_rows = HashSet::new();
        for (table, query) in self.queries() {
            self.sql.each(&query, &mut |cells| {
                has_rows.insert(table as u8);
                writer.add(table, &cells)
            })?;
        }
        let filled = self.only("SELECT filled FROM archive")?.number()?;
        let is_lost = |&(bit, table): &(u32, Table)| filled >> bit & 1 == 1 && !has_rows.contains(&(table as u8));
        if FILLED.iter().any(is_lost) { Err(unfinished()) } else { self.require_transfers_of_ids() }
    }

    /// A lost transfer that moved no money leaves no other trace, if its block's row went too or attests others' as well.
    /// Rows of `ids` that are not of a shard are of lists, and short ones mark progress. Those of files may be half dropped.
    fn require_transfers_of_ids(&mut self) -> Result<(), Error> {
        let is_unfiled = "AND NOT EXISTS (SELECT 1 FROM partition_shards p, catalog
                                          WHERE p.number < exported AND p.shard = i.shard AND p.height >= i.height)";
        let query = format!(
            "SELECT i.shard, i.height FROM ids i JOIN shards s ON s.shard = i.shard WHERE length(i.id) = 32 {}
             AND NOT EXISTS (SELECT 1 FROM transfers t WHERE t.shard = i.shard AND t.height = i.height AND t.entry = i.entry)
             LIMIT 1",
            if self.format >= FILES { is_unfiled } else { "" }
        );
        let Some(mut lost) = self.rows(&query)?.pop() else { return Ok(()) };
        let [shard, height] = lost.numbers()?;
        Err(damaged(format!("it has lost a transfer of block {height} of shard {shard}")))
    }

    fn queries(&self) -> Vec<(Table, String)> {
        let since = |format, query: &str| if self.format >= format { query.into() } else { String::new() };
        let operation = if self.format >= OPERATIONS { "t.operation" } else { "CAST(NULL AS BIGINT)" };
        let transfer = format!("t.time, t.payer, t.payee, t.amount, t.reference, t.nonce, t.settlement, {operation}");
        let timeline =
            if self.format >= TIMELINE { "SELECT shard, second, height FROM timeline" } else { TIMELINE_OF_MOVEMENTS };
        let exported = "SELECT exported, (SELECT CAST(coalesce(sum(transfers), 0) AS BIGINT) FROM partition_shards
                                          WHERE number >= exported) FROM catalog";
        let partitions = "SELECT number, shard, height, counts FROM partition_shards, catalog WHERE number < exported
                          ORDER BY number, shard";
        let sums = "SELECT account, generation, height, step, shard, after_height, after_step, debit_count, debit,
                           credit_count, credit, balance FROM sums";
        let after_gaps =
            "SELECT bucket, gap_shard, generation, shard, directory_version, steady_time FROM owners_after_gaps";
        let movements = format!(
            "SELECT m.shard, m.height, m.account, m.time, m.generation, m.step, m.is_credit, m.amount, m.balance, m.sender,
                    m.entry, m.position, {transfer}
             FROM movements m LEFT JOIN transfers t ON t.shard = m.shard AND t.height = m.height AND t.entry = m.entry"
        );
        let queries = [
            (Table::Shards, format!("SELECT {PROGRESS} FROM shards")),
            (
                Table::Gaps,
                "SELECT shard, from_height, from_time, until_time, closed_before, used_after FROM gaps ORDER BY 2"
                    .into(),
            ),
            (Table::Marks, format!("SELECT {PROGRESS}, is_confirmed, set_at FROM marks")),
            (Table::Exported, since(FILES, exported)),
            (Table::PartitionShards, since(FILES, partitions)),
            (Table::Committees, "SELECT shard, epoch, introduction FROM committees".into()),
            (Table::Owners, "SELECT bucket, generation, shard, steady_time FROM owners".into()),
            (Table::OwnersAfterGaps, after_gaps.into()),
            (Table::Forwards, "SELECT shard, receiver, position, payee, sender, sender_position FROM forwards".into()),
            (Table::Subtrees, "SELECT shard, level, position, hash FROM subtrees".into()),
            (Table::Timeline, timeline.into()),
            (Table::Sums, since(SUMS, sums)),
            (Table::Holds, since(OPERATIONS, "SELECT until, id, shard, account FROM holds")),
            (Table::ClosedHolds, since(OPERATIONS, "SELECT shard, height, id, time, until FROM closed_holds")),
            (
                Table::OpeningAuthorizations,
                since(OPENING_AUTHORIZATIONS, "SELECT account, id, record FROM opening_authorizations"),
            ),
            (Table::Checkpoints, "SELECT shard, part, height, bytes FROM checkpoints".into()),
            (Table::Blocks, "SELECT shard, height, anchor, records FROM blocks".into()),
            (
                Table::Transfers,
                format!("SELECT t.shard, t.height, {transfer} FROM transfers t ORDER BY t.shard, t.height"),
            ),
            (Table::Movements, movements),
        ];
        queries.into_iter().filter(|(_, query)| !query.is_empty()).collect()
    }

    /// Every "not found" rests on a shard's progress, marks and gaps. Its row holds one checksum of them all, its seal.
    fn require_seals(&mut self) -> Result<(), Error> {
        let query = format!(
            "SELECT CAST(0 AS BIGINT), {PROGRESS}, 0, seal FROM shards
             UNION ALL SELECT 1 + is_confirmed, {PROGRESS}, set_at, NULL FROM marks
             UNION ALL SELECT 3, shard, from_height, from_time, until_time, 0, 0, 0, closed_before, used_after,
                              NULL, NULL, 0, 0, 0, 0, NULL FROM gaps"
        );
        let mut shards = BTreeMap::<ShardId, (Option<Cell>, u64)>::new();
        self.sql.each(&query, &mut |mut cells| {
            let (seal, sum) = shards.entry(Row(vec![cells[1].clone()].into_iter()).shard()?).or_default();
            *seal = cells.pop().filter(|it| *it != Cell::Null).or(seal.take());
            let bytes = cells.iter().flat_map(|cell| match cell {
                Cell::Number(number) => number.to_le_bytes().into(),
                Cell::Bytes(bytes) => [&(bytes.len() as u64).to_le_bytes()[..], bytes].concat(),
                Cell::Null => Vec::new(),
            });
            *sum = sum.wrapping_add(u64::from(crc32fast::hash(&Vec::from_iter(bytes))) + (1 << 32));
            Ok(())
        })?;
        match shards.into_iter().find(|(_, (seal, sum))| *seal != Some(Cell::Number(*sum))) {
            Some((shard, _)) => {
                Err(damaged(format!("its record of how much it holds of shard {shard} is not as it was written")))
            }
            None => Ok(()),
        }
    }
}

pub(super) fn unfinished() -> Error {
    Error::Unfit("it lacks an index or a table's rows, so a restore is under way or has failed".into())
}

//! Copies a partition to files. Its rows are read as a merchant's are, with every check. Those that no answer shows (G2) are left out.

use super::folder::{Folder, Pause, go_on};
use crate::catalog::Home;
use crate::files::lines::Line;
use crate::files::schema::Kind;
use crate::files::{StoredBlock, Volume, Writer};
use crate::partitions::{Closure, Ends};
use crate::progress::{Coverage, Progress};
use crate::query::{Change, Searcher, does_not_add_up, movements_with_transfers};
use crate::sql::{Connection, Durability, Value, values};
use crate::sums::Sum;
use crate::{ArchivedTransfer, Error, Origin};
use protocol::{Address, Height, ShardId};
use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::thread;
use std::time::Duration;

/// An old partition has left the cache, so each spends most of its time waiting for the disk.
const READERS: usize = 8;
const MOVEMENTS_PER_QUERY: u32 = 4096;
const BLOCKS_PER_QUERY: u32 = 128;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Folder {
    /// Says whether it could begin.
    pub(super) fn write_partition(&self, number: u64, pause: Pause) -> Result<bool, Error> {
        self.require_files()?;
        let closure = self.database.transaction(Durability::Lazy, |sql| Closure::await_writers(sql, number))?;
        let found = self.archive.ask(|sql, coverage| {
            closure.require_same(sql)?;
            let (ends, settled) = (Ends::of(sql, number)?, Settled::load(sql, coverage)?);
            if ends.shards.iter().any(|(&shard, it)| settled.require(shard, *it.heights.end()).is_err()) {
                return Ok(None);
            }
            let home = if sql.has_partitions() { Home::Partition(number) } else { Home::Database };
            let transfers = ends
                .shards
                .values()
                .map(|it| it.transfers)
                .sum::<u64>()
                .saturating_sub(count_hidden(sql, coverage, &ends)?);
            Ok(Some((Export { folder: self, pause, home, closure, ends }, transfers, coverage.network)))
        })?;
        let Some((export, transfers, network)) = found else { return Ok(false) };
        let mut writer = Writer::create(&self.path, Volume { first: number, last: number })?;
        let mut needed = export.copy_movements(&mut writer)?;
        for (&shard, end) in &export.ends.shards {
            export.copy_blocks(&mut writer, shard, end.heights.clone(), &mut needed)?;
        }
        if let Some((shard, height)) = needed.into_iter().next() {
            return Err(Error::Damaged(format!("block {height} of shard {shard}: it is missing")));
        }
        self.publish(&writer.finish(transfers, network)?, pause, |sql| {
            let update = "UPDATE catalog SET exported = exported + 1 WHERE exported = $1 RETURNING exported";
            if sql.query(update, &values![number])?.is_empty() {
                return Err(Error::Database(format!("its partition {number} is no longer the next to move")));
            }
            closure.require_same(sql)
        })?;
        tracing::info!("partition {number}, with {transfers} transfers, is in {}", self.path.display());
        Ok(true)
    }
}

/// G2: of each shard, the height up to which no block can come to be doubted.
struct Settled<'a>(&'a Coverage, Vec<Height>);

impl<'a> Settled<'a> {
    fn load(sql: &mut dyn Connection, coverage: &'a Coverage) -> Result<Self, Error> {
        let confirmed = coverage.shards.iter().map(|it| Progress::confirmed(sql, it.shard).map(|mark| mark.height));
        Ok(Self(coverage, confirmed.collect::<Result<_, _>>()?))
    }

    fn require(&self, shard: ShardId, height: Height) -> Result<(), Error> {
        if self.1.get(usize::from(shard.0)) >= Some(&height) { Ok(()) } else { self.0.of(shard).require(false) }
    }
}

fn count_hidden(sql: &mut dyn Connection, coverage: &Coverage, ends: &Ends) -> Result<u64, Error> {
    let count = |(shard, after, last): (ShardId, Height, Height)| {
        let Some(heights) = ends.shards.get(&shard).map(|it| &it.heights) else { return Ok(0) };
        let query = "SELECT count(*) FROM transfers WHERE shard = $1 AND height >= $2 AND height <= $3";
        sql.query(query, &values![shard, after.next().max(*heights.start()), last.min(*heights.end())])?[0].number()
    };
    coverage.hidden_for_good().map(count).sum()
}

/// Of a movement.
type Key = ([u8; 32], [u64; 3]);
const KEY: &str = "m.account, m.generation, m.height, m.step";

fn values_of((account, position): Key) -> Vec<Value> {
    [&values![account][..], &position.map(Value::from)].concat()
}

type Blocks = HashSet<(ShardId, Height)>;

fn block_of(line: &Line) -> (ShardId, Height) {
    (line.change.shard, Height(line.change.cursor.position()[1]))
}

struct Export<'a> {
    folder: &'a Folder,
    pause: Pause<'a>,
    home: Home,
    closure: Closure,
    ends: Ends,
}

impl Export<'_> {
    /// It waits for as long as the shard of some credit's payer is behind.
    fn patiently<T>(&self, mut question: impl FnMut(Searcher) -> Result<T, Error>) -> Result<T, Error> {
        go_on(self.pause)?;
        loop {
            let answer = self.folder.archive.ask(|sql, coverage| {
                self.closure.require_same(sql)?;
                question(Searcher { sql, coverage })
            });
            match answer {
                Err(why) if why.is_too_soon() && (self.pause)(RETRY_PAUSE) => {}
                answer => return answer,
            }
        }
    }

    /// Returns the blocks that the debits need for their receipts.
    fn copy_movements(&self, writer: &mut Writer) -> Result<Blocks, Error> {
        let (mut last, mut needed, mut next) = (None::<(Address, Change)>, Blocks::new(), Some(Key::default()));
        while let Some(after) = next {
            let starts = self.patiently(|searcher| self.divide(searcher.sql, after))?;
            next = starts.get(READERS).copied();
            thread::scope(|scope| {
                let read = |(index, &after): (usize, &Key)| {
                    let until = starts.get(index + 1).copied();
                    scope.spawn(move || self.patiently(|searcher| self.movements(searcher, after, until)))
                };
                for reader in Vec::from_iter(starts.iter().take(READERS).enumerate().map(read)) {
                    for line in reader.join().expect("reading does not panic")? {
                        if let Some((_, before)) =
                            last.replace((line.account, line.change)).filter(|it| it.0 == line.account)
                        {
                            self.require_to_follow(&before, &line)?;
                        }
                        writer.add_line(&line, |place| self.ends.may_land_later(place))?;
                        needed.extend((line.kind() == Kind::Debits).then(|| block_of(&line)));
                    }
                }
                Ok::<_, Error>(())
            })?;
        }
        Ok(needed)
    }

    /// The key after which each reader begins, and the next round if there is one.
    fn divide(&self, sql: &mut dyn Connection, after: Key) -> Result<Vec<Key>, Error> {
        // A partition's own index will do, without its rows.
        let is_covered = if self.home == Home::Database { self.ends.covers("m") } else { "true".into() };
        let (table, mut starts) = (self.home.table("movements"), vec![after]);
        let query = format!(
            "SELECT {KEY} FROM {table} m WHERE ({KEY}) > ($1, $2, $3, $4) AND {is_covered}
             ORDER BY {KEY} LIMIT 1 OFFSET {MOVEMENTS_PER_QUERY} - 1"
        );
        while starts.len() <= READERS
            && let Some(mut row) = sql.query(&query, &values_of(starts[starts.len() - 1]))?.pop()
        {
            starts.push((row.array()?, [row.number()?, row.number()?, row.number()?]));
        }
        Ok(starts)
    }

    /// Of one account. Between two generations there may be movements of another partition.
    fn require_to_follow(&self, earlier: &Change, &Line { account, change: later, .. }: &Line) -> Result<(), Error> {
        let ([generation, from, _], [later_generation, until, _]) =
            (earlier.cursor.position(), later.cursor.position());
        let may_follow = generation != later_generation
            || Sum::of(later.direction, later.amount).leads(earlier.balance, later.balance)
            || self.patiently(|it| Ok(it.coverage.lacks_blocks_after(from..until, |shard| shard == later.shard)))?;
        if may_follow { Ok(()) } else { Err(does_not_add_up(account, later.cursor.time())) }
    }

    fn movements(&self, mut searcher: Searcher, after: Key, until: Option<Key>) -> Result<Vec<Line>, Error> {
        let coverage = searcher.coverage;
        let query = format!(
            "SELECT m.account, {} WHERE ({KEY}) > ($1, $2, $3, $4) AND {}{}
             ORDER BY {KEY} LIMIT {MOVEMENTS_PER_QUERY}",
            movements_with_transfers(&self.home, coverage.format),
            self.ends.covers("m"),
            coverage.and_shows("m")
        );
        let (settled, mut lines) = (Settled::load(searcher.sql, coverage)?, Vec::<Line>::new());
        let mut rows = Vec::new();
        for mut row in searcher.sql.query(&query, &values_of(after))? {
            rows.push((row.address()?, Change::from_row(&mut row)?, row));
        }
        rows.retain(|(account, change, _)| until.is_none_or(|last| (account.0.0, change.cursor.position()) <= last));
        let changes = Vec::from_iter(rows.iter().map(|&(account, change, _)| (account, change)));
        for ((account, change), (movement, landed_from)) in changes.into_iter().zip(searcher.movements(rows)?) {
            let transfer = match movement.origin {
                Origin::Known(archived) => Some(*archived),
                Origin::Lost => None,
                Origin::Awaited(shard) => return Err(Error::Behind { shard, time: coverage.of(shard).time }),
            };
            transfer
                .iter()
                .try_for_each(|it| settled.require(it.settlement.position.shard, it.settlement.position.height))?;
            lines.push(Line { account, change, transfer, landed_from });
        }
        Ok(lines)
    }

    /// With their transfers that moved no money.
    fn copy_blocks(
        &self,
        writer: &mut Writer,
        shard: ShardId,
        mut heights: RangeInclusive<Height>,
        needed: &mut Blocks,
    ) -> Result<(), Error> {
        let within = "t WHERE t.shard = $1 AND t.height >= $2 AND t.height <= $3";
        let [blocks, transfers] = ["blocks", "transfers"].map(|table| format!("{} {within}", self.home.table(table)));
        while !heights.is_empty() {
            let (blocks, others, last) = self.patiently(|Searcher { sql, coverage }| {
                let and_shown = coverage.and_shows("t");
                let query = format!(
                    "SELECT height, anchor, records FROM {blocks}{and_shown} ORDER BY height LIMIT {BLOCKS_PER_QUERY}"
                );
                let mut blocks = Vec::new();
                for mut row in sql.query(&query, &values![shard, *heights.start(), *heights.end()])? {
                    blocks.push(StoredBlock {
                        shard,
                        height: Height(row.number()?),
                        anchor: row.bytes()?,
                        records: row.bytes()?,
                    });
                }
                let (last, columns) =
                    (blocks.last().map_or(*heights.end(), |it| it.height), ArchivedTransfer::columns(coverage.format));
                let query = format!("SELECT {columns} FROM {transfers}{and_shown} AND t.outcome <> 'paid'");
                let others = sql.query(&query, &values![shard, *heights.start(), last])?.into_iter();
                let others =
                    others.map(|mut row| ArchivedTransfer::from_row(&mut row, coverage.network).map(Line::of_other));
                Ok((blocks, others.collect::<Result<Vec<_>, _>>()?, last))
            })?;
            needed.extend(others.iter().map(block_of));
            for block in blocks {
                needed.remove(&(shard, block.height));
                writer.add_block(block)?;
            }
            others.iter().try_for_each(|line| writer.add_line(line, |_| false))?;
            heights = last.next()..=*heights.end();
        }
        Ok(())
    }
}

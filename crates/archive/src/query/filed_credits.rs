//! D5: what an export needs to know of the credits that have moved to history files.

use super::{Forward, Landed, Replay, StreamPlace};
use crate::Error;
use crate::catalog::Home;
use crate::files::lines::Line;
use crate::files::schema::Kind;
use crate::files::{Table, Volume};
use crate::progress::Coverage;
use crate::sql::{Connection, Format, values};
use protocol::{Address, Amount, Credit, Height, ShardId, StreamCounts, codec};
use std::collections::{BTreeSet, HashMap};
use std::iter::successors;
use std::time::{Duration, Instant};

/// PostgreSQL ends a session that is idle in a transaction, and one file may take many minutes.
const QUERY_EVERY: Duration = Duration::from_secs(1);

/// A credit whose transfer is in a gap, in a file from before files kept places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unplaced {
    /// Where it landed. All archives agree on these three.
    pub shard: ShardId,
    pub height: Height,
    pub step: u64,
    pub payee: Address,
    pub amount: Amount,
}

impl Line {
    /// An older file has only the place to which its transfer first sent it, and only if it has the transfer.
    fn any_place(&self) -> Option<StreamPlace> {
        self.landed_from.or_else(|| StreamPlace::of(self.transfer.as_ref()?))
    }
}

impl Replay {
    /// Those at or above the `floor` of the stream from one shard to another, and those without a place that may be.
    /// A file is read only if some shard had passed a floor by its end.
    pub fn credits_in_files(
        &self,
        floor: impl Fn(ShardId, ShardId) -> u64,
    ) -> Result<(Vec<Landed>, BTreeSet<Unplaced>), Error> {
        let lasts = HashMap::<_, _>::from_iter(self.last_blocks());
        self.ask_patiently(|sql, coverage| {
            let (mut placed, mut unplaced) = (Vec::new(), BTreeSet::new());
            for volume in coverage.catalog.volumes() {
                let mut ahead = Vec::new();
                for &shard in lasts.keys() {
                    let mut cursors = cursors(sql, shard, "number", volume.last)?.into_iter().skip(1);
                    ahead.extend(cursors.any(|(sender, cursor)| cursor > floor(sender, shard)).then_some(shard));
                }
                each_credit(sql, coverage, (!ahead.is_empty()).then_some(volume), |credits, row| {
                    let line = credits.line(row, coverage.network)?;
                    let (shard, [_, height, step]) = (line.change.shard, line.change.cursor.position());
                    let (height, payee, amount) = (Height(height), line.account, line.change.amount);
                    if !ahead.contains(&shard) || height > lasts[&shard] {
                        return Ok(());
                    }
                    match line.any_place() {
                        Some(StreamPlace { sender, receiver, position }) if position >= floor(sender, receiver) => {
                            placed.push(Landed { sender, receiver, position, credit: Credit { payee, amount } })
                        }
                        None if line.transfer.is_none() => {
                            unplaced.insert(Unplaced { shard, height, step, payee, amount });
                        }
                        _ => {}
                    }
                    Ok(())
                })?;
            }
            Ok((placed, unplaced))
        })
    }

    /// Lengths of its senders' streams that the shard had read by this height, as far as closed partitions and files show.
    pub(super) fn received_in_files(&self, shard: ShardId, height: Height) -> Result<Vec<(ShardId, u64)>, Error> {
        let steps = |it: Forward| ((it.from.0, it.shard, it.from.1), (it.shard, it.to.0, it.to.1));
        let forwards = HashMap::<_, _>::from_iter(self.forwards()?.into_iter().map(steps));
        self.ask_patiently(|sql, coverage| {
            if coverage.format < Format::FILES {
                return Ok(Vec::new());
            }
            let mut lengths = HashMap::<_, _>::from_iter(cursors(sql, shard, "height", height.0)?);
            let volume = match *coverage.catalog.home_of_block(shard, height) {
                Home::Files(volume) => Some(volume),
                _ => None,
            };
            each_credit(sql, coverage, volume, |credits, row| {
                let change = credits.change(row)?;
                if change.shard != shard || change.cursor.position()[1] > height.0 {
                    return Ok(());
                }
                let first = credits.line(row, coverage.network)?.any_place();
                let places =
                    successors(first.map(|at| (at.sender, at.receiver, at.position)), |at| forwards.get(at).copied());
                if let Some((sender, _, position)) = places.take(forwards.len() + 1).last().filter(|at| at.1 == shard) {
                    let length = lengths.entry(sender).or_default();
                    *length = (position + 1).max(*length);
                }
                Ok(())
            })?;
            Ok(Vec::from_iter(lengths))
        })
    }
}

/// The shard's, with governance's first, at its end in the last partition whose `column` is at most `most`.
fn cursors(sql: &mut dyn Connection, shard: ShardId, column: &str, most: u64) -> Result<Vec<(ShardId, u64)>, Error> {
    let query =
        format!("SELECT counts FROM partition_shards WHERE shard = $1 AND {column} <= $2 ORDER BY number DESC LIMIT 1");
    let Some(mut row) = sql.query(&query, &values![shard, most])?.pop() else { return Ok(Vec::new()) };
    let counts: Vec<StreamCounts> = codec::decode(&row.bytes()?)?;
    Ok((0..).map(ShardId::from_slot).zip(counts.iter().map(|it| it.received)).collect())
}

fn each_credit(
    sql: &mut dyn Connection,
    coverage: &Coverage,
    volume: Option<Volume>,
    mut visit: impl FnMut(&mut Table, u64) -> Result<(), Error>,
) -> Result<(), Error> {
    let Some(volume) = volume else { return Ok(()) };
    let mut credits = coverage.catalog.read(sql, volume, coverage.network).open(Kind::Credits)?;
    let mut last_query = Instant::now();
    for row in credits.rows() {
        if last_query.elapsed() >= QUERY_EVERY {
            sql.query("SELECT count(*) FROM archive", &[])?;
            last_query = Instant::now();
        }
        visit(&mut credits, row)?;
    }
    Ok(())
}

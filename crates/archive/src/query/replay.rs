//! D4: all that took effect in a stretch of a shard's blocks, each verified as a receipt is.

use super::searching::Searcher;
use super::{Archive, ArchivedTransfer, Unplaced};
use crate::catalog::Home;
use crate::files::StoredBlock;
use crate::progress::{Coverage, Progress};
use crate::sql::{Connection, Row};
use crate::{Error, Indexer, lock, subtrees, within};
use chain::Chain;
use protocol::merkle::Frontier;
use protocol::{
    AccountOperation, Amount, Anchor, Authorization, Bucket, Committees, Credit, Generation, Hash, Height, Movement,
    Outcome, Position, Record, Route, Settlement, ShardId, Time, Transfer, Zip215, codec,
};
use std::collections::{BTreeSet, HashSet};
use std::sync::Mutex;
use std::time::Duration;

/// A few seconds of rush hour.
const BLOCKS_AT_ONCE: u64 = 256;
/// No index serves the questions that are asked once for each export.
const SCAN_PATIENCE: Duration = Duration::from_secs(6 * 3600);

#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    pub shard: ShardId,
    pub after: Height,
    pub until: Height,
}

#[derive(Clone, Debug)]
pub enum Signed {
    Transfer(Transfer),
    Operation(AccountOperation),
}

impl Signed {
    /// If it took effect.
    pub fn movements(&self) -> impl Iterator<Item = Movement<'_>> {
        let (transfer, legs) = match self {
            Self::Transfer(transfer) => (Some(transfer.movement()), None),
            Self::Operation(operation) => (None, Some(operation.movements())),
        };
        transfer.into_iter().chain(legs.into_iter().flatten())
    }
}

/// A transfer or an operation that is paid or done.
#[derive(Clone, Debug)]
pub struct Effective {
    pub signed: Signed,
    /// At least one.
    pub settlements: Vec<Settlement>,
    /// Of its block.
    pub time: Time,
    /// The authorizations that it made, used or closed, as it left them. No certificate covers these.
    pub changed: Vec<Authorization>,
}

impl Effective {
    /// None if it changed nothing.
    pub fn of(signed: Signed, settlements: Vec<Settlement>, time: Time, changed: Vec<Authorization>) -> Option<Self> {
        matches!(settlements.first()?.outcome, Outcome::Paid(_) | Outcome::Done).then_some(Self {
            signed,
            settlements,
            time,
            changed,
        })
    }
}

/// A credit that was applied, and its place in its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landed {
    pub sender: ShardId,
    pub receiver: ShardId,
    pub position: u64,
    pub credit: Credit,
}

/// G2: a credit that `shard` sent on, with its sender and its position, and then its next receiver and its position.
pub struct Forward {
    pub shard: ShardId,
    pub from: (ShardId, u64),
    pub to: (ShardId, u64),
}

/// The end of an unbroken run of written blocks.
pub struct Reach {
    pub height: Height,
    pub time: Time,
    pub retired: bool,
    /// The lengths of its streams, by slot. Before a gap, this and the next are not known, and are empty.
    pub sent: Vec<u64>,
    pub follows: Vec<(ShardId, Height)>,
}

/// Q5: the heights of other shards that a header's `dependencies` and its directory's `flushed` name.
pub fn follows(dependencies: impl Iterator<Item = (ShardId, Height)>, flushed: &[Height]) -> Vec<(ShardId, Height)> {
    let flushed = flushed.iter().enumerate().skip(1).map(|(slot, &height)| (ShardId::from_slot(slot), height));
    dependencies.chain(flushed).filter(|&(_, height)| height > Height(0)).collect()
}

/// An archive as far as it was written when this was made.
pub struct Replay {
    archive: Archive,
    coverage: Coverage,
    read: Mutex<Vec<(Stretch, Tally)>>,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    ids: u64,
    debits: u64,
}

impl Archive {
    pub fn replay(self) -> Result<Replay, Error> {
        self.database.require_whole_log()?;
        let coverage = self.database.with(|sql| Coverage::load(sql, &self.genesis, &self.catalog))?;
        Ok(Replay { archive: self, coverage, read: Mutex::default() })
    }
}

impl Replay {
    /// The last that each shard is known to have made. Gaps and blocks in doubt may lie before them.
    pub fn last_blocks(&self) -> impl Iterator<Item = (ShardId, Height)> {
        self.coverage.written.iter().map(|it| (it.shard, Height(it.height.0 + u64::from(self.ends_in_gap(it)))))
    }

    /// G2: a shard that retires with its last blocks unwritten has a gap that no block follows.
    fn ends_in_gap(&self, last: &Progress) -> bool {
        last.retired && self.coverage.lacks_blocks_after(last.height.0..u64::MAX, |it| it == last.shard)
    }

    /// G2: a height above which the shard touched no money, if it has retired.
    pub fn retired_by(&self, shard: ShardId) -> Option<Height> {
        Some(self.coverage.of(shard)).filter(|it| it.retired && !self.ends_in_gap(it)).map(|it| it.height)
    }

    /// The last block of the stretch that has a transfer.
    pub fn last_transfer(&self, Stretch { shard, after, until }: Stretch) -> Result<Option<Height>, Error> {
        let last_of = |top: u64| {
            let heights = Height(top.saturating_sub(BLOCKS_AT_ONCE)).max(after).next()..=Height(top);
            let rows = self.ask_patiently(|sql, coverage| Searcher { sql, coverage }.in_blocks(shard, &heights))?;
            Ok(rows.last().map(|it| it.settlement.position.height))
        };
        let tops = (after.0 + 1..=until.0).rev().step_by(BLOCKS_AT_ONCE as usize);
        tops.map(last_of).find_map(Result::transpose).transpose()
    }

    /// The lowest height above `after` that is written, or at which a gap ends.
    pub fn next_block(&self, shard: ShardId, after: Height) -> Result<Option<Height>, Error> {
        let query = format!(
            "SELECT position FROM subtrees WHERE shard = {} AND level = 0 AND position > {} AND position <= {}
             ORDER BY position LIMIT 1",
            shard.0,
            after.0,
            self.coverage.of(shard).height.0
        );
        self.scan(&query)?.pop().map(|mut row| row.number().map(Height)).transpose()
    }

    /// The shard's cursors, by slot, at the end of a [reach](Self::reach). Before a gap, they may be too low.
    pub fn received(&self, shard: ShardId, height: Height) -> Result<Vec<u64>, Error> {
        let last = self.coverage.of(shard);
        if height == last.height {
            return Ok(last.counts.iter().map(|it| it.received).collect());
        }
        let query = format!(
            "SELECT sender, max(position) FROM movements
             WHERE shard = {} AND height <= {} AND position IS NOT NULL GROUP BY sender",
            shard.0, height.0
        );
        let mut cursors = vec![0; last.counts.len()];
        for mut row in self.scan(&query)? {
            let (sender, position) = (row.shard()?, row.number()?);
            cursors.get_mut(sender.slot()).into_iter().for_each(|cursor| *cursor = position + 1);
        }
        // These come last, since rows may move there meanwhile.
        for (sender, length) in self.received_in_files(shard, height)? {
            cursors.get_mut(sender.slot()).into_iter().for_each(|cursor| *cursor = length.max(*cursor));
        }
        Ok(cursors)
    }

    pub fn forwards(&self) -> Result<Vec<Forward>, Error> {
        let mut forwards = Vec::new();
        for mut row in self.scan("SELECT shard, sender, sender_position, receiver, position FROM forwards")? {
            let (shard, from, to) = (row.shard()?, (row.shard()?, row.number()?), (row.shard()?, row.number()?));
            forwards.extend(self.coverage.shows_forward(shard, to.0, to.1).then_some(Forward { shard, from, to }));
        }
        Ok(forwards)
    }

    /// G2: each owner that a bucket is known to have had since the genesis.
    pub fn owners(&self) -> Result<Vec<(Bucket, Route)>, Error> {
        let query = "SELECT bucket, generation, shard FROM owners
                     UNION SELECT bucket, generation, shard FROM owners_after_gaps";
        let owner = |mut row: Row| {
            let (bucket, generation) = (Bucket::try_from(row.number()? as usize), row.number()?.try_into());
            let (bucket, generation) =
                bucket.ok().zip(generation.ok()).ok_or_else(|| Error::Damaged("a row of `owners` is false".into()))?;
            Ok((bucket, Route { generation: Generation(generation), shard: row.shard()? }))
        };
        self.scan(query)?.into_iter().map(owner).collect()
    }

    /// The shard's verified state at some height that is written.
    pub fn checkpoint(&self, shard: ShardId) -> Result<Option<Chain>, Error> {
        let resumed = Indexer::read(self.archive.database.clone(), self.archive.genesis.clone(), shard)?;
        let is_proven = |it: &Indexer| self.coverage.shows(Position { shard, height: it.height(), index: 0 });
        Ok(resumed.filter(is_proven).map(|it| it.chain().clone()))
    }

    /// None if the block at `after` is not written.
    pub fn reach(&self, shard: ShardId, after: Height) -> Result<Option<Reach>, Error> {
        let last = self.coverage.of(shard);
        if after > last.height || after > Height(0) && self.history(shard, after)?.is_none() {
            return Ok(None);
        }
        Ok(Some(match self.coverage.next_break(shard, after) {
            Some((height, time)) => Reach { height, time, retired: false, sent: Vec::new(), follows: Vec::new() },
            None => Reach {
                height: last.height,
                time: last.time,
                retired: last.retired && !self.ends_in_gap(&last),
                sent: last.counts.iter().map(|it| it.sent).collect(),
                follows: follows(last.dependencies.iter().copied(), &last.flushed),
            },
        }))
    }

    /// The root of the shard's history up to a block that is written, or at which a gap ends.
    pub fn history(&self, shard: ShardId, height: Height) -> Result<Option<Hash>, Error> {
        self.look(|sql| {
            let is_written = height > Height(0) && subtrees::has_block(sql, shard, height)?;
            if is_written { subtrees::root(sql, shard, height) } else { Ok(None) }
        })
    }

    /// In order. The stretch must lie within a [reach](Self::reach).
    pub fn read(&self, stretch: Stretch, give: &mut dyn FnMut(Effective)) -> Result<(), Error> {
        let (committees, mut tallied, mut tally) = (self.archive.committees(stretch.shard)?, stretch, Tally::default());
        for after in (stretch.after.0..stretch.until.0).step_by(BLOCKS_AT_ONCE as usize) {
            let heights = Height(after + 1)..=stretch.until.min(Height(after + BLOCKS_AT_ONCE));
            let (blocks, last_filed) = self.ask(|sql, coverage| {
                let mut searcher = Searcher { sql, coverage };
                let rows = searcher.in_blocks(stretch.shard, &heights)?;
                let height = |row: &ArchivedTransfer| row.settlement.position.height;
                let with_block =
                    |rows: &[_]| Ok((searcher.block(stretch.shard, height(&rows[0]), true)?, rows.to_vec()));
                let blocks = rows.chunk_by(|a, b| height(a) == height(b)).map(with_block);
                let last_filed =
                    (after + 1..=heights.end().0).map(Height).rfind(|&it| is_in_files(coverage, stretch.shard, it));
                Ok((blocks.collect::<Result<Vec<_>, Error>>()?, last_filed))
            })?;
            // Files lose no row unnoticed.
            if let Some(height) = last_filed {
                (tallied.after, tally) = (height, Tally::default());
            }
            for (block, rows) in blocks {
                let tally = if block.height > tallied.after { &mut tally } else { &mut Tally::default() };
                tally.ids += rows.len() as u64;
                for effective in verified(&block, rows, &committees)? {
                    tally.debits += effective.signed.movements().count() as u64;
                    give(effective);
                }
            }
        }
        lock(&self.read).push((tallied, tally));
        Ok(())
    }

    /// A lost row verifies nothing false, so two other tables must agree with all that was read.
    pub fn check(&self) -> Result<(), Error> {
        let read = lock(&self.read);
        let clause = |(Stretch { shard, after, until }, _): &(Stretch, _)| {
            format!(" OR shard = {} AND height > {} AND height <= {}", shard.0, after.0, until.0)
        };
        let within = format!("(1 = 0{})", read.iter().map(clause).collect::<String>());
        let require = |rows: &str, what: &str, of: fn(&Tally) -> u64| {
            let listed = self.scan(&format!("SELECT count(*) FROM {rows} {within}"))?.remove(0).number()?;
            match read.iter().map(|(_, tally)| of(tally)).sum::<u64>() {
                found if found == listed => Ok(()),
                found => Err(Error::Damaged(format!("it lists {listed} {what}, and has the transfers of {found}"))),
            }
        };
        let checked = require("movements WHERE is_credit = 0 AND", "debits", |it| it.debits);
        checked.and_then(|()| require("ids WHERE", "ids", |it| it.ids)).or_else(|why| {
            self.archive.ask(|_, now| match read.iter().any(|(it, _)| is_in_files(now, it.shard, it.after.next())) {
                true => Err(Error::Database("rows have moved to files meanwhile; try again".into())),
                false => Err(why.clone()),
            })
        })
    }

    /// D5: those that have landed from beyond these lengths of each sender's streams, by slot. With them come the credits
    /// without a place that may have.
    pub fn credits_beyond(&self, floors: &[Vec<u64>]) -> Result<(Vec<Landed>, BTreeSet<Unplaced>), Error> {
        let floor = |from: ShardId, to: ShardId| {
            floors.get(usize::from(from.0)).map_or(u64::MAX, |it| it.get(to.slot()).copied().unwrap_or(0))
        };
        let of_sender = |sender: ShardId| {
            let sent = |to| floor(sender, to);
            let ahead = self.coverage.shards.iter().filter(|it| it.counts(sender).received > sent(it.shard));
            let cases = ahead.map(|it| {
                format!(" WHEN {} THEN position >= {} AND height <= {}", it.shard.0, sent(it.shard), it.height.0)
            });
            let cases = Some(cases.collect::<String>()).filter(|it| !it.is_empty())?;
            Some(format!(" WHEN {} THEN CASE shard{cases} END", sender.0))
        };
        let cases: String = (0..floors.len() as u16).map(ShardId).filter_map(of_sender).collect();
        if cases.is_empty() {
            return Ok(Default::default());
        }
        let query = format!(
            "SELECT sender, shard, position, account, amount FROM movements
             WHERE is_credit = 1 AND CASE sender{cases} END{}",
            self.coverage.and_shows("movements")
        );
        let landed = |mut row: Row| {
            let (sender, receiver, position) = (row.shard()?, row.shard()?, row.number()?);
            let credit = Credit { payee: row.address()?, amount: Amount(row.number()?) };
            Ok(Landed { sender, receiver, position, credit })
        };
        let in_database = self.scan(&query)?.into_iter().map(landed).collect::<Result<Vec<_>, Error>>()?;
        // These come last, since rows may move there meanwhile.
        let (in_files, unplaced) = self.credits_in_files(floor)?;
        Ok(([in_database, in_files].concat(), unplaced))
    }

    pub(super) fn ask_patiently<T>(
        &self,
        question: impl FnMut(&mut dyn Connection, &Coverage) -> Result<T, Error>,
    ) -> Result<T, Error> {
        within(SCAN_PATIENCE, || self.ask(question))
    }

    pub(super) fn scan(&self, query: &str) -> Result<Vec<Row>, Error> {
        within(SCAN_PATIENCE, || self.look(|sql| sql.query(query, &[])))
    }

    /// Blocks that a database lacks read as empty ones, so each use must find all that the first did.
    fn ask<T>(&self, mut question: impl FnMut(&mut dyn Connection, &Coverage) -> Result<T, Error>) -> Result<T, Error> {
        self.archive.ask(|sql, now| now.require_all_of(&self.coverage).and_then(|()| question(sql, now)))
    }

    /// The same for one that needs no catalog. It may take hours, so a new partition does not begin it again.
    fn look<T>(&self, mut question: impl FnMut(&mut dyn Connection) -> Result<T, Error>) -> Result<T, Error> {
        let Archive { database, genesis, catalog, .. } = &self.archive;
        database.with(|sql| {
            sql.begin_reading()?;
            let is_whole = Coverage::load(sql, genesis, catalog).and_then(|now| now.require_all_of(&self.coverage));
            let (answer, ended) = (is_whole.and_then(|()| question(sql)), sql.end_reading());
            answer.and_then(|it| ended.map(|()| it))
        })
    }
}

fn is_in_files(coverage: &Coverage, shard: ShardId, height: Height) -> bool {
    matches!(coverage.catalog.home_of_block(shard, height), Home::Files(_))
}

/// Those of a block's rows that took effect, in its order.
fn verified(
    block: &StoredBlock,
    mut rows: Vec<ArchivedTransfer>,
    committees: &Committees,
) -> Result<Vec<Effective>, Error> {
    let damaged = || Error::Damaged(format!("block {} of shard {} does not verify", block.height, block.shard));
    let anchor = codec::decode::<Anchor>(&block.anchor)?.verify(committees, &Zip215).map_err(|_| damaged())?;
    let (header, records) = (anchor.header(), codec::decode::<Vec<Hash>>(&block.records)?);
    let root = records.iter().copied().collect::<Frontier>().root();
    let mut unused = HashSet::<_>::from_iter(records);
    let are_proven = rows.iter().all(|row| {
        let at = row.settlement.position;
        (at.shard, at.height) == (header.shard, header.height)
            && unused.remove(&Record::Settlement(row.settlement).hash())
    });
    if root != header.records || header.shard != block.shard || !are_proven {
        return Err(damaged());
    }
    rows.sort_by_key(|it| (it.settlement.position.index, it.leg()));
    let whole = |legs: &[ArchivedTransfer]| {
        let signed = match &legs[0].part_of {
            Some(whole) => Signed::Operation(whole.operation.clone()),
            None => Signed::Transfer(legs[0].transfer.clone()),
        };
        let changed = legs[0].part_of.iter().flat_map(|whole| &whole.changed).map(|&(record, _)| record).collect();
        Effective::of(signed, legs.iter().map(|it| it.settlement).collect(), header.time, changed)
    };
    Ok(rows.chunk_by(|a, b| a.settlement.position == b.settlement.position).filter_map(whole).collect())
}

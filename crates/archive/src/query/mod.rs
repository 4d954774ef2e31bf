//! What the archive answers. It says "not found" only of what it would have found; otherwise it says why it cannot tell.

mod account;
mod adding;
mod checks;
mod cursor;
mod dates;
mod events;
mod filed_credits;
mod news;
mod operations;
mod origins;
mod owners;
mod replay;
mod scanning;
mod searching;
mod seen;
mod statement;
mod statement_lines;
mod statement_pieces;
mod totals;
mod transfers;

pub(crate) use account::does_not_add_up;
pub use account::{Direction, Movement, Origin};
pub use checks::{Newest, PROOF_PATIENCE, ProvenBalance};
pub use cursor::Cursor;
pub use events::{EventCursor, Events};
pub use filed_credits::Unplaced;
pub use operations::ArchivedAuthorization;
pub(crate) use origins::{StreamPlace, movements_with_transfers};
pub use replay::{Effective, Forward, Landed, Reach, Replay, Signed, Stretch, follows};
pub(crate) use scanning::{Change, Scan};
pub(crate) use searching::{Listing, Searcher};
pub use statement::Statement;
pub use statement_lines::Layout;
pub use statement_pieces::MAX_PIECES_AT_ONCE;
pub use totals::{Grouping, Totals};
pub use transfers::Absence;

use crate::catalog::KnownCatalog;
use crate::progress::Coverage;
use crate::sql::{Connection, time_left, values};
use crate::{ArchivedTransfer, Database, Error, Location, Progress, calendar, subtrees};
use protocol::merkle::Proof;
use protocol::{CLOCK_TOLERANCE, Committees, Epoch, Genesis, Height, Introduction, ShardId, Time, Zip215, codec};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Q4: as old as a header that a client refuses. A shard makes a block every second even when it is idle.
const BEHIND_AFTER: Duration = Duration::from_secs(10);
/// A day closes this long after its end. An account may be about to move to another shard, and two
/// shards' block times can differ by this much (L6).
const CLOSES_AFTER: Duration = CLOCK_TOLERANCE.saturating_mul(2);

/// A reader of an archive's database. Clones share its connections, and all calls block.
#[derive(Clone)]
pub struct Archive {
    database: Arc<Database>,
    genesis: Arc<Genesis>,
    /// The files of opening balances, by shard. They need not exist.
    openings: Arc<[PathBuf]>,
    catalog: Arc<KnownCatalog>,
    accepts_lag: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// Where to go on. None after the last page.
    pub next: Option<Cursor>,
    pub freshness: Freshness,
    /// If the page reaches the end of an account's movements: what [`Archive::check_newest`] has yet to check.
    pub newest: Option<Newest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness {
    /// Nothing from before this block time is missing...
    pub as_of: Time,
    /// ...unless it is from before this one, where the archive's last gap ends.
    pub whole_since: Option<Time>,
}

impl Freshness {
    pub fn is_behind(&self) -> bool {
        calendar::now().since(self.as_of) > BEHIND_AFTER
    }
}

impl Archive {
    /// Connects when it is first asked, and again after a failure.
    pub fn new(location: Location, genesis: Arc<Genesis>) -> Self {
        Self {
            database: Arc::new(Database::new(location, genesis.network, false)),
            genesis,
            openings: Arc::default(),
            catalog: Arc::default(),
            accepts_lag: false,
        }
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// With these files, it also notices the loss of an account's first movements.
    pub fn with_openings(self, file: impl Fn(ShardId) -> PathBuf) -> Self {
        let shards = (1..=self.genesis.openings.len()).map(ShardId::from_slot);
        Self { openings: shards.map(file).collect(), ..self }
    }

    /// If so, a statement that would fail as behind ends with `so far`, at the last block that is written. That is for the last
    /// day of a network that has stopped.
    pub fn accepting_lag(self, accepts_lag: bool) -> Self {
        Self { accepts_lag, ..self }
    }

    /// Of each ledger shard.
    pub fn progress(&self) -> Result<Vec<Progress>, Error> {
        // It is read in one statement, so no gap can overtake it.
        self.database.with(|sql| Ok(Coverage::load(sql, &self.genesis, &self.catalog)?.written))
    }

    /// M5: a shard's committees after `known`, oldest first. They are there even when its validators no longer are.
    pub fn introductions(&self, shard: ShardId, known: Epoch) -> Result<Vec<Introduction>, Error> {
        let query = "SELECT introduction FROM committees WHERE shard = $1 AND epoch > $2 ORDER BY epoch";
        let known = known.0.min(i64::MAX as u64);
        let rows = self.database.with(|sql| sql.query(query, &values![shard, known]))?;
        rows.into_iter().map(|mut row| Ok(codec::decode(&row.bytes()?)?)).collect()
    }

    /// Enough to verify that shard's receipts, itself verified from the genesis.
    pub fn committees(&self, shard: ShardId) -> Result<Committees, Error> {
        let mut committees = Committees::new(&self.genesis);
        for introduction in self.introductions(shard, Epoch(0))? {
            let admitted = committees.admit(&introduction, &Zip215);
            admitted.map_err(|why| Error::Damaged(format!("a committee of shard {shard}: {why}")))?;
        }
        Ok(committees)
    }

    /// M5: proves the block at `height` in the shard's history up to `until`. The caller checks it against the root in
    /// the shard's retirement notice, or in a recent header. None if there is no such block or history.
    pub fn prove_block(&self, shard: ShardId, height: Height, until: Height) -> Result<Option<Proof>, Error> {
        self.ask(|sql, coverage| {
            let progress = coverage.of(shard);
            if height > until {
                return Ok(None);
            }
            progress.require(progress.height >= until)?;
            if until <= progress.height
                && let Some(proof) = subtrees::prove(sql, shard, height.0..height.0 + 1, until)?
            {
                return Ok(Some(proof));
            }
            coverage.require_whole(Time(0)..Time(u64::MAX), |other| other == shard).map(|()| None)
        })
    }

    /// The question is put again if rows have changed their home meanwhile, as each shard's do after a new partition.
    pub(crate) fn ask<T>(
        &self,
        mut question: impl FnMut(&mut dyn Connection, &Coverage) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.database.with(|sql| {
            loop {
                sql.begin_reading()?;
                let loaded = Coverage::load(sql, &self.genesis, &self.catalog);
                let asked = loaded.map(|coverage| (question(sql, &coverage), coverage));
                // Some failures end the transaction themselves. They say more than the failure to end it again.
                let ended = sql.end_reading();
                let (answer, coverage) = asked?;
                return match answer.and_then(|answer| ended.map(|()| answer)) {
                    Ok(_) | Err(Error::Damaged(_) | Error::File { .. })
                        if !coverage.catalog.is_current(sql, coverage.format)? =>
                    {
                        coverage.slowest().require(!time_left().is_zero())?;
                        continue;
                    }
                    // Rows from both sides of a gap that the question did not know of look like damage.
                    answer @ (Ok(_) | Err(Error::Damaged(_))) => coverage.require_no_new_gap(sql).and(answer),
                    failed => failed,
                };
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sql::Durability;
    use protocol::{Amount, Hash, Opening, fixtures};
    use tempfile::TempDir;

    /// An empty one, and a way to record a gap after some height.
    fn archive_in(folder: &TempDir) -> (Archive, impl Fn(u64) -> Result<(), Error> + Send + use<>) {
        let location = Location::Sqlite(folder.path().join("archive.sqlite"));
        let genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
        let writer = Database::for_writing(location.clone(), genesis.network).unwrap();
        let record_gap = move |after| {
            let none = protocol::codec::encode(&protocol::ClosedExpiries::default());
            let gap = values![ShardId(0), Height(after), Time(1), Time(2), none.clone(), none];
            writer.transaction(Durability::Lazy, |sql| {
                crate::seal::change(sql, ShardId(0), |sql, _| sql.insert("gaps", &[&gap]))
            })
        };
        (Archive::new(location, Arc::new(genesis)), record_gap)
    }

    #[test]
    fn an_answer_is_withheld_if_a_gap_is_recorded_while_it_is_put_together() {
        let folder = TempDir::new().unwrap();
        let (archive, record_gap) = archive_in(&folder);
        let overtaken = archive.ask(|_, _| record_gap(0));
        assert!(matches!(overtaken, Err(Error::Behind { .. })), "{overtaken:?}");
        assert_eq!(archive.ask(|_, coverage| Ok(coverage.whole_since(|_| true))), Ok(Some(Time(2))));
    }

    #[test]
    fn a_gap_that_is_recorded_meanwhile_is_not_taken_for_damage() {
        let folder = TempDir::new().unwrap();
        let (archive, record_gap) = archive_in(&folder);
        let damaged = || Err::<(), _>(Error::Damaged("the movements do not add up".into()));
        let overtaken = archive.ask(|_, _| record_gap(0).and(damaged()));
        assert!(matches!(overtaken, Err(Error::Behind { .. })), "{overtaken:?}");
        assert_eq!(archive.ask(|_, _| damaged()), damaged());
    }

    #[test]
    fn an_older_copy_that_is_put_back_meanwhile_takes_no_row_from_an_answer() {
        let folder = TempDir::new().unwrap();
        let (archive, record_gap) = archive_in(&folder);
        record_gap(0).unwrap();
        let writer = Database::for_writing(Location::Sqlite(folder.path().join("archive.sqlite")), fixtures::NETWORK);
        let mut found = 0;
        drop(archive.ask(|sql, _| {
            writer.as_ref().unwrap().transaction(Durability::Lazy, |sql| sql.query("DELETE FROM gaps", &[])).unwrap();
            found = sql.query("SELECT shard FROM gaps", &[])?.len();
            Ok(())
        }));
        assert_eq!(found, 1);
    }

    #[test]
    fn progress_is_told_while_gaps_are_recorded() {
        let folder = TempDir::new().unwrap();
        let (archive, record_gap) = archive_in(&folder);
        let writer = std::thread::spawn(move || (0..300).try_for_each(record_gap));
        while !writer.is_finished() {
            archive.progress().unwrap();
        }
        writer.join().unwrap().unwrap();
    }
}

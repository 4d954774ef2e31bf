//! What the archive answers. It says "not found" only of what it would have found; otherwise it says why it cannot tell.

mod account;
mod adding;
mod checks;
mod cursor;
mod cutoff;
mod dates;
mod events;
mod landings;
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
pub use cutoff::Cutoff;
pub use events::{EventCursor, Events};
pub use landings::Unplaced;
pub use operations::ArchivedAuthorization;
pub(crate) use origins::StreamPlace;
pub use replay::{Effective, Forward, Landed, Reach, Replay, Signed, Stretch, follows};
pub(crate) use scanning::{Change, Scan};
pub(crate) use searching::{Listing, Searcher, attest, records_of};
pub use statement::Statement;
pub use statement_lines::Layout;
pub use totals::{Grouping, Totals};
pub use transfers::Absence;

use crate::catalog::KnownCatalog;
use crate::index::View;
use crate::index::keys::{Table, after, key};
use crate::link::Reader;
use crate::progress::{Coverage, ShardState};
use crate::{ArchivedTransfer, Error, Location, Progress, calendar, subtrees};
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

/// A reader of an archive's index. Clones share its links, and all calls block.
#[derive(Clone)]
pub struct Archive {
    pub(crate) reader: Arc<Reader>,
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
    /// ...unless it is from before this one, the first instant after the archive's last gap.
    pub whole_since: Option<Time>,
}

impl Freshness {
    pub fn is_behind(&self) -> bool {
        calendar::now().since(self.as_of) > BEHIND_AFTER
    }

    /// P39: whether a feed's page may stop short of its token. It says that it is behind, and a dead shard must not hold up its items.
    fn excuses<T>(&self, items: &[T]) -> bool {
        self.is_behind() && !items.is_empty()
    }
}

impl Archive {
    /// Connects when it is first asked, and again after a failure.
    pub fn new(location: Location, genesis: Arc<Genesis>) -> Self {
        Self {
            reader: Arc::new(Reader::new(location, genesis.network)),
            genesis,
            openings: Arc::default(),
            catalog: Arc::default(),
            accepts_lag: false,
        }
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// These files bear out an account's first movement if the index lacks the opening balances.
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
        self.ask(|_, coverage| Ok(coverage.written.clone()))
    }

    /// M5: a shard's committees after `known`, oldest first. They are there even when its validators no longer are.
    pub fn introductions(&self, shard: ShardId, known: Epoch) -> Result<Vec<Introduction>, Error> {
        let later = after(key![Table::Committees, shard, known])..after(key![Table::Committees, shard]);
        let pairs = self.reader.with(|view| view.all(later.clone()))?;
        pairs.iter().map(|(_, introduction)| Ok(codec::decode(introduction)?)).collect()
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
        self.ask(|view, coverage| {
            let progress = coverage.of(shard);
            if height > until {
                return Ok(None);
            }
            coverage.horizon().require_block(shard, height.0)?;
            progress.require(progress.height >= until)?;
            if until <= progress.height
                && let Some(proof) = subtrees::prove(view, shard, height.0..height.0 + 1, until)?
            {
                return Ok(Some(proof));
            }
            coverage.require_whole(Time(0)..Time(u64::MAX), |other| other == shard).map(|()| None)
        })
    }

    /// A shard that has stopped makes every archive stale, so another must be well ahead in some shard, and in none behind.
    fn turn_from_stale_archive(&self) {
        let state = |view: &View| Ok(Vec::from_iter(ShardState::load_all(view)?.into_iter().map(|it| it.progress)));
        let is_old = |it: &Progress| !it.retired && calendar::now().since(it.time) > BEHIND_AFTER;
        let is_ahead = |one: &[Progress], other: &[Progress]| {
            let lags = |it: &Progress, time: Time| !it.retired && time.since(it.time) > BEHIND_AFTER;
            one.iter().any(|ours| other.iter().find(|it| it.shard == ours.shard).is_none_or(|it| lags(it, ours.time)))
        };
        self.reader.compare(
            state,
            |ours| ours.len() < self.genesis.openings.len() || ours.iter().any(is_old),
            |theirs, ours| is_ahead(theirs, ours) && !is_ahead(ours, theirs),
        );
    }

    /// It sees one moment of the index. It is put again if a file that it needs has been merged into another since.
    pub(crate) fn ask<T>(&self, mut question: impl FnMut(&View, &Coverage) -> Result<T, Error>) -> Result<T, Error> {
        self.turn_from_stale_archive();
        let mut failed: Option<(u64, Error)> = None;
        loop {
            let mut before = failed.take();
            let answer = self.reader.with(|view| {
                let coverage = Coverage::load(view, &self.genesis, &self.catalog)?;
                let version = coverage.catalog.version;
                if let Some((_, why)) = before.take().filter(|&(before, _)| before == version) {
                    return Err(why);
                }
                question(view, &coverage).inspect_err(|why| {
                    failed = matches!(why, Error::File { .. }).then(|| (version, why.clone()));
                })
            });
            if failed.is_none() {
                return answer;
            }
        }
    }
}

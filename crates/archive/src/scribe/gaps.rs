//! The two ways in which a shard's rows stop following its blocks: some blocks are lost, or the shard retires.

use super::rows::{date_of, passed_after, steady_time_of};
use super::{Scribe, advance, checkpoint_rows, lock, replace_checkpoint};
use crate::progress::Progress;
use crate::sql::{Connection, Durability, values};
use crate::{Database, Error, calendar, subtrees};
use chain::Chain;
use protocol::{Bucket, ClosedExpiries, Directory, Generation, Height, Retirement, Route, ShardId, Time, codec};
use std::sync::Arc;

/// What to do about a retired shard whose last blocks are not written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfMissing {
    Wait,
    RecordGap,
}

impl Scribe {
    /// Goes on from a verified later state, and records that the blocks up to it are lost.
    ///
    /// It fails as behind if the state is in the middle of a move, and one from a moment later will do. So it does if
    /// the state is dated in the future, or the gap would last until then.
    pub fn skip_to(database: Arc<Database>, chain: Chain) -> Result<Self, Error> {
        Self::skip(database, chain, false)
    }

    /// G2: the same in a shard that has retired. The gap parts what is written from the notice, so it takes that in.
    pub(crate) fn skip_in_retired(database: Arc<Database>, chain: Chain) -> Result<Self, Error> {
        Self::skip(database, chain, true)
    }

    fn skip(database: Arc<Database>, chain: Chain, is_retired: bool) -> Result<Self, Error> {
        let (shard, time) = (chain.shard(), date_of(chain.tip()));
        if Self::is_in_future(&chain, calendar::now()) || Self::is_mid_move(&chain) {
            return Err(Error::Behind { shard, time });
        }
        let (parts, used) = (checkpoint_rows(&chain), chain.used_expiries());
        database.transaction(Durability::Synced, |sql| {
            let written = lock(sql, shard)?;
            if written.height < chain.tip().id().height {
                let (from, until) = if is_retired { disown(&written, time) } else { (written.clone(), time) };
                record_gap(sql, &from, until, &used, chain.directory().version, |bucket| chain.route(bucket))?;
                subtrees::write_peaks(sql, shard, chain.history())?;
                advance(sql, &written, &chain, passed_after(written.passed, steady_time_of(chain.tip())))?;
            }
            replace_checkpoint(sql, &chain, &parts)
        })?;
        Ok(Self::new(database, chain))
    }

    pub(crate) fn is_in_future(chain: &Chain, clock: Time) -> bool {
        date_of(chain.tip()).is_in_future(clock)
    }

    /// Whether the shard holds a bucket whose last owner its directory does not name yet. Readers could not follow that
    /// bucket across a gap that ended here.
    pub(crate) fn is_mid_move(chain: &Chain) -> bool {
        let ledger = chain.ledger();
        let held = |bucket| ledger.as_ref()?.generation(bucket);
        Bucket::all().any(|bucket| held(bucket) > Some(chain.route(bucket).generation.next()))
    }

    /// G2: records that a shard has no more blocks to give, and says whether it did.
    ///
    /// That takes a verified directory which lists the shard as retired, and every block up to the height in its
    /// notice. Readers then stop waiting for the shard, so whatever is missing must be recorded as a gap.
    pub fn retire(
        database: &Database,
        directory: &Directory,
        shard: ShardId,
        if_missing: IfMissing,
    ) -> Result<bool, Error> {
        let Some(&Retirement { history, .. }) = directory.retirement(shard) else { return Ok(false) };
        database.transaction(Durability::Synced, |sql| {
            let written = lock(sql, shard)?;
            if written.retired {
                return Ok(true);
            }
            if written.height < history.height {
                if if_missing == IfMissing::Wait {
                    return Ok(false);
                }
                let route = |bucket| directory.placement.route(bucket);
                // Its last state is lost too, so nothing bounds the expiries that it has used.
                let mut used = ClosedExpiries::default();
                used.close(Time(0)..=Time(u64::MAX), Time(0));
                let (from, until) = disown(&written, calendar::now());
                record_gap(sql, &from, until, &used, directory.version, route)?;
                // Readers learn from these counts which shards exist, and it may have filled a new one during the gap.
                let counts: Vec<_> = directory.committees.iter().map(|peer| written.counts(peer.shard())).collect();
                sql.query("UPDATE shards SET counts = $2 WHERE shard = $1", &values![shard, codec::encode(&counts)])?;
            } else if history.height > Height(0)
                && subtrees::root(sql, shard, history.height)?.is_some_and(|root| root != history.root)
            {
                return Err(Error::Damaged(format!(
                    "its blocks of shard {shard} are not those that governance recorded when the shard retired, so \
                     someone has signed others with the retired keys"
                )));
            }
            sql.query("UPDATE shards SET retired = 1 WHERE shard = $1", &values![shard]).map(|_| true)
        })
    }
}

/// G2: blocks that cannot be tied to the notice may be a thief's, taken before we heard of the retirement. So a gap
/// after them begins where the shard did, and lasts at least as long as they do. Their rows stay.
fn disown(written: &Progress, until: Time) -> (Progress, Time) {
    (Progress::none(written.shard), until.max(written.steady_time).max(written.passed))
}

/// Any bucket may have left the shard during the gap, so the owners as of its end are written down.
fn record_gap(
    sql: &mut dyn Connection,
    from: &Progress,
    until: Time,
    used: &ClosedExpiries,
    directory_version: u64,
    route: impl Fn(Bucket) -> Route,
) -> Result<(), Error> {
    let (closed_before, used_after) = (codec::encode(&from.closed), codec::encode(used));
    // No movement in the gap is dated before this, however far behind the clocks were.
    let passed = from.passed;
    let (since, until) = (from.steady_time.max(passed), until.max(passed));
    sql.insert("gaps", &[&values![from.shard, since, until, closed_before, used_after]])?;
    for (bucket, route) in Bucket::all().map(|bucket| (bucket, route(bucket))) {
        if route.generation > Generation(1) {
            let query = "INSERT INTO owners_after_gaps VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING";
            sql.query(query, &values![bucket, from.shard, route.generation, route.shard, directory_version, passed])?;
        }
    }
    Ok(())
}

//! The two ways in which a shard's rows stop following its blocks: some blocks are lost, or the shard retires.

use super::rows::{date_of, key_of_movement, passed_after, steady_time_of};
use super::{Indexer, advance, checkpoint_rows, locked, replace_checkpoint};
use crate::progress::{Coverage, Progress};
use crate::sql::{Connection, Durability, Value, note_deletion, values};
use crate::{Database, Error, holds, subtrees};
use chain::Chain;
use protocol::{
    Bucket, ClosedExpiries, Directory, Generation, Genesis, Height, Retirement, Route, ShardId, Time, codec,
};
use std::sync::Arc;

/// What to do about a retired shard whose last blocks are not written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfMissing {
    Wait,
    RecordGap,
}

impl Indexer {
    /// Goes on from a verified later state, and records that the blocks up to it are lost.
    ///
    /// It fails as behind if the state is in the middle of a move, and one from a moment later will do. So it does if
    /// the state is dated in the future, or the gap would last until then.
    pub fn skip_to(database: Arc<Database>, chain: Chain, clock: Time) -> Result<Self, Error> {
        let (shard, time) = (chain.shard(), date_of(chain.tip()));
        if Self::is_in_future(&chain, clock) || Self::is_mid_move(&chain) {
            return Err(Error::Behind { shard, time });
        }
        let (parts, used) = (checkpoint_rows(&chain), chain.used_expiries());
        locked(&database, Durability::Synced, shard, |sql, written| {
            // G2: another archive has ended the shard, so nothing is lost that is not recorded already.
            if written.retired {
                return Ok(());
            }
            if written.height < chain.tip().id().height {
                record_gap(sql, &written, time, &used, chain.directory().version, |bucket| chain.route(bucket))?;
                if written.is_in_doubt {
                    widen_gaps(sql, shard)?;
                }
                delete_disproven(sql, &chain)?;
                holds::list_those_of_gaps(sql, &chain)?;
                subtrees::write_peaks(sql, shard, chain.history())?;
                subtrees::write_block(sql, shard, chain.tip().id())?;
                advance(sql, &written, &chain, passed_after(written.passed, steady_time_of(chain.tip()), clock))?;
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
    /// notice. Readers then stop waiting for the shard, so whatever is missing must be recorded as a gap. Blocks before
    /// a gap cannot be tied to the notice, so the gap takes in those that came after the last confirmed mark.
    pub fn retire(
        database: &Database,
        directory: &Directory,
        shard: ShardId,
        if_missing: IfMissing,
        clock: Time,
    ) -> Result<bool, Error> {
        let Some(&Retirement { history, .. }) = directory.retirement(shard) else { return Ok(false) };
        // The inner error is for after the commit.
        locked(database, Durability::Synced, shard, |sql, written| {
            if written.retired {
                return Ok(Ok(true));
            }
            let is_short = written.height < history.height;
            if is_short && if_missing == IfMissing::Wait {
                doubt(sql, shard)?;
                return Ok(Ok(false));
            }
            let confirmed = Progress::confirmed(sql, shard)?;
            let has_root = !is_short && history.height > Height(0);
            let root = if has_root { subtrees::root(sql, shard, history.height)? } else { None };
            if root.is_some_and(|root| root != history.root) {
                doubt(sql, shard)?;
                return Ok(Err(Error::Damaged(format!(
                    "its blocks of shard {shard} are not those that governance recorded when the shard retired, so \
                     someone has signed others with the retired keys"
                ))));
            }
            // If a gap hides the root, the state after that gap may be false too. So is one that pays after the notice's height.
            let query = "SELECT height FROM transfers WHERE shard = $1 AND height > $2 LIMIT 1";
            let pays_later = !sql.query(query, &values![shard, history.height])?.is_empty();
            let is_all_confirmed = confirmed.height >= history.height;
            if pays_later || (root.is_none() && !is_all_confirmed) || has_gap_past(sql, &confirmed, history.height)? {
                let route = |bucket| directory.placement.route(bucket);
                let (mut used, mut until, mut last) = (ClosedExpiries::default(), Time(0), &confirmed);
                if !is_all_confirmed {
                    // Its last state is lost too, so nothing bounds the expiries that it has used.
                    used.close(Time(0)..=Time(u64::MAX), Time(0));
                    (until, last) = (clock, &written);
                }
                record_gap(sql, &written, until, &used, directory.version, route)?;
                // Readers learn from these counts which shards exist, and it may have filled a new one during the gap.
                let counts: Vec<_> = directory.committees.iter().map(|peer| last.counts(peer.shard())).collect();
                sql.query("UPDATE shards SET counts = $2 WHERE shard = $1", &values![shard, codec::encode(&counts)])?;
            }
            widen_gaps(sql, shard)?;
            // Only the last gap's end is proven. The owners at an earlier one may be a thief's word.
            let query = "SELECT from_height FROM gaps WHERE shard = $1 AND from_height >= $2 LIMIT 2";
            if sql.query(query, &values![shard, confirmed.height])?.len() > 1 {
                let query = "DELETE FROM owners_after_gaps WHERE gap_shard = $1 AND steady_time >= $2";
                sql.query(query, &values![shard, confirmed.passed])?;
                note_deletion(sql)?;
                record_owners(sql, &confirmed, directory.version, |bucket| directory.placement.route(bucket))?;
            }
            // A thief's state can list any shards, and readers would wait for them.
            let query = "DELETE FROM forwards WHERE shard = $1 AND receiver >= $2 RETURNING shard";
            if !sql.query(query, &values![shard, ShardId::from_slot(directory.committees.len())])?.is_empty() {
                note_deletion(sql)?;
            }
            let query =
                "UPDATE shards SET retired = 1, is_in_doubt = 0, directory_version = $2, flushed = $3 WHERE shard = $1";
            sql.query(query, &values![shard, directory.version, codec::encode(&directory.notices.flushed)])?;
            Ok(Ok(true))
        })?
    }
}

/// Whether a gap after the confirmed mark ends above the notice's height. The root says nothing of the state there.
fn has_gap_past(sql: &mut dyn Connection, confirmed: &Progress, end: Height) -> Result<bool, Error> {
    let Some(start) = last_gap_after(sql, confirmed)? else { return Ok(false) };
    Ok(start >= end || !subtrees::has_block(sql, confirmed.shard, end)?)
}

/// The height before the shard's last gap, unless this mark covers that gap.
fn last_gap_after(sql: &mut dyn Connection, mark: &Progress) -> Result<Option<Height>, Error> {
    let query = "SELECT from_height FROM gaps WHERE shard = $1 AND from_height >= $2 ORDER BY from_height DESC LIMIT 1";
    sql.query(query, &values![mark.shard, mark.height])?.pop().map(|mut row| row.number().map(Height)).transpose()
}

/// G2: until a mark covers a gap, the state at its end may be a thief's, and hold any shard's buckets. So the handovers
/// after it go beside the gap's own owners, which count only for a bucket that readers have followed to this shard.
pub(super) fn write_handovers(sql: &mut dyn Connection, chain: &Chain, rows: &[&[Value]]) -> Result<(), Error> {
    if rows.is_empty() {
        return Ok(());
    }
    let confirmed = Progress::confirmed(sql, chain.shard())?;
    if last_gap_after(sql, &confirmed)?.is_none() {
        return sql.insert("owners", rows);
    }
    let query = "INSERT INTO owners_after_gaps (bucket, generation, shard, steady_time, gap_shard, directory_version)
                 VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING";
    let author = values![chain.shard(), chain.directory().version];
    rows.iter().try_for_each(|&row| sql.query(query, &[row, &author].concat()).map(drop))
}

fn doubt(sql: &mut dyn Connection, shard: ShardId) -> Result<(), Error> {
    sql.query("UPDATE shards SET is_in_doubt = 1 WHERE shard = $1", &values![shard])?;
    widen_gaps(sql, shard)
}

/// A retired shard's gaps reach back to its confirmed mark. No transaction may end with one that does not yet.
fn widen_gaps(sql: &mut dyn Connection, shard: ShardId) -> Result<(), Error> {
    let confirmed = Progress::confirmed(sql, shard)?;
    let query = "UPDATE gaps SET from_time = $3, closed_before = $4,
                 until_time = CASE WHEN from_time > until_time THEN from_time ELSE until_time END
                 WHERE shard = $1 AND from_height > $2";
    let closed = codec::encode(&confirmed.closed);
    sql.query(query, &values![shard, confirmed.height, confirmed.start_of_gap(), closed]).map(drop)
}

/// Unproven rows of what this later state has not sent or handed over yet have the keys that the next rows will need.
/// There are none unless someone has signed a second chain.
fn delete_disproven(sql: &mut dyn Connection, chain: &Chain) -> Result<(), Error> {
    let (shard, mut deleted) = (chain.shard(), 0);
    let mark = Progress::confirmed(sql, shard)?;
    for peer in chain.directory().committees.iter().map(|peer| peer.shard()) {
        let unsent = values![shard, peer, chain.tip().counts(peer).sent.max(mark.counts(peer).sent)];
        for table in ["streams", "forwards"] {
            let query =
                format!("DELETE FROM {table} WHERE shard = $1 AND receiver = $2 AND position >= $3 RETURNING shard");
            deleted += sql.query(&query, &unsent)?.len();
        }
    }
    let ledger = chain.ledger();
    for (bucket, held) in Bucket::all().filter_map(|bucket| Some((bucket, ledger.as_ref()?.generation(bucket)?))) {
        // This state may be a thief's too, and claim any bucket. Another shard's handover must stay.
        let is_first_owner = chain.genesis().directory.placement.route(bucket) == Route { shard, generation: held };
        let query = "DELETE FROM owners WHERE bucket = $1 AND generation = $2 AND steady_time >= $3
                     AND ($4 = CAST(1 AS BIGINT)
                          OR EXISTS (SELECT 1 FROM owners WHERE bucket = $1 AND generation = $5 AND shard = $6))
                     RETURNING shard";
        deleted += sql.query(query, &values![bucket, held.next(), mark.passed, is_first_owner, held, shard])?.len();
    }
    if deleted > 0 { note_deletion(sql) } else { Ok(()) }
}

/// G2: a thief's state can hold any account, so the hidden rows of an ended shard may have the keys of these movements.
/// Each generation has one owner, so no true row is in their way.
pub(super) fn make_way(sql: &mut dyn Connection, genesis: &Genesis, movements: &[&[Value]]) -> Result<(), Error> {
    let query = "DELETE FROM movements WHERE account = $1 AND generation = $2 AND height = $3 AND step = $4
                 AND shard = $5 AND height > $6 AND height <= $7";
    for (shard, after, last) in Coverage::load(sql, genesis, &Default::default())?.hidden_for_good() {
        for row in movements {
            sql.query(query, &[&key_of_movement(row)[..], &values![shard, after, last]].concat())?;
        }
    }
    Ok(())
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
    let (since, until) = (from.start_of_gap(), until.max(from.passed));
    sql.insert("gaps", &[&values![from.shard, from.height, since, until, closed_before, used_after]])?;
    record_owners(sql, from, directory_version, route)
}

fn record_owners(
    sql: &mut dyn Connection,
    from: &Progress,
    directory_version: u64,
    route: impl Fn(Bucket) -> Route,
) -> Result<(), Error> {
    let passed = from.passed;
    for (bucket, route) in Bucket::all().map(|bucket| (bucket, route(bucket))) {
        if route.generation > Generation(1) {
            let query = "INSERT INTO owners_after_gaps VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING";
            sql.query(query, &values![bucket, from.shard, route.generation, route.shard, directory_version, passed])?;
        }
    }
    Ok(())
}

//! The two ways in which a shard's rows stop following its blocks: some blocks are lost, or the shard retires.

use super::rows::{Rows, date_of, steady_time_of, unless_in_future};
use super::{Indexer, advance, checkpoints};
use crate::index::keys::{Parts, Table, after, key};
use crate::index::rows::OwnerAfterGap;
use crate::index::{Transaction, View, under};
use crate::progress::{Gap, Progress};
use crate::{Database, Error, holds, subtrees};
use chain::Chain;
use protocol::{
    Address, Bucket, ClosedExpiries, Directory, Generation, Height, Retirement, Route, ShardId, Time, codec,
};
use std::ops::Range;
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
        database.change(shard, |transaction| {
            let written = transaction.state.progress.clone();
            if written.retired {
                return Ok(());
            }
            if written.height < chain.tip().id().height {
                let confirmed = Progress::confirmed(&transaction.view, shard)?;
                let route = |bucket| chain.route(bucket);
                record_gap(transaction, time, chain.used_expiries(), chain.directory().version, route)?;
                if written.is_in_doubt {
                    widen_gaps(&mut transaction.state.gaps, &confirmed);
                }
                delete_disproven(transaction, &chain, &confirmed)?;
                holds::list_all(transaction, &chain)?;
                subtrees::end_gap(transaction, chain.tip().id(), chain.history())?;
                transaction.state.progress.passed =
                    written.passed.max(unless_in_future(steady_time_of(chain.tip()), clock));
                advance(transaction, &chain);
            }
            checkpoints::replace(transaction, &chain).map(drop)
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
        // The inner error is for after the write.
        database.change(shard, |transaction| {
            let (view, written) = (transaction.view.clone(), transaction.state.progress.clone());
            if written.retired {
                return Ok(Ok(true));
            }
            let (confirmed, is_short) = (Progress::confirmed(&view, shard)?, written.height < history.height);
            let has_root = !is_short && history.height > Height(0);
            let root = if has_root { subtrees::root(&view, shard, history.height)? } else { None };
            let is_false = root.is_some_and(|root| root != history.root);
            if is_false || (is_short && if_missing == IfMissing::Wait) {
                transaction.state.progress.is_in_doubt = true;
                widen_gaps(&mut transaction.state.gaps, &confirmed);
                return Ok(if is_false { Err(false_history(shard)) } else { Ok(false) });
            }
            // If a gap hides the root, the state after that gap may be false too. So is one that pays after the notice's height.
            let pays_later = transaction.state.last_transfer > history.height;
            let is_all_confirmed = confirmed.height >= history.height;
            let has_gap_past = has_gap_past(&view, &transaction.state.gaps, &confirmed, history.height)?;
            let route = |bucket| directory.placement.route(bucket);
            if pays_later || (root.is_none() && !is_all_confirmed) || has_gap_past {
                let (mut used, mut until, mut last) = (ClosedExpiries::default(), Time(0), &confirmed);
                if !is_all_confirmed {
                    // Its last state is lost too, so nothing bounds the expiries that it has used.
                    used.close(Time(0)..=Time(u64::MAX), Time(0));
                    (until, last) = (clock, &written);
                }
                record_gap(transaction, until, used, directory.version, route)?;
                // Readers learn from these counts which shards exist, and it may have filled a new one during the gap.
                transaction.state.progress.counts =
                    directory.committees.iter().map(|it| last.counts(it.shard())).collect();
            }
            widen_gaps(&mut transaction.state.gaps, &confirmed);
            // Only the last gap's end is proven. The owners at an earlier one may be a thief's word.
            if gaps_after(&transaction.state.gaps, &confirmed).count() > 1 {
                let stays = |owner: &OwnerAfterGap| owner.steady_time < confirmed.passed;
                transaction.delete(under(key![Table::OwnersAfterGaps]), |key, value| {
                    Ok(Parts::of_table(key)?.numbers::<2>()?[1] == u64::from(shard.0) && !stays(&codec::decode(value)?))
                })?;
                record_owners(transaction, &confirmed, directory.version, route, stays)?;
            }
            // A thief's state can list any shards, and readers would wait for them.
            let unknown = ShardId::from_slot(directory.committees.len());
            delete_forwards(transaction, key![Table::Forwards, shard, unknown]..after(key![Table::Forwards, shard]))?;
            transaction.batch.put(&key![Table::Ends, shard], &history.height);
            let progress = &mut transaction.state.progress;
            (progress.retired, progress.is_in_doubt) = (true, false);
            (progress.directory_version, progress.flushed) = (directory.version, directory.notices.flushed.clone());
            Ok(Ok(true))
        })?
    }
}

fn false_history(shard: ShardId) -> Error {
    Error::Damaged(format!(
        "its blocks of shard {shard} are not those that governance recorded when the shard retired, so someone has signed \
         others with the retired keys"
    ))
}

/// Whether a gap after the confirmed mark ends above the notice's height. The root says nothing of the state there.
fn has_gap_past(view: &View, gaps: &[Gap], confirmed: &Progress, end: Height) -> Result<bool, Error> {
    let Some(start) = gaps_after(gaps, confirmed).max() else { return Ok(false) };
    Ok(start >= end || subtrees::hash_of(view, confirmed.shard, end)?.is_none())
}

/// The height before each gap that this mark does not cover.
fn gaps_after(gaps: &[Gap], mark: &Progress) -> impl Iterator<Item = Height> {
    gaps.iter().map(|gap| gap.after).filter(|&after| after >= mark.height)
}

/// G2: until a mark covers a gap, the state at its end may be a thief's, and hold any shard's buckets. So the handovers
/// after it go beside the gap's own owners, which count only for a bucket that readers have followed to this shard.
pub(super) fn write_handovers(transaction: &mut Transaction, chain: &Chain, rows: &Rows) -> Result<(), Error> {
    if rows.handovers.is_empty() {
        return Ok(());
    }
    let confirmed = Progress::confirmed(&transaction.view, chain.shard())?;
    let is_after_gap = gaps_after(&transaction.state.gaps, &confirmed).next().is_some();
    let (directory_version, steady_time) = (chain.directory().version, rows.handed_over_at);
    for &(bucket, Route { shard, generation }) in &rows.handovers {
        transaction.batch.put(&key![Table::HandoverDates, bucket, u64::from(generation.0) - 1], &rows.date);
        if is_after_gap {
            let owner = OwnerAfterGap { shard, directory_version, steady_time };
            transaction.put_new(key![Table::OwnersAfterGaps, bucket, chain.shard(), generation], &owner)?;
        } else {
            transaction.batch.put(&key![Table::Owners, bucket, generation], &(shard, steady_time));
        }
    }
    Ok(())
}

/// A retired shard's gaps reach back to its confirmed mark. No batch may end with one that does not yet.
fn widen_gaps(gaps: &mut [Gap], confirmed: &Progress) {
    for gap in gaps.iter_mut().filter(|gap| gap.after > confirmed.height) {
        (gap.from, gap.until) = (confirmed.start_of_gap(), gap.until.max(gap.from));
        gap.closed_before = confirmed.closed.clone();
    }
}

/// Unproven rows of what this later state has not sent or handed over yet would pass for its own.
/// There are none unless someone has signed a second chain.
fn delete_disproven(transaction: &mut Transaction, chain: &Chain, mark: &Progress) -> Result<(), Error> {
    let (shard, view) = (chain.shard(), transaction.view.clone());
    for peer in chain.directory().committees.iter().map(|peer| peer.shard()) {
        let (stream, sent) =
            (key![Table::Forwards, shard, peer], chain.tip().counts(peer).sent.max(mark.counts(peer).sent));
        delete_forwards(transaction, key![&stream[..], sent]..after(stream))?;
    }
    let (ledger, owner) =
        (chain.ledger(), |bucket, generation| view.get::<(ShardId, Time)>(key![Table::Owners, bucket, generation]));
    for (bucket, held) in Bucket::all().filter_map(|bucket| Some((bucket, ledger.as_ref()?.generation(bucket)?))) {
        // This state may be a thief's too, and claim any bucket. Another shard's handover must stay.
        let is_first_owner = chain.genesis().directory.placement.route(bucket) == Route { shard, generation: held };
        if owner(bucket, held.next())?.is_some_and(|(_, steady_time)| steady_time >= mark.passed)
            && (is_first_owner || owner(bucket, held)?.is_some_and(|(owner, _)| owner == shard))
        {
            transaction.batch.push(&key![Table::Owners, bucket, held.next()], None);
        }
    }
    Ok(())
}

fn delete_forwards(transaction: &mut Transaction, range: Range<Vec<u8>>) -> Result<(), Error> {
    for (key, value) in transaction.view.all(range)?.iter() {
        let (payee, _): (Address, (ShardId, u64)) = codec::decode(value)?;
        transaction.batch.push(key, None);
        transaction.batch.push(&key![Table::ForwardsByPayee, payee, Parts::of_table(key)?.0], None);
    }
    Ok(())
}

/// After the last block that is written. Any bucket may have left the shard during the gap, so the owners as of its end are
/// written down.
fn record_gap(
    transaction: &mut Transaction,
    until: Time,
    used_after: ClosedExpiries,
    directory_version: u64,
    route: impl Fn(Bucket) -> Route,
) -> Result<(), Error> {
    let last = transaction.state.progress.clone();
    let (from, until, closed_before) = (last.start_of_gap(), until.max(last.passed), last.closed.clone());
    transaction.state.gaps.push(Gap { shard: last.shard, after: last.height, from, until, closed_before, used_after });
    record_owners(transaction, &last, directory_version, route, |_| true)
}

/// In place of any that are there, unless one `stays`.
fn record_owners(
    transaction: &mut Transaction,
    from: &Progress,
    directory_version: u64,
    route: impl Fn(Bucket) -> Route,
    stays: impl Fn(&OwnerAfterGap) -> bool,
) -> Result<(), Error> {
    for (bucket, Route { shard, generation }) in Bucket::all().map(|bucket| (bucket, route(bucket))) {
        let key = key![Table::OwnersAfterGaps, bucket, from.shard, generation];
        if generation > Generation(1) && !transaction.view.get(key.clone())?.is_some_and(|it| stays(&it)) {
            transaction.batch.put(&key, &OwnerAfterGap { shard, directory_version, steady_time: from.passed });
        }
    }
    Ok(())
}

//! G2: how far a shard was written while it still served. Blocks after that may be by keys that nobody guarded any more,
//! since the archive hears of a retirement only later. Until the notice proves them, no answer rests on them.

use super::Indexer;
use crate::index::keys::{Table, key};
use crate::index::rows::OwnerAfterGap;
use crate::index::{Transaction, under};
use crate::progress::Marks;
use crate::{Database, Error, holds};
use protocol::{CLOCK_TOLERANCE, Height, MIN_SETBACK, ShardId, Time, codec};

impl Indexer {
    /// The shard had not retired by `served_at`. That confirms a mark from before then, and the next is set. The keeper had
    /// the shard up to `height` at `clock`, so all that the mark covers is from before its date.
    pub fn mark(
        database: &Database,
        shard: ShardId,
        served_at: Time,
        (height, clock): (Height, Time),
    ) -> Result<(), Error> {
        database.change(shard, |transaction| {
            if transaction.state.progress.height > height {
                return Ok(());
            }
            let mut marks = Marks::load(&transaction.view, shard)?;
            if let Some((mark, _)) = marks.unconfirmed.take_if(|(_, set_at)| *set_at < served_at) {
                marks.confirmed = Some(mark);
            }
            holds::forget_closed(transaction, marks.confirmed.as_ref().map_or(Height(0), |it| it.height))?;
            // The clock was ahead when it set a later one.
            let waiting = marks.unconfirmed.take().filter(|(_, set_at)| *set_at <= clock);
            marks.unconfirmed = waiting.or_else(|| Some((transaction.state.progress.clone(), clock)));
            transaction.batch.put(&key![Table::Marks, shard], &marks);
            Ok(())
        })
    }

    /// An operator's word that `clock` is right, and that ours was ahead when it closed later days. It is for `only` one
    /// shard, if that is written no further than this height, or else for all. Returns how many had such days.
    pub fn reopen_days(database: &Database, only: Option<(ShardId, Height)>, clock: Time) -> Result<usize, Error> {
        let all =
            || Ok::<_, Error>(Self::shards(database)?.into_iter().map(|shard| (shard, Height(u64::MAX))).collect());
        let (future, mut reopened) = (clock + MIN_SETBACK + CLOCK_TOLERANCE, 0);
        for (shard, height) in only.map_or_else(all, |only| Ok(vec![only]))? {
            reopened += database.change(shard, |transaction| {
                let is_due = transaction.state.progress.height <= height;
                Ok(usize::from(is_due && reopen(transaction, future)?))
            })?;
        }
        Ok(reopened)
    }
}

/// Says whether the shard had passed a time after this one.
fn reopen(Transaction { view, batch, state, .. }: &mut Transaction, future: Time) -> Result<bool, Error> {
    let (shard, had_passed) = (state.progress.shard, state.progress.passed > future);
    let mut marks = Marks::load(view, shard)?;
    let copies = marks.confirmed.iter_mut().chain(marks.unconfirmed.as_mut().map(|(mark, _)| mark));
    copies.chain([&mut state.progress]).filter(|it| it.passed > future).for_each(|it| it.passed = Time(0));
    batch.put(&key![Table::Marks, shard], &marks);
    for (key, value) in view.all(under(key![Table::Owners]))?.iter() {
        let (owner, steady_time): (ShardId, Time) = codec::decode(value)?;
        if steady_time > future {
            batch.put(key, &(owner, Time(0)));
        }
    }
    for (key, value) in view.all(under(key![Table::OwnersAfterGaps]))?.iter() {
        let owner: OwnerAfterGap = codec::decode(value)?;
        if owner.steady_time > future {
            batch.put(key, &OwnerAfterGap { steady_time: Time(0), ..owner });
        }
    }
    Ok(had_passed)
}

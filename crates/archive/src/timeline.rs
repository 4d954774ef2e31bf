//! From a date to a height, so that finding a day does not read an account's later movements.
//!
//! Dates can go back (L6), so they cannot be bisected. But "the last block dated in this second or before it" only grows
//! with the second. That takes a row a second for each shard, where an index by date would take one for each movement.

use crate::Error;
use crate::index::keys::{Key, Table, after, key};
use crate::index::{Transaction, View};
use protocol::{Height, ShardId, Time, codec};

fn second_of(time: Time) -> u64 {
    time.0 / 1_000_000
}

/// `blocks` are the shard's next that have movements, oldest first, each with the date of those.
pub(crate) fn extend(
    transaction: &mut Transaction,
    shard: ShardId,
    blocks: impl Iterator<Item = (Height, Time)>,
) -> Result<(), Error> {
    let mut steps: Vec<(u64, Height)> = Vec::new();
    for (height, date) in blocks {
        steps.truncate(steps.partition_point(|&(second, _)| second < second_of(date)));
        steps.push((second_of(date), height));
    }
    let Some(&(first, _)) = steps.first() else { return Ok(()) };
    transaction.delete(key![Table::Timeline, shard, first]..after(key![Table::Timeline, shard]), |_, _| Ok(true))?;
    steps.iter().for_each(|(second, height)| transaction.batch.put(&key![Table::Timeline, shard, *second], height));
    Ok(())
}

pub(crate) fn key_of(shard: ShardId, time: Time) -> Key {
    key![Table::Timeline, shard, second_of(time)]
}

/// The last block of the first second with a movement, from that of `time` on.
pub(crate) fn first_height_from(view: &View, shard: ShardId, time: Time) -> Result<Option<Height>, Error> {
    let found = view.first(key_of(shard, time)..after(key![Table::Timeline, shard]))?;
    Ok(found.first().map(|(_, height)| codec::decode(height)).transpose()?)
}

/// No later block of the shard has a movement that is dated before `time`.
pub(crate) fn last_height_before(view: &View, shard: ShardId, time: Time) -> Result<Height, Error> {
    let second = second_of(Time(time.0.saturating_sub(1)));
    let found = view.last(key![Table::Timeline, shard]..key![Table::Timeline, shard, second + 1])?;
    Ok(found.first().map_or(Ok(Height(0)), |(_, height)| codec::decode(height))?)
}

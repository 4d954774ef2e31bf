//! From a date to a height, so that finding a day does not read an account's later movements.
//!
//! Dates can go back (L6), so they cannot be bisected. But "the last block dated in this second or before it" only grows
//! with the second. That takes a row a second for each shard, where an index by date would take one for each movement.

use crate::Error;
use crate::sql::{Connection, values};
use protocol::{Height, ShardId, Time};

fn second_of(time: Time) -> u64 {
    time.0 / 1_000_000
}

/// `blocks` are the shard's next that have movements, oldest first, each with the date of those.
pub(crate) fn extend(
    sql: &mut dyn Connection,
    shard: ShardId,
    blocks: impl Iterator<Item = (Height, Time)>,
) -> Result<(), Error> {
    let mut steps: Vec<(u64, Height)> = Vec::new();
    for (height, date) in blocks {
        steps.truncate(steps.partition_point(|&(second, _)| second < second_of(date)));
        steps.push((second_of(date), height));
    }
    let Some(&(first, _)) = steps.first() else { return Ok(()) };
    sql.query("DELETE FROM timeline WHERE shard = $1 AND second >= $2", &values![shard, first])?;
    let rows = Vec::from_iter(steps.into_iter().map(|(second, height)| values![shard, second, height]));
    sql.insert("timeline", &Vec::from_iter(rows.iter().map(Vec::as_slice)))
}

/// No later block of the shard has a movement that is dated before `time`.
pub(crate) fn last_height_before(sql: &mut dyn Connection, shard: ShardId, time: Time) -> Result<Height, Error> {
    let query = "SELECT height FROM timeline WHERE shard = $1 AND second <= $2 ORDER BY second DESC LIMIT 1";
    let row = sql.query(query, &values![shard, second_of(Time(time.0.saturating_sub(1)))])?.pop();
    row.map_or(Ok(0), |mut row| row.number()).map(Height)
}

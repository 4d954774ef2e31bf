//! G2: how far a shard was written while it still served. Blocks after that may be by keys that nobody guarded any more,
//! since the archive hears of a retirement only later. Until the notice proves them, no answer rests on them.

use super::{Indexer, locked};
use crate::progress::COLUMNS;
use crate::sql::{Durability, values};
use crate::{Database, Error, holds};
use protocol::{Height, ShardId, Time};

impl Indexer {
    /// The shard had not retired by `served_at`. That confirms a mark from before then, and the next is set.
    /// The keeper had the shard up to `height` at `now`, so all that the mark covers is from before its date.
    pub fn mark(
        database: &Database,
        shard: ShardId,
        served_at: Time,
        (height, now): (Height, Time),
    ) -> Result<(), Error> {
        locked(database, Durability::Lazy, shard, |sql, written| {
            if written.height > height {
                return Ok(());
            }
            let due = "shard = $1 AND is_confirmed = 0 AND set_at < $2";
            let query = format!(
                "DELETE FROM marks WHERE shard = $1 AND is_confirmed = 1 AND EXISTS (SELECT 1 FROM marks WHERE {due})"
            );
            sql.query(&query, &values![shard, served_at])?;
            sql.query(&format!("UPDATE marks SET is_confirmed = 1 WHERE {due}"), &values![shard, served_at])?;
            holds::forget_closed(sql, shard)?;
            // Our clock was ahead when it set this one.
            sql.query("DELETE FROM marks WHERE shard = $1 AND is_confirmed = 0 AND set_at > $2", &values![shard, now])?;
            let query = format!(
                "INSERT INTO marks ({COLUMNS}, is_confirmed, set_at)
                 SELECT {COLUMNS}, 0, CAST($2 AS BIGINT) FROM shards WHERE shard = $1 ON CONFLICT DO NOTHING"
            );
            sql.query(&query, &values![shard, now]).map(drop)
        })
    }
}

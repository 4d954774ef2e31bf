//! G2: follows a bucket from owner to owner, as far as the archive has all that each one did with it.
//!
//! A reader may pass on to the next owner only when the one before can add nothing more. So each step needs that
//! owner's own word: the block in which it handed the bucket over, or its state at the end of a gap.

use crate::Error;
use crate::progress::Coverage;
use crate::sql::{Connection, values};
use protocol::{Bucket, Generation, Genesis, Route, ShardId};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Owners {
    /// The last that the archive can vouch for.
    pub latest: Route,
    /// Every shard that may have held the bucket up to then.
    pub all: BTreeSet<ShardId>,
}

impl Owners {
    pub fn load(
        sql: &mut dyn Connection,
        genesis: &Genesis,
        coverage: &Coverage,
        bucket: Bucket,
    ) -> Result<Self, Error> {
        let mut handovers = BTreeMap::new();
        for mut row in sql.query("SELECT generation, shard FROM owners WHERE bucket = $1", &values![bucket])? {
            handovers.insert(Generation(row.number()? as u32), row.shard()?);
        }
        let mut latest = genesis.directory.placement.route(bucket);
        let mut all = BTreeSet::new();
        loop {
            all.insert(latest.shard);
            let generation = latest.generation.next();
            if let Some(&shard) = handovers.get(&generation) {
                latest = Route { shard, generation };
                continue;
            }
            let Some((later, directory_version)) = after_gap(sql, coverage, bucket, latest)? else {
                return Ok(Self { latest, all });
            };
            // The bucket moved more than once during the gap, and any shard may have held it in between. Each has
            // handed it on by the time that it holds the directory of the gap's end.
            if later.generation > generation {
                for progress in &coverage.shards {
                    progress.require(progress.directory_version >= directory_version)?;
                    all.insert(progress.shard);
                }
            }
            latest = later;
        }
    }
}

/// Where the bucket was after the first gap of its owner that it left in, with the version of the directory then.
fn after_gap(
    sql: &mut dyn Connection,
    coverage: &Coverage,
    bucket: Bucket,
    owner: Route,
) -> Result<Option<(Route, u64)>, Error> {
    if coverage.whole_since(|shard| shard == owner.shard).is_none() {
        return Ok(None);
    }
    let query = "SELECT generation, shard, directory_version FROM owners_after_gaps
                 WHERE bucket = $1 AND gap_shard = $2 AND generation > $3 ORDER BY generation LIMIT 1";
    let Some(mut row) = sql.query(query, &values![bucket, owner.shard, owner.generation])?.pop() else {
        return Ok(None);
    };
    let (generation, shard) = (Generation(row.number()? as u32), row.shard()?);
    Ok(Some((Route { shard, generation }, row.number()?)))
}

//! Gives the opening balances to an index that did not begin with them: one that was migrated, or began with a gap, or is
//! an earlier release's.

use super::{Shared, Stop};
use crate::{Database, Error, balances};
use chain::Chain;
use protocol::ShardId;

/// One shard at a time, since each takes as much memory as its state.
pub(super) fn add_missing(shared: &Shared, database: &Database, stop: &Stop) {
    crate::give_way();
    let shards = (1..=shared.genesis.openings.len()).map(ShardId::from_slot);
    for shard in shards.filter(|&it| shared.settings.share.has(it)).take_while(|_| !stop.is_asked()) {
        if let Err(why) = add(shared, database, shard) {
            tracing::warn!(
                "statements will lack the opening balances of shard {shard} until a start that can read them: {why}"
            );
        }
    }
}

fn add(Shared { settings, genesis, .. }: &Shared, database: &Database, shard: ShardId) -> Result<(), Error> {
    if !balances::lacks_opening(&database.view(), &genesis.directory.placement, shard)? {
        return Ok(());
    }
    let path = (settings.opening)(shard);
    let unusable = |why: String| Error::File { path: path.clone(), why };
    let file = std::fs::read(&path).map_err(|why| unusable(why.to_string()))?;
    let chain = Chain::from_genesis(genesis.clone(), shard, &file).map_err(|why| unusable(why.to_string()))?;
    balances::write_opening(database, &chain)
}

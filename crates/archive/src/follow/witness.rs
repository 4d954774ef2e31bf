//! R7: while a shard gives no new block, its validators are told how far the archive has written it. If their disks have
//! all been put back, that may be the only sign of it. This runs beside the followers, which may be waiting for governance.

use super::Shared;
use crate::Indexer;
use client::Question;
use protocol::wire::{Reply, Witnessed};
use protocol::{Height, Seat, SecretKey, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);

/// Never ends. An archive without a key has nothing to say.
pub(super) async fn tell_heights(shared: Arc<Shared>) {
    let Some(key) = &shared.settings.key else { return std::future::pending().await };
    let mut written = BTreeMap::<ShardId, Height>::new();
    loop {
        let directory = shared.client.governances_directory().await.expect("a client runs as long as it has a handle");
        for shard in directory.shards().filter(|&shard| shared.settings.share.has(shard)) {
            // What we have seen stays true while the database is down, or has gone back.
            let before = written.get(&shard).copied();
            let Some(height) = written_height(&shared, shard).await.max(before) else { continue };
            written.insert(shard, height);
            if before.is_none_or(|before| before == height) {
                for seat in Seat::all() {
                    tokio::spawn(tell(shared.clone(), key.clone(), shard, seat, height));
                }
            }
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Every build takes the first word. A validator in doubt waits for the second, which nobody can have kept from earlier.
async fn tell(shared: Arc<Shared>, key: SecretKey, shard: ShardId, seat: Seat, height: Height) {
    let (scope, ask) = (shared.genesis.scope(shard), |question| shared.client.ask(shard, seat, question, INTERVAL));
    let _ = ask(Question::Witnessed(Witnessed::sign(&scope, height, &key))).await;
    if let Ok(Reply::Status { status, .. }) = ask(Question::Status).await
        && !status.takes_part()
    {
        // The height must be younger than that process.
        let height = written_height(&shared, shard).await.unwrap_or(height).max(height);
        let _ = ask(Question::Witnessed(Witnessed::sign_for(status.process.id, &scope, height, &key))).await;
    }
}

async fn written_height(shared: &Shared, shard: ShardId) -> Option<Height> {
    let database = shared.database.clone();
    tokio::task::spawn_blocking(move || Indexer::written_height(&database, shard)).await.ok()?.ok()
}

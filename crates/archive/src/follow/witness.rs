//! R7: while a shard gives no new block, its validators are told how far the archive has written it. If their disks have
//! all been put back, that may be the only sign of it. This runs beside the followers, which may be waiting for governance.

use super::Shared;
use crate::Indexer;
use client::Question;
use protocol::wire::Witnessed;
use protocol::{Height, Seat, ShardId};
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
            let database = shared.database.clone();
            let read = tokio::task::spawn_blocking(move || Indexer::written_height(&database, shard));
            // What we have seen stays true while the database is down, or has gone back.
            let before = written.get(&shard).copied();
            let Some(height) = read.await.ok().and_then(Result::ok).max(before) else { continue };
            written.insert(shard, height);
            if before.is_none_or(|before| before == height) {
                let word = Witnessed::sign(&shared.genesis.scope(shard), height, key);
                for seat in Seat::all() {
                    let client = shared.client.clone();
                    tokio::spawn(async move { client.ask(shard, seat, Question::Witnessed(word), INTERVAL).await });
                }
            }
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

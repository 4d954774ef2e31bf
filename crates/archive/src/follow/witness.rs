//! R7: while a shard gives no new block, its validators are told how far the archive has written it. If their disks have
//! all been put back, that may be the only sign of it. This runs beside the followers, which may be waiting for governance.

use super::Stop;
use super::keeper::Keeper;
use crate::Error;
use client::Question;
use protocol::wire::{Reply, Witnessed};
use protocol::{Height, Seat, SecretKey, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

const INTERVAL: Duration = Duration::from_secs(1);

/// An archive without a key has nothing to say.
pub(super) async fn tell_heights(keeper: Arc<Keeper>, stop: Arc<Stop>) -> Result<(), Error> {
    let (shared, mut told) = (&keeper.shared, BTreeMap::<ShardId, Height>::new());
    let Some(key) = &shared.settings.key else { return Ok(()) };
    let mut telling = JoinSet::new();
    while !stop.is_asked() {
        let directory = shared.client.governances_directory().await.expect("a client runs as long as it has a handle");
        for shard in directory.shards() {
            let Some(height) = written_height(&keeper, shard) else { continue };
            if told.insert(shard, height).is_none_or(|before| before == height) {
                for seat in Seat::all() {
                    telling.spawn(tell(keeper.clone(), key.clone(), shard, seat, height));
                }
            }
        }
        let _ = tokio::time::timeout(INTERVAL, stop.wait()).await;
        while telling.try_join_next().is_some() {}
    }
    telling.shutdown().await;
    Ok(())
}

/// Every build takes the first word. A validator in doubt waits for the second, which nobody can have kept from earlier.
async fn tell(keeper: Arc<Keeper>, key: SecretKey, shard: ShardId, seat: Seat, height: Height) {
    let shared = &keeper.shared;
    let (scope, ask) = (shared.genesis.scope(shard), |question| shared.client.ask(shard, seat, question, INTERVAL));
    let _ = ask(Question::Witnessed(Witnessed::sign(&scope, height, &key))).await;
    if let Ok(Reply::Status { status, .. }) = ask(Question::Status).await
        && !status.takes_part()
    {
        // The height must be younger than that process.
        let height = written_height(&keeper, shard).unwrap_or(height);
        let _ = ask(Question::Witnessed(Witnessed::sign_for(status.process.id, &scope, height, &key))).await;
    }
}

/// The index may have more, if the record is new or has been restored.
fn written_height(keeper: &Keeper, shard: ShardId) -> Option<Height> {
    keeper.writer.synced_height(shard).max(keeper.shared.index.written(shard))
}

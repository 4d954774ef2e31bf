//! Where an audit's snapshots come from. Nothing that a source says is believed until it is verified.

use client::{Client, ReadToken, Subject, Unknown};
use protocol::wire::PartId;
use protocol::{Directory, SEATS, Seat, ShardId, Time};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::time::{sleep, timeout};

const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
const LINK_PATIENCE: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub trait Source: Clone + Send + Sync + 'static {
    /// The order in which to ask a shard's validators.
    fn seats(&self, shard: ShardId) -> impl Future<Output = [Seat; SEATS]> + Send;

    fn part(&self, shard: ShardId, seat: Seat, id: PartId) -> impl Future<Output = Result<Vec<u8>, Unknown>> + Send;

    /// The newest that governance itself has proved.
    fn known_directory(&self) -> impl Future<Output = Result<Arc<Directory>, Unknown>> + Send;

    fn now(&self) -> Time;
}

impl Source for Client {
    /// The leader is last, since fares wait for it.
    async fn seats(&self, shard: ShardId) -> [Seat; SEATS] {
        if shard == ShardId::GOVERNANCE {
            // It teaches the client who sits where, in new shards too.
            let _ = self.governance(LINK_PATIENCE).await;
        } else if self.leader(shard).await.is_none() {
            let _ = timeout(ANSWER_PATIENCE, learn_of(shard, self)).await;
            let _ = self.read(Subject::Counts(shard), &mut ReadToken::default(), LINK_PATIENCE).await;
        }
        let leader = self.leader(shard).await.unwrap_or_default();
        std::array::from_fn(|index| leader.after((SEATS - 1 - index) as u64))
    }

    async fn part(&self, shard: ShardId, seat: Seat, id: PartId) -> Result<Vec<u8>, Unknown> {
        // G1: a ledger shard's copy names whom to dial, and may be false. If it is true, keys have left since governance's word.
        if id.index == 0 && self.is_disputed(shard).await {
            let _ = self.governance(LINK_PATIENCE).await;
            if self.is_disputed(shard).await {
                return Err(Unknown::Unreachable(ShardId::GOVERNANCE));
            }
        }
        self.snapshot_part(shard, seat, id, ANSWER_PATIENCE).await
    }

    async fn known_directory(&self) -> Result<Arc<Directory>, Unknown> {
        self.governances_directory().await
    }

    fn now(&self) -> Time {
        Time::from(SystemTime::now())
    }
}

/// G1: a source, with the directory from a verified snapshot of governance. A client may have heard less than that.
#[derive(Clone)]
pub(crate) struct Informed<S> {
    pub source: S,
    pub directory: Arc<Directory>,
}

impl<S: Source> Source for Informed<S> {
    async fn seats(&self, shard: ShardId) -> [Seat; SEATS] {
        self.source.seats(shard).await
    }

    async fn part(&self, shard: ShardId, seat: Seat, id: PartId) -> Result<Vec<u8>, Unknown> {
        self.source.part(shard, seat, id).await
    }

    async fn known_directory(&self) -> Result<Arc<Directory>, Unknown> {
        let known = self.source.known_directory().await?;
        Ok(if known.version < self.directory.version { self.directory.clone() } else { known })
    }

    fn now(&self) -> Time {
        self.source.now()
    }
}

/// An audit takes its list of shards from a snapshot of governance, which may be newer than the client's directory.
async fn learn_of(shard: ShardId, client: &Client) {
    while client.governances_directory().await.is_ok_and(|directory| directory.committees.len() <= shard.slot()) {
        let _ = client.governance(LINK_PATIENCE).await;
        sleep(ASK_AGAIN_AFTER).await;
    }
}

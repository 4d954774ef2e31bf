//! Takes part in agreement honestly, and tells governance the worst: that every honest peer is long gone, and that
//! every shard is stalled, slow and overloaded (G4).

use super::{Stage, Tactic};
use protocol::wire::{Membership, PeerMessage};
use protocol::{Condition, HOT_BUCKETS, SEATS};
use validator::Output;

pub struct Slander;

impl Tactic for Slander {
    fn say(&mut self, mut output: Output, stage: &mut Stage) -> Option<Output> {
        if let Output::Send(_, PeerMessage::Membership(Membership::Health(signed))) = &mut output
            && let Condition::Seated(observed) = &mut signed.health.condition
        {
            let directory = stage.chain().directory();
            (observed.stalled_ms, observed.delay_ms, observed.transfers_per_s) = (Some(u32::MAX), u32::MAX, u32::MAX);
            observed.absent_ms = stage.honest().into_iter().map(|peer| (peer, u32::MAX)).collect();
            observed.hot =
                directory.placement.buckets_of(observed.shard).take(HOT_BUCKETS).map(|it| (it, u32::MAX)).collect();
            observed.silent_ms = directory.shards().map(|shard| (shard, u32::MAX)).collect();
            observed.ahead_s = directory.shards().map(|shard| (shard, [u8::MAX; SEATS])).collect();
            **signed = signed.health.clone().sign(stage.committee().scope.network, &stage.key);
        }
        Some(output)
    }
}

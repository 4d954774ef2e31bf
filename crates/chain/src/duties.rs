//! What governance's orders have left a shard to remember, or to confirm.

use crate::standstill::Resuming;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Bucket, Directory, Height, HistoryRoot, Route, ShardId, Swap};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Duties {
    /// G2: where the buckets went that were handed over, until the directory says so too.
    pub departed: BTreeMap<Bucket, Route>,
    /// G2: the round of a flush, and the length that each stream had then, by slot.
    pub flush: Option<(u64, Vec<u64>)>,
    /// Q5: what the header lists.
    pub dependencies: BTreeMap<ShardId, Height>,
    /// G3: the members have changed, and the next block is to tell governance.
    pub confirm_committee: bool,
    /// G2: this block has handed a bucket over or forwarded a credit, and the next is to note that in `passed_on_until`.
    pub is_passing_on: bool,
    /// G2: the history up to the last such block. A shard that holds no bucket has touched no money since.
    pub passed_on_until: HistoryRoot,
    /// X5: the shard has stood still, and waits for governance to say who sits now.
    pub resuming: Option<Resuming>,
    /// X5: the shards that are about to retire. Nothing more is taken from them.
    pub closed: BTreeSet<ShardId>,
    /// X5: the key that is about to leave each shard, or has left it.
    pub set_aside: BTreeMap<ShardId, Swap>,
    /// X5: the keys of governance that are set aside on a preview, each until the stream brings that very order.
    pub previewed: Vec<Swap>,
}

impl Duties {
    /// Of a bucket that is not held here. Credits thus follow a handover down the same stream.
    pub fn route(&self, directory: &Directory, bucket: Bucket) -> Route {
        self.departed.get(&bucket).copied().unwrap_or_else(|| directory.placement.route(bucket))
    }
}

//! Q5: the heights of other shards that a reader of this one must reach.
//!
//! A reader learns from a shard's stream counts how far its peers have come. A move breaks that link in two places: the
//! new owner's debits follow a handover in the old owner, and a forwarded credit follows a debit in a third shard. Each
//! is noted as a dependency. Dependencies are in every header, and so spread with slices, until the directory of every
//! shard says as much. A network in which nothing has moved of late has none.

use crate::state::State;
use protocol::{Height, ShardId};
use std::sync::Arc;

impl State {
    pub(crate) fn depend_on(&mut self, shard: ShardId, height: Height) {
        let listed = self.duties.dependencies.get(&shard).copied().unwrap_or_default();
        if height > listed.max(self.directory.height_known_to_all(shard)) {
            Arc::make_mut(&mut self.duties).dependencies.insert(shard, height);
        }
    }

    /// After a change of the directory.
    pub(crate) fn drop_dependencies_known_to_all(&mut self) {
        let dependencies = &mut Arc::make_mut(&mut self.duties).dependencies;
        dependencies.retain(|&shard, height| *height > self.directory.height_known_to_all(shard));
    }
}

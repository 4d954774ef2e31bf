//! Rows about different shards apply at the same time, so that a slow one holds up only its own shard's.

use protocol::ShardId;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{Receiver, Sender, channel};

/// For each shard, the latest row that concerns it. A row is over when its senders are dropped.
#[derive(Default)]
pub struct Lanes(BTreeMap<Option<ShardId>, Receiver<()>>);

/// A row's place behind the earlier rows of its shards. Later ones wait until it is dropped.
pub struct Turn {
    earlier: Vec<Receiver<()>>,
    _held: Vec<Sender<()>>,
}

impl Lanes {
    pub fn enter(&mut self, shards: impl IntoIterator<Item = ShardId>) -> Turn {
        self.enter_lanes(shards.into_iter().map(Some))
    }

    fn enter_lanes(&mut self, shards: impl IntoIterator<Item = Option<ShardId>>) -> Turn {
        let (mut earlier, mut held) = (Vec::new(), Vec::new());
        for shard in shards.into_iter().collect::<BTreeSet<_>>() {
            let (sender, receiver) = channel();
            held.push(sender);
            earlier.extend(self.0.insert(shard, receiver));
        }
        Turn { earlier, _held: held }
    }

    /// The gateways have one lane between them.
    pub fn enter_gateways(&mut self) -> Turn {
        self.enter_lanes([None])
    }

    /// Behind every row so far.
    pub fn enter_all(&mut self) -> Turn {
        self.enter_lanes(self.0.keys().copied().collect::<Vec<_>>())
    }
}

impl Turn {
    pub fn wait(&self) {
        self.earlier.iter().for_each(|row| row.recv().map_or((), |()| unreachable!("nothing is ever sent")));
    }
}

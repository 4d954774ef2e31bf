//! Where an index's history begins. No answer shows a row from before it, whether or not that is deleted yet. So an index that has
//! moved its horizon to a [base](crate::record::Base) answers as one does that was made from there.

use crate::Error;
use crate::catalog::Heights;
use crate::query::StreamPlace;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{ClosedExpiries, GRACE, MAX_LIFETIME, Placement, Route, ShardId, StreamCounts, Time};
use std::collections::BTreeMap;

/// The default hides nothing.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Horizon {
    /// All that is dated from this on is kept.
    pub time: Time,
    /// The last owner that any shard knew of. Each account's movements begin with that owner's first block that is kept.
    pub placement: Option<Placement>,
    pub shards: BTreeMap<ShardId, Edge>,
}

/// A shard at its last block that is hidden.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Edge {
    /// [`Self::ENDED`] if all of them are.
    pub height: u64,
    pub counts: Vec<StreamCounts>,
    pub used: ClosedExpiries,
}

impl Edge {
    pub const ENDED: u64 = i64::MAX as u64;
}

impl Horizon {
    pub fn since(&self) -> Option<Time> {
        self.placement.is_some().then_some(self.time)
    }

    pub fn first_kept(&self, shard: ShardId) -> u64 {
        self.shards.get(&shard).map_or(0, |it| it.height + 1)
    }

    pub fn hides_all(&self, until: &Heights) -> bool {
        self.since().is_some() && (0..).zip(until).all(|(shard, &it)| it < self.first_kept(ShardId(shard)).max(1))
    }

    /// Whether the block that sent this credit is hidden.
    pub fn hides_credit(&self, StreamPlace { sender, receiver, position }: StreamPlace) -> bool {
        self.shards.get(&sender).is_some_and(|it| {
            it.height == Edge::ENDED || it.counts.get(receiver.slot()).is_some_and(|it| position < it.sent)
        })
    }

    /// The position of the first movement that is shown, in an account whose first known owner is this.
    pub fn first_position(&self, owner: Route) -> [u64; 3] {
        self.since().map_or([0; 3], |_| [owner.generation.0.into(), self.first_kept(owner.shard), 0])
    }

    /// Fails unless all from `time` on is kept.
    pub fn require(&self, time: Time) -> Result<(), Error> {
        if time < self.time { Err(Error::Deleted { before: self.time }) } else { Ok(()) }
    }

    pub fn require_block(&self, shard: ShardId, height: u64) -> Result<(), Error> {
        self.require(if height < self.first_kept(shard) { Time(0) } else { self.time })
    }

    /// M3: fails if a hidden block may have a transfer with this expiry.
    pub fn require_expiry(&self, expiry: Time) -> Result<(), Error> {
        let is_used = self.shards.values().any(|it| it.used.contains(expiry));
        self.require(if is_used { Time(0) } else { expiry - MAX_LIFETIME - GRACE })
    }

    /// The same for one shard's blocks. Unless it has ended, its state at the edge says exactly.
    pub fn require_expiry_in(&self, shard: ShardId, expiry: Time) -> Result<(), Error> {
        match self.shards.get(&shard).filter(|it| it.height != Edge::ENDED) {
            Some(edge) if !edge.used.contains(expiry) => Ok(()),
            _ => self.require_expiry(expiry),
        }
    }
}

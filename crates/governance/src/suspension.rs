//! D1: ordering every shard to refuse new transfers, and to take them again.

use crate::Governance;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Order, ShardId};
use std::collections::BTreeSet;

/// The latest decision to suspend or to reopen.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Suspension {
    is_suspended: bool,
    decision: u64,
    unconfirmed: BTreeSet<ShardId>,
}

impl Governance {
    /// A shard follows once the order has reached it.
    pub fn is_suspended(&self) -> bool {
        self.extension.suspension.is_suspended
    }

    /// The decision to suspend or to reopen, and the shards that have yet to confirm it, if there are any.
    pub fn suspension_under_way(&self) -> Option<(u64, Vec<ShardId>)> {
        let Suspension { decision, unconfirmed, .. } = &self.extension.suspension;
        self.awaited(unconfirmed).map(|shards| (*decision, shards))
    }

    pub(crate) fn set_suspended(&mut self, is_suspended: bool, decision: u64) {
        let unconfirmed: BTreeSet<_> = self.ledger_shards().collect();
        unconfirmed.iter().for_each(|&shard| self.order(shard, Order::Suspend { is_suspended, decision }));
        self.extension.suspension = Suspension { is_suspended, decision, unconfirmed };
    }

    pub(crate) fn tell_new_shard_of_suspension(&mut self, shard: ShardId) {
        if let Suspension { is_suspended: true, decision, .. } = self.extension.suspension {
            self.order(shard, Order::Suspend { is_suspended: true, decision });
        }
    }

    pub(crate) fn on_suspended(&mut self, shard: ShardId, decision: u64) {
        if decision == self.extension.suspension.decision {
            self.extension.suspension.unconfirmed.remove(&shard);
        }
    }
}

//! X5: a shard that has stood still knows only the committees of before, whose keys may have left meanwhile. So it tells
//! governance, and takes nothing from a ledger shard until it has applied all that governance had sent when it heard.
//! Nor does any shard take anything from one that is halted, since a rescue is about to let its keys leave. Nor does a
//! ledger shard take anything from another between setting its key aside and hearing from governance who sits.

use crate::execution::Execution;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Confirmation, ShardId, Slice, Time};
use std::sync::Arc;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Resuming {
    /// Governance has heard once it acknowledges this many of our entries. No header from before can show that, however
    /// it is dated.
    Told { entries: u64 },
    /// It has, and its own stream had this many entries then.
    Heard { entries: u64 },
}

impl Execution<'_> {
    /// Before the first entry. Clocks that go back may hide a standstill, so that counts as one. Governance needs no such
    /// rule: while it stands still, it orders no change of keys.
    ///
    /// A rescue counts too, however short, since other rescues do not wait for a shard that has halted. They do once
    /// governance has its new committee's confirmation, so that must be in the stream already.
    pub(crate) fn notice_standstill(&mut self, parent: Time, was_rescued: bool) {
        let has_stood_still = was_rescued || self.time < parent || self.time.is_long_after(parent);
        if has_stood_still && self.chain.shard() != ShardId::GOVERNANCE {
            self.confirm(Confirmation::Resumed);
            let entries = self.state.streams.counts(ShardId::GOVERNANCE).sent;
            Arc::make_mut(&mut self.state.duties).resuming = Some(Resuming::Told { entries });
        }
    }

    /// After a slice has been applied.
    pub(crate) fn resume_after(&mut self, slice: &Slice) {
        let needed = match self.state.duties.resuming.filter(|_| slice.sender() == ShardId::GOVERNANCE) {
            Some(Resuming::Told { entries }) if slice.link.counts.received >= entries => slice.link.counts.sent,
            Some(Resuming::Heard { entries }) => entries,
            _ => return,
        };
        let is_behind = self.state.streams.counts(ShardId::GOVERNANCE).received < needed;
        Arc::make_mut(&mut self.state.duties).resuming = is_behind.then_some(Resuming::Heard { entries: needed });
    }

    pub(crate) fn waits_for_governance_to_vouch_for(&self, peer: ShardId) -> bool {
        let is_in_doubt = self.state.duties.resuming.is_some() || self.is_changing_a_key(peer);
        is_in_doubt && peer != ShardId::GOVERNANCE || self.state.directory.is_halted(peer)
    }

    /// Whether the committee that we know still has a key that we have set aside. No count of its attestations is proof then:
    /// two who lie, two who have missed the change and one who has forgotten it are five.
    fn is_changing_a_key(&self, peer: ShardId) -> bool {
        let (swap, known) = (self.state.duties.set_aside.get(&peer), self.state.streams.peer(peer));
        swap.zip(known).is_some_and(|(swap, known)| known.committee.seat_of(&swap.leaving).is_some())
    }
}

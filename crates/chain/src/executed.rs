//! A block with the state after it.

use crate::memory::BlockResults;
use crate::state::State;
use crate::streams::Sent;
use crate::{Acknowledged, Rejoined};
use protocol::merkle::Proof;
use protocol::{
    Block, BlockId, Committee, Height, Rules, Seat, Settlement, ShardId, StateRoots, StreamCounts, Time, TransferId,
    codec,
};
use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

#[derive(Clone)]
pub struct Executed {
    pub(crate) id: BlockId,
    pub(crate) time: Time,
    pub(crate) block: Option<Arc<Block>>,
    pub(crate) block_bytes: usize,
    /// Of its block and all before it, back to the genesis or snapshot that this process began with.
    pub(crate) log_bytes: usize,
    /// None for the genesis.
    pub(crate) minutes: Option<Arc<BlockResults>>,
    pub(crate) state: State,
    /// None if it was skimmed, and is not the tip.
    pub(crate) roots: Option<StateRoots>,
    /// What it appended to the streams.
    pub(crate) sent: Sent,
    /// N3: what it did to the accounts.
    pub(crate) edits: Arc<ledger::Edits>,
    /// It and those of its ancestors that were not final when it was executed, oldest first.
    pub(crate) branch: Vec<Arc<Trace>>,
}

/// Only ever looked up, so no result depends on its order.
pub(crate) type TransferIds = HashSet<TransferId, foldhash::fast::RandomState>;

/// What a block's descendants must know of it for as long as it is not in the final memory (M3).
pub(crate) struct Trace {
    pub minutes: Arc<BlockResults>,
    pub transfers: TransferIds,
}

impl Trace {
    pub fn height(&self) -> Height {
        self.minutes.header.height
    }
}

impl Executed {
    pub(crate) fn with_block(self, block: Arc<Block>) -> Self {
        let block_bytes = codec::encoded_len(&block);
        Self { block_bytes, log_bytes: self.log_bytes + block_bytes, block: Some(block), ..self }
    }

    /// The encoded size of its block.
    pub fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    /// The encoded size of the blocks after `ancestor`, up to and including this one.
    pub fn bytes_since(&self, ancestor: &Self) -> usize {
        self.log_bytes - ancestor.log_bytes
    }

    pub fn id(&self) -> BlockId {
        self.id
    }

    /// None for the genesis, and for the tip of a restored snapshot.
    pub fn block(&self) -> Option<&Arc<Block>> {
        self.block.as_ref()
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// D1: whether its children refuse new transfers.
    pub fn is_suspended(&self) -> bool {
        self.state.extension.is_suspended
    }

    /// V4: those of the access keys, after it.
    pub fn roles(&self) -> &protocol::RoleTable {
        &self.state.extension.roles
    }

    /// R8: those that governance has named in place of the genesis's. Under rules 4 it names none.
    pub fn later_operators(&self) -> Option<&protocol::Operators> {
        self.state.extension.operators.as_ref()
    }

    /// U4: those in force after it. Only they make a request valid in its children.
    pub fn rules(&self) -> Rules {
        self.state.extension.rules()
    }

    /// M3: the block's time, without the jumps that are still on probation.
    pub fn steady_time(&self) -> Time {
        self.state.horizon.clock.time()
    }

    /// G2: whether a move waits for its child, even if that is empty.
    pub fn has_batch_due(&self) -> bool {
        self.state.has_batch_due()
    }

    pub fn ends_epoch(&self) -> bool {
        self.minutes.as_ref().is_some_and(|minutes| minutes.header.successor.is_some())
    }

    /// Whether other keys sign its children than signed it.
    pub(crate) fn changes_keys(&self) -> bool {
        let is_replaced = |minutes: &Arc<BlockResults>| minutes.header.signers != self.state.committee.signers();
        self.ends_epoch() && self.minutes.as_ref().is_some_and(is_replaced)
    }

    /// In the order of the block's records.
    pub fn settlements(&self) -> impl Iterator<Item = &Settlement> {
        self.minutes.iter().flat_map(|minutes| minutes.settlements())
    }

    /// Those settlements and their further legs, each with its path to the header. The block need not be final.
    pub fn prove(&self, records: &[u32]) -> Vec<(Settlement, Proof)> {
        self.minutes.as_ref().map_or(Vec::new(), |minutes| minutes.prove(&minutes.with_legs(records)))
    }

    pub fn counts(&self, peer: ShardId) -> StreamCounts {
        self.state.streams.counts(peer)
    }

    pub fn acknowledged(&self, peer: ShardId) -> Acknowledged {
        self.state.streams.peer(peer).map(|peer| peer.acknowledged).unwrap_or_default()
    }

    /// With every peer, by slot.
    pub fn all_counts(&self) -> Vec<StreamCounts> {
        self.state.streams.table()
    }

    /// X5: the latest that is known.
    pub fn peer_committee(&self, peer: ShardId) -> Option<&Committee> {
        if peer == self.state.committee.shard() {
            return Some(&self.state.committee);
        }
        self.state.streams.peer(peer).map(|peer| &**peer.committee)
    }

    pub fn last_rejoin(&self, seat: Seat) -> Option<&Rejoined> {
        self.state.rejoins.last(seat)
    }

    /// Whether this block has run that transfer, or one before it that was not final when this one was executed.
    pub fn branch_has(&self, id: &TransferId) -> bool {
        self.branch.iter().any(|trace| trace.transfers.contains(id))
    }

    /// The blocks from the child of the final `tip` up to this one. None unless it is the tip or descends from it.
    pub(crate) fn branch_above(&self, tip: BlockId) -> Option<&[Arc<Trace>]> {
        let above = &self.branch[self.branch.partition_point(|trace| trace.height() <= tip.height)..];
        let root = above.first().map_or(self.id, |first| first.minutes.header.parent_id());
        (root == tip).then_some(above)
    }
}

impl fmt::Debug for Executed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Executed({:?} at height {})", self.id.hash, self.id.height)
    }
}

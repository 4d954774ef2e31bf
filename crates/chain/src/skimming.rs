//! L4: going through blocks that an honest validator has voted for. It has checked their proofs and roots, so the state
//! is hashed only where one becomes the tip, or gets a child that is executed in full. That root covers all before it.

use crate::execution::{Execution, transfers};
use crate::memory::BlockResults;
use crate::places::Places;
use crate::vetting::Checked;
use crate::{BadBlock, Chain, Executed};
use protocol::{
    AlreadyChecked, Block, Domain, Entry, Hash, Header, ShardId, StateRoots, StreamEntry, Transfer, TransferId,
};
use std::cmp::Reverse;
use std::sync::Arc;

/// A block with the hashes that skimming needs and that no state bears on, so any thread can make one.
pub struct Skimmable {
    block: Arc<Block>,
    ids: Vec<Hash>,
    places: Places,
}

impl Skimmable {
    pub fn new(block: Arc<Block>) -> Self {
        let entries = &block.body.entries;
        Self { ids: Hash::of_each(Domain::Transfer, transfers(entries)), places: Places::of(entries), block }
    }
}

impl Chain {
    /// As [`Chain::execute`], for a block whose header and body the caller has traced to an honest vote.
    pub fn skim(&self, parent: &Executed, block: Arc<Block>) -> Result<Executed, BadBlock> {
        self.skim_prepared(parent, Skimmable::new(block))
    }

    pub fn skim_prepared(&self, parent: &Executed, prepared: Skimmable) -> Result<Executed, BadBlock> {
        let Skimmable { block, ids, places } = prepared;
        if !only_moves_money(&block) || !parent.state.extension.departures.is_empty() {
            return self.execute(parent, block, &AlreadyChecked);
        }
        let Block { header, body } = &*block;
        let mut execution = Execution::begin(self, parent, header.time)?;
        let mut ids = ids.into_iter().map(|hash| TransferId(hash.0));
        let trusted = body.entries.iter().map(|entry| taken_on_trust(entry, || ids.next().expect("each has one")));
        execution.take_all(&body.entries, places, trusted.collect())?;
        execution.close();
        execution.state.machine.ledger_mut().apply_changes();
        let minutes =
            BlockResults::new(std::mem::take(&mut execution.records), |records| Header { records, ..header.clone() });
        if minutes.header != *header {
            return Err(BadBlock::Header("records"));
        }
        Ok(execution.into_executed(minutes, None).with_block(block))
    }

    /// Does the hashing that skimming has left.
    pub(crate) fn seal_tip(&mut self) {
        assert!(seal(&mut self.tip), "block {} is final, but our state after it is another", self.tip.id.height);
    }

    /// R2: does the same for the tip and every block above it, and says whether their headers agree. If not, the chain is
    /// worthless.
    pub fn seal_held(&mut self) -> bool {
        let mut held = Vec::from_iter(self.above.values_mut().chain([&mut self.tip]));
        // The newest owns the tree, and can hash it in place.
        held.sort_by_key(|executed| Reverse(executed.id.height));
        held.into_iter().all(|it| it.block().is_none_or(|block| block.body.hash() == block.header.body) && seal(it))
    }

    pub(crate) fn roots(&self) -> StateRoots {
        self.tip.roots.clone().expect("the tip is sealed")
    }
}

/// Says whether its state is the one that its header names.
fn seal(executed: &mut Arc<Executed>) -> bool {
    let (None, Some(minutes)) = (&executed.roots, executed.minutes.clone()) else { return true };
    let (Executed { state, roots, .. }, header) = (Arc::make_mut(executed), &minutes.header);
    roots.insert(state.seal()).hash() == header.state && state.streams.links_root() == header.links
}

fn only_moves_money(Block { header, body }: &Block) -> bool {
    let is_payment = |entry: &Entry| match entry {
        Entry::Transfer(_) | Entry::Operation(_) => true,
        Entry::Slice(slice) => {
            slice.successions.is_empty() && slice.entries.iter().all(|entry| matches!(entry, StreamEntry::Credit(_)))
        }
        _ => false,
    };
    header.shard != ShardId::GOVERNANCE && header.successor.is_none() && body.entries.iter().all(is_payment)
}

fn taken_on_trust(entry: &Entry, id: impl FnOnce() -> TransferId) -> Checked<'_, &Transfer> {
    match entry {
        Entry::Transfer(signed) => Checked::Transfer(id(), &signed.transfer, &signed.signature),
        Entry::Operation(signed) => Checked::Operation(signed.operation.id(), signed),
        Entry::Slice(slice) => Checked::Slice(slice),
        _ => unreachable!("a block that is skimmed only moves money"),
    }
}

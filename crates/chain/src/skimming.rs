//! L4: going through blocks that an honest validator has voted for. It has checked their proofs and roots, so the state
//! is hashed only where one becomes the tip, or gets a child that is executed in full. That root covers all before it.

use crate::execution::{Checked, Execution};
use crate::memory::BlockResults;
use crate::{BadBlock, Chain, Executed};
use protocol::{AlreadyChecked, Block, Entry, Header, ShardId, StateRoots, StreamEntry, Transfer};
use std::sync::Arc;

impl Chain {
    /// As [`Chain::execute`], for a block whose header and body the caller has traced to an honest vote.
    pub fn skim(&self, parent: &Executed, block: Arc<Block>) -> Result<Executed, BadBlock> {
        if !only_moves_money(&block) {
            return self.execute(parent, block, &AlreadyChecked);
        }
        let Block { header, body } = &*block;
        let mut execution = Execution::begin(self, parent, header.time)?;
        execution.take_all(&body.entries, body.entries.iter().map(taken_on_trust).collect())?;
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
        if let (None, Some(minutes)) = (&self.tip.roots, &self.tip.minutes) {
            let (mut tip, header) = (Executed::clone(&self.tip), &minutes.header);
            let roots = tip.state.seal();
            let is_certified = roots.hash() == header.state && tip.state.streams.links_root() == header.links;
            assert!(is_certified, "block {} is final, but our state after it is another", header.height);
            tip.roots = Some(roots);
            self.tip = Arc::new(tip);
        }
    }

    pub(crate) fn roots(&self) -> StateRoots {
        self.tip.roots.clone().expect("the tip is sealed")
    }
}

fn only_moves_money(Block { header, body }: &Block) -> bool {
    let is_payment = |entry: &Entry| match entry {
        Entry::Transfer(_) | Entry::Operation(_) => true,
        Entry::Slice(slice) => {
            slice.sender() != ShardId::GOVERNANCE
                && slice.successions.is_empty()
                && slice.entries.iter().all(|entry| matches!(entry, StreamEntry::Credit(_)))
        }
        _ => false,
    };
    header.shard != ShardId::GOVERNANCE && header.successor.is_none() && body.entries.iter().all(is_payment)
}

fn taken_on_trust(entry: &Entry) -> Checked<'_, &Transfer> {
    match entry {
        Entry::Transfer(signed) => Checked::Transfer(signed.transfer.id(), &signed.transfer, &signed.signature),
        Entry::Operation(signed) => Checked::Operation(signed.operation.id(), signed),
        Entry::Slice(slice) => Checked::Slice(slice),
        _ => unreachable!("a block that is skimmed only moves money"),
    }
}

//! What every story must end with.

use super::{Block, Shard};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{BlockId, Hash, Height};
use std::collections::BTreeSet;

impl Shard {
    /// Promises 1 and 2. All blocks that are final somewhere, or whose final certificate the liars could put together
    /// for a client, lie on one chain.
    pub fn assert_one_history(&self) {
        let statements: BTreeSet<_> = self.ballots.iter().map(|(_, ballot)| ballot.statement).collect();
        let certified = statements.into_iter().filter(|&it| self.assemble(it).is_final()).map(|it| it.block);
        let finals: BTreeSet<_> =
            certified.chain(self.running().map(|seat| self.validator(seat).chain().tip().id())).collect();
        let highest = *finals.last().expect("each validator has a tip");
        for block in finals {
            assert_eq!(self.ancestor(highest, block.height), block.hash, "two final blocks at height {}", block.height);
        }
    }

    /// Checked for every ballot of every story.
    pub(super) fn assert_agrees_with_own_log(&self, seat: usize, message: &PeerMessage) {
        if let PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot)) = message {
            let BlockId { height, hash } = ballot.statement.block;
            let is_rival = self.validator(seat).chain().final_hash(height).is_some_and(|ours| ours != hash);
            assert!(!is_rival, "seat {seat} signs {:?} against its own final log", ballot.statement);
        }
    }

    fn ancestor(&self, mut block: BlockId, height: Height) -> Hash {
        while block.height > height {
            block = self.headers[&block.hash].parent_id();
        }
        block.hash
    }

    /// Whether every honest validator has it in its final log.
    pub fn is_final(&self, block: &Block) -> bool {
        let BlockId { height, hash } = block.id();
        self.running().all(|seat| self.validator(seat).chain().final_hash(height) == Some(hash))
    }
}

//! D4: the blocks that a backup's validator had voted for, and did not yet know to be final. Clients may have receipts of them.

use chain::Chain;
use consensus::VotingState;
use protocol::{Block, BlockId, Entry, Epoch, Hash, Height, PublicKey, View, Zip215};
use std::sync::Arc;

#[derive(Clone, Debug, Default)]
pub struct Votes {
    /// Of its lock, as S2 ranks them.
    pub lock: (Epoch, View, Height),
    /// From the child of its final block on. Each passes S1's checks.
    pub blocks: Vec<Voted>,
    pub validator: Option<PublicKey>,
    pub has_seat: bool,
    /// It has lost its disk or the end of its log, and nothing says how far that went.
    pub lacks_end: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Voted {
    pub id: BlockId,
    /// The root of all blocks before it.
    pub history: Hash,
    pub has_transactions: bool,
}

impl Votes {
    pub(crate) fn of(voting: &VotingState, chain: &Chain, find: impl Fn(BlockId) -> Option<Arc<Block>>) -> Self {
        let committee = chain.committee();
        let lock = voting.lock().and_then(|it| it.clone().verify(committee, &Zip215).ok());
        let (view, height) = lock.map(|it| (it.statement.view, it.block().height)).unwrap_or_default();
        let newest_first = Vec::from_iter(std::iter::successors(find(voting.head()), |it| find(it.header.parent_id())));
        let is_valid = |block: &Arc<Block>| {
            chain.get(&block.header.parent).is_some_and(|parent| chain.execute(parent, block.clone(), &Zip215).is_ok())
        };
        let voted = |block: Arc<Block>| Voted {
            id: block.header.id(),
            history: block.header.history,
            has_transactions: block
                .body
                .entries
                .iter()
                .any(|it| matches!(it, Entry::Transfer(_) | Entry::Operation(_))),
        };
        let blocks = newest_first.into_iter().rev().take_while(is_valid).map(voted).collect();
        Self { lock: (committee.epoch, view, height), blocks, ..Self::default() }
    }

    pub fn at(&self, height: Height) -> Option<Voted> {
        self.blocks.iter().copied().find(|it| it.id.height == height)
    }
}

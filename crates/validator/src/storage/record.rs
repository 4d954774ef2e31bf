//! What a validator writes to its log.

use super::budget::Expense;
use super::pieces::Piece;
use crate::LogRecord;
use borsh::{BorshDeserialize, BorshSerialize};
use consensus::VotingState;
use protocol::wire::Archived;
use protocol::{Block, Certificate, Height, Rules, Warrant, codec};
use std::sync::Arc;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Stored {
    /// R3: this disk was made together with its key.
    Born,
    /// Executed, and perhaps never final.
    Block(Arc<Block>),
    Final(Certificate),
    /// Every write ends with one, so only the newest matters.
    Voting(Box<VotingState>),
    /// Of the committee that signs the blocks after it: a new shard's first, or a rescue's.
    Warrant(Box<Warrant>),
    /// N3: final blocks from below the tip, which are kept for the archives and never executed.
    Backfilled(Box<Piece>),
    /// R6: this disk is lost, and an operator has vouched that a muster may clear it. The next voting state says so itself.
    Admitted,
    /// N3: the latest word of each archive, and the height of the tip at the time.
    Archived(Vec<Archived>, Height),
    /// N3: what a backfilled run has cost of the budget, and the height of the tip at the time.
    Spent(Expense, Height),
}

impl Stored {
    pub fn to_record(&self) -> LogRecord {
        let height = match self {
            Self::Block(block) => block.header.height,
            Self::Final(certificate) => certificate.block().height,
            Self::Warrant(warrant) => warrant.charter.start.map_or(Height(0), |start| start.height).next(),
            Self::Backfilled(piece) => piece.last().apart(),
            Self::Archived(_, tip) | Self::Spent(_, tip) => tip.next(),
            Self::Born | Self::Voting(_) | Self::Admitted => Height(0),
        };
        LogRecord { height, bytes: codec::encode(self), rules: Rules::OLDEST }
    }
}

/// R3: the only record of a disk that is made together with its key. Any other empty disk is a lost one.
pub fn first_record() -> LogRecord {
    Stored::Born.to_record()
}

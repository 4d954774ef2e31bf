//! N3: what is stored of a backfilled run: the blocks that were lacking, and its certificate.
//!
//! A liar may give one new block at a time. So pieces wait a moment, to share a write and a certificate.

use crate::storage::RUN_BYTES;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Block, Certificate, Height, Moment, codec};
use std::sync::Arc;
use std::time::Duration;

const MAX_WAIT: Duration = Duration::from_secs(1);

/// Consecutive blocks of a run, at least one. The rest, up to the certificate's block, is in the same write or an earlier one.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub blocks: Vec<Arc<Block>>,
    pub certificate: Certificate,
}

impl Piece {
    pub fn first(&self) -> Height {
        self.blocks.first().map_or(Height(0), |block| block.header.height)
    }

    pub fn last(&self) -> Height {
        self.blocks.last().map_or(Height(0), |block| block.header.height)
    }
}

#[derive(Default)]
pub struct Unwritten {
    pieces: Vec<Piece>,
    bytes: usize,
    due: Option<Moment>,
}

impl Unwritten {
    pub fn push(&mut self, mut piece: Piece, now: Moment) {
        self.bytes += codec::encoded_len(&piece.blocks);
        let is_in_its_run = |above: &mut Piece| {
            above.first() == piece.last().next() && above.last() <= piece.certificate.block().height
        };
        if let Some(above) = self.pieces.pop_if(is_in_its_run) {
            piece.blocks.extend(above.blocks);
        }
        self.pieces.push(piece);
        self.due = Some(self.deadline().min(if self.bytes < RUN_BYTES { now + MAX_WAIT } else { now }));
    }

    pub fn hurry(&mut self, now: Moment) {
        self.due = self.due.map(|_| now);
    }

    /// All or none, since one may hold the rest of another's run.
    pub fn take_due(&mut self, now: Moment) -> Vec<Piece> {
        if now >= self.deadline() { std::mem::take(self).pieces } else { Vec::new() }
    }

    /// Until none is left, nobody may be told that we hold the blocks above this height.
    pub fn has_above(&self, height: Height) -> bool {
        self.pieces.iter().any(|piece| piece.last() > height)
    }

    pub fn deadline(&self) -> Moment {
        self.due.unwrap_or(Moment::NEVER)
    }
}

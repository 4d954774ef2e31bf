//! N3: which final blocks the log holds. A snapshot that was fetched leaves a hole below it, and so does damage.

use crate::storage::pieces::Piece;
use crate::storage::record::Stored;
use protocol::wire::MAX_RUN_BLOCKS;
use protocol::{BlockId, Hash, Header, Height};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// It does not forget what the log drops, which no archive needs.
#[derive(Clone, Default)]
pub struct Holdings {
    /// The first and the last height of each stretch. No two touch.
    stretches: BTreeMap<Height, Height>,
    /// Those in the log, by the last height of each.
    pieces: BTreeMap<Height, Span>,
    /// The hashes of the last block of each hole, and of as many above it as a run can reach.
    edges: BTreeMap<Height, Hash>,
    /// While the log is replayed: the parents of the blocks that are not final yet.
    parents: BTreeMap<BlockId, BlockId>,
}

#[derive(Clone)]
struct Span {
    first: Height,
    /// The height of its certificate.
    certified: Height,
}

impl Holdings {
    pub fn replay(&mut self, stored: &Stored) {
        match stored {
            Stored::Block(block) => self.replay_block(&block.header),
            Stored::Final(certificate) => {
                let last = certificate.block();
                self.add_ancestors(last);
                self.parents.retain(|block, _| block.height > last.height);
            }
            Stored::Backfilled(piece) => {
                self.add_backfilled(piece);
                self.file(piece);
            }
            _ => {}
        }
    }

    pub fn replay_block(&mut self, header: &Header) {
        self.parents.insert(header.id(), header.parent_id());
    }

    fn add_ancestors(&mut self, last: BlockId) {
        self.add(&Vec::from_iter(std::iter::successors(Some(last), |block| self.parents.get(block).copied())));
    }

    /// Until a [survey](super::survey) has shown which of them it holds.
    pub fn presume_up_to(&mut self, top: Height) {
        self.join(Height(1), top);
    }

    /// With what the survey has found.
    pub fn replace_up_to(&mut self, top: Height, mut found: Self) {
        // The start may have read the certificate of the last unread blocks.
        let below =
            |first: &Height| found.edges.range(..first).next_back().map(|(&height, &hash)| BlockId { height, hash });
        Vec::from_iter(found.stretches.keys().filter_map(below)).into_iter().for_each(|it| found.add_ancestors(it));
        for (&first, &last) in self.stretches.iter().filter(|&(_, &last)| last > top) {
            found.join(first.max(top.next()), last);
        }
        found.pieces.append(&mut self.pieces);
        found.edges.append(&mut self.edges);
        *self = found;
    }

    /// Returns the stretch of which they are now a part.
    fn join(&mut self, mut first: Height, mut last: Height) -> (Height, Height) {
        while let Some((&from, &until)) = self.stretches.range(..=last.next()).next_back()
            && until.next() >= first
        {
            (first, last) = (first.min(from), last.max(until));
            self.stretches.remove(&from);
        }
        self.stretches.insert(first, last);
        (first, last)
    }

    /// Takes consecutive blocks, newest first, and after them the parent of the oldest.
    pub fn add(&mut self, ancestry: &[BlockId]) {
        let [newest, .., parent] = ancestry else { return };
        let (first, last) = self.join(parent.height.next(), newest.height);
        let reach = Height(first.0 + MAX_RUN_BLOCKS as u64);
        self.edges.extend(ancestry.iter().map(|block| (block.height, block.hash)));
        if reach <= last {
            self.edges.extract_if(reach..=last, |_, _| true).for_each(drop);
        }
    }

    /// The hash of a final block at the upper edge of a hole.
    pub fn hash_at(&self, height: Height) -> Option<Hash> {
        self.edges.get(&height).copied()
    }

    /// The last height of each hole among these heights, from the top down.
    pub fn hole_tops(&self, among: &RangeInclusive<Height>) -> impl Iterator<Item = Height> {
        let (start, end) = (*among.start(), *among.end());
        let below_stretches = self.stretches.range(..=end).rev().map(|(first, _)| Height(first.0.saturating_sub(1)));
        let tops = (self.next_missing(end) == end).then_some(end).into_iter().chain(below_stretches);
        tops.take_while(move |&top| top >= start)
    }

    pub fn add_backfilled(&mut self, piece: &Piece) {
        let parents = piece.blocks.iter().rev().map(|block| block.header.parent_id());
        self.add(&Vec::from_iter(piece.blocks.last().map(|newest| newest.header.id()).into_iter().chain(parents)));
    }

    /// It is being written, so a read will find it.
    pub fn file(&mut self, piece: &Piece) {
        self.pieces.insert(piece.last(), Span { first: piece.first(), certified: piece.certificate.block().height });
    }

    pub fn has(&self, height: Height) -> bool {
        self.next_missing(height) > height
    }

    /// Whether a start could execute these blocks. It executes none that was backfilled.
    pub fn can_replay(&self, blocks: &RangeInclusive<Height>) -> bool {
        let next_piece = self.pieces.range(blocks.start()..).next();
        self.next_missing(*blocks.start()) > *blocks.end() && next_piece.is_none_or(|(_, it)| it.first > *blocks.end())
    }

    /// The first height from this one on that is not held.
    pub fn next_missing(&self, from: Height) -> Height {
        self.stretches.range(..=from).next_back().map_or(from, |(_, last)| last.next().max(from))
    }

    /// The first height from this one on that is held.
    pub fn next_held(&self, from: Height) -> Height {
        let later = || self.stretches.range(from..).next().map_or(Height(u64::MAX), |(&first, _)| first);
        if self.has(from) { from } else { later() }
    }

    /// Where a read of the log finds the block of this height.
    pub fn filed_under(&self, height: Height) -> Height {
        self.piece_with(height).map_or(height, Height::apart)
    }

    /// If this block was backfilled: the start of the lowest piece above `released` whose run reaches it.
    pub fn start_of_run_with(&self, top: Height, released: Height) -> Option<Height> {
        let lowest = Height(top.0.saturating_sub(MAX_RUN_BLOCKS as u64));
        let near = self.pieces.range(lowest..=self.piece_with(top)?).filter(|&(&last, _)| last > released);
        let leads_there = |span: &&Span| span.certified >= top && self.next_missing(span.first) > top;
        near.map(|(_, span)| span).find(leads_there).map(|span| span.first)
    }

    /// The last height of the piece that has this block.
    fn piece_with(&self, height: Height) -> Option<Height> {
        let (&last, span) = self.pieces.range(height..).next()?;
        (span.first <= height).then_some(last)
    }
}

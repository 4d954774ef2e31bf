//! Final blocks for those who ask: the latest from memory, and older ones from the log on disk.

use crate::storage::RUN_BYTES;
use crate::storage::pieces::Piece;
use crate::storage::record::Stored;
use protocol::wire::{FinalRun, MAX_RUN_BLOCKS};
use protocol::{Block, BlockId, Certificate, Height, codec};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const MIN_RECENT_BLOCKS: usize = 16;
/// L4: a validator fetches one run in a round trip, and an archive four a second. To gain on the shard, it must get blocks of a much longer span.
const SPAN_OF_A_RUN: Duration = Duration::from_millis(500);
const LONGEST_CUT_BYTES: usize = 8 * RUN_BYTES;

#[derive(Default)]
pub struct Recent {
    most_bytes: usize,
    blocks: VecDeque<Kept>,
    bytes: usize,
}

struct Kept {
    block: Arc<Block>,
    bytes: usize,
    certificate: Option<Certificate>,
}

impl Recent {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, ..Self::default() }
    }

    pub fn push(&mut self, block: Arc<Block>, block_bytes: usize, certificate: Option<Certificate>) {
        if self.blocks.back().is_some_and(|last| last.block.header.height.next() != block.header.height) {
            *self = Self::new(self.most_bytes);
        }
        let bytes = block_bytes + certificate.as_ref().map_or(0, codec::encoded_len);
        self.blocks.push_back(Kept { block, bytes, certificate });
        self.bytes += bytes;
    }

    /// Drops the oldest, but none that the log could not serve yet.
    pub fn trim(&mut self, on_disk: Height) {
        while self.bytes > self.most_bytes
            && self.blocks.len() > MIN_RECENT_BLOCKS
            && self.blocks[0].block.header.height <= on_disk
        {
            self.bytes -= self.blocks.pop_front().expect("there are several").bytes;
        }
    }

    fn index_of(&self, height: Height) -> Option<usize> {
        let index = usize::try_from(height.0.checked_sub(self.blocks.front()?.block.header.height.0)?).ok()?;
        (index < self.blocks.len()).then_some(index)
    }

    /// A final block and its ancestors, newest first.
    pub fn down_from(&self, tip: BlockId) -> impl Iterator<Item = &Arc<Block>> {
        let found = self.index_of(tip.height).filter(|&index| self.blocks[index].block.header.id() == tip);
        self.blocks.range(..found.map_or(0, |index| index + 1)).rev().map(|kept| &kept.block)
    }

    /// How long a run must be for its asker to catch up, at the rate of these blocks.
    pub fn run_bytes_to_catch_up(&self) -> usize {
        let Some((oldest, newest)) = self.blocks.front().zip(self.blocks.back()) else { return RUN_BYTES };
        let span = newest.block.header.time.since(oldest.block.header.time);
        let bytes = (self.bytes - oldest.bytes) as f64 * SPAN_OF_A_RUN.div_duration_f64(span);
        (bytes as usize).clamp(RUN_BYTES, LONGEST_CUT_BYTES)
    }

    pub fn run(&self, from: Height, run_bytes: usize) -> Option<FinalRun> {
        let kept = self.blocks.range(self.index_of(from)?..);
        cut_run(kept.map(|kept| (&kept.block, kept.bytes, kept.certificate.as_ref())), run_bytes)
    }
}

/// The first run of these consecutive final blocks, each with its size and any certificate of its own. The receiver
/// logs only the run's last certificate, so a run passes over one only while it is short. Otherwise the gaps between
/// certificates would widen from each log to the next, until a run no longer fitted a frame.
fn cut_run<'a>(
    blocks: impl Iterator<Item = (&'a Arc<Block>, usize, Option<&'a Certificate>)>,
    run_bytes: usize,
) -> Option<FinalRun> {
    let (mut run, mut bytes, mut end) = (Vec::new(), 0, None);
    for (block, size, certificate) in blocks {
        bytes += size;
        if end.is_some() && (bytes > run_bytes || run.len() >= MAX_RUN_BLOCKS) {
            break;
        }
        run.push(block.clone());
        end = certificate.map(|certificate| (run.len(), certificate)).or(end);
        if certificate.is_some() && block.header.successor.is_some() {
            break;
        }
    }
    let (length, certificate) = end?;
    run.truncate(length);
    Some(FinalRun { blocks: run, certificate: certificate.clone() })
}

/// N3: a run that is put together from the log. A backfilled piece may end below its certificate, and the blocks
/// between are then in later pieces, or among those that we executed.
pub struct Splice {
    /// The height to read next.
    pub next: Height,
    blocks: Vec<Arc<Block>>,
    /// Of each part. The run ends at the first, so it is no longer than the one that we were given.
    certificates: Vec<Certificate>,
}

impl Splice {
    pub fn new(from: Height) -> Self {
        Self { next: from, blocks: Vec::new(), certificates: Vec::new() }
    }

    pub fn add_run(&mut self, FinalRun { blocks, certificate }: FinalRun) {
        self.add(Piece { blocks, certificate });
    }

    pub fn add_pieces(&mut self, records: &[Vec<u8>]) {
        for record in records {
            if let Ok(Stored::Backfilled(piece)) = codec::decode(record) {
                self.add(*piece);
            }
        }
    }

    fn add(&mut self, Piece { mut blocks, certificate }: Piece) {
        blocks.retain(|block| block.header.height >= self.next);
        if !self.is_whole() && blocks.first().is_some_and(|first| first.header.height == self.next) {
            self.next.0 += blocks.len() as u64;
            self.blocks.extend(blocks);
            self.certificates.push(certificate);
        }
    }

    pub fn is_whole(&self) -> bool {
        self.certificates.first().is_some_and(|first| first.block().height < self.next)
    }

    /// If the rest is lost, it ends at the last certificate before that.
    pub fn finish(mut self) -> Option<FinalRun> {
        let end = self.certificates.first()?.block().height.next().min(self.next);
        let reached = self.certificates.into_iter().filter(|certificate| certificate.block().height < end);
        let certificate = reached.max_by_key(|certificate| certificate.block().height)?;
        self.blocks.retain(|block| block.header.height <= certificate.block().height);
        Some(FinalRun { blocks: self.blocks, certificate })
    }
}

/// Why some records of the log make up no run.
pub enum NoRun {
    /// They end before the first final certificate.
    EndsTooSoon,
    /// They lack a block that their first final certificate covers.
    Gone,
}

/// The first run from `from` on, in the log's records of that height and above.
pub fn run_in_records(records: &[Vec<u8>], from: Height, run_bytes: usize) -> Result<FinalRun, NoRun> {
    let (mut blocks, mut certificates) = (BTreeMap::new(), Vec::new());
    for stored in records.iter().filter_map(|bytes| codec::decode(bytes).ok()) {
        match stored {
            Stored::Block(block) => drop(blocks.insert(block.header.id(), block)),
            Stored::Final(certificate) => certificates.push(certificate),
            Stored::Born | Stored::Voting(_) | Stored::Warrant(_) | Stored::Admitted => {}
            Stored::Backfilled(_) | Stored::Archived(..) | Stored::Spent(..) => {}
        }
    }
    let (mut final_blocks, mut next) = (Vec::new(), from);
    for certificate in &certificates {
        let ancestry =
            std::iter::successors(blocks.get(&certificate.block()), |block| blocks.get(&block.header.parent_id()));
        let newest_first: Vec<_> = ancestry.take_while(|block| block.header.height >= next).collect();
        if newest_first.last().is_some_and(|lowest| lowest.header.height == next) {
            next = certificate.block().height.next();
            let sized = |(at, block)| (block, codec::encoded_len(block), (at == 0).then_some(certificate));
            final_blocks.extend(newest_first.into_iter().enumerate().rev().map(sized));
        }
    }
    cut_run(final_blocks.into_iter(), run_bytes).ok_or(if certificates.is_empty() {
        NoRun::EndsTooSoon
    } else {
        NoRun::Gone
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::holdings::Holdings;
    use protocol::{Header, fixtures};

    fn piece(first: u64, last: u64, certified: u64) -> Piece {
        let blank: Block = borsh::BorshDeserialize::deserialize(&mut &[0; 1000][..]).unwrap();
        let header = |height| Header { height: Height(height), ..blank.header.clone() };
        let blocks = (first..=last).map(|height| Arc::new(Block { header: header(height), ..blank.clone() }));
        Piece { blocks: blocks.collect(), certificate: fixtures::finalize(&header(certified)).certificate }
    }

    #[test]
    fn a_run_whose_rest_is_lost_ends_at_the_last_certificate_before_that() {
        let spliced = |pieces: &[Piece]| {
            let mut splice = Splice::new(Height(2));
            pieces.iter().for_each(|piece| splice.add(piece.clone()));
            splice.finish().map(|run| (run.blocks.len(), run.certificate.block().height.0))
        };
        assert_eq!(spliced(&[piece(1, 3, 8), piece(4, 4, 5), piece(5, 6, 9), piece(7, 9, 9)]), Some((7, 8)));
        assert_eq!(spliced(&[piece(1, 3, 8), piece(4, 4, 5), piece(5, 6, 9), piece(8, 9, 9)]), Some((4, 5)));
        assert_eq!(spliced(&[piece(1, 3, 8), piece(5, 9, 9)]), None);
    }

    #[test]
    fn a_run_for_a_backfill_begins_neither_below_a_hole_nor_where_the_log_may_be_pruned() {
        let mut holdings = Holdings::default();
        for piece in [piece(1, 1, 9), piece(3, 4, 9), piece(5, 6, 9), piece(7, 9, 9)] {
            holdings.replay(&Stored::Backfilled(Box::new(piece)));
        }
        assert_eq!(holdings.start_of_run_with(Height(8), Height(0)), Some(Height(3)));
        assert_eq!(holdings.start_of_run_with(Height(8), Height(4)), Some(Height(5)));
    }
}

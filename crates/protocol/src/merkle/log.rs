//! A log that can prove any run of the leaves that it has not forgotten.

use super::{Frontier, Proof, subtree};
use crate::{Hash, prefetch};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;

#[derive(Clone, Debug, Default)]
pub struct Log {
    forgotten: Frontier,
    len: u64,
    /// Each leaf that is kept, and after it the perfect subtrees that end with it. So appending writes in one place.
    nodes: VecDeque<Hash>,
}

impl Log {
    /// A log that has forgotten everything so far.
    pub fn from_frontier(frontier: &Frontier) -> Self {
        Self { forgotten: frontier.clone(), len: frontier.len, nodes: VecDeque::new() }
    }

    /// The positions that it can still prove.
    pub fn kept(&self) -> Range<u64> {
        self.forgotten.len..self.len
    }

    pub fn leaf(&self, position: u64) -> Option<Hash> {
        self.kept().contains(&position).then(|| self.perfect(0, position))
    }

    pub fn push(&mut self, leaf: Hash) {
        let mut node = leaf;
        self.nodes.push_back(node);
        for level in 0..self.len.trailing_ones() {
            node = Hash::node(&self.perfect(level, (self.len >> level) - 1), &node);
            self.nodes.push_back(node);
        }
        self.len += 1;
    }

    /// The same without hashing. It takes the leaf, and the subtrees that end with it, off the front of `nodes`.
    pub fn push_known(&mut self, nodes: &mut &[Hash]) {
        self.nodes.extend(nodes.split_off(..=self.len.trailing_ones() as usize).expect("they are of this log"));
        self.len += 1;
    }

    /// Before a push.
    pub fn prefetch(&self) {
        self.nodes.back().into_iter().for_each(prefetch::value);
    }

    pub fn root(&self) -> Hash {
        if self.len == 0 {
            return Hash::ZERO;
        }
        let Ok(root) = subtree(0..self.len, &mut |level, index| Ok::<_, Infallible>(self.perfect(level, index)));
        root
    }

    /// Proves `run` in the log as it was when it had `len` leaves. Panics unless all of that is kept.
    pub fn prove(&self, run: Range<u64>, len: u64) -> Proof {
        assert!(self.forgotten.len <= run.start && run.start <= run.end && run.end <= len && len <= self.len);
        let Ok(proof) = Proof::assemble(run, len, |level, index| Ok::<_, Infallible>(self.perfect(level, index)));
        proof
    }

    /// What came before the first leaf that is kept.
    pub fn forgotten(&self) -> Frontier {
        self.forgotten.clone()
    }

    pub fn forget_before(&mut self, position: u64) {
        let len = position.min(self.len);
        if len <= self.forgotten.len {
            return;
        }
        let levels = (0..=len.ilog2()).rev().filter(|level| len >> level & 1 == 1);
        let peaks = levels.map(|level| self.perfect(level, (len >> level) - 1)).collect();
        self.nodes.drain(..self.nodes_before(len));
        self.forgotten = Frontier { len, peaks };
        if self.nodes.capacity() > 256.max(4 * self.nodes.len()) {
            self.nodes.shrink_to(2 * self.nodes.len());
        }
    }

    /// The root of the `index`th subtree of `2^level` leaves. Panics unless it is kept.
    pub fn perfect(&self, level: u32, index: u64) -> Hash {
        let (last_leaf, whole_forgotten) = (((index + 1) << level) - 1, self.forgotten.len >> level);
        if last_leaf >= self.forgotten.len {
            return self.nodes[self.nodes_before(last_leaf) + level as usize];
        }
        assert!(
            index.is_multiple_of(2) && index + 1 == whole_forgotten,
            "only the peaks of what is forgotten are kept"
        );
        self.forgotten.peaks[index.count_ones() as usize]
    }

    /// Of those that are kept. Each leaf adds two nodes, but for one that is lacking above each peak.
    fn nodes_before(&self, leaf: u64) -> usize {
        2 * (leaf - self.forgotten.len) as usize + self.forgotten.peaks.len() - leaf.count_ones() as usize
    }
}

impl FromIterator<Hash> for Log {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut log = Self::default();
        leaves.into_iter().for_each(|leaf| log.push(leaf));
        log
    }
}

//! The least that it takes to go on appending to a log: its peaks, which are the roots of its perfect subtrees.

use crate::{Hash, Plan, Planned};
use borsh::{BorshDeserialize, BorshSerialize};
use std::cell::Cell;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Frontier {
    pub(super) len: u64,
    /// One for each bit of the length, largest first.
    pub(super) peaks: Vec<Hash>,
}

impl Frontier {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, leaf: Hash) {
        push(&mut self.peaks, &mut self.len, leaf, |_| ());
    }

    pub fn root(&self) -> Hash {
        self.peaks.iter().copied().rev().reduce(|right, left| Hash::node(&left, &right)).unwrap_or(Hash::ZERO)
    }
}

/// `peaks` ends with those of a log of `len`. `complete` is given the leaf, and then each subtree that ends with it.
fn push(peaks: &mut Vec<Hash>, len: &mut u64, leaf: Hash, mut complete: impl FnMut(Hash)) {
    let mut peak = leaf;
    complete(peak);
    for _ in 0..len.trailing_ones() {
        peak = Hash::node(&peaks.pop().expect("a peak for each bit of the length"), &peak);
        complete(peak);
    }
    peaks.push(peak);
    *len += 1;
}

impl BorshDeserialize for Frontier {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (len, peaks) = <(u64, Vec<Hash>)>::deserialize_reader(reader)?;
        if peaks.len() != len.count_ones() as usize || len > u64::MAX / 2 {
            return crate::codec::refuse("a frontier's peaks do not match its length");
        }
        Ok(Self { len, peaks })
    }
}

impl FromIterator<Hash> for Frontier {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut frontier = Self::default();
        leaves.into_iter().for_each(|leaf| frontier.push(leaf));
        frontier
    }
}

/// Those of many logs, in one array. A block appends to most of a shard's streams, and with cold caches it is quicker to
/// copy them all than to find each.
#[derive(Clone, Default)]
pub struct Frontiers {
    lens: Vec<u64>,
    peaks: Vec<Hash>,
}

impl Frontiers {
    pub fn push(&mut self, log: &Frontier) {
        self.lens.push(log.len);
        self.peaks.extend(&log.peaks);
    }

    /// `leaves` are in order of their logs' indices. It also returns their nodes, for [`Log::push_known`](super::Log).
    pub fn with(&self, leaves: impl ExactSizeIterator<Item = (usize, Hash)>) -> (Self, Vec<Hash>) {
        let mut peaks = Vec::with_capacity(self.peaks.len() + leaves.len().min(self.lens.len()));
        let (mut lens, mut nodes) = (self.lens.clone(), Vec::with_capacity(3 * leaves.len()));
        let (mut leaves, mut copied, mut passed) = (leaves.peekable(), 0, 0);
        for (index, len) in lens.iter_mut().enumerate() {
            passed += len.count_ones() as usize;
            while let Some((_, leaf)) = leaves.next_if(|&(log, _)| log == index) {
                peaks.extend_from_slice(&self.peaks[std::mem::replace(&mut copied, passed)..passed]);
                push(&mut peaks, len, leaf, |node| nodes.push(node));
            }
        }
        assert!(leaves.next().is_none(), "the leaves are in order of their logs");
        peaks.extend_from_slice(&self.peaks[copied..]);
        (Self { lens, peaks }, nodes)
    }

    /// For each log, what plans its root. It changes nothing here.
    pub fn roots<'a>(
        &'a mut self,
    ) -> impl ExactSizeIterator<Item = impl FnOnce(&'a Cell<Hash>, &mut Plan<'a>) -> Planned<'a>> {
        let mut rest = Cell::from_mut(&mut self.peaks[..]).as_slice_of_cells();
        self.lens.iter().map(move |len| {
            let peaks = rest.split_off(..len.count_ones() as usize).expect("a peak for each bit of the length");
            move |into: &'a Cell<Hash>, plan: &mut Plan<'a>| {
                into.set(peaks.last().map_or(Hash::ZERO, Cell::get));
                let larger = peaks.iter().rev().skip(1).map(Planned::known);
                larger.fold(Planned::known(into), |right, left| plan.node(left, right, into))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Domain;
    use crate::merkle::Log;

    #[test]
    fn logs_that_share_an_array_have_the_roots_and_nodes_that_they_have_alone() {
        let (mut random, mut together) = (fastrand::Rng::with_seed(1), Frontiers::default());
        let (mut alone, mut told) = (vec![Log::default(); 9], vec![Log::default(); 9]);
        alone.iter().for_each(|log| together.push(&log.forgotten()));
        for count in (0..40).cycle().take(120) {
            let leaf = |_| (random.usize(1..8), Hash::of(Domain::Record, &random.u64(..)));
            let mut leaves = Vec::from_iter((0..count).map(leaf));
            leaves.sort_unstable();
            let nodes;
            (together, nodes) = together.with(leaves.iter().copied());
            let mut nodes = &nodes[..];
            for (log, leaf) in leaves {
                alone[log].push(leaf);
                told[log].push_known(&mut nodes);
            }
            assert!(nodes.is_empty());

            let (roots, mut plan) = (vec![Cell::new(Hash([1; 32])); alone.len()], Plan::default());
            together.roots().zip(&roots).for_each(|(root, into)| _ = root(into, &mut plan));
            plan.run();
            for ((alone, told), root) in alone.iter().zip(&told).zip(roots) {
                let (len, first) = (alone.kept().end, random.u64(..=alone.kept().end));
                assert_eq!((root.get(), told.prove(first..len, len)), (alone.root(), alone.prove(first..len, len)));
            }
        }
    }
}

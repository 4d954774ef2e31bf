//! Seven levels of the tree as arrays, so that finding a leaf follows no pointers.
//!
//! Nodes are numbered from 1 at the root, and the halves of node `n` are `2n` and `2n + 1`. The root's hash is kept by
//! whoever holds the tier. A subtree whose slots are all vacant hashes to [`Hash::ZERO`].

use protocol::{Hash, Plan, Planned, prefetch};
use std::cell::Cell;
use std::collections::VecDeque;

pub(crate) const LEVELS: usize = 7;
pub(crate) const SLOTS: usize = 1 << LEVELS;

#[derive(Clone)]
pub(crate) struct Tier<T> {
    /// A bit for each node whose hash is out of date. Those above it are too.
    unsealed: Bits,
    hashes: [Hash; 2 * SLOTS],
    slots: [Option<T>; SLOTS],
}

#[derive(Clone, Copy, Default)]
struct Bits([u64; 2 * SLOTS / 64]);

impl Bits {
    fn has(&self, node: usize) -> bool {
        self.0[node / 64] >> (node % 64) & 1 == 1
    }

    fn set(&mut self, node: usize) {
        self.0[node / 64] |= 1 << (node % 64);
    }

    fn descending(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let word = self.0.iter().rposition(|&bits| bits != 0)?;
            let bit = self.0[word].ilog2() as usize;
            self.0[word] ^= 1 << bit;
            Some(64 * word + bit)
        })
    }
}

impl<T> Default for Tier<T> {
    fn default() -> Self {
        Self { unsealed: Bits::default(), hashes: [Hash::ZERO; _], slots: std::array::from_fn(|_| None) }
    }
}

/// The node at `depth` below the root on the way to a slot.
fn node_above(slot: usize, depth: usize) -> usize {
    (SLOTS + slot) >> (LEVELS - depth)
}

impl<T> Tier<T> {
    pub fn get(&self, slot: usize) -> Option<&T> {
        self.slots[slot].as_ref()
    }

    /// Unseals the way to a slot. `lose` is given the depth and hash of each node below the root that was sealed.
    pub fn get_mut(&mut self, slot: usize, mut lose: impl FnMut(usize, &Hash)) -> &mut Option<T> {
        for depth in 1..=LEVELS {
            let node = node_above(slot, depth);
            if !self.unsealed.has(node) {
                self.unsealed.set(node);
                lose(depth, &self.hashes[node]);
            }
        }
        &mut self.slots[slot]
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.slots.iter().enumerate().filter_map(|(slot, held)| Some((slot, held.as_ref()?)))
    }

    /// The half that the way to a slot leaves aside at `depth`, if it is sealed.
    pub fn sibling(&self, slot: usize, depth: usize) -> Option<Hash> {
        let node = node_above(slot, depth + 1) ^ 1;
        (!self.unsealed.has(node)).then(|| self.hashes[node])
    }

    /// Before a slot changes.
    pub fn prefetch(&self, slot: usize) {
        prefetch::value(&self.slots[slot]);
        (0..LEVELS).for_each(|depth| prefetch::value(&self.hashes[2 * node_above(slot, depth)..][..2]));
    }

    /// It is sealed once the plan has run. `leaf` plans the hash of a slot that has changed. None stands for vacant.
    pub fn plan<'a>(
        &'a mut self,
        root: &'a Cell<Hash>,
        plan: &mut Plan<'a>,
        mut leaf: impl FnMut(&'a mut T, &'a Cell<Hash>, &mut Plan<'a>) -> Option<Planned<'a>>,
    ) -> Option<Planned<'a>> {
        let hashes = Cell::from_mut(&mut self.hashes[..]).as_slice_of_cells();
        let (mut unsealed, mut slots) = (std::mem::take(&mut self.unsealed), self.slots.iter_mut());
        unsealed.set(1);
        // Nodes come last first, so the halves that each needs are the oldest that wait here.
        let mut waiting = VecDeque::new();
        for node in unsealed.descending() {
            let into = if node == 1 { root } else { &hashes[node] };
            into.set(Hash::ZERO);
            let planned = if let Some(slot) = node.checked_sub(SLOTS) {
                let held = slots.nth_back(slots.len() - 1 - slot).and_then(Option::as_mut);
                held.and_then(|held| leaf(held, into, plan))
            } else {
                let mut half = |half| if unsealed.has(half) { waiting.pop_front().flatten() } else { None };
                let (right, left) = (half(2 * node + 1), half(2 * node));
                let (left_hash, right_hash) = (&hashes[2 * node], &hashes[2 * node + 1]);
                let is_held = left.or(right).is_some() || [left_hash.get(), right_hash.get()] != [Hash::ZERO; 2];
                is_held.then(|| {
                    plan.node(
                        left.unwrap_or(Planned::known(left_hash)),
                        right.unwrap_or(Planned::known(right_hash)),
                        into,
                    )
                })
            };
            waiting.push_back(planned);
        }
        waiting.pop_front().flatten()
    }
}

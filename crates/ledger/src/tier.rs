//! Seven levels of the tree as arrays, so that finding a leaf follows no pointers.
//!
//! Nodes are numbered from 1 at the root, and the halves of node `n` are `2n` and `2n + 1`. The root's hash is kept by
//! whoever holds the tier. A subtree whose slots are all vacant hashes to [`Hash::ZERO`].

use protocol::{Hash, Plan, Planned, prefetch};
use std::cell::Cell;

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
        leaf: impl FnMut(&'a mut T, &'a Cell<Hash>, &mut Plan<'a>) -> Option<Planned<'a>>,
    ) -> Option<Planned<'a>> {
        let hashes = Cell::from_mut(&mut self.hashes[..]).as_slice_of_cells();
        Sealing { unsealed: std::mem::take(&mut self.unsealed), hashes, plan, leaf }.changed(1, &mut self.slots, root)
    }
}

struct Sealing<'a, 'p, F> {
    unsealed: Bits,
    hashes: &'a [Cell<Hash>],
    plan: &'p mut Plan<'a>,
    leaf: F,
}

impl<'a, F> Sealing<'a, '_, F> {
    /// `slots` are those below the node. Returns None if all are vacant.
    fn changed<T>(&mut self, node: usize, slots: &'a mut [Option<T>], into: &'a Cell<Hash>) -> Option<Planned<'a>>
    where
        F: FnMut(&'a mut T, &'a Cell<Hash>, &mut Plan<'a>) -> Option<Planned<'a>>,
    {
        into.set(Hash::ZERO);
        if let [slot] = slots {
            return (self.leaf)(slot.as_mut()?, into, self.plan);
        }
        let (left, right) = slots.split_at_mut(slots.len() / 2);
        let [left, right] = [(2 * node, left), (2 * node + 1, right)].map(|(half, slots)| {
            let hash = &self.hashes[half];
            let planned = if self.unsealed.has(half) { self.changed(half, slots, hash) } else { None };
            planned.unwrap_or(Planned::known(hash))
        });
        let is_vacant = |half: Planned, node: usize| half.is_known() && self.hashes[node].get() == Hash::ZERO;
        let is_held = !(is_vacant(left, 2 * node) && is_vacant(right, 2 * node + 1));
        is_held.then(|| self.plan.node(left, right, into))
    }
}

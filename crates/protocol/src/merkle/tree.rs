//! A log that keeps every node, so that its leaves can change.

use super::{Proof, around, halves};
use crate::{Hash, Plan, Planned};
use std::cell::Cell;
use std::convert::Infallible;
use std::ops::Range;

#[derive(Clone, Debug, Default)]
pub struct Tree {
    /// Each inner node lies between its halves, so the leaves are at the even places.
    nodes: Vec<Hash>,
}

impl Tree {
    /// Gives the tree one leaf for each item. `leaf` plans it, or says that what the cell holds is still right.
    pub fn plan<'a, I: ExactSizeIterator>(
        &'a mut self,
        mut items: I,
        plan: &mut Plan<'a>,
        mut leaf: impl FnMut(I::Item, &'a Cell<Hash>, &mut Plan<'a>) -> Planned<'a>,
    ) {
        let (len, is_reshaped) = (items.len() as u64, items.len() as u64 != self.len());
        self.nodes.resize((2 * items.len()).saturating_sub(1), Hash::ZERO);
        let nodes = Cell::from_mut(&mut self.nodes[..]).as_slice_of_cells();
        if len > 0 {
            let mut next = |cell, plan: &mut _| leaf(items.next().expect("it told its length"), cell, plan);
            plan_span(0..len, nodes, is_reshaped, plan, &mut next);
        }
    }

    pub fn root(&self) -> Hash {
        if self.nodes.is_empty() { Hash::ZERO } else { self.subtree(0..self.len()) }
    }

    /// Of leaves that are those of one node.
    pub fn subtree(&self, span: Range<u64>) -> Hash {
        self.nodes[place_of(&span)]
    }

    /// It hashes nothing. Panics if the tree is empty.
    pub fn prove(&self, leaf: u64) -> Proof {
        let mut outside = Vec::with_capacity(self.len().ilog2() as usize + 1);
        let Ok(()) = around::<Infallible>(0..self.len(), &(leaf..leaf + 1), &mut |span| {
            outside.push(self.subtree(span));
            Ok(())
        });
        Proof { len: self.len(), start: leaf, outside }
    }

    fn len(&self) -> u64 {
        self.nodes.len().div_ceil(2) as u64
    }
}

fn place_of(span: &Range<u64>) -> usize {
    halves(span).map_or(2 * span.start, |(left, _)| 2 * left.end - 1) as usize
}

fn plan_span<'a>(
    span: Range<u64>,
    nodes: &'a [Cell<Hash>],
    is_reshaped: bool,
    plan: &mut Plan<'a>,
    next_leaf: &mut impl FnMut(&'a Cell<Hash>, &mut Plan<'a>) -> Planned<'a>,
) -> Planned<'a> {
    let here = &nodes[place_of(&span)];
    let Some((left, right)) = halves(&span) else { return next_leaf(here, plan) };
    let left = plan_span(left, nodes, is_reshaped, plan, next_leaf);
    let right = plan_span(right, nodes, is_reshaped, plan, next_leaf);
    if left.is_known() && right.is_known() && !is_reshaped {
        Planned::known(here)
    } else {
        plan.node(left, right, here)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Domain;
    use crate::merkle::Log;

    #[test]
    fn it_is_the_log_of_its_leaves_as_they_change_and_grow() {
        let (mut random, mut tree, mut values) = (fastrand::Rng::with_seed(1), Tree::default(), Vec::new());
        for _ in 0..200 {
            let changes: Vec<_> = values.iter().map(|_| (random.u8(..8) == 0).then(|| random.u64(..))).collect();
            let changes = [changes, vec![Some(random.u64(..)); usize::from(random.u8(..3) == 0)]].concat();
            values.resize(changes.len(), 0);
            values.iter_mut().zip(&changes).for_each(|(value, change)| *value = change.unwrap_or(*value));
            let mut plan = Plan::default();
            tree.plan(changes.iter(), &mut plan, |change, leaf, plan| {
                change.map_or(Planned::known(leaf), |value| plan.of(Domain::Record, &value, leaf))
            });
            plan.run();

            let log: Log = values.iter().map(|value| Hash::of(Domain::Record, value)).collect();
            assert_eq!(tree.root(), log.root());
            assert!(log.kept().all(|leaf| tree.prove(leaf) == log.prove(leaf..leaf + 1, log.kept().end)));
        }
    }
}

//! A persistent binary Merkle trie of rows, by their paths. Its shape follows from its rows alone.
//!
//! Each node sums up what lies below it. So the same tree finds a key, the rows that are due, and those that a move has yet to send.

use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Backing, Day, Domain, Hash, Row};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

/// A leaf has more only if they all have one path.
const LEAF_ROWS: u64 = 16;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Kept {
    pub row: Row,
    /// G2: the next owner of its bucket has been sent it.
    pub is_sent: bool,
    /// The row's, which takes two hashes to work out.
    #[borsh(skip)]
    pub path: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Summary {
    pub rows: u64,
    pub unsent: u64,
    pub free: u64,
    pub first_due: Day,
}

impl Summary {
    const EMPTY: Self = Self { rows: 0, unsent: 0, free: 0, first_due: Day(u32::MAX) };

    fn of(Kept { row, is_sent, .. }: &Kept) -> Self {
        let free = (row.backing == Backing::Allowance).into();
        Self { rows: 1, unsent: (!is_sent).into(), free, first_due: row.last_day }
    }

    fn and(self, other: Self) -> Self {
        let (rows, unsent, free) = (self.rows + other.rows, self.unsent + other.unsent, self.free + other.free);
        Self { rows, unsent, free, first_due: self.first_due.min(other.first_due) }
    }
}

/// The paths that begin with some bits.
#[derive(Clone, Copy)]
pub(super) struct Span {
    first: u64,
    bits: u32,
}

impl Span {
    pub const ALL: Self = Self { first: 0, bits: 0 };

    pub fn around(path: u64, bits: u32) -> Self {
        Self { first: path & !Self { first: 0, bits }.last(), bits }
    }

    fn last(self) -> u64 {
        self.first | u64::MAX.checked_shr(self.bits).unwrap_or(0)
    }

    pub fn paths(self) -> RangeInclusive<u64> {
        self.first..=self.last()
    }

    /// None if it is one path.
    pub fn halves(self) -> Option<[Self; 2]> {
        let (bit, bits) = ((1u64 << 63).checked_shr(self.bits)?, self.bits + 1);
        Some([self.first, self.first | bit].map(|first| Self { first, bits }))
    }
}

#[derive(Clone, Default)]
pub(super) struct Tree(Option<Arc<Node>>);

#[derive(Clone)]
struct Node {
    summary: Summary,
    /// Worked out when it is first asked for, so a block hashes a node once, and a replay only at its end.
    hash: OnceLock<Hash>,
    shape: Shape,
}

#[derive(Clone)]
enum Shape {
    /// In the order of their identities.
    Leaf(Vec<Kept>),
    Fork([Tree; 2]),
}

impl Tree {
    /// The rows are in order, and all in `span`.
    pub fn of(rows: &[Kept], span: Span) -> Self {
        match span.halves().filter(|_| rows.len() as u64 > LEAF_ROWS) {
            _ if rows.is_empty() => Self(None),
            None => Self::node(Shape::Leaf(rows.to_vec())),
            Some([low, high]) => {
                let (below, above) = rows.split_at(rows.partition_point(|it| it.path < high.first));
                Self::fork([Self::of(below, low), Self::of(above, high)])
            }
        }
    }

    pub fn fork(halves: [Self; 2]) -> Self {
        Self::node(Shape::Fork(halves))
    }

    fn node(shape: Shape) -> Self {
        let summary = match &shape {
            Shape::Leaf(rows) => rows.iter().map(Summary::of).fold(Summary::EMPTY, Summary::and),
            Shape::Fork([low, high]) => low.summary().and(high.summary()),
        };
        Self(Some(Arc::new(Node { summary, hash: OnceLock::new(), shape })))
    }

    pub fn summary(&self) -> Summary {
        self.0.as_ref().map_or(Summary::EMPTY, |node| node.summary)
    }

    /// Whether the two share their root.
    pub fn is_same(&self, other: &Self) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }

    pub fn halves(&self) -> Option<&[Self; 2]> {
        if let Shape::Fork(halves) = &self.0.as_ref()?.shape { Some(halves) } else { None }
    }

    pub fn hash(&self) -> Hash {
        let Some(node) = &self.0 else { return Hash::ZERO };
        *node.hash.get_or_init(|| match &node.shape {
            Shape::Leaf(rows) => Hash::of(Domain::Rows, rows),
            Shape::Fork(halves) => hash_of_fork(&halves.each_ref().map(Self::hash)),
        })
    }

    /// Of the rows in `span`, which lies within `own`.
    pub fn summary_of(&self, own: Span, span: Span) -> Summary {
        match (self.halves(), own.halves()) {
            _ if own.bits == span.bits => self.summary(),
            (Some(halves), Some(spans)) => {
                let side = usize::from(span.first >= spans[1].first);
                halves[side].summary_of(spans[side], span)
            }
            _ => {
                let rows = self.walk(own, |_, _| true).filter(|it| span.paths().contains(&it.path));
                rows.map(Summary::of).fold(Summary::EMPTY, Summary::and)
            }
        }
    }

    /// The rows of every leaf that `enters` lets it reach, in order.
    pub fn walk(&self, own: Span, enters: impl Fn(Span, Summary) -> bool) -> impl Iterator<Item = &Kept> {
        let mut due = vec![(self, own)];
        let leaves = std::iter::from_fn(move || {
            loop {
                let (tree, span) = due.pop()?;
                let Some(node) = tree.0.as_deref().filter(|node| enters(span, node.summary)) else { continue };
                match &node.shape {
                    Shape::Leaf(rows) => return Some(rows),
                    Shape::Fork(halves) => due.extend(halves.iter().zip(span.halves()?).rev()),
                }
            }
        });
        leaves.flatten()
    }

    /// `edit` is given the rows of the leaf that holds `span`, which lies within `own`. A subtree that is all within `span` is
    /// dropped instead.
    pub fn change(&mut self, own: Span, span: Span, edit: impl FnOnce(&mut Vec<Kept>)) {
        let shape = self.0.take().map_or(Shape::Leaf(Vec::new()), |node| Arc::unwrap_or_clone(node).shape);
        *self = match (shape, own.halves()) {
            (Shape::Leaf(mut rows), _) => {
                edit(&mut rows);
                Self::of(&rows, own)
            }
            (Shape::Fork(mut halves), Some(spans)) if own.bits < span.bits => {
                let side = usize::from(span.first >= spans[1].first);
                halves[side].change(spans[side], span, edit);
                let fork = Self::fork(halves);
                if fork.summary().rows > LEAF_ROWS {
                    fork
                } else {
                    Self::of(&Vec::from_iter(fork.walk(own, |_, _| true).copied()), own)
                }
            }
            (Shape::Fork(_), _) => Self(None),
        };
    }
}

pub(super) fn hash_of_fork(halves: &[Hash; 2]) -> Hash {
    Hash::of(Domain::RowFork, halves)
}

//! R3: rows in a snapshot. They come from the root down, so each piece is proven by those before it.

use super::Rows;
use super::tree::{Kept, Span, Tree, hash_of_fork};
use crate::BadPiece;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Hash, Row};

/// A piece has no more, unless they are one leaf.
const PIECE_ROWS: u64 = 1024;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RowPiece(Content);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Content {
    /// The hashes of the two subtrees that come next. An empty one has no piece.
    Fork([Hash; 2]),
    /// All the rows whose paths begin with so many bits of the first one's.
    Whole(u8, Vec<Kept>),
}

/// A piece that is yet to be copied out of the tree.
#[derive(Clone)]
pub struct RowCutting {
    tree: Tree,
    depth: u8,
}

impl RowCutting {
    fn halves(&self) -> Option<&[Tree; 2]> {
        self.tree.halves().filter(|_| self.tree.summary().rows > PIECE_ROWS)
    }

    /// About.
    pub fn encoded_len(&self) -> usize {
        Row::BYTES * if self.halves().is_some() { 1 } else { self.tree.summary().rows as usize }
    }

    pub fn piece(&self) -> RowPiece {
        RowPiece(match self.halves() {
            Some(halves) => Content::Fork(halves.each_ref().map(Tree::hash)),
            None => Content::Whole(self.depth, self.tree.walk(Span::ALL, |_, _| true).copied().collect()),
        })
    }
}

impl Rows {
    pub fn cuttings(&self) -> impl Iterator<Item = RowCutting> {
        let mut due = vec![RowCutting { tree: self.tree.clone(), depth: 0 }];
        let all = std::iter::from_fn(move || {
            let next = due.pop()?;
            let halves = next.halves().into_iter().flatten().rev();
            due.extend(halves.map(|half| RowCutting { tree: half.clone(), depth: next.depth + 1 }));
            Some(next)
        });
        all.filter(|it| it.tree.summary().rows > 0)
    }
}

/// The subtree of a piece, hashed. Nothing vouches for it yet.
#[derive(Default)]
pub struct BuiltRows(Tree);

impl RowPiece {
    /// It takes the piece's rows, and needs no other piece.
    pub fn build(&mut self) -> BuiltRows {
        let Content::Whole(depth, rows) = &mut self.0 else { return BuiltRows::default() };
        let mut rows = std::mem::take(rows);
        rows.iter_mut().for_each(|it| it.path = it.row.path());
        let span = Span::around(rows.first().map_or(0, |it| it.path), u32::from(*depth).min(u64::BITS));
        let tree = Tree::of(&rows, span);
        tree.hash();
        BuiltRows(tree)
    }
}

pub struct RowImport {
    /// The hashes of the subtrees to come. The next is last, and is not empty.
    due: Vec<Hash>,
    /// In the order in which they came. None is a fork.
    subtrees: Vec<Option<Tree>>,
}

impl RowImport {
    pub fn begin(root: Option<Hash>) -> Self {
        let mut import = Self { due: vec![root.unwrap_or(Hash::ZERO)], subtrees: Vec::new() };
        import.pass_over_empty_ones();
        import
    }

    pub fn add(&mut self, piece: &RowPiece, BuiltRows(tree): BuiltRows) -> Result<(), BadPiece> {
        let due = self.due.pop().ok_or(BadPiece::Surplus)?;
        match piece.0 {
            Content::Fork(halves) if hash_of_fork(&halves) == due => {
                self.due.extend(halves.iter().rev());
                self.subtrees.push(None);
            }
            Content::Whole(..) if tree.hash() == due => self.subtrees.push(Some(tree)),
            _ => return Err(BadPiece::Rows),
        }
        self.pass_over_empty_ones();
        Ok(())
    }

    fn pass_over_empty_ones(&mut self) {
        while self.due.pop_if(|next| *next == Hash::ZERO).is_some() {
            self.subtrees.push(Some(Tree::default()));
        }
    }

    pub fn is_complete(&self) -> bool {
        self.due.is_empty()
    }

    /// Panics unless it is complete.
    pub fn finish(self) -> Rows {
        fn join(subtrees: &mut impl Iterator<Item = Option<Tree>>) -> Tree {
            subtrees.next().expect("all have come").unwrap_or_else(|| Tree::fork([join(subtrees), join(subtrees)]))
        }
        Rows::of_tree(join(&mut self.subtrees.into_iter()))
    }
}

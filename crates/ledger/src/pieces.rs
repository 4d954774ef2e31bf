//! Taking a ledger or a bucket apart, and putting it together again from a stranger's pieces.
//!
//! Anyone can grind keys into one bucket, so a bucket may be too large to send whole. It goes as its subtrees, from
//! left to right. Each piece is checked against a hash that the pieces before it have proven, so the importer never
//! keeps an account that the root does not vouch for.

use crate::accounts::by_place;
use crate::buckets::root_over;
use crate::packed::{Packed, Records};
use crate::{Accounts, Authorized, Holding, Ledger};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Address, Amount, Bucket, BucketHead, Hash, Owners, PAGE_CAPACITY, Place, page_hash};
use std::collections::VecDeque;
use triomphe::Arc;

/// The most accounts in one piece, by [weight](Ledger::weight): 160 KiB.
pub const PIECE_ACCOUNTS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPiece {
    #[error("the list of buckets does not lead to the certified root")]
    Outline,
    #[error("a piece's accounts are not the ones that come next under the certified root")]
    Accounts,
    #[error("a piece's rows are not the ones that come next under the certified root")]
    Rows,
    #[error("a piece came after the last")]
    Surplus,
}

/// Every bucket held, in ascending order: its owners, and the root of its accounts unless it has none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline(Vec<(Bucket, Owners, Option<Hash>)>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// Both halves of each split on the way down, always leftwards, from the first subtree not sent yet.
    splits: Vec<[Hash; 2]>,
    accounts: Vec<(Address, Amount)>,
}

/// P15: the [packed](crate::packed) records of each of a piece's accounts, in its order. It is empty if none has any.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PieceRecords(Vec<u8>);

impl PieceRecords {
    /// From a list that is in the piece's order.
    pub fn of(piece: &Piece, list: &Authorized) -> Self {
        let (mut list, mut bytes) = (list.iter().peekable(), Vec::new());
        for (address, _) in &piece.accounts {
            let records = list.next_if(|it| it.0 == *address).map_or(&[][..], |it| &it.1);
            bytes.extend_from_slice(Records::of(records).packed().0);
        }
        Self(bytes)
    }

    /// None if they are malformed.
    fn each(&self) -> Option<Vec<Packed<'_>>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(|| (!rest.is_empty()).then(|| Packed::take(&mut rest))).take(PIECE_ACCOUNTS).collect()
    }
}

/// A piece's sealed subtree and its depth, if they were worked out ahead of its turn.
#[derive(Default)]
pub struct Built(Option<(usize, Accounts)>);

impl Piece {
    /// Nearly all the work of importing it, which needs none of the pieces before it.
    pub fn build(&self, records: &PieceRecords) -> Built {
        Built((self.accounts.len() > PAGE_CAPACITY).then(|| self.build_at(None, records)).flatten())
    }

    /// Without a depth, it takes the one at which its accounts part. That is wrong only if keys were ground.
    fn build_at(&self, depth: Option<usize>, records: &PieceRecords) -> Option<(usize, Accounts)> {
        let sorted = (self.accounts.len() <= PIECE_ACCOUNTS).then(|| by_place(&self.accounts))?;
        let distinct = sorted.is_sorted_by(|a, b| a.0.place < b.0.place);
        let parting = sorted.first().zip(sorted.last()).and_then(|((first, _), (last, _))| {
            (0..Place::BITS).find(|&depth| first.place.goes_right(depth) != last.place.goes_right(depth))
        });
        let depth = depth.or(parting).filter(|&depth| distinct && parting.is_none_or(|parting| parting >= depth))?;
        let mut subtree = Accounts::of(&sorted, depth);
        if !records.0.is_empty() {
            subtree.attach(&records.each()?);
        }
        subtree.seal();
        Some((depth, subtree))
    }
}

/// A piece that is yet to be copied out of the tree.
#[derive(Clone)]
pub struct Cutting {
    splits: Vec<[Hash; 2]>,
    subtree: Accounts,
}

impl Cutting {
    /// With its records, at most.
    pub fn encoded_len(&self) -> usize {
        8 + size_of_val(&*self.splits) + self.subtree.weight() * size_of::<(Address, Amount)>()
    }

    pub fn piece(&self) -> Piece {
        Piece { splits: self.splits.clone(), accounts: self.subtree.iter().collect() }
    }

    pub fn has_records(&self) -> bool {
        self.subtree.record_count() > 0
    }

    /// P15: they go beside the piece, which keeps the bytes of format 4.
    pub fn records(&self) -> PieceRecords {
        let mut bytes = Vec::new();
        self.subtree.with_records().for_each(|(.., records)| bytes.extend_from_slice(records.0));
        PieceRecords(bytes)
    }

    /// The same, as snapshots list them before rules 8.
    pub fn listed_records(&self) -> Authorized {
        self.subtree.copy_records()
    }
}

/// These panic unless the ledger is sealed.
impl Ledger {
    pub fn outline(&self) -> Outline {
        let line = |(bucket, Holding { owners, accounts }): (Bucket, &Holding)| {
            (bucket, Owners::clone(owners), (accounts.len() > 0).then(|| accounts.hash()))
        };
        Outline(self.holdings().map(line).collect())
    }

    /// What an [`Import`] needs after the outline, in order.
    pub fn cuttings(&self) -> impl Iterator<Item = Cutting> {
        self.cuttings_of(PIECE_ACCOUNTS)
    }

    pub(crate) fn cuttings_of(&self, most: usize) -> impl Iterator<Item = Cutting> {
        self.holdings().flat_map(move |(_, holding)| cut(&holding.accounts, most))
    }
}

fn cut(accounts: &Accounts, most: usize) -> Vec<Cutting> {
    let (mut cuttings, mut splits) = (Vec::new(), Vec::new());
    let mut ahead = Vec::from_iter((accounts.len() > 0).then_some(accounts));
    while let Some(subtree) = ahead.pop() {
        match subtree.halves() {
            Some([left, right]) if subtree.weight() > most => {
                splits.push([left.hash(), right.hash()]);
                ahead.extend([right, left]);
            }
            _ => cuttings.push(Cutting { splits: std::mem::take(&mut splits), subtree: subtree.clone() }),
        }
    }
    cuttings
}

/// One bucket's accounts, as they arrive.
struct BucketImport {
    /// The hash of the first subtree that is missing.
    expected: Hash,
    /// The splits above that subtree, from the top.
    way: Vec<Turn>,
}

enum Turn {
    Left { right: Hash },
    Right { left: Accounts },
}

impl BucketImport {
    fn new(root: Hash) -> Self {
        Self { expected: root, way: Vec::new() }
    }

    /// Returns all the accounts once this piece completes them. A bad piece changes nothing.
    fn add(&mut self, piece: &Piece, records: &PieceRecords, built: Built) -> Result<Option<Accounts>, BadPiece> {
        let mut subtree = self.verify(piece, records, built).ok_or(BadPiece::Accounts)?;
        self.way.extend(piece.splits.iter().map(|&[_, right]| Turn::Left { right }));
        while let Some(turn) = self.way.pop() {
            match turn {
                Turn::Right { left } => subtree = Accounts::split([left, subtree]),
                Turn::Left { right } => {
                    self.expected = right;
                    self.way.push(Turn::Right { left: subtree });
                    return Ok(None);
                }
            }
        }
        Ok(Some(subtree))
    }

    fn verify(&self, piece: &Piece, records: &PieceRecords, built: Built) -> Option<Accounts> {
        let descend = |above, [left, right]: &[Hash; 2]| (Hash::node(left, right) == above).then_some(*left);
        let expected = piece.splits.iter().try_fold(self.expected, descend)?;
        let depth = Bucket::BITS + self.way.len() + piece.splits.len();
        let built =
            built.0.filter(|&(its_depth, _)| its_depth == depth).or_else(|| piece.build_at(Some(depth), records));
        built.map(|(_, subtree)| subtree).filter(|subtree| subtree.hash() == expected)
    }
}

/// A whole ledger, as it arrives.
pub struct Import {
    holdings: Vec<(Bucket, Holding)>,
    /// The holdings whose accounts are still to come.
    missing: VecDeque<(usize, BucketImport)>,
}

impl Import {
    pub fn begin(outline: Outline, root: &Hash) -> Result<Self, BadPiece> {
        let (Outline(lines), nobody) = (outline, page_hash(&[]));
        if !lines.is_sorted_by(|a, b| a.0 < b.0) || lines.iter().any(|line| line.2 == Some(nobody)) {
            return Err(BadPiece::Outline);
        }
        let (mut heads, mut holdings, mut missing) = (Vec::new(), Vec::new(), VecDeque::new());
        let mut shared = Arc::<Owners>::default();
        for (bucket, owners, accounts) in lines {
            missing.extend(accounts.map(|root| (holdings.len(), BucketImport::new(root))));
            // Neighbours nearly always have the same. Every fare reads them, so one copy saves it a miss in the cache.
            if *shared != owners {
                shared = Arc::new(owners.clone());
            }
            holdings.push((bucket, Holding { owners: shared.clone(), accounts: Accounts::default() }));
            heads.push((bucket, BucketHead { owners, accounts: accounts.unwrap_or(nobody) }.hash()));
        }
        if root_over(&heads, 0) == *root { Ok(Self { holdings, missing }) } else { Err(BadPiece::Outline) }
    }

    /// A bad piece changes nothing.
    pub fn add(&mut self, piece: &Piece) -> Result<(), BadPiece> {
        self.add_with(piece, &PieceRecords::default())
    }

    /// The same, with the records of its accounts.
    pub fn add_with(&mut self, piece: &Piece, records: &PieceRecords) -> Result<(), BadPiece> {
        self.add_built(piece, records, Built::default())
    }

    /// The same, with what [`Piece::build`] gave.
    pub fn add_built(&mut self, piece: &Piece, records: &PieceRecords, built: Built) -> Result<(), BadPiece> {
        let (at, bucket) = self.missing.front_mut().ok_or(BadPiece::Surplus)?;
        if let Some(accounts) = bucket.add(piece, records, built)? {
            self.holdings[*at].1.accounts = accounts;
            self.missing.pop_front();
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// None while pieces are missing.
    pub fn finish(self) -> Option<Ledger> {
        self.is_complete().then(|| Ledger::of(self.holdings))
    }
}

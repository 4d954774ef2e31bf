//! The accounts of one bucket. Their tree is canonical: its shape depends on who has money, never on how they got it.

use crate::slab::{SLAB_CAPACITY, Slab};
use crate::{Account, PIECE_ACCOUNTS};
use protocol::{Address, Amount, Bucket, Hash, PAGE_CAPACITY, Plan, Planned, prefetch};
use std::cell::Cell;
// It has no weak count, so asking whether a node is shared is a plain load, not an atomic exchange.
use triomphe::Arc;

/// Stands for a hash that is yet to be worked out. Nothing hashes to it, and an `Option` would make every node larger.
pub(crate) const UNSEALED: Hash = Hash::ZERO;

/// A split that shrinks to this becomes a slab. It is well below the capacity, so that no account can make it go to and fro.
const MERGED_AT: usize = SLAB_CAPACITY / 2;
const _: () = assert!(MERGED_AT >= PAGE_CAPACITY);

/// A subtree. Its hash sits in its parent, so that hashing a path reads nothing beside the path.
#[derive(Clone)]
pub(crate) struct Accounts {
    hash: Hash,
    node: Node,
}

#[derive(Clone)]
enum Node {
    Slab(Slab),
    Split(Arc<Split>),
}

#[derive(Clone)]
struct Split {
    /// Always more than a page holds.
    len: usize,
    halves: [Accounts; 2],
}

impl Accounts {
    /// The subtree at `depth` of accounts that are distinct, in order of place, and agree on the way to it.
    pub fn of(sorted: &[(Account, Amount)], depth: usize) -> Self {
        if sorted.len() <= SLAB_CAPACITY {
            return Self { hash: UNSEALED, node: Node::Slab(Slab::of(sorted, depth)) };
        }
        Self::split(halve(sorted, depth).map(|half| Self::of(half, depth + 1)))
    }

    pub fn empty() -> Self {
        Self::of(&[], Bucket::BITS)
    }

    pub fn split(halves: [Self; 2]) -> Self {
        let len = halves[0].len() + halves[1].len();
        Self { hash: UNSEALED, node: Node::Split(Arc::new(Split { len, halves })) }
    }

    pub fn len(&self) -> usize {
        match &self.node {
            Node::Slab(slab) => slab.len(),
            Node::Split(split) => split.len,
        }
    }

    /// Of a sealed subtree at `depth` that is more than a page.
    pub fn halves(&self, depth: usize) -> [Self; 2] {
        if let Node::Split(split) = &self.node {
            return split.halves.clone();
        }
        let mut halves = halve(&self.by_place(), depth).map(|half| Self::of(half, depth + 1));
        halves.iter_mut().for_each(|half| _ = half.seal());
        halves
    }

    fn by_place(&self) -> Vec<(Account, Amount)> {
        by_place(&Vec::from_iter(self.iter()))
    }

    /// Page by page, from left to right.
    pub fn iter(&self) -> impl Iterator<Item = (Address, Amount)> {
        let mut ahead = vec![self];
        let slabs = std::iter::from_fn(move || {
            loop {
                match &ahead.pop()?.node {
                    Node::Slab(slab) => return Some(slab),
                    Node::Split(split) => ahead.extend(split.halves.iter().rev()),
                }
            }
        });
        slabs.flat_map(Slab::iter)
    }

    pub fn balance(&self, account: &Account) -> Amount {
        let (slab, depth) = self.descend(account, |_| ());
        slab.prefetch();
        slab.page(depth, account, |_| ()).balance(account)
    }

    /// The account's page, and the siblings on the way down to it.
    pub fn prove(&self, account: &Account) -> (Vec<(Address, Amount)>, Vec<Hash>) {
        let mut siblings = Vec::new();
        let mut pass = |sibling: &Hash| siblings.push(sealed(*sibling));
        let (slab, depth) = self.descend(account, &mut pass);
        (slab.page(depth, account, pass).to_vec(), siblings)
    }

    /// The account's slab, and its depth.
    fn descend(&self, account: &Account, mut pass: impl FnMut(&Hash)) -> (&Slab, usize) {
        let (mut here, mut depth) = (self, Bucket::BITS);
        loop {
            match &here.node {
                Node::Slab(slab) => return (slab, depth),
                Node::Split(split) => {
                    let side = usize::from(account.place.goes_right(depth));
                    pass(&split.halves[1 - side].hash);
                    (here, depth) = (&split.halves[side], depth + 1);
                }
            }
        }
    }

    /// Of accounts in these buckets, in any order. All go down a level at a time, so that their cache misses overlap.
    pub fn balances<'a>(
        wanted: impl Iterator<Item = (&'a Self, &'a Account)>,
        mut found: impl FnMut(&Account, Amount),
    ) {
        let mut ways = Vec::with_capacity(wanted.size_hint().1.unwrap_or(0));
        ways.extend(wanted);
        let (mut slabs, mut depth) = (Vec::with_capacity(ways.len()), Bucket::BITS);
        while !ways.is_empty() {
            ways.retain_mut(|(here, account)| match &here.node {
                Node::Slab(slab) => {
                    slab.prefetch();
                    slabs.push((slab, depth, *account));
                    false
                }
                Node::Split(split) => {
                    prefetch::counted(&**split);
                    *here = &split.halves[usize::from(account.place.goes_right(depth))];
                    true
                }
            });
            depth += 1;
        }
        let pages = slabs.iter().map(|&(slab, depth, account)| (slab.page(depth, account, |_| ()), account));
        for (page, account) in Vec::from_iter(pages.inspect(|(page, _)| page.prefetch())) {
            found(account, page.balance(account));
        }
    }

    /// M1: a zero balance is no account.
    pub fn set(&mut self, account: &Account, balance: Amount) {
        self.set_below(Bucket::BITS, account, balance);
    }

    /// Returns by how much the number of accounts changed.
    fn set_below(&mut self, depth: usize, account: &Account, balance: Amount) -> isize {
        self.hash = UNSEALED;
        let growth = match &mut self.node {
            Node::Slab(slab) => slab.set(depth, account, balance),
            Node::Split(split) => {
                let split = Arc::make_mut(split);
                let half = &mut split.halves[usize::from(account.place.goes_right(depth))];
                let growth = half.set_below(depth + 1, account, balance);
                split.len = split.len.checked_add_signed(growth).expect("only an account that exists is removed");
                growth
            }
        };
        let fits = match &self.node {
            Node::Slab(slab) => slab.len() <= SLAB_CAPACITY,
            Node::Split(split) => split.len > MERGED_AT,
        };
        if !fits {
            *self = Self::of(&self.by_place(), depth);
        }
        growth
    }

    pub fn seal(&mut self) -> Hash {
        let mut plan = Plan::with_capacity(self.len().min(PIECE_ACCOUNTS) / 4 + 1);
        self.plan(&mut plan);
        plan.run();
        self.hash
    }

    /// It is sealed once the plan has run.
    pub fn plan<'a>(&'a mut self, plan: &mut Plan<'a>) -> Planned<'a> {
        let (is_sealed, hash) = (self.hash != UNSEALED, Cell::from_mut(&mut self.hash));
        match &mut self.node {
            _ if is_sealed => Planned::known(hash),
            Node::Slab(slab) => slab.plan(hash, plan),
            Node::Split(split) => {
                let [left, right] = &mut Arc::make_mut(split).halves;
                let (left, right) = (left.plan(plan), right.plan(plan));
                plan.node(left, right, hash)
            }
        }
    }

    pub fn hash(&self) -> Hash {
        sealed(self.hash)
    }
}

fn sealed(hash: Hash) -> Hash {
    assert!(hash != UNSEALED, "the ledger has changed since it was sealed");
    hash
}

/// Those that go left at `depth`, and those that go right.
pub(crate) fn halve(sorted: &[(Account, Amount)], depth: usize) -> [&[(Account, Amount)]; 2] {
    sorted.split_at(sorted.partition_point(|(account, _)| !account.place.goes_right(depth))).into()
}

pub(crate) fn with_places(balances: impl Iterator<Item = (Address, Amount)>) -> Vec<(Account, Amount)> {
    let (addresses, balances): (Vec<_>, Vec<_>) = balances.unzip();
    Account::each(&addresses).zip(balances).collect()
}

pub(crate) fn by_place(balances: &[(Address, Amount)]) -> Vec<(Account, Amount)> {
    let mut placed = Vec::with_capacity(balances.len());
    balances.chunks(PIECE_ACCOUNTS).for_each(|piece| placed.extend(with_places(piece.iter().copied())));
    placed.sort_unstable_by_key(|(account, _)| account.place);
    placed
}

//! The accounts of one bucket. Their tree is canonical: its shape depends on who has money, never on how they got it.

use crate::{Account, PIECE_ACCOUNTS};
use protocol::{Address, Amount, Bucket, Domain, Hash, PAGE_CAPACITY, Plan, Planned, prefetch};
use std::cell::Cell;
// It has no weak count, so asking whether a node is shared is a plain load, not an atomic exchange.
use triomphe::Arc;

/// Stands for a hash that is yet to be worked out. Nothing hashes to it, and an `Option` would make every node larger.
const UNSEALED: Hash = Hash::ZERO;

/// A subtree. Its hash sits in its parent, so that hashing a path reads nothing beside the path.
#[derive(Clone)]
pub(crate) struct Accounts {
    hash: Hash,
    node: Node,
}

#[derive(Clone)]
enum Node {
    /// In order of address, and with no room to spare.
    Page(Arc<[(Address, Amount)]>),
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
        if sorted.len() <= PAGE_CAPACITY {
            return Self::page(sorted.iter().map(|(account, balance)| (account.address, *balance)).collect());
        }
        let (left, right) = sorted.split_at(sorted.partition_point(|(account, _)| !account.place.goes_right(depth)));
        Self::split([Self::of(left, depth + 1), Self::of(right, depth + 1)])
    }

    pub fn empty() -> Self {
        Self::page(Arc::from_iter([]))
    }

    fn page(mut page: Arc<[(Address, Amount)]>) -> Self {
        unshared(&mut page).sort_unstable();
        Self { hash: UNSEALED, node: Node::Page(page) }
    }

    pub fn split(halves: [Self; 2]) -> Self {
        let len = halves[0].len() + halves[1].len();
        Self { hash: UNSEALED, node: Node::Split(Arc::new(Split { len, halves })) }
    }

    pub fn len(&self) -> usize {
        match &self.node {
            Node::Page(page) => page.len(),
            Node::Split(split) => split.len,
        }
    }

    pub fn halves(&self) -> Option<&[Self; 2]> {
        match &self.node {
            Node::Page(_) => None,
            Node::Split(split) => Some(&split.halves),
        }
    }

    /// Page by page, from left to right.
    pub fn iter(&self) -> impl Iterator<Item = (Address, Amount)> {
        let mut ahead = vec![self];
        let pages = std::iter::from_fn(move || {
            loop {
                match &ahead.pop()?.node {
                    Node::Page(page) => return Some(page),
                    Node::Split(split) => ahead.extend(split.halves.iter().rev()),
                }
            }
        });
        pages.flat_map(|page| page.iter().copied())
    }

    pub fn balance(&self, account: &Account) -> Amount {
        let found = self.descend(account, |_| ()).iter().find(|(address, _)| *address == account.address);
        found.map_or(Amount::ZERO, |&(_, balance)| balance)
    }

    /// The account's page, and the siblings on the way down to it.
    pub fn prove(&self, account: &Account) -> (Vec<(Address, Amount)>, Vec<Hash>) {
        let mut siblings = Vec::new();
        let page = self.descend(account, |sibling| siblings.push(sibling.hash())).to_vec();
        (page, siblings)
    }

    fn descend(&self, account: &Account, mut pass: impl FnMut(&Self)) -> &[(Address, Amount)] {
        let (mut here, mut depth) = (self, Bucket::BITS);
        loop {
            match &here.node {
                Node::Page(page) => return page,
                Node::Split(split) => {
                    let side = usize::from(account.place.goes_right(depth));
                    pass(&split.halves[1 - side]);
                    (here, depth) = (&split.halves[side], depth + 1);
                }
            }
        }
    }

    /// Takes each way from its bucket down to its page. All go a level at a time, so that their cache misses overlap.
    pub fn descend_together(ways: &mut [(&Self, &Account)]) {
        let (mut open, mut depth) = (ways.len(), Bucket::BITS);
        while open > 0 {
            for at in (0..open).rev() {
                let (here, account) = ways[at];
                match &here.node {
                    Node::Page(page) => {
                        prefetch::counted(&**page);
                        open -= 1;
                        ways.swap(at, open);
                    }
                    Node::Split(split) => {
                        prefetch::counted(&**split);
                        ways[at].0 = &split.halves[usize::from(account.place.goes_right(depth))];
                    }
                }
            }
            depth += 1;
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
            Node::Page(page) => set_in_page(page, account.address, balance),
            Node::Split(split) => {
                let split = Arc::make_mut(split);
                let half = &mut split.halves[usize::from(account.place.goes_right(depth))];
                let growth = half.set_below(depth + 1, account, balance);
                split.len = split.len.checked_add_signed(growth).expect("only an account that exists is removed");
                growth
            }
        };
        match &self.node {
            Node::Page(page) if page.len() > PAGE_CAPACITY => *self = Self::of(&by_place(page), depth),
            Node::Split(split) if split.len <= PAGE_CAPACITY => *self = Self::page(self.iter().collect()),
            _ => {}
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
            Node::Page(page) => plan.of(Domain::Page, &**page, hash),
            Node::Split(split) => {
                let [left, right] = &mut Arc::make_mut(split).halves;
                let (left, right) = (left.plan(plan), right.plan(plan));
                plan.node(left, right, hash)
            }
        }
    }

    pub fn hash(&self) -> Hash {
        assert!(self.hash != UNSEALED, "the ledger has changed since it was sealed");
        self.hash
    }
}

fn set_in_page(page: &mut Arc<[(Address, Amount)]>, address: Address, balance: Amount) -> isize {
    match (page.binary_search_by(|(other, _)| other.cmp(&address)), balance) {
        (Err(_), Amount::ZERO) => 0,
        (Ok(at), Amount::ZERO) => {
            *page = page[..at].iter().chain(&page[at + 1..]).copied().collect();
            -1
        }
        (Ok(at), _) => {
            unshared(page)[at].1 = balance;
            0
        }
        (Err(at), _) => {
            *page = page[..at].iter().chain(&[(address, balance)]).chain(&page[at..]).copied().collect();
            1
        }
    }
}

fn unshared(page: &mut Arc<[(Address, Amount)]>) -> &mut [(Address, Amount)] {
    if !page.is_unique() {
        *page = Arc::from(&page[..]);
    }
    Arc::get_mut(page).expect("it was just copied")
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

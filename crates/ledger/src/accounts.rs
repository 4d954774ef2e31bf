//! The accounts of one bucket. Their tree is canonical: its shape depends on who has money, never on how they got it.

use crate::records::{Attached, Records};
use crate::{Account, Authorized, Funds, PIECE_ACCOUNTS};
use protocol::{
    Address, Amount, Authorization, Bucket, DEPOSIT, Domain, Hash, PAGE_CAPACITY, PageRecords, Plan, Planned, prefetch,
};
use std::cell::Cell;
// It has no weak count, so asking whether a node is shared is a plain load, not an atomic exchange.
use triomphe::Arc;

/// Stands for a hash that is yet to be worked out. Nothing hashes to it, and an `Option` would make every node larger.
const UNSEALED: Hash = Hash::ZERO;

type Balances = [(Address, Amount)];

/// A subtree. Its hash sits in its parent, so that hashing a path reads nothing beside the path.
#[derive(Clone)]
pub(crate) struct Accounts {
    hash: Hash,
    node: Node,
}

#[derive(Clone)]
enum Node {
    /// In order of address, and with no room to spare.
    Page(Arc<Balances>, Attached),
    Split(Arc<Split>),
}

#[derive(Clone)]
struct Split {
    /// Always more than a page holds.
    len: u32,
    records: u32,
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
        Self { hash: UNSEALED, node: Node::Page(page, Attached::default()) }
    }

    pub fn split(halves: [Self; 2]) -> Self {
        let [len, records] =
            [Self::len, Self::record_count].map(|count| (count(&halves[0]) + count(&halves[1])) as u32);
        Self { hash: UNSEALED, node: Node::Split(Arc::new(Split { len, records, halves })) }
    }

    pub fn len(&self) -> usize {
        match &self.node {
            Node::Page(page, _) => page.len(),
            Node::Split(split) => split.len as usize,
        }
    }

    pub fn record_count(&self) -> usize {
        match &self.node {
            Node::Page(_, attached) => attached.record_count(),
            Node::Split(split) => split.records as usize,
        }
    }

    /// As [`Ledger::weight`](crate::Ledger::weight).
    pub fn weight(&self) -> usize {
        self.len() + DEPOSIT.0 as usize * self.record_count()
    }

    pub fn halves(&self) -> Option<&[Self; 2]> {
        match &self.node {
            Node::Page(..) => None,
            Node::Split(split) => Some(&split.halves),
        }
    }

    /// From left to right.
    fn pages(&self) -> impl Iterator<Item = (&Balances, &Attached)> {
        let mut ahead = vec![self];
        std::iter::from_fn(move || {
            loop {
                match &ahead.pop()?.node {
                    Node::Page(page, attached) => return Some((&**page, attached)),
                    Node::Split(split) => ahead.extend(split.halves.iter().rev()),
                }
            }
        })
    }

    /// Page by page, from left to right.
    pub fn iter(&self) -> impl Iterator<Item = (Address, Amount)> {
        self.pages().flat_map(|(page, _)| page.iter().copied())
    }

    /// Those that have records, in the same order.
    pub fn authorized(&self) -> impl Iterator<Item = (Address, Amount, &[Authorization])> {
        let pages = (self.record_count() > 0).then(|| self.pages()).into_iter().flatten();
        pages.flat_map(|(page, attached)| {
            attached.rows().iter().map(|row| (row.address, balance_in(page, &row.address), &*row.records))
        })
    }

    pub fn copy_records(&self) -> Authorized {
        self.authorized().map(|(address, _, records)| (address, records.to_vec())).collect()
    }

    pub fn funds(&self, account: &Account) -> Funds {
        let (page, attached) = self.descend(account, |_| ());
        let locked = attached.get(&account.address).map_or(Amount::ZERO, |row| row.locked);
        Funds { balance: balance_in(page, &account.address), locked }
    }

    pub fn records(&self, account: &Account) -> &[Authorization] {
        self.descend(account, |_| ()).1.get(&account.address).map_or(&[], |row| &row.records)
    }

    /// The account's page with its records, and the siblings on the way down to it.
    pub fn prove(&self, account: &Account) -> (Vec<(Address, Amount)>, PageRecords, Vec<Hash>) {
        let mut siblings = Vec::new();
        let (page, attached) = self.descend(account, |sibling| siblings.push(sibling.hash()));
        let digests = attached.rows().iter().map(|row| (row.address, row.digest)).collect();
        let own = attached.get(&account.address).map_or(Vec::new(), |row| row.records.to_vec());
        (page.to_vec(), PageRecords { digests, own }, siblings)
    }

    fn descend(&self, account: &Account, mut pass: impl FnMut(&Self)) -> (&Balances, &Attached) {
        let (mut here, mut depth) = (self, Bucket::BITS);
        loop {
            match &here.node {
                Node::Page(page, attached) => return (page, attached),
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
                    Node::Page(page, _) => {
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
        Attached::prefetch(ways.iter().filter_map(|(page, account)| match &page.node {
            Node::Page(_, attached) if !attached.is_empty() => Some((attached, &account.address)),
            _ => None,
        }));
    }

    /// M1: a zero balance is no account.
    pub fn set(&mut self, account: &Account, balance: Amount) {
        self.set_below(Bucket::BITS, account, balance);
    }

    /// Returns by how much the number of accounts changed.
    fn set_below(&mut self, depth: usize, account: &Account, balance: Amount) -> i32 {
        self.hash = UNSEALED;
        let growth = match &mut self.node {
            Node::Page(page, _) => set_in_page(page, account.address, balance),
            Node::Split(split) => {
                let split = Arc::make_mut(split);
                let half = &mut split.halves[usize::from(account.place.goes_right(depth))];
                let growth = half.set_below(depth + 1, account, balance);
                split.len = split.len.checked_add_signed(growth).expect("only an account that exists is removed");
                growth
            }
        };
        let reshaped = match &self.node {
            Node::Page(page, _) if page.len() > PAGE_CAPACITY => Self::of(&by_place(page), depth),
            Node::Split(split) if split.len as usize <= PAGE_CAPACITY => Self::page(self.iter().collect()),
            _ => return growth,
        };
        let old = std::mem::replace(self, reshaped);
        for (address, _, records) in old.authorized() {
            self.replace_records(depth, &Account::new(address), records);
        }
        growth
    }

    /// P15, in the subtree at `depth`. Returns those that the account had.
    pub fn replace_records(&mut self, depth: usize, account: &Account, records: &[Authorization]) -> Records {
        self.hash = UNSEALED;
        match &mut self.node {
            Node::Page(_, attached) => attached.replace(account.address, records),
            Node::Split(split) => {
                let split = Arc::make_mut(split);
                let half = &mut split.halves[usize::from(account.place.goes_right(depth))];
                let old = half.replace_records(depth + 1, account, records);
                split.records = split.records + records.len() as u32 - old.len() as u32;
                old
            }
        }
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
            Node::Page(page, attached) => match attached.rows() {
                [] => plan.of(Domain::Page, &**page, hash),
                rows => plan.of(Domain::PageWithRecords, &(&**page, rows), hash),
            },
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

fn balance_in(page: &Balances, address: &Address) -> Amount {
    page.iter().find(|(other, _)| other == address).map_or(Amount::ZERO, |&(_, balance)| balance)
}

fn set_in_page(page: &mut Arc<[(Address, Amount)]>, address: Address, balance: Amount) -> i32 {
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

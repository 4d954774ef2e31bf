//! A small subtree of accounts as one array: its nodes, each before its halves, and then its pages from left to right.
//!
//! With cold caches, the first byte of a page of memory costs as much as the next forty lines. So the last levels of the
//! tree lie together, and follow no pointers. journal/decisions/slabs.md has the costs.

use crate::Account;
use crate::accounts::{UNSEALED, by_place};
use borsh::BorshSerialize;
use protocol::{Address, Amount, Domain, Hash, PAGE_CAPACITY, Plan, Planned, PublicKey, prefetch};
use std::cell::Cell;
use std::ops::Range;
use triomphe::Arc;

/// A larger slab saves a pointer, and costs more to copy: for a new account, or while a snapshot shares it. Tests have
/// few accounts, and must reach what lies above slabs.
pub(crate) const SLAB_CAPACITY: usize = if cfg!(test) { 48 } else { 256 };

#[derive(Clone)]
pub(crate) struct Slab(Arc<[Row]>);

/// An account's key and balance, or a node's hash and size. The root's hash is kept by whoever holds the slab.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    bytes: Hash,
    number: u64,
}

impl Row {
    fn of_account(address: Address, balance: Amount) -> Self {
        Self { bytes: Hash(address.0.0), number: balance.0 }
    }

    fn account(&self) -> (Address, Amount) {
        (Address(PublicKey(self.bytes.0)), Amount(self.number))
    }

    fn of_node(nodes: usize, accounts: usize) -> Self {
        Self { bytes: UNSEALED, number: (nodes as u64) << 32 | accounts as u64 }
    }

    /// In a node's subtree. A page is one.
    fn nodes(&self) -> usize {
        (self.number >> 32) as usize
    }

    fn accounts(&self) -> usize {
        self.number as u32 as usize
    }
}

/// Where a subtree is. The default is the root.
#[derive(Clone, Copy, Default)]
struct Cursor {
    node: usize,
    accounts_before: usize,
}

impl Slab {
    /// As [`Accounts::of`](crate::Accounts::of).
    pub fn of(sorted: &[(Account, Amount)], depth: usize) -> Self {
        let (mut nodes, mut pages) = (Vec::with_capacity(2 * sorted.len()), Vec::with_capacity(sorted.len()));
        lay_out(sorted, depth, &mut nodes, &mut pages);
        nodes.extend(pages);
        Self(nodes.into())
    }

    pub fn len(&self) -> usize {
        self.0[0].accounts()
    }

    /// Page by page, from left to right.
    pub fn iter(&self) -> impl Iterator<Item = (Address, Amount)> {
        self.0[self.rows_under(Cursor::default())].iter().map(Row::account)
    }

    fn rows_under(&self, at: Cursor) -> Range<usize> {
        let first = self.0[0].nodes() + at.accounts_before;
        first..first + self.0[at.node].accounts()
    }

    /// The half in which the account is, and then the other. None at a page.
    #[inline]
    fn halves(&self, at: Cursor, depth: usize, account: &Account) -> Option<(Cursor, Cursor)> {
        (self.0[at.node].nodes() > 1).then(|| {
            let (left, row) = (Cursor { node: at.node + 1, ..at }, &self.0[at.node + 1]);
            let right = Cursor { node: left.node + row.nodes(), accounts_before: at.accounts_before + row.accounts() };
            if account.place.goes_right(depth) { (right, left) } else { (left, right) }
        })
    }

    /// Its nodes, if the keys are not ground: a page has about eleven accounts and two nodes.
    pub fn prefetch(&self) {
        prefetch::counted(&self.0[..self.0.len() / 6]);
    }

    /// The account's page, in a slab at `depth`. `pass` is given the siblings on the way down to it.
    #[inline]
    pub fn page(&self, mut depth: usize, account: &Account, mut pass: impl FnMut(&Hash)) -> Page<'_> {
        let mut at = Cursor::default();
        while let Some((next, sibling)) = self.halves(at, depth, account) {
            pass(&self.0[sibling.node].bytes);
            (at, depth) = (next, depth + 1);
        }
        Page(&self.0[self.rows_under(at)])
    }

    /// Returns by how much the number of accounts changed.
    pub fn set(&mut self, depth: usize, account: &Account, balance: Amount) -> isize {
        let (mut at, mut below) = (Cursor::default(), depth);
        while let Some((next, _)) = self.halves(at, below, account) {
            self.unshared()[next.node].bytes = UNSEALED;
            (at, below) = (next, below + 1);
        }
        let page = self.rows_under(at);
        match (position(&self.0[page.clone()], account), balance) {
            (None, Amount::ZERO) => 0,
            (None, _) => self.resize(depth, account, balance, 1),
            (Some(_), Amount::ZERO) => self.resize(depth, account, balance, -1),
            (Some(row), _) => {
                self.unshared()[page.start + row].number = balance.0;
                0
            }
        }
    }

    fn unshared(&mut self) -> &mut [Row] {
        if !self.0.is_unique() {
            self.0 = Arc::from(&self.0[..]);
        }
        Arc::get_mut(&mut self.0).expect("it was just copied")
    }

    /// Adds an account or removes it. Its page is laid out anew, or the largest subtree that becomes one page.
    fn resize(&mut self, mut depth: usize, account: &Account, balance: Amount, growth: isize) -> isize {
        let accounts_after = |node: usize| self.0[node].accounts().strict_add_signed(growth);
        let (mut at, mut above) = (Cursor::default(), Vec::new());
        while let Some((next, _)) = self.halves(at, depth, account).filter(|_| accounts_after(at.node) > PAGE_CAPACITY)
        {
            above.push(at.node);
            (at, depth) = (next, depth + 1);
        }
        let (old_nodes, old_pages) = (at.node..at.node + self.0[at.node].nodes(), self.rows_under(at));
        let changed = Row::of_account(account.address, balance);
        let mut pages = Vec::with_capacity(PAGE_CAPACITY + 1);
        pages.extend(self.0[old_pages.clone()].iter().filter(|row| row.bytes != changed.bytes));
        pages.extend((growth > 0).then_some(changed));
        let mut nodes = Vec::new();
        if pages.len() <= PAGE_CAPACITY {
            nodes.push(Row::of_node(1, pages.len()));
            pages.sort_unstable();
        } else {
            let balances = Vec::from_iter(pages.drain(..).map(|row: Row| row.account()));
            lay_out(&by_place(&balances), depth, &mut nodes, &mut pages);
        }
        let (before, between) = (&self.0[..old_nodes.start], &self.0[old_nodes.end..old_pages.start]);
        let mut rows = [before, &nodes, between, &pages, &self.0[old_pages.end..]].concat();
        for node in above {
            rows[node] = Row::of_node(rows[node].nodes() + nodes.len() - old_nodes.len(), accounts_after(node));
        }
        self.0 = rows.into();
        growth
    }

    /// It is sealed once the plan has run.
    pub fn plan<'a>(&'a mut self, root: &'a Cell<Hash>, plan: &mut Plan<'a>) -> Planned<'a> {
        let count = self.0[0].nodes();
        let (nodes, pages) = self.unshared().split_at_mut(count);
        plan_node(root, &mut nodes[1..], pages, plan)
    }
}

fn position(page: &[Row], account: &Account) -> Option<usize> {
    page.iter().position(|row| row.bytes.0 == account.address.0.0)
}

/// Appends a subtree's nodes, and its pages.
fn lay_out(sorted: &[(Account, Amount)], depth: usize, nodes: &mut Vec<Row>, pages: &mut Vec<Row>) {
    let (node, first) = (nodes.len(), pages.len());
    nodes.push(Row::of_node(1, sorted.len()));
    if sorted.len() <= PAGE_CAPACITY {
        pages.extend(sorted.iter().map(|&(account, balance)| Row::of_account(account.address, balance)));
        return pages[first..].sort_unstable();
    }
    for half in crate::accounts::halve(sorted, depth) {
        lay_out(half, depth + 1, nodes, pages);
    }
    nodes[node] = Row::of_node(nodes.len() - node, sorted.len());
}

fn plan_node<'a>(into: &'a Cell<Hash>, below: &'a mut [Row], pages: &[Row], plan: &mut Plan<'a>) -> Planned<'a> {
    let Some((nodes, accounts)) = below.first().map(|left| (left.nodes(), left.accounts())) else {
        return plan.of(Domain::Page, &Page(pages), into);
    };
    let ((left, right), (left_pages, right_pages)) = (below.split_at_mut(nodes), pages.split_at(accounts));
    let (left, right) = (plan_half(left, left_pages, plan), plan_half(right, right_pages, plan));
    plan.node(left, right, into)
}

#[inline(always)]
fn plan_half<'a>(nodes: &'a mut [Row], pages: &[Row], plan: &mut Plan<'a>) -> Planned<'a> {
    let (top, below) = nodes.split_first_mut().expect("a half has a node");
    let hash = Cell::from_mut(&mut top.bytes);
    if hash.get() == UNSEALED { plan_node(hash, below, pages, plan) } else { Planned::known(hash) }
}

/// Encodes as a list of addresses and balances does.
pub(crate) struct Page<'a>(&'a [Row]);

impl Page<'_> {
    pub fn prefetch(&self) {
        prefetch::value(self.0);
    }

    pub fn balance(&self, account: &Account) -> Amount {
        position(self.0, account).map_or(Amount::ZERO, |row| Amount(self.0[row].number))
    }

    pub fn to_vec(&self) -> Vec<(Address, Amount)> {
        self.0.iter().map(Row::account).collect()
    }
}

impl BorshSerialize for Page<'_> {
    #[inline]
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&(self.0.len() as u32).to_le_bytes())?;
        self.0.iter().try_for_each(|row| {
            let mut bytes = [0; 40];
            bytes[..32].copy_from_slice(&row.bytes.0);
            bytes[32..].copy_from_slice(&row.number.to_le_bytes());
            writer.write_all(&bytes)
        })
    }
}

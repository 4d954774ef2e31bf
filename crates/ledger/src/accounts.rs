//! The accounts of one bucket. Their tree is canonical: its shape depends on who has money, never on how they got it.

use crate::packed::Packed;
use crate::records::{Attached, PageWithRecords, locked_by};
use crate::{Account, Authorized, Funds, PIECE_ACCOUNTS};
use protocol::{Address, Amount, Bucket, DEPOSIT, Domain, Hash, PAGE_CAPACITY, PageRecords, Plan, Planned, prefetch};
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

impl Default for Accounts {
    fn default() -> Self {
        Self::page(Arc::from_iter([]))
    }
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

    /// The same, each with its records.
    pub fn with_records(&self) -> impl Iterator<Item = (Address, Amount, Packed<'_>)> {
        self.pages().flat_map(|(page, attached)| {
            page.iter().enumerate().map(|(slot, &(address, balance))| (address, balance, attached.get(slot)))
        })
    }

    /// Only those that have any.
    pub fn authorized(&self) -> impl Iterator<Item = (Address, Amount, Packed<'_>)> {
        (self.record_count() > 0).then(|| self.with_records()).into_iter().flatten().filter(|it| !it.2.is_empty())
    }

    pub fn copy_records(&self) -> Authorized {
        self.authorized().map(|(address, _, records)| (address, records.to_vec())).collect()
    }

    /// An account's balance and records.
    pub fn get(&self, account: &Account) -> (Amount, Packed<'_>) {
        let (page, attached) = self.descend(account, |_| ());
        slot_of(page, account).map_or((Amount::ZERO, Packed::NONE), |slot| (page[slot].1, attached.get(slot)))
    }

    pub fn funds(&self, account: &Account) -> Funds {
        let (balance, records) = self.get(account);
        Funds { balance, locked: locked_by(account, records.iter()) }
    }

    /// The account's page with its records, and the siblings on the way down to it.
    pub fn prove(&self, account: &Account) -> (Vec<(Address, Amount)>, PageRecords, Vec<Hash>) {
        let mut siblings = Vec::new();
        let (page, attached) = self.descend(account, |sibling| siblings.push(sibling.hash()));
        let digests = attached.digests().map(|(slot, digest)| (page[slot].0, digest)).collect();
        (page.to_vec(), PageRecords { digests, own: self.get(account).1.to_vec() }, siblings)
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
            Node::Page(page, attached) if !attached.is_empty() => Some((attached, || slot_of(page, account))),
            _ => None,
        }));
    }

    /// Sets an account's balance, its records, or both. M1: a zero balance is no account, and so has no records.
    pub fn put(&mut self, account: &Account, balance: Option<Amount>, records: Option<Packed>) {
        self.put_below(Bucket::BITS, account, balance, records);
    }

    /// Returns by how much the numbers of accounts and of records changed.
    fn put_below(
        &mut self,
        depth: usize,
        account: &Account,
        balance: Option<Amount>,
        records: Option<Packed>,
    ) -> [i32; 2] {
        self.hash = UNSEALED;
        let growth = match &mut self.node {
            Node::Page(page, attached) => {
                let before = [page.len(), attached.record_count()];
                put_in_page(page, attached, account.address, balance, records);
                [page.len() as i32 - before[0] as i32, attached.record_count() as i32 - before[1] as i32]
            }
            Node::Split(split) => {
                let split = Arc::make_mut(split);
                let half = &mut split.halves[usize::from(account.place.goes_right(depth))];
                let growth = half.put_below(depth + 1, account, balance, records);
                split.len = split.len.strict_add_signed(growth[0]);
                split.records = split.records.strict_add_signed(growth[1]);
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
            self.put_below(depth, &Account::new(address), None, Some(records));
        }
        growth
    }

    /// Gives each account of a subtree that has just been built its records, in the order of [`Accounts::iter`].
    pub fn attach(&mut self, records: &[Packed]) {
        let digests = Hash::of_each(Domain::Authorizations, records.iter().filter(|it| !it.is_empty()));
        self.attach_from(&mut records.iter().copied(), &mut digests.into_iter());
    }

    fn attach_from<'a>(
        &mut self,
        all: &mut impl Iterator<Item = Packed<'a>>,
        digests: &mut impl Iterator<Item = Hash>,
    ) {
        match &mut self.node {
            Node::Page(page, attached) => {
                let rows = all.take(page.len()).enumerate().filter(|(_, records)| !records.is_empty());
                *attached = Attached::of(rows.zip(digests).map(|((slot, records), digest)| (slot, digest, records)));
            }
            Node::Split(split) => {
                let split = Arc::make_mut(split);
                split.halves.iter_mut().for_each(|half| half.attach_from(all, digests));
                split.records = split.halves.iter().map(Self::record_count).sum::<usize>() as u32;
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
            Node::Page(page, attached) if attached.is_empty() => plan.of(Domain::Page, &**page, hash),
            Node::Page(page, attached) => plan.of(Domain::PageWithRecords, &PageWithRecords(page, attached), hash),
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

fn slot_of(page: &Balances, account: &Account) -> Option<usize> {
    page.iter().position(|(address, _)| *address == account.address)
}

fn put_in_page(
    page: &mut Arc<Balances>,
    attached: &mut Attached,
    address: Address,
    balance: Option<Amount>,
    records: Option<Packed>,
) {
    let found = page.iter().position(|(other, _)| *other == address);
    let slot = match (found, balance) {
        (None, None | Some(Amount::ZERO)) => return,
        (Some(slot), Some(Amount::ZERO)) => {
            *page = page[..slot].iter().chain(&page[slot + 1..]).copied().collect();
            return attached.close_slot(slot);
        }
        (Some(slot), balance) => {
            balance.into_iter().for_each(|balance| unshared(page)[slot].1 = balance);
            slot
        }
        (None, Some(balance)) => {
            let slot = page.partition_point(|(other, _)| *other < address);
            *page = page[..slot].iter().chain(&[(address, balance)]).chain(&page[slot..]).copied().collect();
            attached.open_slot(slot);
            slot
        }
    };
    records.into_iter().for_each(|records| attached.set(slot, records));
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

//! G2, done again by hand: the copies of a crowded bucket's accounts, and in which blocks they go.

use super::departures::parcels;
use protocol::{AccountCopy, Address, Amount, Place};
use std::collections::BTreeMap;

/// What the new owner has been sent so far.
#[derive(Default)]
pub struct Copied {
    sent: BTreeMap<Place, AccountCopy>,
    /// All accounts of a lower rank have been sent.
    until: u64,
}

/// A bucket's funded accounts at the end of a block.
pub type Contents = BTreeMap<Place, AccountCopy>;

pub fn contents(accounts: impl Iterator<Item = AccountCopy>) -> Contents {
    accounts.filter(|it| it.balance > Amount::ZERO).map(|it| (it.address.place(), it)).collect()
}

fn bytes(copy: &AccountCopy) -> usize {
    40 + 200 * copy.records.len()
}

fn in_parcels(copies: Vec<AccountCopy>) -> Vec<Vec<AccountCopy>> {
    parcels(copies, bytes, 10_240)
}

impl Copied {
    pub fn is_complete(&self) -> bool {
        self.until == Place::RANKS
    }

    /// The parcels that bring what has been sent up to date. They go in every block.
    pub fn refresh(&mut self, now: &Contents) -> Vec<Vec<AccountCopy>> {
        let gone = |address: Address| AccountCopy { address, balance: Amount::ZERO, records: Vec::new() };
        let mut due = BTreeMap::from_iter(
            self.sent.extract_if(.., |at, _| !now.contains_key(at)).map(|(at, it)| (at, gone(it.address))),
        );
        for (&at, copy) in now.iter().filter(|(at, _)| at.rank() < self.until) {
            if self.sent.insert(at, copy.clone()).as_ref() != Some(copy) {
                due.insert(at, copy.clone());
            }
        }
        in_parcels(due.into_values().collect())
    }

    /// Those of the next batch, which has the bytes of so many results.
    pub fn next_batch(&mut self, now: &Contents, results: usize) -> Vec<Vec<AccountCopy>> {
        let (mut left, mut batch, mut size) =
            (now.iter().skip_while(|(at, _)| at.rank() < self.until).peekable(), Vec::new(), 0);
        while let Some((&at, copy)) = left.next_if(|_| size < 90 * results) {
            size += bytes(copy);
            batch.push((at, copy.clone()));
        }
        self.until = left.next().map_or(Place::RANKS, |(at, _)| at.rank());
        self.sent.extend(batch.iter().cloned());
        in_parcels(batch.into_iter().map(|(_, copy)| copy).collect())
    }
}

//! The balances of millions of accounts, as many threads add to them in any order.

use anyhow::{Context, Result};
use archive::Effective;
use protocol::{Address, Amount};
use rayon::prelude::*;
use std::sync::Mutex;

/// It may be below zero while a credit is yet to be counted.
pub(crate) type Sum = (Address, i128);

pub(crate) fn amount(units: i128) -> Result<Amount> {
    units.try_into().map(Amount).context("a balance is more than 64 bits hold")
}

/// By the first byte of the key.
pub(crate) struct Sums(Vec<Mutex<Part>>);

#[derive(Default)]
struct Part {
    changes: Vec<Sum>,
    /// How many there were when they were last added up.
    accounts: usize,
}

impl Part {
    fn add_up(&mut self) {
        self.changes.sort_by_key(|&(address, _)| address);
        self.changes.dedup_by(|later, kept| (later.0 == kept.0).then(|| kept.1 += later.1).is_some());
        self.accounts = self.changes.len();
    }
}

impl Default for Sums {
    fn default() -> Self {
        Self((0..=u8::MAX).map(|_| Mutex::default()).collect())
    }
}

impl Sums {
    pub fn add(&self, address: Address, change: i128) {
        let mut part = self.0[usize::from(address.0.0[0])].lock().expect("adding does not panic");
        part.changes.push((address, change));
        if part.changes.len() > 2 * part.accounts + 1024 {
            part.add_up();
        }
    }

    pub fn count(&self, effective: &Effective) {
        for movement in effective.signed.movements() {
            self.add(movement.payer, -i128::from(movement.amount.0));
            self.add(movement.payee, movement.amount.0.into());
        }
    }

    /// In order of key.
    pub fn finish(self) -> Vec<Sum> {
        let finish = |part: Mutex<Part>| {
            let mut part = part.into_inner().expect("adding does not panic");
            part.add_up();
            part.changes
        };
        self.0.into_par_iter().map(finish).collect::<Vec<_>>().into_iter().flatten().collect()
    }
}

//! The addresses of the accounts that a run uses.

use super::progress::Step;
use crate::workload::{Account, Population, Row};
use protocol::{Address, PublicKey};
use rayon::prelude::*;

/// How many untouched accounts the closing audit looks at.
const SAMPLE: usize = 10_000;
/// Accounts are kept in pages of so many, by the population's index.
const PAGE: usize = 1 << u8::BITS;

/// Every account that some rows name, and a sample of the rest. It grows with the rows, and hardly with the population.
pub struct Book {
    population: Population,
    /// Each in order of the place in the page.
    pages: Vec<Box<[(u8, PublicKey)]>>,
}

impl Book {
    pub fn derive<'a>(population: Population, rows: impl Iterator<Item = &'a Row>, seed: u64) -> Self {
        let mut wanted = vec![false; population.size()];
        for account in rows.flat_map(|row| row.accounts(population)) {
            wanted[population.index(account)] = true;
        }
        let mut rng = fastrand::Rng::with_seed(!seed);
        for _ in 0..SAMPLE.min(population.size()) {
            wanted[rng.usize(..population.size())] = true;
        }

        let step = Step::counted("deriving the clients' keys", population.size() as u64);
        let derive_page = |(page, wanted): (usize, &[bool])| {
            step.advance(wanted.len() as u64);
            let places = (0..wanted.len()).filter(|&place| wanted[place]);
            places.map(|place| (place as u8, population.account(page * PAGE + place).key().public())).collect()
        };
        Self { population, pages: wanted.par_chunks(PAGE).enumerate().map(derive_page).collect() }
    }

    /// Panics unless one of the rows names it.
    pub fn address(&self, account: Account) -> Address {
        let index = self.population.index(account);
        let page = &self.pages[index / PAGE];
        let found = page.binary_search_by_key(&(index % PAGE), |&(place, _)| place.into());
        Address(page[found.expect("the book has every account of its rows")].1)
    }

    pub fn addresses(&self) -> impl ParallelIterator<Item = Address> {
        self.pages.par_iter().flat_map_iter(|page| page.iter().map(|&(_, key)| Address(key)))
    }
}

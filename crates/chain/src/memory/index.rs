//! Finds a transfer among consecutively numbered records, of which the oldest are forgotten first.
//!
//! It is a hash table whose chains run from newer records to older ones. A chain simply ends where the forgotten
//! records begin, so forgetting touches no chain and leaves no tombstone.
//!
//! It grows by one chain at a time (linear hashing). Doubling would stop all seven validators in the same block.

use super::pages::Pages;
use protocol::{TransferId, prefetch};
use std::hash::{BuildHasher, RandomState};

#[derive(Clone)]
pub(super) struct Index {
    /// Payers choose their ids, and could grind them into one chain if they knew the key. No result depends on it.
    key: [u64; 2],
    /// The number of the newest record in each chain.
    heads: Pages<u64>,
    /// The number of the oldest record. It starts at 1, so that a head of 0 is an empty chain.
    first: u64,
    records: Pages<Chained>,
}

#[derive(Clone, Copy, Default)]
struct Chained {
    tag: u32,
    /// How far back the next record of its chain is. It saturates, which is far beyond what is remembered.
    back: u32,
}

impl Index {
    pub fn new() -> Self {
        let key = [0, 1].map(|half| RandomState::new().hash_one(half) | 1);
        let mut index = Self { key, heads: Pages::default(), first: 1, records: Pages::default() };
        index.heads.push(0);
        index.records.push(Chained::default());
        index
    }

    /// The number that the next record will get.
    pub fn end(&self) -> u64 {
        self.records.end()
    }

    pub fn push(&mut self, id: &TransferId) {
        if self.end() - self.first == self.heads.end() {
            self.split_a_chain();
        }
        self.records.push(Chained { tag: self.tag(id), back: 0 });
        self.chain(self.end() - 1);
    }

    /// The record must be newer than all in its chain.
    fn chain(&mut self, number: u64) {
        let chain = self.chain_of(self.records[number].tag);
        let previous = std::mem::replace(&mut self.heads[chain], number);
        self.records[number].back = (number - previous).try_into().unwrap_or(u32::MAX);
    }

    fn split_a_chain(&mut self) {
        let new = self.heads.end();
        let old = new - (1 << new.ilog2());
        let numbers: Vec<_> = self.members(old).collect();
        self.heads[old] = 0;
        self.heads.push(0);
        numbers.into_iter().rev().for_each(|number| self.chain(number));
    }

    /// Newest first.
    fn members(&self, chain: u64) -> impl Iterator<Item = u64> {
        let remembered = |number: u64| (number >= self.first).then_some(number);
        let next = move |&number: &u64| remembered(number - u64::from(self.records[number].back));
        std::iter::successors(remembered(self.heads[chain]), next)
    }

    pub fn forget(&mut self, oldest: usize) {
        self.first += oldest as u64;
        self.records.drop_before(self.first);
    }

    /// The numbers of the records that may be of this transfer: nearly always that one alone, or none.
    pub fn candidates(&self, id: &TransferId) -> impl Iterator<Item = u64> {
        let tag = self.tag(id);
        self.members(self.chain_of(tag)).filter(move |&number| self.records[number].tag == tag)
    }

    /// Fetches the first link of each chain, so that the cache misses overlap instead of queueing.
    pub fn warm<'a>(&self, ids: impl Iterator<Item = &'a TransferId> + Clone) {
        self.prefetch_heads(ids.clone());
        for number in ids.map(|id| self.heads[self.chain_of(self.tag(id))]).filter(|&number| number >= self.first) {
            prefetch::value(&self.records[number]);
        }
    }

    pub fn prefetch_heads<'a>(&self, ids: impl Iterator<Item = &'a TransferId>) {
        ids.for_each(|id| prefetch::value(&self.heads[self.chain_of(self.tag(id))]));
    }

    /// An id is a hash already, so multiplying by the key mixes enough.
    fn tag(&self, id: &TransferId) -> u32 {
        let words = id.0.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        (words.zip(self.key).fold(0u64, |sum, (word, key)| sum.wrapping_add(word.wrapping_mul(key))) >> 32) as u32
    }

    /// By its low bits, and by one fewer if that chain has not been split off yet.
    fn chain_of(&self, tag: u32) -> u64 {
        let mask = self.heads.end().next_power_of_two() - 1;
        let chain = u64::from(tag) & mask;
        if chain < self.heads.end() { chain } else { chain & mask >> 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Domain, Hash};

    #[test]
    fn it_grows_a_chain_at_a_time_and_finds_exactly_what_it_has_not_forgotten() {
        let id = |number: u64| TransferId(Hash::of(Domain::Derived, &number).0);
        let mut index = Index::new();
        for (pushed, forgotten) in [(511, 511), (3_000, 700), (10, 0), (9_000, 10_000), (20_000, 21_310), (5, 1)] {
            for _ in 0..pushed {
                let chains = index.heads.end();
                index.push(&id(index.end()));
                assert!((index.end() - index.first..=chains + 1).contains(&index.heads.end()));
            }
            index.forget(forgotten);

            for number in 1..index.end() {
                index.warm([id(number)].iter());
                let found = index.candidates(&id(number)).filter(|&found| found == number).count();
                assert_eq!(found, usize::from(number >= index.first), "record {number}");
            }
        }
    }
}

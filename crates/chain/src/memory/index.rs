//! Finds a transfer among consecutively numbered records, of which the oldest are forgotten first.
//!
//! It is a hash table whose chains run from newer records to older ones. A chain simply ends where the forgotten
//! records begin, so forgetting touches no chain and leaves no tombstone.

use protocol::{TransferId, prefetch};
use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

#[derive(Clone)]
pub(super) struct Index {
    /// Payers choose their ids, and could grind them into one chain if they knew the key. No result depends on it.
    key: [u64; 2],
    /// The number of the newest record in each chain. Its length is a power of two.
    heads: Vec<u64>,
    /// The number of the oldest record. It starts at 1, so that a head of 0 is an empty chain.
    first: u64,
    records: VecDeque<Chained>,
}

#[derive(Clone, Copy)]
struct Chained {
    tag: u32,
    /// How far back the next record of its chain is. It saturates, which is far beyond what is remembered.
    back: u32,
}

impl Index {
    pub fn new() -> Self {
        let key = [0, 1].map(|half| RandomState::new().hash_one(half) | 1);
        Self { key, heads: vec![0; 256], first: 1, records: VecDeque::new() }
    }

    /// The number that the next record will get.
    pub fn end(&self) -> u64 {
        self.first + self.records.len() as u64
    }

    pub fn push(&mut self, id: &TransferId) {
        if self.records.len() == self.heads.len() {
            self.heads = vec![0; 2 * self.heads.len()];
            for Chained { tag, .. } in std::mem::replace(&mut self.records, VecDeque::with_capacity(self.heads.len())) {
                self.chain(tag);
            }
        }
        self.chain(self.tag(id));
    }

    fn chain(&mut self, tag: u32) {
        let (number, chain) = (self.end(), self.chain_of(tag));
        let previous = std::mem::replace(&mut self.heads[chain], number);
        self.records.push_back(Chained { tag, back: (number - previous).try_into().unwrap_or(u32::MAX) });
    }

    pub fn forget(&mut self, oldest: usize) {
        self.records.drain(..oldest);
        self.first += oldest as u64;
    }

    /// The numbers of the records that may be of this transfer: nearly always that one alone, or none.
    pub fn candidates(&self, id: &TransferId) -> impl Iterator<Item = u64> {
        let tag = self.tag(id);
        let at = |number: u64| number.checked_sub(self.first).map(|at| (number, self.records[at as usize]));
        std::iter::successors(at(self.heads[self.chain_of(tag)]), move |(number, record)| {
            at(number - u64::from(record.back))
        })
        .filter_map(move |(number, record)| (record.tag == tag).then_some(number))
    }

    /// Fetches the first link of each chain, so that the cache misses overlap instead of queueing.
    pub fn warm<'a>(&self, ids: impl Iterator<Item = &'a TransferId> + Clone) {
        self.prefetch_heads(ids.clone());
        for at in ids.filter_map(|id| self.heads[self.chain_of(self.tag(id))].checked_sub(self.first)) {
            prefetch::value(&self.records[at as usize]);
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

    fn chain_of(&self, tag: u32) -> usize {
        tag as usize & (self.heads.len() - 1)
    }
}

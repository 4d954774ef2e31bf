//! X3: the final entries of one outgoing stream, kept until its receiver acknowledges them.

use protocol::codec::encoded_len;
use protocol::merkle::{Frontier, Log, Proof};
use protocol::{Credit, Hash, MAX_SLICE_BYTES, MAX_SLICE_ENTRIES, StreamEntry, prefetch};
use std::collections::vec_deque::{Iter, VecDeque};
use std::ops::Range;
use std::sync::Arc;

const CHUNK: usize = 32;

/// A run of a stream. It is in shared chunks, so that a snapshot of a long backlog copies little.
#[derive(Clone, Default)]
pub(crate) struct Entries {
    /// The position of the first entry.
    start: u64,
    full: VecDeque<Arc<Vec<StreamEntry>>>,
    filling: Vec<StreamEntry>,
}

impl Entries {
    fn push(&mut self, entry: StreamEntry) {
        self.filling.push(entry);
        if self.filling.len() == CHUNK {
            self.full.push_back(Arc::new(std::mem::replace(&mut self.filling, Vec::with_capacity(CHUNK))));
        }
    }

    fn forget_before(&mut self, position: u64) {
        let whole = (position - self.start) as usize / CHUNK;
        self.full.drain(..whole);
        self.start += (whole * CHUNK) as u64;
    }

    /// Panics unless all of it is kept.
    pub fn run(&self, run: Range<u64>) -> impl Iterator<Item = &StreamEntry> {
        let chunk = |index| self.full.get(index).map_or(&self.filling, Arc::as_ref);
        run.map(|position| (position - self.start) as usize).map(move |at| &chunk(at / CHUNK)[at % CHUNK])
    }
}

#[derive(Clone, Default)]
pub(crate) struct Backlog {
    entries: Entries,
    log: Log,
    /// All its entries but the credits.
    unusual: VecDeque<Unusual>,
}

#[derive(Clone)]
struct Unusual {
    position: u64,
    bytes: usize,
    urgent: bool,
}

impl Backlog {
    /// Of a stream whose entries so far are all acknowledged.
    pub fn after(forgotten: &Frontier) -> Self {
        Self {
            entries: Entries { start: forgotten.len(), ..Entries::default() },
            log: Log::from_frontier(forgotten),
            unusual: VecDeque::new(),
        }
    }

    pub fn kept(&self) -> Range<u64> {
        self.log.kept()
    }

    pub fn entries(&self) -> &Entries {
        &self.entries
    }

    pub fn forgotten(&self) -> Frontier {
        self.log.forgotten()
    }

    /// Before a push.
    pub fn prefetch(&self) {
        self.log.prefetch();
        self.entries.filling.last().into_iter().for_each(prefetch::value);
    }

    /// `leaf` is the entry's hash.
    pub fn push(&mut self, entry: StreamEntry, leaf: Hash) {
        self.keep(entry);
        self.log.push(leaf);
    }

    /// As [`Log::push_known`].
    pub fn push_known(&mut self, entry: StreamEntry, nodes: &mut &[Hash]) {
        self.keep(entry);
        self.log.push_known(nodes);
    }

    fn keep(&mut self, entry: StreamEntry) {
        if !matches!(entry, StreamEntry::Credit(_)) {
            let (position, bytes, urgent) = (self.kept().end, encoded_len(&entry), entry.is_urgent());
            self.unusual.push_back(Unusual { position, bytes, urgent });
        }
        self.entries.push(entry);
    }

    pub fn forget_before(&mut self, position: u64) {
        if position > self.kept().start {
            self.log.forget_before(position);
            self.entries.forget_before(position);
            self.unusual.drain(..self.unusual_before(position));
        }
    }

    fn unusual_before(&self, position: u64) -> usize {
        self.unusual.partition_point(|entry| entry.position < position)
    }

    /// How many urgent entries lie before a position, and from it on.
    pub fn urgent_around(&self, position: u64) -> (usize, usize) {
        let count = |entries: Iter<Unusual>| entries.filter(|entry| entry.urgent).count();
        let split = self.unusual_before(position);
        (count(self.unusual.range(..split)), count(self.unusual.range(split..)))
    }

    /// The size of the entries that are kept, up to a position.
    pub fn bytes_before(&self, position: u64) -> usize {
        let unusual = self.unusual.range(..self.unusual_before(position));
        let credits = position.min(self.kept().end).saturating_sub(self.kept().start) as usize - unusual.len();
        credits * size_of::<Credit>() + unusual.map(|entry| entry.bytes).sum::<usize>()
    }

    /// As much as one slice holds, from a position that is kept. Credits alone are bounded by their number.
    pub fn run_from(&self, start: u64) -> Range<u64> {
        let mut bytes = 0;
        let filling = self.unusual.range(self.unusual_before(start)..).find(|entry| {
            bytes += entry.bytes;
            bytes >= MAX_SLICE_BYTES
        });
        start..filling.map_or(self.kept().end, |last| last.position + 1).min(start + MAX_SLICE_ENTRIES as u64)
    }

    /// Against the whole stream so far.
    pub fn prove(&self, run: Range<u64>) -> Proof {
        self.log.prove(run, self.kept().end)
    }
}

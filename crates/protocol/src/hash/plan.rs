//! Hashes that are noted first and worked out together, a level at a time, so that they can share a vector's lanes.

use super::{Domain, Hash, pad, padded_len};
use borsh::BorshSerialize;
use lanes::sha256::{self, BLOCK, INITIAL_STATE, LANES, Sha256};
use std::cell::Cell;

/// A step of all the lanes takes as long as this many blocks one by one.
pub(super) const BLOCKS_PER_STEP: usize = 6;
/// A plan that has copied more than this works out what it has, so that it stays in the cache.
const MAX_PADDED_BYTES: usize = 60 << 10;

/// Lanes wait for the longest message among them. Only the first level has long ones, so it has a list for each length.
const LENGTHS: usize = 12;
const END: u32 = u32::MAX;

/// Each hash is written to a cell of the caller's, by the time that [`Plan::run`] returns.
pub struct Plan<'a> {
    nodes: Vec<Node<'a>>,
    messages: Vec<Message<'a>>,
    /// The newest message of each length, among those that need no other hash.
    by_length: [u32; LENGTHS],
    /// A hash needs only those of earlier levels.
    levels: Vec<Level>,
    /// The messages, one after another.
    padded: Vec<u8>,
}

impl Default for Plan<'_> {
    fn default() -> Self {
        Self::with_capacity(LANES)
    }
}

/// A hash that is known, or will be when the plan has run.
#[derive(Clone, Copy)]
pub struct Planned<'a> {
    hash: &'a Cell<Hash>,
    /// The first that may use it.
    level: usize,
}

/// The newest of each kind. Each names the one before it as `next`.
#[derive(Clone, Copy)]
struct Level {
    node: u32,
    message: u32,
}

const EMPTY: Level = Level { node: END, message: END };

struct Node<'a> {
    halves: [&'a Cell<Hash>; 2],
    into: &'a Cell<Hash>,
    next: u32,
}

/// Some blocks of `padded`, into which a hash may have to be copied first, at the byte `gap`.
struct Message<'a> {
    first: u32,
    blocks: u32,
    gap: u32,
    inner: Option<&'a Cell<Hash>>,
    into: &'a Cell<Hash>,
    next: u32,
}

impl<'a> Planned<'a> {
    #[inline]
    pub fn known(hash: &'a Cell<Hash>) -> Self {
        Self { hash, level: 0 }
    }

    #[inline]
    pub fn is_known(self) -> bool {
        self.level == 0
    }
}

impl<'a> Plan<'a> {
    /// With room for about so many hashes, most of them nodes.
    pub fn with_capacity(hashes: usize) -> Self {
        Self::with_room(hashes, hashes / 4, BLOCK * hashes)
    }

    /// With room for so many values of one type, and so many nodes.
    pub fn for_values<T>(values: usize, nodes: usize) -> Self {
        Self::with_room(nodes, values, padded_len(size_of::<T>()) * values)
    }

    fn with_room(nodes: usize, messages: usize, bytes: usize) -> Self {
        Self {
            nodes: Vec::with_capacity(nodes),
            messages: Vec::with_capacity(messages),
            by_length: [END; _],
            levels: Vec::new(),
            padded: Vec::with_capacity(bytes.min(MAX_PADDED_BYTES) + 16 * BLOCK),
        }
    }

    /// As [`Hash::of`].
    pub fn of<T: BorshSerialize + ?Sized>(&mut self, domain: Domain, value: &T, into: &'a Cell<Hash>) -> Planned<'a> {
        let start = self.begin(domain);
        self.write(value);
        let (first, blocks) = self.end(start);
        let newest = &mut self.by_length[LENGTHS.min(blocks as usize) - 1];
        let next = std::mem::replace(newest, self.messages.len() as u32);
        self.messages.push(Message { first, blocks, gap: 0, inner: None, into, next });
        Planned { hash: into, level: 1 }
    }

    /// As [`Hash::of`] of `(before, inner, after)`.
    pub fn around(
        &mut self,
        domain: Domain,
        (before, inner, after): (&impl BorshSerialize, Planned<'a>, &impl BorshSerialize),
        into: &'a Cell<Hash>,
    ) -> Planned<'a> {
        let start = self.begin(domain);
        self.write(before);
        let (gap, index) = (self.padded.len() as u32, self.messages.len() as u32);
        self.write(&(Hash::ZERO, after));
        let (first, blocks) = self.end(start);
        let next = std::mem::replace(&mut self.level(inner.level).message, index);
        self.messages.push(Message { first, blocks, gap, inner: Some(inner.hash), into, next });
        Planned { hash: into, level: inner.level + 1 }
    }

    /// As [`Hash::node`]. It may be written over one of its halves, if nothing else needs that.
    #[inline]
    pub fn node(&mut self, left: Planned<'a>, right: Planned<'a>, into: &'a Cell<Hash>) -> Planned<'a> {
        let (level, index) = (left.level.max(right.level), self.nodes.len() as u32);
        let next = std::mem::replace(&mut self.level(level).node, index);
        self.nodes.push(Node { halves: [left.hash, right.hash], into, next });
        Planned { hash: into, level: level + 1 }
    }

    pub fn run(mut self) {
        self.work();
    }

    #[inline]
    fn level(&mut self, level: usize) -> &mut Level {
        if self.levels.len() <= level {
            self.levels.resize(level + 32, EMPTY);
        }
        &mut self.levels[level]
    }

    #[inline]
    fn begin(&mut self, domain: Domain) -> usize {
        if self.padded.len() > MAX_PADDED_BYTES {
            self.work();
        }
        self.padded.push(domain as u8);
        self.padded.len() - 1
    }

    #[inline]
    fn write<T: BorshSerialize + ?Sized>(&mut self, value: &T) {
        value.serialize(&mut self.padded).expect("encoding into memory cannot fail");
    }

    /// Returns the message's first block, and how many it has.
    #[inline]
    fn end(&mut self, start: usize) -> (u32, u32) {
        let len = self.padded.len() - start;
        // A fixed length needs no call of `memset`.
        self.padded.extend_from_slice(&[0; BLOCK + 8]);
        self.padded.truncate(start + padded_len(len));
        pad(&mut self.padded[start..], len, len as u64);
        assert!(u32::try_from(self.padded.len()).is_ok(), "no message has gigabytes");
        ((start / BLOCK) as u32, (padded_len(len) / BLOCK) as u32)
    }

    fn work(&mut self) {
        let lanes = sha256::detect();
        let longest_first = std::mem::replace(&mut self.by_length, [END; _]).into_iter().rev();
        hash_messages(&self.messages, longest_first, &mut self.padded, lanes);
        for level in self.levels.drain(..) {
            if level.message != END {
                hash_messages(&self.messages, [level.message], &mut self.padded, lanes);
            }
            if level.node != END {
                hash_nodes(&self.nodes, level.node, lanes);
            }
        }
        self.nodes.clear();
        self.messages.clear();
        self.padded.clear();
    }
}

/// Those of one list, a batch at a time.
fn hash_nodes(nodes: &[Node], mut next: u32, lanes: Option<Sha256>) {
    let (mut halves, mut cells) = ([[[0; 32]; 2]; LANES], [nodes[next as usize].into; LANES]);
    while next != END {
        let mut len = 0;
        while let Some(node) = nodes.get(next as usize).filter(|_| len < LANES) {
            halves[len] = [node.halves[0].get().0, node.halves[1].get().0];
            cells[len] = node.into;
            (next, len) = (node.next, len + 1);
        }
        let cells = cells[..len].iter();
        match lanes.filter(|_| len > BLOCKS_PER_STEP) {
            Some(lanes) => {
                cells.zip(&(lanes.nodes)(Domain::Node as u8, &halves)).for_each(|(into, &it)| into.set(Hash(it)))
            }
            None => cells.zip(&halves).for_each(|(into, it)| into.set(Hash::node(&Hash(it[0]), &Hash(it[1])))),
        }
    }
}

/// Those of some lists, which may share a batch.
fn hash_messages(messages: &[Message], lists: impl IntoIterator<Item = u32>, padded: &mut [u8], lanes: Option<Sha256>) {
    let Some(any) = messages.first() else { return };
    let (mut batch, mut len) = ([any; LANES], 0);
    for mut next in lists {
        while let Some(message) = messages.get(next as usize) {
            if let Some(inner) = message.inner {
                padded[message.gap as usize..][..size_of::<Hash>()].copy_from_slice(&inner.get().0);
            }
            batch[len] = message;
            (next, len) = (message.next, (len + 1) % LANES);
            if len == 0 {
                hash_batch(&batch, padded, lanes);
            }
        }
    }
    hash_batch(&batch[..len], padded, lanes);
}

fn hash_batch(batch: &[&Message], padded: &[u8], lanes: Option<Sha256>) {
    let (mut blocks, mut total, mut longest) = ([&[][..]; LANES], 0, 0);
    for (message, blocks) in batch.iter().zip(&mut blocks) {
        *blocks = &padded.as_chunks().0[message.first as usize..][..message.blocks as usize];
        (total, longest) = (total + blocks.len(), longest.max(blocks.len()));
    }
    let cells = batch.iter().map(|message| message.into);
    match lanes.filter(|_| total > BLOCKS_PER_STEP * longest) {
        Some(lanes) => cells.zip(&(lanes.digests)(&blocks)).for_each(|(into, &it)| into.set(Hash(it))),
        None => cells.zip(&blocks).for_each(|(into, it)| into.set(Hash::finish(INITIAL_STATE, it))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use sha2::{Digest, Sha256};

    #[test]
    fn any_number_of_messages_of_any_lengths_hash_as_they_do_alone() {
        let mut random = fastrand::Rng::with_seed(1);
        for (count, longest) in (0..70).chain([1000]).flat_map(|count| [1, 70, 700].map(|longest| (count, longest))) {
            let message = |_| (0..random.usize(..=longest)).map(|_| random.u8(..)).collect();
            let messages: Vec<Vec<u8>> = (0..count).map(message).collect();
            let alone: Vec<_> = messages.iter().map(|message| Hash::of(Domain::Page, message)).collect();
            assert_eq!(Hash::of_each(Domain::Page, &messages), alone, "{count} messages of up to {longest} bytes");
        }
    }

    /// All the lanes are full, so they are used wherever the processor has them. Half end a block before the others.
    #[test]
    fn every_length_is_sha_256_in_every_lane() {
        let mut random = fastrand::Rng::with_seed(3);
        for len in 0..=5 * BLOCK {
            let message = |lane| (0..len + lane % 2 * BLOCK).map(|_| random.u8(..)).collect();
            let messages: Vec<Vec<u8>> = (0..LANES).map(message).collect();
            for (message, hash) in messages.iter().zip(Hash::of_each(Domain::Page, &messages)) {
                let expected = Sha256::new_with_prefix([Domain::Page as u8]).chain_update(codec::encode(message));
                assert_eq!(hash.0, expected.finalize()[..], "{} bytes", message.len());
            }
        }
    }

    #[test]
    fn hashes_of_hashes_are_right_though_the_plan_fills_up_on_the_way() {
        let (mut random, cells) = (fastrand::Rng::with_seed(2), vec![Cell::new(Hash([7; 32])); 5000]);
        let (mut plan, mut made) = (Plan::default(), vec![(Planned::known(&cells[0]), cells[0].get())]);
        for into in &cells[1..] {
            let ((left, left_hash), (right, right_hash)) =
                (made[random.usize(..made.len())], made[random.usize(..made.len())]);
            let bytes = vec![random.u8(..); random.usize(..200)];
            made.push(match random.u8(..3) {
                0 => (plan.of(Domain::Page, &bytes, into), Hash::of(Domain::Page, &bytes)),
                1 => (
                    plan.around(Domain::Link, (&bytes, left, &9u16), into),
                    Hash::of(Domain::Link, &(&bytes, left_hash, 9u16)),
                ),
                _ => (plan.node(left, right, into), Hash::node(&left_hash, &right_hash)),
            });
        }
        plan.run();
        assert!(made.iter().zip(&cells).all(|(&(_, expected), cell)| cell.get() == expected));
    }
}

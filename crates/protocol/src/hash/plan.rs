//! Hashes that are noted first and worked out together, a level at a time, so that they can share a vector's lanes.

use super::{Domain, Hash, pad, padded_len, padded_node, write_halves};
use borsh::BorshSerialize;
use lanes::sha256::{self, BLOCK, INITIAL_STATE, LANES};
use std::cell::Cell;

/// A step of all the lanes takes as long as this many blocks one by one.
pub(super) const BLOCKS_PER_STEP: usize = 7;
/// A plan that has copied more than this works out what it has, so that it stays in the cache.
const MAX_PADDED_BYTES: usize = 60 << 10;

/// Lanes wait for the longest message among them. Only the first level has long ones, so it has a list for each length.
const LENGTHS: usize = 12;
const END: u32 = u32::MAX;

/// Each hash is written to a cell of the caller's, by the time that [`Plan::run`] returns.
pub struct Plan<'a> {
    jobs: Vec<Job<'a>>,
    /// The newest job of each list: those of the first level, longest first, and then one for each later level. A job needs
    /// only the results of earlier levels.
    lists: Vec<u32>,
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

#[derive(Clone, Copy)]
struct Job<'a> {
    input: Input<'a>,
    into: &'a Cell<Hash>,
    /// In its list.
    next: u32,
}

#[derive(Clone, Copy)]
enum Input<'a> {
    Node(&'a Cell<Hash>, &'a Cell<Hash>),
    /// Some blocks of `padded`, into which a hash may have to be copied first, at the byte `gap`.
    Message {
        first: u16,
        blocks: u32,
        gap: u32,
        inner: Option<&'a Cell<Hash>>,
    },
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
    /// With room for about so many hashes.
    pub fn with_capacity(hashes: usize) -> Self {
        let mut lists = Vec::with_capacity(4 * LENGTHS);
        lists.resize(LENGTHS, END);
        Self {
            jobs: Vec::with_capacity(hashes),
            lists,
            padded: Vec::with_capacity((3 * BLOCK * hashes).min(MAX_PADDED_BYTES + 16 * BLOCK)),
        }
    }

    /// As [`Hash::of`].
    pub fn of<T: BorshSerialize + ?Sized>(&mut self, domain: Domain, value: &T, into: &'a Cell<Hash>) -> Planned<'a> {
        let start = self.begin(domain);
        self.write(value);
        let input = self.end(start, 0, None);
        self.add(0, input, into)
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
        let gap = self.padded.len();
        self.write(&(Hash::ZERO, after));
        let input = self.end(start, gap, Some(inner.hash));
        self.add(inner.level, input, into)
    }

    /// As [`Hash::node`]. It may be written over one of its halves, if nothing else needs that.
    #[inline]
    pub fn node(&mut self, left: Planned<'a>, right: Planned<'a>, into: &'a Cell<Hash>) -> Planned<'a> {
        self.add(left.level.max(right.level), Input::Node(left.hash, right.hash), into)
    }

    pub fn run(mut self) {
        self.work();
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

    #[inline]
    fn end(&mut self, start: usize, gap: usize, inner: Option<&'a Cell<Hash>>) -> Input<'a> {
        let len = self.padded.len() - start;
        // A fixed length needs no call of `memset`.
        self.padded.extend_from_slice(&[0; BLOCK + 8]);
        self.padded.truncate(start + padded_len(len));
        pad(&mut self.padded[start..], len, len as u64);
        let small = |number| u32::try_from(number).expect("no message has gigabytes");
        Input::Message { first: (start / BLOCK) as u16, blocks: small(padded_len(len) / BLOCK), gap: small(gap), inner }
    }

    #[inline]
    fn add(&mut self, level: usize, input: Input<'a>, into: &'a Cell<Hash>) -> Planned<'a> {
        let list = match input {
            _ if level > 0 => LENGTHS + level - 1,
            Input::Node(..) => LENGTHS - 2,
            Input::Message { blocks, .. } => LENGTHS.saturating_sub(blocks as usize),
        };
        while self.lists.len() <= list {
            self.lists.push(END);
        }
        let next = std::mem::replace(&mut self.lists[list], self.jobs.len() as u32);
        self.jobs.push(Job { input, into, next });
        Planned { hash: into, level: level + 1 }
    }

    fn work(&mut self) {
        let mut batch = Batch {
            in_lanes: sha256::detect(),
            padded: &mut self.padded,
            jobs: [None; _],
            len: 0,
            nodes: [padded_node(&Hash::ZERO, &Hash::ZERO); _],
        };
        for (list, newest) in self.lists.iter_mut().enumerate() {
            let mut next = std::mem::replace(newest, END);
            while let Some(job) = self.jobs.get(next as usize) {
                batch.push(job);
                next = job.next;
            }
            if list + 1 >= LENGTHS && batch.len > 0 {
                batch.work();
            }
        }
        self.jobs.clear();
        self.padded.clear();
    }
}

/// Jobs of one level, at most one for each lane.
struct Batch<'b, 'a> {
    in_lanes: Option<sha256::Digests>,
    padded: &'b mut [u8],
    jobs: [Option<&'b Job<'a>>; LANES],
    len: usize,
    /// The message of each job that is a node.
    nodes: [[u8; 2 * BLOCK]; LANES],
}

impl<'b, 'a> Batch<'b, 'a> {
    #[inline]
    fn push(&mut self, job: &'b Job<'a>) {
        match job.input {
            Input::Node(left, right) => write_halves(&mut self.nodes[self.len], &left.get(), &right.get()),
            Input::Message { gap, inner: Some(inner), .. } => {
                self.padded[gap as usize..][..size_of::<Hash>()].copy_from_slice(&inner.get().0);
            }
            Input::Message { inner: None, .. } => {}
        }
        self.jobs[self.len] = Some(job);
        self.len += 1;
        if self.len == LANES {
            self.work();
        }
    }

    fn work(&mut self) {
        let jobs = self.jobs[..std::mem::take(&mut self.len)].iter().flatten();
        let (mut messages, mut total, mut longest) = ([&[][..]; LANES], 0, 0);
        for ((job, node), message) in jobs.clone().zip(&self.nodes).zip(&mut messages) {
            *message = match job.input {
                Input::Node(..) => node.as_chunks().0,
                Input::Message { first, blocks, .. } => &self.padded.as_chunks().0[first.into()..][..blocks as usize],
            };
            (total, longest) = (total + message.len(), longest.max(message.len()));
        }
        match self.in_lanes.filter(|_| total > BLOCKS_PER_STEP * longest) {
            Some(digests) => jobs.zip(&digests(&messages)).for_each(|(job, &it)| job.into.set(Hash(it))),
            None => jobs.zip(messages).for_each(|(job, it)| job.into.set(Hash::finish(INITIAL_STATE, it))),
        }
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

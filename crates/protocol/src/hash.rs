//! SHA-256, always behind a byte that says what is being hashed.

mod plan;

pub use plan::{Plan, Planned};

use crate::codec::hex_bytes;
use borsh::BorshSerialize;
use lanes::sha256::{BLOCK, INITIAL_STATE};
use sha2::block_api::compress256;
use std::cell::Cell;
use std::io;

hex_bytes!(
    /// A SHA-256 digest.
    Hash,
    32
);

/// The first byte under every hash, so that no value can pass for one of another kind. The numbers are pinned (N4).
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Domain {
    Node = 0,
    Genesis = 1,
    Header = 2,
    Body = 3,
    Record = 4,
    State = 5,
    Committee = 6,
    Directory = 7,
    Place = 8,
    Page = 9,
    Bucket = 10,
    StreamEntry = 11,
    Link = 12,
    Counts = 13,
    Bookkeeping = 14,
    Governance = 15,
    Charter = 16,
    Signers = 17,
    KeyChanges = 18,
    Seating = 19,
    Pad = 20,
    PageWithRecords = 21,
    Authorizations = 22,
    Payees = 23,
    Leg = 24,
    Export = 25,
    Cut = 26,
    OrderKey = 27,
    Terms = 28,
    RowPath = 29,
    Fingerprint = 30,
    Fingerprints = 31,
    // Digests that get signed.
    Transfer = 32,
    Statement = 33,
    Report = 34,
    Suspect = 35,
    Rejoin = 36,
    Command = 37,
    Health = 38,
    Archived = 39,
    Attestation = 40,
    Balance = 41,
    Witnessed = 42,
    Operation = 43,
    ArchiveReport = 45,
    Absence = 48,
    WitnessedFor = 49,
    Payment = 52,
    // Stored, like the first group.
    Rows = 56,
    RowFork = 57,
    Carried = 58,
    // Never sent or stored.
    Derived = 64,
}

impl Hash {
    /// The root of an empty tree.
    pub const ZERO: Self = Self([0; 32]);

    pub fn of<T: BorshSerialize + ?Sized>(domain: Domain, value: &T) -> Self {
        let mut hasher = Hasher::new(domain);
        value.serialize(&mut hasher).expect("hashing cannot fail");
        hasher.finish()
    }

    /// As [`Hash::of`] for each value, but several at a time.
    pub fn of_each<'v, T: BorshSerialize + 'v>(
        domain: Domain,
        values: impl IntoIterator<Item = &'v T, IntoIter: Clone>,
    ) -> Vec<Self> {
        let values = values.into_iter();
        let mut hashes = vec![Self::ZERO; values.clone().count()];
        if hashes.len() <= plan::BLOCKS_PER_STEP {
            values.zip(&mut hashes).for_each(|(value, hash)| *hash = Self::of(domain, value));
            return hashes;
        }
        let mut plan = Plan::for_values::<T>(hashes.len(), 0);
        for (value, hash) in values.zip(&mut hashes) {
            plan.of(domain, value, Cell::from_mut(hash));
        }
        plan.run();
        hashes
    }

    /// An inner node of any Merkle tree.
    pub fn node(left: &Self, right: &Self) -> Self {
        let mut bytes = [0; 2 * BLOCK];
        bytes[0] = Domain::Node as u8;
        bytes[1..33].copy_from_slice(&left.0);
        bytes[33..65].copy_from_slice(&right.0);
        pad(&mut bytes, 65, 65);
        Self::finish(INITIAL_STATE, bytes.as_chunks().0)
    }

    #[inline]
    fn finish(mut state: [u32; 8], padded: &[[u8; BLOCK]]) -> Self {
        compress256(&mut state, padded);
        Self(*state.map(u32::to_be_bytes).as_flattened().first_chunk().expect("eight words"))
    }
}

#[inline]
fn padded_len(len: usize) -> usize {
    (len + 9).next_multiple_of(BLOCK)
}

/// `tail` has the last `len` of `total` bytes, and then zeros up to the end of the last block.
#[inline]
fn pad(tail: &mut [u8], len: usize, total: u64) {
    tail[len] = 0x80;
    *tail.last_chunk_mut().expect("it is at least a block") = (8 * total).to_be_bytes();
}

const BUFFER: usize = 4 * BLOCK;

/// Gathers an encoding's many small writes. Most inputs are a block or two, for which the library's own buffering and
/// padding cost a third as much as its compression.
struct Hasher {
    state: [u32; 8],
    /// With room for the padding.
    buffer: [u8; BUFFER + 2 * BLOCK],
    len: usize,
    compressed: u64,
}

impl Hasher {
    #[inline]
    fn new(domain: Domain) -> Self {
        let mut buffer = [0; _];
        buffer[0] = domain as u8;
        Self { state: INITIAL_STATE, buffer, len: 1, compressed: 0 }
    }

    fn overflow(&mut self, bytes: &[u8]) {
        let (filling, rest) = bytes.split_at(BUFFER - self.len);
        self.buffer[self.len..BUFFER].copy_from_slice(filling);
        compress256(&mut self.state, self.buffer[..BUFFER].as_chunks().0);
        let (blocks, rest) = rest.as_chunks();
        if !blocks.is_empty() {
            compress256(&mut self.state, blocks);
        }
        self.compressed += (BUFFER + BLOCK * blocks.len()) as u64;
        self.buffer[..BUFFER].fill(0);
        self.buffer[..rest.len()].copy_from_slice(rest);
        self.len = rest.len();
    }

    fn finish(&mut self) -> Hash {
        let tail = &mut self.buffer[..padded_len(self.len)];
        pad(tail, self.len, self.compressed + self.len as u64);
        Hash::finish(self.state, tail.as_chunks().0)
    }
}

impl io::Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self.buffer[..BUFFER].get_mut(self.len..self.len + bytes.len()) {
            Some(room) => {
                room.copy_from_slice(bytes);
                self.len += bytes.len();
            }
            None => self.overflow(bytes),
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sha2::{Digest, Sha256};

    #[test]
    fn it_is_sha_256_whatever_the_length_and_however_it_is_written() {
        let bytes: Vec<u8> = (0..1000u32).map(|at| (at * 7 + at / 256) as u8 | 1).collect();
        for (len, piece) in (0..=bytes.len()).flat_map(|len| [1, 40, 300, 1000].map(|piece| (len, piece))) {
            let mut hasher = Hasher::new(Domain::Page);
            bytes[..len].chunks(piece).for_each(|piece| io::Write::write_all(&mut hasher, piece).unwrap());
            let expected = Sha256::new_with_prefix([Domain::Page as u8]).chain_update(&bytes[..len]).finalize();
            assert_eq!(hasher.finish().0, expected[..], "{len} bytes, {piece} at a time");
        }
        let (left, right) = (Hash([1; 32]), Hash([2; 32]));
        assert_eq!(Hash::node(&left, &right), Hash::of(Domain::Node, &(left, right)));
    }
}

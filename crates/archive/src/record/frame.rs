//! The bytes of a segment or a snapshot: frames, one after another, of which the last is a seal.
//!
//! A frame's checksum covers its place too, so one that a disk has written elsewhere counts as damage.

use super::{Entry, Tips};
use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Height, NetworkId, ShardId, Time, codec};

const FORMAT: u16 = 1;
/// A frame's length and its checksum.
pub(super) const PREFIX_BYTES: usize = 8;
const LABEL_BYTES: usize = 19;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub segment: u64,
    pub offset: u64,
    pub len: u32,
    /// It tells this frame from one at the same place of another record.
    pub check: u32,
}

impl Position {
    pub(super) fn of(prefix: [u8; PREFIX_BYTES], segment: u64, offset: u64) -> Self {
        let (len, check) = codec::decode(&prefix).expect("any eight bytes are two numbers");
        Self { segment, offset, len, check }
    }

    pub(super) fn end(self) -> u64 {
        self.offset + u64::from(self.len)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Kind {
    Head,
    Entry,
    /// Of a snapshot.
    Part,
    Seal,
}

#[derive(Clone, Debug)]
pub struct Frame {
    pub position: Position,
    pub shard: ShardId,
    /// Of the shard's tip after it.
    pub height: Height,
    /// The keeper's, when it had the entry. Whoever derives dates goes by this, and not by its own.
    pub clock: Time,
    pub(super) kind: Kind,
    /// All of them, as they are stored.
    bytes: Vec<u8>,
}

/// A segment's first frame.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Head {
    pub network: NetworkId,
    /// The checksum of the seal of the segment before. So segments of two records cannot be mixed.
    pub previous: u32,
    /// Before this segment.
    pub tips: Tips,
}

impl Head {
    pub fn payload(&self) -> Vec<u8> {
        compress(&codec::encode(&(FORMAT, self)))
    }
}

impl Frame {
    pub fn entry(&self) -> Result<Entry, Error> {
        codec::decode(&self.content()?).map_err(|why| self.unreadable(why))
    }

    pub(super) fn head(&self) -> Result<Head, Error> {
        match self.content()?.split_first_chunk() {
            Some((format, head)) if self.kind == Kind::Head && *format == FORMAT.to_le_bytes() => {
                codec::decode(head).map_err(|why| self.unreadable(why))
            }
            _ => Err(self.unreadable("its format is not this build's")),
        }
    }

    pub(super) fn has_payload(&self) -> bool {
        self.bytes.len() > PREFIX_BYTES + LABEL_BYTES
    }

    pub(super) fn content(&self) -> Result<Vec<u8>, Error> {
        let payload = &self.bytes[PREFIX_BYTES + LABEL_BYTES..];
        snap::raw::Decoder::new().decompress_vec(payload).map_err(|why| self.unreadable(why))
    }

    /// None unless these bytes were written at that place.
    pub(super) fn parse(position: Position, bytes: Vec<u8>) -> Option<Self> {
        let label = bytes.get(PREFIX_BYTES..PREFIX_BYTES + LABEL_BYTES)?;
        let is_whole = bytes.len() == position.len as usize
            && checksum(position.segment, position.offset, &bytes[PREFIX_BYTES..]) == position.check;
        let (kind, shard, height, clock) = codec::decode(label).ok().filter(|_| is_whole)?;
        Some(Self { position, shard, height, clock, kind, bytes })
    }

    fn unreadable(&self, why: impl std::fmt::Display) -> Error {
        let Position { segment, offset, .. } = self.position;
        Error::Unfit(format!("a later build has written byte {offset} of segment {segment} of its record: {why}"))
    }
}

/// A frame that has no place yet.
pub(super) struct Draft {
    pub kind: Kind,
    pub shard: ShardId,
    pub height: Height,
    pub clock: Time,
    pub payload: Vec<u8>,
}

impl Draft {
    /// One that is of no shard.
    pub fn plain(kind: Kind, clock: Time, payload: Vec<u8>) -> Self {
        Self { kind, shard: ShardId::GOVERNANCE, height: Height(0), clock, payload }
    }

    /// The seal of a mended segment, which has this checksum at this place. Four bytes can give a CRC-32 any value.
    pub fn seal_with(check: u32, clock: Time, segment: u64, offset: u64) -> Self {
        const POLYNOMIAL: u32 = 0xedb8_8320;
        let mut seal = Self::plain(Kind::Seal, clock, vec![0; 4]);
        let difference = check ^ seal.append_to(&mut Vec::new(), segment, offset).check;
        let step_back =
            |register: u32, _| if register >> 31 == 1 { (register ^ POLYNOMIAL) << 1 | 1 } else { register << 1 };
        seal.payload = (0..u32::BITS).fold(difference, step_back).to_le_bytes().into();
        seal
    }

    /// `bytes` will be written at `offset` of the file with this number.
    pub fn append_to(&self, bytes: &mut Vec<u8>, segment: u64, offset: u64) -> Position {
        let start = bytes.len();
        bytes.extend([0; PREFIX_BYTES]);
        codec::encode_onto(bytes, &(self.kind, self.shard, self.height, self.clock));
        bytes.extend(&self.payload);
        let (offset, len) = (offset + start as u64, u32::try_from(bytes.len() - start).expect("a frame is short"));
        let check = checksum(segment, offset, &bytes[start + PREFIX_BYTES..]);
        bytes[start..][..PREFIX_BYTES].copy_from_slice(&codec::encode(&(len, check)));
        Position { segment, offset, len, check }
    }
}

pub(super) fn compress(content: &[u8]) -> Vec<u8> {
    snap::raw::Encoder::new().compress_vec(content).expect("a frame is short")
}

fn checksum(segment: u64, offset: u64, rest: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&codec::encode(&(segment, offset, rest.len() as u64)));
    hasher.update(rest);
    hasher.finalize()
}

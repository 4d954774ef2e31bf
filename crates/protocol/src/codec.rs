//! N4: the one canonical encoding, used on the wire, on disk and under every hash.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io::Read;

/// Bytes that are not the canonical encoding of what they should be.
#[derive(Debug, thiserror::Error)]
#[error("malformed {what}: {source}")]
pub struct Malformed {
    what: &'static str,
    source: std::io::Error,
}

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding into memory cannot fail")
}

pub fn encode_onto<T: BorshSerialize + ?Sized>(buffer: &mut Vec<u8>, value: &T) {
    value.serialize(buffer).expect("encoding into memory cannot fail");
}

pub fn encoded_len<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

/// Decodes all of `bytes`. A claimed length allocates at most a mebibyte before its elements arrive, and what would
/// swell in memory is [padded](PADDED_BYTES). So the caller's limit on `bytes` also limits memory.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Malformed> {
    let what = std::any::type_name::<T>().rsplit("::").next().unwrap_or_default();
    borsh::from_slice(bytes).map_err(|source| Malformed { what, source })
}

/// M7: an entry of a block or a stream takes hundreds of bytes in memory, however little it says. So the kinds that can
/// say little are filled up with zeros to this length. No frame then swells much, and none has to be refused.
pub const PADDED_BYTES: usize = 128;

pub(crate) fn write_padded<T: BorshSerialize>(value: &T, writer: &mut impl std::io::Write) -> std::io::Result<()> {
    value.serialize(writer)?;
    writer.write_all(&[0; PADDED_BYTES][..padding(value)])
}

pub(crate) fn read_padded<T: BorshSerialize + BorshDeserialize>(reader: &mut impl std::io::Read) -> std::io::Result<T> {
    let (value, mut padded) = (T::deserialize_reader(reader)?, [0; PADDED_BYTES]);
    reader.read_exact(&mut padded[..padding(&value)])?;
    if padded == [0; PADDED_BYTES] { Ok(value) } else { refuse("its padding is not zero") }
}

fn padding(value: &impl BorshSerialize) -> usize {
    // Writing stops at the buffer's end, so a large value costs no more than a small one.
    let mut room = &mut [0; PADDED_BYTES][..];
    value.serialize(&mut room).map_or(0, |()| room.len())
}

/// A list that is refused by its count, before any element is read.
pub(crate) fn read_at_most<const MOST: usize, T: BorshDeserialize>(reader: &mut impl Read) -> std::io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MOST {
        return refuse(&format!("a list has {count} items where at most {MOST} are allowed"));
    }
    let mut list = Vec::with_capacity(count);
    for _ in 0..count {
        list.push(T::deserialize_reader(reader)?);
    }
    Ok(list)
}

/// U2: announces a field that format 4 lacks, in the middle of a value. The field after it never begins so.
const MARKER: [u8; 4] = [0xff; 4];

/// Such a field takes no bytes if it is the default.
pub(crate) fn write_marked<T: BorshSerialize + Default + PartialEq>(
    value: &T,
    writer: &mut impl std::io::Write,
) -> std::io::Result<()> {
    if *value == T::default() { Ok(()) } else { (MARKER, value).serialize(writer) }
}

/// Such a field, and the next.
pub(crate) fn read_marked<T: BorshDeserialize + Default + PartialEq, Next: BorshDeserialize>(
    reader: &mut impl Read,
) -> std::io::Result<(T, Next)> {
    let first = <[u8; 4]>::deserialize_reader(reader)?;
    if first != MARKER {
        return Ok((T::default(), Next::deserialize_reader(&mut first.chain(reader))?));
    }
    let both: (T, Next) = BorshDeserialize::deserialize_reader(reader)?;
    if both.0 == T::default() { refuse("a marked field is empty") } else { Ok(both) }
}

pub fn refuse<T>(why: &str) -> std::io::Result<T> {
    Err(std::io::Error::new(std::io::ErrorKind::InvalidData, why))
}

/// JSON holds a type as the text of its `Display` and `FromStr`.
macro_rules! json_as_text {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

/// A fixed run of bytes that people see in hexadecimal.
macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $len]);

        impl Ord for $name {
            /// Byte by byte. The first eight nearly always decide, which saves a call of `memcmp`.
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let head = |bytes: &[u8; $len]| bytes.first_chunk().copied().map(u64::from_be_bytes);
                head(&self.0).cmp(&head(&other.0)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                write!(f, "{self:.8}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|_| format!("expected {} hexadecimal digits", 2 * $len))?;
                Ok(Self(bytes))
            }
        }

        crate::codec::json_as_text!($name);
    };
}

pub(crate) use {hex_bytes, json_as_text};

//! Numbers that must never be mistaken for each other.

use crate::SEATS;
use crate::codec::{hex_bytes, json_as_text, refuse};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, io};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        number!($(#[$doc])* $name($inner));

        impl $name {
            /// Saturates, since a liar may name any number.
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }
    };
}

counter!(
    /// A block's place in its shard's log. The genesis is 0.
    Height(u64)
);
counter!(
    /// One leader's term within an epoch.
    View(u64)
);
counter!(
    /// One committee's term (S8).
    Epoch(u64)
);
counter!(
    /// How many owners a bucket has had, the present one included (Q3).
    Generation(u32)
);
number!(
    /// Whole minor units of money (M1).
    Amount(u64)
);

impl Height {
    const APART: u64 = 1 << 63;

    /// N3: what a log files a record under that comes long after its time. Only a read from such a height finds it.
    pub fn apart(self) -> Self {
        Self(self.0 | Self::APART)
    }

    pub fn is_apart(self) -> bool {
        self.0 & Self::APART != 0
    }

    /// Undoes [`Self::apart`].
    pub fn plain(self) -> Self {
        Self(self.0 & !Self::APART)
    }
}

impl Amount {
    pub const ZERO: Self = Self(0);

    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }
}

/// A number below a bound, which decoding enforces so that it is always safe as an index.
macro_rules! index {
    ($(#[$doc:meta])* $name:ident($inner:ty) below $count:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, Serialize, Deserialize)]
        #[serde(try_from = "usize")]
        pub struct $name($inner);

        impl $name {
            pub const COUNT: usize = $count;

            /// Panics when out of range: input goes through `try_from`.
            pub const fn new(index: usize) -> Self {
                assert!(index < Self::COUNT);
                Self(index as $inner)
            }

            pub const fn index(self) -> usize {
                self.0 as usize
            }

            pub fn all() -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
                (0..Self::COUNT).map(Self::new)
            }
        }

        impl TryFrom<usize> for $name {
            type Error = String;

            fn try_from(index: usize) -> Result<Self, String> {
                if index < Self::COUNT {
                    return Ok(Self::new(index));
                }
                Err(format!("no {} {index}: they run from 0 to {}", stringify!($name).to_lowercase(), Self::COUNT - 1))
            }
        }

        impl BorshDeserialize for $name {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                Self::try_from(usize::from(<$inner>::deserialize_reader(reader)?)).or_else(|why| refuse(&why))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

index!(
    /// A validator's place in its committee.
    Seat(u8) below SEATS
);
index!(
    /// One of the equal parts of the account space: the unit of placement (G1).
    Bucket(u16) below 1 << Bucket::BITS
);

impl Seat {
    /// The seat `steps` further round the table.
    pub fn after(self, steps: u64) -> Self {
        Self::new((self.index() + (steps % SEATS as u64) as usize) % SEATS)
    }

    /// Every seat once, beginning with this one.
    pub fn round(self) -> impl Iterator<Item = Self> + Clone {
        (0..SEATS as u64).map(move |steps| self.after(steps))
    }
}

impl Bucket {
    pub const BITS: usize = 14;
}

/// A ledger shard, numbered from 0, or governance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    pub const GOVERNANCE: Self = Self(u16::MAX);

    /// Its index in tables of all shards: governance first, then the ledger shards.
    pub fn slot(self) -> usize {
        self.0.wrapping_add(1).into()
    }

    pub fn from_slot(slot: usize) -> Self {
        Self((slot as u16).wrapping_sub(1))
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if *self == Self::GOVERNANCE { f.pad("gov") } else { self.0.fmt(f) }
    }
}

impl fmt::Debug for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "shard {self}")
    }
}

impl std::str::FromStr for ShardId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "gov" => Ok(Self::GOVERNANCE),
            _ => text.parse().map(Self).map_err(|_| format!("`{text}` is no shard: give a number from 0, or `gov`")),
        }
    }
}

json_as_text!(ShardId);

hex_bytes!(
    /// Drawn at random with the genesis. Every signature covers it, so nothing carries over to another network.
    NetworkId,
    16
);

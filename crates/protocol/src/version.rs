//! U1: every version number. Each rises by itself, so that a new message voids no file and no receipt.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// In the hello of every link. It rises when the messages change, and with new rules, by one in a release. A build
/// speaks the last release's too (U6). What version 7 adds is sent only from rules 8 on.
pub const LINK_VERSION: u16 = 7;

/// The rules by which a shard's blocks execute. A genesis's `version` names those of height 0, and operators raise
/// them (U4). Logs and backups are replayed, so every build keeps all earlier rules (U3).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Rules(pub u16);

impl Rules {
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    pub const V8: Self = Self(8);
    /// I1 to I8.
    pub const KEYS: Self = Self::V8;
    /// The last that this build knows. New networks open with them.
    pub const NEWEST: Self = Self::V8;
}

impl fmt::Display for Rules {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

// The newest layout of each kind of file. One rises only when the bytes of its kind change, and then to the number of
// the rules that change them. A file has the oldest layout that can hold it, so that the last release reads it (U6).

/// Of a page on a validator's disk, in the log and in a saved snapshot alike.
pub const PAGE_LAYOUT: u16 = Rules::NEWEST.0;
/// Of a snapshot's parts, on a disk or on a link.
pub const SNAPSHOT_LAYOUT: u16 = Rules::NEWEST.0;
/// Of the file of a shard's opening balances.
pub const OPENING_LAYOUT: u16 = 8;
/// Of a backup's manifest.
pub const BACKUP_LAYOUT: u16 = 4;
/// Of an export's folder.
pub const EXPORT_LAYOUT: u16 = 8;
/// Of a receipt that is saved as JSON.
pub const RECEIPT_LAYOUT: u16 = 5;

/// Of every kind of file. It and all later ones are read for ever.
pub const FIRST_LAYOUT: u16 = 4;

/// Whether this build reads a file, given the `newest` layout of its kind.
pub fn reads(found: impl Into<u64>, newest: u16) -> bool {
    (FIRST_LAYOUT.into()..=newest.into()).contains(&found.into())
}

/// What an error says of a file that it does not.
pub fn mismatch(found: impl fmt::Display, newest: u16) -> String {
    match newest {
        FIRST_LAYOUT => format!("has format version {found}, and this build reads version {newest}"),
        _ => format!("has format version {found}, and this build reads versions {FIRST_LAYOUT} to {newest}"),
    }
}

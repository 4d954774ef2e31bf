//! U1: every version number. Each rises by itself, so that a new message voids no file and no receipt.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// In the hello of every link. It rises when the messages change, by one in a release, which cuts off the gates of two
/// versions ago. A build speaks the one before too (U6). What version 7 adds is sent only from rules 8 on.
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
    pub const V9: Self = Self(9);
    pub const OLDEST: Self = Self::V4;
    /// The last that this build knows. New networks open with them.
    pub const NEWEST: Self = Self::V9;
}

/// Every switch: the first rules under which something holds.
impl Rules {
    /// U2: state that rules 4 lack, the switch itself, and the commands and orders that came with it.
    pub const EXTENSION: Self = Self::V5;
    /// P8.
    pub const OPERATIONS: Self = Self::V5;
    /// Of over 32 bytes.
    pub const LONG_REFERENCES: Self = Self::V5;
    /// V1.
    pub const SEALED_BALANCES: Self = Self::V5;
    /// V4.
    pub const ROLES: Self = Self::V5;
    /// R8: every shard knows the operators.
    pub const PUBLISHED_OPERATORS: Self = Self::V5;
    /// R9.
    pub const MARKS: Self = Self::V5;
    /// N3: the log may go once two archives have it, however many are listed.
    pub const TWO_ARCHIVES: Self = Self::V5;
    /// G3: a standby that follows a shard without taking a seat is its reserve, and is free for others.
    pub const RESERVES: Self = Self::V5;
    /// G3: a key that is set aside counts again if its replacement is held up for too long.
    pub const BOUNDED_HOLDUPS: Self = Self::V5;
    /// G4: a replacement is called off once its validator is back, or it has no grounds.
    pub const CALLING_OFF: Self = Self::V5;

    /// M10.
    pub const FINGERPRINTS: Self = Self::V6;
    /// G2: settlements go ahead of their buckets, and parcels are small and sorted.
    pub const BATCHED_MOVES: Self = Self::V6;
    /// G2: a shard that is being filled waits for a donor that makes no blocks, and stops filling when its moves are cancelled.
    pub const FILLING_WAITS: Self = Self::V6;
    /// V4: each change of rights makes a new directory.
    pub const DATED_RIGHTS: Self = Self::V6;
    /// N3: a drain waits for archives that are not listed yet.
    pub const AWAITED_ARCHIVES: Self = Self::V6;
    /// G3: two names of a site need not be spelt alike.
    pub const LOOSE_SITES: Self = Self::V6;
    /// G4: a validator that was taken for dead is back once nobody misses it.
    pub const CALLING_OFF_UNMISSED: Self = Self::V6;
    /// D8: a genesis names the networks that it continues.
    pub const CONTINUES: Self = Self::V6;

    /// M10: each account has lists of its own, and what may have been forgotten is refused.
    pub const FINGERPRINT_LISTS: Self = Self::V7;
    /// G2: the old owner cuts a heavy step short.
    pub const SHORTENED_STEPS: Self = Self::V7;
    /// G4: a shard that is out of touch calls off no replacement.
    pub const CALLING_OFF_IN_TOUCH: Self = Self::V7;

    /// I1 to I8: idempotency keys and refunds. The fingerprints are frozen.
    pub const KEYS: Self = Self::V8;
    /// P15: a snapshot holds its authorizations packed.
    pub const PACKED_RECORDS: Self = Self::V8;
    /// G2: small batches do not wait for each other's acknowledgements.
    pub const SMALL_BATCHES: Self = Self::V8;
    /// G2: the rest of a step that was cut short waits like any other, and can be called off.
    pub const WAITING_RESTS: Self = Self::V8;
    /// G2: the accounts of a crowded bucket go ahead of it as copies.
    pub const COPIES: Self = Self::V8;
    /// C1 to C6: an account's key can change, and it may have a controller.
    pub const CONTROL: Self = Self::V8;
    /// P11, P13: a hold gives its card back what it did not pay, and a period may begin at any minute.
    pub const FAIR_LIMITS: Self = Self::V8;

    /// I1, I9: a row shows whether it was paid, its terms are whole, and no other party's stops what is owed.
    pub const OWED_KEYS: Self = Self::V9;
    /// I3: a bucket keeps free rows for accounts that pay out all they have.
    pub const LAST_ROWS: Self = Self::V9;
    /// C3, C5: a new key has room beside the old one's holds, and a mandate shows that it has had another key.
    pub const MARKED_RECORDS: Self = Self::V9;
    /// P13: a period does not end for a clock that is some seconds behind the one that began it.
    pub const STEADY_PERIODS: Self = Self::V9;
    /// G5: a rescue is not given again while it succeeds.
    pub const ONE_RESCUE: Self = Self::V9;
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
pub const RECEIPT_LAYOUT: u16 = 8;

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

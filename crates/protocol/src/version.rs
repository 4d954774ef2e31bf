//! N4: every version number. Each rises by itself, so that a new message voids no file and no receipt.

/// In the hello of every link. It rises when the messages change, and a peer with another is refused.
pub const LINK_VERSION: u16 = 5;

/// What a genesis's `version` names: the rules by which blocks execute, from height 0.
pub const RULES_VERSION: u16 = 4;

// A layout rises only when the bytes of its kind of file change. Every earlier one from 4 on must still be read.

/// Of a page on a validator's disk, in the log and in a saved snapshot alike.
pub const PAGE_LAYOUT: u16 = 4;
/// Of a snapshot's parts, on a disk or on a link.
pub const SNAPSHOT_LAYOUT: u16 = 4;
/// Of the file of a shard's opening balances.
pub const OPENING_LAYOUT: u16 = 4;
/// Of a backup's manifest.
pub const BACKUP_LAYOUT: u16 = 4;
/// Of a receipt that is saved as JSON.
pub const RECEIPT_LAYOUT: u16 = 4;

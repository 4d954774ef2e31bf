//! The records of the log, the blocks in memory, and the gate of S7.

pub mod block_tree;
pub mod budget;
pub mod durability;
pub mod holdings;
pub mod pieces;
pub mod record;
pub mod snapshots;
pub mod survey;

/// A run is no longer than this, unless its first certificate is further on.
pub const RUN_BYTES: usize = 256 << 10;

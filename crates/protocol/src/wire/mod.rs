//! Every message that crosses a link. The link itself says who sent it (N1).

mod archive_report;
mod archived;
mod client;
mod floor;
mod governance;
mod peer;

pub use archive_report::{ArchiveReport, SignedArchiveReport, Storage};
pub use archived::Archived;
pub use client::{CallerId, Leadership, Limit, Moving, Refusal, Reply, Request, Status, ValidatorState};
pub use floor::{FloorCheck, FloorMessage, Outsider, Witnessed};
pub use governance::{Membership, Rights};
pub use peer::{
    Audience, CatchUp, ConsensusMessage, Heartbeat, MusterAnswer, PayeeTag, PeerMessage, Proposal, Relay, RollAnswer,
    Subscriber, Word,
};

use crate::{Block, Certificate, Height};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

/// The largest frame that a validator sends, or takes from another validator.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
/// The largest frame that a validator takes from a client.
pub const MAX_REQUEST_BYTES: usize = 32 << 10;
/// M7: in the number of a client's connection, these low bits count connections, and the rest are the start of its access key.
pub const CONNECTION_BITS: u32 = 40;
/// L1: the most clients that one [`Audience`] names.
pub const MAX_SUBSCRIBERS: usize = 256;
/// L1: a client that subscribes under this wants no more ballots. Before link version 7 it was a name like any other.
pub const NO_NAME: u64 = 0;

/// L4: the most that a [`FinalRun`] holds. No validator holds more than this above its final block, so every log has
/// final certificates at most this far apart, and can be served in runs that fit a frame.
pub const MAX_RUN_BLOCKS: usize = 1024;
/// Of the encoded blocks.
pub const MAX_RUN_BYTES: usize = MAX_FRAME_BYTES - (1 << 20);

/// Consecutive final blocks within one epoch, and the final certificate of the last.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalRun {
    pub blocks: Vec<Arc<Block>>,
    pub certificate: Certificate,
}

/// Asks for a snapshot one part at a time. Part 0 names the snapshot's height; each later request repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartId {
    /// For part 0 the server chooses, and heeds this only for a [saved](Request::SavedSnapshot) snapshot.
    pub height: Height,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotPart {
    pub id: PartId,
    pub bytes: Vec<u8>,
}

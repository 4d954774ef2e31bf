//! Agreement among the seven validators of one shard, by the rules of `docs/protocol.md`.
//!
//! Safety is in two short files without clocks: `voting` says what may be signed, and `start` where a new view begins.
//! All the rest is about getting there soon. Blocks are only heights and hashes here; [`Blocks`] knows what is in them.

mod floors;
mod peers;
mod ready;
mod replica;
mod restart;
mod start;
mod voting;

pub use floors::{FLOOR_PATIENCE_AT_START, Floors};
pub use peers::Peers;
pub use ready::{Note, Outgoing, Ready, Reason};
pub use replica::{Replica, Timing};
pub use start::{Adoption, Held, choose_adoption, choose_start};
pub use voting::{Mark, Marks, VotingState};

use protocol::{
    Block, BlockId, Certificate, Committee, Epoch, Hash, Height, Seat, StreamCounts, Time, Verified, Verifier,
};
use std::sync::Arc;

/// The shard's blocks, as agreement needs them. One that is held is executed, and is on disk by the next sync (S7).
pub trait Blocks {
    /// The newest final block.
    fn tip(&self) -> BlockId;

    fn tip_certificate(&self) -> Option<&Certificate>;

    /// The committee that signs the tip's children.
    fn committee(&self) -> &Committee;

    /// The block with which that committee's epoch began.
    fn origin(&self) -> BlockId;

    /// G5: the number of the latest charter by which governance has given the shard a committee.
    fn charter_number(&self) -> u64;

    /// The epoch that `seat` last ended by a final `Rejoin`, and that rejoin's nonce.
    fn last_rejoin(&self, seat: Seat) -> Option<(Epoch, [u8; 16])>;

    /// The hash at `height` on the way to a block that is held.
    fn ancestor(&self, of: BlockId, height: Height) -> Option<Hash>;

    /// R7: the height of a held block, and the stream counts after it by slot. For any other block, those of the tip.
    fn counts_after(&self, block: BlockId) -> (Height, Vec<StreamCounts>);

    fn tip_time(&self) -> Time;

    fn tip_rules(&self) -> protocol::Rules;

    /// The time of a held block that may have children in this epoch.
    fn parent_time(&self, block: BlockId) -> Option<Time>;

    /// L1: whether the blocks that are not final, up to a held `parent`, are small enough for one more to follow.
    fn has_room_after(&self, parent: BlockId) -> bool;

    /// Whether it holds `block` and all before it; if not, it sets about fetching them. An honest validator must have
    /// voted for the block, and so has checked its signatures.
    fn obtain(&mut self, block: BlockId) -> bool;

    /// S6: as [`Self::obtain`], for a block that has only three reports behind it. Those that were not held yet are
    /// checked in full, so that even three liars cannot have a view start on a forgery.
    fn obtain_checked(&mut self, block: BlockId, verifier: &dyn Verifier) -> bool;

    /// S1: executes a child of a held block, and holds it if all its signatures are good and it gives the roots in its
    /// header. It is for a vote, so the block counts against the rate even if it was checked ahead (M8).
    fn execute(&mut self, block: &Arc<Block>, verifier: &dyn Verifier) -> bool;

    /// L3: whether a signature in any block, held or not, is certainly false.
    fn holds_forgery(&self, block: &Block, verifier: &dyn Verifier) -> bool;

    /// M5: whether a certificate is by keys that are known to have left, and nobody has confirmed its block yet.
    fn doubts(&self, _: &Certificate) -> bool {
        false
    }

    /// Makes a held block above the tip final, with its ancestors.
    fn finalize(&mut self, certificate: &Verified<Certificate>);
}

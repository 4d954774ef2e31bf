//! R7: tells a shard in doubt that it has seen everything of it, to stop it, or nothing, to hide a rollback.

use super::{Stage, Tactic};
use protocol::wire::{FloorMessage, PeerMessage};
use protocol::{Height, StreamCounts};
use validator::Output;

/// The figure that it gives for the height and for both counts.
pub struct FalseFloor(pub u64);

impl Tactic for FalseFloor {
    fn say(&mut self, mut output: Output, _: &mut Stage) -> Option<Output> {
        if let Output::Send(_, PeerMessage::Floor(FloorMessage::Answer { height, counts, .. })) = &mut output {
            (*height, *counts) = (Height(self.0), StreamCounts { sent: self.0, received: self.0 });
        }
        Some(output)
    }
}

//! R7: a muster ends, and a survivor in doubt testifies, only on a chain that holds all that outsiders have seen of it.
//! The validator asks them; this holds their answers against the chain. Nothing of it is written down.

use super::Replica;
use crate::{Blocks, Floors};
use protocol::wire::FloorCheck;
use protocol::{BlockId, Height, StreamCounts};

/// What R7 has made of a muster that is otherwise over. It goes when the muster begins again.
#[derive(Default)]
pub(super) struct Holdup {
    /// The last backed block of the chain that the muster would adopt.
    backed: Option<BlockId>,
    /// The floors as they were when that chain missed them. The peers have been asked afresh since.
    missed: Option<Floors>,
    is_rolled_back: bool,
}

impl Replica {
    /// Whether only outsiders can tell that our shard's disks are not all old.
    pub fn needs_floors(&self) -> bool {
        self.is_mustering() || self.is_survivor_in_doubt()
    }

    /// Whether our muster waits for nothing else.
    pub fn is_held_up_by_floors(&self) -> bool {
        self.is_mustering() && self.muster.holdup.backed.is_some()
    }

    pub fn floors_mut(&mut self) -> &mut Floors {
        &mut self.floors
    }

    /// While no floors are needed. R6 may yet bring the same doubt back, until a rejoin has cleared us.
    pub fn put_floors_away(&mut self) {
        let floors = std::mem::take(&mut self.floors);
        if self.voting.rests_on_muster() || self.voting.may_muster() {
            self.floors = floors.for_next_muster();
        }
    }

    /// G5: whether we may testify to a lock and tail that end in `head`.
    pub fn may_testify(&self, head: BlockId, blocks: &impl Blocks) -> bool {
        let (height, counts) = blocks.counts_after(head);
        !self.voting.is_in_doubt() || self.floors.are_met(height, &counts)
    }

    pub fn floor_check(&self, blocks: &impl Blocks) -> FloorCheck {
        if !self.needs_floors() {
            return FloorCheck::default();
        }
        let Holdup { backed, is_rolled_back, .. } = self.muster.holdup;
        let backed = backed.filter(|_| self.is_mustering());
        let (height, counts) = blocks.counts_after(backed.unwrap_or(self.voting.head()));
        let check = self.hold_against_floors(height, &counts);
        let is_beyond_peers = is_rolled_back || self.is_survivor_in_doubt();
        FloorCheck { is_rolled_back: is_beyond_peers && !check.seen_more.is_empty(), ..check }
    }

    /// Whether the muster may adopt the chain that ends in `backed`, which is held. Our own tip would not do: after a
    /// power cut, a final block may be only in tails.
    pub(super) fn meets_floors(&mut self, backed: BlockId, blocks: &impl Blocks) -> bool {
        let (height, counts) = blocks.counts_after(backed);
        if self.floors.are_met(height, &counts) && self.hold_against_floors(height, &counts) == FloorCheck::default() {
            self.muster.holdup = Holdup::default();
            return true;
        }
        // Five peers may have gone on since they answered. So only answers that are younger than a floor tell against it.
        let is_missed = |floors: &Floors| !floors.check(height, &counts).seen_more.is_empty();
        if self.muster.holdup.missed.as_ref().is_some_and(is_missed) {
            // R8: a peer that is left out may hold the missing blocks.
            self.muster.holdup.is_rolled_back = self.muster.has_fresh_answers() && self.short.left_out.is_empty();
        } else {
            let missed = is_missed(&self.floors).then(|| self.floors.clone());
            if missed.is_some() {
                self.muster.ask_afresh();
            }
            self.muster.holdup = Holdup { missed, ..Holdup::default() };
        }
        self.muster.holdup.backed = Some(backed);
        false
    }

    fn hold_against_floors(&self, height: Height, counts: &[StreamCounts]) -> FloorCheck {
        let is_short = self.is_mustering() && !self.short.left_out.is_empty();
        if is_short { self.floors.check_strictly(height, counts) } else { self.floors.check(height, counts) }
    }

    fn is_survivor_in_doubt(&self) -> bool {
        self.voting.halted().is_some() && self.voting.is_in_doubt() && !self.voting.is_recovering()
    }
}

//! R10: a bookmark knows only its own machine. That our key has run on another, we learn from the shard.
//!
//! It began there in doubt. If a rejoin cleared it, it signed nothing before that ended an epoch, and nobody gets past
//! that end without seeing it. If a muster or an operator cleared it, it had told its peers of its **arrival**.
//! If those have all fallen back with it, only another shard can tell.

use super::Replica;
use crate::FLOOR_PATIENCE_AT_START;
use crate::restart::RollCall;
use crate::{Blocks, Floors};
use protocol::wire::{ConsensusMessage, ValidatorState};
use protocol::{BlockId, Height, Moment, Report, Seat, WEAK_QUORUM, WINDOW};
use std::collections::BTreeSet;

/// What a start has learned of whether its whole shard has fallen back.
#[derive(Default)]
pub(super) struct Outside {
    /// How far the other shards have seen ours get.
    floors: Option<Floors>,
    /// Whether the roll call has begun again since. Earlier answers may be from peers that have gone on.
    has_asked_again: bool,
    /// Those that have said that they take part. Three have run on, or have asked for themselves.
    pub active: BTreeSet<Seat>,
}

impl Replica {
    pub fn needs_outside_floors(&self) -> bool {
        self.finds_shard_stopped() && self.outside.floors.is_none()
    }

    fn finds_shard_stopped(&self) -> bool {
        self.standing() == ValidatorState::Asking
            && self.voting.marks().vote.is_some()
            && self.outside.active.len() < WEAK_QUORUM
    }

    /// The first four to answer may all have fallen back with us. One that cannot be dialled is not waited for.
    fn awaits_witness(&self, now: Moment) -> bool {
        let may_answer = |seat| !self.presence.has_heard(&self.committee.key(seat)) && !self.peers.is_link_down(seat);
        self.finds_shard_stopped()
            && now.since(self.presence.started_at) < FLOOR_PATIENCE_AT_START
            && self.others().any(may_answer)
    }

    pub fn set_outside_floors(&mut self, floors: Floors) {
        self.outside.floors = Some(floors);
    }

    /// For a roll call that has its four answers. Says whether it may end.
    pub(super) fn meets_outside_floors(&mut self, blocks: &impl Blocks, now: Moment) -> bool {
        let (floors, head) = (self.outside.floors.as_ref(), self.voting.head());
        let is_short = |it: &&mut RollCall| floors.is_some_and(|floors| falls_short(it, head, floors, blocks));
        let Some(roll_call) = self.presence.roll_call().filter(is_short) else {
            return !self.needs_outside_floors() && !self.awaits_witness(now);
        };
        if std::mem::replace(&mut self.outside.has_asked_again, true) {
            self.doubt_disk();
        } else {
            roll_call.begin_again();
            self.presence.greet(now);
        }
        false
    }

    /// It leaves only once its mark is on disk, so it never tells against the folder that made it.
    pub(super) fn announce_arrival(&mut self, to: &[Seat]) {
        if let Some((seat, claim)) = self.seat.zip(self.voting.arrival()).filter(|_| !to.is_empty()) {
            let signature = self.key.sign(&claim.digest(&self.committee.scope));
            let arrival = Report { seat, claim, signature, lock: None };
            self.send_after_sync(to.iter().copied(), ConsensusMessage::Report(arrival));
        }
    }

    /// Only its author will be shown it, and checks it then.
    pub(super) fn on_arrival(&mut self, from: Seat, arrival: Report) {
        self.witness.saw_report(&Report { seat: from, lock: None, ..arrival });
    }

    /// Comes before the voting state leaves its epoch. While we owe a rejoin, our own earlier processes may have asked for one.
    pub(super) fn heed_foreign_rejoin(&mut self, blocks: &impl Blocks) {
        if let Some((epoch, nonce)) = self.seat.and_then(|seat| blocks.last_rejoin(seat))
            && !self.voting.owes_rejoin()
            && epoch >= self.voting.epoch()
            && ![self.clearing_nonce(), self.plain_nonce()].contains(&nonce)
            && Some(nonce) != self.voting.seating_nonce()
        {
            self.doubt_disk();
        }
    }

    pub(super) fn doubt_disk(&mut self) {
        if !self.voting.is_in_doubt() && !self.voting.is_recovering() {
            self.voting.doubt();
            self.floors.give_all_their_time();
            self.ready.must_sync = true;
            self.muster.begin_epoch();
        }
    }
}

/// Whether those who answered, and we with our `head`, cannot have made final all that the floors show.
///
/// A block that seven votes made final is under our head. One that five commits did is under the lock of an honest one of us five.
/// So if we hold all that is named, one of those blocks meets the floors. Otherwise only heights can be compared.
fn falls_short(roll_call: &RollCall, head: BlockId, floors: &Floors, blocks: &impl Blocks) -> bool {
    let named = || roll_call.named().iter().copied().chain([head, blocks.tip()]);
    let reach = named().map(|block| block.height).fold(roll_call.highest_final(), Height::max);
    let misses = |block: BlockId| {
        let (height, counts) = blocks.counts_after(block);
        height >= block.height && !floors.check(height, &counts).seen_more.is_empty()
    };
    floors.height().0 > reach.0.saturating_add(WINDOW as u64)
        || named().any(|block| block.height == reach) && named().all(misses)
}

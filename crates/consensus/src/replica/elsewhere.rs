//! R10: a bookmark knows only its own machine. That our key has run on another, we learn from the shard.
//!
//! It began there in doubt. If a rejoin cleared it, it signed nothing before that ended an epoch, and nobody gets past
//! that end without seeing it. If a muster or an operator cleared it, it had told its peers of its **arrival**.
//! If those have all fallen back with it, only another shard can tell.

use super::Replica;
use crate::Blocks;
use protocol::wire::{ConsensusMessage, ValidatorState};
use protocol::{Height, Moment, Report, Seat, WEAK_QUORUM};
use std::collections::BTreeSet;

/// What a start has learned of whether its whole shard has fallen back.
#[derive(Default)]
pub(super) struct Outside {
    /// How far another shard has seen ours get.
    height: Option<Height>,
    /// Whether the roll call has begun again since. Earlier answers may be from peers that have gone on.
    has_asked_again: bool,
    /// Those that have said that they take part. Three have run on, or have asked for themselves.
    pub active: BTreeSet<Seat>,
}

impl Replica {
    pub fn needs_outside_height(&self) -> bool {
        self.standing() == ValidatorState::Asking
            && self.voting.marks().vote.is_some()
            && self.outside.height.is_none()
            && self.outside.active.len() < WEAK_QUORUM
    }

    pub fn set_outside_height(&mut self, height: Height) {
        self.outside.height = Some(height);
    }

    /// For a roll call that has its four answers. Says whether it may end.
    pub(super) fn meets_outside_height(&mut self, now: Moment) -> bool {
        let (height, head) = (self.outside.height.unwrap_or_default(), self.voting.head().height);
        let Some(roll_call) = self.presence.roll_call().filter(|it| it.falls_short_of(height, head)) else {
            return !self.needs_outside_height();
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
            self.ready.must_sync = true;
            self.muster.begin_epoch();
        }
    }
}

//! R10: a bookmark knows only its own machine. That our key has run on another, we learn from the shard.
//!
//! It began there in doubt. If a rejoin cleared it, it signed nothing before that ended an epoch, and nobody gets past
//! that end without seeing it. If a muster or an operator cleared it, it had told its peers of its **arrival**.

use super::Replica;
use crate::Blocks;
use protocol::wire::ConsensusMessage;
use protocol::{Report, Seat};

impl Replica {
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

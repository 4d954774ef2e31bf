//! G4: who signs. Ballots go to the leader, and it chooses whose are in a certificate. So a validator that has been
//! left out for a while shows a commit to all its peers, and only one that does neither is taken for mute.

use super::Replica;
use crate::peers::MUTE_AFTER;
use protocol::wire::ConsensusMessage;
use protocol::{Certificate, Moment};

impl Replica {
    /// For the certificate of each new final block.
    pub(super) fn count_turnout(&mut self, certificate: &Certificate, now: Moment) {
        let step = now.since(std::mem::replace(&mut self.presence.final_at, now));
        certificate.signatures.iter().for_each(|&(seat, _)| self.peers.saw_sign(seat));
        let Some(us) = self.seat.filter(|_| self.is_active()) else { return };
        for seat in self.others() {
            if self.peers.is_active(seat) && !self.peers.is_quiet(seat, now) {
                self.peers.add_unsigned(seat, step);
            }
        }
        if self.peers.add_unsigned(us, step) >= MUTE_AFTER / 3
            && let Some(commit) = self.voting.commit()
        {
            self.peers.saw_sign(us);
            let ballot = commit.sign(&self.committee.scope, &self.key);
            self.send_after_sync(self.others(), ConsensusMessage::SignedStatement(ballot));
        }
    }
}

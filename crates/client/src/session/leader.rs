//! Who leads a shard, as far as a client can tell. A wrong guess costs only time.

use protocol::wire::Leadership;
use protocol::{Committee, Epoch, SEATS, Seat, View, WEAK_QUORUM};

#[derive(Default)]
pub(super) struct LeaderGuess {
    /// The last word of each seat.
    claims: [Option<Leadership>; SEATS],
    /// The latest view that an honest validator is known to have reached. It never goes back.
    reached: Option<(Epoch, View)>,
}

impl LeaderGuess {
    pub fn hear(&mut self, seat: Seat, claim: Leadership) {
        self.claims[seat.index()] = Some(claim);
        let mut claims = self.claims;
        claims.sort_unstable();
        // Two liars cannot lift the third highest claim above every honest one.
        if let Some(backed) = claims[SEATS - WEAK_QUORUM] {
            self.prove(backed.epoch, backed.view);
        }
    }

    /// A verified certificate was signed in this view.
    pub fn prove(&mut self, epoch: Epoch, view: View) {
        self.reached = self.reached.max(Some((epoch, view)));
    }

    pub fn claim(&self, seat: Seat) -> Option<Leadership> {
        self.claims[seat.index()]
    }

    pub fn seat(&self, committee: &Committee) -> Seat {
        let mut claims = self.claims.iter().flatten();
        match self.reached {
            Some((epoch, view)) if epoch == committee.epoch => committee.leader(view),
            Some((epoch, _)) if epoch < committee.epoch => committee.first_leader,
            // Until that epoch's committee has been fetched, only the claims name a seat.
            Some(reached) => claims
                .find(|claim| (claim.epoch, claim.view) == reached)
                .map_or(committee.first_leader, |claim| claim.leader),
            None => claims.max().map_or(committee.first_leader, |claim| claim.leader),
        }
    }
}

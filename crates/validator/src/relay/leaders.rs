//! X3: finds the new leader of another shard. Its slices name it, but not if it has none, or sends them to a leader that
//! we have lost too.

use super::{OVERLOADED_EXCESS, Relay};
use crate::outbox::Outbox;
use chain::Chain;
use consensus::Replica;
use protocol::wire::{self, Leadership, PeerMessage};
use protocol::{FAULTS, Moment, PublicKey, Seat, ShardId, Verifier, ViewProof};
use std::time::Duration;

/// A busy stream among few is acknowledged sooner, and a view change is over by then.
const ASK_AFTER: Duration = Duration::from_millis(250);

impl Relay {
    /// Its leader as far as we know, and then those who would lead next.
    pub fn leaders_of<'c>(&self, peer: ShardId, chain: &'c Chain) -> impl Iterator<Item = PublicKey> + use<'c> {
        let committee = chain.tip().peer_committee(peer);
        let first =
            committee.map(|it| (it, self.outflows.get(&peer).map_or(it.first_leader, |flow| flow.target_in(it))));
        first.into_iter().flat_map(|(committee, first)| first.round().map(|seat| committee.key(seat)))
    }

    /// Asks the seats that would lead next, one at each review. Each may cost a handshake, so a slow machine does not.
    pub(super) fn ask_for_views(&mut self, replica: &Replica, chain: &Chain, now: Moment, out: &mut Outbox) {
        if !replica.is_leader() || replica.pacer().excess() > OVERLOADED_EXCESS {
            return;
        }
        for (&peer, outflow) in &mut self.outflows {
            let Some(committee) = chain.tip().peer_committee(peer) else { continue };
            let Some(since) = outflow.unanswered_since().filter(|&it| now.since(it) >= ASK_AFTER) else {
                outflow.views_asked = 0;
                continue;
            };
            // With many streams an acknowledgement waits for its turn. But leaders are often lost together.
            let is_late = since <= self.view_began + ASK_AFTER || now.since(since) >= self.slice_interval + ASK_AFTER;
            if is_late && outflow.views_asked < FAULTS as u64 {
                outflow.views_asked += 1;
                let seat = outflow.target_in(committee).after(outflow.views_asked);
                outflow.owes_view = Some(seat);
                let (epoch, view) = outflow.seen.max((committee.epoch, Default::default()));
                out.send(committee.key(seat), PeerMessage::Relay(wire::Relay::WantView(epoch, view)));
            }
        }
    }

    /// A new leader greets us. It is asked to prove its view, once for each view that we see.
    pub fn ask_claimant(&mut self, (peer, seat, key): (ShardId, Seat, PublicKey), claim: Leadership, out: &mut Outbox) {
        if let Some(outflow) = self.outflows.get_mut(&peer)
            && claim.leader == seat
            && (claim.epoch, claim.view) > outflow.seen.max((claim.epoch, Default::default()))
            && outflow.claimants_asked[seat.index()].replace(outflow.seen) != Some(outflow.seen)
        {
            outflow.owes_view = Some(seat);
            let (epoch, view) = outflow.seen.max((claim.epoch, Default::default()));
            out.send(key, PeerMessage::Relay(wire::Relay::WantView(epoch, view)));
        }
    }

    /// M7: one proof is checked for each time that we have asked.
    pub fn on_view(
        &mut self,
        from: (ShardId, Seat),
        proof: ViewProof,
        chain: &Chain,
        verifier: &dyn Verifier,
        now: Moment,
    ) {
        if let (Some(outflow), Some(committee)) = (self.outflows.get_mut(&from.0), chain.tip().peer_committee(from.0))
            && outflow.owes_view.take_if(|seat| *seat == from.1).is_some()
            && let Ok(proof) = proof.verify(committee, verifier)
        {
            outflow.follow_view(committee, proof.view());
            self.send_at = now;
        }
    }
}

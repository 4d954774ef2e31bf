//! Q9: a leader's questions to the other shards, for the fares that it would otherwise decline.

use super::Validator;
use crate::clients::top_ups::senders;
use protocol::Moment;
use protocol::wire::{PeerMessage, Relay};

impl Validator {
    pub(super) fn await_top_ups(&mut self, now: Moment) {
        let Self { replica, blocks, clients, relay, out, .. } = self;
        let chain = blocks.chain();
        clients.top_ups.awaited().for_each(|peer| relay.hurry(peer, chain, now, out));
        if replica.is_leader()
            && let Some((round, payees)) = clients.top_ups.begin_round(chain, now)
        {
            for (peer, leader) in senders(chain).filter_map(|peer| Some((peer, relay.leader_of(peer, chain)?))) {
                let (from, payees) = (chain.tip().counts(peer).received, payees.clone());
                out.send(leader, PeerMessage::Relay(Relay::WantPayees { round, from, payees }));
            }
        }
        clients.top_ups.release(&mut clients.pool, chain, now);
    }
}

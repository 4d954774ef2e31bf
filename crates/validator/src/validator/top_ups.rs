//! Q9: a leader's questions to the other shards, for the fares that it would otherwise decline.

use super::Validator;
use crate::clients::top_ups::{Round, senders};
use protocol::wire::{PeerMessage, Relay};
use protocol::{Moment, SEATS};

impl Validator {
    pub(super) fn await_top_ups(&mut self, now: Moment) {
        let Self { key, replica, blocks, clients, relay, out, .. } = self;
        let chain = blocks.chain();
        clients.top_ups.awaited().for_each(|peer| relay.hurry(peer, chain, now, out));
        if replica.is_leader()
            && let Some(Round { number: round, payers, doubted, held_up }) = clients.top_ups.begin_round(chain, now)
        {
            for peer in senders(chain).filter(|&it| clients.top_ups.has_question_for(it)) {
                let from = chain.tip().counts(peer).received;
                for seat in relay.leaders_of(peer, chain).take(if doubted.contains(&peer) { SEATS } else { 1 }) {
                    out.send(seat, PeerMessage::Relay(Relay::WantPayees { round, from, payees: payers.clone() }));
                }
            }
            for follower in replica.committee().keys().into_iter().filter(|it| it != key && !held_up.is_empty()) {
                out.send(follower, PeerMessage::Relay(Relay::Payees { round, payees: held_up.clone() }));
            }
        }
        clients.top_ups.release(&mut clients.pool, chain, now);
        if !replica.is_leader() {
            clients.top_ups.forget_silences();
        }
    }
}

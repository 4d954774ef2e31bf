//! Q9: a leader's questions to the other shards, for the fares that it would otherwise decline.

use super::Validator;
use crate::clients::top_ups::{Branch, Round, senders};
use crate::outbox::Outbox;
use crate::storage::block_tree::BlockTree;
use consensus::Replica;
use protocol::wire::{PayeeTag, PeerMessage, Relay};
use protocol::{Committee, Moment, Now, PublicKey, SEATS, Seat, ShardId};

impl Validator {
    pub(super) fn await_top_ups(&mut self, now: Moment) {
        let Self { key, replica, blocks, clients, relay, out, .. } = self;
        let (chain, branch) = (blocks.chain(), branch(replica, blocks));
        clients.top_ups.awaited().for_each(|peer| relay.hurry(peer, chain, now, out));
        if replica.is_leader()
            && let Some(Round { number: round, payers, doubted, held_up }) = clients.top_ups.begin_round(branch, now)
        {
            for peer in senders(chain).filter(|&it| clients.top_ups.has_question_for(it)) {
                let from = chain.tip().counts(peer).received;
                for seat in relay.leaders_of(peer, chain).take(if doubted.contains(&peer) { SEATS } else { 1 }) {
                    out.send(seat, PeerMessage::Relay(Relay::WantPayees { round, from, payees: payers.clone() }));
                }
            }
            ask_for_patience(replica.committee(), key, round, &held_up, out);
        }
        clients.top_ups.release(&mut clients.pool, branch, now);
        if !replica.is_leader() {
            clients.top_ups.forget_silences();
        }
    }

    /// A new leader's followers have stopped waiting, so they must hear at once that a credit is coming.
    pub(super) fn on_payees(
        &mut self,
        from: (ShardId, Seat),
        is_leader: bool,
        round: u64,
        payees: &[PayeeTag],
        now: Moment,
    ) {
        let Self { key, replica, clients, out, .. } = self;
        let news = clients.top_ups.on_answer(from, is_leader, round, payees);
        let pressed = news.iter().filter(|(id, _)| replica.is_leader() && clients.pool.is_pressed(id, now));
        ask_for_patience(replica.committee(), key, round, &Vec::from_iter(pressed.map(|&(_, payer)| payer)), out);
    }

    /// Our leader awaits credits to these payers.
    pub(super) fn on_leaders_payees(&mut self, payers: &[PayeeTag], now: Now) {
        let branch = branch(&self.replica, &self.blocks);
        self.forwarder.take_back(payers, &mut self.clients, branch, now);
        self.clients.top_ups.prolong(payers, branch, now.moment);
    }
}

/// Until a view is open, our own votes may be for blocks that it drops.
pub(super) fn branch<'a>(replica: &Replica, blocks: &'a BlockTree) -> Branch<'a> {
    let (chain, voting) = (blocks.chain(), replica.voting());
    let head = replica.next_parent(blocks).or_else(|| voting.is_open().then(|| voting.head()));
    Branch { chain, head: head.unwrap_or(chain.tip().id()) }
}

fn ask_for_patience(committee: &Committee, leader: &PublicKey, round: u64, payers: &[PayeeTag], out: &mut Outbox) {
    for follower in committee.keys().into_iter().filter(|it| it != leader && !payers.is_empty()) {
        out.send(follower, PeerMessage::Relay(Relay::Payees { round, payees: payers.to_vec() }));
    }
}

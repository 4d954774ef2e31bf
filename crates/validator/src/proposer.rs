//! L1: when a leader makes a block, and what goes in it.

use crate::clients::ClientService;
use crate::outbox::Outbox;
use crate::relay::{Relay, WithAttestations};
use crate::storage::block_tree::BlockTree;
use consensus::Replica;
use protocol::{AlreadyChecked, Entry, HintCollector, Moment, Now, Rejoin, SEATS, Verifier};
use std::time::Duration;

/// L2: between the blocks that go ahead of a view's first lock. All clients resend at once, and the first must not cost the rest a turn.
const EARLY_BLOCK_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Proposer {
    rejoins: [Option<Rejoin>; SEATS],
    /// L2: when the next block may go, for as long as the view is opening.
    early_turn: Moment,
}

/// Where a block's entries come from.
pub struct Sources<'a> {
    pub clients: &'a mut ClientService,
    pub relay: &'a mut Relay,
    pub verifier: &'a dyn Verifier,
}

impl Proposer {
    /// The rejoin's signature must have been checked.
    pub fn offer_rejoin(&mut self, rejoin: Rejoin) {
        let seat = rejoin.seat.index();
        self.rejoins[seat] = Some(rejoin);
    }

    /// When the next block is due.
    pub fn deadline(&self, replica: &Replica, blocks: &BlockTree, clients: &ClientService, relay: &Relay) -> Moment {
        let Some(parent) = replica.next_parent(blocks) else { return Moment::NEVER };
        let move_waits = blocks.chain().get(&parent.hash).is_some_and(|parent| parent.has_batch_due());
        let others_wait = move_waits || relay.has_arrivals() || self.rejoins.iter().any(Option::is_some);
        let work_at = if others_wait { Moment(0) } else { clients.pool.ready_at().min(clients.docket.ready_at()) };
        let turn = replica.pacer().next_turn(clients.pool.queued());
        let turn = if replica.voting().is_open() { turn } else { self.early_turn };
        work_at.max(turn).max(blocks.intake.next_turn()).min(replica.idle_block_due())
    }

    pub fn propose_if_due(
        &mut self,
        replica: &mut Replica,
        blocks: &mut BlockTree,
        from: Sources,
        now: Now,
        out: &mut Outbox,
    ) {
        let Sources { clients, relay, verifier } = from;
        if now.moment < self.deadline(replica, blocks, clients, relay) {
            return;
        }
        replica.pacer_mut().tried(now.moment);
        let pacer = replica.pacer();
        self.early_turn = now.moment + EARLY_BLOCK_INTERVAL;
        clients.pool.throttle(pacer.is_congested(), blocks.intake.spare_beside(0));
        clients.pool.limit.is_throttled = blocks.intake.is_strained() && clients.pool.saturation.is_reached(now.moment);
        (clients.pool.limit.window, clients.pool.limit.stalls) = (pacer.window(), pacer.stalls());
        let (Some(parent), Some(seat)) = (replica.next_parent(blocks), replica.seat()) else { return };
        clients.pool.end_grace_by(now.moment + replica.resend_interval().min(replica.timeout() / 4));
        let chain = blocks.chain();
        let parent = chain.get(&parent.hash).expect("the next parent is held");
        let mut draft = chain.draft(parent, replica.time_to_propose(now), seat);
        let collector = HintCollector::new(verifier);
        let (bringers, attestations) = relay.arrivals.attestations(chain, now.moment);
        let verifier = &WithAttestations::new(&collector, attestations);
        let room = pacer.room().min(blocks.intake.room());
        let mut taken = clients.take(room, verifier, now.moment, out);
        for (&forger, _) in bringers.iter().zip(verifier.verdicts()).filter(|(_, holds)| !**holds) {
            relay.arrivals.shun(forger, now.moment);
        }

        // Credits go first, so that the block's own transfers can spend them.
        let slices = relay.add_arrivals(&mut draft, blocks.intake.room(), chain, verifier, now.moment, out);
        if slices > 0 {
            let weight: usize = taken.iter().map(|(_, it)| it.weight()).sum();
            clients.pool.spare_at_least(blocks.intake.spare_beside(slices).transfers.saturating_sub(weight));
            let more = pacer.room().min(blocks.intake.room_beside(slices)).saturating_sub(weight);
            taken.extend(clients.take(more, verifier, now.moment, out));
        }
        let entries: Vec<_> = taken.iter().map(|(_, transfer)| Entry::from(transfer.clone())).collect();
        draft.warm(&entries);
        for ((id, transfer), entry) in taken.into_iter().zip(entries) {
            // Q9: another fare has taken the money since this one came.
            if draft.lacks_money(id, &transfer) && clients.await_top_up(id, &transfer, chain, now) {
                continue;
            }
            if let Err(why) = draft.add(entry, &AlreadyChecked) {
                clients.rejected(id, transfer, why, chain, now.moment, out);
            }
        }
        clients.docket.add_to(&mut draft, verifier);
        // A rejoin that cannot go in now is sent again.
        for rejoin in self.rejoins.iter_mut().filter_map(Option::take) {
            draft.add(Entry::Rejoin(rejoin), &AlreadyChecked).ok();
        }

        if !draft.is_empty() || parent.has_batch_due() || now.moment >= replica.idle_block_due() {
            let executed = draft.finish();
            let most = pacer.max_subscribers(now.moment);
            let subscribers = clients.subscribers.name(&executed, |id| clients.pool.waiters(id), most);
            replica.pacer_mut().named(subscribers.len(), now.moment);
            let block = blocks.hold(executed);
            blocks.intake.proposed(&block);
            relay.proposed(&block, now.moment);
            replica.propose(block, collector.finish(), subscribers, now.moment);
        }
    }
}

//! Which seats get a copy of a fare, and what the budgets allow.

use super::SILENT_PAUSE;
use crate::OpId;
use crate::session::shard::Link;
use crate::session::{Output, Session, Timer};
use flow::Backoff;
use protocol::wire::{CallerId, Request};
use protocol::{Moment, Seat, ShardId};
use std::collections::BTreeSet;
use std::time::Duration;

impl Session {
    /// If the target or its link has changed, all that is pending goes there at once.
    pub(in crate::session) fn follow_leader(&mut self, shard: ShardId, now: Moment) {
        let state = &mut self.shards[shard.slot()];
        let target = Some((state.target(), state.link(state.target())));
        if std::mem::replace(&mut state.followed, target) != target {
            state.service.record_new_leader();
            state.shedding.record_new_leader();
            state.to_hedge.clear();
            state.to_resend.clear();
            for (_, op) in BTreeSet::from_iter(state.fares.iter().map(|&op| (self.fares[&op].rank, op))) {
                self.offer(op, now);
            }
        }
    }

    /// The target has these fares already, but its receipts were dropped, and could be verified now.
    pub(in crate::session) fn offer_again(&mut self, shard: ShardId, now: Moment) {
        let state = &mut self.shards[shard.slot()];
        state.followed = None;
        let target = state.target();
        state.fares.clone().into_iter().for_each(|op| self.fare(op).given[target.index()] = 0);
        self.follow_leader(shard, now);
    }

    pub(in crate::session) fn spend_budgets(&mut self, shard: ShardId, now: Moment) {
        let slot = shard.slot();
        while self.shards[slot].resend_budget.ready_at() <= now
            && let Some((_, op)) = self.shards[slot].to_resend.pop_first()
        {
            self.resend(op, now);
        }
        while self.shards[slot].hedge_budget.ready_at() <= now
            && let Some((_, op)) = self.shards[slot].to_hedge.pop_first()
        {
            self.hedge(op, now);
        }
        let state = &mut self.shards[slot];
        state.resend_budget.bank();
        state.hedge_budget.bank();
        let queues = [(&state.to_resend, &state.resend_budget), (&state.to_hedge, &state.hedge_budget)];
        let ready = queues.iter().filter(|(queue, _)| !queue.is_empty()).map(|(_, budget)| budget.ready_at()).min();
        self.timers.set(Timer::Budget(shard), &mut state.budget_due, ready.unwrap_or(Moment::NEVER));
    }

    /// Starts the fare afresh at the present target.
    pub(super) fn offer(&mut self, op: OpId, now: Moment) {
        let fare = self.fare(op);
        (fare.overdue, fare.busy, fare.rejected) = (false, false, false);
        let slot = fare.shard.slot();
        let state = &self.shards[slot];
        let target = state.target();
        let leader_down = target != state.leader_seat();
        let wait = if leader_down { Duration::ZERO } else { state.service.usual_wait() };
        self.give(op, target, now);
        self.set_fare_timer(op, now + wait);
    }

    fn resend(&mut self, op: OpId, now: Moment) {
        let fare = self.fares.get_mut(&op).expect("queued fares exist");
        let (slot, target) = (fare.shard.slot(), self.shards[fare.shard.slot()].target());
        let again = now + fare.jittered(Backoff::pause(SILENT_PAUSE, fare.resends));
        (fare.given[target.index()], fare.busy) = (0, false);
        fare.resends = fare.resends.saturating_add(1);
        if self.give(op, target, now) {
            self.shards[slot].resend_budget.spend(now);
            self.counters.resends += 1;
        }
        self.set_fare_timer(op, again);
    }

    /// To every follower, since it takes three honest ones to depose a leader (L2).
    fn hedge(&mut self, op: OpId, now: Moment) {
        let fare = self.fare(op);
        if fare.rejected && now < fare.next_hedge {
            return;
        }
        let slot = fare.shard.slot();
        let target = self.shards[slot].target();
        // A follower that was given it long ago may have lost it, or its answer, without the link's failing.
        let repeat = self.fare(op).resends > 0;
        let mut sent = false;
        for seat in Seat::all().filter(|&seat| seat != target) {
            if repeat {
                self.fare(op).given[seat.index()] = 0;
            }
            sent |= self.give(op, seat, now);
        }
        if sent {
            self.fare(op).hedged_at.get_or_insert(now);
            self.fare(op).next_hedge = now + SILENT_PAUSE;
            self.shards[slot].hedge_budget.spend(now);
            self.counters.hedges += 1;
        }
    }

    /// Sends it unless the seat has it already, or cannot be reached.
    fn give(&mut self, op: OpId, seat: Seat, now: Moment) -> bool {
        let fare = self.fares.get_mut(&op).expect("only pending fares are sent");
        let state = &mut self.shards[fare.shard.slot()];
        // G1: a rider is not charged by a client that could believe no receipt.
        let (Link::Up(link), None) = (state.link(seat), self.vouched.lacking) else { return false };
        if std::mem::replace(&mut fare.given[seat.index()], link) == link {
            return false;
        }
        let (key, (greeted_at, has_answered)) = (state.committee.key(seat), &mut state.peer_mut(seat).greeting);
        if greeted_at.is_none() {
            *greeted_at = Some(now);
            self.outputs.push(Output::Send(key, Request::GREETING));
        }
        let (caller, signed) = (fare.caller, fare.signed.clone());
        let request = if *has_answered && (caller != CallerId::default() || fare.copies > 0) {
            let age_ms = now.since(fare.started).as_micros().div_ceil(1000).try_into().unwrap_or(u16::MAX);
            Request::PayFor { caller, age_ms, signed }
        } else {
            signed.into()
        };
        fare.copies = fare.copies.saturating_add(1);
        self.counters.transfers_sent += 1;
        self.outputs.push(Output::Send(key, request));
        true
    }
}

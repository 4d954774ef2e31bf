//! M2, M4: sees a transfer through to its receipt. An operation (P8) goes the same way, and here both are fares.
//!
//! A fare goes to the leader alone, and at once to each new leader. All other copies are paid for from two budgets a
//! shard, which refill slowly by themselves and faster as receipts arrive. So a censored fare soon reaches the
//! followers, who hold the leader to it (L3), while a dead or overloaded shard gets little more than it got before.

mod arrivals;
mod limits;
mod receipts;
mod sending;
mod shedding;

pub(super) use limits::{Backlogs, Callers};
pub(super) use shedding::{Shedding, Unanswered};

use super::detour::Detour;
use super::{Options, Sender, Session, Timer};
use crate::{Done, OpId, Payment, Submission, Unknown};
use flow::Backoff;
use protocol::merkle::Proof;
use protocol::wire::{CallerId, Refusal};
use protocol::{
    Anchor, Check, Invalid, Moment, OperationReceipt, Receipt, SEATS, Settlement, ShardId, Transaction, TransferId,
    Verified, Verifier,
};
use shedding::Priority;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// The first pause after the leader's refusal.
const REFUSED_PAUSE: Duration = Duration::from_millis(40);
/// The first pause before a silent leader gets a fare again. Links lose nothing while they are up, so this is long.
const SILENT_PAUSE: Duration = Duration::from_millis(500);
/// `Busy` is believed this many times, unless receipts have stopped. After that it may be a censor's excuse.
const BUSY_BELIEVED: u32 = 2;
/// So few open fares overload no shard, so none of them is given up before the followers have seen it.
const FEW_FARES: usize = 256;
/// M7: a signer with so many open fares floods. Its further ones go after all others, and show no overload of the shard.
const FLOOD: usize = 64;
/// For this long after a `Busy`, a resend that works has only taken another fare's place.
const NO_ROOM_FOR: Duration = Duration::from_millis(100);

/// The operations that pay one transfer, oldest first.
pub(super) type Copies = smallvec::SmallVec<[OpId; 2]>;

/// In the queues for a shard's budgets: by rank, and then the oldest first.
pub(super) type Place = (Rank, OpId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    First,
    /// M7: its caller had many open at the shard already.
    OfManyFares,
    /// Its signer floods, or it is shown to have met a limit of its own.
    Last,
}

pub(super) struct Fare {
    pub signed: Transaction,
    id: TransferId,
    pub signature_checked: bool,
    priority: Priority,
    caller: CallerId,
    rank: Rank,
    pub shard: ShardId,
    pub detour: Option<Detour>,
    /// Whether the directory marks its shard as stalled.
    stalled: bool,
    /// For each seat, the link on which it last got this fare and has not refused it; otherwise 0.
    given: [u64; SEATS],
    copies: u32,
    resends: u32,
    /// Whether it has outlasted the usual wait, or been refused, at this target.
    overdue: bool,
    /// Whether the target's answer to the last copy was `Busy` or `Limited`.
    busy: bool,
    /// Whether the target has refused it for any other reason.
    rejected: bool,
    /// Whether it stays, in spite of `Busy`, until it has had its turn with the followers.
    insists: bool,
    /// At what age `Busy` ends it. None while nothing backs the leader's word.
    busy_patience: Option<Duration>,
    why: Option<Unknown>,
    started: Moment,
    hedged_at: Option<Moment>,
    /// Refusals come much faster than receipts, so a rejected fare is not hedged again before this.
    next_hedge: Moment,
    due: Moment,
    give_up: Moment,
}

impl Fare {
    pub fn check(&self) -> Check {
        self.signed.check_by(self.id)
    }

    fn check_signature(&mut self, verifier: &dyn Verifier) -> Result<(), Invalid> {
        if !self.signature_checked {
            verifier.require(&[self.check()])?;
            self.signature_checked = true;
        }
        Ok(())
    }

    fn invalid(&self, why: Invalid) -> Done {
        match self.signed {
            Transaction::Transfer(_) => Done::Pay(Payment::Invalid(why)),
            Transaction::Operation(_) => Done::Submit(Submission::Invalid(why)),
        }
    }

    fn unknown(&self, why: Unknown) -> Done {
        match self.signed {
            Transaction::Transfer(_) => Done::Pay(Payment::Unknown(why)),
            Transaction::Operation(_) => Done::Submit(Submission::Unknown(why)),
        }
    }

    /// The first of `settlements` has its id. Those of a debit's further legs must follow.
    fn settled(&self, anchor: &Verified<Anchor>, settlements: &[(Settlement, Proof)]) -> Result<Done, Invalid> {
        let (first, proof) = &settlements[0];
        Ok(match &self.signed {
            Transaction::Transfer(signed) => {
                Done::Pay(Receipt::under(anchor, signed.transfer.clone(), *first, proof.clone())?.into())
            }
            Transaction::Operation(signed) => {
                let own = settlements.iter().take(signed.operation.settlements(first.outcome)).cloned().collect();
                Done::Submit(OperationReceipt::under(anchor, signed.operation.clone(), own)?.into())
            }
        })
    }

    fn ends_at(&self, options: &Options) -> Moment {
        let turned_away = self.busy && self.given == [0; SEATS] && !(self.insists && self.hedged_at.is_none());
        let limits = [self.busy_patience.filter(|_| turned_away), self.stalled.then_some(options.stalled_patience)];
        limits.into_iter().flatten().fold(self.give_up, |end, limit| end.min(self.started + limit))
    }

    /// Up to half as much again, by its id, so that fares refused together do not return together.
    fn jittered(&self, pause: Duration) -> Duration {
        pause + pause * u32::from(self.id.0[0]) / 512
    }
}

impl Session {
    pub(super) fn start_fare(
        &mut self,
        op: OpId,
        caller: CallerId,
        signed: Transaction,
        shard: ShardId,
        give_up: Moment,
        now: Moment,
    ) {
        let fare = Box::new(Fare {
            id: signed.id(),
            signed,
            signature_checked: false,
            priority: Priority::Low,
            caller,
            rank: Rank::First,
            shard,
            detour: None,
            stalled: false,
            given: [0; SEATS],
            copies: 0,
            resends: 0,
            overdue: false,
            busy: false,
            rejected: false,
            insists: false,
            busy_patience: None,
            why: None,
            started: now,
            hedged_at: None,
            next_hedge: now,
            due: Moment::NEVER,
            give_up,
        });
        if fare.signed.is_of_another_network(self.network) {
            return self.finish(op, fare.unknown(Unknown::OtherNetwork));
        }
        match fare.signed.check_form(self.network) {
            Ok(()) => self.arrivals.push((op, fare)),
            Err(invalid) => self.finish(op, fare.invalid(invalid)),
        }
    }

    /// After a change of directory.
    pub(super) fn reroute_fares(&mut self, now: Moment) {
        let routes =
            self.fares.iter().map(|(&op, fare)| (op, fare.shard, self.directory.shard_of(&fare.signed.account())));
        let moves: BTreeSet<_> = routes.filter(|&(_, from, to)| from != to && self.knows(to)).collect();
        for (op, from, to) in moves {
            self.leave_shard(op, from);
            self.enter_shard(op, to, now);
        }
        let marked = self.fares.iter().filter(|(_, fare)| fare.stalled != self.directory.is_stalled(fare.shard));
        for (op, due) in marked.map(|(&op, fare)| (op, fare.due)).collect::<BTreeSet<_>>() {
            self.fare(op).stalled ^= true;
            self.set_fare_timer(op, due);
        }
    }

    /// One validator's refusal proves nothing (M4), so the fare stays.
    pub(super) fn on_not_taken(&mut self, from: Sender, id: TransferId, why: Refusal, now: Moment) {
        for op in self.fares_with(id) {
            if let Refusal::Moved(to) = why {
                self.follow_hint(op, from, to, now);
            }
            let fare = self.fares.get_mut(&op).expect("indexed fares exist");
            if fare.shard != from.shard || std::mem::take(&mut fare.given[from.seat.index()]) == 0 {
                continue;
            }
            if let Refusal::Invalid(_) = why {
                if let Err(invalid) = fare.check_signature(&*self.verifier) {
                    let done = fare.invalid(invalid);
                    self.end_fare(op, done);
                    continue;
                }
                self.counters.bad_replies += 1;
            } else {
                fare.why = Some(Unknown::Refused(why));
            }

            let state = &mut self.shards[from.shard.slot()];
            let mut due = fare.due;
            if from.seat == state.target() {
                (fare.overdue, fare.busy) = (true, matches!(why, Refusal::Busy | Refusal::Limited(_)));
                if why == Refusal::Busy {
                    state.busy_until = now + NO_ROOM_FOR;
                    if self.options.sheds_load && fare.priority == Priority::Rider && fare.copies == 1 {
                        state.shedding.record_busy(state.fares.len() - 1, fare.started, now);
                    }
                } else if !fare.busy {
                    fare.rejected = true;
                    state.to_hedge.insert((fare.rank, op));
                }
                due = now + fare.jittered(Backoff::pause(REFUSED_PAUSE, fare.resends));
            }
            match why {
                Refusal::Busy => self.weigh_busy(op, from, now),
                Refusal::Limited(limit) => self.weigh_limit(op, from, limit, now),
                _ => {}
            }
            self.set_fare_timer(op, due);
            self.spend_budgets(from.shard, now);
            if let Refusal::Moved(_) = why {
                self.fetch_directory(from.shard, now);
            }
        }
    }

    /// Once `Busy` is believed, that holds for the fares that were turned away before, too.
    fn weigh_busy(&mut self, op: OpId, from: Sender, now: Moment) {
        let (state, patience) = (&mut self.shards[from.shard.slot()], self.options.busy_patience);
        state.service.record_busy(from.seat, from.seat == state.target(), now);
        let verdict = state.service.judge_busy(patience, now);
        if verdict == Some(Duration::ZERO) {
            state.shedding.record_proof();
        }
        let verdict = if state.shedding.is_on(now) { Some(Duration::ZERO) } else { verdict };
        let is_over_its_rate = state.service.is_busy_payer(&self.fares[&op].signed.signer(), now);
        if std::mem::replace(&mut state.busy_patience, verdict) != verdict && verdict.is_some() {
            for waiting in state.fares.clone() {
                self.fare(waiting).busy_patience = verdict;
                self.set_fare_timer(waiting, self.fares[&waiting].due);
            }
        }
        self.fare(op).busy_patience = verdict.or(is_over_its_rate.then_some(patience));
    }

    pub(super) fn on_fare_timer(&mut self, op: OpId, now: Moment) {
        let fare = self.fares.get_mut(&op).expect("a fare's timer ends with it");
        let (shard, started) = (fare.shard, fare.started);
        let state = &mut self.shards[shard.slot()];
        let is_shed = state.shedding.is_on(now) && fare.busy;
        let is_load = is_shed
            || state.service.is_busy_payer(&fare.signed.signer(), now) && !fare.rejected
            || state.service.seems_overloaded(now) && fare.busy;
        // A shard that sends receipts is where the directory says, however long its queue.
        let unexplained_since = if is_load { now } else { started };
        let is_excused = is_load && state.service.excuse(now);
        let may_insist = if is_load { state.hedge_budget.ready_at() <= now } else { state.fares.len() <= FEW_FARES };
        fare.insists = !is_excused && (fare.insists || may_insist && now >= fare.ends_at(&self.options));
        if now >= fare.ends_at(&self.options) {
            let stalled = fare.stalled;
            let unknown = stalled.then_some(Unknown::Stalled(shard)).or(fare.why).unwrap_or_else(|| state.silence());
            let unknown = self.vouched.explain(unknown);
            // Under overload every other fare may end here, and "busy" is no sign of a bad signature.
            let is_busy = matches!(unknown, Unknown::Refused(Refusal::Busy | Refusal::Limited(_)));
            let validity = if is_busy { Ok(()) } else { fare.check_signature(&*self.verifier) };
            let unknown = if is_busy && is_shed { Unknown::Shed(shard) } else { unknown };
            let done = validity.map_or_else(|invalid| fare.invalid(invalid), |()| fare.unknown(unknown));
            if self.options.sheds_load {
                self.unanswered.insert(fare.id);
            }
            self.end_fare(op, done);
            return self.doubt_directory(shard, if stalled { Moment(0) } else { unexplained_since }, now);
        }
        if is_excused && !fare.busy {
            let again = now + state.service.usual_wait();
            return self.set_fare_timer(op, again);
        }
        let queued_until = state.service.queued_until(started);
        if !fare.overdue && now < queued_until && state.target() == state.leader_seat() {
            return self.set_fare_timer(op, queued_until);
        }
        // In a crowd, a fare may be given up before it has had its turn to be resent.
        let is_crowd = is_load || state.fares.len() > FEW_FARES;
        let is_doubted = fare.resends >= BUSY_BELIEVED || state.service.has_dried_up(now);
        if !is_excused && (!fare.busy || is_doubted || is_crowd) {
            state.to_hedge.insert((fare.rank, op));
        }
        let next = if std::mem::replace(&mut fare.overdue, true) {
            state.to_resend.insert((fare.rank, op));
            Moment::NEVER
        } else {
            now + fare.jittered(SILENT_PAUSE)
        };
        self.set_fare_timer(op, next);
        self.spend_budgets(shard, now);
        self.doubt_directory(shard, unexplained_since, now);
    }

    fn enter_shard(&mut self, op: OpId, shard: ShardId, now: Moment) {
        self.connect(shard);
        let (state, fare) = (&mut self.shards[shard.slot()], self.fares.get_mut(&op).expect("the fare is pending"));
        state.fares.insert(op);
        if state.callers.enter(fare.caller) {
            fare.rank = fare.rank.max(Rank::OfManyFares);
        }
        if fare.rank != Rank::Last {
            state.service.record_offer(now);
        }
        (fare.shard, fare.stalled) = (shard, self.directory.is_stalled(shard));
        let id = fare.id;
        self.weigh_ballots(shard, id, now);
        self.offer(op, now);
    }

    fn leave_shard(&mut self, op: OpId, shard: ShardId) {
        self.end_detour(op);
        let (state, fare) = (&mut self.shards[shard.slot()], &self.fares[&op]);
        let place = (fare.rank, op);
        state.fares.remove(&op);
        state.callers.leave(fare.caller);
        state.to_hedge.remove(&place);
        state.to_resend.remove(&place);
    }

    fn end_fare(&mut self, op: OpId, done: Done) {
        self.leave_shard(op, self.fares[&op].shard);
        let mut fare = self.fares.remove(&op).expect("a fare ends once");
        let mut copies = self.fares_by_id.remove(&fare.id).expect("every fare is indexed");
        if copies.len() > 1 {
            copies.retain(|other| *other != op);
            self.fares_by_id.insert(fare.id, copies);
        }
        if let Entry::Occupied(mut open) = self.signers.entry(fare.signed.signer()) {
            *open.get_mut() -= 1;
            if *open.get() == 0 {
                open.remove();
            }
        }
        self.timers.set(Timer::Fare(op), &mut fare.due, Moment::NEVER);
        self.finish(op, done);
    }

    fn set_fare_timer(&mut self, op: OpId, to: Moment) {
        let fare = self.fares.get_mut(&op).expect("only pending fares have timers");
        let to = to.min(fare.ends_at(&self.options));
        self.timers.set(Timer::Fare(op), &mut fare.due, to);
    }

    fn fare(&mut self, op: OpId) -> &mut Fare {
        self.fares.get_mut(&op).expect("the fare is pending")
    }

    pub(super) fn awaits(&self, id: TransferId) -> bool {
        self.fares_by_id.contains_key(&id)
    }

    pub(super) fn fares_with(&self, id: TransferId) -> Copies {
        self.fares_by_id.get(&id).cloned().unwrap_or_default()
    }
}

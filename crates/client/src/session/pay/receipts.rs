//! Receipts: they end their fares, and refill their shard's budgets.

use super::Rank;
use crate::session::{Sender, Session};
use crate::{OpId, Unknown};
use flow::Effort;
use protocol::merkle::Proof;
use protocol::wire::{Limit, Refusal};
use protocol::{Anchor, Invalid, Moment, SEATS, Settlement, Verified};
use std::time::Duration;

/// What a receipt adds to its shard's budgets, in percent of a hedge or a resend.
const HEDGE_EARNED: u32 = 5;
/// A leader answers or says `Busy` within this time. If it did neither, and a follower then got the fare in at once, it
/// is ignoring us; and as it takes what they forward, it will not be deposed. Each such hedge pays for two more.
const IGNORED_AFTER: Duration = Duration::from_millis(300);
const HEDGE_EARNED_BY_RESCUE: u32 = 200;
/// A leader may also refuse clients, for another reason than `Busy`, and take what followers forward. A hedge that gets
/// such a fare in is refunded. It earns no more than that, since the shard may be full.
const HEDGE_EARNED_BY_REFUND: u32 = 100 + HEDGE_EARNED;
const RESEND_EARNED: u32 = 25;
/// A resend that works pays for two more, so a backlog drains ever faster once the shard has room.
const RESEND_EARNED_BY_RESEND: u32 = 200;
/// For this long after a rider's fare is paid, floods and declines teach nothing of the leader. Then they are all that we have.
const RIDERS_LAPSE: Duration = Duration::from_secs(5);

impl Session {
    pub(in crate::session) fn on_settled(
        &mut self,
        from: Sender,
        anchor: Anchor,
        settlements: Vec<(Settlement, Proof)>,
        now: Moment,
    ) {
        if let Err(why) = self.settle(from, anchor, &settlements, now) {
            self.charge_bad_proof(from, why, now);
            if let Invalid::RetiredKeys(_) = why {
                // They are asked for again as if refused, and the answer will be under the present keys.
                for (settlement, _) in &settlements {
                    self.on_not_taken(from, settlement.id, Refusal::Behind, now);
                    self.fares_with(settlement.id).into_iter().for_each(|op| self.blame(op, why));
                }
            }
        }
        self.follow_leader(from.shard, now);
        self.spend_budgets(from.shard, now);
    }

    /// The anchor is verified only if someone is waiting for it: a hedged fare is answered seven times.
    fn settle(
        &mut self,
        from: Sender,
        anchor: Anchor,
        settlements: &[(Settlement, Proof)],
        now: Moment,
    ) -> Result<(), Invalid> {
        let mut shared: Option<Verified<Anchor>> = None;
        for (at, (settlement, proof)) in settlements.iter().enumerate() {
            for op in self.fares_with(settlement.id) {
                let verified = match shared.take() {
                    Some(verified) if !self.options.verify_each => verified,
                    _ => self.verify_anchor(from, anchor.clone(), now).inspect_err(|&why| self.blame(op, why))?,
                };
                let done = self.fare(op).settled(shared.insert(verified), &settlements[at..]);
                let done = done.inspect_err(|&why| self.blame(op, why))?;
                self.learn_from_receipt(op, settlement.outcome.is_success(), proof.len, now);
                self.end_fare(op, done);
            }
        }
        Ok(())
    }

    fn blame(&mut self, op: OpId, why: Invalid) {
        self.fare(op).why = Some(Unknown::BadAnswer(why));
    }

    fn learn_from_receipt(&mut self, op: OpId, is_success: bool, records: u64, now: Moment) {
        let fare = &self.fares[&op];
        let state = &mut self.shards[fare.shard.slot()];
        let is_riders = is_success && fare.rank != Rank::Last;
        // M7: one that waits for its payer's rate gets in through a follower at once too, by jumping its queue.
        let had_turn = || is_riders || is_success && now >= state.serves_us_until;
        let was_ignored =
            |hedged: Moment| hedged.since(fare.started) >= IGNORED_AFTER && fare.why.is_none() && had_turn();
        let rescued = fare.hedged_at.is_some_and(|at| was_ignored(at) && now.since(at) < self.options.hedge_after);
        let took_anothers_turn =
            matches!(fare.why, Some(Unknown::Refused(Refusal::Limited(Limit::Payer | Limit::Caller))));
        let (for_hedges, for_resends) = if now < state.busy_until || took_anothers_turn {
            (HEDGE_EARNED, RESEND_EARNED)
        } else if fare.rejected && fare.hedged_at.is_some() {
            (HEDGE_EARNED_BY_REFUND, RESEND_EARNED)
        } else {
            (
                if rescued { HEDGE_EARNED_BY_RESCUE } else { HEDGE_EARNED },
                if fare.resends > 0 { RESEND_EARNED_BY_RESEND } else { RESEND_EARNED },
            )
        };
        if fare.hedged_at.is_none() {
            state.serves_us_until = now + IGNORED_AFTER;
        }
        state.hedge_budget.earn(for_hedges);
        state.resend_budget.earn(for_resends);
        if !is_riders && now < state.has_riders_until {
            if fare.rank != Rank::Last && fare.why.is_none() {
                state.service.withdraw_offer();
            }
            if fare.copies == 1 {
                state.service.record_floods_receipt(fare.signed.signer(), now);
            }
            return;
        }
        let effort = match fare.hedged_at {
            None if fare.copies == 1 => Effort::SentOnce,
            None => Effort::Resent,
            Some(_) if fare.copies <= SEATS as u32 && fare.why.is_none() => Effort::Hedged,
            Some(_) => Effort::Insisted,
        };
        if is_riders {
            state.has_riders_until = now + RIDERS_LAPSE;
        }
        state.service.record_receipt(fare.signed.signer(), effort, records, fare.started, now);
        if fare.hedged_at.is_none() {
            state.shedding.record_receipt(now);
            if !state.service.follows_stall(now) {
                state.shedding.judge(state.to_resend.len(), now);
            }
        }
    }
}

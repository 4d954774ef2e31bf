//! A turn's new fares. An overloaded shard's excess is refused first, since that costs nothing, and the signatures of the
//! rest are checked together. Validators charge a forgery to its connection (M7), which at a gateway is everybody's.

use super::{FLOOD, Fare, Priority, Rank};
use crate::session::Session;
use crate::{OpId, Unknown};
use protocol::wire::CallerId;
use protocol::{Invalid, Moment, ShardId};
use std::collections::BTreeMap;

/// How many of a turn's fares have been given a place at one shard, in all and for each caller.
#[derive(Default)]
struct Entering {
    all: usize,
    callers: BTreeMap<CallerId, usize>,
}

impl Session {
    pub(in crate::session) fn admit_arrivals(&mut self, now: Moment) {
        let mut waiting = std::mem::take(&mut self.arrivals);
        // The directory may have changed since they came.
        for (_, fare) in &mut waiting {
            fare.shard = self.directory.shard_of(&fare.signed.account());
        }
        // The places that forgeries took are offered again.
        while !waiting.is_empty() {
            let mut entering = BTreeMap::new();
            let admitted = Vec::from_iter(waiting.extract_if(.., |(_, fare)| self.has_room(fare, &mut entering, now)));
            if admitted.is_empty() {
                break;
            }
            self.check_and_enter(admitted, now);
        }
        for (op, fare) in waiting {
            if self.priority(&fare) == Priority::Rider {
                self.shards[fare.shard.slot()].shedding.record_refusal(now, now);
            }
            self.unanswered.insert(fare.id);
            self.finish(op, fare.unknown(Unknown::Shed(fare.shard)));
        }
    }

    /// Those that are sure to be checked at the next poll.
    pub(in crate::session) fn unchecked_arrivals(&mut self, now: Moment) -> impl Iterator<Item = &mut Fare> {
        let (is_checking, shards) = (self.options.check_signatures, &self.shards);
        let is_due = move |fare: &Fare| is_checking && !shards[fare.shard.slot()].shedding.is_on(now);
        self.arrivals
            .iter_mut()
            .map(|(_, fare)| &mut **fare)
            .filter(move |fare| !fare.signature_checked && is_due(fare))
    }

    fn has_room(&self, fare: &Fare, entering: &mut BTreeMap<ShardId, Entering>, now: Moment) -> bool {
        let state = &self.shards[fare.shard.slot()];
        // A copy of an open fare is not sent.
        if !state.shedding.is_on(now) || self.awaits(fare.id) {
            return true;
        }
        let entering = entering.entry(fare.shard).or_default();
        let own = *entering.callers.entry(fare.caller).or_default();
        let if_all_were_like = state.callers.if_all_were_like(fare.caller, own + 1);
        let has_room = state.shedding.admits(self.priority(fare), state.fares.len() + entering.all, now)
            || if_all_were_like.is_some_and(|open| {
                state.shedding.is_within_share(self.priority(fare), open + entering.callers.len() - 1)
            });
        entering.callers.insert(fare.caller, own + usize::from(has_room));
        entering.all += usize::from(has_room);
        has_room
    }

    /// Of a fare that is not open yet.
    fn priority(&self, fare: &Fare) -> Priority {
        let is_low = self.signers.contains_key(&fare.signed.signer()) || self.unanswered.contains(fare.id);
        if is_low { Priority::Low } else { Priority::Rider }
    }

    fn check_and_enter(&mut self, fares: Vec<(OpId, Box<Fare>)>, now: Moment) {
        let is_checking = self.options.check_signatures;
        let checks = Vec::from_iter(
            fares.iter().filter(|(_, it)| is_checking && !it.signature_checked).map(|(_, it)| it.check()),
        );
        let mut verdicts = if checks.is_empty() { Vec::new() } else { self.verifier.each_valid(&checks) }.into_iter();
        for (op, mut fare) in fares {
            if is_checking && !fare.signature_checked && verdicts.next() != Some(true) {
                self.finish(op, fare.invalid(Invalid::BadSignature));
                continue;
            }
            (fare.signature_checked, fare.priority) = (is_checking, self.priority(&fare));
            let copies = self.fares_by_id.entry(fare.id).or_default();
            // Whoever holds the first will answer for both, so a retry adds nothing to a slow shard's load.
            if let Some(first) = copies.first().map(|first| &self.fares[first])
                && (first.shard, first.signed.signature()) == (fare.shard, fare.signed.signature())
            {
                fare.given = first.given;
            }
            copies.push(op);
            let open = self.signers.entry(fare.signed.signer()).or_default();
            (fare.rank, *open) = (if *open as usize >= FLOOD { Rank::Last } else { Rank::First }, *open + 1);
            let shard = fare.shard;
            self.fares.insert(op, fare);
            self.enter_shard(op, shard, now);
        }
    }
}

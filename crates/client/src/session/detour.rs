//! G2: the old owner of a bucket points to the new one well before the directory does, and for as long as governance is
//! down. It may be lying, so the fare stays where the directory puts it, and only a copy follows the hint.

use super::{Output, Sender, Session, Timer};
use crate::OpId;
use protocol::{Moment, Seat, ShardId};
use std::time::Duration;

/// Each pause is this much longer than the last: a handover takes a few blocks, unless a shard has stalled.
const PAUSE_STEP: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// One copy in this many goes to the followers too (L3).
const HEDGED_ONE_IN: u32 = 8;

pub(super) struct Detour {
    shard: ShardId,
    copies: u32,
    due: Moment,
}

impl Session {
    /// Someone who was sent the fare says that its payer is in shard `to`.
    pub(super) fn follow_hint(&mut self, op: OpId, from: Sender, to: ShardId, now: Moment) {
        let fare = self.fares.get_mut(&op).expect("the fare is pending");
        match &mut fare.detour {
            // The new owner points back until the bucket has reached it.
            _ if to == fare.shard || to == ShardId::GOVERNANCE => {}
            Some(detour) if from.shard == fare.shard || from.shard == detour.shard => detour.shard = to,
            None if from.shard == fare.shard => {
                fare.detour = Some(Detour { shard: to, copies: 0, due: Moment::NEVER });
                self.send_copy(op, now);
            }
            _ => {}
        }
    }

    pub(super) fn send_copy(&mut self, op: OpId, now: Moment) {
        let fare = self.fares.get_mut(&op).expect("a detour ends with its fare");
        let detour = fare.detour.as_mut().expect("only a detour has this timer");
        detour.copies = detour.copies.saturating_add(1);
        self.timers.set(Timer::Detour(op), &mut detour.due, now + (PAUSE_STEP * detour.copies).min(MAX_PAUSE));
        let (shard, hedged, signed) = (detour.shard, detour.copies.is_multiple_of(HEDGED_ONE_IN), fare.signed.clone());
        if !self.knows(shard) {
            return;
        }
        self.connect(shard);
        let state = &self.shards[shard.slot()];
        for seat in Seat::all().filter(|&seat| state.is_up(seat) && (hedged || seat == state.target())) {
            self.counters.transfers_sent += 1;
            self.outputs.push(Output::Send(state.committee.key(seat), signed.clone().into()));
        }
    }

    pub(super) fn end_detour(&mut self, op: OpId) {
        if let Some(mut detour) = self.fares.get_mut(&op).and_then(|fare| fare.detour.take()) {
            self.timers.set(Timer::Detour(op), &mut detour.due, Moment::NEVER);
        }
    }
}

//! M4, M7: limits that are not the shard's. Such a refusal concerns its one fare, which is resent and shown to the followers as
//! after `Busy`. It sheds nobody, and the leader's word alone neither ends a fare nor puts it behind others. So a liar gains
//! nothing by it. See `journal/decisions/whose-refusal.md`.

use super::{FEW_FARES, FLOOD, Rank};
use crate::OpId;
use crate::session::{Sender, Session};
use foldhash::HashMap;
use protocol::wire::{CallerId, Limit};
use protocol::{Moment, SEATS, Seat, ShardId, WEAK_QUORUM};
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// For this long, one validator's word of a full backlog backs that of the others.
const WORD_LASTS: Duration = Duration::from_secs(2);

/// How many of one shard's open fares each caller has.
#[derive(Default)]
pub(in crate::session) struct Callers(HashMap<CallerId, Open>);

#[derive(Default)]
struct Open {
    fares: usize,
    /// It lasts until nearly all are gone, or the caller's new fares would overtake its old ones.
    are_many: bool,
}

impl Callers {
    /// Says whether it has many.
    pub fn enter(&mut self, caller: CallerId) -> bool {
        let open = self.0.entry(caller).or_default();
        open.are_many = open.fares >= if open.are_many { FLOOD } else { FEW_FARES };
        open.fares += 1;
        open.are_many
    }

    pub fn leave(&mut self, caller: CallerId) {
        let Entry::Occupied(mut open) = self.0.entry(caller) else { unreachable!("its fare has entered") };
        open.get_mut().fares -= 1;
        if open.get().fares == 0 {
            open.remove();
        }
    }

    /// How many would be open if all callers had as many as this one, with so many `more`. None if it is the only one.
    pub fn if_all_were_like(&self, caller: CallerId, more: usize) -> Option<usize> {
        let own = self.0.get(&caller).map(|open| open.fares);
        let callers = self.0.len() + usize::from(own.is_none());
        (callers > 1).then(|| (own.unwrap_or(0) + more) * callers)
    }
}

/// X4: until when each seat of one shard stands by its word that the stream to another is full.
#[derive(Default)]
pub(in crate::session) struct Backlogs(BTreeMap<ShardId, [Moment; SEATS]>);

impl Backlogs {
    /// Says whether three seats have said so, of whom one is honest.
    fn hear(&mut self, seat: Seat, to: ShardId, now: Moment) -> bool {
        let until = self.0.entry(to).or_default();
        until[seat.index()] = now + WORD_LASTS;
        until.iter().filter(|&&until| now < until).count() >= WEAK_QUORUM
    }
}

impl Session {
    pub(super) fn weigh_limit(&mut self, op: OpId, from: Sender, limit: Limit, now: Moment) {
        let fare = self.fares.get_mut(&op).expect("the fare is pending");
        let state = &mut self.shards[from.shard.slot()];
        if fare.copies == 1 && fare.rank != Rank::Last {
            state.service.withdraw_offer();
        }
        let is_shown = match limit {
            Limit::Backlog(to) => {
                fare.signed.pays(|it| self.directory.shard_of(it) == to) && state.backlogs.hear(from.seat, to, now)
            }
            Limit::Payer => state.service.is_busy_payer(&fare.signed.signer(), now),
            Limit::Moving | Limit::Caller => false,
        };
        fare.busy_patience = is_shown.then_some(self.options.busy_patience);
        if is_shown {
            let old = (std::mem::replace(&mut fare.rank, Rank::Last), op);
            for queue in [&mut state.to_hedge, &mut state.to_resend] {
                if queue.remove(&old) {
                    queue.insert((Rank::Last, op));
                }
            }
        }
    }
}

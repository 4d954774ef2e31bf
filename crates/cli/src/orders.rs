//! What governance has decided and not seen through yet, and what each such order is waiting for.

use crate::terminal::grouped;
use governance::{Governance, Rescue, Role};
use protocol::{Condition, Directory, ShardId};
use serde::Serialize;

#[derive(Serialize)]
pub struct Order {
    /// None for a shard's role, which outlasts the decisions that are kept.
    pub decision: Option<u64>,
    /// The shards that it concerns.
    pub shards: Vec<ShardId>,
    pub what: String,
    pub waits_for: String,
    pub buckets_left: u32,
}

pub fn pending(state: &Governance) -> Vec<Order> {
    let directory = state.directory();
    let order = |decision, shards: Vec<ShardId>, what, waits_for| {
        let stalled = shards.iter().find(|&&shard| directory.is_stalled(shard));
        let waits_for = stalled.map_or(waits_for, |shard| format!("shard {shard} to have a quorum again"));
        Order { decision, shards, what, waits_for, buckets_left: 0 }
    };

    let moves = state.moves().iter().map(|it| {
        let of = if it.is_cancelled() { "the last".into() } else { format!("{} of", grouped(it.left())) };
        let count = grouped(if it.is_cancelled() { it.left() } else { it.total });
        let what = format!("move {of} {count} buckets from shard {} to {}", it.from, it.to);
        let waits_for = it.under_way.map_or("its turn".into(), |run| format!("{run} to arrive"));
        Order { buckets_left: it.left(), ..order(Some(it.decision), vec![it.from, it.to], what, waits_for) }
    });
    let seatings = state.seatings().iter().map(|it| {
        let what =
            format!("give seat {} of shard {} to {:?} at {}", it.seat, it.shard, it.incoming.key, it.incoming.endpoint);
        let waits_for = match state.report(&it.incoming.key) {
            _ if it.ordered => "the shard to seat it",
            Some(health) if health.condition == Condition::Backfilling => {
                "the standby to fetch the blocks that the archives lack"
            }
            _ => "the standby to catch up",
        };
        let unaware =
            state.seating_awaits(it).map(|shard| format!("shard {shard} to hear that a key is about to leave"));
        order(Some(it.decision), vec![it.shard], what, unaware.unwrap_or(waits_for.into()))
    });
    let departures = state.departures().iter().filter_map(|it| {
        let waits_for =
            format!("shard {} to hear who sits now. Keep that key safe until then", state.departure_awaits(it)?);
        Some(order(
            Some(it.decision),
            vec![ShardId::GOVERNANCE],
            format!("retire {:?} from governance", it.key),
            waits_for,
        ))
    });
    let rescues = state.rescues().iter().map(|it| {
        let unaware = state.rescue_awaits(it).map(|shard| {
            format!("shard {shard} to hear of the halt. Bring it back, rescue it too, or see `ridgeline admin go-on-without --help`")
        });
        Order {
            waits_for: unaware.unwrap_or_else(|| rescue_waits_for(it, directory)),
            ..order(Some(it.decision), vec![it.shard], format!("rescue shard {}", it.shard), String::new())
        }
    });
    let roles = directory.shards().filter_map(|shard| {
        let is_moving = state.moves().iter().any(|it| it.from == shard);
        let is_empty = directory.placement.count_of(shard) == 0;
        if let Some(other) = state.retirement_awaits(shard) {
            let waits_for = format!("shard {other} to hear that it must take nothing more from shard {shard}");
            return Some(Order {
                waits_for,
                ..order(None, vec![shard], format!("retire shard {shard}"), String::new())
            });
        }
        let (verb, waits_for) = match state.role(shard)? {
            Role::Founding => ("found", "its first blocks".into()),
            Role::Filling => ("fill", "it to report that it is well".into()),
            role if role.is_draining() && !is_empty && !is_moving => {
                ("drain", "a healthy shard to take its buckets".into())
            }
            Role::Retiring if !is_empty => ("retire", "its buckets to leave".into()),
            role if role.is_draining() && is_empty && state.may_carry_credits(shard) => {
                let verb = if role == Role::Retiring { "retire" } else { "drain" };
                (verb, format!("{:?} to flush their streams, so that its buckets settle", state.awaited_flushes()))
            }
            role if role.is_draining() && is_empty && !state.is_archived(shard) => {
                let what = format!("{} shard {shard}", if role == Role::Retiring { "retire" } else { "drain" });
                let waits_for =
                    "the archives to sign for its last blocks, which takes enough of them listed, and them and its validators running".into();
                return Some(Order { waits_for, ..order(None, vec![shard], what, String::new()) });
            }
            _ => return None,
        };
        Some(order(None, vec![shard], format!("{verb} shard {shard}"), waits_for))
    });
    let upgrade = state.upgrade_under_way().zip(Some(format!("switch to rules {}", state.rules())));
    let verb = if state.is_suspended() { "suspend" } else { "reopen" };
    let suspension = state.suspension_under_way().zip(Some(format!("{verb} the network")));
    let to_all = upgrade.into_iter().chain(suspension).map(|((decision, shards), what)| {
        let waits_for = format!("{shards:?} to confirm");
        order(Some(decision), shards, what, waits_for)
    });
    rescues.chain(to_all).chain(seatings).chain(departures).chain(moves).chain(roles).collect()
}

/// G2: for a command that is held up by a shard which holds no bucket.
pub fn way_past_empty_shard(shard: ShardId) -> String {
    format!(
        "Shard {shard} holds no accounts. If it was drained and switched off, start it again, or retire it as it is: \
         `ridgeline admin retire {shard}`"
    )
}

fn rescue_waits_for(rescue: &Rescue, directory: &Directory) -> String {
    let silent: Vec<_> = rescue.awaited().collect();
    if let Some(key) =
        rescue.unconfirmed().filter(|_| silent.is_empty() && !rescue.chartered && rescue.start().is_some())
    {
        return format!(
            "a second survivor to confirm what {key:?} says. If that lasts, order the rescue again without it"
        );
    }
    if rescue.chartered {
        "the new committee's first block".into()
    } else if !silent.is_empty() {
        format!("the survivors {silent:?} to halt and testify")
    } else if let Some(standby) = rescue.newcomer(directory) {
        format!("a rescue that also names the standby {standby} as a survivor: the shard was giving it a seat")
    } else {
        "a rescue with other survivors: too few of these sat in its last committee".into()
    }
}

impl std::fmt::Display for Order {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}; waiting for {}", self.what, self.waits_for)?;
        self.decision.iter().try_for_each(|number| write!(f, " (decision {number})"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Epoch, Hash, Member, Opening, SecretKey, Testimony, View, fixtures};

    /// Three survivors have voted to give the seat of one of them to a standby. Either none knows that this became final,
    /// or one does.
    #[test]
    fn a_stuck_rescue_names_the_standby_that_it_needs_as_a_survivor() {
        let opening = Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO };
        let (shard, genesis) = (ShardId(0), fixtures::genesis(vec![opening]));
        let (committee, lock, mut directory) = (fixtures::committee(shard), genesis.origin(shard), genesis.directory);
        let (members, mut next) = (committee.keys(), committee.keys());
        next[2] = SecretKey::derived("standby", 0).public();
        directory.standbys.push(Member { key: next[2], endpoint: "standby:1".into() });
        let behind = Testimony {
            halt: 1,
            epoch: Epoch(0),
            members,
            lock_view: View(0),
            lock,
            tail: Vec::new(),
            ending: None,
            proof: None,
        };
        let voted = Testimony { ending: Some((lock, next)), ..behind.clone() };
        let moved_on = Testimony { epoch: Epoch(1), members: next, ..behind.clone() };

        for testimonies in [[&voted, &voted, &voted], [&behind, &moved_on, &behind]] {
            let survivors = members.into_iter().zip(testimonies.map(|it| Some(it.clone()))).collect();
            let rescue =
                Rescue { shard, decision: 1, halt: 1, survivors, members: committee.members.clone(), chartered: false };
            let told = rescue_waits_for(&rescue, &directory);
            assert!(told.contains(&next[2].to_string()), "{told}");
        }
    }
}

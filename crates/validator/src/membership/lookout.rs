//! G4: what a validator of governance observes for itself. A shard whose reports are missing from governance's log may
//! be dead, or a lying leader may be leaving them out; so it asks that shard's validators directly. It goes on
//! asking for as long as the shard is marked stalled. It also asks a shard that the policy waits for, to see whether
//! its reports come before their dates. A validator that is asked fetches the directory, so this also brings a challenge
//! to shards that governance's slices do not reach.

use super::millis_since;
use crate::Output;
use crate::outbox::Outbox;
use governance::{Governance, Role};
use protocol::wire::{Membership, PeerMessage};
use protocol::{CLOCK_TOLERANCE, Directory, Health, Moment, Now, PublicKey, SEATS, Seat, ShardId, WEAK_QUORUM};
use std::collections::BTreeMap;
use std::time::Duration;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// So that a report stays within its size.
const MAX_NAMED: usize = 256;
/// Longer than a challenge is open, so a kept answer counts for nothing by then.
const AHEAD_FOR: Duration = Duration::from_secs(45);

pub struct Lookout {
    started: Moment,
    missed: BTreeMap<ShardId, Missed>,
    /// Whose last report came before its date, by how many seconds, and when.
    ahead: BTreeMap<PublicKey, (u8, Moment)>,
}

struct Missed {
    probe_due: Moment,
    /// When each seat last told us that the shard finalizes, or else when we began to miss it.
    beating_at: [Moment; SEATS],
}

impl Lookout {
    pub fn new(now: Moment) -> Self {
        Self { started: now, missed: BTreeMap::new(), ahead: BTreeMap::new() }
    }

    /// Only for one that came from its author, who sits in a shard.
    pub fn on_report(&mut self, health: &Health, now: Now) {
        let lead = health.time.since(now.time);
        if lead > CLOCK_TOLERANCE {
            let seconds = lead.as_millis().div_ceil(1000).try_into().unwrap_or(u8::MAX);
            self.ahead.insert(health.validator, (seconds, now.moment));
        } else {
            self.ahead.remove(&health.validator);
        }
    }

    /// They have the room that the `silent` shards leave, and each takes that of two.
    pub fn ahead_s(&mut self, directory: &Directory, silent: usize, now: Moment) -> Vec<(ShardId, [u8; SEATS])> {
        self.ahead.retain(|_, &mut (_, at)| now.since(at) < AHEAD_FOR);
        let lead = |key| self.ahead.get(&key).map_or(0, |&(seconds, _)| seconds);
        let shards = directory.sitting().map(|committee| (committee.shard(), committee.keys().map(lead)));
        shards.filter(|(_, leads)| *leads != [0; SEATS]).take((MAX_NAMED - silent) / 2).collect()
    }

    pub fn on_beating(&mut self, shard: ShardId, seat: Seat, now: Moment) {
        self.missed.entry(shard).and_modify(|missed| missed.beating_at[seat.index()] = now);
    }

    /// Returns the shards that have been silent for long enough to be marked.
    pub fn look(&mut self, state: &Governance, now: Moment, out: &mut Outbox) -> Vec<(ShardId, u32)> {
        let (directory, policy) = (state.directory(), state.policy());
        // The others may be starting too.
        if millis_since(self.started, now) < policy.report_life_ms {
            return Vec::new();
        }
        let (mut before, mut silent) = (std::mem::take(&mut self.missed), Vec::new());
        for committee in directory.sitting() {
            let shard = committee.shard();
            let is_well = state.is_beating(shard) && !directory.is_stalled(shard);
            if shard == ShardId::GOVERNANCE || state.role(shard) == Some(Role::Founding) {
                continue;
            }
            if is_well && !state.is_questioned(shard) {
                continue;
            }
            let fresh = Missed { probe_due: now + PROBE_INTERVAL, beating_at: [now; SEATS] };
            let missed = self.missed.entry(shard).or_insert(before.remove(&shard).unwrap_or(fresh));
            if now >= missed.probe_due {
                missed.probe_due = now + PROBE_INTERVAL;
                out.push(Output::Send(committee.keys().into(), PeerMessage::Membership(Membership::Probe)));
            }
            if is_well {
                missed.beating_at = [now; SEATS];
                continue;
            }
            let mut beating_at = missed.beating_at;
            beating_at.sort_unstable();
            let silent_ms = millis_since(beating_at[SEATS - WEAK_QUORUM], now);
            if silent_ms >= policy.stalled_after_ms && silent.len() < MAX_NAMED {
                silent.push((shard, silent_ms));
            }
        }
        silent
    }
}

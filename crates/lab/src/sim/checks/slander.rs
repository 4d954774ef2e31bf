//! G4: two traitors alone get no honest validator evicted, and no load moved. So a decision against a shard that has
//! suffered nothing but its traitors is wrong. And whatever a shard has suffered, an honest witness backs the figure.

use super::{Checker, Seen, Truth, Verdict, ensure};
use crate::sim::machine::SPARE;
use governance::{Cause, Witnesses};
use protocol::{Policy, PublicKey, ShardId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Slander {
    struck: BTreeSet<ShardId>,
    /// The shard of each key that has been seen in one.
    shards: BTreeMap<PublicKey, ShardId>,
    rolled_back: BTreeSet<PublicKey>,
    decisions: u64,
}

impl Checker for Slander {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        match seen {
            Seen::Struck(shard) => drop(self.struck.insert(shard)),
            Seen::DiskRolledBack(who) => drop(self.rolled_back.insert(who.key)),
            Seen::Started(who, _) | Seen::TookUp(who) => drop(self.shards.insert(who.key, who.shard)),
            _ => {}
        }
        let (policy, is_traitor) = (truth.governance.policy(), |key| truth.traitors.contains(key));
        let backs = |witnesses: &Witnesses, least: u32| {
            witnesses.iter().any(|(key, figure)| !truth.traitors.contains(key) && *figure >= least)
        };
        for decision in truth.decisions_after(&mut self.decisions) {
            // What governance does not hear, it takes for silence.
            let may_seem_sick =
                |shard| self.has_suffered(shard, truth) || self.has_suffered(ShardId::GOVERNANCE, truth);
            let is_just = match &decision.cause {
                Cause::Dead { validator, absent_ms } => {
                    let has_suffered = self.has_suffered(self.shards[validator], truth);
                    is_traitor(validator) || has_suffered && backs(absent_ms, policy.dead_after_ms)
                }
                Cause::Lied(caught) => is_traitor(&caught.liar) || self.rolled_back.contains(&caught.liar),
                Cause::Forged { validator, .. } => is_traitor(validator),
                // No mix takes one validator's disk nearly that often.
                Cause::KeepsRejoining { validator, .. } => is_traitor(validator),
                Cause::Stalled { ms, .. } => backs(ms, policy.stalled_after_ms),
                Cause::Slow { shard, delay_ms } => self.has_suffered(*shard, truth) && backs(delay_ms, policy.slow_ms),
                Cause::StaysStalled { shard, .. } | Cause::KeepsStalling { shard, .. } => may_seem_sick(*shard),
                // No mix has the load for the default capacity.
                Cause::Overloaded { transfers_per_s, .. } => {
                    policy.capacity_per_s < Policy::default().capacity_per_s
                        && backs(transfers_per_s, policy.capacity_per_s)
                }
                _ => true,
            };
            ensure(is_just, || format!("traitors alone have brought about {decision}"))?;
        }
        Ok(())
    }
}

impl Slander {
    /// A standby brings its troubles along.
    fn has_suffered(&self, shard: ShardId, truth: &Truth) -> bool {
        let keys = |directory: &protocol::Directory| directory.committee(shard).map(|committee| committee.keys());
        let has_newcomer = keys(truth.governance.directory()) != keys(&truth.genesis.directory);
        self.struck.contains(&shard) || self.struck.contains(&SPARE) && (has_newcomer || shard == SPARE)
    }
}

//! Promise 2: honest validators of a shard never hold different transactions at the same position.
//!
//! `logs` has shown that the recorded copy is one hash chain. Here every honest validator must hold that same chain.

use super::logs::FinalLog;
use super::{About, Findings, Promise, Tally};
use crate::record::{Record, Testimony};
use anyhow::Result;
use protocol::{Committee, Hash, Height, PublicKey, Warrant};
use std::collections::{HashMap, HashSet};

/// A majority of the five that are sure to be honest.
const MIN_WITNESSES: usize = 3;

#[derive(Default)]
pub struct Witnesses {
    liars: HashSet<PublicKey>,
    pub committees: HashMap<Hash, Committee>,
    pub warrants: Vec<Warrant>,
}

impl Witnesses {
    pub fn read(record: &Record) -> Result<Self> {
        let mut witnesses = Self::default();
        for part in &record.parts {
            part.testimony(|testimony| match testimony {
                Testimony::Liar(validator) => witnesses.liars.extend([validator]),
                Testimony::Committee(committee) => witnesses.committees.extend([(committee.hash(), *committee)]),
                Testimony::Warrant(warrant) => witnesses.warrants.push(*warrant),
                Testimony::Hashes { .. } | Testimony::Authorizations { .. } => {}
            })?;
        }
        Ok(witnesses)
    }
}

/// Also notes in each log how far its honest validators have come.
pub fn check(
    record: &Record,
    witnesses: &Witnesses,
    logs: &mut [FinalLog],
    findings: &Findings,
    tally: &mut Tally,
) -> Result<()> {
    let mut heard = vec![HashSet::new(); logs.len()];
    let mut above_the_copy = HashMap::new();
    for part in &record.parts {
        part.testimony(|testimony| {
            let Testimony::Hashes { validator, shard, from, hashes } = testimony else { return };
            if witnesses.liars.contains(&validator) {
                return;
            }
            let Some(log) = logs.get_mut(shard.slot()) else {
                return findings.void(format!("it has hashes of shard {shard}, and no log of it"));
            };
            for (height, hash) in (from.0..=u64::MAX).map(Height).zip(hashes) {
                let logged = log.hash(height);
                let other = logged.unwrap_or_else(|| *above_the_copy.entry((shard, height)).or_insert(hash));
                if hash != other {
                    let holder = if logged.is_some() { "the final log" } else { "another honest validator" };
                    let seen = format!("validator {validator:?} holds {hash:?}, and {holder} has {other:?}");
                    findings.violation(Promise::Agreement, About::Block { shard, height }, seen);
                }
                if logged.is_some() && height > Height(0) {
                    heard[shard.slot()].insert(validator);
                }
                log.honest_height = log.honest_height.max(height);
                tally.validator_hashes += 1;
            }
        })?;
    }
    for (log, heard) in logs.iter().zip(heard) {
        if heard.len() < MIN_WITNESSES {
            findings.void(format!("only {} honest validators of shard {} gave their hashes", heard.len(), log.shard));
        }
    }
    Ok(())
}

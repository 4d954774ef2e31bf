//! G4: the policy acts only on reports that were made after it asked.
//!
//! If governance's clocks have stood still, the reports of its outage look timely, and its log shows nothing amiss. So when
//! a decision is due, governance makes a new version of the directory. No honest validator can have named that before.

use crate::health::LONGEST_FORCED_LAPSE_MS;
use crate::{Governance, Witnesses};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Change, PublicKey, Time};

/// X3: leaders that let slices trickle can keep a new directory from a shard for about this long.
const LONGEST_TRICKLE_MS: u32 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Challenge {
    version: u64,
    at: Time,
}

/// Whose word a rule takes that something must be done. What speaks against doing it counts from any report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// Enough for a challenge.
    AllReports,
    /// Only the reports that name the open challenge, or a later directory. Enough for a decision.
    Answers,
}

impl Governance {
    /// One challenge serves all shards, and there is no other until it expires. That bounds the versions that liars can cause.
    pub(crate) fn issue_challenge(&mut self) {
        self.change(Change::Challenge);
        self.challenge = Some(Challenge { version: self.directory.version, at: self.time });
    }

    /// Under clocks that stay behind, liars could keep the answers too, until governance's time reaches their dates.
    pub(crate) fn expire_challenge(&mut self) {
        let life_ms = self.time_to_answer_ms().saturating_add(LONGEST_TRICKLE_MS);
        self.challenge = self.challenge.filter(|it| !self.has_passed(life_ms, it.at));
    }

    pub(crate) fn are_answers_overdue(&self) -> bool {
        self.challenge.is_some_and(|it| self.has_passed(self.time_to_answer_ms(), it.at))
    }

    fn time_to_answer_ms(&self) -> u32 {
        self.policy.report_life_ms.saturating_add(LONGEST_FORCED_LAPSE_MS)
    }

    pub(crate) fn counts(&self, basis: Basis, witness: &PublicKey) -> bool {
        let answers = |it: Challenge| self.last_named_version(witness).is_some_and(|named| named >= it.version);
        basis == Basis::AllReports || self.challenge.is_some_and(answers)
    }

    pub(crate) fn counted(&self, basis: Basis, mut witnesses: Witnesses) -> Witnesses {
        witnesses.retain(|(key, _)| self.counts(basis, key));
        witnesses
    }
}

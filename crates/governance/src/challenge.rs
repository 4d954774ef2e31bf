//! G4: the policy acts only on reports that were made after it asked.
//!
//! If governance's clocks have stood still, the reports of its outage look timely, and its log shows nothing amiss. So when
//! a decision is due, governance makes a new version of the directory. No honest validator can have named that before.
//! Liars could keep the answers too. But governance's validators get those directly, and say so if they come before their dates.

use crate::health::{self, MAX_FORCED_LAPSE_MS};
use crate::{Cause, Governance, Verdict, Witnesses, policy};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{Change, PublicKey, ShardId, Time};
use std::time::Duration;

/// X3: leaders that let slices trickle can keep a new directory from a shard for about this long.
const MAX_TRICKLE_MS: u32 = 20_000;

/// A challenge serves one decision. Otherwise one from before an outage would vouch for every report of the outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Challenge {
    question: Question,
    version: u64,
    at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Question {
    Mark(ShardId),
    Unmark(ShardId),
    Replace(PublicKey),
    Dismiss(PublicKey),
    /// Whether to move buckets on account of that verdict.
    Move(ShardId, Verdict),
}

impl Question {
    /// None for a cause that time does not undo, or that only speaks against an act.
    fn about(cause: &Cause) -> Option<Self> {
        match *cause {
            Cause::Stalled { shard, .. } => Some(Self::Mark(shard)),
            Cause::Resumed { shard, .. } => Some(Self::Unmark(shard)),
            Cause::Dead { validator, .. } => Some(Self::Replace(validator)),
            Cause::NeverCaughtUp { standby } => Some(Self::Dismiss(standby)),
            Cause::Slow { shard, .. } => Some(Self::Move(shard, Verdict::Slow)),
            Cause::StaysStalled { shard, .. } => Some(Self::Move(shard, Verdict::Stalled)),
            Cause::Well { shard, .. } => Some(Self::Move(shard, Verdict::Well)),
            Cause::Overloaded { shard, .. } => Some(Self::Move(shard, Verdict::Overloaded)),
            Cause::Lied(_) | Cause::Forged { .. } | Cause::KeepsRejoining { .. } | Cause::KeepsStalling { .. } => None,
            Cause::Command { .. } | Cause::Testified { .. } | Cause::Settled { .. } | Cause::Back { .. } => None,
        }
    }

    /// How far ahead of governance a witness may be. Beyond that, only a liar can bring its reports into the log.
    fn greatest_lead(self) -> Duration {
        match self {
            // L3: silence shows nothing unless the followers could hold their leader to the standby's reports.
            Self::Dismiss(_) => protocol::CLOCK_TOLERANCE,
            Self::Mark(_) | Self::Unmark(_) | Self::Replace(_) | Self::Move(..) => health::CLOCK_TOLERANCE,
        }
    }
}

/// Whose word a rule takes that something must be done. What speaks against doing it counts from any report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    AllReports,
    /// All reports, but on no question that is open. Enough for a challenge.
    Unasked,
    /// Only the reports that name the question's challenge, or a later directory, and cannot have been kept. Enough for a decision.
    Answers,
}

impl Governance {
    /// One version serves all the questions that come up together. Says whether there were any.
    pub(crate) fn issue_challenges(&mut self) -> bool {
        let (open, version) = (self.challenges.len(), self.directory.version + 1);
        while let Some(question) = self.next_question() {
            self.challenges.push(Challenge { question, version, at: self.time });
        }
        let asks = self.challenges.len() > open;
        if asks {
            self.change(Change::Challenge);
        }
        asks
    }

    /// No question is asked again while it is open. That bounds the versions that liars can cause.
    fn next_question(&self) -> Option<Question> {
        let mut due = policy::rulings(self, Basis::Unasked).filter_map(|(cause, _)| Question::about(&cause));
        due.find(|&question| self.challenge(question).is_none())
    }

    pub(crate) fn close_challenge(&mut self, decided: &Cause) {
        self.challenges.retain(|it| Some(it.question) != Question::about(decided));
    }

    /// Under clocks that stay behind, liars could keep the answers too, until governance's time reaches their dates.
    pub(crate) fn expire_challenges(&mut self) {
        let life_ms = self.time_to_answer_ms().saturating_add(MAX_TRICKLE_MS);
        self.challenges = self.challenges.iter().copied().filter(|it| !self.has_passed(life_ms, it.at)).collect();
    }

    pub(crate) fn are_answers_overdue(&self, question: Question) -> bool {
        self.challenge(question).is_some_and(|it| self.has_passed(self.time_to_answer_ms(), it.at))
    }

    pub(crate) fn time_to_answer_ms(&self) -> u32 {
        self.policy.report_life_ms.saturating_add(MAX_FORCED_LAPSE_MS)
    }

    /// Whether the policy waits for that shard's answers, or soon will, since it misses a standby.
    pub fn is_questioned(&self, shard: ShardId) -> bool {
        let is_asked = |it: &Challenge| match it.question {
            Question::Mark(of) | Question::Unmark(of) | Question::Move(of, _) => of == shard,
            Question::Replace(validator) => self.directory.seat_of(&validator).is_some_and(|(of, _)| of == shard),
            Question::Dismiss(_) => false,
        };
        let is_in_doubt = |key| self.report(&key).is_none() || self.challenge(Question::Dismiss(key)).is_some();
        let doubted = self.seatings.iter().filter(|it| {
            it.aware.is_none() && self.directory.standby(&it.incoming.key).is_some() && is_in_doubt(it.incoming.key)
        });
        self.challenges.iter().any(is_asked)
            || doubted.flat_map(|it| self.shards_to_hear_for(it.shard)).any(|it| it == shard)
    }

    fn challenge(&self, question: Question) -> Option<&Challenge> {
        self.challenges.iter().find(|it| it.question == question)
    }

    pub(crate) fn counts(&self, basis: Basis, question: Question, witness: &PublicKey) -> bool {
        let answers = |it: &Challenge| self.last_named_version(witness).is_some_and(|named| named >= it.version);
        match basis {
            Basis::AllReports => true,
            Basis::Unasked => self.challenge(question).is_none(),
            Basis::Answers => {
                self.challenge(question).is_some_and(answers) && !self.is_ahead(witness, question.greatest_lead())
            }
        }
    }

    pub(crate) fn counted(&self, basis: Basis, question: Question, mut witnesses: Witnesses) -> Witnesses {
        witnesses.retain(|(key, _)| self.counts(basis, question, key));
        witnesses
    }
}

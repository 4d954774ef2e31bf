//! One checker for each invariant, shown every step. To add one, implement [`Checker`] and list it in [`Checks::new`].

mod agreement;
mod books;
mod commands;
mod deadlines;
mod durability;
mod equivocation;
mod floors;
mod forks;
mod layouts;
mod locks;
mod money;
mod own_log;
mod reads;
mod receipts;
mod restarts;
pub mod retirements;
mod slander;
mod truth;

pub use books::Item;
pub use truth::{MAX_SHARDS, Truth};

use super::cast::Cast;
use super::machine::{Machine, Role, Who};
use super::marks::Marks;
use super::memo::Memo;
use super::riders::Errand;
use client::{Done, Governed};
use protocol::wire::{ConsensusMessage, PeerMessage, Reply};
use protocol::{Command, Moment, ShardId, SignedCommand};
use std::fmt;
use std::sync::Arc;
use validator::{Input, Output, Validator};

#[derive(Clone, Copy)]
pub enum Seen<'a> {
    Started(&'a Who, &'a Validator),
    /// A standby has begun to follow a shard.
    TookUp(&'a Who),
    Input(&'a Who, &'a Input),
    /// It comes before that poll's outputs.
    Polled {
        who: &'a Who,
        validator: &'a Validator,
        now: Moment,
        had_input: bool,
    },
    Output(&'a Who, &'a Output),
    /// Synced data is gone.
    DiskHarmed(&'a Who),
    /// And in a way that may go unnoticed (R4).
    DiskRolledBack(&'a Who),
    /// R7: more of its disks are put back than R4 allows.
    #[cfg_attr(not(test), expect(dead_code, reason = "only stories go beyond the budget"))]
    ShardRestored(ShardId),
    /// One attempt at the errand of this number begins, or ends.
    Asked(u64, &'a Errand),
    Answered(u64, &'a Errand, &'a Done),
    /// The operators have signed it.
    Endorsed(&'a Command),
    /// A client's answer to a command, genuine or not.
    Governed(&'a SignedCommand, &'a Governed),
    /// A fault other than treason has hit the shard.
    Struck(ShardId),
}

impl<'a> Seen<'a> {
    /// A message of agreement from an honest validator.
    pub fn honest_message(self) -> Option<(&'a Who, &'a ConsensusMessage)> {
        let Self::Output(who, Output::Send(_, PeerMessage::Consensus(message))) = self else { return None };
        (who.role == Role::Honest).then_some((who, message))
    }
}

/// The error says what is wrong.
type Verdict<T = ()> = Result<T, String>;

fn ensure(holds: bool, otherwise: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise()) }
}

trait Checker {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub invariant: &'static str,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "[{}] {}", self.invariant, self.detail)
    }
}

pub struct Checks {
    pub truth: Truth,
    pub marks: Marks,
    /// The first.
    pub violation: Option<Violation>,
    checkers: Vec<(&'static str, Box<dyn Checker>)>,
}

impl Checks {
    pub fn new(cast: &Cast, machines: &[Machine], verifier: Arc<Memo>) -> Self {
        let checkers: Vec<(_, Box<dyn Checker>)> = vec![
            ("agreement", Box::<agreement::AgreementCheck>::default()),
            ("forks", Box::<forks::Forks>::default()),
            ("money", Box::new(money::Money::new(cast.accounts.len()))),
            ("receipts", Box::new(receipts::Receipts)),
            ("reads", Box::<reads::Reads>::default()),
            ("commands", Box::<commands::Commands>::default()),
            ("retirements", Box::<retirements::Retirements>::default()),
            ("slander", Box::<slander::Slander>::default()),
            ("durability", Box::<durability::Durability>::default()),
            ("restarts", Box::<restarts::Restarts>::default()),
            ("floors", Box::<floors::Floors>::default()),
            ("equivocation", Box::<equivocation::Equivocation>::default()),
            ("own_log", Box::<own_log::OwnLog>::default()),
            ("layouts", Box::<layouts::Layouts>::default()),
            ("locks", Box::<locks::Locks>::default()),
            ("deadlines", Box::<deadlines::Deadlines>::default()),
        ];
        Self { truth: Truth::new(cast, machines, verifier), marks: Marks::default(), violation: None, checkers }
    }

    pub fn observe(&mut self, seen: Seen) {
        // A ballot binds its signer no less for going to a client.
        if let Seen::Output(who, Output::Reply(_, Reply::Ballot(ballot))) = seen {
            let message = PeerMessage::Consensus(ConsensusMessage::SignedStatement(*ballot));
            self.observe(Seen::Output(who, &Output::Send(Vec::new(), message)));
        }
        for (invariant, checker) in &mut self.checkers {
            if let Err(detail) = checker.observe(seen, &mut self.truth) {
                self.violation.get_or_insert(Violation { invariant, detail });
            }
        }
        self.marks.observe(seen, &self.truth);
    }

    pub fn fail(&mut self, invariant: &'static str, detail: String) {
        self.violation.get_or_insert(Violation { invariant, detail });
    }
}

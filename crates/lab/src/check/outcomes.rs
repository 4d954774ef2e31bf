//! Promise 5: a transfer may be delayed or refused, but is never finalized with conflicting results.
//!
//! Each transfer runs at most once, and only if a client sent it. All its sends are told the same. `invalid` is true,
//! and `unknown` does not outlast the faults (M3, M4).

use super::executions::{Execution, Executions, describe};
use super::replay::malformed;
use super::{About, Findings, Promise, authorizations};
use crate::record::{Attempt, Exchange, Heard};
use protocol::{GRACE, NetworkId, Settlement, Time, TransferId, Verifier, Zip215};
use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

pub struct Outcomes<'a> {
    network: NetworkId,
    executions: &'a Executions,
    findings: &'a Findings,
    /// Every answer but a receipt that agrees with the log, which only leaves a mark on its execution.
    others: Mutex<HashMap<TransferId, Vec<(u64, Told)>>>,
}

enum Told {
    OtherResult(Box<Settlement>),
    Invalid,
    Unknown,
    UnknownAtClose { past_grace: bool },
}

impl<'a> Outcomes<'a> {
    pub fn new(network: NetworkId, executions: &'a Executions, findings: &'a Findings) -> Self {
        Self { network, executions, findings, others: Mutex::default() }
    }

    /// One send of the transfer `id`. `execution` is the log's.
    pub fn note(
        &self,
        exchange: &Exchange,
        attempt: Attempt,
        id: &TransferId,
        expiry: Time,
        heard: &Heard,
        execution: Option<&Execution>,
    ) {
        let row = exchange.row;
        execution.iter().for_each(|execution| execution.sent.store(true, Relaxed));
        let invalid = |flaw: Option<&str>, check| {
            if flaw.is_none() && Zip215.all_valid(&[check]) {
                self.violation(About::Request { row }, format!("transfer {id:?} was called invalid, and is valid"));
            }
            Told::Invalid
        };
        let told = match (heard.receipt().and_then(|(legs, _)| legs.first()), heard) {
            (Some(receipt), _) => match execution.filter(|execution| execution.settlement == *receipt) {
                Some(execution) => return execution.told.store(true, Relaxed),
                None => Told::OtherResult(Box::new(*receipt)),
            },
            (_, Heard::Invalid(sent)) => invalid(malformed(&sent.transfer, self.network), sent.check()),
            (_, Heard::InvalidOperation(sent)) => {
                invalid(authorizations::malformed(&sent.operation, self.network), sent.check())
            }
            _ if attempt == Attempt::Closing => {
                Told::UnknownAtClose { past_grace: exchange.answered.time > expiry + GRACE }
            }
            _ => Told::Unknown,
        };
        self.others.lock().expect("no thread panics inside a map").entry(*id).or_default().push((row, told));
    }

    /// Once every send is noted.
    pub fn check(self) {
        self.executions.by_transfer().for_each(|executions| self.check_log(executions));
        for (id, answers) in &mut *self.others.lock().expect("no thread panics inside a map") {
            answers.sort_unstable_by_key(|&(row, _)| row);
            let execution = self.executions.find(id);
            let logged_and_told = execution.filter(|it| it.told.load(Relaxed)).map(|it| &it.settlement);
            self.check_receipts_agree(id, logged_and_told, answers);
            let is_unknown = |(_, told): &(u64, Told)| matches!(told, Told::Unknown | Told::UnknownAtClose { .. });
            if logged_and_told.is_none() && answers.iter().all(is_unknown) {
                self.check_unknown(id, execution, answers);
            }
        }
    }

    fn check_log(&self, executions: &[Execution]) {
        let first = &executions[0].settlement;
        let about = |of: &Settlement| About::Block { shard: of.position.shard, height: of.position.height };
        if !executions[0].sent.load(Relaxed) {
            self.violation(about(first), format!("no client sent transfer {:?}, {}", first.id, describe(first)));
        }
        for again in executions[1..].iter().map(|execution| &execution.settlement) {
            let seen = format!("transfer {:?} ran twice: {}, and {}", first.id, describe(first), describe(again));
            self.violation(about(again), seen);
        }
    }

    fn check_receipts_agree<'b>(&self, id: &TransferId, mut first: Option<&'b Settlement>, answers: &'b [(u64, Told)]) {
        for (row, told) in answers {
            let Told::OtherResult(receipt) = told else { continue };
            let first = *first.get_or_insert(receipt);
            if *first != **receipt {
                let seen = format!("transfer {id:?} has two receipts: {}, and {}", describe(first), describe(receipt));
                self.violation(About::Request { row: *row }, seen);
            }
        }
    }

    /// No send of it was ever answered.
    fn check_unknown(&self, id: &TransferId, execution: Option<&Execution>, answers: &[(u64, Told)]) {
        let closing = |wanted| {
            answers.iter().any(|(_, told)| matches!(told, Told::UnknownAtClose { past_grace } if *past_grace == wanted))
        };
        let (row, logged) = (answers[0].0, execution.map(|execution| &execution.settlement));
        if closing(false) {
            let fate =
                logged.map_or("no final log has it".into(), |it| format!("the final log gives {}", describe(it)));
            let seen = format!("transfer {id:?} is still unknown after its closing resend, within its grace; {fate}");
            self.violation(About::Request { row }, seen);
        } else if closing(true) {
            answers.iter().for_each(|&(row, _)| self.findings.settled_from_log(row, logged.map(|it| it.outcome)));
        } else {
            self.findings.void(format!("request {row} is unknown, and had no closing resend"));
        }
    }

    fn violation(&self, about: About, seen: String) {
        self.findings.violation(Promise::OneOutcome, about, seen);
    }
}

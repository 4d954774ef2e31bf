//! The rest of promise 5: a key has one success and a fare's refunds stay within it, whichever shards its account has been in.

use super::authorizations::Case;
use super::keys::Promises;
use super::replay::Replay;
use super::{About, Findings, Promise, Tally};
use protocol::{AccountOperation, Generation, Outcome, Position, Rules, Settlement, Time, TransferId};

/// An operation of rules 8 that succeeded, or was denied as a repeat.
pub struct Keyed {
    operation: AccountOperation,
    repeats: Option<TransferId>,
    generation: Generation,
    position: Position,
    time: Time,
    rules: Rules,
    is_owed: bool,
}

impl Keyed {
    pub fn of(case: &Case, answer: &Settlement) -> Option<Self> {
        let (&Case { operation, block_time: time, rules, .. }, is_owed) = (case, case.is_of_promise());
        let (&Settlement { generation, position, .. }, repeats) = (answer, answer.first());
        let counts = matches!(answer.outcome, Outcome::Paid(_) | Outcome::Done) || repeats.is_some();
        counts.then(|| Self { operation: operation.clone(), repeats, generation, position, time, rules, is_owed })
    }
}

pub fn check(replays: &[Replay], findings: &Findings, tally: &mut Tally) {
    let (mut all, mut promises) = (Vec::from_iter(replays.iter().flat_map(|it| &it.keyed)), Promises::default());
    all.sort_by_key(|it| (it.generation, it.position.height, it.position.index));
    for &Keyed { ref operation, repeats, position: Position { shard, height, .. }, time, rules, is_owed, .. } in all {
        promises.pass(time);
        let (verdict, count) = match repeats {
            Some(first) => (promises.repeat(operation, first), &mut tally.repeats),
            None if operation.action.refund().is_some() => {
                (promises.succeed(operation.id(), operation, (time, rules), is_owed), &mut tally.refunds)
            }
            None => (promises.succeed(operation.id(), operation, (time, rules), is_owed), &mut tally.keys),
        };
        *count += 1;
        verdict.unwrap_or_else(|seen| findings.violation(Promise::OneOutcome, About::Block { shard, height }, seen));
    }
}

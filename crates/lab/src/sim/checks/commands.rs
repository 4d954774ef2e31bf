//! G1: governance decides on a command only if the operators have signed it, and then once, in turn and in time. Nor is
//! a client told otherwise. M3: it refuses an expiry as closed only where the guarantees say that it may.

use super::{Checker, Seen, Truth, Verdict, ensure};
use chain::{MAX_STEP, PROBATION};
use client::CommandError;
use governance::{BadCommand, Cause};
use protocol::{Command, Entry, GRACE, ShardId, SignedCommand, Time, fixtures};
use std::collections::BTreeMap;
use std::time::Duration;

/// Governance keeps its last so many decisions.
const KEPT: u64 = 256;

#[derive(Default)]
pub struct Commands {
    endorsed: Vec<SignedCommand>,
    decided: Vec<Command>,
    /// The number of the decision on each of those, by its sequence.
    numbers: BTreeMap<u64, u64>,
    /// How many of governance's blocks, and of its decisions, have been looked at.
    blocks: usize,
    decisions: u64,
}

impl Checker for Commands {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        match seen {
            Seen::Endorsed(command) => self.endorsed.push(fixtures::endorse(command.clone())),
            Seen::Governed(_, governed) => truth.finalize(&governed.at)?,
            _ => {}
        }
        let log = &truth.log(ShardId::GOVERNANCE)[1..];
        for block in log[std::mem::replace(&mut self.blocks, log.len())..].iter().filter_map(|it| truth.block(it)) {
            for entry in &block.body.entries {
                let Entry::Command(signed) = entry else { continue };
                let command = &signed.command;
                let in_turn = command.sequence == self.decided.len() as u64 && block.header.time <= command.expiry;
                ensure(self.endorsed.contains(signed) && in_turn, || format!("{signed:?} is in a final block"))?;
                self.decided.push(command.clone());
            }
        }
        let is_decided = |command: &Command| self.decided.get(command.sequence as usize) == Some(command);
        for decision in truth.decisions_after(&mut self.decisions) {
            let is_sound = !matches!(&decision.cause, Cause::Command { command, .. } if !is_decided(command));
            ensure(is_sound, || format!("no final block holds the command of {decision}"))?;
            if let Cause::Command { command, .. } = &decision.cause {
                self.numbers.insert(command.sequence, decision.number);
            }
        }
        let Seen::Governed(signed @ SignedCommand { command, .. }, governed) = seen else { return Ok(()) };
        if let Err(CommandError::Bad(BadCommand::ExpiryClosed { until })) = governed.decision_on(signed) {
            ensure(may_be_closed(command.expiry, truth), || {
                format!("{command:?} is refused: expiries are closed until {until:?}, though that time has not passed")
            })?;
        }
        let due = is_decided(command) && command.sequence < governed.state.next_sequence();
        let age = self.numbers.get(&command.sequence).map(|&it| governed.state.totals().decisions.saturating_sub(it));
        if due && age >= Some(KEPT) {
            let is_told = matches!(governed.decision_on(signed), Err(CommandError::Bad(BadCommand::Forgotten)));
            return ensure(is_told, || format!("a client is not told that {command:?} may have been carried out"));
        }
        ensure(governed.state.decision_on(command).is_some() == due, || format!("a client is misled on {command:?}"))
    }
}

/// The cases under "Wrong clocks" in docs/guarantees.md, judged by the times of governance's final blocks. Operators sign
/// again when they are told that an expiry is closed, so no other check would notice one that is closed wrongly.
fn may_be_closed(expiry: Time, truth: &Truth) -> bool {
    let blocks = truth.log(ShardId::GOVERNANCE).iter().filter_map(|hash| truth.block(hash));
    let times: Vec<_> = std::iter::once(truth.genesis.time).chain(blocks.map(|block| block.header.time)).collect();
    let steps = || times.windows(2).map(|pair| pair[1].since(pair[0]));
    let was_shown = times.iter().any(|&time| expiry < time);
    // Clocks that race ahead look like time that has passed.
    let has_passed = expiry < truth.genesis.time + steps().filter(|&step| step <= MAX_STEP).sum::<Duration>();
    let may_have_ended_a_probation = steps().map(|step| step.min(MAX_STEP)).sum::<Duration>() >= PROBATION;
    let first_stretch = times[1..].chunk_by(|&one, next| (one..=one + MAX_STEP).contains(next)).next();
    let was_shown_at_first = matches!(first_stretch, Some(&[first, .., last]) if last.since(first) >= GRACE && (first..last).contains(&expiry));
    was_shown && (has_passed || may_have_ended_a_probation || was_shown_at_first)
}

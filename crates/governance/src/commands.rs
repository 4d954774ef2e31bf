//! G1: which commands governance obeys. One that fails here enters no block, and so changes nothing.

use crate::{Cause, Decision, Governance, WrongRules};
use protocol::{Action, Command, Invalid, NetworkId, Order, PublicKey, Rules, ShardId, SignedCommand, Time, Verifier};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCommand {
    #[error("the command is not validly signed: {0}")]
    Invalid(#[from] Invalid),
    #[error("the command is signed by {0}, which is no operator's key")]
    Stranger(PublicKey),
    #[error("the command has {signed} of the {needed} operators' signatures that it needs; have more of them sign it")]
    UnderSigned { signed: u32, needed: u32 },
    #[error("the command's number is used up, by itself or by another; the next is {next}. Draft and sign it anew")]
    Replayed { next: u64 },
    #[error(
        "the command's number was used too long ago to tell by which; it may have been carried out. Look before you sign it anew"
    )]
    Forgotten,
    #[error("the command is out of turn; send number {next} first")]
    OutOfTurn { next: u64 },
    #[error("the command has expired; draft and sign it anew")]
    Expired,
    #[error("governance's clocks have already shown the command's expiry; draft it anew, to expire well after Unix time {}", until.0 / 1_000_000)]
    ExpiryClosed { until: Time },
    #[error(transparent)]
    Rules(#[from] WrongRules),
}

impl Governance {
    /// M3: before a block's first entry, with the first and last expiry of each range that is closed to commands.
    pub fn set_closed_expiries(&mut self, ranges: Vec<(Time, Time)>) {
        self.closed_expiries = ranges;
    }

    /// The end of the closed range that holds `expiry`, if one does.
    fn closed_until(&self, expiry: Time) -> Option<Time> {
        self.closed_expiries.iter().filter(|&&(first, last)| (first..=last).contains(&expiry)).map(|it| it.1).max()
    }

    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// The next command, for the operators to sign.
    pub fn draft(&self, action: Action, expiry: Time) -> Command {
        Command { network: self.network(), sequence: self.next_sequence, expiry, action }
    }

    /// Whether a block of that time would decide on the command. The decision may still be to refuse it.
    pub fn authorize(&self, signed: &SignedCommand, time: Time, verifier: &dyn Verifier) -> Result<(), BadCommand> {
        let (command, next) = (&signed.command, self.next_sequence);
        let checks = signed.checks()?;
        let (signed_by, needed) = (checks.len() as u32, self.operators.threshold.max(1));
        if command.network != self.network() {
            Err(Invalid::WrongNetwork.into())
        } else if matches!(command.action, Action::ShortMuster { .. }) {
            Err(Invalid::WrongSubject.into())
        } else if command.sequence < next && !self.remembers_sequence(command.sequence) {
            Err(BadCommand::Forgotten)
        } else if command.sequence < next {
            Err(BadCommand::Replayed { next })
        } else if let Some(stranger) = signed.signers().find(|key| !self.operators.keys.contains(key)) {
            Err(BadCommand::Stranger(stranger))
        } else if signed_by < needed {
            Err(BadCommand::UnderSigned { signed: signed_by, needed })
        } else if command.sequence > next {
            Err(BadCommand::OutOfTurn { next })
        } else if time > command.expiry {
            Err(BadCommand::Expired)
        } else if let Some(until) = self.closed_until(command.expiry) {
            Err(BadCommand::ExpiryClosed { until })
        } else {
            self.check_rules(&command.action)?;
            Ok(verifier.require(&checks)?)
        }
    }

    /// Decides on a command that is authorized. A refusal uses up its number too, or it could be sent again later.
    pub fn obey(&mut self, signed: &SignedCommand) {
        self.next_sequence += 1;
        let outcome = self.plan(&signed.command.action).map(|plan| plan.acts);
        let cause = Cause::Command { command: Box::new(signed.command.clone()), signers: signed.signers().collect() };
        self.decide(cause, outcome);
    }

    /// None if it has not been decided, or was so long ago that the decision is forgotten.
    pub fn decision_on(&self, wanted: &Command) -> Option<&Decision> {
        self.decisions().rfind(|it| matches!(&it.cause, Cause::Command { command, .. } if **command == *wanted))
    }

    fn remembers_sequence(&self, sequence: u64) -> bool {
        self.decisions().any(|it| matches!(&it.cause, Cause::Command { command, .. } if command.sequence == sequence))
    }

    /// R8: a shard must know them while governance is down.
    pub(crate) fn publish_operators(&mut self) {
        if self.rules() >= Rules::PUBLISHED_OPERATORS {
            self.extension.has_published_operators = true;
            Vec::from_iter(self.ledger_shards()).into_iter().for_each(|shard| self.tell_shard_of_operators(shard));
            self.date_rights();
        }
    }

    pub(crate) fn tell_shard_of_operators(&mut self, shard: ShardId) {
        if self.extension.has_published_operators {
            self.order(shard, Order::Operators(self.operators.clone()));
        }
    }

    pub(crate) fn network(&self) -> NetworkId {
        self.directory.committees[0].scope.network
    }
}

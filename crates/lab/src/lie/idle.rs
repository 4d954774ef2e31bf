//! Lies that sign nothing false, and only leave work undone.

use super::{Stage, Tactic, submitted};
use protocol::Transaction;
use protocol::wire::{ConsensusMessage, Limit, PeerMessage, Refusal, Relay, Reply, Request};
use validator::{Input, Output};

/// Takes fares from its followers alone. Clients are told `Busy`, or nothing.
pub struct ServeOnlyFollowers {
    pub says_busy: bool,
}

impl Tactic for ServeOnlyFollowers {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        let Some((client, signed)) = submitted(&input) else { return Some(input) };
        if self.says_busy {
            stage.reply(client, Reply::NotTaken { id: signed.id(), why: Refusal::Busy });
        }
        None
    }
}

/// Takes fares from its followers alone too, and tells clients that each has met some limit of its own.
pub struct BlameTheFare;

impl Tactic for BlameTheFare {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        let Some((client, signed)) = submitted(&input) else { return Some(input) };
        let payee = if let Transaction::Transfer(it) = &signed { it.transfer.payee } else { signed.account() };
        let backlog = Limit::Backlog(stage.validator.chain().directory().shard_of(&payee));
        let limit = [backlog, Limit::Moving, Limit::Payer, Limit::Caller][stage.rng.usize(..4)];
        stage.reply(client, Reply::NotTaken { id: signed.id(), why: Refusal::Limited(limit) });
        None
    }
}

/// Tells every reader `Busy`.
pub struct RefuseReads;

impl Tactic for RefuseReads {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        let Input::Request(client, Request::Read { ticket, .. }) = input else { return Some(input) };
        stage.reply(client, Reply::Refused { ticket, why: Refusal::Busy });
        None
    }
}

/// Sends no slices, so its shard's credits wait for another sender (X3).
pub struct HoldSlices;

impl Tactic for HoldSlices {
    fn say(&mut self, output: Output, _: &mut Stage) -> Option<Output> {
        (!matches!(output, Output::Send(_, PeerMessage::Relay(Relay::Slice(_) | Relay::Preview(_))))).then_some(output)
    }
}

/// Looks alive by its heartbeats, and takes no other part in agreement.
pub struct Mute;

impl Tactic for Mute {
    fn say(&mut self, output: Output, _: &mut Stage) -> Option<Output> {
        match &output {
            Output::Send(_, PeerMessage::Consensus(ConsensusMessage::Heartbeat(_))) => Some(output),
            Output::Send(_, PeerMessage::Consensus(_)) | Output::Reply(_, Reply::Ballot(_)) => None,
            _ => Some(output),
        }
    }
}

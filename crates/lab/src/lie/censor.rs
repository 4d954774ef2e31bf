//! Leads well in every other way, but leaves out a quarter of the payers, and other shards' credits, and honest
//! validators' rejoins. It also ends epochs for no reason, in the hope that its followers start their clocks afresh;
//! or it leaves the block that ends one unfinished, so that its successor must finish it and hand the lead back (L1).

use super::{Stage, Tactic, forgery, submitted};
use protocol::wire::{ConsensusMessage, Leadership, PeerMessage, Refusal, Relay, Reply};
use protocol::{BlockId, Moment, Seat, Transaction, ViewProof};
use std::time::Duration;
use validator::{Input, Output};

#[derive(Default)]
pub struct Censor {
    rejoin_due: Moment,
    leaves_ends_unfinished: Option<bool>,
    /// The last block of ours that ends an epoch.
    end: Option<BlockId>,
}

fn is_victim(signed: &Transaction) -> bool {
    signed.account().0.0[0].is_multiple_of(4)
}

impl Tactic for Censor {
    fn hear(&mut self, mut input: Input, stage: &mut Stage) -> Option<Input> {
        if let Some((client, signed)) = submitted(&input).filter(|(_, signed)| is_victim(signed)) {
            if stage.rng.bool() {
                stage.reply(client, Reply::NotTaken { id: signed.id(), why: Refusal::Busy });
            }
            return None;
        }
        match &mut input {
            Input::Message(from, PeerMessage::Forward(entries)) => {
                entries.retain(|entry| entry.transaction().map_or_else(|| stage.is_ours(from), |it| !is_victim(&it)));
            }
            // Two censors send a slice's sender back and forth between them.
            Input::Message(from, PeerMessage::Relay(Relay::Slice(_))) => {
                let ours = Seat::all().find(|&seat| stage.is_ours(&stage.committee().key(seat)));
                let hint = Leadership { leader: ours.unwrap_or_default(), ..stage.leadership() };
                stage.send(vec![*from], PeerMessage::Relay(Relay::Leadership(hint)));
                return None;
            }
            Input::Message(from, PeerMessage::Relay(Relay::WantView(epoch, view))) => {
                let unsigned = ViewProof::Suspected { epoch: *epoch, left: *view, signatures: Vec::new() };
                stage.send(vec![*from], PeerMessage::Relay(Relay::View(unsigned)));
                return None;
            }
            Input::Message(_, PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot)))
                if Some(ballot.statement.block) == self.end
                    && *self.leaves_ends_unfinished.get_or_insert_with(|| stage.rng.bool()) =>
            {
                return None;
            }
            _ => {}
        }
        Some(input)
    }

    fn say(&mut self, output: Output, _: &mut Stage) -> Option<Output> {
        if let Output::Send(_, PeerMessage::Consensus(ConsensusMessage::Proposal(proposal))) = &output
            && proposal.block.header.successor.is_some()
        {
            self.end = Some(proposal.ballot.statement.block);
        }
        Some(output)
    }

    fn scheme(&mut self, stage: &mut Stage) {
        if stage.every(Duration::from_millis(200), &mut self.rejoin_due) {
            forgery::suspect_honest_leader(stage);
            if stage.is_ours(&stage.leader()) {
                forgery::needless_rejoin(stage);
            }
        }
    }
}

//! Rounds of voting that the validator inside knows nothing of.

use super::Stage;
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{Certificate, Kind, QUORUM, Seat, Signature, Statement};
use std::collections::{BTreeMap, VecDeque};
use validator::Input;

const MAX_ROUNDS: usize = 64;

#[derive(Default)]
pub struct Rounds(VecDeque<(Statement, BTreeMap<Seat, Signature>)>);

impl Rounds {
    /// Begins to gather signatures on `statement`, with our own.
    pub fn begin(&mut self, statement: Statement, stage: &Stage) {
        if self.0.iter().all(|(other, _)| *other != statement) {
            let ours = stage.validator.replica().seat().map(|seat| (seat, stage.sign(statement).signature));
            self.0.truncate(MAX_ROUNDS - 1);
            self.0.push_front((statement, ours.into_iter().collect()));
        }
    }

    /// Hands each certificate to some and not to others. The validator inside learns only what it must to stay in the
    /// game.
    pub fn hear(&mut self, input: &Input, stage: &mut Stage) {
        let Input::Message(from, PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot))) = input else {
            return;
        };
        let (statement, Some(seat)) = (ballot.statement, stage.committee().seat_of(from)) else { return };
        let Some((_, signatures)) = self.0.iter_mut().find(|(other, _)| *other == statement) else { return };
        if signatures.insert(seat, ballot.signature).is_some() || signatures.len() < QUORUM {
            return;
        }
        let certificate = Certificate { statement, signatures: signatures.clone().into_iter().collect() };
        let count = if certificate.is_final() { stage.rng.usize(..=5) } else { stage.rng.usize(2..=5) };
        let to = [stage.some_honest(count), stage.accomplices.clone()].concat();
        if !certificate.is_final() {
            self.begin(Statement { kind: Kind::Commit, ..statement }, stage);
        }
        if certificate.is_final() || statement.kind == Kind::Open {
            stage.whisper(PeerMessage::Consensus(ConsensusMessage::Certificate(certificate.clone())));
        }
        stage.tell(to, ConsensusMessage::Certificate(certificate));
    }
}

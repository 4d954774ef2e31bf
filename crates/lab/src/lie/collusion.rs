//! What all liars do, whatever else they are up to: they sign anything for an accomplice, never turn on one, and help
//! an old disk to go unnoticed (R4).

use super::{Stage, Tactic};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{AlreadyChecked, Kind, QUORUM, Report, Statement};
use validator::{Input, Output};

pub struct Collusion;

impl Tactic for Collusion {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        let Input::Message(from, PeerMessage::Consensus(message)) = &input else { return Some(input) };
        let wanted = match message {
            _ if accuses_us(message, stage) => return None,
            _ if !stage.is_ours(from) => None,
            ConsensusMessage::Proposal(proposal) => Some(Statement { kind: Kind::Vote, ..proposal.ballot.statement }),
            ConsensusMessage::Certificate(lock) if !lock.is_final() => {
                Some(Statement { kind: Kind::Commit, ..lock.statement })
            }
            ConsensusMessage::NewView(reports) => opening(reports, stage),
            _ => None,
        };
        if let Some(statement) = wanted {
            stage.tell(vec![*from], ConsensusMessage::SignedStatement(stage.sign(statement)));
        }
        Some(input)
    }

    fn say(&mut self, mut output: Output, stage: &mut Stage) -> Option<Output> {
        let Output::Send(_, PeerMessage::Consensus(message)) = &mut output else { return Some(output) };
        let we_lead = stage.is_ours(&stage.leader());
        match message {
            ConsensusMessage::Suspect(_) if we_lead => return None,
            _ if accuses_us(message, stage) => return None,
            ConsensusMessage::Heartbeat(heartbeat) if we_lead => heartbeat.proposal = None,
            // A proposal is not synced, so it must not count against the asker's disk (R1).
            ConsensusMessage::RollAnswer(answer) => {
                answer.ballots.retain(|ballot| ballot.statement.kind == Kind::Propose);
                answer.report = None;
            }
            ConsensusMessage::MusterAnswer(answer) => (answer.lock, answer.tail) = Default::default(),
            _ => {}
        }
        Some(output)
    }
}

fn accuses_us(message: &ConsensusMessage, stage: &Stage) -> bool {
    let accused = match message {
        ConsensusMessage::Equivocation(proof) => proof.seat,
        ConsensusMessage::Forgery(proposal) => stage.committee().leader(proposal.ballot.statement.view),
        _ => return false,
    };
    stage.is_ours(&stage.committee().key(accused))
}

/// The `Open` that these reports call for.
pub fn opening(reports: &[Report; QUORUM], stage: &Stage) -> Option<Statement> {
    let verify =
        |report: &Report| report.clone().verify(stage.committee(), stage.chain().origin(), &AlreadyChecked).ok();
    let verified: Vec<_> = reports.iter().map(verify).collect::<Option<_>>()?;
    let (claim, block) = (&reports[0].claim, consensus::choose_start(verified.first_chunk()?));
    Some(Statement { kind: Kind::Open, epoch: claim.epoch, view: claim.view, block })
}

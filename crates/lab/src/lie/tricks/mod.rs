//! Tricks of leaders that sign nothing wrong, and only serve badly. They show under a real shard's load, so the
//! simulator plays them in its rushes.

mod bury;
mod trickle;

use super::idle::ServeOnlyFollowers;
use super::{Stage, Tactic, forgery};
use protocol::wire::{ConsensusMessage, Membership, PeerMessage, Refusal, Reply};
use protocol::{BlockId, Committee, Condition, Moment, PublicKey, Statement, Suspect};
use std::time::Duration;
use validator::{Input, Output};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// Takes fares from its followers alone. Clients are told `Busy`, or nothing.
    ServeOnlyFollowers { says_busy: bool },
    /// Executes every fare, and answers `Busy` in place of its receipt.
    KeepReceipts,
    /// Whenever it proposes an epoch's end, it shows the certificates to some only, and makes way for its accomplice.
    HandOver,
    /// Lets one slice through now and then, both ways.
    Trickle,
    /// Makes only empty blocks, and buries its followers in their certificates by turns.
    Bury { blocks_a_turn: usize },
    /// Leads in the same way, but fills its blocks with slices that repeat what has landed. No honest leader does (X2).
    RepeatCredits,
    /// Ends the epoch as often as it may, and suspects every honest leader.
    EndEpochs,
    /// In governance: answers the reports of standbys, and puts them in no block.
    HideReports,
}

impl Trick {
    pub(super) fn tactic(self) -> Box<dyn Tactic> {
        match self {
            Self::ServeOnlyFollowers { says_busy } => Box::new(ServeOnlyFollowers { says_busy }),
            Self::KeepReceipts => Box::new(KeepReceipts),
            Self::HandOver => Box::<HandOver>::default(),
            Self::Trickle => Box::<trickle::Trickle>::default(),
            Self::Bury { blocks_a_turn } => Box::new(bury::Bury::new(blocks_a_turn)),
            Self::RepeatCredits => Box::new(bury::Bury::repeating_credits()),
            Self::EndEpochs => Box::<EndEpochs>::default(),
            Self::HideReports => Box::new(HideReports),
        }
    }
}

struct KeepReceipts;

impl Tactic for KeepReceipts {
    fn say(&mut self, output: Output, stage: &mut Stage) -> Option<Output> {
        if let Output::Reply(_, Reply::Proposed { .. }) = output {
            return None;
        }
        let Output::Reply(client, Reply::Settled { settlements, .. }) = &output else { return Some(output) };
        settlements.iter().for_each(|(it, _)| stage.reply(*client, Reply::NotTaken { id: it.id, why: Refusal::Busy }));
        None
    }
}

/// L1: whoever made an epoch's last block leads on, and a new view gives its leader a clean slate. It tries for both.
#[derive(Default)]
struct HandOver {
    /// The last end that it has proposed, and who is not shown its certificates.
    ending: Option<(BlockId, Vec<PublicKey>)>,
}

impl Tactic for HandOver {
    fn say(&mut self, mut output: Output, stage: &mut Stage) -> Option<Output> {
        match (&mut output, &self.ending) {
            (Output::Send(_, PeerMessage::Consensus(ConsensusMessage::Proposal(it))), _)
                if it.block.header.successor.is_some() =>
            {
                let count = stage.rng.usize(..=5);
                self.ending = Some((it.block.header.id(), stage.some_honest(count)));
            }
            (Output::Send(to, PeerMessage::Consensus(ConsensusMessage::Certificate(it))), Some((end, kept_from)))
                if it.block() == *end =>
            {
                to.retain(|key| !kept_from.contains(key));
                let Statement { epoch, view, .. } = it.statement;
                let committee = Committee { epoch, ..stage.committee().clone() };
                if stage.is_ours(&committee.key(stage.leadership().leader.after(1))) {
                    let suspect = Suspect::sign(&committee, view, &stage.key);
                    stage.tell(kept_from.clone(), ConsensusMessage::Suspect(suspect));
                }
            }
            _ => {}
        }
        Some(output)
    }
}

#[derive(Default)]
struct EndEpochs {
    due: Moment,
}

impl Tactic for EndEpochs {
    fn scheme(&mut self, stage: &mut Stage) {
        if stage.every(Duration::from_millis(200), &mut self.due) {
            forgery::suspect_honest_leader(stage);
            if stage.is_ours(&stage.leader()) {
                forgery::needless_rejoin(stage);
            }
        }
    }
}

struct HideReports;

impl Tactic for HideReports {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        match &input {
            Input::Message(from, PeerMessage::Membership(Membership::Health(report)))
                if !matches!(report.health.condition, Condition::Seated { .. }) =>
            {
                stage.send(vec![*from], PeerMessage::Membership(Membership::Heard(stage.leadership())));
                None
            }
            _ => Some(input),
        }
    }
}

//! Works on view changes, so that a block which is final may be left out: it forges its reports, and as leader opens the
//! view on the five that know least, for some of its followers or for all.

use super::rounds::Rounds;
use super::{Stage, Tactic, collusion, forgery};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{BlockId, Hash, Moment, PublicKey, QUORUM, Report};
use std::collections::BTreeMap;
use std::time::Duration;
use validator::{Input, Output};

const MAX_BLOCKS: usize = 64;
/// For the last reports, which may know less than the first five.
const WAIT_FOR_REPORTS: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct FalseStart {
    /// The parent of each block that was lately proposed to us, on any branch.
    parents: BTreeMap<BlockId, Hash>,
    reports: Vec<Report>,
    /// The honest new view, whom it was for, and when to send it or another.
    held: Option<(Moment, Vec<PublicKey>, Box<[Report; QUORUM]>)>,
    rounds: Rounds,
}

impl Tactic for FalseStart {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        self.rounds.hear(&input, stage);
        match &input {
            Input::Message(_, PeerMessage::Consensus(ConsensusMessage::Proposal(proposal))) => {
                self.parents.insert(proposal.ballot.statement.block, proposal.block.header.parent);
                if self.parents.len() > MAX_BLOCKS {
                    self.parents.pop_first();
                }
            }
            Input::Message(_, PeerMessage::Consensus(ConsensusMessage::Report(report))) => {
                self.reports.retain(|held| held.seat != report.seat);
                self.reports.push(report.clone());
            }
            _ => {}
        }
        Some(input)
    }

    fn say(&mut self, output: Output, stage: &mut Stage) -> Option<Output> {
        match output {
            Output::Send(to, PeerMessage::Consensus(ConsensusMessage::NewView(reports))) => {
                self.held = Some((stage.now.moment + WAIT_FOR_REPORTS, to, reports));
            }
            Output::Send(to, PeerMessage::Consensus(ConsensusMessage::Report(report))) => {
                let forged = self.forge(&report, stage);
                stage.tell(to, ConsensusMessage::Report(forged));
            }
            other => return Some(other),
        }
        None
    }

    fn scheme(&mut self, stage: &mut Stage) {
        let Some((_, to, honest)) = self.held.take_if(|(due, ..)| *due <= stage.now.moment) else { return };
        if let Some(least) = self.least_knowing(&honest, stage) {
            let count = stage.rng.usize(2..=6);
            let misled = [stage.some_honest(count), stage.accomplices.clone()].concat();
            stage.tell(misled, ConsensusMessage::NewView(least));
        }
        // The misled get this too, in case one of them will open twice.
        stage.tell(to, ConsensusMessage::NewView(honest));
    }

    fn deadline(&self) -> Moment {
        self.held.as_ref().map_or(Moment::NEVER, |&(due, ..)| due)
    }
}

impl FalseStart {
    /// Backs a branch that the validator inside did not vote for, where there is one.
    fn forge(&self, honest: &Report, stage: &mut Stage) -> Report {
        let child = |of: &Hash| {
            let children = self.parents.iter().filter(|(_, parent)| *parent == of).map(|(block, _)| block.hash);
            children.filter(|hash| !honest.claim.tail.contains(hash)).min()
        };
        forgery::report(honest, child, stage)
    }

    /// Ours forged, our accomplices', and the honest ones with the lowest locks and the shortest tails.
    fn least_knowing(&mut self, honest: &[Report; QUORUM], stage: &mut Stage) -> Option<Box<[Report; QUORUM]>> {
        let seat = stage.validator.replica().seat()?;
        let same_view = |it: &&Report| (it.claim.epoch, it.claim.view) == (honest[0].claim.epoch, honest[0].claim.view);
        let mut reports: Vec<_> = self.reports.iter().filter(same_view).filter(|it| it.seat != seat).cloned().collect();
        let knowledge = |Report { claim, .. }: &Report| (claim.lock_view, claim.lock.height, claim.tail.len());
        let least = reports.iter().min_by_key(|it| knowledge(it))?.clone();
        reports.push(self.forge(&Report { seat, ..least }, stage));
        reports.sort_by_key(|it| (!stage.is_ours(&stage.committee().key(it.seat)), knowledge(it)));
        let reports = reports.first_chunk()?.clone();
        self.rounds.begin(collusion::opening(&reports, stage)?, stage);
        Some(Box::new(reports))
    }
}

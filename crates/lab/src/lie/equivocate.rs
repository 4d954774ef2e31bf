//! Leads two branches at once. The validator inside leads one for some of the honest members, and this leads a rival
//! for the rest, with locks and certificates of its own.

use super::rounds::Rounds;
use super::{Stage, Tactic, forgery};
use chain::Executed;
use protocol::wire::{ConsensusMessage, Leadership, PeerMessage, Proposal};
use protocol::{AlreadyChecked, BlockId, Kind, Moment, PublicKey, Statement};
use std::collections::BTreeMap;
use std::time::Duration;
use validator::{Input, Output};

const MAX_REMEMBERED: usize = 64;

#[derive(Default)]
pub struct Equivocate {
    view: Option<Leadership>,
    /// The honest members who get the rival branch in this view.
    misled: Vec<PublicKey>,
    /// The newest block of the rival branch.
    rival: Option<Executed>,
    /// Each rival proposal, by the block that it stands in for.
    rivals: BTreeMap<BlockId, Proposal>,
    rounds: Rounds,
    suspect_due: Moment,
}

impl Tactic for Equivocate {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        self.rounds.hear(&input, stage);
        Some(input)
    }

    fn say(&mut self, mut output: Output, stage: &mut Stage) -> Option<Output> {
        let Output::Send(to, PeerMessage::Consensus(ConsensusMessage::Proposal(proposal))) = &mut output else {
            return Some(output);
        };
        self.follow_view(stage);
        if let Some(rival) = self.rival_of(proposal, stage) {
            let misled = to.iter().filter(|key| self.misled.contains(key) || stage.is_ours(key));
            stage.tell(misled.copied().collect(), ConsensusMessage::Proposal(rival.clone()));
            // Now and then everyone gets both, in case someone will vote twice.
            if stage.one_in(12) {
                stage.tell(to.clone(), ConsensusMessage::Proposal(std::mem::replace(proposal, rival)));
            } else {
                to.retain(|key| !self.misled.contains(key));
            }
        }
        Some(output)
    }

    fn scheme(&mut self, stage: &mut Stage) {
        if stage.every(Duration::from_millis(200), &mut self.suspect_due) {
            forgery::suspect_honest_leader(stage);
        }
    }
}

impl Equivocate {
    fn follow_view(&mut self, stage: &mut Stage) {
        if self.view.replace(stage.leadership()) != self.view {
            let count = stage.rng.usize(1..=4);
            (self.misled, self.rival) = (stage.some_honest(count), None);
            self.rivals.clear();
        }
    }

    /// The same entries in another order and at another time, less one now and then.
    fn rival_of(&mut self, honest: &Proposal, stage: &mut Stage) -> Option<Proposal> {
        if let Some(again) = self.rivals.get(&honest.ballot.statement.block) {
            return Some(again.clone());
        }
        let (header, left_out) = (&honest.block.header, usize::from(stage.one_in(3)));
        let entries = honest.block.body.entries.iter().rev().skip(left_out).cloned();
        let chain = stage.chain();
        // Executing the honest block on it shows whether the rival branch can still have children.
        let goes_on = |rival: &&Executed| {
            let dead = chain.execute(rival, honest.block.clone(), &AlreadyChecked).err();
            rival.id().height.next() == header.height && matches!(dead, Some(chain::BadBlock::Header(_)))
        };
        let parent = self.rival.as_ref().filter(goes_on).or_else(|| chain.get(&header.parent).map(|held| &**held))?;
        let mut draft = chain.draft(parent, header.time + Duration::from_micros(1), honest.block.body.proposer);
        for entry in entries {
            draft.add(entry, &AlreadyChecked).ok();
        }
        let executed = draft.finish();
        let rival = stage.propose_instead(honest, executed.block()?.clone());
        self.rival = Some(executed);
        self.rounds.begin(Statement { kind: Kind::Vote, ..rival.ballot.statement }, stage);
        self.rivals.insert(honest.ballot.statement.block, rival.clone());
        if self.rivals.len() > MAX_REMEMBERED {
            self.rivals.pop_first();
        }
        Some(rival)
    }
}

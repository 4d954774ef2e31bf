//! L3: a follower that knows itself to be behind has no grievance, so this leader tries to keep its followers behind.
//!
//! It leads by itself, with empty blocks. Two followers vote for all of them, and two pairs take turns. The pair that sat
//! out is then sent all that it lacks at once, certificates first.

use super::{Stage, Tactic};
use chain::Chain;
use protocol::wire::{ConsensusMessage, Heartbeat, Leadership, PeerMessage, Proposal, Relay, Request};
use protocol::{
    AlreadyChecked, Certificate, Entry, Height, Kind, Moment, PublicKey, QUORUM, Seat, Signature, Statement,
};
use std::collections::BTreeMap;
use std::time::Duration;
use validator::{Input, Output};

/// Short enough for a quiet shard's timeouts, though some followers learn of finality only three turns late.
const TURN: Duration = Duration::from_millis(100);

pub struct Bury {
    blocks_a_turn: usize,
    /// If it repeats credits: the slices that wait for a block, the newest last.
    slices: Option<Vec<Entry>>,
    lead: Option<Lead>,
}

struct Lead {
    leadership: Leadership,
    chain: Chain,
    /// The two that always vote, the pair that votes in this turn, and the pair that sits out.
    followers: Vec<PublicKey>,
    turn_ends: Moment,
    /// Of this turn.
    proposals: Vec<ConsensusMessage>,
    locks: Vec<ConsensusMessage>,
    finals: Vec<ConsensusMessage>,
    round: Option<(Statement, BTreeMap<Seat, Signature>)>,
}

impl Bury {
    pub fn new(blocks_a_turn: usize) -> Self {
        Self { blocks_a_turn, slices: None, lead: None }
    }

    pub fn repeating_credits() -> Self {
        Self { slices: Some(Vec::new()), ..Self::new(1) }
    }
}

impl Tactic for Bury {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        if let (Input::Message(from, PeerMessage::Relay(Relay::Slice(slice))), Some(slices)) =
            (&input, &mut self.slices)
        {
            // It acknowledges nothing, so the answer begins far back.
            let again = Relay::WantSlice { from: 0, known: slice.source.header.epoch };
            stage.send(vec![*from], PeerMessage::Relay(again));
            slices.drain(..slices.len().saturating_sub(8));
            slices.push(Entry::Slice(slice.clone()));
            return None;
        }
        match (&input, &mut self.lead) {
            (
                Input::Request(_, Request::Pay(_) | Request::Submit(_) | Request::PayFor { .. })
                | Input::Message(_, PeerMessage::Forward(_)),
                _,
            ) => None,
            (Input::Message(_, PeerMessage::Relay(_) | PeerMessage::CatchUp(_)), Some(_)) => None,
            (Input::Message(from, PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot))), Some(lead)) => {
                let (statement, signatures) = lead.round.as_mut()?;
                if *statement == ballot.statement {
                    signatures.insert(stage.committee().seat_of(from)?, ballot.signature);
                    lead.end_round(stage);
                }
                None
            }
            _ => Some(input),
        }
    }

    fn say(&mut self, output: Output, _: &mut Stage) -> Option<Output> {
        let Output::Send(_, PeerMessage::Consensus(message)) = &output else { return Some(output) };
        (self.lead.is_none() || matches!(message, ConsensusMessage::RollAnswer(_))).then_some(output)
    }

    fn scheme(&mut self, stage: &mut Stage) {
        self.lead.take_if(|lead| lead.leadership != stage.leadership());
        let (replica, tip) = (stage.validator.replica(), stage.chain().tip().id());
        let is_idle = replica.voting().is_open() && replica.voting().head() == tip && tip != stage.chain().origin();
        if self.lead.is_none() && replica.is_leader() && is_idle {
            self.lead = Some(Lead::new(stage));
        }
        let Some(lead) = self.lead.as_mut().filter(|lead| lead.round.is_none()) else { return };
        let is_done = lead.proposals.is_empty() || lead.proposals.len() == self.blocks_a_turn;
        if is_done && stage.now.moment < lead.turn_ends {
            return;
        }
        if is_done {
            lead.end_turn(stage);
        }
        lead.propose(self.slices.as_mut().map(std::mem::take).unwrap_or_default(), stage);
    }

    fn deadline(&self) -> Moment {
        let between_turns = self.lead.as_ref().filter(|lead| lead.round.is_none());
        between_turns.map_or(Moment::NEVER, |lead| lead.turn_ends)
    }
}

impl Lead {
    fn new(stage: &mut Stage) -> Self {
        let mut followers = stage.committee().keys().to_vec();
        followers.retain(|&key| key != stage.key.public());
        stage.rng.shuffle(&mut followers);
        let (proposals, locks, finals, round) = Default::default();
        let (leadership, chain, turn_ends) = (stage.leadership(), stage.chain().clone(), stage.now.moment);
        Self { leadership, chain, followers, turn_ends, proposals, locks, finals, round }
    }

    fn propose(&mut self, mut slices: Vec<Entry>, stage: &mut Stage) {
        let Leadership { epoch, view, leader } = self.leadership;
        let mut draft = self.chain.draft(self.chain.tip(), stage.now.time, leader);
        slices.sort_by_key(|entry| if let Entry::Slice(slice) = entry { slice.span().end } else { 0 });
        slices.into_iter().for_each(|slice| _ = draft.add(slice, &AlreadyChecked));
        let executed = draft.finish();
        let block = self.chain.insert(executed).block().expect("it was just made").clone();
        let statement = Statement { kind: Kind::Propose, epoch, view, block: block.header.id() };
        let proposal = ConsensusMessage::Proposal(Proposal { ballot: stage.sign(statement), block });
        self.proposals.push(proposal.clone());
        self.begin_round(Statement { kind: Kind::Vote, ..statement }, proposal, stage);
    }

    fn begin_round(&mut self, statement: Statement, call: ConsensusMessage, stage: &mut Stage) {
        self.round = Some((statement, [(self.leadership.leader, stage.sign(statement).signature)].into()));
        stage.tell(self.followers[..4].to_vec(), call);
    }

    fn end_round(&mut self, stage: &mut Stage) {
        let Some((statement, signatures)) = self.round.take_if(|(_, signatures)| signatures.len() >= QUORUM) else {
            return;
        };
        let certificate = Certificate { statement, signatures: signatures.into_iter().collect() };
        let message = ConsensusMessage::Certificate(certificate.clone());
        if certificate.is_final() {
            self.chain.finalize(&certificate.verify(self.chain.committee(), &AlreadyChecked).expect("five signed it"));
            self.finals.push(message);
        } else {
            self.locks.push(message.clone());
            self.begin_round(Statement { kind: Kind::Commit, ..statement }, message, stage);
        }
    }

    fn end_turn(&mut self, stage: &mut Stage) {
        let (count, newest_lock) = (self.proposals.len(), self.locks.last().cloned());
        self.finals.drain(..self.finals.len().saturating_sub(3 * count));
        let burst = self.finals.iter().cloned().chain(self.locks.drain(..)).chain(self.proposals.drain(..));
        burst.chain(newest_lock).for_each(|message| stage.tell(self.followers[4..].to_vec(), message));
        // The others stay as far behind as lets them vote, so that nobody fetches from them.
        if let Some(old) = self.finals.iter().rev().nth(count + 1) {
            stage.tell(self.followers[..2].to_vec(), old.clone());
        }
        self.followers[2..].rotate_left(2);
        self.turn_ends = stage.now.moment + TURN;
        let (Leadership { epoch, view, .. }, sent_at) = (self.leadership, stage.now.moment);
        let beat = Heartbeat {
            epoch,
            view,
            final_height: Height(0),
            active: true,
            proposal: None,
            sent_at,
            echo: None,
            ballot_ms: 0,
        };
        stage.tell(self.followers.clone(), ConsensusMessage::Heartbeat(beat));
    }
}

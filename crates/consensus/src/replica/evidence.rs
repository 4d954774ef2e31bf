//! L3: proof that a member is Byzantine. Whoever has checked a proof passes it on once, so that every honest member
//! gives that leader up at once, and reports it to governance (G4).
//!
//! A proof costs its subject one turn as leader, and no more. Governance may be slow to replace it, and over time more
//! seats can be caught than are faulty at once. Passing them all over for good would leave the lead to a censor.

use super::Replica;
use crate::{Blocks, Note};
use protocol::wire::{ConsensusMessage, Proposal};
use protocol::{Equivocation, Kind, SEATS, Seat, Statement, Verified};
use std::collections::BTreeSet;

/// What has been proven against the members. It outlasts the epoch, which a liar can end at will.
#[derive(Default)]
pub(super) struct Evidence {
    equivocations: [Option<Verified<Equivocation>>; SEATS],
    forgers: BTreeSet<Seat>,
    /// Those who lose their present turn as leader, or else their next.
    barred: BTreeSet<Seat>,
    /// Who has accused whom of a forgery in this epoch, since the accused last led. Judging that takes a whole block's
    /// signatures, so each pair is heard once.
    accusations: BTreeSet<(Seat, Seat)>,
}

impl Evidence {
    pub fn bars(&self, seat: Seat) -> bool {
        self.barred.contains(&seat)
    }

    /// A view that `leader` led has been left.
    pub fn end_turn(&mut self, leader: Seat) {
        self.barred.remove(&leader);
        self.accusations.retain(|&(_, accused)| accused != leader);
    }

    /// The seat has changed hands.
    pub fn forget(&mut self, seat: Seat) {
        self.equivocations[seat.index()] = None;
        self.forgers.remove(&seat);
        self.barred.remove(&seat);
    }

    pub fn begin_epoch(&mut self) {
        self.accusations.clear();
    }
}

impl Replica {
    pub(super) fn on_equivocation(&mut self, proof: Equivocation) {
        let seat = proof.seat;
        if (self.evidence.equivocations[seat.index()].is_none() || self.is_relapse(seat, &proof.ballots[0].statement))
            && let Ok(proof) = proof.verify(&self.committee, &*self.verifier)
        {
            self.send(self.others(), ConsensusMessage::Equivocation(Equivocation::clone(&proof)));
            self.ready.notes.push(Note::Caught(Box::new(proof.clone())));
            self.evidence.equivocations[seat.index()] = Some(proof);
            self.evidence.barred.insert(seat);
        }
    }

    /// A further proof against a seat counts only if it is from this view. So an old one cannot be used twice.
    fn is_relapse(&self, seat: Seat, lie: &Statement) -> bool {
        self.is_current(lie) && !self.evidence.bars(seat)
    }

    fn would_count_forgery(&self, proposed: &Statement) -> bool {
        let leader = self.committee.leader(proposed.view);
        !self.evidence.forgers.contains(&leader) || self.is_relapse(leader, proposed)
    }

    pub(super) fn on_forgery(&mut self, accuser: Seat, proposal: Proposal, blocks: &impl Blocks) {
        let proposed = proposal.ballot.statement;
        if proposed.epoch == self.committee.epoch
            && self.would_count_forgery(&proposed)
            && self.evidence.accusations.insert((accuser, self.committee.leader(proposed.view)))
        {
            self.look_for_forgery(proposal, blocks);
        }
    }

    /// The proposal must be of this epoch. An honest leader checks every signature before it proposes a block (S1).
    pub(super) fn look_for_forgery(&mut self, proposal: Proposal, blocks: &impl Blocks) {
        let Proposal { ballot, block } = &proposal;
        let (proposed, leader) = (ballot.statement, self.committee.leader(ballot.statement.view));
        if self.would_count_forgery(&proposed)
            && block.is_within_limits()
            && (proposed.kind, proposed.block) == (Kind::Propose, block.header.id())
            && self.verifier.all_valid(&[ballot.check(&self.committee.scope, self.committee.key(leader))])
            && blocks.holds_forgery(block, &*self.verifier)
        {
            self.evidence.forgers.insert(leader);
            self.evidence.barred.insert(leader);
            self.ready.notes.push(Note::CaughtForging(leader, proposed.block.height));
            self.send(self.others().filter(|&seat| seat != leader), ConsensusMessage::Forgery(proposal));
        }
    }

    pub fn equivocations(&self) -> impl Iterator<Item = &Verified<Equivocation>> {
        self.evidence.equivocations.iter().flatten()
    }

    /// Those who have proposed a block with a forged signature.
    pub fn forgers(&self) -> impl Iterator<Item = Seat> {
        self.evidence.forgers.iter().copied()
    }
}

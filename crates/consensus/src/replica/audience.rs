//! L1: ballots that skip the leader. Each saves a fare one trip across the network.
//!
//! The leader says who is to hear of each block. That is advice, and is not signed: whatever it says, the leader gets every
//! ballot too, and still owes the certificates.

use super::Replica;
use super::follow::{MAX_WAITING, insert_bounded};
use protocol::wire::{Audience, ConsensusMessage, MAX_SUBSCRIBERS, Subscriber};
use protocol::{BallotBox, Height, Kind, Moment, QUORUM, Seat, SignedStatement, Statement};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Audiences {
    by_height: BTreeMap<Height, Audience>,
    /// The votes and opens that have come to us as a follower.
    ballots: BallotBox,
}

impl Replica {
    pub(super) fn name_audience(&mut self, audience: Audience) {
        self.send(self.others(), ConsensusMessage::Audience(audience.clone()));
        self.on_audience(self.leader(), audience);
    }

    pub(super) fn on_audience(&mut self, from: Seat, audience: Audience) {
        if from == self.leader() && self.is_current(&audience.vote) && audience.clients.len() <= MAX_SUBSCRIBERS {
            let (block, is_widened) = (audience.vote.block, audience.all_seats && !self.goes_to_all(&audience.vote));
            insert_bounded(&mut self.audiences.by_height, block.height, audience, MAX_WAITING);
            if is_widened && self.is_active() {
                let again = self.voting.repeat_vote(block);
                self.cast(again);
            }
        }
    }

    fn audience(&self, signed: &Statement) -> Option<&Audience> {
        let audience = self.audiences.by_height.get(&signed.block.height);
        audience.filter(|it| signed.kind != Kind::Open && it.vote == Statement { kind: Kind::Vote, ..*signed })
    }

    /// The clients that are to get our ballot with this statement, once it may leave (S7).
    pub fn subscribers(&self, signed: &Statement) -> &[Subscriber] {
        self.audience(signed).map_or(&[], |audience| &audience.clients)
    }

    /// Whether ballots with this statement go to all seven, so that each forms the lock itself.
    pub(super) fn goes_to_all(&self, signed: &Statement) -> bool {
        match signed.kind {
            Kind::Vote => self.audience(signed).is_some_and(|audience| audience.all_seats),
            Kind::Open => self.pacer.is_far(),
            Kind::Commit | Kind::Propose => false,
        }
    }

    pub(super) fn overhear(&mut self, from: Seat, ballot: SignedStatement) {
        let (statement, ours) = (&ballot.statement, self.seat == Some(from));
        let may_lock = matches!(statement.kind, Kind::Vote | Kind::Open) && self.voting.would_take(statement);
        if may_lock && (!ours || self.goes_to_all(statement)) {
            self.audiences.ballots.add(from, ballot, ours);
        }
    }

    /// S2, for each height in turn: commits for different heights make no certificate. Seven votes count only as a lock
    /// here, since a liar may have kept its own from those who need our commit.
    pub(super) fn form_locks(&mut self, now: Moment) {
        let (voting, ballots) = (&self.voting, &mut self.audiences.ballots);
        ballots.retain(|statement| voting.would_take(statement));
        // A lock on a block whose proposal is still on its way would have us fetch it, and never vote for it.
        let is_due = |Statement { kind, block, .. }: &Statement| {
            let is_in_reach = *kind == Kind::Open || voting.is_open() && block.height <= voting.head().height;
            is_in_reach && !self.pending.contains_key(&(block.height, false))
        };
        let due = ballots.tallies().filter(|tally| is_due(tally.statement()));
        let locks: Vec<_> = due.filter_map(|tally| tally.certify(QUORUM, &self.committee, &*self.verifier)).collect();
        for lock in locks {
            self.audiences.ballots.retain(|statement| *statement != lock.statement);
            self.learn(lock, now);
        }
    }
}

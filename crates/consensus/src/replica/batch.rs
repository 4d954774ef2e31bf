//! M6: a follower checks all that comes with a proposal in one batch: the block's signatures, the leader's own, and the
//! certificates that came just ahead. Only the checks are brought together. Each message is then heard by its own rules.

use super::Replica;
use super::follow::{MAX_UNFINAL, insert_bounded, settled};
use crate::Blocks;
use protocol::wire::{ConsensusMessage, Proposal};
use protocol::{
    AlreadyChecked, BlockId, Certificate, Check, Height, Hints, Invalid, Now, Seat, SignedStatement, Verified,
    Verifier, WINDOW,
};
use std::collections::BTreeMap;
use std::sync::Mutex;

#[derive(Default)]
pub(super) struct Batch {
    /// Those of the proposals that wait, or come next.
    hints: BTreeMap<Height, Hints>,
    /// A final certificate and a lock from the leader, at most. They wait for a proposal, but only until the end of this turn.
    pub carried: Vec<Certificate>,
    /// The last parent whose child has shared a certificate's batch. Each gets one try, or every forged certificate would
    /// cost us a whole block.
    tried_after: Option<BlockId>,
    /// What held in the last batch, besides the signatures in its block.
    valid: Vec<Check>,
}

impl Replica {
    pub(super) fn on_hints(&mut self, from: Seat, height: Height, hints: Hints) {
        if from == self.leader() && !hints.are_too_many() {
            insert_bounded(&mut self.follow.batch.hints, height, hints, WINDOW);
        }
    }

    pub(super) fn may_carry(&self, from: Seat, certificate: &Certificate) -> bool {
        from == self.leader()
            && self.follow.batch.carried.iter().all(|other| other.is_final() != certificate.is_final())
            && self.is_current(&certificate.statement)
            && certificate.block().height > self.known_final
    }

    /// Only what a leader sends with a proposal may overtake the certificates.
    pub(super) fn hear_carried_before(
        &mut self,
        from: Seat,
        message: &ConsensusMessage,
        blocks: &mut impl Blocks,
        now: Now,
    ) {
        use ConsensusMessage::{Audience, Heartbeat, Hints, Proposal};
        let comes_along = match message {
            ConsensusMessage::Certificate(certificate) => self.may_carry(from, certificate),
            Heartbeat(_) | Audience(_) | Hints(..) | Proposal(_) => from == self.leader(),
            _ => false,
        };
        if !comes_along {
            self.hear_carried(blocks, now);
        }
    }

    /// If the batch fails, the certificates and the proposal are each judged by themselves.
    pub(super) fn hear_carried(&mut self, blocks: &mut impl Blocks, now: Now) {
        let carried = std::mem::take(&mut self.follow.batch.carried);
        if let Some(parent) = self.voting.next_parent().filter(|_| self.is_active() && !carried.is_empty())
            && self.follow.batch.tried_after != Some(parent)
            && let Ok(checks) = carried.iter().map(|it| it.checks(&self.committee)).collect::<Result<Vec<_>, _>>()
            && self.check_ahead(parent, checks.concat(), blocks, now).is_some()
        {
            self.follow.batch.tried_after = Some(parent);
        }
        carried.into_iter().for_each(|it| self.on_certificate(it, blocks, now.moment));
    }

    /// Executes a view's first blocks while its `Open`s are on their way. They hold all the fares that have waited.
    pub(super) fn prepare_votes(&mut self, blocks: &mut impl Blocks, now: Now) {
        // A bad one is not held, so this ends with it.
        while let Some(parent) = self.voting.opening().map(|start| self.follow.prepared.unwrap_or(start))
            && let Some(child) = self.check_ahead(parent, Vec::new(), blocks, now)
        {
            self.follow.prepared = Some(child);
        }
    }

    /// Tries to execute the child that waits, if any. It is judged, and counts against the rate (M8), when its vote is due.
    fn check_ahead(
        &mut self,
        parent: BlockId,
        extra: Vec<Check>,
        blocks: &mut impl Blocks,
        now: Now,
    ) -> Option<BlockId> {
        let Proposal { ballot, block } = self.follow.waiting.get(&parent.height.next())?;
        let is_ready = block.header.parent_id() == parent
            && block.header.height.0 <= settled(blocks).0 + MAX_UNFINAL
            && blocks.parent_time(parent).is_some_and(|parent| block.header.time.is_timely(parent, now.time))
            && blocks.has_room_after(parent);
        let child = is_ready.then(|| block.header.id())?;
        self.check_proposal(*ballot, extra, |batch| blocks.obtain_checked(child, batch));
        Some(child)
    }

    pub(super) fn verify_certificate(&self, certificate: Certificate) -> Result<Verified<Certificate>, Invalid> {
        let checks = certificate.checks(&self.committee)?;
        if !checks.iter().all(|check| self.follow.batch.valid.contains(check)) {
            self.verifier.require(&checks)?;
        }
        certificate.verify(&self.committee, &AlreadyChecked)
    }

    /// Whether the block is good, and the leader has signed the ballot, and the `extra` checks hold.
    pub(super) fn check_proposal(
        &mut self,
        ballot: SignedStatement,
        mut extra: Vec<Check>,
        execute: impl FnOnce(&dyn Verifier) -> bool,
    ) -> bool {
        let signed = ballot.check(&self.committee.scope, self.committee.key(self.leader()));
        let batch = &mut self.follow.batch;
        extra.extend(Some(signed).filter(|signed| !batch.valid.contains(signed)));
        let hints = batch.hints.remove(&ballot.statement.block.height).unwrap_or_default();
        let along = Along { verifier: &*self.verifier, extra: Mutex::new(&extra), hints };
        // A block that is held already brings no batch.
        let holds = execute(&along) && along.all_valid(&[]);
        if holds {
            batch.valid = extra;
        }
        holds
    }
}

/// Takes more signatures along in the first batch that it is given, and offers the leader's hints.
struct Along<'a> {
    verifier: &'a dyn Verifier,
    extra: Mutex<&'a [Check]>,
    hints: Hints,
}

impl Verifier for Along<'_> {
    fn all_valid(&self, checks: &[Check]) -> bool {
        let checks = [checks, std::mem::take(&mut *self.extra.lock().expect("a panic ends the process"))].concat();
        self.verifier.all_valid_with(&checks, &mut self.hints.of(&checks))
    }
}

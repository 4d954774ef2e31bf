//! Whether we may take part at all (R1 to R3), and the heartbeats by which everyone knows where the others stand.

use super::Replica;
use super::follow::MAX_UNFINAL;
use crate::peers::GOSSIP_INTERVAL;
use crate::restart::{Forgotten, RollCall};
use crate::voting::Token;
use crate::{Blocks, Note, VotingState};
use flow::RoundTrip;
use protocol::wire::{ConsensusMessage, Heartbeat, RollAnswer, ValidatorState};
use protocol::{Height, Moment, PublicKey, Rejoin, Seat};
use std::time::Duration;

/// A validator that has stopped voting waits this long for the view to change, and then ends the epoch instead.
const MAX_STOP: Duration = Duration::from_secs(2);
const MAX_RESEND_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Presence {
    phase: Phase,
    /// R6: tells this process from all others of its key.
    pub process: [u8; 16],
    /// R3: the second is new in this process. The first is the one that the disk held or that a seating has brought, if any.
    rejoin_nonce: [Token; 2],
    pub started_at: Moment,
    stopped_since: Option<Moment>,
    noted: Option<ValidatorState>,
    /// Since when we have been taking part, and running without a stall of our own.
    pub active_since: Moment,
    /// When we were due to run next.
    pub due: Moment,
    roll_call_due: Moment,
    gossip_due: Moment,
    greets_often_until: Moment,
    /// When all our followers last heard from us.
    pub led_at: Moment,
    /// When we last heard of a new final block.
    pub final_at: Moment,
}

enum Phase {
    Asking(RollCall),
    CatchingUp(Height),
    Done,
}

fn nonce_of(tokens: [Token; 2]) -> [u8; 16] {
    tokens.as_flattened().try_into().expect("two tokens make a nonce")
}

impl Presence {
    pub fn new(voting: &VotingState, entropy: [u8; 32], now: Moment) -> Self {
        let nonces = entropy.as_chunks::<16>().0;
        let tokens = nonces[1].as_chunks().0;
        Self {
            phase: Phase::Asking(RollCall::new(nonces[0], voting.marks())),
            process: nonces[0],
            rejoin_nonce: [voting.cleared_by().unwrap_or(tokens[0]), tokens[1]],
            started_at: now,
            stopped_since: None,
            noted: None,
            active_since: now,
            due: Moment::NEVER,
            roll_call_due: now,
            gossip_due: now,
            greets_often_until: now,
            led_at: now,
            final_at: now,
        }
    }

    /// R1: whether the roll call has this peer's answer, or is over.
    pub fn has_heard(&self, peer: &PublicKey) -> bool {
        !matches!(&self.phase, Phase::Asking(roll_call) if !roll_call.has_answered(peer))
    }

    pub fn roll_call(&mut self) -> Option<&mut RollCall> {
        if let Phase::Asking(roll_call) = &mut self.phase { Some(roll_call) } else { None }
    }

    /// R6: a muster has told us all that a roll call could.
    pub fn end_roll_call(&mut self) {
        self.phase = Phase::Done;
    }

    /// L3: a leader that is sending anyway lets its followers time it, several times a second. It is quickest while its
    /// shard is brisk, and just after, since a leader that has turned slow looks like pressure at first.
    pub fn greet_now_and_then(&mut self, is_brisk: bool, now: Moment) {
        if is_brisk {
            self.greets_often_until = now + GOSSIP_INTERVAL / 2;
        }
        let interval = GOSSIP_INTERVAL / if now < self.greets_often_until { 25 } else { 5 };
        if self.gossip_due.since(now) < GOSSIP_INTERVAL - interval {
            self.gossip_due = now;
        }
    }

    /// Tells the others where we stand without waiting for the next turn.
    pub fn greet(&mut self, now: Moment) {
        (self.gossip_due, self.roll_call_due) = (now, now);
    }
}

impl Replica {
    pub fn standing(&self) -> ValidatorState {
        match self.presence.phase {
            _ if self.seat.is_none() => ValidatorState::Unseated,
            _ if self.voting.is_recovering() => ValidatorState::Recovering,
            _ if self.voting.halted().is_some() => ValidatorState::Halted,
            _ if self.voting.is_in_doubt() => ValidatorState::InDoubt,
            Phase::Asking(_) => ValidatorState::Asking,
            Phase::Done if self.is_in_step() => ValidatorState::Active,
            Phase::CatchingUp(_) | Phase::Done => ValidatorState::CatchingUp,
        }
    }

    pub fn signed_height(&self) -> Height {
        self.voting.signed_height()
    }

    pub(super) fn update_standing(&mut self, blocks: &impl Blocks, now: Moment) {
        match self.standing() {
            ValidatorState::Asking => self.call_roll(blocks, now),
            ValidatorState::Recovering => self.look_for_rejoin(blocks),
            ValidatorState::InDoubt => {
                self.look_for_rejoin(blocks);
                self.call_roll(blocks, now);
            }
            ValidatorState::Active if self.voting.owes_rejoin() => self.look_for_rejoin(blocks),
            _ => {}
        }
        // Those who named the target may have lost it since.
        let backed = self.peers.backed_height().max(self.known_final);
        if matches!(self.presence.phase, Phase::CatchingUp(target) if blocks.tip().height >= target.min(backed)) {
            self.presence.phase = Phase::Done;
        }
        self.presence.stopped_since = self.presence.stopped_since.or(Some(now)).filter(|_| self.voting.has_stopped());

        let standing = self.standing();
        if self.presence.noted.replace(standing) != Some(standing) {
            self.ready.notes.push(Note::ValidatorState(standing));
            self.presence.greet(now);
            self.presence.active_since = now;
            self.detector.restart_clocks(now);
        }
    }

    /// L3: a sync has ended.
    pub fn synced(&mut self, took: Duration, now: Moment) {
        if self.detector.synced(took) {
            self.presence.greet(now);
        }
    }

    /// L3: after a stall of our own, closed links and long round trips say nothing about the leader.
    pub(super) fn notice_stall(&mut self, now: Moment) {
        self.detector.woke(now.since(self.presence.due), now);
        if now.since(self.presence.due) > self.detector.grace() / 2 {
            (self.presence.active_since, self.presence.due) = (now, Moment::NEVER);
            self.peers.stalled_until(now);
        }
    }

    /// R1.
    fn call_roll(&mut self, blocks: &impl Blocks, now: Moment) {
        let target = self.presence.roll_call().and_then(|it| it.catch_up_target(&self.committee));
        if let Some(target) = target.filter(|_| !self.voting.is_in_doubt() && self.meets_outside_floors(blocks, now)) {
            self.presence.phase = Phase::CatchingUp(target.max(self.known_final));
        } else if let Phase::Asking(roll_call) = &self.presence.phase
            && now >= self.presence.roll_call_due
        {
            let silent: Vec<_> =
                self.others().filter(|&seat| !roll_call.has_answered(&self.committee.key(seat))).collect();
            self.send(silent.clone(), ConsensusMessage::RollCall { nonce: roll_call.nonce() });
            self.announce_arrival(&silent);
            self.presence.roll_call_due = now + self.resend_interval();
        }
    }

    /// R1: we answer while still asking ourselves, so that a whole shard can restart; but not from a disk known to be
    /// lost, which would vouch for anything, until an operator has spoken for it (R6).
    pub(super) fn on_roll_call(&mut self, from: Seat, nonce: [u8; 16], blocks: &impl Blocks) {
        self.peers.set_active(from, false);
        self.clocks.tell_again();
        if self.voting.is_recovering() && !self.voting.may_muster() {
            return;
        }
        let (ballots, report) = self.witness.seen_of(from);
        let certificates = blocks.tip_certificate().into_iter().chain(self.voting.lock()).cloned().collect();
        let answer = RollAnswer { nonce, ballots, report, final_height: blocks.tip().height, certificates };
        self.send([from], ConsensusMessage::RollAnswer(answer));
    }

    pub(super) fn on_roll_answer(&mut self, from: Seat, answer: RollAnswer, blocks: &impl Blocks, now: Moment) {
        let Phase::Asking(roll_call) = &mut self.presence.phase else { return };
        let us = (self.committee.scope, self.key.public());
        match roll_call.hear(self.committee.key(from), &answer, us, &*self.verifier) {
            Some(Forgotten::Signature) if !self.voting.is_recovering() => {
                self.voting.distrust();
                self.ready.must_sync = true;
            }
            Some(Forgotten::Arrival) => self.doubt_disk(),
            _ => {}
        }
        self.peers.set_final_height(from, answer.final_height);
        for certificate in answer.certificates.into_iter().take(2) {
            self.on_certificate(certificate, blocks, now);
        }
    }

    /// R3: we take part again only in the epochs after a final rejoin with this process's nonce. R6: or after a seating
    /// with the nonce of this doubt. That one is on disk, so an old disk may hold it, and the roll call goes on (R1).
    fn look_for_rejoin(&mut self, blocks: &impl Blocks) {
        if let Some((epoch, nonce)) = self.seat.and_then(|seat| blocks.last_rejoin(seat))
            && (nonce == self.presence.rejoin_nonce.as_flattened() || Some(nonce) == self.voting.seating_nonce())
            && self.is_in_step()
        {
            let token = nonce.as_chunks().0[1];
            if Some(nonce) == self.voting.seating_nonce() {
                self.presence.rejoin_nonce[0] = token;
            } else {
                self.presence.phase = Phase::Done;
            }
            self.voting.rejoined(epoch, token);
            self.ready.must_sync = true;
        }
    }

    /// R3: a rejoin clears us only on the branch that holds it. Keys that have left can make one final on a false branch,
    /// and on the true one we may have signed in any epoch. A snapshot has only our last rejoin, so that must show the token.
    pub(super) fn require_clearing_rejoin(&mut self, blocks: &impl Blocks) {
        let last = self.seat.and_then(|seat| blocks.last_rejoin(seat));
        if let Some(token) = self.voting.cleared_by()
            && last.is_none_or(|(_, nonce)| !nonce.as_chunks().0.contains(&token))
        {
            self.voting.distrust();
            self.ready.must_sync = true;
        }
    }

    /// Whether we need the epoch to end: to recover (R3, R6), or to vote again in a view that will not change (S2).
    pub fn needs_rejoin(&self, now: Moment) -> bool {
        let stuck = self.presence.stopped_since.is_some_and(|since| now.since(since) > MAX_STOP);
        self.awaits_clearing() || self.is_active() && stuck
    }

    /// R3, R6, R10: whether it takes a rejoin to clear us, now or for the next keys, or to shut out another folder.
    pub fn awaits_clearing(&self) -> bool {
        matches!(self.standing(), ValidatorState::Recovering | ValidatorState::InDoubt)
            || self.is_active() && self.voting.owes_rejoin()
    }

    pub fn rejoin(&self) -> Option<Rejoin> {
        let nonce = if self.awaits_clearing() { self.clearing_nonce() } else { self.plain_nonce() };
        Some(Rejoin::sign(&self.committee, self.seat?, nonce, &self.key))
    }

    pub(super) fn clearing_nonce(&self) -> [u8; 16] {
        nonce_of(self.presence.rejoin_nonce)
    }

    /// R10: for a rejoin that only ends the epoch. It names no process, so after a restart it is still known for ours.
    pub(super) fn plain_nonce(&self) -> [u8; 16] {
        nonce_of([self.voting.cleared_by().unwrap_or_default(), Token::default()])
    }

    pub(super) fn send_heartbeats(&mut self, blocks: &impl Blocks, now: Moment) {
        if now < self.heartbeat_due() {
            return;
        }
        self.announce_final();
        self.others().for_each(|seat| self.send_heartbeat(seat, blocks, now));
        (self.presence.led_at, self.presence.gossip_due) = (now, now + GOSSIP_INTERVAL);
    }

    fn send_heartbeat(&mut self, seat: Seat, blocks: &impl Blocks, now: Moment) {
        let heartbeat = Heartbeat {
            epoch: self.voting.epoch(),
            view: self.voting.view(),
            final_height: blocks.tip().height,
            active: self.is_active(),
            proposal: self.follow.shown,
            sent_at: now,
            echo: self.peers.echo(seat, self.is_leader(), now),
            ballot_ms: flow::lateness_to_byte(self.detector.own_lateness(), blocks.tip_rules()),
        };
        self.send([seat], ConsensusMessage::Heartbeat(heartbeat));
    }

    pub(super) fn on_heartbeat(&mut self, from: Seat, heartbeat: &Heartbeat, blocks: &impl Blocks, now: Moment) {
        // S8: we may be the only one of the last committee who saw the certificate that cost us our seat.
        if self.seat.is_none() && heartbeat.epoch < self.committee.epoch {
            self.send_heartbeat(from, blocks, now);
        }
        self.peers.set_active(from, heartbeat.active);
        self.outside.active.extend(heartbeat.active.then_some(from));
        self.peers.set_final_height(from, heartbeat.final_height);
        self.peers.told_height(from, self.known_final.0.saturating_sub(heartbeat.final_height.0) <= MAX_UNFINAL);
        self.peers.time_heartbeat(from, heartbeat, now);
        self.detector
            .set_round_trip(RoundTrip { usual: self.peers.round_trip(), least: self.peers.least_round_trip() });
        self.pacer.set_round_trip(self.peers.least_round_trip());
        if heartbeat.epoch == self.voting.epoch() && heartbeat.view < self.voting.view() {
            self.show_view([from]);
        }
        if let Some(proposal) = heartbeat.proposal {
            self.compare_proposal(proposal);
        }
    }

    fn heartbeat_due(&self) -> Moment {
        let leader_due = self.presence.led_at + self.detector.max_silence(self.pacer.pressure());
        match self.seat {
            None => Moment::NEVER,
            Some(_) if self.is_leader() => self.presence.gossip_due.min(leader_due),
            Some(_) => self.presence.gossip_due,
        }
    }

    /// L4: how long an unanswered message waits before it is sent again.
    pub fn resend_interval(&self) -> Duration {
        (self.timeout() / 2).min(MAX_RESEND_INTERVAL)
    }

    pub(super) fn presence_deadline(&self) -> Moment {
        let asking = self.standing() == ValidatorState::Asking;
        self.heartbeat_due().min(if asking { self.presence.roll_call_due } else { Moment::NEVER })
    }
}

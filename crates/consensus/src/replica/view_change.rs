//! Leaving a view (L2, L3), and opening the next (S4 to S6).

use super::Replica;
use crate::{Blocks, Note, Reason, choose_start};
use flow::Duty;
use protocol::wire::ConsensusMessage;
use protocol::{
    AlreadyChecked, BlockId, Kind, Moment, QUORUM, Report, SEATS, Seat, Signature, Statement, Suspect, Tally, Verified,
    ViewProof, WEAK_QUORUM,
};

#[derive(Default)]
pub(super) struct ViewChange {
    /// Who suspects this view, and until when we count it. It lapses, or rare blips would add up to a view change.
    suspects: [Option<(Signature, Moment)>; SEATS],
    /// The validator's own complaint about the leader.
    pub grievance: Option<Reason>,
    /// A reason that lasts for the rest of the view.
    pub conviction: Option<Reason>,
    /// L1: we had given this leader up before the last epoch ended. Nothing that it does in this view undoes that.
    pub was_deposed: bool,
    pub suspecting: Option<Reason>,
    suspect_due: Moment,
    /// R6: a `Suspect` leaves only once this view is on our disk, so that a muster will hear of it.
    pub is_on_disk: bool,
    /// When to repeat our report or open, and as leader the new view.
    opening_due: Moment,
    reports: Vec<Verified<Report>>,
    new_view: Option<Box<[Report; QUORUM]>>,
    start: Option<BlockId>,
    opened: bool,
}

impl ViewChange {
    pub fn resend_now(&mut self) {
        (self.suspect_due, self.opening_due) = Default::default();
    }
}

impl Replica {
    /// L2, L3: says so for as long as we suspect the leader, and leaves the view when five do.
    pub(super) fn judge_leader(&mut self, now: Moment) {
        loop {
            let reason = self.reason_to_suspect(now);
            if let Some(reason) = reason {
                self.voice_suspicion(reason, now);
            }
            self.change.suspecting = reason;
            let signatures: Vec<_> = self.suspects(now).collect();
            if signatures.len() < QUORUM {
                return;
            }
            let proof = ViewProof::Suspected { epoch: self.voting.epoch(), left: self.voting.view(), signatures };
            self.enter_view(proof.verify(&self.committee, &AlreadyChecked).expect("five were counted"), now);
        }
    }

    fn reason_to_suspect(&mut self, now: Moment) -> Option<Reason> {
        if self.is_mustering() {
            return self.muster.must_leave(self.voting.view()).then_some(Reason::Mustering);
        }
        let (leader, leading) = (self.leader(), self.is_leader());
        if self.suspects(now).filter(|&(seat, _)| Some(seat) != self.seat).count() >= WEAK_QUORUM {
            self.change.conviction.get_or_insert(self.change.suspecting.unwrap_or(Reason::Joined));
        }
        // Whoever runs speaks in a change of view.
        let called_at = self.detector.view_began() - self.detector.timeout();
        let followers_delay = self.peers.second_worst_delay(leader, called_at, now);
        self.detector.set_followers_delay(followers_delay.max(self.peers.lateness_of_a_quorum()));
        self.detector.set_peer_times(self.peers.times(leader, self.others().filter(|&seat| seat != leader), now));
        self.detector.view_advanced(self.change.start.is_some(), self.voting.is_open());
        let overdue = self.detector.verdict(leading, now).map(Reason::from);
        // Just after our own start, a leader that is missing may only be starting too.
        let judge_presence = !leading && now >= self.presence.active_since + self.detector.grace();
        let evident = if self.evidence.bars(leader) {
            Some(Reason::Lied)
        } else if leading {
            self.lead.stepped_down.then_some(Reason::SteppedDown)
        } else if self.suspects(now).any(|(seat, _)| seat == leader) || judge_presence && !self.peers.can_lead(leader) {
            Some(Reason::SteppedDown)
        } else {
            let is_quiet = self.peers.is_quiet(leader, now - self.detector.leaders_syncs());
            let gone = self.peers.is_link_down(leader) || is_quiet && !self.voting.is_open();
            let slow = self.peers.is_slower_than(leader, self.detector.max_round_trip())
                || self.peers.lateness(leader) > self.detector.max_lateness().max(self.pacer.in_queues());
            let misdates = self.follow.has_refused_a_time || self.clocks.is_out(leader);
            let reasons = [(gone, Reason::Unreachable), (misdates, Reason::Misdates), (slow, Reason::Slow)];
            reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason)).filter(|_| judge_presence)
        };
        let hands_back = self.wishes_to_hand_back(now).then_some(Reason::HandsBack);
        self.change.conviction.or(evident).or(overdue).or(self.change.grievance).or(hands_back)
    }

    fn voice_suspicion(&mut self, reason: Reason, now: Moment) {
        if self.change.suspecting.is_none() {
            self.ready.notes.push(Note::Suspected(self.leadership(), reason));
            // Comparing what each of us was proposed may turn suspicion into proof.
            self.presence.greet(now);
        } else if now < self.change.suspect_due {
            return;
        }
        let suspect = Suspect::sign(&self.committee, self.voting.view(), &self.key);
        let seat = self.seat.expect("only a seated validator is active");
        self.change.suspect_due = now + self.resend_interval();
        if !self.change.is_on_disk {
            return self.send_after_sync([seat], ConsensusMessage::Suspect(suspect));
        }
        self.change.suspects[seat.index()] = Some((suspect.signature, now + self.timeout() * 2));
        self.send(self.others(), ConsensusMessage::Suspect(suspect));
    }

    fn suspects(&self, now: Moment) -> impl Iterator<Item = (Seat, Signature)> {
        let standing = move |seat: Seat| self.change.suspects[seat.index()].filter(|&(_, until)| now < until);
        Seat::all().filter_map(move |seat| Some((seat, standing(seat)?.0)))
    }

    pub(super) fn on_suspect(&mut self, from: Seat, suspect: Suspect, now: Moment) {
        if !self.is_in_step() || suspect.epoch != self.voting.epoch() || suspect.view > self.voting.view() {
            return;
        }
        if Some(from) == self.seat {
            if suspect.view == self.voting.view() && !std::mem::replace(&mut self.change.is_on_disk, true) {
                self.change.suspect_due = now;
            }
            return;
        }
        if suspect.view < self.voting.view() {
            return self.show_view([from]);
        }
        let known = self.change.suspects[from.index()].is_some_and(|(signature, _)| signature == suspect.signature);
        if known || suspect.verify(from, &self.committee, &*self.verifier).is_ok() {
            self.change.suspects[from.index()] = Some((suspect.signature, now + self.timeout() * 2));
        }
    }

    /// L2: brings whoever is behind to our view.
    pub(super) fn show_view(&mut self, to: impl IntoIterator<Item = Seat>) {
        if let Some(proof) = self.voting.view_proof() {
            self.send(to, ConsensusMessage::ViewProof(proof));
        }
    }

    pub(super) fn on_view_proof(&mut self, proof: ViewProof, now: Moment) {
        if proof.view() > self.voting.view()
            && let Ok(proof) = proof.verify(&self.committee, &*self.verifier)
        {
            self.enter_view(proof, now);
        }
    }

    pub(super) fn enter_view(&mut self, proof: Verified<ViewProof>, now: Moment) {
        let last_leader = self.leader();
        if !self.is_in_step() || !self.voting.enter(proof) {
            return;
        }
        self.evidence.end_turn(last_leader);
        self.note_lost_leader(last_leader, now);
        let failed = self.change.suspecting.map_or(Some(Duty::Finality), Reason::duty);
        self.detector.view_changed(failed, self.peers.heard_at(self.leader()), now);
        self.announce_final();
        self.begin_view();
        self.clocks.doubt(now);
        self.muster.call_soon(now);
        self.show_view(self.others());
        self.ready.notes.push(Note::EnteredView(self.leadership()));
    }

    /// Our part in opening the view, repeated until it is open (L4).
    pub(super) fn change_view(&mut self, blocks: &mut impl Blocks, now: Moment) {
        if self.voting.is_open() {
            return;
        }
        let repeat = now >= self.change.opening_due;
        if repeat {
            self.change.opening_due = now + self.resend_interval();
            self.send_report();
        }
        if self.is_leader() {
            self.send_new_view(repeat);
        }
        if let Some(start) = self.change.start
            && (repeat || !self.change.opened)
            && blocks.obtain_checked(start, &*self.verifier)
        {
            let open = self.voting.open(start);
            self.cast(open);
            self.change.opened = true;
        }
    }

    /// S4.
    fn send_report(&mut self) {
        let (Some(seat), None) = (self.seat, self.change.start) else { return };
        if let Some((claim, lock)) = self.voting.report() {
            let signature = self.key.sign(&claim.digest(&self.committee.scope));
            self.send_after_sync([self.leader()], ConsensusMessage::Report(Report { seat, claim, signature, lock }));
        }
    }

    pub(super) fn on_report(&mut self, from: Seat, report: Report, blocks: &impl Blocks) {
        let wanted = self.is_leader() && self.is_in_step() && report.claim.view == self.voting.view();
        let is_new = report.seat == from && self.change.reports.iter().all(|held| held.seat != from);
        if wanted
            && is_new
            && let Ok(report) = report.verify(&self.committee, blocks.origin(), &*self.verifier)
        {
            self.witness.saw_report(&report);
            self.change.reports.push(report);
        }
    }

    /// S5: the first five reports decide the start.
    fn send_new_view(&mut self, repeat: bool) {
        let Some(reports) = self.change.reports.first_chunk::<QUORUM>().cloned() else { return };
        if self.change.new_view.is_none() {
            let start = choose_start(&reports);
            self.change.start = Some(start);
            let (epoch, view) = (self.voting.epoch(), self.voting.view());
            self.lead.opens = Some(Tally::new(Statement { kind: Kind::Open, epoch, view, block: start }));
        } else if !repeat {
            return;
        }
        let reports = self.change.new_view.get_or_insert_with(|| Box::new(reports.map(Verified::into_inner)));
        let message = ConsensusMessage::NewView(reports.clone());
        self.send(self.others(), message);
    }

    pub(super) fn on_new_view(&mut self, from: Seat, reports: [Report; QUORUM], blocks: &impl Blocks) {
        if from != self.leader() || !self.is_in_step() || self.voting.is_open() || self.change.start.is_some() {
            return;
        }
        if let Some(reports) = self.verify_new_view(reports, blocks.origin()) {
            reports.iter().for_each(|report| self.witness.saw_report(report));
            self.change.start = Some(choose_start(&reports));
        }
    }

    /// S5: exactly five valid reports for this view, from distinct validators.
    fn verify_new_view(&self, reports: [Report; QUORUM], origin: BlockId) -> Option<[Verified<Report>; QUORUM]> {
        let mut checks = Vec::new();
        for (index, report) in reports.iter().enumerate() {
            if report.claim.view != self.voting.view() || reports[..index].iter().any(|other| other.seat == report.seat)
            {
                return None;
            }
            // Most reports show the same lock.
            let mut own = report.checks(&self.committee, origin).ok()?;
            own.retain(|check| !checks.contains(check));
            checks.append(&mut own);
        }
        let verified = |report: Report| report.verify(&self.committee, origin, &AlreadyChecked).expect("just checked");
        self.verifier.all_valid(&checks).then(|| reports.map(verified))
    }

    pub(super) fn view_change_deadline(&self) -> Moment {
        let judging = match self.change.suspecting.or(self.change.conviction) {
            Some(_) => self.change.suspect_due,
            None if self.change.grievance.is_some() => Moment(0),
            None => self.detector.deadline(self.is_leader()),
        };
        if self.voting.is_open() { judging } else { judging.min(self.change.opening_due) }
    }
}

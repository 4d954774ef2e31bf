//! R6: a validator whose disk may be old signs nothing until its rejoin is final (R3). If the shard cannot make that
//! happen without it, as after a power cut, it musters all six peers instead:
//!
//! 1. It learns their views. It cannot have voted above the highest, which is its **fence**.
//! 2. It suspects every view up to the fence, and waits until all six have left those. Nothing more can become final there.
//! 3. It takes the highest of the seven locks, and the blocks above it that three list, for its own lock and tail,
//!    unless outsiders have seen more than those (R7).
//!
//! That is safe while liars and old or lost disks are together at most four: one of any five signers then remembers, and
//! three of any seven voters. Keys that have left are bound by no such limit. So a muster clears nobody for other keys
//! than those that answered it, and the validator goes on asking for its rejoin.

use super::Replica;
use super::floor::Holdup;
use crate::{Blocks, Held, Note, choose_adoption};
use protocol::wire::{ConsensusMessage, MusterAnswer};
use protocol::{FAULTS, Moment, QUORUM, SEATS, Seat, View, WINDOW};
use std::time::Duration;

/// Lets the other answers to a call come in before the next, and keeps a liar from prompting calls without end.
const MIN_ROUND: Duration = Duration::from_millis(10);
/// For so long after a peer has made us begin again, the others are not blamed for the answers that this has voided.
const GRACE: Duration = Duration::from_secs(2);

pub(super) struct Muster {
    /// Drawn by this process, so an answer that repeats it is younger than all that we may have forgotten.
    nonce: [u8; 16],
    /// Each was heard before the nonce was first sent. So the six that answer it all ran at that one instant, and it
    /// is there that the old disks are counted.
    processes: [Option<[u8; 16]>; SEATS],
    /// The latest of each peer. Their locks are verified.
    answers: [Option<MusterAnswer>; SEATS],
    fence: Option<View>,
    due: Moment,
    /// When each peer last answered at all, and when it last named another process than before, if within [`GRACE`].
    spoke_at: [Option<Moment>; SEATS],
    restarted_at: [Option<Moment>; SEATS],
    pub holdup: Holdup,
}

impl Muster {
    pub fn new(nonce: [u8; 16]) -> Self {
        let (processes, answers, spoke_at, restarted_at, holdup) = Default::default();
        Self { nonce, processes, answers, fence: None, due: Moment(0), spoke_at, restarted_at, holdup }
    }

    pub fn begin_again(&mut self) {
        self.ask_afresh();
        (self.answers, self.fence, self.holdup) = Default::default();
    }

    /// The answers so far and the fence stay good, since they come from the same processes.
    pub fn ask_afresh(&mut self) {
        self.nonce = u128::from_le_bytes(self.nonce).wrapping_add(1).to_le_bytes();
    }

    pub fn has_fresh_answers(&self) -> bool {
        self.answers.iter().flatten().all(|answer| answer.nonce == self.nonce)
    }

    pub fn begin_epoch(&mut self) {
        self.begin_again();
        (self.processes, self.spoke_at, self.restarted_at) = Default::default();
    }

    pub fn call_soon(&mut self, now: Moment) {
        self.due = self.due.min(now + MIN_ROUND);
    }

    pub fn must_leave(&self, view: View) -> bool {
        Some(view) <= self.fence
    }
}

impl Replica {
    pub fn is_mustering(&self) -> bool {
        self.seat.is_some() && self.voting.may_muster()
    }

    /// The seats that hold up our muster. While a peer keeps voiding all answers, that is it, and whoever is silent. While
    /// too few suspect our fence, it is our own seat and whoever is silent: honest peers cannot leave that view either.
    pub fn waits_for(&self) -> Vec<Seat> {
        let (Muster { spoke_at, restarted_at, .. }, unheard) = (&self.muster, self.unheard());
        let is_at_fence = self.muster.must_leave(self.voting.view());
        if !self.is_mustering() || !is_at_fence && restarted_at.iter().all(Option::is_none) {
            return unheard;
        }
        let is_silent = |seat: &Seat| unheard.contains(seat) && spoke_at[seat.index()].is_none();
        let is_stuck = |seat: &Seat| is_at_fence && Some(*seat) == self.seat;
        Seat::all().filter(|seat| restarted_at[seat.index()].is_some() || is_silent(seat) || is_stuck(seat)).collect()
    }

    /// The peers that have not answered our newest nonce, or not from the epoch and the view that we need.
    fn unheard(&self) -> Vec<Seat> {
        let suits = |view| self.muster.fence.map_or(view <= self.voting.view(), |fence| view > fence);
        let is_heard = |seat: Seat| {
            let answer = self.muster.answers[seat.index()].as_ref();
            // R1: so a muster clears no disk that the roll call would have exposed.
            let has_witnessed = self.voting.is_recovering() || self.presence.has_heard(&self.committee.key(seat));
            answer.is_some_and(|answer| answer.is_lost || suits(answer.view) && has_witnessed)
        };
        self.others().filter(|&seat| self.is_mustering() && !is_heard(seat)).collect()
    }

    fn has_heard_enough(&self) -> bool {
        self.unheard().iter().all(|seat| self.short.left_out.contains(seat))
    }

    pub(super) fn on_muster_call(&mut self, from: Seat, nonce: [u8; 16]) {
        // G5: a survivor has promised that the old committee will finalize nothing more.
        if self.voting.halted().is_some() {
            return;
        }
        let (voting, process) = (&self.voting, self.presence.process);
        let (is_lost, epoch, view) = (voting.is_recovering(), voting.epoch(), voting.view());
        let (lock, tail) = (voting.lock().cloned(), voting.tail().to_vec());
        let answer = MusterAnswer { nonce, process, is_lost, epoch, view, lock, tail };
        self.show_view([from]);
        self.send_after_sync([from], ConsensusMessage::MusterAnswer(answer));
    }

    pub(super) fn on_muster_answer(&mut self, from: Seat, mut answer: MusterAnswer, now: Moment) {
        if !self.is_mustering() || !self.is_in_step() {
            return;
        }
        self.muster.spoke_at[from.index()] = Some(now);
        let before = self.muster.processes[from.index()].replace(answer.process);
        if before != Some(answer.process) {
            self.muster.restarted_at[from.index()] = before.and(Some(now));
            self.muster.begin_again();
            return self.muster.call_soon(now);
        }
        if answer.is_lost {
            (answer.epoch, answer.lock, answer.tail) = (self.voting.epoch(), None, Vec::new());
        }
        if answer.nonce != self.muster.nonce || answer.epoch != self.voting.epoch() || answer.tail.len() > WINDOW {
            return;
        }
        let is_known = self.muster.answers.iter().flatten().any(|known| known.lock == answer.lock);
        if let Some(lock) = answer.lock.clone().filter(|_| !is_known) {
            let Ok(lock) = lock.verify(&self.committee, &*self.verifier) else { return };
            self.enter_view(lock.into(), now);
        }
        self.muster.answers[from.index()] = Some(answer);
    }

    pub(super) fn call_muster(&mut self, blocks: &mut impl Blocks, now: Moment) {
        if !self.is_mustering() {
            return;
        }
        for moment in self.muster.spoke_at.iter_mut().chain(&mut self.muster.restarted_at) {
            moment.take_if(|then| now.since(*then) > GRACE);
        }
        if now >= self.muster.due {
            self.send(self.others(), ConsensusMessage::MusterCall { nonce: self.muster.nonce });
            self.muster.due = now + self.resend_interval();
        }
        // If five own to a lost disk, there may be a final block that nobody remembers.
        let lost = self.muster.answers.iter().flatten().filter(|answer| answer.is_lost).count();
        let (lost, left_out) = (lost + usize::from(self.voting.is_recovering()), self.short.left_out.len());
        if !self.is_in_step() || lost >= QUORUM || left_out > 0 && lost + left_out > FAULTS {
            return;
        }
        if self.muster.fence.is_none() && self.has_heard_enough() {
            self.muster.fence = Some(self.voting.view());
        }
        self.judge_leader(now);
        if let Some(fence) = self.muster.fence
            && self.voting.view() > fence
            && self.has_heard_enough()
        {
            self.adopt(fence, blocks);
        }
    }

    fn adopt(&mut self, fence: View, blocks: &mut impl Blocks) {
        let answers = self.muster.answers.iter().flatten().map(|it| Held { lock: it.lock.as_ref(), tail: &it.tail });
        let tip = blocks.tip_certificate().filter(|tip| tip.statement.epoch == self.voting.epoch());
        let others = Vec::from_iter(answers.chain([Held { lock: tip, tail: &[] }]));
        let ours = Held { lock: self.voting.lock(), tail: self.voting.tail() };
        let adoption = choose_adoption(ours, &others, blocks.origin(), fence);
        let lock = adoption.lock.as_ref().map_or(blocks.origin(), |lock| lock.block());
        let is_held = blocks.obtain(lock) && blocks.obtain_checked(adoption.backed, &*self.verifier);
        if is_held && self.meets_floors(adoption.backed, blocks) {
            let ends_epoch = blocks.parent_time(adoption.backed).is_none();
            self.voting.mustered(fence, adoption, ends_epoch, self.committee.signers());
            self.presence.end_roll_call();
            self.ready.notes.extend(self.short.left_out.iter().copied().map(Note::LeftOut));
            self.ready.must_sync = true;
        }
    }

    pub(super) fn muster_deadline(&self) -> Moment {
        if self.is_mustering() { self.muster.due } else { Moment::NEVER }
    }
}

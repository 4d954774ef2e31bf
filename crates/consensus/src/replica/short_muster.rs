//! R8: with the operators' leave, a muster does without up to two peers from which nothing comes. Each then counts like a
//! lost disk (R4), so with intact disks it is as safe as a full one.

use super::Replica;
use protocol::{FAULTS, Moment, PublicKey, SEATS, Seat};
use std::time::Duration;

/// R8: a short muster leaves out a peer from which nothing has come for this long. One that runs speaks every second.
const LEAVE_OUT_WHEN_SILENT_FOR: Duration = Duration::from_secs(10);

/// A muster calls more often than this. So a longer step is a pause of our own, and no silence of a peer's.
const MAX_STEP: Duration = Duration::from_millis(500);

/// It lasts for one wait: until a rejoin clears the validator, which may take more than one muster (R6 steps 4 and 5).
#[derive(Default)]
pub(super) struct ShortMuster {
    is_allowed: bool,
    silent_for: [Duration; SEATS],
    counted_at: Option<Moment>,
    pub left_out: Vec<Seat>,
}

impl Replica {
    pub fn allow_short_muster(&mut self) {
        self.short.is_allowed |= self.is_mustering();
    }

    pub fn may_leave_out_peers(&self) -> bool {
        self.is_mustering() && self.short.is_allowed
    }

    /// For every message, of any kind and whatever becomes of it. Going by missing answers would let a liar choose who is
    /// left out, since it can void those of the others. It would also leave out a halted survivor (G5).
    pub fn note_sign_of_life(&mut self, peer: &PublicKey, now: Moment) {
        if self.short.counted_at.is_some()
            && let Some(seat) = self.committee.seat_of(peer)
        {
            self.end_silence(seat, now);
        }
    }

    pub(super) fn end_silence(&mut self, seat: Seat, now: Moment) {
        self.short.silent_for[seat.index()] = Duration::ZERO;
        self.choose_left_out(now);
    }

    pub(super) fn count_silence(&mut self, now: Moment) {
        if self.is_mustering() {
            let step = now.since(self.short.counted_at.replace(now).unwrap_or(now)).min(MAX_STEP);
            self.short.silent_for.iter_mut().for_each(|silence| *silence += step);
            self.choose_left_out(now);
        } else if self.voting.is_cleared() {
            self.short = ShortMuster::default();
        }
    }

    /// R4's count is taken when the nonce is drawn, so another set needs another nonce.
    fn choose_left_out(&mut self, now: Moment) {
        let is_silent = |seat: &Seat| self.short.silent_for[seat.index()] >= LEAVE_OUT_WHEN_SILENT_FOR;
        let silent = Vec::from_iter(self.others().filter(is_silent));
        let left_out = if self.short.is_allowed && silent.len() <= FAULTS { silent } else { Vec::new() };
        if left_out != self.short.left_out {
            self.short.left_out = left_out;
            self.muster.begin_again();
            self.muster.call_soon(now);
        }
    }
}

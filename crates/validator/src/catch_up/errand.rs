//! L4: one question at a time, put to one peer after another.

use super::{BULK_PATIENCE, Contacts};
use consensus::Replica;
use flow::Patience;
use protocol::{FAULTS, Height, Moment, PublicKey, SEATS, Seat};
use std::time::Duration;

/// Runs and parts are cut at about this size.
pub const USUAL_ANSWER_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Errand {
    pub seat: Seat,
    pub asked: Option<PublicKey>,
    pub asked_at: Moment,
    /// How many peers have been asked since one answered well.
    pub tries: usize,
    pub due: Moment,
    /// Whether a peer has answered after we had turned to the next.
    pub was_late: bool,
    /// Two liars may keep silent, and that says nothing about the links.
    patience: Patience<{ FAULTS as u32 }>,
    /// What the open question would get on a quick link.
    least: Option<Duration>,
}

impl Errand {
    /// Whom to ask now, if the last has failed to answer: the next seat that suits, or failing that the next at all.
    pub fn next(
        &mut self,
        (replica, contacts): (&Replica, &Contacts),
        suits: impl Fn(Seat) -> bool,
        least: Duration,
        now: Moment,
    ) -> Option<PublicKey> {
        if now < self.due {
            return None;
        }
        let first = self.seat.after(self.asked.is_some().into());
        let others = first.round().filter(|&seat| contacts.committee.key(seat) != contacts.us);
        let reachable = others
            .clone()
            .filter(|&seat| contacts.is_newcomer(seat, replica) || !replica.peers().is_link_down(seat) && suits(seat));
        // Whoever has no seat dials only those whom it asks, so a link that has closed would stay down for good.
        let tries_all = replica.seat().is_none() && self.tries / SEATS % 2 == 1;
        self.seat = reachable.filter(|_| !tries_all).chain(others).next()?;
        // Whoever has no seat gets no heartbeats. Only a late answer tells it a slow link from silent peers.
        if self.least.replace(least).is_some() && (replica.seat().is_some() || std::mem::take(&mut self.was_late)) {
            self.patience.ran_out();
        }
        let patience = self.patience.wait(least, USUAL_ANSWER_BYTES);
        (self.asked, self.asked_at, self.due) = (Some(contacts.committee.key(self.seat)), now, now + patience);
        self.tries += 1;
        self.asked
    }

    /// The next of those that claim to be ahead. The leader has other work, and is spared at first; but not for long,
    /// since it may be the only one whose claim is true.
    pub fn next_ahead(
        &mut self,
        (replica, contacts): (&Replica, &Contacts),
        tip: Height,
        now: Moment,
    ) -> Option<PublicKey> {
        let peers = replica.peers();
        let nobody_is = Seat::all().all(|seat| peers.final_height(seat) <= tip);
        let is_ahead = |seat| nobody_is || peers.final_height(seat) > tip && !peers.is_quiet(seat, now);
        let leader = replica.leadership().leader;
        let spares_leader = self.tries < FAULTS && Seat::all().any(|seat| seat != leader && is_ahead(seat));
        let suits = |seat| is_ahead(seat) && !(spares_leader && seat == leader);
        self.next((replica, contacts), suits, BULK_PATIENCE + peers.round_trip() * 4, now)
    }

    /// Links keep their order. So if a peer is heard once its answer is late, no answer is holding up that link.
    pub fn notice_idle_link(&mut self, replica: &Replica, now: Moment) {
        let seat = self.asked.and_then(|key| replica.committee().seat_of(&key));
        let is_idle =
            |least: &mut Duration| seat.is_some_and(|it| replica.peers().heard_at(it) > self.asked_at + *least);
        if self.least.take_if(is_idle).is_some() {
            (self.due, self.patience) = (self.due.min(now), Patience::default());
        }
    }

    pub fn answered(&mut self, now: Moment) {
        self.least.take().inspect(|&least| self.patience.answered(now.since(self.asked_at), least));
    }

    /// The same peer is asked the next question, at once.
    pub fn succeeded(&mut self) {
        (self.asked, self.least, self.tries, self.due) = (None, None, 0, Moment(0));
    }

    pub fn failed(&mut self, now: Moment) {
        self.answered(now);
        self.give_up_at(now + Duration::from_millis(5));
    }

    /// No longer wait would bring an answer.
    pub fn give_up_at(&mut self, moment: Moment) {
        (self.least, self.due) = (None, self.due.min(moment));
    }
}

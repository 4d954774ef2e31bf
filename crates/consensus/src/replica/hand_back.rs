//! L1: first leaders are spread over the servers, and their successors are not. So one that was lost gets the lead back.

use super::Replica;
use crate::Reason;
use flow::Backoff;
use protocol::{Moment, SEATS, Seat};
use std::time::Duration;

/// The seat that placement spreads over the servers. An epoch's own first leader is merely whoever ended the last.
const FIRST: Seat = Seat::new(0);
/// For so long all seven must be well first. It doubles with each return, so a seat that keeps failing costs ever less.
const WELL_FOR: Duration = Duration::from_secs(45);
/// Views pass in turn, so it takes up to six changes. If too few of us wish for them, the wish lapses: after this, or after
/// the time that those changes take.
const WISH_LASTS: Duration = Duration::from_secs(1);
/// The shards of a server that returns, or of a fleet that has just started, do not all change views at once.
const STAGGER: Duration = Duration::from_millis(200);
const STAGGERED_SHARDS: u16 = 50;

pub(super) struct HandBack {
    owed_to: Option<Seat>,
    well_since: Moment,
    patience: Backoff,
}

impl HandBack {
    /// A new process cannot know why the first seat does not lead, and takes it to have been lost.
    pub fn new(leader: Seat, now: Moment) -> Self {
        Self { owed_to: Some(FIRST).filter(|&first| first != leader), well_since: now, patience: Backoff::new(0, 8) }
    }
}

impl Replica {
    /// We are leaving a view. A leader that was there, and failed its duties, is owed nothing.
    pub(super) fn note_lost_leader(&mut self, leader: Seat, now: Moment) {
        use Reason::{Mustering, Silent, SteppedDown, Unreachable};
        let was_lost = matches!(self.change.suspecting, Some(Unreachable | Silent | SteppedDown | Mustering));
        if was_lost && leader == FIRST && self.hand_back.owed_to.is_none() {
            (self.hand_back.owed_to, self.hand_back.well_since) = (Some(leader), now);
        }
    }

    pub(super) fn wishes_to_hand_back(&mut self, now: Moment) -> bool {
        let Some(seat) = self.hand_back.owed_to else { return false };
        let is_well = |seat| self.peers.is_active(seat) && !self.peers.is_gone(seat, now);
        let (all_are_well, has_the_lead) = (self.others().all(is_well), self.leader() == seat);
        let lasts = WISH_LASTS.max((self.peers.round_trip() * 2 + self.detector.round()) * SEATS as u32);
        let stagger = STAGGER * u32::from(self.committee.shard().0 % STAGGERED_SHARDS);
        let state = &mut self.hand_back;
        if !all_are_well {
            state.well_since = now;
        }
        // A wish that has lapsed comes again after twice as long, and so meets those of peers that have run for longer.
        let due = state.well_since + state.patience.apply(WELL_FOR) + stagger;
        if has_the_lead || now >= due + lasts {
            state.owed_to.take_if(|_| has_the_lead);
            state.patience.relax(WELL_FOR * 100, now);
            state.patience.fail(now);
        }
        state.owed_to.is_some() && (due..due + lasts).contains(&now)
    }
}

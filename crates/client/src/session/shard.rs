//! What a session keeps about one shard.

use super::ahead::Ahead;
use super::ballots::Assembly;
use super::leader::LeaderGuess;
use super::pay::{Backlogs, Callers, Place, Shedding};
use super::subscription::Subscription;
use crate::{OpId, Unknown};
use flow::{RetryBudget, Service, TokenBucket};
use protocol::wire::Reply;
use protocol::{Committee, Epoch, FinalHeader, Lineage, Moment, SEATS, Seat, codec};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// For each seat apart, so that a liar can crowd out only its own replies.
const MAX_HELD_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Link {
    /// The first dial has not ended yet.
    #[default]
    Dialling,
    /// No two links of a session have the same number, and none has 0.
    Up(u64),
    Down,
}

#[derive(Default)]
pub(super) struct Peer {
    pub link: Link,
    /// U6: when it was greeted on this link, and whether it has answered.
    pub greeting: (Option<Moment>, bool),
    /// Its replies under a committee that is not known yet, and those that wait for governance.
    held: Vec<Reply>,
    held_bytes: usize,
    /// Its account of the shard's committees, while that has not reached the keys that governance lists.
    pub trial: Option<Lineage>,
    /// When it was asked for the successions after which epoch, while it has not answered.
    pub asked_successions: Option<(Moment, Epoch)>,
    /// For its successions that led nowhere, and for its other replies that did not verify. They are kept apart, since
    /// an honest validator's successions may be what its other replies need.
    pub debt_for_successions: Debt,
    pub debt_for_proofs: Debt,
}

/// M7: a reply that fails has cost the check of a certificate. Its sender pays for that in time, and is not heard while
/// it is too far behind.
#[derive(Default)]
pub(super) struct Debt(TokenBucket);

impl Debt {
    const CREDIT: Duration = Duration::from_secs(2);
    const FOR_A_LIE: Duration = Duration::from_millis(200);
    const FOR_A_SLIP: Duration = Duration::from_millis(20);

    pub fn charge(&mut self, may_be_honest: bool, now: Moment) {
        self.0.charge(if may_be_honest { Self::FOR_A_SLIP } else { Self::FOR_A_LIE }, now);
    }

    pub fn is_too_high(&self, now: Moment) -> bool {
        self.0.debt(now) > Self::CREDIT
    }
}

impl Peer {
    pub fn is_heard(&self, reply: &Reply, now: Moment) -> bool {
        match reply {
            Reply::Successions { .. } => !self.debt_for_successions.is_too_high(now),
            Reply::Settled { .. }
            | Reply::Proposed { .. }
            | Reply::Ballot(_)
            | Reply::Reading { .. }
            | Reply::Directory { .. }
            | Reply::Governance { .. } => !self.debt_for_proofs.is_too_high(now),
            _ => true,
        }
    }

    pub fn hold(&mut self, reply: Reply) {
        let bytes = self.held_bytes + codec::encoded_len(&reply);
        if bytes <= MAX_HELD_BYTES {
            self.held_bytes = bytes;
            self.held.push(reply);
        }
    }

    pub fn take_held(&mut self) -> Vec<Reply> {
        self.held_bytes = 0;
        std::mem::take(&mut self.held)
    }
}

pub(super) struct Shard {
    /// The newest that is known: whom to dial.
    pub committee: Committee,
    /// The newest that its successions have proven.
    pub proven: Option<Committee>,
    /// It rises with each copy of the directory that disputes the shard.
    pub disputes: u64,
    pub in_use: bool,
    pub peers: [Peer; SEATS],
    pub leader: LeaderGuess,
    /// The target to which all of `fares` have been offered.
    pub followed: Option<(Seat, Link)>,
    pub service: Service,
    pub shedding: Shedding,
    pub subscription: Subscription,
    pub assembly: Assembly,
    pub ahead: Ahead,
    /// Whether a receipt has been dropped because its committee could not be proven.
    pub has_dropped_receipts: bool,

    pub fares: BTreeSet<OpId>,
    pub callers: Callers,
    pub backlogs: Backlogs,
    /// Fares that wait for the budget to be shown to the followers.
    pub to_hedge: BTreeSet<Place>,
    pub hedge_budget: RetryBudget,
    /// Fares that wait for the budget to go to the leader again.
    pub to_resend: BTreeSet<Place>,
    pub resend_budget: RetryBudget,
    pub budget_due: Moment,
    pub busy_until: Moment,
    pub has_riders_until: Moment,
    /// Until then, a receipt that took no hedge shows that the leader does not ignore us.
    pub serves_us_until: Moment,
    /// What [`Service::judge_busy`] said last.
    pub busy_patience: Option<Duration>,

    pub queries: BTreeSet<OpId>,
    /// The last few headers whose certificates held, newest first.
    pub verified: VecDeque<FinalHeader>,
    /// Whom to ask for the directory next, and not before when.
    pub directory_turn: (Seat, Moment),
}

impl Shard {
    pub fn new(committee: Committee, least_wait: Duration) -> Self {
        Self {
            assembly: Assembly::new(&committee),
            ahead: Ahead::default(),
            committee,
            proven: None,
            disputes: 0,
            in_use: false,
            peers: Default::default(),
            leader: LeaderGuess::default(),
            followed: None,
            service: Service::new(least_wait),
            shedding: Shedding::default(),
            subscription: Subscription::default(),
            has_dropped_receipts: false,
            fares: BTreeSet::new(),
            callers: Callers::default(),
            backlogs: Backlogs::default(),
            to_hedge: BTreeSet::new(),
            hedge_budget: RetryBudget::new(10, 8),
            to_resend: BTreeSet::new(),
            resend_budget: RetryBudget::new(100, 256),
            budget_due: Moment::NEVER,
            busy_until: Moment(0),
            has_riders_until: Moment(0),
            serves_us_until: Moment(0),
            busy_patience: None,
            queries: BTreeSet::new(),
            verified: VecDeque::new(),
            directory_turn: Default::default(),
        }
    }

    pub fn peer_mut(&mut self, seat: Seat) -> &mut Peer {
        &mut self.peers[seat.index()]
    }

    pub fn link(&self, seat: Seat) -> Link {
        self.peers[seat.index()].link
    }

    pub fn is_up(&self, seat: Seat) -> bool {
        matches!(self.link(seat), Link::Up(_))
    }

    pub fn leader_seat(&self) -> Seat {
        self.leader.seat(&self.committee)
    }

    /// Where fares go: to the leader or, while its link is down, to whoever will lead next (L1). That validator keeps
    /// them, and so has them at hand when its view opens.
    pub fn target(&self) -> Seat {
        let leader = self.leader_seat();
        leader.round().find(|&seat| self.link(seat) != Link::Down).unwrap_or(leader)
    }

    /// Why something that has heard nothing has no answer.
    pub fn silence(&self) -> Unknown {
        if Seat::all().any(|seat| self.is_up(seat)) {
            Unknown::TimedOut
        } else {
            Unknown::Unreachable(self.committee.shard())
        }
    }
}

//! L4: how fast to catch up. See `journal/decisions/catching-up.md`.
//!
//! While a shard gets on without us, no fare waits for us; but on a crowded machine, other shards' fares wait for the
//! processors that we would take. We then wait for them too, and only then do we hold back.

use super::waking::Waking;
use crate::storage::RUN_BYTES;
use chain::Executed;
use consensus::Replica;
use protocol::wire::ConsensusMessage;
use protocol::{Height, Moment, Now, PublicKey, WINDOW};
use std::time::Duration;

/// A straggler is further behind than both of these. Anything less is made up at once.
const BLOCKS_BEHIND: u64 = WINDOW as u64;
const TIME_BEHIND: Duration = Duration::from_millis(350);
/// No busy machine keeps a process waiting this long past its deadline.
const OVERSLEPT: Duration = Duration::from_millis(150);
/// Peers tell their heights once a second.
const MOVING_FOR: Duration = Duration::from_millis(1500);
const MAX_FIRST_REST: Duration = Duration::from_secs(3);
/// At their longest, these rests are about fifteen times as long as the work.
const REST_PER_BYTE_OF_BLOCKS: Duration = Duration::from_nanos(2000);
const REST_PER_BYTE_OF_SNAPSHOT: Duration = Duration::from_nanos(400);
/// A large state must not keep a shard short of a validator for minutes.
const ALL_RESTS_OF_A_SNAPSHOT: Duration = Duration::from_secs(3);
const MAX_REST_AFTER_PARTS: Duration = Duration::from_millis(500);
/// We fetch blocks at least this many times as fast as they were made...
const MIN_SPEED: f64 = 5.0;
/// ...and once more for each such span that we are behind.
const LAG_PER_SPEED: Duration = Duration::from_secs(60);
/// An answer that has queued for processors adds this many times that to the rest, until the speed is a third.
const REST_PER_DELAY: u32 = 16;

#[derive(Default)]
pub struct Straggling {
    pub waking: Waking,
    is_always_gentle: bool,
    /// The share of each rest that we take, from 0 to 1.
    restraint: f64,
    is_straggler: bool,
    is_far_behind: bool,
    round_trip: Duration,
    /// If we are not polled by then, we have been paused.
    missed_at: Moment,
    /// The last such moment that we did miss.
    woken_from: Moment,
    /// A height that is certainly final.
    shard_at: Height,
    shard_moves_until: Moment,
    rests_until: Moment,
    /// Whether we have straggled ever since our last snapshot. If we need another, we were too slow.
    has_jumped: bool,
    /// R2: the blocks that may still come without a rest, until we first take part.
    unrested_bytes: u64,
}

impl Straggling {
    /// A long load misses more blocks. A byte of them for each account adds only a tenth to its work, and is worth no rest.
    pub fn new(is_always_gentle: bool, accounts_loaded: u64) -> Self {
        Self {
            is_always_gentle,
            restraint: is_always_gentle.into(),
            unrested_bytes: accounts_loaded,
            ..Self::default()
        }
    }

    /// `is_fetching` says whether a snapshot is on its way.
    pub(super) fn watch(&mut self, replica: &Replica, tip: &Executed, is_fetching: bool, now: Now) {
        self.notice_waking(now.moment);
        if replica.is_leader() {
            self.waking.end();
        }
        if !self.is_always_gentle {
            self.restraint = replica.pacer().restraint();
        }
        let shard_at = replica.known_final().max(replica.peers().backed_height());
        if std::mem::replace(&mut self.shard_at, shard_at) < shard_at {
            self.shard_moves_until = now.moment + MOVING_FOR;
        }
        let (was_straggler, lag) = (self.is_straggler, now.time.since(tip.time()));
        self.is_straggler = self.restraint > 0.0 && self.is_long_past(tip.id().height) && lag > TIME_BEHIND;
        self.is_far_behind = shard_at.0 > tip.id().height.0 + 2 * BLOCKS_BEHIND && lag > TIME_BEHIND * 2;
        self.round_trip = replica.peers().least_round_trip();
        self.missed_at = (now.moment + TIME_BEHIND).max(replica.deadline().max(now.moment) + OVERSLEPT);
        self.has_jumped &= self.is_long_past(tip.id().height);
        if replica.is_active() {
            self.unrested_bytes = 0;
        }
        if !self.holds_back(now.moment) || self.unrested_bytes >= RUN_BYTES as u64 {
            self.rests_until = Moment(0);
        } else if !was_straggler && !is_fetching {
            // Those who come back together should not all begin together. Their heights are as good as dice.
            let longest = MAX_FIRST_REST.min(lag / 8).mul_f64(self.restraint);
            self.rests_until = now.moment + longest * (shard_at.0 % 16) as u32 / 16;
        }
    }

    /// A new view may need us.
    pub fn hurry(&mut self) {
        self.shard_moves_until = Moment(0);
    }

    pub fn is_straggler(&self) -> bool {
        self.is_straggler
    }

    /// Whether our state is old, and will be for a while.
    pub fn is_behind(&self, now: Moment) -> bool {
        self.is_straggler || self.has_just_woken(now) || self.waking.goes_on(now)
    }

    /// Whether agreement is spared a message, because we are too far behind for it to be of any use.
    /// `leader` is its sender, if that leads.
    pub fn ignores(&mut self, message: &ConsensusMessage, leader: Option<PublicKey>, now: Now) -> bool {
        self.notice_waking(now.moment);
        let is_past = |height| self.is_straggler && self.is_long_past(height);
        let is_useless = match message {
            ConsensusMessage::Proposal(proposal) => {
                is_past(proposal.block.header.height) || self.takes_only_runs(now.moment)
            }
            ConsensusMessage::Certificate(certificate) if certificate.is_final() => is_past(certificate.block().height),
            ConsensusMessage::Certificate(lock) => is_past(lock.block().height) || self.holds_back(now.moment),
            _ => false,
        };
        is_useless || leader.is_some_and(|leader| self.waking.takes(leader, message, now))
    }

    fn notice_waking(&mut self, now: Moment) {
        if self.has_just_woken(now) && std::mem::replace(&mut self.woken_from, self.missed_at) != self.missed_at {
            // When each was last polled is as good as dice.
            self.waking.begin(self.missed_at.0 as u8, now);
        }
    }

    fn has_just_woken(&self, now: Moment) -> bool {
        self.restraint > 0.0 && now > self.missed_at && self.shard_at > Height(0)
    }

    fn is_long_past(&self, height: Height) -> bool {
        self.shard_at.0.saturating_sub(height.0) > BLOCKS_BEHIND
    }

    /// Runs are paced. Proposals that were kept, or a branch, would be executed at a stroke.
    pub fn takes_only_runs(&self, now: Moment) -> bool {
        self.holds_back(now) && self.is_far_behind
    }

    fn holds_back(&self, now: Moment) -> bool {
        self.is_straggler && now < self.shard_moves_until
    }

    /// Until when to ask for nothing more.
    pub fn rests_until(&self) -> Moment {
        self.rests_until
    }

    /// The blocks that we asked for were made over `span`, the last of them `lag` ago.
    pub fn rest_after_blocks(
        &mut self,
        bytes: usize,
        (span, lag): (Duration, Duration),
        asked_at: Moment,
        now: Moment,
    ) {
        self.unrested_bytes = self.unrested_bytes.saturating_sub(bytes as u64);
        let speed = MIN_SPEED + lag.div_duration_f64(LAG_PER_SPEED);
        let rest = REST_PER_BYTE_OF_BLOCKS.mul_f64(bytes as f64 * self.restraint);
        let (unhindered, delay) = (span.div_f64(speed), now.since(asked_at + self.round_trip));
        self.rests_until = (now + rest).min(asked_at + unhindered + (unhindered * 2).min(delay * REST_PER_DELAY));
    }

    /// Says for how much longer we now rest.
    pub fn rest_after_part(&mut self, bytes: usize, parts: u32, now: Moment) -> Duration {
        self.unrested_bytes = 0;
        if self.has_jumped || !self.holds_back(now) {
            return Duration::ZERO;
        }
        let longest = REST_PER_BYTE_OF_SNAPSHOT.mul_f64(bytes as f64).min(ALL_RESTS_OF_A_SNAPSHOT / parts);
        let rest = longest.mul_f64(self.restraint);
        // A liar that sends parts unasked must not have us rest for them all.
        let before = self.rests_until.max(now);
        self.rests_until = (before + rest).min(now + MAX_REST_AFTER_PARTS).max(before);
        self.rests_until.since(before)
    }

    pub fn jumped(&mut self) {
        self.has_jumped = true;
    }
}

#[test]
fn a_straggler_goes_at_five_times_its_shards_speed_and_at_a_third_of_that_while_answers_queue() {
    let next_asks_after_ms = |(gently, lag_s, queued_ms)| {
        let (mut straggling, span) = (Straggling::new(gently, 0), Duration::from_secs(1));
        let answered_at = Moment(0) + Duration::from_millis(queued_ms);
        straggling.rest_after_blocks(1 << 20, (span, Duration::from_secs(lag_s)), Moment(0), answered_at);
        straggling.rests_until().0 / 1_000
    };
    let cases = [(false, 0, 0), (true, 0, 0), (true, 300, 0), (true, 0, 5), (true, 0, 50)];
    assert_eq!(cases.map(next_asks_after_ms), [0, 200, 100, 280, 600]);
}

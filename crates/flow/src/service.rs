//! L3, as a client sees it: whether a leader is failing it, or only has much to do. Copies for the followers add to the
//! load that makes a fare late, and they hold each against their leader. See `journal/decisions/hedging.md`.

use crate::{Ewma, TokenBucket};
use protocol::{Address, Moment, SEATS, Seat, WEAK_QUORUM};
use std::collections::HashMap;
use std::time::Duration;

/// A leader that is slow on purpose can teach a client to wait this long, and no longer...
const MAX_USUAL_WAIT: Duration = Duration::from_millis(500);
/// ...unless the shard is far away. A fare takes two round trips, and the third is the margin.
const ROUND_TRIPS_PER_WAIT: u32 = 3;
/// A longer answer has met a stall, and says nothing of the link.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(600);
/// For this long after the receipt of a fare that was sent once, a hedged fare's wait teaches nothing.
const PLAIN_WAIT_LASTS: Duration = Duration::from_secs(1);
/// A leader that makes smaller blocks has no cause to turn a crowd away.
const LARGE_BLOCK: u64 = 64;
/// Events are a streak once they have gained [`STREAK_AFTER`] on this interval.
const STREAK_INTERVAL: Duration = Duration::from_millis(20);
const STREAK_AFTER: Duration = Duration::from_millis(80);
/// A liar can fill its blocks itself. So a leader is excused for this long at a stretch, and one part in so many of all time.
const MAX_EXCUSED: Duration = Duration::from_secs(10);
const EXCUSED_ONE_IN: u32 = 4;
/// A receipt this often is over twice what a gateway asks of a shard at rush hour. Whoever gets that is not being starved.
const AMPLE_SERVICE: Duration = Duration::from_millis(4);
/// For this long, a follower's `Busy` backs that of the others.
const BUSY_LASTS: Duration = Duration::from_secs(1);
/// Followers that have said it over this span have seen more than one burst fill the shard.
const BACKING_TAKES: Duration = Duration::from_millis(250);
/// A new leader takes a burst before it turns anyone away. An overload that is back within this time is the same one.
const OVERLOAD_RESUMES_WITHIN: Duration = Duration::from_secs(3);
/// The same under one leader.
const LONGEST_LULL: Duration = Duration::from_millis(400);
/// At two thirds of its rate, a shard takes twice as long to catch up as it has stalled. It is given no more than this.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(40);

/// What a leader has done for one client lately.
#[derive(Default)]
pub struct Service {
    least_wait: Duration,
    round_trips: [Duration; SEATS],
    /// The third longest of those, so no longer than an honest validator's.
    round_trip: Duration,
    /// Of the oldest fare of each block, smoothed as TCP smooths its round trips (RFC 6298).
    mean: Ewma<8>,
    deviation: Ewma<4>,
    sampled_at: Option<Moment>,
    plain_until: Moment,
    /// When the last receipt came that took no hedge, and when the youngest fare that has had one began.
    served: Option<(Moment, Moment)>,
    /// When the last receipt came, whatever it took.
    receipt_at: Option<Moment>,
    /// When the first fare since then was offered.
    unserved_since: Option<Moment>,
    catches_up_until: Moment,
    large_block_at: Option<Moment>,
    /// The leader's.
    refusals: Streak,
    overload: Option<Overload>,
    /// When the leader last said `Busy`.
    refused_at: Moment,
    /// By how many our open fares are below their peak, while refusals go on. A shard that has gained on them is catching up.
    gained: u64,
    /// Whether the last offer found them below it.
    is_gaining: bool,
    /// When the leader last said `Busy` in an overload that three followers have backed.
    backed_at: Option<Moment>,
    /// The same for one that is proven.
    proven_at: Option<Moment>,
    /// Until when the last leader's proven overload may resume.
    resumes_until: Moment,
    /// First and last, as followers. A leader that is catching up says it too, and must not make up the number for two liars.
    said_busy_at: [Option<(Moment, Moment)>; SEATS],
    /// Each payer's receipts. Only looked up, or walked in a way that does not depend on its order.
    payers: HashMap<Address, Streak>,
    sweep_due: Moment,
    /// Each receipt adds [`AMPLE_SERVICE`].
    receipts: TokenBucket,
    excuses: TokenBucket,
    excused_at: Moment,
}

/// What it took to get a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    SentOnce,
    Resent,
    /// It was only late, and went once to each seat.
    Hedged,
    /// It went to the followers, and was refused or sent again too.
    Insisted,
}

/// A time in which one leader has seemed overloaded without a break, and our fares in it.
#[derive(Default)]
struct Overload {
    began: Moment,
    offered: u64,
    served: u64,
    is_proven: bool,
}

impl Overload {
    /// A leader that serves more than is offered is catching up after a stall. One that serves most of it looks the same as a
    /// censor, whose followers need time to depose it.
    fn outlasts(&self, patience: Duration, follows_stall: bool, now: Moment) -> bool {
        let serves_most = 3 * self.served > 2 * self.offered;
        // Fares come at random, so a few may outrun their receipts by chance. That is seldom by twice their root.
        // After a stall, clients' backlogs also take turns by chance.
        let roots = if follows_stall { 4 } else { 2 };
        let falls_behind = self.served + roots * self.offered.isqrt() <= self.offered;
        falls_behind && now.since(self.began) / if serves_most { 2 } else { 1 } >= patience
    }
}

#[derive(Default)]
struct Streak {
    events: TokenBucket,
    /// The last event that was part of one.
    last: Option<Moment>,
}

impl Streak {
    fn record(&mut self, now: Moment) {
        self.events.charge(STREAK_INTERVAL, now);
        self.events.cap_debt(STREAK_AFTER * 3, now);
        if self.events.debt(now) > STREAK_AFTER {
            self.last = Some(now);
        }
    }
}

impl Service {
    pub fn new(least_wait: Duration) -> Self {
        Self { least_wait, ..Self::default() }
    }

    /// That seat has answered something that takes it no work.
    pub fn record_round_trip(&mut self, seat: Seat, took: Duration) {
        self.round_trips[seat.index()] = took.min(MAX_ROUND_TRIP);
        let mut sorted = self.round_trips;
        sorted.sort_unstable();
        self.round_trip = sorted[SEATS - WEAK_QUORUM];
    }

    fn max_usual_wait(&self) -> Duration {
        MAX_USUAL_WAIT.max(self.round_trip * ROUND_TRIPS_PER_WAIT)
    }

    /// A new fare, and no copy of an earlier one.
    pub fn record_offer(&mut self, now: Moment) {
        self.unserved_since.get_or_insert(now);
        (self.is_gaining, self.gained) = (self.gained > 0, self.gained.saturating_sub(1));
        self.overload.iter_mut().for_each(|overload| overload.offered += 1);
    }

    /// One of those has met a limit that is not the shard's, or cannot be paid, so it shows no overload.
    pub fn withdraw_offer(&mut self) {
        self.gained += 1;
        self.overload.iter_mut().for_each(|overload| overload.offered = overload.offered.saturating_sub(1));
    }

    /// What followers said under the last one no longer counts: the new leader may have been one of them.
    pub fn record_new_leader(&mut self) {
        (self.overload, self.said_busy_at, self.backed_at) = Default::default();
        self.resumes_until = self.proven_at.map_or(Moment(0), |at| at + OVERLOAD_RESUMES_WITHIN);
    }

    /// A fare that was `started` then has its receipt, in a block of so many `records`.
    pub fn record_receipt(&mut self, payer: Address, effort: Effort, records: u64, started: Moment, now: Moment) {
        self.overload.iter_mut().for_each(|overload| overload.served += 1);
        (self.receipt_at, self.gained) = (Some(now), self.gained + 1);
        // A fare that waits unusually long, with no receipt for any other, has met a stall.
        if let Some(stall) = self.unserved_since.take().map(|since| now.since(since)).filter(|&it| it >= MAX_USUAL_WAIT)
        {
            self.catches_up_until = self.catches_up_until.max(now + (stall * 2).min(LONGEST_CATCH_UP));
        }
        if matches!(effort, Effort::SentOnce | Effort::Resent) {
            self.served = Some((now, self.served.map_or(started, |(_, youngest)| youngest.max(started))));
            self.receipts.charge(AMPLE_SERVICE, now);
            self.receipts.cap_debt(BUSY_LASTS, now);
            self.large_block_at = (records >= LARGE_BLOCK).then_some(now).or(self.large_block_at);
        }
        if effort == Effort::SentOnce {
            self.plain_until = now + PLAIN_WAIT_LASTS;
            self.payers.entry(payer).or_default().record(now);
        }
        // A hedged fare's wait may be a censor's work. But if every fare is hedged, the shard may only be far away.
        let teaches = effort == Effort::SentOnce || effort == Effort::Hedged && now >= self.plain_until;
        // A block's receipts come together, oldest first. The others would drag the mean down to the youngest's wait.
        if teaches && self.sampled_at.replace(now) != Some(now) {
            let wait = now.since(started).min(self.max_usual_wait());
            self.deviation.record(self.mean.get().abs_diff(wait));
            self.mean.record(wait);
        }
        if now >= self.sweep_due {
            self.sweep_due = now + MAX_USUAL_WAIT;
            self.payers.retain(|_, receipts| !receipts.events.is_full(now - MAX_USUAL_WAIT));
        }
    }

    /// M7: a flood goes after riders, so its receipts show neither how long they wait nor that the leader serves all it can.
    pub fn record_floods_receipt(&mut self, payer: Address, now: Moment) {
        self.payers.entry(payer).or_default().record(now);
    }

    pub fn record_busy(&mut self, seat: Seat, is_leader: bool, now: Moment) {
        let unbroken = self.overload.take().filter(|_| self.seems_overloaded(now));
        if is_leader {
            self.refusals.record(now);
            if now.since(std::mem::replace(&mut self.refused_at, now)) > OVERLOAD_RESUMES_WITHIN {
                (self.is_gaining, self.gained) = (false, 0);
            }
        } else {
            let said = &mut self.said_busy_at[seat.index()];
            *said =
                Some((said.filter(|&(_, last)| now.since(last) <= BUSY_LASTS).map_or(now, |(first, _)| first), now));
        }
        let resumes = now < self.resumes_until;
        if is_leader && (resumes || self.is_backed(now) || self.followers_say_busy(BACKING_TAKES, now)) {
            self.backed_at = Some(now);
        }
        // A leader that times its light rounds turns a crowd away at once, and then nobody for a moment.
        let is_proven = resumes || self.proven_at.is_some_and(|at| now.since(at) <= LONGEST_LULL);
        let fresh = || Overload { began: now, is_proven, ..Overload::default() };
        self.overload = unbroken.or_else(|| self.seems_overloaded(now).then(fresh));
    }

    fn followers_say_busy(&self, span: Duration, now: Moment) -> bool {
        let says_so = |&&(first, last): &&(Moment, Moment)| now.since(last) <= BUSY_LASTS && last.since(first) >= span;
        self.said_busy_at.iter().flatten().filter(says_so).count() >= WEAK_QUORUM
    }

    /// Their word lasts while the leader goes on refusing. To ask them again would count against it.
    fn is_backed(&self, now: Moment) -> bool {
        self.backed_at.is_some_and(|at| now.since(at) <= BUSY_LASTS)
    }

    /// M4, after a `Busy`: at what age a fare that is turned away is given up. On the leader's word alone it never is. It
    /// takes three followers, of whom one is honest, or receipts that show an overload for all of the caller's `patience`.
    pub fn judge_busy(&mut self, patience: Duration, now: Moment) -> Option<Duration> {
        let follows_stall = self.follows_stall(now);
        let is_shown =
            |it: &&mut Overload| it.is_proven || !self.is_gaining && it.outlasts(patience, follows_stall, now);
        if let Some(overload) = self.overload.as_mut().filter(is_shown) {
            (overload.is_proven, self.proven_at) = (true, Some(now));
            return Some(Duration::ZERO);
        }
        // A shard that catches up after a stall is at its rate too. So while receipts come, those decide.
        // What followers say just after the last one has lapsed by the time that this has.
        let has_receipts = self.receipt_at.is_some_and(|at| now.since(at) <= BUSY_LASTS * 2);
        // When a stall ends, their word may outrun the first receipt.
        let span = self.receipt_at.map_or(Duration::ZERO, |_| BUSY_LASTS);
        (self.followers_say_busy(span, now) && !has_receipts).then_some(patience)
    }

    /// Whether the shard may still be catching up.
    pub fn follows_stall(&self, now: Moment) -> bool {
        now < self.catches_up_until
    }

    /// A wait beyond this is unusual.
    pub fn usual_wait(&self) -> Duration {
        let mean = self.mean.get();
        (mean + mean.max(self.deviation.get() * 4)).min(self.max_usual_wait()).max(self.least_wait)
    }

    /// Until when a late fare seems only to be in a queue: receipts keep coming, and none has overtaken it.
    pub fn queued_until(&self, started: Moment) -> Moment {
        let served = self.served.filter(|&(_, youngest)| youngest <= started);
        served.map_or(Moment(0), |(at, _)| (at + self.usual_wait() / 2).min(started + self.max_usual_wait()))
    }

    /// Whether receipts came, and have stopped. An overloaded leader still sends them.
    pub fn has_dried_up(&self, now: Moment) -> bool {
        self.served.is_some_and(|(at, _)| now.since(at) > self.usual_wait() / 2)
    }

    /// Whether the leader turns many of our fares away, and serves others in large blocks. If followers say that the shard
    /// is at its rate, a few fares and small blocks will do.
    pub fn seems_overloaded(&self, now: Moment) -> bool {
        self.is_recent(self.refusals.last, now) && self.is_recent(self.large_block_at, now)
            || self.is_backed(now) && self.serves(now)
    }

    fn serves(&self, now: Moment) -> bool {
        self.receipt_at.is_some_and(|at| now.since(at) <= BUSY_LASTS)
    }

    /// M7: one that gets receipt after receipt is not censored. Its other fares wait for its rate.
    pub fn is_busy_payer(&self, payer: &Address, now: Moment) -> bool {
        self.payers.get(payer).is_some_and(|receipts| self.is_recent(receipts.last, now))
    }

    /// Load would explain why a fare is late or refused. Says whether that is still believed.
    pub fn excuse(&mut self, now: Moment) -> bool {
        // Each excuse puts a fare off for the usual wait.
        let span = now.since(std::mem::replace(&mut self.excused_at, now)).min(self.usual_wait());
        // A liar that fills the shard's rate and serves us so well does no more harm than another client's flood.
        if self.is_backed(now) && self.receipts.debt(now) > BUSY_LASTS / 2 {
            return true;
        }
        let limit = MAX_EXCUSED * (EXCUSED_ONE_IN - 1);
        self.excuses.charge(span * EXCUSED_ONE_IN, now);
        self.excuses.cap_debt(limit + MAX_USUAL_WAIT, now);
        self.excuses.debt(now) < limit
    }

    fn is_recent(&self, event: Option<Moment>, now: Moment) -> bool {
        event.is_some_and(|at| now.since(at) <= self.usual_wait())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In each 50 ms, 100 fares are offered, 10 are refused, and a large block brings `served` receipts.
    fn ms_until_overload_is_proven(served: usize, leader_changes_at: u64) -> Option<u64> {
        let (mut service, payer) = (Service::new(Duration::from_millis(120)), Address(protocol::PublicKey([1; 32])));
        (0..5_000).step_by(50).find(|&ms| {
            let now = Moment(1_000_000) + Duration::from_millis(ms);
            if ms == leader_changes_at {
                service.record_new_leader();
            }
            (0..100).for_each(|_| service.record_offer(now));
            (0..served).for_each(|_| service.record_receipt(payer, Effort::Resent, LARGE_BLOCK, now, now));
            (0..10).for_each(|_| service.record_busy(Seat::default(), true, now));
            service.judge_busy(Duration::from_secs(1), now).is_some()
        })
    }

    #[test]
    fn an_overload_is_proven_by_a_leader_that_serves_and_yet_falls_behind() {
        let proven = [0, 50, 75, 110].map(|served| ms_until_overload_is_proven(served, 0));
        assert_eq!(proven, [None, Some(1_000), Some(2_000), None]);
        assert_eq!(ms_until_overload_is_proven(50, 600), Some(1_600));
    }

    #[test]
    fn a_new_leader_is_not_judged_by_what_was_said_under_the_last() {
        let (mut service, now, patience) = (Service::default(), Moment(1_000_000), Duration::from_secs(1));
        (1..=3).for_each(|seat| service.record_busy(Seat::new(seat), false, now));
        assert_eq!(service.judge_busy(patience, now), Some(patience));
        service.record_new_leader();
        service.record_busy(Seat::new(1), true, now);
        assert_eq!(service.judge_busy(patience, now), None);
    }

    #[test]
    fn followers_that_say_busy_as_a_stall_ends_are_believed_only_if_no_receipt_follows() {
        let (mut service, patience) = (Service::default(), Duration::from_secs(1));
        service.record_receipt(Address(protocol::PublicKey([1; 32])), Effort::SentOnce, 1, Moment(0), Moment(0));
        let verdicts = [3_000_000, 3_500_000, 4_000_000].map(Moment).map(|now| {
            (1..=3).for_each(|seat| service.record_busy(Seat::new(seat), false, now));
            service.judge_busy(patience, now)
        });
        assert_eq!(verdicts, [None, None, Some(patience)]);
    }

    #[test]
    fn one_fare_that_is_put_off_again_and_again_uses_up_the_excuse() {
        for usual_wait in [120, 300, 500].map(Duration::from_millis) {
            let mut service = Service::new(usual_wait);
            let mut spans = (0..1_000).map(|count| usual_wait * count);
            let doubted_after = spans.find(|&span| !service.excuse(Moment(1_000_000) + span));
            assert!(doubted_after.is_some_and(|it| it.as_secs() == 9), "{usual_wait:?}: {doubted_after:?}");
        }
    }
}

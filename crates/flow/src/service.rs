//! L3, as a client sees it: whether a leader is failing it, or only has much to do. Copies for the followers add to the
//! load that makes a fare late, and they hold each against their leader. See `journal/decisions/hedging.md`.

use crate::{Ewma, TokenBucket};
use protocol::{Address, Moment};
use std::collections::HashMap;
use std::time::Duration;

/// A leader that is slow on purpose can teach a client to wait this long, and no longer.
const MAX_USUAL_WAIT: Duration = Duration::from_millis(500);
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

/// What a leader has done for one client lately.
#[derive(Default)]
pub struct Service {
    least_wait: Duration,
    /// Of the oldest fare of each block, smoothed as TCP smooths its round trips (RFC 6298).
    mean: Ewma<8>,
    deviation: Ewma<4>,
    sampled_at: Option<Moment>,
    plain_until: Moment,
    /// When the last receipt came that took no hedge, and when the youngest fare that has had one began.
    served: Option<(Moment, Moment)>,
    large_block_at: Option<Moment>,
    refusals: Streak,
    /// Each payer's receipts. Only looked up, or walked in a way that does not depend on its order.
    payers: HashMap<Address, Streak>,
    sweep_due: Moment,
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
}

#[derive(Default)]
struct Streak {
    events: TokenBucket,
    began: Moment,
    /// The last event that was part of one.
    last: Option<Moment>,
}

impl Streak {
    fn record(&mut self, now: Moment) {
        if self.events.is_full(now) {
            self.began = now;
        }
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

    /// A fare that was `started` then has its receipt, in a block of so many `records`.
    pub fn record_receipt(&mut self, payer: Address, effort: Effort, records: u64, started: Moment, now: Moment) {
        if effort != Effort::Hedged {
            self.served = Some((now, self.served.map_or(started, |(_, youngest)| youngest.max(started))));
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
            let wait = now.since(started).min(MAX_USUAL_WAIT);
            self.deviation.record(self.mean.get().abs_diff(wait));
            self.mean.record(wait);
        }
        if now >= self.sweep_due {
            self.sweep_due = now + MAX_USUAL_WAIT;
            self.payers.retain(|_, receipts| !receipts.events.is_full(now - MAX_USUAL_WAIT));
        }
    }

    pub fn record_busy(&mut self, now: Moment) {
        self.refusals.record(now);
    }

    /// A wait beyond this is unusual.
    pub fn usual_wait(&self) -> Duration {
        let mean = self.mean.get();
        (mean + mean.max(self.deviation.get() * 4)).min(MAX_USUAL_WAIT).max(crate::trial::ms('g', self.least_wait))
    }

    /// Until when a late fare seems only to be in a queue: receipts keep coming, and none has overtaken it.
    pub fn queued_until(&self, started: Moment) -> Moment {
        let served = self.served.filter(|&(_, youngest)| youngest <= started);
        served.map_or(Moment(0), |(at, _)| (at + self.usual_wait() / 2).min(started + MAX_USUAL_WAIT))
    }

    /// Whether receipts came, and have stopped. An overloaded leader still sends them.
    pub fn has_dried_up(&self, now: Moment) -> bool {
        self.served.is_some_and(|(at, _)| now.since(at) > self.usual_wait() / 2)
    }

    /// For how long the leader has turned many of our fares away, if it serves others in large blocks.
    pub fn overloaded_for(&self, now: Moment) -> Option<Duration> {
        let is_overloaded = self.is_recent(self.refusals.last, now) && self.is_recent(self.large_block_at, now);
        is_overloaded.then(|| now.since(self.refusals.began))
    }

    /// M7: one that gets receipt after receipt is not censored. Its other fares wait for its rate.
    pub fn is_busy_payer(&self, payer: &Address, now: Moment) -> bool {
        self.payers.get(payer).is_some_and(|receipts| self.is_recent(receipts.last, now))
    }

    /// Load would explain why a fare is late or refused. Says whether that is still believed.
    pub fn excuse(&mut self, now: Moment) -> bool {
        // Each excuse puts a fare off for the usual wait.
        let span = now.since(std::mem::replace(&mut self.excused_at, now)).min(self.usual_wait());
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

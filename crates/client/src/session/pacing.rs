//! How long to wait before sending more, and how much more may be sent. See `journal/decisions/hedging.md`.

use protocol::Moment;
use std::time::Duration;

/// A leader that is slow on purpose can teach a client to wait this long, and no longer.
const MAX_USUAL_WAIT: Duration = Duration::from_millis(500);
/// For this long after the receipt of a fare that was sent once, a hedged fare's wait teaches nothing.
const PLAIN_WAIT_LASTS: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// `first`, doubled for each earlier attempt.
pub(super) fn backoff(first: Duration, attempts: u32) -> Duration {
    first.saturating_mul(1 << attempts.min(16)).min(MAX_BACKOFF.max(first))
}

/// How long a shard's receipts take, smoothed as TCP smooths its round trips (RFC 6298).
#[derive(Default)]
pub(super) struct Waits {
    mean: Duration,
    deviation: Duration,
    plain_until: Moment,
    /// When the last receipt came, and when the youngest fare that has had one began.
    served: Option<(Moment, Moment)>,
}

impl Waits {
    /// Of a fare that was sent once.
    pub fn record_plain(&mut self, wait: Duration, now: Moment) {
        self.plain_until = now + PLAIN_WAIT_LASTS;
        self.record(wait);
    }

    /// It may be a censor's work. But if every fare is hedged, the shard may only be far away, and we must learn that:
    /// followers hold each hedge against their leader (L3).
    pub fn record_hedged(&mut self, wait: Duration, now: Moment) {
        if now >= self.plain_until {
            self.record(wait);
        }
    }

    fn record(&mut self, wait: Duration) {
        let wait = wait.min(MAX_USUAL_WAIT);
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(wait)) / 4;
        self.mean = (self.mean * 7 + wait) / 8;
    }

    pub fn record_receipt(&mut self, started: Moment, now: Moment) {
        self.served = Some((now, self.served.map_or(started, |(_, youngest)| youngest.max(started))));
    }

    /// Until when a late fare seems only to be in a queue: receipts keep coming, and none has overtaken it. Copies would
    /// add to the load that makes it late, and followers would hold them against their leader (L3).
    pub fn queued_until(&self, started: Moment, least: Duration) -> Moment {
        let served = self.served.filter(|&(_, youngest)| youngest <= started);
        served.map_or(Moment(0), |(at, _)| (at + self.usual(least) / 2).min(started + MAX_USUAL_WAIT))
    }

    /// Whether receipts came, and have stopped for longer than is usual. An overloaded leader still sends them.
    pub fn have_dried_up(&self, least: Duration, now: Moment) -> bool {
        self.served.is_some_and(|(at, _)| now.since(at) > self.usual(least))
    }

    /// A wait beyond this is unusual. However even the waits have been, one that is a little longer is not.
    pub fn usual(&self, least: Duration) -> Duration {
        (self.mean + (self.deviation * 4).max(self.mean / 4)).min(MAX_USUAL_WAIT).max(least)
    }
}

/// A token bucket, kept as the moment at which it will be full again.
pub(super) struct Budget {
    /// Time alone refills one token in this long.
    period: Duration,
    burst: u32,
    full_at: Moment,
    /// Earned just now. It can all be spent at once, even if the bucket could not hold it.
    earned_percent: u32,
}

impl Budget {
    pub fn new(per_second: u32, burst: u32) -> Self {
        Self { period: Duration::from_secs(1) / per_second, burst, full_at: Moment(0), earned_percent: 0 }
    }

    pub fn earn(&mut self, percent_of_a_token: u32) {
        self.earned_percent = self.earned_percent.saturating_add(percent_of_a_token);
    }

    pub fn ready_at(&self) -> Moment {
        if self.earned_percent >= 100 { Moment(0) } else { self.full_at - self.period * (self.burst - 1) }
    }

    pub fn spend(&mut self, now: Moment) {
        match self.earned_percent.checked_sub(100) {
            Some(rest) => self.earned_percent = rest,
            None => self.full_at = self.full_at.max(now) + self.period,
        }
    }

    /// Keeps as much of what was earned and not spent as the bucket holds.
    pub fn bank(&mut self) {
        self.full_at = self.full_at - self.period * std::mem::take(&mut self.earned_percent) / 100;
    }
}

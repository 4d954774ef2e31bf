//! L3: an honest client writes to followers only when the leader fails it, and their quota cannot carry a shard's load.
//! So a leader that clients keep going round is changed, whatever it does with the few fares that are forwarded.
//!
//! A follower cannot tell that from a client that writes only to followers, or from a true overload. So each such change
//! makes it bear the next leader for twice as long, up to a limit. A leader that leaves most of its fares to its
//! followers is no overloaded one, and goes sooner; but only twice in a row, since a client can make it look so.

use crate::tuning::LONG_TIMEOUT;
use crate::{Backoff, TokenBucket};
use protocol::{FAULTS, Moment};
use std::time::Duration;

/// Time is counted in these steps. One in which we do the leader's work for it counts against it.
const STEP: Duration = Duration::from_millis(100);
/// It takes this long to forgive one step.
const STEP_LAPSES: Duration = Duration::from_millis(500);
/// On a machine that is slow for all, clients go round an honest leader too, and a change would slow it further. So a step
/// is forgiven sooner, by as many times as our own delays, or two other followers', exceed the long timeout, but by at most this many.
const MAX_LENIENCE: f64 = 4.0;
/// A leader is suspected once it would take this long to forgive it all. That is after 2.5 s of steps that all count.
const BORNE: Duration = Duration::from_secs(10);
/// Or this many of the least timeouts that are set, if that is longer. Steps that all count then take three of those.
const BORNE_TIMEOUTS: u32 = 12;
const MAX_DOUBLINGS: u32 = 3;
const DOUBLING_LAPSES: Duration = Duration::from_secs(60);
/// So many fares, with no gap of [`STEP_LAPSES`], are no accident.
const MIN_RUN: usize = 8;
/// Two liars may lead in turn, so two hasty changes may be outstanding.
const HASTY_CHANGE_LAPSES: Duration = Duration::from_secs(30);

/// A time in which most of the fares that were paid had been brought to us.
struct Run {
    began: Moment,
    last: Moment,
    brought: usize,
    others: usize,
}

pub(crate) struct Detours {
    least_borne: Duration,
    counted_step: Option<u128>,
    steps: TokenBucket,
    backoff: Backoff,
    run: Option<Run>,
    hasty_changes: TokenBucket,
}

impl Detours {
    pub fn new(least_timeout: Duration) -> Self {
        let (least_borne, backoff) = (BORNE.max(least_timeout * BORNE_TIMEOUTS), Backoff::new(0, MAX_DOUBLINGS));
        let (steps, hasty_changes) = Default::default();
        Self { least_borne, counted_step: None, steps, backoff, run: None, hasty_changes }
    }

    pub fn count(&mut self, allowance: Duration, now: Moment) {
        // Steps lie on a fixed grid. If each began with a transfer, one every 95 ms would count only every second time.
        let step = now.since(Moment(0)).as_micros() / STEP.as_micros();
        if self.counted_step.replace(step) != Some(step) {
            self.backoff.relax(DOUBLING_LAPSES, now);
            let lenience = allowance.div_duration_f64(LONG_TIMEOUT).clamp(1.0, MAX_LENIENCE);
            self.steps.charge(STEP_LAPSES.div_f64(lenience), now);
            // A leader that has been suspected in vain must not be held to it for ever.
            self.steps.cap_debt(self.borne() + BORNE / 4, now);
        }
    }

    pub fn are_too_many(&self, now: Moment) -> bool {
        self.steps.debt(now) > self.borne()
    }

    /// Of the fares that have just been paid, clients had `brought` some to us.
    pub fn paid(&mut self, brought: usize, others: usize, now: Moment) {
        self.run.take_if(|run| now.since(run.last) >= STEP_LAPSES);
        let run = self.run.get_or_insert(Run { began: now, last: now, brought: 0, others: 0 });
        (run.brought, run.others) = (run.brought + brought, run.others + others);
        if brought > 0 {
            run.last = now;
        }
        self.run.take_if(|run| run.brought <= run.others);
    }

    /// Whether most fares have come through us for longer than a `timeout`.
    pub fn are_the_rule(&self, timeout: Duration, now: Moment) -> bool {
        let is_long = |run: &Run| run.brought >= MIN_RUN && run.last.since(run.began) > timeout;
        let may_hurry = self.hasty_changes.debt(now) <= HASTY_CHANGE_LAPSES * (FAULTS as u32 - 1);
        may_hurry && self.run.as_ref().is_some_and(|run| is_long(run) && now.since(run.last) < STEP_LAPSES)
    }

    pub fn begin_view(&mut self, now: Moment) {
        if self.run.take().is_some_and(|run| run.brought >= MIN_RUN && run.last > run.began) {
            self.hasty_changes.charge(HASTY_CHANGE_LAPSES, now);
            self.hasty_changes.cap_debt(HASTY_CHANGE_LAPSES * FAULTS as u32, now);
        }
        // Others may have come to the limit a little before us.
        if std::mem::take(&mut self.steps).debt(now) > self.borne() / 2 {
            self.backoff.fail(now);
        }
    }

    fn borne(&self) -> Duration {
        self.backoff.apply(self.least_borne)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a leader is suspected, within a minute, if we carry one transfer to it so often, and each for an instant.
    fn suspected_after(pause: Duration, allowance: Duration) -> Option<Duration> {
        let (mut detours, began) = (Detours::new(Duration::ZERO), Moment(1_234_567));
        let mut spans = (0..).map(|count| pause * count).take_while(|span| span.as_secs() < 60);
        spans.find(|&span| {
            detours.count(allowance, began + span);
            detours.are_too_many(began + span)
        })
    }

    /// A client's budget lets it go round a leader a little more often than once a step.
    #[test]
    fn every_step_with_a_transfer_counts_however_the_transfers_are_spaced() {
        for pause_ms in 1..=100 {
            let after = suspected_after(Duration::from_millis(pause_ms), LONG_TIMEOUT);
            assert!(after.is_some_and(|it| it <= Duration::from_millis(2_600)), "every {pause_ms} ms: {after:?}");
        }
    }

    #[test]
    fn a_fifth_of_the_steps_is_borne() {
        assert_eq!(suspected_after(STEP_LAPSES, Duration::ZERO), None);
    }

    #[test]
    fn a_follower_that_is_slow_itself_bears_a_leader_longer_but_not_for_ever() {
        let seconds = [400, 1_000].map(|ms| suspected_after(STEP, Duration::from_millis(ms)).map(|it| it.as_secs()));
        assert_eq!(seconds, [Some(6), Some(39)]);
    }
}

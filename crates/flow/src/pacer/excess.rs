//! How long some step of a round queues: by how much it exceeds its own quickest time. Distance and a steady sync are in both.

use crate::Ewma;
use crate::tuning::work_for;
use protocol::Moment;
use std::time::Duration;

/// The quickest time counts for between one and two of these, so a longer path is soon no queue.
const QUICKEST_REMEMBERED: Duration = Duration::from_millis(500);
/// Times differ by this much on an idle machine.
const JITTER: Duration = Duration::from_micros(1_700);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Excess {
    period_began: Moment,
    /// Of the last period and the present one.
    quickest: [Option<Duration>; 2],
    mean: Ewma<16>,
}

impl Excess {
    pub fn record(&mut self, took: Duration, entries: usize, now: Moment) {
        if now.since(self.period_began) >= QUICKEST_REMEMBERED {
            (self.period_began, self.quickest) = (now, [self.quickest[1], None]);
        }
        self.quickest[1] = Some(self.quickest[1].map_or(took, |it| it.min(took)));
        let excess = took.saturating_sub(self.quickest() + JITTER + work_for(entries));
        // One stall is no queue.
        self.mean.record(excess.min((self.get() + JITTER) * 2));
    }

    /// With the mean of `other`, and nothing timed yet.
    pub fn like(other: &Self) -> Self {
        Self { mean: other.mean, ..Self::default() }
    }

    pub fn get(&self) -> Duration {
        self.mean.get()
    }

    pub fn quickest(&self) -> Duration {
        self.quickest.into_iter().flatten().min().unwrap_or_default()
    }
}

use crate::tuning::DELAYS_PER_TIMEOUT;
use protocol::{Moment, WINDOW};
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(300);

/// The worst delay that is likely soon. A mean would say nothing of the tail, and one stall says nothing of the next.
/// So it is the greatest sample of the last two periods, or the greatest that has recurred in three of the last sixteen.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peak {
    began: Moment,
    /// The greatest of each period, newest first.
    periods: [Duration; 16],
    recurring: Duration,
    /// How many ballots have left since a sample came near the greatest.
    calm_ballots: usize,
}

impl Peak {
    /// It is `assumed` for the first two seconds.
    pub fn new(assumed: Duration, now: Moment) -> Self {
        let periods = std::array::from_fn(|age| if (7..10).contains(&age) { assumed } else { Duration::ZERO });
        Self { began: now, periods, recurring: assumed, calm_ballots: 0 }
    }

    pub fn record(&mut self, sample: Duration, now: Moment) {
        if now.since(self.began) >= PERIOD {
            let mut sorted = self.periods;
            sorted[15] = Duration::ZERO;
            sorted.sort_unstable_by(|a, b| b.cmp(a));
            self.periods.rotate_right(1);
            (self.began, self.periods[0], self.recurring) = (now, Duration::ZERO, sorted[2]);
        }
        self.periods[0] = self.periods[0].max(sample);
        if sample >= self.recent() / DELAYS_PER_TIMEOUT {
            self.calm_ballots = 0;
        }
    }

    pub fn count_ballot(&mut self) {
        self.calm_ballots += 1;
    }

    fn recent(&self) -> Duration {
        self.periods[0].max(self.periods[1])
    }

    /// What has come in three of the last five periods. So it takes a second to rise, and as long to fall.
    pub fn persistent(&self) -> Duration {
        let mut lately = *self.periods.first_chunk::<5>().expect("there are more");
        *lately.select_nth_unstable(2).1
    }

    /// A stall that two windows of quick ballots have followed is over, and earns a leader only its own length.
    pub fn get(&self) -> Duration {
        self.recurring.max(self.recent() / if self.calm_ballots > 2 * WINDOW { DELAYS_PER_TIMEOUT } else { 1 })
    }
}

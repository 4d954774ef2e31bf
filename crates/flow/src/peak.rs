use protocol::Moment;
use std::time::Duration;

/// The greatest sample of the present period and the one before. A mean would say nothing of the tail.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peak {
    period: Duration,
    began: Moment,
    assumed: Duration,
    earlier: Option<Duration>,
    present: Duration,
}

impl Peak {
    /// It is `assumed` for one period at most.
    pub fn new(period: Duration, assumed: Duration, now: Moment) -> Self {
        Self { period, began: now, assumed, earlier: None, present: Duration::ZERO }
    }

    pub fn drop_assumption(&mut self) {
        self.assumed = Duration::ZERO;
    }

    pub fn record(&mut self, sample: Duration, now: Moment) {
        if now.since(self.began) >= self.period {
            (self.began, self.earlier) = (now, Some(std::mem::take(&mut self.present)));
        }
        self.present = self.present.max(sample);
    }

    pub fn get(&self) -> Duration {
        self.earlier.unwrap_or(self.assumed).max(self.present)
    }
}

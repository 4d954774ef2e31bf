use protocol::Moment;
use std::time::Duration;

/// The greatest sample of the present period and the one before. A mean would say nothing of the tail.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peak {
    period: Duration,
    began: Moment,
    earlier: Duration,
    present: Duration,
}

impl Peak {
    /// It is `assumed` for one period.
    pub fn new(period: Duration, assumed: Duration, now: Moment) -> Self {
        Self { period, began: now, earlier: assumed, present: Duration::ZERO }
    }

    pub fn record(&mut self, sample: Duration, now: Moment) {
        if now.since(self.began) >= self.period {
            (self.began, self.earlier) = (now, std::mem::take(&mut self.present));
        }
        self.present = self.present.max(sample);
    }

    pub fn get(&self) -> Duration {
        self.earlier.max(self.present)
    }
}

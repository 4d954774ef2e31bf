//! How long an audit waits.

use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Two validators of governance, and then two of a shard, may each waste a whole turn. One is left for the work.
const TURNS: u32 = 5;

#[derive(Clone, Copy)]
pub struct Patience {
    /// For one shard's snapshot from one validator, and again for matching the streams.
    pub(crate) each: Duration,
    end: Option<Instant>,
}

/// So long for each validator that is asked, however many that takes.
impl From<Duration> for Patience {
    fn from(each: Duration) -> Self {
        Self { each, end: None }
    }
}

impl Patience {
    pub fn in_all(limit: Duration) -> Self {
        Self { each: limit / TURNS, end: Some(Instant::now() + limit) }
    }

    pub(crate) fn is_over(self) -> bool {
        self.end.is_some_and(|end| Instant::now() >= end)
    }

    /// None if the end came first.
    pub(crate) async fn before_the_end<T>(self, work: impl Future<Output = T>) -> Option<T> {
        match self.end {
            Some(end) => timeout_at(end, work).await.ok(),
            None => Some(work.await),
        }
    }
}

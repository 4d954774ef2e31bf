//! How a gateway stops: long polls are answered at once, and other requests when they are done or their time is up.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// For the requests that are under way.
pub(crate) const DRAIN_PATIENCE: Duration = Duration::from_secs(10);
/// After that, for sending `unknown` to those that still wait.
pub(crate) const LAST_ANSWER_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Stop(OnceLock<Instant>);

impl Stop {
    pub fn begin(&self) {
        self.0.get_or_init(Instant::now);
    }

    pub fn has_begun(&self) -> bool {
        self.0.get().is_some()
    }

    pub fn is_time_up(&self) -> bool {
        self.0.get().is_some_and(|began| began.elapsed() >= DRAIN_PATIENCE)
    }
}

//! What may go wrong thousands of times a second.

use std::fmt::Display;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// It is counted each time, and logged at most once in ten seconds.
#[derive(Default)]
pub struct Trouble {
    count: AtomicU64,
    warned_at: Mutex<Option<Instant>>,
}

impl Trouble {
    pub const fn new() -> Self {
        Self { count: AtomicU64::new(0), warned_at: Mutex::new(None) }
    }

    pub fn warn(&self, what: impl Display) {
        let count = self.count.fetch_add(1, Relaxed) + 1;
        let mut warned_at = self.warned_at.lock().expect("nothing panics under this lock");
        if warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            tracing::warn!("{what} ({count} so far)");
        }
    }

    pub fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }
}

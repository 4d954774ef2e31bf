//! How long a call may wait for the index. Calls block, so the limit is their thread's.

use crate::Error;
use std::cell::Cell;
use std::time::{Duration, Instant};

/// Of each wait, where the caller has set no limit. A connection whose other end has vanished may never say so.
const PATIENCE: Duration = Duration::from_secs(30);
/// Whoever asks with no time left still gets one try.
pub const MIN_PATIENCE: Duration = Duration::from_secs(1);

thread_local! {
    static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Whatever `work` asks of an archive fails as [`Error::Database`] if it has to wait for the index beyond that time.
pub fn within<T>(patience: Duration, work: impl FnOnce() -> T) -> T {
    within_exactly(patience.max(MIN_PATIENCE), work)
}

pub(crate) fn within_exactly<T>(patience: Duration, work: impl FnOnce() -> T) -> T {
    let outer = DEADLINE.replace(Some(Instant::now() + patience));
    let result = work();
    DEADLINE.set(outer);
    result
}

/// Within [`within`]. A question of many steps looks at it between them.
pub fn time_left() -> Duration {
    DEADLINE.get().map_or(PATIENCE, |deadline| deadline.saturating_duration_since(Instant::now()))
}

impl Error {
    pub fn no_answer() -> Self {
        Self::Database("it has not answered in time".into())
    }
}

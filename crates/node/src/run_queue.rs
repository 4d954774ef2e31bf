//! How long this thread waits for a processor. Only Linux says; elsewhere it never seems to wait.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

pub(crate) struct RunQueue {
    schedstat: Option<File>,
    last: Waits,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Waits {
    /// For so long it was ready to run without running...
    pub total: Duration,
    /// ...before so many turns.
    turns: u64,
}

impl Waits {
    pub fn mean(self) -> Duration {
        self.total.div_f64(self.turns.max(1) as f64)
    }
}

impl RunQueue {
    pub fn of_this_thread() -> Self {
        let mut queue = Self { schedstat: File::open("/proc/thread-self/schedstat").ok(), last: Waits::default() };
        queue.take();
        queue
    }

    /// Those since the last call.
    pub fn take(&mut self) -> Waits {
        let now = self.read().unwrap_or(self.last);
        let before = std::mem::replace(&mut self.last, now);
        Waits { total: now.total.saturating_sub(before.total), turns: now.turns.saturating_sub(before.turns) }
    }

    fn read(&self) -> Option<Waits> {
        let mut line = [0; 64];
        let len = self.schedstat.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut figures = str::from_utf8(&line[..len]).ok()?.split_whitespace().map(|it| it.parse().ok());
        Some(Waits { total: Duration::from_nanos(figures.nth(1)??), turns: figures.next()?? })
    }
}

//! How much of the last seconds the gateway's threads did not run, as on a crowded host. Every answer says so, and gates then
//! prefer their spares before a rider has had to wait.

use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

/// A thread that wakes later by as much again has stalled. A shorter stall costs less than the way to a spare.
const TICK: Duration = Duration::from_millis(20);
const MEMORY: Duration = Duration::from_secs(4);
const LAG_MEMORY: Duration = Duration::from_millis(500);

/// One for each thread.
pub(crate) struct Stalls(Vec<Arc<Meter>>);

#[derive(Default)]
struct Meter {
    percent: AtomicU8,
    lag_ms: AtomicU32,
}

impl Stalls {
    pub fn watch<'a>(threads: impl Iterator<Item = &'a Handle>) -> Self {
        let watch = |thread: &Handle| {
            let meter = Arc::<Meter>::default();
            thread.spawn(watch_own_thread(meter.clone()));
            meter
        };
        Self(threads.map(watch).collect())
    }

    /// Of the worst thread.
    pub fn percent(&self) -> u8 {
        self.0.iter().map(|it| it.percent.load(Relaxed)).max().unwrap_or(0)
    }

    /// How long a request may just have lain unread in its socket.
    pub fn lag(&self) -> Duration {
        Duration::from_millis(self.0.iter().map(|it| it.lag_ms.load(Relaxed)).max().unwrap_or(0).into())
    }
}

async fn watch_own_thread(meter: Arc<Meter>) {
    let (mut share, mut lag) = (0.0, Duration::ZERO);
    loop {
        let (began, had_run) = (Instant::now(), time_run());
        sleep(TICK).await;
        let took = began.elapsed();
        let kept = |memory| (-took.div_duration_f32(memory)).exp();
        // A thread that is only busy has not stalled. Its gates would leave all at once, and swamp their spares in turn.
        let has_stalled = took.saturating_sub(time_run() - had_run) >= 2 * TICK;
        share = share * kept(MEMORY) + if has_stalled { 1.0 - kept(MEMORY) } else { 0.0 };
        lag = lag.mul_f32(kept(LAG_MEMORY)).max(took.saturating_sub(TICK));
        meter.percent.store((100.0 * share) as u8, Relaxed);
        meter.lag_ms.store(lag.as_millis() as u32, Relaxed);
    }
}

fn time_run() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    #[tokio::test(start_paused = true)]
    async fn a_thread_that_is_stopped_for_a_third_of_the_time_says_so_and_forgets_it() {
        let stalls = Stalls::watch([Handle::current()].iter());
        sleep(MEMORY).await;
        assert_eq!(stalls.percent(), 0);
        for _ in 0..100 {
            advance(Duration::from_millis(100)).await;
            sleep(Duration::from_millis(200)).await;
        }
        assert!((30..40).contains(&stalls.percent()), "{}", stalls.percent());
        assert!((50..100).contains(&stalls.lag().as_millis()), "{:?}", stalls.lag());
        sleep(4 * MEMORY).await;
        assert_eq!((stalls.percent(), stalls.lag().as_millis()), (0, 0));
    }
}

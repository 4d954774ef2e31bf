//! How a server stops. First it takes back its word that it is ready, and serves on until load balancers have noticed. Then
//! it closes its port. Long polls are answered at once, and other requests when they are done or their time is up.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

/// haproxy takes up to 6 s to believe that a server is not ready.
pub const DEFAULT_STOP_DELAY: Duration = Duration::from_secs(8);
/// Whoever goes by `/ready` asks more often than this.
const BELIEVED_FOR: Duration = Duration::from_secs(60);
/// For a request that is on its way over an idle connection. Its answer tells the caller that the connection closes.
pub(super) const IDLE_GRACE: Duration = Duration::from_secs(1);
/// For the requests that are under way.
pub(super) const DRAIN_PATIENCE: Duration = Duration::from_secs(10);
/// After that, for sending `unknown` to those that still wait.
pub(super) const LAST_ANSWER_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Stop {
    said_ready: Mutex<Option<Instant>>,
    is_announced: AtomicBool,
    began: OnceLock<Instant>,
}

impl Stop {
    pub fn is_announced(&self) -> bool {
        self.is_announced.load(SeqCst)
    }

    /// False if it is too late to say so.
    pub fn say_ready(&self) -> bool {
        *self.said_ready.lock().expect("nothing panics under this lock") = Some(Instant::now());
        !self.is_announced()
    }

    /// It waits only if somebody may still believe that the server is ready.
    pub(super) async fn announce(&self, delay: Duration) {
        self.is_announced.store(true, SeqCst);
        let said_ready = *self.said_ready.lock().expect("nothing panics under this lock");
        if said_ready.is_some_and(|at| at.elapsed() < BELIEVED_FOR) {
            tracing::info!("it is not ready any more, and closes its port in {delay:?}");
            tokio::time::sleep(delay).await;
        }
    }

    pub(super) fn begin(&self) {
        self.began.get_or_init(Instant::now);
    }

    pub fn has_begun(&self) -> bool {
        self.began.get().is_some()
    }

    pub(super) fn began(&self) -> Option<Instant> {
        self.began.get().copied()
    }
}

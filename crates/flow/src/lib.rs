//! Decisions about speed. Measurements and `now` come in, and decisions go out. No safety rule depends on any of them.

mod backoff;
mod congestion;
mod detours;
mod ewma;
mod failure_detector;
mod pacer;
mod peak;
mod queue_limit;
mod retry_budget;
mod service;
mod tempo;
mod token_bucket;
pub mod tuning;

pub use backoff::Backoff;
pub use congestion::{Congestion, Restraint};
pub use ewma::Ewma;
pub use failure_detector::{Duty, FailureDetector, RoundTrip};
pub use pacer::{Pacer, Rounds, Spacing};
pub use queue_limit::QueueLimit;
pub use retry_budget::RetryBudget;
pub use service::{Effort, Service};
pub use token_bucket::TokenBucket;

/// Temporary.
pub fn tr(text: String) {
    use std::io::Write;
    static FILE: std::sync::LazyLock<Option<std::fs::File>> = std::sync::LazyLock::new(|| {
        std::fs::File::create(format!("{}/{}", std::env::var("X_TRACE").ok()?, std::process::id())).ok().inspect(|mut f| {
            let _ = writeln!(f, "{:?}", std::env::args().collect::<Vec<_>>());
        })
    });
    if let Some(mut f) = FILE.as_ref() {
        let _ = f.write_all(format!("{} {text}\n", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros()).as_bytes());
    }
}
#[macro_export]
macro_rules! knob {
    ($n:literal, $d:expr) => {{
        static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap()));
        *V
    }};
}

//! Decisions about speed. Measurements and `now` come in, and decisions go out. No safety rule depends on any of them.

mod backoff;
mod detours;
mod failure_detector;
mod peak;
mod token_bucket;
pub mod tuning;

pub use backoff::Backoff;
pub use failure_detector::{Duty, FailureDetector, RoundTrip};
pub use token_bucket::TokenBucket;

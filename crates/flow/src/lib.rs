//! Decisions about speed. Measurements and `now` come in, and decisions go out. No safety rule depends on any of them.

mod backoff;
mod detours;
mod ewma;
mod failure_detector;
mod pacer;
mod parcel_window;
mod patience;
mod peak;
mod queue_limit;
mod quorum;
mod retry_budget;
mod saturation;
mod service;
mod token_bucket;
pub mod tuning;

pub use backoff::Backoff;
pub use ewma::Ewma;
pub use failure_detector::{Duty, FailureDetector, RoundTrip};
pub use pacer::{Pacer, Pressure, Spacing};
pub use parcel_window::ParcelWindow;
pub use patience::Patience;
pub use queue_limit::QueueLimit;
pub use quorum::{PeerTimes, lateness_of_byte, lateness_to_byte};
pub use retry_budget::RetryBudget;
pub use saturation::Saturation;
pub use service::{Effort, Service};
pub use token_bucket::TokenBucket;

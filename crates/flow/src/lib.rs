//! Decisions about speed. Measurements and `now` come in, and decisions go out. No safety rule depends on any of them.

mod token_bucket;
pub mod tuning;

pub use token_bucket::TokenBucket;

//! What a process shows its operator: `/metrics`, `/health`, `/ready` and the log. `docs/monitoring.md` is the manual.
//!
//! A process that is given no address for them has no thread, socket or timer on account of the three paths.

mod build_id;
mod logging;
mod server;
mod sheet;
mod trouble;

pub use build_id::build_id;
pub use logging::{flush_log, log_to_stderr};
pub use server::{CannotListen, Monitor};
pub use sheet::{Histogram, Sheet, durations};
pub use trouble::Trouble;

/// A process, as its [`Monitor`] sees it. The calls may block for a few seconds. Each error is a sentence for an
/// operator, and goes out with the status 503.
pub trait Subject: Send + Sync + 'static {
    /// Fails only if a restart might help. A peer's trouble is never this process's ill health.
    fn health(&self) -> Result<(), String>;

    /// Whether it is doing its job now.
    fn readiness(&self) -> Result<(), String>;

    fn metrics(&self, sheet: &mut Sheet) -> Result<(), String>;
}

//! What the commands that serve until they are stopped share.

use crate::connection::runtime;
use anyhow::Result;
use monitor::{Monitor, Subject};

/// Runs `work` on this thread, with the log set up. Its argument completes on SIGTERM or Ctrl-C.
pub fn serve(work: impl AsyncFnOnce(std::pin::Pin<Box<dyn Future<Output = ()>>>) -> Result<()>) -> Result<()> {
    monitor::log_to_stderr();
    // Each validator and each caller takes a file. If the limit cannot be raised, the log will say when it is hit.
    let _ = fleet::allow_all_open_files();
    let runtime = runtime()?;
    let ended = runtime.block_on(async { work(Box::pin(fleet::stop_signal()?)).await });
    // A thread that still waits for a database or a name server must not hold up the exit.
    runtime.shutdown_background();
    monitor::flush_log();
    ended
}

#[derive(clap::Args)]
pub struct MonitorArg {
    /// Serve /metrics, /health and /ready there. They ask for no token, so keep it from the public
    #[arg(long, value_name = "HOST:PORT", display_order = 98)]
    monitor: Option<String>,
}

impl MonitorArg {
    pub fn start(&self, subject: impl Subject) -> Result<Option<Monitor>> {
        Ok(self.monitor.as_ref().map(|address| Monitor::start(address, subject)).transpose()?)
    }
}

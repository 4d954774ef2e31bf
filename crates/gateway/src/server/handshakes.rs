//! TLS handshakes. Their signatures are made by a few threads that serve no request, and the newest caller goes first:
//! in a storm, the oldest is about to give up. See `journal/decisions/storms-of-handshakes.md`.

use super::weighed::Weighed;
use futures_util::FutureExt;
use monitor::{Sheet, Trouble};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::io::Interest;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::server::TlsStream;

const PATIENCE: Duration = Duration::from_secs(10);
/// A caller that leaves sooner was not driven off by the wait.
const LONG_WAIT: Duration = Duration::from_millis(500);
const TOO_MANY: &str = "TLS handshakes come faster than it can sign, and a caller has lost its turn";

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct Handshakes {
    waiting: Mutex<BTreeMap<u64, Job>>,
    tickets: AtomicU64,
    done: AtomicU64,
    failed: AtomicU64,
    shed: Trouble,
}

/// Dropping it takes its job out of the line, which closes the socket.
struct Ticket<'a> {
    line: &'a Handshakes,
    number: u64,
    since: Instant,
    /// It was served, or has been counted as shed.
    is_settled: bool,
}

impl Handshakes {
    /// It signs on the blocking threads of the runtime that it is polled on.
    pub async fn shake(self: &Arc<Self>, socket: Weighed, config: Arc<ServerConfig>) -> Option<TlsStream<Weighed>> {
        let shaking = async {
            // A caller that says nothing, as a balancer's check does, never joins the line.
            let hello = LazyConfigAcceptor::new(Acceptor::default(), socket).await;
            let hello = hello.inspect_err(|why| self.count_failure(why)).ok()?;
            let signed = self.in_turn(hello.io.1.most_in_line(), move || {
                let readiness = hello.io.0.ready(Interest::READABLE).now_or_never();
                let has_left = readiness.is_some_and(|it| !it.is_ok_and(|it| !it.is_read_closed()));
                (!has_left).then(|| {
                    hello.io.1.show_life(None);
                    hello.into_stream(config)
                })
            });
            let stream = signed.await?.await.inspect_err(|why| self.count_failure(why)).ok()?;
            self.done.fetch_add(1, Relaxed);
            Some(stream)
        };
        timeout(PATIENCE, shaking).await.ok()?
    }

    /// If more than `most` wait, the oldest lose their turns.
    async fn in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        most: usize,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let ((result, worked), number) = (oneshot::channel(), self.tickets.fetch_add(1, Relaxed));
        let mut ticket = Ticket { line: self, number, since: Instant::now(), is_settled: false };
        self.waiting().insert(number, Box::new(move || drop(result.send(work()))));
        while let Some(_oldest) = Some(self.waiting()).filter(|it| it.len() > most).and_then(|mut it| it.pop_first()) {
            self.shed.warn(TOO_MANY);
        }
        let line = self.clone();
        tokio::task::spawn_blocking(move || {
            let newest = line.waiting().pop_last();
            newest.into_iter().for_each(|(_, job)| job());
        });
        let worked = worked.await;
        ticket.is_settled = !matches!(worked, Ok(None));
        worked.ok()?
    }

    fn count_failure(&self, why: &std::io::Error) {
        if why.kind() == std::io::ErrorKind::InvalidData {
            self.failed.fetch_add(1, Relaxed);
            tracing::debug!("a TLS handshake has failed: {why}");
        }
    }

    fn waiting(&self) -> MutexGuard<'_, BTreeMap<u64, Job>> {
        self.waiting.lock().expect("nothing panics under this lock")
    }

    pub fn metrics(&self, sheet: &mut Sheet) {
        let waiting = self.waiting().len() as f64;
        sheet.gauge("ridgeline_gateway_handshakes_waiting", "TLS handshakes that wait for their turn", waiting);
        let outcomes =
            [("done", self.done.load(Relaxed)), ("failed", self.failed.load(Relaxed)), ("shed", self.shed.count())];
        sheet.counters("ridgeline_gateway_handshakes_total", "TLS handshakes", "outcome", outcomes);
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let job = self.line.waiting().remove(&self.number);
        if !self.is_settled && (job.is_some() || self.since.elapsed() >= LONG_WAIT) {
            self.line.shed.warn(TOO_MANY);
        }
    }
}

#[cfg(test)]
#[path = "handshakes_tests.rs"]
mod tests;

//! One connection, once it is open: HTTP/1.1, its idle timeout, and its end when the server stops.
//!
//! Hyper has a connection only while a request is under way. Its buffers take 16 KB, and a gate is idle nearly always.
//! `journal/decisions/one-http-server.md` has the costs.

use super::Server;
use super::places::Place;
use super::progress::{Progress, Stage, Watched};
use super::stop::{DRAIN_PATIENCE, IDLE_GRACE};
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::{HeaderName, HeaderValue, header::CONNECTION};
use axum::response::Response;
use futures_util::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use std::convert::Infallible;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep};

/// A read token that has seen every stream of 49 shards takes 77 KB.
const MAX_HEAD_BYTES: usize = 96 << 10;
/// More than a gate's request, which therefore takes one system call.
const FIRST_READ_BYTES: usize = 4096;
const KEEP_ALIVE: HeaderName = HeaderName::from_static("keep-alive");

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Stream for T {}

/// What answers a server's requests.
pub(crate) trait Service: Send + Sync + 'static {
    fn answer(&self, request: Request, place: &Place) -> impl Future<Output = Response> + Send;
}

pub(super) struct Connection {
    pub server: Arc<Server>,
    pub place: Arc<Place>,
    /// It changes when the port closes. The server waits until all of these are dropped.
    pub stopping: watch::Receiver<()>,
}

impl Connection {
    /// One that fails is its client's business.
    pub async fn serve(&self, stream: &mut dyn Stream, service: &impl Service) {
        let (progress, mut stopping) = (Arc::<Progress>::default(), self.stopping.clone());
        let mut conversing = pin!(self.converse(stream, service, &progress));
        // It only wakes the task. Polling it takes a lock that all threads share, so that is done once.
        let mut alarm = pin!(unconstrained(stopping.changed()));
        poll_fn(|context| Poll::Ready(alarm.poll_unpin(context).is_ready())).await;
        let (mut timer, mut answers, mut is_closing) = (pin!(sleep(self.server.idle_timeout)), 0, false);
        poll_fn(|context| {
            if conversing.poll_unpin(context).is_ready() {
                return Poll::Ready(());
            }
            if !is_closing && self.server.stop.has_begun() {
                is_closing = true;
                timer.as_mut().reset(Instant::now() + IDLE_GRACE);
            } else if !is_closing && std::mem::replace(&mut answers, progress.answers()) != answers {
                timer.as_mut().reset(Instant::now() + self.server.idle_timeout);
            }
            loop {
                ready!(timer.poll_unpin(context));
                if matches!(progress.stage(), Stage::Awaiting | Stage::Sent) {
                    return Poll::Ready(());
                }
                // A request that still waits when this wakes it finds that its time is up.
                let rest = if is_closing { DRAIN_PATIENCE - IDLE_GRACE } else { self.server.idle_timeout };
                timer.as_mut().reset(Instant::now() + rest);
            }
        })
        .await;
    }

    async fn converse(&self, stream: &mut dyn Stream, service: &impl Service, progress: &Arc<Progress>) -> Option<()> {
        loop {
            let mut unread = first_bytes(stream).await?;
            while !unread.is_empty() {
                // Boxed, or every idle connection would have room for it.
                unread = Box::pin(self.lend(stream, unread, service, progress)).await?;
            }
        }
    }

    /// Hyper serves the connection until it is at rest. Returns what hyper has read of the next request, or none if the
    /// connection is over.
    async fn lend(
        &self,
        stream: &mut dyn Stream,
        unread: Bytes,
        service: &impl Service,
        progress: &Arc<Progress>,
    ) -> Option<Bytes> {
        let answer = service_fn(|request: hyper::Request<Incoming>| {
            let request = request.map(|body| progress.begin(body));
            service.answer(request, &self.place).map(|response| {
                Ok::<_, Infallible>(self.tell_of_connection(response).map(|body: Body| progress.answer(body)))
            })
        });
        let stream = TokioIo::new(Watched::new(stream, unread, progress));
        let mut http = http1::Builder::new().max_buf_size(MAX_HEAD_BYTES).serve_connection(stream, answer);
        poll_fn(|context| match http.poll_unpin(context) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending if progress.is_at_rest() => Poll::Ready(Some(())),
            Poll::Pending => Poll::Pending,
        })
        .await?;
        let http1::Parts { io, read_buf, .. } = http.into_parts();
        Some([read_buf, io.into_inner().unread].concat().into())
    }

    fn tell_of_connection(&self, mut response: Response) -> Response {
        let headers = response.headers_mut();
        if self.server.stop.has_begun() {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        } else if !headers.contains_key(CONNECTION) {
            headers.insert(KEEP_ALIVE, self.server.keep_alive.clone());
        }
        response
    }
}

/// It holds no buffer while it waits. None if the connection is over.
fn first_bytes(stream: &mut dyn Stream) -> impl Future<Output = Option<Bytes>> {
    poll_fn(move |context| {
        let mut room = [MaybeUninit::uninit(); FIRST_READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut room);
        let read = ready!(Pin::new(&mut *stream).poll_read(context, &mut buffer));
        Poll::Ready(read.ok().map(|()| Bytes::copy_from_slice(buffer.filled())).filter(|bytes| !bytes.is_empty()))
    })
}

#[cfg(test)]
#[path = "connection_tests.rs"]
mod tests;

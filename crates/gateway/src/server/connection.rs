//! One connection, once it is open: HTTP/1.1, its idle timeout, and its end when the server stops.

use super::Server;
use super::places::Place;
use super::stop::{DRAIN_PATIENCE, IDLE_GRACE};
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderValue, header::CONNECTION};
use axum::response::Response;
use futures_util::TryFutureExt;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use std::convert::Infallible;
use std::sync::Arc;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// A read token that has seen every stream of 49 shards takes 77 KB.
const MAX_HEAD_BYTES: usize = 96 << 10;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Stream for T {}

/// What a server does with its connections. One that fails is its client's business.
pub(crate) trait Service: Clone + Send + Sync + 'static {
    fn converse(self, stream: impl Stream, connection: Connection) -> impl Future<Output = ()> + Send;
}

pub(crate) struct Connection {
    pub server: Arc<Server>,
    pub place: Arc<Place>,
    /// It changes when the port closes. The server waits until all of these are dropped.
    pub stopping: watch::Receiver<()>,
}

impl Connection {
    pub async fn serve<F>(&self, stream: impl Stream, answer: impl Fn(Request) -> F)
    where
        F: Future<Output = Result<Response, Infallible>>,
    {
        let tell_of_connection = |mut response: Response| {
            let headers = response.headers_mut();
            if self.server.stop.has_begun() {
                headers.insert(CONNECTION, HeaderValue::from_static("close"));
            } else if !headers.contains_key(CONNECTION) {
                headers.insert("keep-alive", self.server.keep_alive.clone());
            }
            response
        };
        let service = service_fn(|request: hyper::Request<hyper::body::Incoming>| {
            answer(request.map(Body::new)).map_ok(tell_of_connection)
        });
        let connection = hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(self.server.idle_timeout)
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        let (mut connection, mut stopping) = (std::pin::pin!(connection), self.stopping.clone());
        let closing = async {
            let _ = stopping.changed().await;
            sleep(IDLE_GRACE).await;
        };
        tokio::select! {
            biased;
            _ = &mut connection => {}
            () = closing => {
                connection.as_mut().graceful_shutdown();
                // This wakes a request that still waits, which then finds that its time is up.
                if timeout(DRAIN_PATIENCE - IDLE_GRACE, &mut connection).await.is_err() {
                    let _ = connection.await;
                }
            }
        }
    }
}

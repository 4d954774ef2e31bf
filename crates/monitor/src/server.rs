//! The three paths, on a thread of their own: they answer even when the process's real work is stuck, and whoever floods
//! them gets few answers rather than much of that work's time.

use crate::{Sheet, Subject};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};
use std::{io, net};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, oneshot};
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::{sleep, timeout};

const MAX_HEAD_BYTES: usize = 8 << 10;
/// Between two connections, each of which carries one request. With `PATIENCE`, it bounds them to 500.
const PAUSE: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
#[error("cannot serve metrics on {address}: {cause}; free that port, or give `monitor` another address")]
pub struct CannotListen {
    address: String,
    cause: io::Error,
}

/// Serves until it is dropped.
pub struct Monitor {
    address: net::SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

struct Paths {
    subject: Box<dyn Subject>,
    started: SystemTime,
    /// Each path's last answer, and when it was made. The lock is held while the next is worked out.
    latest: [Arc<Mutex<Latest>>; 3],
}

type Answer = Result<String, String>;
type Latest = Option<(Instant, Answer)>;

impl Monitor {
    pub fn start(address: &str, subject: impl Subject) -> Result<Self, CannotListen> {
        let paths =
            Arc::new(Paths { subject: Box::new(subject), started: SystemTime::now(), latest: Default::default() });
        Self::listen(address, paths).map_err(|cause| CannotListen { address: address.into(), cause })
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    fn listen(address: &str, paths: Arc<Paths>) -> io::Result<Self> {
        let listener = net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let (address, (stop, stopped)) = (listener.local_addr()?, oneshot::channel());
        let thread = thread::Builder::new().name("monitor".into()).spawn(move || {
            if let Err(error) = serve(listener, paths, stopped) {
                tracing::warn!("cannot serve metrics on {address}: {error}");
            }
        })?;
        Ok(Self { address, running: Some((stop, thread)) })
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

fn serve(listener: net::TcpListener, paths: Arc<Paths>, stopped: oneshot::Receiver<()>) -> io::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().thread_name("monitor").build()?;
    let served = runtime.block_on(async {
        let listener = TcpListener::from_std(listener)?;
        tokio::select! { () = accept(listener, paths) => Ok(()), _ = stopped => Ok(()) }
    });
    runtime.shutdown_background();
    served
}

async fn accept(listener: TcpListener, paths: Arc<Paths>) {
    loop {
        if let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(timeout(PATIENCE, converse(stream, paths.clone())));
        }
        sleep(PAUSE).await;
    }
}

async fn converse(stream: TcpStream, paths: Arc<Paths>) {
    let service = service_fn(|request: Request<_>| paths.clone().answer(request.uri().path().to_owned()));
    let mut http = http1::Builder::new();
    let _ = http.keep_alive(false).max_buf_size(MAX_HEAD_BYTES).serve_connection(TokioIo::new(stream), service).await;
}

impl Paths {
    /// All who ask for a path at once share one answer. So a slow path has no queue, and never holds up another.
    async fn answer(self: Arc<Self>, path: String) -> Result<Response<String>, JoinError> {
        let (slot, work): (usize, fn(&Self) -> Answer) = match &*path {
            "/health" => (0, |paths| paths.subject.health().map(|()| "healthy\n".into())),
            "/ready" => (1, |paths| paths.subject.readiness().map(|()| "ready\n".into())),
            "/metrics" => (2, |paths| {
                let mut sheet = Sheet::of_process(paths.started);
                paths.subject.metrics(&mut sheet).map(|()| sheet.render())
            }),
            _ => return Ok(plain(StatusCode::NOT_FOUND, "there are /metrics, /health and /ready\n".into())),
        };
        let asked = Instant::now();
        let mut latest = self.latest[slot].clone().lock_owned().await;
        let answer = match &*latest {
            Some((made, answer)) if *made > asked => answer.clone(),
            _ => {
                spawn_blocking(move || {
                    let answer = work(&self);
                    latest.insert((Instant::now(), answer)).1.clone()
                })
                .await?
            }
        };
        Ok(match answer {
            Ok(text) => plain(StatusCode::OK, text),
            Err(why) => plain(StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
        })
    }
}

fn plain(status: StatusCode, text: String) -> Response<String> {
    let response = Response::builder().status(status).header(header::CONTENT_TYPE, prometheus::TEXT_FORMAT);
    response.body(text).expect("the header is fixed")
}

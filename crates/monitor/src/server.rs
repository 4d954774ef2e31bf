//! The three paths, on a thread of their own: they answer even when the process's real work is stuck, and whoever floods
//! them gets few answers rather than much of that work's time.

use crate::{Sheet, Subject};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};
use std::{io, net};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

const MAX_CONNECTIONS: usize = 64;
const MAX_ANSWERING: usize = 4;
const MAX_HEAD_BYTES: usize = 8 << 10;
/// Between two connections, each of which carries one request.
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
}

impl Monitor {
    pub fn start(address: &str, subject: impl Subject) -> Result<Self, CannotListen> {
        let paths = Arc::new(Paths { subject: Box::new(subject), started: SystemTime::now() });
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
    let runtime = runtime.enable_all().thread_name("monitor").max_blocking_threads(MAX_ANSWERING).build()?;
    let served = runtime.block_on(async {
        let listener = TcpListener::from_std(listener)?;
        tokio::select! { () = accept(listener, paths) => Ok(()), _ = stopped => Ok(()) }
    });
    runtime.shutdown_background();
    served
}

async fn accept(listener: TcpListener, paths: Arc<Paths>) {
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = room.clone().acquire_owned().await {
        if let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(timeout(PATIENCE, converse(stream, paths.clone(), Arc::new(place))));
        }
        sleep(PAUSE).await;
    }
}

/// A connection's place is taken until its answer is worked out, even if the caller has left.
async fn converse(stream: TcpStream, paths: Arc<Paths>, place: Arc<impl Send + Sync + 'static>) {
    let service = service_fn(|request: Request<_>| {
        let (paths, place, path) = (paths.clone(), place.clone(), request.uri().path().to_owned());
        tokio::task::spawn_blocking(move || (paths.answer(&path), place).0)
    });
    let mut http = http1::Builder::new();
    let _ = http.keep_alive(false).max_buf_size(MAX_HEAD_BYTES).serve_connection(TokioIo::new(stream), service).await;
}

impl Paths {
    fn answer(&self, path: &str) -> Response<String> {
        let answer = match path {
            "/health" => self.subject.health().map(|()| "healthy\n".into()),
            "/ready" => self.subject.readiness().map(|()| "ready\n".into()),
            "/metrics" => {
                let mut sheet = Sheet::of_process(self.started);
                self.subject.metrics(&mut sheet).map(|()| sheet.render())
            }
            _ => return plain(StatusCode::NOT_FOUND, "there are /metrics, /health and /ready\n".into()),
        };
        match answer {
            Ok(text) => plain(StatusCode::OK, text),
            Err(why) => plain(StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
        }
    }
}

fn plain(status: StatusCode, text: String) -> Response<String> {
    let response = Response::builder().status(status).header(header::CONTENT_TYPE, prometheus::TEXT_FORMAT);
    response.body(text).expect("the header is fixed")
}

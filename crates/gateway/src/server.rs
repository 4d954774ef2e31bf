//! The socket, TLS, and the life of connections.

use crate::places::{Place, Places, Weighed};
use crate::problem::Problem;
use crate::routes::Routes;
use crate::stop::{DRAIN_PATIENCE, LAST_ANSWER_PATIENCE};
use crate::{Gateway, Origin, express};
use axum::body::Body;
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::response::{IntoResponse, Response};
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::process::{Resource, getrlimit};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::rustls::{ServerConfig, crypto};

const MAX_CONNECTIONS: usize = 1 << 15;
/// Of the process's open files, at most half: for validators, the archive, the tokens and the monitor.
const FILES_KEPT_BACK: usize = 2048;
/// Connections that have lost their places, and have not closed yet.
const MAX_LEAVING: usize = 32;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
/// For the head of a request, and so also for an idle connection: a gate should not shake hands for every rider.
pub(crate) const HEAD_PATIENCE: Duration = Duration::from_secs(120);
/// A read token that has seen every stream of 49 shards takes 77 KB.
const MAX_HEAD_BYTES: usize = 96 << 10;
const TOKENS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Tls(TlsAcceptor);

#[derive(Debug, thiserror::Error)]
#[error("cannot use {} for TLS: {why}", path.display())]
pub struct BadTls {
    path: PathBuf,
    why: String,
}

impl Tls {
    /// Both are PEM files. The first holds the server's certificate, and then any that vouch for it.
    pub fn load(certificates: &Path, key: &Path) -> Result<Self, BadTls> {
        let bad = |path: &Path, why: &dyn ToString| BadTls { path: path.into(), why: why.to_string() };
        let read = |path| input::read_text(path).map_err(|why| bad(path, &why));
        let chain: Result<_, _> = CertificateDer::pem_slice_iter(read(certificates)?.as_bytes()).collect();
        let chain = chain.map_err(|why| bad(certificates, &why))?;
        let key = PrivateKeyDer::from_pem_slice(read(key)?.as_bytes()).map_err(|why| bad(key, &why))?;
        let mut config = ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|why| bad(certificates, &why))?;
        config.alpn_protocols = vec![b"http/1.1".into()];
        Ok(Self(Arc::new(config).into()))
    }
}

pub struct Listener {
    socket: std::net::TcpListener,
    tls: Option<Tls>,
    /// The web origin whose pages may call the API, or `*`.
    origin: Option<HeaderValue>,
}

impl Listener {
    /// With `shared`, other gateways of this user may listen on the same port, and the kernel deals out connections.
    pub fn bind(address: SocketAddr, shared: bool, tls: Option<Tls>, origin: Option<Origin>) -> io::Result<Self> {
        let origin = origin.map(|Origin(origin)| origin);
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_reuseport(shared)?;
        socket.bind(address)?;
        Ok(Self { socket: socket.listen(4096)?.into_std()?, tls, origin })
    }

    pub fn url(&self) -> io::Result<String> {
        Ok(format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.socket.local_addr()?))
    }

    /// Once `until` completes it takes no more requests, and returns when those under way are answered.
    pub async fn serve(self, gateway: Gateway, until: impl Future<Output = ()>) -> io::Result<()> {
        let gateway = Arc::new(gateway);
        let (stop, stopping) = watch::channel(());
        let first = &gateway.threads.http[0];
        first.spawn(watch_tokens(gateway.clone()));
        let mut accepting = first.spawn(self.accept(gateway.clone(), stopping));
        let ended = tokio::select! {
            () = until => {
                accepting.abort();
                Ok(())
            }
            failed = &mut accepting => failed?,
        };
        gateway.stop.begin();
        let _ = stop.send(());
        let _ = timeout(DRAIN_PATIENCE + LAST_ANSWER_PATIENCE, stop.closed()).await;
        gateway.threads.stop();
        ended
    }

    async fn accept(self, gateway: Arc<Gateway>, stopping: watch::Receiver<()>) -> io::Result<()> {
        let (socket, routes) =
            (TcpListener::from_std(self.socket)?, Arc::new(Routes::new(gateway.clone(), self.origin)));
        // Each connection holds a clone of its thread's, which counts them.
        let threads = Vec::from_iter(gateway.threads.http.iter().cloned().map(Arc::new));
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let most = MAX_CONNECTIONS.min(files - FILES_KEPT_BACK.min(files / 2));
        let (places, room) = (Places::new(most), Arc::new(Semaphore::new(most + MAX_LEAVING)));
        while let Ok(file) = room.clone().acquire_owned().await {
            match socket.accept().await.and_then(|(stream, _)| stream.into_std()) {
                Ok(stream) => {
                    let _ = stream.set_nodelay(true);
                    let thread = threads.iter().min_by_key(|it| Arc::strong_count(it)).expect("there is a thread");
                    let (place, held) = (places.take(), (file, thread.clone()));
                    let desk = Desk { gateway: gateway.clone(), routes: routes.clone(), place: place.clone() };
                    let served = greet(stream, self.tls.clone(), desk, stopping.clone());
                    thread.spawn(async move {
                        tokio::select! {
                            biased;
                            () = place.lost() => {}
                            () = served => {}
                        }
                        drop(held);
                    });
                }
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
        Ok(())
    }
}

/// A read that has waited, such as a long poll, may show what happened after its caller's access ended.
const JUDGE_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// What serves one connection.
pub(crate) struct Desk {
    pub gateway: Arc<Gateway>,
    pub routes: Arc<Routes>,
    pub place: Arc<Place>,
}

impl Desk {
    /// Any request but a plain fare. A route that needs no caller overlooks a refusal.
    pub async fn answer(&self, mut request: Request) -> Result<Response, Infallible> {
        let (began, is_read) = (Instant::now(), request.method().is_safe());
        let (uri, headers) = (request.uri().clone(), request.headers().clone());
        let identify = async || match (self.gateway.access.identify(&headers).await, &self.gateway.access.riders) {
            (Ok(caller), Some(riders)) if is_read => {
                Box::pin(riders.let_read(caller, &self.gateway.reader, &uri, &headers)).await
            }
            (caller, _) => caller,
        };
        let caller = identify().await;
        self.place.begin_request(caller.as_ref().ok().and_then(|it| it.holder.clone()));
        request.extensions_mut().insert(caller.clone());
        let response = self.routes.answer(request).await?;
        let is_late = is_read && response.status().is_success() && began.elapsed() > JUDGE_AGAIN_AFTER;
        let Some(then) = caller.ok().filter(|_| is_late) else { return Ok(response) };
        let now = identify().await.map_err(Problem::from);
        let allowed = now.and_then(|now| then.grant.scopes.iter().try_for_each(|&scope| now.require(scope)));
        Ok(allowed.map_or_else(|problem| self.routes.finish(problem.into_response(), false), |()| response))
    }
}

async fn greet(stream: std::net::TcpStream, tls: Option<Tls>, desk: Desk, stopping: watch::Receiver<()>) {
    let Ok(stream) = TcpStream::from_std(stream).map(|stream| Weighed(stream, desk.place.clone())) else { return };
    let Some(Tls(acceptor)) = tls else { return converse(stream, desk, stopping).await };
    if let Ok(Ok(stream)) = timeout(HANDSHAKE_PATIENCE, acceptor.accept(stream)).await {
        converse(stream, desk, stopping).await;
    }
}

/// A connection that fails is its client's business.
async fn converse(mut stream: impl AsyncRead + AsyncWrite + Unpin, desk: Desk, stopping: watch::Receiver<()>) {
    if let Some(unread) = express::serve(&mut stream, &desk, stopping.clone()).await {
        let (reader, writer) = tokio::io::split(stream);
        let stream = tokio::io::join(io::Cursor::new(unread).chain(reader), writer);
        Box::pin(converse_by_hyper(stream, desk, stopping)).await;
    }
}

async fn converse_by_hyper(stream: impl AsyncRead + AsyncWrite + Unpin, desk: Desk, mut stopping: watch::Receiver<()>) {
    let service = service_fn(|request: hyper::Request<hyper::body::Incoming>| desk.answer(request.map(Body::new)));
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_PATIENCE)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    let mut connection = std::pin::pin!(connection);
    tokio::select! {
        biased;
        _ = &mut connection => {}
        _ = stopping.changed() => {
            connection.as_mut().graceful_shutdown();
            // This wakes a request that still waits, which then finds that its time is up.
            if timeout(DRAIN_PATIENCE, &mut connection).await.is_err() {
                let _ = connection.await;
            }
        }
    }
}

/// So that a token or an issuer can be added or removed without a restart.
async fn watch_tokens(gateway: Arc<Gateway>) {
    // Its time alone will not do: tools that install files may give them all the same.
    let stamp = |file: fs::Metadata| (file.ino(), file.len(), file.modified().ok(), file.ctime(), file.ctime_nsec());
    let mut seen = None;
    loop {
        sleep(TOKENS_INTERVAL).await;
        let gateway = gateway.clone();
        let look = move || {
            let changed = Some(gateway.access.files().map(|file| fs::metadata(file?).map(stamp).ok()));
            if let Some(Err(error)) = (changed != seen).then(|| gateway.access.reload()) {
                tracing::warn!(
                    "{error}. The earlier tokens still hold, as do the issuers, and the gateway is not ready"
                );
                // What mends it, such as a free descriptor, need not change the file.
                return None;
            }
            changed
        };
        seen = tokio::task::spawn_blocking(look).await.unwrap_or(seen);
    }
}

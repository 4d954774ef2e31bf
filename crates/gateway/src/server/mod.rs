//! An HTTP server for the public: the socket, TLS, and the life of connections. It knows nothing of the gateway's routes.
//!
//! One thread, the door, accepts connections and sees them through their handshakes. Only then do they reach the threads
//! that serve requests.

mod connection;
mod handshakes;
mod http1;
mod places;
mod stop;
mod tls;
mod weighed;

pub(crate) use connection::Service;
pub(crate) use http1::{BadBody, Request};
pub(crate) use places::Place;
pub use stop::DEFAULT_STOP_DELAY;
pub(crate) use stop::Stop;
pub use tls::{BadTls, Tls};

use crate::Origin;
use axum::http::HeaderValue;
use connection::{Connection, Stream};
use handshakes::Handshakes;
use monitor::{Sheet, Trouble};
use places::Places;
use rustix::process::{Resource, getrlimit};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter, net};
use stop::{DRAIN_PATIENCE, LAST_ANSWER_PATIENCE};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};
use weighed::Weighed;

/// 65,536 that have shown a token, and the strangers' ninth.
const MAX_CONNECTIONS: usize = 9 << 13;
/// Of the process's open files, at most half: for validators, the archive, the tokens and the monitor.
const FILES_KEPT_BACK: usize = 2048;
/// Connections that have lost their places, and have not closed yet.
const MAX_LEAVING: usize = 32;
const BACKLOG: u32 = 4096;
/// A gate should not shake hands for every rider.
pub const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Listener {
    socket: net::TcpListener,
    server: Server,
    /// The web origin whose pages may call the API, or `*`.
    pub(crate) origin: Option<HeaderValue>,
    stop_delay: Duration,
}

/// What all connections share. Clones are the same one.
#[derive(Clone)]
pub(crate) struct Server {
    tls: Option<Tls>,
    places: Arc<Places>,
    handshakes: Arc<Handshakes>,
    pub stop: Arc<Stop>,
    /// Also for the head of a request.
    pub idle_timeout: Duration,
    /// The lines of an answer after which the connection stays, for HTTP/1.1 and for 1.0.
    keep_alive: [String; 2],
}

fn most_connections() -> usize {
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    MAX_CONNECTIONS.min(files - FILES_KEPT_BACK.min(files / 2))
}

/// Without `Keep-Alive`, Node.js drops a connection after 4 idle seconds. It says no more than the default, since routers on
/// the way forget a connection that is idle for long, and tell neither end.
fn keep_alive(idle_timeout: Duration) -> [String; 2] {
    let seconds = idle_timeout.min(DEFAULT_IDLE_TIMEOUT).as_secs();
    ["", "connection: keep-alive\r\n"].map(|first| format!("{first}keep-alive: timeout={seconds}\r\n"))
}

impl Listener {
    /// With `shared`, other gateways of this user may listen on the same port, and the kernel deals out connections.
    pub fn bind(address: SocketAddr, shared: bool, tls: Option<Tls>, origin: Option<Origin>) -> io::Result<Self> {
        let origin = origin.map(|Origin(origin)| origin);
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_reuseport(shared)?;
        socket.bind(address)?;
        let server = Server {
            tls,
            places: Places::new(most_connections()),
            handshakes: Arc::default(),
            stop: Arc::default(),
            idle_timeout: DEFAULT_IDLE_TIMEOUT,
            keep_alive: keep_alive(DEFAULT_IDLE_TIMEOUT),
        };
        Ok(Self { socket: socket.listen(BACKLOG)?.into_std()?, server, origin, stop_delay: DEFAULT_STOP_DELAY })
    }

    pub fn with_idle_timeout(self, idle_timeout: Duration) -> Self {
        Self { server: Server { idle_timeout, keep_alive: keep_alive(idle_timeout), ..self.server }, ..self }
    }

    /// How long it serves on after it has stopped being ready.
    pub fn with_stop_delay(self, stop_delay: Duration) -> Self {
        Self { stop_delay, ..self }
    }

    pub fn url(&self) -> io::Result<String> {
        Ok(format!("{}://{}", if self.server.tls.is_some() { "https" } else { "http" }, self.socket.local_addr()?))
    }

    pub(crate) fn server(&self) -> &Server {
        &self.server
    }

    /// Once `until` completes it takes no more requests, and returns when those under way are answered.
    pub(crate) async fn run(
        self,
        service: impl Service,
        door: &Handle,
        threads: &[Handle],
        until: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let (server, (close, stopping)) = (Arc::new(self.server), watch::channel(()));
        server.tls.clone().map(|tls| door.spawn(tls.follow_renewals()));
        let threads = threads.iter().cloned().map(Arc::new).collect();
        let accepting =
            door.spawn(Door { server: server.clone(), service: service.into(), threads, stopping }.accept(self.socket));
        let asked = async {
            until.await;
            server.stop.announce(self.stop_delay).await;
        };
        let ended = tokio::select! {
            () = asked => Ok(()),
            failed = accepting => failed?,
        };
        server.stop.begin();
        let _ = close.send(());
        let _ = timeout(DRAIN_PATIENCE + LAST_ANSWER_PATIENCE, close.closed()).await;
        ended
    }
}

impl Server {
    /// Fails if callers cannot use it, or are to move to another.
    pub fn check(&self) -> Result<(), String> {
        if self.stop.is_announced() {
            return Err("it is stopping".into());
        }
        self.tls.iter().try_for_each(Tls::check)
    }

    pub fn metrics(&self, sheet: &mut Sheet) {
        self.places.metrics(sheet);
        if let Some(tls) = &self.tls {
            tls.metrics(sheet);
            self.handshakes.metrics(sheet);
        }
    }
}

struct Door<S> {
    server: Arc<Server>,
    service: Arc<S>,
    /// Each connection holds a clone of its thread's, which counts them.
    threads: Vec<Arc<Handle>>,
    stopping: watch::Receiver<()>,
}

impl<S: Service> Door<S> {
    async fn accept(self, socket: net::TcpListener) -> io::Result<()> {
        let (socket, mut stopping) = (TcpListener::from_std(socket)?, self.stopping.clone());
        let (files, failures) = (Arc::new(Semaphore::new(most_connections() + MAX_LEAVING)), Trouble::new());
        loop {
            let next = async {
                let file = files.clone().acquire_owned().await.ok();
                self.admit(socket.accept().await?.0.into_std()?, file)
            };
            tokio::select! {
                biased;
                _ = stopping.changed() => break,
                admitted = next => if let Err(why) = admitted {
                    failures.warn(format_args!("cannot accept a connection: {why}"));
                    sleep(Duration::from_millis(100)).await;
                },
            }
        }
        // The kernel has accepted these already, and would reset them with their requests.
        let socket = socket.into_std()?;
        for (stream, _) in iter::from_fn(|| socket.accept().ok()).take(BACKLOG as usize) {
            let _ = stream.set_nonblocking(true).and_then(|()| self.admit(stream, None));
        }
        Ok(())
    }

    fn admit(&self, stream: net::TcpStream, file: Option<OwnedSemaphorePermit>) -> io::Result<()> {
        let _ = stream.set_nodelay(true);
        let thread = self.threads.iter().min_by_key(|it| Arc::strong_count(it)).expect("there is a thread").clone();
        let stream = {
            let _watched_by_it = thread.enter();
            Weighed(TcpStream::from_std(stream)?, self.server.places.take())
        };
        let (server, place, service) = (self.server.clone(), stream.1.clone(), self.service.clone());
        let connection = Connection { server: server.clone(), place: place.clone(), stopping: self.stopping.clone() };
        let hand_over = move |mut stream: Box<dyn Stream>| {
            thread.clone().spawn(async move {
                connection.serve(&mut *stream, &*service).await;
                drop((stream, file, thread));
            });
        };
        match server.tls.as_ref().map(Tls::config) {
            None => hand_over(Box::new(stream)),
            Some(config) => drop(tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = place.lost() => {}
                    secured = server.handshakes.shake(stream, config) => if let Some(stream) = secured {
                        hand_over(Box::new(stream));
                    },
                }
            })),
        }
        Ok(())
    }
}

//! Answers readers, each on a thread of its own.

use super::stream::Stream;
use super::{FAILED, Failure, Hello, LAST, MORE, Readers};
use crate::index::{Index, Pairs};
use crate::{Error, lock, within};
use net::Tls;
use protocol::{NetworkId, PublicKey, SecretKey, codec};
use socket2::Socket;
use std::collections::HashMap;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

const MAX_LINKS: usize = 1024;
/// Of those that have not shown a listed key. The oldest makes way, so strangers cannot keep a reader out.
const MAX_STRANGERS: usize = 128;
const HELLO_PATIENCE: Duration = Duration::from_secs(5);
const IDLE_PATIENCE: Duration = Duration::from_secs(600);
const FRAME_BYTES: usize = 256 << 10;

/// Where readers on other machines are answered, and which.
#[derive(Clone)]
pub struct Listening {
    pub address: SocketAddr,
    /// The archive's.
    pub key: SecretKey,
    pub readers: Readers,
}

#[derive(PartialEq, Eq)]
enum Peer {
    Listener,
    Stranger,
    Reader,
}

#[derive(Default)]
struct Sockets {
    /// Each is in use by a thread, which takes it out last of all.
    open: HashMap<u64, (Socket, Peer)>,
    begun: u64,
    is_closed: bool,
}

type Gate = Option<Arc<(Tls, Readers)>>;

#[derive(Clone)]
pub(crate) struct Server {
    index: Arc<Index>,
    network: NetworkId,
    sockets: Arc<(Mutex<Sockets>, Condvar)>,
}

impl Server {
    pub fn new(index: Arc<Index>, network: NetworkId) -> Self {
        Self { index, network, sockets: Arc::default() }
    }

    pub fn listen_locally(&self) -> Result<(), Error> {
        let (path, folder) = (self.index.folder.socket(), self.index.folder.path.display());
        let _ = std::fs::remove_file(&path);
        let listen = || {
            let listener = UnixListener::bind(&path)?;
            // Whoever may enter the folder may ask.
            std::fs::set_permissions(&path, PermissionsExt::from_mode(0o666))?;
            self.accept_all(listener.into(), None)
        };
        listen().map_err(|why| Error::Database(format!("cannot listen in {folder}: {why}")))
    }

    pub fn listen(&self, Listening { address, key, readers }: &Listening) -> Result<(), Error> {
        let gate = Some(Arc::new((Tls::new(key), readers.clone())));
        let listening = std::net::TcpListener::bind(address).and_then(|it| self.accept_all(it.into(), gate));
        listening.map_err(|why| Error::Setup(format!("cannot listen on {address}: {why}")))
    }

    /// Ends every link, and waits until no thread uses the index.
    pub fn close(&self) {
        let mut sockets = lock(&self.sockets.0);
        sockets.is_closed = true;
        sockets.open.values().for_each(|(socket, _)| _ = socket.shutdown(Shutdown::Both));
        drop(self.sockets.1.wait_while(sockets, |sockets| !sockets.open.is_empty()));
    }

    fn accept_all(&self, listener: Socket, gate: Gate) -> io::Result<()> {
        self.start(listener, Peer::Listener, move |this, _, listener| {
            while !lock(&this.sockets.0).is_closed {
                let (gate, peer) = (gate.clone(), if gate.is_some() { Peer::Stranger } else { Peer::Reader });
                let converse = move |this: &Self, number, socket| drop(this.converse(number, socket, gate));
                if listener.accept().and_then(|(socket, _)| this.start(socket, peer, converse)).is_err() {
                    // It may lack a file descriptor just now.
                    std::thread::sleep(Duration::from_millis(10));
                }
            }
        })
    }

    fn start(
        &self,
        socket: Socket,
        peer: Peer,
        work: impl FnOnce(&Self, u64, Socket) + Send + 'static,
    ) -> io::Result<()> {
        let mut sockets = lock(&self.sockets.0);
        if sockets.is_closed || sockets.open.len() >= MAX_LINKS {
            return Ok(());
        }
        let strangers = sockets.open.iter().filter(|(_, (_, peer))| *peer == Peer::Stranger);
        if strangers.clone().count() >= MAX_STRANGERS
            && let Some((_, (oldest, _))) = strangers.min_by_key(|&(&number, _)| number)
        {
            let _ = oldest.shutdown(Shutdown::Both);
        }
        let (this, number, handle) = (self.clone(), sockets.begun, socket.try_clone()?);
        std::thread::Builder::new().name("index-reader".into()).spawn(move || {
            work(&this, number, socket);
            let sockets = this.sockets.clone();
            drop(this);
            lock(&sockets.0).open.remove(&number);
            sockets.1.notify_all();
        })?;
        sockets.begun += 1;
        sockets.open.insert(number, (handle, peer));
        Ok(())
    }

    fn converse(&self, number: u64, socket: Socket, gate: Gate) -> io::Result<()> {
        let (mut stream, key) = within(HELLO_PATIENCE, || self.greet(socket, &gate))?;
        lock(&self.sockets.0).open.entry(number).and_modify(|(_, peer)| *peer = Peer::Reader);
        loop {
            let mut request = Vec::new();
            within(IDLE_PATIENCE, || stream.receive(&mut request))?;
            // A reader that falls silent keeps this for only the usual patience, since it holds memory and files.
            let moment = self.index.moment();
            while !request.is_empty() {
                if let Some(Err(why)) = gate.as_deref().zip(key).map(|((_, readers), key)| readers.require(key)) {
                    return refuse(&mut stream, why);
                }
                let send_some = |pairs: &mut Pairs| match pairs.0.len() {
                    ..FRAME_BYTES => Ok(()),
                    _ => stream
                        .send(&[pairs.0.drain(..).as_slice(), &[MORE]])
                        .map_err(|why| Error::Database(why.to_string())),
                };
                let answer = moment.answer(&codec::decode(&request).map_err(io::Error::other)?, send_some);
                reply(&mut stream, answer)?;
                request.clear();
                stream.receive(&mut request)?;
            }
        }
    }

    /// With the reader's key, unless it is on this machine.
    fn greet(&self, socket: Socket, gate: &Gate) -> io::Result<(Stream, Option<PublicKey>)> {
        let (mut stream, key) = match gate.as_deref() {
            None => (Stream::plain(socket), None),
            Some((tls, readers)) => {
                let (mut stream, key) = Stream::secure(socket, tls.answer().map_err(io::Error::other)?)?;
                readers.require(key).or_else(|why| refuse(&mut stream, why))?;
                (stream, Some(key))
            }
        };
        // First, so that no frame of a stranger's is ever read.
        let hello = self.index.folder.require_rebuilt().map(|()| Pairs(codec::encode(&Hello::of(self.network))));
        let ended = if hello.is_ok() { Ok(()) } else { Err(io::ErrorKind::ResourceBusy.into()) };
        reply(&mut stream, hello).and(ended).map(|()| (stream, key))
    }
}

fn refuse(stream: &mut Stream, why: String) -> io::Result<()> {
    reply(stream, Err(Error::Unfit(why))).and(Err(io::ErrorKind::PermissionDenied.into()))
}

fn reply(stream: &mut Stream, answer: Result<Pairs, Error>) -> io::Result<()> {
    match answer {
        Ok(pairs) => stream.send(&[&pairs.0, &[LAST]]),
        Err(why) => stream.send(&[&codec::encode(&Failure::from(why)), &[FAILED]]),
    }
}

//! A reader's way to the index. Links are made as they are needed, and one that has failed is not used again.

use super::stream::Stream;
use super::{FAILED, Failure, Hello, LAST, read_key};
use crate::index::{self, Folder, Index, Pairs, Request, Source, View};
use crate::location::Remote;
use crate::{Error, Location, lock, time_left, within};
use net::Tls;
use protocol::{NetworkId, PublicKey, codec};
use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// How often a question is put again because its link was closed, as idle ones are, and all when an archive stops.
const MAX_RETRIES: usize = 3;
/// For one archive, before the next is tried.
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);
const START_PAUSE: Duration = Duration::from_millis(20);

type Stamp = Vec<Vec<u8>>;

pub(crate) struct Reader {
    location: Location,
    network: NetworkId,
    idle: Mutex<Vec<Stream>>,
    /// Of several archives, the one to try first.
    preferred: AtomicUsize,
    /// An index whose archive does not run, with its folder's stamp.
    stopped: Mutex<Option<(Stamp, Arc<Index>)>>,
}

enum Way {
    Link(Stream),
    /// The folder is held.
    Stopped(Arc<Index>, Folder),
}

/// The stream is gone once it has failed.
struct Link(Mutex<io::Result<Stream>>);

fn receive_answer(stream: &mut Stream) -> io::Result<Result<Pairs, Error>> {
    let mut bytes = Vec::new();
    loop {
        let start = bytes.len();
        stream.receive(&mut bytes)?;
        match bytes.pop() {
            Some(LAST) => return Ok(Ok(Pairs(bytes))),
            Some(FAILED) => {
                return Ok(Err(codec::decode::<Failure>(&bytes[start..]).map_err(io::Error::other)?.into()));
            }
            _ => {}
        }
    }
}

fn broken(why: &io::Error) -> Error {
    if why.kind() == ErrorKind::WouldBlock { Error::no_answer() } else { Error::Database(why.to_string()) }
}

impl Source for Link {
    fn ask(&self, request: &Request) -> Result<Pairs, Error> {
        let mut link = lock(&self.0);
        let stream = link.as_mut().map_err(|why| broken(why))?;
        stream.send(&[&codec::encode(request)]).and_then(|()| receive_answer(stream)).unwrap_or_else(|why| {
            let error = broken(&why);
            *link = Err(why);
            Err(error)
        })
    }
}

impl Reader {
    pub fn new(location: Location, network: NetworkId) -> Self {
        let (idle, preferred, stopped) = Default::default();
        Self { location, network, idle, preferred, stopped }
    }

    /// `question` sees one moment of the index.
    pub fn with<T>(&self, mut question: impl FnMut(&View) -> Result<T, Error>) -> Result<T, Error> {
        let mut retries = 0..MAX_RETRIES;
        loop {
            let idle = lock(&self.idle).pop();
            let link = match idle.map_or_else(|| self.connect(), |stream| Ok(Way::Link(stream)))? {
                Way::Link(stream) => Arc::new(Link(Mutex::new(Ok(stream)))),
                Way::Stopped(index, _held) => return question(&index.view()),
            };
            let answer = question(&View(link.clone()));
            match std::mem::replace(&mut *lock(&link.0), Err(ErrorKind::NotConnected.into())) {
                Ok(mut stream) => {
                    if stream.send(&[]).is_ok() {
                        lock(&self.idle).push(stream);
                    }
                    return answer;
                }
                Err(why) => {
                    // The others have probably failed too, and each might take as long to show it.
                    lock(&self.idle).clear();
                    if why.kind() == ErrorKind::WouldBlock || retries.next().is_none() {
                        self.preferred.fetch_add(1, Relaxed);
                        return Err(broken(&why));
                    }
                }
            }
        }
    }

    /// The index, if the last question found no archive running on it.
    pub fn stopped(&self) -> Option<Arc<Index>> {
        lock(&self.stopped).as_ref().map(|(_, index)| index.clone())
    }

    fn connect(&self) -> Result<Way, Error> {
        let Location::Remote(url) = &self.location else { return self.connect_locally() };
        let Remote { archives, key_file } = Remote::parse(url)?;
        let (tls, first, mut failures) = (Tls::new(&read_key(&key_file)?), self.preferred.load(Relaxed), Vec::new());
        let deadline = Instant::now() + time_left();
        for number in first..first + archives.len() {
            let (key, endpoint) = &archives[number % archives.len()];
            let patience = CONNECT_PATIENCE.min(deadline.saturating_duration_since(Instant::now()));
            let greeted = within(patience, || self.greet(dial(&tls, *key, endpoint).map_err(|why| broken(&why))?));
            match greeted {
                Ok(stream) => {
                    self.preferred.store(number, Relaxed);
                    return Ok(Way::Link(stream));
                }
                Err(Error::Database(why) | Error::Unfit(why)) => failures.push(format!("{endpoint}: {why}")),
                Err(why) => return Err(why),
            }
        }
        Err(Error::Database(failures.join("; ")))
    }

    fn connect_locally(&self) -> Result<Way, Error> {
        let (path, deadline) = (self.location.index()?, Instant::now() + time_left());
        loop {
            let folder = Folder::open(&path).map_err(|why| self.missing(&why))?;
            match UnixStream::connect(folder.socket()).map(|socket| self.greet(Stream::plain(socket.into()))) {
                // The archive may be just stopping, or soon done with its index.
                Ok(Err(Error::Database(_))) => {}
                Ok(greeted) => return greeted.map(Way::Link).inspect(|_| *lock(&self.stopped) = None),
                Err(why) if why.kind() == ErrorKind::PermissionDenied => return Err(self.missing(&why)),
                Err(_) if folder.take_for_reading() => return Ok(Way::Stopped(self.open(&folder)?, folder)),
                Err(_) => {}
            }
            if Instant::now() > deadline {
                return folder.require_rebuilt().and(Err(Error::no_answer()));
            }
            std::thread::sleep(START_PAUSE);
        }
    }

    fn open(&self, folder: &Folder) -> Result<Arc<Index>, Error> {
        let (mut stopped, stamp) = (lock(&self.stopped), folder.stamp());
        let known = stopped.take().filter(|(known, index)| *known == stamp && index.require_sound().is_ok());
        let index = known.map_or_else(|| index::open_stopped(folder, self.network), |(_, index)| Ok(index))?;
        Ok(stopped.insert((stamp, index)).1.clone())
    }

    fn missing(&self, why: &io::Error) -> Error {
        let (name, index) = (&self.location, self.location.index().unwrap_or_default());
        let has = |path: Result<std::path::PathBuf, _>| path.is_ok_and(|it| it.exists());
        Error::Database(match why.kind() {
            ErrorKind::NotFound if let Some(old) = name.old_file() => {
                let or = if has(name.record()) {
                    ". If that was done, `ridgeline archive` makes its lost index again"
                } else {
                    ""
                };
                format!("{0} is of an earlier release; `ridgeline migrate-archive {0}` converts it{or}", old.display())
            }
            ErrorKind::NotFound if has(name.record()) => {
                format!(
                    "{} does not exist; `ridgeline archive --reindex` makes it again from the record",
                    index.display()
                )
            }
            ErrorKind::NotFound => format!("{name} does not exist; `ridgeline archive` makes it"),
            _ => format!("{}: {why}", index.display()),
        })
    }

    fn greet(&self, mut stream: Stream) -> Result<Stream, Error> {
        let theirs: Hello = codec::decode(&receive_answer(&mut stream).map_err(|why| broken(&why))??.0)?;
        let ours = Hello::of(self.network);
        if theirs.network != ours.network {
            return Err(Error::Unfit(format!(
                "it is the archive of network {}, not of {}",
                theirs.network, ours.network
            )));
        }
        if theirs.format != ours.format {
            let (theirs, ours) = (theirs.format, ours.format);
            return Err(Error::Unfit(format!(
                "its index has format {theirs}, and this build reads {ours}. Use its build"
            )));
        }
        Ok(stream)
    }
}

fn dial(tls: &Tls, expected: PublicKey, endpoint: &str) -> io::Result<Stream> {
    let mut connected = Err(io::Error::other("its name has no address"));
    for address in endpoint.to_socket_addrs()? {
        connected = connected.or_else(|_| TcpStream::connect_timeout(&address, time_left().max(START_PAUSE)));
    }
    let socket = connected?;
    let tls = tls.dial(socket.peer_addr()?.ip()).map_err(io::Error::other)?;
    match Stream::secure(socket.into(), tls)? {
        (stream, key) if key == expected => Ok(stream),
        (_, key) => Err(io::Error::other(format!("it has the key {key}, and not {expected}"))),
    }
}

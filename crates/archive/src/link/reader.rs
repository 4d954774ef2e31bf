//! A reader's way to the index. Links are made as they are needed, and one that has failed is not used again.

use super::stream::Stream;
use super::{FAILED, Failure, Hello, LAST, read_key};
use crate::deadline::within_exactly;
use crate::index::{self, Folder, Index, Pairs, Request, Source, View};
use crate::location::Remote;
use crate::{Error, Location, lock, time_left};
use net::Tls;
use protocol::{NetworkId, PublicKey, codec};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// How often a question is put again because its link was closed, as idle ones are, and all when an archive stops.
const MAX_RETRIES: usize = 3;
/// For one archive, before the next is tried.
const FIRST_ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);
const START_PAUSE: Duration = Duration::from_millis(20);

type Stamp = Vec<Vec<u8>>;

pub(crate) struct Reader {
    location: Location,
    network: NetworkId,
    /// For each archive.
    idle: Vec<Mutex<Vec<Stream>>>,
    /// Of several archives, the one to try first.
    preferred: AtomicUsize,
    compared_at: Mutex<Option<Instant>>,
    /// An index whose archive does not run, with its folder's stamp.
    stopped: Mutex<Option<(Stamp, Arc<Index>)>>,
}

enum Way {
    Link(Stream),
    /// The folder is held.
    Stopped(Arc<Index>, Folder),
}

struct Link {
    /// It is gone once it has failed.
    stream: Mutex<io::Result<Stream>>,
    /// When the first answer is due, until that is asked for.
    first_by: Mutex<Option<Instant>>,
}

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
        let mut link = lock(&self.stream);
        let stream = link.as_mut().map_err(|why| broken(why))?;
        let patience = lock(&self.first_by).take().map(|at| at.saturating_duration_since(Instant::now()));
        let mut begin = || stream.send(&[&codec::encode(request)]).and_then(|()| stream.await_frame());
        let begun = match patience {
            Some(patience) => within_exactly(patience, begin),
            None => begin(),
        };
        begun.and_then(|()| receive_answer(stream)).unwrap_or_else(|why| {
            let error = broken(&why);
            *link = Err(why);
            Err(error)
        })
    }
}

impl Reader {
    pub fn new(location: Location, network: NetworkId) -> Self {
        let remote = if let Location::Remote(url) = &location { Remote::parse(url).ok() } else { None };
        let idle = (0..remote.map_or(1, |it| it.archives.len())).map(|_| Mutex::default()).collect();
        let (preferred, compared_at, stopped) = Default::default();
        Self { location, network, idle, preferred, compared_at, stopped }
    }

    /// `question` sees one moment of the index. Of several archives, each gets a share of the time to begin its answer, so
    /// one that hangs leaves time for the next. One that answers may use all the rest.
    pub fn with<T>(&self, mut question: impl FnMut(&View) -> Result<T, Error>) -> Result<T, Error> {
        let (count, first) = (self.idle.len(), self.preferred.load(Relaxed));
        if count == 1 {
            return self.ask(0, None, &mut question)?;
        }
        let (deadline, mut failures) = (Instant::now() + time_left(), Vec::new());
        let mut turns = VecDeque::from_iter((first..first + count).map(|it| it % count));
        while let Some(number) = turns.pop_front() {
            let left = deadline.saturating_duration_since(Instant::now());
            // One that was only slow gets a second turn, with all that the others have left.
            let is_first_turn = failures.len() < count;
            let share = left / (turns.len() as u32 + 1);
            let share = if is_first_turn { share.min(FIRST_ANSWER_PATIENCE) } else { share };
            let first_by = Instant::now() + share;
            match self.ask(number, Some(first_by), &mut question) {
                Err(Error::Database(why)) => failures.push(why),
                answer => return answer?,
            }
            // Another question may have turned from it already.
            _ = self.preferred.compare_exchange(number, (number + 1) % count, Relaxed, Relaxed);
            if Instant::now() >= deadline {
                break;
            }
            turns.extend((is_first_turn && Instant::now() + START_PAUSE >= first_by).then_some(number));
        }
        Err(Error::Database(failures.join("; ")))
    }

    /// Now and then, if it has several archives, it asks the one in use for its `state`. If that `is_stale`, it turns to the
    /// first other whose state `is_better`.
    pub fn compare<S>(
        &self,
        mut state: impl FnMut(&View) -> Result<S, Error>,
        is_stale: impl Fn(&S) -> bool,
        is_better: impl Fn(&S, &S) -> bool,
    ) {
        let (count, now) = (self.idle.len(), Instant::now());
        match &mut *lock(&self.compared_at) {
            at if count == 1 || at.is_some_and(|at| now < at + COMPARISON_INTERVAL) => return,
            at => *at = Some(now),
        }
        // The question itself keeps half of the time.
        let share = (time_left() / (2 * count as u32)).min(FIRST_ANSWER_PATIENCE);
        let mut state_of = |number| within_exactly(share, || self.ask(number, None, &mut state)).ok()?.ok();
        let first = self.preferred.load(Relaxed);
        let Some(ours) = state_of(first).filter(is_stale) else { return };
        let mut others = (first + 1..first + count).map(|it| it % count);
        if let Some(better) = others.find(|&it| state_of(it).is_some_and(|theirs| is_better(&theirs, &ours))) {
            self.preferred.store(better, Relaxed);
        }
    }

    /// The outer error is the link's. `first_by` limits the wait for the archive's first answer.
    fn ask<T>(
        &self,
        number: usize,
        first_by: Option<Instant>,
        question: &mut impl FnMut(&View) -> Result<T, Error>,
    ) -> Result<Result<T, Error>, Error> {
        let mut retries = 0..MAX_RETRIES;
        loop {
            let idle = lock(&self.idle[number]).pop();
            let stream = match idle.map_or_else(|| self.connect(number, first_by), |stream| Ok(Way::Link(stream)))? {
                Way::Link(stream) => stream,
                Way::Stopped(index, _held) => return Ok(question(&index.view())),
            };
            let link = Arc::new(Link { stream: Mutex::new(Ok(stream)), first_by: first_by.into() });
            let answer = question(&View(link.clone()));
            match std::mem::replace(&mut *lock(&link.stream), Err(ErrorKind::NotConnected.into())) {
                Ok(mut stream) => {
                    if stream.send(&[]).is_ok() {
                        lock(&self.idle[number]).push(stream);
                    }
                    return Ok(answer);
                }
                Err(why) => {
                    // The others have probably failed too, and each might take as long to show it.
                    lock(&self.idle[number]).clear();
                    if why.kind() == ErrorKind::WouldBlock || retries.next().is_none() {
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

    fn connect(&self, number: usize, by: Option<Instant>) -> Result<Way, Error> {
        let Location::Remote(url) = &self.location else { return self.connect_locally() };
        let Remote { archives, key_file } = Remote::parse(url)?;
        let (tls, (key, endpoint)) = (Tls::new(&read_key(&key_file)?), &archives[number]);
        let usual = time_left().min(FIRST_ANSWER_PATIENCE);
        let patience = by.map_or(usual, |at| at.saturating_duration_since(Instant::now()));
        match within_exactly(patience, || self.greet(dial(&tls, *key, endpoint).map_err(|why| broken(&why))?)) {
            Err(Error::Database(why) | Error::Unfit(why)) => Err(Error::Database(format!("{endpoint}: {why}"))),
            greeted => greeted.map(Way::Link),
        }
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

//! The gateway's threads. Each has a runtime of its own, and a connection or a session stays on the one that it began on.
//! `journal/decisions/gateway-threads.md` has the designs that lost.

use crate::fares::Fares;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};

/// Beyond this many, an operator must ask: every two more take another connection to each validator of governance.
const MAX_CORES_BY_DEFAULT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
/// In a crowd of fares, a thread looks at its sockets only once in this time. Fares that are handled
/// together share a wake-up, a batch of signatures and their packets.
const TURN: Duration = Duration::from_millis(1);
/// Its fares wait for no second thread.
const TURN_OF_ONE_THREAD: Duration = Duration::from_micros(1500);
/// After so many, a thread looks at its sockets even though tasks are left.
const POLLS_PER_TURN: u32 = 256;
/// A third of another thread's share, so that a crowded host does not starve them.
#[cfg(target_os = "linux")]
const HANDSHAKES_NICENESS: i32 = 5;

/// Those that this process may use, by its affinity and its control group's quota, up to four.
pub fn default_cores() -> NonZeroUsize {
    thread::available_parallelism().unwrap_or(NonZeroUsize::MIN).min(MAX_CORES_BY_DEFAULT)
}

pub(crate) struct Threads {
    /// It accepts connections, and its blocking threads sign their handshakes.
    pub door: Handle,
    /// They serve connections. The first also reads from the validators.
    pub http: Vec<Handle>,
    /// Each has a payer.
    pub paying: Vec<Handle>,
    stop: watch::Sender<()>,
}

impl Threads {
    pub fn start(cores: NonZeroUsize, fares: &Arc<Fares>) -> io::Result<Self> {
        let (stop, turn) = (watch::Sender::new(()), if cores.get() == 1 { TURN_OF_ONE_THREAD } else { TURN });
        let start = |name, count| -> io::Result<Vec<_>> {
            (0..count).map(|nth| start_one(format!("{name}-{nth}"), turn, fares.clone(), stop.subscribe())).collect()
        };
        let http = start("http", cores.get())?;
        // Paying is about two fifths of the work, but that varies with the shards and the blocks. So these come on top,
        // and the kernel shares the cores out.
        let paying = if cores.get() == 1 { http.clone() } else { start("pay", cores.get() / 2)? };
        let mut door = Builder::new_current_thread();
        door.max_blocking_threads(cores.get()).thread_name("tls");
        // In a storm, the gates that are connected go first. Elsewhere than on Linux, this would slow the whole process.
        #[cfg(target_os = "linux")]
        door.on_thread_start(|| _ = rustix::process::nice(HANDSHAKES_NICENESS));
        let door = spawn("door".into(), &mut door, stop.subscribe())?;
        Ok(Self { door, http, paying, stop })
    }

    /// Drops every task. Dropping this does so too, but tasks may hold it.
    pub fn stop(&self) {
        self.stop.send_replace(());
    }
}

fn start_one(name: String, turn: Duration, fares: Arc<Fares>, stop: watch::Receiver<()>) -> io::Result<Handle> {
    let next_turn = Mutex::new(Instant::now());
    let rest = move || {
        if fares.is_a_crowd() {
            let mut next_turn = next_turn.lock().expect("nothing panics under this lock");
            thread::sleep(next_turn.saturating_duration_since(Instant::now()));
            *next_turn = Instant::now() + turn;
        }
    };
    spawn(name, Builder::new_current_thread().on_thread_park(rest).event_interval(POLLS_PER_TURN), stop)
}

fn spawn(name: String, runtime: &mut Builder, mut stop: watch::Receiver<()>) -> io::Result<Handle> {
    let runtime = runtime.enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name).spawn(move || {
        let _ = runtime.block_on(stop.changed());
        // A thread that still waits for a database or a name server must not hold this one.
        runtime.shutdown_background();
    })?;
    Ok(handle)
}

/// One thread behind a bounded queue, for the signatures of callers who are not known yet. So forgeries fill at most a core.
pub(crate) struct Checker(mpsc::SyncSender<Box<dyn FnOnce() + Send>>);

impl Checker {
    pub fn start(name: &str, most_queued: usize) -> Self {
        let (queue, queued) = mpsc::sync_channel::<Box<dyn FnOnce() + Send>>(most_queued);
        let work = move || queued.into_iter().for_each(|job| job());
        thread::Builder::new().name(name.into()).spawn(work).expect("the system starts a thread");
        Self(queue)
    }

    /// None if the queue is full. The check is skipped if its caller has left.
    pub async fn run<T: Send + 'static>(&self, check: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let (caller, verdict) = oneshot::channel();
        self.0.try_send(Box::new(move || drop((!caller.is_closed()).then(|| caller.send(check()))))).ok()?;
        verdict.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fares::{CROWD, tests::offer};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;

    #[test]
    fn in_a_crowd_a_thread_takes_turns() {
        let fares = Arc::default();
        let (threads, _crowd) = (Threads::start(NonZeroUsize::MIN, &fares).unwrap(), offer(&fares, "gates", CROWD));
        let echoing = threads.http[0].spawn(async {
            let ((mut near, mut far), began) = (UnixStream::pair().unwrap(), Instant::now());
            for _ in 0..200 {
                near.write_u8(1).await.unwrap();
                // A short read, so that the next must wait for the runtime to look at its sockets.
                assert_eq!(far.read(&mut [0; 2]).await.unwrap(), 1);
            }
            began.elapsed()
        });
        assert!(threads.http[0].block_on(echoing).unwrap() > 100 * TURN);
    }
}

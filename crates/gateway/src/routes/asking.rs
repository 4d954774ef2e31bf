//! How routes take turns at the archive. Each kind of question has a queue of its own, so none waits for a slower kind.

use crate::Gateway;
use crate::problem::{Kind, Problem};
use archive::{Archive, Error, MIN_PATIENCE};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    /// What a gate needs: one transfer, or a proof.
    LookUps,
    Lists,
    /// The first piece of a statement, which is all that most have.
    Statements,
    /// The later pieces.
    Downloads,
    /// Long polls. They take turns at the lists' queue, and never hold them all.
    Feeds,
}

/// How many of each queue are served at once. They are few, so that merchants leave the processor to the fares.
const AT_ONCE: [usize; 5] = [3, 3, 2, 1, 2];
static TURNS: std::sync::LazyLock<[Semaphore; 5]> = std::sync::LazyLock::new(|| AT_ONCE.map(Semaphore::new));
/// How many questions the database has answered. A long queue is not its fault while this rises.
static ANSWERED: AtomicU64 = AtomicU64::new(0);

impl Queue {
    async fn turn(self) -> impl Send {
        let own = TURNS[self as usize].acquire().await;
        (own, if self == Self::Feeds { Some(TURNS[Self::Lists as usize].acquire().await) } else { None })
    }
}

pub(super) fn archive_of(gateway: &Gateway) -> Result<Archive, Problem> {
    gateway.archive.clone().ok_or_else(|| Problem::new(Kind::NoArchive, "it was started without --archive"))
}

/// Asks again for as long as the archive is behind, up to `patience`. That also limits the wait for its database.
pub(super) async fn ask_archive<T: Send + 'static>(
    gateway: &Gateway,
    queue: Queue,
    patience: Duration,
    mut question: impl FnMut(&Archive) -> Result<T, Error> + Send + 'static,
) -> Result<T, Problem> {
    Ok(patiently(gateway, queue, patience, archive_of(gateway)?, move |archive| question(archive)).await?.0)
}

/// The same for work on some `state`, which it gives back.
pub(super) async fn patiently<S: Send + 'static, T: Send + 'static>(
    gateway: &Gateway,
    queue: Queue,
    patience: Duration,
    mut state: S,
    mut work: impl FnMut(&mut S) -> Result<T, Error> + Send + 'static,
) -> Result<(T, S), Error> {
    let started = Instant::now();
    let mut deadline = started + patience;
    loop {
        let (queued, answered) = (Instant::now(), ANSWERED.load(Relaxed));
        let answers_others = || ANSWERED.load(Relaxed) > answered;
        let mut give_up = deadline.max(queued + MIN_PATIENCE);
        let turn = if queue == Queue::Downloads {
            // Many downloads slow each other down, but must not break each other off.
            let turn = queue.turn().await;
            (deadline, give_up) = (deadline + queued.elapsed(), give_up + queued.elapsed());
            turn
        } else {
            let turn = timeout_at(give_up, queue.turn()).await;
            if answers_others() {
                give_up = give_up.max(Instant::now() + MIN_PATIENCE);
            }
            turn.map_err(|_| if answers_others() { Error::Busy } else { Error::no_answer() })?
        };
        let left = give_up.saturating_duration_since(Instant::now());
        let attempt = spawn_blocking(move || (archive::within(left, || work(&mut state)), work, state, drop(turn)));
        let done = timeout_at(give_up, attempt).await.map_err(|_| Error::no_answer())?;
        let answer;
        (answer, work, state, ()) = done.map_err(|why| Error::Database(why.to_string()))?;
        ANSWERED.fetch_add(answer.is_ok().into(), Relaxed);
        let pause = archive::pause_after(started.elapsed());
        let may_wait = Instant::now() + pause <= deadline && (queue == Queue::Downloads || !gateway.stop.has_begun());
        match answer {
            Err(why) if why.is_too_soon() && may_wait => sleep(pause).await,
            answer => return answer.map(|answer| (answer, state)),
        }
    }
}

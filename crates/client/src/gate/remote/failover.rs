//! The threads that ask a gate's gateways, as [`Spares`] says.

use super::gateway::{Gateway, SLACK};
use crate::gate::hedge::{Attempt, Ending, Race, Spares};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The gate asks each gateway for governance's word this often, since a thief would tell it no news. That also keeps the
/// connection open. At random, so that gates which started together drift apart.
const NEWS_AFTER_S: Range<u32> = 50..60;
/// At random, so that a gateway which is back is not met by all its gates at once.
const REDIAL_AFTER_S: Range<u32> = 5..15;

pub(super) struct Failure {
    pub why: anyhow::Error,
    pub next: Next,
}

/// What to do after a failure.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Next {
    /// Ask the others, and this one again, though not before that.
    Retry(Duration),
    Others,
    /// The same, and the fault is the gate's own.
    Refused,
    /// The fare's shard is overloaded. Any gateway would only add to that.
    Stop,
    /// It has declined a hedge, and would take one after such a wait.
    HedgeAfter(Duration),
}

impl From<anyhow::Error> for Failure {
    fn from(why: anyhow::Error) -> Self {
        Self { why, next: Next::Retry(Duration::ZERO) }
    }
}

pub(super) struct Gateways {
    pub listed: Vec<Arc<Gateway>>,
    spares: Arc<Mutex<Spares>>,
}

fn lock<T>(it: &Mutex<T>) -> MutexGuard<'_, T> {
    it.lock().expect("nothing panics under this lock")
}

impl Gateways {
    /// None counts as well until it has answered.
    pub fn new(listed: Vec<Arc<Gateway>>) -> Self {
        let mut spares = Spares::new(listed.len(), Spares::LEAST_DELAY);
        (0..listed.len()).for_each(|it| spares.set_well(it, false));
        Self { listed, spares: Arc::new(spares.into()) }
    }

    pub fn in_turn(&self) -> Vec<Arc<Gateway>> {
        lock(&self.spares).in_turn().into_iter().map(|it| self.listed[it].clone()).collect()
    }

    pub fn is_passed_over(&self, nth: usize) -> bool {
        lock(&self.spares).is_passed_over(nth)
    }

    pub fn record_news(&self, nth: usize, is_well: bool) {
        let mut spares = lock(&self.spares);
        spares.set_well(nth, is_well);
        spares.set_stalled(nth, self.listed[nth].stalled_percent.load(Relaxed));
    }

    /// Returns the first success, or else every failure. `ask` is told how long it may have the gateway wait, and for a hedge
    /// how long the gate has waited. One that loses goes on to its end, so that its connection stays open.
    pub fn race<T: Send + 'static>(
        &self,
        patience: Duration,
        ask: impl Fn(&Gateway, Duration, Option<Duration>) -> Result<T, Failure> + Send + Sync + 'static,
    ) -> Result<T, Vec<Failure>> {
        let deadline = Instant::now() + patience;
        let (race, first) = lock(&self.spares).begin(Instant::now(), deadline);
        let lanes = Arc::new(Lanes { ask, deadline, spares: self.spares.clone(), race: race.into() });
        let ((tell, told), mut failures) = (mpsc::channel(), Vec::new());
        let (mut next, mut running) = (Some(first), 0);
        loop {
            if let Some(attempt) = next {
                let (lanes, gateway, tell) = (lanes.clone(), self.listed[attempt.gateway].clone(), tell.clone());
                thread::spawn(move || lanes.run(attempt, &gateway, &tell));
                running += 1;
            }
            if running == 0 || Instant::now() >= deadline + SLACK {
                return Err(failures);
            }
            let due = lock(&lanes.race).due().unwrap_or(deadline + SLACK).min(deadline + SLACK);
            match told.recv_timeout(due.saturating_duration_since(Instant::now())) {
                Ok(Told::Ended(Ok(won))) => return Ok(won),
                Ok(Told::Ended(Err(failure))) => failures.push(failure),
                Ok(Told::Left) => running -= 1,
                Err(_) => {}
            }
            next = lock(&self.spares).next(&mut lock(&lanes.race), Instant::now());
        }
    }
}

enum Told<T> {
    Ended(Result<T, Failure>),
    Left,
}

/// What the threads of one race share. `spares` is locked before `race`.
struct Lanes<A> {
    ask: A,
    deadline: Instant,
    spares: Arc<Mutex<Spares>>,
    race: Mutex<Race>,
}

impl<T, A: Fn(&Gateway, Duration, Option<Duration>) -> Result<T, Failure>> Lanes<A> {
    /// One gateway's tries.
    fn run(&self, mut attempt: Attempt, gateway: &Gateway, tell: &mpsc::Sender<Told<T>>) {
        let (left, mut longest) = (|| self.deadline.saturating_duration_since(Instant::now()), FIRST_PAUSE);
        loop {
            let ended = (self.ask)(gateway, left(), attempt.hedged_after);
            let next = ended.as_ref().err().map(|failure| failure.next);
            let ending = next.map_or(Ending::Answered, |next| match next {
                Next::HedgeAfter(after) => Ending::Declined(after),
                Next::Stop => Ending::Overloaded,
                Next::Retry(_) | Next::Others | Next::Refused => Ending::Failed,
            });
            let mut spares = lock(&self.spares);
            spares.set_stalled(attempt.gateway, gateway.stalled_percent.load(Relaxed));
            spares.end(&mut lock(&self.race), &mut attempt, ending, Instant::now());
            drop(spares);
            let _ = tell.send(Told::Ended(ended));
            let Some(Next::Retry(asked)) = next else { break };
            // At random, so that a thousand gates do not come back at once.
            let pause = asked.max(longest.mul_f64(0.5 + fastrand::f64() / 2.0));
            if pause >= left() {
                break;
            }
            thread::sleep(pause);
            if lock(&self.race).is_over() {
                break;
            }
            longest = LONGEST_PAUSE.min(2 * longest);
        }
        drop(attempt);
        let _ = tell.send(Told::Left);
    }
}

/// When a gateway is next asked for news.
pub(super) struct Schedule {
    due_in_s: u32,
    was_well: bool,
}

impl Schedule {
    pub fn new(is_well: bool) -> Self {
        Self { due_in_s: if is_well { fastrand::u32(NEWS_AFTER_S) } else { 0 }, was_well: is_well }
    }

    pub fn after_asking(is_well: bool, asks_soon: bool) -> Self {
        Self { due_in_s: fastrand::u32(if asks_soon { REDIAL_AFTER_S } else { NEWS_AFTER_S }), was_well: is_well }
    }

    /// To be called once a second. A gateway that has just failed a rider is due soon.
    pub fn is_due(&mut self, is_well: bool) -> bool {
        if std::mem::replace(&mut self.was_well, is_well) && !is_well {
            self.due_in_s = self.due_in_s.min(fastrand::u32(REDIAL_AFTER_S));
        }
        self.due_in_s = self.due_in_s.saturating_sub(1);
        self.due_in_s == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    const PATIENT: Duration = Duration::from_secs(60);

    fn gateways() -> Gateways {
        let gateway = |url| Arc::new(Gateway::new(url, "token").unwrap());
        Gateways::new(["http://a", "http://b"].map(gateway).into())
    }

    /// `a` always fails so, and `b` succeeds at its third turn. Returns whether it did, and how often each was asked.
    fn race_after(next: Next) -> (bool, [usize; 2]) {
        let asked = Arc::new(Mutex::new([0; 2]));
        let counts = asked.clone();
        let won = gateways().race(PATIENT, move |gateway, _, _| {
            let (is_b, mut counts) = (gateway.url == "http://b", counts.lock().unwrap());
            counts[usize::from(is_b)] += 1;
            let next = if is_b { Next::Retry(Duration::ZERO) } else { next };
            (is_b && counts[1] == 3).then_some(()).ok_or(Failure { why: anyhow::anyhow!("no"), next })
        });
        (won.is_ok(), *asked.lock().unwrap())
    }

    #[test]
    fn a_silent_gateway_is_passed_over_until_it_is_the_first_to_answer() {
        let (gateways, (release, held)) = (gateways(), mpsc::channel::<()>());
        let (held, (has_ended, ended)) = (Mutex::new(held), mpsc::channel::<()>());
        let won = gateways.race(PATIENT, move |gateway, _, _| {
            let _dropped_with_the_race = &has_ended;
            if gateway.url == "http://a" {
                let _ = held.lock().unwrap().recv();
            }
            Ok(gateway.url.clone())
        });
        assert_eq!([&won.ok().unwrap(), &gateways.in_turn()[0].url], ["http://b"; 2]);
        // Longer than a tie.
        thread::sleep(Duration::from_millis(50));
        drop(release);
        ended.recv().unwrap_err();
        assert_eq!(gateways.in_turn()[0].url, "http://b", "a late answer has brought the gate home");

        let only_a = |it: &Gateway, _, _| (it.url == "http://a").then_some(()).ok_or(anyhow::anyhow!("no").into());
        assert!(gateways.race(PATIENT, only_a).is_ok() && !gateways.is_passed_over(0));
    }

    #[test]
    fn a_hedge_waits_until_its_gateway_owes_no_answer() {
        let (gateways, (tell, asked)) = (&gateways(), mpsc::channel());
        let attempt = move |gateway: &Gateway, _, _| {
            let (answer, answered) = mpsc::channel::<()>();
            tell.send((gateway.url.clone(), answer)).unwrap();
            let _ = answered.recv_timeout(PATIENT);
            Ok(())
        };
        thread::scope(|scope| {
            let tap = || scope.spawn(|| gateways.race(PATIENT, attempt.clone()).is_ok());
            let (first, mut owed) = (tap(), BTreeMap::from_iter(asked.iter().take(2)));
            owed.remove("http://a");
            assert!(first.join().unwrap());

            let (second, (url, _held)) = (tap(), asked.recv().unwrap());
            assert!(url == "http://a" && asked.recv_timeout(10 * Spares::LEAST_DELAY).is_err(), "a hedge has dialled");
            owed.clear();
            assert_eq!(asked.recv().unwrap().0, "http://b");
            assert!(second.join().unwrap());
        });
    }

    #[test]
    fn a_declined_hedge_is_sent_again_when_the_spare_would_take_it() {
        let (after, (_release, held)) = (4 * Spares::LEAST_DELAY, mpsc::channel::<()>());
        let held = Mutex::new(held);
        let won = gateways().race(PATIENT, move |_, _, hedged_after| match hedged_after {
            None => Err(anyhow::anyhow!("{:?}", held.lock().unwrap().recv()).into()),
            Some(waited) if waited < after => {
                Err(Failure { why: anyhow::anyhow!("no"), next: Next::HedgeAfter(after) })
            }
            Some(waited) => Ok(waited),
        });
        assert!(won.is_ok_and(|waited| waited >= after));
    }

    #[test]
    fn a_fare_that_has_had_all_its_time_at_one_gateway_goes_to_no_other() {
        let late = |_: &Gateway, _, _| Err::<(), _>(anyhow::anyhow!("no receipt in time").into());
        assert_eq!(gateways().race(Duration::ZERO, late).unwrap_err().len(), 1);
    }

    #[test]
    fn gates_ask_after_a_gateway_that_has_failed_a_rider_within_15_s_and_not_all_at_once() {
        let due_in = |mut schedule: Schedule, is_well| (1..).find(|_| schedule.is_due(is_well)).unwrap();
        let seconds = std::collections::BTreeSet::from_iter((0..1000).map(|_| due_in(Schedule::new(true), false)));
        assert!(seconds.into_iter().eq(5..15));
        assert!((50..60).contains(&due_in(Schedule::new(true), true)));
        // While governance is down, a million gates must not ask more often.
        assert!((50..60).contains(&due_in(Schedule::after_asking(false, false), false)));
    }

    #[test]
    fn a_gateway_that_refuses_or_asks_for_a_rest_is_left_alone_and_the_next_is_asked() {
        assert_eq!([Next::Refused, Next::Retry(2 * PATIENT)].map(race_after), [(true, [1, 3]); 2]);
    }

    #[test]
    fn an_overloaded_shard_ends_the_race() {
        assert!(matches!(race_after(Next::Stop), (false, [1, _])));
    }
}

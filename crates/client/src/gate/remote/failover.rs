//! Which gateway a gate asks, and when it turns to the next. `docs/gates.md` has the policy.

use super::gateway::{Gateway, SLACK};
use crate::gate::HedgeDelay;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// A hedge that is due looks so often for a gateway that owes no answer.
const LOOK_EVERY: Duration = Duration::from_millis(10);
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
}

impl From<anyhow::Error> for Failure {
    fn from(why: anyhow::Error) -> Self {
        Self { why, next: Next::Retry(Duration::ZERO) }
    }
}

pub(super) struct Gateways {
    listed: Vec<Arc<Gateway>>,
    delay: Mutex<HedgeDelay>,
}

impl Gateways {
    pub fn new(listed: Vec<Arc<Gateway>>) -> Self {
        Self { listed, delay: HedgeDelay::new(HedgeDelay::LEAST).into() }
    }

    pub fn delay(&self) -> MutexGuard<'_, HedgeDelay> {
        self.delay.lock().expect("nothing panics under this lock")
    }

    /// Those that are well come first.
    pub fn in_turn(&self) -> Vec<Arc<Gateway>> {
        let (mut well, others): (Vec<_>, Vec<_>) = self.listed.iter().cloned().partition(|it| it.is_well.load(Relaxed));
        well.extend(others);
        well
    }

    /// Returns the first success, or else every failure. `attempt` is told how long it may have the gateway wait. One that
    /// loses goes on to its end, so that its connection stays open. Until then its gateway gets no hedge, which would have to dial.
    pub fn race<T: Send + 'static>(
        &self,
        patience: Duration,
        attempt: impl Fn(&Gateway, Duration) -> Result<T, Failure> + Send + Sync + 'static,
    ) -> Result<T, Vec<Failure>> {
        let race = Arc::new(Race { attempt, deadline: Instant::now() + patience, is_over: false.into() });
        let ((tell, told), mut failures) = (mpsc::channel(), Vec::new());
        let start = |gateway: Arc<Gateway>| {
            let (own, asked, tell) = (race.clone(), gateway.clone(), tell.clone());
            thread::spawn(move || own.run(&asked, &tell));
            gateway
        };
        let mut waiting = self.in_turn();
        self.delay().ease();
        // The latest to be asked, until it is late.
        let mut awaited = Some(start(waiting.remove(0)));
        while !waiting.is_empty() {
            let (since, longest) = (Instant::now(), if awaited.is_some() { self.delay().get() } else { LOOK_EVERY });
            let ended = told.recv_timeout(longest);
            self.delay().has_borne(longest.min(since.elapsed()));
            let failure = match ended {
                Ok(Ok(won)) => return Ok(won),
                ended => ended.ok().and_then(Result::err),
            };
            let has_failed = failure.is_some();
            failures.extend(failure);
            if race.is_over.load(Relaxed) || Instant::now() >= race.deadline {
                break;
            }
            if let Some(late) = awaited.filter(|_| !has_failed) {
                late.is_well.store(false, Relaxed);
            }
            let next = waiting.iter().position(|it| has_failed || it.answers_owed.load(Relaxed) == 0);
            awaited = next.map(|it| start(waiting.remove(it)));
        }
        drop(tell);
        while let Ok(ended) = told.recv_timeout((race.deadline + SLACK).saturating_duration_since(Instant::now())) {
            match ended {
                Ok(won) => return Ok(won),
                Err(failure) => failures.push(failure),
            }
        }
        Err(failures)
    }
}

struct Race<A> {
    attempt: A,
    deadline: Instant,
    is_over: AtomicBool,
}

impl<T, A: Fn(&Gateway, Duration) -> Result<T, Failure>> Race<A> {
    /// One gateway's attempts.
    fn run(&self, gateway: &Gateway, tell: &mpsc::Sender<Result<T, Failure>>) {
        let (left, mut longest) = (|| self.deadline.saturating_duration_since(Instant::now()), FIRST_PAUSE);
        loop {
            gateway.answers_owed.fetch_add(1, Relaxed);
            let ended = (self.attempt)(gateway, left());
            gateway.answers_owed.fetch_sub(1, Relaxed);
            let next = ended.as_ref().map_or_else(|failure| failure.next, |_| Next::Stop);
            // What comes after the end is no news: a gateway that wakes answers an old fare of each of its gates.
            if !self.is_over.fetch_or(next == Next::Stop, Relaxed) || ended.is_err() {
                gateway.is_well.store(ended.is_ok(), Relaxed);
            }
            let _ = tell.send(ended);
            let Next::Retry(asked) = next else { return };
            // At random, so that a thousand gates do not come back at once.
            let pause = asked.max(longest.mul_f64(0.5 + fastrand::f64() / 2.0));
            if pause >= left() {
                return;
            }
            thread::sleep(pause);
            if self.is_over.load(Relaxed) {
                return;
            }
            longest = LONGEST_PAUSE.min(2 * longest);
        }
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

    pub fn after_asking(is_well: bool, is_connected: bool) -> Self {
        Self { due_in_s: fastrand::u32(if is_connected { NEWS_AFTER_S } else { REDIAL_AFTER_S }), was_well: is_well }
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
        let won = gateways().race(PATIENT, move |gateway, _| {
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
        let won = gateways.race(PATIENT, move |gateway, _| {
            let _dropped_with_the_race = &has_ended;
            if gateway.url == "http://a" {
                let _ = held.lock().unwrap().recv();
            }
            Ok(gateway.url.clone())
        });
        assert_eq!([&won.ok().unwrap(), &gateways.in_turn()[0].url], ["http://b"; 2]);
        drop(release);
        ended.recv().unwrap_err();
        assert_eq!(gateways.in_turn()[0].url, "http://b", "a late answer has brought the gate home");

        let only_a = |it: &Gateway, _| (it.url == "http://a").then_some(()).ok_or(anyhow::anyhow!("no").into());
        assert!(gateways.race(PATIENT, only_a).is_ok() && gateways.listed[0].is_well.load(Relaxed));
    }

    #[test]
    fn a_hedge_waits_until_its_gateway_owes_no_answer_and_each_doubles_the_delay() {
        let (gateways, (tell, asked)) = (&gateways(), mpsc::channel());
        let attempt = move |gateway: &Gateway, _| {
            let (answer, answered) = mpsc::channel::<()>();
            tell.send((gateway.url.clone(), answer)).unwrap();
            let _ = answered.recv_timeout(PATIENT);
            Ok(())
        };
        thread::scope(|scope| {
            let tap = || scope.spawn(|| gateways.race(PATIENT, attempt.clone()).is_ok());
            let (first, mut owed) = (tap(), BTreeMap::from_iter(asked.iter().take(2)));
            owed.remove("http://a");
            assert!(first.join().unwrap() && gateways.delay().get() == 2 * HedgeDelay::LEAST);

            let (second, (url, _held)) = (tap(), asked.recv().unwrap());
            while gateways.delay().get() <= 2 * HedgeDelay::LEAST {
                thread::sleep(LOOK_EVERY);
            }
            assert!(url == "http://a" && asked.recv_timeout(10 * LOOK_EVERY).is_err(), "a hedge has dialled");
            owed.clear();
            assert_eq!(asked.recv().unwrap().0, "http://b");
            assert!(second.join().unwrap());
        });
    }

    #[test]
    fn a_fare_that_has_had_all_its_time_at_one_gateway_goes_to_no_other() {
        let late = |_: &Gateway, _| Err::<(), _>(anyhow::anyhow!("no receipt in time").into());
        assert_eq!(gateways().race(Duration::ZERO, late).unwrap_err().len(), 1);
    }

    #[test]
    fn gates_ask_after_a_gateway_that_has_failed_a_rider_within_15_s_and_not_all_at_once() {
        let due_in = |mut schedule: Schedule, is_well| (1..).find(|_| schedule.is_due(is_well)).unwrap();
        let seconds = std::collections::BTreeSet::from_iter((0..1000).map(|_| due_in(Schedule::new(true), false)));
        assert!(seconds.into_iter().eq(5..15));
        assert!((50..60).contains(&due_in(Schedule::new(true), true)));
        // While governance is down, a million gates must not ask more often.
        assert!((50..60).contains(&due_in(Schedule::after_asking(false, true), false)));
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

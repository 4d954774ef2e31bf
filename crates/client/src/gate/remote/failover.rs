//! Which gateway a gate asks, and when it turns to the next. `docs/gates.md` has the policy.

use super::gateway::{Gateway, SLACK};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// Of silence, before the next gateway is asked as well. That, a far spare and a change of leader fit in 500 ms.
const SPARE_AFTER: Duration = Duration::from_millis(150);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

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

/// In the order in which they were listed.
pub(super) struct Gateways(pub Vec<Arc<Gateway>>);

impl Gateways {
    /// Those that are well come first.
    pub fn in_turn(&self) -> Vec<Arc<Gateway>> {
        let (mut well, others): (Vec<_>, Vec<_>) = self.0.iter().cloned().partition(|it| it.is_well.load(Relaxed));
        well.extend(others);
        well
    }

    /// Returns the first success, or else every failure. `attempt` is told how long it may have the gateway wait. One that
    /// loses goes on to its end, so that its connection stays open.
    pub fn race<T: Send + 'static>(
        &self,
        patience: Duration,
        attempt: impl Fn(&Gateway, Duration) -> Result<T, Failure> + Send + Sync + 'static,
    ) -> Result<T, Vec<Failure>> {
        let race = Arc::new(Race { attempt, deadline: Instant::now() + patience, is_over: false.into() });
        let ((tell, told), mut failures) = (mpsc::channel(), Vec::new());
        let mut gateways = self.in_turn().into_iter().peekable();
        while let Some(gateway) = gateways.next().filter(|_| !race.is_over.load(Relaxed)) {
            let (own, asked, tell) = (race.clone(), gateway.clone(), tell.clone());
            thread::spawn(move || own.run(&asked, &tell));
            if gateways.peek().is_some() {
                match told.recv_timeout(SPARE_AFTER) {
                    Ok(Ok(won)) => return Ok(won),
                    Ok(Err(failure)) => failures.push(failure),
                    Err(_) => gateway.is_well.store(false, Relaxed),
                }
            }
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
            let ended = (self.attempt)(gateway, left());
            let next = ended.as_ref().map_or_else(|failure| failure.next, |_| Next::Stop);
            gateway.is_well.store(ended.is_ok(), Relaxed);
            self.is_over.fetch_or(next == Next::Stop, Relaxed);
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Mutex;

    const PATIENT: Duration = Duration::from_secs(60);

    fn gateways() -> Gateways {
        let gateway = |url| Arc::new(Gateway::new(url, "token").unwrap());
        Gateways(["http://a", "http://b"].map(gateway).into())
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
    fn a_silent_gateway_is_passed_over_until_it_answers() {
        let (gateways, (release, held)) = (gateways(), mpsc::channel::<()>());
        let held = Mutex::new(held);
        let won = gateways.race(PATIENT, move |gateway, _| {
            if gateway.url == "http://a" {
                let _ = held.lock().unwrap().recv();
            }
            Ok(gateway.url.clone())
        });
        assert_eq!([&won.ok().unwrap(), &gateways.in_turn()[0].url], ["http://b"; 2]);
        drop(release);
        while gateways.in_turn()[0].url != "http://a" {
            thread::sleep(Duration::from_millis(1));
        }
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

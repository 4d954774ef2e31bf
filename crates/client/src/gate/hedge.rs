//! Which gateway a gate asks first, and when it asks the next as well, without I/O. The Rust gate and the lab's gates run
//! this, and `spares.ts` is the same in TypeScript. `docs/gates.md` has the policy, and
//! `journal/decisions/leaving-a-slow-gateway.md` the reasons.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// On a hedge: for how many milliseconds the gate has waited for this fare.
pub const HEDGED_AFTER: &str = "hedged-after";
/// On the answer that declines a hedge: after how many milliseconds the gateway would take it.
pub const HEDGE_AFTER: &str = "hedge-after";
/// On any answer: the percentage of the last seconds in which the gateway did not run. It is left out if that is 0.
pub const STALLED: &str = "stalled";

/// Most fares that wait for a new leader are through by then. Their hedges would swamp the gateways that a lost site leaves.
const CHANGE_OF_LEADER: Duration = Duration::from_millis(150);
const WAITS_KEPT: usize = 8;
/// It counts as a gateway's first two waits.
const GUESSED_WAIT: Duration = Duration::from_millis(75);
/// Waits that are older say little, so the delay is then at most the second. That and a far spare fit in 500 ms.
const STALE: (Duration, Duration) = (Duration::from_secs(15), Duration::from_millis(300));
/// A gateway that answers so soon after the winner has lost by chance: both were waiting for the shard.
const TIE: Duration = Duration::from_millis(30);
/// One stall of a fifth of a second comes to that.
const LEAST_STALLED_PERCENT: u8 = 5;
/// A gate's only address may be a proxy's, which would give a hedge to another gateway. That takes a handshake, so it is late.
const SAME_ADDRESS_AFTER: Duration = Duration::from_millis(250);
/// A hedge that is due looks so often for a gateway that owes no answer.
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// What one gate knows of its gateways, which are numbered in the order of its preference.
pub struct Spares {
    least_delay: Duration,
    count: usize,
    /// One for each connection: that is one for each gateway, or two for an only one.
    lines: Vec<Standing>,
}

#[derive(Default)]
struct Standing {
    /// Whether the latest news of it is bad.
    has_failed: bool,
    stalled_percent: u8,
    /// What its latest fares took, the newest first.
    waits: VecDeque<Duration>,
    last_answered: Option<Instant>,
    /// Each attempt holds a clone.
    attempts: Arc<()>,
}

/// One fare's way through the gateways.
pub struct Race {
    began: Instant,
    deadline: Instant,
    /// The lines that may yet be asked, in turn, each with the time before which it takes no hedge.
    waiting: Vec<(usize, Instant)>,
    /// Those that have been asked and are silent, the earliest first. After a win, those that the winner overtook.
    silent: Vec<usize>,
    due: Option<Instant>,
    won_at: Option<Instant>,
    is_over: bool,
}

/// Its line owes an answer until this is dropped.
pub struct Attempt {
    pub gateway: usize,
    /// The same, but 1 for the second connection to an only gateway.
    pub line: usize,
    /// For [`HEDGED_AFTER`].
    pub hedged_after: Option<Duration>,
    began: Instant,
    _owed: Arc<()>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Answered,
    /// With its [`HEDGE_AFTER`].
    Declined(Duration),
    Failed,
    /// The fare's shard is overloaded. Any other gateway would only add to that.
    Overloaded,
}

impl Standing {
    /// A further request would have to dial, and a handshake costs a gateway as much as four fares.
    fn owes_answer(&self) -> bool {
        Arc::strong_count(&self.attempts) > 1
    }

    fn record_wait(&mut self, wait: Duration, now: Instant) {
        self.waits.push_front(wait);
        self.waits.truncate(WAITS_KEPT);
        self.last_answered = Some(now);
    }

    /// Two or three times the second longest of its latest waits. So one slow fare leaves it as it is, and two raise it. Two
    /// quick fares bring it down to four times theirs.
    fn delay(&self, now: Instant) -> Duration {
        let mut sorted = Vec::from_iter(self.waits.iter().copied());
        sorted.sort_unstable_by(|a, b| b.cmp(a));
        let delay = (2 * sorted[1]).max(CHANGE_OF_LEADER.min(3 * sorted[1]));
        let delay = delay.min(4 * self.waits[0].max(self.waits[1]));
        if self.last_answered.is_some_and(|it| now > it + STALE.0) { delay.min(STALE.1) } else { delay }
    }
}

impl Race {
    /// When to call [`Spares::next`] again, if no attempt ends before.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }
}

impl Spares {
    /// No rider notices a shorter wait.
    pub const LEAST_DELAY: Duration = Duration::from_millis(50);

    pub fn new(count: usize, least_delay: Duration) -> Self {
        let lines =
            (0..count.max(2)).map(|_| Standing { waits: [GUESSED_WAIT; 2].into(), ..Standing::default() }).collect();
        Self { least_delay, count, lines }
    }

    /// Last come those that have failed, and before them those that stall over twice as much as another.
    pub fn in_turn(&self) -> Vec<usize> {
        let well = self.lines.iter().filter(|it| !it.has_failed);
        let least = well.map(|it| it.stalled_percent).min().unwrap_or(0);
        let stalls = |it: &Standing| it.stalled_percent >= LEAST_STALLED_PERCENT && it.stalled_percent / 2 > least;
        let mut turn = Vec::from_iter(0..self.count);
        turn.sort_by_key(|&it| (self.lines[it].has_failed, stalls(&self.lines[it])));
        turn
    }

    /// Whether the gate should soon ask it for news.
    pub fn is_passed_over(&self, gateway: usize) -> bool {
        self.lines[gateway].has_failed || gateway < self.in_turn()[0]
    }

    /// After a request for news.
    pub fn set_well(&mut self, gateway: usize, is_well: bool) {
        self.lines[gateway].has_failed = !is_well;
    }

    /// From [`STALLED`].
    pub fn set_stalled(&mut self, gateway: usize, percent: u8) {
        self.lines[gateway].stalled_percent = percent;
    }

    /// For a request for news that takes the gateway's connection. It gets no hedge until the result is dropped.
    pub fn occupy(&self, gateway: usize) -> Arc<()> {
        self.lines[gateway].attempts.clone()
    }

    /// No gateway but the first is asked after the `deadline`.
    pub fn begin(&self, now: Instant, deadline: Instant) -> (Race, Attempt) {
        let second_line = (self.count == 1).then(|| (1, now + SAME_ADDRESS_AFTER));
        let mut turn = self.in_turn();
        turn.sort_by_key(|&it| (self.lines[it].has_failed, self.lines[it].owes_answer()));
        let waiting = turn.into_iter().map(|it| (it, now)).chain(second_line).collect();
        let silent = Vec::new();
        let mut race = Race { began: now, deadline, waiting, silent, due: None, won_at: None, is_over: false };
        let first = self.start(&mut race, 0, now);
        (race, first)
    }

    /// A further gateway to ask now.
    pub fn next(&self, race: &mut Race, now: Instant) -> Option<Attempt> {
        let is_needless = race.silent.is_empty() && self.count == 1;
        if race.is_over || race.waiting.is_empty() || is_needless || now >= race.deadline {
            race.due = None;
            return None;
        }
        if race.silent.is_empty() {
            return Some(self.start(race, 0, now));
        }
        race.due.filter(|&due| now >= due)?;
        let place = race.waiting.iter().position(|&(line, from)| now >= from && !self.lines[line].owes_answer());
        race.due = race.waiting.iter().map(|&(_, from)| from.max(now + LOOK_EVERY)).min();
        Some(self.start(race, place?, now))
    }

    fn start(&self, race: &mut Race, place: usize, now: Instant) -> Attempt {
        let (line, _) = race.waiting.remove(place);
        let hedged_after = (!race.silent.is_empty()).then(|| now - race.began);
        race.silent.push(line);
        race.due =
            now.checked_add(self.least_delay.max(self.lines[line].delay(now))).filter(|_| !race.waiting.is_empty());
        Attempt { gateway: line % self.count, line, hedged_after, began: now, _owed: self.occupy(line) }
    }

    /// Also for those that end after the race. A gateway that has failed may be tried again under the same attempt.
    pub fn end(&mut self, race: &mut Race, attempt: &mut Attempt, ending: Ending, now: Instant) {
        let (line, was_hedge) = (attempt.line, attempt.hedged_after.take().is_some());
        let place = race.silent.iter().position(|&it| it == line);
        race.silent.retain(|&it| it != line);
        match ending {
            Ending::Answered => {
                if !race.is_over {
                    race.silent.truncate(place.unwrap_or(usize::MAX));
                    race.silent.iter().for_each(|&overtaken| self.set_well(overtaken, false));
                    (race.won_at, race.is_over) = (Some(now), true);
                } else if place.is_none() || race.won_at.is_none_or(|it| now > it + TIE) {
                    // It is no news: a gateway that wakes answers an old fare of each of its gates.
                    return;
                }
                self.set_well(line, true);
                self.lines[line].record_wait(now - attempt.began, now);
            }
            Ending::Declined(after) if was_hedge => {
                // By at least half as much again, so that no gateway can keep a gate asking.
                let after = after.max((now - race.began) * 3 / 2).min(race.deadline - race.began);
                race.waiting.push((line, race.began + after));
                // With this fare's own wait, that raises the delay at once.
                race.silent.iter().for_each(|&slow| self.lines[slow].record_wait(after / 2, now));
                race.due = Some(now);
            }
            Ending::Declined(_) | Ending::Failed | Ending::Overloaded => {
                self.set_well(line, false);
                race.is_over |= ending == Ending::Overloaded;
                race.due = Some(now);
            }
        }
    }
}

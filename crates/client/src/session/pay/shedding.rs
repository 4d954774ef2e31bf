//! M4: when a gateway refuses fares itself, and which. While a shard is overloaded, it keeps only as many open there as the
//! leader has lately taken. See `journal/decisions/overload-at-the-edge.md`.

use foldhash::HashSet;
use protocol::{Moment, TransferId};
use std::time::Duration;

/// An overload is over once no rider has been refused for this long. It is judged anew as often.
const LAPSE: Duration = Duration::from_millis(250);
/// The usual rate of receipts is that of about this long.
const USUAL_SPAN: Duration = Duration::from_secs(8);
/// So few refusals show no overload. A leader that has turned to refusing all still has a few fares in flight.
const FEW_REFUSED: f32 = 32.0;
/// What each receipt adds to the window, to find out whether the leader would take more.
const PROBE: f32 = 0.125;
/// A caller's batches and resends get in only while it has under one part in so many of its share.
const LOW_SHARE: usize = 4;
const REMEMBERED: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::session) enum Priority {
    /// The first copy of its signer's only open fare.
    Rider,
    /// One of a batch, or a resend.
    Low,
}

/// Of one shard.
#[derive(Default)]
pub(in crate::session) struct Shedding {
    usual: Rate,
    refusals: Option<Refusals>,
}

/// Of receipts, as of the last.
#[derive(Default)]
struct Rate {
    count: f32,
    seconds: f32,
    at: Moment,
}

impl Rate {
    fn record(&mut self, now: Moment) {
        let gap = now.since(std::mem::replace(&mut self.at, now));
        let kept = 1.0 - gap.div_duration_f32(USUAL_SPAN).min(1.0);
        (self.count, self.seconds) = (self.count * kept + 1.0, (self.seconds + gap.as_secs_f32()) * kept);
    }

    /// A first burst is no usual rate.
    fn per_second(&self) -> f32 {
        self.count / self.seconds.max(USUAL_SPAN.as_secs_f32() / 4.0)
    }
}

/// A time in which riders have been refused without a break.
#[derive(Default)]
struct Refusals {
    last: Moment,
    /// These three are halved at each judgement. The last is what the usual rate would have served.
    refused: f32,
    served: f32,
    expected: f32,
    judged_at: Moment,
    is_overload: bool,
    /// How many fares may be open.
    window: f32,
    /// As the last second ended, and when that was.
    backlog: Option<(usize, Moment)>,
}

impl Refusals {
    fn expected(&self, usual: f32, now: Moment) -> f32 {
        self.expected + usual * now.since(self.judged_at).as_secs_f32()
    }

    /// A leader that lies or is stalled serves less than it did. One that is overloaded serves all that it can.
    fn serves_as_usual(&self, usual: f32, now: Moment) -> bool {
        let expected = self.expected(usual, now);
        self.served >= 0.75 * expected - expected.sqrt()
    }
}

impl Shedding {
    pub fn is_on(&self, now: Moment) -> bool {
        self.overload(now).is_some()
    }

    fn overload(&self, now: Moment) -> Option<&Refusals> {
        self.refusals.as_ref().filter(|it| it.is_overload && now.since(it.last) <= LAPSE)
    }

    pub fn admits(&self, priority: Priority, open: usize, now: Moment) -> bool {
        self.overload(now).is_none_or(|it| priority == Priority::Rider && (open as f32) < it.window.max(1.0))
    }

    /// M7: a caller that has less than its share of the window is not shed for another's flood. So many would be `open` if
    /// all had as many as it has.
    pub fn is_within_share(&self, priority: Priority, open: usize) -> bool {
        let open = if priority == Priority::Rider { open } else { open * LOW_SHARE };
        self.refusals.as_ref().is_some_and(|it| open as f32 <= it.window)
    }

    /// The leader has refused a rider, and holds so many other fares of ours.
    pub fn record_busy(&mut self, held: usize, started: Moment, now: Moment) {
        self.record_refusal(started, now);
        self.refusals.iter_mut().for_each(|it| it.window = held as f32);
    }

    /// Of a rider whose fare was `started` then, by the leader or by us. Those who gathered in a stall are refused all at once.
    pub fn record_refusal(&mut self, started: Moment, now: Moment) {
        self.refusals.take_if(|it| now.since(it.last) > LAPSE);
        let it = self.refusals.get_or_insert(Refusals { judged_at: started, ..Refusals::default() });
        let (span, usual) = (now.since(it.judged_at), self.usual.per_second());
        if span >= LAPSE {
            it.is_overload &= it.refused >= it.served * PROBE && it.serves_as_usual(usual, now);
            it.expected = it.expected(usual, now) / 2.0;
            (it.refused, it.served, it.judged_at) = (it.refused / 2.0, it.served / 2.0, now);
        }
        (it.refused, it.last) = (it.refused + 1.0, now);
    }

    /// A milder overload has lasted long enough to be believed.
    pub fn record_proof(&mut self) {
        self.refusals.iter_mut().for_each(|it| it.is_overload = true);
    }

    /// Of a fare that the leader has served without a hedge.
    pub fn record_receipt(&mut self, now: Moment) {
        self.usual.record(now);
        self.refusals.iter_mut().for_each(|it| (it.served, it.window) = (it.served + 1.0, it.window + PROBE));
    }

    /// After a receipt. A `backlog` of fares waits to be sent again.
    pub fn judge(&mut self, backlog: usize, now: Moment) {
        let Some(it) = &mut self.refusals else { return };
        // Once every gate has a rider waiting, fares come only as fast as they are served. The backlog then stands.
        let before = it.backlog.take_if(|(_, at)| now.since(*at) >= 4 * LAPSE);
        it.backlog.get_or_insert((backlog, now));
        let standing = before.filter(|&(before, _)| backlog * 16 >= before * 15).map_or(0, |(before, _)| before);
        let usual = self.usual.per_second();
        let is_excess =
            it.refused.max(standing as f32) >= FEW_REFUSED.max(2.0 * it.served.max(it.expected(usual, now)));
        it.is_overload |= is_excess && it.serves_as_usual(usual, now);
    }

    pub fn record_new_leader(&mut self) {
        self.refusals = None;
    }
}

/// The latest fares that have ended as unknown.
#[derive(Default)]
pub(in crate::session) struct Unanswered {
    newer: HashSet<u64>,
    older: HashSet<u64>,
}

impl Unanswered {
    pub fn insert(&mut self, id: TransferId) {
        if self.newer.len() == REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(Self::start_of(id));
    }

    pub fn contains(&self, id: TransferId) -> bool {
        [&self.newer, &self.older].iter().any(|ids| ids.contains(&Self::start_of(id)))
    }

    fn start_of(id: TransferId) -> u64 {
        u64::from_le_bytes(*id.0.first_chunk().expect("an id has 32 bytes"))
    }
}

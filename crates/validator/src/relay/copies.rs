//! L4: a slice that is asked for may be a copy of one that is still on its way. Seven validators can ask, and seven can answer,
//! so on a slow link such copies would leave no room for anything else. Each side keeps an account of each seat of the other,
//! and a liar can spoil only its own.

use flow::Patience;
use flow::tuning::BULKY_BYTES;
use protocol::codec::encoded_len;
use protocol::{MAX_SLICE_BYTES, Moment, SEATS, Seat, Slice, WEAK_QUORUM};
use std::ops::Range;
use std::time::Duration;

/// Of a bulky slice, so much goes to a seat whose link is not known to be quick.
const START_BYTES: usize = 2 << 10;
/// A validator that asks again for a bulky slice waits at least this long for a second copy.
const SERVED_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// A slice holds what would land in this time at the pace of the last...
const CROSSING_TIME: Duration = Duration::from_secs(1);
/// ...and at most this many times as much.
const MAX_GROWTH: f64 = 4.0;
/// An answer that takes this long has waited on a link.
const LATE: Duration = Duration::from_millis(300);
/// A request may also have been refused.
const LOST_AFTER: Duration = Duration::from_secs(2);
/// After an answer that was late and brought nothing, its sender is left alone for this many times as long as it took.
const RESTS_PER_WAIT: u32 = 16;
const LONGEST_REST: Duration = Duration::from_secs(15);

pub fn cut_to_start(slice: &mut Slice) {
    if encoded_len(slice) > BULKY_BYTES {
        slice.split_after(START_BYTES, encoded_len);
    }
}

/// What we last sent a seat at its request.
#[derive(Default)]
pub struct Served {
    span: Range<u64>,
    bytes: usize,
    at: Moment,
    patience: Patience,
}

impl Served {
    /// Whether the peer has stopped just where our last bulky slice ended, and so has had no other. It says so once.
    pub fn take_if_ends_at(&mut self, position: u64) -> bool {
        self.span.end == position && std::mem::take(&mut self.bytes) > 0
    }

    /// Cuts a slice to what the link has been seen to carry, and says whether it may go now. If it `is_queued`, we have sent its
    /// entries on this very link already.
    pub fn fit(&mut self, slice: &mut Slice, is_queued: bool, now: Moment) -> bool {
        let (start, whole, took) = (slice.span().start, encoded_len(slice), now.since(self.at));
        if whole <= BULKY_BYTES {
            return true;
        }
        let is_copy = is_queued || self.bytes > 0 && start == self.span.start;
        if !is_copy || took > LONGEST_REST {
            self.patience = Patience::default();
        } else if took < self.patience.wait(SERVED_AGAIN_AFTER, whole) {
            return false;
        } else {
            self.patience.ran_out();
        }
        let has_landed = !is_copy && start >= self.span.end;
        let growth = if has_landed { CROSSING_TIME.div_duration_f64(took).min(MAX_GROWTH) } else { 0.0 };
        slice.split_after(START_BYTES.max((self.bytes as f64 * growth) as usize), encoded_len);
        (self.span, self.bytes, self.at) = (slice.span(), encoded_len(slice), now);
        true
    }
}

/// Our requests to the seats of one shard.
#[derive(Default)]
pub struct Requests([Request; SEATS]);

#[derive(Default)]
struct Request {
    /// How long the stream was, when it last brought only a part of it. Once that has landed, answers are small and we ask freely.
    backlog_until: u64,
    unanswered_since: Option<Moment>,
    /// Our cursor when a read last made a fresh request. If the stream moves on without the answer, that is queued behind it.
    hurried_from: u64,
    patience: Patience,
    rests_until: Moment,
    /// Whether its last slice went beyond our final state.
    had_news: bool,
}

impl Request {
    fn is_awaited(&self, now: Moment) -> bool {
        self.unanswered_since.is_some_and(|at| now.since(at) < self.patience.wait(LOST_AFTER, MAX_SLICE_BYTES))
    }
}

impl Requests {
    /// For a read that waits. A slow link cannot be hurried.
    pub fn may_hurry(&mut self, seat: Seat, cursor: u64, now: Moment) -> bool {
        let is_busy = |it: &Request| match cursor < it.backlog_until {
            true => it.is_awaited(now) || now < it.rests_until,
            false => it.is_awaited(now) && cursor > it.hurried_from,
        };
        // One of three is honest, so it is the link that keeps them.
        if is_busy(&self.0[seat.index()]) || self.0.iter().filter(|it| is_busy(it)).count() >= WEAK_QUORUM {
            return false;
        }
        if self.ask(seat, now) {
            self.0[seat.index()].hurried_from = cursor;
        }
        true
    }

    /// For the rest of a stream. However slow, a seat that brings news may be the only one that does.
    pub fn may_go_on(&mut self, seat: Seat, now: Moment) -> bool {
        let request = &self.0[seat.index()];
        (request.had_news || now >= request.rests_until) && self.ask(seat, now)
    }

    /// Notes a request, unless one is awaited.
    fn ask(&mut self, seat: Seat, now: Moment) -> bool {
        let request = &mut self.0[seat.index()];
        if request.is_awaited(now) {
            return false;
        }
        if request.unanswered_since.replace(now).is_some() {
            request.patience.ran_out();
        }
        true
    }

    /// `cursor` is how far our final state has read the stream.
    pub fn answered(&mut self, seat: Seat, slice: &Slice, cursor: u64, now: Moment) {
        let request = &mut self.0[seat.index()];
        request.had_news = slice.span().end > cursor;
        if slice.span().end < slice.link.counts.sent {
            request.backlog_until = slice.link.counts.sent;
        }
        let Some(took) = request.unanswered_since.take().map(|at| now.since(at)) else { return };
        request.patience.answered(took, LOST_AFTER);
        if took >= LATE && slice.span().end < slice.link.counts.sent {
            request.rests_until = now + (took * RESTS_PER_WAIT).min(LONGEST_REST);
        }
    }
}

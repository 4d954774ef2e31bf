//! M7: when processors are short, every transfer makes every round slower, so going after the riders is not enough. A busy
//! payer's rate then falls to the least, for all its connections together. See `journal/decisions/whose-refusal.md`.

use super::Payer;
use crate::ClientId;
use flow::{Ewma, TokenBucket};
use protocol::Moment;
use std::collections::BTreeMap;
use std::time::Duration;

/// With longer waits for a processor, the pacer puts blocks over 16 ms apart, which riders notice.
const SHORT_QUEUE: Duration = Duration::from_micros(400);
/// One stall is no queue, so it counts only so far.
const LONGEST_QUEUE: Duration = Duration::from_millis(3);
/// What a payer has queued is served for up to 2 s more. If it got its rate back sooner, the load would swing.
const HELD_FOR: Duration = Duration::from_secs(3);
/// A shard has riders while a new payer comes this often. With fewer, a payout keeps its rate on a crowded host.
const SOME_RIDERS: Duration = Duration::from_millis(10);
/// It takes about this long to notice that they have come, or gone. A payer's connection counts for twice as long.
const NOTICED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Crowding {
    queued: Ewma<16>,
    riders: TokenBucket,
    felt_until: Moment,
    /// Only those who can pay. The others have a low rate already, which all of a caller's declined riders share.
    payers: BTreeMap<Payer, Busy>,
}

#[derive(Default)]
struct Busy {
    served: TokenBucket,
    /// When it last had a good signature on each. A forger cannot add one.
    connections: BTreeMap<ClientId, Moment>,
}

impl Crowding {
    /// Our last few turns have each waited so long for a processor.
    pub fn queued(&mut self, each_turn: Duration, now: Moment) {
        self.queued.record(each_turn.min(LONGEST_QUEUE));
        if self.queued.get() > SHORT_QUEUE && self.riders.debt(now) > NOTICED_AFTER {
            self.felt_until = now + HELD_FOR;
        }
    }

    /// A payer has come that has not just paid.
    pub fn count_rider(&mut self, now: Moment) {
        self.riders.charge(SOME_RIDERS, now);
        self.riders.cap_debt(NOTICED_AFTER * 2, now);
    }

    /// A transfer has been served after the riders, and has a good signature. It takes `span` at its payer's least rate.
    pub fn count_delayed(&mut self, payer: Payer, client: ClientId, span: Duration, now: Moment) {
        let busy = self.payers.entry(payer).or_default();
        busy.connections.insert(client, now);
        // Twice that, so that one which is held to the least rate stays in debt.
        busy.served.charge(span * 2, now);
        busy.served.cap_debt(NOTICED_AFTER, now);
    }

    /// Between how many connections a payer's least rate is divided. None unless it floods, and riders feel that.
    pub fn shares(&self, payer: Payer, now: Moment) -> Option<u32> {
        let busy =
            self.payers.get(&payer).filter(|it| now < self.felt_until && it.served.debt(now) > NOTICED_AFTER / 2);
        busy.map(|it| it.connections.len() as u32)
    }

    pub fn sweep(&mut self, now: Moment) {
        self.payers.retain(|_, Busy { connections, .. }| {
            connections.retain(|_, at| now.since(*at) < NOTICED_AFTER * 2);
            !connections.is_empty()
        });
    }
}

//! M7: how much of our time one client may take with work that makes no block.

use crate::rations::RATE_LIMIT_BURST as BURST;
use flow::TokenBucket;
use protocol::Moment;
use protocol::wire::{CallerId, Limit, Refusal};
use std::collections::BTreeMap;
use std::time::Duration;

/// A caller that uses under one part in so many of an allowance keeps its place in the reserve.
const SMALL_SHARE: u32 = 16;

/// What each kind of work is charged: about four times what it costs, so a client gets a quarter of a core.
#[derive(Clone, Copy)]
pub enum Work {
    Read,
    /// One that is checked by itself: of a resend of what was executed, or from a key without `read` (V4).
    Signature,
    /// Q7: a proof to check, and a signature to make.
    Attestation,
    /// A transfer that is turned away. Checking a new payee's key has cost a square root by then (M1).
    Refusal,
    /// Proving any of a block's records hashes all of them again: this many.
    Proof(u64),
    /// It spoils a batch, whose signatures are then checked one by one.
    Forgery,
    /// A reply of many kilobytes.
    Listing,
    /// A transfer whose payer cannot pay. Keys are free, so a connection gets no more of these for naming more callers.
    Unfunded,
}

impl Work {
    fn cost(self) -> Duration {
        Duration::from_micros(match self {
            Work::Refusal => 20,
            Work::Read => 40,
            Work::Signature | Work::Attestation | Work::Unfunded => 200,
            Work::Proof(records) => 2 * records,
            Work::Listing => 1_000,
            Work::Forgery => 20_000,
        })
    }
}

/// One connection's. They are apart so that no new fare that can be paid is refused for resends, or for empty accounts.
#[derive(Default)]
pub struct Allowances {
    pub resends: Shared,
    pub unfunded: Shared,
    pub rest: Shared,
}

impl Allowances {
    pub fn sweep(&mut self, now: Moment) {
        for Shared { callers, .. } in [&mut self.resends, &mut self.unfunded, &mut self.rest] {
            callers.retain(|_, used| !used.is_full(now));
        }
    }
}

/// An allowance with a second burst in reserve. The more a caller has used of late, the less of that it gets.
#[derive(Default)]
pub struct Shared {
    pub all: ClientRateLimit,
    callers: BTreeMap<CallerId, TokenBucket>,
}

impl Shared {
    pub fn admit(&self, caller: CallerId, now: Moment) -> Result<(), Refusal> {
        let own = || self.callers.get(&caller).map_or(Duration::ZERO, |used| used.debt(now));
        let has_room = !self.all.is_spent(now) || self.all.bucket.debt(now) + own() <= BURST * 2;
        if has_room { Ok(()) } else { Err(Refusal::Limited(Limit::Caller)) }
    }

    pub fn charge(&mut self, caller: CallerId, work: Work, now: Moment) {
        self.all.charge(work, now);
        let used = self.callers.entry(caller).or_default();
        used.charge(work.cost() * SMALL_SHARE, now);
        used.cap_debt(BURST, now);
    }
}

#[derive(Default)]
pub struct ClientRateLimit {
    bucket: TokenBucket,
}

impl ClientRateLimit {
    pub fn is_spent(&self, now: Moment) -> bool {
        self.bucket.debt(now) > BURST
    }

    /// Whether its holder has asked for nothing of late.
    pub fn is_untouched(&self, now: Moment) -> bool {
        self.bucket.is_full(now)
    }

    pub fn charge(&mut self, work: Work, now: Moment) {
        self.bucket.charge(work.cost(), now);
        self.bucket.cap_debt(BURST * 10, now);
    }
}

/// What all clients together get of listings, since connections are cheap: 16 MB at once, and twice that a second.
#[derive(Default)]
pub struct Listings {
    bucket: TokenBucket,
}

impl Listings {
    /// The second half is kept for clients that have asked for nothing of late.
    pub fn have_room_for(&self, client: &ClientRateLimit, now: Moment) -> bool {
        self.bucket.debt(now) <= if client.is_untouched(now) { BURST } else { BURST / 2 }
    }

    pub fn charge(&mut self, bytes: usize, now: Moment) {
        self.bucket.charge(Duration::from_nanos(10_000 + 32 * bytes as u64), now);
    }
}

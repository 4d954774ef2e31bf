//! L1: whether a session asks a shard's validators for their ballots. They save its fares a trip, and cost the validators
//! eight packets a block, however few of its fares are in that. See `journal/decisions/ballots-for-many-gateways.md`.

use super::{Output, Sender, Session};
use flow::Ewma;
use protocol::merkle::Proof;
use protocol::wire::{NO_NAME, Request, Subscriber};
use protocol::{Height, Moment, Seat, Settlement, ShardId, TransferId};
use std::time::Duration;

/// A fare whose receipt has not come by then is timed no longer.
const LONGEST_TIMING: Duration = Duration::from_secs(1);
/// A session that brings this share of a shard's fares gets its ballots. Only a few can, however many sessions there are.
const LARGE_SHARE: f32 = 1.0 / 6.0;
/// What a block's counts still weigh when the next is counted.
const DECAY: f32 = 63.0 / 64.0;
/// So that a night without fares is soon forgotten.
const MOST_BLOCKS: u64 = 32;
/// Telling validators a new wait costs seven packets, so it is done at most this often.
const RETOLD_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Subscription {
    /// By which the leader tells its followers that we wait.
    name: Option<u64>,
    /// The wait that the name tells, and since when.
    told: (Duration, Moment),
    /// One fare at a time, and when it began.
    timed: Option<(TransferId, Moment)>,
    /// Until the leader's own receipt. That comes with or without ballots, so subscribing does not change it.
    wait: Ewma<8>,
    /// Our fares and all fares, lately. The blocks that hold none of ours are taken to be as large as the next that does.
    ours: f32,
    all: f32,
    height: Height,
}

impl Session {
    /// Before the fare is sent, so that its own ballots come.
    pub(super) fn weigh_ballots(&mut self, shard: ShardId, fare: TransferId, now: Moment) {
        let subscription = &mut self.shards[shard.slot()].subscription;
        subscription.timed.take_if(|(_, began)| now.since(*began) > LONGEST_TIMING);
        subscription.timed.get_or_insert((fare, now));
        // The margin keeps a figure that is near its limit from sending seven packets with each fare.
        let margin = if subscription.name.is_some() { 1.15 } else { 1.0 };
        let is_noticed = subscription.wait.get().mul_f32(margin) >= self.options.unnoticed_wait;
        let is_large = subscription.ours * margin > subscription.all * LARGE_SHARE;
        let is_wanted = self.options.direct_ballots && (is_noticed || is_large);
        let (wait, (told, told_at)) = (subscription.wait.get(), subscription.told);
        let is_outdated = is_wanted && wait.abs_diff(told) > told / 12 && now.since(told_at) >= RETOLD_AFTER;
        if is_wanted != subscription.name.is_some() || is_outdated {
            // A fare's id is as good as a random number, and sessions that share a name only get each other's ballots.
            let name = subscription.name.or(fare.0.first_chunk().copied().map(u64::from_le_bytes));
            let name = name.filter(|_| is_wanted).map(|name| Subscriber::name_with_wait(name, wait));
            (subscription.name, subscription.told) = (name, (wait, now));
            Seat::all().for_each(|seat| self.send_name(Sender { shard, seat }, name.unwrap_or(NO_NAME)));
        }
    }

    /// It need not have been verified. A liar gains by it only what it could by being slow, or by naming nobody.
    pub(super) fn time_receipts(
        &mut self,
        shard: ShardId,
        height: Height,
        settlements: &[(Settlement, Proof)],
        now: Moment,
    ) {
        let subscription = &mut self.shards[shard.slot()].subscription;
        let blocks = height.0.saturating_sub(std::mem::replace(&mut subscription.height, height).0).min(MOST_BLOCKS);
        let records = settlements.first().map_or(0, |(_, proof)| proof.len);
        subscription.ours = subscription.ours * DECAY + settlements.len() as f32;
        subscription.all = subscription.all * DECAY + blocks as f32 * records as f32;
        if let Some((_, began)) = subscription.timed.take_if(|(id, _)| settlements.iter().any(|(it, _)| it.id == *id)) {
            subscription.wait.record(now.since(began));
        }
    }

    /// A new link knows no name.
    pub(super) fn tell_name(&mut self, to: Sender) {
        if let Some(name) = self.shards[to.shard.slot()].subscription.name {
            self.send_name(to, name);
        }
    }

    fn send_name(&mut self, to: Sender, name: u64) {
        let state = &self.shards[to.shard.slot()];
        if state.is_up(to.seat) {
            self.outputs.push(Output::Send(state.committee.key(to.seat), Request::Subscribe { name }));
        }
    }
}

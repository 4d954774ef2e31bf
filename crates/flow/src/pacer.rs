//! L1: how far apart a leader's blocks are, and how much may be in flight. See `journal/decisions/pacing.md`.
//!
//! Each block costs seven syncs and a few dozen wake-ups, whatever is in it. When disks and processors are busy, closer
//! blocks only queue on them. And when they cannot keep up at all, what is in flight must shrink to what they finish
//! well within a timeout; the rest waits in the pool, where it can be told that the shard is busy.

use crate::Congestion;
use crate::tuning::{FAR_ROUND_TRIP, MAX_SUBSCRIBERS_WHEN_CONGESTED};
use protocol::{Height, Moment, WINDOW};
use std::collections::VecDeque;
use std::time::Duration;

/// A larger block would keep its first transfer waiting while the last is verified.
const FULL_BLOCK: usize = 2048;
const MIN_IN_FLIGHT: usize = 512;
/// Rounds may be slow for other shards' load, which refusing our own riders would not mend. So this many entries a second,
/// a little over a shard's share of rush hour, get through until they make a full block.
const ASSURED_RATE: u32 = 1_600;
const MAX_IN_FLIGHT: usize = 4 * FULL_BLOCK;
/// What is in flight should become final within this, besides the network's own delay.
const ROUND_AIMED_AT: Duration = Duration::from_millis(50);

/// No rider would notice closer blocks than this, and they would cost three times the processor time.
const UNNOTICED: Duration = Duration::from_millis(4);
/// A machine that cannot keep up gets blocks this many times the excess apart, up to twice the longest interval.
const OVERLOADED_FACTOR: u32 = 4;
/// From this much queueing on, each block waits for the votes that are due. See `journal/decisions/packed.md`.
const SELF_CLOCKED_FROM: Duration = Duration::from_micros(2_500);
/// From this much, spacing has run out, and locks ride with proposals. Until then, votes to all are quicker.
const CHAINED_FROM: Duration = Duration::from_micros(7_500);
/// L3: blocks are not spaced so widely that followers would depose us, whatever the settings say. The limit is half of
/// the leader's timeout, within these bounds. Clients turn to the followers after 500 ms at most, however long that is.
const WIDEST_SETTING: (Duration, Duration) = (Duration::from_millis(40), Duration::from_millis(250));

/// The operator's settings.
#[derive(Clone, Copy, Debug)]
pub struct Spacing {
    /// Blocks are three times this, times the excess of a round, apart. Beyond `longest`, twice this, times the queueing.
    pub factor: u32,
    pub shortest: Duration,
    pub longest: Duration,
}

/// What the leader has measured of its last blocks.
#[derive(Clone, Copy, Debug)]
pub struct Rounds {
    /// To a quorum, by the network alone.
    pub round_trip: Duration,
    pub congestion: Congestion,
    /// The excess of our own ballots on their way to the disk. The network has no part in it.
    pub own_excess: Duration,
    /// When the oldest block was proposed that still lacks a quorum's votes.
    pub unanswered_since: Option<Moment>,
}

impl Rounds {
    /// As much of their excess as queues like our own explain. Only that shrinks with fewer blocks.
    fn queueing(&self) -> Duration {
        self.congestion.excess().min(self.own_excess * 2)
    }
}

pub struct Pacer {
    spacing: Spacing,
    tried_at: Moment,
    /// How many entries may be in flight.
    limit: usize,
    flights: VecDeque<Flight>,
}

struct Flight {
    height: Height,
    proposed_at: Moment,
    entries: usize,
    /// Its own entries, and those that were ahead of it.
    load: usize,
}

impl Pacer {
    pub fn new(spacing: Spacing, least_timeout: Duration) -> Self {
        let widest = (least_timeout / 2).clamp(WIDEST_SETTING.0, WIDEST_SETTING.1);
        Self {
            spacing: Spacing {
                shortest: spacing.shortest.min(widest),
                longest: spacing.longest.min(widest),
                ..spacing
            },
            tried_at: Moment(0),
            limit: 2 * MIN_IN_FLIGHT,
            flights: VecDeque::new(),
        }
    }

    /// When a block may be made, if this many transfers wait.
    pub fn next_turn(&self, waiting: usize, rounds: Rounds) -> Moment {
        // A sliver of a block would cost as much as a whole one.
        if self.room() < waiting.clamp(1, self.full_block()) {
            Moment::NEVER
        } else if waiting >= self.full_block() {
            Moment(0)
        } else {
            // A further block would only queue behind one whose votes are overdue, and make the machines slower still.
            let turn = self.tried_at + self.interval(rounds);
            let is_overdue = rounds.unanswered_since.is_some_and(|since| since + rounds.round_trip <= turn);
            if rounds.queueing() >= SELF_CLOCKED_FROM && is_overdue { Moment::NEVER } else { turn }
        }
    }

    /// Until when the newest block's lock waits for the next proposal, so that commits share the votes' syncs and packets.
    pub fn lock_waits_until(&self, rounds: Rounds) -> Option<Moment> {
        (rounds.queueing() >= CHAINED_FROM).then(|| self.tried_at + self.interval(rounds))
    }

    /// So many transfers wait for no interval.
    pub fn full_block(&self) -> usize {
        FULL_BLOCK.min(self.limit / 2)
    }

    pub fn interval(&self, rounds: Rounds) -> Duration {
        let (Spacing { factor, longest, .. }, excess) = (self.spacing, rounds.congestion.excess());
        let closest = UNNOTICED.min(rounds.congestion.quickest_round() * factor);
        let for_slack = (excess * 3 * factor).max(closest).min(longest);
        let for_overload = (excess * OVERLOADED_FACTOR).max(rounds.queueing() * 2 * factor);
        let for_machines = for_slack.max(for_overload.min(longest * 2));
        // A window of blocks must last for a round trip.
        let for_network = rounds.round_trip * 2 / WINDOW as u32;
        for_machines.max(for_network).max(self.spacing.shortest)
    }

    /// Whether blocks are as far apart as they may be, and rounds still take a good part of that.
    pub fn is_congested(&self, rounds: Rounds) -> bool {
        rounds.congestion.excess() > self.spacing.longest / 4
    }

    /// To how many clients of a block the ballots may go. Their packets must not add to what congests a machine.
    pub fn max_subscribers(&self, rounds: Rounds) -> usize {
        match self.interval(rounds) {
            _ if rounds.round_trip < FAR_ROUND_TRIP => 0,
            interval if interval > rounds.round_trip => MAX_SUBSCRIBERS_WHEN_CONGESTED,
            _ => usize::MAX,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.flights.is_empty()
    }

    /// How many transfers the next block may take.
    pub fn room(&self) -> usize {
        self.limit.saturating_sub(self.in_flight()).min(FULL_BLOCK)
    }

    fn in_flight(&self) -> usize {
        self.flights.iter().map(|flight| flight.entries).sum()
    }

    pub fn tried(&mut self, now: Moment) {
        self.tried_at = now;
    }

    pub fn proposed(&mut self, height: Height, entries: usize, now: Moment) {
        self.flights.push_back(Flight { height, proposed_at: now, entries, load: self.in_flight() + entries });
    }

    /// The limit moves towards the load that would have taken just the time aimed at, by at most half or double.
    pub fn finalized(&mut self, height: Height, rounds: Rounds, now: Moment) {
        let mut newest = None;
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.height <= height) {
            newest = Some(flight);
        }
        let Some(Flight { proposed_at, load, .. }) = newest else { return };
        let took = now.since(proposed_at).saturating_sub(rounds.round_trip * 2);
        let bearable = (load as f64 * ROUND_AIMED_AT.div_duration_f64(took.max(Duration::from_millis(1)))) as usize;
        let bounds = if took > ROUND_AIMED_AT { (self.limit / 2, self.limit) } else { (self.limit, self.limit * 2) };
        let assured = ((now.since(proposed_at) * ASSURED_RATE).as_secs() as usize).clamp(MIN_IN_FLIGHT, FULL_BLOCK);
        self.limit = bearable.clamp(bounds.0, bounds.1).clamp(assured, MAX_IN_FLIGHT);
    }

    pub fn begin_view(&mut self) {
        self.flights.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// The interval in ms, and whether any number of clients get ballots, after rounds of these lengths in turn.
    fn decide(round_trip: u64, rounds: &[u64], entries: usize) -> (u64, bool) {
        let pacer = Pacer::new(Spacing { factor: 6, shortest: ms(0), longest: ms(30) }, ms(60));
        let mut congestion = Congestion::default();
        for (number, &round) in (0..400).zip(rounds.iter().cycle()) {
            congestion.record(ms(round), entries, false, Moment(10_000 * number));
        }
        let rounds = Rounds { round_trip: ms(round_trip), congestion, own_excess: ms(0), unanswered_since: None };
        (pacer.next_turn(1, rounds).0 / 1_000, pacer.max_subscribers(rounds) > MAX_SUBSCRIBERS_WHEN_CONGESTED)
    }

    #[test]
    fn a_busier_machine_gets_fewer_blocks_and_fewer_packets() {
        let decisions = [23, 25, 32, 46, 122].map(|slower| decide(20, &[22, slower], 10));
        assert_eq!(decisions, [(5, true), (14, true), (30, false), (46, false), (60, false)]);
    }

    fn rounds_up_to(slowest: u64, unanswered_since: Option<Moment>) -> Rounds {
        let mut congestion = Congestion::default();
        (0..400).for_each(|it| congestion.record(ms([22, slowest][it % 2]), 10, false, Moment(10_000 * it as u64)));
        Rounds { round_trip: ms(20), congestion, own_excess: congestion.excess(), unanswered_since }
    }

    #[test]
    fn only_on_a_full_machine_does_a_block_wait_for_overdue_votes_and_a_lock_for_a_block() {
        let pacer = Pacer::new(Spacing { factor: 6, shortest: ms(25), longest: ms(30) }, ms(60));
        let far = Rounds { round_trip: ms(80), ..rounds_up_to(46, Some(Moment(0))) };
        let cases = [rounds_up_to(23, Some(Moment(0))), rounds_up_to(46, Some(Moment(0))), rounds_up_to(46, None), far];
        let turn = Moment(60_000);
        assert_eq!(cases.map(|it| pacer.next_turn(1, it)), [Moment(25_000), Moment::NEVER, turn, turn]);
        assert_eq!(cases.map(|it| pacer.lock_waits_until(it)), [None, Some(turn), Some(turn), Some(turn)]);
    }

    #[test]
    fn queues_on_our_own_machine_space_blocks_further_than_the_networks_jitter() {
        let pacer = Pacer::new(Spacing { factor: 6, shortest: ms(0), longest: ms(30) }, ms(60));
        let interval = |own| pacer.interval(Rounds { own_excess: ms(own), ..rounds_up_to(32, None) }).as_millis();
        assert_eq!([0, 2, 9].map(interval), [30, 48, 53]);
    }

    #[test]
    fn rounds_that_others_make_slow_leave_room_for_a_share_of_rush_hour() {
        let room_after = |round_ms| {
            let mut pacer = Pacer::new(Spacing { factor: 6, shortest: ms(0), longest: ms(30) }, ms(60));
            pacer.proposed(Height(1), 100, Moment(0));
            pacer.finalized(Height(1), rounds_up_to(46, None), Moment(0) + ms(round_ms));
            pacer.room()
        };
        assert_eq!([200, 1_000, 5_000].map(room_after), [512, 1_600, 2_048]);
    }

    #[test]
    fn a_steady_sync_a_large_block_and_one_slow_round_are_no_congestion() {
        let one_slow = [[22; 399].as_slice(), &[90]].concat();
        assert_eq!([decide(20, &[70], 10), decide(20, &[22, 26], 200), decide(20, &one_slow, 10)], [(5, true); 3]);
    }

    #[test]
    fn a_window_of_blocks_lasts_two_round_trips_and_a_near_network_needs_no_direct_ballots() {
        assert_eq!([decide(60, &[61], 10), decide(1, &[2], 10)], [(15, true), (4, false)]);
    }
}

//! L1: how far apart a leader's blocks are, and how much may be in flight. See `journal/decisions/pacing.md`.
//!
//! Each block costs seven syncs and a few dozen wake-ups, whatever is in it. When disks and processors are busy, closer
//! blocks only queue on them. And when they cannot keep up at all, what is in flight must shrink to what they finish
//! well within a timeout; the rest waits in the pool, where it can be told that the shard is busy.

use crate::Crowding;
use crate::tuning::{FAR_ROUND_TRIP, MAX_SUBSCRIBERS_WHEN_CONGESTED};
use protocol::{Height, Moment, WINDOW};
use std::collections::VecDeque;
use std::time::Duration;

/// A larger block would keep its first transfer waiting while the last is verified.
const FULL_BLOCK: usize = 2048;
const MIN_IN_FLIGHT: usize = 256;
const MAX_IN_FLIGHT: usize = 2 * FULL_BLOCK;
/// What is in flight should become final within this, besides the network's own delay.
const ROUND_AIMED_AT: Duration = Duration::from_millis(100);

/// No rider would notice closer blocks than this, and they would cost three times the processor time.
const UNNOTICED: Duration = Duration::from_millis(4);
/// Between these percentages of crowding, blocks go from one round apart to the full spacing.
const ROOMY: u32 = 10;
const CROWDED: u32 = 50;
/// Up to this the full spacing is doubled: on a crowded machine, closer blocks do not help the slowest fares.
const DOUBLED_UP_TO: Duration = Duration::from_millis(25);
/// L3: blocks are not spaced so widely that followers would depose us, whatever the settings say. The limit is half of
/// the leader's timeout, within these bounds. Clients turn to the followers after 500 ms at most, however long that is.
const WIDEST_SETTING: (Duration, Duration) = (Duration::from_millis(40), Duration::from_millis(250));

/// The operator's settings.
#[derive(Clone, Copy, Debug)]
pub struct Spacing {
    /// On a crowded machine, blocks are this many times the congestion apart.
    pub factor: u32,
    pub shortest: Duration,
    pub longest: Duration,
}

/// What the leader has measured of its last blocks.
#[derive(Clone, Copy, Debug)]
pub struct Rounds {
    /// To a quorum, by the network alone.
    pub round_trip: Duration,
    /// How much longer than that it takes a quorum to vote.
    pub congestion: Duration,
}

pub struct Pacer {
    pub crowding: Option<Crowding>,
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
            crowding: None,
            spacing: Spacing {
                shortest: spacing.shortest.min(widest),
                longest: spacing.longest.min(widest),
                ..spacing
            },
            tried_at: Moment(0),
            limit: MAX_IN_FLIGHT / 4,
            flights: VecDeque::new(),
        }
    }

    /// When a block may be made, if this many transfers wait.
    pub fn next_turn(&self, waiting: usize, rounds: Rounds) -> Moment {
        // A sliver of a block would cost as much as a whole one.
        if self.room() < waiting.min(self.limit / 2).clamp(1, FULL_BLOCK) {
            Moment::NEVER
        } else if waiting >= self.limit.min(FULL_BLOCK) {
            Moment(0)
        } else {
            self.tried_at + self.interval(rounds)
        }
    }

    pub fn interval(&self, rounds: Rounds) -> Duration {
        let congestion = rounds.congestion;
        let widest = congestion * self.spacing.factor;
        let closest = congestion.max(UNNOTICED).min(widest);
        // On a wide network a closer block gains a rider less than the processor time that it takes costs the others.
        let thrifty = DOUBLED_UP_TO.min(2 * widest).max(rounds.round_trip * 3 / 2);
        let widest = if self.crowding.is_some() { widest.max(thrifty) } else { widest };
        let crowding = self.crowding.map_or(CROWDED, Crowding::percent).clamp(ROOMY, CROWDED);
        let spacing = closest + (widest - closest) * (crowding - ROOMY) / (CROWDED - ROOMY);
        let for_machines = self.stretch(spacing.min(self.spacing.longest)).max(congestion.min(spacing));
        // A window of blocks must last for a round trip.
        let for_network = rounds.round_trip * 2 / WINDOW as u32;
        for_machines.max(for_network).max(self.spacing.shortest)
    }

    /// On a machine that is nearly full, waits rise so steeply that any processor time saved is worth a later block.
    fn stretch(&self, interval: Duration) -> Duration {
        interval + interval.mul_f64(0.75 * self.crowding.map_or(0.0, Crowding::excess))
    }

    /// Whether blocks are as far apart as they may be, and rounds still take a good part of that.
    pub fn is_congested(&self, rounds: Rounds) -> bool {
        rounds.congestion > self.spacing.longest / 2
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
        self.limit = bearable.clamp(bounds.0, bounds.1).clamp(MIN_IN_FLIGHT, MAX_IN_FLIGHT);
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

    /// The interval in ms, and whether any number of clients get ballots.
    fn decide(share_in_use: f64, round_trip: u64, congestion: u64) -> (u64, bool) {
        let mut pacer = Pacer::new(Spacing { factor: 6, shortest: ms(0), longest: ms(40) }, ms(60));
        pacer.crowding = Some(Crowding::of(share_in_use));
        let rounds = Rounds { round_trip: ms(round_trip), congestion: ms(congestion) };
        (pacer.next_turn(1, rounds).0 / 1_000, pacer.max_subscribers(rounds) > MAX_SUBSCRIBERS_WHEN_CONGESTED)
    }

    #[test]
    fn a_busier_machine_gets_fewer_blocks_and_fewer_packets() {
        let decisions = [(0.0, 2), (0.2, 2), (0.6, 2), (0.6, 10), (0.9, 10)].map(|it| decide(it.0, 20, it.1));
        assert_eq!(decisions, [(5, true), (10, true), (30, false), (40, false), (70, false)]);
    }

    #[test]
    fn a_window_of_blocks_lasts_two_round_trips_and_a_near_network_needs_no_direct_ballots() {
        assert_eq!([decide(0.0, 60, 1), decide(0.0, 1, 1)], [(15, true), (4, false)]);
    }
}

//! L1: the leader's one controller. It goes by its own wait for a processor and by the votes for its blocks, and decides how
//! far apart blocks are, how much may be in flight, and where votes go. It takes nobody's word. See `journal/decisions/pacing-by-the-run-queue.md`.
//!
//! Each block costs seven syncs and a few dozen wake-ups, whatever is in it. So when disks and processors are busy, blocks
//! go further apart. When they cannot keep up at all, the window fills, and the rest waits in the pool or is told `busy`.

mod ballots;
mod excess;
mod window;

use crate::Ewma;
use ballots::BallotBudget;
use excess::Excess;
use protocol::{Height, Moment, SEATS, Seat, WEAK_QUORUM, WINDOW};
use std::collections::VecDeque;
use std::time::Duration;
use window::Window;

/// No rider would notice closer blocks than this, and they would cost three times the processor time.
const UNNOTICED: Duration = Duration::from_millis(4);
/// The pressure is moderate above the first of these intervals, and high from the second.
const PRESSED: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(30));
/// Blocks are this many waits for a processor apart. A fare takes about twenty turns, and closer blocks lengthen them all.
const WAITS_PER_INTERVAL: u32 = 40;
/// See `journal/decisions/fewer-blocks-on-a-wide-network.md` for these two.
const WEIGHT_WITHIN_A_ROUND_TRIP: u32 = 3;
const LONGEST_FOR_DISTANCE: Duration = Duration::from_millis(20);
/// From this round trip on, ballots skip the leader. On a nearer network, the packets cost more than the trip saves.
const FAR_ROUND_TRIP: Duration = Duration::from_millis(2);

/// The operator's settings.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spacing {
    /// Blocks are at least this many times the excess of a vote apart.
    pub factor: u32,
    pub shortest: Duration,
    /// A full machine goes up to twice this.
    pub longest: Duration,
}

/// How short the shard is of processors and disks, and so what it spends on a shorter wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    /// Votes go to all seven at the first doubt.
    Low,
    /// They do so only while a seat is missing.
    Moderate,
    /// Spacing has run out. A block waits for the votes that are overdue, and its lock rides with the next proposal.
    High,
}

#[derive(Default)]
pub struct Pacer {
    spacing: Spacing,
    /// To a quorum, by the network alone.
    round_trip: Duration,
    /// Of each follower's votes for our blocks.
    votes: [Option<Excess>; SEATS],
    /// Of our own ballots on their way to the disk. The network has no part in it.
    own: Excess,
    /// The third lowest of `votes`, which two liars can neither hide nor fake.
    typical: Excess,
    /// What each of our turns has lately waited for a processor.
    queued: Ewma<4>,
    /// The interval that our own wait for a processor asks for.
    for_processors: Ewma<16>,
    window: Window,
    ballots: BallotBudget,
    /// Our last few blocks, oldest first.
    flights: VecDeque<Flight>,
    answered: Height,
    /// Whether some follower has voted for none of our last blocks.
    lacks_a_seat: bool,
    tried_at: Moment,
}

struct Flight {
    height: Height,
    proposed_at: Moment,
    entries: usize,
    /// Its own entries, and those that awaited their votes ahead of it.
    load: usize,
    has_voted: [bool; SEATS],
    first_vote: Option<Moment>,
}

impl Pacer {
    pub fn new(spacing: Spacing) -> Self {
        Self { spacing, ..Self::default() }
    }

    pub fn set_round_trip(&mut self, to_quorum: Duration) {
        self.round_trip = to_quorum;
        if self.flights.is_empty() {
            self.window.assume(to_quorum);
        }
    }

    /// A round may stand still for so long, for our own stalls and a quorum's. Fewer fares would not shorten that.
    pub fn set_stalls(&mut self, in_a_round: Duration) {
        // But a queue in which every turn waits may be of our load's making.
        self.window.stalls = in_a_round.saturating_sub(self.queued.get() * WAITS_PER_INTERVAL / 3);
    }

    /// L3: how long any leader may stall on a machine that is as crowded as ours.
    pub fn in_queues(&self) -> Duration {
        self.queued.get() * WAITS_PER_INTERVAL
    }

    pub fn stalls(&self) -> Duration {
        self.window.stalls
    }

    /// The blocks of the last view will get no more votes.
    pub fn begin_view(&mut self) {
        (self.votes, self.flights, self.answered) = Default::default();
        self.window.begin_view();
    }

    /// A ballot of ours `took` so long to reach the disk.
    pub fn released(&mut self, took: Duration, now: Moment) {
        self.own.record(took, 0, now);
        // A new leader has timed no votes, and must not take a full machine for an idle one.
        if self.flights.is_empty() {
            self.typical = Excess::like(&self.own);
        }
    }

    /// Our last few turns have each waited so long for a processor. One stall is no queue, so it counts only so far.
    pub fn queued(&mut self, each_turn: Duration) {
        self.queued.record(each_turn);
        self.for_processors.record((each_turn * WAITS_PER_INTERVAL).min(PRESSED.1 * 4));
    }

    /// It was time for a block, whether or not there was anything to put in it.
    pub fn tried(&mut self, now: Moment) {
        self.tried_at = now;
    }

    pub fn proposed(&mut self, height: Height, entries: usize, now: Moment) {
        let load = self.load() + entries;
        let (has_voted, first_vote) = Default::default();
        self.flights.push_back(Flight { height, proposed_at: now, entries, load, has_voted, first_vote });
        self.flights.drain(..self.flights.len().saturating_sub(3 * WINDOW));
    }

    /// A follower's vote has come, in time or not.
    pub fn voted(&mut self, seat: Seat, height: Height, now: Moment) {
        let Some(flight) = self.flights.iter_mut().rfind(|flight| flight.height == height) else { return };
        if std::mem::replace(&mut flight.has_voted[seat.index()], true) {
            return;
        }
        flight.first_vote.get_or_insert(now);
        let votes = self.votes[seat.index()].get_or_insert(Excess::like(&self.typical));
        votes.record(now.since(flight.proposed_at), flight.entries, now);
        let recent = self.flights.iter().rev().take(WINDOW);
        let is_voting = |seat: &usize| recent.clone().any(|flight| flight.has_voted[*seat]);
        let mut all = [None; SEATS];
        (0..SEATS).filter(is_voting).for_each(|seat| all[seat] = self.votes[seat]);
        all.sort_unstable_by_key(|it| it.map_or(Duration::MAX, |it| it.get()));
        self.typical = all[WEAK_QUORUM - 1].unwrap_or(self.typical);
        self.lacks_a_seat = all[SEATS - 2].is_none();
    }

    /// A quorum has voted for the block, and so for all below it.
    pub fn answered(&mut self, height: Height, now: Moment) {
        let flight = self.unanswered().find(|flight| flight.height == height);
        if let Some(&Flight { load, proposed_at, first_vote, .. }) = flight {
            self.window.answered(load, first_vote.unwrap_or(now).since(proposed_at), now.since(proposed_at), now);
        }
        self.answered = self.answered.max(height);
    }

    fn unanswered(&self) -> impl Iterator<Item = &Flight> {
        self.flights.iter().rev().take_while(|flight| flight.height > self.answered)
    }

    fn load(&self) -> usize {
        self.unanswered().map(|flight| flight.entries).sum()
    }

    /// By how much a typical follower's vote is later than its quickest.
    pub fn excess(&self) -> Duration {
        self.typical.get()
    }

    /// The interval that the processors and the disks ask for.
    fn for_machines(&self) -> Duration {
        // If our own ballots meet no queue, most of the excess is the network's jitter, which fewer blocks would not lessen.
        let for_disks = self.excess().min(self.own.get() * 2 + UNNOTICED * 3 / 4) * self.spacing.factor;
        // On a full machine, each of a sync's sleeps ends in the queue for a processor too.
        let for_processors = self.for_processors.get();
        for_processors.max(for_disks * if for_processors >= PRESSED.1 { 2 } else { 1 })
    }

    /// On a wide network a fare is mostly on its way. Close blocks then gain it little, and their packets and wake-ups come
    /// back as queues on every trip. So up to a round trip, a wait for a processor counts several times.
    fn for_distance(&self) -> Duration {
        (self.for_processors.get() * WEIGHT_WITHIN_A_ROUND_TRIP).min(self.round_trip).min(LONGEST_FOR_DISTANCE)
    }

    pub fn interval(&self) -> Duration {
        let closest = UNNOTICED.min(self.typical.quickest() * self.spacing.factor).min(self.spacing.longest);
        // A window of blocks must last for a round trip.
        let for_network = self.round_trip * 2 / WINDOW as u32;
        // A block that needs a second round then waits for the next, so that must come sooner.
        let is_chained = self.lacks_a_seat && self.pressure() == Pressure::High;
        let longest = self.spacing.longest * if is_chained { 1 } else { 2 };
        self.for_machines()
            .max(self.for_distance())
            .min(longest)
            .max(closest)
            .max(for_network)
            .max(self.spacing.shortest)
    }

    pub fn pressure(&self) -> Pressure {
        match self.for_machines() {
            interval if interval >= PRESSED.1 => Pressure::High,
            interval if interval.max(self.spacing.shortest) > PRESSED.0 => Pressure::Moderate,
            _ => Pressure::Low,
        }
    }

    /// L4: how far to hold back work that no fare waits for: from 0 under low pressure, to 1 at twice that interval.
    pub fn restraint(&self) -> f64 {
        (self.for_machines().max(self.spacing.shortest).div_duration_f64(PRESSED.0) - 1.0).clamp(0.0, 1.0)
    }

    /// When a block may be made, if this many transfers wait.
    pub fn next_turn(&self, waiting: usize) -> Moment {
        let turn = self.tried_at + self.interval();
        let is_overdue = |oldest: &Flight| oldest.proposed_at + self.round_trip <= turn;
        // A sliver of a block would cost as much as a whole one.
        if self.load() > 0 && self.room() < waiting.clamp(1, self.full_block()) {
            Moment::NEVER
        } else if waiting >= self.full_block() {
            Moment(0)
        } else if self.pressure() == Pressure::High && self.unanswered().last().is_some_and(is_overdue) {
            Moment::NEVER
        } else {
            turn
        }
    }

    /// Whether votes are late by a good part of the longest interval.
    pub fn is_congested(&self) -> bool {
        self.excess() > self.spacing.longest / 4
    }

    /// So many transfers wait for no interval.
    fn full_block(&self) -> usize {
        self.window.full_block()
    }

    /// How many transfers the next block may take.
    pub fn room(&self) -> usize {
        self.window.room(self.load())
    }

    /// How many entries may await their votes.
    pub fn window(&self) -> usize {
        self.window.limit()
    }

    /// Until when the newest block's lock waits for the next proposal, so that commits share the votes' syncs and packets.
    pub fn lock_waits_until(&self) -> Option<Moment> {
        (self.pressure() == Pressure::High).then(|| self.tried_at + self.interval())
    }

    /// Whether a trip across the network takes longer than the extra packets that would save it.
    pub fn is_far(&self) -> bool {
        self.round_trip >= FAR_ROUND_TRIP
    }

    /// To how many clients of the next block the ballots may go.
    pub fn max_subscribers(&self, now: Moment) -> usize {
        if self.is_far() { self.ballots.room(self.for_machines(), now) } else { 0 }
    }

    /// A block's ballots go to so many clients.
    pub fn named(&mut self, clients: usize, now: Moment) {
        self.ballots.spend(clients, self.for_machines(), now);
    }
}

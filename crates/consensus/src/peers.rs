//! What we hear of the other six. None of it is proof: it only guides timeouts, and whom to ask.

use flow::tuning::MAX_DELAY;
use flow::{PeerTimes, RoundTrip};
use protocol::wire::Heartbeat;
use protocol::{Height, Moment, QUORUM, SEATS, Seat, WEAK_QUORUM};
use std::time::Duration;

/// Everyone tells everyone where it stands this often. The leader is heard much more often than that.
pub(crate) const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);

/// L3: a peer has missed a heartbeat.
const GONE_AFTER: Duration = GOSSIP_INTERVAL.saturating_add(MAX_DELAY);

/// Several round trips in a row that are this much longer than the least mean that the network itself has changed.
const LONGER_PATH: Duration = Duration::from_millis(80);

/// G4: a peer is mute once blocks have become final for this long without a ballot of its.
pub(crate) const MUTE_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Default)]
pub struct Peers([Peer; SEATS]);

#[derive(Clone, Copy, Debug, Default)]
struct Peer {
    heard_at: Moment,
    link_down: bool,
    /// It was gone, and has not yet told of a height near ours. Until then it is heard, but cannot vote.
    is_returning: bool,
    /// It has told of a height since, and that was far below ours. It cannot lead either.
    is_behind: bool,
    /// When it last sent more than its ration (M7).
    flooded_at: Option<Moment>,
    inactive: bool,
    final_height: Height,
    /// For how long blocks have become final, while it said that it takes part, since we last saw it sign.
    unsigned_for: Duration,
    /// Its last heartbeat's `sent_at`, and when that came.
    to_echo: Option<(Moment, Moment)>,
    /// The same for the one before.
    earlier_echo: Option<(Moment, Moment)>,
    round_trip: Option<RoundTrip>,
    /// Its last few round trips, as they were measured.
    samples: [Duration; 3],
    /// How long its disk or its stalls often hold it up, by its own word.
    lateness: Duration,
    /// A round trip that began before this includes a stall of our own.
    timed_from: Moment,
}

/// Both rise slowly, so that one pause does not make us patient for long.
fn smoothed(RoundTrip { usual, least }: RoundTrip, sample: Duration) -> RoundTrip {
    let usual = (usual + sample.min(usual * 2 + Duration::from_millis(20))) / 2;
    RoundTrip { usual, least: sample.min(least + least / 8 + Duration::from_micros(20)) }
}

impl Peers {
    pub(crate) fn new(now: Moment) -> Self {
        Self([Peer { heard_at: now, ..Peer::default() }; SEATS])
    }

    pub(crate) fn forget(&mut self, seat: Seat, now: Moment) {
        self.0[seat.index()] = Peer { heard_at: now, ..Peer::default() };
    }

    pub(crate) fn heard(&mut self, seat: Seat, now: Moment) {
        let is_returning = self.is_gone(seat, now);
        let peer = &mut self.0[seat.index()];
        (peer.heard_at, peer.link_down, peer.is_returning) = (now, false, is_returning);
    }

    pub(crate) fn told_height(&mut self, seat: Seat, is_near_ours: bool) {
        let peer = &mut self.0[seat.index()];
        peer.is_returning &= !is_near_ours;
        peer.is_behind = peer.is_returning;
    }

    pub(crate) fn can_lead(&self, seat: Seat) -> bool {
        self.is_active(seat) && !self.0[seat.index()].is_behind
    }

    pub(crate) fn flooded(&mut self, seat: Seat, now: Moment) {
        self.0[seat.index()].flooded_at = Some(now);
    }

    pub(crate) fn set_link(&mut self, seat: Seat, up: bool) {
        self.0[seat.index()].link_down = !up;
    }

    pub(crate) fn set_final_height(&mut self, seat: Seat, height: Height) {
        self.0[seat.index()].final_height = height;
    }

    pub(crate) fn set_active(&mut self, seat: Seat, active: bool) {
        self.0[seat.index()].inactive = !active;
    }

    pub(crate) fn saw_sign(&mut self, seat: Seat) {
        self.0[seat.index()].unsigned_for = Duration::ZERO;
    }

    /// Returns the new sum. No step is longer than an idle shard's, so a stall counts against nobody.
    pub(crate) fn add_unsigned(&mut self, seat: Seat, step: Duration) -> Duration {
        let unsigned_for = &mut self.0[seat.index()].unsigned_for;
        *unsigned_for += step.min(GOSSIP_INTERVAL);
        *unsigned_for
    }

    pub fn mute_for(&self, seat: Seat) -> Option<Duration> {
        Some(self.0[seat.index()].unsigned_for).filter(|&it| it >= MUTE_AFTER)
    }

    pub(crate) fn stalled_until(&mut self, now: Moment) {
        self.0.iter_mut().for_each(|peer| peer.timed_from = now);
    }

    pub(crate) fn time_heartbeat(&mut self, seat: Seat, heartbeat: &Heartbeat, now: Moment) {
        let peer = &mut self.0[seat.index()];
        peer.lateness = flow::lateness_of_byte(heartbeat.ballot_ms);
        peer.earlier_echo = peer.to_echo.replace((heartbeat.sent_at, now)).filter(|&(at, _)| at <= heartbeat.sent_at);
        if let Some(echo) = heartbeat.echo.filter(|echo| (peer.timed_from..=now).contains(echo)) {
            let sample = now.since(echo);
            peer.samples = [sample, peer.samples[0], peer.samples[1]];
            let first = sample.min(Duration::from_millis(50));
            let mut trip = smoothed(peer.round_trip.unwrap_or(RoundTrip { usual: first, least: first }), sample);
            let lately = peer.samples.into_iter().min().unwrap_or_default();
            if lately > trip.least + LONGER_PATH {
                trip.least = lately;
            }
            peer.round_trip = Some(trip);
        }
    }

    /// A follower echoes each heartbeat once, so that one that was held up counts once. A leader is measured all the time,
    /// so it echoes the quicker of the last two.
    pub(crate) fn echo(&mut self, seat: Seat, leading: bool, now: Moment) -> Option<Moment> {
        let peer = &mut self.0[seat.index()];
        let candidates = if leading { [peer.to_echo, peer.earlier_echo] } else { [peer.to_echo.take(), None] };
        candidates.into_iter().flatten().map(|(sent_at, came_at)| sent_at + now.since(came_at)).max()
    }

    /// Whether all of its last few round trips took longer than that.
    pub(crate) fn is_slower_than(&self, seat: Seat, limit: Duration) -> bool {
        self.0[seat.index()].samples.iter().all(|&sample| sample > limit)
    }

    pub(crate) fn lateness(&self, seat: Seat) -> Duration {
        self.0[seat.index()].lateness
    }

    /// What three peers say that they are held up by, so an honest one, and one of any quorum.
    pub(crate) fn lateness_of_a_quorum(&self) -> Duration {
        let mut times = self.0.map(|peer| peer.lateness);
        times.sort_unstable();
        times[SEATS - WEAK_QUORUM].min(MAX_DELAY)
    }

    /// What the leader and the other `followers` need. One may be silent for as long as it syncs.
    pub(crate) fn times(&self, leader: Seat, followers: impl Iterator<Item = Seat>, now: Moment) -> PeerTimes {
        let mut times = PeerTimes { leaders_sync: self.lateness(leader), ..PeerTimes::default() };
        for peer in followers.map(|seat| &self.0[seat.index()]) {
            if peer.link_down || now.since(peer.heard_at) > GONE_AFTER + peer.lateness * 2 {
                times.followers_gone += 1;
            } else {
                times.add_follower(peer.round_trip.unwrap_or_default().least, peer.lateness);
            }
        }
        times
    }

    /// The most by which recent round trips to two peers, the leader apart, have exceeded the network's share.
    /// One that is gone, or has been silent since `called_at`, is the slowest of all:
    /// with two gone, any leader needs every other vote.
    pub(crate) fn second_worst_delay(&self, leader: Seat, called_at: Moment, now: Moment) -> Duration {
        let delay = |peer: &Peer| Some(peer.samples.into_iter().max()?.saturating_sub(peer.round_trip?.least));
        let mut delays = [Duration::ZERO; SEATS];
        for seat in Seat::all().filter(|&seat| seat != leader) {
            let is_gone = self.is_gone(seat, now) || self.heard_at(seat) < called_at;
            delays[seat.index()] =
                if is_gone { Duration::MAX } else { delay(&self.0[seat.index()]).unwrap_or_default() };
        }
        delays.sort_unstable();
        delays[SEATS - 2]
    }

    /// Whether no leader can count on its votes: it has missed a heartbeat and not caught up since, or floods us, as only a liar does.
    pub(crate) fn is_gone(&self, seat: Seat, now: Moment) -> bool {
        let peer = &self.0[seat.index()];
        let is_recent = |at| now.since(at) <= GONE_AFTER;
        peer.link_down || peer.is_returning || !is_recent(peer.heard_at) || peer.flooded_at.is_some_and(is_recent)
    }

    pub fn heard_at(&self, seat: Seat) -> Moment {
        self.0[seat.index()].heard_at
    }

    pub fn is_link_down(&self, seat: Seat) -> bool {
        self.0[seat.index()].link_down
    }

    pub fn is_active(&self, seat: Seat) -> bool {
        !self.0[seat.index()].inactive
    }

    /// Whether it has missed several heartbeats.
    pub fn is_quiet(&self, seat: Seat, now: Moment) -> bool {
        now.since(self.0[seat.index()].heard_at) > GOSSIP_INTERVAL * 3
    }

    pub fn final_height(&self, seat: Seat) -> Height {
        self.0[seat.index()].final_height
    }

    /// The highest that three peers claim to be final, and so one honest one.
    pub fn backed_height(&self) -> Height {
        let mut heights = self.0.map(|peer| peer.final_height);
        heights.sort_unstable();
        heights[SEATS - WEAK_QUORUM]
    }

    /// The usual round trip to enough peers for a quorum. Two slow or lying ones cannot raise it.
    pub fn round_trip(&self) -> Duration {
        self.to_quorum(|trip| trip.usual)
    }

    /// The network's share of that.
    pub fn least_round_trip(&self) -> Duration {
        self.to_quorum(|trip| trip.least)
    }

    /// By how much the network makes the answers of these seats later than a quorum's. One that is over twice as far is
    /// not worth waiting for, since a second round is done by then.
    pub(crate) fn beyond_quorum(&self, seats: impl Iterator<Item = Seat>) -> Duration {
        let to_quorum = self.least_round_trip();
        let beyond = seats.filter_map(|seat| Some(self.0[seat.index()].round_trip?.least.saturating_sub(to_quorum)));
        beyond.filter(|&it| it < to_quorum).max().unwrap_or_default()
    }

    fn to_quorum(&self, measure: impl Fn(RoundTrip) -> Duration) -> Duration {
        // Ourselves, and peers not yet measured, count as near.
        let mut trips = self.0.map(|peer| peer.round_trip.map_or(Duration::ZERO, &measure));
        trips.sort_unstable();
        trips[QUORUM - 1]
    }
}

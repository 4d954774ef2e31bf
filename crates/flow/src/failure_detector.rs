//! L3: what a leader owes, and by when. See `journal/decisions/failure-detector.md`.
//!
//! Every deadline follows from the network's round trip and from the delays that this validator has met itself, however
//! the pacer spaces its blocks. So a machine that is slow for load grows patient, and nothing that a leader keeps back makes anyone wait longer for it.

use crate::detours::Detours;
use crate::peak::Peak;
use crate::quorum::{PeerTimes, Quorum};
use crate::tuning::*;
use crate::{Backoff, Pressure, TokenBucket};
use protocol::{FAULTS, Height, Moment, SEATS};
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// To be heard.
    Heartbeat,
    /// To open its view, to finish the blocks that we have signed, and to go on making blocks.
    Finality,
    /// To be about as near as the others.
    RoundTrip,
    /// To include what we forward.
    Inclusion,
    /// To serve its clients itself.
    Service,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RoundTrip {
    /// With the time spent waiting for both processes.
    pub usual: Duration,
    /// The network's share alone.
    pub least: Duration,
}

pub struct FailureDetector {
    least_timeout: Duration,
    /// To a quorum, which two liars cannot lift above every honest peer's.
    round_trip: RoundTrip,
    /// How late we have woken, and how long our ballots have taken to leave.
    delays: Peak,
    /// The same, watched more closely while we lead. Our followers need not share these, so no timeout rests on them.
    stalls: Peak,
    /// As the leader of a busy shard: when we mean to run again at the latest.
    runs_by: Moment,
    /// What the last block may add to a ballot without any stall.
    block_work: Duration,
    /// M8: a leader that turns a flood away has long turns, and so would any other.
    is_at_rate: bool,
    signed_at: Option<Moment>,
    /// How long the last few ballots took to leave.
    ballot_times: [Duration; 3],
    /// The delay of the second slowest other follower. If the leader lies, at most one of those does.
    followers_delay: Duration,
    /// M8: for how long the shard's rate may hold up what we forward.
    hold_by_rate: Duration,
    quorum: Quorum,
    /// Each block that we sign adds [`QUIET_INTERVAL`].
    blocks: TokenBucket,
    /// How far blocks had gained on that interval, at the last one.
    gained: Duration,
    /// What clients cause must never lengthen the timeout for silence, so there are two of these.
    views: Backoff,
    inclusion: Backoff,
    /// For a leader's round trips. If one leader after another fills its link, the next would too.
    full_links: Backoff,
    detours: Detours,
    view_began: Moment,
    /// Until a block of the view is final: how many rounds of ballots its leader has earned.
    opening: Option<u32>,
    backlog_until: Moment,
    /// The most `block_work` until then.
    backlog_work: Duration,
    heard_at: Moment,
    /// Until when the leader may still be sending parcels, or a backlog, to the others.
    sends_until: Moment,
    progress_at: Moment,
    /// The blocks that we have signed and that are not final, oldest first.
    unfinished: VecDeque<(Height, Moment)>,
    /// When we signed a block that ends the epoch.
    end_signed_at: Option<Moment>,
    excused_until: Moment,
}

impl FailureDetector {
    pub fn new(least_timeout: Duration, now: Moment) -> Self {
        // Processes that start together are slow together.
        let delays = Peak::new(LONG_TIMEOUT / 5, now);
        Self {
            least_timeout,
            round_trip: RoundTrip::default(),
            delays,
            stalls: delays,
            runs_by: Moment::NEVER,
            block_work: Duration::ZERO,
            is_at_rate: false,
            signed_at: None,
            ballot_times: Default::default(),
            followers_delay: Duration::ZERO,
            hold_by_rate: Duration::ZERO,
            quorum: Quorum::default(),
            blocks: TokenBucket::default(),
            gained: Duration::ZERO,
            // Two liars can fail two views in a row, and that says nothing about the network.
            views: Backoff::new(FAULTS as u32, MAX_DOUBLINGS),
            inclusion: Backoff::new(FAULTS as u32, MAX_DOUBLINGS),
            full_links: Backoff::new(FAULTS as u32 - 1, MAX_DOUBLINGS),
            detours: Detours::new(least_timeout),
            view_began: now,
            opening: None,
            backlog_until: now,
            backlog_work: Duration::ZERO,
            heard_at: now,
            sends_until: Moment(0),
            progress_at: now,
            unfinished: VecDeque::new(),
            end_signed_at: None,
            excused_until: now,
        }
    }

    /// What a fare may be kept waiting for.
    fn short_timeout(&self) -> Duration {
        self.views.apply(self.undisturbed()).max(heartbeat_interval(self.undisturbed()) + self.allowance())
    }

    fn undisturbed(&self) -> Duration {
        self.least_timeout.max(self.round_trip.least * ROUND_TRIPS_PER_TIMEOUT)
    }

    /// For the delays that a leader may meet on machines like ours.
    fn allowance(&self) -> Duration {
        self.worst_delay() * DELAYS_PER_TIMEOUT
    }

    fn worst_delay(&self) -> Duration {
        self.delays.get().max(self.round_trip.usual.saturating_sub(self.round_trip.least))
    }

    /// For how long the leader may be silent: until its heartbeat is due, and a margin.
    fn silence_timeout(&self) -> Duration {
        let least = self.views.apply(self.undisturbed() * 3 / 4);
        if self.is_busy() { least.max(self.undisturbed() / 2 + self.allowance()) } else { self.long_timeout() }
    }

    /// A new leader on a full machine has all the fares and slices that have waited, and is slower than its followers
    /// can tell. Its successor would have more still. It earns this with its first final block.
    fn backlog_margin(&self) -> Duration {
        let is_new = self.progress_at < self.backlog_until && self.opening.is_none();
        if is_new { self.allowance().min(LONG_TIMEOUT) * 2 } else { Duration::ZERO }
    }

    /// For all that no rider waits for.
    pub fn long_timeout(&self) -> Duration {
        self.short_timeout().max(self.grace() + self.round_trip.usual * 4)
    }

    /// A quiet shard has little to gain by haste, and too few delays to measure.
    pub fn timeout(&self) -> Duration {
        if self.is_busy() { self.short_timeout() } else { self.long_timeout() }
    }

    pub fn view_began(&self) -> Moment {
        self.view_began
    }

    pub fn is_busy(&self) -> bool {
        self.gained > QUIET_INTERVAL * 8
    }

    /// A leader hurries well before its followers expect it to.
    fn may_seem_busy(&self) -> bool {
        self.gained > QUIET_INTERVAL * 4
    }

    /// As leader: for how long we may send nothing. With room for the packets, we keep a wider margin.
    pub fn max_silence(&self, pressure: Pressure) -> Duration {
        match pressure {
            _ if !self.may_seem_busy() => self.max_unannounced(),
            Pressure::Low => self.least_timeout / 4,
            Pressure::Moderate => self.least_timeout / 2 + self.shared_delay().max(self.least_timeout / 12),
            Pressure::High => self.least_timeout / 2 + (self.shared_delay() * 2).max(self.least_timeout / 12),
        }
    }

    /// As leader: for how long we may keep a final certificate to ourselves.
    pub fn max_unannounced(&self) -> Duration {
        let busy = heartbeat_interval(self.least_timeout) + self.shared_delay() * 3;
        if self.may_seem_busy() { busy } else { heartbeat_interval(self.grace() / 2) }
    }

    /// As leader: the delay that we count on followers to allow for. While blocks are in flight they meet it too.
    /// Once all are final they may forget it before we do.
    fn shared_delay(&self) -> Duration {
        if self.unfinished.is_empty() { Duration::ZERO } else { self.worst_delay() }
    }

    /// What a fare would often wait for us: each of our last few ballots has taken so long to reach the disk, or we keep stalling so long.
    pub fn own_lateness(&self) -> Duration {
        let stalls = if self.is_at_rate { Duration::ZERO } else { self.stalls.persistent() };
        let disk = self.ballot_times.into_iter().min().unwrap_or_default().max(self.quorum.own_usual());
        disk.saturating_sub(self.block_work).max(stalls)
    }

    /// The longest stall of our own that is likely soon.
    pub fn worst_stall(&self) -> Duration {
        self.stalls.get()
    }

    /// For this long after our own start or pause, a leader that is missing may only be starting too.
    pub fn grace(&self) -> Duration {
        self.least_timeout.max(LONG_TIMEOUT)
    }

    pub fn set_round_trip(&mut self, to_quorum: RoundTrip) {
        self.round_trip = to_quorum;
    }

    pub fn set_followers_delay(&mut self, second_worst: Duration) {
        self.followers_delay = second_worst.min(MAX_DELAY);
    }

    pub fn set_hold_by_rate(&mut self, longest: Duration) {
        self.hold_by_rate = longest;
    }

    pub fn set_at_rate(&mut self, is_at_rate: bool) {
        self.is_at_rate = is_at_rate;
    }

    pub fn set_peer_times(&mut self, peers: PeerTimes) {
        self.quorum.peers = peers;
    }

    /// Says whether the others' patience depends on hearing of it.
    pub fn synced(&mut self, took: Duration) -> bool {
        let before = self.quorum.own_usual();
        self.quorum.synced(took);
        let (least, most) = (before.min(self.quorum.own_usual()), before.max(self.quorum.own_usual()));
        most > least * 2 && most * SYNCS_PER_ROUND > self.short_timeout()
    }

    /// What a quorum needs for one round of ballots, whoever leads.
    pub fn round(&self) -> Duration {
        self.quorum.round()
    }

    /// How many of the followers that are there a leader can do without.
    pub fn followers_spared(&self) -> usize {
        self.quorum.spared()
    }

    /// A validator stands still in its first slow syncs, and in any that takes over a second (S7).
    pub fn leaders_syncs(&self) -> Duration {
        self.quorum.leaders_sync() * 2
    }

    /// A leader that hangs gives us nothing to sync, so we would not learn that our disk is quick again.
    pub fn needs_sync_timed(&self, now: Moment) -> bool {
        self.quorum.own_last() > MAX_DELAY && now.since(self.heard_at) > self.silence_timeout()
    }

    /// We run `late` after we meant to. If we were paused, the leader may have been paused with us.
    pub fn woke(&mut self, late: Duration, now: Moment) {
        let timeout = self.timeout();
        if late > timeout / 4 && now > self.excused_until + timeout {
            self.excused_until = now + timeout / 2;
        }
        self.record_delay(late.min(MAX_DELAY), self.backlog_work, now);
        self.stalls.record(late.max(now.since(self.runs_by)).min(MAX_DELAY), now);
    }

    /// A stall shows only when we are due to run, so a busy leader always soon is.
    pub fn watch_for_stalls(&mut self, leading: bool, now: Moment) {
        let is_watched = leading && self.is_busy() && now.since(self.progress_at) < IDLE_BLOCK_INTERVAL;
        self.runs_by = if is_watched { now + STALL_WATCH_INTERVAL } else { Moment::NEVER };
    }

    pub fn runs_by(&self) -> Moment {
        self.runs_by
    }

    /// A turn that makes a block is work, and no stall.
    pub fn proposed(&mut self, entries: usize) {
        (self.runs_by, self.block_work) = (Moment::NEVER, work_for(entries));
    }

    pub fn heard_leader(&mut self, now: Moment) {
        self.heard_at = now;
    }

    /// The leader has proposed a block, which takes its processor and its link a while.
    pub fn heard_of_block(&mut self, entries: usize, now: Moment) {
        self.block_work = work_for(entries);
        let takes = LEADERS_TIME_PER_ENTRY * entries.saturating_sub(USUAL_ENTRIES) as u32;
        let takes = takes.min(LONG_TIMEOUT / DELAYS_PER_TIMEOUT);
        if now < self.backlog_until {
            self.backlog_work = self.backlog_work.max(self.block_work);
            self.sends_until = self.sends_until.max(now + takes * 2);
        }
        self.record_delay(takes, takes, now);
    }

    /// A new leader's blocks are large for the fares that have waited, and say nothing of later ones. So the part of a delay
    /// that they `explain` earns it no longer timeout than the last leader had.
    fn record_delay(&mut self, delay: Duration, explain: Duration, now: Moment) {
        let rest = if now < self.backlog_until { delay.saturating_sub(explain) } else { delay };
        self.delays.record(rest.max(delay.min(self.delays.get())), now);
    }

    /// G2: the leader has proposed so many bytes of parcels. It cannot cut one up, however slow its link.
    pub fn heard_of_parcels(&mut self, bytes: usize, now: Moment) {
        if bytes > 0 {
            let takes = PARCEL_PACE_PER_BYTE.mul_f64((bytes * (SEATS - 2)) as f64).min(LONG_TIMEOUT);
            self.sends_until = self.sends_until.max(now + takes);
            self.delays.record(takes / DELAYS_PER_TIMEOUT, now);
        }
    }

    /// We have voted for a block, or committed to it.
    pub fn signed(&mut self, height: Height, now: Moment) {
        self.signed_at.get_or_insert(now);
        if self.unfinished.back().is_none_or(|&(last, _)| last < height) {
            self.unfinished.push_back((height, now));
            self.blocks.charge(QUIET_INTERVAL, now);
            self.blocks.cap_debt(QUIET_INTERVAL * 12, now);
            self.gained = self.blocks.debt(now);
        }
    }

    /// No fare can follow that block, and a leader announces its finality at once. So it gets no time for keeping that to itself.
    pub fn signed_end_of_epoch(&mut self, now: Moment) {
        self.end_signed_at = Some(now);
    }

    /// A ballot of ours is on disk. Says how long that took, if it was timed.
    pub fn released(&mut self, now: Moment) -> Option<Duration> {
        let took = now.since(self.signed_at.take()?).min(MAX_DELAY);
        self.record_delay(took, self.backlog_work, now);
        self.delays.count_ballot();
        self.stalls.record(took.saturating_sub(self.block_work), now);
        self.ballot_times = [took, self.ballot_times[0], self.ballot_times[1]];
        Some(took)
    }

    /// Later blocks stay owed from when we signed them, or a liar could let them through one at a time.
    pub fn finalized(&mut self, height: Height, now: Moment) {
        if let Some(&(_, since)) = self.unfinished.iter().rfind(|&&(signed, _)| signed <= height) {
            self.quorum.finalized(now.since(since), now.since(self.view_began), self.undisturbed());
        }
        self.unfinished.retain(|&(signed, _)| signed > height);
        (self.progress_at, self.opening) = (now, None);
        self.views.relax(SETTLING_TIME, now);
        self.inclusion.relax(SETTLING_TIME, now);
        self.full_links.relax(FULL_LINKS_LAPSE, now);
    }

    /// We are doing the leader's work for it. Clients also go round one that waits for slow followers, as any other would.
    pub fn count_detour(&mut self, now: Moment) {
        if self.unknown_to_clients() < OUTLASTS_CLIENTS {
            self.detours.count(self.worst_delay().max(self.followers_delay) * DELAYS_PER_TIMEOUT, now);
        }
    }

    /// The part of a round that is not the distance, which clients measure themselves.
    fn unknown_to_clients(&self) -> Duration {
        self.round().saturating_sub(self.round_trip.least * 5 / 4)
    }

    /// Of the fares that have just been paid, clients had `brought` some to us, and not the `others`.
    pub fn count_paid(&mut self, brought: usize, others: usize, now: Moment) {
        if self.unknown_to_clients() < OUTLASTS_CLIENTS {
            self.detours.paid(brought, others, now);
        }
    }

    /// The leader owes nothing from before now, but for its service: it could otherwise clear that by ending epochs.
    pub fn restart_clocks(&mut self, now: Moment) {
        (self.heard_at, self.progress_at, self.opening) = (now, now, None);
        self.unfinished.clear();
        self.end_signed_at = None;
    }

    /// Another validator leads, or the same one in a later view.
    pub fn leader_changed(&mut self, now: Moment) {
        self.detours.begin_view(now);
    }

    /// `failed` is none if no timeout would have saved the last leader. The next one was last heard at `heard_at`.
    pub fn view_changed(&mut self, failed: Option<Duty>, heard_at: Moment, now: Moment) {
        // Nor would a longer one have saved a view that ended sooner. But a slow leader is found at once.
        let has_lasted = failed == Some(Duty::RoundTrip) || now.since(self.view_began) >= self.timeout();
        match failed.filter(|_| has_lasted && self.progress_at.since(self.view_began) < SETTLING_TIME) {
            Some(Duty::Heartbeat | Duty::Finality | Duty::RoundTrip) => self.views.fail(now),
            Some(Duty::Inclusion) => self.inclusion.fail(now),
            Some(Duty::Service) | None => {}
        }
        if failed == Some(Duty::RoundTrip) {
            self.full_links.fail(now);
        }
        if failed != Some(Duty::Service) {
            self.quorum.view_failed();
        }
        self.restart_clocks(now);
        self.leader_changed(now);
        // If it lives, it answers our news of the view within a round trip.
        self.heard_at = heard_at.max(now + self.timeout() / 2 - self.silence_timeout());
        (self.view_began, self.opening, self.sends_until) = (now, Some(1), Moment(0));
        self.backlog_work = Duration::ZERO;
        self.backlog_until = if self.is_busy() { now + SETTLING_TIME * 3 / 4 } else { now };
    }

    /// A new leader gets one round for the reports, one for the `Open`s once it has shown its start, and two for a block once
    /// the view is open. So one that does nothing costs a single round.
    pub fn view_advanced(&mut self, has_start: bool, is_open: bool) {
        let earned = if is_open { 4 } else { 1 + u32::from(has_start) };
        self.opening = self.opening.map(|_| earned);
    }

    /// A round trip to the leader should take no longer.
    pub fn max_round_trip(&self) -> Duration {
        self.round_trip.usual
            + self.full_links.apply(self.leaders_margin()).max(self.leaders_syncs())
            + self.sends_until.since(self.heard_at)
    }

    /// What the leader's disk or its stalls may add, time after time. Its large blocks are no excuse here: a starved leader makes those.
    pub fn max_lateness(&self) -> Duration {
        let beside_ours = (self.views.apply(self.undisturbed()) / 3).max(self.worst_stall() * DELAYS_PER_TIMEOUT);
        if self.is_busy() { beside_ours } else { self.leaders_margin() }.max(self.leaders_syncs())
    }

    fn leaders_margin(&self) -> Duration {
        (self.timeout() - heartbeat_interval(self.least_timeout)).max(self.timeout() / 3)
    }

    /// The leader may need the votes of followers that are slower than we are.
    fn for_a_quorum(&self, timeout: Duration) -> Duration {
        timeout.max(self.round_trip.least * 2 + self.followers_delay * 2)
    }

    /// A timeout, or the time that a quorum needs for so many rounds of ballots.
    fn or_rounds(&self, timeout: Duration, rounds: u32) -> Duration {
        timeout.max(self.round() * rounds)
    }

    /// When a fare that we forwarded at `since` must be final.
    pub fn fare_deadline(&self, since: Moment) -> Moment {
        let patience = self.for_inclusion(self.for_a_quorum(self.short_timeout())) * 2;
        // A full window may have to empty first.
        (since + self.or_rounds(patience, 4) + self.backlog_margin()).max(self.excused_until)
    }

    /// Whether the last block that we have signed came so late that the next could not be final by such a `deadline`.
    pub fn was_last_chance(&self, deadline: Moment) -> bool {
        self.unfinished.back().is_some_and(|&(_, signed_at)| signed_at + self.undisturbed() >= deadline)
    }

    /// When any other entry that we forwarded at `since` must be final.
    pub fn entry_deadline(&self, since: Moment) -> Moment {
        (since + self.or_rounds(self.for_inclusion(self.long_timeout()) * 3, 6)).max(self.excused_until)
    }

    fn for_inclusion(&self, timeout: Duration) -> Duration {
        self.inclusion.apply(timeout).max(self.hold_by_rate)
    }

    /// The duty that the leader is failing, of those that are timed here.
    pub fn verdict(&self, leading: bool, now: Moment) -> Option<Duty> {
        let overdue = self.deadlines(leading).into_iter().find(|&(_, due)| due <= now).map(|(duty, _)| duty);
        // What clients brought us under the last leader is paid first, and says nothing of this one.
        // And clients take several rounds to learn that disks have turned slow.
        let borne = self.for_a_quorum(self.timeout()).max(self.unknown_to_clients() * 6) + self.backlog_margin();
        let is_bypassed = self.detours.are_too_many(now) || self.is_busy() && self.detours.are_the_rule(borne, now);
        overdue.or((!leading && is_bypassed).then_some(Duty::Service))
    }

    /// When there will be a verdict, if nothing happens.
    pub fn deadline(&self, leading: bool) -> Moment {
        self.deadlines(leading).into_iter().fold(Moment::NEVER, |first, (_, due)| first.min(due))
    }

    fn deadlines(&self, leading: bool) -> [(Duty, Moment); 2] {
        // A leader's own suspicion deposes it at once, so it leaves the first word to its followers.
        let (timeout, long) = (self.timeout(), self.long_timeout() * if leading { 3 } else { 1 });
        let patience = self.for_a_quorum(if leading { long } else { timeout });
        let or_rounds = |timeout, rounds: u32| self.or_rounds(timeout, rounds * if leading { 3 } else { 1 });
        let finality = match (self.opening, self.unfinished.front()) {
            (Some(rounds), _) => self.view_began + or_rounds((patience * 3).min(self.for_a_quorum(long) * 2), rounds),
            (None, Some(&(_, since))) => since + or_rounds(patience * 2, 2),
            (None, None) => self.progress_at + IDLE_BLOCK_INTERVAL + or_rounds(long * 2, 2),
        };
        let for_the_end = or_rounds(patience * 2 - heartbeat_interval(self.least_timeout), 2);
        let finality = self.end_signed_at.map_or(finality, |since| finality.min(since + for_the_end));
        let silence = self.silence_timeout().max(self.leaders_syncs());
        let heartbeat = if leading { Moment::NEVER } else { self.heard_at.max(self.sends_until) + silence };
        [(Duty::Heartbeat, heartbeat), (Duty::Finality, finality)]
            .map(|(duty, due)| (duty, (due + self.backlog_margin()).max(self.excused_until)))
    }
}

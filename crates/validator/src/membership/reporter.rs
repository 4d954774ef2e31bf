//! G4: what this validator sees, and when and to whom of governance it says so.

use super::load::Load;
use super::millis_since;
use chain::{Chain, Executed};
use consensus::Replica;
use protocol::wire::Leadership;
use protocol::{
    Caught, Committee, Condition, Entry, FAULTS, Health, Moment, Observations, PublicKey, SEATS, Seat, SecretKey,
    ShardId, SignedHealth, WEAK_QUORUM,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// A peer that is heard, and is not taking part yet, has this long before its absence is counted: on a crowded machine
/// it catches up gently (L4).
const TIME_TO_COME_BACK: Duration = Duration::from_secs(60);
/// G3: the return of a peer that was gone for this long is news, since a standby may be about to take its seat.
const LONG_GONE: Duration = Duration::from_secs(5);
/// An idle shard makes a block a second.
const PULSE: Duration = Duration::from_secs(2);
/// How often it looks for news that cannot wait for the next report, and the least time between two reports.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// A report that gets no answer goes to the next seat this many times in quick succession, and then at leisure.
const QUICK_RETRIES: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// Out of touch with governance, it asks other shards ever more seldom, but at least once in so many reports.
const RAREST_SEARCH: u32 = 128;
/// In touch, it asks that seldom too, and only so many in turn, since each takes a link.
const ROUTINE_SEARCHES: u64 = 8;

pub struct Reporter {
    interval: Duration,
    started: Moment,
    final_at: Option<Moment>,
    /// When this process first went on after a standstill of its own, if it has had one since `final_at`.
    woke_at: Option<Moment>,
    load: Load,
    absent_since: BTreeMap<PublicKey, Moment>,
    long_gone: usize,
    /// Kept beyond their epoch, for as long as the liar sits.
    caught: Vec<Caught>,
    forgers: Vec<PublicKey>,

    look_due: Moment,
    report_due: Moment,
    told: Gist,
    /// The directory that its last report named, and when a newer one may next be a reason to report.
    named_version: u64,
    answer_due: Moment,
    is_troubled: bool,
    reports: u64,
    reports_counted: u64,
    /// Governance's leader, as far as we know.
    target: Option<Seat>,
    unanswered: u32,
    /// The newest directory that a final slice's header has named, and for how many reports ours has been older.
    newest_directory: u64,
    outdated: u32,
    /// Which of governance's seats have missed our shard's reports, and whether that is yet to be answered.
    probes: [Option<(Moment, bool)>; SEATS],
}

/// A change in this is reported at once.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Gist {
    ready_standby: Option<bool>,
    beating: bool,
    accusations: usize,
    testifies: bool,
}

impl Gist {
    fn of(health: &Health) -> Self {
        let (ready_standby, beating, accusations) = match &health.condition {
            Condition::Spare | Condition::Wiped => (Some(false), false, 0),
            Condition::Following { caught_up } => (caught_up.then_some(true), false, 0),
            Condition::Backfilling => (Some(false), false, 0),
            Condition::Seated(it) => (
                None,
                it.stalled_ms.is_none(),
                it.caught.len() + it.forgers.len() + it.silent_ms.len() + it.ahead_s.len(),
            ),
        };
        Self { ready_standby, beating, accusations, testifies: health.testimony.is_some() }
    }
}

impl Reporter {
    /// `stagger` spreads the reports of validators that start together.
    pub fn new(interval: Duration, stagger: u8, now: Moment) -> Self {
        Self {
            interval: interval.max(LOOK_INTERVAL),
            started: now,
            final_at: None,
            woke_at: None,
            load: Load::default(),
            absent_since: BTreeMap::new(),
            long_gone: 0,
            caught: Vec::new(),
            forgers: Vec::new(),
            look_due: now,
            report_due: now + interval + interval * u32::from(stagger) / 256,
            told: Gist::default(),
            named_version: 0,
            answer_due: now,
            is_troubled: false,
            reports: 0,
            reports_counted: 0,
            target: None,
            unanswered: 0,
            newest_directory: 0,
            outdated: 0,
            probes: [None; SEATS],
        }
    }

    pub fn finalized(&mut self, block: &Executed, now: Moment) {
        (self.final_at, self.woke_at) = (Some(now), None);
        self.load.count(block);
        for entry in block.block().iter().flat_map(|block| &block.body.entries) {
            if let Entry::Slice(slice) = entry {
                self.newest_directory = self.newest_directory.max(slice.source.header.directory_version);
            }
        }
    }

    /// Since a block last became final here, or since the start.
    pub fn quiet_for(&self, now: Moment) -> Duration {
        now.since(self.final_at.unwrap_or(self.started))
    }

    /// Whether it is time to work out our health, and to hand it to [`Self::report`].
    pub fn should_look(&mut self, now: Moment) -> bool {
        if self.told.beating && now > self.deadline() + LOOK_INTERVAL {
            self.woke_at.get_or_insert(now);
        }
        let due = now >= self.look_due;
        if due {
            self.look_due = now + LOOK_INTERVAL;
        }
        // Having stood still itself, it cannot tell yet whether the shard has stalled.
        due && !(self.quiet_for(now) >= PULSE && self.woke_at.is_some_and(|at| now.since(at) < PULSE))
    }

    pub fn observe(
        &mut self,
        replica: &Replica,
        chain: &Chain,
        sync_time: Duration,
        silent_ms: Vec<(ShardId, u32)>,
        now: Moment,
    ) -> Observations {
        let (committee, peers) = (replica.committee(), replica.peers());
        let is_gone = |seat| peers.is_link_down(seat) || peers.is_quiet(seat, now);
        let is_absent = |seat| is_gone(seat) || !peers.is_active(seat) || peers.mute_for(seat).is_some();
        let since = |seat| {
            let (key, unnoticed_us) =
                (committee.key(seat), peers.mute_for(seat).unwrap_or_default().as_micros() as u64);
            (key, self.absent_since.get(&key).copied().unwrap_or(Moment(now.0.saturating_sub(unnoticed_us))))
        };
        let absent = Seat::all().filter(|&seat| Some(seat) != replica.seat() && is_absent(seat));
        self.absent_since = absent.map(since).collect();
        let long_absent = self.absent_since.iter().filter(|&(_, &since)| now.since(since) >= LONG_GONE);
        let long_gone = long_absent.filter(|(key, _)| committee.seat_of(key).is_some_and(is_gone)).count();
        if std::mem::replace(&mut self.long_gone, long_gone) > long_gone {
            self.report_due = now;
        }

        self.caught.retain(|caught| committee.seat_of(&caught.liar).is_some());
        for proof in replica.equivocations() {
            let liar = committee.key(proof.seat);
            if self.caught.len() < FAULTS && self.caught.iter().all(|caught| caught.liar != liar) {
                self.caught.push(Caught { liar, ballots: proof.ballots });
            }
        }
        self.forgers.retain(|forger| committee.seat_of(forger).is_some());
        for forger in replica.forgers().map(|seat| committee.key(seat)) {
            if self.forgers.len() < FAULTS && !self.forgers.contains(&forger) {
                self.forgers.push(forger);
            }
        }
        let absence = |(&key, &since): (&PublicKey, &Moment)| {
            let is_on_its_way = committee.seat_of(&key).is_some_and(|seat| !is_gone(seat));
            let absent_ms = millis_since(since, now);
            (
                key,
                if is_on_its_way {
                    absent_ms.min(1).max(millis_since(since + TIME_TO_COME_BACK, now))
                } else {
                    absent_ms
                },
            )
        };
        self.load.close_window(now);
        let is_beating = self.final_at.is_some() && self.quiet_for(now) < PULSE;
        Observations {
            shard: chain.shard(),
            stalled_ms: (!is_beating).then(|| millis_since(self.final_at.unwrap_or(self.started), now)),
            delay_ms: peers.round_trip().max(sync_time).as_millis().try_into().unwrap_or(u32::MAX),
            absent_ms: self.absent_since.iter().map(absence).collect(),
            caught: self.caught.clone(),
            forgers: self.forgers.clone(),
            // Counting them walks every bucket, so it waits until a report goes out.
            accounts: 0,
            transfers_per_s: self.load.transfers_per_s,
            hot: self.load.hot.clone(),
            silent_ms,
            ahead_s: Vec::new(),
            archived: Default::default(),
            holds_unarchived: false,
            set_aside: None,
            seated: None,
        }
    }

    /// Signs it, and says whom to send it to, if a report is due, if it is news, or if someone has asked.
    pub fn report(
        &mut self,
        mut health: Health,
        (chain, key): (&Chain, &SecretKey),
        governance: &Committee,
        now: Moment,
    ) -> Option<(Vec<PublicKey>, Box<SignedHealth>)> {
        let asked = |seat: &Seat| self.probes[seat.index()].as_mut().is_some_and(|(_, open)| std::mem::take(open));
        let mut to: Vec<_> = Seat::all().filter(asked).collect();
        let gist = Gist::of(&health);
        let policy = &chain.genesis().constitution.policy;
        let is_easy = |it: &Observations| it.delay_ms <= policy.slow_ms && it.transfers_per_s <= policy.capacity_per_s;
        let is_routine = gist.beating
            && gist.accusations == 0
            && self.absent_since.is_empty()
            && health.observations().is_some_and(is_easy);
        // So it hears the challenge that takes its shard's mark off, even if it has not heard of the mark.
        let is_probed = self.probes.iter().flatten().filter(|&&(at, _)| now.since(at) < PULSE).count() >= WEAK_QUORUM;
        self.is_troubled = (!is_routine || is_probed) && health.observations().is_some();
        // A new directory may be a challenge. But a move makes many, so they at most double the reports. And one comes
        // with every change of seats, when peers are missed for a moment, which governance need not hear.
        let is_settled = self.absent_since.values().all(|&since| now.since(since) >= PULSE);
        let answers =
            self.is_troubled && is_settled && health.directory_version > self.named_version && now >= self.answer_due;
        if answers {
            self.answer_due = now + self.interval;
        }
        if now >= self.report_due || gist != self.told || answers {
            self.named_version = health.directory_version;
            if self.unanswered > 0 {
                self.target = Some(self.target_in(governance).after(1));
            }
            let pause = if self.unanswered < QUICK_RETRIES { RETRY_AFTER.min(self.interval) } else { self.interval };
            (self.told, self.report_due, self.unanswered) = (gist, now + pause, self.unanswered.saturating_add(1));
            self.reports += 1;
            to.push(self.target_in(governance));
            // L3: a lying leader would want to lose any other, and it takes three followers to depose it for that.
            if !is_routine {
                to.extend(Seat::all());
            }
        }
        if to.is_empty() {
            return None;
        }
        if let Condition::Seated(observations) = &mut health.condition {
            observations.accounts = chain.rough_weight();
        }
        to.sort_unstable();
        to.dedup();
        let to = to.into_iter().map(|seat| governance.key(seat)).collect();
        Some((to, Box::new(health.sign(chain.genesis().network, key))))
    }

    /// Whether its shard runs, and has a trouble on which the policy will act only after a challenge.
    pub fn expects_a_challenge(&self) -> bool {
        self.is_troubled && self.told.beating
    }

    /// Whether the last report is one after which to ask another shard who governance is; if so, a number that is new
    /// each time. An answer proves nothing: it may be from one who was replaced, and lies or does not know it.
    pub fn should_search(&mut self, directory: u64) -> Option<u32> {
        if std::mem::replace(&mut self.reports_counted, self.reports) == self.reports {
            return None;
        }
        self.outdated = if directory < self.newest_directory { self.outdated.saturating_add(1) } else { 0 };
        // Whoever answers may be the last of an old governance, and nobody may pay our shard.
        let (round, rest) = (self.reports / u64::from(RAREST_SEARCH), self.reports % u64::from(RAREST_SEARCH));
        let anyway = (rest == 0).then_some((round % ROUTINE_SEARCHES) as u32);
        search_number(self.unanswered.max(self.outdated).saturating_sub(1)).or(anyway)
    }

    pub fn target_in(&self, governance: &Committee) -> Seat {
        self.target.unwrap_or(governance.first_leader)
    }

    /// Only the validator to which we report can send us on to another.
    pub fn on_heard(&mut self, from: Seat, hint: Leadership, governance: &Committee, now: Moment) {
        if from == self.target_in(governance) && std::mem::take(&mut self.unanswered) > 0 {
            (self.target, self.report_due) = (Some(hint.leader), now + self.interval);
        }
    }

    /// It may have retired, and we ask it for the directory too.
    pub fn link_down(&mut self, peer: &PublicKey, governance: &Committee) {
        if governance.key(self.target_in(governance)) == *peer {
            self.target = Some(self.target_in(governance).after(1));
        }
    }

    /// If three miss our reports, our target may be answering them and throwing them away.
    pub fn on_probe(&mut self, from: Seat, governance: &Committee, now: Moment) {
        self.probes[from.index()] = Some((now, true));
        if self.probes.iter().flatten().filter(|&&(at, _)| now.since(at) < self.interval).count() == WEAK_QUORUM {
            self.target = Some(self.target_in(governance).after(1));
        }
    }

    /// News needs no waking: heartbeats and bulletins come often enough.
    pub fn deadline(&self) -> Moment {
        let asked = self.probes.iter().flatten().any(|&(_, open)| open);
        if asked { self.look_due } else { self.report_due.max(self.look_due) }
    }

    /// There is nothing to report at present.
    pub fn skip(&mut self, now: Moment) {
        (self.report_due, self.probes) = (now + self.interval, [None; SEATS]);
    }
}

/// After so many reports out of touch. If governance is only down, the whole network must not dial itself.
fn search_number(reports: u32) -> Option<u32> {
    let is_due = reports > SEATS as u32 && (reports.is_power_of_two() || reports.is_multiple_of(RAREST_SEARCH));
    is_due.then(|| reports.min(RAREST_SEARCH).ilog2() + (reports - 1) / RAREST_SEARCH)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It has just seen a block become final, and said so. Then it is polled at these milliseconds, and looks at those returned.
    fn looks(polls: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let mut reporter = Reporter::new(Duration::from_millis(300), 0, Moment(0));
        (reporter.final_at, reporter.told.beating) = (Some(Moment(0)), true);
        polls.into_iter().filter(|&ms| reporter.should_look(Moment(0) + Duration::from_millis(ms))).collect()
    }

    #[test]
    fn a_validator_that_has_stood_still_gives_its_shard_one_pulse_before_it_calls_it_stalled() {
        assert_eq!(looks([4000, 4250, 5750, 6000, 6250]), [6000, 6250]);
        assert_eq!(looks([4000, 8000, 12_000]), [8000, 12_000], "however often it stands still");
        assert_eq!(looks([1500, 1750]), [1500, 1750], "good news does not wait");
        assert_eq!(looks((250..=3000).step_by(250)).len(), 12, "nor does a stall that it has watched");
    }

    #[test]
    fn searches_grow_rarer_up_to_a_limit_and_each_has_its_own_number() {
        let searches: Vec<_> = (0..700).filter_map(|reports| Some((reports, search_number(reports)?))).collect();
        assert_eq!(searches, [(8, 3), (16, 4), (32, 5), (64, 6), (128, 7), (256, 8), (384, 9), (512, 10), (640, 11)]);
    }
}

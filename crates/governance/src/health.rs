//! G4: the validators' reports, and what can be believed of them. Three of a committee include an honest one, so a
//! figure is believed if three report that much or more.

use crate::challenge::Question;
use crate::{Basis, Governance, Witnesses};
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{
    Bucket, Caught, ClosedExpiries, Health, Height, MIN_SETBACK, Observations, PublicKey, SEATS, ShardId, Time,
    WEAK_QUORUM,
};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

/// A report that is further than this from the block's time was held back, or comes from a broken clock.
pub(crate) const CLOCK_TOLERANCE: Duration = Duration::from_secs(10);
/// An idle leader makes a block a second (L1).
const MAX_USUAL_STEP: Duration = Duration::from_millis(1_250);
/// A longer step of block time is an outage, or a jump of the clocks.
const MAX_STEP: Duration = Duration::from_secs(20);
/// A liar must not fill governance's log.
const MIN_REPORT_INTERVAL_MS: u32 = 100;
/// L3, L6: a leader that is not deposed can hold a report back, and make block time gain, by less than this in all.
pub(crate) const MAX_FORCED_LAPSE_MS: u32 = 10_000;
/// A shard is slow only at this many times the usual delay, so that a wide or busy network drains nobody.
const SLOW_FACTOR: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heard {
    at: Time,
    health: Arc<Health>,
}

/// What three of a shard's committee say. A figure that fewer report is zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assessment {
    /// How many of them have a report that still counts.
    pub reporting: usize,
    /// Whether three have just seen a block become final.
    pub beating: bool,
    pub delay_ms: u32,
    pub transfers_per_s: u32,
    pub accounts: u64,
    /// By seat.
    pub absent_ms: [u32; SEATS],
    /// The busiest first.
    pub hot: Vec<(Bucket, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    Well,
    Overloaded,
    Slow,
    /// Fewer than three say that it finalizes, but it is not marked stalled.
    Unheard,
    Stalled,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// The figure that three of the witnesses reach.
pub(crate) fn believed(witnesses: &Witnesses) -> u32 {
    witnesses.get(WEAK_QUORUM - 1).map_or(0, |&(_, figure)| figure)
}

impl Governance {
    /// Whether a block of that time may hold the report, if it is signed.
    ///
    /// A report expires as a command does (M3). Otherwise liars could send old ones again when block time goes back.
    /// Those of an outage have not expired yet, so after a jump a report must also show that it was made since.
    pub fn would_hear(&self, health: &Health, time: Time, closed: &ClosedExpiries) -> bool {
        let key = &health.validator;
        let timely = time.distance(health.time) <= CLOCK_TOLERANCE && !closed.contains(health.time + CLOCK_TOLERANCE);
        timely
            && health.directory_version >= self.jump_version
            && !self.would_jump_to(time)
            && match self.reports.get(key) {
                Some(last) => {
                    let pause = Duration::from_millis(MIN_REPORT_INTERVAL_MS.into());
                    health.time >= last.health.time + pause
                }
                None => self.directory.validators().any(|member| member.key == *key),
            }
    }

    pub(crate) fn would_jump_to(&self, time: Time) -> bool {
        self.time.since(time) > MIN_SETBACK || time.since(self.time) > MAX_STEP
    }

    pub fn hear(&mut self, health: &Health) {
        self.reports.insert(health.validator, Heard { at: self.time, health: Arc::new(health.clone()) });
    }

    /// L6: up to 10 s of a long step of block time may be a leader's invention. That must not leave us without a standby to seat.
    pub(crate) fn excuse_spares(&mut self, step: Duration) {
        let leap = step.saturating_sub(MAX_USUAL_STEP).min(CLOCK_TOLERANCE);
        if !leap.is_zero() {
            let spares = self.reports.values_mut().filter(|heard| heard.health.condition == protocol::Condition::Spare);
            spares.for_each(|heard| heard.at += leap);
        }
    }

    /// Under clocks that are behind, governance hears only its own validators. So it misses a shard's standby only while
    /// it hears that shard, and one for its own seats only while it hears some other.
    pub(crate) fn shards_to_hear_for(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        self.ledger_shards().filter(move |&it| it == shard || shard == ShardId::GOVERNANCE)
    }

    /// Or else, when governance hears again, a standby would be given up just before its next report.
    pub(crate) fn excuse_unheard_standbys(&mut self) {
        for index in 0..self.seatings.len() {
            let is_unheard = |it| self.shard(it).lasting_verdict.0 == Verdict::Unheard;
            if self.shards_to_hear_for(self.seatings[index].shard).all(is_unheard) {
                self.seatings[index].since = self.time;
            }
        }
    }

    /// A validator's latest, if it still counts.
    pub fn report(&self, validator: &PublicKey) -> Option<&Health> {
        self.report_within(self.policy.report_life_ms, validator)
    }

    fn report_within(&self, life_ms: u32, validator: &PublicKey) -> Option<&Health> {
        let heard = self.reports.get(validator)?;
        (!self.has_passed(life_ms, heard.at)).then_some(&*heard.health)
    }

    pub(crate) fn last_heard(&self, validator: &PublicKey) -> Time {
        self.reports.get(validator).map(|heard| heard.at).unwrap_or_default()
    }

    pub(crate) fn last_named_version(&self, validator: &PublicKey) -> Option<u64> {
        self.reports.get(validator).map(|heard| heard.health.directory_version)
    }

    pub(crate) fn last_named_rejoin(&self, standby: &PublicKey) -> Option<[u8; 16]> {
        self.reports.get(standby)?.health.rejoin
    }

    /// R6: whether that standby has never had a shard, though it has reported this nonce. None becomes free again.
    pub fn is_spare_since(&self, standby: &PublicKey, nonce: [u8; 16]) -> bool {
        let is_free = self.directory.standby(standby).is_some() && self.directory.assignment(standby).is_none();
        is_free && self.last_named_rejoin(standby) == Some(nonce)
    }

    pub(crate) fn observations(&self, shard: ShardId) -> impl Iterator<Item = (PublicKey, &Observations)> {
        self.observations_within(self.policy.report_life_ms, shard)
    }

    fn observations_within(&self, life_ms: u32, shard: ShardId) -> impl Iterator<Item = (PublicKey, &Observations)> {
        let members = self.directory.committee(shard).into_iter().flat_map(|committee| &committee.members);
        let reported =
            members.filter_map(move |it| Some((it.key, self.report_within(life_ms, &it.key)?.observations()?)));
        reported.filter(move |(_, observations)| observations.shard == shard)
    }

    /// Whether three of governance have had that validator's report more than `limit` before its date. What the log
    /// has from it may then have been kept since. A leader must not undo their word by making it lapse.
    pub(crate) fn is_ahead(&self, validator: &PublicKey, limit: Duration) -> bool {
        let Some((shard, seat)) = self.directory.seat_of(validator) else { return false };
        let says_so = |observed: &Observations| {
            observed.ahead_s.iter().any(|it| it.0 == shard && u64::from(it.1[seat.index()]) > limit.as_secs())
        };
        let observed = self.observations_within(self.time_to_answer_ms(), ShardId::GOVERNANCE);
        observed.filter(|(_, observed)| says_so(observed)).count() >= WEAK_QUORUM
    }

    /// Those of a shard's committee who report a figure.
    pub(crate) fn witnesses(&self, shard: ShardId, figure: impl Fn(&Observations) -> Option<u32>) -> Witnesses {
        let mut witnesses: Witnesses =
            self.observations(shard).filter_map(|(key, observed)| Some((key, figure(observed)?))).collect();
        witnesses.sort_by_key(|&(_, figure)| Reverse(figure));
        witnesses
    }

    /// Those who have just seen a block become final, if there are three.
    pub(crate) fn beating(&self, shard: ShardId) -> Option<Vec<PublicKey>> {
        let beating = self.observations(shard).filter(|(_, observed)| observed.stalled_ms.is_none());
        Some(beating.map(|(key, _)| key).collect::<Vec<_>>()).filter(|keys| keys.len() >= WEAK_QUORUM)
    }

    pub fn is_beating(&self, shard: ShardId) -> bool {
        self.beating(shard).is_some()
    }

    /// Those who miss a member. If three others hear it, nobody counts: one honest validator that is cut off misses
    /// everyone, and two liars could then have anyone evicted.
    pub(crate) fn absence(&self, shard: ShardId, member: &PublicKey) -> Witnesses {
        let missed = |observed: &Observations| observed.absent_ms.iter().find(|(key, _)| key == member).map(|it| it.1);
        let hearers = self.observations(shard).filter(|(key, observed)| key != member && missed(observed).is_none());
        if hearers.count() >= WEAK_QUORUM { Vec::new() } else { self.witnesses(shard, missed) }
    }

    /// A proof needs no backing.
    pub(crate) fn caught(&self, shard: ShardId) -> impl Iterator<Item = &Caught> {
        self.observations(shard).flat_map(|(_, observed)| &observed.caught)
    }

    /// Those who have seen a member propose a forged signature, if there are three.
    pub(crate) fn forgery_witnesses(&self, shard: ShardId, member: &PublicKey) -> Option<Vec<PublicKey>> {
        let witnesses = self.observations(shard).filter(|(_, observed)| observed.forgers.contains(member));
        Some(witnesses.map(|(key, _)| key).collect::<Vec<_>>()).filter(|keys| keys.len() >= WEAK_QUORUM)
    }

    /// N3: the height that three say enough archives have signed for.
    pub(crate) fn believed_archived(&self, shard: ShardId) -> Height {
        let mut heights: Vec<_> = self.observations(shard).map(|(_, observed)| observed.archived).collect();
        heights.sort_by_key(|&height| Reverse(height));
        heights.get(WEAK_QUORUM - 1).copied().unwrap_or_default()
    }

    /// N3: whether three of the others say that they hold the blocks that the archives lack.
    pub(crate) fn has_other_holders(&self, shard: ShardId, member: &PublicKey) -> bool {
        self.observations(shard).filter(|(key, observed)| key != member && observed.holds_unarchived).count()
            >= WEAK_QUORUM
    }

    pub(crate) fn is_dead(&self, shard: ShardId, member: &PublicKey) -> bool {
        believed(&self.absence(shard, member)) >= self.policy.dead_after_ms.max(1)
    }

    pub(crate) fn delays(&self, shard: ShardId) -> Witnesses {
        self.witnesses(shard, |observed| Some(observed.delay_ms))
    }

    pub(crate) fn loads(&self, shard: ShardId) -> Witnesses {
        self.witnesses(shard, |observed| Some(observed.transfers_per_s))
    }

    pub fn assess(&self, shard: ShardId) -> Assessment {
        let keys = self.directory.committee(shard).map(|committee| committee.keys());
        let named: BTreeSet<_> =
            self.observations(shard).flat_map(|(_, it)| &it.hot).map(|&(bucket, _)| bucket).collect();
        let rate =
            |bucket| believed(&self.witnesses(shard, |it| it.hot.iter().find(|hot| hot.0 == bucket).map(|hot| hot.1)));
        let mut hot: Vec<_> = named.into_iter().map(|bucket| (bucket, rate(bucket))).filter(|hot| hot.1 > 0).collect();
        hot.sort_by_key(|&(_, rate)| Reverse(rate));
        let accounts = self.witnesses(shard, |observed| Some(observed.accounts.try_into().unwrap_or(u32::MAX)));
        Assessment {
            reporting: self.observations(shard).count(),
            beating: self.is_beating(shard),
            delay_ms: believed(&self.delays(shard)),
            transfers_per_s: believed(&self.loads(shard)),
            accounts: believed(&accounts).into(),
            absent_ms: keys.map_or([0; SEATS], |keys| keys.map(|key| believed(&self.absence(shard, &key)))),
            hot,
        }
    }

    /// With since when it has held. None for a shard that does not exist.
    pub fn verdict(&self, shard: ShardId) -> Option<(Verdict, Time)> {
        self.shards.get(shard.slot()).map(|state| (state.verdict, state.verdict_since))
    }

    pub(crate) fn pass_verdicts(&mut self) {
        let (time, life_ms) = (self.time, self.policy.report_life_ms);
        let [present, lasting] =
            [life_ms, life_ms.saturating_add(MAX_FORCED_LAPSE_MS)].map(|it| self.verdicts(it, |_, _| true));
        for ((shard, verdict), (_, lasting)) in present.into_iter().zip(lasting) {
            let state = self.shard_mut(shard);
            if std::mem::replace(&mut state.verdict, verdict) != verdict {
                state.verdict_since = time;
            }
            if state.lasting_verdict.0 != lasting {
                state.lasting_verdict = (lasting, time);
            }
        }
    }

    /// Whether the shard's verdict stands if, of its own committee, only those are heard who count.
    pub(crate) fn is_verdict_borne_out(&self, shard: ShardId, basis: Basis) -> bool {
        let verdict = self.shard(shard).verdict;
        let is_heard = |of, key: &PublicKey| of != shard || self.counts(basis, Question::Move(shard, verdict), key);
        basis == Basis::AllReports || self.verdicts(self.policy.report_life_ms, is_heard).contains(&(shard, verdict))
    }

    /// By the reports that are younger than `life_ms`, of those who are heard.
    fn verdicts(&self, life_ms: u32, is_heard: impl Fn(ShardId, &PublicKey) -> bool) -> Vec<(ShardId, Verdict)> {
        let delay_and_load = |shard| {
            let observed: Vec<_> =
                self.observations_within(life_ms, shard).filter(|(key, _)| is_heard(shard, key)).collect();
            let believe = |figure: fn(&Observations) -> u32| {
                let mut witnesses: Witnesses = observed.iter().map(|&(key, it)| (key, figure(it))).collect();
                witnesses.sort_by_key(|&(_, figure)| Reverse(figure));
                believed(&witnesses)
            };
            let is_beating = observed.iter().filter(|(_, it)| it.stalled_ms.is_none()).count() >= WEAK_QUORUM;
            is_beating.then(|| (believe(|it| it.delay_ms), believe(|it| it.transfers_per_s)))
        };
        let figures: Vec<_> = self.directory.shards().map(|shard| (shard, delay_and_load(shard))).collect();
        let mut delays: Vec<_> = figures.iter().filter_map(|&(_, figures)| Some(figures?.0)).collect();
        delays.sort_unstable();
        let usual = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let slow = self.policy.slow_ms.max(usual.saturating_mul(SLOW_FACTOR));

        let verdict = |shard, figures| match figures {
            _ if self.directory.is_stalled(shard) => Verdict::Stalled,
            None => Verdict::Unheard,
            Some((delay, _)) if delay > slow => Verdict::Slow,
            Some((_, load)) if load > self.policy.capacity_per_s => Verdict::Overloaded,
            Some(_) => Verdict::Well,
        };
        figures.into_iter().map(|(shard, figures)| (shard, verdict(shard, figures))).collect()
    }
}

//! M3 and L6 under clocks that jump and return: no transfer runs twice, and fresh ones are paid.

use crate::network::*;
use proptest::prelude::*;
use protocol::fixtures::START;
use protocol::wire::Refusal;
use protocol::*;
use ridgeline_chain::{Chain, MAX_RENEWED, PROBATION, Rejected};
use std::time::Duration;

const MINUTE: i64 = 60;
const YEAR: i64 = 365 * 86_400;
const CLOSED: Rejected = Rejected::Refused(Refusal::PastGrace);

fn shifted(time: Time, seconds: i64) -> Time {
    Time(time.0.saturating_add_signed(seconds * 1_000_000))
}

/// A shard with riders whose clocks are right, and a liar who signs whatever the shard will take.
struct Shard {
    chain: Chain,
    /// The true time.
    now: Time,
    executed: Vec<(Transfer, Settlement)>,
    nonces: std::ops::RangeFrom<u64>,
}

impl Shard {
    fn new() -> Self {
        let mut shard = Self { chain: open(A), now: START, executed: Vec::new(), nonces: 0.. };
        shard.run(0, MINUTE);
        shard
    }

    fn transfer(&mut self, expiry: Time) -> Transfer {
        Transfer { expiry, ..transfer((A, 0), (A, 0), 1, self.nonces.next().unwrap()) }
    }

    /// Makes a block, by clocks that are `offset_s` ahead. Says whether it paid a fresh fare.
    fn block(&mut self, offset_s: i64) -> bool {
        let clock = shifted(self.now, offset_s);
        let offered = [self.now + DEFAULT_LIFETIME, clock, clock + MAX_LIFETIME].map(|expiry| self.transfer(expiry));
        let mut draft = self.chain.draft(self.chain.tip(), clock, Seat::new(0));
        let taken = offered.iter().filter(|&it| draft.add(unsigned(it.clone()), &AlreadyChecked).is_ok());
        let taken: Vec<_> = taken.cloned().collect();
        let executed = draft.finish();
        let settled = self.chain.adopt(executed);
        self.executed.extend(taken.into_iter().zip(settled.iter().copied()));
        settled.first().is_some_and(|it| it.id == offered[0].id() && matches!(it.outcome, Outcome::Paid(_)))
    }

    /// Returns for how many of those seconds fresh fares were not paid.
    fn run(&mut self, offset_s: i64, seconds: i64) -> i64 {
        let (end, mut unpaid_s) = (shifted(self.now, seconds), 0);
        while self.now < end {
            let step = end.since(self.now).min(STEP);
            self.now += step;
            unpaid_s += if self.block(offset_s) { 0 } else { step.as_secs() as i64 };
        }
        unpaid_s
    }

    fn remembered_blocks(&self) -> u64 {
        self.chain.tip().id().height.0 + 1 - self.chain.first_remembered().0
    }

    /// Offers each transfer that has run to a block whose time is just right for it.
    fn assert_none_runs_again(&self) {
        for (transfer, settlement) in &self.executed {
            let mut draft = self.chain.draft(self.chain.tip(), transfer.expiry, Seat::new(0));
            let recalled = self.chain.recall(&settlement.id);
            let expected = if recalled.is_some() { Rejected::Duplicate } else { CLOSED };
            assert_eq!(draft.add(unsigned(transfer.clone()), &AlreadyChecked), Err(expected));
        }
    }
}

#[test]
fn clocks_that_are_wrong_for_up_to_ten_minutes_cost_nothing_afterwards() {
    for offset_s in [MINUTE, 3 * MINUTE, 10 * MINUTE, YEAR].into_iter().flat_map(|it| [it, -it]) {
        for wrong_s in [2, 10 * MINUTE] {
            let mut shard = Shard::new();
            shard.run(offset_s, wrong_s);
            shard.assert_none_runs_again();

            assert_eq!(shard.run(0, 25 * MINUTE), 0, "after {wrong_s} s at an offset of {offset_s} s");
            shard.assert_none_runs_again();
            assert!(shard.remembered_blocks() <= 40, "{} blocks are remembered", shard.remembered_blocks());
        }
    }
}

#[test]
fn a_resend_gets_its_receipt_during_a_jump_and_after_it() {
    let mut shard = Shard::new();
    let (fare, paid) = shard.executed[shard.executed.len() - 3].clone();
    for offset_s in [YEAR, 0, -YEAR, 0] {
        shard.run(offset_s, 15);
        assert_eq!(shard.chain.receipt(&fare), Some(paid));
    }
}

#[test]
fn what_ran_under_clocks_a_year_ahead_is_remembered_until_that_year_is_over() {
    let mut shard = Shard::new();
    shard.run(YEAR, 10 * MINUTE);
    let (transfer, paid) = shard.executed.last().unwrap().clone();
    shard.run(0, 30 * MINUTE);
    shard.chain = restore(A, &parts(&shard.chain)).unwrap();
    assert!(paid.position.height < shard.chain.first_remembered());
    assert_eq!(shard.chain.receipt(&transfer), Some(paid));

    shard.now = shifted(START, YEAR - 20 * MINUTE);
    assert_eq!(shard.run(0, 40 * MINUTE), 0, "the true time passes through the same minutes");
    assert_eq!(shard.chain.receipt(&transfer), None);
    shard.assert_none_runs_again();
}

#[test]
fn a_shard_that_was_down_for_a_month_serves_at_once_and_forgets_again_after_the_probation() {
    let mut shard = Shard::new();
    shard.now = shifted(shard.now, YEAR / 12);
    assert_eq!(shard.run(0, PROBATION.as_secs() as i64 - 10), 0);
    assert!(shard.remembered_blocks() > 170);

    assert_eq!(shard.run(0, MINUTE), 0);
    assert!(shard.remembered_blocks() <= 40);
    shard.assert_none_runs_again();
}

#[test]
fn a_jump_does_not_share_the_probation_of_an_earlier_stall() {
    let mut shard = Shard::new();
    shard.now = shifted(shard.now, 30);
    shard.run(0, 14 * MINUTE);
    shard.run(10 * MINUTE, 10 * MINUTE);
    assert_eq!(shard.run(0, 25 * MINUTE), 0);
}

/// Every clock is right. The leader dates a block as far ahead as voters allow, and repeats that time as long as they do.
#[test]
fn a_leader_that_moves_block_time_only_in_leaps_does_not_swell_the_memory() {
    for seconds_between_blocks in [1, 5] {
        let (mut a, mut most_remembered_s) = (open(A), 0);
        for clock in (0..10 * 60).step_by(seconds_between_blocks).map(seconds) {
            let parent = a.tip().time();
            let time = if parent.is_timely(parent, clock) { parent } else { clock + CLOCK_TOLERANCE };
            assert!(time.is_timely(parent, clock));
            a.commit_at(time, []);
            let blocks = a.tip().id().height.0 + 1 - a.first_remembered().0;
            most_remembered_s = most_remembered_s.max(blocks * seconds_between_blocks as u64);
        }
        assert!(most_remembered_s <= 90, "it remembers {most_remembered_s} s");
    }
}

#[test]
fn clocks_that_are_ahead_from_the_first_block_get_the_usual_probation() {
    for (offset_s, wrong_s) in [(119, 2 * MINUTE), (119, 10 * MINUTE), (10 * MINUTE, 10 * MINUTE), (YEAR, 10 * MINUTE)]
    {
        let mut shard = Shard { chain: open(A), now: START, executed: Vec::new(), nonces: 0.. };
        shard.run(offset_s, wrong_s);
        assert_eq!(shard.run(0, 25 * MINUTE), 0, "after {wrong_s} s at an offset of {offset_s} s");
        shard.assert_none_runs_again();
    }
}

#[test]
fn a_shard_that_begins_long_after_the_genesis_serves_at_once_and_forgets_after_the_probation() {
    let mut shard = Shard { chain: open(A), now: shifted(START, YEAR), executed: Vec::new(), nonces: 0.. };
    assert_eq!(shard.run(0, PROBATION.as_secs() as i64 - 10), 0);
    assert_eq!(shard.chain.first_remembered(), Height(1));

    assert_eq!(shard.run(0, MINUTE), 0);
    assert!(shard.remembered_blocks() <= 40);
    shard.assert_none_runs_again();
}

#[test]
fn first_blocks_from_the_future_do_not_leave_a_shard_open_to_a_second_jump() {
    for (ahead_s, quiet_s) in [(0, 5 * MINUTE), (0, 16 * MINUTE), (40, 5 * MINUTE)] {
        let mut shard = Shard { chain: open(A), now: START, executed: Vec::new(), nonces: 0.. };
        shard.block(YEAR);
        shard.run(YEAR, ahead_s);
        assert_eq!(shard.run(0, quiet_s), 0);
        shard.block(YEAR);
        assert_eq!(shard.run(0, 5 * MINUTE), 0, "{ahead_s} s ahead, then {quiet_s} s right");
        shard.assert_none_runs_again();
    }
}

/// A limit that docs/guarantees.md states.
#[test]
fn clocks_that_race_ahead_in_short_steps_get_no_probation() {
    for (step_s, unpaid_s) in [(20, 8 * MINUTE..=10 * MINUTE), (21, 0..=0)] {
        let mut shard = Shard::new();
        (1..=30).for_each(|steps| _ = shard.block(steps * step_s));
        let unpaid = shard.run(0, 20 * MINUTE);
        assert!(unpaid_s.contains(&unpaid), "steps of {step_s} s stop fares for {unpaid} s");
        shard.assert_none_runs_again();
    }
}

/// A limit that docs/guarantees.md states.
#[test]
fn clocks_that_are_ahead_for_longer_than_the_probation_close_only_the_time_that_they_showed() {
    let mut shard = Shard::new();
    shard.run(YEAR, 30 * MINUTE);
    assert_eq!(shard.run(0, 30 * MINUTE), 0);

    shard.now = shifted(START, YEAR - 20 * MINUTE);
    let unpaid_s = shard.run(0, 60 * MINUTE);
    assert!((25 * MINUTE..=30 * MINUTE).contains(&unpaid_s), "{unpaid_s} s");
    assert_eq!(shard.run(0, MINUTE), 0);
    shard.assert_none_runs_again();
}

/// A limit that docs/guarantees.md states.
#[test]
fn clocks_that_have_served_a_probation_get_no_second_one_if_they_soon_jump_again() {
    for (right_s, unpaid_s) in [(10 * MINUTE, MINUTE..=2 * MINUTE), (16 * MINUTE, 0..=0)] {
        let mut shard = Shard::new();
        shard.run(YEAR, 16 * MINUTE);
        assert_eq!(shard.run(0, right_s), 0);
        shard.block(YEAR);
        let unpaid = shard.run(0, 5 * MINUTE);
        assert!(unpaid_s.contains(&unpaid), "after {right_s} s, fares stop for {unpaid} s");
        shard.assert_none_runs_again();
    }
}

/// An hour's outage, and then one transfer at each of the given minutes.
#[test]
fn closed_expiries_catch_up_after_an_outage_whether_or_not_transfers_run() {
    for minutes in [&[][..], &[0], &[0, 20]] {
        let (mut a, back) = (open(A), shifted(START, 60 * MINUTE));
        a.commit_at(back, []);
        for &minute in minutes {
            a.run_until(shifted(back, minute * MINUTE));
            a.commit([signed(&Transfer { expiry: shifted(a.tip().time(), MINUTE), ..transfer((A, 0), (B, 0), 1, 0) })]);
        }
        a.run_until(shifted(back, 40 * MINUTE));
        let closed_until = *a.closed_expiries().ranges().last().unwrap().end();
        let expected = a.tip().time() - GRACE;
        assert!(closed_until.distance(expected) <= STEP, "{minutes:?}: {:?}", a.tip().time().since(closed_until));
        assert!(closed_until < expected);
    }
}

#[test]
fn clocks_that_are_ahead_in_an_idle_shard_close_only_the_time_that_they_showed_and_only_after_the_probation() {
    let (mut a, ahead) = (open(A), shifted(START, YEAR));
    a.run_until(seconds(60));
    a.commit_at(ahead, []);
    for wrong_s in [PROBATION.as_secs() as i64 - 5, 120 * MINUTE] {
        a.run_until(shifted(ahead, wrong_s));
        let true_time = shifted(START, 60 + wrong_s);
        let early: Vec<_> = a.closed_expiries().ranges().filter(|closed| *closed.end() > true_time - GRACE).collect();
        assert_eq!(early.len(), usize::from(wrong_s == 120 * MINUTE));
        assert!(early.iter().all(|closed| *closed.start() == ahead && *closed.end() < a.tip().time() - GRACE));
    }
}

#[test]
fn a_transfer_that_expired_in_an_outage_is_refused_for_good_once_as_much_time_has_passed_again() {
    let (mut a, expiry_s) = (open(A), 50 * MINUTE);
    let (fare, back) =
        (Transfer { expiry: shifted(START, expiry_s), ..transfer((A, 0), (B, 0), 1, 0) }, shifted(START, 60 * MINUTE));
    a.commit_at(back, []);
    a.run_until(shifted(back, expiry_s));
    assert!(!a.closed_expiries().contains(fare.expiry), "the clocks may have been an hour ahead");
    a.run_until(shifted(back, expiry_s) + GRACE + TICK);
    assert_eq!(a.rejection_on(a.tip(), fare.expiry, signed(&fare)), CLOSED);
}

/// An hour's outage, and five minutes under right clocks. Then they go back to the middle of the outage.
fn is_taken_after_an_outage_and_a_setback(shard: ShardId, entry: impl Fn(&Chain, Time) -> Entry) -> bool {
    let (mut chain, then) = (open(shard), shifted(START, 30 * MINUTE));
    chain.run_until(shifted(START, 2 * MINUTE));
    chain.commit_at(shifted(START, 60 * MINUTE), []);
    chain.run_until(shifted(START, 65 * MINUTE));
    chain.draft(chain.tip(), then, Seat::new(0)).add(entry(&chain, then), &Zip215).is_ok()
}

/// Promise 5 of docs/guarantees.md.
#[test]
fn a_minute_after_its_expiry_a_transfer_can_never_execute() {
    fixtures::expected_failure("clocks-x1", "it runs after its grace", || {
        let fare = |_: &Chain, expiry| signed(&Transfer { expiry, ..transfer((A, 0), (B, 0), 1, 0) });
        assert!(!is_taken_after_an_outage_and_a_setback(A, fare), "it runs after its grace");
    });
}

#[test]
fn clocks_that_go_back_do_not_revive_a_command_that_expired_in_an_outage() {
    fixtures::expected_failure("clocks-x1", "it is obeyed after its expiry", || {
        assert!(!is_taken_after_an_outage_and_a_setback(ShardId::GOVERNANCE, command), "it is obeyed after its expiry");
    });
}

/// It misses a validator, and names the directory that its author had then.
fn complaint(time: Time, directory_version: u64) -> Entry {
    let (key, missed) = (fixtures::validator_key(A, Seat::new(0)), fixtures::validator_key(A, Seat::new(6)));
    let seen = Observations { absent_ms: vec![(missed.public(), u32::MAX)], ..fixtures::all_well(A) };
    let (validator, condition) = (key.public(), Condition::Seated(seen));
    let health = Health {
        validator,
        process: fixtures::PROCESS,
        time,
        directory_version,
        condition,
        testimony: None,
        rejoin: None,
    };
    Entry::Health(Box::new(health.sign(fixtures::NETWORK, &key)))
}

#[test]
fn clocks_that_go_back_do_not_revive_the_reports_of_an_outage() {
    let report = |chain: &Chain, time| complaint(time, chain.directory().version);
    assert!(!is_taken_after_an_outage_and_a_setback(ShardId::GOVERNANCE, report), "an old report is heard");
}

/// Governance is down for an hour, and then its clocks show `first_s` after its last block. A liar has kept a report of
/// two seconds later. Returns whether that is heard, and whether one that names the present directory is.
fn hears_when_back_with_clocks_that_show(first_s: u64) -> [bool; 2] {
    let mut governance = open(ShardId::GOVERNANCE);
    governance.run_until(seconds(120));
    let (old, then) = (governance.directory().version, seconds(120 + first_s + 2));
    governance.commit_at(seconds(120 + first_s), []);
    [old, governance.directory().version].map(|version| {
        governance.draft(governance.tip(), then, Seat::new(0)).add(complaint(then, version), &Zip215).is_ok()
    })
}

#[test]
fn clocks_that_are_behind_when_an_outage_ends_do_not_revive_its_reports() {
    assert_eq!(hears_when_back_with_clocks_that_show(1800), [false, true]);
}

/// The log shows no jump, so governance cannot tell those reports from new ones until it has asked.
#[test]
fn clocks_that_stood_still_through_an_outage_do_not_revive_its_reports() {
    let (mut governance, spare) = (open(ShardId::GOVERNANCE), fixtures::validator_key(ShardId(9), Seat::new(0)));
    let member = Member { key: spare.public(), endpoint: "spare:7000".into() };
    obey(&mut governance, Action::AddStandby { member, site: None });
    governance.run_until(seconds(120));
    let (old, missed) = (governance.directory().version, fixtures::validator_key(A, Seat::new(6)).public());
    let seen = Observations { absent_ms: vec![(missed, u32::MAX)], ..fixtures::all_well(A) };
    let hear = |governance: &mut Chain, time, directory_version| {
        let complaints =
            Seat::all().take(6).map(|it| (fixtures::validator_key(A, it), Condition::Seated(seen.clone())));
        let reports = complaints.chain([(spare.clone(), Condition::Spare)]).map(|(key, condition)| {
            let (validator, process) = (key.public(), fixtures::PROCESS);
            let health =
                Health { validator, process, time, directory_version, condition, testimony: None, rejoin: None };
            Entry::Health(Box::new(health.sign(fixtures::NETWORK, &key)))
        });
        governance.commit_at(time, reports);
        governance.governance().unwrap().seatings().len()
    };
    for second in 121..240 {
        assert_eq!(hear(&mut governance, seconds(second), old), 0, "old reports have a validator replaced");
    }
    let new = governance.directory().version;
    assert_eq!(hear(&mut governance, seconds(240), new), 1, "new ones do");
}

#[test]
fn clocks_that_go_back_do_not_revive_a_transfer_that_never_ran() {
    let (mut a, fare) = (open(A), transfer((A, 0), (B, 0), 1, 0));
    a.run_until(fare.expiry + GRACE + TICK);
    assert_eq!(a.rejection_on(a.tip(), START, signed(&fare)), CLOSED);
}

fn command(governance: &Chain, expiry: Time) -> Entry {
    let action = Action::MoveRun { run: Run::of(address((A, 0)).bucket()), to: B };
    Entry::Command(Box::new(fixtures::endorse(governance.governance().unwrap().draft(action, expiry))))
}

#[test]
fn clocks_that_go_back_do_not_revive_an_expired_command() {
    for founded in [START, seconds(86_400)] {
        let mut governance = open(ShardId::GOVERNANCE);
        governance.commit_at(founded, []);
        let expiry = shifted(founded, MINUTE);
        governance.run_until(expiry + TICK);
        let rejection = governance.rejection_on(governance.tip(), founded, command(&governance, expiry));
        let until = Time(governance.tip().time().0 - 1);
        assert_eq!(rejection, governance::BadCommand::ExpiryClosed { until }.into());
    }
}

#[test]
fn clocks_that_go_back_do_not_revive_the_reports_that_once_missed_a_validator() {
    let (mut governance, spare) = (open(ShardId::GOVERNANCE), fixtures::validator_key(ShardId(9), Seat::new(0)));
    let report = |key: &SecretKey, time, condition| {
        let health = Health {
            validator: key.public(),
            process: fixtures::PROCESS,
            time,
            directory_version: fixtures::LATEST_VERSION,
            condition,
            testimony: None,
            rejoin: None,
        };
        Entry::Health(Box::new(health.sign(fixtures::NETWORK, key)))
    };
    let (missed, then) = (fixtures::validator_key(A, Seat::new(6)).public(), seconds(100));
    let seen = Observations { absent_ms: vec![(missed, u32::MAX)], ..fixtures::all_well(A) };
    let complaint = |seat| report(&fixtures::validator_key(A, seat), then, Condition::Seated(seen.clone()));
    let mut reports: Vec<_> = Seat::all().take(SEATS - WEAK_QUORUM).map(complaint).collect();
    reports.push(report(&spare, then, Condition::Spare));
    let decisions = |chain: &Chain| chain.governance().unwrap().totals().decisions;

    // The validator is down while the policy is paused. Then it is back, and the policy goes on.
    let policy = governance.governance().unwrap().policy().clone();
    let member = Member { key: spare.public(), endpoint: "spare:7000".into() };
    obey(&mut governance, Action::SetPolicy { policy: Policy { paused: true, ..policy.clone() } });
    obey(&mut governance, Action::AddStandby { member, site: None });
    governance.run_until(then);
    governance.commit(reports.clone());
    governance.run_until(seconds(200));
    obey(&mut governance, Action::SetPolicy { policy: Policy { paused: false, ..policy } });
    governance.run_until(seconds(300));
    let before = decisions(&governance);

    let mut draft = governance.draft(governance.tip(), then, Seat::new(3));
    let heard: Vec<_> = reports.into_iter().map(|report| draft.add(report, &Zip215)).collect();
    let executed = draft.finish();
    governance.adopt(executed);
    assert_eq!(decisions(&governance), before, "it has decided on an eviction");
    assert!(heard.iter().all(|it| *it == Err(Rejected::Stale)));
}

fn obey(governance: &mut Chain, action: Action) {
    let command = governance.governance().unwrap().draft(action, shifted(governance.tip().time(), MINUTE));
    governance.commit([Entry::Command(Box::new(fixtures::endorse(command)))]);
}

#[test]
fn clocks_that_were_ahead_make_no_fresh_command_expire() {
    for ahead_s in [2 * MINUTE, YEAR] {
        let mut governance = open(ShardId::GOVERNANCE);
        governance.commit_at(START, []);
        governance.commit_at(shifted(START, ahead_s), []);
        governance.run_until(shifted(START, ahead_s + 10));
        for expiry in [seconds(60), shifted(START, ahead_s + 5)] {
            governance.commit_at(seconds(10), [command(&governance, expiry)]);
        }
        assert_eq!(governance.governance().unwrap().next_sequence(), 2);
    }
}

#[test]
fn a_block_attests_only_so_many_settlements_anew() {
    let mut shard = Shard::new();
    shard.chain.commit_at(shifted(shard.now, YEAR), []);
    let expiry = shard.chain.tip().time();
    for _ in 0..5 {
        let transfers: Vec<_> = (0..MAX_RENEWED - 1).map(|_| shard.transfer(expiry)).collect();
        shard.chain.commit_unsigned(transfers);
    }
    let sizes = (0..50).map(|step| shard.chain.commit_at(shard.now + STEP * step, []).len());
    let sizes: Vec<_> = sizes.filter(|&size| size > 0).collect();
    assert_eq!(sizes, [2, 2, 1].map(|blocks| blocks * (MAX_RENEWED - 1)));
}

#[test]
fn a_rejoin_under_clocks_that_were_ahead_does_not_hold_the_next_back() {
    let mut a = open(A);
    a.commit_at(shifted(START, YEAR), [rejoin(&a, 1)]);
    a.commit_at(START, [rejoin(&a, 1)]);
    assert_eq!(a.rejection(rejoin(&a, 1)), Rejected::TooSoon);
    a.commit_at(START + Duration::from_secs(2), [rejoin(&a, 1)]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn no_transfer_runs_twice_whatever_the_clocks_do(
        offsets_s in prop::collection::vec(prop_oneof![Just(0), -5 * MINUTE..60 * MINUTE, -YEAR..YEAR], 1..12),
        spans_s in prop::collection::vec(prop_oneof![3 => 1..3 * MINUTE, 1 => 10 * MINUTE..35 * MINUTE], 12),
    ) {
        let mut shard = Shard::new();
        for (offset_s, span_s) in offsets_s.into_iter().zip(spans_s) {
            shard.run(offset_s, span_s);
        }
        shard.assert_none_runs_again();
    }
}

/// Whether a block of that time would take a validator's report of that date.
fn hears(governance: &Chain, date: Time, block: Time) -> bool {
    let key = fixtures::validator_key(A, Seat::new(0));
    let condition = Condition::Seated(fixtures::all_well(A));
    let health = Health {
        validator: key.public(),
        process: fixtures::PROCESS,
        time: date,
        directory_version: fixtures::LATEST_VERSION,
        condition,
        testimony: None,
        rejoin: None,
    };
    let report = Entry::Health(Box::new(health.sign(fixtures::NETWORK, &key)));
    governance.draft(governance.tip(), block, Seat::new(0)).add(report, &Zip215).is_ok()
}

fn add_empty_block(chain: &mut Chain, time: Time) {
    let executed = chain.draft(chain.tip(), time, Seat::new(0)).finish();
    chain.adopt(executed);
}

#[test]
fn clocks_that_go_to_and_fro_do_not_leave_governance_deaf_for_long() {
    let mut governance = open(ShardId::GOVERNANCE);
    for offset_s in [0, 19].into_iter().cycle().take(20).chain([0, 3600]) {
        add_empty_block(&mut governance, seconds(offset_s));
    }
    let deaf = (1..400).map(seconds).filter(|&time| {
        add_empty_block(&mut governance, time);
        !hears(&governance, time, time)
    });
    assert!(deaf.count() <= 30);
}

/// The steps are a leader's repeats and leaps, and outages.
#[test]
fn governance_hears_every_timely_report_while_its_time_does_not_go_back() {
    let (mut governance, mut time) = (open(ShardId::GOVERNANCE), START);
    for step_s in [0, 1, 10, 20, 21, 0, 59, 61, 5, 3600, 11].into_iter().cycle().take(500) {
        time = shifted(time, step_s);
        let heard = [-11, -10, 0, 10].map(|offset_s| hears(&governance, shifted(time, offset_s), time));
        assert_eq!(heard, [false, true, true, true], "at {time:?}");
        add_empty_block(&mut governance, time);
    }
}

#[test]
fn a_first_block_from_the_future_makes_governance_miss_no_report() {
    let mut governance = open(ShardId::GOVERNANCE);
    add_empty_block(&mut governance, seconds(300));
    let deaf = (1..400).map(seconds).filter(|&time| {
        add_empty_block(&mut governance, time);
        !hears(&governance, time, time)
    });
    assert_eq!(deaf.count(), 0);
}

#[test]
fn clocks_that_are_ahead_for_less_than_the_probation_make_no_command_expire_afterwards() {
    for (offsets_s, wrong_s) in [(&[41, 83][..], 1), (&[120], 10 * MINUTE)] {
        let mut governance = open(ShardId::GOVERNANCE);
        governance.run_until(seconds(60));
        for offset_s in offsets_s {
            governance.commit_at(shifted(seconds(60), *offset_s), []);
            governance.run_until(shifted(seconds(60), offset_s + wrong_s));
        }
        let now = shifted(seconds(62), wrong_s);
        governance.commit_at(now, [command(&governance, shifted(now, MINUTE))]);
    }
}

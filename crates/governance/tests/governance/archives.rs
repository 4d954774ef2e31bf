//! N3: governance sends nobody away with blocks that the archives lack.

use crate::bench::{A, B, Bench, key, standby};
use protocol::*;
use ridgeline_governance::{Refused, Role};
use std::time::Duration;

const LAST: Height = Height(70);
/// X5: one block closes the shard, and by the next the others have heard.
const TO_RETIRE: u32 = 2;

fn bench() -> Bench {
    Bench::new(2, |genesis| {
        genesis.directory.archives = vec![SecretKey::derived("archive", 0).public()];
        genesis.directory.standbys = vec![standby(0, "spare")];
        genesis.constitution.policy.paused = true;
    })
}

/// Until shard B is empty and its buckets have settled. Two of its validators claim that the archives have everything.
fn empty(bench: &mut Bench, action: Action, amend: impl Fn(&mut Observations)) {
    bench.command(action);
    while !bench.state.is_unneeded(B) {
        bench.run(1, |_, seat, seen| {
            seen.archived = Height(if seat.index() < FAULTS { u64::MAX } else { LAST.0 - 1 });
            amend(seen);
        });
        for (shard, order) in std::mem::take(&mut bench.orders) {
            if let Order::Flush { round } = order {
                let history = HistoryRoot { height: LAST, root: Hash::ZERO };
                bench.state.confirm(shard, &Confirmation::Flushed { round, height: LAST, history });
            }
        }
    }
}

fn stall_b(seen: &mut Observations) {
    seen.stalled_ms = (seen.shard == B).then_some(60_000);
}

#[test]
fn a_drain_is_done_only_once_three_say_that_the_archives_have_the_last_blocks() {
    let mut bench = bench();
    empty(&mut bench, Action::Drain { shard: B }, |_| ());
    assert!(!bench.state.is_done(1));

    bench.run(1, |_, seat, seen| seen.archived = if seat.index() < WEAK_QUORUM { LAST } else { Height(0) });
    assert!(bench.state.is_done(1));
    bench.run(9, |_, _, seen| stall_b(seen));
    bench.command(Action::Retire { shard: B });
    bench.run(TO_RETIRE, |_, _, seen| stall_b(seen));
    assert_eq!(bench.state.role(B), Some(Role::Retired));
}

#[test]
fn a_shard_that_is_down_with_unarchived_blocks_retires_only_if_those_are_given_up() {
    let mut bench = bench();
    assert_eq!(bench.state.plan(&Action::Abandon { shard: B }), Err(Refused::StillNeeded(B)));
    empty(&mut bench, Action::Drain { shard: B }, |_| ());
    bench.run(9, |_, _, seen| stall_b(seen));
    assert_eq!(bench.state.plan(&Action::Retire { shard: B }), Err(Refused::Unarchived(B)));
    bench.command(Action::Abandon { shard: B });
    bench.run(1, |_, _, seen| stall_b(seen));
    assert_eq!(bench.state.role(B), Some(Role::Retired));
}

#[test]
fn a_retirement_that_was_ordered_earlier_waits_while_its_shard_is_down_with_unarchived_blocks() {
    let mut bench = bench();
    empty(&mut bench, Action::Retire { shard: B }, stall_b);
    bench.run(9, |_, _, seen| stall_b(seen));
    assert_eq!(bench.state.role(B), Some(Role::Retiring));
    bench.run(TO_RETIRE, |_, _, _| ());
    assert_eq!(bench.state.role(B), Some(Role::Retired));
}

#[test]
fn so_does_one_whose_shard_goes_down_once_it_is_closed() {
    let mut bench = bench();
    empty(&mut bench, Action::Drain { shard: B }, |_| ());
    bench.command(Action::Retire { shard: B });
    bench.run(1, |_, _, _| ());
    assert_eq!(bench.state.plan(&Action::Refill { shard: B }), Err(Refused::Closed(B)));
    bench.run(9, |_, _, seen| stall_b(seen));
    assert_eq!(bench.state.role(B), Some(Role::Retiring));
    bench.run(1, |_, _, _| ());
    assert_eq!(bench.state.role(B), Some(Role::Retired));
}

#[test]
fn a_drained_shard_is_not_taken_for_archived_by_an_archive_that_is_listed_afterwards() {
    let mut bench = bench();
    empty(&mut bench, Action::Drain { shard: B }, |_| ());
    bench.run(1, |_, _, seen| seen.archived = LAST);
    bench.command(Action::AddArchive { key: SecretKey::derived("archive", 1).public() });
    // These have not heard of it yet.
    bench.run(1, |_, _, seen| seen.archived = LAST);
    bench.run(12, |_, _, seen| stall_b(seen));
    assert_eq!(bench.state.plan(&Action::Retire { shard: B }), Err(Refused::Unarchived(B)));
    bench.run(1, |_, _, seen| seen.archived = LAST);
    assert!(bench.state.is_archived(B));
}

/// The standby reports that it backfills, and shard A's validators miss `absent`. Says whether a seat change is ordered.
fn backfill(bench: &mut Bench, seconds: u32, absent: Option<PublicKey>) -> bool {
    backfill_while(bench, seconds, |seen| seen.absent_ms.extend(absent.map(|key| (key, 60_000))))
}

fn backfill_while(bench: &mut Bench, seconds: u32, amend: impl Fn(&mut Observations)) -> bool {
    for _ in 0..seconds {
        let time = bench.state.time() + Duration::from_secs(1);
        bench.state.begin_block(time);
        let mut seen = fixtures::all_well(A);
        amend(&mut seen);
        let seated = (0..SEATS).map(|seat| (key(A, seat), Condition::Seated(seen.clone())));
        for (validator, condition) in seated.chain([(standby(0, "spare").key, Condition::Backfilling)]) {
            bench.state.hear(&Health {
                validator,
                process: fixtures::PROCESS,
                time,
                directory_version: fixtures::LATEST_VERSION,
                condition,
                testimony: None,
                rejoin: None,
            });
        }
        while bench.end_block() {}
    }
    bench.state.seatings().iter().any(|seating| seating.ordered)
}

#[test]
fn a_validator_keeps_its_seat_while_its_successor_backfills_unless_it_is_dead() {
    let mut bench = bench();
    bench.command(Action::Replace { validator: key(A, 3), standby: None });
    assert!(!backfill(&mut bench, 600, None));
    assert_eq!(bench.state.seatings().len(), 1, "the standby was given up");
    assert!(backfill(&mut bench, 1, Some(key(A, 3))));
}

#[test]
fn a_standby_that_has_backfilled_for_long_is_seated_when_it_is_through() {
    let mut bench = bench();
    bench.command(Action::Replace { validator: key(A, 3), standby: None });
    backfill(&mut bench, 600, None);
    let (validator, time) = (standby(0, "spare").key, bench.state.time() + Duration::from_secs(1));
    let condition = Condition::Following { caught_up: true };
    bench.state.begin_block(time);
    bench.state.hear(&Health {
        validator,
        process: fixtures::PROCESS,
        time,
        directory_version: fixtures::LATEST_VERSION,
        condition,
        testimony: None,
        rejoin: None,
    });
    while bench.end_block() {}
    assert!(bench.state.seatings().iter().any(|seating| seating.ordered));
}

#[test]
fn a_standby_that_backfills_for_ever_does_not_keep_another_seat_from_being_mended() {
    let mut bench = bench();
    bench.command(Action::Replace { validator: key(A, 3), standby: None });
    assert!(!backfill(&mut bench, 130, Some(key(A, 5))));
    assert!(bench.state.seatings().is_empty());
}

#[test]
fn a_liar_does_not_keep_its_seat_while_its_successor_backfills() {
    let mut bench = bench();
    bench.command(Action::Replace { validator: key(A, 3), standby: None });
    assert!(backfill_while(&mut bench, 1, |seen| seen.forgers = vec![key(A, 3)]));
}

#[test]
fn a_standby_that_backfills_for_ever_does_not_shield_a_liar_in_another_seat() {
    let mut bench = bench();
    bench.command(Action::Replace { validator: key(A, 3), standby: None });
    assert!(!backfill_while(&mut bench, 130, |seen| seen.forgers = vec![key(A, 5)]));
    assert!(bench.state.seatings().is_empty());
}

#[test]
fn a_second_dead_seat_waits_for_the_backfill_but_no_longer_than_half_an_hour_and_costs_no_standby() {
    let mut bench = Bench::new(2, |genesis| {
        genesis.directory.standbys = vec![standby(0, "spare"), standby(1, "other")];
        genesis.constitution.policy.paused = true;
    });
    let mut committee = bench.state.directory().committee(A).unwrap().clone();
    let run = |bench: &mut Bench, number, seconds| {
        for _ in 0..seconds {
            let time = bench.state.time() + Duration::from_secs(1);
            bench.state.begin_block(time);
            let absent_ms = [3, 4, 5].map(|seat| (key(A, seat), 60_000)).into();
            let seen = Condition::Seated(Observations { absent_ms, ..fixtures::all_well(A) });
            let seated = [0, 1, 2, 6].map(|seat| (key(A, seat), seen.clone()));
            let standbys = (0..2)
                .map(|it| (standby(it, "").key, if it == number { Condition::Backfilling } else { Condition::Spare }));
            for (validator, condition) in seated.into_iter().chain(standbys) {
                bench.state.hear(&Health {
                    validator,
                    process: fixtures::PROCESS,
                    time,
                    directory_version: fixtures::LATEST_VERSION,
                    condition,
                    testimony: None,
                    rejoin: None,
                });
            }
            while bench.end_block() {}
        }
        bench.state.seatings()[0].ordered
    };
    bench.command(Action::Replace { validator: key(A, 3), standby: Some(standby(0, "").key) });
    assert!(run(&mut bench, 0, 1));
    committee.members[3] = standby(0, "spare");
    committee.epoch = committee.epoch.next();
    bench.state.confirm(A, &Confirmation::Sits(Box::new(committee)));

    bench.command(Action::Replace { validator: key(A, 4), standby: None });
    assert!(!run(&mut bench, 1, 1700));
    assert!(run(&mut bench, 1, 101));
}

/// X5: its key was counted again because a shard stalled. It has had its turn to go before the backfill.
#[test]
fn a_dead_seat_that_a_stalled_shard_held_up_does_not_wait_for_the_backfill_afterwards() {
    let mut bench = Bench::new(2, |genesis| genesis.directory.standbys = vec![standby(0, "spare")]);
    bench.command(Action::Replace { validator: key(A, 3), standby: None });
    let run = |bench: &mut Bench, seconds, stalled_ms| {
        for _ in 0..seconds {
            let time = bench.state.time() + Duration::from_secs(1);
            bench.state.begin_block(time);
            let of_a = Observations { absent_ms: vec![(key(A, 3), 60_000)], ..fixtures::all_well(A) };
            let of_b = Observations { stalled_ms, ..fixtures::all_well(B) };
            let seated = [of_a, of_b].into_iter().flat_map(|seen| {
                [0, 1, 2, 4, 5, 6].map(|seat| (key(seen.shard, seat), Condition::Seated(seen.clone())))
            });
            for (validator, condition) in seated.chain([(standby(0, "").key, Condition::Backfilling)]) {
                let (process, directory_version) = (fixtures::PROCESS, fixtures::LATEST_VERSION);
                bench.state.hear(&Health {
                    validator,
                    process,
                    time,
                    directory_version,
                    condition,
                    testimony: None,
                    rejoin: None,
                });
            }
            // No shard confirms anything.
            bench.state.end_block();
        }
        let seating = &bench.state.seatings()[0];
        (seating.attempt, seating.aware.is_some())
    };
    assert_eq!(run(&mut bench, 2, None), (0, true));
    assert_eq!(run(&mut bench, 30, Some(60_000)), (1, false));
    assert_eq!(run(&mut bench, 60, None), (1, true));
}

fn bench_listing(rules: Rules, listed: &[PublicKey]) -> Bench {
    Bench::new(2, |genesis| {
        (genesis.version, genesis.directory.archives) = (rules.0, listed.into());
        genesis.constitution.policy.paused = true;
    })
}

#[test]
fn an_empty_list_of_archives_gives_no_history_up_except_under_the_released_rules() {
    for (rules, refusal) in [(Rules::V5, None), (Rules::V6, Some(Refused::Unarchived(B)))] {
        let mut bench = bench_listing(rules, &[]);
        empty(&mut bench, Action::Drain { shard: B }, |_| ());
        bench.run(9, |_, _, seen| stall_b(seen));
        assert_eq!(bench.state.is_done(1), refusal.is_none());
        assert_eq!(bench.state.plan(&Action::Retire { shard: B }).err(), refusal);
    }
}

#[test]
fn keeping_history_voids_what_validators_have_said_and_losing_it_does_not() {
    let waiver = *archives::WAIVER;
    let mut bench = bench_listing(Rules::V6, &[SecretKey::derived("archive", 0).public()]);
    empty(&mut bench, Action::Drain { shard: B }, |_| ());
    bench.run(1, |_, _, seen| seen.archived = LAST);
    bench.command(Action::AddArchive { key: waiver });
    assert!(bench.state.is_archived(B));
    bench.command(Action::RemoveArchive { key: waiver });
    assert!(!bench.state.is_archived(B));
}

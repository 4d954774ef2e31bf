//! G4.

use crate::bench::*;
use protocol::*;
use ridgeline_governance::{Cause, Role, Verdict};
use std::time::Duration;

fn with_standbys(genesis: &mut Genesis) {
    genesis.directory.standbys = vec![standby(0, "x"), standby(1, "y")];
}

#[test]
fn it_takes_four_who_have_long_missed_a_validator_to_have_it_replaced() {
    const LONG: u32 = u32::MAX;
    let accounts: [(&[u32], bool); 4] =
        [(&[LONG; 2], false), (&[LONG; 3], false), (&[LONG, LONG, LONG, 1], false), (&[LONG; 4], true)];
    for (absences_ms, is_replaced) in accounts {
        // Some others say that all is well, and the rest say nothing that counts.
        for hearers in 0..=2 {
            let mut bench = Bench::new(4, with_standbys);
            bench.run(60, |_, seat, observed| match (observed.shard, seat.index()) {
                (A, seat) if seat < absences_ms.len() => observed.absent_ms = vec![(key(A, 6), absences_ms[seat])],
                (A, seat) if seat < absences_ms.len() + hearers => {}
                (A, _) => observed.shard = B,
                _ => {}
            });
            assert_eq!(!bench.causes().is_empty(), is_replaced, "{absences_ms:?}, {hearers}: {:?}", bench.causes());
        }
    }
}

#[test]
fn it_takes_three_to_be_believed() {
    let complaints: [fn(&mut Observations); 3] =
        [|it| it.delay_ms = u32::MAX, |it| it.transfers_per_s = 20_000, |it| it.stalled_ms = Some(u32::MAX)];
    for (index, complain) in complaints.into_iter().enumerate() {
        for witnesses in [2, 3] {
            let mut bench = Bench::new(4, with_standbys);
            bench.run(60, |_, seat, observed| match (observed.shard, seat.index()) {
                (A, seat) if seat < witnesses => complain(observed),
                // Two others say that all is well, and the rest say nothing that counts.
                (A, seat) if seat < 5 => {}
                (A, _) => observed.shard = B,
                _ => {}
            });
            assert_eq!(bench.causes().is_empty(), witnesses == 2, "complaint {index}: {:?}", bench.causes());
        }
    }
}

#[test]
fn a_report_counts_once_and_only_while_it_is_fresh() {
    let bench = Bench::new(1, |_| ());
    let (state, last) = (&bench.state, bench.state.report(&key(A, 0)).unwrap());
    let later = Health { time: last.time + Duration::from_secs(1), ..last.clone() };
    assert!(state.would_hear(&later, later.time, &ClosedExpiries::default()));
    assert!(!state.would_hear(last, later.time, &ClosedExpiries::default()));
    assert!(!state.would_hear(&later, later.time + Duration::from_secs(11), &ClosedExpiries::default()));
    assert!(!state.would_hear(
        &Health { validator: standby(0, "x").key, ..later.clone() },
        later.time,
        &ClosedExpiries::default()
    ));
}

#[test]
fn after_its_time_has_been_a_year_ahead_it_hears_reports_and_its_timers_run() {
    let mut bench = Bench::new(4, with_standbys);
    let (now, report) = (bench.state.time(), bench.state.report(&key(A, 0)).unwrap().clone());
    let is_slow = |_: &Directory, _, it: &mut Observations| it.delay_ms = if it.shard == A { 400 } else { 1 };
    bench.state.begin_block(now + Duration::from_secs(365 * 86_400));
    bench.run(2, is_slow);
    assert_eq!(bench.causes(), []);

    bench.state.begin_block(now + Duration::from_secs(2));
    assert!(bench.state.would_hear(
        &Health { time: bench.state.time(), ..report },
        bench.state.time(),
        &ClosedExpiries::default()
    ));
    bench.run(6, is_slow);
    assert!(matches!(bench.causes()[..], [Cause::Slow { shard: A, .. }]), "{:?}", bench.causes());
}

#[test]
fn a_network_that_is_slow_everywhere_drains_nobody_and_at_most_a_quarter_rests() {
    let mut bench = Bench::new(8, |_| ());
    bench.run(30, |_, _, observed| observed.delay_ms = 400);
    assert_eq!(bench.causes(), []);
    bench.run(30, |_, _, observed| observed.delay_ms = if observed.shard.0 < 3 { 400 } else { 10 });
    let shares: Vec<_> = (0..4).map(|shard| bench.share(ShardId(shard))).collect();
    assert_eq!(shares[..3], [0, 0, 2048], "and the third is given nothing");
    assert!(shares[3] > 2048);
}

#[test]
fn a_short_spell_of_slowness_moves_nothing() {
    let mut bench = Bench::new(4, |_| ());
    for _ in 0..10 {
        bench.run(3, |_, _, observed| observed.delay_ms = if observed.shard == A { 400 } else { 1 });
        bench.run(1, |_, _, _| ());
    }
    assert_eq!(bench.causes(), []);
}

/// A lying leader can make all reports lapse every few seconds, for the span of one block.
fn lapse_all_reports(bench: &mut Bench) {
    let time = bench.state.time() + Duration::from_secs(5);
    bench.state.begin_block(time);
    bench.state.end_block();
    assert_eq!(bench.state.verdict(A).unwrap().0, Verdict::Unheard);
}

#[test]
fn reports_that_keep_lapsing_do_not_keep_a_shard_from_being_drained_or_refilled() {
    let mut bench = Bench::new(4, |_| ());
    for _ in 0..2 {
        bench.run(2, |_, _, observed| observed.delay_ms = if observed.shard == A { 400 } else { 1 });
        lapse_all_reports(&mut bench);
    }
    assert_eq!(bench.state.role(A), Some(Role::Resting));
    for _ in 0..8 {
        bench.run(5, |_, _, _| ());
        lapse_all_reports(&mut bench);
    }
    assert_eq!(bench.share(A), 4096);
}

#[test]
fn reports_that_keep_lapsing_do_not_keep_an_overload_from_being_relieved() {
    let mut bench = Bench::new(4, |_| ());
    for _ in 0..2 {
        bench.run(8, |_, _, observed| observed.transfers_per_s = if observed.shard == A { 20_000 } else { 0 });
        lapse_all_reports(&mut bench);
    }
    assert!(bench.share(A) < 4096);
}

#[test]
fn slowness_is_timed_afresh_after_a_long_outage_of_governance() {
    let mut bench = Bench::new(4, |_| ());
    for _ in 0..3 {
        bench.run(3, |_, _, observed| observed.delay_ms = if observed.shard == A { 400 } else { 1 });
        (0..3).for_each(|_| lapse_all_reports(&mut bench));
    }
    assert_eq!(bench.causes(), []);
}

#[test]
fn a_shard_that_keeps_stalling_rests_and_is_refilled() {
    let mut bench = Bench::new(4, |_| ());
    for stall in 1..=3 {
        bench.run(2, |_, _, observed| observed.stalled_ms = (observed.shard == A).then_some(5_000));
        bench.run(2, |_, _, _| ());
        assert_eq!(bench.state.role(A), Some(if stall < 3 { Role::Serving } else { Role::Resting }));
    }
    assert_eq!(bench.share(A), 0);
    bench.run(61, |_, _, _| ());
    assert_eq!((bench.share(A), bench.state.role(A)), (4096, Some(Role::Serving)));
}

#[test]
fn a_standby_is_not_dismissed_for_the_time_that_governance_was_down() {
    let mut bench = Bench::new(1, with_standbys);
    bench.command(Action::Replace { validator: key(A, 0), standby: None });
    let back = bench.state.time() + Duration::from_secs(3600);
    for second in 0..=20 {
        assert_eq!(bench.state.seatings().len(), 1);
        bench.state.begin_block(back + Duration::from_secs(second));
        bench.hear_only(A);
        bench.state.end_block();
    }
    assert!(matches!(bench.causes()[1..], [Cause::NeverCaughtUp { .. }]));
}

#[test]
fn a_standby_is_not_dismissed_for_reports_that_were_lost_with_a_leader_of_governance() {
    let mut bench = Bench::new(1, with_standbys);
    bench.command(Action::Replace { validator: key(A, 0), standby: None });
    let began = bench.state.time();
    for second in 1..=28 {
        assert_eq!(bench.state.seatings().len(), 1);
        bench.state.begin_block(began + Duration::from_secs(second));
        bench.state.set_leader(protocol::Seat::new(usize::from(second >= 8)));
        bench.hear_only(A);
        bench.state.end_block();
    }
    assert!(matches!(bench.causes()[1..], [Cause::NeverCaughtUp { .. }]));
}

/// Each shard has a little load on every bucket, and the whole load of those busy buckets that it holds.
fn settle_load(busy: &[(usize, u32)]) -> (Bench, Vec<u32>) {
    let load = |directory: &Directory, _, it: &mut Observations| {
        let all = busy.iter().map(|&(bucket, rate)| (Bucket::new(bucket), rate));
        it.hot = all.filter(|&(bucket, _)| directory.placement.route(bucket).shard == it.shard).collect();
        it.transfers_per_s =
            directory.placement.count_of(it.shard) as u32 / 4 + it.hot.iter().map(|it| it.1).sum::<u32>();
    };
    let mut bench = Bench::new(4, |_| ());
    bench.run(120, load);
    let decisions = bench.causes();
    bench.run(120, load);
    assert_eq!(bench.causes(), decisions, "it has come to rest");
    assert!(decisions.iter().all(|cause| matches!(cause, Cause::Overloaded { .. })));
    let loads = (0..4).map(|shard| bench.state.assess(ShardId(shard)).transfers_per_s).collect();
    (bench, loads)
}

#[test]
fn one_very_busy_account_stays_where_it_is() {
    let (bench, _) = settle_load(&[(7, 30_000)]);
    assert_eq!(bench.state.totals().buckets_moved, 0);
}

#[test]
fn busy_accounts_are_parted() {
    let (bench, loads) = settle_load(&[(7, 8_000), (8, 8_000), (9, 8_000)]);
    assert!(loads.iter().all(|&load| load <= 10_000), "{loads:?}");
    assert_eq!(bench.state.totals().buckets_moved, 2);
}

#[test]
fn a_busy_account_that_shares_its_shard_is_left_alone_there() {
    let (bench, loads) = settle_load(&[(7, 9_000)]);
    assert_eq!((bench.state.directory().placement.route(Bucket::new(7)).generation, loads[0]), (Generation(1), 9_000));
}

#[test]
fn after_a_pause_nobody_is_replaced_on_reports_from_before_the_resume() {
    let missing = |_: &Directory, _, it: &mut Observations| it.absent_ms = vec![(key(A, 6), 600_000)];
    for has_come_back in [true, false] {
        let mut bench = Bench::new(1, with_standbys);
        bench.command(Action::Pause);
        bench.run(2, missing);
        bench.command(Action::Resume);
        // Its peers' last reports still miss it.
        bench.run(1, missing);
        if has_come_back {
            bench.run(10, |_, _, _| ())
        } else {
            bench.run(10, missing)
        }
        assert_eq!(bench.state.seatings().is_empty(), has_come_back, "{:?}", bench.causes());
    }
}

/// L6: a leader can make block time leap by 10 s. It is deposed for that, but standbys report only every 2 s.
#[test]
fn a_leap_of_block_time_leaves_the_spare_standbys_spare_and_an_outage_does_not() {
    for (step_s, spares) in [(5, 2), (11, 2), (16, 0), (3600, 0)] {
        let mut bench = Bench::new(1, with_standbys);
        bench.run(2, |_, _, _| {});
        let leapt = bench.state.time() + Duration::from_secs(step_s);
        for (second, spares) in [(0, spares), (1, spares), (2, spares), (3, spares), (4, 0)] {
            bench.state.begin_block(leapt + Duration::from_secs(second));
            assert_eq!(bench.state.spares().len(), spares, "{second} s after a step of {step_s} s");
        }
    }
}

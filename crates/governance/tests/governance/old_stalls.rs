//! G4: a shard is drained for three stalls "within 60 s", and not for stalls that are long past.

use crate::bench::{A, Bench};
use protocol::{Action, ShardId};
use ridgeline_governance::Cause;

fn stall_three_times(bench: &mut Bench, is_hit: impl Fn(ShardId) -> bool) {
    for _ in 0..3 {
        bench.run(2, |_, _, observed| observed.stalled_ms = is_hit(observed.shard).then_some(5_000));
        bench.run(2, |_, _, _| ());
    }
}

fn drains(bench: &Bench) -> usize {
    bench.causes().iter().filter(|cause| matches!(cause, Cause::KeepsStalling { .. })).count()
}

#[test]
fn stalls_during_a_pause_do_not_drain_a_shard_that_has_been_well_for_an_hour() {
    let mut bench = Bench::new(4, |_| ());
    bench.command(Action::Pause);
    stall_three_times(&mut bench, |shard| shard == A);
    bench.run(3600, |_, _, _| ());
    bench.command(Action::Resume);
    bench.run(2, |_, _, _| ());
    assert_eq!((drains(&bench), bench.share(A)), (0, 4096));
}

/// A quarter may rest at once. The others must not take their turns one after another, when all has long been well.
#[test]
fn twelve_bad_seconds_everywhere_do_not_keep_draining_shards_for_minutes() {
    let mut bench = Bench::new(8, |_| ());
    stall_three_times(&mut bench, |shard| shard != ShardId::GOVERNANCE);
    bench.run(60, |_, _, _| ());
    let in_the_first_minute = drains(&bench);
    bench.run(600, |_, _, _| ());
    assert_eq!(drains(&bench), in_the_first_minute, "shards drained in all, and in the first minute");
}

/// The first two are over a minute old when the policy is resumed, and the last three are not.
#[test]
fn a_shard_is_drained_for_its_last_three_stalls_though_earlier_ones_have_lapsed() {
    let mut bench = Bench::new(4, |_| ());
    bench.command(Action::Pause);
    for _ in 0..5 {
        bench.run(2, |_, _, observed| observed.stalled_ms = (observed.shard == A).then_some(5_000));
        bench.run(12, |_, _, _| ());
    }
    bench.run(8, |_, _, _| ());
    bench.command(Action::Resume);
    bench.run(1, |_, _, _| ());
    assert_eq!(drains(&bench), 1);
}

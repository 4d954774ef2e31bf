//! L6, and the closed expiries of M3.

use proptest::prelude::*;
use ridgeline_protocol::fixtures::START;
use ridgeline_protocol::{ClosedExpiries, GRACE, Time, codec};
use std::time::Duration;

const DAY: i64 = 86_400;

fn at(seconds: i64) -> Time {
    Time(START.0.saturating_add_signed(seconds * 1_000_000))
}

/// X5: but for the few seconds in which only one of them takes the shard to have stood still.
#[test]
fn a_voter_accepts_what_any_leader_within_five_seconds_of_it_proposes() {
    for parent in (-30..30).chain([-365 * DAY, 365 * DAY]).map(at) {
        for leader in (-5..=5).map(at) {
            let block = leader.for_child_of(parent);
            let agree = (leader > parent + Duration::from_secs(15)) == (START > parent + Duration::from_secs(15));
            assert!(block.may_follow(parent), "{leader:?} after {parent:?}");
            assert_eq!(block.is_timely(parent, START), agree, "{leader:?} after {parent:?}");
        }
    }
}

/// X5: the parent was dated up to 5 s off, and the leader may choose any time.
#[test]
fn no_leader_can_hide_a_standstill_of_over_20_s_or_make_one_of_a_pause_of_10() {
    for (pause, skew) in (0..=10).chain(21..40).flat_map(|pause| (-5..=5).map(move |skew| (pause, skew))) {
        let parent = at(skew - pause);
        let mut accepted = (-20..20).map(at).filter(|block| block.is_timely(parent, START)).peekable();
        assert!(accepted.peek().is_some() && accepted.all(|block| block.is_long_after(parent) == (pause > 20)));
    }
}

#[test]
fn a_leader_cannot_keep_block_time_far_ahead_or_move_it_to_and_fro() {
    let is_accepted = |block, parent| at(block).may_follow(at(parent)) && at(block).is_timely(at(parent), START);
    assert!(is_accepted(15, 15) && !is_accepted(16, 16) && !is_accepted(-6, -6) && !is_accepted(6, 0));
    assert!((-5..5).all(|block| !is_accepted(block, 5)));
}

#[test]
fn too_many_ranges_are_joined_in_the_past_and_not_across_the_present() {
    let mut closed = ClosedExpiries::default();
    closed.close(at(600)..=at(900), START);
    // A quiet shard: its nights are longer than the ten minutes that are open now.
    for day in -100..0 {
        closed.close(at(day * DAY + DAY / 2)..=at(day * DAY + DAY - 60), START);
    }
    assert_eq!(closed.ranges().count(), ClosedExpiries::MAX_RANGES);
    assert!(!closed.contains(at(0)) && !closed.contains(at(599)));
}

#[test]
fn ranges_that_are_out_of_order_or_too_many_are_malformed() {
    let decodes = |ranges: Vec<(Time, Time)>| codec::decode::<ClosedExpiries>(&codec::encode(&ranges)).is_ok();
    let days = |count| (0..count).map(|day| (at(day * DAY), at(day * DAY))).collect();
    assert!(decodes(days(16)) && !decodes(days(17)));
    assert!(!decodes(vec![(at(1), at(0))]) && !decodes(vec![(at(0), at(1)), (at(1) + GRACE, at(DAY))]));
}

proptest! {
    #[test]
    fn what_is_closed_stays_closed(
        spans in prop::collection::vec((prop_oneof![0..10_000_000_000u64, any::<u64>()], 0..200u64, any::<u64>()), 1..60)
    ) {
        let (mut closed, mut given) = (ClosedExpiries::default(), Vec::new());
        for (first, seconds, now) in spans {
            let (first, last) = (Time(first), Time(first) + Duration::from_secs(seconds));
            closed.close(first..=last, Time(now));
            given.extend([first, last, first + last.since(first) / 2]);
            prop_assert!(given.iter().all(|&expiry| closed.contains(expiry)));
            prop_assert_eq!(&codec::decode::<ClosedExpiries>(&codec::encode(&closed)).unwrap(), &closed);
        }
    }
}

//! L6, M3: wrong clocks cost time only while they are wrong.

use super::story::{GOV, fair_weather, governed, holds, play, recovers_within};
use crate::sim::Mark;
use crate::sim::mix::{Mix, ms};
use crate::sim::world::World;
use protocol::{Action, ShardId};
use std::time::Duration;

const MINUTE_US: i64 = 60_000_000;
const YEAR_US: i64 = 365 * 24 * 60 * MINUTE_US;

impl World {
    /// From `delay` on, the clocks of the shard's first seats are ahead by `skew`. The lull puts them right.
    pub(super) fn skew_after(&mut self, delay: Duration, shard: ShardId, seats: usize, skew: i64) {
        self.agenda.after(delay, move |world| {
            let victims: Vec<_> = world.members(shard).map(|it| it.who.machine).take(seats).collect();
            victims.into_iter().for_each(|victim| world.machines[victim].skew = skew);
        });
    }
}

#[test]
fn a_shard_pays_again_soon_after_three_five_or_seven_clocks_were_a_year_out() {
    for seats in [3, 5, 7] {
        for skew in [YEAR_US, -YEAR_US] {
            recovers_within(ms(5000), fair_weather(1, ms(2500)), |world| {
                world.skew_after(ms(500), ShardId(0), seats, skew);
            });
        }
    }
}

/// Seats 1 to 4 are wrong, so view after view fails, and the timeout grows to seconds.
#[test]
fn a_leader_whose_clock_is_put_right_does_not_wait_to_be_timed_out() {
    for skew in [YEAR_US, -YEAR_US] {
        recovers_within(ms(2000), fair_weather(1, ms(5000)), |world| {
            world.skew_after(ms(500), ShardId(0), 5, skew);
            world.skew_after(ms(501), ShardId(0), 1, 0);
        });
    }
}

#[test]
fn a_shard_pays_again_soon_after_all_its_clocks_were_ten_minutes_ahead_for_ten_minutes() {
    let mix = Mix { between_taps: ms(5000), ..fair_weather(1, ms(601_000)) };
    for run in play(&mix, 1, |world| world.skew_after(ms(1000), ShardId(0), 7, 10 * MINUTE_US)) {
        assert_eq!(run.violation, None);
        assert!(run.recovery <= ms(5000) && run.marks.contains(&Mark::TimeWentBack), "{:?}", run.recovery);
    }
}

#[test]
fn buckets_move_and_nobody_is_blamed_while_governance_and_one_shard_are_a_year_ahead_and_after() {
    recovers_within(ms(8000), governed(2, 1, ms(6000)), |world| {
        for shard in [GOV, ShardId(0)] {
            world.skew_after(ms(3000), shard, 7, YEAR_US);
            world.skew_after(ms(4000), shard, 7, 0);
        }
        world.in_turn(12, |world, _| world.move_favourite_to(ShardId(1 - world.favourites_owner().0)));
    });
}

/// Governance's first blocks show the times from 100 s to 165 s. So a command that is to expire at 129 s can enter none.
#[test]
fn operators_are_told_at_once_that_a_commands_expiry_is_closed_and_a_later_one_is_obeyed() {
    holds(Mix { between_taps: ms(5000), ..governed(1, 0, ms(74_000)) }, |world| {
        world.skew_after(ms(0), GOV, 7, 100_000_000);
        world.skew_after(ms(65_000), GOV, 7, 0);
        for (at, obeyed) in [(69_000, 0), (71_000, 1)] {
            world.agenda.after(ms(at), |world| world.command(Action::Pause));
            world.agenda.after(ms(at + 1900), move |world| {
                assert_eq!(world.operators.awaited, None, "the operators have had no answer");
                assert_eq!(world.checks.truth.governance.next_sequence(), obeyed);
            });
        }
    });
}

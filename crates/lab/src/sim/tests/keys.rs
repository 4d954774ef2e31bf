//! I1 to I8: keys and refunds under faults, and that the invariants see what goes wrong with them.

use super::planted::{is_refused_after_a_move_in, with_parcel};
use super::play_seeds;
use super::story::{governed, play};
use crate::sim::mix::{FIRST_WITH_KEYS, FIRST_WITH_RULES_9, Mix, ms};
use crate::sim::{Disks, Mark};
use clap::ValueEnum;
use protocol::{Parcel, ShardId};

/// Too rare to be certain in so few seeds. The stories below reach them.
const RARE: [Mark; 4] = [Mark::CopiesClaimed, Mark::RepeatedAfterRescue, Mark::DepositReleased, Mark::DepositsMoved];

#[test]
fn seeds_with_keys_pass_and_reach_their_marks() {
    let campaign = play_seeds(FIRST_WITH_KEYS..FIRST_WITH_KEYS + 300, Disks::Usual);
    let mut due = Mark::value_variants()
        .iter()
        .filter(|&mark| (Mark::KeyRepeated..Mark::FrozenDenied).contains(mark) && !RARE.contains(mark));
    assert!(due.all(|mark| campaign.marks.contains_key(mark)), "{campaign}");
}

#[test]
fn seeds_whose_riders_cheat_pass_and_reach_their_marks() {
    let campaign = play_seeds(FIRST_WITH_RULES_9..FIRST_WITH_RULES_9 + 100, Disks::Usual);
    let due = [Mark::PaidBeside, Mark::KeyRepeated, Mark::KeyReused, Mark::GapDenied];
    assert!(due.iter().all(|mark| campaign.marks.contains_key(mark)), "{campaign}");
}

/// An account with over a thousand rows moves in steps of 700 bytes, over slow links and under a lying leader.
#[test]
fn many_rows_move_in_time_though_their_steps_are_small() {
    for seed in [303_006_184, 303_010_753] {
        play_seeds(seed..seed + 1, Disks::Usual);
    }
}

fn busy_and_governed(storm_ms: u64) -> Mix {
    Mix { has_keys: true, between_taps: ms(10), ..governed(2, 0, ms(storm_ms)) }
}

#[test]
fn rows_with_deposits_move_in_batches_and_are_swept_by_their_new_owner() {
    let mut mix = Mix { has_many_rows: true, days_pass: Some((ms(3000), 402)), ..busy_and_governed(6000) };
    mix.government.policy.step_bytes = 9000;
    let arrange = |world: &mut super::World| {
        let move_it = |world: &super::World, _| world.move_favourite_to(ShardId(1 - world.favourites_owner().0));
        world.agenda.after(ms(2000), move |world| world.in_turn(1, move_it));
    };
    for run in play(&mix, 2, arrange) {
        assert_eq!(run.violation, None);
        for mark in [Mark::DepositsMoved, Mark::DepositReleased, Mark::LapsedKeyPaidAgain] {
            assert!(run.marks.contains(&mark), "{mark:?}");
        }
    }
}

#[test]
fn a_key_that_was_paid_before_a_rescue_is_a_repeat_after_it() {
    let is_repeated = |seed| {
        let mut mix = Mix::draw(seed);
        (mix.government.disaster, mix.storm) = (Some(ms(1500)), mix.storm.max(ms(10_000)));
        let run = super::World::new(mix, crate::sim::Detail::Silent).play();
        assert_eq!(run.violation, None, "seed {seed}");
        run.marks.contains(&Mark::RepeatedAfterRescue)
    };
    let seeds = (FIRST_WITH_KEYS..).filter(|&seed| Mix::chance_of_government(seed).is_some());
    super::play_until_four_get_there(seeds.take(150), is_repeated);
}

#[test]
fn a_parcel_that_loses_a_row_is_caught() {
    let mut mix = Mix { has_many_rows: true, ..busy_and_governed(2000) };
    mix.government.policy.step_bytes = 9000;
    is_refused_after_a_move_in(mix, "where the books have", |entry| {
        with_parcel(entry, |it| if let Parcel::Rows { rows, .. } = it { rows.pop().is_some() } else { false })
    });
}
